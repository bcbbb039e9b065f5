//! Links of 1,200 baud, on which the opening alone takes longer than a stranger is otherwise given.

use std::time::Duration;

use meetsync::{Device, Identity, Outcome};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, settings};

/// With a start bit and a stop bit.
const BYTE: Duration = Duration::from_nanos(10 * 1_000_000_000 / 1200);

#[test]
fn a_revocation_crosses_first_and_then_a_backlog_in_both_directions() {
    both_ways(|order| {
        let net = Network::new();
        let stolen = &net.teams[3][5];
        let news = [net.filler(300), vec![net.revoke(&net.teams[3][0], stolen)]].concat();
        let carrier = net.device(&net.teams[20][4], &news);
        let peer = net.device(&net.teams[21][4], &net.filler(200));
        let is_revoked = || peer.trust().unwrap().is_revoked(&stolen.key()).unwrap();
        let meeting = net.meet_at(BYTE, order([&carrier, &peer]), 3600.0, is_revoked);
        meeting.assert_both(Outcome::Complete);
        assert!(meeting.reached.is_some_and(|round_trips| round_trips * 0.05 < 20.0));
    });
}

#[test]
fn a_newcomer_has_time_to_show_its_chain() {
    both_ways(|order| {
        let net = Network::new();
        let newcomer = net.device(&net.enroll(&net.teams[20][0], meetsync::fact::Role::Device), &[]);
        let peer = net.device(&net.teams[21][4], &[]);
        net.meet_at(BYTE, order([&newcomer, &peer]), 3600.0, || false).assert_both(Outcome::Complete);
    });
}

#[test]
fn a_device_that_must_ask_for_the_members_secret_has_its_meeting_too() {
    both_ways(|order| {
        let net = Network::new();
        let identity = Identity { members_secret: None, ..net.teams[20][4].identity() };
        let knocker = Device::open(net.platform(), identity, settings()).unwrap();
        give(&knocker, &net.enrollments());
        let peer = net.device(&net.teams[21][4], &net.filler(100));
        net.meet_at(BYTE, order([&knocker, &peer]), 3600.0, || false).assert_both(Outcome::Complete);
    });
}
