//! Honest devices that have forgotten nothing.

use std::fs;

use meetsync_testkit::Network;

use super::support::{Home, is_confirmed};

#[test]
fn a_flipped_bit_in_a_stamp_is_no_loss() {
    let net = Network::new();
    let home = Home::of(&net, &net.root);
    drop(home.first_start());
    let mut bytes = fs::read(home.path("home/store/seal")).unwrap();
    bytes[3] ^= 1;
    fs::write(home.path("home/store/seal"), bytes).unwrap();
    assert!(is_confirmed(&home.start()));
}

/// Whether it can be read depends on the C library, the kernel and the filter of system calls.
#[test]
fn nor_is_an_upgrade_that_gains_or_loses_the_time_of_birth() {
    let net = Network::new();
    let home = Home::of(&net, &net.root);
    drop(home.first_start());
    for has_no_birth_times in [true, false] {
        home.faults.lock().has_no_birth_times = has_no_birth_times;
        assert!(is_confirmed(&home.start()));
    }
}

#[test]
fn nor_is_a_folder_that_is_renamed_or_has_no_stamp_yet() {
    let net = Network::new();
    let home = Home::of(&net, &net.root);
    drop(home.first_start());
    fs::rename(home.path("home"), home.path("renamed")).unwrap();
    assert!(is_confirmed(&home.start_in("renamed")));
    for stamp in ["renamed/store/seal", "renamed/store.revocations/seal"] {
        fs::remove_file(home.path(stamp)).unwrap();
    }
    assert!(is_confirmed(&home.start_in("renamed")));
}
