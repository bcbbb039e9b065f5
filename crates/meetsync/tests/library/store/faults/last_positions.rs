//! Each compaction moves the log to higher positions, and those end at 2^39.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, Provenance, Settings, provision};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give};

use super::support::Tablet;

/// A repair goes on behind the last file that it finds.
fn tablet_with(net: &Network, positions_left: u64) -> Tablet<'_> {
    let tablet = Tablet::new(net, &net.teams[20][4], &[], Settings::default());
    let name = format!("facts-{:012x}", (1 << 39) - positions_left);
    tablet.store.create(&name).unwrap().write_at(&[0], 0).unwrap();
    tablet.mended()
}

#[test]
fn a_compaction_leaves_positions_for_commits_and_names_a_cure_that_works() {
    let net = Network::new();
    let (tablet, stolen) = (tablet_with(&net, 257 << 20), &net.teams[1][4]);
    let facts = [net.revoke(&net.root, stolen), net.enroll(stolen, Role::Subkey).enrollment()];
    give(&tablet.device, &facts);
    let error = tablet.device.compact(&mut |_, _| {}).unwrap_err().to_string();
    assert!(error.contains("positions") && error.contains("snapshot"), "{error}");
    give(&tablet.device, &net.filler(10));

    let (snapshot, platform) = (Arc::new(MemoryDisk::default()), net.platform());
    tablet.device.snapshot(&*snapshot).unwrap();
    provision(&platform, snapshot, Provenance::Outside, &tablet.settings, &mut |_, _| {}).unwrap();
    let anew = Device::open(platform, tablet.owner.identity(), tablet.settings.clone()).unwrap();
    anew.compact(&mut |_, _| {}).unwrap();
    assert_eq!(count_held(&anew, &facts), 1);
}

#[test]
fn no_commit_is_acknowledged_beyond_the_last_position() {
    let net = Network::new();
    let tablet = tablet_with(&net, 1000);
    let facts = net.filler(20);
    let added = tablet.device.add_facts(&facts.iter().map(|fact| fact.bytes()).collect::<Vec<_>>());
    assert!(added.is_err_and(|error| error.to_string().contains("positions")));
    tablet.restart().device.status().unwrap();
}
