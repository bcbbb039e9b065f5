//! The small twin of `Memory` in `full_size/test_short_runs.py`. It is a program of its own, since it counts allocations.

use std::sync::Arc;

use meetsync::Settings;
use meetsync::platform::{Disk, Folder, MemoryDisk};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{Network, settings};

/// With fewer, the 6 MB that any audit takes would hide the rest.
const FACTS: usize = 150_000;
/// Only so small a store takes that many. The audit sorts on disk, in runs that stop growing at half a million facts.
const MOST_BYTES_PER_FACT: u64 = 60;

#[test]
fn an_audit_keeps_few_bytes_for_each_fact() {
    assert_few_bytes_are_kept(settings());
}

#[test]
#[should_panic(expected = "bytes for each fact")] // Known issue: bug 1290.
fn so_does_an_audit_with_no_room_to_sort_on_disk() {
    assert_few_bytes_are_kept(Settings { disk_reserve_bytes: 1 << 60, ..settings() });
}

fn assert_few_bytes_are_kept(settings: Settings) {
    let net = Network::new();
    // What is written to a disk in memory would be counted, and what other threads allocate would not.
    let (folder, member) = (tempfile::tempdir().unwrap(), &net.teams[20][4]);
    let disk = Arc::new(Folder::lock(folder.path()).unwrap());
    let filled = Arc::new(MemoryDisk::default());
    drop(net.device_on(filled.clone(), member, &net.filler(FACTS)));
    for name in filled.list().unwrap() {
        let file = filled.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(&mut bytes, 0).unwrap();
        disk.create(&name).unwrap().write_at(&bytes, 0).unwrap();
    }
    let device = net.restart(disk, member, Settings { verify_threads: 1, ..settings });
    let audit = || assert!(device.audit(&mut |_, _| {}).unwrap().is_sound());
    let per_fact = allocation_counter::measure(audit).bytes_max / FACTS as u64;
    assert!(per_fact <= MOST_BYTES_PER_FACT, "{per_fact} bytes for each fact");
}
