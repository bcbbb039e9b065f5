//! Lets a partial follower put off the questions about what only a leader of release 0.2.0 takes it to keep.
//!
//! For a large team, that release asks about the whole subtree of its sponsor. A true answer would bring all of it in each
//! meeting, only to be dropped. Such a leader never stops asking, so the follower hangs up once all that it keeps is agreed.

use itertools::Itertools;

use super::ExchangeContext;
use super::estimator::Estimator;
use crate::fact::Role;
use crate::meeting::Result;
use crate::meeting::codec::List;
use crate::meeting::keeps::is_kept_more_widely_by_earlier_rule;
use crate::meeting::limits::{MAX_LISTED, MAX_PARTS};
use crate::meeting::message::{Ask, Message};
use crate::store::View;
use crate::store::address::{self, Address, Span, Tier};
use crate::store::sums::Counts;

/// This many questions are put off, and as many more as the meeting makes steps. A meeting that cannot finish then goes
/// on in the usual way.
const FIRST_PUT_OFF: u64 = 256;

#[derive(Default)]
pub struct PuttingOff {
    count: u64,
    do_members_differ: bool,
}

impl PuttingOff {
    /// The answer that puts off a question, if it is one of those.
    pub fn answer(&mut self, context: &ExchangeContext, ask: &Ask, span: &Span) -> Result<Option<Message>> {
        let is_one =
            ask.estimator.count() > 0 && context.progress.is_unkept(span) && self.may_go_on(context)?;
        self.count += u64::from(is_one);
        // The leader queues a span again if it is too large to move, and does not divide it if this side seems to have more.
        let (cuts, parts) = (List::default(), List(vec![Estimator::endless()]));
        Ok(is_one.then_some(Message::Parts { id: ask.id, cuts, parts, vouches: false }))
    }

    /// Whether to divide a partly kept span, and give its unkept parts an endless size at once. With their true size, the
    /// leader would join the small ones to kept parts and send them, and ask about empty stretches within the large ones.
    /// A leader of this release begins no question outside the spans that it takes to be kept.
    pub fn applies_to_parts(
        &mut self,
        context: &ExchangeContext,
        ask: &Ask,
        span: &Span,
        mine: &Counts,
    ) -> Result<bool> {
        // A new member's subtree would get that size too, and wait until no more can be put off.
        self.do_members_differ |=
            Tier::of(&span.start) == Tier::Members && ask.estimator.difference(mine) > 0;
        Ok(!self.do_members_differ
            && ask.estimator.count() > mine.count + MAX_LISTED
            && Tier::of(&span.start) == Tier::Rest
            && context.progress.is_unkept_at(&span.start)
            && self.may_go_on(context)?)
    }

    fn may_go_on(&self, context: &ExchangeContext) -> Result<bool> {
        let steps = context.progress.changes + context.inbox.facts + context.outbox.facts_taken();
        Ok(self.count < FIRST_PUT_OFF + steps
            && is_kept_more_widely_by_earlier_rule(context.host, context.parameters)?)
    }

    pub fn has_begun(&self) -> bool {
        self.count > 0
    }
}

/// Adds cuts around what both sides keep. What is kept must not share a part with what is put off.
pub fn around_kept(
    context: &ExchangeContext,
    view: &View,
    span: &Span,
    cuts: Vec<Address>,
) -> Result<Vec<Address>> {
    let room = MAX_PARTS.saturating_sub(cuts.len());
    if !context.progress.is_limited() || room == 0 {
        return Ok(cuts);
    }
    let (mut edges, mut before) = (Vec::new(), None);
    for kept in
        context.progress.kept_by_both().into_iter().filter(|kept| address::overlap(kept, span).is_some())
    {
        // One question does for a run of a large team's devices.
        if before.replace(kept.clone()).map_or(Ok(false), |before| are_neighbours(view, &before, &kept))? {
            edges.pop();
        } else {
            edges.push(kept.start);
        }
        edges.push(kept.end);
    }
    edges.retain(|cut| span.start < *cut && *cut < span.end);
    let step = edges.len().div_ceil(room).max(1);
    Ok(edges.into_iter().step_by(step).chain(cuts).sorted().dedup().collect())
}

/// Whether they lie in the subtrees of two members of one sponsor, who has enrolled no other between them.
fn are_neighbours(view: &View, first: &Span, second: &Span) -> Result<bool> {
    let tier = Tier::of(&first.start);
    let [a, b] = [first, second].map(address::subtree_around);
    let (Some((from, sponsor)), Some((to, other))) = (a.split_last(), b.split_last()) else {
        return Ok(false);
    };
    if sponsor != other || *first != tier.subtree(&a) || *second != tier.subtree(&b) {
        return Ok(false);
    }
    let mut between = 0;
    for role in [Role::Admin, Role::Device] {
        let [from, to] = [from, to].map(|key| Tier::Members.slot(&a.up_to(sponsor.len()), role, key));
        if from.end < to.start {
            between += view.sum(&(from.end..to.start), &Counts::default())?.count;
        }
    }
    Ok(between == 0)
}
