//! Decides when heads are compared, and makes history wait for them.

use itertools::Itertools;

use super::Leader;
use crate::meeting::heads::Heads;
use crate::meeting::limits::{BYTES_PER_ITEM, HISTORY_PART};
use crate::meeting::message::Step;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::reconcile::open::SpanState;
use crate::meeting::reconcile::task::{SpanSize, Task};
use crate::meeting::reconcile::{Action, ExchangeContext};
use crate::meeting::{Host, Result};
use crate::store::address::{self, Span, Tier};

/// With a partial device, heads wait for the members only for this part of the usual bytes. Other scopes' removals cross
/// in no other way, and a thief can keep the members differing for as long as a meeting lasts.
const LEAN_WAIT_PART: u64 = 16;

#[derive(Default)]
pub(super) struct Backlog {
    /// Some span differs by more than a short meeting can carry.
    is_large: bool,
    /// How many items of the last tier the first answers have shown to differ, and how many in the largest part.
    differing: u64,
    largest_part: u64,
    /// Some subtree differs far more than its neighbours.
    pub has_flood: bool,
    /// The first answer has divided the subkeys and rosters, and no part of those is taken for a flood.
    pub is_even: bool,
    has_asked_behind_begin: bool,
    /// How many items this link surely carries in a short meeting, and whether more subkeys and rosters differ.
    pub surely_carried: u64,
    may_be_cut: bool,
}

impl Leader {
    /// Takes the `parts` into which an answer has divided `task`. What lies below a revoked key is no backlog, since it
    /// will not cross.
    pub(super) fn note_backlog(
        &mut self,
        context: &ExchangeContext,
        task: &Task,
        parts: &[(Span, SpanSize)],
    ) -> Result<()> {
        let (view, mut live) = (context.view()?, Vec::new());
        for (span, size) in parts {
            if !size.is_large || view.first_revoked(&address::subtree_around(span))?.is_none() {
                live.push((span, size.difference));
            }
        }
        // The largest part of each tier may be a flood, and the search soon agrees on the others.
        let beside_largest = live
            .chunk_by(|a, b| Tier::of(&a.0.start) == Tier::of(&b.0.start))
            .flat_map(|tier| tier.iter().map(|(_, difference)| *difference).sorted().rev().skip(1));
        self.actions.extend(self.backlog.note_first(task, beside_largest.fold(0, u64::saturating_add)));
        self.backlog.note(context, task, live);
        Ok(())
    }

    /// Heads count only between witnesses.
    fn needs_heads(&self, host: &Host, heads: &Heads) -> bool {
        heads.may_begin()
            && (self.backlog.is_large || (self.backlog.may_be_cut && heads.are_wished()))
            && self.own_teams.has_peer_vouched
            && host.ledger.store().is_confirmed()
    }

    pub fn is_backlog_large(&self) -> bool {
        self.backlog.is_large
    }

    /// Whether the backlog is large even without its largest subtree, if that may be one thief's flood.
    pub fn is_backlog_spread(&self, host: &Host) -> bool {
        let Backlog { differing, largest_part, is_even, .. } = self.backlog;
        differing - if is_even { 0 } else { largest_part } > host.caps().heads_from
    }

    /// Whether it is time to compare heads. They count only along with the admins' slots. So the
    /// members go first, and so does the usual difference if the backlog looks like one subtree's flood.
    pub fn are_heads_due(
        &self,
        host: &Host,
        heads: &Heads,
        progress: &MeetingProgress,
        moved_bytes: u64,
    ) -> bool {
        if heads.are_owed() {
            let has_waited = moved_bytes >= host.caps().ahead_of_heads_bytes / LEAN_WAIT_PART;
            let is_next =
                has_waited || (progress.has_settled_members() && self.own_teams.is_settled(progress));
            return self.has_finished
                || progress.is_complete()
                || (is_next && !self.is_searching_for_revocations());
        }
        if !self.backlog.is_large {
            // Heads also answer for the own teams, which have been asked about first.
            return self.needs_heads(host, heads)
                && progress.has_settled_members()
                && !(progress.is_complete() || self.has_finished);
        }
        let (is_spread, has_waited) =
            (self.is_backlog_spread(host), moved_bytes >= host.caps().ahead_of_heads_bytes);
        let is_next = || is_spread && progress.has_settled_members() && self.own_teams.is_settled(progress);
        self.needs_heads(host, heads) && !self.is_searching_for_revocations() && (has_waited || is_next())
    }

    /// Asks once about a span that is always empty, right behind `Begin`. The follower's index comes ahead of the answer,
    /// unless it is of an earlier release and has none. So history can wait for one or the other.
    pub(super) fn ask_behind_begin(&mut self, context: &ExchangeContext) -> Result<()> {
        if context.heads.awaits_index()
            && (!self.backlog.has_flood || context.heads.are_sketched_by_wish())
            && self.has_place()
            && !std::mem::replace(&mut self.backlog.has_asked_behind_begin, true)
        {
            self.ask(
                context,
                Task { level: Task::FIRST_LEVEL_OF_PARTS, ..Task::new(empty_span(), Step::Rest) },
            )?;
        }
        Ok(())
    }

    /// Decides whether the difference that one sketch has found beyond the members waits for the heads. Each step of their
    /// comparison would wait behind a full window of it. News and the own teams cross meanwhile.
    pub(super) fn hold_back_found(&mut self, context: &ExchangeContext) {
        let (heads, crossed) = (context.heads, context.bytes_on_link());
        let is_found = self
            .open
            .values()
            .any(|open| open.task.is_first_beyond_members() && matches!(open.state, SpanState::Found(..)));
        let is_by_wish =
            if heads.have_begun() { heads.are_sketched_by_wish() } else { !self.backlog.is_large };
        self.holds_back_found =
            is_found && is_by_wish && (self.are_heads_next(context) || heads.have_priority(crossed));
        if self.holds_back_found {
            self.own_teams.split_from(&address::beyond_members());
        }
    }

    /// Whether heads are sure to move next, unless a message that is on its way shows otherwise.
    fn are_heads_next(&self, context: &ExchangeContext) -> bool {
        let (heads, crossed) = (context.heads, context.bytes_on_link());
        if heads.have_begun() {
            let is_behind_begin = !self.backlog.has_asked_behind_begin && heads.are_sketched_by_wish()
                || self.open.values().any(|open| open.task.span == empty_span());
            return heads.awaits_index() && is_behind_begin;
        }
        let may_wait = match self.backlog.is_large {
            // Otherwise heads wait for history, and the search would be down to one question at a time.
            true => !self.open.is_empty() && self.is_backlog_spread(context.host),
            false => {
                crossed < context.caps().ahead_of_heads_bytes / LEAN_WAIT_PART
                    && self.open.values().any(|open| open.task.tier() <= Tier::Members)
            }
        };
        if may_wait || (!self.open.is_empty() && heads.are_owed()) {
            self.needs_heads(context.host, heads)
        } else {
            self.are_heads_due(context.host, heads, context.progress, crossed)
        }
    }

    /// Whether further history waits, for heads or for the members that go before them. It never waits for a subtree that
    /// may be a flood, nor unless a message is sure to follow.
    pub(super) fn has_history_had_its_share(&mut self, context: &ExchangeContext) -> bool {
        let (heads, crossed) = (context.heads, context.bytes_on_link());
        let are_heads_next = self.are_heads_next(context);
        if self.do_members_hold_up_stream(context) {
            return true;
        }
        if self.backlog.has_flood || !(are_heads_next || heads.have_priority(crossed)) {
            self.history_beside_heads = None;
            return false;
        }
        let (asked, since) = *self.history_beside_heads.get_or_insert((0, crossed));
        // A slice is earned before it is asked for, since one is half of a meeting on a weak link.
        HISTORY_PART * (asked + context.caps().least_slice * BYTES_PER_ITEM) > crossed - since
    }
}

impl Backlog {
    /// Takes how many items differ in all of `task`, floods aside.
    pub(super) fn note_first(&mut self, task: &Task, differing: u64) -> Option<Action> {
        let may_be_cut = task.is_first_beyond_members() && differing > self.surely_carried;
        self.may_be_cut |= may_be_cut;
        may_be_cut.then_some(Action::ConsiderHeads)
    }

    /// Takes how many items differ in each of the `parts` of `task`.
    pub(super) fn note<'a>(
        &mut self,
        context: &ExchangeContext,
        task: &Task,
        parts: impl IntoIterator<Item = (&'a Span, u64)>,
    ) {
        // With a partial device, the kept spans together take the place of the third question.
        let (is_first, mut all) = (task.level <= u8::from(context.is_limited()), 0_u64);
        for (span, difference) in parts {
            all = all.saturating_add(difference);
            if is_first && Tier::of(&span.start) == Tier::Rest {
                self.differing = self.differing.saturating_add(difference);
                self.largest_part = self.largest_part.max(difference);
            }
        }
        self.is_large |= all.max(self.differing) > context.caps().heads_from;
    }
}

/// No address is so short.
fn empty_span() -> Span {
    let start = Tier::Rest.span().start;
    start.clone()..[&start[..], &[0]].concat()
}
