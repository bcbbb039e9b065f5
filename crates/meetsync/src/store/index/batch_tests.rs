//! Memtables that are shared and flushed, and searches that are done ahead, each against a set in memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::key::IndexKey;
use super::{HashPrefix, Index, ReadContext, schema};
use crate::fact::FactId;
use crate::platform::MemoryDisk;

fn key(number: u32) -> IndexKey {
    schema::ids().with(&FactId::of(&number.to_le_bytes())).with(false)
}

fn hashes(numbers: impl Iterator<Item = u32>) -> Vec<HashPrefix> {
    numbers.map(|number| *key(number).first_chunk().unwrap()).collect()
}

fn positions(index: &Index, number: u32) -> Vec<u64> {
    let mut scan = index.scan(&key(number)).unwrap();
    std::iter::from_fn(|| scan.next_position().unwrap()).collect()
}

#[test]
fn a_probe_hides_nothing_whatever_is_inserted_flushed_or_merged_after_it() {
    for seed in 0..20 {
        let (disk, context) = (MemoryDisk::default(), ReadContext::new(Arc::default()));
        let (mut rng, mut index, mut all) =
            (fastrand::Rng::with_seed(seed), Index::default(), BTreeSet::new());
        let mut unflushed = Vec::new();
        for step in 0..40 {
            match rng.u8(..6) {
                0 if !unflushed.is_empty() => {
                    let source: Index = rng.choice(std::mem::take(&mut unflushed)).unwrap();
                    index.flush(
                        source
                            .unflushed()
                            .write_table(&disk, step, context.clone(), &Default::default())
                            .unwrap(),
                        &source,
                    );
                }
                1 if index.tables.len() > 1 => {
                    let inputs = index.tables[rng.usize(..index.tables.len() - 1)..][..2].to_vec();
                    let merged = Index::of(inputs.clone())
                        .write_table(&disk, step, context.clone(), &Default::default())
                        .unwrap();
                    index.replace(&[inputs[0].number, inputs[1].number], &merged);
                }
                2 => {
                    index.probed = None;
                    index.probe(hashes(0..300), &context.filters).unwrap();
                }
                _ => {
                    for _ in 0..rng.usize(..120) {
                        // Some entries are inserted twice.
                        let (number, at) = (rng.u32(..400), index.tables.iter().map(|it| it.entries).sum());
                        if all.insert((number, at)) || positions(&index.unflushed(), number).contains(&at) {
                            index.insert(key(number), at);
                        }
                    }
                    unflushed.push(index.clone());
                }
            }
            for number in 0..400 {
                let expected = all.range((number, 0)..(number + 1, 0)).map(|(_, at)| *at).collect_vec();
                assert_eq!(positions(&index, number), expected, "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn a_large_table_has_a_filter_only_while_a_backlog_is_under_way() {
    const ENTRIES: u32 = 140_000;
    let (disk, context, mut memory) =
        (MemoryDisk::default(), ReadContext::new(Arc::default()), Index::default());
    (0..ENTRIES).for_each(|number| memory.insert(key(number), number.into()));
    let mut index = Index::of([memory.write_table(&disk, 1, context.clone(), &Default::default()).unwrap()]);

    index.probe(hashes(0..300), &context.filters).unwrap();
    assert_eq!(context.filters.bytes(), 0);
    let asked = ENTRIES - 2000..ENTRIES + 2000;
    index.probe(hashes(asked.clone()), &context.filters).unwrap();
    assert_eq!(context.filters.bytes(), ENTRIES as usize);
    for number in asked {
        assert_eq!(
            positions(&index, number),
            Vec::from_iter((number < ENTRIES).then_some(u64::from(number)))
        );
    }
    index.probed = None;
    assert_eq!(context.filters.bytes(), 0);
}
