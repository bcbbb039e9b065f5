//! Damage must be found although nobody asks for what it hit, and not be forgotten once it is found.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::Fact;
use meetsync::platform::Clock;
use meetsync::{Device, DiskError, Error, Platform};
use meetsync_testkit::Network;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{maintain, settings};

use super::support::{LOG, Tablet, find};

const HOUR: Duration = Duration::from_secs(60 * 60);

struct WithCalendar(Arc<dyn Clock>);

impl Clock for WithCalendar {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        self.uptime().as_secs() as u32
    }
}

/// All that it holds is indexed, so a start reads none of it.
fn depot<'a>(net: &'a Network, facts: &[Fact]) -> Tablet<'a> {
    let tablet = Tablet::new(net, &net.teams[20][4], facts, settings());
    maintain(&tablet.device);
    tablet
}

fn maintain_if_asked(tablet: &Tablet) {
    while tablet.device.needs_maintenance() {
        tablet.device.maintain().unwrap();
    }
}

#[test]
fn maintenance_finds_damage_that_no_question_meets() {
    let net = Network::new();
    let facts = net.filler(200);
    for prefix in ["facts-", "index-", "cards-"] {
        let tablet = depot(&net, &facts);
        let log = tablet.log();
        let at = if prefix == "facts-" { find(&log, &facts[100].signature().0) } else { 100 };
        tablet.store.corrupt(&tablet.files(prefix)[0], |bytes| bytes[at] ^= 1);
        let tablet = tablet.restart();
        maintain_if_asked(&tablet);
        net.clock.advance(HOUR);
        maintain_if_asked(&tablet);
        let status = tablet.device.status().unwrap();
        assert!(status.mended.is_some(), "damage to {prefix} went unseen");
        assert!(status.caught_up && tablet.log() == log);
    }
}

/// It sleeps as the daemon and the bindings do.
#[test]
fn an_idle_device_that_is_up_for_a_quarter_of_an_hour_finds_it() {
    let net = Network::new();
    let facts = net.filler(200);
    let tablet = depot(&net, &facts);
    tablet.flip(find(&tablet.log(), &facts[100].signature().0), 1);
    let tablet = tablet.restart();
    maintain_if_asked(&tablet);
    let sleep = tablet.device.next_check_in();
    assert!(sleep <= HOUR / 4);
    net.clock.advance(sleep);
    maintain_if_asked(&tablet);
    assert!(tablet.device.status().unwrap().mended.is_some());
    assert!(tablet.device.next_check_in() > HOUR / 2, "it wakes for nothing");
}

#[test]
fn it_reads_a_long_log_in_parts_and_goes_on_after_a_restart() {
    let net = Network::new();
    let facts = net.filler(6000);
    let mut tablet = depot(&net, &facts);
    tablet.flip(find(&tablet.log(), &facts[5900].signature().0), 1);
    for is_reached in [false, true] {
        tablet = tablet.restart();
        net.clock.advance(HOUR);
        maintain_if_asked(&tablet);
        assert_eq!(tablet.device.status().unwrap().mended.is_some(), is_reached);
    }
}

#[test]
fn damage_that_was_found_outlasts_a_power_loss_before_the_repair() {
    let net = Network::new();
    let facts = net.filler(200);
    let mut tablet = depot(&net, &facts);
    let log = tablet.log();
    tablet.flip(find(&log, &facts[100].signature().0), 1);
    tablet = tablet.restart();
    assert!(matches!(tablet.device.fact(&facts[100].id()), Err(Error::Disk(DiskError::Damaged(_)))));
    tablet.store.recover_from(DiskFault::PowerLoss);
    tablet = tablet.restart();
    assert!(tablet.device.status().is_err(), "it has forgotten");
    let noted = tablet.store.image();
    maintain_if_asked(&tablet);
    assert!(tablet.log() == log);

    // What was noted of the store before its repair says nothing of it now.
    let mut image = tablet.store.image();
    image.extend(noted.into_iter().filter(|(name, _)| name == "damage"));
    tablet.store.restore(image);
    assert!(tablet.restart().device.status().unwrap().caught_up);
}

#[test]
fn a_job_that_keeps_failing_does_not_keep_it_from_looking() {
    let net = Network::new();
    let facts = net.filler(200 + settings().flush_after_facts);
    let tablet = depot(&net, &facts[..200]);
    tablet.flip(find(&tablet.log(), &facts[100].signature().0), 1);
    let tablet = tablet.restart();
    tablet.device.add_facts(&facts[200..]).unwrap();
    tablet.store.fail_writes_after(0, std::io::ErrorKind::StorageFull);
    assert!((0..8).any(|_| tablet.device.maintain().is_err()), "the flush has room");
    tablet.device.status().unwrap();
    net.clock.advance(HOUR);
    drop(tablet.device.maintain());
    assert!(matches!(tablet.device.status(), Err(Error::Disk(DiskError::Damaged(_)))));
}

#[test]
fn a_device_that_never_runs_for_two_minutes_finds_it() {
    let net = Network::new();
    let facts = net.filler(200);
    let tablet = depot(&net, &facts);
    let log = tablet.log();
    tablet.flip(find(&log, &facts[100].signature().0), 1);
    let Tablet { store, owner, device, .. } = tablet;
    drop(device);
    for _ in 0..72 {
        net.clock.advance(HOUR);
        let clock = Arc::new(WithCalendar(net.platform().clock));
        let platform = Platform { disk: Arc::new(store.clone()), clock, ..net.platform() };
        let device = Device::open(platform, owner.identity(), settings()).unwrap();
        net.clock.advance(Duration::from_secs(100));
        while device.needs_maintenance() {
            device.maintain().unwrap();
        }
    }
    assert!(store.image()[LOG] == log, "the damage went unseen");
}

#[test]
fn damage_that_was_found_on_a_full_disk_outlasts_a_restart() {
    let net = Network::new();
    let facts = net.filler(200);
    let mut tablet = depot(&net, &facts);
    tablet.flip(find(&tablet.log(), &facts[100].signature().0), 1);
    tablet = tablet.restart();
    tablet.store.leave_free(0);
    assert!(matches!(tablet.device.fact(&facts[100].id()), Err(Error::Disk(DiskError::Damaged(_)))));
    assert!(tablet.restart().device.status().is_err(), "it has forgotten");
}

/// Its date stands still.
struct Dated(Arc<dyn Clock>, u32);

impl Clock for Dated {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        self.1
    }
}

/// Of 200 starts at which the last part is `age_s` old by the clock, how many read the next within each of `minutes`.
fn starts_that_scrub_within<const N: usize>(age_s: i32, minutes: [u32; N]) -> [usize; N] {
    const SCRUBBED: u32 = 1_800_000_000;
    let net = Network::new();
    // A log that is read in one part leaves no note.
    let Tablet { store, owner, device, .. } = depot(&net, &net.filler(6000));
    drop(device);
    let start = |date| {
        let clock = Arc::new(Dated(net.platform().clock, date));
        let platform = Platform { disk: Arc::new(store.clone()), clock, ..net.platform() };
        let device = Device::open(platform, owner.identity(), settings()).unwrap();
        maintain(&device);
        device
    };
    let device = start(SCRUBBED);
    net.clock.advance(HOUR);
    maintain(&device);
    drop(device);
    let waits: Vec<_> =
        (0..200).map(|_| start(SCRUBBED.saturating_add_signed(age_s)).next_check_in()).collect();
    minutes.map(|minutes| waits.iter().filter(|&&wait| wait <= HOUR / 60 * minutes).count())
}

#[test]
fn most_restarts_keep_the_hour_between_two_parts() {
    let [soon, early, on_the_hour] = starts_that_scrub_within(20 * 60, [10, 39, 40]);
    assert!(soon < 50 && early == soon, "{soon} and {early} starts brought it forward");
    assert_eq!(on_the_hour, 200);
}

#[test]
fn a_clock_that_stands_still_or_goes_back_does_not_put_it_off_for_ever() {
    assert!(starts_that_scrub_within(0, [10]) > [0]);
    assert_eq!(starts_that_scrub_within(-600, [10]), [200]);
}
