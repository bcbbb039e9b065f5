//! A start indexes the unflushed tail of the log again, and reads a long one on several threads.

use std::sync::Arc;

use meetsync::Settings;
use meetsync::platform::MemoryDisk;
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, held, settings};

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
