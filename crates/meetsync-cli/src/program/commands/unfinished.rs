//! A bundle gets its name only when it is whole. Until then it is `NAME.unfinished`, which the next try writes over.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use meetsync_admin::bundle::MAGIC;
use meetsync_cli::folder::AtPath;
use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::failure::Result;

/// Returns what `write` does, and the size of the file.
pub fn write_bundle<T>(path: &Path, write: impl FnOnce(&mut File) -> Result<T>) -> Result<(T, u64)> {
    refuse_if_taken(path).at(path)?;
    let mut unfinished = path.as_os_str().to_owned();
    unfinished.push(".unfinished");
    let unfinished = Path::new(&unfinished);
    let mut file = claim(unfinished).at(unfinished)?;
    let written = write(&mut file).and_then(|written| {
        let bytes = file.sync_all().and(file.metadata()).at(path)?.len();
        give_name(unfinished, path).at(path)?;
        Ok((written, bytes))
    });
    written.inspect_err(|_| _ = fs::remove_file(unfinished))
}

fn refuse_if_taken(path: &Path) -> io::Result<()> {
    if path.symlink_metadata().is_ok() { Err(Errno::EXIST.into()) } else { Ok(()) }
}

/// It destroys neither a file that is no bundle, nor the work of an export that still runs.
fn claim(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    let mut file = options
        .read(true)
        .write(true)
        .create(true)
        .custom_flags(OFlags::NOFOLLOW.bits() as i32)
        .open(path)?;
    let is_busy = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    // Another export may have finished this very file meanwhile.
    if is_busy || path.symlink_metadata()?.ino() != file.metadata()?.ino() {
        return Err(io::Error::new(ErrorKind::ResourceBusy, "another export is writing it"));
    }
    let mut start = Vec::new();
    (&file).take(MAGIC.len() as u64).read_to_end(&mut start)?;
    if !MAGIC.starts_with(&start) {
        return Err(Errno::EXIST.into());
    }
    file.set_len(0).and_then(|()| file.rewind()).map(|()| file)
}

fn give_name(from: &Path, to: &Path) -> io::Result<()> {
    match renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
        // Some file systems for sticks know no such flag.
        Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP) => {
            refuse_if_taken(to).and_then(|()| fs::rename(from, to))?
        }
        renamed => renamed?,
    }
    // Nor can all of them sync a folder.
    let folder = to.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    File::open(folder).and_then(|folder| folder.sync_all()).ok();
    Ok(())
}
