//! Begins and ends a partial device's waits for a whole witness. `freshness/uncompared.rs` has the rule.

use crate::device::{Device, Error};
use crate::fact::Key;
use crate::ingest::is_warning;
use crate::meeting::Agreement;
use crate::store::UncomparedHeads;
use crate::trust::Trust;

impl Device {
    /// A peer has just left these heads uncompared.
    pub(super) fn note_uncompared(&self, mut heads: UncomparedHeads) {
        // Only the revocation of a key on all its chains cuts it off. If those cannot be read, none counts.
        let grants = heads.peers.last().and_then(|key| self.0.ledger.trust().ok()?.live_grants(key).ok());
        let is_on_all =
            |key: &Key| grants.as_ref().is_some_and(|all| all.iter().all(|it| it.subtree().contains(key)));
        heads.peers = heads.peers.iter().copied().filter(is_on_all).collect();
        let mut agreements = self.0.agreements.lock();
        let before = agreements.uncompared.heads();
        if !heads.are_all() {
            agreements.note_heads_missed(&heads.subtrees);
        }
        agreements.uncompared.add(&self.0.settings.caps, heads, self.clock().uptime());
        let has_changed = agreements.uncompared.heads() != before;
        drop(agreements);
        self.store_uncompared();
        if has_changed {
            self.store().notify();
        }
    }

    /// Ends the waits that `agreement` ends.
    pub(super) fn review_uncompared(&self, trust: &Trust, agreement: &Agreement) -> Result<(), Error> {
        let is_waiting = self.0.agreements.lock().uncompared.is_waiting();
        if is_waiting && !is_warning(trust, &agreement.lacked_by_witness)? {
            self.0.agreements.lock().uncompared.end_by(agreement, self.0.settings.stale_after);
        }
        self.store_uncompared();
        Ok(())
    }

    /// The waits hold in memory even if this fails. Maintenance and each agreement try again.
    pub(in crate::device) fn store_uncompared(&self) {
        let _turn = self.0.catching_up.lock();
        let heads = self.0.agreements.lock().uncompared.heads();
        if let Err(error) = self.0.ledger.save_uncompared(heads) {
            tracing::warn!(%error, "could not record whether a peer has left its heads uncompared");
        }
    }
}
