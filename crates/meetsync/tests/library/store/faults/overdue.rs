//! A repair can leave a fact pending although its `via` is held. One failed read must not keep it so.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Platform, Settings};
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
