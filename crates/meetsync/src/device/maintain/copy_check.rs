//! Lets an app keep the check of the second copy, which follows every start, out of the way of its first meeting.

use std::time::Duration;

use crate::device::Device;

impl Device {
    /// Call it just after opening. If the second copy of the revocations is large, its check waits for the time returned, so
    /// that a first meeting has the disk to itself. Then run [`Device::maintain`], or [`Device::prepare_to_stop`] to stop sooner.
    pub fn put_off_copy_check(&self) -> Option<Duration> {
        self.check_process().ok().and_then(|()| self.0.ledger.put_off_copy_check())
    }

    /// Does what the next start would miss: the rest of a check that was put off, the seals that the disk did not take, and
    /// the note at rest.
    /// If a failing disk has kept an outdated note, it tries once more to remove that.
    pub fn prepare_to_stop(&self) {
        if self.check_process().is_ok() {
            self.0.ledger.remove_stuck_note();
            self.0.ledger.finish_copy_check();
            self.make_owed_writes();
            self.note_rest();
        }
    }
}
