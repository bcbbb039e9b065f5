//! What a thief's unattached revocations may cost, and whose they cannot crowd out.

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{List, Message, UnattachedMessage};
use meetsync::{Device, Fault, Outcome, Side};
use meetsync_testkit::link::{both_ways, meet, meet_through};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::{complete, device, facts_held, revoked_keys};
use crate::by_hand::{Call, assert_ended_because, channel_of};

fn holder(net: &Network, team: usize, history: &[Fact]) -> Device {
    device(net, &net.teams[team][4], history)
}

/// So many revocations by `by`, of keys whose enrollments nobody holds.
fn bare(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.revoke(by, &net.enroll(by, Role::Subkey))).collect()
}

fn by_strangers(net: &Network, count: usize) -> Vec<Fact> {
    let keys = (0..count).map(|_| net.enroll(&net.teams[0][4], Role::Subkey));
    keys.map(|key| net.revoke(&key, &key)).collect()
}

/// What a stolen admin signs with so many puppets of its own, each of which has a room.
fn by_puppets(net: &Network, thief: &Member, puppets: usize) -> Vec<Fact> {
    let puppets = (0..puppets).map(|_| net.enroll(thief, Role::Device));
    puppets.flat_map(|puppet| [vec![puppet.enrollment()], bare(net, &puppet, 256)].concat()).collect()
}

#[test]
fn a_thief_that_has_filled_every_room_that_it_can_crowds_out_no_other_team() {
    let net = Network::new();
    let (thief, neighbour) = (&net.teams[0][0], &net.teams[3][0]);
    let floods = [by_puppets(&net, thief, 17), by_puppets(&net, thief, 17), by_strangers(&net, 1100)];
    let peer = holder(&net, 21, &[]);
    let before = facts_held(&peer);
    floods.iter().for_each(|flood| _ = complete(&holder(&net, 20, flood), &peer));
    assert_eq!(facts_held(&peer) - before, 2 * 17 + 4096 + 1024);

    let honest = [bare(&net, neighbour, 3), bare(&net, &net.coordinators[0], 3)].concat();
    complete(&holder(&net, 20, &[floods.concat(), honest.clone()].concat()), &peer);
    assert_eq!(count_held(&peer, &honest), honest.len());
    assert_eq!(facts_held(&peer) - before, 2 * 17 + 4096 + 1024 + 6);
}

#[test]
fn nor_does_one_whose_flood_the_operator_has_handed_in() {
    let net = Network::new();
    let peer = holder(&net, 21, &bare(&net, &net.teams[0][0], 9000));
    let honest = bare(&net, &net.teams[3][0], 1);
    complete(&holder(&net, 20, &honest), &peer);
    assert_eq!(count_held(&peer, &honest), 1);
}

#[test]
fn neither_a_restart_nor_a_compaction_gives_more_room() {
    let net = Network::new();
    let (disk, owner) = (std::sync::Arc::new(FaultyDisk::default()), &net.teams[21][4]);
    let fall = [net.revoke(&net.coordinators[0], &net.teams[0][0])];
    let carrier = holder(&net, 20, &[&bare(&net, &net.teams[0][0], 400)[..], &fall].concat());
    let peer = net.device_on(disk.clone(), owner, &fall);
    assert_eq!(complete(&carrier, &peer)[1].facts_received, 256);
    peer.compact(&mut |_, _| {}).unwrap();
    drop(peer);
    assert_eq!(complete(&carrier, &net.restart(disk, owner, Default::default()))[1].facts_received, 0);
}

/// Each signer is a stranger while its unattached revocations come, and is enrolled afterwards.
#[test]
fn nor_does_enrolling_a_signer_that_was_unknown() {
    let net = Network::new();
    let (peer, mut taken) = (holder(&net, 21, &[]), 0);
    for _ in 0..12 {
        let signer = net.enroll(&net.teams[0][4], Role::Subkey);
        let junk = bare(&net, &signer, 1024);
        complete(&holder(&net, 20, &junk), &peer);
        complete(&holder(&net, 20, &[signer.enrollment()]), &peer);
        taken += count_held(&peer, &junk);
    }
    assert_eq!(taken, 2048 + 1024, "the tablet's room, and that of unknown signers");
}

/// Both have had the others for long. The last was on its way when the admin fell.
#[test]
fn the_latest_revocation_in_a_large_dead_subtree_crosses() {
    both_ways(|order| {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let (tablet, old) =
            (net.enroll(admin, Role::Device), revoked_keys(&net, admin, Role::Device, 1500).1);
        let history = [old, vec![tablet.enrollment(), net.revoke(&net.coordinators[0], admin)]].concat();
        let (carrier, peer) = (holder(&net, 20, &history), holder(&net, 21, &history));
        let [dialer, listener] = order([&carrier, &peer]);
        assert!(complete(dialer, listener).iter().all(|report| report.bytes_sent < 1500));
        give(&carrier, &[net.revoke(admin, &tablet)]);
        assert!(complete(dialer, listener).iter().all(|report| report.bytes_sent < 8000));
        assert!(is_revoked(&peer, &tablet));
    });
}

#[test]
fn a_meeting_that_is_cut_before_an_unattached_revocation_has_crossed_is_complete_for_neither_side() {
    let net = Network::new();
    let unattached = bare(&net, &net.teams[0][0], 200);
    for (carrier_dials, cut) in itertools::iproduct!([true, false], 0..14) {
        let both = [holder(&net, 20, &unattached), holder(&net, 21, &[])];
        let (dialer, mut flight) = (usize::from(!carrier_dials), 0);
        let reports = meet_through(&both[dialer], &both[1 - dialer], |to, bytes| {
            flight += 1;
            if flight <= cut {
                to.receive(bytes);
            }
        });
        let is_complete = reports.iter().any(|report| report.outcome == Outcome::Complete);
        assert!(!is_complete || count_held(&both[1], &unattached) == unattached.len(), "{cut}: {reports:?}");
    }
}

/// It may have held that revocation before the wipe.
#[test]
fn nor_does_it_let_a_wiped_device_catch_up() {
    let net = Network::new();
    let unattached = bare(&net, &net.teams[0][0], 200);
    for (carrier_dials, cut) in itertools::iproduct!([true, false], 0..=30) {
        let both = [holder(&net, 20, &unattached), net.new_device(&net.teams[21][4])];
        let (dialer, mut flight) = (usize::from(!carrier_dials), 0);
        meet_through(&both[dialer], &both[1 - dialer], |to, bytes| {
            flight += 1;
            if flight <= cut || cut == 30 {
                to.receive(bytes);
            }
        });
        let has_caught_up = both[1].status().unwrap().caught_up;
        assert!(
            !has_caught_up || count_held(&both[1], &unattached) == unattached.len(),
            "too soon, at {cut}"
        );
        assert!(has_caught_up || cut < 30);
    }
}

#[test]
fn nor_is_one_in_which_a_full_disk_and_a_full_wal_decline_it() {
    both_ways(|order| {
        let (net, disk) = (Network::new(), std::sync::Arc::new(FaultyDisk::default()));
        let carrier = holder(&net, 20, &bare(&net, &net.teams[0][0], 1));
        drop(net.device_on(disk.clone(), &net.teams[21][4], &[]));
        let mut settings = meetsync_testkit::network::settings();
        settings.caps.wal_bytes = 0;
        let peer = net.restart(disk.clone(), &net.teams[21][4], settings);
        disk.fill_up();
        let [dialer, listener] = order([&carrier, &peer]);
        for report in meet(dialer, listener) {
            assert!(report.outcome == Outcome::Cut && report.reason.unwrap().contains("a disk is full"));
            assert_ne!(report.fault, Some(Fault::Link));
        }
    });
}

fn start_of(revocation: &Fact) -> [u8; 8] {
    *revocation.revoked_key().unwrap().0.first_chunk().unwrap()
}

/// A leader that has named these revocations as signed by `signer`.
fn offer(net: &Network, victim: &Device, signer: &Member, revocations: &[Fact]) -> Call {
    let channel = channel_of(&net.teams[0][4], Side::Listener);
    let mut call = Call::over(channel, Side::Listener, victim);
    let keys = revocations.iter().map(|revocation| (start_of(revocation), 0)).collect();
    let signers = List(vec![*signer.key().0.first_chunk().unwrap()]);
    let (chosen, further) = Default::default();
    call.say([Message::Unattached(UnattachedMessage::Names { signers, keys, chosen, further })]).listen();
    call
}

fn sending(revocations: &[Fact]) -> [Message; 1] {
    [Message::Unattached(UnattachedMessage::Revocations {
        facts: file::encode(revocations).into(),
        is_last: true,
    })]
}

#[test]
fn a_peer_that_names_another_signer_does_not_get_that_ones_room() {
    let net = Network::new();
    let (thief, honest) = (&net.teams[0][4], &net.teams[3][0]);
    let (victim, junk) = (holder(&net, 21, &bare(&net, thief, 250)), bare(&net, thief, 100));
    offer(&net, &victim, honest, &junk).say(sending(&junk)).listen();
    assert_eq!(count_held(&victim, &junk), 6);
}

#[test]
fn a_peer_may_send_only_what_was_asked_for_and_ask_only_once_for_what_was_offered() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let (own, junk) = (bare(&net, &net.teams[3][0], 1), bare(&net, thief, 2));
    let victim = holder(&net, 21, &own);
    let mut call = offer(&net, &victim, thief, &junk[..1]);
    call.say(sending(&junk)).listen();
    assert_ended_because(call.session.finish(), "not asked for");
    assert_eq!(count_held(&victim, &junk), 0);

    let mut call = offer(&net, &victim, thief, &[]);
    let want = Message::Unattached(UnattachedMessage::Want(List(vec![start_of(&own[0])])));
    call.say([want.clone()]).listen().say([want]).listen();
    assert_eq!(call.count_heard(Message::carries_facts), 1);
    assert_ended_because(call.session.finish(), "not offered");
}

fn unattached_heard(call: &Call) -> impl Iterator<Item = &UnattachedMessage> {
    call.heard
        .iter()
        .filter_map(|message| if let Message::Unattached(one) = message { Some(one) } else { None })
}

fn page(signer: &Member, revocations: &[Fact]) -> Message {
    let keys = revocations.iter().map(|revocation| (start_of(revocation), 0)).collect();
    Message::Unattached(UnattachedMessage::Page {
        signers: List(vec![*signer.key().0.first_chunk().unwrap()]),
        keys,
    })
}

/// A leader that has offered so many pages.
fn offer_pages(net: &Network, victim: &Device, pages: u64) -> Call {
    let channel = channel_of(&net.teams[0][4], Side::Listener);
    let mut call = Call::over(channel, Side::Listener, victim);
    let ((signers, keys, further), chosen) = (Default::default(), (0..pages).map(u64::to_le_bytes).collect());
    call.say([Message::Unattached(UnattachedMessage::Names { signers, keys, chosen, further })]).listen();
    call
}

#[test]
fn the_same_goes_for_pages() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let (victim, junk) = (holder(&net, 21, &bare(&net, &net.teams[3][0], 100)), bare(&net, thief, 65));
    assert_ended_because(offer_pages(&net, &victim, 257).session.finish(), "too many");
    for sent in [vec![page(thief, &junk)], vec![page(thief, &junk[..1]); 2]] {
        let mut call = offer_pages(&net, &victim, 1);
        call.say(sent).listen();
        assert_ended_because(call.session.finish(), "not asked for");
    }

    let mut call = offer_pages(&net, &victim, 1);
    let Some(UnattachedMessage::Names { chosen, .. }) =
        unattached_heard(&call).find(|one| matches!(one, UnattachedMessage::Names { .. }))
    else {
        panic!("it made no offer")
    };
    let want = Message::Unattached(UnattachedMessage::WantPages(List(vec![chosen.0[0]])));
    call.say([want.clone()]).listen().say([want]).listen();
    assert_eq!(
        unattached_heard(&call).filter(|one| matches!(one, UnattachedMessage::Page { .. })).count(),
        1
    );
    assert_ended_because(call.session.finish(), "not offered");
}

#[test]
fn the_oldest_have_a_room_before_the_flood_also_if_they_are_many() {
    let net = Network::new();
    let (before, flood) = (bare(&net, &net.teams[0][0], 200), bare(&net, &net.teams[0][0], 1000));
    let (carrier, peer) = (holder(&net, 20, &before), holder(&net, 21, &[]));
    give(&carrier, &flood);
    complete(&carrier, &peer);
    assert_eq!(count_held(&peer, &before), before.len());
}

/// Only its dead chain could show where it lies, and nothing below a revoked key travels.
#[test]
#[should_panic(expected = "the orphan stayed behind")] // Known issue: bug 13.
fn a_thief_does_not_crowd_out_an_unattached_revocation_of_which_neither_key_nor_signer_is_known() {
    let net = Network::new();
    let phone = net.enroll(&net.teams[3][0], Role::Device);
    let (apps, revoked) = revoked_keys(&net, &phone, Role::Subkey, 1);
    let fall = net.revoke(&net.coordinators[0], &net.teams[3][0]);
    let peer = holder(&net, 21, &[]);
    complete(&holder(&net, 19, &by_strangers(&net, 1024)), &peer);
    complete(&holder(&net, 20, &[vec![phone.enrollment(), fall], revoked].concat()), &peer);
    assert!(is_revoked(&peer, &apps[0]), "the orphan stayed behind");
}

#[test]
#[should_panic(expected = "the orphan stayed behind")] // Known issue: bug 13.
fn every_unattached_revocation_of_a_flood_crosses() {
    let net = Network::new();
    let (flood, peer) = (bare(&net, &net.teams[0][0], 300), holder(&net, 21, &[]));
    complete(&holder(&net, 20, &flood), &peer);
    assert!(count_held(&peer, &flood) == flood.len(), "the orphan stayed behind");
}
