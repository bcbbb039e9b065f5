//! Which of a key's chains count, and which of those a handover has given it.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use super::consent;
use crate::Error;
use crate::fact::{Consent, Key};
use crate::store::Subtree;
use crate::trust::{Grant, Trust};

/// Two stolen admins can make up any number of chains, and each chain would make a device sign everything once more. So
/// a chain counts only if fewer than this many earlier chains, cut off or not, branch off as near to the key or nearer.
/// Thieves further up then cannot crowd out a handover below them. Chains as an admin come first, so by promoting a
/// device the thieves can use this number up twice.
///
/// A chain stops counting against this number when it is cut off, if the key itself or a root chose the successor. The
/// key has consented to each of its sponsors, and no allowance bounds a root anyway. So honest admins can rotate for
/// ever.
const MAX_CHAINS_FOLLOWED: usize = 16;
/// A stolen sponsor can enroll a key any number of times.
const MAX_GRANTS_OF_A_CHAIN: usize = 256;

/// A key's grants, by chain. Two enrollments under the same keys are one chain. No inner list is empty.
#[derive(Default)]
pub struct Chains {
    pub live: Vec<Vec<Grant>>,
    cut_off: Vec<Vec<Grant>>,
}

#[cfg(feature = "internals")]
impl crate::Device {
    /// Whether the caches show a single enrollment of the device's key, which is not an admin's. Then there is no
    /// handover to follow, no bulletin to sign, and no revoked device's earlier key to pass on. This reads nothing from
    /// the disk.
    #[doc(hidden)]
    pub fn signs_nothing_unasked(&self) -> bool {
        let find = || self.store().view()?.sole_live_enrollment(&self.key());
        self.check_process().is_ok()
            && matches!(crate::platform::work::without_waiting(0, find), Ok(Some(link)) if link.enrollment().role != crate::fact::Role::Admin)
    }
}

impl Chains {
    pub fn of(trust: &Trust, key: &Key) -> Result<Self, Error> {
        let mut counted = Vec::<(bool, Vec<Grant>)>::new();
        let (mut places, mut ends) = (HashMap::<Subtree, usize>::new(), HashSet::<Vec<Key>>::new());
        // For each chain that counts against the cap: how many of the nearest keys it shares with an earlier chain.
        let mut turns = Vec::new();
        for grant in trust.all_grants(key)? {
            let grant = grant?;
            let chain = &grant.chain;
            if let Some(&place) = places.get(chain) {
                let grants = &mut counted[place].1;
                grants.extend((grants.len() < MAX_GRANTS_OF_A_CHAIN).then_some(grant));
                continue;
            }
            let new = (0..chain.len()).take_while(|from| !ends.contains(&chain[*from..])).count();
            let shared = chain.len() - new;
            let has_a_turn = turns.iter().filter(|other| **other <= shared).count() < MAX_CHAINS_FOLLOWED;
            let is_chosen = shared == 0 || new <= 2;
            if !(has_a_turn || is_chosen) {
                continue;
            }
            let is_live = trust.is_live(&grant.subtree())?;
            let needs_a_turn = is_live || !is_chosen;
            if has_a_turn || !needs_a_turn {
                turns.extend(needs_a_turn.then_some(shared));
                ends.extend((0..new).map(|from| chain[from..].to_vec()));
                places.insert(chain.clone(), counted.len());
                counted.push((is_live, vec![grant]));
            }
        }
        let mut chains = Self::default();
        for (is_live, grants) in counted {
            if is_live { &mut chains.live } else { &mut chains.cut_off }.push(grants);
        }
        Ok(chains)
    }

    /// The live chains that a handover has given the key: under a successor to which it has consented, or under a
    /// sponsor that has itself been handed over. An ordinary second sponsor does not count, since nobody agreed
    /// to move the keys below.
    pub fn handed(&self, trust: &Trust) -> Result<Vec<Vec<Grant>>, Error> {
        let mut handed = Vec::new();
        for one in self.live.iter().filter(|_| self.live.len() + self.cut_off.len() > 1) {
            let Some(sponsor) = one[0].chain.last() else { continue };
            if self.all().any(|other| other.chain != one[0].chain && other.chain.last() == Some(sponsor))
                || self.consent_to(trust, *sponsor)?.is_some()
            {
                handed.push(one.clone());
            }
        }
        Ok(handed)
    }

    /// The grants of the cut-off chains that were handed over to the chain of `new`.
    pub fn cut_off_before(&self, trust: &Trust, new: &Grant) -> Result<Vec<Grant>, Error> {
        let (Some(sponsor), mut before) = (new.chain.last(), Vec::new()) else { return Ok(Vec::new()) };
        for old in &self.cut_off {
            if old[0].chain.last() == Some(sponsor)
                || consent::find(trust, &old[0].subtree(), *sponsor)?.is_some()
            {
                before.extend(old.iter().cloned());
            }
        }
        Ok(before)
    }

    /// Whether a cut-off chain has a consent to a trusted successor who is on none of the live chains. That successor may
    /// have taken over, although the new chain has not arrived.
    pub fn awaits_successor(&self, trust: &Trust) -> Result<bool, Error> {
        let is_missing = |successor: &Key| self.live.iter().all(|live| !live[0].chain.contains(successor));
        for old in &self.cut_off {
            if consent::has_trusted_successor(trust, &old[0].subtree(), is_missing)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The key's consent to `successor`, under any of its chains. One that is cut off counts too: of two leavers in
    /// a row, the second may be revoked first.
    pub fn consent_to(&self, trust: &Trust, successor: Key) -> Result<Option<Consent>, Error> {
        let found = self.all().map(|grant| consent::find(trust, &grant.subtree(), successor));
        Ok(found.flatten_ok().next().transpose()?)
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.live.iter().chain(&self.cut_off).flatten()
    }

    /// One grant of each chain.
    pub fn all(&self) -> impl Iterator<Item = &Grant> {
        self.live.iter().chain(&self.cut_off).map(|grants| &grants[0])
    }
}
