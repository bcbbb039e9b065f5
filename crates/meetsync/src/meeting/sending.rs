//! Works out what to send next, whenever the link can take more.

use super::limits::ANSWERS_AT_ONCE_BYTES;
use super::message::Message;
use super::{Host, Meeting, Result, bounds};

impl Meeting {
    pub fn transmit(&mut self, host: &Host) -> Option<Vec<u8>> {
        self.note_transmitting();
        self.state.announce(&mut self.common, host);
        self.send_flight(host);
        if self.has_to_collect(host.now) {
            self.collect(host);
        }
        if self.state.uses_store() {
            self.run_step(host, |meeting| meeting.watch_peer(host).and_then(|()| meeting.prepare(host)));
        }
        self.run_step(host, |meeting| meeting.hang_up_if_done(host));
        self.common.outgoing.iter().for_each(|message| tracing::trace!(%message, "sending"));
        let fitted: Result<Vec<_>> = self.common.outgoing.drain(..).map(bounds::fit).collect();
        let bytes = fitted.and_then(|messages| self.common.channel.write(messages.into_iter().flatten()));
        let bytes = bytes.map_err(|failure| self.fail(&failure)).ok()?;
        self.common.report.bytes_sent += bytes.len() as u64;
        if bytes.is_empty() {
            // Only now, so that neither the echo nor the handshake waits for the commit.
            self.hear_early(host, false);
            self.compare_ahead(host);
        }
        (!bytes.is_empty()).then_some(bytes)
    }

    /// Works until there is something to send, or nothing left to do.
    fn prepare(&mut self, host: &Host) -> Result<()> {
        // Nothing goes ahead of these, unless a listener's first frame is still to be filled.
        if let Some(exchange) = self.state.exchange_mut().filter(|_| self.common.channel.is_live()) {
            self.common.outgoing.extend(exchange.first_digests(host)?);
        }
        if self.push_by_tally(host)? && !self.common.outgoing.is_empty() {
            return Ok(());
        }
        if self.common.pipeline.pushed_bytes() == 0
            || (self.common.announcements.unanswered.is_some()
                && self.common.announcements.are_in_force(host)?)
        {
            self.answer_announcement(host)?;
        }
        loop {
            let has_handled = self.handle_next(host)?;
            // Check at every step, since the fact that was just stored may be the peer's own revocation.
            self.watch_peer(host)?;
            // Answers are small and matter more than facts, so about a packet of them goes ahead of each
            // message of facts.
            let has_said_enough =
                self.common.outgoing.iter().map(Message::size).sum::<usize>() >= ANSWERS_AT_ONCE_BYTES;
            let is_idle = has_said_enough || !has_handled || self.common.waiting.is_empty();
            // Only the first questions go while pushed revocations are being committed.
            if let Some(exchange) = self.state.exchange_mut()
                && !(exchange.has_peer_joined() && self.common.pipeline.pushed_bytes() > 0)
            {
                let is_quiet = is_idle && self.common.outgoing.is_empty();
                self.common.outgoing.extend(exchange.poll(host, is_idle, is_quiet)?);
            }
            if is_idle || self.common.outgoing.iter().any(Message::carries_facts) {
                return Ok(());
            }
            self.yield_turn(host, 0)?;
        }
    }
}
