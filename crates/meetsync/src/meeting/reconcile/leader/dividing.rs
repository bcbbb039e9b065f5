//! Turns a span that differs too much into tasks for its parts.

use itertools::Itertools;

use super::{Leader, cut_off_around};
use crate::fair_queue::Schedulable;
use crate::meeting::Result;
use crate::meeting::codec::Bound;
use crate::meeting::limits::MAX_AGREED_UNASKED;
use crate::meeting::message::SpanId;
use crate::meeting::reconcile::estimator::Estimator;
use crate::meeting::reconcile::task::{SpanSize, Task};
use crate::meeting::reconcile::{self, Action, ExchangeContext};
use crate::store::View;
use crate::store::address::{self, Tier};
use crate::store::sums::Counts;

/// What differs crosses again for each part, and a full disk finds the same in every meeting. So only a span that differs
/// in so few items is divided there, and a meeting spends about 50 KB on the parts.
const MAX_DECLINED_IN_DIVIDED: usize = 32;
const MAX_PARTS_BESIDE_DECLINED: usize = 512;
/// With no more members than this, a span is cut around the slot of each.
const FEW_MEMBERS: usize = 8;

impl Leader {
    pub(super) fn on_parts(
        &mut self,
        context: &ExchangeContext,
        id: SpanId,
        bounds: &[Bound],
        theirs: &[Estimator],
        peer_vouches: bool,
    ) -> Result<()> {
        let mut task = self.asked(id)?.task.clone();
        self.open.remove(&id);
        let cuts = reconcile::resolve_cuts(&task.span, bounds)?;
        if task.level == 0 {
            self.peer.items = theirs.iter().map(Estimator::count).fold(self.peer.items, u64::saturating_add);
        }
        let (view, slice) = (context.view()?, self.lookahead.slice(context, task.tier()));
        // The follower lacks that revocation, and the parts would only be widened to this span again, for ever.
        if cut_off_around(&view, &task)?.is_some_and(|span| span == task.span) {
            return Ok(());
        }
        let mut parts = Vec::new();
        for (span, theirs) in reconcile::parts(&task.span, &cuts).into_iter().zip(theirs) {
            let mine = view.sum(&span, &Counts::default())?;
            let difference = theirs.difference(&mine);
            // Where neither side takes any more, there is no use in finding out what differs.
            let around = address::subtree_around(&span);
            if let Some(full) = context.full.on_both_sides(&around).filter(|_| difference > 0) {
                self.actions.push(Action::LeaveOutFull(full));
            }
            let size = SpanSize {
                mine: mine.count,
                theirs: theirs.count(),
                difference,
                is_large: difference > slice,
            };
            parts.push((span, size));
        }
        // The follower finds it too large, but cannot divide it. Its limit is lower than this side's, so it would say
        // the same again.
        if let [(_, size)] = parts[..]
            && task.level > 0
            && size.difference > 0
            && !size.is_large
            && !task.size.is_large
            && self.split(&view, &task)?
        {
            return Ok(());
        }
        // The first estimate may have counted a subtree that has been cut off since.
        let difference = parts.iter().map(|(_, size)| size.difference).fold(0, u64::saturating_add);
        let is_backlog = difference > context.caps().own_teams_first_from;
        self.has_backlog |= is_backlog;
        self.note_backlog(context, &task, &parts)?;
        if task.level == 0 && (task.tier() <= Tier::Members || is_backlog) {
            self.own_teams.split_from(&task.span);
        }
        // With a partial device, the kept spans take the place of the third question.
        if task.level == 1 && context.is_limited() && task.tier() > Tier::Members && is_backlog {
            self.own_teams.split_from(&address::beyond_members());
        }
        // The parts' estimates are rough, and must not join the whole span together again. After a failure,
        // each part that differs stands alone, and the others are joined into quarters at most.
        let (is_suspect, half, quarter) = (task.must_divide(), parts.len() / 2, parts.len() / 4);
        let fits = |size: SpanSize, count| match is_suspect {
            true => size.difference == 0 && count <= quarter,
            false => size.difference <= slice && count <= half,
        };
        let asked = task.clone();
        task.level =
            task.level.saturating_add(1).max(if is_suspect { Task::FIRST_LEVEL_OF_PARTS } else { 0 });
        // Dividing leaves empty stretches around each subtree, and those need no digest.
        let (mut empty, tasks): (Vec<Task>, Vec<Task>) = task
            .divide(parts, slice, context.caps(), fits)
            .into_iter()
            .partition(|task| task.size.mine + task.size.theirs == 0);
        if task.level == 1 && tasks.iter().any(|part| part.stands_out && part.size.is_large) {
            self.lookahead.shorten();
        }
        // Further down, a busy team stands out in any backlog of history.
        let shows_floods = task.level == 1 || task.tier() <= Tier::Members;
        self.backlog.has_flood |= shows_floods && tasks.iter().any(|part| part.is_flood && part.stands_out);
        self.backlog.is_even |= asked.is_first_beyond_members() && !tasks.iter().any(|part| part.is_flood);
        // Nothing paces these messages, and the follower keeps only so many. So the others are asked about.
        empty.drain(MAX_AGREED_UNASKED.min(empty.len())..).for_each(|task| self.push(task));
        for task in empty {
            self.agree(context, task.span, [context.vouches_for(&view), peer_vouches])?;
        }
        self.push_parts(context, &asked, tasks);
        Ok(())
    }

    /// Divides a span whose items are nearly all on this side, without asking. The follower could not divide
    /// it, since it does not know those children.
    pub(super) fn divide_alone(&mut self, context: &ExchangeContext, task: &Task) -> Result<bool> {
        let (theirs, slice) = (task.size.theirs, self.lookahead.slice(context, task.tier()));
        if !task.is_divided_alone(context.caps()) {
            return Ok(false);
        }
        self.divided_alone += 1;
        let view = context.view()?;
        let cuts = reconcile::cuts(&view, &task.span)?;
        if cuts.is_empty() {
            // The sums here count items that the index cannot list, so no answer could narrow the span.
            return Ok(true);
        }
        let mut parts = Vec::new();
        for span in reconcile::parts(&task.span, &cuts) {
            let mine = view.sum(&span, &Counts::default())?.count;
            // The follower's items may lie anywhere, so each part is given its proportion of them.
            let difference = mine - mine.min(mine.saturating_mul(theirs) / task.size.mine);
            parts.push((span, SpanSize { mine, theirs, difference, is_large: difference > slice }));
        }
        self.push_parts(
            context,
            task,
            task.divide(parts, slice, context.caps(), |size, _| size.difference <= slice),
        );
        Ok(true)
    }

    /// Queues the parts into which this side's items divide a span, and says whether they do.
    pub(super) fn split(&mut self, view: &View, task: &Task) -> Result<bool> {
        let cuts = reconcile::cuts(view, &task.span)?;
        let parts = reconcile::parts(&task.span, &cuts).into_iter().filter(|_| !cuts.is_empty());
        parts.for_each(|span| self.push(task.anew(span)));
        Ok(!cuts.is_empty())
    }

    /// A full disk has left a difference in the span. A yes for an admin or a device rests only on the slots of its chain,
    /// so those beside the declined facts can still be agreed: the two devices' own teams, and others while they are few.
    pub(super) fn divide_beside_declined(
        &mut self,
        context: &ExchangeContext,
        task: &Task,
        differing: usize,
    ) -> Result<()> {
        if task.tier() > Tier::Members {
            return Ok(());
        }
        if differing > MAX_DECLINED_IN_DIVIDED || self.parts_beside_declined >= MAX_PARTS_BESIDE_DECLINED {
            self.own_teams.split_from(&task.tier().span());
            return Ok(());
        }
        // The slots that matter among the markers are empty, so the members show where to cut.
        let (view, tiers) = (context.view()?, i8::from(task.tier() == Tier::RevokedMembers));
        let members = address::shifted(&task.span, tiers);
        let cuts = match view.items_cheaply(&members, FEW_MEMBERS + 1)?.filter(|all| all.len() <= FEW_MEMBERS)
        {
            Some(few) => {
                let slots = few.iter().map(|item| address::slot_at(&item.address));
                let bounds = slots.flat_map(|slot| [slot.start, slot.end]).sorted().dedup();
                bounds.filter(|cut| members.start < *cut && *cut < members.end).collect()
            }
            None => reconcile::cuts(&view, &members)?,
        };
        for part in reconcile::parts(&members, &cuts).iter().filter(|_| !cuts.is_empty()) {
            self.parts_beside_declined += 1;
            self.push(Task {
                level: task.level.saturating_add(1),
                ..task.anew(address::shifted(part, -tiers))
            });
        }
        Ok(())
    }

    fn push_parts(&mut self, context: &ExchangeContext, whole: &Task, tasks: Vec<Task>) {
        self.floods.note_division(whole, &tasks);
        // Probe a sponsor with several large parts of markers, since those that matter may be in any of them. An honest
        // backlog has that many markers of subkeys in every region, so those count only under a single sponsor.
        let has_markers =
            |task: &Task| task.is_urgent() || (task.tier().holds_markers() && address::is_own(&task.span));
        // Where a sketch has failed, the estimates may have been made to look small.
        let may_be_heavy = |task: &Task| task.size.is_large || !task.is_small() || task.failures > 0;
        let heavy = tasks.iter().filter(|task| has_markers(task) && may_be_heavy(task));
        let busiest_subtree =
            heavy.map(|task| address::subtree_around(&task.span)).duplicates().collect_vec();
        self.actions
            .extend(busiest_subtree.iter().filter(|sponsor| !sponsor.is_empty()).cloned().map(Action::Probe));
        // One slice of markers can take a whole meeting, if it has only a small share of the link.
        let slow =
            tasks.iter().filter(|task| task.is_urgent() && task.size.difference > context.caps().probed_from);
        self.actions.extend(slow.map(|task| address::subtree_around(&task.span)).unique().map(Action::Probe));
        for mut task in tasks {
            task.is_probed |=
                address::is_own(&task.span) && busiest_subtree.contains(&address::subtree_around(&task.span));
            self.push(task);
        }
    }
}
