//! What a live flood costs in round trips, and a backlog in bytes.

use meetsync::Session;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::Network;
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::{count_held, give, is_revoked};

/// Until eight teams' revocations are in force, if each side has since got its own `others`.
fn round_trips_beside(others: impl Fn(&Network) -> Vec<Fact>) -> f64 {
    let net = Network::new();
    let (carrier, peer) = net.pair(&[]);
    let teams = &net.teams[1..=8];
    give(&carrier, &Vec::from_iter(teams.iter().map(|team| net.revoke(&team[0], &team[1]))));
    [&carrier, &peer].into_iter().for_each(|device| give(device, &others(&net)));
    let has_all = || teams.iter().all(|team| is_revoked(&peer, &team[1]));
    net.meet_until(&carrier, &peer, 10.0, has_all).reached.unwrap()
}

#[test]
fn control_revocations_take_two_round_trips_at_most_beside_honest_facts() {
    assert!(round_trips_beside(|net| net.filler(200)) <= 2.0);
}

#[test]
fn so_do_they_beside_a_live_flood() {
    let round_trips = round_trips_beside(|net| {
        let thief = &net.teams[0][0];
        let puppets = (0..100).map(|_| net.enroll(thief, Role::Device));
        puppets.flat_map(|it| [it.enrollment(), net.revoke(thief, &it)]).collect()
    });
    assert!(round_trips <= 2.0, "the flood has slowed them to {round_trips}");
}

/// What a device receives of so many peers with the same backlog, which it meets at once.
fn bytes_of_a_backlog(peers: usize) -> usize {
    let net = Network::new();
    let (backlog, behind) = (net.filler(3000), net.device(&net.teams[20][4], &[]));
    let peers = Vec::from_iter(net.teams[..peers].iter().map(|team| net.device(&team[4], &backlog)));
    let (mut meetings, mut received) =
        (Vec::from_iter(peers.iter().map(|peer| sessions([&behind, peer]))), 0);
    let mut fly = |[own, peers]: &mut [Session; 2]| {
        let said = own.transmit().inspect(|bytes| peers.receive(bytes));
        let heard = peers.transmit().inspect(|bytes| own.receive(bytes));
        received += heard.as_ref().map_or(0, Vec::len);
        said.or(heard)
    };
    while meetings.iter_mut().filter_map(&mut fly).count() > 0 {}
    assert_eq!(count_held(&behind, &backlog), backlog.len());
    received
}

#[test]
#[should_panic(expected = "it came from each")] // Known issue: bug 3275.
fn a_backlog_crosses_about_once_however_many_peers_have_it() {
    let [of_one, of_four] = [1, 4].map(bytes_of_a_backlog);
    assert!(of_four < 2 * of_one, "it came from each: {of_four} bytes against {of_one}");
}
