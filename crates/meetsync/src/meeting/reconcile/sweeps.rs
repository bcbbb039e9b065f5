//! Whether the leader, once its queue has run empty, goes over what was dropped or given up.

use super::Context;
use crate::meeting::limits::MAX_DISTURBED_SWEEPS;

#[derive(Default)]
pub struct Sweeps {
    last: Totals,
    disturbed: usize,
}

/// How the meeting stood when the queue ran empty.
#[derive(Clone, Copy, Default)]
struct Totals {
    changes: u64,
    thinnings: u64,
    facts_moved: u64,
    facts_held: u64,
}

impl Sweeps {
    /// It does if anything has changed since the last time.
    pub fn is_due(&mut self, context: &Context, facts_held: u64) -> bool {
        let now = Totals {
            changes: context.progress.changes,
            thinnings: context.progress.thinnings,
            facts_moved: context.inbox.facts + context.outbox.facts_taken(),
            facts_held,
        };
        let before = std::mem::replace(&mut self.last, now);
        let has_moved = now.facts_moved != before.facts_moved;
        // Agreeing again on what was thinned out is a change too, and could go on for ever.
        let is_circling = now.thinnings > before.thinnings && before.changes > 0;
        // But facts from elsewhere may have had a span divided, which the next sweep would agree on whole.
        let was_disturbed = is_circling
            && now.facts_held > before.facts_held
            && !has_moved
            && self.disturbed < MAX_DISTURBED_SWEEPS;
        self.disturbed += usize::from(was_disturbed);
        has_moved || (now.changes != before.changes && (!is_circling || was_disturbed))
    }
}
