//! Chooses the revoked keys without a live enrollment that a bulletin lists.
//!
//! Such a key may have a live enrollment that only other devices hold, as in a handover. Once the bulletin's signer
//! gets that enrollment, the key has a marker and is listed anyway. So the keys that have changed last go first.

use std::cmp::Reverse;
use std::collections::HashMap;

use super::{AnswerContext, NoAnswer};
use crate::fact::{Key, Role};
use crate::store::{Position, Subtree, in_fair_order};
use crate::trust::Grant;

/// Whose turn some keys take.
struct Claim {
    chain: Subtree,
    /// When the last key above them was revoked, if the chain ends in a revoked key.
    fell_at: Option<Position>,
}

impl AnswerContext<'_> {
    /// Those keys for a bulletin by `signer`, the most needed first.
    pub(super) fn unattached_members(&self, signer: &Grant) -> Result<Vec<Key>, NoAnswer> {
        let (view, mut placed) = (self.trust.view(), Vec::new());
        for alike in self.trust.ledger.unattached_by_signer()? {
            let mut claim = alike.revoker.map_or(Ok(None), |it| self.claim_of_live_admin(&it, signer))?;
            if claim.is_none() {
                let above = match (alike.sponsor, alike.revoker) {
                    (None, Some(revoker)) => view.first_subtree(&revoker)?,
                    (sponsor, _) => sponsor,
                };
                claim = above.map_or(Ok(None), |it| self.claim_of_fallen_admin(&it, signer))?;
            }
            let Some(Claim { chain, fell_at }) = claim else { continue };
            let age = |at: Position| Reverse((at.max(fell_at.unwrap_or(at)), at));
            placed.extend(alike.keys.into_iter().map(|(at, key)| (age(at), key, chain.clone(), fell_at)));
        }
        placed.sort_unstable_by_key(|(age, key, ..)| (*age, *key));
        // Nothing would end what a revoked thief adds to every later bulletin.
        let (share, mut taken) = (view.caps().unattached_per_group, HashMap::<Subtree, usize>::new());
        placed.retain(|(_, _, chain, fell_at)| {
            fell_at.is_none() || *taken.entry(chain.clone()).and_modify(|it| *it += 1).or_insert(1) <= share
        });
        let in_turn = in_fair_order(placed, share as u64, |(_, _, chain, _)| (chain, 1));
        Ok(in_turn.into_iter().map(|(_, key, ..)| key).collect())
    }

    /// If `revoker` is a trusted admin at, above or below `signer`. Her thief could make this bulletin just as long by
    /// revoking keys that she has enrolled, and only until she is revoked.
    fn claim_of_live_admin(&self, revoker: &Key, signer: &Grant) -> Result<Option<Claim>, NoAnswer> {
        let (grants, own) = (self.trust.live_grants(revoker)?, signer.subtree());
        let mut chains = grants.iter().filter(|grant| grant.role == Role::Admin).map(Grant::subtree);
        Ok(match chains.find(|chain| chain.holds(&own) || own.holds(chain)) {
            Some(chain) if self.trust.looks_trusted(revoker)? => Some(Claim { chain, fell_at: None }),
            _ => None,
        })
    }

    /// If the chain `above` has a revoked key, and ends in an admin of the signer's region. It goes by scope, since a
    /// coordinator who has left was not below her successor.
    fn claim_of_fallen_admin(&self, above: &Subtree, signer: &Grant) -> Result<Option<Claim>, NoAnswer> {
        let view = self.trust.view();
        let Some(last) = above.last() else { return Ok(None) };
        let is_of_region = match view.first_enrollment(last)? {
            Some(link) => {
                let (role, scope) = (link.enrollment().role, &link.enrollment().scope);
                role == Role::Admin && (signer.scope.holds(scope) || scope.holds(&signer.scope))
            }
            None => view.roots().contains(last),
        };
        if !is_of_region {
            return Ok(None);
        }
        let mut claim: Option<Claim> = None;
        for (depth, key) in above.iter().enumerate() {
            if let Some(at) = view.revoked_at(key)? {
                let highest = claim.get_or_insert(Claim { chain: above.up_to(depth + 1), fell_at: None });
                highest.fell_at = highest.fell_at.max(Some(at));
            }
        }
        Ok(claim)
    }
}
