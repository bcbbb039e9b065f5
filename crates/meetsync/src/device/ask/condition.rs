//! Collects the device's condition, from which `freshness` decides whether the device answers at all.

use std::time::Duration;

use crate::device::{Device, Error};
use crate::fact::{Fact, Role};
use crate::freshness::{Agreements, Condition, Staleness};
use crate::ingest::LedgerView;
use crate::trust::{Grant, Standing, Trust};

impl Device {
    /// For how much longer the device answers any question, or why it answers none.
    pub(crate) fn freshness(&self) -> Result<Result<Duration, Staleness>, Error> {
        self.check_process()?;
        let agreements = self.0.agreements.lock().clone();
        self.fresh_for(&agreements, &self.read()?)
    }

    pub(super) fn fresh_for(
        &self,
        agreements: &Agreements,
        trust: &LedgerView,
    ) -> Result<Result<Duration, Staleness>, Error> {
        let is_excluded = self.is_excluded(trust).and_then(|seems_so| {
            let is_only_remembered =
                || !agreements.was_refused && self.0.ledger.stamps().remembers_revocations();
            Ok(seems_so && !(is_only_remembered() && self.is_cut_off_by_old_chain(trust)?))
        });
        let condition = Condition {
            is_excluded: matches!(is_excluded, Ok(true)),
            has_members_secret: self.members_secret().is_some(),
            alarm: trust.alarm(),
            is_caught_up: self.store().is_caught_up() || self.answers_early(agreements, trust)?,
            age: agreements.age(trust.view().generation(), self.0.platform.clock.uptime()),
            period: self.0.settings.stale_after,
        };
        match is_excluded {
            Err(error) if condition.until_expiry().is_ok() => Err(error),
            _ => Ok(condition.fresh_for()),
        }
    }

    pub(in crate::device) fn is_excluded(&self, trust: &LedgerView) -> Result<bool, Error> {
        Ok(match trust.standing(&self.key())? {
            Standing::Trusted => self.has_lost_membership(trust)?,
            Standing::Revoked | Standing::CutOff => true,
            // A full disk can keep the device's own chain out of a wiped store. After a rescue, that chain is
            // still the old key's.
            Standing::Unknown => {
                let chain = &self.0.identity.chain;
                chain.last().and_then(Fact::as_enrollment).is_some_and(|own| own.key == self.key())
                    && !trust.is_live(&chain.iter().map(Fact::author).collect::<Vec<_>>())?
            }
        })
    }

    /// Whether the device's own key is cut off in a store that has lost its past. Revocations outlast a wipe, but the
    /// enrollments of a handover do not. So every other device may still trust the key.
    pub(in crate::device) fn is_cut_off_by_old_chain(&self, trust: &Trust) -> Result<bool, Error> {
        let has_lost_past = !self.store().is_caught_up() && !self.store().is_made_with(&self.key());
        Ok(has_lost_past && trust.standing(&self.key())? == Standing::CutOff)
    }

    /// Whether peers refuse this device although its store trusts its key: the store lacks the revocations
    /// that cut it off, or it is left only with an enrollment as a subkey.
    fn has_lost_membership(&self, trust: &LedgerView) -> Result<bool, Error> {
        let key = self.key();
        let is_lost =
            |grant: &Grant| grant.role == Role::Subkey || trust.lacks_revocation_on(&grant.subtree());
        Ok(match trust.member_grant(&key)? {
            Some(grant) => is_lost(&grant) && trust.live_grants(&key)?.iter().all(is_lost),
            None => trust.all_grants(&key)?.next().transpose()?.is_some_and(|best| best.role != Role::Subkey),
        })
    }
}
