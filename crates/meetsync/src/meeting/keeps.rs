//! Limits a meeting to what both sides keep.
//!
//! Only the scopes cross the link, and each side works out the spans from the admins and devices that it holds. It does so
//! again once those are reconciled. Both then have the same spans, and a new admin costs no further meeting.

use std::sync::Arc;

use super::codec::List;
use super::message::Message;
use super::parameters::Parameters;
use super::progress::MeetingProgress;
use super::{Failure, Host, Result, Side};
use crate::fact::Scope;
use crate::ingest::salted_lot;
use crate::store::{EnrollmentFilter, Item, Keep, address};

/// They go again in every meeting, so more would take all of a short one.
const UNKEPT_NOTICES: usize = 16;

#[derive(Default)]
pub struct Keeps {
    peers: Option<Keep>,
    has_heard: bool,
    /// The spans were worked out after the admins and devices were reconciled.
    is_final: bool,
}

impl Keeps {
    /// What this side says first. A whole leader tells a partial follower that it will ask only about what that keeps.
    pub fn opening(host: &Host, parameters: &Parameters) -> Option<Message> {
        let own = host.ledger.store().keep().map(|keep| keep.scopes().to_vec());
        let is_expected = parameters.is_peer_partial && parameters.side == Side::Listener;
        own.or(is_expected.then(Vec::new)).map(|scopes| Message::Keeps(List(scopes)))
    }

    /// The notices that this device has signed outside the spans that it keeps. No sum shows whether a whole peer has
    /// them, so some are sent unasked: the latest, and others that each meeting draws anew.
    pub fn unkept_notices(host: &Host, parameters: &Parameters) -> Result<Vec<Item>> {
        let Some(keep) = host.ledger.store().keep().filter(|_| !parameters.is_peer_partial) else {
            return Ok(Vec::new());
        };
        let (trust, mut notices) = (host.ledger.trust()?, Vec::new());
        let (view, caps) = (trust.view(), host.caps());
        for own in
            view.live_enrollments(&host.link_key.owner(), EnrollmentFilter::ANY, caps.further_enrollments)?
        {
            let span = address::notices_and_unknown(&own.subtree());
            if !keep.holds(&own.enrollment().scope) && !trust.kept_spans(keep)?.contains(&span.start) {
                for item in view.items(&span, caps.queued_facts)? {
                    notices.extend(view.read(item.at)?.fact.revoked_key().map(|_| item));
                }
            }
        }
        notices.sort_by_key(|item| !item.at);
        if let Some(earlier) = notices.get_mut(UNKEPT_NOTICES / 2..) {
            earlier.sort_by_cached_key(|item| salted_lot(&parameters.salt, item));
        }
        notices.truncate(UNKEPT_NOTICES);
        Ok(notices)
    }

    pub fn peers(&self) -> Option<&Keep> {
        self.peers.as_ref()
    }

    pub fn has_heard(&self) -> bool {
        self.has_heard
    }

    pub fn hear(&mut self, scopes: &[Scope]) -> Result<()> {
        if std::mem::replace(&mut self.has_heard, true) {
            return Err(Failure::OUT_OF_TURN);
        }
        self.peers = Keep::new(scopes).map_err(|_| Failure::Protocol("it keeps too many scopes"))?;
        Ok(())
    }

    /// Tells `progress` what either side keeps.
    pub fn limit(&self, host: &Host, progress: &mut MeetingProgress) -> Result<()> {
        let spans = |keep: Option<&Keep>| {
            keep.map(|keep| host.ledger.trust()?.kept_spans(keep).map(Arc::unwrap_or_clone)).transpose()
        };
        let (own, peers) = (host.ledger.store().keep(), self.peers.as_ref());
        progress.limit_to(spans(own)?, spans(peers)?);
        progress.peer_lacks_scope = !Keep::covers(peers, own);
        progress.each_lacks_scope = progress.peer_lacks_scope && !Keep::covers(own, peers);
        Ok(())
    }

    /// To be called whenever `progress` may have changed.
    pub fn review(&mut self, host: &Host, progress: &mut MeetingProgress) -> Result<()> {
        let is_final = progress.is_limited() && progress.has_settled_members();
        if is_final && !self.is_final {
            // Or a device could catch up without the subtree of an admin that it has just heard of.
            self.limit(host, progress)
                .inspect_err(|_| progress.exclude_from_vouching(&Default::default()))?;
        }
        self.is_final = is_final;
        Ok(())
    }
}
