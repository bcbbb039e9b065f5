//! The **mark**: what the spare remembers of the revocations of which it could keep not even the key.

use serde::{Deserialize, Serialize};

use super::bare_keys::BareKey;
use crate::fact::Key;
use crate::store::{Lineage, Subtree, SubtreeSet};

/// So many of the longest chains fit a slot.
const MAX_SUBTREES: usize = 4;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    /// Any key whose first subtree lies in one of these may be revoked. No meeting can show that every such
    /// revocation has come back, so only the operator's word ends it.
    subtrees: Vec<Subtree>,
    /// After a wipe, a repair or a compaction a key's first enrollment may be gone, and its first subtree another.
    lineage: Lineage,
    /// The second copy lacks revocations that the store has. This is the latest key, by which a loss shows.
    pub uncopied: Option<(Key, Lineage)>,
    /// Something is lost that may have been anybody's junk. The device has to catch up again.
    pub has_lost: bool,
    /// Only in the file: keys whose own slots could not be written, and whether each `is_declined`. A start makes bare
    /// keys of them.
    pub unwritten: Vec<(BareKey, bool)>,
}

impl Mark {
    pub fn is_empty(&self) -> bool {
        self.subtrees.is_empty() && self.uncopied.is_none() && !self.has_lost && self.unwritten.is_empty()
    }

    pub fn add(&mut self, subtree: &Subtree, lineage: Lineage) {
        let mut subtrees = self.subtrees_in(lineage);
        subtrees.insert(subtree, MAX_SUBTREES);
        (self.subtrees, self.lineage) = (subtrees.to_vec(), lineage);
    }

    pub fn join(&mut self, other: Self) {
        other.subtrees.iter().for_each(|subtree| self.add(subtree, other.lineage));
        self.uncopied = other.uncopied.or(self.uncopied);
        self.has_lost |= other.has_lost;
    }

    pub fn has_subtrees(&self) -> bool {
        !self.subtrees.is_empty()
    }

    pub fn clear_subtrees(&mut self) {
        self.subtrees.clear();
    }

    pub fn subtrees_in(&self, lineage: Lineage) -> SubtreeSet {
        let (mut subtrees, network) = (SubtreeSet::default(), Subtree::default());
        for subtree in &self.subtrees {
            subtrees.insert(if lineage == self.lineage { subtree } else { &network }, MAX_SUBTREES);
        }
        subtrees
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::limits::{MAX_CHAIN, MAX_REVOCATION_BYTES};

    #[test]
    fn the_largest_mark_fits_a_slot() {
        const LINEAGE_BYTES: usize = 20;
        let uncopied = Some((Key([9; 32]), Lineage::default()));
        let mut mark = Mark { uncopied, ..Mark::default() };
        for first in 0..MAX_SUBTREES as u8 {
            mark.add(&(0..=MAX_CHAIN).map(|_| Key([first; 32])).collect(), Lineage::default());
        }
        let growth = LINEAGE_BYTES - postcard::to_stdvec(&Lineage::default()).unwrap().len();
        assert!(postcard::to_stdvec(&mark).unwrap().len() + 2 * growth <= MAX_REVOCATION_BYTES);
    }
}
