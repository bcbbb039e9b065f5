//! Keeps floods from holding up the search for other subtrees.
//!
//! The fair queue shares the link among the subtrees that the search has found. But all the children of a sponsor that are
//! not told apart yet wait in one line, and have one share between them. So a flood's slices **yield** to those lines, on
//! their own chain. A thief can put next to nothing there, and so gains nothing if honest work is taken for a flood.
//!
//! Nothing is left out, and a flood has all of a link that nothing else needs. `journal/decisions/floods-yield.md` has the
//! figures.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::fair_queue::{FairQueue, Schedulable};
use crate::meeting::limits::{BYTES_PER_ITEM, FLOOD_PART};
use crate::meeting::message::{SpanId, Step};
use crate::meeting::reconcile::ExchangeContext;
use crate::meeting::reconcile::open::OpenSpan;
use crate::meeting::reconcile::task::Task;
use crate::store::Subtree;
use crate::store::address::{self, is_own, subtree_around};

#[derive(Default)]
pub(super) struct Floods {
    /// The bytes that have been asked for in all, and those of floods.
    asked: u64,
    asked_of_floods: u64,
    /// A part of the first answers looked like its neighbours, and was mostly a flood.
    was_hidden: bool,
}

impl Floods {
    pub fn note_asked(&mut self, is_flood: bool, bytes: u64) {
        self.asked += bytes;
        self.asked_of_floods += if is_flood { bytes } else { 0 };
    }

    /// The sponsors whose children's lines have a task that `may_start`, or one that is being divided. The steps that follow
    /// a division would wait behind a flood's facts. There are none once floods have earned their next slice.
    pub fn lines_that_go_first(
        &self,
        context: &ExchangeContext,
        queue: &FairQueue<Task>,
        open: &BTreeMap<SpanId, OpenSpan>,
        may_start: impl Fn(&Task) -> bool,
    ) -> Vec<Subtree> {
        let next_slice = context.caps().least_slice * BYTES_PER_ITEM;
        if FLOOD_PART * (self.asked_of_floods + next_slice) <= self.asked
            || !queue.iter().any(|task| task.is_flood)
        {
            return Vec::new();
        }
        let divided = open.values().filter(|open| open.is_unanswered() && open.task.size.is_large);
        let tasks = queue.iter().filter(|task| may_start(task)).chain(divided.map(|open| &open.task));
        tasks.filter(|task| !is_own(&task.span)).map(|task| subtree_around(&task.span)).unique().collect()
    }

    /// Takes the `parts` into which a `task` has been divided.
    pub fn note_division(&mut self, task: &Task, parts: &[Task]) {
        let difference = |is_flood| {
            let parts = parts.iter().filter(|part| part.is_flood == is_flood);
            parts.map(|part| part.size.difference).fold(0, u64::saturating_add)
        };
        self.was_hidden |= task.level == 1 && !task.is_flood && difference(true) > difference(false);
    }

    /// Whether `task` may be such a part too. It is then divided at once, since little of it may be honest.
    pub fn may_be_hidden_in(&self, task: &Task) -> bool {
        self.was_hidden && task.level == 1 && task.size.is_large && !task.is_flood && !is_own(&task.span)
    }
}

/// Whether `task` waits for one of those `lines`. The shallowest task that may start never waits for one that is queued.
pub(super) fn yields(context: &ExchangeContext, task: &Task, lines: &[Subtree]) -> bool {
    // A division may show honest work, and a part that seems not to differ takes no airtime.
    let is_slice = task.size.difference > 0 && !(task.size.is_large && task.is_small());
    if lines.is_empty() || !(task.is_flood && is_slice && task.step == Step::Rest) {
        return false;
    }
    // Made-up keys come with their enrollments. Where those are agreed, the peer may trust every key that is revoked.
    if task.is_urgent() && context.progress.covers(&address::shifted(&task.span, 1)) {
        return false;
    }
    let around = subtree_around(&task.span);
    lines.iter().any(|sponsor| sponsor.holds(&around) && (*sponsor != around || is_own(&task.span)))
}
