//! Finds out which of a team's highest versions are in conflict, in one pass and bounded memory.
//!
//! The rosters come signer by signer, so no version is decided until the last signer has been read.

use std::cmp::Reverse;
use std::hash::{BuildHasher, Hasher, RandomState};

use crate::store::{Listing, Position};

pub struct ConflictFinder {
    size: usize,
    /// Up to `size` distinct versions, highest first, followed by the rosters added since the last sort.
    versions: Vec<Version>,
    /// This version and those below it did not fit.
    dropped_from: Option<u64>,
    /// Its key is random and secret, so nobody can choose two lists of members that have the same fingerprint.
    hasher: RandomState,
}

struct Version {
    number: u64,
    /// A fingerprint of the members, which takes a quarter of the memory of their hash.
    fingerprint: u64,
    /// A roster of this version, or [`IN_CONFLICT`].
    at: Position,
}

const IN_CONFLICT: Position = Position::MAX;

impl ConflictFinder {
    /// For the `size` highest versions.
    pub fn new(size: usize) -> Self {
        Self { size, versions: Vec::new(), dropped_from: None, hasher: RandomState::new() }
    }

    /// Returns false if this version is too low to be kept. Every lower one then is too.
    pub fn add(&mut self, listing: &Listing) -> bool {
        if Some(listing.version) > self.dropped_from {
            let mut hasher = self.hasher.build_hasher();
            hasher.write(&listing.members);
            self.versions.push(Version {
                number: listing.version,
                fingerprint: hasher.finish(),
                at: listing.at,
            });
            if self.versions.len() > self.size + self.size / 2 {
                self.settle();
            }
        }
        Some(listing.version) > self.dropped_from
    }

    /// The versions that are not in conflict, highest first and each with a roster, and the version at which
    /// a further pass should start.
    pub fn finish(mut self) -> (impl Iterator<Item = (u64, Position)>, Option<u64>) {
        self.settle();
        let agreed = self.versions.into_iter().filter(|version| version.at != IN_CONFLICT);
        (agreed.map(|version| (version.number, version.at)), self.dropped_from)
    }

    fn settle(&mut self) {
        self.versions.sort_unstable_by_key(|version| Reverse(version.number));
        self.versions.dedup_by(|other, kept| {
            let is_same = other.number == kept.number;
            if is_same {
                let differs = other.fingerprint != kept.fingerprint;
                let is_in_conflict = differs || other.at == IN_CONFLICT || kept.at == IN_CONFLICT;
                kept.at = if is_in_conflict { IN_CONFLICT } else { kept.at.min(other.at) };
            }
            is_same
        });
        if let Some(first_dropped) = self.versions.get(self.size) {
            self.dropped_from = Some(first_dropped.number);
            self.versions.truncate(self.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Only a flood fills a finder of the real size.
        #[test]
        fn a_full_finder_keeps_the_highest_versions_and_forgets_no_conflict(
            rosters in prop::collection::vec((0..40u64, 0..2u8), 0..100),
            size in 1..30usize,
        ) {
            let (mut finder, mut lists) = (ConflictFinder::new(size), BTreeMap::<u64, BTreeSet<u8>>::new());
            for (at, &(version, list)) in (0..).zip(&rosters) {
                finder.add(&Listing { version, members: [list; _], at });
                lists.entry(version).or_default().insert(list);
            }
            let (agreed, dropped_from) = finder.finish();
            let expected = lists.iter().rev().take(size).filter(|(_, lists)| lists.len() == 1);
            let first = |version: u64| rosters.iter().position(|roster| roster.0 == version).unwrap() as u64;
            prop_assert!(agreed.eq(expected.map(|(version, _)| (*version, first(*version)))));
            prop_assert!(dropped_from >= lists.keys().rev().nth(size).copied());
            prop_assert!(lists.keys().rev().take(size).all(|version| Some(*version) > dropped_from));
        }
    }
}
