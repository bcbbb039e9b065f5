//! Decides whether the leader, once its queue is empty, starts another **sweep** over the spans that were
//! dropped or given up.

use super::ExchangeContext;
use super::task::Task;
use crate::meeting::limits::MAX_DISTURBED_SWEEPS;
use crate::meeting::message::Step;

#[derive(Default)]
pub struct Sweeps {
    last: SweepCounts,
    disturbed: usize,
    /// Of the tasks that this sweep has had no place for, the first by address.
    first_dropped: Option<Task>,
}

/// How the meeting stood when the queue ran empty.
#[derive(Clone, Copy, Default)]
struct SweepCounts {
    changes: u64,
    thinnings: u64,
    facts_moved: u64,
    facts_held: u64,
}

impl Sweeps {
    pub fn note_dropped(&mut self, task: Task) {
        if self.first_dropped.as_ref().is_none_or(|first| task.span.start < first.span.start) {
            self.first_dropped = Some(task);
        }
    }

    /// What to queue next, if anything.
    ///
    /// After a sweep that has moved no fact, another would drop the same tasks. So that one first goes on from its
    /// first dropped task, one task at a time and in order of address, which reaches every span and ends.
    pub fn next(&mut self, context: &ExchangeContext, facts_held: u64) -> Vec<Task> {
        let whole = |span| Task { level: 1, ..Task::new(span, Step::Rest) };
        let mut open = context.progress.open_spans().into_iter();
        match self.first_dropped.take().filter(|_| facts_moved(context) == self.last.facts_moved) {
            Some(task) => {
                let end = &task.span.end;
                let behind = open.find(|span| span.end > *end);
                self.first_dropped = behind.map(|span| whole(span.start.max(end.clone())..span.end));
                vec![task]
            }
            None if self.is_due(context, facts_held) => open.map(whole).collect(),
            None => Vec::new(),
        }
    }

    /// A sweep is due if anything has changed since the last one.
    fn is_due(&mut self, context: &ExchangeContext, facts_held: u64) -> bool {
        let now = SweepCounts {
            changes: context.progress.changes,
            thinnings: context.progress.thinnings,
            facts_moved: facts_moved(context),
            facts_held,
        };
        let before = std::mem::replace(&mut self.last, now);
        let has_moved = now.facts_moved != before.facts_moved;
        // Agreeing again on spans that were dropped by the cap is a change too, and could go on for ever.
        let is_circling = now.thinnings > before.thinnings && before.changes > 0;
        // But facts from other meetings may have caused a span to be divided, and the next sweep would agree
        // on it whole.
        let was_disturbed = is_circling
            && now.facts_held > before.facts_held
            && !has_moved
            && self.disturbed < MAX_DISTURBED_SWEEPS;
        self.disturbed += usize::from(was_disturbed);
        has_moved || (now.changes != before.changes && (!is_circling || was_disturbed))
    }
}

fn facts_moved(context: &ExchangeContext) -> u64 {
    context.inbox.facts + context.outbox.facts_taken()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::meeting::fixture::Fixture;

    /// Whether each sweep is due, if before it the changes, thinnings, facts moved and facts held grew by so much.
    fn due_after<const N: usize>(steps: [[u64; 4]; N]) -> [bool; N] {
        let (mut fixture, mut sweeps, mut facts_held) = (Fixture::new(), Sweeps::default(), 0);
        steps.map(|[changes, thinnings, moved, held]| {
            fixture.progress.changes += changes;
            fixture.progress.thinnings += thinnings;
            fixture.inbox.facts += moved;
            facts_held += held;
            fixture.with_context(|context| sweeps.is_due(context, facts_held))
        })
    }

    #[test]
    fn a_sweep_is_due_after_a_change_or_a_fact_and_not_otherwise() {
        assert_eq!(due_after([[1, 0, 0, 0], [0; 4], [0, 0, 1, 1], [1, 0, 0, 0]]), [true, false, true, true]);
        assert_eq!(due_after([[0, 0, 0, 1]]), [false]);
    }

    #[test]
    fn agreeing_again_on_what_was_thinned_out_earns_one_sweep() {
        assert_eq!(due_after([[1, 1, 0, 0]; 2]), [true, false]);
    }

    #[test]
    fn facts_from_elsewhere_earn_two_more_and_the_peers_own_do_not_use_those_up() {
        let (elsewhere, from_peer) = ([1, 1, 0, 1], [1, 1, 1, 1]);
        let steps = [elsewhere, from_peer, from_peer, elsewhere, elsewhere, elsewhere];
        assert_eq!(due_after(steps), [true, true, true, true, true, false]);
    }
}
