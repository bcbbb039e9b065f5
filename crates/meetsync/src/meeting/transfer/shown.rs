//! The facts that a meeting has shown: those held when its exchange began, and those that the peer has sent.
//!
//! If the peer knows the key of such an enrollment to be revoked, it says so before it agrees on its slot.
//! A pending fact that the meeting makes valid may come after that. It is shown once the peer has acknowledged it,
//! since a revocation in reply goes ahead of the acknowledgement. Both go unpacked, so neither can fail to be read.

use std::ops::Range;

use rangemap::RangeSet;

use crate::fact::FactId;
use crate::store::{Position, Result, View};

#[derive(Default)]
pub struct Shown {
    /// As parts of the log.
    pub parts: RangeSet<Position>,
    /// Other meetings' commits lie between this one's.
    most_parts: usize,
    /// Counts the enrollments that have been added.
    pub changes: u64,
    /// Facts that were pending, and have been sent to the peer.
    pub unacknowledged: Vec<Range<Position>>,
}

impl Shown {
    pub fn all_of(view: &View) -> Self {
        let parts = (view.end() > 0).then_some(0..view.end()).into_iter().collect();
        Self { parts, most_parts: view.caps().shown_parts, ..Self::default() }
    }

    /// Adds an enrollment that the peer has sent, if it is held.
    pub fn add_enrollment(&mut self, view: &View, id: &FactId) -> Result<()> {
        if let Some(record) = view.get(id)? {
            self.add(record.at..record.end(), true);
        }
        Ok(())
    }

    /// Adds the records of facts that the peer has sent. Any fact is added, so that the parts join up.
    pub fn add(&mut self, records: Range<Position>, has_enrollment: bool) {
        if !records.is_empty()
            && !self.parts.contains(&records.start)
            && (self.parts.len() < self.most_parts || self.parts.contains(&records.start.saturating_sub(1)))
        {
            self.parts.insert(records);
            self.changes += u64::from(has_enrollment);
        }
    }

    pub fn add_acknowledged(&mut self) {
        for part in std::mem::take(&mut self.unacknowledged) {
            if self.parts.len() < self.most_parts {
                self.parts.insert(part);
                self.changes += 1;
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        (self.parts.len() + self.unacknowledged.len()) * 4 * size_of::<Position>()
    }
}
