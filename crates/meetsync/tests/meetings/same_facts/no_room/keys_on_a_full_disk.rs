//! A full disk that declines an enrollment still answers about the other keys, and so does its only witness.

use std::time::Duration;

use meetsync::Device;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network};

use super::stage::Node;
use crate::witnesses::answers::why;

/// One period after the disk has filled, its only meeting is with a neighbour that has the `news`.
fn after_a_period(news: impl Fn(&Network) -> Vec<Fact>, check: impl Fn(&Network, [&Device; 2])) {
    both_ways(|order| {
        let net = Network::new();
        let (full, neighbour) = (Node::new(&net, 0, &[]), net.device(&net.teams[1][4], &[]));
        full.meet(&neighbour);
        full.fill_disk();
        give(&neighbour, &news(&net));
        net.clock.advance(settings().stale_after + Duration::from_secs(1));
        let [dialer, listener] = order([&full, &neighbour]);
        meet(dialer, listener);
        check(&net, [&full, &neighbour]);
    });
}

#[track_caller]
fn assert_both_trust(devices: [&Device; 2], teams: &[Vec<Member>]) {
    for device in devices {
        assert!(teams.iter().flatten().all(|member| device.is_trusted(&member.key()).unwrap()));
    }
}

#[test]
fn a_device_that_a_teams_admin_has_enrolled_stops_no_yes() {
    let news = |net: &Network| vec![net.enroll(&net.teams[5][0], Role::Device).enrollment()];
    after_a_period(news, |net, devices| assert_both_trust(devices, &net.teams));
}

#[test]
fn nor_does_one_that_a_root_has_enrolled() {
    let news = |net: &Network| vec![net.admin(&net.root, "r9").enrollment()];
    after_a_period(news, |net, devices| assert_both_trust(devices, &net.teams));
}

#[test]
fn nor_does_one_that_is_revoked_already() {
    let news = |net: &Network| {
        let stolen = net.enroll(&net.teams[5][0], Role::Device);
        vec![stolen.enrollment(), net.revoke(&net.teams[5][0], &stolen)]
    };
    after_a_period(news, |net, devices| assert_both_trust(devices, &net.teams));
}

fn many_devices(net: &Network) -> Vec<Fact> {
    (0..240).map(|n| net.enroll(&net.teams[n % 24][0], Role::Device).enrollment()).collect()
}

#[test]
fn beside_hundreds_both_answer_for_their_own_keys_and_the_full_one_names_its_disk_for_the_others() {
    after_a_period(many_devices, |net, devices @ [full, _]| {
        assert_both_trust(devices, &[vec![net.teams[0][4].clone(), net.teams[1][4].clone()]]);
        let answers = net.teams.iter().flatten().map(|member| full.is_trusted(&member.key()));
        let reasons = Vec::from_iter(answers.filter(Result::is_err).map(why));
        assert!(!reasons.is_empty() && reasons.iter().all(|it| it.to_string().contains("disk is full")));
    });
}
