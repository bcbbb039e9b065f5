//! In a crowd, a depot puts a caller off once it has handed over its revocations. A short link may end there.

use meetsync::Outcome;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::{count_held, is_revoked};

/// The daemon lets a caller step back once the session is no longer handing over, if the caller has answered since that
/// began and has brought no fact. The link here ends at that point.
#[test]
#[should_panic(expected = "the removal stays behind")] // Known issue: bug 12553.
fn a_callers_removal_has_crossed_by_the_time_that_it_steps_back() {
    let net = Network::new();
    let (admin, team) = (&net.teams[0][0], &net.teams[5]);
    let lost = Vec::from_iter((0..300).map(|_| net.enroll(admin, Role::Device)));
    let known =
        Vec::from_iter(lost.iter().map(|key| key.enrollment()).chain([net.roster(&team[0], 1, team)]));
    let revocations = Vec::from_iter(lost.iter().map(|key| net.revoke(admin, key)));
    let removal = [net.roster(&team[0], 2, &team[..5])];
    let caller = net.device(&team[4], &[&known[..], &removal].concat());
    let depot = net.device(&net.teams[21][4], &[known, revocations].concat());

    let (mut ends, mut heard_before) = (sessions([&caller, &depot]), None);
    let [calling, serving] = &mut ends;
    // The caller answers each piece at once, so no round trip holds the removal up.
    for _ in 0..1000 {
        while let Some(bytes) = calling.transmit() {
            serving.receive(&bytes);
        }
        let (piece, report) = (serving.transmit(), serving.report());
        calling.receive(&piece.unwrap_or_default());
        if serving.is_handing_over() {
            heard_before.get_or_insert(report.bytes_received);
        } else if heard_before.is_some_and(|it| it < report.bytes_received) && report.facts_received == 0 {
            break;
        }
    }
    ends.into_iter().for_each(|end| drop(end.finish()));
    assert!(heard_before.is_some() && lost.iter().all(|key| is_revoked(&caller, key)));
    let has_crossed = count_held(&depot, &removal) == 1;
    net.meet(&caller, &depot, 30.0).assert_both(Outcome::Complete);
    assert_eq!(count_held(&depot, &removal), 1);
    assert!(has_crossed, "the removal stays behind until the next meeting");
}
