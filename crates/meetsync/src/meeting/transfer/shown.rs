//! The facts that a meeting has shown: those held when its exchange began, and those that the peer has sent.
//!
//! If the peer knows the key of such an enrollment to be revoked, it says so before it agrees on its slot.
//! A pending fact that the meeting makes valid may come after that. It is shown once the peer has acknowledged it,
//! since a revocation in reply goes ahead of the acknowledgement. Both go unpacked, so neither can fail to be read.

use std::ops::Range;

use rangemap::RangeSet;

use crate::fact::Fact;
use crate::store::{Position, Result, View};

/// Other meetings' commits lie between this one's. Leaving a fact out only makes its key wait for the next meeting.
const MAX_PARTS: usize = 1024;

#[derive(Default)]
pub struct Shown {
    /// As parts of the log.
    pub parts: RangeSet<Position>,
    /// Counts the enrollments that have been added.
    pub changes: u64,
    /// Facts that were pending, and have been sent to the peer.
    pub unacknowledged: Vec<Range<Position>>,
}

impl Shown {
    pub fn up_to(log_end: Position) -> Self {
        Self { parts: (log_end > 0).then_some(0..log_end).into_iter().collect(), ..Self::default() }
    }

    /// Adds a fact that the peer has sent, if it is held. Any fact is added, so that the parts join up.
    pub fn add(&mut self, view: &View, fact: &Fact) -> Result<()> {
        if let Some(record) = view.get(&fact.id())?
            && !self.parts.contains(&record.at)
            && (self.parts.len() < MAX_PARTS || self.parts.contains(&record.at.saturating_sub(1)))
        {
            self.parts.insert(record.at..record.end());
            self.changes += u64::from(fact.as_enrollment().is_some());
        }
        Ok(())
    }

    pub fn add_acknowledged(&mut self) {
        for part in std::mem::take(&mut self.unacknowledged) {
            if self.parts.len() < MAX_PARTS {
                self.parts.insert(part);
                self.changes += 1;
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        (self.parts.len() + self.unacknowledged.len()) * 4 * size_of::<Position>()
    }
}
