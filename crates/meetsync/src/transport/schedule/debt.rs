//! A **debt**: after a round, the schedule must give each address a meeting that begins after the round and gets
//! through. Until then, the address is **owed** that meeting.

use std::time::Duration;

use super::SHORTEST_PAUSE;
use super::tries::Ending;

/// News goes first in a meeting, so it has crossed once the tries for it have moved this many bytes. This bounds what a
/// round costs beyond a meter's cap.
const ENOUGH_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy, Default)]
pub struct Debt {
    /// From then on no budget holds the next try back.
    pub free_at: Duration,
    failures: u32,
    moved_bytes: u64,
}

impl Debt {
    /// What is still owed after a try. Failures never end a debt, since the link may be good again a moment later. They
    /// double the wait for the next free try, so a peer that cuts every meeting gets about 15 in a day.
    pub fn after(mut self, ending: Ending, moved_bytes: u64, now: Duration) -> Option<Self> {
        self.moved_bytes = self.moved_bytes.saturating_add(moved_bytes);
        match ending {
            Ending::NoConnection | Ending::HungUp => {}
            Ending::Unproved | Ending::Broken => {
                self.free_at = now + SHORTEST_PAUSE * 2u32.saturating_pow(self.failures);
                self.failures += 1;
            }
            // A disk that has failed once looks like one that stays full.
            Ending::Hindered if self.failures == 0 => self.failures = 1,
            Ending::Hindered | Ending::Finished | Ending::AtByteLimit => return None,
        }
        (self.moved_bytes < ENOUGH_BYTES).then_some(self)
    }
}
