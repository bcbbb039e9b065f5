//! When a device may answer at all, and how it comes to have caught up.

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::agreements::Agreements;
use super::{Device, Error};
use crate::fact::Key;
use crate::meeting::Agreement;
use crate::store::{Subtree, View};
use crate::trust::Trust;

/// Why a device refuses a privileged request. With the first three it refuses all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Staleness {
    #[error("it has not caught up yet; finish a meeting with a trusted device that has caught up")]
    NotCaughtUp,
    #[error("it has met no trusted device since it started; meet one")]
    JustStarted,
    #[error("it last met a trusted device {seconds} s ago; meet one")]
    Expired { seconds: u64 },
    /// `subtree` is the narrowest that holds the first thing missing, unless that is the whole network.
    #[error("{}", not_agreed(.subtree))]
    NotAgreed { subtree: Option<Key> },
    #[error(
        "it has caught up only from the branch of {branch:.8}, and does not take that branch's word about itself; \
         meet this device's sponsor or a device of another branch, or provision it from a snapshot"
    )]
    Unconfirmed { branch: Key },
}

fn not_agreed(subtree: &Option<Key>) -> String {
    match subtree {
        Some(key) => format!(
            "no recent meeting has settled the subtree of {key:.8}, on which this answer rests; meet a trusted \
             device for longer. If that subtree has used up its allowance, its sponsor must raise that or revoke the key"
        ),
        None => {
            "no recent meeting has settled all that this answer rests on; meet a trusted device until the \
                 meeting is complete"
                .into()
        }
    }
}

impl Device {
    /// How much longer the device answers anything.
    pub(super) fn freshness(&self, view: &View) -> Result<Duration, Staleness> {
        let agreements = self.0.agreements.lock().clone();
        self.fresh_for(&agreements, view)
    }

    pub(super) fn fresh_for(&self, agreements: &Agreements, view: &View) -> Result<Duration, Staleness> {
        // A store that was repaired since may have lost what it had agreed on.
        match agreements.last.filter(|(generation, _)| *generation == view.generation()) {
            _ if !self.store().is_caught_up() => Err(Staleness::NotCaughtUp),
            None => Err(Staleness::JustStarted),
            Some((_, at)) => {
                let age = self.0.platform.clock.uptime().saturating_sub(at);
                let left = self.0.settings.stale_after.checked_sub(age).filter(|left| !left.is_zero());
                left.ok_or(Staleness::Expired { seconds: age.as_secs() })
            }
        }
    }

    /// Counts what a meeting has agreed on, if its peer is trusted.
    pub(super) fn record(&self, agreement: Agreement) -> Result<(), Error> {
        let trust = self.trust()?;
        if trust.view().generation() != agreement.generation || !trust.is_witness(&agreement.witness)? {
            return Ok(());
        }
        if agreement.is_exhaustive {
            self.catch_up(&trust, &agreement.witness)?;
        }
        self.0.agreements.lock().record(agreement);
        self.store().notify();
        Ok(())
    }

    /// A first witness could be a thief that leaves out its own revocation, or its sponsor's. So until one from
    /// elsewhere says the same, its branch is in doubt. A device that has lost nothing is spared that: it knows
    /// all that it ever knew, and believes its witness as any other device does.
    fn catch_up(&self, trust: &Trust, witness: &Subtree) -> Result<(), Error> {
        let _turn = self.0.catching_up.lock();
        if self.store().is_confirmed() {
            return Ok(());
        }
        let own = trust.best_grant(&self.key())?.map(|grant| grant.subtree()).unwrap_or_default();
        let shared = own.iter().zip(witness.iter()).take_while(|(a, b)| a == b).count();
        let branch = (shared < witness.len()).then(|| witness.up_to(shared + 1));
        let doubted = match self.store().doubted_branch() {
            _ if self.store().is_made_with(&self.key()) => None,
            Some(first) if is_of_branch(trust, &witness[shared..], &first)? => return Ok(()),
            Some(_) => None,
            None => branch,
        };
        // Nothing looks for them again once the device has caught up.
        self.0.ledger.release_overdue()?;
        Ok(self.store().mark_caught_up_doubting(trust.view(), doubted)?)
    }
}

/// Whether any of `keys` is enrolled in `branch`. With a second sponsor, a thief could otherwise confirm itself.
fn is_of_branch(trust: &Trust, keys: &[Key], branch: &Subtree) -> Result<bool, Error> {
    let grants = keys.iter().map(|key| trust.distinct_grants(key)).flatten_ok().map(Result::flatten);
    Ok(grants.process_results(|mut grants| grants.any(|grant| branch.holds(&grant.subtree())))?)
}
