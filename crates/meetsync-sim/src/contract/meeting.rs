//! Promises 2, 7, 9 and 11, for a meeting: what it may take, how long it may last, and what must have crossed.

use std::cell::{Cell, LazyCell, RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};
use meetsync::{Allowances, Fault, Obstacle, Outcome, Report};
use meetsync_testkit::Model;

use super::fullness::{Level, set_allowance};
use super::{Difference, FLOOD, Kept, Limit, Record, differences, live_chains, promise};
use crate::checks::Warnings;

/// Both are the judge's own figures, far beyond what a meeting over the slowest link needs.
const LONGEST_MEETING: Duration = Duration::from_secs(3600);
const LONGEST_FOR_A_FACT: Duration = Duration::from_secs(600);
/// A peer that is refused may be the thief, so less of what it hands over is a flood.
const FLOOD_FROM_REFUSED: usize = 33;

/// A meeting, as one side's history has it.
pub(super) struct Met {
    pub peer: Key,
    pub began: Duration,
    pub last_call: Cell<Duration>,
    pub warnings: RefCell<Warnings>,
    /// What the peer held then, and after its last call.
    pub peer_held: Rc<Model>,
    pub peer_holds: RefCell<Rc<Model>>,
    pub peer_rewrites: u64,
    pub peer_allowances: Allowances,
    pub is_honest: bool,
    /// The peer has been heard, and had its past or lies.
    pub may_count: Cell<bool>,
    /// The device has reported the meeting as complete, and its peer as a witness.
    pub is_whole: Cell<bool>,
    /// It has reported it as complete, whatever trouble the peer has had.
    pub is_complete: Cell<bool>,
    /// The peer lies, and has taken back some of what it vouched for.
    pub is_recanted: Cell<bool>,
    /// The device has reported a refusal, or a fault of its disk.
    is_refused: Cell<bool>,
    blames_disk: Cell<bool>,
    /// The peer may know of revocations that it could not store.
    has_peer_had_trouble: Cell<bool>,
    /// The device's own counts at the start.
    pub upsets: u64,
    pub disk_troubles: u64,
    losses: u64,
}

/// The same meeting in both histories.
pub struct Encounter([Rc<Met>; 2]);

/// How a link has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkEnd {
    /// Both sides have hung up, and it was never cut or slow.
    Calm,
    Disturbed,
}

impl Encounter {
    pub fn begin(records: [&mut Record; 2], is_honest: bool) -> Self {
        let met = |record: &Record, peer: &Record| {
            Rc::new(Met {
                peer: peer.key(),
                began: record.time.now(),
                last_call: record.time.now().into(),
                warnings: RefCell::default(),
                peer_held: peer.held.clone(),
                peer_holds: peer.held.clone().into(),
                peer_rewrites: peer.rewrites,
                peer_allowances: peer.terms.allowances,
                is_honest,
                may_count: false.into(),
                is_whole: false.into(),
                is_complete: false.into(),
                is_recanted: false.into(),
                is_refused: false.into(),
                blames_disk: false.into(),
                has_peer_had_trouble: peer.may_doubt_a_key().into(),
                upsets: record.upsets,
                disk_troubles: record.disk_troubles,
                losses: record.losses,
            })
        };
        let sides = [met(records[0], records[1]), met(records[1], records[0])];
        for (record, met) in records.into_iter().zip(&sides) {
            record.meetings.push(met.clone());
            record.offers.push(met.clone());
        }
        Self(sides)
    }

    /// Bytes from `peer` are about to reach `side`.
    pub fn heard(&self, side: usize, peer: &mut Record) {
        let met = &self.0[side];
        met.may_count.set(met.may_count.get() || !met.is_honest || peer.has_caught_up());
    }

    pub fn warnings(&self, side: usize) -> RefMut<'_, Warnings> {
        self.0[side].warnings.borrow_mut()
    }

    /// A liar takes back some of what it has agreed on with `side`.
    pub fn recanted(&self, side: usize) {
        self.0[side].is_recanted.set(true);
    }

    /// A call into the session of `side` has returned, and has brought `new` facts.
    pub fn called(&self, side: usize, record: &mut Record, new: &[Fact], report: &Report) -> Kept {
        self.0[1 - side].peer_holds.replace(record.held.clone());
        let met = &self.0[side];
        self.0[1 - side].has_peer_had_trouble.set(record.may_doubt_a_key());
        met.last_call.set(record.time.now());
        met.blames_disk.set(report.fault == Some(Fault::Disk));
        let has_declined = matches!(report.obstacle, Some(Obstacle::Disk | Obstacle::Allowance));
        let is_own_disk = met.blames_disk.get() && !met.has_peer_had_trouble.get();
        if has_declined && is_own_disk && met.is_honest && !record.terms.is_strained && record.harms == 0 {
            record.declined_in(met);
        }
        met.is_refused.set(report.outcome == Outcome::Refused);
        met.is_complete.set(report.outcome == Outcome::Complete);
        met.is_whole.set(
            met.is_honest
                && report.outcome == Outcome::Complete
                && report.witnessed
                && !met.has_peer_had_trouble.get(),
        );
        // After damage, facts may come back from its own disk at any time.
        let is_from_peer = |fact: &&Fact| record.harms == 0 && !record.pending_before.contains(&fact.id());
        new.iter()
            .filter(is_from_peer)
            .collect_vec()
            .into_iter()
            .try_for_each(|fact| record.check_taken(fact))
    }

    /// It has been open for this long, not counting sleep, and so many facts have been sent.
    pub fn lasted(&self, record: &Record, time: Duration, facts: u64) -> Kept {
        let is_bounded = time < LONGEST_MEETING + LONGEST_FOR_A_FACT * facts as u32;
        promise!(record, NoFloodUnbounded, is_bounded, "has been in a meeting for {time:?}");
        Ok(())
    }

    /// The outcome that `side` reports has changed. It speaks for both.
    pub fn reported(&self, side: usize, records: [&Record; 2], report: &Report) -> Kept {
        let Report { outcome, unsettled, .. } = report;
        if !matches!(outcome, Outcome::Complete | Outcome::Partial) || !self.is_judged(records) {
            return Ok(());
        }
        for taker in 0..2 {
            let (record, met) = (records[taker], &self.0[taker]);
            let is_claimed = |it: &Difference| !it.chain.iter().any(|key| unsettled.contains(key));
            let lacked = self.differences(taker, records).find(is_claimed);
            promise!(
                record,
                NoDifferenceLeft,
                lacked.is_none(),
                "lacks {lacked:?}, after a meeting that {} calls {outcome:?}",
                records[side].terms.name
            );
            let giver = records[1 - taker];
            let is_flooded = LazyCell::new(|| {
                let has_refused = giver.meetings.iter().any(|met| met.is_refused.get());
                let flood = records.iter().filter_map(|it| it.terms.unattached_bound).fold(FLOOD, usize::min);
                record.unattached() >= flood
                    || giver.unattached() >= if has_refused { FLOOD_FROM_REFUSED.min(flood) } else { flood }
            });
            let lacked = met.peer_held.revoked.difference(&record.held.revoked);
            for key in lacked.filter(|_| *outcome == Outcome::Complete) {
                let is_unattached = |held: &Model| held.live_grants(*key).next().is_none();
                let is_unattached = is_unattached(&met.peer_held) || is_unattached(&giver.held);
                let is_excused = record.excuse(Limit::D, is_unattached && *is_flooded, key);
                promise!(
                    record,
                    NoDifferenceLeft,
                    is_excused,
                    "lacks the revocation of {key:?}, after a complete meeting"
                );
            }
        }
        Ok(())
    }

    pub fn ended(&self, records: [&Record; 2], link: LinkEnd) -> Kept {
        let is_undamaged = records.iter().all(|record| record.harms == 0 || record.unmended[0].is_empty());
        if link == LinkEnd::Disturbed || !self.is_judged(records) || !is_undamaged {
            return Ok(());
        }
        (0..2).try_for_each(|taker| self.check_crossed(taker, records))
    }

    fn check_crossed(&self, taker: usize, records: [&Record; 2]) -> Kept {
        let (record, met, own_start) = (records[taker], &self.0[taker], &self.0[1 - taker].peer_held);
        let stays_trusted =
            |key: &&Key| live_chains(own_start, **key).iter().any(|chain| record.held.none_revoked(chain));
        let kept_out = met.peer_held.revoked.difference(&own_start.revoked).find(stays_trusted);
        let lacked = self.differences(taker, records).collect_vec();
        if kept_out.is_none() && lacked.is_empty() {
            return Ok(());
        }
        let is_member = |side: usize| {
            let chain = &records[side].terms.chain;
            self.0[1 - side].peer_held.member_chains(records[side].key()).contains(chain)
                && records.iter().all(|it| it.held.none_revoked(chain))
        };
        if !(0..2).all(is_member) {
            record.excuse(Limit::G, kept_out.is_some(), &kept_out);
            return Ok(());
        }
        let was_upset = (0..2).any(|side| records[side].upsets != self.0[side].upsets);
        // A revocation that has found no room still keeps its key from being met.
        let has_unstored_revocation = self.0.iter().any(|met| met.is_refused.get())
            && records.iter().any(|it| it.may_suspect_disk() || it.may_have_lost_past);
        if was_upset || has_unstored_revocation {
            // Or else one side has stopped or rewritten its store, and the meeting has not run to its end.
            record.excuse(
                Limit::A,
                has_unstored_revocation || records.iter().any(|it| it.has_had_disk_trouble()),
                &"a meeting",
            );
            return Ok(());
        }
        // One that has dropped revocations, or lost them with every copy, knows too little to take part.
        for (record, _) in records.iter().zip(&self.0).filter(|(_, met)| met.blames_disk.get()) {
            let what = &"it blames its disk";
            if record.excuse(Limit::C, record.may_have_lost_past, what)
                || record.excuse(Limit::A, record.has_had_disk_trouble() || record.has_dropped_names, what)
            {
                return Ok(());
            }
        }
        promise!(
            record,
            RevocationsCross,
            kept_out.is_none(),
            "still trusts {kept_out:?}, after a meeting that ran to its end"
        );
        if !records.iter().any(|it| it.terms.is_strained) {
            let is_flooded = |key: &Key| self.arrivals_below(key, records) >= FLOOD;
            let may_be_full = |it: &&Difference| {
                records.iter().any(|side| side.has_reached(Level::Full, &it.chain))
                    || it.chain.iter().skip(1).any(is_flooded)
            };
            let held_up = lacked.iter().unique_by(|it| &it.chain).find(|it| !may_be_full(it));
            record.excuse(Limit::E, held_up.is_none(), &lacked.first());
            promise!(
                record,
                TheftStaysLocal,
                held_up.is_none(),
                "lacks {held_up:?}, after a meeting that ran to its end"
            );
        }
        Ok(())
    }

    /// Nothing is promised of a meeting with a liar, or of one in which a side has lost its store.
    fn is_judged(&self, records: [&Record; 2]) -> bool {
        self.0
            .iter()
            .zip(records)
            .all(|(met, record)| met.is_honest && record.is_listed && record.losses == met.losses)
    }

    fn differences<'a>(
        &'a self,
        taker: usize,
        records: [&'a Record; 2],
    ) -> impl Iterator<Item = Difference<'a>> {
        differences(&self.0[taker].peer_held, &records[1 - taker].held, &records[taker].held)
    }

    /// How many facts below `key` have reached the two sides since the meeting began.
    fn arrivals_below(&self, key: &Key, records: [&Record; 2]) -> usize {
        let at = |side: usize| {
            let (then, now) = (&self.0[1 - side].peer_held, &records[side].held);
            now.valid.values().filter(|fact| !then.holds(fact) && now.chain(fact).contains(key)).count()
        };
        at(0) + at(1)
    }
}

impl Record {
    pub(super) fn key(&self) -> Key {
        *self.terms.chain.last().expect("it has started")
    }

    fn unattached(&self) -> usize {
        self.held.revoked.iter().filter(|key| self.held.live_grants(**key).next().is_none()).count()
    }

    /// A peer can add nothing below a revoked key, and not much more than its allowance below any other.
    fn check_taken(&mut self, fact: &Fact) -> Kept {
        let chain = self.held.chain(fact).collect_vec();
        promise!(
            self,
            NoFloodUnbounded,
            self.before.none_revoked(&chain),
            "has taken {fact:?}, which it knew to be cut off"
        );
        for subtree in (2..=chain.len()).map(|depth| &chain[..depth]) {
            let taken = self.bytes_taken.entry(subtree.into()).or_default();
            *taken += fact.bytes().len() as u64;
            let (taken, allowance) = (*taken, self.allowance_of(subtree));
            // An allowance may grow with the rest of the store, and what is cut off may be forgiven once.
            let rest = || {
                self.held
                    .valid
                    .values()
                    .map(|fact| fact.bytes().len() as u64)
                    .sum::<u64>()
                    .saturating_sub(taken)
            };
            let has_cut_off = || {
                self.held
                    .revoked
                    .iter()
                    .any(|key| self.held.grants_of(*key).any(|it| it.chain_to(*key).starts_with(subtree)))
            };
            let most = || allowance.max(rest() / 5).saturating_mul(1 + u64::from(has_cut_off()));
            let is_bounded = taken <= allowance || taken <= most();
            promise!(
                self,
                NoFloodUnbounded,
                is_bounded,
                "has taken {taken} bytes in {subtree:?}, which may have {allowance}"
            );
        }
        Ok(())
    }

    /// The most that its settings or a sponsor have allowed.
    fn allowance_of(&self, subtree: &[Key]) -> u64 {
        let of_grant = self.held.grants_at(subtree).map(|grant| {
            set_allowance(&self.terms.allowances, grant).max(u64::from(grant.allowance_mb) * 1_000_000)
        });
        of_grant.max().unwrap_or(0)
    }
}
