//! Has the second copy follow when the host names another folder for it.
//!
//! The former folder may hold revocations that the store has lost since the last start. So unless the copy lies beside
//! the store, a **pointer** there says where it is.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::second_folder::beside;
use super::{Disk, Folder, SEAL};

/// How the names of the files with revocations begin. The host may keep files of its own in the same folder.
const WITH_REVOCATIONS: [&str; 3] = ["revocations-", "home-", "spare-"];
const MOVING: &str = "moving";

/// Brings the second copy to `place`, unless it was there at the last start. The caller has locked both folders.
pub(super) fn follow(store: &Path, second: &dyn Disk, place: &Path) -> io::Result<()> {
    let pointer = Pointer::of(store)?;
    let (former, place) = (resolved(&pointer.read()), resolved(place));
    if former == place {
        return Ok(());
    }
    // Any other folder may have been given to another device since.
    let is_own = former == resolved(&pointer.default);
    if let Err(error) = take_files(&former, is_own, second, &place) {
        let why = format!(
            "could not move the second copy from {} to {}: {error}",
            former.display(),
            place.display()
        );
        if fs::read_dir(store)?.next().is_none() {
            let cure = "The store is lost, so the latest copy is needed. Mend that, or remove the folder that was not used last";
            return Err(io::Error::other(format!("{why}. {cure}")));
        }
        tracing::warn!("{why}. It is written again from the store");
    }
    // A full disk must not stop the start.
    if let Err(error) = pointer.write(&place) {
        tracing::warn!(%error, "could not note where the second copy is");
    }
    Ok(())
}

fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.into())
}

/// Overwrites nothing, since a pointer from a backup may name the older of two copies. Empties `former` only if it
/// `is_own`, and once all has arrived, so that the former setting still works after a failure.
fn take_files(former: &Path, is_own: bool, second: &dyn Disk, place: &Path) -> io::Result<()> {
    if !former.try_exists()? {
        return Ok(());
    }
    let from = Folder::lock(former)?;
    let mut names = from.list()?;
    names.retain(|name| has_revocations(name));
    let (present, missing): (Vec<_>, Vec<_>) = names.iter().partition(|name| place.join(name).exists());
    for name in present {
        if hash(&former.join(name))? != hash(&place.join(name))? {
            return Err(io::Error::new(ErrorKind::AlreadyExists, "each folder has a copy, and they differ"));
        }
    }
    // One from an earlier stay must not vouch for these files.
    if !missing.is_empty() && second.open(SEAL).is_ok() {
        second.remove(SEAL)?;
    }
    for name in missing {
        _ = second.remove(MOVING);
        fs::copy(former.join(name), place.join(MOVING)).inspect_err(|_| _ = second.remove(MOVING))?;
        second.open(MOVING)?.sync()?;
        second.rename(MOVING, name)?;
    }
    second.sync_names()?;
    if is_own {
        _ = names.iter().try_for_each(|name| from.remove(name)).and_then(|()| from.sync_names());
    }
    Ok(())
}

fn has_revocations(name: &str) -> bool {
    let network = WITH_REVOCATIONS.iter().find_map(|start| name.strip_prefix(start)?.get(..16));
    network.is_some_and(|network| u64::from_str_radix(network, 16).is_ok())
}

fn hash(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(fs::File::open(path)?)?.finalize())
}

struct Pointer {
    /// Where the copy is if there is no pointer.
    default: PathBuf,
    path: PathBuf,
}

impl Pointer {
    fn of(store: &Path) -> io::Result<Self> {
        let beside = beside(store)?;
        let default = resolved(&beside.with_file_name("")).join(beside.file_name().unwrap_or_default());
        Ok(Self { path: default.with_extension("revocations-at"), default })
    }

    /// It names itself, so that a copy of a device's folder is not held up by the original's second copy.
    fn first_line(&self) -> Vec<u8> {
        [self.path.as_os_str().as_bytes(), b"\n"].concat()
    }

    fn read(&self) -> PathBuf {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let place = bytes.strip_prefix(&*self.first_line());
        place.map_or_else(|| self.default.clone(), |place| OsStr::from_bytes(place).into())
    }

    fn write(&self, place: &Path) -> io::Result<()> {
        if place == resolved(&self.default) {
            fs::remove_file(&self.path)?;
        } else {
            let staged = self.path.with_extension("revocations-at.new");
            let mut file = fs::File::create(&staged)?;
            file.write_all(&[&self.first_line(), place.as_os_str().as_bytes()].concat())?;
            file.sync_all()?;
            fs::rename(staged, &self.path)?;
        }
        fs::File::open(self.path.with_file_name(""))?.sync_all()
    }
}
