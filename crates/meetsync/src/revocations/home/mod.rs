//! The **home**: the one place where a revocation waits until both the log and the second copy have it.
//!
//! It is a file in each of the two folders (`copies`), with room allocated ahead and shared down the tree (`contents`).
//! What is durable there (`keeping`) is put in force in memory (`applying`), so it is in the index and the sums although
//! the log may be full. While the commit lock is held up, it counts even before that (`ahead`). Maintenance has the log follow, and empties the home (`draining`).
//!
//! Of a revocation that has no room it keeps the key's name. Such a key is doubted (`doubts`), and so is one whose
//! revocation the store cannot take. A device is **well** once every key in its home is revoked or doubted. Until then it
//! answers nothing. `journal/decisions/home.md` has the reasons.

mod ahead;
mod applying;
mod contents;
mod copies;
mod doubts;
mod draining;
pub(super) mod file;
mod keeping;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;

use super::{HomeRecord, Origin, Seals};
use crate::fact::{Fact, Key, NetworkId, Verified, VerifyError};
use crate::platform::{Clock, Disk, Job, beside};
use crate::store::{Generation, Result, Store, StoreError, View};
pub(crate) use ahead::Ahead;
use contents::Contents;
pub(super) use contents::carrier_of;
pub(crate) use contents::{STRANGER, Stake};
use copies::Copies;
pub(crate) use doubts::Doubts;
use doubts::Places;
pub(super) use doubts::revoked_name;
pub(super) use draining::has_only_orphans;

const NEVER: u64 = u64::MAX;

/// The revocations in a record, as far as the store has the enrollments that it names.
pub type Unpack = fn(&View, &HomeRecord) -> Result<Vec<Fact>>;

/// All that the home needs from the rest of the device.
pub(crate) trait HomeHost {
    fn store(&self) -> &Store;
    fn seals(&self) -> &Seals;
    fn is_proved(&self, fact: &Fact) -> bool;
    fn verify(&self, facts: &[Fact]) -> Vec<Result<Verified, VerifyError>>;
    /// As [`Unpack`].
    fn unpack(&self, view: &View, record: &HomeRecord) -> Result<Vec<Fact>>;
    /// Puts in force some revocations, of whose records the home has so many durable `copies`.
    fn commit_records(&self, revocations: &[(Fact, HomeRecord)], copies: usize) -> Result<()>;
    /// Fails while an earlier release's files may have revocations that the home lacks.
    fn check_migrated(&self) -> Result<()>;
    /// Has the second copy follow the store, as far as it can.
    fn copy_new_revocations(&self);
    /// Whether the second copy has every revocation of `view`.
    fn is_copied(&self, view: &View) -> Result<bool>;
}

pub(crate) struct Home {
    clock: Arc<dyn Clock>,
    /// Whether the files are synced side by side.
    may_spawn: bool,
    /// Never held while the store is read or written.
    state: Mutex<State>,
    /// Held while records are put in force, or are let go. It is taken before the store's lock.
    applying: Mutex<()>,
    // Questions read the rest, and must not wait for a sync.
    is_alarm: AtomicBool,
    /// Every file has all the records.
    is_whole: AtomicBool,
    doubts: Mutex<Doubts>,
    /// It grows only while `state` is held.
    ahead: Mutex<Ahead>,
    places: Mutex<Option<Places>>,
    /// What the store could not take, each with the record that has it.
    unapplied: Mutex<Vec<(Fact, HomeRecord)>>,
    /// The generation of the store that has all that the home does, but for those.
    applied_in: AtomicU64,
    /// The uptime, in seconds, from which maintenance is due.
    due_at: AtomicU64,
    /// The last maintenance has left work that waits for the disk.
    is_behind: AtomicBool,
}

struct State {
    copies: Copies,
    contents: Contents,
    /// The generation of the store that has been given all records but the `new` ones.
    given_to: Option<Generation>,
    new: Vec<HomeRecord>,
}

impl Home {
    pub fn new(
        disks: impl Iterator<Item = Arc<dyn Disk>>,
        network: NetworkId,
        room: [u64; 2],
        reserve: u64,
        clock: Arc<dyn Clock>,
        may_spawn: bool,
    ) -> Self {
        let (contents, copies) =
            (Contents::new(room), Copies::on(disks, network, room.iter().sum(), reserve));
        let state = State { copies, contents, given_to: None, new: Vec::new() }.into();
        let (applying, is_alarm, is_whole, doubts, places, unapplied, due_at, is_behind) = Default::default();
        let applied_in = NEVER.into();
        Self {
            clock,
            may_spawn,
            state,
            applying,
            is_alarm,
            is_whole,
            doubts,
            ahead: Mutex::default(),
            places,
            unapplied,
            applied_in,
            due_at,
            is_behind,
        }
    }

    /// The store may lack these, so the device is not well until it has been given them.
    fn fall_ill(&self, state: &mut State, new: impl IntoIterator<Item = HomeRecord>) {
        state.new.extend(new);
        self.applied_in.store(NEVER, Ordering::Release);
    }

    /// Reads the files that have not been read. It fails while one that cannot be may have the only copy of something.
    fn read(&self, state: &mut State) -> Result<()> {
        let count = state.contents.records().len();
        let read = state.copies.read(&mut state.contents, self.clock.uptime());
        let found = state.contents.records()[count..].to_vec();
        if !found.is_empty() || state.copies.label.loss.is_new {
            self.doubt(found.iter().flat_map(HomeRecord::names).copied());
            self.fall_ill(state, found);
        }
        self.is_alarm.store(state.copies.label.loss.is_alarm, Ordering::Release);
        read
    }

    /// Writes both files at once, and returns how many have all the records.
    fn save(&self, state: &mut State) -> usize {
        let may_spawn = self.may_spawn && state.copies.lack_any(state.contents.records());
        self.save_in(state, |jobs| beside(may_spawn, jobs, || ())).0
    }

    /// The same, with a `round` that runs each file's job.
    fn save_in<T>(&self, state: &mut State, round: impl FnOnce(Vec<Job>) -> T) -> (usize, T) {
        self.is_alarm.store(state.copies.label.loss.is_alarm, Ordering::Release);
        state.copies.count_all(&state.contents);
        let (saved, result) = state.copies.save(state.contents.records(), round);
        self.is_whole.store(saved == state.copies.len(), Ordering::Release);
        (saved, result)
    }

    /// For records that the store lacks. The caller runs the second round.
    fn save_and_seal<T>(
        &self,
        host: &impl HomeHost,
        state: &mut State,
        also: impl FnOnce() -> T,
    ) -> (usize, T) {
        self.save_in(state, |jobs| host.seals().first_round(host.store(), jobs, also))
    }

    pub(super) fn was_in_second_folder(&self) -> bool {
        let state = &mut *self.state.lock();
        self.read(state).is_ok() && state.copies.was_last_there()
    }

    /// Fails unless the device is well.
    pub(crate) fn check(&self, host: &impl HomeHost, view: &View) -> Result<()> {
        host.check_migrated()?;
        let applied_in = Generation::try_from(self.applied_in.load(Ordering::Acquire));
        let why = "the store has yet to take some revocations that this device holds";
        match applied_in {
            Ok(generation) if view.has_revocations_of(generation) => Ok(()),
            // That is the last step of a repair.
            _ if !view.has_revocations_of(0) => Err(StoreError::Damaged(why.into())),
            _ => Err(std::io::Error::other(why).into()),
        }
    }

    /// Fails unless the log, or else every file of the home, has each revocation that is in force. No revocation is
    /// acknowledged meanwhile, since the loss of one file could take it back.
    pub(crate) fn check_kept(&self, store: &Store) -> Result<()> {
        if self.is_whole.load(Ordering::Acquire) { Ok(()) } else { store.write_tail() }
    }

    /// Whether it holds a revocation that it could not store, or not twice.
    pub(crate) fn has_unstored(&self, store: &Store) -> bool {
        let has_unapplied = !self.unapplied.lock().is_empty();
        has_unapplied || self.check_kept(store).is_err()
    }

    /// Whether revocations are gone without their names.
    pub fn is_alarm(&self) -> bool {
        self.is_alarm.load(Ordering::Acquire)
    }

    /// The revocation of `key`, if the home has it and the store could not take it.
    pub fn unapplied_revocation(&self, key: &Key) -> Option<Fact> {
        self.doubts().first_on(&[*key])?;
        let unapplied = self.unapplied.lock();
        unapplied.iter().map(|(fact, _)| fact).find(|fact| fact.revoked_key() == Some(*key)).cloned()
    }

    /// The whole revocations of doubted keys, latest first.
    pub fn unapplied_revocations(&self, most: usize) -> Vec<Fact> {
        self.unapplied.lock().iter().rev().take(most).map(|(fact, _)| fact.clone()).collect()
    }

    /// For a device that is not well to hand on: the operator's first, and then the latest.
    pub(crate) fn latest_revocations(&self, most: usize) -> Vec<Fact> {
        let state = &mut *self.state.lock();
        _ = self.read(state);
        let all = state.contents.records().iter().rev().sorted_by_key(|it| it.origin != Origin::Operator);
        all.filter_map(HomeRecord::revocation).take(most).collect()
    }
}
