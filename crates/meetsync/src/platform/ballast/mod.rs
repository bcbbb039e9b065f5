//! The **ballast**: files of random bytes that hold room for the device, so that no other program can take it.
//!
//! A write that finds the disk full gets its room from the ballast. Whatever the device then frees goes straight back
//! there, since a program that fills the disk would take that too. So the ballast shrinks only as fast as the store
//! grows. `journal/decisions/ballast.md` has the measurements.

mod lending;
mod pieces;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use super::{Disk, Folder, Platform, are_on_one_volume};
use lending::LendingDisk;
use pieces::{BLOCK_BYTES, PIECE_BYTES, Pieces};

/// With more free room than this, the ballast need not grow at once.
const ROOMY_BYTES: u64 = 4 << 30;
const WAIT_AFTER_FAILURE: Duration = Duration::from_secs(60);
/// A write that still fails after so much more than its size has been freed fails for another reason.
const MOST_FREED_IN_VAIN: u64 = 8 * PIECE_BYTES;
/// The most room that the ballast takes back at once, since the caller waits meanwhile.
const MOST_TAKEN_BACK: u64 = 8 * PIECE_BYTES;
/// Room for some thousands of revocations. Each unnamed piece takes a file descriptor.
const UNNAMED_BYTES: u64 = 16 * PIECE_BYTES;

pub(crate) struct Ballast {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    /// The uptime from which the ballast grows on a roomy disk too.
    unhurried_from: Duration,
    /// This lock is held from freeing room until the write has used it, or another thread would take the room back
    /// first.
    pieces: Mutex<Pieces>,
    /// The size of the pieces, for callers that must not wait for the lock.
    held_bytes: AtomicU64,
    /// The bytes that the ballast has given up since the start, and has not got back.
    lent_bytes: AtomicU64,
    /// The size of the pieces at the start.
    found_bytes: u64,
    /// The size beyond which the ballast does not grow, since a quota or the supply of inodes ends at twice that.
    ceiling: AtomicU64,
    may_share_blocks: bool,
    failed_at: Mutex<Option<Duration>>,
}

/// How much room the ballast in a store's folder holds.
#[doc(hidden)]
pub fn ballast_bytes(store: &dyn Disk) -> u64 {
    pieces::find(store).iter().map(|piece| piece.bytes).sum()
}

/// Runs `write`, which makes a small file on the volume of the folder `store`. While the disk is too full for that, it
/// deletes a piece of that store's ballast and runs `write` again. Another process may have the store open.
#[doc(hidden)]
pub fn with_room_from_ballast<T>(store: &Path, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let give_up_piece = || Pieces::on(Arc::new(Folder::read_only(store)?), &[0; 32]).remove_last();
    for _ in 0..MOST_FREED_IN_VAIN / PIECE_BYTES {
        match write() {
            Err(error) if is_lack_of_room(&error) && give_up_piece().is_ok() => {}
            result => return result,
        }
    }
    write()
}

fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Ballast {
    /// Has the store's disk use the ballast in its folder, and the second disk too if it is on the same volume.
    /// On a roomy disk, the ballast grows only after `wait`.
    pub fn install(
        platform: &mut Platform,
        reserve_bytes: u64,
        wait: Duration,
        seed: &[u8; 32],
    ) -> Arc<Self> {
        let pieces = Pieces::on(platform.disk.clone(), seed);
        let ballast = Arc::new(Self {
            disk: platform.disk.clone(),
            reserve_bytes,
            unhurried_from: platform.clock.uptime() + wait,
            held_bytes: pieces.bytes().into(),
            lent_bytes: 0.into(),
            found_bytes: pieces.bytes(),
            ceiling: u64::MAX.into(),
            may_share_blocks: platform.disk.may_share_blocks(),
            pieces: pieces.into(),
            failed_at: None.into(),
        });
        let shares_volume =
            |second: &&mut Arc<dyn Disk>| are_on_one_volume(&*ballast.disk, &***second).unwrap_or(false);
        for disk in
            platform.second_disk.as_mut().filter(shares_volume).into_iter().chain([&mut platform.disk])
        {
            *disk = Arc::new(LendingDisk { disk: disk.clone(), ballast: ballast.clone() });
        }
        ballast
    }

    /// What the ballast holds beyond the reserve. The disks do not report that part as free, so only new facts use it.
    pub fn bytes_for_growth(&self) -> u64 {
        self.held_bytes.load(Relaxed).saturating_sub(self.reserve_bytes)
    }

    /// The part that stands in for the reserve, on a volume that has `free` bytes.
    fn bytes_for_reserve(&self, free: u64) -> u64 {
        if free < self.reserve_bytes
            && let Some(mut pieces) = self.pieces.try_lock()
        {
            pieces.notice_deletions();
            self.held_bytes.store(pieces.bytes(), Relaxed);
        }
        self.held_bytes.load(Relaxed).min(self.reserve_bytes)
    }

    /// Whether [`Self::maintain`] would bring the ballast closer to `size`.
    pub fn needs_maintenance(&self, size: u64, now: Duration) -> bool {
        if self.failed_at.lock().is_some_and(|at| now < at + WAIT_AFTER_FAILURE) {
            return false;
        }
        let (held, size) = (self.held_bytes.load(Relaxed), self.full_size(size));
        // The unnamed pieces come first, and do not wait for room to spare, since the named ones may hold no room at all.
        // Less than was found means that pieces have been deleted for their room.
        let with_unnamed = self.found_bytes + self.unnamed_part(self.found_bytes);
        let lacks_unnamed = (self.found_bytes..with_unnamed).contains(&held) && !self.has_lent();
        let may_grow = |free| {
            (lacks_unnamed && free >= PIECE_BYTES)
                || (self.has_room_to_grow(free) && (free < ROOMY_BYTES || now >= self.unhurried_from))
        };
        held >= size.saturating_add(PIECE_BYTES)
            || (held < size && self.disk.free_bytes().is_ok_and(may_grow))
    }

    /// How much a ballast of that `size` has in unnamed pieces, on top of that size.
    fn unnamed_part(&self, size: u64) -> u64 {
        if self.may_share_blocks { size.min(UNNAMED_BYTES).next_multiple_of(PIECE_BYTES) } else { 0 }
    }

    fn full_size(&self, size: u64) -> u64 {
        size.saturating_add(self.unnamed_part(size)).min(self.ceiling.load(Relaxed))
    }

    /// The ballast takes at most half of the room above the reserve, since other programs and devices need some too.
    fn has_room_to_grow(&self, free: u64) -> bool {
        free.saturating_sub(PIECE_BYTES) >= self.reserve_bytes.saturating_add(self.held_bytes.load(Relaxed))
    }

    /// Adds or removes one piece, and says whether that was due.
    pub fn maintain(&self, size: u64, now: Duration) -> bool {
        let mut pieces = self.pieces.lock();
        if !self.needs_maintenance(size, now) {
            return false;
        }
        pieces.most_unnamed = self.unnamed_part(size);
        let is_new_room = !self.has_lent() && pieces.bytes() < self.full_size(size);
        let result = if pieces.bytes() < self.full_size(size) {
            self.grow(&mut pieces, PIECE_BYTES).and_then(|()| pieces.sync_last())
        } else {
            pieces.remove_last()
        };
        self.held_bytes.store(pieces.bytes(), Relaxed);
        let Err(error) = result else { return true };
        tracing::debug!(%error, "could not bring the ballast to its size");
        let shows_room = self.disk.free_bytes().is_ok_and(|free| self.has_room_to_grow(free));
        if is_new_room && shows_room && is_lack_of_room(&error) && self.ceiling.load(Relaxed) == u64::MAX {
            // The free bytes show neither a quota nor a lack of inodes. Only what has grown since the start goes back, or
            // each start on a full quota would halve the ballast.
            let least = self.found_bytes + self.unnamed_part(self.found_bytes);
            self.ceiling.store((pieces.bytes() / 2).max(least), Relaxed);
            while pieces.bytes() > self.ceiling.load(Relaxed) && pieces.remove_last().is_ok() {}
            self.held_bytes.store(pieces.bytes(), Relaxed);
        }
        *self.failed_at.lock() = Some(now);
        true
    }

    fn grow(&self, pieces: &mut Pieces, most: u64) -> io::Result<()> {
        let before = pieces.bytes();
        let result = pieces.append(most);
        let lent = self.lent_bytes.load(Relaxed).saturating_sub(pieces.bytes().saturating_sub(before));
        self.lent_bytes.store(lent, Relaxed);
        self.held_bytes.store(pieces.bytes(), Relaxed);
        result
    }

    /// Runs `write`, which needs about so many `bytes`. While the disk is too full for it, it frees room and runs it again.
    fn lend<T>(&self, bytes: u64, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let lacks_room = |result: &io::Result<T>| result.as_ref().is_err_and(is_lack_of_room);
        let mut result = write();
        if !lacks_room(&result) {
            return result;
        }
        let mut pieces = self.pieces.lock();
        let before = pieces.bytes();
        // Free little at first, since another program may take the room before the write does. On Btrfs, truncating may
        // free nothing until a whole file has gone.
        let more = (1..).map(|step| (BLOCK_BYTES << step.min(8)).min(PIECE_BYTES));
        for cut in [bytes.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES].into_iter().chain(more) {
            if pieces.cut(cut).is_err() {
                break;
            }
            result = write();
            if !lacks_room(&result) || before.saturating_sub(pieces.bytes()) > bytes + MOST_FREED_IN_VAIN {
                break;
            }
        }
        self.lent_bytes.fetch_add(before.saturating_sub(pieces.bytes()), Relaxed);
        self.held_bytes.store(pieces.bytes(), Relaxed);
        self.take_back_into(pieces);
        result
    }

    fn has_lent(&self) -> bool {
        self.lent_bytes.load(Relaxed) > 0
    }

    /// Takes lent room back. Call it after the device has freed some.
    fn take_back(&self) {
        if self.has_lent() {
            self.take_back_into(self.pieces.lock());
        }
    }

    /// Grows the ballast until a write fails, since a file system reports freed room only once a write has made it
    /// look.
    fn take_back_into(&self, mut pieces: MutexGuard<Pieces>) {
        if self.disk.free_bytes().is_ok_and(|free| self.has_room_to_grow(free)) {
            return;
        }
        let end = pieces.bytes() + self.lent_bytes.load(Relaxed).min(MOST_TAKEN_BACK);
        // A write that does not fit may take none of the room that there is.
        let mut step = BLOCK_BYTES;
        while let missing @ 1.. = end.saturating_sub(pieces.bytes()) {
            step = match self.grow(&mut pieces, missing.min(step)) {
                Ok(()) => PIECE_BYTES.min(2 * step),
                Err(_) if step > BLOCK_BYTES => BLOCK_BYTES,
                Err(_) => return,
            };
        }
    }
}
