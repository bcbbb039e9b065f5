//! One job of maintenance that cannot be done must not keep the others from being done.

use std::time::Duration;

use meetsync::Settings;
use meetsync::platform::Disk;
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain};

use super::support::Tablet;

const RESERVE_BYTES: u64 = 64 << 10;

fn settings(flush_after_facts: usize) -> Settings {
    Settings { flush_after_facts, disk_reserve_bytes: RESERVE_BYTES, ..Settings::default() }
}

/// How many tables there are after 150 flushes, on a disk whose owner keeps so much of it free.
fn tables_with(free_bytes: u64) -> usize {
    let net = Network::new();
    let tablet = Tablet::new(&net, &net.teams[20][4], &[], settings(64));
    for _ in 0..150 {
        tablet.store.leave_free(RESERVE_BYTES + free_bytes);
        give(&tablet.device, &net.filler(64));
    }
    assert!(!tablet.device.status().unwrap().disk_full);
    tablet.files("index-").len()
}

#[test]
fn the_tables_stay_few_on_a_roomy_disk() {
    assert!(tables_with(1 << 30) <= 12);
}

/// Each table is an open file, and every lookup and every sum of a meeting goes through them all.
#[test]
fn and_on_one_that_has_room_for_small_merges_only() {
    let tables = tables_with(400_000);
    assert!(tables <= 12, "{tables} tables");
}

/// Each run gains a table, and is killed in any merge that takes the oldest one.
#[test]
fn and_though_no_run_is_long_enough_for_the_widest_merge() {
    let net = Network::new();
    let mut tablet = Tablet::new(&net, &net.teams[20][4], &net.filler(200), settings(64));
    let oldest = tablet.files("index-").remove(0);
    for _ in 0..60 {
        tablet.device.add_facts(&net.filler(64)).unwrap();
        loop {
            let before = tablet.store.image();
            if !tablet.device.maintain().unwrap() {
                break;
            }
            if !tablet.files("index-").contains(&oldest) {
                tablet.store.restore(before);
                break;
            }
        }
        tablet = tablet.restart();
    }
    let tables = tablet.files("index-").len();
    assert!(tables <= 20, "{tables} tables");
}

/// Removes an index file, which the promises say costs nothing, and returns what the repair makes of that.
fn repair_with(free_bytes: u64) -> Result<(), String> {
    let net = Network::new();
    let history = net.filler(12_500);
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, settings(512));
    tablet.store.leave_free(RESERVE_BYTES + free_bytes);
    assert!(!tablet.device.status().unwrap().disk_full);
    tablet.store.remove(&tablet.files("index-")[0]).unwrap();

    let tablet = tablet.restart();
    (0..3).for_each(|_| drop(tablet.device.maintain()));
    tablet.device.add_facts(&[net.depose(0)]).map_err(|error| error.to_string())?;
    assert_eq!(count_held(&tablet.device, &history), history.len());
    Ok(())
}

#[test]
fn a_lost_index_is_rebuilt_on_a_roomy_disk() {
    assert_eq!(repair_with(1 << 30), Ok(()));
}

/// The index takes about 1.1 MB.
#[test]
fn and_on_one_that_has_room_for_it_and_half_as_much_again() {
    assert_eq!(repair_with(550_000), Ok(()));
}

/// A merge is due, and the second copy is lost. Returns whether maintenance has written it again after a day.
fn second_copy_is_written_again(has_bad_sector: bool) -> bool {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let history = [vec![net.revoke(&net.teams[0][0], thief)], net.filler(200)].concat();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, settings(64));
    let oldest = tablet.files("index-").remove(0);
    for _ in 0..3 {
        tablet.device.add_facts(&net.filler(60)).unwrap();
        tablet.device.release_memory().unwrap();
    }
    if has_bad_sector {
        tablet.store.spoil(&oldest, 0);
    }
    tablet.copy.restore(Default::default());
    for _ in 0..24 {
        net.clock.advance(Duration::from_secs(60 * 60));
        (0..10).for_each(|_| drop(tablet.device.maintain()));
    }
    assert!(is_revoked(&tablet.device, thief));

    tablet.store.stop_failing();
    tablet.store.restore(Default::default());
    let wiped = tablet.restart();
    maintain(&wiped.device);
    is_revoked(&wiped.device, thief)
}

#[test]
fn a_lost_second_copy_is_written_again() {
    assert!(second_copy_is_written_again(false));
}

#[test]
fn also_while_a_merge_keeps_failing_on_a_bad_sector() {
    assert!(second_copy_is_written_again(true));
}
