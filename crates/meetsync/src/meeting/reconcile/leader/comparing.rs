//! The leader's part in comparing groups of kept spans (`reconcile/groups.rs`).

use super::Leader;
use crate::meeting::reconcile::ExchangeContext;
use crate::meeting::reconcile::groups::{Groups, GroupsMessage};
use crate::meeting::reconcile::open::{OpenSpan, SpanState};
use crate::meeting::reconcile::task::Task;
use crate::meeting::{Failure, Result};
use crate::store::address::Span;

impl Leader {
    /// Goes on with a task that falls into these `pieces`. Returns the bytes that this is expected to take.
    pub(super) fn take_pieces(
        &mut self,
        context: &ExchangeContext,
        task: &Task,
        pieces: Vec<Span>,
    ) -> Result<u64> {
        let id = self.free_id();
        let groups = self.may_compare_groups.then(|| Groups::of(context, id, &task.span, &pieces));
        let Some((groups, question)) = groups.transpose()?.flatten() else {
            pieces.into_iter().for_each(|span| self.push(task.anew(span)));
            return Ok(0);
        };
        let (mut open, bytes) = (OpenSpan::new(task.anew(task.span.clone())), question.size() as u64);
        open.state = SpanState::Compared(groups);
        self.open.insert(id, open);
        self.say(question);
        Ok(bytes)
    }

    pub(super) fn on_groups(&mut self, message: GroupsMessage) -> Result<()> {
        match message {
            GroupsMessage::Able if !self.may_compare_groups => self.may_compare_groups = true,
            GroupsMessage::Same { id, fingerprints, vouches } => {
                let Some(OpenSpan { task, state: SpanState::Compared(groups), .. }) = self.open.remove(&id)
                else {
                    return Err(Failure::OUT_OF_TURN);
                };
                let (agreed, differing) = groups.hear(&fingerprints.0, vouches)?;
                self.actions.extend(agreed);
                differing.into_iter().for_each(|span| self.push(task.anew(span)));
            }
            _ => return Err(Failure::OUT_OF_TURN),
        }
        Ok(())
    }
}
