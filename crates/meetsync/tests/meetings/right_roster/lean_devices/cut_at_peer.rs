//! A phone waits for a whole witness wherever a peer's list of heads was cut, although its own is not.

use std::time::Duration;

use meetsync::fact::Role;
use meetsync::{Device, Staleness};
use meetsync_testkit::link::{both_ways, meet, sessions};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network, scope};

use super::behind_on_heads::{Phone, further_teams, listing};
use crate::same_facts::partial_devices::{keeping, reconcile};
use crate::witnesses::answers::why;

/// The `depot` has a deputy's removal, and her team is too large for its list. The `phones` have not met it yet.
struct Scene {
    net: Network,
    whole: Device,
    depot: Device,
    phones: [Phone; 2],
}

impl Scene {
    fn new(is_depot_partial: bool) -> Self {
        let net = Network::new();
        let (team, deputy) = (&net.teams[1], net.enroll(&net.teams[1][0], Role::Admin));
        let first =
            [net.roster(&team[0], 1, team), deputy.enrollment(), net.roster(&net.teams[2][0], 1, &[])];
        let whole = net.device(&net.root, &first);
        let phones = [1, 2].map(|place| Phone::join(&net, place, keeping(&["r0"]), &whole));
        let mut kept = if is_depot_partial { keeping(&["r1"]) } else { settings() };
        // A few removals cross by name, so this stands for one among many.
        kept.caps.named_removals = 0;
        let depot = Device::join(net.platform(), team[4].identity(), listing(256, kept)).unwrap();
        meet(&depot, &whole);
        give(&depot, &[further_teams(&team[0], 400), vec![net.roster(&deputy, 2, &team[..3])]].concat());
        Self { net, whole, depot, phones }
    }

    fn admin(&self) -> &Member {
        &self.net.teams[1][0]
    }

    fn meet(&self, [one, other]: [&Device; 2]) {
        self.net.clock.advance(Duration::from_secs(1));
        meet(one, other);
    }
}

#[test]
fn a_phone_refuses_where_only_its_peer_could_not_list_and_no_other_phone_ends_that() {
    both_ways(|order| {
        for is_depot_partial in [false, true] {
            let mut scene = Scene::new(is_depot_partial);
            scene.meet(order([&scene.phones[0].device, &scene.depot]));
            for _ in 0..2 {
                let [phone, other] = &scene.phones;
                assert!(phone.version(scene.admin()).is_none());
                scene.meet(order([&phone.device, &other.device]));
                assert_eq!(why(phone.device.roster(&scene.admin().scope)), Staleness::NotKept);
                assert_eq!(phone.version(&scene.net.teams[2][0]), Some(1));
                // The wait does not spread, and the phone is no witness there.
                assert_eq!(other.version(scene.admin()), Some(1));
                scene.phones = scene.phones.map(Phone::restart);
                scene.meet(order([&scene.phones[0].device, &scene.phones[1].device]));
                assert_eq!(scene.phones[1].version(scene.admin()), None);
                scene.meet([&scene.phones[1].device, &scene.whole]);
            }

            scene.meet([&scene.whole, &scene.depot]);
            scene.meet(order([&scene.phones[0].device, &scene.whole]));
            let [phone, other] = scene.phones.map(Phone::restart);
            reconcile([&phone.device, &other.device]);
            assert_eq!([phone, other].map(|it| it.version(&scene.net.teams[1][0])), [Some(2); 2]);
        }
    });
}

#[test]
fn each_meeting_with_the_same_depot_leaves_the_refusal_and_its_other_answers() {
    let scene = Scene::new(false);
    let phone = &scene.phones[0];
    for _ in 0..3 {
        scene.net.clock.advance(settings().stale_after);
        scene.meet([&phone.device, &scene.depot]);
        assert_eq!(why(phone.device.roster(&scene.admin().scope)), Staleness::NotKept);
        assert_eq!(phone.version(&scene.net.teams[2][0]), Some(1));
    }
}

/// It gains no more than by posing as a peer that compares no heads. The honest depot's wait is another.
#[test]
fn the_wait_for_a_peer_that_lists_nothing_reaches_no_third_device_and_ends_with_its_revocation_or_a_period() {
    for is_revoked in [true, false] {
        let scene = Scene::new(false);
        let (net, [phone, third]) = (&scene.net, &scene.phones);
        let (thief, asked) = (&net.teams[5][4], &net.teams[2][0]);
        scene.meet([&phone.device, &net.device_with(thief, &[], listing(1, settings()))]);
        scene.meet([&third.device, &phone.device]);
        assert_eq!([phone, third].map(|it| it.version(asked)), [None, Some(1)]);
        if is_revoked {
            give(&third.device, &[net.revoke(&net.teams[5][0], thief)]);
        } else {
            net.clock.advance(settings().stale_after);
        }
        scene.meet([&phone.device, &third.device]);
        assert_eq!(phone.version(asked), Some(1));
    }
}

#[test]
fn the_revocation_of_a_thief_with_many_keys_ends_her_waits_and_no_honest_peers() {
    let scene = Scene::new(false);
    let (net, [phone, other]) = (&scene.net, &scene.phones);
    scene.meet([&phone.device, &scene.depot]);
    for _ in 0..settings().caps.uncompared_peers + 4 {
        let puppet = net.enroll(&net.teams[5][0], Role::Device);
        let puppet = Device::join(net.platform(), puppet.identity(), listing(1, settings())).unwrap();
        meet(&puppet, &scene.whole);
        scene.meet([&phone.device, &puppet]);
    }
    assert_eq!(phone.version(&net.teams[2][0]), None);
    give(&other.device, &[net.depose(5)]);
    scene.meet([&phone.device, &other.device]);
    assert_eq!([scene.admin(), &net.teams[2][0]].map(|it| phone.version(it)), [None, Some(1)]);
}

/// Once the meeting has renewed any answer about another scope, the wait is on the disk.
#[test]
fn a_phone_that_is_stopped_at_any_point_of_that_meeting_keeps_its_wait() {
    both_ways(|order| {
        let mut has_waited = false;
        for flights in 0..24 {
            let scene = Scene::new(false);
            let (admin, [phone, other]) = (scene.admin().clone(), scene.phones);
            scene.net.clock.advance(settings().stale_after);
            let mut sides = sessions(order([&phone.device, &scene.depot]));
            for side in (0..flights).map(|flight| flight % 2) {
                let bytes = Vec::from_iter(std::iter::from_fn(|| sides[side].transmit()).flatten());
                sides[1 - side].receive(&bytes);
            }
            has_waited = phone.version(&scene.net.teams[2][0]).is_some();
            drop(sides);
            let phone = phone.restart();
            reconcile([&phone.device, &other.device]);
            assert!(!has_waited || phone.version(&admin).is_none(), "{flights}");
        }
        assert!(has_waited);
    });
}

#[test]
#[should_panic(expected = "the earlier roster answers")] // Known issue: bug 12400.
fn the_removal_counts_even_if_the_next_whole_witness_lacks_it() {
    let scene = Scene::new(false);
    let phone = &scene.phones[0];
    [&scene.depot, &scene.whole].iter().for_each(|peer| scene.meet([&phone.device, peer]));
    assert_ne!(phone.version(scene.admin()), Some(1), "the earlier roster answers");
}

/// Honest peers fill the list of waits because of one team, and one of them is the thief's teammate.
#[test]
fn a_thiefs_wait_joins_no_honest_peers_and_so_ends_with_her_revocation() {
    let scene = Scene::new(false);
    let (net, [phone, other]) = (&scene.net, &scene.phones);
    let flood = further_teams(scene.admin(), 400);
    for team in &net.teams[5..5 + settings().caps.uncompared_peers] {
        let peer = net.device_with(&team[1], &flood, listing(256, settings()));
        scene.meet([&phone.device, &peer]);
    }
    let (thief, asked) = (&net.teams[5][4], &net.teams[2][0]);
    assert_eq!(phone.version(asked), Some(1));
    scene.meet([&phone.device, &net.device_with(thief, &[], listing(1, settings()))]);
    assert_eq!(phone.version(asked), None);
    give(&other.device, &[net.revoke(&net.teams[5][0], thief)]);
    scene.meet([&phone.device, &other.device]);
    assert_eq!([scene.admin(), asked].map(|it| phone.version(it)), [None, Some(1)]);
}

/// The peer lists all that it has there, but is no witness for it, and its first pages have nothing new.
#[test]
fn a_phone_that_gives_up_a_peers_pages_refuses_there_too() {
    both_ways(|order| {
        let scene = Scene::new(false);
        let mut paged = keeping(&["r0"]);
        (paged.caps.heads_per_page, paged.caps.head_sketch_cells, paged.caps.named_removals) = (8, 0, 0);
        (paged.caps.last_turn_within_share, paged.caps.first_list_bytes) = (0, 0);
        let [peer, phone] = [3, 4].map(|place| Phone::join(&scene.net, place, paged.clone(), &scene.whole));
        scene.meet([&peer.device, &scene.depot]);
        let roster = |team, version| scene.admin().roster(&format!("r1/t1/{team}"), version, &[]);
        phone.device.add_facts(&Vec::from_iter((0..400).map(|team| roster(team, 2)))).unwrap();
        peer.device.add_facts(&[roster(99, 3)]).unwrap();
        let version = || phone.device.roster(&scope("r1/t1/99")).map(|it| it.unwrap().version).ok();
        assert_eq!(version(), Some(2));
        scene.meet(order([&phone.device, &peer.device]));
        assert_ne!(version(), Some(2));
        assert_eq!(phone.version(&scene.net.teams[2][0]), Some(1));
    });
}
