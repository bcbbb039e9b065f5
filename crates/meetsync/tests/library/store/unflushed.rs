//! A start indexes the unflushed tail of the log again, and reads a long one on several threads.

use std::sync::Arc;

use meetsync::Settings;
use meetsync::platform::MemoryDisk;
use meetsync_testkit::network::{give, held, settings};
use meetsync_testkit::{FaultyDisk, Network};

/// The tails are shorter and longer than the part that is read ahead.
#[test]
fn a_start_holds_the_same_facts_however_many_threads_read_the_tail() {
    let net = Network::new();
    let (disk, member) = (Arc::<MemoryDisk>::default(), &net.teams[0][1]);
    drop(net.device_on(disk.clone(), member, &[]));
    let start = |verify_threads| {
        let settings = Settings { verify_threads, flush_after_facts: 1 << 20, ..settings() };
        net.restart(disk.clone(), member, settings)
    };
    for facts in net.filler(3000).chunks(500) {
        let device = start(1);
        give(&device, facts);
        let before = (held(&device), device.status().unwrap().facts);
        drop(device);
        let device = start(4);
        assert_eq!((held(&device), device.status().unwrap().facts), before);
    }
}

/// The replay compares each roster with the version before, and from a cold disk would wait for each in turn.
#[test]
fn the_versions_before_the_rosters_of_a_tail_are_read_ahead() {
    const ROSTERS: u64 = 600;
    let (net, disk) = (Network::new(), FaultyDisk::default());
    let (team, member) = (&net.teams[0], &net.teams[0][1]);
    let rosters = |first| Vec::from_iter((0..ROSTERS).map(|n| net.roster(&team[0], first + 2 * n, team)));
    let start = |verify_threads, flush_after_facts| {
        let settings = Settings { verify_threads, flush_after_facts, ..settings() };
        net.restart(Arc::new(disk.clone()), member, settings)
    };
    drop(net.device_on(Arc::new(disk.clone()), member, &rosters(100)));
    let device = start(1, 1);
    while device.maintain().unwrap() {}
    drop(device);
    start(1, 1 << 20).add_facts(&rosters(101)).unwrap();

    let [alone, ahead] = [1, 4].map(|threads| disk.reads_during(|| drop(start(threads, 1 << 20))));
    assert!(ahead >= alone + ROSTERS as usize, "{ahead} reads, and {alone} with no reading ahead");
}
