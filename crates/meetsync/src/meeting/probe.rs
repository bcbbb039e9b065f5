//! Asking for the revocations of the keys that this device has trusted longest.
//!
//! Only the receiver knows which revocations matter to it. Where a subtree has too many to reconcile soon, or is
//! full, it names the keys that it trusts there, sponsor by sponsor and oldest first.

use std::collections::VecDeque;

use super::codec::{Short, short};
use super::limits::{PROBES_PER_MEETING, PROBES_PER_SPONSOR, PROBES_PER_SUBTREE};
use crate::fact::Role;
use crate::store::{Result, Subtree, View, address};

#[derive(Default)]
pub struct Probes {
    started: Vec<Subtree>,
    /// They take turns.
    walks: VecDeque<Walk>,
    keys_seen: usize,
}

/// Goes through a subtree breadth first.
struct Walk {
    sponsors: VecDeque<Subtree>,
    keys_seen: usize,
}

impl Probes {
    /// Says whether `subtree` is new.
    pub fn start(&mut self, subtree: &Subtree) -> bool {
        const MAX_WALKS: usize = PROBES_PER_MEETING / PROBES_PER_SPONSOR;
        let is_new = !subtree.is_empty() && self.started.len() < MAX_WALKS && !self.started.contains(subtree);
        if is_new {
            self.started.push(subtree.clone());
            self.walks.push_back(Walk { sponsors: [subtree.clone()].into(), keys_seen: 0 });
        }
        is_new
    }

    pub fn room(&self) -> usize {
        let subtrees = self.walks.iter().flat_map(|walk| &walk.sponsors).chain(&self.started);
        subtrees.map(|subtree| 2 * size_of::<Subtree>() + size_of_val(&subtree[..])).sum()
    }

    pub fn is_done(&self) -> bool {
        self.walks.is_empty() || self.keys_seen >= PROBES_PER_MEETING
    }

    /// The marks that the next few trusted keys would have.
    pub fn next(&mut self, view: &View) -> Result<Vec<Short>> {
        let mut marks = Vec::new();
        while marks.len() < PROBES_PER_SPONSOR / 2
            && !self.is_done()
            && let Some(mut walk) = self.walks.pop_front()
        {
            self.keys_seen += walk.step(view, &mut marks)?;
            if !walk.sponsors.is_empty() && walk.keys_seen < PROBES_PER_SUBTREE {
                self.walks.push_back(walk);
            }
        }
        Ok(marks)
    }
}

impl Walk {
    /// Goes through the keys of one sponsor, and returns how many they were.
    fn step(&mut self, view: &View, marks: &mut Vec<Short>) -> Result<usize> {
        let Some(sponsor) = self.sponsors.pop_front() else { return Ok(0) };
        let Some(sponsors_key) = sponsor.last() else { return Ok(0) };
        let mut seen = 0;
        for record in view.enrollments_by(sponsors_key)?.take(PROBES_PER_SPONSOR) {
            seen += 1;
            let Some(link) = view.link_from(record?)?.filter(|link| link.chain == sponsor) else { continue };
            let (key, role) = (link.enrollment().key, link.enrollment().role);
            if !view.is_revoked(&key)? {
                marks.push(short(&address::mark_id(&sponsor, role, &key)));
                if role != Role::Subkey {
                    self.sponsors.push_back(sponsor.child(key));
                }
            }
        }
        self.keys_seen += seen;
        Ok(seen)
    }
}
