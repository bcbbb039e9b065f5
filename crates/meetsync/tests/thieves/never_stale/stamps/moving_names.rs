//! A move of the second copy loses the name of no roster, whichever folder has it.

use std::fs;

use meetsync::{Device, Error, Platform, Staleness};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};

use super::support::Home;

const POINTER: &str = "home/store.revocations-at";

fn start(net: &Network, home: &Home, place: &str) -> Device {
    let platform = Platform::with_never_restored(&home.path("home/store"), &home.path(place)).unwrap();
    let device = Device::open(platform, net.teams[0][4].identity(), settings()).unwrap();
    maintain(&device);
    device
}

/// Its second copy is in the folder `a`.
fn home(net: &Network) -> Home<'_> {
    let home = Home::of(net, &net.teams[0][4]);
    drop(home.first_start());
    drop(start(net, &home, "a"));
    home
}

fn take_removal(net: &Network, device: Device) {
    give(&device, &[net.roster(&net.teams[1][0], 2, &net.teams[1][..3])]);
}

/// Why it refuses about that team, beside a witness that has not heard.
fn refusal(net: &Network, device: &Device) -> Staleness {
    let witness = net.device(&net.root, &[net.roster(&net.teams[1][0], 1, &net.teams[1])]);
    (0..2).for_each(|_| _ = meet(device, &witness));
    match device.is_allowed(&net.teams[1][4].key(), &net.teams[1][0].scope) {
        Err(Error::Stale(why)) => why,
        answer => panic!("{answer:?}"),
    }
}

#[test]
fn not_to_the_file_that_an_earlier_attempt_has_left() {
    let net = Network::new();
    let home = home(&net);
    fs::create_dir(home.path("b")).unwrap();
    fs::copy(home.path("a/acknowledged"), home.path("b/acknowledged")).unwrap();
    take_removal(&net, start(&net, &home, "a"));
    home.remove("home/store");
    assert!(matches!(refusal(&net, &start(&net, &home, "b")), Staleness::FactAwaited { .. }));
}

#[test]
fn nor_to_the_former_folder_that_a_restore_names_again() {
    let net = Network::new();
    let home = home(&net);
    home.copy("home/store", "backup");
    let pointer = fs::read(home.path(POINTER)).unwrap();
    give(&start(&net, &home, "a"), &net.teams[3][4].subkeys(1));
    drop(start(&net, &home, "b"));
    home.remove("home/store");
    let successor = start(&net, &home, "b");
    give(&successor, &net.enrollments());
    take_removal(&net, successor);
    home.remove("home/store");
    home.copy("backup", "home/store");
    fs::write(home.path(POINTER), pointer).unwrap();
    assert!(matches!(refusal(&net, &start(&net, &home, "b")), Staleness::FactAwaited { .. }));
}

#[test]
fn a_folder_that_is_abandoned_with_the_store_opens_the_gap() {
    let net = Network::new();
    let home = home(&net);
    take_removal(&net, start(&net, &home, "a"));
    ["a", "home/store"].iter().for_each(|folder| home.remove(folder));
    Platform::abandon_former_folder(&home.path("home/store"), Some(&home.path("b"))).unwrap();
    assert!(matches!(refusal(&net, &start(&net, &home, "b")), Staleness::FactsMissed { .. }));
}
