//! The **revocation write-ahead log** (the **WAL**): where a revocation waits until both the log and the second copy
//! have it.
//!
//! The WAL is a file in each of the two folders (`copies`). Its room is preallocated, and shared down the tree
//! (`contents`). A revocation that is durable there (`keeping`) is put in force in memory (`applying`), so it is in the
//! index and the sums even if the log is full. While another writer holds the commit lock, the revocation counts even
//! before that (`ahead`). Maintenance copies the WAL's revocations to the log, and empties the WAL (`draining`).
//!
//! If a revocation has no room, the WAL keeps only its key's name, if need be in the name of an empty file (`markers`). Such a revocation is **unstored**
//! (`unstored_revocations`), and so is one that the store cannot take. A device is **well** once each revocation in its
//! WAL is either in force or known to be unstored. Until then the device answers nothing. `journal/decisions/home.md`
//! has the reasons.

mod ahead;
mod applying;
mod contents;
mod copies;
mod draining;
pub(super) mod file;
mod keeping;
mod lacked;
mod markers;
mod unstored_revocations;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::Mutex;

use super::{FolderStamps, Origin, WalRecord};
use crate::fact::{Fact, Key, NetworkId, Verified, VerifyError};
use crate::platform::{Clock, Disk, Job, Rank, RankedMutex, beside};
use crate::store::{Generation, Result, Store, StoreError, View};
use ahead::Ahead;
use contents::Contents;
pub(super) use contents::carrier_of;
pub(crate) use contents::{STRANGER, Stake};
use copies::Copies;
pub(super) use draining::has_only_unattached;
pub(crate) use lacked::LackedRevocations;
use unstored_revocations::{Places, UnstoredRevocations};
pub(super) use unstored_revocations::{name_of, revoked_name};

const NEVER: u64 = u64::MAX;

/// Unpacks the revocations in a record, as far as the store has the enrollments that the record names.
pub type Unpack = fn(&View, &WalRecord) -> Result<Vec<Fact>>;

/// All that the WAL needs from the rest of the device.
pub(crate) trait WalHost {
    fn store(&self) -> &Store;
    fn stamps(&self) -> &FolderStamps;
    fn is_proved(&self, fact: &Fact) -> bool;
    fn verify(&self, facts: &[Fact]) -> Vec<Result<Verified, VerifyError>>;
    /// As [`Unpack`].
    fn unpack(&self, view: &View, record: &WalRecord) -> Result<Vec<Fact>>;
    /// Puts some revocations in force. The WAL has that many durable `copies` of their records.
    fn commit_records(&self, revocations: &[(Fact, WalRecord)], copies: usize) -> Result<()>;
    /// Fails while an earlier release's files may have revocations that the WAL lacks.
    fn check_migrated(&self) -> Result<()>;
    /// Copies the store's new revocations to the second copy, as far as that is possible.
    fn copy_new_revocations(&self);
    /// Whether the second copy has every revocation of `view`.
    fn is_copied(&self, view: &View) -> Result<bool>;
}

pub(crate) struct RevocationWal {
    clock: Arc<dyn Clock>,
    /// Whether the files are synced side by side.
    may_spawn: bool,
    /// A thread that holds this lock waits for no lock of the store.
    state: RankedMutex<State>,
    /// This lock is held while records are put in force or dropped. It is taken before the store's lock.
    applying: Mutex<()>,
    // Questions read the fields below, and must not wait for a sync.
    is_alarm: AtomicBool,
    /// Every file has all the records.
    is_whole: AtomicBool,
    unstored_revocations: Mutex<UnstoredRevocations>,
    /// This list grows only while `state` is locked.
    ahead: Mutex<Ahead>,
    places: Mutex<Option<Places>>,
    /// The revocations that the store could not take, each with its record in the WAL.
    unapplied: Mutex<Vec<(Fact, WalRecord)>>,
    /// The generation of the store that has all the WAL's revocations, apart from the `unapplied` ones.
    applied_in: AtomicU64,
    /// How often the device has got well.
    times_well: AtomicU64,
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
    new: Vec<WalRecord>,
    /// This process is the first to note that only the log has some revocations.
    has_noted_uncopied: bool,
}

impl State {
    /// Whether the note speaks of this store, and no repair can have taken those revocations since.
    fn has_noted_uncopied_in(&self, view: &View) -> bool {
        self.has_noted_uncopied && view.has_revocations_of(0)
    }
}

impl RevocationWal {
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
        let state = RankedMutex::new(
            Rank::WriteAheadLog,
            State { copies, contents, given_to: None, new: Vec::new(), has_noted_uncopied: false },
        );
        let (applying, is_alarm, is_whole, unstored_revocations, places, unapplied, due_at, is_behind) =
            Default::default();
        let applied_in = NEVER.into();
        Self {
            clock,
            may_spawn,
            state,
            applying,
            is_alarm,
            is_whole,
            unstored_revocations,
            ahead: Mutex::default(),
            places,
            unapplied,
            applied_in,
            times_well: 0.into(),
            due_at,
            is_behind,
        }
    }

    /// Records that the store may lack the `new` records. The device is not well until the store has been given them.
    fn fall_ill(&self, state: &mut State, new: impl IntoIterator<Item = WalRecord>) {
        state.new.extend(new);
        self.applied_in.store(NEVER, Ordering::Release);
    }

    /// Reads the files that have not been read yet. It fails while an unreadable file may have the only copy of a
    /// record.
    fn read(&self, state: &mut State) -> Result<()> {
        let count = state.contents.records().len();
        let read = state.copies.read(&mut state.contents, self.clock.uptime());
        let found = state.contents.records()[count..].to_vec();
        if !found.is_empty() || state.copies.label.loss.is_new {
            self.note_unstored(found.iter().flat_map(WalRecord::names).copied());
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

    /// As [`Self::save`], with a `round` of syncs that runs each file's job.
    fn save_in<T>(&self, state: &mut State, round: impl FnOnce(Vec<Job>) -> T) -> (usize, T) {
        self.is_alarm.store(state.copies.label.loss.is_alarm, Ordering::Release);
        state.copies.count_all(&state.contents);
        let (saved, result) = state.copies.save(state.contents.records(), round);
        self.is_whole.store(saved == state.copies.len(), Ordering::Release);
        (saved, result)
    }

    /// Saves records that the store lacks, in the first round of renewing the folder stamps. The caller runs the second
    /// round.
    fn save_and_stamp<T>(
        &self,
        host: &impl WalHost,
        state: &mut State,
        also: impl FnOnce() -> T,
    ) -> (usize, T) {
        self.save_in(state, |jobs| host.stamps().first_round(host.store(), jobs, also))
    }

    pub(super) fn was_in_second_folder(&self) -> bool {
        let state = &mut *self.state.lock();
        self.read(state).is_ok() && state.copies.was_last_there()
    }

    /// Fails unless the device is well.
    pub(crate) fn check(&self, host: &impl WalHost, view: &View) -> Result<()> {
        host.check_migrated()?;
        let applied_in = Generation::try_from(self.applied_in.load(Ordering::Acquire));
        let why = "the store has yet to take some revocations that this device holds";
        match applied_in {
            Ok(generation) if view.has_revocations_of(generation) => Ok(()),
            // The store is in the last step of a repair, in which it takes those revocations back.
            _ if !view.has_revocations_of(0) => Err(StoreError::Damaged(why.into())),
            _ => Err(std::io::Error::other(why).into()),
        }
    }

    pub(crate) fn times_well(&self) -> u64 {
        self.times_well.load(Ordering::Acquire)
    }

    /// Fails unless the log, or else every file of the WAL, has each revocation that is in force. No revocation is
    /// acknowledged while this fails, since the loss of one file could take it back.
    pub(crate) fn check_kept(&self, store: &Store) -> Result<()> {
        if self.is_whole.load(Ordering::Acquire) { Ok(()) } else { store.write_tail() }
    }

    /// Whether the device holds a revocation that it could not store, or could not store twice.
    pub(crate) fn has_unstored(&self, store: &Store) -> bool {
        let has_unapplied = !self.unapplied.lock().is_empty();
        has_unapplied || self.check_kept(store).is_err()
    }

    /// Whether revocations have been lost, and their keys' names too.
    pub fn is_alarm(&self) -> bool {
        self.is_alarm.load(Ordering::Acquire)
    }

    /// The revocation of `key`, if the WAL has it and the store could not take it.
    pub fn unapplied_revocation(&self, key: &Key) -> Option<Fact> {
        self.unstored_revocations().is_on(&[*key]).then_some(())?;
        let unapplied = self.unapplied.lock();
        unapplied.iter().map(|(fact, _)| fact).find(|fact| fact.revoked_key() == Some(*key)).cloned()
    }

    /// The unstored revocations that the WAL has in full, the latest first.
    pub fn unapplied_revocations(&self, most: usize) -> Vec<Fact> {
        self.unapplied.lock().iter().rev().take(most).map(|(fact, _)| fact.clone()).collect()
    }

    /// The revocations that a device hands on while it is not well: the operator's first, and then the latest.
    pub(crate) fn latest_revocations(&self, most: usize) -> Vec<Fact> {
        let state = &mut *self.state.lock();
        _ = self.read(state);
        let all = state.contents.records().iter().rev().sorted_by_key(|it| it.origin != Origin::Operator);
        all.filter_map(WalRecord::revocation).take(most).collect()
    }
}
