//! A revocation becomes an orphan while it crosses.

use itertools::iproduct;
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
