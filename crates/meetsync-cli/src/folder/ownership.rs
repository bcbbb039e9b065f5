//! Keeps a device's folder private, and all of it in the hands of one user: the owner of its key.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use rustix::fs::{Access, access};
use rustix::process::geteuid;

use super::{AtPath, DeviceFolder, FolderError, Result, SECOND_COPY, SECRET_KEY, STORE};

impl DeviceFolder {
    /// Call it before writing. Root could write, but would leave files that the owner cannot use.
    pub(super) fn check_is_owner(&self) -> Result<()> {
        match fs::metadata(self.path.join(SECRET_KEY)).map(|key| key.uid()) {
            Ok(owner) if owner != geteuid().as_raw() => {
                Err(FolderError::OtherOwner(self.path.clone(), owner))
            }
            _ => Ok(()),
        }
    }

    /// The store would take a file that another user has left for a failing disk.
    pub(super) fn check_for_foreign_files(&self) -> Result<()> {
        let user = geteuid().as_raw();
        let folders = [self.path.clone(), self.path.join(STORE), self.path.join(SECOND_COPY)];
        for entry in folders.iter().filter_map(|folder| fs::read_dir(folder).ok()).flatten().flatten() {
            let (path, name) = (entry.path(), entry.file_name());
            let is_written = path.parent() != Some(&self.path) || name == STORE || name == SECOND_COPY;
            if is_written
                && entry.metadata().is_ok_and(|file| file.uid() != user)
                && access(&path, Access::READ_OK | Access::WRITE_OK) == Err(rustix::io::Errno::ACCESS)
            {
                return Err(FolderError::ForeignFile { file: path, folder: self.path.clone(), user });
            }
        }
        Ok(())
    }

    pub(super) fn keep_private(&self) -> Result<()> {
        let set = fs::set_permissions(&self.path, Permissions::from_mode(0o700));
        let folder = fs::metadata(&self.path).at(&self.path)?;
        match set {
            Err(error)
                if error.kind() != ErrorKind::PermissionDenied || folder.uid() != geteuid().as_raw() =>
            {
                Err(error).at(&self.path)
            }
            _ if folder.mode() & 0o077 != 0 => Err(FolderError::NoPermissions(self.path.clone())),
            _ => Ok(()),
        }
    }
}
