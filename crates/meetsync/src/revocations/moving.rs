//! Opens a device's two folders, and has the second copy follow when the host names another folder for it.
//!
//! A former folder may hold revocations that the store has lost since the last start. Each proves itself, so all copies are
//! united, and only then does the [`Pointer`] move. A start that fails or is killed before that does it all again.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;

use super::{CopyFile, HomeFile};
use crate::platform::{Disk, Folder, FormerPlace, Platform, Pointer, SEAL, SecondFolder, resolved};
use crate::store::{Result, remove_if_there};

/// How the names of the files with revocations begin. The host may keep files of its own in the same folder.
const WITH_REVOCATIONS: [&str; 3] = ["revocations-", "home-", "spare-"];
/// The device's other files there, in any release.
const WITHOUT_REVOCATIONS: [&str; 6] = [SEAL, MOVING, "at-rest", "awaited", "dropped-keys", "given-up"];
const MOVING: &str = "moving";

impl Platform {
    /// The operating system's platform, with the store in `folder`. The folder is created if need be, and
    /// locked: if another process has it, the error is [`io::ErrorKind::WouldBlock`].
    ///
    /// The second disk is a folder beside it, with `.revocations` added to its name.
    pub fn system(folder: &Path) -> io::Result<Self> {
        let (disk, pointer) = (Arc::new(Folder::lock(folder)?), Pointer::of(folder)?);
        let second = follow(&pointer, &pointer.default, SecondFolder::lock)?;
        Ok(Self { second_disk: Some(second), ..Self::on(disk) })
    }

    /// The same, with the second disk in a folder of its own that [is never restored](Self::is_never_restored). A file
    /// beside `folder`, with `.revocations` added to its name, says where that is. So the second copy follows if a later
    /// start names another folder, or none. If it cannot follow, that start fails.
    pub fn with_never_restored(folder: &Path, never_restored: &Path) -> io::Result<Self> {
        let disk = Arc::new(Folder::lock(folder)?);
        let second = follow(&Pointer::of(folder)?, never_restored, |place| {
            SecondFolder::lock_apart_from(folder, place).map_err(|error| {
                io::Error::new(error.kind(), format!("never_restored is {}: {error}", place.display()))
            })
        })?;
        Ok(Self { second_disk: Some(second), is_never_restored: true, ..Self::on(disk) })
    }
}

/// Brings the second copy to `place`. The caller has locked the store.
fn follow(
    pointer: &Pointer,
    place: &Path,
    lock: impl FnOnce(&Path) -> io::Result<SecondFolder>,
) -> io::Result<Arc<dyn Disk>> {
    pointer.make_way_for(place)?;
    let named = pointer.read()?;
    let second: Arc<dyn Disk> = Arc::new(lock(place)?);
    let (place, default) = (resolved(place), resolved(&pointer.default));
    let has_moved = *named.first().map_or(&default, |former| &former.folder) != place;
    let failed = |from: &Path, error: &dyn std::fmt::Display| {
        io::Error::other(format!(
            "could not move the second copy from {} to {}: {error}. Mend that, or set never_restored as it was",
            from.display(),
            place.display()
        ))
    };
    for former in named.iter().filter(|former| former.folder != place) {
        take_named(former, &second, &place).map_err(|error| failed(&former.folder, &error))?;
    }
    if place == default {
        if !named.is_empty() {
            pointer.remove()?;
        }
        return Ok(second);
    }
    // A release that knows no pointer may have used it, whatever the pointer says.
    let take_default = || -> Result<()> {
        take_files(&default, &files_in(&default)?, has_moved, &second, &place)?;
        let is_right = |former: &FormerPlace| former.folder == place;
        if has_moved || !named.iter().all(is_right) {
            pointer.write(&place)?;
        }
        Ok(())
    };
    take_default().map_err(|error| failed(&default, &error))?;
    // The pointer is right and all has arrived, so the rest may be left to a later start.
    let tidy = || {
        if named.iter().any(|former| !former.is_expected) {
            pointer.write(&place)?;
        }
        empty(&default).and_then(|()| pointer.replace_folder())
    };
    if let Err(error) = tidy() {
        tracing::warn!(%error, folder = %default.display(), "could not remove the former folder of the second copy");
    }
    Ok(second)
}

fn take_named(former: &FormerPlace, second: &Arc<dyn Disk>, place: &Path) -> Result<()> {
    let names = match files_in(&former.folder) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !former.is_expected => Vec::new(),
        names => names?,
    };
    // If only the new folder has a copy, the host has moved it there.
    if names.is_empty() && former.is_expected && files_in(place)?.is_empty() {
        let pointer = former.pointer.display();
        let why = format!("it is not there. Mount its volume, or delete {pointer} if it is gone for good");
        return Err(io::Error::other(why).into());
    }
    take_files(&former.folder, &names, true, second, place)
}

/// Those with revocations. A folder that is not there has none.
fn files_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = list(folder)?;
    names.retain(|name| has_revocations(name) && !name.ends_with(".new"));
    Ok(names)
}

fn list(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        entries => entries?.filter_map_ok(|entry| entry.file_name().into_string().ok()).try_collect(),
    }
}

/// It neither locks nor changes `former`, which may have been given to another device since.
fn take_files(
    former: &Path,
    names: &[String],
    has_moved: bool,
    second: &Arc<dyn Disk>,
    place: &Path,
) -> Result<()> {
    let present = second.list()?;
    for name in names {
        // One from an earlier stay must not vouch for these files.
        if has_moved || !present.contains(name) {
            remove_if_there(&**second, SEAL)?;
        }
        if present.contains(name) {
            unite(name, former, second.clone(), place)?;
        } else {
            remove_if_there(&**second, MOVING)?;
            fs::copy(former.join(name), place.join(MOVING)).inspect_err(|_| _ = second.remove(MOVING))?;
            second.open(MOVING)?.sync()?;
            second.rename(MOVING, name)?;
        }
        second.sync_names()?;
    }
    Ok(())
}

fn unite(name: &str, former: &Path, to: Arc<dyn Disk>, place: &Path) -> Result<()> {
    let from = Arc::new(Folder::read_only(former)?);
    if name.starts_with("revocations-") {
        CopyFile::named(to, name.into()).add_all_of(&CopyFile::named(from, name.into()))
    } else if name.starts_with("home-") {
        HomeFile::unite(name, &*from, to)
    } else if fs::read(former.join(name))? == fs::read(place.join(name))? {
        Ok(())
    } else {
        Err(io::Error::other(format!("each has a file {name}, and they differ")).into())
    }
}

/// Leaves only the host's files.
fn empty(folder: &Path) -> io::Result<()> {
    let is_own = |name: &&String| {
        has_revocations(name) || WITHOUT_REVOCATIONS.contains(&name.trim_end_matches(".new"))
    };
    list(folder)?.iter().filter(is_own).try_for_each(|name| fs::remove_file(folder.join(name)))
}

fn has_revocations(name: &str) -> bool {
    let network = WITH_REVOCATIONS.iter().find_map(|start| name.strip_prefix(start)?.get(..16));
    name == "unpaid" || network.is_some_and(|network| u64::from_str_radix(network, 16).is_ok())
}
