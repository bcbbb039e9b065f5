//! Which of a key's chains count, and which of those a handover has given it.

use itertools::Itertools;

use super::consent;
use crate::Error;
use crate::fact::{Consent, Key};
use crate::store::Subtree;
use crate::trust::{Grant, Trust};

/// Two stolen admins can make up any number of chains, and each would have a device sign everything once more. So a
/// chain counts only if fewer than this many earlier ones, cut off or not, branch off as near to the key or nearer.
/// Thieves further up then cannot crowd out a handover below them. Chains as an admin come first, so by promoting a
/// device they can use this number up twice.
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
    /// Whether the caches show a single enrollment of its key, and not a coordinator's. Then there is no handover to follow
    /// and no bulletin to sign. It reads nothing.
    #[doc(hidden)]
    pub fn signs_nothing_unasked(&self) -> bool {
        let find = || self.store().view()?.sole_live_enrollment(&self.key());
        self.check_process().is_ok()
            && matches!(crate::platform::work::without_waiting(0, find), Ok(Some(link)) if !Grant::of_link(&link).signs_bulletins())
    }
}

impl Chains {
    pub fn of(trust: &Trust, key: &Key) -> Result<Self, Error> {
        // Each with how many of the nearest keys it shares with an earlier one.
        let mut counted = Vec::<(usize, Vec<Grant>)>::new();
        for grant in trust.all_grants(key)? {
            let grant = grant?;
            if let Some((_, grants)) = counted.iter_mut().find(|(_, grants)| grants[0].chain == grant.chain) {
                grants.extend((grants.len() < MAX_GRANTS_OF_A_CHAIN).then_some(grant));
                continue;
            }
            let shared = counted.iter().map(|(_, grants)| shared_end(&grants[0].chain, &grant.chain)).max();
            let shared = shared.unwrap_or(0);
            if counted.iter().filter(|(other, _)| *other <= shared).count() < MAX_CHAINS_FOLLOWED {
                counted.push((shared, vec![grant]));
            }
        }
        let mut chains = Self::default();
        for (_, grants) in counted {
            if trust.is_live(&grants[0].subtree())? { &mut chains.live } else { &mut chains.cut_off }
                .push(grants);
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

    /// The key's consent to `successor`, under any of its chains. One that is cut off counts too: of two leavers in
    /// a row, the second may be revoked first.
    pub fn consent_to(&self, trust: &Trust, successor: Key) -> Result<Option<Consent>, Error> {
        let found = self.all().map(|grant| consent::find(trust, &grant.subtree(), successor));
        Ok(found.flatten_ok().next().transpose()?)
    }

    /// One grant of each chain.
    pub fn all(&self) -> impl Iterator<Item = &Grant> {
        self.live.iter().chain(&self.cut_off).map(|grants| &grants[0])
    }
}

fn shared_end(one: &Subtree, other: &Subtree) -> usize {
    one.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b).count()
}
