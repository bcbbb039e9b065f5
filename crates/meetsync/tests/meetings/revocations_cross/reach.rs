//! Whom a device says that a revocation has reached.

use meetsync::fact::{Key, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

fn reached(device: &Device, stolen: &Member) -> Option<Vec<Key>> {
    let peers = device.reached_by_revocation(&stolen.key()).unwrap()?;
    Some(peers.into_iter().map(|(peer, _)| peer).collect())
}

#[test]
fn only_a_meeting_that_began_after_the_revocation_counts() {
    both_ways(|order| {
        let net = Network::new();
        let ((here, peer), stolen) = (net.pair(&[]), net.enroll(&net.root, Role::Device));
        let [dialer, listener] = order([&here, &peer]);
        give(&here, &[stolen.enrollment()]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
        assert_eq!(reached(&here, &stolen), None);

        give(&here, &[net.revoke(&net.root, &stolen)]);
        assert_eq!(reached(&here, &stolen), Some(vec![]));
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
        assert_eq!(reached(&here, &stolen), Some(vec![peer.key()]));
    });
}

#[test]
fn a_meeting_before_the_keys_enrollment_came_does_not_count() {
    let net = Network::new();
    let ((here, peer), stolen) = (net.pair(&[]), net.enroll(&net.root, Role::Device));
    give(&here, &[net.revoke(&net.root, &stolen)]);
    net.meet(&here, &peer, 30.0).assert_both(Outcome::Complete);
    give(&here, &[stolen.enrollment()]);
    assert_eq!(reached(&here, &stolen), Some(vec![]));
}

#[test]
fn wherever_a_meeting_is_cut_it_claims_only_what_the_peer_holds() {
    both_ways(|order| {
        let net = Network::new();
        // Too many to be announced, and with a backlog behind them that no meeting here finishes.
        let stolen: Vec<_> = (0..60).map(|_| net.enroll(&net.root, Role::Device)).collect();
        let enrollments: Vec<_> = stolen.iter().map(Member::enrollment).collect();
        let revocations = stolen.iter().map(|stolen| net.revoke(&net.root, stolen));
        let news: Vec<_> = revocations.chain(net.filler(1500)).collect();
        let mut claims = Vec::new();
        for millis in [20, 60, 100, 150, 200, 250, 300, 400, 700] {
            let (here, peer) = net.pair(&enrollments);
            give(&here, &news);
            let [dialer, listener] = order([&here, &peer]);
            let meeting = net.meet(dialer, listener, f64::from(millis) / 1e3);
            assert!(meeting.reports.iter().all(|report| report.outcome != Outcome::Complete));
            let claimed: Vec<_> = stolen.iter().filter(|key| reached(&here, key) != Some(vec![])).collect();
            assert!(claimed.iter().all(|key| is_revoked(&peer, key)), "cut at {millis} ms");
            claims.push(claimed.len());
        }
        assert_eq!((claims[0], claims.last()), (0, Some(&stolen.len())), "{claims:?}");
    });
}
