//! Finds which sorted tables have any of a batch's hashes, so that all later lookups of those hashes can skip the other
//! tables.
//!
//! Nearly all such lookups find nothing, and a large table has no Bloom filter on disk to say so. So once a series of
//! batches has searched a table so often that reading its whole keyspace would have been as cheap, the table gets a
//! **temporary filter**. Temporary filters last only while some batch or meeting is under way, so an idle device has
//! none. `journal/decisions/bulk-path.md` has the figures.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::filter::{Filter, Hash};
use super::schema::Keyspace;
use super::{Index, SortedTable};
use crate::store::error::Result;

/// One search costs about as much as reading this many entries in order.
const ENTRIES_PER_SEARCH: u64 = 128;
/// The memory for temporary filters. At one byte an entry, which lets one search in 30 through, it is enough for 3
/// million facts. In a larger store the largest tables have no filter, and a lookup takes one read in each.
const MAX_FILTER_BYTES: usize = 6 << 20;

/// A keyspace's number and a hash.
pub type HashPrefix = [u8; Hash::PREFIX_BYTES];

/// A run of tables, as the number of entries before its first and up to the end of its last. No flush or merge changes
/// which entries that means.
pub type Run = Range<u64>;

#[derive(Clone, Default)]
pub struct Probed {
    found: HashMap<HashPrefix, Finding>,
    _filters: FilterLease,
}

#[derive(Clone)]
struct Finding {
    searched_up_to: u64,
    /// Of the tables that were searched, none outside this run has the hash.
    within: Run,
}

/// By table and keyspace.
type Filters = HashMap<(u64, u8), Demand>;

#[derive(Default)]
struct Demand {
    searches: u64,
    bytes: usize,
    filter: Arc<OnceLock<Filter>>,
}

/// Temporary filters last while one of these does. Every batch has one.
#[derive(Clone, Default)]
pub struct FilterLease(Arc<Mutex<Filters>>);

#[derive(Default)]
pub struct TemporaryFilters(Mutex<Weak<Mutex<Filters>>>);

impl TemporaryFilters {
    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.lease()
            .0
            .lock()
            .values()
            .filter_map(|demand| demand.filter.get())
            .map(|filter| filter.0.len())
            .sum()
    }

    pub fn lease(&self) -> FilterLease {
        let mut weak = self.0.lock();
        let filters = weak.upgrade().unwrap_or_default();
        *weak = Arc::downgrade(&filters);
        FilterLease(filters)
    }
}

impl Probed {
    pub fn extend(&mut self, later: Self) {
        self.found.extend(later.found);
    }

    /// A test of whether a table may have entries that begin with `prefix`.
    pub(super) fn may_have(&self, prefix: &[u8]) -> impl Fn(&Run) -> bool + use<> {
        let finding = prefix.first_chunk().and_then(|hash: &HashPrefix| self.found.get(hash)).cloned();
        move |table| {
            finding.as_ref().is_none_or(|Finding { searched_up_to, within }| {
                table.end > *searched_up_to || (table.start < within.end && within.start < table.end)
            })
        }
    }
}

impl Index {
    pub(super) fn runs(&self) -> impl Iterator<Item = (&Arc<SortedTable>, Run)> {
        self.tables.iter().scan(0, |end, table| {
            let start = std::mem::replace(end, *end + table.entries);
            Some((table, start..*end))
        })
    }

    /// Searches every table for `hashes`, and remembers the result in this copy of the index.
    pub fn probe(&mut self, mut hashes: Vec<HashPrefix>, filters: &TemporaryFilters) -> Result<()> {
        hashes.sort_unstable_by_key(|&[keyspace, hash @ ..]| (keyspace, u32::from_be_bytes(hash)));
        hashes.dedup();
        let filters = filters.lease().0;
        // Another batch's view may have newer tables than this one.
        let newest = self.tables.iter().map(|table| table.number).max();
        let is_used =
            |number| Some(number) > newest || self.tables.iter().any(|table| table.number == number);
        filters.lock().retain(|(number, _), _| is_used(*number));

        let mut found = self.probed.take().map(Arc::unwrap_or_clone).unwrap_or_default().found;
        hashes.retain(|hash| !found.contains_key(hash));
        found.reserve(hashes.len());
        for alike in hashes.chunk_by(|a, b| a[0] == b[0]) {
            found.extend(alike.iter().copied().zip(self.probe_keyspace(alike, &filters)?));
        }
        self.probed = Some(Arc::new(Probed { found, _filters: FilterLease(filters) }));
        Ok(())
    }

    fn probe_keyspace(&self, prefixes: &[HashPrefix], filters: &Mutex<Filters>) -> Result<Vec<Finding>> {
        let searched_up_to = self.runs().last().map_or(0, |(_, run)| run.end);
        let mut findings = vec![Finding { searched_up_to, within: 0..0 }; prefixes.len()];
        let hashes =
            Vec::from_iter(prefixes.iter().map(|prefix| Hash::of(prefix).expect("it is looked up by hash")));
        let keyspace = Keyspace::from_repr(prefixes[0][0]).expect("it has a hash");
        for (table, run) in self.runs() {
            let temporary = temporary_filter(filters, table, keyspace, prefixes.len() as u64)?;
            let filter = table.filter(keyspace)?.or(temporary.as_deref().and_then(OnceLock::get));
            // In a loop of their own, the filter's cache misses overlap.
            let passes = |place: &usize| filter.is_none_or(|filter| filter.may_hold(hashes[*place]));
            for place in Vec::from_iter((0..hashes.len()).filter(passes)) {
                let (prefix, within) = (&prefixes[place], &mut findings[place].within);
                let found = match filter {
                    Some(_) => table.search(prefix)?,
                    None => table.look_up(hashes[place], prefix)?,
                };
                if found.is_some_and(|found| found.key().is_some_and(|key| key.starts_with(prefix))) {
                    *within = if within.is_empty() { run.clone() } else { within.start..run.end };
                }
            }
        }
        Ok(findings)
    }
}

/// Counts some `searches`, and makes the filter once they have cost as much as making it does. Other threads go without
/// it meanwhile.
fn temporary_filter(
    filters: &Mutex<Filters>,
    table: &SortedTable,
    keyspace: Keyspace,
    searches: u64,
) -> Result<Option<Arc<OnceLock<Filter>>>> {
    let entries = table.entries_in(keyspace);
    if entries == 0 || table.filter(keyspace)?.is_some() {
        return Ok(None);
    }
    let (mut filters, bytes) = (filters.lock(), entries as usize);
    let has_room = filters.values().map(|demand| demand.bytes).sum::<usize>() + bytes <= MAX_FILTER_BYTES;
    let demand = filters.entry((table.number, keyspace as u8)).or_default();
    demand.searches += searches;
    let shared = demand.filter.clone();
    if demand.bytes == 0 && has_room && demand.searches * ENTRIES_PER_SEARCH >= entries {
        demand.bytes = bytes;
        drop(filters);
        let (table, mut filter) = (table.in_order(), Filter(vec![0; bytes]));
        if let Some(mut cursor) = table.seek(&[keyspace as u8])? {
            while let Some(entry) = cursor.key() {
                Hash::of(entry).into_iter().for_each(|hash| filter.insert(hash));
                cursor.advance()?;
            }
        }
        _ = shared.set(filter);
    }
    Ok(Some(shared))
}
