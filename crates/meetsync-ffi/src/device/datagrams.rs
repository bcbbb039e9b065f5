//! Revocations with no connection.

use meetsync::Heard;
use meetsync::fact::Key;
use meetsync::platform::Process;
use parking_lot::Mutex;

use super::Device;
use crate::error::{MeetsyncError, Result, check_process};

/// What came of a datagram. Only `Revoked` has changed anything.
#[uniffi::remote(Enum)]
enum Heard {
    /// The key was trusted or cut off, and its revocation is now durable and in force.
    Revoked { key: Key },
    /// It is a valid revocation of a key that was revoked already.
    AlreadyRevoked { key: Key },
    /// It names an enrollment that is not held, or a key that is neither trusted nor cut off here.
    UnknownKey,
    /// A holder of the members' secret made it, but it is no valid revocation.
    Invalid,
    /// It is damaged or from another network, or this device lacks the members' secret.
    Unreadable,
    /// It is only a piece of a long revocation. A broadcast joins the pieces that it hears.
    Piece,
}

#[uniffi::export]
impl Device {
    /// The revocation of `key` as a datagram: whole if that fits, or else in 106 bytes, or 171 with a cosigner. There is
    /// none if that needs more than `max_bytes`, or if the device lacks the members' secret.
    pub fn datagram(&self, key: Key, max_bytes: u32) -> Result<Option<Vec<u8>>> {
        Ok(self.inner()?.datagram(&key, max_bytes as usize)?)
    }

    /// Verifies and takes whatever a radio has received. It never makes the device fresh.
    pub fn hear_datagram(&self, datagram: Vec<u8>) -> Result<Heard> {
        Ok(self.inner()?.hear_datagram(&datagram)?)
    }

    /// Starts to pass revocations on, over one radio whose datagrams have at most `max_bytes`.
    pub fn broadcast(&self, max_bytes: u32) -> Result<Broadcast> {
        let running = Mutex::new(Some(self.inner()?.broadcast(max_bytes as usize)?));
        Ok(Broadcast { opener: Process::current(), running })
    }
}

/// Chooses what one radio sends: news at once, then ever more rarely, with a fair share for each subtree.
#[derive(uniffi::Object)]
pub struct Broadcast {
    opener: Process,
    running: Mutex<Option<meetsync::Broadcast>>,
}

#[uniffi::export]
impl Broadcast {
    /// The datagram to send now, if any. Call it at a pace that the radio can afford, with some jitter.
    pub fn next_turn(&self) -> Result<Option<Vec<u8>>> {
        check_process(self.opener)?;
        Ok(self.running.lock().as_mut().ok_or_else(stopped)?.next_turn()?)
    }

    /// As `Device.hear_datagram`. It also repeats less of what others are sending.
    pub fn hear(&self, datagram: Vec<u8>) -> Result<Heard> {
        check_process(self.opener)?;
        Ok(self.running.lock().as_mut().ok_or_else(stopped)?.hear(&datagram)?)
    }

    /// Call it when the link to the radio has failed, and the last so many `turns` may not have reached the air. What was
    /// sent in those is repeated from the start.
    pub fn resend_last(&self, turns: u64) -> Result<()> {
        check_process(self.opener)?;
        self.running.lock().as_mut().ok_or_else(stopped)?.resend_last(turns);
        Ok(())
    }

    /// Call it before `Device.shut_down`. Until then it keeps the folder in use, as a meeting does.
    pub fn stop(&self) {
        if self.opener.is_current() {
            self.running.lock().take();
        }
    }
}

fn stopped() -> MeetsyncError {
    MeetsyncError::invalid("this broadcast was stopped; start another")
}
