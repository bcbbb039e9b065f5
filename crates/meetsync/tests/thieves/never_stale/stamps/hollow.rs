//! A hollow folder stamp vouches for its store within one mount, and for no copy or image of it.

use std::fs;

use meetsync::Device;
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;

use super::support::Home;

/// It has taken a revocation while no folder stamp found room.
fn with_hollow_stamps(net: &Network) -> (Home<'_>, Device) {
    let home = Home::of(net, &net.teams[0][4]);
    let device = home.first_start();
    home.faults.lock().no_room_for = Some("seal");
    give(&device, &[net.depose(3)]);
    assert!(home.path("home/store/seal-mount").exists());
    (home, device)
}

fn takes_a_peers_word_about_itself(net: &Network, home: &Home) -> bool {
    let (device, peer) = (home.start(), &net.teams[2][0]);
    meet(&device, &net.device(peer, &[]));
    matches!(device.is_trusted(&peer.key()), Ok(true))
}

#[test]
fn a_restart_counts_as_no_boot_however_often_the_stamp_finds_no_room() {
    let net = Network::new();
    let (home, _) = with_hollow_stamps(&net);
    (0..2).for_each(|_| assert!(takes_a_peers_word_about_itself(&net, &home)));
}

#[test]
fn a_boot_still_counts_as_one_and_as_no_copy() {
    let net = Network::new();
    let (home, _) = with_hollow_stamps(&net);
    home.faults.lock().boots += 1;
    assert!(home.start().status().unwrap().caught_up);
    assert!(!takes_a_peers_word_about_itself(&net, &home));
}

#[test]
fn a_backup_that_is_written_back_is_noticed() {
    let net = Network::new();
    let (home, device) = with_hollow_stamps(&net);
    home.copy("home", "backup");
    give(&device, &[net.depose(2)]);
    drop(device);
    home.copy("backup", "home");
    assert!(!takes_a_peers_word_about_itself(&net, &home));
}

#[test]
fn so_is_one_that_has_the_very_files_by_hard_links() {
    let net = Network::new();
    let (home, device) = with_hollow_stamps(&net);
    home.copy("home", "backup");
    for name in ["store/seal", "store/seal-mount", "store.revocations/seal"] {
        let in_backup = home.path("backup").join(name);
        fs::remove_file(&in_backup).unwrap();
        fs::hard_link(home.path("home").join(name), in_backup).unwrap();
    }
    give(&device, &[net.depose(2)]);
    drop(device);
    home.remove("home");
    fs::rename(home.path("backup"), home.path("home")).unwrap();
    assert!(!takes_a_peers_word_about_itself(&net, &home));
}

/// Bug 4000. The old folder stamp is whole in one case and hollow in the other.
#[test]
fn a_kill_at_any_step_of_a_renewal_that_finds_no_room_counts_as_no_boot() {
    let net = Network::new();
    for (is_hollow, changes) in itertools::iproduct!([false, true], 0..60) {
        let home = Home::of(&net, &net.teams[0][4]);
        let device = home.first_start();
        home.faults.lock().no_room_for = Some("seal");
        if is_hollow {
            give(&device, &[net.depose(3)]);
        }
        home.faults.lock().killed_after = Some(changes);
        _ = device.add_facts(&[net.depose(4)]);
        drop(device);
        let left = home.faults.lock().killed_after.take();
        assert!(changes < 59 || left > Some(0), "the last kill must come after the renewal");
        assert!(takes_a_peers_word_about_itself(&net, &home), "{is_hollow}, after {changes} changes");
    }
}
