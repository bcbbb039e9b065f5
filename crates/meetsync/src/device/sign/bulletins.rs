//! Signs the bulletins of a root or a coordinator.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use crate::device::{Device, Error};
use crate::fact::{Author, Bulletin, Date, Fact, Key};
use crate::freshness::AnswerContext;
use crate::store::{BulletinContents, Subtree};
use crate::trust::{Grant, Trust};

/// A key store may ask a person each time, so a failure is not tried again at every change.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(600);

/// The lock is held while signing, so that two calls make one bulletin. It guards the uptime before which no bulletin
/// is tried.
#[derive(Default)]
pub(in crate::device) struct Turn(Mutex<(Duration, ListedSuspects)>);

/// The unconfirmed keys that the last bulletin under each chain had to list, unless that bulletin came early. So a
/// period has at most one early bulletin.
type ListedSuspects = HashMap<Subtree, Vec<Key>>;

impl Device {
    /// Signs and stores a **bulletin**, if one is due: a dated list of the revoked admins and devices below this key.
    /// Other devices then say as of when a key was known to be unrevoked. Call it after a change: see
    /// [`Device::on_change`].
    ///
    /// Only a root signs, or an admin that a root has enrolled, once for each such root. One is due after a meeting that
    /// counted, if that began [`bulletin_every`](crate::Settings::bulletin_every) after the date of the last. One more is due
    /// once another witness has vouched for all those that the last had to list.
    pub fn sign_bulletins(&self) -> Result<Vec<Fact>, Error> {
        let Some(every) = self.0.settings.bulletin_every else { return Ok(Vec::new()) };
        if self.grants_for_bulletins(&self.trust()?)?.is_empty() {
            return Ok(Vec::new());
        }
        let (rests_until, listed) = &mut *self.0.bulletin_turn.0.lock();
        if self.clock().uptime() < *rests_until {
            return Ok(Vec::new());
        }
        match self.sign_due_bulletins(every, listed) {
            Err(Error::Stale(_)) => Ok(Vec::new()),
            Err(error) => {
                *rests_until = self.clock().uptime() + every.min(REST_AFTER_FAILURE);
                Err(error)
            }
            signed => signed,
        }
    }

    fn sign_due_bulletins(&self, every: Duration, listed: &mut ListedSuspects) -> Result<Vec<Fact>, Error> {
        // Read in this order, so that the verdicts include all that those meetings brought.
        let (agreements, is_witness) = (self.0.agreements.lock().clone(), self.store().is_confirmed());
        let context = self.answer_context()?;
        let date = context.date_of_news(|meeting| agreements.is_concluded(meeting))?;
        let Some(date) = date.filter(|_| is_witness) else { return Ok(Vec::new()) };
        let is_due_after = |last: Date| date > last && Duration::from_secs((date - last).into()) >= every;
        let (mut signed, mut now_listed) = (Vec::new(), ListedSuspects::new());
        for grant in self.grants_for_bulletins(&context.trust)? {
            let chain = grant.subtree();
            let last = context.trust.newest_bulletin(&chain, context.date)?.map(|last| last.clearance.date);
            let recent = last.filter(|last| !is_due_after(*last));
            let date = match recent {
                None => date,
                // Dates are rounded, and between equal ones the id would decide.
                Some(last) if last <= date.saturating_add(1) && are_cleared(&context, &grant, listed)? => {
                    date.max(last.saturating_add(1))
                }
                Some(_) => continue,
            };
            if let Some(BulletinContents { keys, vouched }) = context.listing(&grant)? {
                let suspects = context.suspects.iter().filter(|key| recent.is_none() && keys.contains(key));
                now_listed.insert(chain, suspects.copied().collect());
                let author =
                    Author { signer: &*self.0.identity.signer, network: self.network(), via: grant.id };
                let bulletin =
                    Bulletin::new(self.seed()?, keys).vouching_for(vouched.iter().map(|it| &it[..]));
                signed.push(author.sign(date, bulletin.body())?);
            }
        }
        if !signed.is_empty() {
            self.keep_all(&signed)?;
        }
        listed.extend(now_listed);
        Ok(signed)
    }

    fn grants_for_bulletins(&self, trust: &Trust) -> Result<Vec<Grant>, Error> {
        Ok(trust
            .live_grants(&self.key())?
            .into_iter()
            .filter(Grant::signs_bulletins)
            .unique_by(Grant::subtree)
            .collect())
    }
}

/// Whether no unconfirmed key is left to list below `signer`, and a key that is `listed` would now be cleared.
fn are_cleared(context: &AnswerContext, signer: &Grant, listed: &ListedSuspects) -> Result<bool, Error> {
    let chain = &signer.subtree();
    for key in listed.get(chain).into_iter().flatten() {
        if context.trust.looks_trusted(key)? {
            return Ok(context.suspects_to_list(chain)?.is_some_and(|left| left.is_empty())
                && context.listing(signer)?.is_some_and(|listing| !listing.keys.contains(key)));
        }
    }
    Ok(false)
}
