//! Writes a store as the first release did, less its index, which a conversion does not read.

use meetsync_testkit::disk::Image;

use crate::machine::log::Log;
use crate::world::Registry;
use crate::world::genesis::GENESIS;

const FLAGS: u8 = 0x0f;
const ENDS_COMMIT: u8 = 2;
const STORE_ID: u64 = 1;

/// The records of `store`, in a closed segment and in an open one. `registry` must know their facts.
pub fn rewritten(store: &Image, registry: &Registry) -> Image {
    let records = Log::of(store, Some(registry)).records();
    let (mut log, mut closed_end) = (Vec::new(), 0);
    for (number, record) in records.iter().enumerate() {
        let flags = store[&segment_name(record.segment)][record.bytes.start] & FLAGS;
        let (fact, before) = (record.fact.bytes(), last_checksum(&log[closed_end..]));
        let bytes = [&(fact.len() as u16).to_le_bytes()[..], &[flags], &before, fact].concat();
        log.extend(stamped(log.len(), &bytes));
        if closed_end == 0 && flags & ENDS_COMMIT != 0 && number >= records.len() / 3 {
            closed_end = log.len();
        }
    }
    let (closed, open) = log.split_at(closed_end);
    let (segment, history) = (closed_end as u64, u32::from_le_bytes(last_checksum(closed)));
    let (extents, discarded, indexed, rebuilt_at) = (vec![[0, 0, segment]], Vec::<u64>::new(), segment, 0u64);
    let (caught_up, doubted_made_with_and_damage) = (true, [None::<()>; 3]);
    let header = (GENESIS.charter.id(), STORE_ID, extents, segment, discarded, indexed, history, rebuilt_at);
    let manifest = postcard::to_stdvec(&(12u32, header, caught_up, doubted_made_with_and_damage));

    let end = [&(log.len() as u64).to_le_bytes()[..], &last_checksum(open), &STORE_ID.to_le_bytes()].concat();
    let mut head = stamped(0, &end);
    head.resize(4096, 0);
    head.extend(stamped(4096, &end));
    Image::from([
        (segment_name(0), closed.to_vec()),
        (segment_name(segment), open.to_vec()),
        ("manifest".into(), stamped(0, &manifest.expect("it is plain data"))),
        ("head".into(), head),
    ])
}

/// With the checksum that binds bytes to their place.
pub fn stamped(place: usize, bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(&[&(place as u64).to_le_bytes(), bytes].concat()).to_le_bytes()].concat()
}

fn last_checksum(segment: &[u8]) -> [u8; 4] {
    segment.last_chunk().copied().unwrap_or_default()
}

fn segment_name(segment: u64) -> String {
    format!("facts-{segment:012x}")
}
