//! Whether a device that has once caught up may call a list complete now.

use crate::device::{Device, Error, Staleness};

impl Device {
    /// Whether the device is stale, or knows of facts that it lacks. Ask before reading what is to be listed, since a
    /// meeting may bring those facts meanwhile.
    #[doc(hidden)]
    pub fn is_behind(&self) -> Result<bool, Error> {
        let status = self.status()?;
        // The other reasons are about who has vouched for the facts, or about what the device does not keep.
        let has_more_to_fetch =
            matches!(status.partly_stale, Some(Staleness::NotAgreed { .. } | Staleness::NoRoom { .. }));
        Ok(status.stale.is_some() || has_more_to_fetch || !self.read()?.lacks_nothing_known()?)
    }
}
