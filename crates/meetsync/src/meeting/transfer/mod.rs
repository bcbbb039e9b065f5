//! Transfers the facts that are known to be missing.
//!
//! The sender guesses what else the receiver needs in order to take a fact, and sends it all as one
//! **group**. The receiver either stores a group or reports it as failed, and the sender then retries with
//! fewer assumptions. So the receiver never buffers an incomplete group, and its memory does not depend on
//! the peer.
//!
//! Facts leave through the `outbox`. They arrive through the `inbox`, which has the `pipeline` check and commit them.

mod attempt;
pub(super) mod below_conflicts;
pub(super) mod called_revoked;
pub(super) mod full;
pub mod group;
pub(super) mod held_heads;
mod highest;
mod inbox;
pub(super) mod late;
pub(super) mod naming;
pub(super) mod news;
mod outbox;
pub(super) mod own_revocations;
mod packing;
mod pipeline;
mod reader;
pub(super) mod removals;
pub(super) mod runs;
mod samples;
mod short_sum;
pub(super) mod shown;
pub(super) mod stream;
mod unpacking;
pub(super) mod unsought;
mod window;

use std::hash::Hash;

use hashbrown::HashSet;

pub use attempt::ItemRef;
pub use inbox::Inbox;
pub use outbox::{Head, Named, Outbox};
pub use packing::{Member, Members, Packed, Packer, Prefix, Revoker, Style, prefix};
pub use pipeline::{Job, Pipeline};
pub use unpacking::{Groups, Unpacker};
pub use window::Throughput;

fn memory_of<T>(set: &HashSet<T>) -> usize {
    set.capacity() * (size_of::<T>() + 1) * 8 / 7
}

/// A set that forgets its older half when it grows large.
pub struct RecentSet<T> {
    halves: [HashSet<T>; 2],
    most_in_half: usize,
}

impl<T> Default for RecentSet<T> {
    fn default() -> Self {
        Self::new(crate::Caps::default().remembered_items)
    }
}

impl<T> RecentSet<T> {
    fn new(most_in_half: usize) -> Self {
        Self { halves: Default::default(), most_in_half }
    }
}

impl<T: Eq + Hash> RecentSet<T> {
    pub fn insert(&mut self, item: T) {
        if self.halves[0].len() == self.most_in_half {
            self.halves.swap(0, 1);
            self.halves[0].clear();
        }
        self.halves[0].insert(item);
    }

    fn remove(&mut self, item: &T) {
        self.halves.iter_mut().for_each(|half| {
            half.remove(item);
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.halves.iter().map(memory_of).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.halves.iter().all(HashSet::is_empty)
    }

    pub fn contains(&self, item: &T) -> bool {
        self.halves.iter().any(|half| half.contains(item))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_recent_are_remembered() {
        let (mut recent, most) = (RecentSet::default(), crate::Caps::default().remembered_items);
        (0..3 * most).for_each(|number| recent.insert(number));
        recent.remove(&most);
        let remembered = (0..3 * most).filter(|number| recent.contains(number));
        assert!(remembered.eq(most + 1..3 * most));
        assert!(recent.memory_bytes() > 2 * most * size_of::<usize>());
    }

    #[test]
    fn a_set_takes_a_place_and_a_control_byte_for_each_of_its_buckets() {
        assert_eq!(memory_of(&HashSet::<u64>::with_capacity(800)), 1024 * 9);
    }
}
