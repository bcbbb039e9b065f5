//! A repair can leave a fact pending although its `via` is held. One failed read must not keep it so.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Platform, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{LOG, Tablet};

/// With an outage at each read of the first start in turn. `then` gets the device, and a way to start it again.
fn assert_released(then: impl Fn(Device, &dyn Fn() -> Device) -> Device) {
    let net = Network::new();
    let newcomer = net.enroll(&net.teams[1][0], Role::Device);
    let waiting: [Fact; 1] = [net.enroll(&newcomer, Role::Subkey).enrollment()];
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    tablet.device.add_facts(&[waiting[0].bytes()]).unwrap();
    give(&tablet.device, &[newcomer.enrollment()]);
    // The record with which it took effect is the last.
    tablet.store.corrupt(LOG, |log| log.truncate(log.len() - 20));
    let tablet = tablet.restart();
    drop(tablet.device.audit(&mut |_, _| {}));
    while tablet.device.ledger().store().maintain().unwrap() {}

    for first in 0.. {
        let disk = FaultyDisk::holding(tablet.store.image());
        let open = || {
            let platform = Platform { disk: Arc::new(disk.clone()), second_disk: None, ..net.platform() };
            Device::open(platform, tablet.owner.identity(), Settings::default())
        };
        disk.time_out(first, 3);
        let opened = open();
        disk.stop_failing();
        if let Ok(device) = opened {
            assert_eq!(count_held(&then(device, &|| open().unwrap()), &waiting), 1, "at read {first}");
        }
        if !disk.has_failed() {
            break;
        }
    }
}

#[test]
fn the_device_asks_for_the_maintenance_that_releases_it() {
    assert_released(|device, _| {
        while device.needs_maintenance() {
            device.maintain().unwrap();
        }
        device
    });
}

#[test]
fn a_start_releases_it_though_the_device_has_caught_up_meanwhile() {
    assert_released(|device, open| {
        let store = device.ledger().store();
        store.mark_caught_up(&store.view().unwrap()).unwrap();
        drop(device);
        open()
    });
}

/// With a bad spot at every 40th byte that the log has gained with `add`, in turn.
fn assert_a_bad_sector_stops_no_other_answer(tablet: Tablet, add: impl Fn(&Device)) {
    let (net, from) = (tablet.net, tablet.log().len());
    add(&tablet.device);
    let to = tablet.log().len();
    // A start needs the end of the log.
    give(&tablet.device, &net.filler_in(10..12, 100));
    tablet.device.release_memory().unwrap();
    let peer = &net.teams[19][4];
    for offset in (from..to).step_by(40) {
        let disk = FaultyDisk::holding(tablet.store.image());
        disk.spoil(LOG, offset);
        let platform = Platform { disk: Arc::new(disk), second_disk: None, ..net.platform() };
        let device = Device::open(platform, tablet.owner.identity(), Settings::default()).unwrap();
        let answer = device.is_trusted(&peer.key());
        assert!(matches!(answer, Err(Error::Stale(_))), "it lacks only a meeting, at {offset}: {answer:?}");
        assert_eq!(device.status().unwrap().pending_facts, 0);
    }
}

#[test]
fn a_bad_sector_under_a_fact_that_was_once_pending_stops_no_other_answer() {
    let net = Network::new();
    let newcomer = net.enroll(&net.teams[1][0], Role::Device);
    let tablet = Tablet::new(&net, &net.teams[20][4], &net.filler_in(10..12, 100), Settings::default());
    assert_a_bad_sector_stops_no_other_answer(tablet, |device| {
        device.add_facts(&[net.enroll(&newcomer, Role::Subkey).enrollment()]).unwrap();
        give(device, &[newcomer.enrollment()]);
    });
}

#[test]
fn nor_does_one_behind_the_note_of_a_long_release() {
    let net = Network::new();
    let admin = net.enroll(&net.root, Role::Admin);
    let members: Vec<_> = (0..600).map(|_| net.enroll(&admin, Role::Subkey)).collect();
    let rosters: Vec<Fact> = (1..=90).map(|version| net.roster(&admin, version, &members)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    tablet.device.add_facts(&rosters).unwrap();
    give(&tablet.device, &[admin.enrollment()]);
    assert!(tablet.store.image().contains_key("released"));
    assert_a_bad_sector_stops_no_other_answer(tablet, |device| give(device, &net.filler_in(12..13, 2)));
}

/// The index shows that it was never released, so nothing may be answered without it.
#[test]
fn but_one_under_a_fact_that_is_overdue_does() {
    let net = Network::new();
    let newcomer = net.enroll(&net.teams[1][0], Role::Device);
    let waiting = [net.enroll(&newcomer, Role::Subkey).enrollment()];
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let offset = tablet.log().len() + 50;
    tablet.device.add_facts(&waiting).unwrap();
    give(&tablet.device, &[newcomer.enrollment()]);
    tablet.store.corrupt(LOG, |log| log.truncate(log.len() - 20));
    let tablet = tablet.restart();
    drop(tablet.device.audit(&mut |_, _| {}));
    while tablet.device.ledger().store().maintain().unwrap() {}

    tablet.store.spoil(LOG, offset);
    let tablet = tablet.restart();
    assert!(matches!(tablet.device.is_trusted(&net.root.key()), Err(Error::Disk(_))));
    tablet.store.stop_failing();
    drop(tablet.device.is_trusted(&net.root.key()));
    assert_eq!(count_held(&tablet.device, &waiting), 1);
}
