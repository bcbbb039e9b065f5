//! A full disk is handed a revocation, and the device then restarts.

use std::sync::Arc;

use meetsync::platform::Disk;
use meetsync::{Device, Intake, Platform};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::support::{assert_no_yes, meet, meet_thief};

/// Without room in its write-ahead log either, it keeps only the key's name.
fn restarted_after_a_full_disk(net: &Network, sponsor: &Member, stolen: &Member, has_room: bool) -> Device {
    let mut settings = settings();
    if !has_room {
        settings.caps.wal_bytes = 0;
    }
    let (disk, member) = (Arc::<FaultyDisk>::default(), &net.teams[0][4]);
    let platform = Platform { disk: disk.clone(), ..net.platform() };
    let device = open_caught_up(platform, &net.root, member.identity(), settings.clone());
    give(&device, &net.enrollments());
    disk.remove("reserve").unwrap();
    disk.leave_free(0);
    let intakes = device.add_facts(&[net.revoke(sponsor, stolen)]);
    assert_eq!(matches!(intakes.as_deref(), Ok([Intake::Stored])), has_room, "{intakes:?}");
    drop(device);
    disk.make_room();
    net.restart(disk, member, settings)
}

#[test]
fn the_thief_does_not_vouch_for_itself_after_the_restart() {
    for has_room in [true, false] {
        let net = Network::new();
        let stolen = &net.teams[1][4];
        let device = restarted_after_a_full_disk(&net, &net.teams[1][0], stolen, has_room);
        meet_thief(&net, &device, stolen, &[]);
        assert_no_yes(&device, stolen);
    }
}

#[test]
fn nor_does_an_honest_witness_that_has_not_heard() {
    for has_room in [true, false] {
        let net = Network::new();
        let stolen = &net.teams[2][4];
        let device = restarted_after_a_full_disk(&net, &net.teams[2][0], stolen, has_room);
        meet(&net, &device, &net.device(&net.teams[1][4], &[]));
        assert_no_yes(&device, stolen);
    }
}
