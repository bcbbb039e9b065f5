//! Stores that are put together from old copies.

use std::sync::Arc;

use meetsync::fact::{Body, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Platform};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use crate::bulk::{dock, says_yes};

fn start(net: &Network, store: &Arc<FaultyDisk>, copy: &Arc<FaultyDisk>) -> Device {
    let platform = Platform { disk: store.clone(), second_disk: Some(copy.clone()), ..net.platform() };
    let device = Device::open(platform, net.teams[21][4].identity(), settings()).unwrap();
    maintain(&device);
    device
}

fn copy_of(disk: &FaultyDisk) -> Arc<FaultyDisk> {
    Arc::new(FaultyDisk::holding(disk.image()))
}

/// The thief's fact has to take as much of the log as its revocation does, so each length is tried.
#[test]
fn a_store_that_diverged_before_a_compaction_is_restored_from_the_second_copy() {
    let net = Network::new();
    let cut_off = [
        net.enroll(&net.teams[1][4], Role::Subkey).enrollment(),
        net.revoke(&net.teams[1][0], &net.teams[1][4]),
    ];
    let news = [net.enroll(&net.teams[2][0], Role::Device).enrollment()];
    let thief = &net.teams[0][4];
    let revocation = net.revoke(&net.teams[0][0], thief);
    let (backup, first_copy) = (Arc::<FaultyDisk>::default(), Arc::default());
    drop(net.device_on(backup.clone(), &net.teams[21][4], &cut_off));
    drop(start(&net, &backup, &first_copy));

    let gets_back_in = |padding: &usize| {
        let (junk, copy) =
            (net.sign(thief, Body::Unknown { kind: 200, bytes: vec![0; *padding] }), copy_of(&first_copy));
        let [before_revocation, _] = [junk, revocation.clone()].map(|fact| {
            let store = copy_of(&backup);
            let device = start(&net, &store, &copy);
            give(&device, &[fact]);
            device.compact(&mut |_, _| {}).unwrap();
            give(&device, &news);
            drop(device);
            drop(start(&net, &store, &copy));
            store
        });
        let device = start(&net, &before_revocation, &copy);
        dock(&device, &net.device(thief, &[]));
        says_yes(&device, thief)
    };
    assert_eq!((0..revocation.bytes().len()).find(gets_back_in), None);
}

#[test]
fn a_repair_of_overlapping_segments_lists_each_fact_once() {
    let (net, store) = (Network::new(), Arc::<FaultyDisk>::default());
    let (owner, news) = (&net.teams[21][4], net.filler(6));
    drop(net.device_on(store.clone(), owner, &[]));
    let longer = copy_of(&store);
    give(&net.restart(longer.clone(), owner, settings()), &news);
    let device = net.restart(store.clone(), owner, settings());
    device.snapshot(&FaultyDisk::default()).unwrap();
    give(&device, &news[..3]);
    drop(device);

    let mut files = store.image();
    files.extend(longer.image().into_iter().filter(|(name, _)| name.starts_with("facts-")));
    let store = Arc::new(FaultyDisk::holding(files));
    store.remove("manifest").unwrap();
    let device = net.restart(store, owner, settings());
    maintain(&device);
    assert_eq!(device.arrivals(0, 1000).unwrap().facts.len(), net.enrollments().len() + news.len());
}
