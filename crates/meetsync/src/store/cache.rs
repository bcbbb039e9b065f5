//! The settings that the store's caches share.

use std::hash::{BuildHasher, Hash};

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// The share of a cache that is kept for entries that were hit again. The crate's default of 97% leaves too
/// little for new entries: a batch of facts is read several times, and each pass would miss.
const HOT_SHARE: f64 = 0.25;
/// Few shards, so that each is large enough for its part of a batch.
const SHARDS: usize = 8;

/// A cache whose entries may weigh `capacity` in all. It starts with room for `items` entries.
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
