//! A sector of the log that stays unreadable is set aside, and its facts come back if it does.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Clock, Disk};
use meetsync::{CallerError, Device, Error, Platform, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::{LOG, Tablet, find};

/// All its facts are in tables. The bad sector has the enrollment of an admin, to which many of them refer.
fn with_bad_sector(net: &Network) -> (Tablet<'_>, Vec<Fact>) {
    let history = net.filler_in(0..3, 200);
    let tablet = Tablet::new(net, &net.teams[20][4], &history, settings());
    tablet.device.release_memory().unwrap();
    tablet.store.spoil(LOG, find(&tablet.log(), net.teams[1][0].enrollment().bytes()));
    (tablet, history)
}

/// Maintenance as an app runs it.
fn run_for(tablet: &Tablet, minutes: u64) {
    let end = tablet.net.clock.uptime() + Duration::from_secs(60 * minutes);
    while tablet.net.clock.uptime() < end {
        tablet.net.clock.advance(tablet.device.next_check_in().min(end - tablet.net.clock.uptime()));
        while tablet.device.needs_maintenance() && tablet.device.maintain().is_ok() {}
    }
}

#[test]
fn it_costs_only_its_own_facts_and_a_peer_brings_those_back() {
    let net = Network::new();
    let (tablet, history) = with_bad_sector(&net);
    let log = tablet.log();
    run_for(&tablet, 20);
    let tablet = tablet.restart();
    assert!(!tablet.device.status().unwrap().caught_up);
    give(&tablet.device, &net.enrollments());
    let tablet = tablet.mended();
    assert_eq!(count_held(&tablet.device, &history), history.len());
    assert!(tablet.device.audit(&mut |_, _| {}).unwrap().is_sound());
    tablet.device.snapshot(&FaultyDisk::default()).unwrap();
    assert!(tablet.log() == log, "the sector was written");
}

#[test]
fn its_store_may_not_be_replaced_until_it_is_back() {
    let net = Network::new();
    let (tablet, _) = with_bad_sector(&net);
    run_for(&tablet, 20);
    let tablet = tablet.restart();
    assert!(matches!(tablet.device.check_replaceable(), Err(Error::Caller(CallerError::UnreadableSector))));
    tablet.store.stop_failing();
    tablet.mended().device.check_replaceable().unwrap();
}

#[test]
fn its_facts_come_back_with_it_whenever_the_power_is_lost() {
    let net = Network::new();
    let (mut tablet, history) = with_bad_sector(&net);
    run_for(&tablet, 20);
    let all = [net.enrollments(), history].concat();
    assert!(count_held(&tablet.device, &all) < all.len());
    tablet.store.stop_failing();
    let before = tablet.store.image();
    for step in 0.. {
        tablet.store.restore(before.clone());
        tablet = tablet.restart();
        tablet.store.fail_after(step, DiskFault::PowerLoss);
        let is_done = tablet.device.ledger().store().maintain().is_ok();
        tablet.store.stop_failing();
        tablet.store.recover_from(DiskFault::PowerLoss);
        tablet = tablet.restart();
        maintain(&tablet.device);
        assert_eq!(count_held(&tablet.device, &all), all.len(), "at step {step}");
        if is_done {
            break;
        }
    }
    assert!(tablet.files("bad-sectors").is_empty());
}

#[test]
fn a_start_gets_past_it_too() {
    let net = Network::new();
    let history = net.filler(100);
    let Tablet { store, owner, .. } = Tablet::new(&net, &net.teams[20][4], &history, Settings::default());
    store.spoil(LOG, store.image()[LOG].len() - 1);
    let open = || {
        let platform = Platform { disk: Arc::new(store.clone()), ..net.platform() };
        Device::open(platform, owner.identity(), Settings::default())
    };
    // Each run is too short for more than one attempt.
    let try_to_repair = |device: Device| device.maintain().is_ok().then_some(device);
    let device = (0..30).find_map(|_| try_to_repair(open().unwrap())).expect("it waits for a person");
    maintain(&device);
    assert!(!device.status().unwrap().caught_up);
    give(&device, &history);
    drop(device);
    assert_eq!(count_held(&open().unwrap(), &history), history.len());
}

#[test]
fn an_outage_of_the_whole_disk_sets_nothing_aside_however_long() {
    let net = Network::new();
    let (tablet, history) = with_bad_sector(&net);
    tablet.store.time_out(0, usize::MAX);
    run_for(&tablet, 24 * 60);
    tablet.store.stop_failing();
    assert!(!tablet.store.list().unwrap().contains(&"bad-sectors".into()));
    assert_eq!(count_held(&tablet.mended().device, &history), history.len());
}

#[test]
fn a_sector_that_is_back_within_a_minute_costs_not_even_a_repair() {
    let net = Network::new();
    let (tablet, _) = with_bad_sector(&net);
    tablet.device.audit(&mut |_, _| {}).unwrap_err();
    run_for(&tablet, 1);
    tablet.store.stop_failing();
    run_for(&tablet, 20);
    let status = tablet.device.status().unwrap();
    assert!(status.caught_up && status.mended.is_none() && tablet.files("bad-sectors").is_empty());
}

#[test]
fn one_that_is_back_later_is_taken_back_with_no_restart_and_no_peer() {
    let net = Network::new();
    let (tablet, history) = with_bad_sector(&net);
    let all = [net.enrollments(), history].concat();
    run_for(&tablet, 20);
    assert!(count_held(&tablet.device, &all) < all.len());
    tablet.store.stop_failing();
    run_for(&tablet, 70);
    assert_eq!(count_held(&tablet.device, &all), all.len());
}

/// Every answer after a start needs that record, since the fact is never released.
#[test]
fn one_under_an_invalid_pending_fact_stops_answers_only_until_the_repair() {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], settings());
    let thief = net.enroll(&net.teams[1][0], Role::Device);
    let invalid = thief.roster("elsewhere", 9, &[]);
    tablet.device.add_facts(&[&invalid]).unwrap();
    give(&tablet.device, &[&[thief.enrollment()][..], &net.filler(100)].concat());
    tablet.device.release_memory().unwrap();
    tablet.store.spoil(LOG, find(&tablet.log(), &invalid.signature().0));
    let tablet = tablet.restart();
    run_for(&tablet, 5);
    let witness = net.device(&net.root, &[]);
    net.meet(&tablet.device, &witness, 30.0);
    assert!(tablet.device.is_trusted(&net.teams[1][0].key()).unwrap());
}

/// It has caught up since. The sector has the only copy of a roster, which removes the fourth member of team 1.
fn with_a_removal_aside(net: &Network) -> (Tablet<'_>, Fact) {
    let team = &net.teams[1];
    let [first, removal] = [net.roster(&team[0], 1, team), net.roster(&team[0], 2, &team[..3])];
    let padding = || net.filler_in(10..20, 100);
    let history = [vec![first.clone()], padding(), vec![removal.clone()], padding()].concat();
    let tablet = Tablet::new(net, &net.teams[20][4], &history, settings());
    tablet.device.release_memory().unwrap();
    tablet.store.spoil(LOG, find(&tablet.log(), &removal.signature().0));
    run_for(&tablet, 20);
    let witness = net.device(&net.root, &[first]);
    (0..2).for_each(|_| super::support::dock(&tablet.device, &witness));
    assert!(tablet.device.status().unwrap().caught_up);
    (tablet, removal)
}

#[test]
fn no_answer_lacks_the_facts_of_one_that_is_still_aside() {
    let net = Network::new();
    let ((tablet, _), team) = (with_a_removal_aside(&net), &net.teams[1]);
    let answer = tablet.device.is_allowed(&team[3].key(), &team[0].scope);
    assert!(!matches!(answer, Ok(true)), "allowed by an older roster");
}

#[test]
fn however_long_it_stays_aside_until_a_later_roster_comes() {
    let net = Network::new();
    let ((tablet, _), team) = (with_a_removal_aside(&net), &net.teams[1]);
    for news in [vec![], vec![], vec![net.roster(&team[0], 3, team)]] {
        net.clock.advance(tablet.settings.stale_after);
        super::support::dock(&tablet.device, &net.device(&net.root, &news));
        assert_eq!(tablet.device.roster(&team[0].scope).is_ok(), !news.is_empty());
        assert!(tablet.device.roster(&net.teams[2][0].scope).is_ok());
    }
}

#[test]
fn its_facts_come_back_with_it_after_a_compaction() {
    let net = Network::new();
    let (tablet, removal) = with_a_removal_aside(&net);
    give(&tablet.device, &[net.depose(10)]);
    drop(tablet.device.compact(&mut |_, _| {}));
    tablet.store.stop_failing();
    assert_eq!(count_held(&tablet.mended().device, &[removal]), 1, "the compaction gave it up");
}

#[test]
fn no_answer_lacks_the_facts_of_one_that_is_back() {
    let net = Network::new();
    let ((tablet, removal), team) = (with_a_removal_aside(&net), &net.teams[1]);
    tablet.store.stop_failing();
    assert!(!matches!(tablet.device.is_allowed(&team[3].key(), &team[0].scope), Ok(true)));
    maintain(&tablet.device);
    assert_eq!(count_held(&tablet.device, &[removal]), 1);
}
