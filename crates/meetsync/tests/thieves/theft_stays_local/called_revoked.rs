//! An honest carrier names the revoked keys below it. A thief's flood among them stops no answer outside the thief's subtree.

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use crate::support::{complete, device, says_yes};

/// The admin of the first team revokes so many `puppets`, and the root carries that to a gate that has a witness.
fn assert_other_teams_are_answered(puppets: usize, are_known: bool, seconds: f64) {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppets: Vec<Member> = (0..puppets).map(|_| net.enroll(thief, Role::Device)).collect();
    let enrollments: Vec<Fact> = puppets.iter().map(Member::enrollment).collect();
    let revocations: Vec<Fact> = puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect();
    let carrier = device(&net, &net.root, &enrollments);
    give(&carrier, &revocations);
    let answers = |gate: &Device| net.teams[1..].iter().all(|team| says_yes(gate, &team[1]));
    both_ways(|order| {
        let gate = device(&net, &net.teams[21][4], if are_known { &enrollments } else { &[] });
        complete(&device(&net, &net.teams[22][4], &[]), &gate);
        let [dialer, listener] = order([&carrier, &gate]);
        let mut has_refused = false;
        let meeting = net.meet_until(dialer, listener, seconds, || {
            has_refused |= !says_yes(&gate, &net.teams[1][1]);
            false
        });
        meeting.assert_both(Outcome::Partial);
        assert!(answers(&gate), "other teams are refused after the meeting");
        assert!(!has_refused, "other teams are refused during the meeting");
    });
}

#[test]
fn a_cut_meeting_with_a_root_who_carries_a_thiefs_revocations_stops_no_other_teams_answers() {
    assert_other_teams_are_answered(3000, false, 1.0);
}

#[test]
fn nor_does_it_if_the_gate_trusts_those_keys() {
    assert_other_teams_are_answered(3000, true, 1.0);
}

#[test]
fn nor_if_more_are_named_than_a_meeting_looks_up() {
    assert_other_teams_are_answered(12_000, true, 6.0);
}
