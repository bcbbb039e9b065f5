//! A team that was provisioned from a snapshot can meet before it has the members' secret. If it is cut off by then,
//! it never gets that. A carrier that knows it still tells it. No other can, so it answers nothing without the secret.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Error, Identity, Outcome, Settings, Side, Staleness};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, give, is_revoked, open_caught_up};
use meetsync_testkit::{Member, Network};

use crate::support::{complete, device, dock};

fn without_secret(net: &Network, member: &Member, history: &[Fact]) -> Device {
    let identity = Identity { members_secret: None, ..member.identity() };
    let device = open_caught_up(net.platform(), &net.root, identity, Settings::default());
    give(&device, &[&net.enrollments()[..], history].concat());
    device
}

#[test]
fn a_cut_off_device_without_the_secret_is_told_and_hands_over_its_revocations() {
    for open in [device, without_secret] {
        both_ways(|order| {
            let net = Network::new();
            let tablet = without_secret(&net, &net.teams[0][4], &thefts(&net));
            let carrier = open(&net, &net.teams[23][4], &[net.depose(0)]);
            let [dialer, listener] = order([&tablet, &carrier]);
            assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Refused; 2]);
            assert_eq!(tablet.status().unwrap().stale, Some(Staleness::Excluded));
            assert!(net.teams[10..22].iter().all(|team| is_revoked(&carrier, &team[5])));
            assert_eq!(tablet.members_secret(), None);
        });
    }
}

#[test]
fn also_if_the_bytes_come_one_by_one() {
    both_ways(|order| {
        let net = Network::new();
        let tablet = without_secret(&net, &net.teams[0][4], &[]);
        let carrier = device(&net, &net.teams[23][4], &[net.depose(0)]);
        let mut ends = sessions(order([&tablet, &carrier]));
        for _ in 0..20 {
            for byte in std::iter::from_fn(|| ends[0].transmit()).concat() {
                assert!(!ends[1].is_over() || is_revoked(&tablet, &net.teams[0][0]));
                ends[1].receive(&[byte]);
            }
            ends.reverse();
        }
        assert_eq!(tablet.status().unwrap().stale, Some(Staleness::Excluded));
    });
}

/// More than an announcement names.
fn thefts(net: &Network) -> Vec<Fact> {
    net.teams[10..22].iter().map(|team| net.revoke(&team[0], &team[5])).collect()
}

#[test]
fn also_by_a_carrier_that_joined_later() {
    both_ways(|order| {
        let net = Network::new();
        let (own, newcomer) = (&net.teams[0], net.enroll(&net.teams[23][0], Role::Device));
        let later = net.teams[2..9].iter().map(|team| net.revoke(&team[0], &team[5])).collect_vec();
        for revocation in [net.depose(0), net.revoke(&own[0], &own[4])] {
            let tablet = without_secret(&net, &own[4], &thefts(&net));
            let carrier = device(&net, &newcomer, &[revocation]);
            give(&carrier, &later);
            let [dialer, listener] = order([&tablet, &carrier]);
            assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Refused; 2]);
            assert_eq!(tablet.status().unwrap().stale, Some(Staleness::Excluded), "it was not told");
            assert!(net.teams[10..22].iter().all(|team| is_revoked(&carrier, &team[5])));
            assert_eq!(tablet.members_secret(), None);
        }
    });
}

#[test]
fn and_by_one_that_lacks_the_secret_too() {
    for is_tablet_known in [true, false] {
        both_ways(|order| {
            let net = Network::new();
            let (own, other) = (&net.teams[0], &net.teams[23]);
            let newcomers = [own, other].map(|team| net.enroll(&team[0], Role::Device));
            let [tablet, carrier] =
                if is_tablet_known { [&own[4], &newcomers[1]] } else { [&newcomers[0], &other[4]] };
            let tablet = without_secret(&net, tablet, &thefts(&net));
            let carrier = without_secret(&net, carrier, &[net.depose(0)]);
            let [dialer, listener] = order([&tablet, &carrier]);
            assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Refused; 2]);
            assert_eq!(tablet.status().unwrap().stale, Some(Staleness::Excluded), "it was not told");
            assert!(is_revoked(&tablet, &own[0]));
            assert!(net.teams[10..22].iter().all(|team| is_revoked(&carrier, &team[5])));
            assert_eq!([tablet.members_secret(), carrier.members_secret()], [None; 2]);
        });
    }
}

#[test]
fn two_trusted_ones_without_the_secret_meet_if_either_knows_the_other() {
    both_ways(|order| {
        let net = Network::new();
        let known = without_secret(&net, &net.teams[0][4], &thefts(&net));
        let newcomer = without_secret(&net, &net.enroll(&net.teams[23][0], Role::Device), &[net.depose(1)]);
        let [dialer, listener] = order([&known, &newcomer]);
        assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Complete; 2]);
        assert!(is_revoked(&known, &net.teams[1][0]) && is_revoked(&newcomer, &net.teams[10][5]));
    });
}

#[test]
fn two_that_do_not_know_each_other_part_at_once() {
    let net = Network::new();
    let pair = [0, 23].map(|team| without_secret(&net, &net.enroll(&net.teams[team][0], Role::Device), &[]));
    let mut ends = sessions([&pair[0], &pair[1]]);
    for _ in 0..4 {
        let flight = std::iter::from_fn(|| ends[0].transmit()).concat();
        ends[1].receive(&flight);
        ends.reverse();
    }
    assert!(ends.iter().all(|end| end.is_over() && end.report().outcome == Outcome::Refused));
}

#[test]
fn one_with_a_second_sponsor_gets_a_whole_meeting_with_such_a_carrier() {
    both_ways(|order| {
        let net = Network::new();
        let second = net.enroll_again(&net.teams[1][0], &net.teams[0][4], Role::Device).enrollment();
        let tablet = without_secret(&net, &net.teams[0][4], &[&thefts(&net)[..], &[second]].concat());
        let carrier = device(&net, &net.enroll(&net.teams[23][0], Role::Device), &[net.depose(0)]);
        let [dialer, listener] = order([&tablet, &carrier]);
        assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Complete; 2]);
        assert!(is_revoked(&tablet, &net.teams[0][0]));
        assert!(net.teams[10..22].iter().all(|team| is_revoked(&carrier, &team[5])));
    });
}

/// The stranger takes the tablet for cut off, and so asks for its chains. It would store the second.
#[test]
fn a_stranger_that_answers_so_gets_no_revocation_and_no_chain() {
    for (is_subkey, has_secret) in [false, true].into_iter().cartesian_product([true, false]) {
        both_ways(|order| {
            let net = Network::new();
            let second = net.enroll_again(&net.teams[1][0], &net.teams[0][4], Role::Device).enrollment();
            let private = [&thefts(&net)[..], &[second]].concat();
            let tablet = without_secret(&net, &net.teams[0][4], &private);
            let mut identity = net.enroll(&net.teams[23][4], Role::Subkey).identity();
            identity.chain.retain(|_| is_subkey);
            identity.members_secret.take_if(|_| !has_secret);
            let stranger = open_caught_up(net.platform(), &net.root, identity, Settings::default());
            give(&stranger, &[&net.enrollments()[..], &[net.depose(0)]].concat());
            let [dialer, listener] = order([&tablet, &stranger]);
            assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Refused; 2]);
            assert_eq!(count_held(&stranger, &private), 0);
        });
    }
}

/// A new tablet that has had a whole meeting with each of two others that lack the secret.
fn fresh_without_secret(net: &Network) -> (Member, Device) {
    let member = net.enroll(&net.teams[0][0], Role::Device);
    let tablet = without_secret(net, &member, &[]);
    for team in [0, 12] {
        complete(&tablet, &without_secret(net, &net.teams[team][3], &[]));
    }
    (member, tablet)
}

#[track_caller]
fn assert_lacks_secret(tablet: &Device, asked: &Member) {
    let answer = tablet.is_trusted(&asked.key());
    assert!(matches!(answer, Err(Error::Stale(Staleness::NoMembersSecret))), "{answer:?}");
    assert_eq!(tablet.status().unwrap().stale, Some(Staleness::NoMembersSecret));
}

#[test]
fn one_that_a_carrier_has_never_heard_of_is_not_told_and_gives_no_yes() {
    let net = Network::new();
    let (_, tablet) = fresh_without_secret(&net);
    dock(&tablet, &device(&net, &net.teams[23][4], &[net.depose(0)]));
    assert_lacks_secret(&tablet, &net.teams[0][0]);
}

#[test]
fn its_welcome_ends_that_refusal_and_so_does_a_meeting_with_its_sponsor() {
    for has_welcome in [true, false] {
        let net = Network::new();
        let (member, tablet) = fresh_without_secret(&net);
        let sponsor = device(&net, &net.teams[0][0], &[member.enrollment()]);
        if has_welcome {
            tablet.adopt(&sponsor.credentials(&member.key()).unwrap()).unwrap();
        } else {
            complete(&tablet, &sponsor);
        }
        assert!(tablet.is_trusted(&net.teams[1][0].key()).unwrap());
    }
}

#[test]
fn a_recording_of_that_call_does_not_tell_the_carrier_from_another_device() {
    let net = Network::new();
    let tablet = without_secret(&net, &net.teams[0][4], &[]);
    let carrier = device(&net, &net.teams[23][4], &[net.depose(0)]);
    let [mut calling, mut called] = sessions([&tablet, &carrier]);
    let mut flights = Vec::new();
    for _ in 0..4 {
        flights.push(std::iter::from_fn(|| calling.transmit()).concat());
        called.receive(flights.last().unwrap());
        calling.receive(&std::iter::from_fn(|| called.transmit()).concat());
    }
    assert_eq!(called.finish().peer, Some(tablet.key()));
    let replay = |device: &Device| {
        let mut session = device.meet(Side::Listener).unwrap();
        let shape = flights.iter().flatten().map(|byte| {
            session.receive(&[*byte]);
            (std::iter::from_fn(|| session.transmit()).concat().len(), session.is_over())
        });
        shape.collect_vec()
    };
    assert_eq!(replay(&carrier), replay(&device(&net, &net.teams[22][4], &[])));
}

#[test]
fn a_trusted_one_gives_no_yes_until_it_can_get_the_revocations_of_a_carrier_that_has_never_heard_of_it() {
    let net = Network::new();
    let ((member, tablet), carrier) =
        (fresh_without_secret(&net), device(&net, &net.teams[23][4], &[net.depose(1)]));
    dock(&tablet, &carrier);
    assert_lacks_secret(&tablet, &net.teams[1][0]);
    complete(&tablet, &device(&net, &net.teams[0][0], &[member.enrollment()]));
    dock(&tablet, &carrier);
    assert!(is_revoked(&tablet, &net.teams[1][0]), "it was not told");
}

/// An outsider answers with a recorded knock, of a key that only one of two devices knows. Returns all that it can see.
fn replay_a_knock(side: usize, after: &[u8]) -> [Vec<(usize, bool)>; 2] {
    let net = Network::new();
    let newcomer = net.enroll(&net.teams[23][0], Role::Device);
    let recorded = without_secret(&net, &newcomer, &[]);
    [vec![newcomer.enrollment()], Vec::new()].map(|known| {
        let device = without_secret(&net, &net.teams[0][4], &known);
        let knock = sessions([&recorded, &device])[0].transmit().unwrap();
        let end = &mut sessions([&device, &device])[side];
        let hear = |bytes: &[u8]| {
            if !bytes.is_empty() {
                end.receive(bytes);
            }
            (std::iter::from_fn(|| end.transmit()).concat().len(), end.is_over())
        };
        [&[][..], &knock].into_iter().chain(after.chunks(1)).map(hear).collect()
    })
}

#[test]
fn a_recorded_knock_does_not_tell_two_dialers_apart() {
    let [knowing, other] = replay_a_knock(0, &[7; 32]);
    assert_eq!(knowing, other, "a recording tells them apart");
}

#[test]
fn a_recorded_knock_does_not_tell_two_listeners_apart() {
    // Noise, what looks like a handshake, and what looks like an answer.
    for start in [[7, 7], [0, 198], [0, 0]] {
        let [knowing, other] = replay_a_knock(1, &[&start[..], &[7; 2000]].concat());
        assert_eq!(knowing, other, "a recording tells them apart");
    }
}

/// An outsider has recorded a tablet's knock, and has had a member answer it. It plays that answer to a later call of the
/// tablet, and to one of another device. Returns what it sees of each.
fn replay_an_answer(is_maintained: bool) -> [(usize, bool, bool); 2] {
    let net = Network::new();
    let [tablet, other] = [4, 5].map(|at| without_secret(&net, &net.teams[0][at], &[]));
    let member = device(&net, &net.teams[23][4], &[]);
    let [mut first_link, mut at_member] = sessions([&tablet, &member]);
    at_member.receive(&first_link.transmit().unwrap());
    let answer = std::iter::from_fn(|| at_member.transmit()).concat();
    while is_maintained && tablet.needs_maintenance() {
        tablet.maintain().unwrap();
    }
    let seen = [&tablet, &other].map(|dialer| {
        let mut link = dialer.meet(Side::Dialer).unwrap();
        link.transmit().unwrap();
        link.receive(&answer);
        (
            std::iter::from_fn(|| link.transmit()).concat().len(),
            link.is_over(),
            dialer.members_secret().is_some(),
        )
    });
    first_link.receive(&answer);
    assert!(tablet.members_secret().is_some(), "the link that has asked still opens its answer");
    seen
}

#[test]
fn a_recorded_answer_does_not_identify_the_device_that_it_was_for() {
    let [addressee, other] = replay_an_answer(true);
    assert_eq!(addressee, other, "a recording tells them apart");
}

#[test]
#[should_panic(expected = "a recording tells them apart")] // Known issue: bug 735.
fn nor_before_it_has_signed_its_next_request() {
    let [addressee, other] = replay_an_answer(false);
    assert_eq!(addressee, other, "a recording tells them apart");
}
