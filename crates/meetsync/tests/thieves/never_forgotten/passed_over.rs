//! A device that had no room for a revocation, or was being repaired, must not act as if it had never come.

use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{Member, Network};

use crate::support::{Disks, assert_no_yes, device, dock};

/// A carrier offers the enrollment and the revocation of a subkey whose owner has used so much of its allowance.
fn meet_a_carrier_after(junk_facts: usize) {
    let net = Network::new();
    let (phone, junk) = (&net.teams[0][4], Body::Unknown { kind: 200, bytes: vec![0; 100] });
    let junk: Vec<Fact> = (0..junk_facts).map(|_| net.sign(phone, junk.clone())).collect();
    let allowances = Allowances { device_bytes: 10_000, ..Allowances::default() };
    let victim = net.device_with(&net.teams[21][4], &junk, Settings { allowances, ..Settings::default() });
    let stolen = net.enroll(phone, Role::Subkey);
    dock(&device(&net, &net.teams[20][4], &[stolen.enrollment(), net.revoke(phone, &stolen)]), &victim);

    give(&victim, &[net.enroll_again(&net.teams[1][4], &stolen, Role::Subkey).enrollment()]);
    dock(&device(&net, &net.teams[22][4], &[]), &victim);
    assert_no_yes(&victim, &stolen);
}

#[test]
fn control_a_new_keys_revocation_is_taken_in_a_subtree_with_room() {
    meet_a_carrier_after(0);
}

#[test]
fn and_in_a_full_one() {
    meet_a_carrier_after(70);
}

/// A full disk is handed the revocations of so many stolen tablets. Says whether one gets a meeting after a restart.
fn one_gets_a_meeting_of(tablets: usize) -> bool {
    let (net, disks) = (Network::new(), Disks::default());
    let (owner, admin) = (&net.teams[21][4], &net.teams[1][0]);
    let stolen: Vec<Member> = (0..tablets).map(|_| net.enroll(admin, Role::Device)).collect();
    let victim = disks.set_up(&net, owner, &stolen.iter().map(Member::enrollment).collect::<Vec<_>>());
    disks.store.fill_up();
    victim.add_facts(&stolen.iter().map(|key| net.revoke(admin, key)).collect::<Vec<_>>()).ok();
    drop(victim);
    let victim = disks.start(&net, owner);
    stolen.iter().rev().any(|thief| meet(&device(&net, thief, &[]), &victim)[1].outcome != Outcome::Refused)
}

#[test]
fn control_a_key_whose_revocation_a_full_disk_has_taken_gets_no_meeting() {
    assert!(!one_gets_a_meeting_of(20));
}

#[test]
fn nor_does_one_of_300() {
    assert!(!one_gets_a_meeting_of(300), "a thief got a meeting");
}

/// A carrier of so many revocations calls during a repair. Afterwards the device meets two that have not heard.
fn meet_during_a_repair_a_carrier_of(revocations: usize) {
    let (net, disks) = (Network::new(), Disks::default());
    let (owner, teams) = (&net.teams[21][4], &net.teams[..revocations]);
    drop(disks.set_up(&net, owner, &[]));
    disks.store.remove("head").unwrap();
    let victim = Device::open(disks.platform(&net), owner.identity(), Settings::default()).unwrap();
    let news: Vec<Fact> = teams.iter().map(|team| net.revoke(&team[0], &team[4])).collect();
    assert_eq!(meet(&device(&net, &net.teams[20][4], &news), &victim)[1].outcome, Outcome::Cut);

    maintain(&victim);
    for witness in [&net.teams[22][4], &net.teams[19][4], &net.teams[21][0]] {
        dock(&device(&net, witness, &[]), &victim);
    }
    teams.iter().for_each(|team| assert_no_yes(&victim, &team[4]));
}

#[test]
fn control_a_carriers_three_revocations_are_taken_during_a_repair() {
    meet_during_a_repair_a_carrier_of(3);
}

#[test]
fn and_so_are_ten() {
    meet_during_a_repair_a_carrier_of(10);
}
