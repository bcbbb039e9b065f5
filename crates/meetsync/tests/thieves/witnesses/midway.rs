//! What a witness knew at link-up reaches its peer, however the witness's sums change while they meet.

use std::collections::VecDeque;

use itertools::iproduct;
use meetsync::fact::{Fact, Role};
use meetsync::{Outcome, Side};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::bulk::{device, dock_with, later_news, says_yes};
use crate::by_hand::{raw, tell};

/// Dead enrollments sort ahead of the live one, so that its marker is made in mid-meeting, or later still.
#[test]
fn a_revocation_crosses_although_its_mark_is_not_made_yet() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let (top, stolen) = (net.enroll(thief, Role::Admin), net.enroll(thief, Role::Device));
    // The victim's own news keeps the span of the markers open for a round trip.
    let mut news: Vec<Fact> = net.teams[2..20]
        .iter()
        .flat_map(|team| team[1..].iter().map(|key| net.revoke(&team[0], key)))
        .collect();
    news.push(stolen.enrollment());
    for (dead, is_live_one_oldest) in iproduct!([600, 1500], [true, false]) {
        let mut history = vec![top.enrollment(), net.revoke(thief, &top)];
        history.extend((0..dead).map(|_| net.enroll_again(&top, &stolen, Role::Admin).enrollment()));
        history.insert(if is_live_one_oldest { 0 } else { history.len() }, stolen.enrollment());
        both_ways(|order| {
            let (witness, victim) =
                (device(&net, &net.teams[20][4], &history), device(&net, &net.teams[21][4], &news));
            witness.add_facts(&[net.revoke(&net.coordinators[0], &stolen)]).unwrap();
            witness.add_facts(&later_news(&net)).unwrap();
            let [dialer, listener] = order([&victim, &witness]);
            dock_with(dialer, listener, |_| {});
            assert!(!says_yes(&victim, &stolen), "{dead} dead, live one oldest: {is_live_one_oldest}");
            assert!(is_revoked(&victim, &stolen), "{dead} dead, live one oldest: {is_live_one_oldest}");
        });
    }
}

/// The witness knows all the keys below a puppet to be revoked. Before each of `flights` in turn, the thief revokes
/// the puppet there, and then enough others to keep that out of the eager push.
fn assert_survives_a_cut(role: Role, count: usize, flights: &[usize]) {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppets: Vec<Member> = (0..9).map(|_| net.enroll(thief, Role::Admin)).collect();
    let keys: Vec<Member> = (0..count).map(|_| net.enroll(&puppets[0], role)).collect();
    let history: Vec<Fact> = puppets.iter().chain(&keys).map(Member::enrollment).collect();
    let known: Vec<Fact> = keys.iter().map(|key| net.revoke(&net.coordinators[0], key)).collect();
    let cut: Vec<Fact> = puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect();
    for when in flights {
        both_ways(|order| {
            let [witness, victim] = [20, 21].map(|team| device(&net, &net.teams[team][4], &history));
            give(&witness, &known);
            let [dialer, listener] = order([&victim, &witness]);
            let reports = dock_with(dialer, listener, |flight| {
                assert!(flight < 2000, "the meeting goes in circles after a cut at flight {when}");
                if flight == *when {
                    tell(thief, &witness, vec![vec![raw(&cut)]]);
                }
            });
            assert!(is_revoked(&witness, &puppets[0]), "the meeting was over before flight {when}");
            let trusted = keys.iter().filter(|key| says_yes(&victim, key)).count();
            assert_eq!(trusted, 0, "after a cut at flight {when}");
            assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
        });
    }
}

#[test]
fn marks_that_are_cut_off_before_they_cross_leave_no_yes() {
    assert_survives_a_cut(Role::Device, 300, &[4, 6, 8]);
    assert_survives_a_cut(Role::Subkey, 300, &[4, 6, 8]);
}

/// It is too large for the follower to list.
#[test]
fn a_meeting_ends_although_a_large_subtree_is_cut_off_on_one_side() {
    assert_survives_a_cut(Role::Subkey, 2000, &[3]);
}

/// Both are honest, and the dialer has nothing to send but a revocation. So the acknowledgement of that is all that
/// it waits for before it agrees. The listener once sent it without the revocation that had meanwhile come to travel.
#[test]
fn a_dialer_that_has_only_sent_facts_hears_of_a_revoked_key_that_is_enrolled_late() {
    let net = Network::new();
    let (admin, lost) = (&net.teams[0][0], net.enroll(&net.teams[0][0], Role::Device));
    let [dialer, witness] = [20, 21].map(|team| device(&net, &net.teams[team][4], &[]));
    give(&dialer, &[net.revoke(admin, &net.teams[0][5])]);
    give(&witness, &[net.revoke(admin, &lost)]);

    let mut sessions = [dialer.meet(Side::Dialer).unwrap(), witness.meet(Side::Listener).unwrap()];
    let mut late = Some(lost.enrollment());
    // The listener has the announced revocation before it adds anything up.
    let opening = sessions[0].transmit().unwrap();
    sessions[1].receive(&opening);
    // Then a byte at a time, so that the facts are acknowledged before anything that follows them has arrived.
    let mut in_flight: [VecDeque<u8>; 2] = Default::default();
    for from in [0, 1].into_iter().cycle().take(20_000) {
        in_flight[from].extend(sessions[from].transmit().unwrap_or_default());
        if let Some(enrollment) = late.take_if(|_| sessions[0].report().facts_sent > 0) {
            give(&witness, &[enrollment]);
        }
        if let Some(byte) = in_flight[from].pop_front() {
            sessions[1 - from].receive(&[byte]);
        }
    }
    assert!(late.is_none(), "the dialer sent no facts, so this no longer tries its case");
    let outcomes = sessions.map(|session| session.finish().outcome);

    give(&dialer, &[lost.enrollment()]);
    assert!(!says_yes(&dialer, &lost));
    assert!(is_revoked(&dialer, &lost) && says_yes(&dialer, admin));
    assert_eq!(outcomes, [Outcome::Complete; 2]);
}
