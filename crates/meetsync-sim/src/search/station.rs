//! One end of the radio: a device that neither hears nor sends anything new while it computes.

use std::time::Duration;

use super::device::LinkEnd;
use super::processor::{Effort, Processor};

pub struct Station {
    end: LinkEnd,
    processor: Processor,
    /// When the last call returns. What it stored or gave counts only from then.
    busy_until: Duration,
    /// What has arrived since the device last looked. It gets all of that in one call, as it would from an app.
    pub received: Vec<u8>,
    /// The last call took bytes in, so the next asks for an answer even if more have arrived.
    owes_answer: bool,
    /// What the last call gave, until it has returned.
    unfinished: Vec<u8>,
}

impl Station {
    pub fn new(end: LinkEnd, processor: Processor) -> Self {
        Self {
            end,
            processor,
            busy_until: Duration::ZERO,
            received: Vec::new(),
            owes_answer: false,
            unfinished: Vec::new(),
        }
    }

    /// Makes all the calls that begin at `now`, and returns what the radio may send from then on. It asks for bytes
    /// only while those and the ones already `queued` are at most `buffer_bytes`.
    pub fn work(&mut self, now: Duration, queued: usize, buffer_bytes: usize) -> Vec<u8> {
        let mut output = Vec::new();
        while self.busy_until <= now {
            output.append(&mut self.unfinished);
            let has_room = queued + output.len() <= buffer_bytes;
            let answers_first = std::mem::take(&mut self.owes_answer) && has_room;
            if !self.received.is_empty() && !answers_first {
                let effort = self.end.receive(&std::mem::take(&mut self.received));
                self.owes_answer = true;
                self.spend(now, effort);
            } else if has_room {
                let (bytes, effort) = self.end.transmit();
                self.spend(now, effort);
                let Some(bytes) = bytes else { break };
                self.unfinished = bytes;
            } else {
                break;
            }
        }
        output
    }

    /// When it must work again, even if nothing happens on the link.
    pub fn due_at(&self) -> Option<Duration> {
        let has_work = self.owes_answer || !self.received.is_empty() || !self.unfinished.is_empty();
        has_work.then_some(self.busy_until)
    }

    /// From when on all that the device now holds and answers is true of it.
    pub fn settled_at(&self, now: Duration) -> Duration {
        now.max(self.busy_until)
    }

    pub fn is_over(&self) -> bool {
        self.due_at().is_none() && self.end.is_over()
    }

    /// Returns when the device has wound up. Bytes that it had no time to look at are lost.
    pub fn hang_up(self, now: Duration) -> Duration {
        self.settled_at(now) + self.processor.time_for(self.end.hang_up())
    }

    fn spend(&mut self, now: Duration, effort: Effort) {
        self.busy_until = now + self.processor.time_for(effort);
    }
}
