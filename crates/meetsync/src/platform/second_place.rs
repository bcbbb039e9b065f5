//! Where the second copy was at the last start.
//!
//! Unless it lies beside the store, a **pointer** says where it is. That file has the name of the folder that it stands
//! for, so that no program can begin an empty second copy there. While the folder exists too, the pointer is **set aside**
//! under another name.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::second_folder::beside;

/// A folder that a pointer names.
pub(crate) struct FormerPlace {
    pub folder: PathBuf,
    pub pointer: PathBuf,
    /// False if the device's folder has been copied or renamed since, perhaps to a machine that never had that folder.
    pub is_expected: bool,
}

pub(crate) struct Pointer {
    /// Where the copy is if there is no pointer.
    pub default: PathBuf,
    aside: PathBuf,
}

pub(crate) fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.into())
}

impl Pointer {
    pub fn of(store: &Path) -> io::Result<Self> {
        let beside = beside(store)?;
        let default = resolved(&beside.with_file_name("")).join(beside.file_name().unwrap_or_default());
        Ok(Self { aside: default.with_extension("revocations-at"), default })
    }

    /// A backup can bring back a second pointer.
    pub fn read(&self) -> io::Result<Vec<FormerPlace>> {
        let mut places = Vec::new();
        for pointer in [&self.default, &self.aside] {
            match fs::read(pointer) {
                Ok(bytes) => places.push(self.parse(pointer, &bytes)),
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {}
                Err(error) => {
                    return Err(io::Error::other(format!(
                        "could not read {}, which says where the second copy is: {error}. If that lasts, set \
                         never_restored as it was at the last start, and delete the file",
                        pointer.display()
                    )));
                }
            }
        }
        Ok(places)
    }

    /// The first line is the path under which it was written.
    fn parse(&self, pointer: &Path, bytes: &[u8]) -> FormerPlace {
        let path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let own = bytes.strip_prefix(&*self.first_line());
        let folder = own.map(|place| path(place).into()).unwrap_or_else(|| {
            let mut lines = bytes.splitn(2, |byte| *byte == b'\n');
            let [written_as, place] = [(); 2].map(|()| path(lines.next().unwrap_or_default()));
            // One that lay in the device's folder has come along.
            let within = written_as.parent().and_then(|device| place.strip_prefix(device).ok());
            within.map_or_else(|| place.into(), |within| self.aside.with_file_name("").join(within))
        });
        FormerPlace { folder: resolved(&folder), pointer: pointer.into(), is_expected: own.is_some() }
    }

    fn first_line(&self) -> Vec<u8> {
        [self.aside.as_os_str().as_bytes(), b"\n"].concat()
    }

    /// Frees the folder's name, if `place` needs it.
    pub fn make_way_for(&self, place: &Path) -> io::Result<()> {
        if self.default.is_file() && place.ancestors().any(|it| resolved(it) == self.default) {
            fs::rename(&self.default, &self.aside)?;
            self.sync_names()?;
        }
        Ok(())
    }

    /// Leaves one that names `place` and is set aside.
    pub fn write(&self, place: &Path) -> io::Result<()> {
        let staged = self.aside.with_extension("revocations-at.new");
        let mut file = fs::File::create(&staged)?;
        file.write_all(&[&self.first_line(), place.as_os_str().as_bytes()].concat())?;
        file.sync_all()?;
        fs::rename(staged, &self.aside)?;
        self.sync_names()
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.aside)?;
        self.sync_names()
    }

    /// Gives one that is set aside the folder's name. It fails unless that folder is empty or gone.
    pub fn replace_folder(&self) -> io::Result<()> {
        if !self.aside.try_exists()? {
            return Ok(());
        }
        if self.default.is_dir() {
            fs::remove_dir(&self.default)?;
        }
        fs::rename(&self.aside, &self.default)?;
        self.sync_names()
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::File::open(self.aside.with_file_name(""))?.sync_all()
    }
}
