//! Gives and hears the accounts of revoked keys in full subtrees, and fetches those that this side has room for.

use super::Exchange;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::leftovers::left_behind::RevokedIn;
use crate::meeting::leftovers::mark_search;
use crate::meeting::leftovers::mark_search::MarkMessage;
use crate::meeting::message::{Message, Step};
use crate::meeting::{Failure, Host, Result};

impl Exchange {
    pub(super) fn owes_account(&self) -> bool {
        self.left_behind.untold(&self.full, self.progress.full()).is_some()
    }

    /// Whether either side may yet ask for revoked keys of an account.
    pub(super) fn is_fetching(&self) -> bool {
        !self.mark_search.is_done() || self.left_behind.awaits_peer()
    }

    /// It does not wait for the facts that are sent all the same, since the meeting may be cut before those have crossed.
    pub(super) fn account_for_left_behind(&mut self, host: &Host) -> Result<()> {
        while let Some(account) = self.left_behind.tell(host, &self.full, self.progress.full())? {
            // The peer may hang up on either of these, before it has read what follows.
            let may_end = |message: &Message| matches!(message, Message::Ack { .. } | Message::Finished);
            let place = self.outgoing.iter().position(may_end).unwrap_or(self.outgoing.len());
            if !account.is_empty() {
                self.outgoing.insert(place, Message::RevokedIn(account));
            }
            host.yield_turn()?;
        }
        Ok(())
    }

    pub(super) fn hear_account(&mut self, host: &Host, account: RevokedIn) -> Result<()> {
        if account.is_empty() {
            return Ok(());
        }
        let (keys, subtrees) = self.left_behind.hear(host, account)?;
        self.probes.want(keys);
        subtrees.iter().for_each(|subtree| self.mark_search.add(subtree));
        Ok(())
    }

    pub(super) fn hear_of_marks(&mut self, host: &Host, message: MarkMessage) -> Result<()> {
        match message {
            MarkMessage::Ask(_) if self.marks_asked.is_some() => return Err(Failure::OUT_OF_TURN),
            MarkMessage::Ask(span) => self.marks_asked = Some(span.resolve()?),
            MarkMessage::Listed(List(marks)) => {
                let lacked = self.mark_search.hear_list(&host.view()?, &marks)?;
                self.note_listed(host, &marks)?;
                if !lacked.is_empty() {
                    self.outgoing.push(Message::Marks(MarkMessage::Want(List(lacked))));
                }
            }
            MarkMessage::Parts(parts) => self.mark_search.hear_parts(&host.view()?, &parts.0)?,
            MarkMessage::Want(List(marks)) => {
                self.send_named(host, None, Step::Rest, mark_search::few(&marks)?, mark_search::enrollments)?
            }
            MarkMessage::Through(accounts) => self.left_behind.hear_through(accounts),
        }
        Ok(())
    }

    /// Takes this side's next step in either side's search of marks.
    pub(super) fn search_marks(&mut self, host: &Host) -> Result<()> {
        // The next list waits until the facts of the last have crossed, so the queue never overflows.
        if let Some(span) = self.marks_asked.take_if(|_| self.outbox.is_empty()) {
            let answer = mark_search::answer(&host.view()?, &span, &self.parameters.salt)?;
            if let MarkMessage::Listed(marks) = &answer {
                self.note_listed(host, &marks.0)?;
            }
            self.outgoing.push(Message::Marks(answer));
        }
        if !self.probes.is_done() {
            return Ok(());
        }
        // A thief decides how long the search is, so it comes after all that an answer elsewhere needs.
        if self.reconciler.has_stopped_asking() && self.orphans.has_had_round() {
            self.outgoing.extend(self.mark_search.next(self.left_behind.was_full()).map(Message::Marks));
        }
        if self.mark_search.is_done() {
            self.outgoing
                .extend(self.left_behind.say_through().map(MarkMessage::Through).map(Message::Marks));
        }
        Ok(())
    }

    /// One pass over the marks that both have keeps the meeting alive too, in each direction.
    fn note_listed(&mut self, host: &Host, marks: &[ShortId]) -> Result<()> {
        let most = 2 * host.view()?.len() * size_of::<ShortId>() as u64;
        self.listed_bytes += most.saturating_sub(self.listed_bytes).min(size_of_val(marks) as u64);
        Ok(())
    }
}
