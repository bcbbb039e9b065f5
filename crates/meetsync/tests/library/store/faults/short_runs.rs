//! A phone ends a process after a few seconds in the background. A repair must end all the same.

use meetsync::fact::{Body, Fact};
use meetsync::platform::Disk;
use meetsync::{Error, Settings, Staleness};
use meetsync_admin::DeviceExt;
use meetsync_testkit::Network;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, maintain};

use super::support::{LOG, Tablet, dock, find};

/// Loses an index file, and says whether 40 runs mend that, if each is killed after so many changes to the disk.
fn is_mended_by_runs_of(changes: usize) -> bool {
    let net = Network::new();
    let history = net.filler(2000);
    let settings = Settings { flush_after_facts: 8, ..Settings::default() };
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &history, settings);
    tablet.store.remove(&tablet.files("index-")[0]).unwrap();
    for _ in 0..40 {
        tablet = tablet.restart();
        tablet.store.fail_after(changes, DiskFault::Kill);
        while tablet.device.maintain().is_ok_and(|has_worked| has_worked) {}
        if tablet.store.halted().is_none() {
            assert_eq!(count_held(&tablet.device, &history), history.len());
            return true;
        }
        tablet.store.recover_from(DiskFault::Kill);
    }
    false
}

#[test]
fn control_a_repair_ends_in_one_long_run() {
    assert!(is_mended_by_runs_of(1000));
}

/// Together they last four times as long as the control's.
#[test]
fn and_in_many_short_ones() {
    assert!(is_mended_by_runs_of(100), "it is still damaged");
}

/// A store without its index, and all its facts.
fn without_index(net: &Network, facts: usize) -> (Tablet<'_>, Vec<Fact>) {
    let history = net.filler(facts);
    let settings = Settings { flush_after_facts: 16, ..Settings::default() };
    let tablet = Tablet::new(net, &net.teams[20][4], &history, settings);
    tablet.files("index-").iter().for_each(|name| tablet.store.remove(name).unwrap());
    (tablet, [net.enrollments(), history].concat())
}

/// Restarts it, and says whether its repair ends within so many changes to the disk.
fn run_for(tablet: Tablet, changes: usize, fault: DiskFault) -> (Tablet, bool) {
    let tablet = tablet.restart();
    let store = tablet.device.ledger().store();
    tablet.store.fail_after(changes, fault);
    let is_done = store.view().is_ok() || store.maintain().is_ok();
    tablet.store.stop_failing();
    tablet.store.recover_from(fault);
    (tablet, is_done)
}

/// What it holds once it is mended, and whether it knows of no loss.
fn outcome<'a>(tablet: Tablet<'a>, facts: &[Fact]) -> (Tablet<'a>, (usize, bool)) {
    let tablet = tablet.mended();
    assert!(tablet.device.audit(&mut |_, _| {}).unwrap().is_sound());
    assert!(tablet.files("progress").is_empty());
    let outcome = (count_held(&tablet.device, facts), tablet.device.status().unwrap().caught_up);
    (tablet, outcome)
}

#[test]
fn a_kill_or_a_power_loss_at_any_step_changes_nothing_in_the_end() {
    let net = Network::new();
    let (mut tablet, facts) = without_index(&net, 200);
    // The signer summary files are left, and what refers to the sector needs them.
    tablet.store.corrupt(LOG, |bytes| bytes[20_000..24_096].fill(0));
    tablet.flip(tablet.log().len() - 3000, 1);
    let before = tablet.store.image();
    let expected;
    (tablet, expected) = outcome(tablet, &facts);
    assert!(expected.0 < facts.len() && !expected.1);
    for fault in [DiskFault::Kill, DiskFault::PowerLoss] {
        for step in 0.. {
            tablet.store.restore(before.clone());
            let (stopped, is_done) = run_for(tablet, step, fault);
            let (mended, found) = outcome(stopped, &facts);
            assert_eq!(found, expected, "{fault:?} at step {step}");
            tablet = mended;
            if is_done {
                break;
            }
        }
    }
}

/// Whether five runs of 100 reads each mend a log that ends in so many zeros.
fn crosses(zeros: usize) -> bool {
    let net = Network::new();
    let mut tablet = Tablet::empty(&net, &net.teams[20][4], Settings::default());
    tablet.store.corrupt(LOG, |bytes| drop(bytes.splice(bytes.len() - 10.., vec![0; zeros])));
    for _ in 0..5 {
        tablet = tablet.restart();
        tablet.store.time_out(100, usize::MAX);
        if tablet.device.ledger().store().maintain().is_ok() {
            return true;
        }
        tablet.store.stop_failing();
    }
    false
}

/// Nothing then says how much of the log is durable, so the repair writes all of it again.
#[test]
fn no_run_has_to_rewrite_a_whole_log_whose_head_and_manifest_are_lost() {
    let net = Network::new();
    let mut tablet = Tablet::empty(&net, &net.teams[20][4], Settings::default());
    let facts = net.enrollments();
    give(&tablet.device, &facts);
    tablet.store.corrupt(LOG, |bytes| bytes.resize(96 << 20, 0));
    ["head", "manifest"]
        .map(|name| tablet.files(name))
        .concat()
        .iter()
        .for_each(|it| tablet.store.remove(it).unwrap());
    for runs in 0.. {
        assert!(runs < 40, "it starts over");
        let is_done;
        (tablet, is_done) = run_for(tablet, 80, DiskFault::Kill);
        if is_done {
            break;
        }
    }
    assert_eq!(outcome(tablet, &facts).1, (facts.len(), false));
}

#[test]
fn no_run_has_to_cross_a_whole_stretch_of_damage() {
    assert!(crosses(10));
    assert!(crosses(12 << 20), "it starts over");
}

#[test]
fn a_long_stretch_of_damage_costs_only_its_own_records_and_its_rosters_are_awaited() {
    let net = Network::new();
    let team = &net.teams[1];
    let large = |n: u8| net.sign(&net.root, Body::Unknown { kind: 200, bytes: vec![n; 30_000][..].into() });
    let lost = [
        Vec::from_iter((0..75).map(large)),
        vec![net.roster(&team[0], 2, &[])],
        Vec::from_iter((75..150).map(large)),
    ]
    .concat();
    let kept = net.filler(20);
    let tablet = Tablet::new(&net, &net.teams[20][4], &lost, Settings::default());
    let (start, end) = (find(&tablet.log(), &lost[0].signature().0), tablet.log().len());
    give(&tablet.device, &kept);
    tablet.store.corrupt(LOG, |log| log[start..end].fill(0));
    tablet.flip(end + 20, 1);
    let tablet = tablet.mended();
    assert_eq!([&lost, &kept].map(|facts| count_held(&tablet.device, facts)), [0, kept.len()]);
    dock(&tablet.device, &net.device(&net.root, &[]));
    assert!(matches!(tablet.device.roster(&team[0].scope), Err(Error::Stale(Staleness::FactAwaited { .. }))));
}

/// Restoring writes nothing to a sound log, but reads all of it.
#[test]
fn no_run_has_to_read_the_whole_log() {
    let net = Network::new();
    let (mut tablet, facts) = without_index(&net, 4000);
    // Most records take two reads or more, for their signer summaries.
    let reads = 3000;
    for runs in 0.. {
        assert!(runs < 200, "it is still damaged");
        tablet = tablet.restart();
        tablet.store.time_out(reads, usize::MAX);
        let is_done = tablet.device.ledger().store().maintain().is_ok();
        tablet.store.stop_failing();
        if is_done {
            assert!(runs > 2);
            break;
        }
    }
    assert_eq!(outcome(tablet, &facts).1, (facts.len(), true));
}

#[test]
fn damage_between_two_runs_costs_no_more_than_its_own_bytes_and_is_noticed() {
    let net = Network::new();
    let (tablet, facts) = without_index(&net, 600);
    let (mut tablet, is_done) = run_for(tablet, 70, DiskFault::Kill);
    assert!(!is_done && !tablet.files("progress").is_empty() && !tablet.files("index-").is_empty());
    let (half_done, copy) = (tablet.store.image(), tablet.copy.image());
    let names =
        [tablet.files("index-"), tablet.files("cards-"), vec!["progress".into(), LOG.into()]].concat();
    for name in names {
        let len = half_done[&name].len();
        for (at, is_cut) in itertools::iproduct!([len / 10, len / 2, len - 1], [false, true]) {
            tablet.store.restore(half_done.clone());
            tablet.copy.restore(copy.clone());
            tablet.store.corrupt(&name, |bytes| if is_cut { bytes.truncate(at) } else { bytes[at] ^= 1 });
            tablet = tablet.restart();
            maintain(&tablet.device);
            let (mended, (held, is_caught_up)) = outcome(tablet, &facts);
            let is_loss = is_cut && name == LOG;
            assert_eq!(
                (held < facts.len(), is_caught_up),
                (is_loss, !is_loss),
                "{name} at {at}, cut: {is_cut}"
            );
            tablet = mended;
        }
    }
}
