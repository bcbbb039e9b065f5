//! Helps a listener that has more callers than places: which meetings not to displace, and how to get memory for them.

use super::session::Session;

impl Session {
    /// Whether either side may still lack the revocation of an admin or a device that the other holds. A peer can keep
    /// this true for as long as it likes, so do not wait for it without limit.
    pub fn may_lack_revocations(&self) -> bool {
        !self.is_inherited() && !self.budgeted.meeting.lock().has_agreed_on_revoked_members()
    }

    /// Whether revocations of admins or devices wait to be sent, or facts of the peer wait to be stored. The last
    /// revocations count until the next call of [`transmit`](Self::transmit), by when their bytes have been written.
    pub fn is_handing_over(&self) -> bool {
        !self.is_inherited() && self.budgeted.meeting.lock().is_handing_over()
    }

    /// Whether it has waited for the turn that it [keeps](Self::keep_turn), and may do more in it.
    pub(crate) fn has_time_left_in_turn(&self) -> bool {
        self.budgeted.has_time_left_in_turn()
    }

    /// While this meeting lasts, all meetings together may hold so many `bytes` beyond
    /// [`Settings::meeting_memory_bytes`](crate::Settings::meeting_memory_bytes). Of several extensions, the largest counts.
    pub fn extend_memory(&self, bytes: usize) {
        if !self.is_inherited() {
            self.budgeted.extend(bytes);
        }
    }
}
