//! A **seal** is a small file that shows whether its folder can have been put back to an earlier time.
//!
//! It holds its own [birthmark](crate::platform::File::birthmark). Restoring a backup makes a new file, or writes an
//! earlier seal's bytes into this one, and either way they no longer match. An image of the whole file system keeps
//! the birthmark, but not the [mount](crate::platform::Disk::mount).
//!
//! Where files have no time of birth, a later seal can get the birthmark of the one in the backup. So the seal beside
//! the second copy also holds the [change time](crate::platform::File::change_time) of the store's.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::platform::{Disk, File, SEAL};
use crate::store::{Result, StoreError, Subtree, files};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Beside the store: the mount in which it was last known not to be an old image.
    pub vouched_in: Option<Vec<u8>>,
    /// Beside the second copy: it has held all the revocations of a device that needed no confirming.
    pub remembers: bool,
    /// Beside the second copy: it has held only what a fresh key does that has never caught up.
    pub has_heard_nobody: bool,
    /// Beside both: the keys whose thief could be the source of all that a fresh key has heard.
    pub repeats: Subtree,
    /// Beside the store: the chain of the key whose snapshot or bundle it has caught up from, until a second word.
    pub provided_by: Subtree,
    /// Beside the second copy: the change time that the store's seal had, or all its [identity](Self::identity) if the
    /// second copy is never restored. It comes last in the file, and may be missing.
    #[serde(skip)]
    pub follows: Vec<u8>,
}

/// The folder is a copy.
pub struct Broken;

impl Seal {
    /// One that is missing or unreadable is blank: it vouches for nothing, and shows no loss either.
    pub fn read(disk: &dyn Disk) -> Result<Self, Broken> {
        let read = || {
            let birthmark = files::open(disk, SEAL).ok()?.birthmark().ok()?;
            let bytes = files::read_whole(disk, SEAL).ok()?;
            let ((seal, then), follows) = postcard::take_from_bytes(&bytes).ok()?;
            Some(((Self { follows: follows.into(), ..seal }, then), birthmark))
        };
        match read() {
            Some(((seal, Some::<Vec<u8>>(then)), Some(now))) => {
                if then.starts_with(&now) || now.starts_with(&then) { Ok(seal) } else { Err(Broken) }
            }
            Some(((seal, _), _)) => Ok(Self { remembers: false, ..seal }),
            None => Ok(Self::default()),
        }
    }

    /// That of the seal on `disk`, if it needs one.
    pub fn change_time(disk: &dyn Disk) -> Option<Vec<u8>> {
        disk.open(SEAL).and_then(|file| file.change_time()).ok()?
    }

    /// Tells the seal on `disk` from every earlier and later one. It begins with the change time.
    pub fn identity(disk: &dyn Disk) -> Option<Vec<u8>> {
        let file = disk.open(SEAL).ok()?;
        Some([file.change_time().ok()?.unwrap_or_default(), file.birthmark().ok()??].concat())
    }

    pub fn has_sources(&self) -> bool {
        !(self.repeats.is_empty() && self.provided_by.is_empty())
    }

    /// Replaces the seal on `disk`, one step after another.
    pub fn renew(self, disk: Arc<dyn Disk>) {
        let new = Replacement::begin(self, disk);
        new.sync_bytes();
        new.rename();
        new.sync_name();
        new.retire_old();
    }

    fn write(&self, file: &dyn File, birthmark: Option<Vec<u8>>) -> Result<u64> {
        let mut bytes = postcard::to_stdvec(&(self, birthmark)).map_err(std::io::Error::other)?;
        bytes.extend(&self.follows);
        files::append_checksum(0, &mut bytes, 0);
        file.write_at(&bytes, 0)?;
        Ok(bytes.len() as u64)
    }

    /// Whether a backup would hold it. On a disk without birthmarks, a new one would be just the same.
    pub fn needs_renewing(disk: &dyn Disk) -> bool {
        !disk.open(SEAL).and_then(|file| file.birthmark()).is_ok_and(|birthmark| birthmark.is_none())
    }
}

/// A seal in a new file, so that no earlier backup holds the one that is in place. After a failure, the steps up to
/// [`Self::retire_old`] do nothing.
pub struct Replacement {
    pub seal: Seal,
    disk: Arc<dyn Disk>,
    old: Option<(Vec<u8>, Arc<dyn File>)>,
    new: Option<Arc<dyn File>>,
    failure: OnceLock<StoreError>,
}

impl Replacement {
    pub fn begin(seal: Seal, disk: Arc<dyn Disk>) -> Self {
        let old = disk.open(SEAL).ok().and_then(|file| Some((file.birthmark().ok()??, file)));
        let write = || -> Result<_> {
            let file = disk.create(&files::temporary_name(SEAL))?;
            seal.write(&*file, file.birthmark()?).map(|_| file)
        };
        let failure = OnceLock::new();
        let new = write().map_err(|error| failure.set(error)).ok();
        Self { seal, disk, old, new, failure }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }

    pub fn sync_bytes(&self) {
        self.step(|file| file.sync());
    }

    pub fn rename(&self) {
        self.step(|_| self.disk.rename(&files::temporary_name(SEAL), SEAL));
    }

    pub fn sync_name(&self) {
        self.step(|_| self.disk.sync_names());
    }

    /// If the new one is not in place, it removes the old one, which takes no room.
    pub fn retire_old(&self) {
        if let Some(error) = self.failure.get() {
            tracing::warn!(%error, "could not renew a seal");
            if self.disk.remove(SEAL).and_then(|()| self.disk.sync_names()).is_err() {
                return;
            }
            // A backup must hold some seal, or putting it back in place would leave a later one intact.
            let _ = self.old.as_ref().map(|_| self.disk.create(SEAL));
        }
        // A backup that was made of hard links still holds the old file.
        if let Some((birthmark, file)) = &self.old {
            let other = birthmark.iter().map(|byte| !byte).collect();
            let _ = self.seal.write(&**file, Some(other)).and_then(|size| Ok(file.truncate(size)?));
        }
    }

    fn step(&self, step: impl FnOnce(&dyn File) -> std::io::Result<()>) {
        if let Some(file) = self.new.as_ref().filter(|_| self.failure.get().is_none())
            && let Err(error) = step(&**file)
        {
            _ = self.failure.set(error.into());
        }
    }
}
