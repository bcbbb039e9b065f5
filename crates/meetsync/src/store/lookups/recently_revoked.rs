//! The most recently revoked roots, admins and devices, which a meeting announces first.
//!
//! The list is capped, and the cap is shared fairly down the tree, so a thief's revocations push out only others of the
//! same subtree. A stolen admin's subtree includes her team's real devices. So half of a team's places go to the keys
//! that were enrolled first: a thief can make any number of new keys, but no old one.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::OnceLock;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::fact::limits::MAX_CHAIN;
use crate::fact::subtree::Subtree;
use crate::store::Position;
use crate::store::error::Result;
use crate::store::view::View;

/// How many of the leading entries may lie under one root, under one of its children, and so on. Below the
/// root, each figure leaves room for a sibling.
const MOST_IN_SUBTREE: [usize; 3] = [5, 3, 2];

/// The level at which the entries below one team's admin compete.
const WITHIN_TEAM: usize = MOST_IN_SUBTREE.len();
/// Above that level, so many of a share's places go by recency alone. Nothing else ages entries out there, so keys that
/// were revoked years ago would hold half of every region's few places.
const BY_RECENCY_ALONE: usize = 16;

/// The most recently revoked first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::store) struct RecentlyRevoked(Vec<Entry>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    /// See [`View::first_subtree`].
    first_subtree: Subtree,
    /// Where the key's first enrollment is. After a start it is looked up when it is first needed.
    #[serde(skip)]
    enrolled_at: OnceLock<Position>,
}

impl Entry {
    fn enrolled_at(&self, look_up: impl Fn(&Key) -> Result<Position>) -> Result<Position> {
        if let Some(at) = self.enrolled_at.get() {
            return Ok(*at);
        }
        let at = self.first_subtree.last().map_or(Ok(Position::MAX), look_up)?;
        Ok(*self.enrolled_at.get_or_init(|| at))
    }
}

impl RecentlyRevoked {
    /// Adds an entry, whose key was first enrolled `at` that position. If that fails, the list is as it was.
    pub fn insert(
        &mut self,
        first_subtree: Subtree,
        at: Position,
        most: usize,
        enrolled_at: impl Fn(&Key) -> Result<Position>,
    ) -> Result<()> {
        self.0.insert(0, Entry { first_subtree, enrolled_at: at.into() });
        if self.0.len() > most {
            let place = self.to_evict(enrolled_at).inspect_err(|_| drop(self.0.remove(0)))?;
            self.0.remove(place);
        }
        Ok(())
    }

    /// The oldest entry of the busiest subtree, apart from those whose keys have been trusted longest.
    fn to_evict(&self, enrolled_at: impl Fn(&Key) -> Result<Position>) -> Result<usize> {
        let (places, level) = self.busiest_subtree();
        let by_recency_alone = if level < WITHIN_TEAM { BY_RECENCY_ALONE } else { 1 };
        let spared = places.len().saturating_sub(by_recency_alone) / 2;
        let mut by_seniority = Vec::new();
        // The newest entry stays in any case.
        for &place in &places[1..] {
            by_seniority.push((if spared > 0 { self.0[place].enrolled_at(&enrolled_at)? } else { 0 }, place));
        }
        by_seniority.sort_unstable();
        Ok(by_seniority[spared..].iter().map(|(_, place)| *place).max().unwrap_or(places[0]))
    }

    /// The busiest subtree's places, newest first, and its level. The search descends into the child with the most
    /// entries for as long as that child has more than its share, which is one entry at the lower levels.
    fn busiest_subtree(&self) -> (Vec<usize>, usize) {
        let mut places = (0..self.0.len()).collect_vec();
        for level in 0..=MAX_CHAIN {
            let most = MOST_IN_SUBTREE.get(level).copied().unwrap_or(1);
            // These entries agree on all keys above this level. Nobody can make two keys share 15 bytes, and one number
            // sorts several times as fast as a key, which matters in a flood.
            let share = |place: &usize| {
                let chain = &self.0[*place].first_subtree;
                let key = chain.get(level).map_or(0, |key| u128::from_be_bytes(key.0.as_chunks().0[0]));
                (key << 2 | chain.len().saturating_sub(level).min(2) as u128, *place)
            };
            let by_child = places.iter().map(share).sorted_by_key(|(share, _)| *share).collect_vec();
            let children = by_child.chunk_by(|a, b| a.0 == b.0);
            match children.max_by_key(|child| (child.len(), child.last().map(|(_, place)| *place))) {
                Some(child) if child.len() > most => places = child.iter().map(|(_, place)| *place).collect(),
                _ => return (places, level),
            }
        }
        (places, MAX_CHAIN)
    }
}

impl View {
    /// The first few [by rank](super::crowds) and then the newest, except that the keys of a subtree that has had its share
    /// go to the back.
    pub fn recently_revoked(&self) -> Result<Vec<Key>> {
        let listed = || self.recently_revoked.0.iter().map(|entry| &entry.first_subtree);
        let mut leading = Vec::new();
        for at in self.crowds.leading() {
            let Some(key) = self.read(at)?.fact.revoked_key() else { continue };
            leading.extend(match listed().find(|first_subtree| first_subtree.last() == Some(&key)) {
                Some(first_subtree) => Some(first_subtree.clone()),
                None => self.first_subtree(&key)?,
            });
        }
        let others = listed().filter(|listed| !leading.iter().any(|it| it.last() == listed.last()));
        let (mut first, mut behind): (Vec<&Subtree>, _) = (Vec::new(), Vec::new());
        for first_subtree in leading.iter().chain(others) {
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

    /// The [first subtrees](Self::first_subtree) of the same keys. It reads nothing.
    pub(crate) fn recently_revoked_subtrees(&self) -> Vec<Subtree> {
        self.recently_revoked.0.iter().map(|entry| entry.first_subtree.clone()).collect()
    }

    /// The same keys, with the subtrees taking turns at every level of the tree, each with its newest first.
    pub fn recently_revoked_in_turns(&self) -> Vec<Key> {
        let in_turns =
            in_turns(self.recently_revoked.0.iter().map(|entry| &entry.first_subtree).collect(), 0);
        in_turns.into_iter().filter_map(|first_subtree| first_subtree.last().copied()).collect()
    }

    /// Of some of those `keys`, the one that was enrolled first in each of the `most` teams that have the most of them.
    /// Later revocations in its team may hide it from a peer that still trusts it.
    pub(crate) fn seniors_among(&self, keys: &[Key], most: usize) -> Result<Vec<Key>> {
        let keys: HashSet<&Key> = keys.iter().collect();
        let is_among = |entry: &&Entry| entry.first_subtree.last().is_some_and(|key| keys.contains(key));
        let entries = self.recently_revoked.0.iter().filter(is_among).collect_vec();
        let teams = (0..entries.len())
            .into_group_map_by(|place| share_at(&entries[*place].first_subtree, WITHIN_TEAM - 1));
        let crowded = teams.into_values().filter(|places| places.len() > 1);
        let mut seniors = Vec::new();
        for places in crowded.sorted_by_key(|places| (Reverse(places.len()), places[0])).take(most) {
            let dated = places.iter().map(|place| &entries[*place]).map(|entry| {
                entry.enrolled_at(|key| self.enrolled_at(key)).map(|at| (at, entry.first_subtree.last()))
            });
            seniors.extend(dated.process_results(|dated| dated.min())?.and_then(|(_, key)| key));
        }
        Ok(seniors)
    }

    /// Where the first enrollment of a listed key is. A root has none, and comes before all.
    pub(in crate::store) fn enrolled_at(&self, key: &Key) -> Result<Position> {
        Ok(self.first_enrollment(key)?.map_or(0, |link| link.at))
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
    /// Whether the entries lie below the last key of `top`. That key's own revocation has a separate share, which its
    /// thief cannot fill.
    is_below: bool,
}

fn share_at(first_subtree: &Subtree, level: usize) -> ShareOfList<'_> {
    let depth = first_subtree.len().min(level + 1);
    ShareOfList { top: &first_subtree[..depth], is_below: first_subtree.len() > depth }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl RecentlyRevoked {
        /// Keys were enrolled in the order of their first bytes.
        fn add(&mut self, first_subtree: Subtree) {
            let at = first_subtree.last().unwrap().0[0].into();
            self.insert(first_subtree, at, crate::Caps::default().recently_revoked, |_| unreachable!())
                .unwrap();
        }

        fn contains(&self, first_subtree: &Subtree) -> bool {
            self.0.iter().any(|entry| entry.first_subtree == *first_subtree)
        }
    }

    #[test]
    fn an_old_member_outlasts_its_sponsors_new_keys_but_not_its_regions_news() {
        let mut recent = RecentlyRevoked::default();
        (0..255).for_each(|old| recent.add(first_subtree(1 + old % 25, old, 1)));
        let member = first_subtree(1, 255, 0);
        recent.add(member.clone());
        (1..=255).for_each(|junk| recent.add(first_subtree(1, 255, junk)));
        assert!(recent.contains(&member) && recent.contains(&first_subtree(1, 255, 255)));
        (0..20).for_each(|team| recent.add(first_subtree(1, team, 2)));
        assert!(!recent.contains(&member));
    }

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
        assert!(neighbours.iter().all(|first_subtree| recent.contains(first_subtree)));
        assert_eq!(recent.0.len(), crate::Caps::default().recently_revoked);
    }

    #[test]
    fn a_key_outlasts_the_flood_of_its_sibling_at_any_depth() {
        for depth in 1..MAX_CHAIN as u8 {
            let sponsor: Subtree = (0..depth).map(|byte| Key([byte; 32])).collect();
            let [honest, thief] = [100, 101].map(|byte| sponsor.child(Key([byte; 32])));
            let mut recent = RecentlyRevoked::default();
            recent.add(honest.clone());
            (0..=u8::MAX).for_each(|junk| recent.add(thief.child(Key([junk; 32]))));
            assert!(recent.contains(&honest), "at depth {depth}");
        }
    }
}
