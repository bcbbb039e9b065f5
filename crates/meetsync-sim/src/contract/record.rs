//! One device's history, as it is seen from outside.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use meetsync::Allowances;
use meetsync::fact::{Body, Fact, FactId, Key, Scope};
use meetsync_testkit::model::Facts;
use meetsync_testkit::{Model, VirtualClock};

use super::meeting::Met;
use super::refusals::Given;
use super::{Kept, Limit, OpenBug, promise};
use crate::question::Question;
use crate::recorder::Recorder;

/// How a device was set up.
#[derive(Clone, Default)]
pub struct Terms {
    pub name: String,
    /// The keys above its own in its credentials, from a root down, and then its own.
    pub chain: Vec<Key>,
    pub period: Duration,
    pub allowances: Allowances,
    pub has_second_disk: bool,
    /// It is built to take so little that ordinary work is to it a flood by many thieves.
    pub is_strained: bool,
    /// The bound of limit D, below which it is built to carry every revocation. Unless stated, it is the usual one.
    pub unattached_bound: Option<usize>,
    /// How many witnesses it is built to remember, if not all that it meets.
    pub witness_bound: Option<usize>,
}

/// What is done to a disk behind a device's back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    FlippedBit,
    /// To bytes, to a file, or to all files.
    Damage,
    OldFile,
    OldDisk,
}

/// Its disks, after a call.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct DiskState {
    pub is_short_of_room: bool,
    /// How many reads and writes have failed, other than for lack of room.
    pub failures: u64,
    pub has_failed_write: bool,
    /// Grows with those, and whenever the room changes.
    pub faults: u64,
}

/// What a device tells an app that it holds.
pub struct Listing<'a> {
    pub held: &'a Rc<Model>,
    pub pending: &'a Rc<BTreeSet<FactId>>,
    /// The facts that it has not listed before, valid or not.
    pub new: &'a [Fact],
    /// It has listed everything, and not only what has arrived since it was last asked.
    pub is_whole: bool,
}

/// What an operator has asked a device to sign.
#[derive(Debug)]
pub enum Request {
    Revocation(Key),
    Bulletins,
    Roster(Scope, Vec<Key>),
}

pub struct Record {
    pub(super) terms: Terms,
    pub(super) time: VirtualClock,
    pub(super) recorder: Recorder,
    /// What it listed last, and before its last call.
    pub(super) held: Rc<Model>,
    pub(super) before: Rc<Model>,
    pub(super) pending: Rc<BTreeSet<FactId>>,
    pub(super) pending_before: Rc<BTreeSet<FactId>>,
    /// It has listed its facts after its last call.
    pub(super) is_listed: bool,
    /// Acknowledged, and not yet listed as valid.
    pub(super) owed: Facts,
    /// The keys whose revocations it has acknowledged.
    pub(super) revoked: BTreeSet<Key>,
    /// To its store, since that was last listed whole, and ever.
    pub(super) unlisted_harm: Vec<Harm>,
    pub(super) harms: usize,
    /// How many of those may still lie unread. Each time that it finds damage accounts for one.
    pub(super) unfound_harms: usize,
    /// Its last reply was that its store is damaged.
    pub(super) reports_damage: bool,
    /// To each disk, since it has had a start and maintenance in peace.
    pub(super) unmended: [Vec<Harm>; 2],
    pub(super) has_unmended_failure: bool,
    has_started_since_harm: bool,
    /// Its operator has asked it to drop what is cut off, since it was last listed whole.
    pub(super) may_be_compacted: bool,
    /// It is empty or has lost facts, and no meeting has yet made up for that.
    pub(super) is_behind: bool,
    /// Its store was made with its key, and has lost nothing.
    pub(super) is_new: bool,
    /// Either disk has been empty or harmed.
    pub(super) may_have_lost_past: bool,
    /// Both at once, at some time: the condition of limit C.
    pub(super) has_lost_every_copy: bool,
    /// It has said that it has not caught up, and that could be true.
    pub(super) has_doubted_its_past: bool,
    /// To a device, a boot looks like an image that was put back.
    pub(super) has_booted: bool,
    pub(super) disks: DiskState,
    /// Grows with every call in which a disk fails or is short of room.
    pub(super) disk_troubles: u64,
    /// A death or a compaction has cut a call short, which it cannot tell from trouble. That excuses only refusals.
    was_interrupted: bool,
    /// The keys whose revocations it was given while its store was damaged, and may have had no room for.
    left_unstored: BTreeSet<Key>,
    /// One disk died under a call that brought revocations, and the other had no room even for their names.
    pub(super) has_dropped_names: bool,
    pub(super) has_been_cramped: bool,
    /// Those that it has listed and then no longer, or has acknowledged in a call that left it unable to list.
    pub(super) lost_rosters: Vec<Fact>,
    /// Those that its second folder should name, each with when it was lost, and its chain.
    pub(super) forgotten: Vec<(Duration, Vec<Key>, Fact)>,
    pub(super) has_had_second_disk_harmed: bool,
    /// Grows whenever it stops, its disks give trouble, or its store is rewritten.
    pub(super) upsets: u64,
    /// How often it has lost facts.
    pub(super) losses: u64,
    /// How often it has listed fewer than before, for any reason.
    pub(super) rewrites: u64,
    /// Since it last lost facts.
    pub(super) meetings: Vec<Rc<Met>>,
    /// How many of those began before it last lost its power, which ends every agreement.
    pub(super) meetings_before_boot: usize,
    /// All its meetings, and those of a device whose snapshot it has taken.
    pub(super) offers: Vec<Rc<Met>>,
    /// The meetings in which its disk has declined facts, since its store was last harmed.
    pub(super) held_back_in: Vec<Rc<Met>>,
    pub(super) started_at: Duration,
    /// What its peers have added to each subtree.
    pub(super) bytes_taken: BTreeMap<Vec<Key>, u64>,
    pub(super) given: HashMap<Question, Given>,
    pub(super) last_refusal: Option<(Option<Limit>, String)>,
    request: Option<Request>,
}

impl Record {
    pub fn new(nothing: Model, time: VirtualClock, recorder: Recorder) -> Self {
        let held = Rc::new(nothing);
        Self {
            terms: Terms::default(),
            time,
            recorder,
            before: held.clone(),
            held,
            pending: Rc::default(),
            pending_before: Rc::default(),
            is_listed: false,
            owed: Facts::new(),
            revoked: BTreeSet::new(),
            unlisted_harm: Vec::new(),
            harms: 0,
            unfound_harms: 0,
            reports_damage: false,
            unmended: Default::default(),
            has_unmended_failure: false,
            has_started_since_harm: false,
            may_be_compacted: false,
            is_behind: true,
            is_new: false,
            may_have_lost_past: true,
            has_lost_every_copy: false,
            has_doubted_its_past: false,
            has_booted: false,
            disks: DiskState::default(),
            disk_troubles: 0,
            was_interrupted: false,
            left_unstored: BTreeSet::new(),
            has_dropped_names: false,
            has_been_cramped: false,
            lost_rosters: Vec::new(),
            forgotten: Vec::new(),
            has_had_second_disk_harmed: false,
            upsets: 0,
            losses: 0,
            rewrites: 0,
            meetings: Vec::new(),
            meetings_before_boot: 0,
            offers: Vec::new(),
            held_back_in: Vec::new(),
            started_at: Duration::ZERO,
            bytes_taken: BTreeMap::new(),
            given: HashMap::new(),
            last_refusal: None,
            request: None,
        }
    }

    pub fn may_have_left_unstored(&mut self, keys: &[Key]) {
        self.left_unstored.extend(keys);
    }

    pub fn may_have_dropped_names(&mut self) {
        self.has_dropped_names = true;
    }

    /// A key above the device has said that the device is revoked or cut off. That key could revoke it, so the claim
    /// may end the answers so far.
    pub fn disowned(&mut self) {
        self.recorder.count("refused without proof by a key above");
        self.upsets += 1;
    }

    pub fn interrupted(&mut self) {
        (self.was_interrupted, self.upsets) = (true, self.upsets + 1);
    }

    pub(super) fn has_had_disk_trouble(&self) -> bool {
        self.disk_troubles > 0
    }

    pub(super) fn may_suspect_disk(&self) -> bool {
        self.has_had_disk_trouble() || self.was_interrupted
    }

    /// It may know of a revocation that found no room, and is then no witness for that key (limit A).
    pub(super) fn may_doubt_a_key(&self) -> bool {
        self.may_suspect_disk() || !self.left_unstored.is_subset(&self.held.revoked)
    }

    /// It begins with the network, and so has no past to catch up on.
    pub fn founded(&mut self) {
        (self.is_behind, self.may_have_lost_past) = (false, false);
    }

    /// It begins with a fresh key, and so has no past to lose.
    pub fn joined(&mut self) {
        self.is_new = true;
    }

    pub fn started(&mut self, terms: Terms) {
        (self.terms, self.has_started_since_harm) = (terms, true);
        self.started_at = self.time.now();
        self.has_been_cramped |= self.is_cramped();
        self.upsets += 1;
    }

    pub fn stopped(&mut self, has_lost_power: bool) {
        self.has_booted |= has_lost_power;
        if has_lost_power {
            self.meetings_before_boot = self.meetings.len();
        }
        self.unlisted();
    }

    /// It is down, or says that it cannot read its store.
    pub fn unlisted(&mut self) {
        (self.is_listed, self.upsets) = (false, self.upsets + 1);
    }

    pub fn disks_are(&mut self, disks: DiskState) {
        if disks != self.disks || disks.is_short_of_room {
            (self.disk_troubles, self.upsets) = (self.disk_troubles + 1, self.upsets + 1);
        }
        self.has_unmended_failure |= disks.failures > self.disks.failures;
        self.disks = disks;
    }

    pub fn harmed(&mut self, harm: Harm) {
        self.unlisted_harm.push(harm);
        self.held_back_in.clear();
        (self.harms, self.unfound_harms) = (self.harms + 1, self.unfound_harms + 1);
        self.note_harm(0, harm);
    }

    pub fn second_disk_harmed(&mut self, harm: Harm) {
        self.has_had_second_disk_harmed = true;
        self.note_harm(1, harm);
    }

    fn note_harm(&mut self, disk: usize, harm: Harm) {
        self.unmended[disk].push(harm);
        self.has_lost_every_copy |= self.may_have_lost_every_copy();
        (self.may_have_lost_past, self.has_started_since_harm, self.upsets) = (true, false, self.upsets + 1);
    }

    pub fn wiped(&mut self) {
        self.harmed(Harm::Damage);
        self.lose_past();
        self.note_forgotten(&self.held.clone(), |_| true);
        // Nothing is left of earlier harm, and no fact is owed any more.
        (self.harms, self.unfound_harms, self.unlisted_harm, self.owed) = Default::default();
        self.held = Rc::new(Model::of(&self.held.charter, []));
        self.rewrites += 1;
    }

    /// Its wiped store has been filled from a snapshot of `source`, with whatever damage that had.
    pub fn provisioned(&mut self, source: &Inheritance, is_whole: bool) {
        self.is_behind = source.is_behind;
        self.offers.extend(source.offers.iter().cloned());
        self.harms = source.harms + usize::from(!is_whole);
        self.unfound_harms = self.harms;
    }

    /// What a snapshot of it would pass on.
    pub fn inheritance(&mut self) -> Inheritance {
        Inheritance { is_behind: !self.has_caught_up(), harms: self.harms, offers: self.offers.clone() }
    }

    pub(super) fn lose_past(&mut self) {
        (self.is_behind, self.losses) = (true, self.losses + 1);
        (self.meetings, self.meetings_before_boot, self.bytes_taken, self.is_new) = Default::default();
    }

    pub fn asked_to_compact(&mut self) {
        (self.may_be_compacted, self.upsets) = (true, self.upsets + 1);
        self.bytes_taken.clear();
    }

    /// It says that maintenance has nothing left to do, and no fault has touched that call.
    pub fn rested(&mut self) {
        if self.is_listed && self.has_started_since_harm && self.unlisted_harm.is_empty() {
            (self.unmended, self.has_unmended_failure) = Default::default();
        }
    }

    /// For its next call.
    pub fn asked_to_sign(&mut self, request: Request) {
        self.request = Some(request);
    }

    /// Promise 8. These are all the facts that its key has signed in its last call.
    pub fn signed(&mut self, facts: &[Fact]) -> Kept {
        let request = self.request.take();
        for fact in facts {
            let is_asked = match &request {
                // It may add a fact that enrolls, lists and revokes nobody.
                Some(_) if matches!(fact.body(), Body::Unknown { .. }) => true,
                Some(Request::Revocation(key)) => fact.revoked_key() == Some(*key),
                Some(Request::Roster(team, members)) => {
                    fact.as_roster().is_some_and(|it| it.team == *team && it.members == *members)
                }
                Some(Request::Bulletins) | None => false,
            };
            promise!(
                self,
                NothingUnasked,
                is_asked,
                "has signed {fact:?}, when it was asked for {request:?}"
            );
        }
        Ok(())
    }

    pub(super) fn is_cramped(&self) -> bool {
        self.terms.allowances != Allowances::default()
    }

    /// Counts a use of `limit`, if that `applies`.
    pub(super) fn excuse(&self, limit: Limit, applies: bool, what: &dyn Debug) -> bool {
        self.note_breach(limit.name(), applies, what)
    }

    /// Counts a breach by `bug`, if that `applies`.
    pub(super) fn blame(&self, bug: OpenBug, applies: bool, what: &dyn Debug) -> bool {
        self.note_breach(bug.name(), applies, what)
    }

    fn note_breach(&self, cause: &'static str, applies: bool, what: &dyn Debug) -> bool {
        if applies {
            self.recorder.event(cause, format_args!("{} {what:?}", self.terms.name));
        }
        applies
    }
}

pub struct Inheritance {
    is_behind: bool,
    harms: usize,
    offers: Vec<Rc<Met>>,
}
