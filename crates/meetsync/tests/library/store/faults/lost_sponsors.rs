//! One flipped bit in a coordinator's enrollment makes all below it wait, until that enrollment comes back.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, DiskError, Error, Platform, Provenance, Settings, provision};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, maintain};
use meetsync_testkit::{FaultyDisk, Member, Network};
use parking_lot::Mutex;

use super::support::{BEYOND_CORRECTION, Tablet, dock, find};

/// The most bytes of the log that are indexed in memory alone, while `lost` and all below it come back into force.
/// A fact there takes about 1.6 KB of memory during its commit. The first region has signed 8,000 facts, or 1.1 MB.
fn most_in_memory(lost: impl Fn(&Network) -> &Member) -> u64 {
    let net = Network::new();
    let history: Vec<Fact> = (0..8).flat_map(|team| net.filler_in(3 * team..3 * team + 1, 1000)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, Settings::default());
    tablet.flip(find(&tablet.log(), lost(&net).enrollment().bytes()) + 100, BEYOND_CORRECTION);
    let device = tablet.mended().device;

    let in_memory = || device.ledger().store().view().map(|view| view.end() - view.unflushed_from()).unwrap();
    device.add_facts(&[lost(&net).enrollment()]).unwrap();
    let mut most = in_memory();
    while device.maintain().unwrap() {
        most = most.max(in_memory());
    }
    assert_eq!(count_held(&device, &history), history.len());
    most
}

const BOUND: u64 = 512 << 10;

#[test]
fn a_team_comes_back_in_bounded_memory() {
    assert!(most_in_memory(|net| &net.teams[0][0]) < BOUND);
}

/// If the enrollment is on the device's own chain, every start does this, so one that runs out of memory never starts.
#[test]
fn and_so_does_a_region() {
    let most = most_in_memory(|net| &net.coordinators[0]);
    assert!(most < BOUND, "{most} bytes of the log");
}

/// A device that holds all that the first region has signed, but not the enrollment of its coordinator.
fn without_coordinator(net: &Network) -> (Tablet<'_>, Vec<Fact>) {
    let history: Vec<Fact> = (0..8).flat_map(|team| net.filler_in(3 * team..3 * team + 1, 1000)).collect();
    let tablet = Tablet::new(net, &net.teams[20][4], &history, Settings::default());
    tablet.flip(find(&tablet.log(), net.coordinators[0].enrollment().bytes()) + 100, BEYOND_CORRECTION);
    (tablet.mended(), history)
}

fn held(device: &Device) -> u64 {
    device.ledger().store().view().unwrap().len()
}

/// The test above looks only between calls.
#[test]
fn nor_is_more_in_memory_after_any_commit_on_the_way() {
    let net = Network::new();
    let (tablet, history) = without_coordinator(&net);
    let most = Arc::new(AtomicU64::new(0));
    let (device, seen) = (tablet.device.clone(), most.clone());
    tablet.device.on_change(move || {
        let view = device.ledger().store().view().unwrap();
        seen.fetch_max(view.end() - view.unflushed_from(), Ordering::Relaxed);
    });
    tablet.device.add_facts(&[net.coordinators[0].enrollment()]).unwrap();
    assert_eq!(count_held(&tablet.device, &history), history.len());
    assert!((1..BOUND * 3 / 2).contains(&most.load(Ordering::Relaxed)), "{most:?} bytes of the log");
}

#[test]
fn a_question_between_two_commits_first_puts_the_rest_in_force() {
    let net = Network::new();
    let (tablet, history) = without_coordinator(&net);
    tablet.take_from_peer(&[net.coordinators[0].enrollment()]);
    assert!(count_held(&tablet.device, &history) < history.len() && tablet.device.needs_maintenance());

    tablet.store.fill_up();
    let question = || tablet.device.is_trusted(&net.teams[0][0].key());
    assert!(matches!(question(), Err(Error::Disk(DiskError::Full))));
    tablet.store.make_room();
    drop(question());
    assert_eq!(count_held(&tablet.device, &history), history.len());
}

/// Hands it a new admin's rosters, and then that admin's enrollment. Returns the rosters, of which some are overdue.
fn half_release(tablet: &Tablet) -> Vec<Fact> {
    let (net, admin) = (tablet.net, tablet.net.enroll(&tablet.net.root, Role::Admin));
    let members: Vec<Member> = (0..600).map(|_| net.enroll(&admin, Role::Subkey)).collect();
    let rosters: Vec<Fact> = (1..=90).map(|version| net.roster(&admin, version, &members)).collect();
    tablet.device.add_facts(&rosters).unwrap();
    tablet.take_from_peer(&[admin.enrollment()]);
    assert!(count_held(&tablet.device, &rosters) < rosters.len());
    rosters
}

#[test]
fn so_does_a_snapshot() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let history = half_release(&tablet);
    let snapshot = FaultyDisk::default();
    tablet.device.snapshot(&snapshot).unwrap();
    let (platform, settings) = (net.platform(), Settings::default());
    provision(&platform, Arc::new(snapshot), Provenance::Outside, &settings, &mut |_, _| {}).unwrap();
    let newcomer = Device::open(platform, net.teams[19][4].identity(), settings).unwrap();
    assert_eq!(count_held(&newcomer, &history), history.len());
    assert!(newcomer.status().unwrap().caught_up);
}

/// The first round leaves the note that nothing is overdue.
#[test]
fn the_rest_comes_although_the_marker_is_lost() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    for _ in 0..2 {
        let rosters = half_release(&tablet);
        tablet.store.remove("releasing").unwrap();
        tablet = tablet.restart();
        assert_eq!(count_held(&tablet.device, &rosters), rosters.len());
    }
}

#[test]
fn and_although_the_disk_fails_at_any_write_of_that_start() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let rosters = half_release(&tablet);
    tablet.store.remove("releasing").unwrap();
    for (error, step) in itertools::iproduct!([ErrorKind::Other, ErrorKind::StorageFull], 0..12) {
        let [store, copy] = [&tablet.store, &tablet.copy].map(|disk| FaultyDisk::holding(disk.image()));
        store.fail_writes_after(step, error);
        let platform =
            Platform { disk: Arc::new(store.clone()), second_disk: Some(Arc::new(copy)), ..net.platform() };
        let Ok(device) = Device::open(platform, tablet.owner.identity(), Settings::default()) else {
            continue;
        };
        store.stop_failing();
        drop(device.is_trusted(&net.root.key()));
        assert_eq!(count_held(&device, &rosters), rosters.len(), "{error:?} at write {step}");
    }
}

/// The outage ends before the question, so a start that has forgotten its failed search would answer.
#[test]
fn and_although_reads_fail_at_that_start() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let rosters = half_release(&tablet);
    tablet.store.remove("releasing").unwrap();
    let mut has_started_with_some_overdue = false;
    for good in (0..).step_by(23) {
        let [store, copy] = [&tablet.store, &tablet.copy].map(|disk| FaultyDisk::holding(disk.image()));
        store.time_out(good, 3);
        let platform =
            Platform { disk: Arc::new(store.clone()), second_disk: Some(Arc::new(copy)), ..net.platform() };
        let opened = Device::open(platform, tablet.owner.identity(), Settings::default());
        store.stop_failing();
        if let Ok(device) = opened {
            has_started_with_some_overdue |= count_held(&device, &rosters) < rosters.len();
            drop(device.is_trusted(&net.root.key()));
            assert_eq!(count_held(&device, &rosters), rosters.len(), "at read {good}");
        }
        if !store.has_failed() {
            break;
        }
    }
    assert!(has_started_with_some_overdue);
}

/// An old copy of the store's small files has the note that nothing is overdue, and no marker.
#[test]
fn and_although_the_note_of_an_earlier_release_is_put_back() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let mut earlier = None;
    for _ in 0..2 {
        let rosters = half_release(&tablet);
        let mut image = tablet.store.image();
        image.remove("releasing").unwrap();
        image.extend(earlier);
        tablet.store.restore(image);
        tablet = tablet.restart();
        assert_eq!(count_held(&tablet.device, &rosters), rosters.len());
        earlier = Some(tablet.store.image().remove_entry("released").unwrap());
    }
}

/// A release stops halfway. Its marker is then replaced by that of an earlier one, which had got further in the index.
fn assert_the_rest_comes(is_replaced: bool) {
    let net = Network::new();
    let mut admins = [(); 2].map(|()| net.enroll(&net.root, Role::Admin));
    admins.sort_by_key(|admin| std::cmp::Reverse(admin.enrollment().id()));
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    let earlier = Arc::new(Mutex::new(None));
    for admin in &admins {
        let members: Vec<Member> = (0..600).map(|_| net.enroll(admin, Role::Subkey)).collect();
        let rosters: Vec<Fact> = (1..=120).map(|version| net.roster(admin, version, &members)).collect();
        let outdated = earlier.lock().take();
        tablet.device.add_facts(&rosters).unwrap();
        tablet.take_from_peer(&[admin.enrollment()]);
        let mut image = tablet.store.image();
        image.extend(outdated.filter(|_| is_replaced));
        tablet.store.restore(image);
        tablet = tablet.restart();
        let (store, latest) = (tablet.store.clone(), earlier.clone());
        tablet.device.on_change(move || {
            if let Some(marker) = store.image().remove_entry("releasing") {
                *latest.lock() = Some(marker);
            }
        });
        drop(tablet.device.is_trusted(&admin.key()));
        assert_eq!(count_held(&tablet.device, &rosters), rosters.len(), "some stay pending");
    }
}

#[test]
fn control_the_rest_comes_with_its_own_marker() {
    assert_the_rest_comes(false);
}

#[test]
fn and_with_the_marker_of_an_earlier_release() {
    assert_the_rest_comes(true);
}

/// This store has caught up and was never repaired, so only the marker tells its next start of the work.
#[test]
fn after_a_kill_or_a_power_loss_at_any_step_a_question_sees_all_or_nothing() {
    let net = Network::new();
    let admin = net.enroll(&net.root, Role::Admin);
    let members: Vec<Member> = (0..600).map(|_| net.enroll(&admin, Role::Subkey)).collect();
    let rosters: Vec<Fact> = (1..=90).map(|version| net.roster(&admin, version, &members)).collect();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &[], Settings::default());
    tablet.device.add_facts(&rosters).unwrap();
    let (before, mut was_half_done) = (tablet.store.image(), false);
    for fault in [DiskFault::Kill, DiskFault::PowerLoss] {
        for step in 0.. {
            tablet.store.restore(before.clone());
            tablet = tablet.restart();
            tablet.store.fail_after(step, fault);
            drop(tablet.device.add_facts(&[admin.enrollment()]));
            let is_done = tablet.store.halted().is_none();
            tablet.store.stop_failing();
            tablet.store.recover_from(fault);
            tablet = tablet.restart();
            was_half_done |= (1..rosters.len()).contains(&count_held(&tablet.device, &rosters));
            drop(tablet.device.is_trusted(&admin.key()));
            let due = count_held(&tablet.device, &[admin.enrollment()]) * rosters.len();
            assert_eq!(count_held(&tablet.device, &rosters), due, "{fault:?} at step {step}");
            if is_done {
                break;
            }
        }
    }
    assert!(was_half_done);
}

#[test]
fn a_meeting_that_brings_the_enrollment_ends_in_agreement() {
    let net = Network::new();
    let (tablet, history) = without_coordinator(&net);
    let peer = Tablet::new(&net, &net.teams[19][4], &[], Settings::default());
    give(&peer.device, &history[..3000]);
    (0..2).for_each(|_| dock(&tablet.device, &peer.device));
    maintain(&tablet.device);
    assert_eq!(count_held(&tablet.device, &history), history.len());
    assert_eq!(held(&peer.device), held(&tablet.device));
}

/// Looking again at all that is done would take more than one run's reads, and so would each later start.
#[test]
fn a_release_ends_in_many_short_runs_and_is_not_looked_at_again() {
    let net = Network::new();
    let history: Vec<Fact> = (0..8).flat_map(|team| net.filler_in(3 * team..3 * team + 1, 3000)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, Settings::default());
    tablet.flip(find(&tablet.log(), net.coordinators[0].enrollment().bytes()) + 100, BEYOND_CORRECTION);
    let mut tablet = tablet.mended();
    tablet.take_from_peer(&[net.coordinators[0].enrollment()]);
    for runs in 0.. {
        assert!(runs < 100, "it is still not done");
        tablet = tablet.restart();
        tablet.store.time_out(40_000, usize::MAX);
        let is_done = tablet.device.ledger().retry_release().is_ok();
        tablet.store.stop_failing();
        if is_done {
            break;
        }
    }
    assert_eq!(count_held(&tablet.device, &history), history.len());
    let tablet = tablet.restart();
    assert!(tablet.store.reads_during(|| tablet.device.ledger().release_overdue().unwrap()) < 10);
}
