//! A revoked thief hands over the revocations of its puppets. Each fallen subtree has a small room for those.

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Intake, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain};
use meetsync_testkit::{Member, Network};

use super::cut_off_keys::{enroll_again, puppets};
use crate::support::{Disks, assert_no_yes, complete, device, dock, tidy};

/// The revoked admin of team 0 calls with these.
fn plant(net: &Network, victim: &Device, junk: &[Fact]) {
    dock(&device(net, &net.teams[0][0], junk), victim);
}

/// A tablet of `team` calls with the revocation of `lost`, which the team's admin had signed.
fn hand_over(net: &Network, peer: &Device, team: usize, lost: &Member) {
    dock(&device(net, &net.teams[team][4], &[net.revoke(&net.teams[team][0], lost)]), peer);
}

#[test]
fn further_calls_restarts_and_revoked_deputies_gain_a_revoked_thief_nothing() {
    let (net, disks) = (Network::new(), Disks::default());
    let (thief, depot) = (&net.teams[0][0], &net.teams[21][4]);
    let deputies = (0..4).map(|_| net.enroll(thief, Role::Admin)).collect_vec();
    let (mut history, mut lots) = (deputies.iter().map(Member::enrollment).collect_vec(), Vec::new());
    for deputy in &deputies {
        let keys = (0..100).map(|_| net.enroll(deputy, Role::Device)).collect_vec();
        history.extend(keys.iter().map(Member::enrollment));
        lots.push(keys.iter().map(|key| net.revoke(deputy, key)).collect_vec());
    }
    drop(disks.set_up(&net, depot, &[history, vec![net.depose(0)]].concat()));
    for (deputy, lot) in deputies.iter().zip(&lots) {
        let victim = disks.start(&net, depot);
        plant(&net, &victim, &[net.revoke(thief, deputy)]);
        lot.chunks(50).for_each(|some| plant(&net, &victim, some));
        assert!(is_revoked(&victim, deputy));
    }
    assert_eq!(count_held(&disks.start(&net, depot), &lots.concat()), 32);
}

#[test]
fn what_it_has_left_on_another_device_counts_once_it_has_come() {
    let net = Network::new();
    let (enrollments, junk) = puppets(&net, 300);
    let history = [enrollments, vec![net.depose(0)]].concat();
    let [first, second] = [21, 22].map(|team| device(&net, &net.teams[team][4], &history));
    plant(&net, &first, &junk[100..200]);
    complete(&first, &second);
    plant(&net, &second, &junk[200..]);
    assert_eq!(count_held(&second, &junk), 32);
}

#[test]
fn it_takes_no_place_of_an_earlier_teammate_or_of_another_subtree() {
    let net = Network::new();
    let (enrollments, junk) = puppets(&net, 300);
    let others = (0..60).map(|_| net.enroll(&net.teams[1][0], Role::Device)).collect_vec();
    let peer = device(&net, &net.teams[21][4], &enrollments);
    give(&peer, &others.iter().map(Member::enrollment).collect_vec());
    give(&peer, &[net.depose(0), net.depose(1)]);
    plant(&net, &peer, &junk);
    for (team, lost) in [(0, &net.teams[0][5]), (1, &others[59])] {
        hand_over(&net, &peer, team, lost);
        assert!(is_revoked(&peer, lost));
    }
}

#[test]
fn it_uses_none_of_the_reserve_and_no_other_subtrees_part_of_the_wal() {
    let (net, disks) = (Network::new(), Disks::default());
    let ((enrollments, junk), lost) = (puppets(&net, 300), &net.teams[1][5]);
    let history = [enrollments, vec![net.depose(0), net.depose(1)]].concat();
    let peer = disks.set_up(&net, &net.teams[21][4], &history);
    maintain(&peer);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    tidy(&peer);
    let free = disks.store.free_bytes().unwrap();
    junk.chunks(50).for_each(|some| plant(&net, &peer, some));
    assert_eq!(
        (count_held(&peer, &junk), disks.store.free_bytes().unwrap()),
        (64 - net.teams[0][1..].len(), free)
    );
    hand_over(&net, &peer, 1, lost);
    disks.store.make_room();
    enroll_again(&net, &peer, lost);
    assert_no_yes(&peer, lost);
}

#[test]
fn a_tight_disk_keeps_each_subtrees_whole_room_across_restarts_and_no_more() {
    let (net, disks) = (Network::new(), Disks::default());
    let ((enrollments, junk), depot) = (puppets(&net, 400), &net.teams[21][4]);
    let peer = disks.set_up(&net, depot, &[]);
    give(&peer, &enrollments);
    give(&peer, &[net.depose(0), net.depose(1)]);
    maintain(&peer);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    drop(peer);
    junk.chunks(50).for_each(|some| plant(&net, &disks.start(&net, depot), some));
    let (peer, lost) = (disks.start(&net, depot), [(0, 5), (0, 3), (1, 5), (1, 3)]);
    lost.iter().for_each(|&(team, tablet)| hand_over(&net, &peer, team, &net.teams[team][tablet]));
    assert_eq!(count_held(&peer, &junk), 64 - net.teams[0][1..].len());
    disks.store.make_room();
    for (team, tablet) in lost {
        enroll_again(&net, &peer, &net.teams[team][tablet]);
        assert_no_yes(&peer, &net.teams[team][tablet]);
    }
    assert_eq!(count_held(&peer, &junk), 64 - net.teams[0][1..].len());
}

#[test]
fn a_puppet_with_many_enrollments_leaves_the_device_a_witness() {
    let (net, disks) = (Network::new(), Disks::default());
    let (thief, puppet) = (&net.teams[0][0], net.enroll(&net.teams[0][0], Role::Device));
    let again = (0..600).map(|_| net.enroll_again(thief, &puppet, Role::Device).enrollment());
    let history = again.chain([puppet.enrollment(), net.depose(0)]).collect_vec();
    let peer = disks.set_up(&net, &net.teams[21][4], &history);
    maintain(&peer);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    plant(&net, &peer, &[net.revoke(thief, &puppet)]);
    assert!(peer.ledger().read().unwrap().unvouched_subtrees().unwrap().is_empty());
}

/// The lost tablet was enrolled after the puppets.
fn lose_a_late_teammate(planted: usize) {
    let net = Network::new();
    let ((enrollments, junk), lost) = (puppets(&net, 100), net.enroll(&net.teams[0][0], Role::Device));
    let peer = device(&net, &net.teams[21][4], &enrollments);
    give(&peer, &[lost.enrollment()]);
    give(&peer, &[net.depose(0)]);
    plant(&net, &peer, &junk[..planted]);
    hand_over(&net, &peer, 0, &lost);
    enroll_again(&net, &peer, &lost);
    assert_no_yes(&peer, &lost);
}

#[test]
fn control_a_late_teammates_revocation_crosses_while_there_is_room() {
    lose_a_late_teammate(30);
}

/// The peer cannot tell that tablet from one more puppet.
#[test]
fn a_late_teammates_revocation_crosses_after_its_thief_has_used_the_room() {
    lose_a_late_teammate(100);
}

/// A depot has heard of a tablet among 400 puppets, and their thief has used up the room.
fn crowded_depot(net: &Network, disks: &Disks) -> (Device, Member, Vec<Fact>) {
    let ((enrollments, junk), lost) = (puppets(net, 400), net.enroll(&net.teams[0][0], Role::Device));
    let depot = disks.set_up(net, &net.teams[21][4], &[]);
    for facts in [enrollments, vec![lost.enrollment()], vec![net.depose(0)]] {
        give(&depot, &facts);
    }
    plant(net, &depot, &junk);
    (depot, lost, junk)
}

/// The log's length, once it has all that is in force.
fn log_bytes(disks: &Disks, depot: &Device) -> usize {
    tidy(depot);
    let segments = disks.store.image().into_iter().filter(|(name, _)| name.starts_with("facts-"));
    segments.map(|(_, bytes)| bytes.len()).sum()
}

/// Where the log has the revocation of `key`.
fn place_in_log(disks: &Disks, depot: &Device, key: Key) -> (String, usize) {
    disks.place_of("facts-", depot.trust().unwrap().revocation(&key).unwrap().unwrap().signature())
}

#[test]
fn quiet_ones_outlast_a_restart_and_damage_to_other_records_and_none_is_taken_twice() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, junk) = crowded_depot(&net, &disks);
    let (segment, others) = place_in_log(&disks, &depot, junk[200].revoked_key().unwrap());
    let file = disks.store.open(&segment).unwrap();
    file.write_at(&[200, 0, 7], file.size().unwrap()).unwrap();
    hand_over(&net, &depot, 0, &lost);
    drop(depot);
    let depot = disks.start(&net, &net.teams[21][4]);
    let before = log_bytes(&disks, &depot);
    plant(&net, &depot, &junk);
    assert_eq!(log_bytes(&disks, &depot), before);
    drop(depot);
    file.write_at(&[255; 1000], others as u64).unwrap();
    let depot = disks.start(&net, &net.teams[21][4]);
    assert!(count_held(&depot, &junk) <= 64);
    enroll_again(&net, &depot, &lost);
    assert!(is_revoked(&depot, &lost));
}

#[test]
fn a_tight_disk_answers_a_live_enrollment_with_a_quiet_one_and_offers_nothing_else() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, junk) = crowded_depot(&net, &disks);
    hand_over(&net, &depot, 0, &lost);
    let peer = device(&net, &net.teams[20][4], &[]);
    complete(&peer, &depot);
    assert!(!is_revoked(&peer, &lost));
    enroll_again(&net, &peer, &lost);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    dock(&peer, &depot);
    assert!(is_revoked(&peer, &lost) && count_held(&peer, &junk) <= 64);
}

#[test]
fn a_tight_disk_stores_no_quiet_one_and_has_the_carrier_call_again() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, _) = crowded_depot(&net, &disks);
    let carrier = device(&net, &net.teams[0][4], &[lost.enrollment(), net.revoke(&net.teams[0][0], &lost)]);
    let must_call_again = || dock(&carrier, &depot)[0].reason.as_ref().unwrap().contains("call it again");
    let before = log_bytes(&disks, &depot);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    assert!(must_call_again() && log_bytes(&disks, &depot) == before);
    disks.store.make_room();
    assert!(!must_call_again());
    enroll_again(&net, &depot, &lost);
    assert!(is_revoked(&depot, &lost));
}

#[test]
fn a_tight_disk_keeps_a_late_teammates_revocation_too() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, _) = crowded_depot(&net, &disks);
    disks.store.leave_free(Settings::default().disk_reserve_bytes / 2);
    hand_over(&net, &depot, 0, &lost);
    disks.store.make_room();
    enroll_again(&net, &depot, &lost);
    assert_no_yes(&depot, &lost);
}

#[test]
fn a_late_teammates_revocation_outlasts_the_loss_of_the_file_that_has_it() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, _) = crowded_depot(&net, &disks);
    hand_over(&net, &depot, 0, &lost);
    let (segment, _) = place_in_log(&disks, &depot, lost.key());
    drop(depot);
    disks.store.remove(&segment).unwrap();
    let depot = disks.start(&net, &net.teams[21][4]);
    enroll_again(&net, &depot, &lost);
    complete(&depot, &device(&net, &net.teams[22][4], &[]));
    assert_no_yes(&depot, &lost);
}

/// A crowded depot has stored the tablet's revocation, last of all, and no read gets that now.
fn unreadable_record(net: &Network, disks: &Disks) -> (Device, Member) {
    let (depot, lost, _) = crowded_depot(net, disks);
    hand_over(net, &depot, 0, &lost);
    let (segment, offset) = place_in_log(disks, &depot, lost.key());
    depot.release_memory().unwrap();
    disks.store.spoil(&segment, offset);
    (depot, lost)
}

/// From a witness that lacks the revocation. The meeting is cut if that cannot be read.
fn hear_of_a_new_sponsor(net: &Network, depot: &Device, lost: &Member) {
    let again = net.enroll_again(&net.teams[9][0], lost, Role::Device).enrollment();
    meet(depot, &device(net, &net.teams[22][4], std::slice::from_ref(&again)));
    tidy(depot);
    depot.add_facts(&[again]).unwrap();
}

fn enroll_elsewhere(net: &Network, depot: &Device, lost: &Member) {
    depot.add_facts(&[net.enroll_again(&net.teams[22][0], lost, Role::Device).enrollment()]).unwrap();
}

#[test]
fn a_failed_read_of_a_quiet_one_gives_no_yes_and_stops_no_commit() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost) = unreadable_record(&net, &disks);
    hear_of_a_new_sponsor(&net, &depot, &lost);
    assert_no_yes(&depot, &lost);
    assert_eq!(depot.add_facts(&[net.depose(1)]).unwrap(), [Intake::Stored]);
    assert!(is_revoked(&depot, &net.teams[1][0]));
}

#[test]
fn it_is_in_force_after_a_commit_that_could_not_read_it() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost) = unreadable_record(&net, &disks);
    enroll_elsewhere(&net, &depot, &lost);
    disks.store.stop_failing();
    net.clock.advance(std::time::Duration::from_secs(10));
    maintain(&depot);
    assert!(is_revoked(&depot, &lost) && !depot.is_waiting_for_disk());
}

#[test]
fn and_after_a_start_that_could_not() {
    let (net, disks) = (Network::new(), Disks::default());
    let (_, lost) = unreadable_record(&net, &disks);
    let depot = disks.start(&net, &net.teams[21][4]);
    disks.store.stop_failing();
    enroll_elsewhere(&net, &depot, &lost);
    assert!(is_revoked(&depot, &lost));
}

#[test]
fn a_bad_sector_under_one_hides_no_other_from_a_start() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost, junk) = crowded_depot(&net, &disks);
    hand_over(&net, &depot, 0, &lost);
    let (segment, offset) = place_in_log(&disks, &depot, junk[200].revoked_key().unwrap());
    drop(depot);
    disks.store.spoil(&segment, offset);
    let depot = disks.start(&net, &net.teams[21][4]);
    // A repair tries a sector several times before it gives that up.
    (0..100).for_each(|_| tidy(&depot));
    enroll_elsewhere(&net, &depot, &lost);
    assert!(is_revoked(&depot, &lost));
}

#[test]
fn a_record_that_is_unreadable_since_the_start_gives_no_yes() {
    let (net, disks) = (Network::new(), Disks::default());
    let (_, lost) = unreadable_record(&net, &disks);
    let depot = disks.start(&net, &net.teams[21][4]);
    hear_of_a_new_sponsor(&net, &depot, &lost);
    meet(&depot, &device(&net, &net.teams[22][4], &[]));
    assert_no_yes(&depot, &lost);
}
