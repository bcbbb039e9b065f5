//! What a partial store keeps. It follows from the scopes and from the admins and devices, which every device holds, so
//! both sides of a meeting can work it out.

use std::collections::HashSet;
use std::sync::Arc;

use super::Trust;
use crate::fact::{Body, Fact, Key, Role, Scope};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::sums::Digest;
use crate::store::{Keep, Result, Subtree};

/// What a kept subtree costs the search, in reads. So one budget bounds both its work and its spans.
const COST_OF_SUBTREE: usize = 512;

#[derive(Clone)]
pub(super) struct KeptSpans {
    /// A fingerprint of the admins and devices that they were worked out from.
    members: [u8; 16],
    spans: Arc<Spans>,
}

impl Trust<'_> {
    /// All that a device with the key `own` reconciles: the admins and devices, the subtrees of the keys within `keep`,
    /// the rosters that those above sign for it, and its own subtree.
    pub(crate) fn kept_spans(&self, keep: &Keep, own: Option<&Key>) -> Result<Spans> {
        let mut spans = Spans::clone(&*self.spans_of_scopes(keep)?);
        for grant in own.map(|own| self.live_grants(own)).transpose()?.into_iter().flatten() {
            spans.extend(address::below(&grant.subtree()));
        }
        Ok(spans)
    }

    /// Whether a valid fact of the tree lies in those spans.
    pub(crate) fn is_kept(&self, keep: &Keep, own: Option<&Key>, fact: &Fact) -> Result<bool> {
        let chain = self.view.chain_of(fact)?;
        Ok(own.is_some_and(|own| chain.contains(own))
            || self.spans_of_scopes(keep)?.contains(&address::of_fact(&chain, fact)))
    }

    fn spans_of_scopes(&self, keep: &Keep) -> Result<Arc<Spans>> {
        let members = self.view.sum(&address::members(), &Digest::default())?.fingerprint(&[0; 32]);
        if let Some(known) = self.memos.kept.get(keep).filter(|known| known.members == members) {
            return Ok(known.spans);
        }
        let mut spans = Spans::from_iter([address::members()]);
        for root in self.roots() {
            if !self.is_revoked(root)? {
                let mut budget = self.view.caps().kept_subtrees * COST_OF_SUBTREE;
                spans.extend(self.kept_below(
                    keep,
                    &Subtree::from_iter([*root]),
                    &Scope::ALL,
                    &mut budget,
                )?);
            }
        }
        let spans = Arc::new(spans);
        self.memos.kept.insert(keep.clone(), KeptSpans { members, spans: spans.clone() });
        Ok(spans)
    }

    /// For an admin whose `scope` lies above a kept one. If the `budget` runs out, its whole subtree is kept. So a thief
    /// with that key can cost the device disk, as it can any other, but no answer.
    fn kept_below(
        &self,
        keep: &Keep,
        admin: &Subtree,
        scope: &Scope,
        budget: &mut usize,
    ) -> Result<Vec<Span>> {
        let below = keep.scopes().iter().filter(|kept| scope.holds(kept));
        let mut spans: Vec<Span> = below.map(|kept| address::rosters_within(admin, kept)).collect();
        // Its bulletins.
        spans.push(address::notices_and_unknown(admin));
        let slots =
            Tier::Members.slots(admin, Role::Admin).start..Tier::Members.slots(admin, Role::Device).end;
        let (items, mut seen) = (self.view.items(&slots, *budget)?, HashSet::new());
        *budget -= items.len();
        for item in items {
            if *budget == 0 {
                break;
            }
            let fact = self.view.read(item.at)?.fact;
            let Some(child) = fact.as_enrollment() else { continue };
            let is_within = keep.holds(&child.scope);
            let is_above =
                child.role == Role::Admin && keep.scopes().iter().any(|kept| child.scope.holds(kept));
            if !(is_within || is_above) || !seen.insert((child.key, child.scope.clone())) {
                continue;
            }
            // A revoked key is charged too, or its revocation could narrow what is kept.
            *budget = budget.saturating_sub(COST_OF_SUBTREE);
            if self.is_revoked(&child.key)? {
                continue;
            }
            if is_within {
                spans.extend(address::below(&admin.child(child.key)));
            } else {
                // Its thief leaves a quarter to its siblings.
                let mut share = *budget / 4 * 3;
                *budget -= share;
                spans.extend(self.kept_below(keep, &admin.child(child.key), &child.scope, &mut share)?);
                *budget += share;
            }
        }
        Ok(if *budget == 0 { address::below(admin).into() } else { spans })
    }
}

impl Keep {
    /// Whether `fact` is kept whoever has signed it.
    pub(crate) fn surely_holds(&self, fact: &Fact) -> bool {
        match fact.body() {
            Body::Enrollment(enrollment) => enrollment.role != Role::Subkey,
            Body::Roster(roster) => self.holds(&roster.team),
            _ => fact.via().is_none(),
        }
    }
}
