//! Judging a meeting by what its two sides held before and after.

use std::cell::LazyCell;
use std::time::Instant;

use itertools::Itertools;
use meetsync::meeting::Outcome as Claim;

use super::call::Call;
use super::node::Disk;
use crate::history::{MeetingRecord, ms};
use crate::ledger::{FactRef, FactSet, KeyRef, Standing, Verdicts};
use crate::link::{Shape, Traffic};
use crate::scenario::Outcome;
use crate::script::Script;

/// A device cannot tell a `flood` event from any other large backlog in one lane. With this many facts left
/// it may in good faith end a meeting as honest, and be fresh.
const FLOOD_LIKE_BACKLOG: u64 = 1000;
/// Devices take no backlog under 512 facts for a flood, but they only estimate its size.
const SURELY_NO_FLOOD: usize = 256;

/// What was seen of one side.
pub struct Side {
    key: KeyRef,
    may_have_caught_up: bool,
    before: FactSet,
    pub after: FactSet,
    /// What was new to it, and when the lab heard so.
    pub arrivals: Vec<(Instant, FactSet)>,
    /// Revocations that its feed showed, but that it did not act on.
    pub not_in_force: FactSet,
    /// Whether nothing but this meeting brought it facts meanwhile.
    pub was_alone: bool,
    /// Whether its feed could be read to the end. If not, it may hold more than `after`.
    pub was_read: bool,
}

impl Side {
    pub fn new(key: KeyRef, disk: &Disk) -> Self {
        Self {
            key,
            may_have_caught_up: disk.may_have_caught_up,
            before: disk.held.clone(),
            after: FactSet::new(),
            arrivals: Vec::new(),
            not_in_force: FactSet::new(),
            was_alone: true,
            was_read: false,
        }
    }
}

pub struct Observation<'a> {
    script: &'a Script,
    sides: [Side; 2],
    call: Call,
    /// All that counts as part of a flood which has reached either side.
    flooded: FactSet,
    /// What only one side holds at the end, less the floods that may be left behind.
    missing: FactSet,
}

impl<'a> Observation<'a> {
    pub fn new(script: &'a Script, sides: [Side; 2], call: Call) -> Self {
        let mut missing = &sides[0].after ^ &sides[1].after;
        let mut flooded = FactSet::new();
        for flood in
            script.floods.iter().filter(|flood| sides.iter().any(|side| flood.has_reached(&side.after)))
        {
            flooded |= &flood.lane;
            // None of a cut-off lane is accepted, except what `revoke` events name, and that crosses with them.
            let is_cut_off = |side: &Side| {
                !Verdicts { ledger: &script.ledger, held: &side.after }.is_live(flood.facts.start)
            };
            if sides.iter().all(is_cut_off) {
                missing -= &flood.lane;
            }
        }
        Self { script, sides, call, flooded, missing }
    }

    /// For sides that are in other meetings too, or are handed facts meanwhile: this meeting answers only for
    /// what they held when it began.
    pub fn among_others(script: &'a Script, mut sides: [Side; 2], call: Call) -> Self {
        let owed = &sides[0].before | &sides[1].before;
        // Wherever it came from, a revocation that arrives midway makes a peer refused, or a flood left behind.
        // No other one excuses anything.
        let ledger = &script.ledger;
        let above_floods = script.floods.iter().flat_map(|flood| ledger.path(flood.facts.start));
        let keys = above_floods.map(|fact| ledger[fact].author).chain(sides.iter().map(|side| side.key));
        let revocations: FactSet = keys.flat_map(|key| ledger.revocations(key)).collect();
        for side in &mut sides {
            side.after &= &owed | &revocations;
            side.arrivals.iter_mut().for_each(|(_, new)| *new &= &owed);
            side.arrivals.retain(|(_, new)| !new.is_empty());
        }
        let mut observation = Self::new(script, sides, call);
        observation.missing &= owed;
        observation
    }

    pub fn record(&self, link: Shape) -> MeetingRecord {
        let [a, b] = &self.sides;
        let ledger = &self.script.ledger;
        let differing = (&a.before ^ &b.before) - &self.flooded;
        let carried: FactSet =
            self.script.revocations.keys().filter(|&&fact| differing.contains(fact)).collect();
        let crossed = (&a.after - &a.before) | (&b.after - &b.before);
        let is_in_force =
            |side: &Side| carried.is_subset(&side.after) && carried.is_disjoint(&side.not_in_force);
        let is_revoked = !carried.is_empty() && is_in_force(a) && is_in_force(b);
        let traffic = self.traffic();
        MeetingRecord {
            a: ledger.keys.name(a.key).into(),
            b: ledger.keys.name(b.key).into(),
            link,
            outcome: self.outcome(),
            claimed: self.call.claim.as_ref().map(|claim| {
                let outcome = format!("{:?}", claim.outcome).to_lowercase();
                claim.reason.as_ref().map_or(outcome.clone(), |reason| format!("{outcome}: {reason}"))
            }),
            link_ms: ms(traffic.lasted),
            bytes: traffic.bytes.iter().sum(),
            facts: crossed.len(),
            fact_bytes: crossed.iter().map(|fact| u64::from(ledger.stamp(fact).size)).sum(),
            differing: differing.len(),
            carried: carried.len(),
            revoked_ms: self.last_arrival_ms(|new| !new.is_disjoint(&carried)).filter(|_| is_revoked),
            synced_ms: self.last_arrival_ms(|new| !new.is_subset(&self.flooded)).filter(|_| self.is_synced()),
        }
    }

    fn outcome(&self) -> Outcome {
        let has_standing = |standing| (0..2).any(|side| self.standing(side, |side| &side.after) == standing);
        if self.call.link.is_none() {
            Outcome::Unreachable
        } else if self.traffic().bytes.contains(&0) {
            Outcome::Cut
        } else if has_standing(Standing::Revoked)
            || (has_standing(Standing::Stranger) && !self.traffic().was_cut)
        {
            Outcome::Refused
        } else if self.missing.is_empty() {
            Outcome::Complete
        } else if self.is_synced() {
            Outcome::Honest
        } else {
            Outcome::Cut
        }
    }

    pub fn broken_promises(&self) -> Vec<String> {
        let ledger = &self.script.ledger;
        let mut broken = Vec::new();
        let claim = self.call.claim.as_ref().map(|claim| claim.outcome);
        if claim == Some(Claim::Complete)
            && self.sides.iter().all(|side| side.was_read)
            && let count @ 1.. = self.unexcused(0).count()
        {
            broken.push(format!("the dialer called it complete, but only one side holds {count} facts"));
        }
        for (side, peer) in [(0, &self.sides[1]), (1, &self.sides[0])] {
            let name = ledger.keys.name(peer.key);
            let knew = self.standing(side, |side| &side.before) == Standing::Revoked;
            // News from another meeting may have come after this one closed.
            let learnt =
                self.sides[side].was_alone && self.standing(side, |side| &side.after) == Standing::Revoked;
            if (knew || learnt) && matches!(claim, Some(Claim::Complete | Claim::Honest)) {
                broken.push(format!("{name} was known to be revoked, but was not refused"));
            }
            if peer.was_alone && knew {
                let own: FactSet = ledger.revocations(peer.key).collect();
                let news = (&peer.after - &peer.before) & &self.sides[side].before;
                if let count @ 1.. = (news - ledger.with_names(&own, &FactSet::new())).len() {
                    broken.push(format!(
                        "{name} was known to be revoked, but got {count} facts besides its revocation"
                    ));
                }
            }
        }
        broken
    }

    /// Whether a side could rightly count this as having caught up with a trusted peer.
    pub fn may_refresh(&self, side: usize) -> bool {
        let standings = [self.standing(side, |side| &side.before), self.standing(side, |side| &side.after)];
        let lacks = &self.missing - &self.sides[side].after;
        let has_enough = if self.sides[side].may_have_caught_up {
            let lacks = lacks - &self.flooded;
            lacks.is_empty() || lacks.len() >= FLOOD_LIKE_BACKLOG
        } else {
            !self.unexcused(side).any(|fact| lacks.contains(fact))
        };
        has_enough
            && !self.traffic().bytes.contains(&0)
            && standings.contains(&Standing::Trusted)
            && self.sides[1 - side].may_have_caught_up
    }

    /// The missing facts that keep `side` from calling the meeting complete. Being cut off is no excuse:
    /// a fact may stay behind only in the flood of a key that `side` knows to be revoked, and if it is not accepted.
    fn unexcused(&self, side: usize) -> impl Iterator<Item = FactRef> {
        let (ledger, [a, b]) = (&self.script.ledger, &self.sides);
        let known = Verdicts { ledger, held: &self.sides[side].after };
        let revoked_above = move |fact| ledger.chain(fact).filter(move |&key| known.is_revoked(key));
        let backlogs = LazyCell::new(move || (&a.after ^ &b.after).iter().flat_map(revoked_above).counts());
        let cut_off_floods = (self.script.floods.iter())
            .filter(|flood| flood.has_reached(&a.after) || flood.has_reached(&b.after))
            .filter(|flood| !known.is_live(flood.facts.start))
            .collect_vec();
        let union = &a.after | &b.after;
        self.missing.iter().filter(move |&fact| {
            let is_in_flood = cut_off_floods.iter().any(|flood| flood.is_above(ledger, fact))
                || revoked_above(fact).any(|key| backlogs[&key] >= SURELY_NO_FLOOD);
            !is_in_flood || Verdicts { ledger, held: &union }.is_accepted_revocation(fact)
        })
    }

    /// How `side` must treat its peer, by the facts that it `held`.
    fn standing(&self, side: usize, held: fn(&Side) -> &FactSet) -> Standing {
        Verdicts { ledger: &self.script.ledger, held: held(&self.sides[side]) }
            .standing(self.sides[1 - side].key)
    }

    fn is_synced(&self) -> bool {
        self.missing.is_subset(&self.flooded)
    }

    fn traffic(&self) -> Traffic {
        self.call.link.map(|(_, traffic)| traffic).unwrap_or_default()
    }

    /// From link-up to the last arrival that `counts`, or 0 without one. `None` if the link never came up.
    fn last_arrival_ms(&self, counts: impl Fn(&FactSet) -> bool) -> Option<f64> {
        let (up, _) = self.call.link?;
        let arrivals = self.sides.iter().flat_map(|side| &side.arrivals);
        let last = arrivals.filter(|(_, new)| counts(new)).map(|(at, _)| *at).max();
        Some(ms(last.unwrap_or(up) - up))
    }
}

#[cfg(test)]
mod tests;
