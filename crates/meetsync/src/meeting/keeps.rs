//! Limits a meeting to what both sides keep.
//!
//! Only the scopes cross the link, and each side works out the spans from the admins and devices that it holds. It does so
//! again once those are reconciled. So a new admin costs no further meeting.
//!
//! Members and revocations that come from elsewhere meanwhile can still leave the two with different spans. The leader's
//! then count, since it asks the questions.

use std::sync::Arc;

use super::codec::{List, WireSpan};
use super::message::Message;
use super::parameters::Parameters;
use super::progress::{MeetingProgress, span_bytes};
use super::{Failure, Host, Result, Side};
use crate::Caps;
use crate::fact::Scope;
use crate::ingest::salted_lot;
use crate::store::address::{self, Span, Spans};
use crate::store::{EnrollmentFilter, Item, Keep};
use crate::trust::KeepRule;

/// These notices go again in every meeting, so more of them would take all of a short meeting.
const UNKEPT_NOTICES: usize = 16;

/// What this side and the peer keep, each `None` if it is whole.
type BothKeep = [Option<Spans>; 2];

#[derive(Default)]
pub struct Keeps {
    own: Option<Keep>,
    peers: Option<Keep>,
    peers_rule: KeepRule,
    /// What both kept at the start, and what the leader has asked about.
    expected: Spans,
    has_heard: bool,
    /// The spans were worked out after the admins and devices were reconciled.
    is_final: bool,
}

impl Keeps {
    pub fn new(host: &Host, parameters: &Parameters) -> Self {
        let peers_rule =
            if parameters.does_peer_keep_narrowly { KeepRule::Narrow } else { KeepRule::Earlier };
        Self { own: host.ledger.store().keep().cloned(), peers_rule, ..Self::default() }
    }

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

    /// What a leader says last. A follower of release 0.2.0 would otherwise wait for questions about spans that this side
    /// does not keep, and report the meeting as cut. Nobody vouches for them, so no answer can rest on it.
    pub fn closing(
        host: &Host,
        parameters: &Parameters,
        progress: &MeetingProgress,
    ) -> Result<Option<Message>> {
        let is_due = parameters.side == Side::Listener
            && progress.is_complete()
            && is_kept_more_widely_by_earlier_rule(host, parameters)?;
        Ok(is_due.then(|| Message::Agreed { span: WireSpan::of(&address::beyond_members()), vouches: false }))
    }

    pub fn peers(&self) -> Option<&Keep> {
        self.peers.as_ref()
    }

    /// Whether the peer keeps a scope that this side does not.
    pub fn has_peer_further_scope(&self) -> bool {
        !Keep::covers(self.own.as_ref(), self.peers.as_ref())
    }

    /// This side's own spans stay as they were at the start. It may have sent their summary, and a peer that has the same
    /// hangs up before any question about a member who has come since.
    pub fn hear(&mut self, host: &Host, progress: &mut MeetingProgress, scopes: &[Scope]) -> Result<()> {
        if std::mem::replace(&mut self.has_heard, true) {
            return Err(Failure::OUT_OF_TURN);
        }
        self.peers = Keep::new(scopes).map_err(|_| Failure::Protocol("it keeps too many scopes"))?;
        let [_, kept_by_peer] = self.spans(host)?;
        self.begin_with(host, [self.own.is_some().then(|| progress.kept_here()), kept_by_peer], progress)
    }

    /// Whether either side is partial, and a member with this scope may add to the spans of both.
    pub fn has_spans_for(&self, scope: &Scope) -> bool {
        let mut keeps = self.own.iter().chain(&self.peers).peekable();
        keeps.peek().is_some()
            && keeps.all(|keep| keep.holds(scope) || keep.scopes().iter().any(|kept| scope.holds(kept)))
    }

    /// Tells `progress` what either side keeps at the start.
    pub fn begin(&mut self, host: &Host, progress: &mut MeetingProgress) -> Result<()> {
        self.begin_with(host, self.spans(host)?, progress)
    }

    fn begin_with(&mut self, host: &Host, spans: BothKeep, progress: &mut MeetingProgress) -> Result<()> {
        self.limit(host, spans, progress)?;
        self.expected = progress.kept_by_both().into_iter().collect();
        Ok(())
    }

    pub fn note_asked(&mut self, span: Span, caps: &Caps) {
        self.expected.insert(if self.expected.len() < caps.agreed_spans {
            span
        } else {
            address::everything()
        });
    }

    /// The leader has hung up. It had no reason to ask about a member that only this side has come to hold, or about
    /// one that has been cut off. Nobody has vouched for those spans, but the meeting has left nothing behind there.
    pub fn close(&self, host: &Host, progress: &mut MeetingProgress) -> Result<()> {
        if self.is_final && !progress.open_spans().is_empty() {
            let mut kept = self.expected.clone();
            for now in self.spans(host)?.into_iter().flatten() {
                now.gaps(&address::beyond_members()).for_each(|unkept| kept.remove(unkept));
            }
            progress.close_outside(&kept);
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.expected.iter().map(span_bytes).sum()
    }

    /// What the peer keeps, by the members that this side holds now.
    pub fn kept_by_peer(&self, host: &Host) -> Result<Arc<Spans>> {
        Ok(match &self.peers {
            Some(keep) => host.ledger.trust()?.kept_spans_by(self.peers_rule, keep)?,
            None => Arc::new(Spans::from_iter([address::everything()])),
        })
    }

    /// By the members that this side holds now.
    fn spans(&self, host: &Host) -> Result<BothKeep> {
        let spans = |rule, keep: &Option<Keep>| {
            let of = |keep| host.ledger.trust()?.kept_spans_by(rule, keep).map(Arc::unwrap_or_clone);
            keep.as_ref().map(of).transpose()
        };
        Ok([spans(KeepRule::Narrow, &self.own)?, spans(self.peers_rule, &self.peers)?])
    }

    fn limit(&self, host: &Host, spans: BothKeep, progress: &mut MeetingProgress) -> Result<()> {
        let [kept_here, kept_by_peer] = spans;
        let has_unkept = kept_here.as_ref().map(|kept| has_revoked_subkey_outside(host, kept)).transpose()?;
        progress.limit_to(kept_here, kept_by_peer);
        let (own, peers) = (self.own.as_ref(), self.peers.as_ref());
        progress.peer_lacks_scope = !Keep::covers(peers, own);
        progress.may_hide_revoked_subkeys =
            (progress.peer_lacks_scope || has_unkept == Some(true)) && !Keep::covers(own, peers);
        Ok(())
    }

    /// To be called whenever `progress` may have changed.
    pub fn review(&mut self, host: &Host, progress: &mut MeetingProgress) -> Result<()> {
        let is_final = progress.is_limited() && progress.has_settled_members();
        if is_final && !self.is_final {
            // Otherwise a device could catch up without the subtree of an admin that it has just heard of.
            self.spans(host)
                .and_then(|spans| self.limit(host, spans, progress))
                .inspect_err(|_| progress.exclude_from_vouching(&Default::default()))?;
        }
        self.is_final = is_final;
        Ok(())
    }
}

/// A store that once kept more may still have such a key's enrollment. Its revocation is then not unattached, and yet no
/// sum shows it.
fn has_revoked_subkey_outside(host: &Host, kept: &Spans) -> Result<bool> {
    let (view, mut rest) = (host.view()?, address::Tier::RevokedSubkeys.span());
    while let Some(marker) = view.items(&rest, 1)?.pop() {
        rest.start = marker.address;
        let gap = kept.gaps(&rest).next();
        match gap {
            Some(gap) if gap.start == rest.start => return Ok(true),
            Some(gap) => rest.start = gap.start,
            None => break,
        }
    }
    Ok(false)
}

/// Whether this device is partial, and a peer of release 0.2.0 would take it to keep more than it does. A whole peer does
/// not say which rule it goes by.
pub fn is_kept_more_widely_by_earlier_rule(host: &Host, parameters: &Parameters) -> Result<bool> {
    let Some(keep) = host.ledger.store().keep().filter(|_| !parameters.does_peer_keep_narrowly) else {
        return Ok(false);
    };
    let trust = host.ledger.trust()?;
    Ok(trust.kept_spans_by(KeepRule::Earlier, keep)? != trust.kept_spans(keep)?)
}
