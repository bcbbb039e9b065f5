//! The summary by which two devices that hold the same can stop at once.

use super::{Action, ExchangeContext};
use crate::meeting::limits::LISTING_READS;
use crate::meeting::message::Message;
use crate::meeting::progress::span_bytes;
use crate::meeting::{Result, Side};
use crate::store::View;
use crate::store::address::Span;
use crate::store::sums::{Counts, Digest, Sum};

/// This side's items in all that both sides keep, at one moment.
pub struct Summary {
    spans: Vec<Span>,
    pub items: u64,
    /// This side's fingerprint, and that of a peer with the same. They differ, so a peer cannot answer by repeating one.
    own: [u8; 16],
    peers: [u8; 16],
    vouches: bool,
    /// It names a round of unattached revocations that was in vain, and so does not cover the revoked keys.
    pub rests_on_vain_round: bool,
}

impl Summary {
    /// `None` if it would take long, or if the two must name their revoked subkeys in any case.
    pub fn take(context: &ExchangeContext) -> Result<Option<Self>> {
        if context.progress.names_revoked_subkeys(&context.view()?)? {
            return Ok(None);
        }
        let (view, parameters, spans) =
            (context.view()?, context.parameters, context.progress.kept_by_both());
        let vain_round = match parameters.peer.last() {
            // A revocation that is not in the store is no input of a round.
            Some(peer) if parameters.keys_digest.of(&view) == view.revoked_digest() => {
                context.host.ledger.vain_round(&view, peer)?
            }
            _ => None,
        };
        let besides_items = if let Some(name) = vain_round {
            name.to_vec()
        } else if context.progress.is_limited() {
            // Their revoked keys always differ. Of those that have no marker in these spans, only the unattached
            // revocations cross.
            let ledger = context.host.ledger;
            let Some(unattached) =
                ledger.unattached_list.digest_with_planted(ledger.store(), LISTING_READS)?
            else {
                return Ok(None);
            };
            postcard::to_stdvec(&(unattached, &spans)).expect("any list of bytes can be packed")
        } else {
            parameters.keys_digest.of(&view).to_vec()
        };
        let summary = Self::with(context, &view, spans, &besides_items)?;
        let mut items = 0;
        for span in &summary.spans {
            items += view.sum(span, &Counts::default())?.count;
        }
        Ok(Some(Self { items, rests_on_vain_round: vain_round.is_some(), ..summary }))
    }

    /// Of the items in these spans alone, and of the spans themselves. It does not count the items.
    pub fn of_spans(context: &ExchangeContext, view: &View, spans: Vec<Span>) -> Result<Self> {
        let besides_items = postcard::to_stdvec(&("group", &spans)).expect("any list of bytes can be packed");
        Self::with(context, view, spans, &besides_items)
    }

    fn with(context: &ExchangeContext, view: &View, spans: Vec<Span>, besides_items: &[u8]) -> Result<Self> {
        let parameters = context.parameters;
        let mut digest = Digest::default();
        for span in &spans {
            digest.add(&view.sum(span, &Digest::default())?);
        }
        let [leaders, followers] = [Side::Listener, Side::Dialer].map(|side| {
            let covered = [&[side as u8][..], besides_items].concat();
            digest.fingerprint(blake3::keyed_hash(&parameters.salt, &covered).as_bytes())
        });
        let (own, peers) =
            if parameters.side == Side::Listener { (leaders, followers) } else { (followers, leaders) };
        Ok(Self {
            spans,
            items: 0,
            own,
            peers,
            vouches: context.vouches_for(view),
            rests_on_vain_round: false,
        })
    }

    pub fn fingerprint(&self) -> [u8; 16] {
        self.own
    }

    pub fn memory_bytes(&self) -> usize {
        self.spans.iter().map(span_bytes).sum()
    }

    pub fn message(&self) -> Message {
        Message::Everything { fingerprint: self.own, vouches: self.vouches }
    }

    pub fn matches(&self, fingerprint: &[u8; 16]) -> bool {
        self.peers == *fingerprint
    }

    pub fn agree(self, peer_vouches: bool) -> impl Iterator<Item = Action> {
        self.spans.into_iter().map(move |span| Action::Agree { span, peer_vouches })
    }
}
