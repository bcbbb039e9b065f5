//! The file of **saved agreements**, from which a killed app takes its agreements back. The code calls it the note.
//! `device/maintain/resuming.rs` says what it holds.
//!
//! The file exists only while nothing is arriving: whatever may bring news removes it first. So a device that is killed
//! with news that no disk has taken finds no note. The file is never synced, since no start believes it after a power
//! loss.
//!
//! On a full disk, the room of a removed note would go to the next write, and no later note would fit. So a second file
//! holds room for the note.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::Ledger;
use crate::platform::{Disk, File};
use crate::store::files;

const FILE: &str = "at-rest";
const ROOM: &str = "room-for-note";
const BLOCK_BYTES: usize = 4096;

/// A hash of everything on which the saved agreements depend.
pub(crate) type Stamp = [u8; 32];

pub(crate) struct Note {
    disk: Arc<dyn Disk>,
    /// Held while the file is written or removed, so that no thread writes what another has just outdated.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The meetings and commits that are under way, and how many have ever begun.
    open: usize,
    begun: u64,
    may_exist: bool,
    /// The note could not be removed.
    is_stuck: bool,
    is_due: bool,
    last_stamp: Stamp,
    /// The size of the last note that was found or tried, and that of the file which holds room for the next.
    note_bytes: usize,
    room_bytes: usize,
}

/// Shows that the device was idle. It is void once any meeting or commit has begun since.
pub(crate) struct Rest(u64);

impl Note {
    /// Also returns what the last run has left, if that is its own file and cannot be found a second time.
    pub fn take_from(disk: Arc<dyn Disk>) -> (Self, Option<(Stamp, Vec<u8>)>) {
        let read = || {
            let (birthmark, stamp, bytes): (Vec<u8>, Stamp, Vec<u8>) = files::read_note(&*disk, FILE)?;
            (disk.open(FILE).ok()?.birthmark().ok()?? == birthmark).then_some((stamp, bytes))
        };
        let (left, is_destroyed) = (read(), destroy(&*disk));
        let is_gone = is_destroyed || disk.open(FILE).is_err_and(|error| error.kind() == ErrorKind::NotFound);
        let last_stamp = left.as_ref().map_or_else(Stamp::default, |(stamp, _)| *stamp);
        let note_bytes = left.as_ref().map_or(0, |(_, bytes)| bytes.len());
        let room_bytes = disk.open(ROOM).and_then(|file| file.size()).unwrap_or(0) as usize;
        let mut state = State { may_exist: !is_gone, last_stamp, note_bytes, room_bytes, ..State::default() };
        state.hold_room(&*disk);
        (Self { disk, state: state.into() }, left.filter(|_| is_destroyed))
    }

    fn begin(&self) {
        let state = &mut *self.state.lock();
        (state.open, state.begun) = (state.open + 1, state.begun + 1);
    }

    /// Calls `void_stamp` if the file has to stay, or has been taken away and so may come back.
    fn remove(&self, void_stamp: impl FnOnce(&Stamp)) {
        let state = &mut *self.state.lock();
        if state.may_exist && destroy(&*self.disk) {
            state.may_exist = false;
            state.hold_room(&*self.disk);
        }
        if !std::mem::replace(&mut state.is_stuck, state.may_exist) && state.may_exist {
            tracing::warn!("could not remove the note at rest");
            void_stamp(&state.last_stamp);
        }
    }

    /// Ends one meeting or commit, and returns whether that was the last.
    fn end(&self) -> bool {
        let state = &mut *self.state.lock();
        (state.open, state.is_due) = (state.open - 1, true);
        state.open == 0
    }

    pub fn is_due(&self) -> bool {
        let state = self.state.lock();
        state.is_due && state.open == 0
    }

    /// Call it before reading what the note is to hold.
    pub fn rest(&self) -> Option<Rest> {
        let state = &mut *self.state.lock();
        let is_at_rest = state.open == 0;
        state.is_due &= !is_at_rest;
        is_at_rest.then_some(Rest(state.begun))
    }

    /// Does nothing if the note is there already, or if the device is no longer idle.
    pub fn write(&self, rest: Rest, stamp: Stamp, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let is_renewal = stamp == state.last_stamp;
        if rest.0 != state.begun || (is_renewal && state.may_exist && !state.is_stuck) {
            return Ok(());
        }
        state.note_bytes = bytes.len();
        match self.create(state, stamp, bytes) {
            Err(error) if error.kind() == ErrorKind::StorageFull && self.disk.remove(ROOM).is_ok() => {
                state.room_bytes = 0;
                self.create(state, stamp, bytes)
            }
            written => written,
        }
    }

    fn create(&self, state: &mut State, stamp: Stamp, bytes: &[u8]) -> io::Result<()> {
        let file = self.disk.create(FILE)?;
        (state.may_exist, state.is_stuck, state.last_stamp) = (true, false, Stamp::default());
        let birthmark = file.birthmark()?.unwrap_or_default();
        let mut all = postcard::to_stdvec(&(birthmark, stamp, bytes)).map_err(io::Error::other)?;
        files::append_checksum(0, &mut all, 0);
        file.write_at(&all, 0).map(|()| state.last_stamp = stamp)
    }
}

impl State {
    /// To be called just after a note has been removed. A failure costs a meeting after a kill on a full disk.
    fn hold_room(&mut self, disk: &dyn Disk) {
        /// For the birthmark, the stamp and the checksum.
        const FRAME_BYTES: usize = 96;
        let wanted = (self.note_bytes + FRAME_BYTES).next_multiple_of(BLOCK_BYTES);
        if self.room_bytes < wanted {
            // A file system that compresses would keep no room for zeros.
            let mut filling = vec![0; wanted];
            blake3::Hasher::new().update(&self.last_stamp).finalize_xof().fill(&mut filling);
            let written = disk.create(ROOM).and_then(|file| file.write_at(&filling, 0));
            self.room_bytes = written.map_or(0, |()| wanted);
        }
    }
}

/// A disk that is full or failing may still allow one of these.
fn destroy(disk: &dyn Disk) -> bool {
    let spoil = |file: Arc<dyn File>| file.truncate(0).or_else(|_| file.write_at(&[0; 16], 0));
    disk.remove(FILE).or_else(|_| disk.open(FILE).and_then(spoil)).is_ok()
}

impl Ledger {
    /// To be called before the device can learn anything that may end or narrow an answer. Returns the uptime.
    #[must_use]
    pub(crate) fn begin_intake(&self) -> Duration {
        let now = self.options.clock.uptime();
        self.open_intakes.lock().push(now);
        self.note.iter().for_each(Note::begin);
        self.remove_note();
        now
    }

    /// The uptime since which something may be arriving that has not had its effect yet.
    pub(crate) fn taking_in_since(&self) -> Option<Duration> {
        self.open_intakes.lock().iter().min().copied()
    }

    pub(crate) fn remove_note(&self) {
        self.note.iter().for_each(|note| note.remove(|stamp| self.void_stamp(stamp)));
    }

    fn void_stamp(&self, stamp: &Stamp) {
        let before = self.stamps().identities();
        self.stamps().renew(self.store());
        if before.zip(self.stamps().identities()).is_none_or(|(before, after)| before == after)
            && let Err(error) = self.options.clock.expire(stamp)
        {
            tracing::debug!(%error, "could not void the note at rest without a disk");
        }
    }

    pub(crate) fn remove_stuck_note(&self) {
        if self.note.as_ref().is_some_and(|note| note.state.lock().is_stuck) {
            self.remove_note()
        }
    }

    /// To be called once all that it has learnt has had its effect, also on the agreements.
    pub(crate) fn end_intake(&self, began: Duration) {
        let mut open = self.open_intakes.lock();
        if let Some(place) = open.iter().position(|it| *it == began) {
            open.swap_remove(place);
        }
        drop(open);
        if self.note.as_ref().is_some_and(Note::end) {
            self.store().notify();
        }
    }

    /// If `intake` panics, no note is ever written again.
    pub(crate) fn without_note<T>(&self, intake: impl FnOnce() -> T) -> T {
        let began = self.begin_intake();
        let result = intake();
        self.end_intake(began);
        result
    }
}
