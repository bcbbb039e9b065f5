//! Every start is followed by a check of the second copy. This module lets an app put that check off until after its
//! first meeting.

use std::time::Duration;

use crate::device::Device;

impl Device {
    /// Call it just after opening. If the second copy of the revocations is large, its check waits for the time
    /// returned, so that a first meeting has the disk to itself. Then run [`Device::maintain`], or
    /// [`Device::prepare_to_stop`] to stop sooner.
    pub fn put_off_copy_check(&self) -> Option<Duration> {
        self.check_process().ok().and_then(|()| self.0.ledger.put_off_copy_check())
    }

    /// Finishes what the next start would otherwise miss: the rest of a check that was put off, the folder stamps that
    /// the disk did not take, and the saved agreements. If a failing disk has kept outdated saved agreements, this
    /// tries once more to remove them.
    pub fn prepare_to_stop(&self) {
        if self.check_process().is_ok() {
            self.0.ledger.remove_stuck_note();
            self.0.ledger.finish_copy_check();
            self.make_owed_writes();
            self.note_rest();
        }
    }
}
