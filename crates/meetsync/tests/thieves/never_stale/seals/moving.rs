//! The second copy follows `never_restored` from one folder to the next.

use std::{fs, io};

use meetsync::{Device, Platform};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, is_revoked, maintain, settings};

use super::support::Home;

/// The place is a folder under the home's, or empty for the default.
fn start(net: &Network, home: &Home, place: &str) -> io::Result<Device> {
    let store = home.path("home/store");
    let platform = match place {
        "" => Platform::system(&store),
        place => Platform::with_never_restored(&store, &home.path(place)),
    };
    Ok(Device::open(platform?, net.teams[0][4].identity(), settings()).unwrap())
}

/// It has kept its second copy in each of `places`, and has heard of the revocation in the last.
fn informed<'a>(net: &'a Network, places: &[&str]) -> Home<'a> {
    let home = Home::of(net, &net.teams[0][4]);
    let mut device = home.first_start();
    for place in places {
        drop(device);
        device = start(net, &home, place).unwrap();
        maintain(&device);
    }
    give(&device, &[net.depose(2)]);
    maintain(&device);
    home
}

fn remembers(net: &Network, home: &Home, place: &str) -> bool {
    is_revoked(&start(net, home, place).unwrap(), &net.teams[2][0])
}

#[test]
fn a_lost_store_does_not_start_from_the_copy_of_an_earlier_stay() {
    let net = Network::new();
    for [first, second] in [["a", "b"], ["a", ""], ["", "a"]] {
        let home = informed(&net, &[first, second]);
        home.remove("home/store");
        if !first.is_empty() {
            assert!(start(&net, &home, first).is_err_and(|error| error.to_string().contains("they differ")));
            home.remove(first);
        }
        assert!(remembers(&net, &home, first), "from {second:?} back to {first:?}");
    }
}

#[test]
fn a_lost_store_does_not_start_while_its_second_copy_cannot_be_moved() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    home.remove("home/store");
    fs::create_dir_all(home.path("b/moving")).unwrap();
    for _ in 0..2 {
        assert!(start(&net, &home, "b").is_err_and(|error| error.to_string().contains("The store is lost")));
    }
    assert!(remembers(&net, &home, "a"));
}

#[test]
fn an_old_pointer_puts_no_old_copy_over_the_latest() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    for entry in fs::read_dir(home.path("a")).unwrap() {
        fs::write(home.path("home/store.revocations").join(entry.unwrap().file_name()), "old").unwrap();
    }
    fs::remove_file(home.path("home/store.revocations-at")).unwrap();
    drop(start(&net, &home, "a").unwrap());
    home.remove("home/store");
    assert!(remembers(&net, &home, "a"));
}

#[test]
fn the_former_folder_is_left_as_it_is_and_the_hosts_files_stay_behind() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    fs::write(home.path("a/home-addresses-of-the-team"), "").unwrap();
    let count = || fs::read_dir(home.path("a")).unwrap().count();
    let before = count();
    home.remove("home/store");
    assert!(remembers(&net, &home, "b"));
    assert_eq!(count(), before);
    assert!(!home.path("b/home-addresses-of-the-team").exists());
}
