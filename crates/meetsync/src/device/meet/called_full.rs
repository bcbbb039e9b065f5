//! Tells the ledger when a witness has reported that its own subtree is full, or that one below it is.

use crate::device::Device;
use crate::meeting::Agreement;

impl Device {
    /// Only a device that holds just a part of the subtree needs that report, and only the witness's latest report
    /// counts.
    pub(super) fn note_called_full(&self, agreement: &Agreement) {
        let Agreement { witness, full_at_witness, as_of, .. } = agreement;
        let is_outdated =
            self.0.agreements.lock().kept.iter().any(|it| it.witness == *witness && it.as_of > *as_of);
        if !is_outdated && (self.store().keep().is_some() || !self.store().is_caught_up()) {
            self.0.ledger.note_called_full(witness, full_at_witness, *as_of, self.0.settings.stale_after);
        }
    }
}
