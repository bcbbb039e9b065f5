//! The room for the orphans of keys of which no enrollment is held.
//!
//! A signature cannot be forged, so each counts against its signer and the keys above that. A subtree has half the
//! room of its sponsor's, so one thief leaves room for all others. Signers that are not known share one room.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use itertools::Itertools;

use super::Orphans;
use super::list::Known;
use crate::fact::Key;
use crate::store::{Result, Subtree, View};

/// Quiet revocations have rooms of their own, so many times smaller: 256 for a tablet, and 512 for a team.
const QUIET_PART: usize = 8;
const QUIET_PART_OF_STRANGERS: usize = 4;

pub(super) struct Room<'a> {
    view: &'a View,
    is_for_quiet: bool,
    /// They are counted only once some room is needed.
    uncounted: Option<&'a Orphans>,
    /// The first subtree of each signer that has been looked up.
    subtrees: HashMap<Key, Option<Subtree>>,
    by_signer: HashMap<Key, usize>,
    by_subtree: HashMap<Subtree, usize>,
    by_unknown: usize,
}

impl<'a> Room<'a> {
    pub fn new(view: &'a View, held: &'a Orphans) -> Self {
        Self::of(view, held, false)
    }

    pub fn of(view: &'a View, held: &'a Orphans, is_for_quiet: bool) -> Self {
        Self {
            view,
            is_for_quiet,
            uncounted: Some(held),
            subtrees: HashMap::new(),
            by_signer: HashMap::new(),
            by_subtree: HashMap::new(),
            by_unknown: 0,
        }
    }

    pub fn count(&mut self) -> Result<()> {
        let Some(held) = self.uncounted.take() else { return Ok(()) };
        let unpaid = held.by_key.iter().filter_map(|(_, orphan)| match orphan.known {
            Known::Enrollment(_) => None,
            Known::Signer(signer, _) => Some((signer, false)),
            Known::SignerOfQuiet(signer) => Some((signer, true)),
        });
        let later = held.taken_since.iter().map(|(_, signer, is_quiet)| (*signer, *is_quiet));
        let all = unpaid.chain(later);
        let signers = all.filter(|(_, is_quiet)| *is_quiet == self.is_for_quiet).map(|(signer, _)| signer);
        for (count, signer) in signers.sorted().dedup_with_count() {
            let subtree = self.subtree_of(signer)?;
            self.charge(subtree, count);
        }
        Ok(())
    }

    /// Takes a place for an orphan by `signer`, and returns whether there was one.
    pub fn take(&mut self, signer: Option<Key>) -> Result<bool> {
        self.count()?;
        let subtree = signer.map(|signer| self.subtree_of(signer)).transpose()?.flatten();
        let fits = match (signer, &subtree) {
            (Some(signer), Some(subtree)) => {
                let has_room = |depth| {
                    self.by_subtree.get(&subtree.up_to(depth)).is_none_or(|used| *used < self.most_at(depth))
                };
                self.by_signer.get(&signer).is_none_or(|used| *used < self.view.caps().orphans_per_signer)
                    && (1..=subtree.len()).all(has_room)
            }
            _ => {
                self.by_unknown
                    < self.view.caps().orphans_of_strangers.div_ceil(if self.is_for_quiet {
                        QUIET_PART_OF_STRANGERS
                    } else {
                        1
                    })
            }
        };
        if fits {
            self.charge(subtree, 1);
        }
        Ok(fits)
    }

    fn most_at(&self, depth: usize) -> usize {
        self.view.caps().orphans_in_network.div_ceil(if self.is_for_quiet { QUIET_PART } else { 1 }) >> depth
    }

    fn subtree_of(&mut self, signer: Key) -> Result<Option<Subtree>> {
        Ok(match self.subtrees.entry(signer) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(self.view.first_subtree(&signer)?).clone(),
        })
    }

    /// An operator, or a compaction, can leave more than there is room for. Only what fits counts further up, or one
    /// thief's flood would fill its region's room. The rest counts as by unknown signers, or a thief could empty that
    /// room again and again by enrolling the signer.
    fn charge(&mut self, signer: Option<Subtree>, all: usize) {
        let Some((key, subtree)) = signer.as_ref().and_then(|subtree| Some((subtree.last()?, subtree)))
        else {
            self.by_unknown += all;
            return;
        };
        let mut count = all;
        let mut add = |used: &mut usize, most: usize| {
            count = count.min(most - *used);
            *used += count;
        };
        add(self.by_signer.entry(*key).or_default(), self.view.caps().orphans_per_signer);
        for depth in (1..=subtree.len()).rev() {
            let most = self.most_at(depth);
            add(self.by_subtree.entry(subtree.up_to(depth)).or_default(), most);
        }
        self.by_unknown += all - count;
    }
}
