//! Lets an app keep the check of the second copy, which follows every start, out of the way of its first meeting.

use std::time::Duration;

use crate::device::Device;

impl Device {
    /// Call it just after opening. If the second copy of the revocations is large, its check waits for the time returned, so
    /// that a first meeting has the disk to itself. Then run [`Device::maintain`], or [`Device::finish_copy_check`] to stop sooner.
    pub fn put_off_copy_check(&self) -> Option<Duration> {
        self.check_process().ok().and_then(|()| self.0.ledger.put_off_copy_check())
    }

    /// Does the rest of a check that was put off, and mends what it finds.
    pub fn finish_copy_check(&self) {
        if self.check_process().is_ok() {
            self.0.ledger.finish_copy_check();
        }
    }
}
