//! Honest facts beside several floods, in a network whose regions the search has to tell apart first.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use crate::junk::{revocations, rosters};

const JUNK: usize = 3000;
/// The thieves are in the first teams, so each of their regions has honest teams too.
const THIEVES: usize = 10;

/// Neighbouring teams lie in different regions.
fn network(regions: usize, teams: usize) -> Network {
    let mut net = Network::new();
    net.coordinators = (0..regions).map(|region| net.admin(&net.root, &format!("r{region}"))).collect();
    let team = |number: usize| {
        let admin =
            net.admin(&net.coordinators[number % regions], &format!("r{}/t{number}", number % regions));
        let devices = Vec::from_iter((0..5).map(|_| net.enroll(&admin, Role::Device)));
        [vec![admin], devices].concat()
    };
    net.teams = (0..teams).map(team).collect();
    net
}

/// Gives each device half of so many honest facts, and returns the meeting in which they are to cross.
fn swap_honest(net: &Network, [dialer, listener]: [&Device; 2], count: usize) -> Meeting {
    let mut lacked = [listener, dialer].map(|giver| {
        let facts = net.filler_in(THIEVES..net.teams.len(), count / 2);
        give(giver, &facts);
        facts
    });
    net.meet_until(dialer, listener, 4.0, || {
        for (facts, taker) in lacked.iter_mut().zip([dialer, listener]) {
            while facts.pop_if(|fact| count_held(taker, std::slice::from_ref(fact)) == 1).is_some() {}
        }
        lacked.iter().all(Vec::is_empty)
    })
}

/// They must cross within twice the airtime of a meeting without floods, plus four round trips.
fn assert_honest_facts_cross(count: usize, thieves: usize, flood: impl Fn(&Network, &[Member]) -> Vec<Fact>) {
    both_ways(|order| {
        let net = network(12, 96);
        let (holder, other) = net.pair(&net.filler(2000));
        let bytes = swap_honest(&net, order([&holder, &other]), count).assert_both(Outcome::Complete).bytes;
        let airtime = (Speed::STANDARD.byte * bytes as u32).div_duration_f64(Speed::STANDARD.round_trip);
        net.teams[..thieves].iter().for_each(|team| give(&holder, &flood(&net, team)));
        swap_honest(&net, order([&holder, &other]), count).assert_reached_within(2.0 * airtime + 4.0);
    });
}

/// Together they are a large backlog, but too few of them are rosters and subkeys for heads to be due.
#[test]
fn honest_facts_do_not_wait_for_heads_that_wait_for_three_floods() {
    assert_honest_facts_cross(300, 3, |net, team| revocations(net, &team[3], JUNK));
}

/// No region stands out, since most have a flood.
#[test]
fn those_in_a_flooded_region_do_not_wait_for_the_floods_of_other_regions() {
    assert_honest_facts_cross(300, THIEVES, |net, team| rosters(net, &team[0], JUNK));
}

#[test]
fn nor_do_many_of_them_beside_floods_in_two_tiers() {
    assert_honest_facts_cross(1300, THIEVES, |net, team| revocations(net, &team[3], JUNK));
}

#[test]
#[should_panic(expected = "reached at Some")] // Known issue: bug 11910.
fn nor_do_a_few_beside_ten_floods_of_revoked_devices() {
    assert_honest_facts_cross(300, THIEVES, |net, team| revocations(net, &team[0], JUNK));
}

/// One team's surge is taken for a flood. It must get on all the same, and the whole must take no longer for that.
#[test]
fn a_surge_moves_beside_a_backlog_and_the_link_does_not_idle() {
    both_ways(|order| {
        let net = network(12, 96);
        let (ahead, behind) = net.pair(&net.filler(2000));
        let (surge, backlog) = (net.filler_in(0..1, JUNK), net.filler_in(1..96, 2 * JUNK));
        give(&ahead, &[&surge[..], &backlog].concat());
        let [dialer, listener] = order([&ahead, &behind]);
        net.meet(dialer, listener, 5.0);
        assert!(count_held(&behind, &surge) > 0 && count_held(&behind, &backlog) < backlog.len());
        let rest = net.meet(dialer, listener, 60.0);
        let airtime = (Speed::STANDARD.byte * rest.bytes as u32).div_duration_f64(Speed::STANDARD.round_trip);
        assert!(rest.assert_both(Outcome::Complete).round_trips < airtime * 1.1, "{}", rest.round_trips);
    });
}

/// Each region has a third of the difference, and none of them is a flood.
#[test]
fn history_waits_for_the_heads_in_an_even_backlog_of_few_regions() {
    let weak =
        Speed { byte: 4 * Speed::STANDARD.byte, round_trip: Duration::from_millis(120), ..Speed::STANDARD };
    let net = network(3, 240);
    let (dialer, listener) = net.pair(&net.filler(4000));
    [&dialer, &listener].into_iter().for_each(|device| give(device, &net.filler(4500)));
    Meeting::over_radio([&dialer, &listener], weak, Duration::from_secs(4), &net.clock, || false);
    let is_refused = |team: &&Vec<Member>| listener.is_allowed(&team[3].key(), &team[0].scope).is_err();
    assert_eq!(net.teams.iter().filter(is_refused).count(), 0);
}
