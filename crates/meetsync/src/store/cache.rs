//! The store's caches.

use std::hash::{BuildHasher, Hash};

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// The share of a cache that is kept for what has been asked for again. The crate's own 97% leaves newcomers
/// too little room: a batch of facts is gone through several times, and each pass would fetch everything anew.
const HOT_SHARE: f64 = 0.25;
/// Few, so that each is large enough to get its fair part of a batch.
const SHARDS: usize = 8;

/// A cache for items that weigh `capacity` in all. Its tables start with room for `items`.
pub fn new<K: Eq + Hash, V: Clone, W: Weighter<K, V> + Clone, B: BuildHasher + Clone + Default>(
    items: usize,
    capacity: u64,
    weighter: W,
) -> Cache<K, V, W, B> {
    let options = OptionsBuilder::new()
        .shards(SHARDS)
        .hot_allocation(HOT_SHARE)
        .estimated_items_capacity(items)
        .weight_capacity(capacity)
        .build()
        .expect("both capacities are given");
    Cache::with_options(options, weighter, B::default(), DefaultLifecycle::default())
}
