//! The rosters just below a conflict cross devices that keep other scopes, and no answer changes but by those rosters.

use meetsync::fact::Fact;
use meetsync::{Device, Outcome, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::{caught_up, reconcile};
use crate::witnesses::answers::why;

/// A team in the region `r1` with two admins. A depot, a keeper of the team and a phone of `r0` have its first roster.
struct Scene {
    net: Network,
    deputy: Member,
    depot: Device,
    keeper: Device,
    phone: Device,
}

impl Scene {
    fn new(is_keeper_whole: bool) -> Self {
        let net = Network::new();
        let (team, deputy) = (&net.teams[1], net.admin(&net.teams[1][0], "r1/t1"));
        let depot = net.device(&net.root, &[deputy.enrollment(), net.roster(&team[0], 1, team)]);
        let keeper = if is_keeper_whole {
            net.device(&team[1], &[])
        } else {
            caught_up(&net, &team[1], &["r1"], &depot)
        };
        meet(&keeper, &depot);
        let phone = caught_up(&net, &net.teams[0][1], &["r0"], &depot);
        Self { net, deputy, depot, keeper, phone }
    }

    /// It lists only the team's first three.
    fn removal(&self, version: u64) -> Fact {
        self.net.roster(&self.net.teams[1][0], version, &self.net.teams[1][..3])
    }

    /// The deputy's, which lists all.
    fn rival(&self, version: u64) -> Fact {
        self.net.roster(&self.deputy, version, &self.net.teams[1])
    }

    fn conflict(&self, version: u64) -> Vec<Fact> {
        vec![self.removal(version), self.rival(version)]
    }

    fn tell_phone(&self, facts: &[Fact]) {
        give(&self.depot, facts);
        reconcile([&self.phone, &self.depot]);
    }

    /// The version from which the keeper answers. All but the first remove a member.
    #[track_caller]
    fn version(&self) -> u64 {
        let team = &self.net.teams[1];
        let version = self.keeper.roster(&team[0].scope).unwrap().unwrap().version;
        assert!(self.keeper.is_allowed(&team[2].key(), &team[0].scope).unwrap());
        assert_eq!(self.keeper.is_allowed(&team[4].key(), &team[0].scope).unwrap(), version == 1);
        version
    }
}

type Order = fn([&Device; 2]) -> [&Device; 2];

/// With a whole keeper and a partial one, and with either side as the dialer.
fn in_each_scene(test: impl Fn(&Scene, Order)) {
    [true, false].into_iter().for_each(|is_whole| both_ways(|order| test(&Scene::new(is_whole), order)));
}

/// So many made-up teams of `thief`, each with a roster below a conflict.
fn flood(thief: &Member, teams: usize, members: &[Member]) -> Vec<Fact> {
    let members = Vec::from_iter(members);
    let of_team = |team| {
        [(1, 3), (2, 1), (2, 2)].map(|(version, size)| {
            thief.roster(&format!("{}/x{team}", thief.scope), version, &members[..size])
        })
    };
    (0..teams).flat_map(of_team).collect()
}

#[test]
fn all_versions_may_come_at_once_and_the_phone_still_refuses() {
    in_each_scene(|scene, order| {
        let Scene { net, depot, keeper, phone, .. } = scene;
        let history = Vec::from_iter((2..9).map(|version| scene.removal(version)));
        give(depot, &[history.clone(), scene.conflict(9)].concat());
        reconcile(order([phone, depot]));
        reconcile(order([keeper, phone]));

        assert_eq!((scene.version(), count_held(phone, &history)), (8, 1));
        assert_eq!(why(phone.is_allowed(&net.teams[1][2].key(), &net.teams[1][0].scope)), Staleness::NotKept);
    });
}

#[test]
fn they_cross_where_both_sides_have_the_same_heads() {
    in_each_scene(|scene, order| {
        let Scene { keeper, phone, .. } = scene;
        let conflict = scene.conflict(3);
        give(keeper, &conflict);
        reconcile(order([keeper, phone]));
        scene.tell_phone(&[conflict, vec![scene.removal(2)]].concat());
        reconcile(order([keeper, phone]));
        assert_eq!(scene.version(), 2);
    });
}

#[test]
fn they_cross_where_the_conflict_forms_in_the_meeting() {
    in_each_scene(|scene, order| {
        scene.tell_phone(&[scene.removal(2)]);
        scene.tell_phone(&[scene.removal(3)]);
        give(&scene.keeper, &[scene.rival(3)]);
        reconcile(order([&scene.keeper, &scene.phone]));
        assert_eq!(scene.version(), 2);
    });
}

#[test]
fn a_rival_that_crosses_uncovers_the_next_version_in_the_same_meeting() {
    in_each_scene(|scene, order| {
        let top = scene.conflict(4);
        for news in [vec![scene.removal(2)], vec![scene.removal(3)], top.clone()] {
            scene.tell_phone(&news);
        }
        give(&scene.keeper, &[top, vec![scene.rival(3)]].concat());
        reconcile(order([&scene.keeper, &scene.phone]));
        assert_eq!(scene.version(), 2);
    });
}

#[test]
fn the_version_in_force_crosses_however_many_conflicts_lie_above_it() {
    in_each_scene(|scene, order| {
        let conflicts = (3..30).flat_map(|version| scene.conflict(version));
        scene.tell_phone(&Vec::from_iter(conflicts.chain([scene.removal(2)])));
        reconcile(order([&scene.keeper, &scene.phone]));
        assert_eq!(scene.version(), 2);
    });
}

#[test]
fn they_cross_two_phones_and_outlast_a_compaction_until_the_conflict_is_settled() {
    in_each_scene(|scene, order| {
        let Scene { net, depot, keeper, phone, .. } = scene;
        let driver = caught_up(net, &net.teams[2][1], &["r2"], depot);
        let below = [scene.removal(2), scene.removal(3)];
        scene.tell_phone(&below[..1]);
        scene.tell_phone(&[&below[1..], &scene.conflict(4)].concat());
        let held_after_compaction = |device: &Device| {
            device.compact(&mut |_, _| ()).unwrap();
            [&below[..1], &below[1..]].map(|roster| count_held(device, roster))
        };
        assert_eq!(held_after_compaction(phone), [0, 1]);
        reconcile(order([&driver, phone]));
        assert_eq!(held_after_compaction(&driver), [0, 1]);
        reconcile(order([keeper, &driver]));
        assert_eq!(scene.version(), 3);

        scene.tell_phone(&[scene.removal(5)]);
        assert_eq!(held_after_compaction(phone), [0, 0]);
    });
}

#[test]
fn they_cross_where_a_revocation_in_the_meeting_uncovers_the_conflict() {
    in_each_scene(|scene, order| {
        let Scene { net, keeper, phone, .. } = scene;
        let thief = net.admin(&net.teams[1][0], "r1/t1");
        let above = [scene.conflict(3), vec![thief.enrollment(), net.roster(&thief, 4, &[])]].concat();
        scene.tell_phone(&[scene.removal(2)]);
        scene.tell_phone(&above);
        reconcile(order([keeper, phone]));
        give(keeper, &[net.revoke(&net.teams[1][0], &thief)]);
        reconcile(order([keeper, phone]));
        assert_eq!(scene.version(), 2);
    });
}

#[test]
fn version_1_stays_in_force_and_answers_below_two_versions_7() {
    for is_through_phone in [false, true] {
        in_each_scene(|scene, order| {
            let Scene { net, depot, keeper, phone, deputy } = scene;
            scene.tell_phone(&[1, 2].map(|size| net.roster(deputy, 7, &net.teams[1][..size])));
            let [dialer, listener] = order([keeper, if is_through_phone { phone } else { depot }]);
            meet(dialer, listener);
            assert!(keeper.ledger().trust().unwrap().is_in_conflict(&deputy.scope, 7).unwrap());
            assert_eq!(scene.version(), 1);

            net.clock.advance(settings().stale_after);
            meet(keeper, depot);
            assert_eq!(scene.version(), 1);
        });
    }
}

#[test]
fn a_standing_conflict_costs_an_idle_meeting_one_name_and_no_round_trip() {
    both_ways(|order| {
        let scene = Scene::new(true);
        let idle = || {
            let [dialer, listener] = order([&scene.phone, &scene.depot]);
            (0..2).map(|_| scene.net.meet(dialer, listener, 60.0)).last().unwrap()
        };
        let without = idle();
        scene.tell_phone(&[vec![scene.removal(2)], scene.conflict(3)].concat());
        let with = idle();
        with.assert_both(Outcome::Partial);
        // The name, the answer to it, and each side's first list.
        let costs = [&with, &without].map(|it| (it.bytes, it.round_trips));
        assert!(
            with.bytes <= without.bytes + 24 && with.round_trips < without.round_trips + 0.1,
            "{costs:?}"
        );
    });
}

#[test]
fn a_flood_of_conflicts_takes_only_its_share_of_the_places() {
    both_ways(|order| {
        let scene = Scene::new(true);
        let Scene { net, keeper, phone, .. } = &scene;
        // Her teams come first by name, and she has a whole region's share.
        let thief = net.admin(&net.root, "a");
        let flood = flood(&thief, 600, &net.teams[0]);
        let honest = [vec![thief.enrollment(), scene.removal(2)], scene.conflict(3)].concat();
        scene.tell_phone(&[honest, flood.clone()].concat());
        reconcile(order([keeper, phone]));
        assert_eq!(scene.version(), 2);

        let below = Vec::from_iter(flood.into_iter().step_by(3));
        assert!([phone, keeper].iter().all(|device| count_held(device, &below) < 256));
        let [dialer, listener] = order([keeper, phone]);
        for report in meet(dialer, listener) {
            assert!(report.facts_sent == 0 && report.bytes_sent < 4096, "{report:?}");
            assert!(report.reason.unwrap().ends_with("those are too many"));
        }
    });
}

/// The phone has met the team's admin, and the keeper gets the rival from someone else afterwards.
#[test]
fn a_removal_crosses_a_phone_that_never_sees_the_conflict_above_it() {
    in_each_scene(|scene, order| {
        scene.tell_phone(&[scene.removal(2)]);
        scene.tell_phone(&[scene.removal(3)]);
        reconcile(order([&scene.keeper, &scene.phone]));
        give(&scene.keeper, &[scene.rival(3)]);
        assert_eq!(scene.version(), 2, "the phone held the removal");
    });
}

#[test]
#[should_panic(expected = "the phone held the removal")] // Known issue: bug 11600.
fn so_does_one_below_two_conflicts_that_the_phone_never_sees() {
    let scene = Scene::new(true);
    (2..5).for_each(|version| scene.tell_phone(&[scene.removal(version)]));
    reconcile([&scene.keeper, &scene.phone]);
    give(&scene.keeper, &[scene.rival(3), scene.rival(4)]);
    assert_eq!(scene.version(), 2, "the phone held the removal");
}

#[test]
#[should_panic(expected = "the depot held the removal")] // Known issue: bug 11600.
fn so_does_one_that_was_replaced_before_the_phone_heard_of_it() {
    let scene = Scene::new(true);
    scene.tell_phone(&[scene.removal(2), scene.removal(3)]);
    reconcile([&scene.keeper, &scene.phone]);
    give(&scene.keeper, &[scene.rival(3)]);
    assert_eq!(scene.version(), 2, "the depot held the removal");
}

#[test]
fn two_rivals_just_below_a_head_cross_together() {
    in_each_scene(|scene, order| {
        let second = scene.net.roster(&scene.net.teams[1][0], 2, &scene.net.teams[1]);
        scene.tell_phone(&[scene.removal(2), second]);
        scene.tell_phone(&[scene.removal(3)]);
        reconcile(order([&scene.keeper, &scene.phone]));
        give(&scene.keeper, &[scene.rival(3)]);
        assert_eq!(scene.version(), 1);
    });
}

#[test]
fn a_skipped_version_costs_its_own_bytes_and_about_two_round_trips() {
    both_ways(|order| {
        let [next, skipping] = [2..3, 2..4].map(|versions| {
            let scene = Scene::new(true);
            versions.for_each(|version| scene.tell_phone(&[scene.removal(version)]));
            let [dialer, listener] = order([&scene.phone, &scene.keeper]);
            scene.net.meet(dialer, listener, 60.0)
        });
        let costs = [&next, &skipping].map(|it| (it.bytes, it.round_trips));
        assert!(
            skipping.bytes < next.bytes + 500 && skipping.round_trips < next.round_trips + 2.1,
            "{costs:?}"
        );
    });
}
