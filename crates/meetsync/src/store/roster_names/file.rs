//! The second folder's [acknowledgement](crate::store::head), with the names of rosters behind it.
//!
//! The file has the log head, a [`Summary`] under a checksum that covers that head too, and then [frames](Frame). A
//! commit appends a frame if it has rosters, and overwrites the head and the summary in place. Overwriting needs no
//! room, so even a full disk can record that a name is missing. Where files are copied on write it does need room, and
//! an empty file, [`NAMES_MISSING`], then says the same.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::names::{Frame, Names};
use super::summary::{Check, FRAMES_AT, MAX_BYTES, Summary};
use crate::fact::NetworkId;
use crate::platform::{Disk, FOLDER_STAMP, File, beside};
use crate::store::error::{Result, StoreError, unless_damaged};
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::head::{ACKNOWLEDGEMENT, Head};
use crate::store::{Position, RosterName, StoreId};

/// An empty file beside this one, which says that this one has a hole and could not record that.
pub(crate) const NAMES_MISSING: &str = "names-missing";
/// An empty file that becomes [`NAMES_MISSING`] if the disk makes no new file.
const NAMES_KEPT: &str = "names-kept";

pub struct SecondHead {
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// Whether the file's sync gets a thread.
    may_spawn: bool,
    /// `None` until the file has been read, or is known to be lost.
    state: Mutex<Option<State>>,
    is_fold_due: AtomicBool,
}

struct State {
    /// `None` if the file is missing, and the disk makes no new one.
    file: Option<Arc<dyn File>>,
    head: Option<Head>,
    summary: Summary,
    /// Where the frames end that earlier processes have written, or that a fold has mixed with theirs.
    inherited_end: u64,
    /// The folder has the file [`NAMES_MISSING`].
    is_marked: bool,
    /// Where the last commit ends whose names could not be written.
    unnamed_until: Position,
}

impl SecondHead {
    pub fn on(disk: Arc<dyn Disk>, network: NetworkId, may_spawn: bool) -> Self {
        Self { disk, network, may_spawn, state: None.into(), is_fold_due: false.into() }
    }

    /// Opens and reads the file, unless it is open and in its place. It fails while the file is there and unreadable.
    pub fn open(&self, store: StoreId) -> Result<()> {
        let mut state = self.state.lock();
        let is_replaced = |file: &Arc<dyn File>| !file.is_in_place().unwrap_or(true);
        if state.as_ref().is_none_or(|state| state.file.as_ref().is_some_and(is_replaced)) {
            *state = Some(self.read_state(store)?);
        }
        self.is_fold_due.store(state.as_ref().is_some_and(State::needs_fold), Ordering::Relaxed);
        Ok(())
    }

    fn read_state(&self, store: StoreId) -> Result<State> {
        let (bytes, is_intact) = read_readable(&*self.disk)?;
        let is_marked = files::is_there(&*self.disk, NAMES_MISSING)?;
        let (head, blank) = (Head::of_acknowledgement(&bytes), Summary::blank(self.network, store));
        let mut summary = match Summary::read(&bytes) {
            Some(summary) if summary.network == self.network => {
                let end = intact_end(&bytes, summary.end);
                Summary { has_hole: summary.has_hole || end < summary.end, end, ..summary }
            }
            Some(_) => blank,
            None if is_intact && bytes.is_empty() && !is_marked && !self.has_folder_been_used()? => blank,
            // The summary is lost or damaged, or an earlier release has written the file.
            None => {
                let mut lost = Summary { has_hole: true, end: intact_end(&bytes, MAX_BYTES), ..blank };
                lost.demand(store, if head.is_some() { Check::NamesOnly } else { Check::UnlessConfirmed });
                lost
            }
        };
        summary.has_hole |= is_marked;
        summary.upgrade(store);
        let file = match self.disk.open(ACKNOWLEDGEMENT) {
            // The store works without the file.
            Err(error) if error.kind() == ErrorKind::NotFound => self.disk.create(ACKNOWLEDGEMENT).ok(),
            file => Some(file?),
        };
        if !is_marked && !files::is_there(&*self.disk, NAMES_KEPT).unwrap_or(true) {
            _ = self.disk.create(NAMES_KEPT);
        }
        Ok(State { file, head, summary, inherited_end: summary.end, is_marked, unnamed_until: 0 })
    }

    /// Whether the folder has files that are made after this one: the stamp, and the files with revocations, whose
    /// names end in the network's number.
    fn has_folder_been_used(&self) -> Result<bool> {
        let network = format!("-{:016x}", self.network.short());
        let is_later = |name: &String| name == FOLDER_STAMP || name.ends_with(&network);
        Ok(self.disk.list()?.iter().any(is_later))
    }

    /// How long the log of `store` has been at least. Zero if the file has no head of that store, or cannot be read. In
    /// the second case the store answers nothing until it can.
    pub(in crate::store) fn end_of(&self, store: StoreId) -> Position {
        drop(self.open(store));
        self.summary()
            .and_then(|(head, _)| head)
            .filter(|head| head.store == store)
            .map_or(0, |head| head.end)
    }

    /// Makes `store` due for a check against the names. That is written with the next head.
    pub(in crate::store) fn demand(&self, store: StoreId, check: Check) {
        self.state.lock().iter_mut().for_each(|state| state.summary.demand(store, check));
    }

    /// The head that the names go up to, and what is known of them.
    pub(in crate::store) fn summary(&self) -> Option<(Option<Head>, Summary)> {
        self.state.lock().as_ref().map(|state| (state.head, state.summary))
    }

    pub(in crate::store) fn is_fold_due(&self) -> bool {
        self.is_fold_due.load(Ordering::Relaxed)
    }

    /// Writes the head for records that are durable in the log, and include no roster. Nothing is synced.
    pub(in crate::store) fn acknowledge(&self, head: Head) {
        self.state.lock().iter_mut().for_each(|state| _ = state.acknowledge(head));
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
        let has_rosters = names.as_ref().is_none_or(|names| !names.is_empty());
        let Some(state) = state.as_mut() else {
            _ = has_rosters && self.mark_hole();
            return write_own_head();
        };
        let before = (state.head, state.summary, state.unnamed_until);
        if has_rosters {
            if names.is_some_and(|names| state.append(Frame::of(names)).is_ok()) {
                self.is_fold_due.fetch_or(state.needs_fold(), Ordering::Relaxed);
            } else {
                (state.summary.has_hole, state.unnamed_until) = (true, head.end);
            }
        }
        let mut is_durable = state.acknowledge(head);
        let sync = Box::new(|| is_durable &= state.sync().is_ok());
        let written = beside(self.may_spawn, vec![sync], write_own_head);
        if written.is_err() {
            (state.head, state.summary, state.unnamed_until) = before;
            state.write_durably();
        } else if has_rosters && !is_durable {
            (state.summary.has_hole, state.unnamed_until) = (true, head.end);
            state.is_marked = state.is_marked || self.mark_hole();
            self.is_fold_due.store(true, Ordering::Relaxed);
        }
        written
    }

    /// Makes the file [`NAMES_MISSING`], and returns whether that is durable.
    fn mark_hole(&self) -> bool {
        let is_there = files::is_there(&*self.disk, NAMES_MISSING).unwrap_or(false)
            || self.disk.create(NAMES_MISSING).is_ok()
            || self.disk.rename(NAMES_KEPT, NAMES_MISSING).is_ok();
        is_there && self.disk.sync_names().is_ok()
    }

    /// Writes the head with a sync, and returns whether it is durable.
    pub(in crate::store) fn acknowledge_durably(&self, head: Head) -> bool {
        self.change(|state| state.head = Some(head))
    }

    /// Writes the summary if the file is still empty. Once the folder has other files, an empty one counts as lost.
    pub(super) fn write_first_summary(&self) {
        let is_empty = |state: &&State| {
            state.head.is_none() && state.file().is_ok_and(|file| file.size().is_ok_and(|size| size == 0))
        };
        self.state.lock().as_ref().filter(is_empty).map(State::write_durably);
    }

    pub(super) fn note_hole(&self) {
        if !self.change(|state| state.summary.has_hole = true) {
            self.state.lock().iter_mut().for_each(|state| state.is_marked = self.mark_hole());
        }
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

    /// Adds the file's names to `names`, and returns whether the file names every roster that it should. With
    /// `only_inherited`, the names that this process has added are left out.
    pub(super) fn read_into(&self, names: &mut Names, only_inherited: bool) -> Result<bool> {
        self.state.lock().as_mut().map_or(Ok(false), |state| self.read_frames(state, names, only_inherited))
    }

    fn read_frames(&self, state: &mut State, names: &mut Names, only_inherited: bool) -> Result<bool> {
        let ((bytes, _), mut end) = (read_readable(&*self.disk)?, FRAMES_AT);
        let last = if only_inherited { state.inherited_end } else { state.summary.end };
        while let Some((frame, next)) = frame_at(&bytes, end).filter(|(_, next)| *next <= last)
            && let Ok(frame) = postcard::from_bytes(frame)
        {
            names.add_frame(frame)?;
            end = next;
        }
        state.summary.has_hole |= end < last;
        Ok(!state.summary.has_hole)
    }

    /// Appends those of `names` that the file lacks, after reading its own into `present`. So a full disk makes this
    /// fail only if some names are new.
    pub(super) fn add(&self, names: Names, mut present: Names) -> Result<()> {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut().filter(|_| !names.is_empty()) else { return Ok(()) };
        // A name that is there twice does no harm.
        drop(self.read_frames(state, &mut present, false));
        let Some(frame) = names.into_frame_beyond(present)? else { return Ok(()) };
        state.append(frame)?;
        self.is_fold_due.fetch_or(state.needs_fold(), Ordering::Relaxed);
        state.write_start()?;
        state.sync()
    }

    /// Replaces the file by one with a single frame, which also has `names`. If those are all that the log has before the
    /// position `mends_up_to`, a hole before that is forgotten.
    pub(super) fn fold(&self, mut names: Names, mends_up_to: Option<Position>) -> Result<()> {
        let mut state = self.state.lock();
        let Some(state) = state.as_mut() else { return Ok(()) };
        self.read_frames(state, &mut names, false)?;
        let frame = framed(&names.into_frame()?, FRAMES_AT)?;
        let end = FRAMES_AT + frame.len() as u64;
        let has_hole = state.summary.has_hole && mends_up_to.is_none_or(|end| end < state.unnamed_until);
        let summary = Summary { has_hole, end, folded_end: end, ..state.summary };
        let replaced =
            files::replace(&*self.disk, ACKNOWLEDGEMENT, &[summary.behind(state.head), frame].concat());
        if replaced.is_err() {
            drop(self.disk.remove(&files::temporary_name(ACKNOWLEDGEMENT)));
        }
        // After a failure, either file may have the name. Until that is known, no write must count as made.
        state.file = None;
        if replaced.is_ok() {
            (state.summary, state.inherited_end) = (summary, end);
            state.file = Some(self.disk.open(ACKNOWLEDGEMENT)?);
            state.is_marked =
                state.is_marked && (has_hole || self.disk.rename(NAMES_MISSING, NAMES_KEPT).is_err());
        } else {
            let found = self.read_state(summary.checked_store)?;
            let has_hole = found.summary.has_hole || state.summary.has_hole;
            let summary = Summary { has_hole, checked_store: summary.checked_store, ..found.summary };
            *state = State { head: state.head, summary, unnamed_until: state.unnamed_until, ..found };
        }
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
    fn file(&self) -> Result<&dyn File> {
        Ok(self.file.as_deref().ok_or(std::io::Error::from(ErrorKind::NotFound))?)
    }

    fn sync(&self) -> Result<()> {
        Ok(self.file()?.sync()?)
    }

    fn needs_fold(&self) -> bool {
        self.summary.has_hole || self.summary.has_doubled()
    }

    fn append(&mut self, frame: Frame) -> Result<()> {
        let bytes = framed(&frame, self.summary.end)?;
        let end = self.summary.end + bytes.len() as u64;
        if end > MAX_BYTES {
            return Err(StoreError::Full);
        }
        self.file()?.write_at(&bytes, self.summary.end)?;
        self.summary.end = end;
        Ok(())
    }

    /// Returns whether the file has taken the head. The store works without its second folder.
    fn acknowledge(&mut self, head: Head) -> bool {
        self.head = Some(head);
        self.write_start().is_ok()
    }

    /// Writes and syncs the head and the summary, and returns whether that has worked.
    fn write_durably(&self) -> bool {
        self.write_start().is_ok() && self.sync().is_ok()
    }

    fn write_start(&self) -> Result<()> {
        Ok(self.file()?.write_at(&self.summary.behind(self.head), 0)?)
    }
}

/// The file's bytes, and whether they are all that it has. A missing file is empty, and a bad sector leaves only the head
/// and the summary, or nothing. Any other failure is an error, since it may pass.
pub(super) fn read_readable(disk: &dyn Disk) -> Result<(Vec<u8>, bool)> {
    let Some(file) = unless_damaged(files::open(disk, ACKNOWLEDGEMENT))? else {
        return Ok((Vec::new(), true));
    };
    let size = file.size()?;
    let read = |most: u64| {
        let read = || files::read(&*file, 0, size.min(most) as usize);
        unless_damaged(files::unless_bad_sector(disk, ACKNOWLEDGEMENT, read))
    };
    match read(MAX_BYTES)? {
        Some(all) => Ok((all, true)),
        None => Ok((read(FRAMES_AT)?.unwrap_or_default(), false)),
    }
}

/// A frame as it is written: its length, its bytes and their checksum.
fn framed(frame: &Frame, at: u64) -> Result<Vec<u8>> {
    Ok(framed_bytes(&postcard::to_stdvec(frame).map_err(std::io::Error::other)?, at))
}

pub(super) fn framed_bytes(body: &[u8], at: u64) -> Vec<u8> {
    let mut bytes = [&(body.len() as u32).to_le_bytes()[..], body].concat();
    files::append_checksum(at, &mut bytes, 0);
    bytes
}

/// The bytes of an intact frame, and where it ends.
pub(super) fn frame_at(file: &[u8], at: u64) -> Option<(&[u8], u64)> {
    let rest = file.get(at as usize..)?;
    let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    let whole = rest.get(..len.checked_add(size_of::<u32>() + CHECKSUM_BYTES)?)?;
    Some((&files::strip_checksum(at, whole)?[size_of::<u32>()..], at + whole.len() as u64))
}

fn intact_end(file: &[u8], most: u64) -> u64 {
    let next = |at: &u64| frame_at(file, *at).map(|(_, end)| end).filter(|end| *end <= most);
    std::iter::successors(Some(FRAMES_AT), next).last().unwrap_or(FRAMES_AT)
}
