//! A device whose store was wiped starts from a file of the write-ahead log, which anyone has written.
//!
//! An input is a fact file. Its first entry is the label and the others are the records, which all get good checksums.
//! Any other input is taken for the bytes that follow the label.

use meetsync::fact::file;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::Image;

use super::fixture::FIXTURE;
use super::format_12::stamped;
use super::second_copy::{open, revoked};
use crate::world::genesis::GENESIS;

const FIRST_RECORD: usize = 4096;
/// No loss, the first edition, and no record needed.
const PLAIN_LABEL: [u8; 6] = [0; 6];

pub fn replay(input: &[u8]) {
    let second = holding(input);
    let device = open(Image::new(), &second);
    FIXTURE.assert_genuine(&device);
    assert!(!device.status().expect("the store is sound").caught_up);
    assert_eq!(revoked(&open(Image::new(), &second)), revoked(&device), "reading the home has harmed it");
}

/// Each revocation under each origin, whatever that then takes its bytes for.
pub fn seeds() -> Vec<Vec<u8>> {
    let revocations = || FIXTURE.held.iter().filter(|fact| fact.as_revocation().is_some());
    let origins: [&[u8]; 9] = [&[0], &[1, 0], &[2, 0], &[3, 99], &[4], &[5], &[6], &[7, 0], &[7, 1]];
    let seeds = origins.map(|origin| {
        let sized = |bytes| postcard::to_stdvec(bytes).expect("a vector takes any size");
        let records = revocations().map(|fact| [origin, &sized(fact.bytes())].concat());
        file::encode([PLAIN_LABEL.to_vec()].into_iter().chain(records))
    });
    let found = revoked(&open(Image::new(), &holding(&seeds[0])));
    assert!(found.contains(&true), "the fuzzer would never see a revocation");
    seeds.into()
}

fn holding(input: &[u8]) -> FaultyDisk {
    let frame = |body: &[u8]| stamped(0, &[&(body.len() as u16).to_le_bytes(), body].concat());
    let frames: Result<Vec<_>, _> = file::entries(input).map(|entry| entry.map(frame)).collect();
    let (mut bytes, records) = match frames.as_deref() {
        Ok([label, records @ ..]) => (label.clone(), records.concat()),
        _ => (frame(&PLAIN_LABEL), input.to_vec()),
    };
    bytes.resize(FIRST_RECORD, 0);
    bytes.extend(records);
    FaultyDisk::holding(Image::from([(format!("home-{:016x}", GENESIS.charter.id().short()), bytes)]))
}
