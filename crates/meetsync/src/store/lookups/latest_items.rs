//! The latest items of the kinds that somebody waits for, which a meeting moves ahead of a backlog: rosters, the marks
//! of subkeys, and the enrollments of admins and devices.
//!
//! It is kept in memory only. A start finds those again that it replays from the log.

use std::sync::Arc;

use itertools::Itertools;

use crate::store::address::{self, Tier};
use crate::store::{View, in_fair_order};

/// Of each kind, so many are chosen by recency alone. As many more are shared down the tree, where a thief's push out
/// only each other.
const PLACES: usize = 16;
const KINDS: usize = 3;
pub(crate) const MAX_LATEST_ITEMS: usize = KINDS * 2 * PLACES;

/// The addresses of each kind, oldest first.
#[derive(Clone, Default)]
pub(in crate::store) struct LatestItems([Arc<Vec<Arc<[u8]>>>; KINDS]);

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
        if items.len() >= 8 * PLACES {
            *items = chosen(items).cloned().collect();
        }
    }
}

fn chosen(items: &[Arc<[u8]>]) -> impl Iterator<Item = &Arc<[u8]>> {
    let (earlier, latest) = items.split_at(items.len().saturating_sub(PLACES));
    let chains = earlier.iter().map(|item| address::chain_at(item)).enumerate().rev().collect();
    let shared = in_fair_order(chains, 1, |(_, chain)| (chain, 1)).into_iter().take(PLACES);
    shared.map(|(place, _)| place).sorted().map(|place| &earlier[place]).chain(latest)
}

impl View {
    /// Their addresses. Some may have been cut off since.
    pub(crate) fn latest_items(&self) -> impl Iterator<Item = &[u8]> {
        self.latest_items.0.iter().flat_map(|items| chosen(items)).map(|address| &**address)
    }
}
