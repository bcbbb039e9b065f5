//! The revocations that the device knows of, and that a view of the store lacks: those that are `ahead` of their commit,
//! and the `unstored_revocations`. A [`LedgerView`] gives the only access to them.

use super::RevocationWal;
use super::ahead::Ahead;
use super::unstored_revocations::UnstoredRevocations;
use crate::fact::{Fact, Key};
use crate::ingest::LedgerView;
use crate::store::{Result, SubtreeSet};
use crate::trust::Standing;

#[derive(Clone)]
pub(crate) struct LackedRevocations {
    ahead: Ahead,
    unstored: UnstoredRevocations,
    is_alarm: bool,
}

impl RevocationWal {
    pub(crate) fn lacked(&self) -> LackedRevocations {
        // A revocation that is ahead can become unstored, and the name of an unstored one can give way to the alarm.
        let (ahead, unstored) = (self.ahead(), self.unstored_revocations());
        LackedRevocations { ahead, unstored, is_alarm: self.is_alarm() }
    }
}

impl LedgerView<'_> {
    /// The store's standing of `key`, or revoked if its revocation is in force ahead of its commit.
    pub fn standing(&self, key: &Key) -> Result<Standing> {
        if self.is_ahead_on(&[*key]) { Ok(Standing::Revoked) } else { self.trust().standing(key) }
    }

    /// The standing that `key` will have once the store has every revocation that the device knows of. It is for ending
    /// or withholding something. An unstored revocation is not durable, so no answer may rest on it.
    pub(crate) fn expected_standing(&self, key: &Key) -> Result<Standing> {
        if self.lacks_revocation_on(&[*key]) {
            return Ok(Standing::Revoked);
        }
        let standing = self.trust().standing(key)?;
        let is_cut_off = standing == Standing::Trusted
            && self.lacks_any_revocation()
            && self.live_grants(key)?.iter().all(|grant| self.lacks_revocation_on(&grant.chain));
        Ok(if is_cut_off { Standing::CutOff } else { standing })
    }

    /// Whether a key on `chain` is revoked, whether or not the store has taken that revocation.
    pub(crate) fn may_be_revoked(&self, chain: &[Key]) -> Result<bool> {
        Ok(self.lacks_revocation_on(chain) || !self.is_live(chain)?)
    }

    /// Whether `key` is trusted as a root, an admin or a device, and the device knows of nothing against that.
    pub(crate) fn is_sound_member(&self, key: &Key) -> Result<bool> {
        let is_sound = self.member_grant(key)?.is_some_and(|it| !self.lacks_revocation_on(&it.subtree()));
        Ok(is_sound && self.alarm().is_none())
    }

    /// The first key on `chain` whose revocation is unstored, or ahead of its commit.
    pub(crate) fn first_lacked_on(&self, chain: &[Key]) -> Option<Key> {
        let LackedRevocations { ahead, unstored, .. } = &self.revocations;
        chain.iter().copied().find(|key| unstored.is_on(&[*key]) || ahead.is_on(&[*key]))
    }

    pub(crate) fn lacks_revocation_on(&self, chain: &[Key]) -> bool {
        self.first_lacked_on(chain).is_some()
    }

    pub(crate) fn lacks_any_revocation(&self) -> bool {
        !(self.revocations.unstored.is_empty() && self.revocations.ahead.is_empty())
    }

    /// A hash of the keys whose revocations are lacked, if there are any. The same keys always give the same hash.
    pub(crate) fn lacked_keys_hash(&self) -> Option<[u8; 32]> {
        let all = || self.revocations.unstored.clone().with(self.revocations.ahead.keys());
        self.lacks_any_revocation().then(|| blake3::hash(&all().to_bytes()).into())
    }

    /// The revocations that are in force ahead of their commit.
    pub(crate) fn ahead(&self) -> impl Iterator<Item = &Fact> {
        self.revocations.ahead.revocations()
    }

    pub(crate) fn is_any_ahead(&self) -> bool {
        !self.revocations.ahead.is_empty()
    }

    pub(crate) fn is_ahead_on(&self, chain: &[Key]) -> bool {
        self.revocations.ahead.is_on(chain)
    }

    /// If revocations have been lost without their keys' names, the key that the refusal is to name. The device then
    /// gives no answer, and is no witness.
    pub(crate) fn alarm(&self) -> Option<Key> {
        self.revocations.is_alarm.then(|| self.ledger.charter().author())
    }

    /// The subtrees for which this device is no witness. That is the whole network if the device cannot read where in
    /// the tree the key of an unstored revocation lies.
    ///
    /// Revocations that are ahead do not count. Whoever vouches settles those first, so these have come since.
    pub fn unvouched_subtrees(&self) -> Result<SubtreeSet> {
        let LackedRevocations { unstored, is_alarm, .. } = &self.revocations;
        Ok(self.ledger.wal.subtrees_of(unstored.clone(), *is_alarm, self.view()))
    }
}
