//! A wiped depot has its revocations from its second copy, and none of their enrollments.

use meetsync::Outcome;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::Network;
use meetsync_testkit::network::give;

use super::partial_devices::{caught_up, reconcile};

/// Two phones keep the same team, and one of them has met a depot that holds another region's revoked subkeys.
fn assert_two_phones_finish_a_short_meeting(has_enrollments: bool) {
    let net = Network::new();
    let tablets = net.teams.iter().skip(1).step_by(3).flat_map(|team| &team[1..]);
    let (enrollments, revocations): (Vec<Fact>, Vec<Fact>) = (tablets.cycle().take(2000))
        .map(|tablet| (tablet, net.enroll(tablet, Role::Subkey)))
        .map(|(tablet, subkey)| (subkey.enrollment(), net.revoke(tablet, &subkey)))
        .unzip();
    let depot = net.device(&net.teams[20][4], &[]);
    let [phone, teammate] = [3, 4].map(|member| caught_up(&net, &net.teams[0][member], &["r0/t0"], &depot));
    if has_enrollments {
        give(&depot, &enrollments);
    }
    give(&depot, &revocations);
    reconcile([&phone, &depot]);
    let [report, _] = net.meet(&phone, &teammate, 3.0).reports;
    assert!(report.outcome == Outcome::Partial && report.fault.is_none(), "it was cut: {report:?}");
}

#[test]
fn control_two_phones_finish_a_short_meeting_after_one_has_met_a_whole_depot() {
    assert_two_phones_finish_a_short_meeting(true);
}

#[test]
#[should_panic(expected = "it was cut")] // Known issue: bug 4200.
fn they_also_do_after_one_has_met_a_depot_that_lacks_the_enrollments() {
    assert_two_phones_finish_a_short_meeting(false);
}
