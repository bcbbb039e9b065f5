//! Thousands of small subtrees that a thief has cut off, before and after they are taken out of the sums.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Ask, Contents, Estimator, Items, List, Message, WireSpan};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::store::address::Tier;
use meetsync::store::sums::Counts;
use meetsync::{Device, Outcome, Provenance, Settings, Side};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{FaultyDisk, Network};

use crate::bulk::{catches_up_from, device, dock, work_of};
use crate::by_hand::Call;

const SUBTREES: usize = 4000;
/// The leader's third question takes in the enrollments of subkeys.
const SUBKEYS: u8 = 2;

/// The facts of so many puppets with a subkey each, and the puppets' revocations.
fn puppets(net: &Network, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let thief = &net.teams[0][0];
    let (mut facts, mut revocations) = (Vec::new(), Vec::new());
    for _ in 0..count {
        let puppet = net.enroll(thief, Role::Device);
        facts.extend([puppet.enrollment(), net.enroll(&puppet, Role::Subkey).enrollment()]);
        revocations.push(net.revoke(thief, &puppet));
    }
    (facts, revocations)
}

/// The work of answering a peer that claims to have no subkeys. The first question of a meeting may do maintenance.
fn work_of_an_answer(net: &Network, victim: &Device) -> usize {
    let (span, estimator) =
        (WireSpan::of(&Tier::Rest.span()), Estimator::of(&Counts::default(), Estimator::ROUGH));
    let ask = Message::Ask(Ask { id: 0, span, estimator, most: 1280, divide: false });
    let mut call = Call::new(&net.teams[1][4], Side::Listener, victim);
    call.say([ask.clone()]).listen().heard.clear();
    let reads = work_of(|| _ = call.say([ask]).listen());
    assert_eq!(
        call.count_heard(|message| matches!(message, Message::Contents(_) | Message::Parts { .. })),
        1
    );
    reads
}

#[test]
fn a_list_of_items_does_not_cost_a_read_for_each_dead_subtree_between_them() {
    let net = Network::new();
    let (facts, revocations) = puppets(&net, SUBTREES);
    let victim = device(&net, &net.teams[21][4], &[&facts, &revocations[300..]].concat());
    let as_follower = work_of_an_answer(&net, &victim);

    let mut call = Call::new(&net.teams[1][4], Side::Dialer, &victim);
    let items = Items::Listed(List(vec![]));
    let nothing = Contents::new(SUBKEYS, 0, [0; 16], true, items);
    let as_leader = work_of(|| _ = call.say([Message::Contents(nothing)]).listen());
    assert!(!call.session.is_over());
    assert!(as_follower < SUBTREES && as_leader < SUBTREES, "{as_follower} and {as_leader} reads");
}

/// Maintenance takes nothing out of the sums while the disk is down to its reserve.
#[test]
fn a_sum_does_not_cost_a_read_for_each_subtree_that_waits_for_maintenance() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (facts, revocations) = puppets(&net, SUBTREES);
    drop(net.device_on(disk.clone(), &net.teams[21][4], &facts));
    // The test kit's write-ahead log is smaller than a device's, and so are its shares of the reserve.
    let victim =
        net.restart(disk.clone(), &net.teams[21][4], Settings { caps: Default::default(), ..settings() });
    disk.leave_free(settings().disk_reserve_bytes - 1);
    give(&victim, &revocations);
    let reads = work_of_an_answer(&net, &victim);
    assert!(reads < SUBTREES, "{reads} reads");
}

/// One revocation cuts off a subtree below each of a key's sponsors. A manifest of 16 MiB cannot be read back.
#[test]
fn the_manifest_stays_small_and_a_restart_loses_none_of_the_subtrees_that_wait() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (thief, owner) = (&net.teams[0][0], &net.teams[21][4]);
    let key = net.enroll(thief, Role::Device);
    let (mut live, mut cut_off) = (vec![key.enrollment()], Vec::new());
    for _ in 0..2000 {
        let sponsor = net.enroll(thief, Role::Admin);
        let slot = net.enroll_again(&sponsor, &key, Role::Device);
        live.extend([sponsor.enrollment(), slot.enrollment()]);
        cut_off.push(net.enroll(&slot, Role::Subkey).enrollment());
    }
    let victim = net.device_on(disk.clone(), owner, &[&live[..], &cut_off].concat());
    live.push(net.revoke(thief, &key));
    victim.add_facts(&live[live.len() - 1..]).unwrap();
    while !victim.trust().unwrap().view().has_all_markers() {
        victim.maintain().unwrap();
    }
    let manifest_bytes = disk.open("manifest").unwrap().size().unwrap();
    assert!(manifest_bytes < 256 << 10, "{manifest_bytes} bytes");

    drop(victim);
    let victim = net.restart(disk, owner, Settings::default());
    while victim.maintain().unwrap() {}
    let peer = device(&net, &net.teams[20][4], &live);
    let subkeys = |device: &Device| {
        device.trust().unwrap().view().sum(&Tier::Rest.span(), &Counts::default()).unwrap().count
    };
    assert_eq!(subkeys(&victim), subkeys(&peer));
    assert_eq!(dock(&victim, &peer).map(|report| report.outcome), [Outcome::Complete; 2]);
}

/// The snapshot finishes the marking, which changes the index although no fact has come since it was sealed.
#[test]
fn a_snapshot_that_is_taken_before_a_key_has_all_its_marks_catches_a_device_up() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (thief, owner) = (&net.teams[0][0], &net.teams[21][4]);
    let key = net.enroll(thief, Role::Device);
    let slot = |_| {
        let sponsor = net.enroll(thief, Role::Admin);
        let slot = net.enroll_again(&sponsor, &key, Role::Device);
        [sponsor.enrollment(), slot.enrollment(), net.enroll(&slot, Role::Subkey).enrollment()]
    };
    let witness = net.device_on(disk.clone(), owner, &(0..600).flat_map(slot).collect::<Vec<_>>());
    witness.add_facts(&[net.revoke(thief, &key)]).unwrap();
    witness.release_memory().unwrap();
    drop(witness);
    let witness = net.restart(disk, owner, settings());
    assert!(!witness.trust().unwrap().view().has_all_markers());

    let snapshot = Arc::new(MemoryDisk::default());
    witness.snapshot(&*snapshot).unwrap();
    assert!(catches_up_from(&net, snapshot, Provenance::ThisMachine));
}
