//! Wakes a thread that waits in `poll`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::task::Wake;

/// The bell's file descriptor becomes readable once it has been rung.
pub(super) struct Bell {
    rung: UnixDatagram,
    heard: UnixDatagram,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let (rung, heard) = UnixDatagram::pair()?;
        rung.set_nonblocking(true)?;
        heard.set_nonblocking(true)?;
        Ok(Self { rung, heard })
    }

    pub fn silence(&self) {
        // If it fails, the thread only wakes once more.
        let _ = self.heard.recv(&mut [0]);
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        // If the buffer is full, it is ringing already.
        let _ = self.rung.send(&[0]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.heard.as_fd()
    }
}
