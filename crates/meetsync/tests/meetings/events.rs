//! What a watcher reports.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{CallerError, Device, Error, Event, Platform, Settings, Staleness, Watcher};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

fn drain(watcher: &mut Watcher) -> Vec<Event> {
    let mut events = Vec::new();
    loop {
        let changes = watcher.poll().unwrap();
        events.extend(changes.events);
        if changes.wake_in != Some(Duration::ZERO) {
            return events;
        }
    }
}

fn watch(device: &Device) -> Watcher {
    let mut watcher = device.watch();
    assert_eq!(drain(&mut watcher), [Event::Stale { why: Staleness::JustStarted }]);
    watcher
}

#[test]
fn revocations_and_live_rosters_are_reported_once() {
    let net = Network::new();
    let (device, team) = (net.device(&net.root, &net.filler(20)), &net.teams[0]);
    let (admin, mut watcher) = (&team[0], watch(&device));
    let (scope, version) = (admin.scope.clone(), 1 << 40);

    let roster = net.roster(admin, version, team);
    give(&device, std::slice::from_ref(&roster));
    let changed = Event::RosterChanged { team: scope.clone(), version, signer: admin.key(), id: roster.id() };
    assert_eq!(drain(&mut watcher), [changed]);

    give(&device, &[net.roster(admin, version, &team[..2]), net.roster(admin, version, &team[..3])]);
    assert_eq!(drain(&mut watcher), [Event::RosterConflict { team: scope, version }]);

    let (cursor, revocation) = (watcher.cursor(), net.revoke(&net.root, &net.coordinators[0]));
    give(&device, &[revocation.clone(), net.roster(admin, version + 1, team)]);
    let revoked =
        Event::KeyRevoked { key: net.coordinators[0].key(), by: net.root.key(), id: revocation.id() };
    assert_eq!(drain(&mut watcher), std::slice::from_ref(&revoked), "the roster is cut off");
    assert_eq!(drain(&mut watcher), []);

    assert_eq!(drain(&mut device.watch_from(cursor).unwrap())[0], revoked);
    assert!(matches!(device.watch_from(cursor + 1), Err(Error::Caller(CallerError::UnknownCursor))));
}

#[test]
fn a_meeting_without_news_wakes_the_watcher_which_knows_when_freshness_ends() {
    let net = Network::new();
    let (device, peer) = net.pair(&[]);
    let (mut watcher, woken) = (watch(&device), Arc::new(AtomicBool::new(false)));
    let flag = woken.clone();
    device.on_change(move || flag.store(true, Ordering::Relaxed));

    net.meet(&device, &peer, 5.0);
    assert!(woken.load(Ordering::Relaxed));
    let changes = watcher.poll().unwrap();
    assert!(matches!(changes.events[..], [Event::Fresh { .. }]), "{changes:?}");

    let deadline = net.clock.now() + changes.wake_in.unwrap();
    net.clock.set(deadline - Duration::from_millis(1));
    assert_eq!(drain(&mut watcher), []);
    net.clock.set(deadline);
    assert!(matches!(drain(&mut watcher)[..], [Event::Stale { why: Staleness::Expired { .. } }]));
    net.clock.set(deadline * 2);
    assert_eq!(watcher.poll().unwrap().wake_in, None);
    assert_eq!(drain(&mut watcher), []);
}

#[test]
fn a_burst_does_not_hide_another_authors_revocation_of_the_same_key() {
    let net = Network::new();
    let (device, _) = net.pair(&[]);
    let (thief, stolen) = (&net.teams[0][0], &net.teams[0][3]);
    let mut watcher = watch(&device);
    let junk: Vec<_> = (0..20).map(|_| net.enroll(thief, Role::Device)).collect();
    for key in junk.iter().chain([stolen]) {
        give(&device, &[key.enrollment(), net.revoke(thief, key)]);
    }
    give(&device, &[net.revoke(stolen, stolen)]);
    let is_told = |event: &Event| matches!(event, Event::KeyRevoked { key, .. } if *key == stolen.key());
    assert!(drain(&mut watcher).iter().any(is_told));
}

#[test]
fn a_flood_is_summed_up_and_hides_no_revocation() {
    let net = Network::new();
    let (holder, _) = net.pair(&net.filler(1000));
    let (flooder, stolen) = (&net.teams[0][0], &net.teams[1][3]);
    let mut at_holder = watch(&holder);
    let mut facts: Vec<Fact> =
        (0..6000).map(|version| net.roster(flooder, (1 << 40) + version, &[])).collect();
    facts.insert(3000, net.revoke(&net.teams[1][0], stolen));
    give(&holder, &facts);

    let first = at_holder.poll().unwrap();
    assert_eq!((first.events.len(), first.wake_in), (17, Some(Duration::ZERO)));
    let events = [first.events, drain(&mut at_holder)].concat();
    let rosters = events.iter().map(|event| match event {
        Event::RosterChanged { .. } => 1,
        Event::Burst { author, unreported } if *author == flooder.key() => *unreported,
        _ => 0,
    });
    assert_eq!((rosters.sum::<u64>(), events.len()), (6000, 6 * 17 + 1));
    assert!(
        events.iter().any(|event| matches!(event, Event::KeyRevoked { key, .. } if *key == stolen.key()))
    );
}

#[test]
fn damage_and_its_mending_are_events() {
    let net = Network::new();
    let disk = Arc::new(MemoryDisk::default());
    let identity = net.root.identity();
    let settings = Settings { flush_after_facts: 20, ..settings() };
    let device = Device::found(Platform::on(disk.clone()), identity, settings).unwrap();
    let mut watcher = watch(&device);
    give(&device, &net.enrollments());
    for name in disk.list().unwrap().iter().filter(|name| name.contains("facts")) {
        disk.open(name).unwrap().write_at(&[0xff; 8], 5000).unwrap();
    }

    assert!(matches!(drain(&mut watcher)[..], [Event::Damaged { .. }]));
    assert_eq!(drain(&mut watcher), []);
    while device.maintain().unwrap() {}
    assert_eq!(drain(&mut watcher), [Event::Mended, Event::Stale { why: Staleness::NotCaughtUp }]);
}

/// Bug 13312. After a repair, the store counts as damaged while it is offered a revocation that it has failed to take.
#[test]
fn damage_that_ends_without_a_rewrite_does_not_hide_the_next() {
    let net = Network::new();
    let damage = |device: &Device, disk: &FaultyDisk| {
        for name in disk.list().unwrap().iter().filter(|name| name.contains("facts")) {
            disk.corrupt(name, |log| log.iter_mut().skip(5000).take(1).for_each(|byte| *byte ^= 1));
        }
        assert!(device.audit(&mut |_, _| {}).is_err());
    };
    let poll_after = |reads: usize| {
        let disk = FaultyDisk::default();
        let platform = Platform { disk: Arc::new(disk.clone()), ..net.platform() };
        let settings = Settings { flush_after_facts: 20, ..settings() };
        let device = Device::found(platform, net.root.identity(), settings).unwrap();
        give(&device, &net.enrollments());
        damage(&device, &disk);
        maintain(&device);
        let (mut watcher, (sender, receiver)) = (device.watch(), std::sync::mpsc::channel());
        drain(&mut watcher);
        device.release_memory().unwrap();
        disk.make_read_only();
        disk.after_reads(reads, move || sender.send((drain(&mut watcher), watcher)).unwrap());
        drop(device.add_facts(&[net.revoke(&net.teams[20][0], &net.teams[20][4])]));
        let (events, watcher) = receiver.try_recv().expect("no poll during the call has seen damage");
        matches!(events[..], [.., Event::Damaged { .. }]).then_some((device, disk, watcher))
    };
    let (device, disk, mut watcher) = (0..).find_map(poll_after).unwrap();
    disk.let_writes_succeed();
    maintain(&device);
    let events = drain(&mut watcher);
    assert!(!events.contains(&Event::Mended));
    assert!(matches!(events[..], [.., Event::Stale { .. }]), "{events:?}");
    damage(&device, &disk);
    assert!(matches!(drain(&mut watcher)[..], [Event::Damaged { .. }]));
}

#[test]
fn a_watcher_of_a_full_disk_looks_for_room_by_itself() {
    let (net, disk) = (Network::new(), FaultyDisk::default());
    let device =
        Device::found(Platform::on(Arc::new(disk.clone())), net.root.identity(), settings()).unwrap();
    let mut watcher = watch(&device);
    disk.leave_free(0);
    assert!(drain(&mut watcher).contains(&Event::DiskFull { full: true }));
    assert_eq!(watcher.poll().unwrap().wake_in, Some(Duration::from_secs(5)));

    disk.make_room();
    assert!(drain(&mut watcher).contains(&Event::DiskFull { full: false }));
    assert_eq!(watcher.poll().unwrap().wake_in, None);
}
