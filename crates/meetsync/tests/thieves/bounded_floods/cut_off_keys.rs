//! A refused peer hands over the revocations of cut-off keys. It may be the thief, so that must gain it little.

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{FinalRevocations, Message};
use meetsync::{Device, Side};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, is_revoked, maintain};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, channel_of};
use crate::support::{Disks, assert_no_yes, complete, device, dock, says_yes};

/// The enrollments of so many keys by the admin of team 0, and their revocations.
pub fn puppets(net: &Network, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let thief = &net.teams[0][0];
    let keys = (0..count).map(|_| net.enroll(thief, Role::Device));
    keys.map(|key| (key.enrollment(), net.revoke(thief, &key))).unzip()
}

/// The revoked admin of team 0 calls.
fn call(net: &Network, victim: &Device) -> Call {
    let channel = channel_of(&net.teams[0][0], Side::Listener);
    Call::over(channel, Side::Listener, victim)
}

fn names(revocations: &[Fact]) -> Message {
    let start = |fact: &Fact| *fact.revoked_key().unwrap().0.first_chunk().unwrap();
    Message::FinalRevocations(FinalRevocations::Names(revocations.iter().map(start).collect()))
}

fn sent(revocation: &[u8]) -> Message {
    Message::FinalRevocations(FinalRevocations::Revocations(file::encode([revocation]).into()))
}

/// A live admin enrolls the key, and the device hears that from a witness that lacks its revocation.
pub fn enroll_again(net: &Network, peer: &Device, key: &Member) {
    let again = net.enroll_again(&net.teams[9][0], key, Role::Device);
    complete(peer, &device(net, &net.teams[22][4], &[again.enrollment()]));
}

#[test]
fn a_teammates_revocation_crosses_from_behind_the_thiefs_and_outlasts_a_restart() {
    let net = Network::new();
    let (lost, (enrollments, junk)) = (&net.teams[0][5], puppets(&net, 2500));
    let honest = [net.revoke(&net.teams[0][0], lost)];
    both_ways(|order| {
        let (disks, depot) = (Disks::default(), &net.teams[21][4]);
        let carrier = device(&net, &net.teams[0][4], &[&honest[..], &enrollments, &junk].concat());
        let peer = disks.set_up(&net, depot, &[&enrollments[..], &[net.depose(0)]].concat());
        let [dialer, listener] = order([&carrier, &peer]);
        let reports = dock(dialer, listener);
        assert!(!format!("{reports:?}").contains("call it again"), "{reports:?}");
        drop(peer);
        assert!(is_revoked(&disks.start(&net, depot), lost));
    });
}

#[test]
fn a_revoked_thief_adds_up_to_64_revocations_of_keys_whose_enrollments_were_held_and_no_other() {
    let net = Network::new();
    let ((held, paid), (unheld, unpaid)) = (puppets(&net, 600), puppets(&net, 600));
    let history = [&held[..], &[net.depose(0)]].concat();
    let [victim, other] = [21, 22].map(|team| device(&net, &net.teams[team][4], &history));
    let thief = device(&net, &net.teams[0][0], &[&held[..], &unheld, &paid, &unpaid].concat());
    let received = [(); 2].map(|()| dock(&thief, &victim)[1].facts_received);
    // Its honest team keeps its places.
    let room = 64 - net.teams[0][1..].len();
    assert_eq!((received, count_held(&victim, &paid)), ([room as u64, 0], room));
    assert_eq!(count_held(&victim, &unpaid), 0);
    // They cross between two others once, and their meetings are complete.
    complete(&victim, &other);
    assert_eq!(count_held(&other, &paid), room);
    assert!(dock(&victim, &other).iter().all(|report| report.bytes_sent < 2000));
}

#[test]
fn a_revocation_of_a_cut_off_key_that_was_not_asked_for_is_not_taken() {
    let net = Network::new();
    let (enrollments, revocations) = puppets(&net, 2);
    let victim = device(&net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat());
    call(&net, &victim).say([names(&revocations[..1])]).listen().say([sent(revocations[1].bytes())]).listen();
    assert_eq!(count_held(&victim, &revocations), 0);
}

#[test]
fn a_forged_revocation_of_a_cut_off_key_ends_the_hearing() {
    let net = Network::new();
    let (enrollments, revocations) = puppets(&net, 2);
    let mut forged = revocations[0].bytes().to_vec();
    forged[150] ^= 1;
    for (first, taken) in [(revocations[0].bytes(), 2), (&forged[..], 0)] {
        let victim = device(&net, &net.teams[21][4], &[&enrollments[..], &[net.depose(0)]].concat());
        let mut call = call(&net, &victim);
        call.say([names(&revocations)]).listen().say([first, revocations[1].bytes()].map(sent)).listen();
        assert_eq!(count_held(&victim, &revocations), taken);
    }
}

#[test]
fn trusted_keys_are_asked_for_first_and_few_others_while_more_may_be_named() {
    let net = Network::new();
    let (enrollments, junk) = puppets(&net, 300);
    let victim = device(&net, &net.teams[21][4], &[enrollments, vec![net.depose(0)]].concat());
    let mut call = call(&net, &victim);
    call.say([names(&[junk, vec![net.depose(4)]].concat())]).listen();
    let Some(Message::FinalRevocations(FinalRevocations::Want(keys))) = call.heard.last() else {
        panic!("no request")
    };
    assert!(net.teams[4][0].key().0.starts_with(&keys.0[0]));
    assert_eq!(keys.0.len(), 1 + 16);
}

#[test]
fn a_full_disk_takes_a_teammates_revocation_and_the_carrier_need_not_call_again() {
    let (net, disks) = (Network::new(), Disks::default());
    let (depot, lost) = (&net.teams[21][4], &net.teams[0][5]);
    let peer = disks.set_up(&net, depot, &[net.depose(0)]);
    maintain(&peer);
    disks.store.fill_up();
    let [report, _] = meet(&device(&net, &net.teams[0][4], &[net.revoke(&net.teams[0][0], lost)]), &peer);
    assert!(!report.reason.unwrap().contains("call it again") && is_revoked(&peer, lost));
    drop(peer);
    let peer = disks.start(&net, depot);
    disks.store.make_room();
    enroll_again(&net, &peer, lost);
    assert_no_yes(&peer, lost);
}

/// The alarm would stop every answer.
#[test]
fn a_revoked_thief_does_not_overflow_the_wal_of_a_full_disk() {
    let (net, disks) = (Network::new(), Disks::default());
    let (enrollments, junk) = puppets(&net, 4000);
    let peer = disks.set_up(&net, &net.teams[21][4], &[&enrollments[..], &[net.depose(0)]].concat());
    maintain(&peer);
    disks.store.fill_up();
    for some in junk.chunks(500) {
        meet(&device(&net, &net.teams[0][0], some), &peer);
    }
    disks.store.make_room();
    peer.compact(&mut |_, _| {}).unwrap();
    complete(&peer, &device(&net, &net.teams[22][4], &[]));
    assert!(says_yes(&peer, &net.teams[1][4]));
}

/// The peer cannot tell that revocation from one of a key that the thief has just made up, so its room is small.
#[test]
fn a_cut_off_carrier_hands_over_the_revocation_of_a_key_that_its_peer_does_not_know() {
    let net = Network::new();
    let lost = net.enroll(&net.teams[0][0], Role::Device);
    let carrier = device(&net, &net.teams[0][4], &[lost.enrollment(), net.revoke(&net.teams[0][0], &lost)]);
    let peer = device(&net, &net.teams[21][4], &[net.depose(0)]);
    dock(&carrier, &peer);
    enroll_again(&net, &peer, &lost);
    assert_no_yes(&peer, &lost);
}

#[test]
fn a_revoked_thiefs_puppet_plants_no_more_revocations_of_unknown_keys_than_its_fallen_subtree_has_room_for() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[net.depose(0)]);
    let mut planted = 0;
    for _ in 0..3 {
        let (puppet, (_, signed)) = (net.enroll(&net.teams[0][0], Role::Device), puppets(&net, 100));
        let strangers = (0..20).map(|_| net.enroll(&puppet, Role::Subkey));
        let by_strangers = Vec::from_iter(strangers.map(|key| net.revoke(&key, &key)));
        dock(&device(&net, &puppet, &[&signed[..], &by_strangers].concat()), &victim);
        planted += count_held(&victim, &signed);
        assert_eq!((planted, count_held(&victim, &by_strangers)), (32, 0));
    }
}

/// Each key that it revokes is a fallen subtree with places of its own.
#[test]
fn a_thief_that_revokes_its_own_deputies_plants_no_more_than_its_room_for_unattached_revocations() {
    let net = Network::new();
    // The room is halved at each level, so a deep thief reaches the end of it soon.
    let (mut thief, mut known) = (net.enroll(&net.teams[0][0], Role::Admin), Vec::new());
    known.push(thief.enrollment());
    for _ in 0..3 {
        thief = net.enroll(&thief, Role::Admin);
        known.push(thief.enrollment());
    }
    let deputies = Vec::from_iter((0..24).map(|_| net.enroll(&thief, Role::Admin)));
    known.extend(deputies.iter().flat_map(|deputy| [deputy.enrollment(), net.revoke(&thief, deputy)]));
    let (victim, mut planted) = (device(&net, &net.teams[21][4], &known), 0);
    for some in deputies.chunks(6) {
        let by =
            |deputy| Vec::from_iter((0..32).map(|_| net.revoke(deputy, &net.enroll(deputy, Role::Device))));
        let signed = Vec::from_iter(some.iter().flat_map(by));
        dock(&device(&net, &net.enroll(&some[0], Role::Device), &signed), &victim);
        planted += count_held(&victim, &signed);
    }
    assert_eq!(planted, 256);
}
