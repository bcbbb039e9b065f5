//! The opening and the end of a comparison of all heads by a sketch.
//!
//! A partial device gets no other rosters of the scopes that it does not keep. So each of its meetings has this comparison,
//! and waits for it. Two whole devices have it only if one of them cannot answer about all teams yet.

use std::sync::Arc;

use super::common::Common;
use super::offering::{named_unlisted, own_unlisted};
use super::remainder::{Remainder, heads_of};
use super::wire::{LeanMessage, Names, Summary};
use crate::freshness::CoveredHeads;
use crate::meeting::parameters::Parameters;
use crate::meeting::reconcile::estimator::Estimator;
use crate::meeting::{Failure, Host, Result, Side};
use crate::store::address::{Spans, Tier};
use crate::trust::AllHeads;

#[derive(Default)]
pub enum Lean {
    /// Both sides are whole, and the leader has not opened it.
    #[default]
    Needless,
    /// The peer has said nothing of it, and one of an earlier release never will. A leader has sent these heads' summary.
    Unheard(Option<SameHeads>),
    /// Both had the same heads to begin with.
    Same(SameHeads),
    Comparing(Box<Comparing>),
}

pub struct SameHeads {
    /// Those for which the peer vouches.
    pub covered: CoveredHeads,
    pub remainder: Remainder,
    pub all: Arc<AllHeads>,
}

#[derive(Default)]
pub struct Comparing {
    /// From the estimate on, and until this side's index has been made.
    pub common: Option<Common>,
    /// The leader's, until the follower has listed its own heads.
    pub estimate: Option<Estimator>,
    pub unasked_pages: usize,
    pub is_unsound: bool,
    pub has_said_done: bool,
    pub has_heard_done: bool,
}

impl Lean {
    /// With what the leader says first.
    pub fn open(host: &Host, parameters: &Parameters) -> Result<(Self, Option<LeanMessage>)> {
        if parameters.side == Side::Dialer {
            return Ok((Self::Unheard(None), None));
        }
        let (summary, covered) = summary_at_hand(host, parameters)?.unzip();
        Ok((Self::Unheard(covered), Some(LeanMessage::Open(summary))))
    }

    /// Takes the peer's first message, and returns the reply.
    pub fn hear_first(
        &mut self,
        host: &Host,
        parameters: &Parameters,
        message: LeanMessage,
    ) -> Result<Option<LeanMessage>> {
        let comparing = || Self::Comparing(Box::default());
        let Self::Unheard(offered) = self else { return Err(Failure::OUT_OF_TURN) };
        let same = |it: SameHeads, vouches| {
            Self::Same(if vouches { it } else { SameHeads { covered: CoveredHeads::default(), ..it } })
        };
        let reply;
        (*self, reply) = match (message, parameters.side, offered.take()) {
            (LeanMessage::Open(theirs), Side::Dialer, _) => {
                match theirs.zip(summary_at_hand(host, parameters)?) {
                    Some((theirs, (own, covered))) if theirs.fingerprint == own.fingerprint => {
                        (same(covered, theirs.vouches), Some(LeanMessage::Same { vouches: own.vouches }))
                    }
                    _ => (comparing(), Some(LeanMessage::Differs)),
                }
            }
            (LeanMessage::Same { vouches }, Side::Listener, Some(covered)) => (same(covered, vouches), None),
            (LeanMessage::Differs, Side::Listener, _) => (comparing(), None),
            _ => return Err(Failure::OUT_OF_TURN),
        };
        Ok(reply)
    }

    pub fn is_comparing(&self) -> bool {
        matches!(self, Self::Comparing(_))
    }

    /// An index of up to so many pages is followed by their lists.
    pub fn unasked_pages(&self) -> usize {
        if let Self::Comparing(it) = self { it.unasked_pages } else { 0 }
    }

    /// Whether the meeting need not wait for it.
    pub fn is_over(&self) -> bool {
        !matches!(self, Self::Comparing(it) if !(it.has_said_done && it.has_heard_done))
    }
}

/// With what an equal one covers. `None` if a roster or an admin has come since the heads were last listed, since listing
/// them again would hold up the first questions.
fn summary_at_hand(host: &Host, parameters: &Parameters) -> Result<Option<(Summary, SameHeads)>> {
    let trust = host.ledger.trust()?;
    let Some(all) = trust.all_heads_at_hand().filter(|_| host.ledger.store().knows_where_behind()) else {
        return Ok(None);
    };
    let own = own_unlisted(host, Some(&all.list))?;
    let unlisted = named_unlisted(host, parameters, &own);
    // An equal summary would not tell whether the peer is only behind there too, or its list is cut.
    if !unlisted.iter().all(|subtree| own.holds(subtree)) {
        return Ok(None);
    }
    let fingerprint = Names::new(&parameters.salt).summary(&all.digest, &unlisted);
    let summary = Summary { fingerprint, vouches: parameters.vouches_for_all_heads(host, trust.view()) };
    let remainder = Remainder { open: Spans::default(), out_of_reach: heads_of(&unlisted) };
    let spans = Spans::from_iter([Tier::Rest.span()]);
    let covered = CoveredHeads::new(host.caps(), spans, Vec::new(), &unlisted, remainder.had());
    Ok(Some((summary, SameHeads { covered, remainder, all })))
}
