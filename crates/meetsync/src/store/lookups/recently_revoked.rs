//! The most recently revoked roots, admins and devices, which a meeting announces first.
//!
//! The list is capped, and the cap is shared fairly down the tree, so a thief's revocations push out only its
//! own.

use std::cmp::Reverse;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Date, Key};
use crate::store::error::Result;
use crate::store::subtree::Subtree;
use crate::store::view::View;

const KEPT: usize = 256;
/// This many of the newest entries are reordered by their dates.
const DATED: usize = 12;
/// How many of the leading entries may lie under one root, under one of its children, and so on. Below the
/// root, each figure leaves room for a sibling.
const MOST_IN_SUBTREE: [usize; 3] = [5, 3, 2];

/// The [first subtree](View::first_subtree) of each key, the most recently revoked first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::store) struct RecentlyRevoked(Vec<Subtree>);

impl RecentlyRevoked {
    pub fn add(&mut self, first_subtree: Subtree) {
        self.0.insert(0, first_subtree);
        if self.0.len() > KEPT {
            self.0.remove(self.oldest_in_busiest_subtree());
        }
    }

    /// The entry to evict. It descends into the child with the most entries for as long as that has more than
    /// its share, which is one at the lower levels.
    fn oldest_in_busiest_subtree(&self) -> usize {
        let mut places = (0..self.0.len()).collect_vec();
        for level in 0..=MAX_CHAIN {
            let most = MOST_IN_SUBTREE.get(level).copied().unwrap_or(1);
            let children = places.iter().copied().into_group_map_by(|place| share_at(&self.0[*place], level));
            match children.into_values().max_by_key(|child| (child.len(), child.last().copied())) {
                Some(child) if child.len() > most => places = child,
                _ => break,
            }
        }
        *places.last().expect("the busiest subtree has an entry")
    }
}

impl View {
    /// Newest first, except that the keys of a subtree that has had its share go to the back.
    ///
    /// A revocation that arrived late may be old news to everyone else, so its date is a better guide than
    /// its arrival. But a date can be wrong, and a revocation that was signed in advance has an old one. So
    /// dates reorder only the newest few, and the last to arrive stays first.
    pub fn recently_revoked(&self) -> Result<Vec<Key>> {
        let (last, earlier) = self.recently_revoked.0.split_at(self.recently_revoked.0.len().min(DATED));
        let mut dated = Vec::new();
        for first_subtree in last {
            let revocation = first_subtree.last().map(|key| self.revocation(key)).transpose()?.flatten();
            dated.push((revocation.map(|fact| fact.date()), first_subtree));
        }
        dated.iter_mut().take(1).for_each(|(date, _)| *date = Some(Date::MAX));
        dated.sort_by_key(|(date, _)| Reverse(*date));
        let (mut first, mut behind): (Vec<&Subtree>, _) = (Vec::new(), Vec::new());
        for first_subtree in dated.into_iter().map(|(_, first_subtree)| first_subtree).chain(earlier) {
            let has_room = |(level, most): (usize, &usize)| {
                first.iter().filter(|other| share_at(other, level) == share_at(first_subtree, level)).count()
                    < *most
            };
            if MOST_IN_SUBTREE.iter().enumerate().all(has_room) {
                first.push(first_subtree)
            } else {
                behind.push(first_subtree)
            }
        }
        Ok(first
            .into_iter()
            .chain(behind)
            .filter_map(|first_subtree| first_subtree.last().copied())
            .collect())
    }

    /// The same keys, with the subtrees taking turns at every level of the tree, each with its newest first.
    pub fn recently_revoked_in_turns(&self) -> Vec<Key> {
        let in_turns = in_turns(self.recently_revoked.0.iter().collect(), 0);
        in_turns.into_iter().filter_map(|first_subtree| first_subtree.last().copied()).collect()
    }
}

fn in_turns(entries: Vec<&Subtree>, level: usize) -> Vec<&Subtree> {
    if entries.len() < 2 || level > MAX_CHAIN {
        return entries;
    }
    let mut shares = entries.iter().copied().into_group_map_by(|entry| share_at(entry, level));
    let by_newest = entries.iter().filter_map(|entry| shares.remove(&share_at(entry, level)));
    let turns = by_newest.flat_map(|share| in_turns(share, level + 1).into_iter().enumerate());
    turns.sorted_by_key(|(turn, _)| *turn).map(|(_, entry)| entry).collect()
}

/// The entries that compete for the same places at one level of the tree.
#[derive(PartialEq, Eq, Hash)]
struct ShareOfList<'a> {
    /// The chain down to that level.
    top: &'a [Key],
    /// Whether they lie below the last key of `top`. That key's own revocation has a share apart, which its thief
    /// cannot fill.
    is_below: bool,
}

fn share_at(first_subtree: &Subtree, level: usize) -> ShareOfList<'_> {
    let depth = first_subtree.len().min(level + 1);
    ShareOfList { top: &first_subtree[..depth], is_below: first_subtree.len() > depth }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first_subtree(region: u8, team: u8, device: u8) -> Subtree {
        [0, region, team, device].into_iter().map(|byte| Key([byte; 32])).collect()
    }

    #[test]
    fn neighbours_outlast_old_ones_and_floods_in_other_teams_and_regions() {
        let mut recent = RecentlyRevoked::default();
        (0..255).for_each(|old| recent.add(first_subtree(1 + old % 25, old, 1)));
        let neighbours = [
            first_subtree(3, 0, 0).up_to(2),
            first_subtree(1, 1, 3),
            first_subtree(1, 1, 2),
            first_subtree(2, 200, 1),
        ];
        neighbours.iter().for_each(|first_subtree| recent.add(first_subtree.clone()));
        (0..200).for_each(|junk| recent.add(first_subtree(2, 201 + junk % 3, junk)));
        (0..200).for_each(|junk| recent.add(first_subtree(3, junk, 9)));
        assert!(neighbours.iter().all(|first_subtree| recent.0.contains(first_subtree)));
        assert_eq!(recent.0.len(), KEPT);
    }

    #[test]
    fn a_key_outlasts_the_flood_of_its_sibling_at_any_depth() {
        for depth in 1..MAX_CHAIN as u8 {
            let sponsor: Subtree = (0..depth).map(|byte| Key([byte; 32])).collect();
            let [honest, thief] = [100, 101].map(|byte| sponsor.child(Key([byte; 32])));
            let mut recent = RecentlyRevoked::default();
            recent.add(honest.clone());
            (0..=u8::MAX).for_each(|junk| recent.add(thief.child(Key([junk; 32]))));
            assert!(recent.0.contains(&honest), "at depth {depth}");
        }
    }
}
