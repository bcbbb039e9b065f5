//! When a connection that was let in earlier must end.

use crate::device::{Device, Error};
use crate::fact::Key;
use crate::freshness::Agreements;
use crate::trust::{Standing, Trust};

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
        // A catch-up or a meeting that ends after the reading has brought enrollments that the reading lacks.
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
                was_caught_up && self.ends_unknown_keys(&agreements, &trust)? && !is_awaited
            }
        };
        if has_ended { Ok(true) } else { self.stored_trust().map(|_| false) }
    }

    /// Whether a key that was let in, and is unknown now, has been cut off.
    ///
    /// A whole store can catch up from a snapshot, which may be older than that key's enrollment. It then needs a meeting
    /// that has brought all the facts of a whole witness.
    pub(in crate::device) fn ends_unknown_keys(
        &self,
        agreements: &Agreements,
        trust: &Trust,
    ) -> Result<bool, Error> {
        let (view, is_caught_up) = (trust.view(), self.store().is_caught_up());
        if !is_caught_up || view.keep().is_some() || view.was_itself_rebuilt() {
            return Ok(is_caught_up);
        }
        for it in agreements.kept.iter().filter(|it| it.generation == view.generation()) {
            if it.is_exhaustive && it.witness_keep.is_none() && trust.is_witness(&it.witness)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
