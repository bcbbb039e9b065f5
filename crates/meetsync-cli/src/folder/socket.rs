//! The local API's socket. No web page can reach a Unix socket, and no other user can reach this one.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::PathBuf;

use meetsync::platform::with_room_from_ballast;

use super::{AtPath, DeviceFolder, FolderLock, Result, SOCKET};

impl DeviceFolder {
    pub fn socket(&self) -> PathBuf {
        self.path.join(SOCKET)
    }

    pub fn connect(&self) -> io::Result<UnixStream> {
        self.with_address(UnixStream::connect_addr)
    }

    /// Holding the lock proves that any existing socket was left by a process that died, so it is removed.
    pub fn bind(&self, _: &FolderLock) -> Result<UnixListener> {
        let path = self.socket();
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error).at(&path),
            _ => {}
        }
        let listener =
            with_room_from_ballast(&self.store(), || self.with_address(UnixListener::bind_addr)).at(&path)?;
        // Until this is done, the folder's own mode keeps others out.
        fs::set_permissions(&path, Permissions::from_mode(0o600)).at(&path)?;
        Ok(listener)
    }

    /// A socket's address holds about 100 bytes. On Linux a deeper folder is named by a handle to it.
    fn with_address<T>(&self, use_it: impl FnOnce(&SocketAddr) -> io::Result<T>) -> io::Result<T> {
        match SocketAddr::from_pathname(self.socket()) {
            Err(_) if cfg!(any(target_os = "linux", target_os = "android")) => {
                let folder = File::open(&self.path)?;
                use_it(&SocketAddr::from_pathname(format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd()))?)
            }
            address => use_it(&address?),
        }
    }
}
