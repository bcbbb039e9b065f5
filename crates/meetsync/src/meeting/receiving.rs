//! Takes in the peer's bytes, and takes back what the workers have made of them. Messages then wait for
//! [`handling`](super::handling).

use std::time::Duration;

use super::limits::{MAX_WAITING_BYTES, MAX_WAITING_MESSAGES};
use super::message::Message;
use super::opening::admission;
use super::states::{Opening, State};
use super::{Failure, Host, Meeting, Result};

impl Meeting {
    pub fn receive(&mut self, host: &Host, bytes: &[u8]) {
        let (allowed, excess) =
            bytes.split_at(bytes.len().min(self.common.strangers_bytes.unwrap_or(usize::MAX)));
        self.common.strangers_bytes = self.common.strangers_bytes.map(|left| left - allowed.len());
        self.run_step(host, |meeting| {
            if !meeting.is_admitted() && !meeting.state.is_suspended() {
                meeting.common.timeouts.heard_stranger(host.now, allowed.len());
            }
            meeting.take_in(host, allowed)
        });
        if !excess.is_empty() && self.common.strangers_bytes.is_some() {
            // Handle what came within the limit first, so that the first final revocations still count.
            self.drain_received(host);
            self.run_step(host, |_| Err(Failure::Protocol("it says too much without being admitted")));
        } else if !excess.is_empty() {
            self.run_step(host, |meeting| meeting.take_in(host, excess));
        }
    }

    /// Handles what has been received, after the link has gone down.
    pub fn drain_received(&mut self, host: &Host) {
        self.hear_early(host, true);
        if self.state.is_closed()
            && self.is_taking_facts()
            && let Err(failure) = self.settle(host)
        {
            self.fail(&failure);
        }
        self.run_step(host, |meeting| {
            loop {
                while meeting.handle_next(host)? {
                    meeting.yield_turn(host, 0)?;
                }
                if !meeting.is_taking_facts() {
                    return Ok(());
                }
                meeting.settle(host)?;
                meeting.watch_peer(host)?;
            }
        });
        self.run_step(host, |meeting| meeting.hang_up_if_done(host));
        self.note_cut(host);
    }

    pub fn has_to_collect(&self, now: Duration) -> bool {
        let is_run_due = self.run_due_at().is_some_and(|due_at| due_at <= now);
        !self.state.is_closed() && (is_run_due || self.common.pipeline.has_results())
    }

    /// When to [collect](Self::collect) even if no worker has finished anything.
    pub fn run_due_at(&self) -> Option<Duration> {
        if let Some(exchange) = self.state.exchange() { exchange.run_due_at() } else { None }
    }

    /// Takes back what the workers have finished, and gives them the facts that have waited long enough for their run.
    pub fn collect(&mut self, host: &Host) {
        self.run_step(host, |meeting| {
            meeting.take_results(host, Vec::new()).and_then(|()| meeting.watch_peer(host))
        });
    }

    fn take_in(&mut self, host: &Host, bytes: &[u8]) -> Result<()> {
        // What came before a broken frame is authentic, and is kept.
        let mut messages = Vec::new();
        let read = self.common.channel.read(bytes, &mut messages);
        if self.state.is_listening() {
            return self.listen(host, messages).and(read);
        }
        self.state.announce(&mut self.common, host);
        for message in messages.extract_if(.., |message| matches!(message, Message::Announcement(_))) {
            if let Message::Announcement(announcement) = message {
                self.hear(host, announcement)?;
            }
        }
        self.hear_flight(host)?;
        if let State::Opening(opening @ Opening::Unreadable(_)) = &mut self.state {
            // A peer may announce nothing at all.
            let has_waited = self.common.channel.has_heard();
            let error = if has_waited { opening.take_error() } else { None };
            return error.map_or(read, |error| Err(error.into()));
        }
        self.watch_peer(host)?;
        if let (State::Opening(_), Some(peer)) = (&self.state, self.common.channel.peer()) {
            self.begin(host, peer)?;
        }
        if !messages.is_empty() {
            let in_hand = bytes.len() + messages.iter().map(Message::memory_bytes).sum::<usize>();
            self.yield_turn(host, in_hand).inspect_err(|_| self.common.waiting.extend(messages.drain(..)))?;
        }
        self.take_results(host, messages)?;
        self.watch_peer(host)?;
        self.limit_waiting()?;
        read
    }

    /// Fails if more messages wait than the peer may send ahead.
    fn limit_waiting(&mut self) -> Result<()> {
        if !self.state.is_exchanging() && !self.state.is_suspended() {
            admission::limit_waiting(
                &mut self.common.waiting,
                matches!(self.state, State::RevocationsOnly(_)),
            )?;
        }
        let unsent = match self.state.exchange() {
            Some(exchange) => exchange.unsent(),
            None => &[],
        };
        let room = self.common.waiting.iter().chain(unsent).map(Message::memory_bytes).sum::<usize>();
        if self.common.waiting.len().max(unsent.len()) > MAX_WAITING_MESSAGES || room > 2 * MAX_WAITING_BYTES
        {
            return Err(Failure::TOO_FAST);
        }
        Ok(())
    }

    /// Takes back the pipeline's results, and queues the `arrived` messages behind whatever is still in it.
    fn take_results(&mut self, host: &Host, arrived: Vec<Message>) -> Result<()> {
        self.commit_pushed_if_alone(host)?;
        self.take_pushed()?;
        let Some(exchange) = self.state.exchange_mut() else {
            self.common.waiting.extend(arrived);
            // Of facts that came behind the peer's refusal.
            let deliveries = self.common.pipeline.take_committed().into_iter().flat_map(|it| it.deliveries);
            self.common.taken_outside += deliveries.map(|delivery| delivery.new as u64).sum::<u64>();
            return self.common.pipeline.check();
        };
        self.common.waiting.extend(exchange.take_transfers(host, arrived)?);
        self.common.pipeline.check()
    }

    fn take_pushed(&mut self) -> Result<()> {
        let taken = self.common.pipeline.take_pushed();
        if taken.is_err() && !self.common.announcements.has_heard {
            // They are tried again with the whole announcement, which is kept if that fails too.
            self.common.announcements.early.forget();
            return Ok(());
        }
        for (key, delivery) in taken? {
            match self.state.running_or_suspended_exchange() {
                Some(exchange) => exchange.note_pushed(key, &delivery),
                None => self.common.taken_outside += delivery.new as u64,
            }
        }
        Ok(())
    }

    pub(super) fn commit_pushed_if_alone(&mut self, host: &Host) -> Result<()> {
        if self.common.pipeline.has_workers() {
            return Ok(());
        }
        self.common.pipeline.settle(host)?;
        self.take_pushed()
    }

    /// Whether facts have arrived whose results it has yet to take.
    pub(super) fn is_taking_facts(&self) -> bool {
        self.common.pipeline.pushed_bytes() > 0
            || self.state.exchange().is_some_and(|exchange| exchange.is_taking_facts())
    }

    /// Returns only once all that has arrived is committed. It is for an exchange that is about to end.
    pub(super) fn settle(&mut self, host: &Host) -> Result<()> {
        self.common.pipeline.settle(host)?;
        self.take_results(host, Vec::new())?;
        // Only a pipeline that has been given up leaves anything.
        if self.is_taking_facts() { Err(Failure::NO_MEMORY) } else { Ok(()) }
    }
}
