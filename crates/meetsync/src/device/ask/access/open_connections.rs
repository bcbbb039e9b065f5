//! When a connection that was let in earlier must end.

use crate::device::{Device, Error};
use crate::fact::Key;
use crate::trust::Standing;

impl Device {
    /// Whether the open connections of `key`, which was let in earlier, must end: it is revoked or cut off. Ask once
    /// when a connection opens, and again [after each change](Device::on_change). Ask only about keys that this device
    /// has let in: once it has caught up, it takes a key that it does not know for one that was cut off.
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
        // A catch-up that ends after the reading has brought enrollments that the reading lacks.
        let was_caught_up = self.store().is_caught_up();
        let agreements = self.0.agreements.lock().clone();
        // A store that may lack some revocations is still right about those that it holds.
        let trust = self.0.ledger.read()?;
        let has_ended = match trust.expected_standing(key)? {
            Standing::Revoked | Standing::CutOff => true,
            Standing::Trusted => false,
            // The key was let in, so the store had its enrollment. A compaction drops only those that are cut off. A
            // wipe drops all, and catching up brings back the others.
            Standing::Unknown => {
                self.stored_trust()?;
                let is_awaited = trust.awaited(|fact| Ok(fact.key() == Some(*key)))?.is_some();
                // A whole store can catch up from a snapshot, which may be older than the enrollment.
                let view = trust.view();
                let has_met = agreements.age(view.generation(), self.0.platform.clock.uptime()).is_some();
                let is_explained = has_met || view.keep().is_some() || view.was_itself_rebuilt();
                was_caught_up && self.store().is_caught_up() && is_explained && !is_awaited
            }
        };
        if has_ended { Ok(true) } else { self.stored_trust().map(|_| false) }
    }
}
