//! A revocation becomes unattached while it crosses, or the link goes before an unattached one has crossed.

use itertools::{Itertools, iproduct};
use meetsync::Outcome;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::link::{both_ways, meet_through};
use meetsync_testkit::network::{give, is_revoked};

use super::device;

/// The taker hears from a third device that the key's sponsor is revoked, and so drops the revocation as it comes.
#[test]
fn a_complete_meeting_brings_one_whose_sponsor_fell_at_any_moment() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let stolen = net.enroll(admin, Role::Device);
    let (enrollment, revocation) = (stolen.enrollment(), net.revoke(admin, &stolen));
    both_ways(|order| {
        for (flight, enrolled_at) in iproduct!(0..12, [0, 1]) {
            let mut histories = [vec![revocation.clone()], Vec::new()];
            histories[enrolled_at].push(enrollment.clone());
            let [holder, taker] = [0, 1].map(|side| device(&net, &net.teams[20 + side][4], &histories[side]));
            let ([dialer, listener], mut flights) = (order([&holder, &taker]), 0..);
            let reports = meet_through(dialer, listener, |to, bytes| {
                if flights.next() == Some(flight) {
                    give(&taker, &[net.depose(0)]);
                }
                to.receive(bytes)
            });
            assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
            assert!(is_revoked(&taker, &stolen), "left behind at flight {flight}, with {enrolled_at}");
        }
    });
}

/// The first fall takes up the second round. The holder then hears of another sponsor, and the taker of its fall.
#[test]
fn so_does_one_in_which_a_second_sponsor_falls() {
    let net = Network::new();
    let stolen = net.enroll(&net.teams[0][0], Role::Device);
    let again = net.enroll_again(&net.teams[1][0], &stolen, Role::Device).enrollment();
    let revocation = net.revoke(&net.teams[0][0], &stolen);
    both_ways(|order| {
        for (first, gap, delay) in iproduct!(3..7, 0..4, 1..4) {
            let holder = device(&net, &net.teams[20][4], std::slice::from_ref(&revocation));
            let taker = device(&net, &net.teams[21][4], &[stolen.enrollment()]);
            let ([dialer, listener], mut flights) = (order([&holder, &taker]), 0..);
            let reports = meet_through(dialer, listener, |to, bytes| {
                let flight = flights.next();
                if flight == Some(first) {
                    give(&taker, &[net.depose(0)]);
                }
                if flight == Some(first + gap) {
                    give(&holder, std::slice::from_ref(&again));
                }
                if flight == Some(first + gap + delay) {
                    give(&taker, &[net.depose(1)]);
                }
                to.receive(bytes)
            });
            assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
            assert!(is_revoked(&taker, &stolen), "left behind at flights {first}, {gap} and {delay}");
        }
    });
}

/// Either fall may come in the last round of unattached revocations, and on either side.
#[test]
fn so_does_one_in_which_two_keys_lose_their_sponsors() {
    let net = Network::new();
    let stolen = [0, 1, 2].map(|team| net.enroll(&net.teams[team][0], Role::Device));
    let revocations = [0, 1, 2].map(|team| net.revoke(&net.teams[team][0], &stolen[team]));
    both_ways(|order| {
        for (first, gap, enrolled_at, falls_at) in iproduct!(2..7, 0..7, [0, 1], [[0, 1], [1, 0], [1, 1]]) {
            let mut histories = [revocations.to_vec(), Vec::new()];
            histories[enrolled_at].extend(stolen[..2].iter().map(|key| key.enrollment()));
            let sides = [0, 1].map(|side| device(&net, &net.teams[20 + side][4], &histories[side]));
            let ([dialer, listener], mut flights) = (order(sides.each_ref()), 0..);
            let reports = meet_through(dialer, listener, |to, bytes| {
                let flight = flights.next();
                for team in [first, first + gap].into_iter().positions(|at| Some(at) == flight) {
                    give(&sides[falls_at[team]], &[net.depose(team)]);
                }
                to.receive(bytes)
            });
            assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
            let has_all = stolen.iter().all(|key| is_revoked(&sides[1], key));
            assert!(has_all, "left behind with {:?}", (first, gap, enrolled_at, falls_at));
        }
    });
}

/// The holder's other unattached revocations make the first round outlast all else. The link goes as soon as a side is complete.
#[test]
fn so_does_one_whose_link_goes_between_two_rounds_of_unattached_revocations() {
    let net = Network::new();
    let (admin, other) = (&net.teams[0][0], &net.teams[5][0]);
    let stolen = net.enroll(admin, Role::Device);
    let others = (0..200).map(|_| net.revoke(other, &net.enroll(other, Role::Device)));
    let history = [net.revoke(admin, &stolen)].into_iter().chain(others).collect_vec();
    for flight in 0..12 {
        let holder = device(&net, &net.teams[20][4], &history);
        let taker = device(&net, &net.teams[21][4], &[stolen.enrollment()]);
        let (mut flights, mut is_cut) = (0.., false);
        let reports = meet_through(&taker, &holder, |to, bytes| {
            if flights.next() == Some(flight) {
                give(&taker, &[net.depose(0)]);
            }
            for piece in bytes.chunks(4) {
                if !is_cut {
                    to.receive(piece);
                    is_cut = to.report().outcome == Outcome::Complete;
                }
            }
        });
        let is_complete = reports.iter().any(|report| report.outcome == Outcome::Complete);
        assert!(!is_complete || is_revoked(&taker, &stolen), "a complete meeting has left it behind");
    }
}

/// The link goes while another team's backlog crosses.
#[test]
fn a_partial_meeting_brings_an_unattached_revocation_from_outside_the_subtrees_that_it_names() {
    let net = Network::new();
    let (admin, busy) = (&net.teams[0][0], &net.teams[9][0]);
    let stolen = net.enroll(admin, Role::Device);
    let backlog = (0..600).map(|_| net.enroll(busy, Role::Device).enrollment());
    let holder = device(&net, &net.teams[20][4], &backlog.chain([net.revoke(admin, &stolen)]).collect_vec());
    let (taker, mut budget) = (device(&net, &net.teams[21][4], &[]), 50_000);
    let [report, _] = meet_through(&taker, &holder, |to, bytes| {
        let passed = bytes.len().min(budget);
        budget -= passed;
        to.receive(&bytes[..passed]);
    });
    let is_promised = report.outcome == Outcome::Partial && report.unsettled == [busy.key()];
    assert!(!is_promised || is_revoked(&taker, &stolen), "a partial meeting has left it behind");
}

/// As above, at any cut. In one case the unattached revocation is made by a revocation that crosses in the same meeting.
#[test]
fn a_meeting_that_ends_early_is_partial_only_if_the_two_hold_the_same_unattached_revocations() {
    let net = Network::new();
    let (admin, busy) = (&net.teams[0][0], &net.teams[9][0]);
    let stolen = net.enroll(admin, Role::Device);
    let (unattached_revocation, fall) = (net.revoke(admin, &stolen), net.depose(0));
    let backlog = (0..600).map(|_| net.enroll(busy, Role::Device).enrollment()).collect_vec();
    let cases = [
        (vec![unattached_revocation.clone()], vec![unattached_revocation.clone()], true),
        (vec![unattached_revocation.clone()], Vec::new(), false),
        (Vec::new(), vec![unattached_revocation.clone()], false),
        (vec![stolen.enrollment(), unattached_revocation], vec![fall], false),
    ];
    for (at_holder, at_taker, are_same) in cases {
        both_ways(|order| {
            let mut was_partial = false;
            for mut budget in (10_000..70_000).step_by(10_000) {
                let holder = device(&net, &net.teams[20][4], &[&backlog[..], &at_holder].concat());
                let taker = device(&net, &net.teams[21][4], &at_taker);
                let [dialer, listener] = order([&holder, &taker]);
                let reports = meet_through(dialer, listener, |to, bytes| {
                    let passed = bytes.len().min(budget);
                    budget -= passed;
                    to.receive(&bytes[..passed]);
                });
                let is_partial = reports.iter().any(|report| report.unsettled == [busy.key()]);
                assert!(!is_partial || (is_revoked(&holder, &stolen) && is_revoked(&taker, &stolen)));
                was_partial |= is_partial;
            }
            assert!(was_partial || !are_same, "no meeting was partial");
        });
    }
}
