//! Whether a device answers anything at all.

use std::time::Duration;

use super::Staleness;
use crate::fact::Key;

pub(crate) struct Condition {
    /// The device's own key is revoked or cut off. Its witnesses now refuse it, and so no longer tell it of
    /// revocations.
    pub is_excluded: bool,
    pub has_members_secret: bool,
    /// The key to blame if it has lost revocations without their names.
    pub alarm: Option<Key>,
    /// For a new device, its briefing is enough.
    pub is_caught_up: bool,
    /// The age of its latest agreement.
    pub age: Option<Duration>,
    pub period: Duration,
}

impl Condition {
    /// How much longer the device answers, or why it answers nothing. The reasons that no meeting cures come first.
    pub fn fresh_for(&self) -> Result<Duration, Staleness> {
        match self.alarm {
            _ if self.is_excluded => Err(Staleness::Excluded),
            _ if !self.has_members_secret => Err(Staleness::NoMembersSecret),
            Some(key) => Err(Staleness::RevocationDeclined { key }),
            None => self.until_expiry(),
        }
    }

    /// As [`Self::fresh_for`], judged by the device's meetings alone.
    pub fn until_expiry(&self) -> Result<Duration, Staleness> {
        match self.age {
            _ if !self.is_caught_up => Err(Staleness::NotCaughtUp),
            None => Err(Staleness::JustStarted),
            Some(age) => {
                let left = self.period.checked_sub(age).filter(|left| !left.is_zero());
                left.ok_or(Staleness::Expired { seconds: age.as_secs() })
            }
        }
    }
}
