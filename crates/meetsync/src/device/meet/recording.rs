//! Records what a meeting has agreed on, or that its peer has refused this device.

use std::collections::HashSet;
use std::time::Duration;

use itertools::Itertools;

use crate::device::{Device, Error};
use crate::freshness::CalledRevoked;
use crate::meeting::{Agreement, OwnChains, Warning};
use crate::trust::Trust;

impl Device {
    /// A peer has refused this device, and has shown that the `own` chains are cut off. If the facts bear that out, the
    /// peer has kept its other revocations to itself. So no earlier agreement may answer, even once another chain
    /// admits the device. A key above the device needs no proof, since it could as well have revoked it.
    pub(in crate::device) fn note_refusal(&self, own: &OwnChains) {
        let ends_up_to = || -> Result<Option<Duration>, Error> {
            let trust = self.read()?;
            if self.is_excluded(&trust)? || trust.alarm().is_some() {
                return Ok(Some(Duration::MAX));
            }
            for chain in &own.chains {
                if trust.may_be_revoked(chain)? {
                    // Otherwise links that were opened before the revocation could end each later agreement too.
                    return Ok(Some(own.as_of));
                }
            }
            Ok(own.is_disowned.then_some(own.as_of))
        };
        if let Some(time) = ends_up_to().unwrap_or(Some(Duration::MAX)) {
            let mut agreements = self.0.agreements.lock();
            agreements.was_refused = true;
            agreements.end_up_to(time);
            drop(agreements);
            self.store().notify();
        }
    }

    /// A failed read has kept this device from looking at facts that had arrived, and any of them may have been a revocation.
    /// No peer can bring that about, so no agreement so far gives another answer.
    pub(super) fn note_dropped_unread(&self) {
        self.0.agreements.lock().end_up_to(self.clock().uptime());
        self.store().notify();
    }

    /// No agreement so far gives a yes for the keys that a peer has called revoked, in a meeting that has not
    /// brought their revocations.
    pub(super) fn note_called_revoked(&self, meeting: u64, warning: &Warning, is_over: bool) {
        let Warning { peer, names, sponsors } = warning;
        let look_up = |name: &[u8; 8]| {
            let known = self.trust().ok().and_then(|trust| CalledRevoked::look_up(&trust, peer, name).ok());
            known.unwrap_or_else(|| vec![CalledRevoked::Unread { peer: peer.clone(), name: *name }])
        };
        let new = sponsors.iter().cloned().map(|(sponsor, are_subkeys)| CalledRevoked::Children {
            sponsor,
            are_subkeys,
            meeting: (!is_over).then_some(meeting),
        });
        let new = Vec::from_iter(new.chain(names.iter().flat_map(look_up)).unique());
        let (mut settled, before) = (HashSet::new(), self.0.agreements.lock().called_revoked.clone());
        if before.len() + new.len() > CalledRevoked::MOST
            && let Ok(trust) = self.trust()
        {
            let is_settled = |it: &&CalledRevoked| matches!(it.live_key(&trust), Ok(None));
            settled.extend(before.iter().map(|(it, _)| it).filter(is_settled));
        }
        let now = self.clock().uptime();
        let mut new = Vec::from_iter(new.into_iter().map(|it| (it, now)));
        settled.extend(before.iter().map(|(it, _)| it).filter(|it| it.is_open_in(meeting)));
        if is_over {
            settled.extend(before.iter().map(|(it, _)| it).filter(|it| it.lasts_for(peer, meeting)));
        } else {
            // Most of them will have been revoked by its end, and what is widened for good could not be narrowed again.
            // The names that are still to come need places too.
            let room = CalledRevoked::MOST.saturating_sub(before.len() - settled.len());
            let most = if new.len() > room { (room / 4).max(1) } else { room };
            let widened = CalledRevoked::within(most, new.into_iter()).into_iter();
            new = widened.map(|(it, at)| (it.only_during(peer, meeting), at)).collect();
        }
        let mut agreements = self.0.agreements.lock();
        let earlier = agreements.called_revoked.iter().filter(|(it, _)| !settled.contains(it)).cloned();
        let all = CalledRevoked::within(CalledRevoked::MOST, new.into_iter().chain(earlier));
        agreements.called_revoked = all.into();
    }

    /// Records a meeting's agreement if its peer is trusted, and returns whether it did.
    pub(crate) fn record(&self, mut agreement: Agreement) -> Result<bool, Error> {
        self.check_process()?;
        self.0.ledger.wal.unpack_again(&self.0.ledger)?;
        let trust = self.read()?;
        let has_ended = self.0.agreements.lock().ended.contains(&agreement.meeting);
        if has_ended || trust.lacks_revocation_on(&agreement.witness) {
            return Ok(false);
        }
        let grant = agreement.witness.last().map(|key| trust.member_grant(key)).transpose()?.flatten();
        if grant.is_none() || trust.view().generation() != agreement.generation {
            return Ok(false);
        }
        if let Some(hearsay) = agreement.hearsay.as_ref().filter(|hearsay| hearsay.is_in_doubt())
            && !self.take_unconfirmed_agreement(&trust, &agreement, hearsay)?
        {
            return Ok(false);
        }
        self.review_gap(&trust, &agreement)?;
        let is_exhaustive = agreement.is_exhaustive;
        if is_exhaustive {
            self.catch_up(&trust, &agreement)?;
        }
        // Or one thief's declined junk would keep all from catching up here.
        if !is_exhaustive && !agreement.only_unvouched.is_empty() {
            self.catch_up(&trust, &agreement)?;
        }
        self.review_uncompared(&trust, &agreement)?;
        self.catch_up_on_heads(&trust, &mut agreement)?;
        if !self.store().is_caught_up() && self.store().is_made_with(&self.key()) {
            self.limit_to_briefed(&trust, &mut agreement)?;
            if agreement.spans.is_empty() {
                return Ok(false);
            }
        }
        self.note_called_full(&agreement);
        self.make_room_for_agreements()?;
        self.0.agreements.lock().record(agreement);
        self.review_awaited();
        self.store().notify();
        Ok(true)
    }

    fn review_gap(&self, trust: &Trust, agreement: &Agreement) -> Result<(), Error> {
        let Agreement { as_of, lacked_by_witness: lacked, .. } = agreement;
        if let Some(peer) = agreement.witness.last().filter(|_| agreement.has_all_of_witness) {
            self.0.ledger.note_all_received(trust, *peer, *as_of, lacked)?;
            self.0.ledger.end_held_back(*peer, *as_of, &agreement.spans, &agreement.skipped);
        }
        if agreement.is_exhaustive || !agreement.only_unvouched.is_empty() {
            self.0.ledger.note_full_witness(trust, *as_of, lacked)?;
        }
        Ok(())
    }

    pub(in crate::device) fn make_room_for_agreements(&self) -> Result<(), Error> {
        if let Some(keep) = self.store().keep() {
            let kept = self.trust()?.kept_spans(keep)?;
            self.0.agreements.lock().make_room_for(&kept, &self.0.settings.caps);
        }
        Ok(())
    }

    /// Maintenance calls it too, or the time between the last meeting and a shutdown would never count.
    pub(in crate::device) fn review_awaited(&self) {
        let Ok(view) = self.store().view() else { return };
        if let Err(error) = self.0.ledger.review_awaited(&view, self.0.settings.stale_after) {
            tracing::warn!(%error, "could not review the list of declined rosters");
        }
    }
}
