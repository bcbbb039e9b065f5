//! Blocks, trees and scans, each against a sorted map in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use super::block::{BlockReader, BlockWriter};
use super::blocks::{BlockSink, BlockSource};
use super::entry::{ItemState, Posting};
use super::key::{IndexKey, Payload};
use super::schema::Keyspace;
use super::tree::{Cursor, Tree, TreeWriter};
use super::{Index, ReadContext};
use crate::fact::FactId;
use crate::platform::{Disk, MemoryDisk};
use crate::store::address::Span;
use crate::store::sums::{Counts, Digest, Sketch, Sum};

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// A key with any bytes, in a keyspace that has a Bloom filter.
fn any_key(bytes: &[u8]) -> IndexKey {
    IndexKey::<(Payload, ())>::start(Keyspace::Ids).with(bytes)
}

/// Few different bytes, so that keys share prefixes and are prefixes of each other.
fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(&[0, 1, 0xff][..]), 0..=most)
}

/// Some are long enough to need two-byte lengths.
fn key() -> impl Strategy<Value = Vec<u8>> {
    let padding = prop_oneof![4 => Just(0), 1 => 120..135usize];
    (bytes(6), padding, bytes(6)).prop_map(|(start, padding, end)| [start, vec![1; padding], end].concat())
}

/// Either all have values, as running totals do, or none, or they are mixed. Keys of one length take the short form.
fn map(most: usize) -> impl Strategy<Value = Map> {
    let value = |len| (any::<u8>(), len).prop_map(|(byte, len)| vec![byte; len]);
    let alike = vec(prop::sample::select(&[0, 0, 0, 1, 0xff][..]), 12);
    prop_oneof![
        btree_map(key(), value(1..200usize), 0..most),
        btree_map(key(), value(0..3usize), 0..most),
        btree_map(prop_oneof![9 => alike, 1 => key()], Just(Vec::new()), 0..most),
    ]
}

/// Mostly ascending, with steps of one entry between them, and some that lie behind.
fn targets() -> impl Strategy<Value = Vec<Vec<u8>>> {
    vec((key(), prop::option::of(prop_oneof![9 => Just(Vec::new()), 1 => key()])), 1..40).prop_map(
        |mut targets| {
            targets.sort();
            targets.into_iter().flat_map(|(ahead, any)| [Some(ahead), any]).flatten().collect()
        },
    )
}

/// Where a reader should stand after each move: at least one entry on, and not below the target.
fn stops<'a>(map: &'a Map, targets: &'a [Vec<u8>]) -> impl Iterator<Item = Option<(&'a [u8], &'a [u8])>> {
    let mut entries = map.iter().map(|(key, value)| (&key[..], &value[..]));
    targets.iter().map(move |target| entries.find(|(key, _)| *key >= &target[..]))
}

proptest! {
    #[test]
    fn a_block_stops_where_a_map_would(map in map(60), targets in targets()) {
        let mut writer = BlockWriter::default();
        map.iter().for_each(|(key, value)| writer.push(key, value));
        let mut reader = BlockReader::new(writer.bytes);
        for (target, expected) in targets.iter().zip(stops(&map, &targets)) {
            let found = reader.advance_to(target).unwrap();
            prop_assert_eq!(found.then(|| (reader.key(), reader.value())), expected);
        }
    }

    #[test]
    fn no_bytes_make_a_block_panic(bytes in vec(prop_oneof![0..4u8, any::<u8>()], 0..100), targets in targets()) {
        let mut reader = BlockReader::new(bytes);
        for target in &targets {
            if reader.advance_to(target).is_ok_and(|found| found) {
                let _ = (reader.key(), reader.value());
            }
        }
    }

    /// The largest of these are three levels high.
    #[test]
    fn a_tree_stops_where_a_map_would(map in prop_oneof![map(30), map(3000)], targets in targets()) {
        let file = MemoryDisk::default().create("tree").unwrap();
        let (mut sink, mut writer) = (BlockSink::new(file.clone(), 7), TreeWriter::new(2048));
        map.iter().for_each(|(key, value)| writer.push(&mut sink, key, value).unwrap());
        let tree = Tree::new(writer.finish(&mut sink).unwrap(), false);
        sink.finish(&[]).unwrap();
        let source = BlockSource::new(file, 7, ReadContext::new(Arc::default()));

        for target in targets.iter().filter(|_| map.values().all(|value| !value.is_empty())) {
            let before = map.range(..target.clone()).next_back().map(|(key, _)| key.clone());
            prop_assert_eq!(tree.key_before(&source, target).unwrap(), before);
        }
        for targets in [targets, vec![Vec::new(); map.len() + 1]] {
            let mut expected = stops(&map, &targets);
            let mut cursor = Cursor::seek(&source, &tree, &targets[0]).unwrap();
            prop_assert_eq!(Some(cursor.entry()), expected.next());
            for (target, expected) in targets[1..].iter().zip(expected) {
                cursor.advance_to(target).unwrap();
                prop_assert_eq!(cursor.entry(), expected);
            }
        }
    }

    #[test]
    fn a_scan_sees_runs_and_memory_as_one_set(
        batches in vec(vec(key(), 0..300), 1..5),
        prefix in bytes(2),
        moves in vec((0..3usize, key(), 2..10usize), 0..60),
    ) {
        let (disk, context) = (MemoryDisk::default(), ReadContext::new(Arc::default()));
        let (mut index, mut all) = (Index::default(), BTreeSet::new());
        for (number, batch) in (0..).zip(&batches) {
            let at = all.len() as u64;
            index.flush(index.unflushed().write_table(&disk, number, context.clone(), &Default::default()).unwrap(), &index.clone());
            for (at, key) in (at..).zip(batch) {
                index.insert(any_key(key), at);
                all.insert(any_key(key).at(at).to_vec());
            }
        }
        let prefix = any_key(&prefix);
        let mut scan = index.scan(&prefix).unwrap();
        let mut expected = all.iter().map(Vec::as_slice).filter(|entry| entry.starts_with(&prefix)).peekable();
        for (kind, key, len) in moves {
            prop_assert_eq!(scan.entry(), expected.peek().copied());
            let Some(here) = expected.peek().copied() else { break };
            let (target, group) = ([&prefix[..], &key].concat(), &here[..here.len().min(prefix.len() + len)]);
            match kind {
                0 => scan.advance().unwrap(),
                1 => scan.skip_to(&target).unwrap(),
                _ => scan.skip_group(len).unwrap(),
            }
            let is_passed = |entry: &&[u8]| [*entry == here, **entry < *target, entry.starts_with(group)][kind];
            while expected.next_if(is_passed).is_some() {}
        }
    }
}

/// Keys of five bytes, whose hashes are few enough that some have one entry, some several and some a few leaves' worth.
fn hashed_keys() -> impl Strategy<Value = Vec<[u8; 5]>> {
    let key = prop_oneof![
        20 => any::<[u8; 5]>(),
        20 => (any::<u8>(), 0..8u8, any::<u8>()).prop_map(|(a, b, rest)| [a, b, 0, 0, rest]),
        1 => any::<u8>().prop_map(|rest| [7, 7, 7, 7, rest]),
    ];
    prop_oneof![vec(key.clone(), 0..100), vec(key, 0..20_000)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// The second lookup is served by the caches. The largest tables are three levels high, and overflow those.
    #[test]
    fn a_lookup_by_hash_finds_what_a_set_would(keys in hashed_keys(), has_filter: bool) {
        let (disk, context) = (MemoryDisk::default(), ReadContext::new(Arc::default()));
        let (mut index, mut all) = (Index::default(), BTreeSet::new());
        for (at, key) in (0..).zip(&keys) {
            index.insert(any_key(key), at);
            all.insert(any_key(key).at(at).to_vec());
        }
        let caps = crate::Caps { stored_filter_bytes: usize::from(has_filter) << 20, ..Default::default() };
        let index = Index::of([index.write_table(&disk, 0, context, &caps).unwrap()]);
        let neighbours = |&[a, b, c, d, e]: &[u8; 5]| {
            let hash = u32::from_be_bytes([a, b, c, d]);
            let hashes = [hash, hash.wrapping_sub(1), hash.wrapping_add(1)].map(|it| it.to_be_bytes().to_vec());
            hashes.into_iter().chain([e, e ^ 1].map(|last| vec![a, b, c, d, last]))
        };
        for prefix in keys.iter().flat_map(neighbours).collect::<BTreeSet<_>>() {
            let prefix = any_key(&prefix);
            let mut scan = index.scan(&prefix).unwrap();
            for expected in all.range(prefix.to_vec()..).take_while(|entry| entry.starts_with(&prefix)) {
                prop_assert_eq!(scan.entry(), Some(&expected[..]));
                scan.advance().unwrap();
            }
            prop_assert_eq!(scan.entry(), None);
        }
    }
}

/// Sketches of many sizes over ranges that share their ends. There are more than the cache holds, and each comes twice.
#[test]
fn a_cached_sum_is_the_sum_of_its_range() {
    let (disk, context) = (MemoryDisk::default(), ReadContext::new(Arc::default()));
    let mut in_memory = Index::default();
    for at in 0..20_000u64 {
        let id = FactId::of(&at.to_le_bytes());
        let posting = Posting { id, state: ItemState::Live, cost: 1, at };
        in_memory.insert(posting.entry(&[&[3][..], &id.0].concat()), at);
    }
    let on_disk = Index::of([in_memory.write_table(&disk, 0, context, &Default::default()).unwrap()]);
    fn compare<S: Sum + PartialEq>(both: [&Index; 2], span: &Span, empty: S) {
        let [expected, first, second] = [both[0], both[1], both[1]].map(|index| {
            let mut sum = empty.clone();
            index.add_to(&mut sum, span, &empty).unwrap();
            sum
        });
        assert!(first == expected && second == expected);
    }
    for [start, end] in [0, 1, 2, 90, 200, 255].into_iter().array_combinations() {
        let (both, span) = ([&in_memory, &on_disk], vec![3, start]..vec![3, end]);
        compare(both, &span, Counts::default());
        compare(both, &span, Digest::default());
        for cells in [0, 40, 64, 65, 1000, 600, 2048] {
            compare(both, &span, Sketch::empty(cells));
        }
    }
}

/// Three tables and the memtable, with the cause in each place and the effect in each place from there on.
#[test]
fn a_search_after_a_cause_skips_only_the_tables_before_it() {
    let [cause, effect, other] = [b"cause", b"after", b"other"].map(|key| any_key(key));
    for (cause_in, effect_in) in (0..4).cartesian_product(0..5) {
        let (disk, context, mut index) =
            (MemoryDisk::default(), ReadContext::new(Arc::default()), Index::default());
        for place in 0..4 {
            for (key, its_place) in [(&other, place), (&cause, cause_in), (&effect, effect_in)] {
                if its_place == place {
                    index.insert(key.clone(), place);
                }
            }
            if place < 3 {
                let table = index.unflushed().write_table(&disk, place, context.clone(), &Default::default());
                index.flush(table.unwrap(), &index.clone());
            }
        }
        assert_eq!(index.has_after(&effect, &cause).unwrap(), (cause_in..4).contains(&effect_in));
    }
}
