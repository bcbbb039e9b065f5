//! A device whose store was wiped starts from a second copy of its revocations, which anyone has written.
//!
//! An input is the file. If it is a fact file instead, its entries are written under good checksums.

use std::sync::Arc;

use meetsync::fact::file;
use meetsync::{Device, Platform};
use meetsync_testkit::disk::Image;
use meetsync_testkit::{FaultyDisk, VirtualClock};

use super::fixture::{self, FIXTURE, OWNER};
use super::format_12::stamped;
use crate::world::genesis::GENESIS;

pub fn restore(input: &[u8]) {
    let entry = |fact: &[u8]| {
        let len = fact.len() as u16;
        [&len.to_le_bytes()[..], &(!len).to_le_bytes(), &stamped(0, fact)].concat()
    };
    let entries: Result<Vec<_>, _> = file::entries(input).map(|fact| fact.map(entry)).collect();
    let bytes = entries.map_or(input.to_vec(), |entries| entries.concat());
    let name = format!("revocations-{:016x}", GENESIS.charter.id().short());
    let copy = FaultyDisk::holding(Image::from([(name, bytes)]));
    let device = open(Image::new(), &copy);
    FIXTURE.assert_genuine(&device);
    assert!(!device.status().expect("the store is sound").caught_up);
    assert_eq!(revoked(&open(Image::new(), &copy)), revoked(&device), "reading the copy has harmed it");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let copy = FaultyDisk::default();
    open(FIXTURE.store.clone(), &copy);
    assert!(revoked(&open(Image::new(), &copy)).contains(&true), "the fuzzer would never see a revocation");
    let revocations = FIXTURE.held.iter().filter(|fact| fact.revoked_key().is_some());
    // The gap's marker is an empty file, which has no byte to change.
    let files = copy.image().into_values().filter(|bytes| !bytes.is_empty());
    files.chain([file::encode(revocations)]).collect()
}

pub fn open(store: Image, copy: &FaultyDisk) -> Device {
    let platform = fixture::platform(&FaultyDisk::holding(store), &VirtualClock::default());
    let platform = Platform { second_disk: Some(Arc::new(copy.clone())), ..platform };
    let device = Device::open(platform, GENESIS.member(OWNER).identity(), fixture::settings());
    let device = device.expect("no copy keeps a device from starting");
    while device.maintain().expect("the disks are sound") {}
    device
}

pub fn revoked(device: &Device) -> Vec<bool> {
    let trust = device.trust().expect("the store is sound");
    GENESIS
        .members
        .iter()
        .map(|member| trust.is_revoked(&member.key()).expect("the store is sound"))
        .collect()
}
