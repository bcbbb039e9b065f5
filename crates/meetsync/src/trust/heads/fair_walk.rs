//! The order in which the walk of the heads reads the admins.
//!
//! Each step is charged to all the admins above it, and the walk goes on below the child that has been charged least. So no
//! shape of a subtree takes more than a few times as many steps as a sibling that still waits.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::store::{Result, Subtree};

/// An admin that waits to be read.
#[derive(Clone)]
pub(super) struct Waiting {
    pub admin: Subtree,
    /// Her even share is one part in so many.
    pub parts: u64,
    /// She has signed more than this, and that many steps are spent already.
    pub spent: usize,
}

/// What reading an admin once more has come to.
pub(super) enum Reading {
    /// She waits again, with so many steps spent in all.
    Unfinished(usize),
    /// It took so many further steps, and these admins below her wait in her place.
    Finished(usize, Vec<Waiting>),
}

/// Subtrees in which an admin waits.
pub(super) struct Siblings(BinaryHeap<Reverse<Branch>>);

struct Branch {
    top: Waiting,
    charged: usize,
    /// `None` until its top has been read.
    below: Option<Siblings>,
}

impl Siblings {
    pub fn new(admins: Vec<Waiting>) -> Self {
        Self(admins.into_iter().map(|top| Reverse(Branch { top, charged: 0, below: None })).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads the admin whose turn it is, and returns the steps that this took.
    pub fn read_next(&mut self, read: &mut impl FnMut(&Waiting) -> Result<Reading>) -> Result<usize> {
        let Some(Reverse(mut branch)) = self.0.pop() else { return Ok(0) };
        let steps = match &mut branch.below {
            Some(below) => below.read_next(read)?,
            None => match read(&branch.top)? {
                Reading::Unfinished(spent) => spent - std::mem::replace(&mut branch.top.spent, spent),
                Reading::Finished(steps, admins) => {
                    branch.below = Some(Self::new(admins));
                    steps
                }
            },
        };
        branch.charged += steps;
        if !branch.below.as_ref().is_some_and(Self::is_empty) {
            self.0.push(Reverse(branch));
        }
        Ok(steps)
    }
}

impl Branch {
    /// Charges count only by their power of two. In a network that is a little too large, equal regions are then finished
    /// one by one. Otherwise the steps would run out shortly before the end of every one of them.
    fn order(&self) -> (Option<u32>, &Subtree) {
        (self.charged.checked_ilog2(), &self.top.admin)
    }
}

impl Ord for Branch {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.order().cmp(&other.order())
    }
}

impl PartialOrd for Branch {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Branch {
    fn eq(&self, other: &Self) -> bool {
        self.order() == other.order()
    }
}

impl Eq for Branch {}
