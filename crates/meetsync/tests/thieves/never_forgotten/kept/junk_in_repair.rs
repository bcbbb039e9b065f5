//! A thief that calls during a repair tries to crowd out a carrier's revocation.

use itertools::Itertools;
use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{Announcement, Message};
use meetsync::platform::Disk;
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, maintain};

use crate::bulk::{device, dock, later_news, says_yes};
use crate::by_hand::{Call, channel_of, final_revocations};
use crate::tablet::{ANY_ROOM, Tablet};

fn damaged(scene: &Tablet) -> Device {
    drop(scene.damaged("index-"));
    scene.start()
}

/// Valid revocations of keys that nobody knows.
fn junk(scene: &Tablet, count: usize) -> Vec<Fact> {
    let (net, thief) = (&scene.net, &scene.net.teams[0][0]);
    (0..count).map(|_| net.revoke(thief, &net.enroll(thief, Role::Device))).collect()
}

fn thief_calls(scene: &Tablet, tablet: &Device, shows_chain: bool, revocations: &[Fact]) {
    let thief = &scene.net.teams[0][0];
    let chain = shows_chain.then(|| Message::Chain(file::encode(thief.identity().chain).into()));
    Call::new(thief, Side::Listener, tablet)
        .say(chain.into_iter().chain(revocations.iter().map(final_revocations)));
}

/// It sends that revocation first, and does not announce it.
fn carrier_calls(scene: &Tablet, tablet: &Device, revocation: &Fact) {
    let carrier = &scene.net.teams[20][4];
    let chain = Message::Chain(file::encode(carrier.identity().chain).into());
    Call::new(carrier, Side::Listener, tablet).say([chain, final_revocations(revocation)]);
}

fn says_yes_after_the_repair(scene: &Tablet, tablet: &Device) -> bool {
    maintain(tablet);
    for witness in [&scene.net.teams[22][4], &scene.net.teams[8][3], &scene.net.teams[21][0]] {
        dock(&device(&scene.net, witness, &[]), tablet);
    }
    assert!(says_yes(tablet, &scene.net.teams[5][3]));
    says_yes(tablet, scene.stolen())
}

fn says_yes_after_a_thief_that(scene: &Tablet, repeats_it_first: bool) -> bool {
    let (tablet, [revocation]) = (damaged(scene), scene.revocation());
    let first = repeats_it_first.then(|| revocation.clone());
    let said = junk(scene, 3).into_iter().chain(first).chain(junk(scene, 100)).collect_vec();
    thief_calls(scene, &tablet, true, &said);
    carrier_calls(scene, &tablet, &revocation);
    meet(&device(&scene.net, &scene.net.teams[7][4], &later_news(&scene.net)), &tablet);
    says_yes_after_the_repair(scene, &tablet)
}

#[test]
fn control_a_thiefs_junk_does_not_cost_a_carriers_revocation() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_a_thief_that(&scene, false));
    }
}

#[test]
fn nor_if_the_thief_was_first_to_bring_that() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_a_thief_that(&scene, true));
    }
}

fn says_yes_after_junk_without_and_with_a_chain(scene: &Tablet, restarts: bool) -> bool {
    let (mut tablet, [revocation]) = (damaged(scene), scene.revocation());
    carrier_calls(scene, &tablet, &revocation);
    if restarts {
        drop(tablet);
        tablet = scene.start();
    }
    for shows_chain in [false, true] {
        thief_calls(scene, &tablet, shows_chain, &junk(scene, 100));
    }
    says_yes_after_the_repair(scene, &tablet)
}

#[test]
fn control_nor_if_the_thief_also_calls_as_a_stranger() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_junk_without_and_with_a_chain(&scene, false));
    }
}

#[test]
fn nor_after_a_restart_in_between() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_junk_without_and_with_a_chain(&scene, true));
    }
}

/// The thief calls in each of so many runs of one repair, and a carrier in the last.
fn says_yes_after_a_thiefs_calls_in(scene: &Tablet, runs: usize) -> bool {
    let (mut tablet, [revocation]) = (damaged(scene), scene.revocation());
    for _ in 0..runs {
        drop(tablet);
        tablet = scene.start();
        thief_calls(scene, &tablet, true, &junk(scene, 100));
    }
    carrier_calls(scene, &tablet, &revocation);
    for shows_chain in [false, true] {
        thief_calls(scene, &tablet, shows_chain, &junk(scene, 100));
    }
    meet(&device(&scene.net, &scene.net.teams[7][4], &later_news(&scene.net)), &tablet);
    says_yes_after_the_repair(scene, &tablet)
}

#[test]
fn control_nor_if_the_thief_calls_before_and_after_it() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_a_thiefs_calls_in(&scene, 1));
    }
}

#[test]
fn nor_does_each_restart_give_the_thief_a_new_share() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(!says_yes_after_a_thiefs_calls_in(&scene, 30));
    }
}

/// Each call brings valid revocations of keys that nobody knows, which a damaged store cannot tell.
#[test]
fn a_thiefs_calls_during_a_repair_crowd_out_no_carrier() {
    both_ways(|order| {
        for scene in Tablet::with_each(ANY_ROOM) {
            let (net, thief) = (&scene.net, &scene.net.teams[0][0]);
            drop(scene.damaged("index-"));
            let tablet = scene.start();
            let puppets = (0..100).map(|_| net.enroll(thief, Role::Device)).collect_vec();
            let junk =
                puppets.iter().flat_map(|key| [key.enrollment(), net.revoke(thief, key)]).collect_vec();
            meet(&device(net, thief, &junk), &tablet);
            let news = net.teams[1..11].iter().map(|team| net.revoke(&team[0], &team[4])).collect_vec();
            let carrier = device(net, &net.teams[20][4], &news);
            let [dialer, listener] = order([&tablet, &carrier]);
            assert!(meet(dialer, listener).iter().all(|report| report.outcome == Outcome::Cut));
            maintain(&tablet);
            for witness in [&net.teams[22][4], &net.teams[8][3], &net.teams[21][0]] {
                dock(&device(net, witness, &[]), &tablet);
            }
            assert!(
                net.teams[1..11]
                    .iter()
                    .all(|team| !says_yes(&tablet, &team[4]) && says_yes(&tablet, &team[3]))
            );
        }
    });
}

/// 256 calls, each with an announcement that nobody can unpack.
fn announce_junk(scene: &Tablet, tablet: &Device) {
    for junk in 0..=u8::MAX {
        let announcement =
            Announcement { latest: vec![junk].into(), count: 0, cells: Default::default(), tally: None };
        let mut channel = channel_of(&scene.net.teams[0][4], Side::Listener);
        let mut session = tablet.meet(Side::Dialer).unwrap();
        channel.read(&session.transmit().unwrap(), &mut Vec::new()).unwrap();
        session.receive(&channel.write([Message::Announcement(announcement)].into_iter()).unwrap());
    }
}

#[test]
fn junk_during_a_repair_does_not_push_out_a_revocation_that_was_passed_over() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (net, (recruit, news)) = (&scene.net, scene.revoked_recruit());
        let tablet = scene.set_up(&net.filler(300));
        scene.store.fill_up();
        meet(&device(net, &net.teams[20][4], &news), &tablet);
        drop(tablet);
        let index = scene.store.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
        index.for_each(|name| scene.store.remove(&name).unwrap());
        scene.store.make_room();
        let tablet = scene.start();
        tablet.status().unwrap_err();
        announce_junk(&scene, &tablet);
        maintain(&tablet);
        scene.assert_no_yes_after_meetings(&tablet, &news[..1], &[recruit]);
    }
}

#[test]
fn a_carriers_announcement_is_taken_during_a_repair_after_a_thiefs_junk() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let tablet = scene.damaged("index-");
        announce_junk(&scene, &tablet);
        meet(&scene.carrier(), &tablet);
        maintain(&tablet);
        scene.assert_no_yes_after_meetings(&tablet, &[], &[scene.stolen().clone()]);
    }
}

/// A thief hands a damaged store so many revocations of its own subkeys, and never again.
fn after_a_thiefs_call_with(scene: &Tablet, count: usize) -> Device {
    let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
    let history = [&enrollments[..count], &net.filler(300)].concat();
    drop(scene.set_up(&history));
    let indexes = scene.store.list().unwrap().into_iter().filter(|name| name.starts_with("index-"));
    indexes.for_each(|name| scene.store.remove(&name).unwrap());
    let tablet = scene.start();
    assert!(tablet.status().is_err());
    Call::new(&net.teams[0][4], Side::Listener, &tablet).say(junk[..count].iter().map(final_revocations));
    maintain(&tablet);
    scene.meet_witnesses(&tablet, &enrollments[..count]);
    tablet
}

fn lets_a_newcomer_catch_up(scene: &Tablet, tablet: &Device) -> bool {
    let newcomer = scene.net.new_device(&scene.net.teams[21][3]);
    dock(&newcomer, tablet);
    newcomer.status().unwrap().caught_up
}

#[test]
fn control_a_thiefs_call_during_a_repair_keeps_nobody_from_catching_up() {
    for scene in Tablet::with_each(ANY_ROOM) {
        assert!(lets_a_newcomer_catch_up(&scene, &after_a_thiefs_call_with(&scene, 3)));
    }
}

#[test]
fn nor_does_one_that_leaves_only_names() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let tablet = after_a_thiefs_call_with(&scene, 10);
        assert!(lets_a_newcomer_catch_up(&scene, &tablet), "nobody can catch up from it");
    }
}

#[test]
fn revoking_that_thief_is_a_cure() {
    for scene in Tablet::with_each(ANY_ROOM) {
        let (tablet, team) = (after_a_thiefs_call_with(&scene, 10), &scene.net.teams[0]);
        give(&tablet, &[scene.net.revoke(&team[0], &team[4])]);
        maintain(&tablet);
        assert!(lets_a_newcomer_catch_up(&scene, &tablet));
    }
}
