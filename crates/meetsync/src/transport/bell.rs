//! Wakes a thread that waits in `poll`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::task::Wake;

use parking_lot::Mutex;

/// It takes no file descriptors until somebody listens to it. Most callers in a crowd only wait.
#[derive(Default)]
pub(super) struct Bell(Mutex<State>);

#[derive(Default)]
struct State {
    rung: Option<UnixDatagram>,
    was_rung_unheard: bool,
}

/// Its file descriptor becomes readable once the bell has been rung.
pub(super) struct Ear(UnixDatagram);

impl Bell {
    /// To be called once. An earlier ring is heard too.
    pub fn listen(&self) -> io::Result<Ear> {
        let (rung, heard) = UnixDatagram::pair()?;
        rung.set_nonblocking(true)?;
        heard.set_nonblocking(true)?;
        let mut state = self.0.lock();
        if state.was_rung_unheard {
            rung.send(&[0])?;
        }
        state.rung = Some(rung);
        Ok(Ear(heard))
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let mut state = self.0.lock();
        match &state.rung {
            // If the buffer is full, it is ringing already.
            Some(rung) => _ = rung.send(&[0]),
            None => state.was_rung_unheard = true,
        }
    }
}

impl Ear {
    pub fn silence(&self) {
        // If it fails, the thread only wakes once more.
        let _ = self.0.recv(&mut [0]);
    }
}

impl AsFd for Ear {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_is_heard_whether_it_comes_before_the_listener_or_after() {
        let bell = Arc::<Bell>::default();
        bell.wake_by_ref();
        let ear = bell.listen().unwrap();
        let is_ringing = || ear.0.recv(&mut [0]).is_ok();
        assert!(is_ringing() && !is_ringing());
        bell.wake_by_ref();
        assert!(is_ringing());
    }
}
