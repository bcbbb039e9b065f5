//! Meetings while a flood of revocations goes round the fleet, so that each side has another part of it.

use std::time::Duration;

use meetsync::{Device, Outcome};
use meetsync_testkit::Network;
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{TEAMS, count_held, give, held, is_revoked};
use meetsync_testkit::radio::Speed;

use crate::junk::revocations;

const WEAK: Speed =
    Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };

fn flood(net: &Network, devices: [&Device; 2]) {
    for device in devices {
        give(device, &revocations(net, &net.teams[0][0], 1200));
    }
}

fn meet(net: &Network, devices: [&Device; 2], condition: impl FnMut() -> bool) -> Meeting {
    Meeting::over_radio(devices, WEAK, Duration::from_secs(2), &net.clock, condition)
}

#[test]
fn a_revocation_that_is_not_announced_takes_three_round_trips_beside_the_flooder_and_below_it() {
    for team in [0, 3, 4] {
        both_ways(|order| {
            let net = Network::new();
            let (carrier, taker) = net.pair(&[net.revoke(&net.teams[0][0], &net.teams[0][1])]);
            let stolen = &net.teams[team][4];
            give(&carrier, &[net.revoke(&net.teams[team][0], stolen)]);
            let later = Vec::from_iter(net.teams[5..19].iter().map(|team| net.revoke(&team[0], &team[4])));
            give(&carrier, &later);
            give(&taker, &later);
            flood(&net, [&carrier, &taker]);
            meet(&net, order([&carrier, &taker]), || is_revoked(&taker, stolen)).assert_reached_within(3.0);
        });
    }
}

#[test]
fn more_revocations_than_the_second_sketch_shows_are_still_named() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, taker) = net.pair(&[]);
        let stolen = net.teams[1..16].iter().flat_map(|team| team[2..].iter().map(|key| (&team[0], key)));
        let news = Vec::from_iter(stolen.map(|(admin, key)| net.revoke(admin, key)));
        give(&carrier, &news);
        flood(&net, [&carrier, &taker]);
        meet(&net, order([&carrier, &taker]), || count_held(&taker, &news) == news.len())
            .assert_reached_within(8.0);
    });
}

#[test]
fn the_usual_difference_crosses_within_twice_its_floor_and_the_flood_after_it() {
    both_ways(|order| {
        let net = Network::new();
        let (one, other) = net.pair(&net.filler(1000));
        flood(&net, [&one, &other]);
        let honest = [net.filler_in(1..TEAMS, 100), net.filler_in(1..TEAMS, 50)];
        give(&one, &honest[0]);
        give(&other, &honest[1]);
        let (all, team) = (honest.concat(), &net.teams[3]);
        let is_done = |device: &Device| {
            count_held(device, &all) == all.len() && device.is_allowed(&team[3].key(), &team[0].scope).is_ok()
        };
        let floor = 2.0 + (WEAK.byte * 122 * all.len() as u32).div_duration_f64(WEAK.round_trip);
        meet(&net, order([&one, &other]), || is_done(&one) && is_done(&other))
            .assert_reached_within(2.0 * floor);

        let [dialer, listener] = order([&one, &other]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        assert_eq!(held(&one), held(&other));
    });
}

/// Huge facts keep a first question open for longer than a meeting lasts.
#[test]
fn another_thief_cannot_keep_a_crowd_waiting() {
    both_ways(|order| {
        let net = Network::new();
        let (one, other) = net.pair(&net.filler(1000));
        let crowd = revocations(&net, &net.teams[0][0], 1200);
        give(&one, &crowd);
        give(&one, &crate::junk::huge_rosters(&net, &net.teams[1][0], 20));
        give(&one, &net.filler_in(1..2, 900));
        let [dialer, listener] = order([&one, &other]);
        net.meet(dialer, listener, 2.0);
        assert!(count_held(&other, &crowd) > 100, "{}", count_held(&other, &crowd));
    });
}
