//! The second copy follows `never_restored` from one folder to the next.

use std::{fs, io};

use meetsync::platform::FormerFolderError;
use meetsync::{Device, Platform};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, is_revoked, maintain, settings};

use super::support::Home;

const POINTER: &str = "home/store.revocations-at";
const DEFAULT: &str = "home/store.revocations";

/// The place is a folder under the home folder, or empty for the default.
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
        assert!(start(&net, &home, "b").is_err_and(|error| error.to_string().contains("could not move")));
    }
    assert!(remembers(&net, &home, "a"));
}

#[test]
fn an_old_pointer_puts_no_old_copy_over_the_latest() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    fs::remove_file(home.path(POINTER)).unwrap();
    fs::remove_file(home.path(DEFAULT)).unwrap();
    fs::create_dir(home.path(DEFAULT)).unwrap();
    for entry in fs::read_dir(home.path("a")).unwrap() {
        fs::write(home.path("home/store.revocations").join(entry.unwrap().file_name()), "old").unwrap();
    }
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

/// Without the bar, a start that has lost the pointer would begin an empty copy there. Bug 6906.
#[test]
fn the_files_that_a_gap_has_left_on_a_full_disk_do_not_keep_the_bar_out() {
    let net = Network::new();
    let home = informed(&net, &[""]);
    for marker in ["gap-unnamed".into(), format!("gap-peer-{}", net.root.key())] {
        fs::write(home.path(DEFAULT).join(marker), "").unwrap();
    }
    drop(start(&net, &home, "a").unwrap());
    assert!(home.path(DEFAULT).is_file());
}

#[test]
fn an_old_store_does_not_start_while_its_second_copy_cannot_be_moved() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    home.copy("home/store", "backup");
    give(&start(&net, &home, "a").unwrap(), &[net.depose(3)]);
    home.remove("home/store");
    home.copy("backup", "home/store");
    fs::create_dir_all(home.path("b/moving")).unwrap();
    assert!(start(&net, &home, "b").is_err());
    home.remove("b/moving");
    assert!(is_revoked(&start(&net, &home, "b").unwrap(), &net.teams[3][0]));
}

#[test]
fn two_copies_that_each_lack_a_revocation_are_united() {
    let net = Network::new();
    for lost in ["revocations", "home"] {
        let home = informed(&net, &["a"]);
        home.remove("home");
        give(&start(&net, &home, "b").unwrap(), &[net.depose(3)]);
        maintain(&start(&net, &home, "b").unwrap());
        home.remove("home/store");
        for file in ["a", "b"].iter().flat_map(|place| fs::read_dir(home.path(place)).unwrap().flatten()) {
            if file.file_name().to_string_lossy().starts_with(lost) {
                fs::remove_file(file.path()).unwrap();
            }
        }
        let device = start(&net, &home, "a").unwrap();
        assert!([2, 3].iter().all(|team| is_revoked(&device, &net.teams[*team][0])), "without {lost}");
    }
}

#[test]
fn a_move_waits_for_a_former_folder_that_is_not_mounted() {
    let net = Network::new();
    for comes_back_as in [Some("a"), Some("b"), None] {
        let home = informed(&net, &["a"]);
        home.remove("home/store");
        fs::rename(home.path("a"), home.path("unmounted")).unwrap();
        assert!(start(&net, &home, "b").is_err_and(|error| error.to_string().contains("Mount its volume")));
        match comes_back_as {
            Some(place) => fs::rename(home.path("unmounted"), home.path(place)).unwrap(),
            None => [POINTER, DEFAULT].iter().for_each(|file| fs::remove_file(home.path(file)).unwrap()),
        }
        assert_eq!(remembers(&net, &home, "b"), comes_back_as.is_some());
    }
}

#[test]
fn a_pointer_that_cannot_be_read_does_not_count_as_none() {
    let net = Network::new();
    let home = informed(&net, &[""]);
    let pointer = home.path("home/store.revocations-at");
    std::os::unix::fs::symlink(&pointer, &pointer).unwrap();
    assert!(start(&net, &home, "").is_err_and(|error| error.to_string().contains("could not read")));
    fs::remove_file(pointer).unwrap();
    assert!(remembers(&net, &home, ""));
}

#[test]
fn a_damaged_bar_stops_no_start_and_is_written_again() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    let mut bar = fs::read(home.path(DEFAULT)).unwrap();
    *bar.iter_mut().nth_back(4).unwrap() ^= 2;
    fs::write(home.path(DEFAULT), bar).unwrap();
    assert!(remembers(&net, &home, "a"));
    home.remove("home/store");
    fs::remove_file(home.path(POINTER)).unwrap();
    assert!(remembers(&net, &home, "b"));
}

#[test]
fn a_kill_just_after_the_bar_is_lifted_loses_nothing() {
    let net = Network::new();
    for place in ["", "b"] {
        let home = informed(&net, &["a", ""]);
        fs::rename(home.path(DEFAULT), home.path("home/store.revocations-returning")).unwrap();
        home.remove("home/store");
        assert!(remembers(&net, &home, place));
    }
}

/// As at each update of an app on iOS. Release 0.2.0 leaves neither the bar nor the folder's path.
#[test]
fn a_device_starts_after_both_its_folders_were_moved_together() {
    let net = Network::new();
    for missing in [&[][..], &["a/last-path"], &["a/last-path", DEFAULT]] {
        let home = informed(&net, &["a"]);
        missing.iter().for_each(|file| fs::remove_file(home.path(file)).unwrap());
        fs::create_dir(home.path("new")).unwrap();
        for folder in ["home", "a"] {
            fs::rename(home.path(folder), home.path("new").join(folder)).unwrap();
        }
        let platform = Platform::with_never_restored(&home.path("new/home/store"), &home.path("new/a"));
        let device = Device::open(platform.unwrap(), net.teams[0][4].identity(), settings()).unwrap();
        assert!(is_revoked(&device, &net.teams[2][0]));
    }
}

/// Release 0.2.0 leaves it so, and so does a kill.
#[test]
fn a_pointer_counts_without_the_bar() {
    let net = Network::new();
    for (place, has_folder) in itertools::iproduct!(["", "a", "b"], [true, false]) {
        let home = informed(&net, &["a"]);
        fs::remove_file(home.path(DEFAULT)).unwrap();
        if has_folder {
            fs::create_dir(home.path(DEFAULT)).unwrap();
            fs::write(home.path(DEFAULT).join("seal"), "").unwrap();
        }
        home.remove("home/store");
        assert!(remembers(&net, &home, place));
        assert_eq!(home.path(DEFAULT).is_dir(), place.is_empty());
    }
}

/// An app's container gets a new path at an update, and the system may clear a folder that is in no backup.
#[test]
fn a_device_starts_unasked_after_its_second_folder_was_cleared_in_place() {
    let net = Network::new();
    for (place, device_folder) in [("a", "home"), ("home/a", "home"), ("home/a", "updated"), ("", "updated")]
    {
        let home = informed(&net, &[place]);
        home.remove(if place.is_empty() { DEFAULT } else { place });
        fs::rename(home.path("home"), home.path(device_folder)).unwrap();
        let store = home.path(device_folder).join("store");
        let platform = match place {
            "" => Platform::system(&store),
            place => Platform::with_never_restored(&store, &home.path(&place.replace("home", device_folder))),
        };
        let device = Device::open(platform.unwrap(), net.teams[0][4].identity(), settings()).unwrap();
        assert!(is_revoked(&device, &net.teams[2][0]), "{place} in {device_folder}");
    }
}

/// Release 0.2.0 writes no bar and no path, and leaves the folder stamp of a folder that the copy has left.
#[test]
fn a_copy_of_an_earlier_stay_stands_in_for_a_missing_folder_only_on_a_persons_word() {
    let net = Network::new();
    let home = informed(&net, &["b", "a"]);
    ["b/last-path", DEFAULT].iter().for_each(|file| fs::remove_file(home.path(file)).unwrap());
    home.remove("home/store");
    fs::rename(home.path("a"), home.path("unmounted")).unwrap();
    assert!(start(&net, &home, "b").is_err_and(|error| FormerFolderError::is_cause_of(&error)));
    Platform::abandon_former_folder(&home.path("home/store"), Some(&home.path("b"))).unwrap();
    assert!(!home.path("b/seal").exists());
    assert!(!start(&net, &home, "b").unwrap().status().unwrap().caught_up);
}

#[test]
fn abandoning_takes_what_can_be_read_and_gives_up_no_folder_for_the_new_ones_fault() {
    let net = Network::new();
    let home = informed(&net, &["a"]);
    let abandon = || Platform::abandon_former_folder(&home.path("home/store"), Some(&home.path("b")));
    home.remove("home/store");
    fs::create_dir_all(home.path("b/moving")).unwrap();
    assert!(abandon().is_err_and(|error| !FormerFolderError::is_cause_of(&error)));
    home.remove("b/moving");
    abandon().unwrap();
    home.remove("a");
    assert!(remembers(&net, &home, "b"));
}
