//! When a connection that was let in earlier must end.

use crate::device::{Device, Error};
use crate::fact::Key;
use crate::trust::Standing;

impl Device {
    /// Whether the open connections of `key`, which was let in earlier, must end: it is revoked or cut off. Ask once
    /// when a connection opens, and again [after each change](Device::on_change).
    ///
    /// It works when stale, and counts the revocations for which the disk had no room. False is no permission, and lets
    /// nobody in. Staleness and a removal from a roster end no connection. After an error, keep the connection and ask
    /// again soon.
    pub fn must_disconnect(&self, key: &Key) -> Result<bool, Error> {
        self.check_process()?;
        // This needs no store, which may be unreadable.
        if key.0.first_chunk().is_some_and(|name| self.0.ledger.has_kept_name(name)) {
            return Ok(true);
        }
        // A store that may lack some revocations is still right about those that it holds.
        let has_ended = match self.0.ledger.read()?.expected_standing(key)? {
            Standing::Revoked | Standing::CutOff => true,
            Standing::Trusted => false,
            // A compaction drops a cut-off key's enrollment. A wipe drops every enrollment, but a wiped device is
            // stale, and so denies nobody.
            Standing::Unknown => match self.is_trusted(key) {
                Err(Error::Stale(_)) => false,
                is_trusted => !is_trusted?,
            },
        };
        if has_ended { Ok(true) } else { self.stored_trust().map(|_| false) }
    }
}
