//! The roots, admins and devices that were revoked last, in a list that no subtree can crowd others out of.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::error::Result;
use super::subtree::Subtree;
use super::subtrees::crowded;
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
            let crowded = crowded(&self.0);
            let oldest = self.0.iter().rposition(|home| crowded.holds(home));
            self.0.remove(oldest.unwrap_or(KEPT));
        }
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
