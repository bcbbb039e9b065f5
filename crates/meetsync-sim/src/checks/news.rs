//! What two devices must share, item by item, and what a peer had of that to tell.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use meetsync::fact::{Fact, Key};
use meetsync_testkit::Model;

/// One thing on which two devices can differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The keys in whose subtrees it lies, from a root down.
    pub chain: Vec<Key>,
    pub says: Says,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Says {
    /// A live fact of the tree.
    Fact(Fact),
    /// This key, which the last of the chain enrolled, is revoked.
    Revoked(Key),
}

/// A meeting on which a device's answers might rest. The link keeps it up to date, without asking either device.
pub struct Contact {
    pub peer: Key,
    /// The chain that it shows if it is asked for one, which a full subtree may keep out of the store.
    pub chain: Vec<Key>,
    /// What it held after its last call.
    pub peer_holds: RefCell<Rc<Model>>,
    pub began: Duration,
    /// When the device's session was last called.
    pub last_call: Cell<Duration>,
    /// What the device held then, and the keys that an honest peer knew to be revoked.
    pub held: Rc<Model>,
    pub revoked_at_peer: BTreeSet<Key>,
    /// What the peer held then, and the device lacked. A liar can withhold anything, so it has none.
    pub news: Vec<Item>,
    /// The keys that the peer knew to be revoked then, in the slots that it has got since. Each is added when the
    /// device hears something that the peer said after that. Also the keys whose revocations the peer had declined.
    pub late_news: RefCell<Vec<Item>>,
    /// The peer has been heard, and it was fit to be a witness or it lies.
    pub counts: Cell<bool>,
    /// The peer is unconfirmed, having caught up from this confirmed device alone. It keeps this device fresh, but is
    /// no independent witness.
    pub echoes: Cell<bool>,
    /// The peer has lost its store too, and says that its second copy is whole. That may make it an independent
    /// witness.
    pub remembers: Cell<bool>,
    /// The device has reported it as complete, and its honest peer as a witness.
    pub is_whole: Cell<bool>,
    /// The subtrees that have been full at the peer since then.
    pub full_at_peer: RefCell<Vec<Vec<Key>>>,
    /// Those that were full at the device itself, from then until its restart.
    pub full_before_restart: RefCell<Vec<Vec<Key>>>,
    /// The smaller of the two sides' caps on the subtrees that they leave out.
    pub most_left_out: usize,
    pub warnings: RefCell<super::Warnings>,
    pub compared: RefCell<super::Compared>,
    /// How often the device had been looked at by then.
    pub calls: u64,
}

impl Contact {
    pub fn keeps_fresh(&self) -> bool {
        self.counts.get() || self.echoes.get()
    }

    /// Its news, but for what a subkey signed that it has revoked since. No answer rests on that.
    pub fn due_news(&self) -> impl Iterator<Item = &Item> {
        let holds = self.peer_holds.borrow().clone();
        let is_fallen_subkey =
            move |key: &Key| holds.revoked.contains(key) && holds.member_chains(*key).next().is_none();
        self.news.iter().filter(move |item| !item.chain.last().is_some_and(&is_fallen_subkey))
    }

    pub fn has_told_of(&self, item: &Item) -> bool {
        self.news.contains(item) || self.late_news.borrow().contains(item)
    }
}

/// A set of facts, seen as the items on which two devices can differ.
pub trait Items {
    fn items(&self) -> impl Iterator<Item = Item>;
    /// One for each live enrollment of a key that is revoked.
    fn markers_of(&self, key: Key) -> impl Iterator<Item = Item>;
    /// Whether an item is missing here, and is not known to be cut off.
    fn lacks(&self, item: &Item) -> bool;
}

impl Items for Model {
    fn items(&self) -> impl Iterator<Item = Item> {
        let facts = self
            .live()
            .map(|fact| Item { chain: self.chain(fact).collect(), says: Says::Fact(fact.clone()) });
        facts.chain(self.revoked.iter().flat_map(|key| self.markers_of(*key)))
    }

    fn markers_of(&self, key: Key) -> impl Iterator<Item = Item> {
        self.live_grants(key).map(move |grant| Item { chain: grant.above.clone(), says: Says::Revoked(key) })
    }

    fn lacks(&self, item: &Item) -> bool {
        let is_held = match &item.says {
            Says::Fact(fact) => self.holds(fact),
            Says::Revoked(key) => self.revoked.contains(key),
        };
        !is_held && self.none_revoked(&item.chain)
    }
}

impl Item {
    pub fn lies_in_any(&self, subtrees: &[Vec<Key>]) -> bool {
        subtrees.iter().any(|subtree| self.chain.starts_with(subtree))
    }
}
