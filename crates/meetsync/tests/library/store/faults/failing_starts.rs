//! One harmed file, or a disk with no room, must not keep a device from starting and answering.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Intake, Platform};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{Tablet, dock, says_yes};

fn revoked_devices(net: &Network, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let lost = (0..count).map(|_| net.enroll(&net.root, Role::Device));
    lost.map(|key| (key.enrollment(), net.root.revoke(&key))).unzip()
}

/// With the revocations, which fill several sectors of its second copy.
fn with_revocations(net: &Network) -> (Tablet<'_>, Vec<Fact>) {
    let (enrollments, revocations) = revoked_devices(net, 100);
    let tablet = Tablet::new(net, &net.teams[20][4], &enrollments, settings());
    give(&tablet.device, &revocations);
    (tablet.mended(), revocations)
}

fn file_on(disk: &FaultyDisk, prefix: &str) -> (String, usize) {
    let (name, bytes) = disk.image().into_iter().find(|(name, _)| name.starts_with(prefix)).unwrap();
    (name, bytes.len())
}

/// Runs all the maintenance that succeeds, as an app does.
fn try_maintenance(tablet: &Tablet) {
    while tablet.device.needs_maintenance() && tablet.device.maintain().is_ok() {}
}

fn answers_after_meetings(tablet: &Tablet) -> bool {
    let net = tablet.net;
    if tablet.device.status().is_ok() {
        [&net.root, &net.teams[8][4]].into_iter().for_each(|it| dock(&tablet.device, &net.device(it, &[])));
    }
    says_yes(&tablet.device, &net.teams[5][3])
}

fn assert_it_starts_and_takes_a_revocation(harm: impl Fn(&FaultyDisk)) {
    let net = Network::new();
    let (enrollment, revocation) = revoked_devices(&net, 1);
    let tablet = Tablet::new(&net, &net.teams[20][4], &enrollment, settings());
    harm(&tablet.store);
    tablet.store.fill_up();
    let tablet = tablet.restart();
    assert_eq!(tablet.device.add_facts(&revocation).unwrap(), [Intake::Stored]);
    let tablet = tablet.restart();
    assert_eq!(count_held(&tablet.device, &revocation), 1);

    tablet.store.make_room();
    let later = net.filler(10);
    give(&tablet.device, &later);
    let all = [enrollment, revocation, later].concat();
    assert_eq!(count_held(&tablet.mended().device, &all), all.len());
}

#[test]
fn a_full_disk_starts_with_a_head_that_was_cut_short() {
    assert_it_starts_and_takes_a_revocation(|disk| disk.corrupt("head", |bytes| bytes.truncate(4096)));
}

#[test]
fn so_does_a_full_disk_that_copies_on_write() {
    assert_it_starts_and_takes_a_revocation(FaultyDisk::copy_on_write);
}

#[test]
fn and_one_that_filled_while_the_log_followed_the_wal() {
    let net = Network::new();
    let (enrollments, revocations) = revoked_devices(&net, 20);
    let tablet = Tablet::new(&net, &net.teams[20][4], &enrollments, settings()).mended();
    tablet.store.fill_up();
    revocations.chunks(1).for_each(|one| give(&tablet.device, one));
    tablet.store.leave_free(1000);
    net.clock.advance(Duration::from_secs(10));
    try_maintenance(&tablet);
    tablet.store.copy_on_write();
    tablet.store.leave_free(0);
    assert_eq!(count_held(&tablet.restart().device, &revocations), revocations.len());
}

#[test]
fn a_carrier_whose_disks_take_no_write_starts_and_hands_on_its_revocations() {
    let net = Network::new();
    let (enrollments, revocations) = revoked_devices(&net, 100);
    let tablet = Tablet::new(&net, &net.teams[20][4], &enrollments, settings());
    give(&tablet.device, &revocations);
    let tablet = tablet.mended();
    [&tablet.store, &tablet.copy].into_iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    let peer = net.device(&net.root, &enrollments);
    meet(&tablet.restart().device, &peer);
    assert_eq!(count_held(&peer, &revocations), revocations.len());
}

#[test]
fn a_bad_sector_of_the_second_copy_stops_no_answer_and_costs_no_revocation() {
    for is_at_end in [true, false] {
        let net = Network::new();
        let (tablet, revocations) = with_revocations(&net);
        let (name, size) = file_on(&tablet.copy, "revocations-");
        tablet.copy.spoil(&name, if is_at_end { size - 1 } else { 0 });
        let tablet = tablet.mended();
        assert!(tablet.device.status().unwrap().caught_up);
        assert!(answers_after_meetings(&tablet));

        // This disk knows a bad sector by its file's name, so the new file had it too.
        tablet.copy.stop_failing();
        tablet.copy.remove(&file_on(&tablet.copy, "home-").0).unwrap();
        tablet.store.restore(Default::default());
        assert_eq!(count_held(&tablet.mended().device, &revocations), revocations.len());
    }
}

fn wiped_beside_a_bad_sector(net: &Network) -> (Tablet<'_>, Vec<Fact>) {
    let (tablet, revocations) = with_revocations(net);
    tablet.store.restore(Default::default());
    // As after an emptying.
    tablet.copy.remove(&file_on(&tablet.copy, "home-").0).unwrap();
    tablet.copy.spoil(&file_on(&tablet.copy, "revocations-").0, 0);
    let tablet = tablet.restart();
    try_maintenance(&tablet);
    (tablet, revocations)
}

#[test]
fn a_wiped_store_gives_up_nothing_in_a_sector_that_comes_back() {
    let net = Network::new();
    let (tablet, revocations) = wiped_beside_a_bad_sector(&net);
    tablet.copy.stop_failing();
    assert_eq!(count_held(&tablet.mended().device, &revocations), revocations.len());
}

#[test]
#[should_panic(expected = "it waits for a person")] // Known issue: bug 991.
fn a_wiped_store_gets_past_a_bad_sector_of_the_second_copy() {
    let net = Network::new();
    assert!(answers_after_meetings(&wiped_beside_a_bad_sector(&net).0), "it waits for a person");
}

#[test]
fn a_start_gets_past_a_bad_sector_of_the_manifest() {
    let net = Network::new();
    let Tablet { store, owner, .. } = Tablet::new(&net, &net.teams[20][4], &[], settings());
    store.spoil("manifest", 0);
    let open = || {
        let platform = Platform { disk: Arc::new(store.clone()), ..net.platform() };
        Device::open(platform, owner.identity(), settings())
    };
    assert!((0..30).any(|_| open().is_ok()), "it waits for a person");
}

#[test]
fn harm_to_both_files_of_the_wal_stops_no_answer_if_the_log_has_the_record() {
    let net = Network::new();
    let (tablet, stored) = with_revocations(&net);
    tablet.store.fill_up();
    give(&tablet.device, &[net.root.revoke(&net.teams[1][3])]);
    let (name, _) = file_on(&tablet.copy, "home-");
    let at = super::support::find(&tablet.store.image()[&name], stored[0].bytes());
    tablet.store.corrupt(&name, |bytes| bytes[at] ^= 1);
    tablet.copy.remove(&name).unwrap();
    tablet.store.make_room();
    assert!(answers_after_meetings(&tablet.mended()), "it waits for a person");
}

#[test]
fn no_stored_record_of_the_wal_stands_in_for_one_that_the_log_lacks() {
    let net = Network::new();
    let (tablet, thief) = (with_revocations(&net).0, &net.teams[1][3]);
    tablet.store.fill_up();
    tablet.copy.leave_free(0);
    let only_in_wal = [net.root.revoke(thief)];
    give(&tablet.device, &only_in_wal);
    let (name, _) = file_on(&tablet.copy, "home-");
    let at = super::support::find(&tablet.store.image()[&name], only_in_wal[0].bytes());
    tablet.store.corrupt(&name, |bytes| bytes[at] ^= 1);
    tablet.copy.remove(&name).unwrap();
    [&tablet.store, &tablet.copy].into_iter().for_each(FaultyDisk::make_room);
    let tablet = tablet.mended();
    answers_after_meetings(&tablet);
    assert!(!says_yes(&tablet.device, thief));
}

/// For each write of a commit at which `fault` can strike: the disk, which then takes no write, and the device's start.
fn starts_after<'a>(
    net: &'a Network,
    fault: DiskFault,
    facts: &'a [Fact],
) -> impl Iterator<Item = (FaultyDisk, Option<Device>)> + 'a {
    (0..).map_while(move |step| {
        let Tablet { store, owner, device, .. } = Tablet::new(net, &net.teams[20][4], &[], settings());
        store.fail_after(step, fault);
        device.add_facts(facts).err()?;
        drop(device);
        store.stop_failing();
        store.recover_from(DiskFault::Kill);
        store.fail_writes_after(0, ErrorKind::StorageFull);
        let platform = Platform { disk: Arc::new(store.clone()), ..net.platform() };
        Some((store, Device::open(platform, owner.identity(), settings()).ok()))
    })
}

#[test]
fn a_disk_that_takes_no_write_starts_after_a_kill_in_a_commit() {
    let net = Network::new();
    let facts = net.filler(10);
    assert!(starts_after(&net, DiskFault::Kill, &facts).all(|(_, it)| it.is_some()), "it waits for room");
}

#[test]
fn what_such_a_start_holds_outlasts_a_power_cut() {
    let net = Network::new();
    let (facts, mut most) = (net.filler(10), 0);
    let starts = [DiskFault::Kill, DiskFault::Error].map(|fault| starts_after(&net, fault, &facts));
    for (store, device) in starts.into_iter().flatten() {
        // One that only swaps revocations claims to hold none of them, like one that has not started.
        let device = device.filter(|it| {
            !matches!(it.fact(&facts[0].id()), Err(meetsync::Error::Disk(meetsync::DiskError::Damaged(_))))
        });
        let held = device.map_or(0, |device| count_held(&device, &facts));
        let platform = Platform { disk: store.durable(), ..net.platform() };
        let device = Device::open(platform, net.teams[20][4].identity(), settings()).unwrap();
        assert!(count_held(&device, &facts) >= held);
        most = most.max(held);
    }
    assert_eq!(most, facts.len());
}

#[test]
fn such_a_start_goes_on_once_the_disk_takes_writes_and_has_lost_nothing() {
    let net = Network::new();
    let facts = net.filler(10);
    for (store, device) in starts_after(&net, DiskFault::Kill, &facts) {
        let device = device.unwrap();
        drop(device.maintain());
        store.stop_failing();
        while device.maintain().unwrap() {}
        assert!(device.status().unwrap().caught_up);
    }
}

#[test]
fn a_cursor_from_a_full_disk_outlasts_a_restart() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], settings());
    tablet.store.fill_up();
    give(&tablet.device, &[net.root.revoke(&net.teams[1][3])]);
    let cursor = tablet.device.status().unwrap().cursor;
    tablet.restart().device.watch_from(cursor).unwrap();
}

/// Takes a cursor after each of so many revocations on a full disk, and reads on from each.
fn assert_cursors_last(count: usize) {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], settings());
    tablet.store.fill_up();
    let stolen = net.teams[..20].iter().flat_map(|team| &team[1..]).take(count);
    let revocations = Vec::from_iter(stolen.map(|member| net.root.revoke(member)));
    let cursors = Vec::from_iter(revocations.chunks(1).map(|one| {
        give(&tablet.device, one);
        tablet.device.status().unwrap().cursor
    }));
    assert!(cursors.len() == count && cursors.is_sorted());
    let read_on = |device: &Device| {
        for (place, cursor) in cursors.iter().enumerate() {
            assert_eq!(device.arrivals(*cursor, count).unwrap().facts, revocations[place + 1..]);
        }
    };
    for _ in 0..2 {
        read_on(&tablet.device);
        tablet = tablet.restart();
        read_on(&tablet.device);
        tablet.store.make_room();
    }
}

#[test]
fn such_cursors_skip_and_repeat_nothing() {
    assert_cursors_last(64);
}

#[test]
#[should_panic(expected = "UnknownCursor")] // Known issue: bug 2030.
fn nor_do_those_after_many_revocations() {
    assert_cursors_last(65);
}

fn damaged_on_a_full_disk(net: &Network) -> Tablet<'_> {
    let tablet = Tablet::new(net, &net.teams[20][0], &[], settings());
    tablet.store.corrupt(super::support::LOG, |log| log.truncate(log.len() - 1));
    tablet.store.fill_up();
    let tablet = tablet.restart();
    try_maintenance(&tablet);
    tablet
}

#[test]
#[should_panic(expected = "too full for the repair")] // Known issue: bug 5002.
fn an_admin_revokes_while_her_repair_lacks_room() {
    let net = Network::new();
    damaged_on_a_full_disk(&net).device.plan_revocation(net.teams[20][4].key()).unwrap();
}

#[test]
fn a_repair_that_lacks_room_says_so() {
    let net = Network::new();
    let tablet = damaged_on_a_full_disk(&net);
    let refusal = tablet.device.status().unwrap_err().to_string();
    assert!(refusal.contains("damaged") && refusal.contains("free some space"), "{refusal}");
    tablet.store.make_room();
    try_maintenance(&tablet);
    tablet.device.status().unwrap();
}

#[test]
fn a_wider_keep_waits_for_a_start_with_room() {
    let (net, disk) = (Network::new(), FaultyDisk::default());
    let kept_of = |scopes: &[&str]| {
        let keep = scopes.iter().map(|scope| scope.parse().unwrap()).collect();
        let platform = Platform { disk: Arc::new(disk.clone()), ..net.platform() };
        let settings = meetsync::Settings { keep, ..settings() };
        Device::open(platform, net.teams[20][4].identity(), settings).unwrap().keep().len()
    };
    assert_eq!(kept_of(&["a"]), 1);
    disk.fill_up();
    assert_eq!(kept_of(&["a", "b"]), 1);
    disk.make_room();
    assert_eq!(kept_of(&["a", "b"]), 2);
}
