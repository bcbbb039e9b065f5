//! The roots, admins and devices that were revoked last, in a list that no subtree can crowd others out of.

use serde::{Deserialize, Serialize};

use super::subtree::Subtree;
use super::subtrees::crowded;
use super::view::View;
use crate::fact::Key;

const KEPT: usize = 24;
/// How many of the first may lie under one root, one of its children, and so on down. Each leaves room for a sibling.
const MOST_IN_SUBTREE: [usize; 3] = [4, 3, 2];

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
    pub fn recently_revoked(&self) -> Vec<Key> {
        let (mut first, mut behind): (Vec<&Subtree>, _) = (Vec::new(), Vec::new());
        for home in &self.recently_revoked.0 {
            let has_room = |(depth, most): (usize, &usize)| {
                first.iter().filter(|other| other.get(..depth) == home.get(..depth)).count() < *most
            };
            if (1..=home.len()).zip(&MOST_IN_SUBTREE).all(has_room) {
                first.push(home)
            } else {
                behind.push(home)
            }
        }
        first.into_iter().chain(behind).filter_map(|home| home.last().copied()).collect()
    }
}
