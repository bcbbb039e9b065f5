//! A short meeting between two devices at which the same thieves have filled their allowances, with different facts.

use std::time::Duration;

use meetsync::{Allowances, Outcome, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{TEAMS, count_held, give, maintain};

use crate::junk::revocations;

/// The thieves are admins, who enroll and revoke devices.
fn assert_honest_facts_cross(thieves: usize) {
    let net = Network::with_seed("");
    let allowances = Allowances { team_bytes: 100_000, ..Allowances::default() };
    let [taker, giver] = [21, 20].map(|team| {
        let source = net.device_with(&net.teams[team - 2][4], &[], Settings::default());
        net.teams[..thieves].iter().for_each(|team| give(&source, &revocations(&net, &team[0], 700)));
        let device =
            net.device_with(&net.teams[team][4], &[], Settings { allowances, ..Settings::default() });
        assert_eq!(meet(&source, &device).map(|report| report.outcome), [Outcome::Partial; 2]);
        maintain(&device);
        assert_eq!(device.status().unwrap().allowances.len(), thieves);
        device
    });
    net.clock.advance(Duration::from_secs(60));
    let honest = net.filler_in(thieves..TEAMS, 300);
    give(&giver, &honest);
    let meeting = net.meet(&taker, &giver, 3.0);
    let left = honest.len() - count_held(&taker, &honest);
    assert!(left == 0 || meeting.reports[0].outcome == Outcome::Cut, "{:?}", meeting.reports);
    assert!(left == 0, "it was cut before {left} honest facts had crossed");
}

#[test]
fn control_honest_facts_cross_in_three_seconds_beside_three_full_thieves() {
    assert_honest_facts_cross(3);
}

#[test]
#[should_panic(expected = "honest facts had crossed")] // Known issue: bug 11911.
fn honest_facts_cross_in_three_seconds_beside_a_dozen_full_thieves() {
    assert_honest_facts_cross(12);
}
