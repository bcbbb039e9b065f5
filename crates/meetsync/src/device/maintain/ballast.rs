//! Sizes the device's [ballast](crate::platform::Ballast), and has maintenance bring it to that size.

use std::sync::Arc;
use std::time::Duration;

use crate::device::{Device, Settings};
use crate::platform::{Ballast, Platform};
use crate::store::Store;

/// A week's growth at 20,000 facts a day is 8 MB in the busiest region, and 44 MB in the whole network. The rest of the
/// ballast makes up for space that another program takes between the device's own writes.
const WEEK_OF_A_REGION_BYTES: u64 = 32 << 20;
const WEEK_OF_THE_NETWORK_BYTES: u64 = 80 << 20;
/// On a disk with plenty of room, a store gets its ballast only at this age. So a store that is made only for a quick
/// trial costs no extra space.
const FROM_AGE: Duration = Duration::from_secs(5 * 60);

/// A disk that is not a real folder gets a ballast only if the settings ask for one, since no other program takes room
/// from it.
pub(in crate::device) fn install(
    platform: &mut Platform,
    settings: &Settings,
    seed: &[u8; 32],
) -> Option<Arc<Ballast>> {
    let wait = match (settings.disk_ballast_bytes, platform.disk.path()) {
        (None, None) => return None,
        (None, Some(folder)) => FROM_AGE.saturating_sub(Store::age_in(folder)),
        (Some(_), _) => Duration::ZERO,
    };
    Some(Ballast::install(platform, settings.disk_reserve_bytes, wait, seed))
}

impl Device {
    fn ballast_size(&self) -> u64 {
        let week =
            if self.store().keep().is_some() { WEEK_OF_A_REGION_BYTES } else { WEEK_OF_THE_NETWORK_BYTES };
        let settings = &self.0.settings;
        settings.disk_ballast_bytes.unwrap_or(settings.disk_reserve_bytes.saturating_add(week))
    }

    pub(in crate::device) fn is_ballast_due(&self) -> bool {
        self.store()
            .ballast()
            .is_some_and(|it| it.needs_maintenance(self.ballast_size(), self.clock().uptime()))
    }

    /// Returns whether there was anything to do.
    pub(in crate::device) fn maintain_ballast(&self) -> bool {
        self.store().ballast().is_some_and(|it| it.maintain(self.ballast_size(), self.clock().uptime()))
    }
}
