//! The second folder's [acknowledgement](crate::store::head), with the names of rosters behind it.
//!
//! The file has the log head, a [`Summary`] under a checksum that covers that head too, and then [frames](Frame). A
//! commit appends a frame if it has rosters, and overwrites the head and the summary in place. Overwriting needs no
//! room, so even a full disk can record that a name is missing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::names::{Frame, Names};
use crate::fact::NetworkId;
use crate::platform::{Disk, FOLDER_STAMP, File, beside};
use crate::store::error::{Result, StoreError};
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::head::{ACKNOWLEDGEMENT, Head};
use crate::store::{Position, RosterName, StoreId};

const FRAMES_AT: u64 = 128;
/// A **fold**, which rewrites the file as one frame, is due when the file has doubled, and has also grown by this much.
const SLACK_BYTES: u64 = 256 << 10;
/// Only a file that cannot be folded grows so far.
const MAX_BYTES: u64 = 64 << 20;
/// Stands for the store that was last checked, if the file no longer says. So every store counts as another.
pub(super) const UNKNOWN_STORE: StoreId = StoreId::MAX;

pub struct SecondHead {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// Whether the file's sync gets a thread.
    may_spawn: bool,
    /// `None` until the file has been opened.
    state: Mutex<Option<State>>,
    is_fold_due: AtomicBool,
}

struct State {
    file: Arc<dyn File>,
    head: Option<Head>,
    summary: Summary,
    /// Where the last commit ends whose names could not be written.
    unnamed_until: Position,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Summary {
    network: NetworkId,
    /// The store that was last checked against the names. Any other has taken its place, and may lack what it held.
    pub checked_store: StoreId,
    /// The device has held some roster that no frame names.
    pub has_hole: bool,
    /// Where the frames end, and where they ended after the last fold.
    end: u64,
    folded_end: u64,
}

impl SecondHead {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, may_spawn: bool) -> Self {
        Self { disk, network, may_spawn, state: None.into(), is_fold_due: false.into() }
    }

    /// Opens the file, unless it is open and in its place. The store works without it.
    pub fn open(&self, store: StoreId) {
        let mut state = self.state.lock();
        if !state.as_ref().is_some_and(|state| state.file.is_in_place().unwrap_or(true)) {
            *state = Head::open_acknowledgement(&*self.disk).map(|file| self.read_state(file, store));
        }
        self.is_fold_due.store(state.as_ref().is_some_and(State::needs_fold), Ordering::Relaxed);
    }

    fn read_state(&self, file: Arc<dyn File>, store: StoreId) -> State {
        let (network, read) = (self.network, self.read_file());
        let bytes = read.as_deref().unwrap_or_default();
        let head = Head::of_acknowledgement(bytes);
        let blank =
            Summary { network, checked_store: store, has_hole: false, end: FRAMES_AT, folded_end: FRAMES_AT };
        let summary = match Summary::read(bytes) {
            Some(summary) if summary.network == network => {
                let end = intact_end(bytes, summary.end);
                Summary { has_hole: summary.has_hole || end < summary.end, end, ..summary }
            }
            Some(_) => blank,
            None if read.as_ref().is_ok_and(Vec::is_empty) && !self.has_folder_been_used() => blank,
            // The summary is lost or damaged, or an earlier release has written the file.
            None => Summary {
                checked_store: head.map_or(UNKNOWN_STORE, |head| head.store),
                has_hole: true,
                end: intact_end(bytes, MAX_BYTES),
                ..blank
            },
        };
        State { file, head, summary, unnamed_until: 0 }
    }

    /// Whether the folder has files that are made after this one: the stamp, and the files with revocations, whose
    /// names end in the network's number.
    fn has_folder_been_used(&self) -> bool {
        let network = format!("-{:016x}", self.network.short());
        let is_later = |name: &String| name == FOLDER_STAMP || name.ends_with(&network);
        self.disk.list().map_or(true, |names| names.iter().any(is_later))
    }

    fn read_file(&self) -> Result<Vec<u8>> {
        read_all(&*self.disk)
    }

    /// The head that the names go up to, and what is known of them.
    pub(super) fn summary(&self) -> Option<(Option<Head>, Summary)> {
        self.state.lock().as_ref().map(|state| (state.head, state.summary))
    }

    pub(in crate::store) fn is_fold_due(&self) -> bool {
        self.is_fold_due.load(Ordering::Relaxed)
    }

    /// Writes the head for records that are durable in the log, and include no roster. Nothing is synced.
    pub(in crate::store) fn acknowledge(&self, head: Head) {
        self.state.lock().iter_mut().for_each(|state| state.acknowledge(head));
    }

    /// As [`Self::acknowledge`], but with a sync, which runs beside `write_own_head`. Only `write_own_head` can fail
    /// the commit. This acknowledgement is then taken back, or a start would conclude that the store has lost the
    /// commit. `names` is `None` if they could not be looked up.
    pub(in crate::store) fn acknowledge_beside(
        &self,
        head: Head,
        names: Option<Vec<RosterName>>,
        write_own_head: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut() else { return write_own_head() };
        let before = (state.head, state.summary, state.unnamed_until);
        if names.as_ref().is_none_or(|names| !names.is_empty()) {
            if names.is_some_and(|names| state.append(Frame::of(names)).is_ok()) {
                self.is_fold_due.fetch_or(state.needs_fold(), Ordering::Relaxed);
            } else {
                (state.summary.has_hole, state.unnamed_until) = (true, head.end);
            }
        }
        state.acknowledge(head);
        let sync = Box::new(|| drop(state.file.sync()));
        let written = beside(self.may_spawn, vec![sync], write_own_head);
        if written.is_err() {
            (state.head, state.summary, state.unnamed_until) = before;
            state.write_durably();
        }
        written
    }

    /// Writes the head with a sync, and returns whether it is durable.
    pub(in crate::store) fn acknowledge_durably(&self, head: Head) -> bool {
        self.change(|state| state.head = Some(head))
    }

    /// Writes the summary if the file is still empty. Once the folder has other files, an empty one counts as lost.
    pub(super) fn write_first_summary(&self) {
        let is_empty = |state: &&State| state.head.is_none() && state.file.size().is_ok_and(|size| size == 0);
        self.state.lock().as_ref().filter(is_empty).map(State::write_durably);
    }

    pub(super) fn note_hole(&self) {
        self.change(|state| state.summary.has_hole = true);
    }

    pub(super) fn note_checked(&self, store: StoreId) {
        self.change(|state| state.summary.checked_store = store);
    }

    fn change(&self, change: impl FnOnce(&mut State)) -> bool {
        self.state.lock().as_mut().is_some_and(|state| {
            change(state);
            state.write_durably()
        })
    }

    /// Adds the file's names to `names`, and returns whether the file names every roster that it should.
    pub(super) fn read_into(&self, names: &mut Names) -> Result<bool> {
        self.state.lock().as_mut().map_or(Ok(true), |state| self.read_frames(state, names))
    }

    fn read_frames(&self, state: &mut State, names: &mut Names) -> Result<bool> {
        let (bytes, mut end) = (self.read_file().unwrap_or_default(), FRAMES_AT);
        while let Some((frame, next)) = frame_at(&bytes, end).filter(|(_, next)| *next <= state.summary.end)
            && let Ok(frame) = postcard::from_bytes(frame)
        {
            names.add_frame(frame)?;
            end = next;
        }
        state.summary.has_hole |= end < state.summary.end;
        Ok(!state.summary.has_hole)
    }

    /// Appends those of `names` that the file lacks, after reading its own into `present`. So a full disk makes this
    /// fail only if some names are new.
    pub(super) fn add(&self, names: Names, mut present: Names) -> Result<()> {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut().filter(|_| !names.is_empty()) else { return Ok(()) };
        self.read_frames(state, &mut present)?;
        let Some(frame) = names.into_frame_beyond(present)? else { return Ok(()) };
        state.append(frame)?;
        self.is_fold_due.fetch_or(state.needs_fold(), Ordering::Relaxed);
        state.write_start()?;
        Ok(state.file.sync()?)
    }

    /// Replaces the file by one with a single frame, which also has `names`. If those are all that the log has before the
    /// position `mends_up_to`, a hole before that is forgotten.
    pub(super) fn fold(&self, mut names: Names, mends_up_to: Option<Position>) -> Result<()> {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut() else { return Ok(()) };
        self.read_frames(state, &mut names)?;
        let frame = framed(&names.into_frame()?, FRAMES_AT)?;
        let end = FRAMES_AT + frame.len() as u64;
        let has_hole = state.summary.has_hole && mends_up_to.is_none_or(|end| end < state.unnamed_until);
        let summary = Summary { has_hole, end, folded_end: end, ..state.summary };
        let replaced =
            files::replace(&*self.disk, ACKNOWLEDGEMENT, &[summary.behind(state.head), frame].concat());
        if replaced.is_err() {
            drop(self.disk.remove(&files::temporary_name(ACKNOWLEDGEMENT)));
        }
        // After a failure, either file may have the name.
        let file = self.disk.open(ACKNOWLEDGEMENT)?;
        *state = match replaced {
            Ok(()) => State { file, summary, ..*state },
            Err(_) => {
                let mut found = self.read_state(file, summary.checked_store);
                found.summary.has_hole |= state.summary.has_hole;
                State { head: state.head, unnamed_until: state.unnamed_until, ..found }
            }
        };
        replaced
    }

    /// Returns whether a fold was due, and clears that flag. If the fold then fails, the next roster or start makes it
    /// due again.
    pub(super) fn take_due_fold(&self) -> bool {
        self.is_fold_due.swap(false, Ordering::Relaxed)
    }

    pub(super) fn fold_if_needed(&self) {
        self.is_fold_due
            .fetch_or(self.state.lock().as_ref().is_some_and(State::needs_fold), Ordering::Relaxed);
    }
}

impl State {
    fn needs_fold(&self) -> bool {
        self.summary.has_hole || self.summary.has_doubled()
    }

    fn append(&mut self, frame: Frame) -> Result<()> {
        let bytes = framed(&frame, self.summary.end)?;
        let end = self.summary.end + bytes.len() as u64;
        if end > MAX_BYTES {
            return Err(StoreError::Full);
        }
        self.file.write_at(&bytes, self.summary.end)?;
        self.summary.end = end;
        Ok(())
    }

    /// A failure is ignored, since the store works without its second folder.
    fn acknowledge(&mut self, head: Head) {
        self.head = Some(head);
        drop(self.write_start());
    }

    /// Writes and syncs the head and the summary, and returns whether that has worked.
    fn write_durably(&self) -> bool {
        self.write_start().is_ok() && self.file.sync().is_ok()
    }

    fn write_start(&self) -> Result<()> {
        Ok(self.file.write_at(&self.summary.behind(self.head), 0)?)
    }
}

impl Summary {
    pub fn has_doubled(&self) -> bool {
        self.end > 2 * self.folded_end + SLACK_BYTES
    }

    /// All that lies before the frames.
    fn behind(&self, head: Option<Head>) -> Vec<u8> {
        let mut bytes = head.map_or(vec![0; Head::BYTES], Head::to_acknowledgement);
        bytes.extend(postcard::to_stdvec(self).expect("a summary always has an encoding"));
        bytes.resize(FRAMES_AT as usize - CHECKSUM_BYTES, 0);
        files::append_checksum(Self::salt(&bytes), &mut bytes, 0);
        bytes
    }

    /// The head's own checksum. A CRC over bytes that end in their own CRC is the same whatever they are, so without this
    /// salt a summary would fit every intact head.
    fn salt(start: &[u8]) -> u64 {
        start[..Head::BYTES].last_chunk().map_or(0, |checksum| u32::from_le_bytes(*checksum).into())
    }

    fn read(file: &[u8]) -> Option<Self> {
        let start = file.get(..FRAMES_AT as usize)?;
        let start = files::strip_checksum(Self::salt(start), start)?;
        postcard::from_bytes(&start[Head::BYTES..])
            .ok()
            .filter(|it: &Self| (FRAMES_AT..=MAX_BYTES).contains(&it.end) && it.folded_end <= MAX_BYTES)
    }
}

fn read_all(disk: &dyn Disk) -> Result<Vec<u8>> {
    let file = files::open(disk, ACKNOWLEDGEMENT)?;
    files::read(&*file, 0, file.size()?.min(MAX_BYTES) as usize)
}

/// Copies the file, for a second folder that moves.
pub(in crate::store) fn copy(from: &dyn Disk, to: &dyn Disk) -> Result<()> {
    files::replace(to, ACKNOWLEDGEMENT, &read_all(from)?)
}

/// A frame as it is written: its length, its bytes and their checksum.
fn framed(frame: &Frame, at: u64) -> Result<Vec<u8>> {
    let body = postcard::to_stdvec(frame).map_err(std::io::Error::other)?;
    let mut bytes = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    files::append_checksum(at, &mut bytes, 0);
    Ok(bytes)
}

/// The bytes of an intact frame, and where it ends.
fn frame_at(file: &[u8], at: u64) -> Option<(&[u8], u64)> {
    let rest = file.get(at as usize..)?;
    let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    let whole = rest.get(..len.checked_add(size_of::<u32>() + CHECKSUM_BYTES)?)?;
    Some((&files::strip_checksum(at, whole)?[size_of::<u32>()..], at + whole.len() as u64))
}

fn intact_end(file: &[u8], most: u64) -> u64 {
    let next = |at: &u64| frame_at(file, *at).map(|(_, end)| end).filter(|end| *end <= most);
    std::iter::successors(Some(FRAMES_AT), next).last().unwrap_or(FRAMES_AT)
}
