//! Lets a search that was cut go on in a later meeting with that peer.
//!
//! A search can take longer than any meeting that two devices have: a sketch may be too long for the link, and a jammed
//! one costs several round trips on each level of the tree. Begun anew each time, it would never get anywhere. What is
//! remembered only decides what is asked first, and never what is agreed.
//!
//! But a search moves far fewer facts than a sketch that works, and the cut may have come from one short meeting. So it
//! goes on only after a further meeting that began as usual has been cut as well, and takes turns with such meetings.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Leader;
use crate::fair_queue::FairQueue;
use crate::meeting::Host;
use crate::meeting::parameters::Parameters;
use crate::meeting::reconcile::ExchangeContext;
use crate::meeting::reconcile::open::{OpenSpan, SpanState};
use crate::meeting::reconcile::task::Task;
use crate::store::{Subtree, address, busiest_subtree};

/// A search of this age is the first to make room. Otherwise peers that never come back would keep their teams' places.
const OUTDATED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// The searches that were cut, each with its peer and its time, oldest first.
#[derive(Default)]
pub struct CutSearches(Mutex<VecDeque<(Subtree, Duration, CutSearch)>>);

#[derive(Clone)]
pub(super) struct CutSearch {
    tasks: Vec<Task>,
    /// How often the number of tasks has been halved, since their questions and answers filled a meeting.
    halvings: u32,
    /// Whether the next meeting goes on with it.
    is_due: bool,
}

impl CutSearches {
    fn take(&self, peer: &Subtree) -> Option<CutSearch> {
        let mut searches = self.0.lock();
        let place = searches.iter().position(|(other, ..)| other.last() == peer.last())?;
        searches.remove(place).map(|(.., search)| search)
    }

    /// The places are shared down the tree, so that a thief's many keys push out only each other.
    fn keep(&self, peer: &Subtree, now: Duration, search: CutSearch, most: usize) {
        let mut searches = self.0.lock();
        searches.retain(|(other, ..)| other.last() != peer.last());
        searches.push_back((peer.clone(), now, search));
        if searches.len() > most {
            let busiest = busiest_subtree(searches.iter().map(|(peer, ..)| peer));
            let may_go = |(peer, at, _): &(Subtree, Duration, _)| {
                now.saturating_sub(*at) >= OUTDATED_AFTER || busiest.holds(peer)
            };
            let oldest = searches.iter().position(may_go).unwrap_or(0);
            searches.remove(oldest);
        }
    }
}

impl Leader {
    /// Queues the tasks at which the last search with this peer was cut, and adapts the `first` questions to them.
    pub(super) fn resume(&mut self, context: &ExchangeContext, first: &mut [Task]) {
        let search = context.host.searches.take(&context.parameters.peer);
        let Some(CutSearch { tasks, halvings, is_due: true }) = search else {
            self.waiting = search;
            return;
        };
        self.halvings = halvings;
        for task in tasks {
            let Some(first) = first.iter_mut().find(|first| first.span.contains(&task.span.start)) else {
                continue;
            };
            // Its sketch would fail or fill the meeting again, and the other answers would wait behind it.
            first.failures = Task::FAILURES_TO_DIVIDE;
            if task.span == first.span {
                first.resumed_at = Some(first.level);
            } else {
                let level = task.level.max(Task::FIRST_LEVEL_OF_PARTS);
                self.push(Task { level, resumed_at: Some(level), ..task });
            }
        }
    }

    /// Remembers the tasks to go on with: those that follow from a failure, or all that differ if no fact `has_moved`.
    pub fn note_cut(&self, host: &Host, parameters: &Parameters, has_moved: bool) {
        let is_stuck = self.has_had_answer && !has_moved;
        let open = self.open.values().filter_map(|open| to_resume(open, is_stuck));
        let mut tasks = open.chain(self.queue.iter().cloned()).collect_vec();
        tasks.retain(|task| {
            task.must_divide() || (task.size.difference > 0 && (task.failures > 0 || !has_moved))
        });
        // One search goes on to its end before the next begins, or the tops of new ones would crowd it out.
        if tasks.iter().any(|task| task.resumed_at.is_some()) {
            tasks.retain(|task| task.resumed_at.is_some());
        }
        let lacked_time =
            |open: &OpenSpan| open.task.is_resumed() && !matches!(open.state, SpanState::NeedsCells(_));
        let halvings = match is_stuck && self.open.values().any(lacked_time) {
            true => host.caps().resumed_spans.ilog2().min(self.halvings + 1),
            false => self.halvings.saturating_sub(has_moved.into()),
        };
        let tasks =
            in_turn(tasks, &parameters.salt).take(host.caps().resumed_spans >> halvings).collect_vec();
        let search = match &self.waiting {
            Some(waiting) => CutSearch { is_due: !tasks.is_empty(), ..waiting.clone() },
            None => CutSearch { tasks, halvings, is_due: false },
        };
        if !parameters.peer.is_empty() && !search.tasks.is_empty() {
            host.searches.keep(&parameters.peer, host.now, search, host.caps().remembered_peers);
        }
    }
}

/// Subtrees take turns, so that a thief's tasks do not take all the places.
fn in_turn(tasks: Vec<Task>, salt: &[u8; 32]) -> impl Iterator<Item = Task> {
    let mut queue = FairQueue::new(salt);
    tasks.into_iter().for_each(|task| queue.push(task.step, &address::subtree_around(&task.span), task));
    let next = move || queue.pop(|_| true).inspect(|(flow, _)| queue.charge(flow, 1));
    std::iter::from_fn(next).map(|(_, task)| task)
}

/// The task with which to go on from an open span. It is one step further if the span has had a whole meeting, so that
/// every search ends.
fn to_resume(open: &OpenSpan, is_stuck: bool) -> Option<Task> {
    let task = &open.task;
    let has_had_meeting = task.level == 0 || task.is_resumed();
    let is_found = matches!(open.state, SpanState::Found(..) | SpanState::Moving(_));
    if has_had_meeting && is_found && (task.must_divide() || !is_stuck) {
        None
    } else if matches!(open.state, SpanState::NeedsCells(_)) || (has_had_meeting && is_stuck) {
        Some(Task { failures: Task::FAILURES_TO_DIVIDE, ..task.clone() })
    } else {
        Some(task.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Caps;
    use crate::fact::Key;

    fn peer(team: u8, device: u8) -> Subtree {
        [[0, 0], [team, 0], [team, device]]
            .map(|bytes| Key(crate::fact::FactId::of(&bytes).0))
            .into_iter()
            .collect()
    }

    fn keep(searches: &CutSearches, peer: Subtree, now: Duration) {
        searches.keep(
            &peer,
            now,
            CutSearch { tasks: Vec::new(), halvings: 0, is_due: false },
            Caps::default().remembered_peers,
        );
    }

    #[test]
    fn a_thiefs_many_keys_push_out_no_other_teams_search() {
        let searches = CutSearches::default();
        keep(&searches, peer(1, 1), Duration::ZERO);
        (1..=200).for_each(|puppet| keep(&searches, peer(2, puppet), Duration::ZERO));
        assert_eq!(searches.0.lock().len(), Caps::default().remembered_peers);
        assert!(searches.take(&peer(1, 1)).is_some());
    }

    #[test]
    fn peers_that_never_come_back_leave_their_places_to_one_team() {
        let searches = CutSearches::default();
        (2..100).for_each(|team| keep(&searches, peer(team, 1), Duration::ZERO));
        (1..=20).for_each(|device| keep(&searches, peer(1, device), OUTDATED_AFTER));
        assert!((1..=20).all(|device| searches.take(&peer(1, device)).is_some()));
    }
}
