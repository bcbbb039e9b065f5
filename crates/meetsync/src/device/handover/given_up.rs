//! The leavers below whom nothing is copied late: those that were revoked by the time that this store was first fresh,
//! after its conversion or provisioning.
//!
//! An earlier release never copied from a cut-off chain, and left the old key of a rescued device unrevoked. People have
//! relied on that since: they have replaced those rosters, and revoked only the new key of a device that was stolen.

use std::io::ErrorKind;

use itertools::Itertools;
use parking_lot::Mutex;

use super::chains::Chains;
use super::unless_stale;
use crate::device::{Device, Error};
use crate::fact::Key;
use crate::store::{Store, remove_if_there};

/// `None` while they are yet to be noted.
pub(in crate::device) struct GivenUp(Mutex<Option<Vec<Key>>>);

impl GivenUp {
    /// A note that is empty or cannot be read is made anew, and can then only name more.
    pub fn read(store: &Store) -> Self {
        let is_absent = store.disk().open(Store::GIVEN_UP).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        Self(if is_absent { Some(Vec::new()) } else { store.read_note(Store::GIVEN_UP) }.into())
    }

    fn get(&self) -> Option<Vec<Key>> {
        self.0.lock().clone()
    }
}

impl Device {
    /// `None` until it has been fresh, since a device that was away has yet to hear of them.
    pub(super) fn leavers_given_up(&self) -> Result<Option<Vec<Key>>, Error> {
        if self.0.given_up.get().is_none() && unless_stale(self.answer_context())?.is_some() {
            self.note_given_up(self.revoked_above()?);
        }
        Ok(self.0.given_up.get())
    }

    /// For a store that is to replace that of `old`, and has all its facts: it makes the late copies that `old` would have.
    #[doc(hidden)]
    pub fn carry_over_given_up(&self, old: &Device) -> Result<(), Error> {
        if let Some(mut leavers) = old.0.given_up.get()
            && let signed_below = old.keys_above_what_it_signed()?
            && !signed_below.is_empty()
        {
            leavers.extend(self.revoked_above()?.into_iter().filter(|key| !signed_below.contains(key)));
            self.note_given_up(leavers.into_iter().unique().collect());
        }
        Ok(())
    }

    fn note_given_up(&self, leavers: Vec<Key>) {
        let noted = if leavers.is_empty() {
            remove_if_there(self.store().disk(), Store::GIVEN_UP)
        } else {
            self.store().write_note(Store::GIVEN_UP, &leavers)
        };
        if let Err(error) = noted {
            tracing::warn!(%error, "could not note which chains are cut off for good; the next start looks again");
        }
        *self.0.given_up.0.lock() = Some(leavers);
    }

    /// Of the enrollments and rosters of its own that the store holds.
    fn keys_above_what_it_signed(&self) -> Result<Vec<Key>, Error> {
        let (trust, own, mut chains) = (self.trust()?, self.key(), Vec::new());
        let view = trust.view();
        for grant in Chains::of(&trust, &own)?.all() {
            let team = view.teams_with_rosters_in(&grant.subtree(), &grant.scope)?.next().transpose()?;
            chains.extend(team.map(|_| grant.subtree()));
        }
        for record in view.enrollments_by(&own)? {
            let fact = record?.fact;
            chains.extend((fact.author() == own).then(|| view.chain_of(&fact)).transpose()?);
        }
        Ok(chains.iter().flat_map(|chain| chain.iter()).copied().unique().collect())
    }

    fn revoked_above(&self) -> Result<Vec<Key>, Error> {
        let (trust, mut revoked) = (self.trust()?, Vec::new());
        for key in Chains::of(&trust, &self.key())?.all().flat_map(|grant| grant.chain.iter()).unique() {
            revoked.extend(trust.is_revoked(key)?.then_some(*key));
        }
        Ok(revoked)
    }
}
