//! A **seal** is a small file that shows whether its folder can have been put back to an earlier time.
//!
//! It holds its own [birthmark](crate::platform::File::birthmark). Restoring a backup makes a new file, or writes an
//! earlier seal's bytes into this one, and either way they no longer match. An image of the whole file system keeps
//! the birthmark, but not the [mount](crate::platform::Disk::mount).
//!
//! Where files have no time of birth, a later seal can get the birthmark of the one in the backup. So the seal beside
//! the second copy also holds the [change time](crate::platform::File::change_time) of the store's.

use serde::{Deserialize, Serialize};

use crate::platform::{Disk, File};
use crate::store::{Result, Subtree, files};

const SEAL: &str = "seal";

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
    /// Beside the second copy: the change time that the store's seal had. It comes last in the file, and may be missing.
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

    /// Writes it to a new file, so that no earlier backup holds the seal that is in place. If that fails, it
    /// removes the old one, which takes no room.
    pub fn renew(&self, disk: &dyn Disk) {
        self.renew_by(disk, |file, rename| {
            file.sync().and_then(|()| rename()).and_then(|()| disk.sync_names())
        });
    }

    /// The same. `put_in_place` is given the new file and a call that renames it, and must make both durable.
    pub fn renew_by(
        &self,
        disk: &dyn Disk,
        put_in_place: impl FnOnce(&dyn File, &dyn Fn() -> std::io::Result<()>) -> std::io::Result<()>,
    ) {
        let old = disk.open(SEAL).ok().and_then(|file| Some((file.birthmark().ok()??, file)));
        let write = || -> Result<()> {
            let temporary = files::temporary_name(SEAL);
            let file = disk.create(&temporary)?;
            self.write(&*file, file.birthmark()?)?;
            Ok(put_in_place(&*file, &|| disk.rename(&temporary, SEAL))?)
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "could not renew a seal");
            if disk.remove(SEAL).and_then(|()| disk.sync_names()).is_err() {
                return;
            }
            // A backup must hold some seal, or putting it back in place would leave a later one intact.
            let _ = old.as_ref().map(|_| disk.create(SEAL));
        }
        // A backup that was made of hard links still holds the old file.
        if let Some((birthmark, file)) = old {
            let other = birthmark.iter().map(|byte| !byte).collect();
            let _ = self.write(&*file, Some(other)).and_then(|size| Ok(file.truncate(size)?));
        }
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
