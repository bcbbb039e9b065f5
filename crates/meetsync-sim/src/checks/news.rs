//! What two devices must share, item by item, and what a peer had of that to tell.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use meetsync::fact::{Fact, Key};
use meetsync::ingest::Allowances;

use super::Model;

/// One thing on which two devices can differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The keys in whose subtrees it lies, from a root down.
    pub chain: Vec<Key>,
    pub says: Says,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Says {
    /// An accepted fact.
    Fact(Fact),
    /// This key, which the last of the chain enrolled, is revoked.
    Revoked(Key),
}

/// A meeting on which a device's answers might rest. The link keeps it up to date, without asking either device.
pub struct Contact {
    pub peer: Key,
    pub began: Duration,
    /// What the peer held then, and the device lacked. A liar can withhold anything, so it has none.
    pub news: Vec<Item>,
    /// The peer has been heard, and it was fit to be a witness or it lies.
    pub counts: Cell<bool>,
    /// All that the peer can have offered: what it holds, and what a liar plants.
    pub peer_holds: RefCell<Rc<Model>>,
    pub planted: Vec<Fact>,
    pub peer_allowances: Allowances,
}

impl Model {
    pub fn items(&self) -> impl Iterator<Item = Item> + use<'_> {
        let live = self.valid.values().filter(|fact| self.is_live(fact));
        let facts =
            live.map(|fact| Item { chain: self.chain(fact).collect(), says: Says::Fact(fact.clone()) });
        let marks = self.revoked.iter().flat_map(|key| {
            self.live_grants(*key).map(|grant| Item { chain: grant.above.clone(), says: Says::Revoked(*key) })
        });
        facts.chain(marks)
    }

    /// Whether an item is missing here, and is not known to be cut off.
    pub fn lacks(&self, item: &Item) -> bool {
        let is_held = match &item.says {
            Says::Fact(fact) => self.holds(fact),
            Says::Revoked(key) => self.revoked.contains(key),
        };
        !is_held && self.spares(&item.chain)
    }
}

impl Item {
    pub fn lies_in_any(&self, subtrees: &[Vec<Key>]) -> bool {
        subtrees.iter().any(|subtree| self.chain.starts_with(subtree))
    }
}
