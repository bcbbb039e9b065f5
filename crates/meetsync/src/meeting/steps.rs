//! Runs the steps of a meeting: each within its timeout and its share of memory, and a failed one ends the meeting.

use super::message::Message;
use super::{Failure, Fault, Host, Meeting, Outcome, Result};
use crate::store::StoreError;

impl Meeting {
    /// Runs one step, unless the meeting has ended, and ends it if that fails.
    pub(super) fn run_step(&mut self, host: &Host, step: impl FnOnce(&mut Self) -> Result<()>) {
        if self.state.is_closed() {
            return;
        }
        let timed_out = self.time_left(host).is_zero();
        let result = if timed_out {
            Err(Failure::GaveUp(Fault::Link, "nothing moved for too long"))
        } else {
            step(self)
        };
        // What has crossed is kept.
        let settled = if result.is_err() && self.is_taking_facts() { self.settle(host) } else { Ok(()) };
        let is_unsettled = settled.is_err();
        if [&result, &settled].into_iter().any(is_disk_failure) {
            self.note_facts_lost_to_disk(host);
        }
        if let Some(exchange) = self.state.exchange_mut()
            && (is_unsettled || matches!(result, Err(Failure::Store(_))))
        {
            exchange.note_interruption();
        }
        if let Err(Failure::Store(StoreError::Io(_))) = &result {
            host.ledger.store().note_failed_meeting();
        }
        self.update_report(host);
        if let Err(failure) = result {
            self.note_cut(host);
            self.fail(&failure);
        }
    }

    /// Any fact that has arrived and is not stored may be a removal. So the device waits for the peer to come back.
    fn note_facts_lost_to_disk(&self, host: &Host) {
        if let Some(exchange) = self.state.exchange()
            && (exchange.is_taking_facts() || self.common.waiting.iter().any(Message::carries_facts))
        {
            host.ledger.note_holding_back(exchange.peer());
        }
    }

    /// Accounts for the meeting's memory and `in_hand` bytes more, and lets other meetings take a turn.
    pub(super) fn yield_turn(&self, host: &Host, in_hand: usize) -> Result<()> {
        if host.share.hold(self.subtree(), self.memory_bytes() + in_hand) {
            host.yield_turn()
        } else {
            Err(Failure::NO_MEMORY)
        }
    }

    /// Brings the report up to date with the exchange.
    pub(super) fn update_report(&mut self, host: &Host) {
        let Some(exchange) = self.state.exchange_mut() else { return };
        self.common.timeouts.moved(host.now, exchange.useful_bytes());
        exchange.report_to(host, &mut self.common.report, &mut self.common.findings);
        self.common.conclusions.update(host, exchange, &mut self.common.report, &mut self.common.findings);
    }

    pub(super) fn note_cut(&self, host: &Host) {
        if let Some(exchange) = self.state.exchange() {
            exchange.note_cut(host);
        }
    }

    pub(super) fn end(&mut self, host: &Host) {
        self.update_report(host);
        if self.common.report.outcome == Outcome::Cut {
            self.common.uncompared_digests = self.take_uncompared_digests();
        }
        self.state.close();
    }

    pub(super) fn fail(&mut self, failure: &Failure) {
        if self.common.channel.is_confirmed() {
            tracing::debug!(%failure, peer = ?self.common.channel.peer(), "a meeting failed");
        }
        let report = &mut self.common.report;
        // One that has run to its end has its reason already.
        let has_left_subtrees = !report.unsettled.is_empty() && report.reason.is_none();
        if report.outcome == Outcome::Cut || (report.outcome == Outcome::Partial && has_left_subtrees) {
            report.fault.get_or_insert(failure.fault());
        }
        report.reason.get_or_insert_with(|| failure.to_string());
        if let Some(exchange) = self.state.exchange_mut() {
            self.common.uncompared_digests = exchange.take_uncompared_digests();
            self.common.waiting.extend(exchange.take_held());
            if matches!(failure, Failure::Store(StoreError::Io(_)))
                && self.common.waiting.iter().any(Message::carries_facts)
            {
                self.common.pipeline.note_dropped_unread();
            }
        }
        self.common.outgoing.clear();
        self.state.close();
    }
}

fn is_disk_failure(result: &Result<()>) -> bool {
    matches!(result, Err(Failure::Store(StoreError::Io(_) | StoreError::Damaged(_))))
}
