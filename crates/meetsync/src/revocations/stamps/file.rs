//! A **folder stamp** is a small file that shows whether its folder may have been restored to an earlier state.
//!
//! The stamp holds its own [birthmark](crate::platform::File::birthmark). Restoring a backup either makes a new file,
//! or writes an earlier stamp's bytes into this one. Either way, the file and its contents no longer match. An image of
//! the whole file system keeps the birthmark, but not the [mount](crate::platform::Disk::mount).
//!
//! Where files have no time of birth, a later stamp can get the birthmark of the one in the backup. So the stamp beside
//! the second copy also holds the [change time](crate::platform::File::change_time) of the store's stamp.
//!
//! On a disk with no room, a **hollow** stamp takes the usual one's place. That is a file with no data, whose length is
//! derived from its birthmark, so that a copy of it can be recognised. A second such file says in which mount the store
//! was vouched for.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::platform::{Disk, FOLDER_STAMP, File};
use crate::store::{Result, StoreError, Subtree, files, unless_damaged};

/// The lengths of hollow stamps. Any other stamp is shorter.
const HOLLOW_SIZES: Range<u64> = 4 << 10..256 << 10;
/// A file beside a hollow stamp, whose length is derived from that stamp's birthmark and its `vouched_in`. The stamp's
/// own length cannot hold the mount, or a boot would make the stamp look like a copy.
const HOLLOW_MOUNT: &str = "seal-mount";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderStamp {
    /// In the store's stamp: the mount in which the store was last known not to be an old image.
    pub vouched_in: Option<Vec<u8>>,
    /// In the second copy's stamp: that copy has held all the revocations of a device that needed no confirming.
    pub remembers: bool,
    /// In the second copy's stamp: that copy belongs to a device with a fresh key that has never caught up.
    pub has_heard_nobody: bool,
    /// In both stamps: the keys whose thief could be the source of all that a device with a fresh key has heard.
    pub repeats: Subtree,
    /// In the store's stamp: the chain of the key from whose snapshot or bundle the store has caught up. It stays until
    /// the device has had an independent witness.
    pub provided_by: Subtree,
    /// In the second copy's stamp: the change time that the store's stamp had, or its whole [identity](Self::identity)
    /// if the second copy is never restored. It comes last in the file, and may be missing.
    #[serde(skip)]
    pub follows: Vec<u8>,
}

/// The stamp does not match its file, so the folder is a copy.
pub struct Broken;

impl FolderStamp {
    /// Reads the stamp on `disk`. One that is missing or damaged is blank: it vouches for nothing, and shows no loss
    /// either.
    pub fn read(disk: &dyn Disk) -> Result<Result<Self, Broken>> {
        let Some(file) = unless_damaged(files::open(disk, FOLDER_STAMP))? else {
            return Ok(Ok(Self::default()));
        };
        let (birthmark, size) = (file.birthmark()?, file.size()?);
        if HOLLOW_SIZES.contains(&size) {
            return Ok(match birthmark {
                Some(birthmark) if hollow_size(&birthmark) != size => Err(Broken),
                Some(birthmark) => Ok(Self { vouched_in: hollow_mount(disk, &birthmark), ..Self::default() }),
                None => Ok(Self::default()),
            });
        }
        let bytes = unless_damaged(files::read_whole(disk, FOLDER_STAMP))?.unwrap_or_default();
        let Ok(((stamp, then), follows)) = postcard::take_from_bytes::<(Self, Option<Vec<u8>>)>(&bytes)
        else {
            return Ok(Ok(Self::default()));
        };
        let stamp = Self { follows: follows.into(), ..stamp };
        Ok(match then.zip(birthmark) {
            Some((then, now)) if then.starts_with(&now) || now.starts_with(&then) => Ok(stamp),
            Some(_) => Err(Broken),
            None => Ok(Self { remembers: false, ..stamp }),
        })
    }

    /// The change time of the stamp on `disk`, if its file system needs that to tell stamps apart.
    pub fn change_time(disk: &dyn Disk) -> Option<Vec<u8>> {
        disk.open(FOLDER_STAMP).and_then(|file| file.change_time()).ok()?
    }

    /// Tells the stamp on `disk` from every earlier and later one. It begins with the change time.
    pub fn identity(disk: &dyn Disk) -> Option<Vec<u8>> {
        let file = disk.open(FOLDER_STAMP).ok()?;
        Some([file.change_time().ok()?.unwrap_or_default(), file.birthmark().ok()??].concat())
    }

    /// Whether the store last ran with this second disk, and has not been restored since.
    pub fn are_of_one_run(store: &dyn Disk, second: &dyn Disk) -> bool {
        let [of_store, of_copy] = [store, second].map(|disk| Self::read(disk).ok()?.ok());
        of_store.and(of_copy).is_some_and(|of_copy| Self::identity(store) == Some(of_copy.follows))
    }

    pub fn has_sources(&self) -> bool {
        !(self.repeats.is_empty() && self.provided_by.is_empty())
    }

    /// Replaces the stamp on `disk`, and returns whether that has worked.
    pub fn renew(self, disk: Arc<dyn Disk>) -> bool {
        Replacement::begin(self, disk).in_place().retire_old()
    }

    fn write(&self, file: &dyn File, birthmark: Option<Vec<u8>>) -> Result<u64> {
        let mut bytes = postcard::to_stdvec(&(self, birthmark)).map_err(std::io::Error::other)?;
        bytes.extend(&self.follows);
        files::append_checksum(0, &mut bytes, 0);
        file.write_at(&bytes, 0)?;
        Ok(bytes.len() as u64)
    }

    /// Whether the stamp must be replaced to differ from the one in a backup. On a disk without birthmarks it need not,
    /// since a new stamp would be just the same.
    pub fn needs_renewing(disk: &dyn Disk) -> bool {
        !disk.open(FOLDER_STAMP).and_then(|file| file.birthmark()).is_ok_and(|birthmark| birthmark.is_none())
    }
}

/// A stamp in a new file, so that no earlier backup holds the one that is in place. After a failure, the steps up to
/// [`Self::retire_old`] do nothing.
pub struct Replacement {
    pub stamp: FolderStamp,
    disk: Arc<dyn Disk>,
    old: Option<(Vec<u8>, Arc<dyn File>)>,
    new: Option<Arc<dyn File>>,
    failure: OnceLock<StoreError>,
}

impl Replacement {
    pub fn begin(stamp: FolderStamp, disk: Arc<dyn Disk>) -> Self {
        let old = disk.open(FOLDER_STAMP).ok().and_then(|file| Some((file.birthmark().ok()??, file)));
        let write = || -> Result<_> {
            let file = disk.create(&files::temporary_name(FOLDER_STAMP))?;
            stamp.write(&*file, file.birthmark()?).map(|_| file)
        };
        let failure = OnceLock::new();
        let new = write().map_err(|error| failure.set(error)).ok();
        Self { stamp, disk, old, new, failure }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    /// The file that the new stamp has replaced. After a failure there is none, since its room may be needed.
    pub fn old_file(&self) -> Option<Arc<dyn File>> {
        self.old.as_ref().filter(|_| !self.has_failed()).map(|(_, file)| file.clone())
    }

    pub fn sync_bytes(&self) {
        self.step(|file| file.sync());
    }

    pub fn rename(&self) {
        self.step(|_| self.disk.rename(&files::temporary_name(FOLDER_STAMP), FOLDER_STAMP));
    }

    pub fn sync_name(&self) {
        self.step(|_| self.disk.sync_names());
    }

    /// Syncs the new stamp, renames it and syncs its name, one after another.
    fn in_place(self) -> Self {
        self.sync_bytes();
        self.rename();
        self.sync_name();
        self
    }

    /// Invalidates the old stamp, and returns whether the new one is in place. If it is not, a hollow stamp replaces
    /// the old one, or else the old one is removed.
    pub fn retire_old(self) -> bool {
        let (stamp, disk) = (self.stamp.clone(), self.disk.clone());
        let frees_room = self.old.is_some() && matches!(self.failure.get(), Some(StoreError::Full));
        self.settle() || (frees_room && Self::begin(stamp, disk).in_place().settle())
    }

    fn settle(self) -> bool {
        let Self { stamp, disk, old, failure, .. } = self;
        if let Some(error) = failure.get() {
            tracing::debug!(%error, "could not renew a seal");
            let vouched_in = stamp.vouched_in.as_deref();
            if leave_hollow(&*disk, vouched_in).is_err() {
                let removed = disk.remove(FOLDER_STAMP).and_then(|()| disk.sync_names());
                if removed.is_err_and(|it| it.kind() != ErrorKind::NotFound) {
                    return false;
                }
                // The disk may have had no room for one more name.
                if let Err(error) = leave_hollow(&*disk, vouched_in) {
                    tracing::debug!(%error, "could not leave a hollow seal");
                }
            }
        }
        // A backup that was made of hard links still holds the old file.
        if let Some((birthmark, file)) = old {
            let other = birthmark.iter().map(|byte| !byte).collect();
            let spoilt = stamp.write(&*file, Some(other)).and_then(|size| Ok(file.truncate(size)?));
            // A hollow stamp has no block to write in. Once it is empty, it vouches for nothing.
            let _ = spoilt.or_else(|_| file.truncate(0));
        }
        failure.get().is_none()
    }

    fn step(&self, step: impl FnOnce(&dyn File) -> std::io::Result<()>) {
        if let Some(file) = self.new.as_ref().filter(|_| self.failure.get().is_none())
            && let Err(error) = step(&**file)
        {
            _ = self.failure.set(error.into());
        }
    }
}

/// Leaves a hollow stamp. A backup must hold some stamp, or restoring it in place would leave a later stamp intact.
///
/// The hollow stamp is renamed over the old one, so that a kill at any step leaves a stamp that vouches for the store.
fn leave_hollow(disk: &dyn Disk, vouched_in: Option<&[u8]>) -> std::io::Result<()> {
    let [new_stamp, new_mount] = [FOLDER_STAMP, HOLLOW_MOUNT].map(files::temporary_name);
    let file = disk.create(&new_stamp)?;
    let birthmark = file.birthmark()?.ok_or(ErrorKind::Unsupported)?;
    file.truncate(hollow_size(&birthmark))?;
    // Where files have no time of birth, an earlier mount file could fit this stamp. So an empty file replaces it.
    let size = vouched_in.map_or(0, |mount| hollow_size(&[&birthmark, mount].concat()));
    disk.create(&new_mount)?.truncate(size)?;
    disk.rename(&new_stamp, FOLDER_STAMP)?;
    disk.rename(&new_mount, HOLLOW_MOUNT)?;
    disk.sync_names()
}

/// The present mount, if the hollow stamp with that `birthmark` was left in it by a store that was vouched for.
fn hollow_mount(disk: &dyn Disk, birthmark: &[u8]) -> Option<Vec<u8>> {
    // A kill may have come between the two renamings.
    let names = [files::temporary_name(HOLLOW_MOUNT), HOLLOW_MOUNT.into()];
    let size = |name: &String| disk.open(name).and_then(|file| file.size()).ok();
    disk.mount().filter(|mount| {
        names.iter().any(|name| size(name) == Some(hollow_size(&[birthmark, mount].concat())))
    })
}

fn hollow_size(birthmark: &[u8]) -> u64 {
    HOLLOW_SIZES.start + u64::from(crc32fast::hash(birthmark)) % (HOLLOW_SIZES.end - HOLLOW_SIZES.start)
}
