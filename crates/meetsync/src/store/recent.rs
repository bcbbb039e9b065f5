//! The roots, admins and devices that were revoked last, in a list that no subtree can crowd others out of.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::error::Result;
use super::subtree::Subtree;
use super::view::View;
use crate::fact::Key;

const KEPT: usize = 24;
/// So many of the last to come are put in the order of their dates.
const DATED: usize = 12;
/// How many of the first may lie under one root, one of its children, and so on down. Below the root, each leaves
/// room for a sibling.
const MOST_IN_SUBTREE: [usize; 3] = [5, 3, 2];

/// Their [homes](View::home), the last to be revoked first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RecentlyRevoked(Vec<Subtree>);

impl RecentlyRevoked {
    pub fn add(&mut self, home: Subtree) {
        self.0.insert(0, home);
        if self.0.len() > KEPT {
            let oldest = (0..MOST_IN_SUBTREE.len()).rev().find_map(|level| self.oldest_beyond_share(level));
            self.0.remove(oldest.unwrap_or(KEPT));
        }
    }

    fn oldest_beyond_share(&self, level: usize) -> Option<usize> {
        let beside =
            |home: &Subtree| self.0.iter().filter(|other| other.get(..=level) == home.get(..=level)).count();
        self.0.iter().rposition(|home| home.len() > level && beside(home) > MOST_IN_SUBTREE[level])
    }
}

impl View {
    /// Newest first, but those of a subtree that has had its share go behind the others.
    ///
    /// One that came late may be old news to everyone else, so dates count for more than arrival. But any date can be
    /// wrong, so they only reorder the last few.
    pub fn recently_revoked(&self) -> Result<Vec<Key>> {
        let (last, earlier) = self.recently_revoked.0.split_at(self.recently_revoked.0.len().min(DATED));
        let mut dated = Vec::new();
        for home in last {
            let revocation = home.last().map(|key| self.revocation(key)).transpose()?.flatten();
            dated.push((revocation.map(|fact| fact.date()), home));
        }
        dated.sort_by_key(|(date, _)| Reverse(*date));
        let (mut first, mut behind): (Vec<&Subtree>, _) = (Vec::new(), Vec::new());
        for home in dated.into_iter().map(|(_, home)| home).chain(earlier) {
            let has_room = |(depth, most): (usize, &usize)| {
                first.iter().filter(|other| other.get(..depth) == home.get(..depth)).count() < *most
            };
            if (1..=home.len()).zip(&MOST_IN_SUBTREE).all(has_room) {
                first.push(home)
            } else {
                behind.push(home)
            }
        }
        Ok(first.into_iter().chain(behind).filter_map(|home| home.last().copied()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn home(region: u8, team: u8, device: u8) -> Subtree {
        [0, region, team, device].into_iter().map(|byte| Key([byte; 32])).collect()
    }

    #[test]
    fn two_in_one_region_outlast_older_ones_elsewhere_but_a_flood_does_not() {
        let mut recent = RecentlyRevoked::default();
        (10..50).for_each(|region| recent.add(home(region, 1, 1)));
        let neighbours = [home(1, 1, 1), home(1, 2, 1)];
        neighbours.iter().for_each(|home| recent.add(home.clone()));
        (0..200).for_each(|junk| recent.add(home(2, junk % 7, junk)));
        assert!(neighbours.iter().all(|home| recent.0.contains(home)));
        assert_eq!(recent.0.iter().filter(|home| home[1] == Key([2; 32])).count(), MOST_IN_SUBTREE[1]);
    }
}
