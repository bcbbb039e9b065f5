//! A snapshot that fails must leave the store as sound as it was.

use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, maintain, settings};
use meetsync_testkit::{FaultyDisk, Network};

use super::support::Tablet;

/// No byte is ever changed or lost here: one call of the disk fails, and the rest succeed.
#[test]
fn an_error_at_any_step_of_a_snapshot_is_not_taken_for_damage_later() {
    let net = Network::new();
    let (history, later) = (net.filler(20), net.filler(5));
    let mut harmed = Vec::new();
    for step in 0.. {
        let tablet = Tablet::new(&net, &net.root, &history, settings());
        tablet.store.fail_after(step, DiskFault::Error);
        let has_failed = tablet.device.snapshot(&FaultyDisk::default()).is_err();
        tablet.store.stop_failing();
        maintain(&tablet.device);
        tablet.device.add_facts(&later).unwrap();

        let tablet = tablet.restart();
        let status = tablet.device.status().map(|status| status.caught_up).map_err(|error| error.to_string());
        maintain(&tablet.device);
        assert_eq!(count_held(&tablet.device, &later), later.len());
        if status != Ok(true) {
            harmed.push((step, status, tablet.device.status().unwrap().caught_up));
        }
        if !has_failed {
            break;
        }
    }
    assert_eq!(
        harmed,
        [],
        "the step, the status after a restart, and whether it has caught up after the repair"
    );
}
