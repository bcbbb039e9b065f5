//! Helps a listener that has more callers than places: which meetings not to displace, and how to get memory for them.

use super::session::Session;

impl Session {
    /// Whether either side may still lack the revocation of an admin or a device that the other holds. A peer can keep
    /// this true for as long as it likes, so do not wait for it without limit.
    pub fn may_lack_revocations(&self) -> bool {
        !self.is_inherited() && !self.budgeted.meeting.lock().has_agreed_on_revoked_members()
    }

    /// While this meeting lasts, all meetings together may hold so many `bytes` beyond
    /// [`Settings::meeting_memory_bytes`](crate::Settings::meeting_memory_bytes). Of several extensions, the largest counts.
    pub fn extend_memory(&self, bytes: usize) {
        if !self.is_inherited() {
            self.budgeted.extend(bytes);
        }
    }
}
