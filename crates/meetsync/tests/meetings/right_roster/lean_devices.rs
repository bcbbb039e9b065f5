//! A device that keeps only some scopes holds the heads of all others, and answers from them as a whole one would, or refuses.

mod behind_on_heads;
mod cut_at_peer;
mod fallen_signers;
mod many_heads;

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{MemoryDisk, work};
use meetsync::{Caps, Device, Intake, Outcome, Platform, Provenance, Refusal, Settings, Staleness};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::{Meeting, both_ways, meet};
use meetsync_testkit::network::{bytes_held, count_held, give, maintain, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{FaultyDisk, Member, Network, scope};

use crate::same_facts::partial_devices::{caught_up, keeping, reconcile};
use crate::witnesses::answers::why;

const WEAK: Speed =
    Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };

/// A team in the region `r1`, a depot with its first roster, and two phones that keep other regions.
struct Scene {
    net: Network,
    depot: Device,
    phone: Device,
    driver: Device,
}

impl Scene {
    fn new() -> Self {
        let net = Network::new();
        let depot = net.device(&net.root, &[net.roster(&net.teams[1][0], 1, &net.teams[1])]);
        let [phone, driver] =
            [(0, "r0"), (2, "r2")].map(|(team, kept)| caught_up(&net, &net.teams[team][1], &[kept], &depot));
        Self { net, depot, phone, driver }
    }

    fn team(&self) -> &[Member] {
        &self.net.teams[1]
    }

    /// It lists only the team's first three.
    fn removal(&self, version: u64) -> Fact {
        self.net.roster(&self.team()[0], version, &self.team()[..3])
    }

    #[track_caller]
    fn version(&self, device: &Device) -> Option<u64> {
        device.roster(&self.team()[0].scope).ok().map(|roster| roster.expect("it has one").version)
    }

    fn end_agreements(&self) {
        self.net.clock.advance(settings().stale_after);
    }

    /// The first version of so many further teams.
    fn more_teams(&self, count: usize, version: u64) -> Vec<Fact> {
        let members = Vec::from_iter(self.team());
        (0..count)
            .map(|number| self.net.coordinators[1].roster(&format!("r1/x{number}"), version, &members))
            .collect()
    }
}

fn is_witness_for_heads(device: &Device) -> bool {
    device.ledger().store().has_all_heads()
}

#[test]
fn a_removal_crosses_devices_that_keep_other_scopes_and_no_history_does() {
    both_ways(|order| {
        let scene = Scene::new();
        let Scene { depot, phone, driver, .. } = &scene;
        let (team, history) = (scene.team(), Vec::from_iter((2..50).map(|version| scene.removal(version))));
        assert!(phone.is_allowed(&team[3].key(), &team[0].scope).unwrap());
        give(depot, &history);
        reconcile(order([driver, depot]));
        scene.end_agreements();
        reconcile(order([phone, driver]));

        assert_eq!((scene.version(phone), count_held(phone, &history)), (Some(49), 1));
        assert!(phone.is_allowed(&team[2].key(), &team[0].scope).unwrap());
        // It may be a subkey of a member.
        assert_eq!(why(phone.is_allowed(&team[3].key(), &team[0].scope)), Staleness::NotKept);
        assert_eq!(phone.roster(&scope("r1/none")).unwrap(), None);

        let whole = scene.net.device(&team[1], &[]);
        reconcile(order([&whole, phone]));
        // A whole device takes the head, and waits for a witness that keeps that team.
        assert_eq!((count_held(&whole, &history), scene.version(&whole)), (1, None));
    });
}

#[test]
fn no_cut_gives_an_answer_from_an_old_head() {
    both_ways(|order| {
        let scene = Scene::new();
        give(&scene.depot, &[scene.more_teams(300, 1), vec![scene.removal(2)]].concat());
        let mut versions = Vec::new();
        for hundredths in 1..100 {
            scene.end_agreements();
            let [dialer, listener] = order([&scene.phone, &scene.depot]);
            scene.net.meet(dialer, listener, f64::from(hundredths) / 100.0);
            versions.push(scene.version(&scene.phone));
        }
        assert!(
            versions.iter().all(|it| *it != Some(1)) && versions.last() == Some(&Some(2)),
            "{versions:?}"
        );
    });
}

#[test]
fn a_conflict_at_the_top_is_refused_until_it_is_settled_and_a_revocation_uncovers_the_next_head() {
    let scene = Scene::new();
    let Scene { net, depot, phone, .. } = &scene;
    let (team, deputy) = (scene.team(), net.admin(&scene.team()[0], "r1/t1"));
    give(depot, &[scene.removal(2), scene.removal(3), deputy.enrollment(), net.roster(&deputy, 3, team)]);
    reconcile([phone, depot]);
    assert_eq!(depot.inspect().unwrap().apparent_roster(&team[0].scope).unwrap().unwrap().version, 2);
    assert_eq!(why(phone.is_allowed(&team[3].key(), &team[0].scope)), Staleness::NotKept);

    give(depot, &[net.roster(&deputy, 4, team)]);
    reconcile([phone, depot]);
    assert_eq!(scene.version(phone), Some(4));
    give(phone, &[net.revoke(&team[0], &deputy)]);
    assert_eq!(scene.version(phone), Some(3));
}

/// The phone holds a removal in version 2, and a conflict in version 3 whose heads replace it.
fn phone_with_removal_below_a_conflict(scene: &Scene) {
    let Scene { net, depot, phone, .. } = scene;
    let (team, deputy) = (scene.team(), net.admin(&scene.team()[0], "r1/t1"));
    for news in
        [vec![scene.removal(2)], vec![scene.removal(3), deputy.enrollment(), net.roster(&deputy, 3, team)]]
    {
        give(depot, &news);
        reconcile([phone, depot]);
    }
}

#[test]
fn a_conflict_that_comes_as_heads_brings_the_version_below_it() {
    for is_whole in [true, false] {
        both_ways(|order| {
            let scene = Scene::new();
            let Scene { net, depot, phone, .. } = &scene;
            let team = scene.team();
            let keeper =
                if is_whole { net.device(&team[1], &[]) } else { caught_up(net, &team[1], &["r1"], depot) };
            meet(&keeper, depot);
            assert_eq!(scene.version(&keeper), Some(1));
            phone_with_removal_below_a_conflict(&scene);
            reconcile(order([&keeper, phone]));

            assert_eq!(scene.version(&keeper), Some(2));
            assert!(!keeper.is_allowed(&team[3].key(), &team[0].scope).unwrap());
            assert!(keeper.is_trusted(&team[3].key()).unwrap());
            meet(&keeper, depot);
            assert_eq!(scene.version(&keeper), Some(2));
            // The conflict is no news now.
            reconcile(order([&keeper, phone]));
            assert_eq!(scene.version(&keeper), Some(2));
        });
    }
}

#[test]
fn a_removal_below_a_conflict_counts_even_if_the_next_witness_lacks_it() {
    let scene = Scene::new();
    let Scene { net, depot, phone, .. } = &scene;
    let team = scene.team();
    let [keeper, witness] = [1, 2].map(|member| net.device(&team[member], &[]));
    [&keeper, &witness].iter().for_each(|device| _ = meet(device, depot));
    phone_with_removal_below_a_conflict(&scene);
    reconcile([&keeper, phone]);
    meet(&keeper, &witness);
    assert_ne!(scene.version(&keeper), Some(1), "the phone held the removal");
}

/// As after an upgrade, or if it has caught up from a peer of an earlier release.
#[test]
fn one_that_has_not_caught_up_on_heads_is_no_witness_for_them() {
    both_ways(|order| {
        let scene = Scene::new();
        let net = &scene.net;
        let [first, second] =
            [1, 2].map(|place| net.device_with(&net.teams[0][place], &[], keeping(&["r0"])));
        reconcile(order([&first, &second]));
        assert!(first.roster(&net.teams[0][0].scope).is_ok());
        assert_eq!(why(first.roster(&scene.team()[0].scope)), Staleness::NotAgreed { subtree: None });

        reconcile(order([&second, &scene.driver]));
        reconcile(order([&first, &second]));
        assert_eq!(scene.version(&first), Some(1));
    });
}

#[test]
fn it_stays_a_witness_across_a_restart_but_not_once_it_has_to_catch_up_again() {
    let scene = Scene::new();
    let (own, platform) = (&scene.net.teams[0][2], scene.net.platform());
    reconcile([&Device::join(platform.clone(), own.identity(), keeping(&["r0/t0"])).unwrap(), &scene.depot]);
    let open = |kept| Device::open(platform.clone(), own.identity(), keeping(&[kept])).unwrap();
    assert!(is_witness_for_heads(&open("r0/t0")));

    let without_heads =
        Device::found(scene.net.platform(), scene.net.root.identity(), keeping(&["r0"])).unwrap();
    let wider = open("r0");
    reconcile([&wider, &without_heads]);
    assert!(wider.status().unwrap().confirmed && !is_witness_for_heads(&wider));
}

#[test]
fn meetings_that_are_all_cut_make_it_a_witness_in_the_end() {
    let scene = Scene::new();
    let net = &scene.net;
    let device = net.device_with(&net.teams[0][2], &[], keeping(&["r0"]));
    for version in 1..=40 {
        // Every head changes again, so no one meeting could bring them all.
        give(&scene.depot, &scene.more_teams(900, version));
        let meeting =
            Meeting::over_radio([&device, &scene.depot], WEAK, Duration::from_secs(3), &net.clock, || false);
        assert_eq!(meeting.reports[0].outcome, Outcome::Cut);
        if is_witness_for_heads(&device) {
            return assert!(version > 1);
        }
    }
    panic!("it never became one");
}

#[test]
fn a_head_that_its_disk_has_declined_stops_its_answers_and_its_word() {
    both_ways(|order| {
        let scene = Scene::new();
        let disk = FaultyDisk::default();
        let platform = Platform { disk: Arc::new(disk.clone()), ..scene.net.platform() };
        let full = Device::join(platform, scene.net.teams[0][2].identity(), keeping(&["r0"])).unwrap();
        reconcile([&full, &scene.depot]);
        give(&scene.depot, &[scene.removal(2)]);
        scene.end_agreements();
        disk.leave_free(0);
        let [dialer, listener] = order([&full, &scene.depot]);
        meet(dialer, listener);
        disk.make_room();
        maintain(&full);

        meet(&full, &scene.driver);
        meet(&scene.phone, &full);
        assert_eq!([&full, &scene.phone].map(|it| scene.version(it)), [None, None]);
        reconcile(order([&full, &scene.depot]));
        assert_eq!(scene.version(&full), Some(2));
    });
}

#[test]
fn a_wipe_does_not_bring_back_an_older_head() {
    let scene = Scene::new();
    let (own, second_disk) = (&scene.net.teams[0][2], Arc::new(FaultyDisk::default()));
    let platform = || Platform { second_disk: Some(second_disk.clone()), ..scene.net.platform() };
    let behind = scene.net.device(&scene.net.root, &[scene.net.roster(&scene.team()[0], 1, scene.team())]);
    give(&scene.depot, &[scene.removal(2)]);
    reconcile([&Device::join(platform(), own.identity(), keeping(&["r0"])).unwrap(), &scene.depot]);

    let wiped = Device::open(platform(), own.identity(), keeping(&["r0"])).unwrap();
    reconcile([&wiped, &behind]);
    assert!(wiped.status().unwrap().caught_up);
    assert!(matches!(why(wiped.roster(&scene.team()[0].scope)), Staleness::FactAwaited { .. }));
    reconcile([&wiped, &scene.depot]);
    assert_eq!(scene.version(&wiped), Some(2));
}

#[test]
fn an_operators_removal_is_in_force_although_it_is_not_acknowledged() {
    let scene = Scene::new();
    let rosters = [2, 4, 3].map(|version| scene.removal(version));
    assert!(
        scene.phone.add_facts(&rosters).unwrap().iter().all(|it| *it == Intake::Refused(Refusal::NotKept))
    );
    assert_eq!((scene.version(&scene.phone), count_held(&scene.phone, &rosters)), (Some(4), 1));
}

#[test]
fn a_snapshot_brings_the_heads_and_a_compaction_drops_former_ones() {
    let scene = Scene::new();
    let Scene { net, depot, phone, .. } = &scene;
    let rosters = Vec::from_iter((2..12).map(|version| scene.removal(version)));
    let own = Vec::from_iter((2..12).map(|version| net.roster(&net.teams[0][0], version, &[])));
    for pair in rosters.iter().zip(&own) {
        give(depot, &[pair.0.clone(), pair.1.clone()]);
        reconcile([phone, depot]);
    }
    let held = |device: &Device| [&rosters[..9], &rosters[9..], &own].map(|facts| count_held(device, facts));
    for (source, provenance, former) in [(depot, Provenance::Outside, 0), (phone, Provenance::ThisMachine, 9)]
    {
        let (snapshot, platform) = (Arc::new(MemoryDisk::default()), net.platform());
        source.snapshot(&*snapshot).unwrap();
        meetsync::provision(&platform, snapshot, provenance, &keeping(&["r0"]), &mut |_, _| ()).unwrap();
        assert_eq!(
            held(&Device::open(platform, net.teams[0][2].identity(), settings()).unwrap()),
            [former, 1, 10]
        );
    }
    assert_eq!(phone.compact(&mut |_, _| ()).unwrap().dropped_facts, 10);
    reconcile([phone, depot]);
    assert_eq!((held(phone), scene.version(phone)), ([0, 1, 10], Some(11)));
    assert!(is_witness_for_heads(phone));
}

#[test]
fn a_few_changed_heads_among_thousands_cost_little_more_than_their_own_bytes() {
    both_ways(|order| {
        let scene = Scene::new();
        give(&scene.depot, &scene.more_teams(2500, 1));
        reconcile([&scene.phone, &scene.depot]);
        let [dialer, listener] = order([&scene.phone, &scene.depot]);
        let bytes = || scene.net.meet(dialer, listener, 3.0).assert_both(Outcome::Partial).bytes;
        let [first_idle, idle] = [bytes(), bytes()];
        [dialer, listener].into_iter().for_each(|device| device.release_memory().unwrap());
        assert!(bytes() < idle + 50);
        let changed = Vec::from_iter(scene.more_teams(2500, 2).into_iter().step_by(80));
        give(&scene.depot, &changed);
        let for_each = (bytes() - idle) as usize / changed.len();
        assert!(first_idle < idle + 500 && for_each < 250, "{first_idle}, {idle}, {for_each}");
        assert_eq!(count_held(&scene.phone, &changed), changed.len());
    });
}

/// Up to 2,048 rosters are put into the last list, and after more the signers are looked up again.
#[test]
fn a_witness_lists_whatever_rosters_have_come_since_its_last_meeting() {
    let scene = Scene::new();
    let Scene { net, depot, phone, .. } = &scene;
    for (version, count) in [(2, 0), (3, 2047), (4, 2048), (5, 3000)] {
        let others = (0..count).map(|it| net.roster(&net.teams[4][0], version * 10_000 + it, &[]));
        give(depot, &Vec::from_iter([scene.removal(version)].into_iter().chain(others)));
        reconcile([phone, depot]);
        assert_eq!(scene.version(phone), Some(version));
    }
    give(depot, &[scene.removal(7), scene.removal(6), net.roster(&scene.team()[0], 7, &[])]);
    reconcile([phone, depot]);
    assert_eq!(why(phone.roster(&scene.team()[0].scope)), Staleness::NotKept);
}

#[test]
fn one_new_roster_costs_a_meeting_few_reads_however_many_admins_there_are() {
    let scene = Scene::new();
    let Scene { net, depot, phone, .. } = &scene;
    let admins = Vec::from_iter((0..1000).map(|it| net.admin(&net.coordinators[1], &format!("r1/x{it}"))));
    give(depot, &Vec::from_iter(admins.iter().flat_map(|it| [it.enrollment(), net.roster(it, 1, &[])])));
    let reads_after = |version| {
        give(depot, &[scene.removal(version)]);
        [phone, depot].into_iter().for_each(|device| device.release_memory().unwrap());
        let before = work::so_far().reads;
        reconcile([phone, depot]);
        work::so_far().reads - before
    };
    let [.., reads] = [2, 3, 4].map(reads_after);
    assert!(reads < 1000, "{reads}");
}

#[test]
fn heads_go_ahead_of_the_names_of_two_regions_revoked_subkeys() {
    both_ways(|order| {
        let scene = Scene::new();
        let Scene { net, depot, phone, driver } = &scene;
        for (device, team) in [(phone, 0), (driver, 2)] {
            let subkeys = (0..6000).map(|_| net.enroll(&net.teams[team][2], Role::Subkey));
            give(
                device,
                &Vec::from_iter(
                    subkeys.flat_map(|it| [it.enrollment(), net.revoke(&net.teams[team][2], &it)]),
                ),
            );
        }
        let heads = scene.more_teams(200, 1);
        give(depot, &heads);
        reconcile([driver, depot]);
        Meeting::over_radio(order([phone, driver]), WEAK, Duration::from_secs(3), &net.clock, || false);
        assert_eq!(count_held(phone, &heads), heads.len());
    });
}

#[test]
fn a_removal_crosses_beside_a_thief_who_keeps_the_members_differing() {
    both_ways(|order| {
        let scene = Scene::new();
        let Scene { net, depot, phone, .. } = &scene;
        let thief = &net.teams[5][0];
        let puppets = (0..3000).map(|_| net.enroll(thief, Role::Device));
        give(depot, &Vec::from_iter(puppets.flat_map(|it| [it.enrollment(), net.revoke(thief, &it)])));
        let removal = [scene.removal(2)];
        give(depot, &removal);
        Meeting::over_radio(order([phone, depot]), WEAK, Duration::from_secs(3), &net.clock, || false);
        assert_eq!(count_held(phone, &removal), 1);
    });
}

#[test]
fn a_thief_who_invents_teams_takes_a_bounded_part_of_a_phone_and_stops_only_its_own() {
    let scene = Scene::new();
    let Scene { net, depot, phone, driver } = &scene;
    let thief = &net.teams[4][0];
    let junk = Vec::from_iter((0..400_000).map(|it| thief.roster(&format!("{}/{it}", thief.scope), 1, &[])));
    give(depot, &[&junk[..], &[scene.removal(2)]].concat());
    scene.end_agreements();
    net.meet(phone, depot, 3.0);
    assert_eq!(scene.version(phone), Some(2));
    assert!(phone.roster(&net.teams[0][0].scope).is_ok());

    reconcile([phone, depot]);
    reconcile([driver, phone]);
    for device in [phone, driver] {
        assert!(count_held(device, &junk) < 41_000 && bytes_held(device, &junk) < 8_000_000);
    }
    scene.end_agreements();
    give(driver, &[net.enroll(&net.teams[2][0], Role::Device).enrollment()]);
    reconcile([driver, phone]);
    let meeting = net.meet(phone, driver, 3.0);
    assert!(meeting.assert_both(Outcome::Partial).bytes < 5000, "{}", meeting.bytes);
    assert_eq!(scene.version(phone), Some(2));
    assert!(phone.roster(&thief.scope).is_err());
}

/// Its heads no longer travel, so those that two phones have agreed on may be old.
#[test]
fn a_subtree_with_too_many_heads_is_refused_by_phones_that_only_meet_each_other() {
    let net = Network::new();
    let few = |settings: Settings| Settings { caps: Caps { listed_heads: 256, ..settings.caps }, ..settings };
    let team = &net.teams[1];
    let depot = net.device_with(&net.root, &[net.roster(&team[0], 1, team)], few(settings()));
    let [phone, driver] = [(0, "r0"), (2, "r2")].map(|(team, kept)| {
        let device =
            Device::join(net.platform(), net.teams[team][1].identity(), few(keeping(&[kept]))).unwrap();
        reconcile([&device, &depot]);
        device
    });
    let many = (0..1000).map(|number| net.coordinators[1].roster(&format!("r1/a{number}"), 1, &[]));
    give(&depot, &Vec::from_iter(many.chain([net.coordinators[1].roster("r1/t1", 2, &[&team[0]])])));
    reconcile([&driver, &depot]);
    net.clock.advance(settings().stale_after);
    for _ in 0..3 {
        reconcile([&phone, &driver]);
        for device in [&phone, &driver] {
            assert!(device.is_allowed(&team[3].key(), &team[0].scope).is_err());
        }
    }
    assert_eq!(phone.roster(&net.teams[2][0].scope).unwrap(), None);
}

#[test]
fn a_thief_of_another_scope_fills_no_more_of_it_than_of_a_whole_device() {
    let net = Network::new();
    let mut lowered = keeping(&["r0"]);
    lowered.allowances.team_bytes = 200_000;
    let (thief, listed) = (&net.teams[1][0], Vec::from_iter(net.teams.iter().flatten()));
    let junk = Vec::from_iter((0..500).map(|it| thief.roster(&format!("{}/{it}", thief.scope), 1, &listed)));
    let honest = net.roster(&net.teams[4][0], 1, &net.teams[4]);
    let source = net.device(&net.root, &[&junk[..], &[honest]].concat());
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), lowered).unwrap();
    for _ in 0..3 {
        assert_eq!(meet(&phone, &source)[0].outcome, Outcome::Partial);
    }
    assert!((100_000..=200_000).contains(&bytes_held(&phone, &junk)));
    assert!(phone.roster(&thief.scope).is_err() && phone.roster(&net.teams[4][0].scope).unwrap().is_some());
    assert!(is_witness_for_heads(&phone));
}
