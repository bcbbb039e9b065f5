use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use meetsync::platform::FormerFolderError;

#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    #[error("there is no device in {0}; make one with `meetsync found` or `meetsync join`, or give --dir")]
    NoKey(PathBuf),
    #[error("the device in {0} is in no network yet; use `meetsync join` or `meetsync found`")]
    NotJoined(PathBuf),
    #[error(
        "the device in {0} has had a store, but has no `credentials`; put a copy back, or `meetsync accept` what `meetsync welcome KEY` \
         gives on another device, with the key that `meetsync key` prints here. Only if `meetsync found` was cut short, run that again. \
         If the key was never enrolled, give --dir a new folder"
    )]
    LostCredentials(PathBuf),
    #[error("{0} holds other files; give the device a new or empty folder")]
    NotEmpty(PathBuf),
    #[error(
        "the device in {0} belongs to the user with id {1}, who could not use the files that this would write; run it as that user, \
         such as by `sudo -u '#{1}' meetsync ...`. A file that only root can read can be piped in"
    )]
    OtherOwner(PathBuf, u32),
    #[error(
        "{file} belongs to another user, as after a command under sudo; have root run `chown -R {user}` on {folder}"
    )]
    ForeignFile { file: PathBuf, folder: PathBuf, user: u32 },
    #[error(
        "the file system of {0} cannot keep a key from other users, as with FAT and exFAT; give --dir a folder on one with Unix permissions, such as ext4"
    )]
    NoPermissions(PathBuf),
    #[error("another meetsync process is using {0}; stop it, or wait until it has finished")]
    InUse(PathBuf),
    #[error(
        "other users may read {0}; run `chmod 600` on it, and revoke the key if anyone may have copied it"
    )]
    ExposedKey(PathBuf),
    #[error("{0} is not an Ed25519 key in OpenSSH's format; put a copy back, or join again in a new folder")]
    BadKey(PathBuf),
    #[error("{0} is damaged; put a copy back, or delete it and `meetsync accept` a new welcome")]
    BadCredentials(PathBuf),
    #[error(
        "the device in {0} is from before the first release, and its facts are no longer read; found the network anew in another folder. Nothing was changed"
    )]
    Obsolete(PathBuf),
    #[error("{0} has a mistake; correct the line, or delete it to get the default\n{1}")]
    BadConfig(PathBuf, #[source] Box<toml::de::Error>),
    #[error("the snapshot in {0} is of another network; get one from a device of this network")]
    ForeignSnapshot(PathBuf),
    #[error("{0} has a mistake; correct the line, or delete it\n{1}")]
    BadNames(PathBuf, #[source] Box<toml::de::Error>),
    #[error("{0}. `meetsync abandon-folder` gives that folder up")]
    FormerFolder(#[source] io::Error),
    #[error("cannot use {path}: {error}; {remedy}", path = .0.display(), error = .1, remedy = remedy(.1))]
    Io(PathBuf, #[source] io::Error),
    #[error(transparent)]
    Device(#[from] meetsync::Error),
    #[error(transparent)]
    Locked(#[from] crate::keys::KeyError),
}

fn remedy(error: &io::Error) -> &'static str {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::IsADirectory | ErrorKind::NotADirectory => "check the name",
        ErrorKind::AlreadyExists => "choose another name, or delete it first",
        ErrorKind::InvalidFilename => "choose a shorter or plainer name",
        ErrorKind::ReadOnlyFilesystem => "mount it for writing, or use another disk",
        // A file's mode gives EACCES instead.
        _ if [Some(libc::EPERM), Some(libc::EOPNOTSUPP), Some(libc::ENOSYS)]
            .contains(&error.raw_os_error()) =>
        {
            "check that it is yours, and that its file system has Unix permissions, links and sockets, which FAT and exFAT lack"
        }
        ErrorKind::PermissionDenied => "run this as the user who owns it",
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => "free some space, and try again",
        _ => "check the file and its disk, and try again",
    }
}

/// Names the file in an I/O error.
pub trait AtPath<T> {
    fn at(self, path: &Path) -> Result<T, FolderError>;
}

impl<T> AtPath<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, FolderError> {
        self.map_err(|error| match FormerFolderError::is_cause_of(&error) {
            true => FolderError::FormerFolder(error),
            false => FolderError::Io(path.to_owned(), error),
        })
    }
}
