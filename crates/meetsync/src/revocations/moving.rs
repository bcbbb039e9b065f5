//! Opens a device's two folders, and moves the second copy when the app names another folder for it.
//!
//! A former folder may hold revocations that the store has lost since the last start. Each revocation proves itself, so
//! all copies are merged, and only then is the [`Pointer`] changed. A start that fails or is killed before that does it
//! all again.
//!
//! A former folder that is missing, cannot be read or cannot be marked as out of use stops the start, until a person
//! abandons that folder.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use itertools::Itertools;

use super::{CopyFile, FolderStamp, WalFile};
use crate::ingest::is_gap_marker;
use crate::platform::{
    Disk, FOLDER_STAMP, Folder, FormerFolderError, FormerPlace, Platform, Pointer, SecondFolder, Volume,
    resolved,
};
use crate::store::{NAMES_MISSING, Result, carry_over_acknowledgement, files, remove_if_there};

/// How the names of the files with revocations begin. The app may keep files of its own in the same folder.
const WITH_REVOCATIONS: [&str; 3] = ["revocations-", "home-", "spare-"];
/// The device's other files in the second folder, in any release.
const WITHOUT_REVOCATIONS: [&str; 13] = [
    FOLDER_STAMP,
    MOVING,
    LAST_PATH,
    ACKNOWLEDGEMENT,
    NAMES_MISSING,
    "names-kept",
    "home-made",
    "at-rest",
    "room-for-note",
    "awaited",
    "dropped-keys",
    "gap",
    "given-up",
];
const ACKNOWLEDGEMENT: &str = "acknowledged";
const MOVING: &str = "moving";
/// A file with the path under which its folder was last in use. It shows that the app has moved the folder itself. The
/// paths from which the folder was moved before follow, each after a zero byte.
const LAST_PATH: &str = "last-path";
const MEND: &str = "Mend that, or put never_restored back if you have changed it";

/// What a move does if a former folder is missing, cannot be read or cannot be marked as out of use.
#[derive(Clone, Copy, PartialEq)]
enum IfAmiss {
    Refuse,
    Abandon,
}

impl Platform {
    /// The operating system's platform, with the store in `folder`. The folder is created if need be, and
    /// locked: if another process has it, the error is [`io::ErrorKind::WouldBlock`].
    ///
    /// The second disk is a folder beside it, with `.revocations` added to its name.
    pub fn system(folder: &Path) -> io::Result<Self> {
        let (disk, pointer) = (Arc::new(Folder::lock(folder)?), Pointer::of(folder)?);
        let second = follow(&*disk, &pointer, &pointer.default, IfAmiss::Refuse, SecondFolder::lock)?;
        Ok(Self { second_disk: Some(second), ..Self::on(disk) })
    }

    /// As [`Self::system`], but with the second disk in a folder of its own that
    /// [is never restored](Self::is_never_restored). A file beside `folder`, with `.revocations-at` added to its name,
    /// says where that folder is. So the second copy is moved along if a later start names another folder, or none. If
    /// the copy cannot be moved, that start fails.
    pub fn with_never_restored(folder: &Path, never_restored: &Path) -> io::Result<Self> {
        let disk = Arc::new(Folder::lock(folder)?);
        let second = follow(&*disk, &Pointer::of(folder)?, never_restored, IfAmiss::Refuse, |place| {
            lock_never_restored(folder, place)
        })?;
        Ok(Self { second_disk: Some(second), is_never_restored: true, ..Self::on(disk) })
    }

    /// Gives up the second copy's former folder, which ends a [`FormerFolderError`]. Call it only once a person has
    /// confirmed that the folder is gone for good. It copies all that can be read to `never_restored`, or else beside
    /// the store, and deletes nothing in the former folder. Open the device right afterwards, since only a start fills
    /// the new folder from the store.
    ///
    /// **Revocations that only the former folder has are forgotten.** Never open the device with that folder again,
    /// since it would vouch for an image of the store from before the move.
    pub fn abandon_former_folder(folder: &Path, never_restored: Option<&Path>) -> io::Result<()> {
        let (disk, pointer) = (Folder::lock(folder)?, Pointer::of(folder)?);
        let lock = |place: &Path| match never_restored {
            Some(_) => lock_never_restored(folder, place),
            None => SecondFolder::lock(place),
        };
        follow(&disk, &pointer, never_restored.unwrap_or(&pointer.default), IfAmiss::Abandon, lock).map(drop)
    }

    /// The `never_restored` with which the store in `folder` was last opened. It is for an app that cannot read its own
    /// settings, and so must not move the second copy. It is `None` if the copy has gone from that folder, since an
    /// empty copy would be begun in its place.
    pub fn last_never_restored(folder: &Path) -> io::Result<Option<PathBuf>> {
        let pointer = Pointer::of(folder)?;
        let mut named = pointer.read_bar()?.into_iter().chain(pointer.read()?);
        let last = named.find(|place| place.is_expected).map(|place| place.folder);
        Ok(last.filter(|last| !files_in(last).is_ok_and(|names| names.is_empty())))
    }

    /// Fails if the store in `folder` could not take `never_restored` for its second disk. The store may be open, and
    /// nothing is moved.
    pub fn check_never_restored(folder: &Path, never_restored: &Path) -> io::Result<()> {
        let pointer = Pointer::of(folder)?;
        let in_use = pointer.read()?.map_or_else(|| resolved(&pointer.default), |place| place.folder);
        if resolved(never_restored) != in_use && !is_behind_bar(&pointer, never_restored) {
            let second = lock_never_restored(folder, never_restored)?;
            second.create(MOVING).and_then(|_| second.remove(MOVING))?;
        }
        Ok(())
    }
}

fn lock_never_restored(store: &Path, place: &Path) -> io::Result<SecondFolder> {
    SecondFolder::lock_apart_from(store, place).map_err(|error| {
        io::Error::new(error.kind(), format!("never_restored is {}: {error}", place.display()))
    })
}

/// Brings the second copy to `place`. The caller has locked the store.
fn follow(
    store: &dyn Disk,
    pointer: &Pointer,
    place: &Path,
    if_amiss: IfAmiss,
    lock: impl FnOnce(&Path) -> io::Result<SecondFolder>,
) -> io::Result<Arc<dyn Disk>> {
    let (barred, pointed) = (pointer.read_bar()?, pointer.read()?);
    // A device's folder that is restored into an empty place has only the pointer, and no bar.
    let mounted =
        barred.as_ref().or(pointed.as_ref()).map_or(Ok(()), |it| require_volume(it, pointer, place));
    if if_amiss == IfAmiss::Refuse {
        mounted?;
    }
    // Either the bar or the pointer may be the later one. A restore brings back an old pointer, and release 0.2.0
    // changes only the pointer.
    let take_both = |second: &Arc<dyn Disk>, place: &Path| -> io::Result<bool> {
        let mut has_taken = false;
        for former in barred.iter().chain(&pointed).dedup().filter(|former| former.folder != place) {
            // A copy in the new folder may be left from an earlier time there. But the pointer alone may be old or
            // damaged.
            let has_come_here = || match &paths_to_match(place, former)?[..] {
                _ if barred.as_ref().is_some_and(|bar| bar != former) => Ok(true),
                // Release 0.2.0 records no earlier paths, and writes only the pointer.
                [] if former.is_expected
                    && barred.is_some()
                    && pointed.as_ref().is_none_or(|it| it.folder != place) =>
                {
                    Ok(false)
                }
                [] => Ok(former.carried_to.as_deref() == Some(place)
                    || FolderStamp::are_of_one_run(store, &**second)),
                paths => Ok(paths.iter().any(|path| resolved(path) == former.folder)),
            };
            has_taken |= match take_named(store, former, has_come_here, pointer, second, place) {
                Err(error) if if_amiss == IfAmiss::Abandon && FormerFolderError::is_cause_of(&error) => {
                    // The copy here may lack revocations, so its stamp must not vouch for it in place of a lost store.
                    remove_if_there(&**second, FOLDER_STAMP).map_err(io::Error::other)?;
                    // It may lack names of rosters too, until a start has filled them in from a sound store.
                    second.create(NAMES_MISSING)?;
                    second.sync_names().map(|()| true)
                }
                taken => taken,
            }?;
        }
        Ok(has_taken)
    };
    make_way(pointer, place, take_both)?;
    let second: Arc<dyn Disk> = Arc::new(lock(place)?);
    let (place, default) = (resolved(place), resolved(&pointer.default));
    let mut has_taken = take_both(&second, &place)?;
    let volume = pointer.volume_of(&place);
    let here = Some(FormerPlace { folder: place.clone(), volume, is_expected: true, carried_to: None });
    let noted = if place == default {
        if pointed.is_some() { pointer.remove() } else { Ok(()) }
    } else {
        // A release that knows no pointer may have used the default folder, whatever the pointer says.
        let has_moved = pointed.as_ref().is_none_or(|former| former.folder != place);
        let take_default = || take_files(store, &default, &files_in(&default)?, has_moved, &second, &place);
        has_taken |= take_default().map_err(|error| refusal(&default, &place, pointer, &error))? && has_moved;
        let noted = if pointed == here { Ok(()) } else { pointer.write(&place) };
        noted.and_then(
            |()| {
                if barred.is_none() || barred == here { Ok(()) } else { pointer.write_bar(&place) }
            },
        )
    };
    if let Err(error) = noted {
        let why = format!("could not note in {} where the second copy is: {error}", pointer.path.display());
        // A later start would take the copy that was left behind for the latest one.
        if has_taken {
            return Err(io::Error::other(format!("{why}. {MEND}")));
        }
        tracing::warn!("{why}");
    } else if place != default {
        // All revocations have arrived, so this tidying may be left to a later start.
        let tidy = || -> Result<()> {
            let (marked, mut paths) = (pointer.marked(&place), paths_of(&place).unwrap_or_default());
            if paths.first().is_none_or(|last| last.as_os_str() != marked.as_os_str()) {
                // If this folder is a copy, the original may still be in use under those paths.
                if !paths.first().is_some_and(|last| files_in(last).is_ok_and(|names| names.is_empty())) {
                    paths.clear();
                }
                let paths = [&marked].into_iter().chain(&paths).unique().map(|it| it.as_os_str().as_bytes());
                files::replace(&*second, LAST_PATH, &paths.collect_vec().join(&0))?;
            }
            if barred.is_some() && pointer.returning().is_dir() {
                empty(&pointer.returning()).and_then(|()| fs::remove_dir(pointer.returning()))?;
            }
            Ok(())
        };
        tidy().unwrap_or_else(|error| tracing::warn!(%error, "could not finish moving the second copy"));
    }
    if place != default
        && barred.is_none()
        && let Err(error) = empty(&default).and_then(|()| pointer.write_bar(&place))
    {
        tracing::warn!(%error, folder = %default.display(), "could not remove the former folder of the second copy");
    }
    Ok(second)
}

/// Fails if the former folder's volume is not mounted. A copy that was begun under its mount point would be hidden once
/// the volume is back.
fn require_volume(former: &FormerPlace, pointer: &Pointer, place: &Path) -> io::Result<()> {
    let FormerPlace { folder, volume, .. } = former;
    let has_left_it = |last: PathBuf| {
        Volume::marked_in(&last) == *volume && [resolved(&last), resolved(place)].contains(folder)
    };
    if volume.as_ref().is_none_or(Volume::is_mounted)
        || paths_to_match(place, former)?.into_iter().any(has_left_it)
    {
        return Ok(());
    }
    Err(not_there(folder, pointer))
}

fn is_behind_bar(pointer: &Pointer, place: &Path) -> bool {
    pointer.default.is_file() && place.ancestors().any(|it| resolved(it) == pointer.default)
}

/// Removes the bar, if `place` needs the bar's name. It does so only once a folder with all the revocations is ready to
/// take that name.
fn make_way(
    pointer: &Pointer,
    place: &Path,
    fill: impl FnOnce(&Arc<dyn Disk>, &Path) -> io::Result<bool>,
) -> io::Result<()> {
    let (default, returning) = (&pointer.default, pointer.returning());
    if is_behind_bar(pointer, place) {
        fill(&(Arc::new(Folder::lock(&returning)?) as _), &returning)?;
        fs::remove_file(default)?;
    }
    // A kill may have come between the removal and the renaming, or a person may have deleted the bar.
    if returning.try_exists()? && !default.try_exists()? {
        fs::rename(returning, default)?;
        pointer.sync_names()?;
    }
    Ok(())
}

/// The error for a failed move. It says how to do without `former` only if that cannot be read, and never advises
/// deleting a copy.
fn refusal(former: &Path, place: &Path, pointer: &Pointer, error: &dyn std::fmt::Display) -> io::Error {
    let Some((path, error)) = unreadable(former) else {
        let (from, to) = (former.display(), place.display());
        return io::Error::other(format!(
            "could not move the second copy from {from} to {to}: {error}. {MEND}"
        ));
    };
    let why = |last_resort| {
        format!(
            "could not read {}, which may have revocations that the store has lost: {error}. {MEND}. If it is past \
             mending, {last_resort} to start without it",
            path.display()
        )
    };
    if former == resolved(&pointer.default) {
        io::Error::other(why(format!("rename {}", pointer.default.display())))
    } else {
        FormerFolderError::because(why(format!("delete {}", pointer.files())))
    }
}

fn unreadable(folder: &Path) -> Option<(PathBuf, io::Error)> {
    let read = |path: &Path| io::copy(&mut fs::File::open(path)?, &mut io::sink());
    match files_in(folder) {
        Ok(names) => names
            .iter()
            .map(|name| folder.join(name))
            .find_map(|path| read(&path).err().map(|error| (path, error))),
        Err(error) => Some((folder.into(), error)),
    }
}

fn take_named(
    store: &dyn Disk,
    former: &FormerPlace,
    has_come_here: impl FnOnce() -> io::Result<bool>,
    pointer: &Pointer,
    second: &Arc<dyn Disk>,
    place: &Path,
) -> io::Result<bool> {
    let failed = |error: &dyn std::fmt::Display| refusal(&former.folder, place, pointer, error);
    let names = match files_in(&former.folder) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied && !former.is_expected => Vec::new(),
        names => names.map_err(|error| failed(&error))?,
    };
    let is_here = || Ok::<_, io::Error>(!files_in(place)?.is_empty() && has_come_here()?);
    if names.is_empty() && !is_here().map_err(|error| failed(&error))? {
        return Err(not_there(&former.folder, pointer));
    }
    let taken = take_files(store, &former.folder, &names, true, second, place);
    let has_taken = taken.map_err(|error| failed(&error))?;
    if (former.is_expected || has_taken)
        && let Err(error) = retire(&former.folder)
    {
        return Err(FormerFolderError::because(format!(
            "the second copy has been read from {}, but that folder cannot be marked as out of use: {error}. After a \
             restore it would vouch for an old store. {MEND}",
            former.folder.display()
        )));
    }
    Ok(has_taken)
}

/// Marks `former` as out of use, by emptying its stamp. A restore brings back the setting that names that folder, and
/// its stamp would then vouch that nothing has been forgotten. The folder's earlier paths are removed too, since a
/// later folder may get one of them.
fn retire(former: &Path) -> io::Result<()> {
    let cut = |name: &str, len: u64| {
        let file = fs::File::options().write(true).open(former.join(name))?;
        let _lock = Folder::lock(former)?;
        file.set_len(len).and_then(|()| file.sync_all())
    };
    let cut_if_own = |name, len| match cut(name, len) {
        // Another device that has the folder open has put its own files there.
        Err(error) if error.kind() == ErrorKind::WouldBlock || is_absence(&error) => Ok(()),
        done => done,
    };
    if !is_retired(former) {
        cut_if_own(FOLDER_STAMP, 0)?;
    }
    match &paths_of(former)?[..] {
        [last, _, ..] => cut_if_own(LAST_PATH, last.as_os_str().len() as u64),
        _ => Ok(()),
    }
}

fn is_retired(folder: &Path) -> bool {
    fs::metadata(folder.join(FOLDER_STAMP)).is_ok_and(|stamp| stamp.len() == 0)
}

fn not_there(former: &Path, pointer: &Pointer) -> io::Error {
    FormerFolderError::because(format!(
        "the second copy was in {}: it is not there. Mount its volume, or delete {} if it is gone for good",
        former.display(),
        pointer.files()
    ))
}

/// The paths under which `former` may name `folder`. Only a backup from before the device was moved names an earlier
/// path.
fn paths_to_match(folder: &Path, former: &FormerPlace) -> io::Result<Vec<PathBuf>> {
    let mut paths = paths_of(folder)?;
    if former.is_expected {
        paths.truncate(1);
    }
    Ok(paths)
}

/// The paths that `folder` has had, the latest first.
fn paths_of(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read(folder.join(LAST_PATH)) {
        Err(error) if is_absence(&error) => Ok(Vec::new()),
        bytes => Ok(bytes?.split(|byte| *byte == 0).map(|path| OsStr::from_bytes(path).into()).collect()),
    }
}

/// The names of the files with revocations in `folder`. A folder that is not there has none.
fn files_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = list(folder)?;
    names.retain(|name| has_revocations(name) && !name.ends_with(".new"));
    Ok(names)
}

/// A damaged pointer can hold any bytes in place of a path.
fn is_absence(error: &io::Error) -> bool {
    use ErrorKind::{InvalidFilename, InvalidInput, NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory | InvalidInput | InvalidFilename)
}

fn list(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if is_absence(&error) => Ok(Vec::new()),
        entries => entries?.filter_map_ok(|entry| entry.file_name().into_string().ok()).try_collect(),
    }
}

/// Copies the files `names` from `former` to the second disk, and returns whether there were any. It neither locks nor
/// changes `former`, which may have been given to another device since.
///
/// A file that fails does not hold back the others, since the app may then give up the folder.
fn take_files(
    store: &dyn Disk,
    former: &Path,
    names: &[String],
    has_moved: bool,
    second: &Arc<dyn Disk>,
    place: &Path,
) -> Result<bool> {
    let is_latest = has_moved && !names.is_empty() && !is_retired(former);
    if is_latest && is_retired(place) {
        // These files were taken along when the copy left this folder, and may describe a store that has been replaced
        // since.
        let mut outdated = second.list()?;
        outdated.retain(|name| name == ACKNOWLEDGEMENT || tells_of_missed_facts(name));
        outdated.iter().try_for_each(|name| remove_if_there(&**second, name))?;
    }
    let present = second.list()?;
    let copy = |name: &str| -> Result<()> {
        remove_if_there(&**second, MOVING)?;
        fs::copy(former.join(name), place.join(MOVING)).inspect_err(|_| _ = second.remove(MOVING))?;
        second.open(MOVING)?.sync()?;
        Ok(second.rename(MOVING, name)?)
    };
    let take = |name: &String| -> Result<()> {
        // A stamp from an earlier time in this folder must not vouch for these files.
        if has_moved || !present.contains(name) {
            remove_if_there(&**second, FOLDER_STAMP)?;
        }
        if present.contains(name) {
            unite(name, former, second.clone(), place)?;
        } else {
            copy(name)?;
        }
        Ok(second.sync_names()?)
    };
    let failures = names.iter().filter_map(|name| take(name).err()).collect_vec();
    failures.into_iter().next().map_or(Ok(()), Err)?;
    let others = if is_latest { list(former)? } else { Vec::new() };
    // A move that failed may have left these files here, and the device has then gone on with the former folder.
    let written = |folder: &Path, name| fs::metadata(folder.join(name)).and_then(|file| file.modified()).ok();
    let is_newer = |name| written(former, name) > written(place, name);
    for name in others.iter().filter(|name| tells_of_missed_facts(name) && is_newer(*name)) {
        // The store has these files too, unless it has just been wiped or restored.
        let copied = copy(name).and_then(|()| Ok(second.sync_names()?));
        copied.unwrap_or_else(
            |error| tracing::warn!(%error, name, "could not move a file of the second folder"),
        );
    }
    if has_moved && !names.is_empty() {
        carry_over_acknowledgement(store, &Folder::read_only(former)?, &**second, is_latest)?;
    }
    Ok(!names.is_empty())
}

fn tells_of_missed_facts(name: &str) -> bool {
    ["awaited", "gap", NAMES_MISSING].contains(&name) || is_gap_marker(name)
}

fn unite(name: &str, former: &Path, to: Arc<dyn Disk>, place: &Path) -> Result<()> {
    let from = Arc::new(Folder::read_only(former)?);
    if name.starts_with("revocations-") {
        CopyFile::named(to, name.into()).add_all_of(&CopyFile::named(from, name.into()))
    } else if WalFile::is_named(name) {
        WalFile::unite(name, &*from, to)
    } else if fs::read(former.join(name))? == fs::read(place.join(name))? {
        Ok(())
    } else {
        Err(io::Error::other(format!("each has a file {name}, and they differ")).into())
    }
}

/// Removes the device's files from `folder`, and leaves the app's own.
fn empty(folder: &Path) -> io::Result<()> {
    let is_own = |name: &&String| {
        has_revocations(name)
            || WITHOUT_REVOCATIONS.contains(&name.trim_end_matches(".new"))
            || is_gap_marker(name)
    };
    list(folder)?.iter().filter(is_own).try_for_each(|name| fs::remove_file(folder.join(name)))
}

fn has_revocations(name: &str) -> bool {
    let network = WITH_REVOCATIONS.iter().find_map(|start| name.strip_prefix(start)?.get(..16));
    name == "unpaid" || network.is_some_and(|network| u64::from_str_radix(network, 16).is_ok())
}
