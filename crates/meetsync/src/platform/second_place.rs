//! Where the second copy was at the last start.
//!
//! Unless it lies beside the store, a **pointer** says where it is. An empty file, the **bar**, then has the name of the
//! folder beside the store, so that a release that knows no pointer cannot begin an empty second copy there.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::second_folder::beside;

/// A folder that a pointer names.
pub(crate) struct FormerPlace {
    pub folder: PathBuf,
    /// False if the device's folder has been copied or renamed since, perhaps to a machine that never had that folder.
    pub is_expected: bool,
}

pub(crate) struct Pointer {
    /// Where the copy is if there is no pointer.
    pub default: PathBuf,
    pub path: PathBuf,
}

pub(crate) fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| path.into())
}

impl Pointer {
    pub fn of(store: &Path) -> io::Result<Self> {
        let beside = beside(store)?;
        let default = resolved(&beside.with_file_name("")).join(beside.file_name().unwrap_or_default());
        Ok(Self { path: default.with_extension("revocations-at"), default })
    }

    pub fn read(&self) -> io::Result<Option<FormerPlace>> {
        match fs::read(&self.path) {
            Ok(bytes) => Ok(Some(self.parse(&bytes))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(io::Error::other(format!(
                "could not read {}, which says where the second copy is: {error}. If that lasts, set \
                 never_restored as it was at the last start, and delete the file",
                self.path.display()
            ))),
        }
    }

    /// The first line is the path under which it was written.
    fn parse(&self, bytes: &[u8]) -> FormerPlace {
        let path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let own = bytes.strip_prefix(&*self.first_line());
        let folder = own.map(|place| path(place).into()).unwrap_or_else(|| {
            let mut lines = bytes.splitn(2, |byte| *byte == b'\n');
            let [written_as, place] = [(); 2].map(|()| path(lines.next().unwrap_or_default()));
            // One that lay in the device's folder has come along.
            let within = written_as.parent().and_then(|device| place.strip_prefix(device).ok());
            within.map_or_else(|| place.into(), |within| self.path.with_file_name("").join(within))
        });
        FormerPlace { folder: resolved(&folder), is_expected: own.is_some() }
    }

    fn first_line(&self) -> Vec<u8> {
        [self.path.as_os_str().as_bytes(), b"\n"].concat()
    }

    /// Frees the folder's name, if `place` needs it.
    pub fn make_way_for(&self, place: &Path) -> io::Result<()> {
        if self.default.is_file() && place.ancestors().any(|it| resolved(it) == self.default) {
            fs::remove_file(&self.default)?;
        }
        Ok(())
    }

    pub fn write(&self, place: &Path) -> io::Result<()> {
        let staged = self.path.with_extension("revocations-at.new");
        let mut file = fs::File::create(&staged)?;
        file.write_all(&[&self.first_line(), place.as_os_str().as_bytes()].concat())?;
        file.sync_all()?;
        fs::rename(staged, &self.path)?;
        self.sync_names()
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path)?;
        self.sync_names()
    }

    /// Puts the bar in the folder's place. It fails unless that folder is empty or gone.
    pub fn bar_default(&self) -> io::Result<()> {
        if self.default.is_file() {
            return Ok(());
        }
        if self.default.is_dir() {
            fs::remove_dir(&self.default)?;
        }
        fs::File::create_new(&self.default)?;
        self.sync_names()
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::File::open(self.path.with_file_name(""))?.sync_all()
    }
}
