//! The entries that are in memory only.

use std::cmp::Ordering;
use std::ops::Bound;
use std::sync::Arc;

use equivalent::{Comparable, Equivalent};

/// A sorted set whose clones share what they have in common.
#[derive(Clone, Default)]
pub struct Recent(imbl::OrdSet<Slot>);

/// An entry behind its first bytes, so that most comparisons follow no pointer.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Slot(u64, Arc<[u8]>);

struct Probe<'a>(u64, &'a [u8]);

pub struct RecentIter<'a>(Box<imbl::ordset::RangedIter<'a, Slot, imbl::shared_ptr::DefaultSharedPtr>>);

impl Recent {
    pub fn insert(&mut self, entry: &[u8]) {
        self.0.insert(Slot(head(entry), entry.into()));
    }

    /// The entries from `start` on.
    pub fn starting_at(&self, start: &[u8]) -> RecentIter<'_> {
        RecentIter(Box::new(self.0.range((Bound::Included(Probe(head(start), start)), Bound::Unbounded))))
    }

    pub fn with_prefix(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> {
        let entries = self.has_prefix(prefix).then(|| self.starting_at(prefix));
        entries.into_iter().flatten().take_while(|entry| entry.starts_with(prefix))
    }

    /// Cheaper than [`Self::starting_at`] where the answer is no.
    pub fn has_prefix(&self, prefix: &[u8]) -> bool {
        self.0.get_next(&Probe(head(prefix), prefix)).is_some_and(|slot| slot.1.starts_with(prefix))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().filter(|slot| !other.0.contains(*slot)).cloned().collect())
    }
}

impl<'a> Iterator for RecentIter<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        self.0.next().map(|slot| &*slot.1)
    }
}

fn head(entry: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|i| entry.get(i).copied().unwrap_or(0)))
}

impl Equivalent<Slot> for Probe<'_> {
    fn equivalent(&self, slot: &Slot) -> bool {
        self.compare(slot).is_eq()
    }
}

impl Comparable<Slot> for Probe<'_> {
    fn compare(&self, slot: &Slot) -> Ordering {
        self.0.cmp(&slot.0).then_with(|| self.1.cmp(&slot.1))
    }
}
