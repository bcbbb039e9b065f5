//! The latest items of the kinds that somebody waits for, which a meeting moves ahead of a backlog: rosters, the marks
//! of subkeys, and the enrollments of admins and devices.
//!
//! Each flush writes them to the manifest, and a start adds those that it replays from the log.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::store::address::{self, Tier};
use crate::store::{View, in_fair_order};

/// Of each kind, so many are chosen by recency alone, and so many more are shared down the tree, where a thief's push out
/// only each other. An enrollment undoes no yes, and can take a long chain along.
const PLACES: [(usize, usize); 3] = [(16, 16), (16, 16), (8, 0)];
const THINNED_AT: usize = 128;

/// The addresses of each kind, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::store) struct LatestItems([Arc<Vec<Arc<[u8]>>>; PLACES.len()]);

impl LatestItems {
    pub fn note(&mut self, address: &[u8]) {
        let kind = match Tier::of(address) {
            Tier::Rest if address::is_of_roster(address) => 0,
            Tier::RevokedSubkeys => 1,
            Tier::Members => 2,
            _ => return,
        };
        let items = Arc::make_mut(&mut self.0[kind]);
        items.push(address.into());
        if items.len() >= THINNED_AT {
            *items = chosen(items, PLACES[kind]).cloned().collect();
        }
    }

    /// Only those that a meeting would name.
    pub fn thinned(&self) -> Self {
        Self(std::array::from_fn(|kind| Arc::new(chosen(&self.0[kind], PLACES[kind]).cloned().collect())))
    }
}

fn chosen(items: &[Arc<[u8]>], (latest, shared): (usize, usize)) -> impl Iterator<Item = &Arc<[u8]>> {
    let (earlier, latest) = items.split_at(items.len().saturating_sub(latest));
    let chains = earlier.iter().map(|item| address::chain_at(item)).enumerate().rev().collect();
    let shared = in_fair_order(chains, 1, |(_, chain)| (chain, 1)).into_iter().take(shared);
    shared.map(|(place, _)| place).sorted().map(|place| &earlier[place]).chain(latest)
}

impl View {
    /// Their addresses. Some may have been cut off since.
    pub(crate) fn latest_items(&self) -> impl Iterator<Item = &[u8]> {
        self.latest_items
            .0
            .iter()
            .zip(PLACES)
            .flat_map(|(items, places)| chosen(items, places))
            .map(|address| &**address)
    }
}
