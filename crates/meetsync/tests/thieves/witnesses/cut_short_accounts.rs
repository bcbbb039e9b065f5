//! A carrier accounts for the revoked keys of each sponsor below it, by their names or by a digest, before the search finds them.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{List, Message, NewsMessage, SponsorDigest};
use meetsync::{Device, Outcome, Side, Staleness};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, tell};
use crate::support::{assert_no_yes, complete, device, says_yes};

/// The time of a byte at 4 KB/s.
pub const SLOW: Duration = Duration::from_micros(250);

/// So many keys below `sponsor`, their enrollments, and their revocations by `revoker`.
pub fn revoked(
    net: &Network,
    [sponsor, revoker]: [&Member; 2],
    role: Role,
    count: usize,
) -> (Vec<Member>, Vec<Fact>, Vec<Fact>) {
    let keys = Vec::from_iter((0..count).map(|_| net.enroll(sponsor, role)));
    let enrollments = keys.iter().map(Member::enrollment).collect();
    let revocations = keys.iter().map(|key| net.revoke(revoker, key)).collect();
    (keys, enrollments, revocations)
}

pub fn gate_with(net: &Network, facts: &[Fact]) -> Device {
    let gate = device(net, &net.teams[21][4], facts);
    complete(&device(net, &net.teams[22][4], &[]), &gate);
    gate
}

/// A false digest for the sponsor at the end of `chain`, which goes on from the real chain of its first key.
fn digest(chain: &[&Member], are_subkeys: bool) -> Message {
    let sponsor = chain[0].subtree().into_iter().chain(chain[1..].iter().map(|it| it.key())).collect();
    Message::RevokedUnder(List(vec![SponsorDigest { sponsor, are_subkeys, fingerprint: [7; 16] }]))
}

#[test]
fn a_root_stops_the_yes_for_what_she_has_revoked_in_several_teams_and_no_other_teams_answers() {
    let net = Network::new();
    let thief = &net.teams[4][0];
    let (_, puppets, flood) = revoked(&net, [thief, thief], Role::Device, 2000);
    let (mut stolen, mut enrollments, mut revocations) = (Vec::new(), Vec::new(), Vec::new());
    let groups = [
        (0, 0, Role::Device, 1000),
        (1, 0, Role::Device, 100),
        (2, 0, Role::Device, 3),
        (3, 3, Role::Subkey, 3),
    ];
    for (team, sponsor, role, count) in groups {
        let group = revoked(&net, [&net.teams[team][sponsor], &net.root], role, count);
        stolen.extend(group.0);
        enrollments.extend(group.1);
        revocations.extend(group.2);
    }
    both_ways(|order| {
        let carrier = device(&net, &net.root, &[&enrollments[..], &revocations].concat());
        let gate = gate_with(&net, &[&enrollments[..], &puppets, &flood].concat());
        net.meet_at(SLOW, order([&carrier, &gate]), 4.0, || false);
        assert!(stolen.iter().filter(|key| !is_revoked(&gate, key)).count() > 500);
        stolen.iter().for_each(|key| assert_no_yes(&gate, key));
        assert!(says_yes(&gate, &net.teams[0][0]));
        assert!(net.teams[1..].iter().flatten().all(|member| says_yes(&gate, member)));
    });
}

#[test]
fn a_few_keys_below_the_carrier_get_no_yes_while_they_wait_behind_other_teams_revocations() {
    let net = Network::new();
    let [admin, other] = [0, 4].map(|team| &net.teams[team][0]);
    let (stolen, enrollments, revocations) = revoked(&net, [&net.teams[0][3], admin], Role::Subkey, 3);
    let (_, others, news) = revoked(&net, [other, other], Role::Device, 400);
    both_ways(|order| {
        let carrier = device(&net, admin, &[&enrollments[..], &others, &revocations, &news].concat());
        let gate = gate_with(&net, &[&enrollments[..], &others].concat());
        net.meet_at(SLOW, order([&carrier, &gate]), 3.0, || false);
        stolen.iter().for_each(|key| assert_no_yes(&gate, key));
        assert!(net.teams.iter().flatten().all(|member| says_yes(&gate, member)));
    });
}

#[test]
fn a_reported_key_gets_no_yes_through_a_second_sponsor_above_it() {
    // Few enough to be named, and so many that only their sponsor is.
    for count in [200, 1000] {
        let net = Network::new();
        let [coordinator, deputy] = [(); 2].map(|()| net.admin(&net.root, "east"));
        let admin = net.admin(&coordinator, "east/clinic");
        let again = net.enroll_again(&deputy, &admin, Role::Admin);
        let (stolen, enrollments, revocations) = revoked(&net, [&admin, &coordinator], Role::Device, count);
        let mut known = [&coordinator, &deputy, &admin, &again].map(Member::enrollment).to_vec();
        known.extend(enrollments);
        known.extend(stolen.iter().map(|it| net.enroll_again(&again, it, Role::Device).enrollment()));
        both_ways(|order| {
            let carrier = device(&net, &coordinator, &[&known[..], &revocations].concat());
            let gate = gate_with(&net, &known);
            net.meet_at(SLOW, order([&carrier, &gate]), 3.0, || false);
            assert!(stolen.iter().filter(|key| !is_revoked(&gate, key)).count() > 50);
            stolen.iter().for_each(|key| assert_no_yes(&gate, key));
            assert!(says_yes(&gate, &deputy) && net.teams.iter().flatten().all(|it| says_yes(&gate, it)));
        });
    }
}

#[test]
fn a_named_key_stays_reported_when_only_its_first_chain_is_cut_off() {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let gate = gate_with(&net, &[net.enroll_again(&net.root, tablet, Role::Device).enrollment()]);
    let name = *tablet.key().0.first_chunk().unwrap();
    tell(admin, &gate, vec![vec![Message::News(NewsMessage::RevokedBelow(List(vec![name])))]]);
    give(&gate, &[net.depose(0)]);
    assert_no_yes(&gate, tablet);
    let why = Staleness::NotAgreed { subtree: Some(tablet.key()) };
    assert_eq!(gate.status().unwrap().partly_stale, Some(why));
}

#[test]
fn a_thiefs_flood_stops_no_answer_below_a_carrier_whose_many_revocations_the_gate_holds() {
    let net = Network::new();
    let [admin, thief] = [0, 4].map(|team| &net.teams[team][0]);
    let (_, enrollments, revocations) = revoked(&net, [admin, admin], Role::Device, 600);
    let (_, puppets, flood) = revoked(&net, [thief, thief], Role::Device, 2000);
    let known = [enrollments, revocations].concat();
    both_ways(|order| {
        let (carrier, gate) =
            (device(&net, admin, &[&known[..], &puppets].concat()), gate_with(&net, &known));
        give(&carrier, &flood);
        let mut has_refused = false;
        net.meet_at(SLOW, order([&carrier, &gate]), 3.0, || {
            has_refused |= !says_yes(&gate, &net.teams[0][1]);
            false
        });
        assert!(!has_refused && says_yes(&gate, &net.teams[0][1]));
    });
}

#[test]
fn a_gate_that_is_ahead_of_the_carrier_answers_again_once_the_two_have_agreed() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let (_, enrollments, revocations) = revoked(&net, [admin, &net.root], Role::Device, 1000);
    both_ways(|order| {
        let carrier = device(&net, admin, &[&enrollments[..], &revocations[..300]].concat());
        let gate = gate_with(&net, &[&enrollments[..], &revocations].concat());
        let [dialer, listener] = order([&carrier, &gate]);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert!(net.teams.iter().flatten().all(|member| says_yes(&gate, member)));
    });
}

#[test]
fn a_false_digest_stops_a_yes_only_for_one_tier_of_keys_that_its_sender_could_revoke() {
    let net = Network::new();
    let (own, other) = (&net.teams[0], &net.teams[3]);
    let subkey = net.enroll(&own[1], Role::Subkey);
    let gate = gate_with(&net, &[subkey.enrollment()]);
    let claims = [&[&other[0]][..], &[&net.root], &[&net.coordinators[0]], &[&own[0], &other[0]]];
    let harmless = claims.map(|chain| digest(chain, false)).into_iter().chain([digest(&[&own[0]], true)]);
    tell(&own[0], &gate, vec![harmless.collect()]);
    assert!(net.teams.iter().flatten().chain([&subkey]).all(|member| says_yes(&gate, member)));

    let mut call = Call::new(&own[0], Side::Listener, &gate);
    call.say([digest(&[&own[1]], true)]).listen();
    assert_no_yes(&gate, &subkey);
    call.session.finish();
    assert_no_yes(&gate, &subkey);
    assert!(net.teams.iter().flatten().all(|member| says_yes(&gate, member)));

    net.clock.advance(Duration::from_secs(1));
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    assert!(says_yes(&gate, &subkey));
}

#[test]
fn no_yes_follows_a_cut_meeting_with_a_root_who_brings_hundreds_from_each_of_many_teams() {
    let net = Network::new();
    let (mut stolen, mut enrollments, mut revocations) = (Vec::new(), Vec::new(), Vec::new());
    for team in &net.teams[..12] {
        let group = revoked(&net, [&team[0], &net.root], Role::Device, 300);
        stolen.extend(group.0);
        enrollments.extend(group.1);
        revocations.extend(group.2);
    }
    let gate = gate_with(&net, &enrollments);
    let carrier = device(&net, &net.root, &[enrollments, revocations].concat());
    net.meet_at(SLOW, [&carrier, &gate], 3.0, || false);
    stolen.iter().for_each(|key| assert_no_yes(&gate, key));
}
