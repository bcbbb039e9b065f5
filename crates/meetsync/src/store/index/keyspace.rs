//! One keyspace within one sorted table: a B-tree, with a Bloom filter or a negative cache in front of it.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::blocks::{BlockHandle, BlockSink, BlockSource};
use super::filter::{Filter, Hash, NegativeCache};
use super::point::{Entries, Found};
use super::probing::HashPrefix;
use super::schema::Keyspace;
use super::tree::{Cursor, Root, Tree, TreeWriter};
use crate::store::error::Result;

/// What a sorted table's footer says of a keyspace.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Layout {
    pub entries: u64,
    root: Root,
    filter: Option<BlockHandle>,
}

pub struct KeyspaceWriter {
    tree: TreeWriter,
    filter: Option<Filter>,
    entries: u64,
}

impl KeyspaceWriter {
    pub fn new(keyspace: Keyspace, entries: u64, filter_bytes: usize) -> Self {
        // Each leaf stores its first key in full, and an item's key is long. Other leaves are read for a
        // single entry, so they are small.
        let leaf_bytes = if keyspace == Keyspace::Items { 4096 } else { 960 };
        Self {
            tree: TreeWriter::new(leaf_bytes),
            filter: Filter::for_keyspace(keyspace, entries, filter_bytes),
            entries,
        }
    }

    pub fn push(&mut self, sink: &mut BlockSink, entry: &[u8]) -> Result<()> {
        if let Some((filter, hash)) = self.filter.as_mut().and_then(|filter| Some((filter, Hash::of(entry)?)))
        {
            filter.insert(hash);
        }
        self.tree.push(sink, entry, &[])
    }

    pub fn finish(self, sink: &mut BlockSink) -> Result<Layout> {
        let filter = self.filter.map(|filter| sink.push(&filter.0)).transpose()?;
        Ok(Layout { entries: self.entries, root: self.tree.finish(sink)?, filter })
    }
}

pub struct KeyspaceReader {
    pub layout: Layout,
    tree: Tree,
    filter: OnceLock<Filter>,
    /// Used if there is no filter.
    absent: OnceLock<NegativeCache>,
}

impl KeyspaceReader {
    pub fn new(keyspace: Keyspace, layout: Layout) -> Self {
        let tree = Tree::new(layout.root, keyspace == Keyspace::Signers);
        Self { layout, tree, filter: OnceLock::new(), absent: OnceLock::new() }
    }

    pub fn seek<'a>(&'a self, source: &'a BlockSource, start: &[u8]) -> Result<Cursor<'a>> {
        Cursor::seek(source, &self.tree, start)
    }

    /// The entries from `start` on, which begins with `hash`. `None` if no entry does.
    #[inline]
    pub fn look_up<'a>(
        &'a self,
        source: &'a BlockSource,
        hash: Hash,
        start: &[u8],
    ) -> Result<Option<Entries<'a>>> {
        match self.filter(source)? {
            Some(filter) if !filter.may_hold(hash) => Ok(None),
            Some(_) => self.search(source, start),
            None => {
                let absent = self.absent.get_or_init(NegativeCache::default);
                if absent.contains(hash) {
                    return Ok(None);
                }
                let found = self.search(source, start)?;
                if found.is_none() {
                    absent.insert(hash);
                }
                Ok(found)
            }
        }
    }

    /// As [`Self::look_up`], but without asking the filter.
    pub fn search<'a>(&'a self, source: &'a BlockSource, start: &[u8]) -> Result<Option<Entries<'a>>> {
        let prefix: HashPrefix = *start.first_chunk().expect("it begins with a hash");
        let sole = match source.sole_entry(prefix) {
            Some(sole) => sole,
            None => match source.context.health.watch(self.tree.find(source, prefix))? {
                Found::Nothing => return Ok(None),
                Found::Unsure => return self.seek(source, start).map(Entries::Many).map(Some),
                Found::Sole(sole) => {
                    source.keep_sole_entry(prefix, &sole);
                    sole
                }
            },
        };
        Ok(Some(Entries::Sole(Some(sole).filter(|sole| **sole >= *start))))
    }

    /// The Bloom filter. It is loaded on first use.
    #[inline]
    pub fn filter(&self, source: &BlockSource) -> Result<Option<&Filter>> {
        if let Some(place) = self.layout.filter.filter(|_| self.filter.get().is_none()) {
            let bits = source.context.health.watch(source.read(place))?;
            self.filter.get_or_init(|| Filter(bits.to_vec()));
        }
        Ok(self.filter.get())
    }
}
