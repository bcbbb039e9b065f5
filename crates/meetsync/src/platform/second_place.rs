//! Records where the second copy was at the last start.
//!
//! Unless the second copy lies beside the store, a **pointer** file says where it is. Another file, the **bar**, then
//! takes the name that the folder beside the store would have. So a release that knows no pointer cannot begin an empty
//! second copy there. Restores leave that name alone, so the bar also repeats the pointer, with a checksum.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use itertools::Itertools;

use super::second_folder::beside;

/// A folder that the pointer or the bar names.
#[derive(PartialEq)]
pub(crate) struct FormerPlace {
    pub folder: PathBuf,
    pub volume: Option<Volume>,
    /// False if the device's folder has been copied or renamed since, perhaps to a machine that never had that folder.
    pub is_expected: bool,
    /// If the device's folder has been copied or renamed: where this folder would be had it come along, as in an app's
    /// container.
    pub carried_to: Option<PathBuf>,
}

/// Why a device does not start: the folder that last had its second copy of the revocations is missing, cannot be read, or
/// cannot be marked as out of use. It comes inside an [`io::Error`]. If that folder cannot be mended, a person may
/// [abandon](super::Platform::abandon_former_folder) it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct FormerFolderError(String);

impl FormerFolderError {
    pub(crate) fn because(why: String) -> io::Error {
        io::Error::other(Self(why))
    }

    /// Whether `error` is one of these.
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

pub(crate) struct Pointer {
    /// Where the copy is if there is no pointer.
    pub default: PathBuf,
    pub path: PathBuf,
}

/// The canonical form of `path`, whose last components need not exist.
pub(crate) fn resolved(path: &Path) -> PathBuf {
    fs::canonicalize(path).unwrap_or_else(|_| match path.parent().zip(path.file_name()) {
        Some((parent, name)) => resolved(parent).join(name),
        None => path.into(),
    })
}

/// The mount point of a volume that has the second copy, but not the pointer.
#[derive(PartialEq)]
pub(crate) struct Volume(PathBuf);

impl Volume {
    /// The volume that a [marked](Pointer::marked) path names.
    pub fn marked_in(path: &Path) -> Option<Self> {
        let bytes = path.as_os_str().as_bytes();
        let end = bytes.windows(3).position(|it| it == b"/./")?;
        Some(Self(OsStr::from_bytes(&bytes[..=end]).into()))
    }

    pub fn is_mounted(&self) -> bool {
        device_of(&self.0).is_some_and(|own| self.0.parent().and_then(device_of) != Some(own))
    }
}

fn device_of(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|found| found.dev())
}

impl Pointer {
    pub fn of(store: &Path) -> io::Result<Self> {
        let beside = beside(store)?;
        let default = resolved(&beside.with_file_name("")).join(beside.file_name().unwrap_or_default());
        Ok(Self { path: default.with_extension("revocations-at"), default })
    }

    pub fn read(&self) -> io::Result<Option<FormerPlace>> {
        Ok(read_if_there(&self.path)?.map(|bytes| self.parse(&bytes)))
    }

    /// The folder that the bar names. A damaged bar names nothing.
    pub fn read_bar(&self) -> io::Result<Option<FormerPlace>> {
        let bytes = if self.default.is_dir() { None } else { read_if_there(&self.default)? };
        let parts = bytes.as_deref().and_then(<[u8]>::split_last_chunk);
        Ok(parts.filter(|(text, sum)| checksum(text) == **sum).map(|(text, _)| self.parse(text)))
    }

    /// The same path, with a `.` behind the mount point of its volume. To release 0.2.0 that makes no difference.
    pub fn marked(&self, place: &Path) -> PathBuf {
        let mark = |Volume(at)| Some(at.join(".").join(place.strip_prefix(&at).ok()?));
        self.volume_of(place).and_then(mark).unwrap_or_else(|| place.into())
    }

    pub fn volume_of(&self, place: &Path) -> Option<Volume> {
        let own = device_of(place);
        let top = place.ancestors().take_while(|above| device_of(above) == own).last()?;
        (own? != device_of(self.path.parent()?)?).then(|| Volume(top.into()))
    }

    /// Parses a pointer. Its first line is the path under which it was written.
    fn parse(&self, bytes: &[u8]) -> FormerPlace {
        let path = |bytes| Path::new(OsStr::from_bytes(bytes));
        let own = bytes.strip_prefix(&*self.text(Path::new("")));
        let mut lines = bytes.splitn(2, |byte| *byte == b'\n');
        let [written_as, rest] = [(); 2].map(|()| path(lines.next().unwrap_or_default()));
        let place = own.map_or(rest, path);
        // A second folder that lay inside the device's folder has been moved along with it.
        let within =
            written_as.parent().filter(|_| own.is_none()).and_then(|device| place.strip_prefix(device).ok());
        let folder = within.map_or_else(|| place.into(), |within| self.path.with_file_name("").join(within));
        FormerPlace {
            folder: resolved(&folder),
            volume: Volume::marked_in(place),
            is_expected: own.is_some(),
            carried_to: own.is_none().then(|| self.carried_along(written_as, place)).flatten(),
        }
    }

    /// The path that has the same place relative to this pointer as `place` had to the pointer that was `written_as`.
    fn carried_along(&self, written_as: &Path, place: &Path) -> Option<PathBuf> {
        let mut above = written_as.ancestors().zip(self.path.ancestors());
        above.find_map(|(then, now)| Some(resolved(&now.join(place.strip_prefix(then).ok()?))))
    }

    fn text(&self, place: &Path) -> Vec<u8> {
        [self.path.as_os_str().as_bytes(), b"\n", place.as_os_str().as_bytes()].concat()
    }

    /// The files that a person must delete to give up the folders that the pointer and the bar name.
    pub fn files(&self) -> String {
        [&self.path, &self.default].iter().filter(|it| it.is_file()).map(|it| it.display()).join(" and ")
    }

    /// Where a copy that comes back beside the store is gathered while the bar stays.
    pub fn returning(&self) -> PathBuf {
        self.default.with_extension("revocations-returning")
    }

    pub fn write(&self, place: &Path) -> io::Result<()> {
        self.replace(&self.path, &self.text(&self.marked(place)))
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path)?;
        self.sync_names()
    }

    /// Puts the bar in the folder's place. It fails unless that folder is empty or gone.
    pub fn write_bar(&self, place: &Path) -> io::Result<()> {
        if self.default.is_dir() {
            fs::remove_dir(&self.default)?;
        }
        if !self.default.is_file() {
            // Creating an empty file needs no room.
            fs::File::create_new(&self.default)?;
            self.sync_names()?;
        }
        let text = self.text(&self.marked(place));
        self.replace(&self.default, &[&text[..], &checksum(&text)].concat())
    }

    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let staged = self.path.with_extension("revocations-at.new");
        let mut file = fs::File::create(&staged)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(staged, path)?;
        self.sync_names()
    }

    pub fn sync_names(&self) -> io::Result<()> {
        fs::File::open(self.path.with_file_name(""))?.sync_all()
    }
}

fn checksum(text: &[u8]) -> [u8; 4] {
    crc32fast::hash(text).to_le_bytes()
}

fn read_if_there(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Ok(bytes) => Ok(Some(bytes)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::other(format!(
            "could not read {}, which says where the second copy is: {error}. If that lasts, set \
             never_restored as it was at the last start, and delete the file",
            path.display()
        ))),
    }
}
