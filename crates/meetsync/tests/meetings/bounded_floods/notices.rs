//! What the notices of keys that the peer has never heard of cost on the link.

use meetsync::Outcome;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{TEAMS, count_held, give};

const KEYS: usize = 100;
/// An enrollment with its revocation takes 250 bytes, and a notice with a whole revocation 310. The search takes the rest.
const BYTES_PER_KEY: u64 = 750;

/// The bytes of a meeting in which each side brings everyday facts, and so many keys that were enrolled and revoked.
fn bytes_beside(keys: usize, order: fn([&meetsync::Device; 2]) -> [&meetsync::Device; 2]) -> u64 {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let revoked = |_| {
        let key = net.enroll(admin, Role::Device);
        [key.enrollment(), admin.notice(&net.revoke(admin, &key))]
    };
    let history: Vec<Fact> = (0..300).flat_map(revoked).chain(net.filler(1000)).collect();
    let (one, other) = net.pair(&history);
    let news = [&one, &other].map(|device| {
        let news: Vec<Fact> = (0..keys).flat_map(revoked).chain(net.filler_in(1..TEAMS, 150)).collect();
        give(device, &news);
        news
    });
    let [dialer, listener] = order([&one, &other]);
    let meeting = net.meet(dialer, listener, 30.0);
    meeting.assert_both(Outcome::Complete);
    assert_eq!([count_held(&other, &news[0]), count_held(&one, &news[1])], news.map(|news| news.len()));
    meeting.bytes
}

#[test]
fn a_notice_that_overtakes_its_keys_enrollment_is_not_sent_again_with_its_chain() {
    both_ways(|order| {
        let for_each = (bytes_beside(KEYS, order) - bytes_beside(0, order)) / (2 * KEYS as u64);
        assert!(for_each < BYTES_PER_KEY, "{for_each} bytes for each key");
    });
}
