//! After a peer that compares no heads, a partial device answers about other scopes only on a later witness that keeps them.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::meeting::wire::{Ask, Estimator, Message, WireSpan};
use meetsync::platform::Disk;
use meetsync::store::address::Tier;
use meetsync::store::sums::Counts;
use meetsync::{Device, Error, Outcome, Platform, Settings, Side, Staleness};
use meetsync_testkit::link::{both_ways, meet, sessions};
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, scope};

use crate::by_hand::Call;

/// The phone and the driver are partial, and only the depot keeps the team that they are asked about.
struct Scene {
    net: Network,
    disk: FaultyDisk,
    second_disk: Option<FaultyDisk>,
    depot: Device,
    driver: Device,
}

fn keeping(kept: &str) -> Settings {
    Settings { keep: vec![scope(kept)], ..settings() }
}

impl Scene {
    fn with_phone() -> (Self, Device) {
        Self::with_phone_on(FaultyDisk::default(), None)
    }

    fn with_phone_on(disk: FaultyDisk, second_disk: Option<FaultyDisk>) -> (Self, Device) {
        let net = Network::new();
        let depot = net.device(&net.root, &[net.roster(&net.teams[1][0], 1, &net.teams[1])]);
        let driver = Device::join(net.platform(), net.teams[2][1].identity(), keeping("r2")).unwrap();
        let scene = Self { net, disk, second_disk, depot, driver };
        let phone = Device::join(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap();
        [&phone, &scene.driver].iter().for_each(|device| _ = meet(device, &scene.depot));
        assert!(scene.answers(&phone));
        (scene, phone)
    }

    fn owner(&self) -> &Member {
        &self.net.teams[0][1]
    }

    fn platform(&self) -> Platform {
        let second_disk = self.second_disk.clone().map(|disk| Arc::new(disk) as _);
        Platform { disk: Arc::new(self.disk.clone()), second_disk, ..self.net.platform() }
    }

    fn restart(&self, phone: Device) -> Device {
        drop(phone);
        Device::open(self.platform(), self.owner().identity(), keeping("r0")).unwrap()
    }

    fn tick(&self) {
        self.net.clock.advance(Duration::from_secs(1));
    }

    /// A meeting that a whole peer leads without a word about heads.
    fn call(&self, phone: &Device) -> Call {
        Call::new(&self.net.teams[4][1], Side::Listener, phone)
    }

    fn ask(&self, call: &mut Call) {
        let (span, estimator) =
            (WireSpan::of(&Tier::RevokedMembers.span()), Estimator::of(&Counts::default(), Estimator::ROUGH));
        self.tick();
        call.say([Message::Ask(Ask { id: 0, span, estimator, most: 100, divide: false })]).listen();
        self.tick();
    }

    #[track_caller]
    fn answers(&self, phone: &Device) -> bool {
        match phone.is_allowed(&self.net.teams[1][3].key(), &self.net.teams[1][0].scope) {
            Err(Error::Stale(Staleness::NotKept)) => false,
            answer => answer.unwrap(),
        }
    }

    fn answers_after(&self, phone: &Device, witness: &Device) -> bool {
        self.tick();
        meet(phone, witness);
        self.answers(phone)
    }
}

#[test]
fn only_a_whole_witness_ends_the_wait_and_a_restart_does_not() {
    let (scene, phone) = Scene::with_phone();
    scene.ask(&mut scene.call(&phone));
    assert!(!scene.answers(&phone) && !scene.answers_after(&phone, &scene.driver));
    let phone = scene.restart(phone);
    assert!(!scene.answers_after(&phone, &scene.driver) && scene.answers_after(&phone, &scene.depot));
    assert!(scene.answers_after(&scene.restart(phone), &scene.driver));
}

/// The peers lie in two teams of one coordinator, or there is one whose second sponsor comes only afterwards.
#[test]
fn the_revocation_of_a_leaver_ends_no_wait_for_peers_that_stay_trusted() {
    for is_deputy_first in [true, false] {
        let (scene, phone) = Scene::with_phone();
        let net = &scene.net;
        let leaver =
            net.coordinators.iter().find(|it| net.teams[20][0].subtree().contains(&it.key())).unwrap();
        let mut peers =
            net.teams.iter().map(|team| &team[1]).filter(|it| it.subtree().contains(&leaver.key()));
        let peers = Vec::from_iter(peers.by_ref().take(if is_deputy_first { 2 } else { 1 }));
        let again =
            Vec::from_iter(peers.iter().map(|it| net.enroll_again(&net.root, it, Role::Device).enrollment()));
        give(&phone, if is_deputy_first { &again } else { &[] });
        peers.iter().for_each(|peer| scene.ask(&mut Call::new(peer, Side::Listener, &phone)));
        give(&scene.driver, &again);
        assert!(!scene.answers_after(&phone, &scene.driver));
        give(&phone, &[net.revoke(&net.root, leaver)]);
        assert!(!scene.answers_after(&phone, &scene.driver), "the wait has ended");
        assert!(scene.answers_after(&phone, &scene.depot));
    }
}

/// Revocations cross first, so the peers look cut off for a while.
#[test]
fn nor_does_it_if_the_handover_comes_after_it() {
    for (count, is_same_meeting) in [(1, true), (1, false), (2, true)] {
        let (scene, phone) = Scene::with_phone();
        let (net, leaver) = (&scene.net, &scene.net.admin(&scene.net.root, "depots"));
        let peers = Vec::from_iter((0..count).map(|_| net.enroll(leaver, Role::Device)));
        let chains = Vec::from_iter([leaver].into_iter().chain(&peers).map(Member::enrollment));
        [&phone, &scene.driver, &scene.depot].iter().for_each(|device| give(device, &chains));
        peers.iter().for_each(|peer| scene.ask(&mut Call::new(peer, Side::Listener, &phone)));
        give(&scene.driver, &[net.revoke(&net.root, leaver)]);
        assert!(is_same_meeting || scene.answers_after(&phone, &scene.driver));
        let again = peers.iter().map(|it| net.enroll_again(&net.root, it, Role::Device).enrollment());
        give(&scene.driver, &Vec::from_iter(again));
        assert!(!scene.answers_after(&phone, &scene.driver), "the wait has ended");
        let phone = scene.restart(phone);
        assert!(!scene.answers_after(&phone, &scene.driver) && scene.answers_after(&phone, &scene.depot));
    }
}

#[test]
fn the_revocation_of_a_thief_with_two_sponsors_ends_the_wait() {
    let (scene, phone) = Scene::with_phone();
    let (net, thief) = (&scene.net, &scene.net.teams[4][1]);
    give(&phone, &[net.enroll_again(&net.root, thief, Role::Device).enrollment()]);
    scene.ask(&mut scene.call(&phone));
    give(&phone, &[net.revoke(&net.teams[4][0], thief)]);
    assert!(scene.answers_after(&phone, &scene.driver));
}

#[test]
fn a_question_during_the_meeting_with_a_whole_witness_keeps_that_from_counting() {
    both_ways(|order| {
        for flights_before in 0..8 {
            let (scene, phone) = Scene::with_phone();
            let mut call = scene.call(&phone);
            scene.ask(&mut call);
            let mut sides = sessions(order([&phone, &scene.depot]));
            for (flight, side) in [0, 1].repeat(20).into_iter().enumerate() {
                if flight == flights_before {
                    scene.ask(&mut call);
                }
                let bytes = Vec::from_iter(std::iter::from_fn(|| sides[side].transmit()).flatten());
                sides[1 - side].receive(&bytes);
            }
            assert_eq!(sides.map(|side| side.finish().outcome), [Outcome::Partial; 2]);
            assert!(
                !scene.answers(&phone) && !scene.answers_after(&phone, &scene.driver),
                "{flights_before}"
            );
            assert!(scene.answers_after(&phone, &scene.depot));
        }
    });
}

#[test]
fn a_wait_that_could_not_be_written_at_first_outlasts_a_restart() {
    let (scene, phone) = Scene::with_phone();
    let mut call = scene.call(&phone);
    scene.disk.fail_writes_to(&["manifest"]);
    scene.ask(&mut call);
    drop(call);
    scene.disk.let_writes_succeed();
    assert!(!scene.answers(&phone));
    maintain(&phone);
    assert!(!scene.answers_after(&scene.restart(phone), &scene.driver), "the wait is lost");
}

#[test]
fn a_wait_that_could_never_be_written_outlasts_a_restart() {
    let (scene, phone) = Scene::with_phone();
    scene.disk.fail_writes_to(&["manifest"]);
    scene.ask(&mut scene.call(&phone));
    drop(phone);
    scene.disk.let_writes_succeed();
    let phone = Device::open(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap();
    assert!(!scene.answers_after(&phone, &scene.driver), "the wait is lost");
}

/// The phone loses its store, or gets back a copy from before `is_waiting`. Two other phones are enough to catch up from.
fn answers_on_other_phones_after_a_loss(is_wiped: bool, is_waiting: bool) -> bool {
    let disk = || FaultyDisk::default().with_birthmarks();
    let (scene, phone) = Scene::with_phone_on(disk(), Some(disk()));
    let join =
        |member: &Member| Device::join(scene.net.platform(), member.identity(), keeping("r0")).unwrap();
    let mates = [3, 5].map(|team| join(&scene.net.teams[team][2]));
    mates.iter().for_each(|mate| _ = meet(mate, &scene.depot));
    let copy = if is_wiped { disk().image() } else { scene.disk.image() };
    scene.ask(&mut scene.call(&phone));
    assert!(is_waiting || scene.answers_after(&phone, &scene.depot));
    drop(phone);
    scene.disk.restore(copy);
    let phone = Device::open(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap();
    scene.tick();
    mates.iter().chain(&mates).for_each(|mate| _ = meet(&phone, mate));
    let answers = scene.answers(&phone);
    assert!(scene.answers_after(&phone, &scene.depot));
    assert!(scene.answers_after(&scene.restart(phone), &mates[0]), "the wait has come back");
    answers
}

#[test]
fn a_wait_outlasts_a_wipe_and_an_old_copy_of_the_store() {
    assert_eq!(
        [true, false].map(|is_wiped| answers_on_other_phones_after_a_loss(is_wiped, true)),
        [false; 2]
    );
}

#[test]
fn a_second_folder_that_is_made_anew_or_put_back_gets_the_wait() {
    for is_put_back in [false, true] {
        let second = FaultyDisk::default();
        let (scene, phone) = Scene::with_phone_on(FaultyDisk::default(), Some(second.clone()));
        let has_wait = || second.list().unwrap().iter().any(|name| name.starts_with("gap-heads-"));
        let replacement = if is_put_back { second.image() } else { Default::default() };
        scene.ask(&mut scene.call(&phone));
        assert!(has_wait());
        drop(phone);
        second.restore(replacement);
        maintain(&Device::open(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap());
        assert!(has_wait());
    }
}

#[test]
fn neither_brings_back_a_wait_that_has_ended() {
    assert_eq!(
        [true, false].map(|is_wiped| answers_on_other_phones_after_a_loss(is_wiped, false)),
        [true; 2]
    );
}

#[test]
fn a_wait_that_the_stores_disk_takes_nothing_of_outlasts_a_restart() {
    let (scene, phone) = Scene::with_phone_on(FaultyDisk::default(), Some(FaultyDisk::default()));
    let mut call = scene.call(&phone);
    scene.disk.make_read_only();
    scene.ask(&mut call);
    drop((call, phone));
    scene.disk.stop_failing();
    let phone = Device::open(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap();
    assert!(!scene.answers_after(&phone, &scene.driver) && scene.answers_after(&phone, &scene.depot));
}

/// The manifest still has the first wait, which ends with that peer's revocation.
#[test]
fn so_does_a_second_wait_that_could_never_be_written() {
    let (scene, phone) = Scene::with_phone();
    scene.ask(&mut Call::new(&scene.net.teams[5][1], Side::Listener, &phone));
    scene.disk.fail_writes_to(&["manifest"]);
    scene.ask(&mut scene.call(&phone));
    drop(phone);
    scene.disk.let_writes_succeed();
    let phone = Device::open(scene.platform(), scene.owner().identity(), keeping("r0")).unwrap();
    give(&phone, &[scene.net.depose(5)]);
    assert!(!scene.answers_after(&phone, &scene.driver) && scene.answers_after(&phone, &scene.depot));
}
