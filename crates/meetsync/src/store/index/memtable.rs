//! The memtable: the index entries that have not been flushed to a sorted table yet.

use std::cmp::Ordering;
use std::ops::Bound;
use std::sync::Arc;

use equivalent::{Comparable, Equivalent};

/// A persistent sorted set, so a clone shares its nodes with the original.
#[derive(Clone, Default)]
pub struct Memtable(imbl::OrdSet<PrefixedEntry>);

/// An entry with its first eight bytes inline, so that most comparisons follow no pointer.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct PrefixedEntry(u64, Arc<[u8]>);

struct SearchKey<'a>(u64, &'a [u8]);

pub struct MemtableIter<'a>(
    Box<imbl::ordset::RangedIter<'a, PrefixedEntry, imbl::shared_ptr::DefaultSharedPtr>>,
);

impl Memtable {
    pub fn insert(&mut self, entry: &[u8]) {
        self.0.insert(PrefixedEntry(head(entry), entry.into()));
    }

    /// The entries from `start` on.
    pub fn starting_at(&self, start: &[u8]) -> MemtableIter<'_> {
        MemtableIter(Box::new(
            self.0.range((Bound::Included(SearchKey(head(start), start)), Bound::Unbounded)),
        ))
    }

    pub fn with_prefix(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> {
        let entries = self.has_prefix(prefix).then(|| self.starting_at(prefix));
        entries.into_iter().flatten().take_while(|entry| entry.starts_with(prefix))
    }

    /// Cheaper than [`Self::starting_at`] where the answer is no.
    pub fn has_prefix(&self, prefix: &[u8]) -> bool {
        self.0.get_next(&SearchKey(head(prefix), prefix)).is_some_and(|stored| stored.1.starts_with(prefix))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn without(&self, other: &Self) -> Self {
        Self(self.0.iter().filter(|stored| !other.0.contains(*stored)).cloned().collect())
    }
}

impl<'a> Iterator for MemtableIter<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        self.0.next().map(|stored| &*stored.1)
    }
}

fn head(entry: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|i| entry.get(i).copied().unwrap_or(0)))
}

impl Equivalent<PrefixedEntry> for SearchKey<'_> {
    fn equivalent(&self, stored: &PrefixedEntry) -> bool {
        self.compare(stored).is_eq()
    }
}

impl Comparable<PrefixedEntry> for SearchKey<'_> {
    fn compare(&self, stored: &PrefixedEntry) -> Ordering {
        self.0.cmp(&stored.0).then_with(|| self.1.cmp(&stored.1))
    }
}
