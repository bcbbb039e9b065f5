//! Judging a meeting by what its two sides held before and after.

use std::time::{Duration, Instant};

use meetsync::fact::Role;
use serde::{Deserialize, Serialize};

use super::agreement::{CatchUp, WitnessMeeting};
use super::phases::SideTiming;
use crate::catalog::{Catalog, FactSet, KeyRef, Standing};
use crate::history::{MeetingRecord, ms};
use crate::link::{Call, Traffic};
use crate::scenario::Outcome;
use crate::script::{Flooder, Meeting, Script};

/// What was seen of one side.
#[derive(Serialize, Deserialize)]
pub struct Side {
    pub(super) key: KeyRef,
    catch_up: CatchUp,
    pub(super) before: FactSet,
    /// Handed to it earlier, and waiting for their `via`.
    pending: FactSet,
    pub(super) after: FactSet,
    #[serde(skip, default = "Instant::now")]
    pub(super) began: Instant,
    /// What was new to it, and how long after `began` the lab heard so.
    arrivals: Vec<(Duration, FactSet)>,
    /// Revocations that its feed showed, but that it did not act on.
    pub not_in_force: FactSet,
    /// Whether nothing but this meeting could bring it facts meanwhile.
    pub was_alone: bool,
    /// Whether its feed could be read to the end. If not, it may hold more than `after`.
    pub was_read: bool,
    /// What its process says of its own time, which decides nothing.
    pub timing: Option<SideTiming>,
}

impl Side {
    pub fn new(key: KeyRef, catch_up: CatchUp, before: FactSet, pending: FactSet) -> Self {
        Self {
            key,
            catch_up,
            after: before.clone(),
            before,
            pending,
            began: Instant::now(),
            arrivals: Vec::new(),
            not_in_force: FactSet::new(),
            was_alone: true,
            was_read: false,
            timing: None,
        }
    }

    /// The lab heard `at` that time that it holds `facts`.
    pub fn gain(&mut self, at: Instant, facts: FactSet) {
        let new = facts - &self.after;
        if !new.is_empty() {
            self.after |= &new;
            self.arrivals.push((at.saturating_duration_since(self.began), new));
        }
    }

    /// For sending to another machine.
    pub fn compacted(mut self) -> Self {
        self.before.optimize();
        self.after.optimize();
        self
    }

    /// For one that came from another machine, whose clock is not this one's.
    pub fn beginning_at(self, began: Instant) -> Self {
        Self { began, ..self }
    }

    fn arrivals(&self) -> impl Iterator<Item = (Instant, &FactSet)> {
        self.arrivals.iter().map(|(after, new)| (self.began + *after, new))
    }

    /// What it could pass on at link-up. A notice's revocation can go without it.
    fn offered(&self, catalog: &Catalog) -> FactSet {
        &self.before | catalog.revocations_in(&self.before)
    }

    /// The facts of this side that `taker` can have got from nowhere else, if it was alone.
    pub(super) fn brought_to(&self, taker: &Self, catalog: &Catalog) -> FactSet {
        (&taker.after - &taker.before - &taker.pending) & self.offered(catalog)
    }
}

/// Among the facts that both keep.
fn difference(script: &Script, sides: &[Side; 2], held: fn(&Side) -> &FactSet) -> FactSet {
    let [a, b] = sides.each_ref().map(|side| script.kept_by_both([sides[0].key, sides[1].key], held(side)));
    script.difference(&a, &b)
}

pub struct Observation<'a> {
    pub(super) script: &'a Script,
    pub(super) sides: [Side; 2],
    pub(super) call: Call,
    /// All that counts as part of a flood which has reached either side.
    flooded: FactSet,
    /// The accepted facts that a side still lacks at the end.
    pub(super) missing: FactSet,
    /// The same for the live heads of scopes that not both keep.
    heads_left: FactSet,
}

impl<'a> Observation<'a> {
    /// If a side was in other meetings too, or was handed facts meanwhile, this one answers only for what the two
    /// held when it began.
    pub fn new(script: &'a Script, mut sides: [Side; 2], call: Call) -> Self {
        let ([a, b], keys) = (&sides, sides.each_ref().map(|side| side.key));
        let heads =
            script.heads_left(keys, &a.after, &b.before) | script.heads_left(keys, &b.after, &a.before);
        let heads_left = script.live_among(heads, &(&a.after | &b.after));
        let is_overlapped = !sides.iter().all(|side| side.was_alone);
        let owed =
            is_overlapped.then(|| sides[0].offered(&script.catalog) | sides[1].offered(&script.catalog));
        if let Some(owed) = &owed {
            // Wherever it came from, a revocation that arrives midway cuts off what lies below its key.
            let heeded = owed | &script.revoke_events;
            for side in &mut sides {
                side.after &= &heeded;
                side.arrivals.iter_mut().for_each(|(_, new)| *new &= &heeded);
            }
        }
        let mut missing = difference(script, &sides, |side| &side.after);
        owed.inspect(|owed| missing &= owed);
        let flooded = (script.flooders.iter())
            .filter(|flooder| sides.iter().any(|side| flooder.has_reached(&side.after)))
            .fold(FactSet::new(), |flooded, flooder| flooded | &flooder.subtree);
        Self { script, sides, call, flooded, missing, heads_left }
    }

    pub fn record(&self, meeting: &Meeting) -> MeetingRecord {
        let ([a, b], script) = (&self.sides, self.script);
        let all_differing = difference(script, &self.sides, |side| &side.before);
        let differing = &all_differing - &self.flooded;
        let crossed = (&a.after - &a.before) | (&b.after - &b.before);
        let carried: Vec<_> = self.carried(a, b).chain(self.carried(b, a)).collect();
        let (traffic, count) = (self.traffic(), carried.len() as u64);
        let times = carried.into_iter().collect::<Option<Vec<_>>>();
        let revoked = times.and_then(|times| self.since_link_up(times.into_iter().max()?));
        let floods = script.flooders.iter().filter(|flooder| flooder.has_reached(&all_differing));
        let crossed_of = |flooder: &Flooder| {
            (script.catalog.keys.name(flooder.key).into(), flooder.junk.intersection_len(&crossed))
        };
        MeetingRecord {
            outcome: self.outcome(),
            claimed: self.call.claim.as_ref().map(|claim| {
                let outcome = format!("{:?}", claim.outcome).to_lowercase();
                claim.reason.as_ref().map_or(outcome.clone(), |reason| format!("{outcome}: {reason}"))
            }),
            link_ms: ms(traffic.lasted),
            bytes: traffic.bytes.iter().sum(),
            facts: crossed.len(),
            fact_bytes: script.catalog.bytes_of(&crossed),
            differing: differing.len(),
            carried: count,
            revoked_ms: revoked.map(ms),
            revoked_after_bytes: revoked.map(|time| traffic.bytes_by(time)),
            revoked_phases: revoked.and_then(|_| self.revocation_phases(meeting.link)),
            spent: self.spent(),
            synced_ms: self.synced_ms(&differing),
            floods: floods.map(crossed_of).collect(),
            overlapped: !(a.was_alone && b.was_alone),
            interrupted: !(a.was_read && b.was_read),
            ..MeetingRecord::lost(script, meeting)
        }
    }

    fn outcome(&self) -> Outcome {
        let [a, b] = &self.sides;
        let is_refused = |standing| match standing {
            Standing::Trusted => false,
            Standing::Revoked | Standing::CutOff => true,
            // It may have been about to show its chain.
            Standing::Stranger => !self.traffic().was_cut,
        };
        if self.call.link.is_none() {
            Outcome::Unreachable
        } else if self.traffic().bytes.contains(&0) {
            Outcome::Cut
        } else if is_refused(self.standing(a, b)) || is_refused(self.standing(b, a)) {
            Outcome::Refused
        } else if self.missing.is_empty() && self.heads_left.is_empty() {
            Outcome::Complete
        } else if self.is_synced() {
            Outcome::Partial
        } else {
            Outcome::Cut
        }
    }

    /// What each side still lacks, in words. A flood's facts are given as an example only if nothing else is missing.
    pub fn describe_missing(&self) -> String {
        let describe = |(side, peer): (&Side, &Side)| {
            let lacks = self.script.lacking(&side.after, &peer.after) & (&self.missing | &self.heads_left);
            let example = self.script.catalog.describe((&lacks - &self.flooded).min().or(lacks.min())?);
            Some(format!("{} lacks {} facts, such as {example}", self.name(side), lacks.len()))
        };
        let [a, b] = &self.sides;
        let lacks = [(a, b), (b, a)].into_iter().filter_map(describe).reduce(|a, b| format!("{a}, and {b}"));
        lacks.unwrap_or("neither lacks a fact".into())
    }

    /// What a side may have agreed on with its peer. `None` if that cannot have been a witness.
    pub fn witnessed(&self, side: usize) -> Option<WitnessMeeting> {
        let (side, peer) = (&self.sides[side], &self.sides[1 - side]);
        // One that has caught up from this side alone is a witness for it, and for no other.
        let is_echo = |branch| {
            let catalog = &self.script.catalog;
            let mut above = catalog.enrollments(side.key).flat_map(|fact| catalog.chain(fact));
            side.catch_up == CatchUp::Confirmed && (branch == side.key || above.any(|key| key == branch))
        };
        let is_witness = match peer.catch_up {
            CatchUp::Behind | CatchUp::New { .. } => false,
            CatchUp::Unconfirmed { branch } => is_echo(branch),
            CatchUp::Confirmed => true,
        } && self.may_admit(side, peer);
        (is_witness && !self.traffic().bytes.contains(&0)).then(|| {
            let kept = self.script.kept_by_both([side.key, peer.key], &peer.before);
            let offered = kept | (&peer.before & &self.script.possible_heads);
            let mut lacking = self.script.lacking(&side.after, &offered);
            if !peer.was_alone {
                // The witness stops offering what another meeting cuts off.
                lacking = self.script.live_among(lacking, &peer.after);
            }
            WitnessMeeting::new(peer.key, lacking)
        })
    }

    /// For each key that `taker` trusted and `giver` held revoked: when that came into force, if it did.
    pub(super) fn carried<'b>(
        &'b self,
        giver: &'b Side,
        taker: &'b Side,
    ) -> impl Iterator<Item = Option<Instant>> {
        let (script, catalog) = (self.script, &self.script.catalog);
        let arrival_of_revocation = move |key| {
            let is_in = |new: &FactSet| {
                catalog.revocations(key).any(|fact| new.contains(fact) && !taker.not_in_force.contains(fact))
            };
            taker.arrivals().find(|(_, new)| is_in(new)).map(|(at, _)| at)
        };
        // A revocation may stay behind if its key is cut off. Then that is what must be in force.
        let cutting_off = move |key| {
            let chains = catalog.enrollments(key).filter(|&fact| taker.after.contains(fact));
            let live = chains.filter(|&fact| script.verdicts(&taker.before).is_live(fact));
            let times = live.map(|fact| catalog.chain(fact).filter_map(arrival_of_revocation).min());
            times.collect::<Option<Vec<_>>>()?.into_iter().max()
        };
        (script.revoked_keys(&giver.before))
            .filter(move |&key| script.verdicts(&taker.before).is_trusted(key))
            .map(move |key| arrival_of_revocation(key).or_else(|| cutting_off(key)))
    }

    /// Until the last of `differing` arrived, or 0 if there is none.
    fn synced_ms(&self, differing: &FactSet) -> Option<f64> {
        let &(up, _) = self.call.link.as_ref().filter(|_| self.is_synced())?;
        // What crossed may be another revocation of the same key.
        let revoked = differing.iter().filter_map(|fact| self.script.catalog[fact].revoked_key());
        let awaited =
            differing | revoked.flat_map(|key| self.script.catalog.revocations(key)).collect::<FactSet>();
        let arrivals = self.sides.iter().flat_map(Side::arrivals);
        let last = arrivals.filter(|(_, new)| !new.is_disjoint(&awaited)).map(|(at, _)| at).max();
        self.since_link_up(last.unwrap_or(up)).map(ms)
    }

    /// How `side` must treat its peer at the end.
    pub(super) fn standing(&self, side: &Side, peer: &Side) -> Standing {
        self.script.verdicts(&side.after).standing(peer.key)
    }

    /// Whether `side` trusted its peer as an admin or a device at some time in the meeting.
    pub(super) fn may_admit(&self, side: &Side, peer: &Side) -> bool {
        !self.script.verdicts(&side.before).is_revoked(peer.key)
            && self.roles_at_some_time(side, peer.key).any(|role| role != Role::Subkey)
    }

    /// What the enrollments of `key` give, if `side` held them by the end and had not cut them off at link-up.
    pub(super) fn roles_at_some_time<'b>(
        &'b self,
        side: &'b Side,
        key: KeyRef,
    ) -> impl Iterator<Item = Role> {
        let at_first = self.script.verdicts(&side.before);
        let held = self.script.verdicts(&side.after).roles(key);
        held.filter(move |&(fact, _)| at_first.is_live(fact)).map(|(_, role)| role)
    }

    fn is_synced(&self) -> bool {
        self.missing.is_subset(&self.flooded) && self.heads_left.is_subset(&self.flooded)
    }

    pub(super) fn name(&self, side: &Side) -> &str {
        self.script.catalog.keys.name(side.key)
    }

    fn traffic(&self) -> &Traffic {
        static NONE: Traffic = Traffic {
            bytes: [0; 2],
            lasted: Duration::ZERO,
            was_cut: false,
            progress: Vec::new(),
            first_words: [None; 2],
        };
        self.call.link.as_ref().map_or(&NONE, |(_, traffic)| traffic)
    }

    fn since_link_up(&self, at: Instant) -> Option<Duration> {
        self.call.link.as_ref().map(|&(up, _)| at - up)
    }
}
