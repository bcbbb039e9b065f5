//! Decides whether the leader, once its queue is empty, starts another **sweep** over the spans that were
//! dropped or given up.

use super::ExchangeContext;
use crate::meeting::limits::MAX_DISTURBED_SWEEPS;

#[derive(Default)]
pub struct Sweeps {
    last: SweepCounts,
    disturbed: usize,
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
    /// A sweep is due if anything has changed since the last one.
    pub fn is_due(&mut self, context: &ExchangeContext, facts_held: u64) -> bool {
        let now = SweepCounts {
            changes: context.progress.changes,
            thinnings: context.progress.thinnings,
            facts_moved: context.inbox.facts + context.outbox.facts_taken(),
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
