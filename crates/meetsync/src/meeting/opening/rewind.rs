//! Goes back through a device's latest revocations of members, to work out which markers it had before them. A peer
//! that lacks just those revocations has those markers now.
//!
//! Each revocation added a marker. But that of an admin also cut off all the markers below it, so the counts of two
//! devices do not by themselves show how many revocations lie between them.

use std::collections::HashSet;

use crate::fact::{Key, Role};
use crate::meeting::codec::{ShortId, short};
use crate::store::address::{self, Tier};
use crate::store::{EnrollmentFilter, Position, Record, Result, Subtree, View};

/// How many cut-off markers are looked at in all.
const MOST_RESTORED: usize = 4096;

pub struct Rewind<'a> {
    view: &'a View,
    records: Box<dyn Iterator<Item = Result<Record>> + 'a>,
    /// The revocations that have been read, the last to arrive first.
    steps: Vec<Step>,
    /// How many of those have been undone.
    undone: usize,
    /// How many of the undone have a marker now.
    marks: usize,
    /// The cut-off markers that were live before the undone revocations.
    pub restored: HashSet<ShortId>,
}

pub struct Step {
    pub key: Key,
    pub at: Position,
    /// Both are `None` if the key is cut off.
    pub mark: Option<ShortId>,
    pub enrolled_at: Option<Position>,
    /// The key's subtree, if it is an admin's.
    below: Option<Subtree>,
}

impl Step {
    pub fn of(view: &View, key: Key, at: Position) -> Result<Self> {
        let slot = view.live_enrollments(&key, EnrollmentFilter::ANY, 0)?.pop();
        let mark = slot.as_ref().map(|it| short(&address::marker_id(&it.chain, it.enrollment().role, &key)));
        let enrolled_at = slot.as_ref().map(|it| it.at);
        let below = slot.filter(|it| it.enrollment().role == Role::Admin).map(|it| it.subtree());
        Ok(Self { key, at, mark, enrolled_at, below })
    }
}

impl<'a> Rewind<'a> {
    /// Begins with the last revocation that lies `before` that position.
    pub fn new(view: &'a View, before: Position) -> Result<Self> {
        let records = Box::new(view.member_revocations(before.saturating_sub(1), Vec::new())?);
        Ok(Self { view, records, steps: Vec::new(), undone: 0, marks: 0, restored: HashSet::new() })
    }

    /// The latest revocations, `most` of them unless there are fewer.
    pub fn latest(&mut self, most: usize) -> Result<&[Step]> {
        while self.steps.len() < most
            && let Some(Record { fact, at, .. }) = self.records.next().transpose()?
        {
            self.steps.extend(fact.revoked_key().map(|key| Step::of(self.view, key, at)).transpose()?);
        }
        Ok(&self.steps[..most.min(self.steps.len())])
    }

    pub fn undone(&self) -> &[Step] {
        &self.steps[..self.undone]
    }

    /// By how much the undone revocations have raised the count of markers.
    pub fn gain(&self) -> i64 {
        self.marks as i64 - self.restored.len() as i64
    }

    /// Undoes revocations up to the next point at which they have raised the count by `gain`, or first pass that. Returns
    /// false if there is none among the `most` latest.
    pub fn go_back_to(&mut self, gain: i64, most: usize) -> Result<bool> {
        while self.undone < most && self.latest(self.undone + 1)?.len() > self.undone {
            let before = self.gain().cmp(&gain);
            self.undo()?;
            let after = self.gain().cmp(&gain);
            if after != before && before.is_ne() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn undo(&mut self) -> Result<()> {
        let Step { key, mark, below, .. } = &self.steps[self.undone];
        self.undone += 1;
        self.marks += usize::from(mark.is_some());
        if let Some(below) = below {
            let (span, most) = (Tier::RevokedMembers.subtree(below), MOST_RESTORED - self.restored.len());
            self.restored.extend(self.view.former_items(&span, most)?.iter().map(short));
        } else if mark.is_none()
            && !self.restored.is_empty()
            && let Some(link) = self.view.first_enrollment(key)?
        {
            self.restored.remove(&short(&address::marker_id(&link.chain, link.enrollment().role, key)));
        }
        Ok(())
    }
}
