//! The memtable: the index entries that have not been flushed to a sorted table yet.
//!
//! It is a few **layers**, which its clones share. Only the newest changes. A writer copies that one if it is small,
//! and otherwise begins another. So a large commit copies nothing, and a flush drops whole layers.

use std::borrow::Borrow;
use std::collections::{BTreeSet, btree_set};
use std::ops::Bound;
use std::sync::Arc;

use strum::EnumCount;

use super::filter::{Filter, Hash};
use super::schema::Keyspace;
use crate::store::log::Position;

/// A layer is copied while it has fewer entries than this, or than a quarter of all, so that layers stay few.
const SMALL_LAYER: usize = 64;
/// Enough for the largest commit.
const FILTER_BYTES: usize = 16 << 10;

#[derive(Clone, Default)]
pub struct Memtable(Vec<Arc<Layer>>);

#[derive(Clone)]
struct Layer {
    /// The same in every copy of this layer.
    identity: Arc<()>,
    keyspaces: [BTreeSet<Entry>; Keyspace::COUNT],
    filter: Filter,
    len: usize,
    /// No entry has a later position, so a new record's entries are not in this layer.
    last_position: Position,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    /// Its first eight bytes, so that most comparisons follow no pointer.
    head: u64,
    bytes: Arc<[u8]>,
}

impl Borrow<[u8]> for Entry {
    fn borrow(&self) -> &[u8] {
        &self.bytes
    }
}

/// Merges the layers. It has the next entry of each, and the rest.
pub struct MemtableIter<'a>(Vec<(&'a Entry, btree_set::Range<'a, Entry>)>);

impl Memtable {
    pub fn insert(&mut self, bytes: &[u8]) {
        let is_closed =
            |layer: &Arc<Layer>| Arc::strong_count(layer) > 1 && layer.len >= SMALL_LAYER.max(self.len() / 4);
        if self.0.last().is_none_or(is_closed) {
            let (identity, keyspaces, len, last_position) = Default::default();
            self.0.push(Arc::new(Layer {
                identity,
                keyspaces,
                filter: Filter(vec![0; FILTER_BYTES]),
                len,
                last_position,
            }));
        }
        let (newest, older) = self.0.split_last_mut().expect("there is a layer");
        let (keyspace, hash) = (usize::from(bytes[0]), Hash::of(bytes));
        let head = u64::from_be_bytes(std::array::from_fn(|i| bytes.get(i).copied().unwrap_or(0)));
        let entry = Entry { head, bytes: bytes.into() };
        let at = super::entry::split(bytes).1;
        if older.iter().any(|layer| at <= layer.last_position && layer.keyspaces[keyspace].contains(&entry)) {
            return;
        }
        let layer = Arc::make_mut(newest);
        hash.into_iter().for_each(|hash| layer.filter.insert(hash));
        layer.last_position = layer.last_position.max(at);
        layer.len += usize::from(layer.keyspaces[keyspace].insert(entry));
    }

    /// The entries from `start` up to `end`, within one keyspace. They come layer by layer, the newest first, so that
    /// none need be compared.
    pub fn between<'a>(&'a self, start: &'a [u8], end: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let bounds = (Bound::Included(start), Bound::Excluded(end.max(start)));
        let layers = self.0.iter().rev().map(|layer| &layer.keyspaces[usize::from(start[0])]);
        layers.flat_map(move |entries| entries.range::<[u8], _>(bounds)).map(|entry| &*entry.bytes)
    }

    /// The entries from `start` to the end of its keyspace. It may leave out those that do not begin with `hash`.
    pub fn seek(&self, hash: Option<Hash>, start: &[u8]) -> MemtableIter<'_> {
        let mut sources = Vec::new();
        for layer in self.0.iter().filter(|layer| hash.is_none_or(|hash| layer.filter.may_hold(hash))) {
            if let Some(entries) =
                start.first().and_then(|keyspace| layer.keyspaces.get(usize::from(*keyspace)))
            {
                let mut rest = entries.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
                sources.extend(rest.next().map(|first| (first, rest)));
            }
        }
        MemtableIter(sources)
    }

    pub fn with_prefix(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> {
        self.seek(Hash::of(prefix), prefix).take_while(|entry| entry.starts_with(prefix))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|layer| layer.len).sum()
    }

    /// The entries that have been inserted since this memtable was `earlier`.
    pub fn without(&self, earlier: &Self) -> Self {
        let rest = |layer: &Arc<Layer>| {
            let Some(before) = earlier.0.iter().find(|it| Arc::ptr_eq(&it.identity, &layer.identity)) else {
                return Some(layer.clone());
            };
            (layer.len > before.len).then(|| {
                let keyspaces =
                    std::array::from_fn(|index| &layer.keyspaces[index] - &before.keyspaces[index]);
                let (identity, filter) = (layer.identity.clone(), layer.filter.clone());
                Arc::new(Layer { identity, keyspaces, filter, len: layer.len - before.len, ..**layer })
            })
        };
        Self(self.0.iter().filter_map(rest).collect())
    }
}

impl<'a> Iterator for MemtableIter<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (place, (next, rest)) = self.0.iter_mut().enumerate().min_by_key(|(_, (next, _))| *next)?;
        let least = *next;
        match rest.next() {
            Some(entry) => *next = entry,
            None => drop(self.0.swap_remove(place)),
        }
        Some(&least.bytes)
    }
}
