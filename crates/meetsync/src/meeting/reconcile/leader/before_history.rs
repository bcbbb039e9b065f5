//! Decides when heads are compared, and makes history wait for them.

use super::Leader;
use crate::meeting::heads::Heads;
use crate::meeting::limits::{BYTES_PER_ITEM, HISTORY_PART};
use crate::meeting::message::Step;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::reconcile::ExchangeContext;
use crate::meeting::reconcile::task::{SpanSize, Task};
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
    has_asked_behind_begin: bool,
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
        self.backlog.note(context, task, live);
        Ok(())
    }

    /// Heads count only between witnesses.
    fn needs_heads(&self, host: &Host, heads: &Heads) -> bool {
        heads.may_begin()
            && self.backlog.is_large
            && self.own_teams.has_peer_vouched
            && host.ledger.store().is_confirmed()
    }

    /// Whether the backlog is large even without its largest subtree. One thief's flood cannot bring that about.
    pub fn is_backlog_spread(&self, host: &Host) -> bool {
        self.backlog.differing - self.backlog.largest_part > host.caps().heads_from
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
        let (is_spread, has_waited) =
            (self.is_backlog_spread(host), moved_bytes >= host.caps().ahead_of_heads_bytes);
        let is_next = || is_spread && progress.has_settled_members() && self.own_teams.is_settled(progress);
        self.needs_heads(host, heads) && !self.is_searching_for_revocations() && (has_waited || is_next())
    }

    /// Asks once about a span that is always empty, right behind `Begin`. The follower's index comes ahead of the answer,
    /// unless it is of an earlier release and has none. So history can wait for one or the other.
    pub(super) fn ask_behind_begin(&mut self, context: &ExchangeContext) -> Result<()> {
        if context.heads.awaits_index()
            && !self.lookahead.is_lopsided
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

    /// Whether further history waits, for heads or for the members that go before them. It never waits for a subtree that
    /// may be a flood, nor unless a message is sure to follow.
    pub(super) fn has_history_had_its_share(&mut self, context: &ExchangeContext) -> bool {
        let (heads, crossed) = (context.heads, context.bytes_on_link());
        let are_heads_next = match heads.have_begun() {
            false if self.open.is_empty() => {
                self.are_heads_due(context.host, heads, context.progress, crossed)
            }
            false => self.needs_heads(context.host, heads),
            true => heads.awaits_index() && self.open.values().any(|open| open.task.span == empty_span()),
        };
        if self.do_members_hold_up_stream(context) {
            return true;
        }
        if self.lookahead.is_lopsided || !(are_heads_next || heads.have_priority(crossed)) {
            self.history_beside_heads = None;
            return false;
        }
        let (asked, since) = *self.history_beside_heads.get_or_insert((0, crossed));
        // A slice is earned before it is asked for, since one is half of a meeting on a weak link.
        HISTORY_PART * (asked + context.caps().least_slice * BYTES_PER_ITEM) > crossed - since
    }
}

impl Backlog {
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
