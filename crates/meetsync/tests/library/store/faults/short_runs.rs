//! A phone ends a process after a few seconds in the background. A repair must end all the same.

use meetsync::Settings;
use meetsync::platform::Disk;
use meetsync_testkit::Network;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::count_held;

use super::support::Tablet;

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
