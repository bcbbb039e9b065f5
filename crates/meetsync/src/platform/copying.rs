//! Copies files. A store shares no file with anybody, since whoever overwrote a shared file under its other name, or
//! changed its mode, would do that to the store.

use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use super::system::volume_of;
use super::{Disk, File, Folder};

/// An empty file, in a store that a lab has made of hard links and sparse files so that thousands fit on one disk.
const LINKED_BY_A_LAB: &str = "linked-by-a-lab";
const OWN_COPY: &str = "own-copy.new";

/// Copies the first `len` bytes durably, and returns whether there were so many.
pub(crate) fn copy(from: &dyn File, len: u64, to: &dyn File) -> io::Result<bool> {
    const CHUNK_BYTES: u64 = 1 << 20;
    let mut buffer = vec![0; len.min(CHUNK_BYTES) as usize];
    for offset in (0..len).step_by(CHUNK_BYTES as usize) {
        let chunk = &mut buffer[..(len - offset).min(CHUNK_BYTES) as usize];
        if from.read_at(chunk, offset)? < chunk.len() {
            return Ok(false);
        }
        to.write_at(chunk, offset)?;
    }
    to.sync().map(|()| true)
}

/// Whether what is written to one takes room from the other.
pub(crate) fn are_on_one_volume(one: &dyn Disk, other: &dyn Disk) -> io::Result<bool> {
    let (Some(one), Some(other)) = (one.path(), other.path()) else { return Ok(false) };
    Ok(volume_of(one)? == volume_of(other)?)
}

/// Only for a lab: puts the file `name` of `from` on `to` as well, by a hard link if possible.
pub(crate) fn share(name: &str, from: &dyn Disk, to: &dyn Disk) -> io::Result<()> {
    if let (Some(from), Some(to)) = (from.path(), to.path())
        && fs::hard_link(from.join(name), to.join(name)).is_ok()
    {
        return Ok(());
    }
    let source = from.open(name)?;
    copy(&*source, source.size()?, &*to.create(name)?).map(drop)
}

/// Marks a lab's store, whose files keep their hard links and their holes.
#[doc(hidden)]
pub fn keep_shared(disk: &dyn Disk) -> io::Result<()> {
    disk.create(LINKED_BY_A_LAB).map(drop)
}

pub(crate) fn is_a_labs(disk: &dyn Disk) -> bool {
    disk.path().is_some_and(|folder| folder.join(LINKED_BY_A_LAB).exists())
}

/// Replaces a file that has a second hard link, as the snapshots of release 0.2.0 gave it, by a copy. Nobody may have
/// the file open.
pub(crate) fn unshare(disk: &dyn Disk, name: &str, leave_free: u64) -> io::Result<()> {
    let Some(folder) = disk.path() else { return Ok(()) };
    if folder.join(OWN_COPY).try_exists()? {
        disk.remove(OWN_COPY)?;
    }
    let found = fs::metadata(folder.join(name))?;
    if found.nlink() <= 1 || is_a_labs(disk) {
        return Ok(());
    }
    if disk.free_bytes()?.saturating_sub(found.len()) < leave_free {
        return Err(io::ErrorKind::StorageFull.into());
    }
    // Its other name may have been made read-only.
    let shared = Folder::read_only(folder)?.open(name)?;
    copy(&*shared, found.len(), &*disk.create(OWN_COPY)?)
        .and_then(|is_whole| if is_whole { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) })
        .and_then(|()| disk.rename(OWN_COPY, name))
        .inspect_err(|_| _ = disk.remove(OWN_COPY))?;
    disk.sync_names()
}
