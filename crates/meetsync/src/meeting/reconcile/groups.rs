//! Compares **groups** of kept spans by one fingerprint each.
//!
//! Each key that was enrolled from above a kept scope has spans of its own, with other scopes' items between them. One
//! question about each would make a meeting grow with those keys. So only the groups that differ are asked about further.
//!
//! A fingerprint covers the list of a group's spans too, and only those are agreed. What either side comes to keep
//! between them later in the meeting stays open.

use serde::{Deserialize, Serialize};

use super::summary::Summary;
use super::{Action, ExchangeContext};
use crate::meeting::codec::{Bound, List, WireSpan};
use crate::meeting::limits::MAX_CUTS;
use crate::meeting::message::{Message, SpanId};
use crate::meeting::{Failure, Result};
use crate::store::address::Span;

pub const NUMBER: u8 = 91;
/// A follower sums each kept span about this often at most. An honest leader needs it once for each level of groups.
const MOST_PASSES: usize = 8;
/// Below this part of `Caps::compared_groups`, the questions themselves cost less than a further round trip.
const ASKED_PART: usize = 4;
const MALFORMED: Failure = Failure::Protocol("its groups do not make up the span");

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupsMessage {
    /// From the follower, once: the two keep many spans, and it answers `Compare`.
    Able,
    /// The cuts divide the span into groups, each with the leader's fingerprint.
    Compare { id: SpanId, span: WireSpan, cuts: List<Bound>, fingerprints: List<[u8; 16]>, vouches: bool },
    /// The follower's own fingerprint for each group that is the same there. It has agreed on those.
    Same { id: SpanId, fingerprints: List<Option<[u8; 16]>>, vouches: bool },
}

impl GroupsMessage {
    /// How many of its parts take an allocation each.
    pub fn pieces(&self) -> usize {
        if let Self::Compare { cuts, .. } = self { cuts.0.len() } else { 0 }
    }
}

/// The leader's groups, until the follower has answered.
pub struct Groups(Vec<(Span, Summary)>);

impl Groups {
    /// With the question, if `span` falls into so many `pieces` that it pays.
    pub fn of(
        context: &ExchangeContext,
        id: SpanId,
        span: &Span,
        pieces: &[Span],
    ) -> Result<Option<(Self, Message)>> {
        let most = context.caps().compared_groups.clamp(2, MAX_CUTS);
        if pieces.len() <= most.div_ceil(ASKED_PART) {
            return Ok(None);
        }
        let starts = pieces.iter().step_by(pieces.len().div_ceil(most)).map(|piece| piece.start.clone());
        let (cuts, view, mut groups) = (Vec::from_iter(starts.skip(1)), context.view()?, Vec::new());
        for group in super::parts(span, &cuts) {
            let summary = Summary::of_spans(context, &view, context.progress.outside_full(&group))?;
            groups.push((group, summary));
        }
        let question = GroupsMessage::Compare {
            id,
            span: WireSpan::of(span),
            cuts: groups
                .iter()
                .zip(&cuts)
                .map(|((before, _), cut)| Bound::after(&before.start, cut))
                .collect(),
            fingerprints: groups.iter().map(|(_, summary)| summary.fingerprint()).collect(),
            vouches: context.vouches_for(&view),
        };
        Ok(Some((Self(groups), Message::Groups(question))))
    }

    /// Returns the agreements, and the groups that differ.
    pub fn hear(self, theirs: &[Option<[u8; 16]>], peer_vouches: bool) -> Result<(Vec<Action>, Vec<Span>)> {
        if theirs.len() != self.0.len() {
            return Err(MALFORMED);
        }
        let (mut agreed, mut differing) = (Vec::new(), Vec::new());
        for ((group, summary), theirs) in self.0.into_iter().zip(theirs) {
            if theirs.is_some_and(|theirs| summary.matches(&theirs)) {
                agreed.extend(summary.agree(peer_vouches));
            } else {
                differing.push(group);
            }
        }
        Ok((agreed, differing))
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|(_, summary)| summary.memory_bytes()).sum()
    }
}

/// The follower's side.
#[derive(Default)]
pub struct Answering {
    is_announced: bool,
    summed_spans: usize,
}

impl Answering {
    /// What goes ahead of an answer.
    pub fn announce(&mut self, context: &ExchangeContext) -> Option<Message> {
        let is_due = context.progress.unkept_spans() > context.caps().compared_groups;
        (is_due && !std::mem::replace(&mut self.is_announced, true))
            .then_some(Message::Groups(GroupsMessage::Able))
    }

    pub fn answer(&mut self, context: &ExchangeContext, question: GroupsMessage) -> Result<Vec<Action>> {
        let (GroupsMessage::Compare { id, span, cuts, fingerprints, vouches }, true) =
            (question, self.is_announced)
        else {
            return Err(Failure::OUT_OF_TURN);
        };
        let (span, view) = (span.resolve()?, context.view()?);
        let (mut actions, mut own) = (Vec::new(), Vec::new());
        for (group, theirs) in
            super::parts(&span, &super::resolve_cuts(&span, &cuts.0)?).iter().zip(fingerprints.0)
        {
            let mut same = None;
            if self.summed_spans < MOST_PASSES * context.progress.unkept_spans() {
                let spans = context.progress.outside_full(group);
                self.summed_spans += spans.len();
                same = Some(Summary::of_spans(context, &view, spans)?).filter(|it| it.matches(&theirs));
            }
            own.push(same.as_ref().map(Summary::fingerprint));
            actions.extend(same.into_iter().flat_map(|summary| summary.agree(vouches)));
        }
        let answer = GroupsMessage::Same { id, fingerprints: List(own), vouches: context.vouches_for(&view) };
        Ok(actions.into_iter().chain([Action::Say(Message::Groups(answer))]).collect())
    }
}
