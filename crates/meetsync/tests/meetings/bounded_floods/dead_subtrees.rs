//! Nothing below a revoked key travels, but for revocations, which lie in no subtree.

use meetsync::Outcome;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, held, is_revoked};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use crate::junk::{SHAPES, UNATTACHED_BYTES, count_apart, enrollments, revocations};

/// A dead flood once spread if it was in enough pieces, or in small enough ones.
#[test]
fn no_piece_of_a_revoked_keys_flood_travels_whoever_has_the_revocation() {
    for (shape, holder_knows) in SHAPES.into_iter().zip([true, false, true, false]) {
        both_ways(|order| {
            let net = Network::new();
            let thief = &net.teams[0][0];
            let (holder, other) = net.pair(&[]);
            let puppets: Vec<Member> = (0..40).map(|_| net.enroll(thief, Role::Admin)).collect();
            let pieces = puppets.iter().zip(1..).flat_map(|(puppet, size)| shape(&net, puppet, 2 * size));
            let junk: Vec<Fact> = puppets.iter().map(Member::enrollment).chain(pieces).collect();
            give(&holder, &junk);
            give(if holder_knows { &holder } else { &other }, &[net.depose(0)]);
            let [dialer, listener] = order([&holder, &other]);
            // Only one shape has revocations. So many cross as unattached revocations, and get their own airtime but no more.
            let unattached = count_apart(&holder, &junk)[1].min(512);
            let their_bytes = UNATTACHED_BYTES * unattached as u32;
            let meeting =
                net.meet(dialer, listener, 1.0 + (Speed::STANDARD.byte * their_bytes).as_secs_f64());
            meeting.assert_both(Outcome::Complete);
            assert!(meeting.bytes < 8000 + u64::from(their_bytes), "{} bytes", meeting.bytes);
            assert_eq!(count_apart(&other, &junk), [0, unattached]);

            let new = net.new_device(&net.teams[5][1]);
            net.meet(&new, &holder, 10.0).assert_both(Outcome::Complete);
            assert!(is_revoked(&new, thief) && count_apart(&new, &junk) == [0, unattached]);
        });
    }
}

#[test]
fn a_flood_stops_at_once_when_its_author_is_revoked_midway() {
    for holder_learns in [true, false] {
        both_ways(|order| {
            let net = Network::new();
            let (holder, other) = net.pair(&[]);
            let junk = enrollments(&net, &net.teams[0][0], 3000);
            give(&holder, &junk);
            let ([dialer, listener], mut taken) = (order([&holder, &other]), 0);
            let meeting = net.meet_until(dialer, listener, 2.0, || {
                taken = count_held(&other, &junk);
                let learner = if holder_learns { &holder } else { &other };
                (taken >= 20).then(|| give(learner, &[net.depose(0)])).is_some()
            });
            meeting.assert_both(Outcome::Complete);
            // What was on its way already is dropped if the receiver knows, and is about a window if not.
            assert!(count_held(&other, &junk) <= taken + if holder_learns { 150 } else { 0 });
            assert!(is_revoked(&holder, &net.teams[0][0]) && is_revoked(&other, &net.teams[0][0]));
        });
    }
}

#[test]
fn a_device_that_holds_evidence_for_a_key_takes_no_more() {
    both_ways(|order| {
        let net = Network::new();
        let stolen = &net.teams[0][3];
        let (a, b) = net.pair(&[]);
        give(&a, &[net.revoke(stolen, stolen)]);
        give(&b, &[net.revoke(stolen, stolen)]);
        let before = [held(&a), held(&b)];
        let [dialer, listener] = order([&a, &b]);
        net.meet(dialer, listener, 1.0).assert_both(Outcome::Complete);
        assert_eq!([held(&a), held(&b)], before);
    });
}

#[test]
fn evidence_brings_the_revocation_that_cuts_off_what_it_names() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, victim) = (&net.teams[0][0], &net.teams[1][3]);
        let puppet = net.enroll(thief, Role::Admin);
        let second = net.enroll_again(&puppet, victim, Role::Device);
        let (carrier, other) = net.pair(&[]);
        give(
            &carrier,
            &[puppet.enrollment(), second.enrollment(), net.depose(0), net.revoke(&puppet, &second)],
        );
        // So that neither is among the latest.
        give(&carrier, &revocations(&net, &net.teams[2][0], 40));
        let [dialer, listener] = order([&carrier, &other]);
        let meeting = net.meet_until(dialer, listener, 2.0, || {
            assert!(!other.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
            false
        });
        meeting.assert_both(Outcome::Complete);
        assert!(is_revoked(&other, victim));
    });
}

/// The peer's enrollment makes the revocation worth sending only after the revoked members have been agreed on.
#[test]
fn a_peer_that_trusts_a_key_revoked_here_is_told_before_anything_is_agreed_on_it() {
    both_ways(|order| {
        let net = Network::new();
        let unattached_revocation = net.enroll(&net.teams[0][0], Role::Device);
        let history = [unattached_revocation.enrollment(), net.depose(0)];
        let (knows, trusts) = net.pair(&history);
        give(&knows, &[net.revoke(&unattached_revocation, &unattached_revocation)]);
        give(
            &trusts,
            &[net.enroll_again(&net.teams[1][0], &unattached_revocation, Role::Device).enrollment()],
        );
        let [dialer, listener] = order([&knows, &trusts]);
        let meeting = net.meet_until(dialer, listener, 2.0, || {
            assert!(!matches!(trusts.is_trusted(&unattached_revocation.key()), Ok(true)));
            false
        });
        meeting.assert_both(Outcome::Complete);
        assert!(is_revoked(&trusts, &unattached_revocation));
    });
}

#[test]
fn a_key_with_many_slots_is_revoked_at_once_and_its_holder_is_no_witness_until_all_are_marked() {
    both_ways(|order| {
        let net = Network::new();
        let stolen = &net.teams[1][3];
        let puppets: Vec<Member> = (0..2500).map(|_| net.enroll(&net.teams[0][0], Role::Admin)).collect();
        let slots = puppets.iter().map(|puppet| net.enroll_again(puppet, stolen, Role::Device).enrollment());
        let history: Vec<Fact> = puppets.iter().map(Member::enrollment).chain(slots).collect();
        let (carrier, other) = net.pair(&history);
        carrier.add_facts(&[net.revoke(&net.teams[1][0], stolen)]).unwrap();
        assert!(is_revoked(&carrier, stolen));
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 3.0, || is_revoked(&other, stolen)).assert_reached_within(2.5);
        assert!(other.is_trusted(&carrier.key()).is_err());

        // A meeting ends with maintenance.
        net.meet(dialer, listener, 1.0).assert_both(Outcome::Complete);
        assert!(other.is_trusted(&carrier.key()).unwrap());
    });
}

#[test]
fn thousands_of_revoked_subtrees_cost_a_meeting_nothing() {
    let net = Network::new();
    let (a, b) = net.pair(&[]);
    for sponsor in net.teams.iter().map(|team| &team[0]).cycle().take(1000) {
        let fallen = net.enroll(sponsor, Role::Device);
        let both = [fallen.enrollment(), net.revoke(sponsor, &fallen)];
        give(&a, &[&both[..1], &enrollments(&net, &fallen, 2), &both[1..]].concat());
        give(&b, &both);
    }
    let meeting = net.meet(&a, &b, 1.0);
    assert!(meeting.assert_both(Outcome::Complete).bytes < 2500);
}

#[test]
fn a_subtree_that_is_cut_off_at_link_up_does_not_count_as_a_difference() {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler_in(0..1, 3000);
        let round_trips = |revocation: Fact| {
            let (carrier, other) = net.pair(&history);
            give(&carrier, &[net.filler_in(1..20, 100), vec![revocation]].concat());
            let [dialer, listener] = order([&carrier, &other]);
            net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete).round_trips
        };
        let [large, small] =
            [0, 23].map(|team| round_trips(net.revoke(&net.coordinators[team % 3], &net.teams[team][0])));
        assert!(large < small + 0.5, "{large} round trips, and {small} if little is cut off");
    });
}
