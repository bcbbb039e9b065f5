//! Begins and ends a partial device's wait for a whole witness. `freshness/uncompared.rs` has the rule.

use crate::device::{Device, Error};
use crate::fact::Key;
use crate::ingest::is_warning;
use crate::meeting::Agreement;
use crate::store::Subtree;
use crate::trust::Trust;

impl Device {
    /// `peer` has just asked or answered, and compares no heads.
    pub(super) fn note_uncompared(&self, peer: &Subtree) {
        // Only the revocation of a key on all its chains cuts it off. If those cannot be read, none counts.
        let grants = peer.last().and_then(|key| self.0.ledger.trust().ok()?.live_grants(key).ok());
        let is_on_all =
            |key: &Key| grants.as_ref().is_some_and(|all| all.iter().all(|it| it.subtree().contains(key)));
        let peer = &peer.iter().copied().filter(is_on_all).collect();
        let mut agreements = self.0.agreements.lock();
        let begins_wait = agreements.uncompared.peers.is_none();
        agreements.uncompared.add(peer, self.clock().uptime());
        drop(agreements);
        self.store_uncompared();
        if begins_wait {
            self.store().notify();
        }
    }

    /// Ends the wait if `agreement` does, or if all those peers have lost trust.
    pub(super) fn review_uncompared(&self, trust: &Trust, agreement: &Agreement) -> Result<(), Error> {
        let before = self.0.agreements.lock().uncompared.clone();
        let Some(peers) = &before.peers else { return Ok(()) };
        let is_ended = before.is_ended_by(agreement, self.0.settings.stale_after)
            && !is_warning(trust, &agreement.lacked_by_witness)?;
        // A handover may have come since they were noted.
        let is_handed_over = peers.last().map_or(Ok(false), |key| trust.looks_trusted(key))?;
        if is_ended || !(trust.is_live(peers)? || is_handed_over) {
            let now = &mut self.0.agreements.lock().uncompared;
            // Another meeting may have added to it meanwhile.
            if *now == before {
                now.peers = None;
            }
        }
        self.store_uncompared();
        Ok(())
    }

    /// The wait holds in memory even if this fails. Maintenance and each agreement try again.
    pub(in crate::device) fn store_uncompared(&self) {
        let _turn = self.0.catching_up.lock();
        let peers = self.0.agreements.lock().uncompared.peers.clone();
        if peers != self.store().uncompared_peers()
            && let Err(error) = self.store().set_uncompared_peers(peers)
        {
            tracing::warn!(%error, "could not record whether a peer has left its heads uncompared");
        }
    }
}
