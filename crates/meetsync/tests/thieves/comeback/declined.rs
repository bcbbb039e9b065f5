//! A full disk declines a revocation, and the device then restarts.

use std::sync::Arc;

use meetsync::platform::Disk;
use meetsync::{Device, Intake};
use meetsync_testkit::network::settings;
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::support::{assert_no_yes, meet, meet_thief};

fn restarted_after_declining(net: &Network, sponsor: &Member, stolen: &Member) -> Device {
    let (disk, member) = (Arc::<FaultyDisk>::default(), &net.teams[0][4]);
    let device = net.device_on(disk.clone(), member, &[]);
    disk.remove("reserve").unwrap();
    disk.leave_free(0);
    let intakes = device.add_facts(&[net.revoke(sponsor, stolen)]);
    assert!(!matches!(intakes.as_deref(), Ok([Intake::Stored])), "{intakes:?}");
    drop(device);
    disk.make_room();
    net.restart(disk, member, settings())
}

#[test]
fn the_thief_does_not_vouch_for_itself_after_the_restart() {
    let net = Network::new();
    let stolen = &net.teams[1][4];
    let device = restarted_after_declining(&net, &net.teams[1][0], stolen);
    meet_thief(&net, &device, stolen, &[]);
    assert_no_yes(&device, stolen);
}

#[test]
fn nor_does_an_honest_witness_that_has_not_heard() {
    let net = Network::new();
    let stolen = &net.teams[2][4];
    let device = restarted_after_declining(&net, &net.teams[2][0], stolen);
    meet(&net, &device, &net.device(&net.teams[1][4], &[]));
    assert_no_yes(&device, stolen);
}
