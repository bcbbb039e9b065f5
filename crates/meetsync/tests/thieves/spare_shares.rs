//! A thief that calls during a repair tries to have a carrier's revocation charged to a share that it has used up.

use itertools::Itertools;
use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::Message;
use meetsync::{Device, Side};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain};

use crate::bulk::{device, dock, later_news, says_yes};
use crate::by_hand::{Call, last_words};
use crate::spare::Tablet;
use crate::spare_overflow::{meet_witnesses, start_small};

fn damaged(scene: &Tablet) -> Device {
    drop(scene.damaged("index-"));
    start_small(scene)
}

/// Valid revocations of keys that nobody knows.
fn junk(scene: &Tablet, count: usize) -> Vec<Fact> {
    let (net, thief) = (&scene.net, &scene.net.teams[0][0]);
    (0..count).map(|_| net.revoke(thief, &net.enroll(thief, Role::Device))).collect()
}

fn thief_calls(scene: &Tablet, tablet: &Device, shows_chain: bool, revocations: &[Fact]) {
    let thief = &scene.net.teams[0][0];
    let chain = shows_chain.then(|| Message::Chain(file::encode(thief.identity().chain).into()));
    Call::new(thief, Side::Listener, tablet).say(chain.into_iter().chain(revocations.iter().map(last_words)));
}

/// It sends that revocation first, and does not announce it.
fn carrier_calls(scene: &Tablet, tablet: &Device, revocation: &Fact) {
    let carrier = &scene.net.teams[20][4];
    let chain = Message::Chain(file::encode(carrier.identity().chain).into());
    Call::new(carrier, Side::Listener, tablet).say([chain, last_words(revocation)]);
}

fn says_yes_after_the_repair(scene: &Tablet, tablet: &Device) -> bool {
    maintain(tablet);
    for witness in [&scene.net.teams[22][4], &scene.net.teams[8][3], &scene.net.teams[21][0]] {
        dock(&device(&scene.net, witness, &[]), tablet);
    }
    assert!(says_yes(tablet, &scene.net.teams[5][3]));
    says_yes(tablet, scene.stolen())
}

fn says_yes_after_a_thief_that(repeats_it_first: bool) -> bool {
    let scene = Tablet::new();
    let (tablet, [revocation]) = (damaged(&scene), scene.revocation());
    let first = repeats_it_first.then(|| revocation.clone());
    let said = junk(&scene, 3).into_iter().chain(first).chain(junk(&scene, 100)).collect_vec();
    thief_calls(&scene, &tablet, true, &said);
    carrier_calls(&scene, &tablet, &revocation);
    meet(&device(&scene.net, &scene.net.teams[7][4], &later_news(&scene.net)), &tablet);
    says_yes_after_the_repair(&scene, &tablet)
}

#[test]
fn control_a_thiefs_junk_does_not_cost_a_carriers_revocation() {
    assert!(!says_yes_after_a_thief_that(false));
}

#[test]
fn nor_if_the_thief_was_first_to_bring_that() {
    assert!(!says_yes_after_a_thief_that(true));
}

fn says_yes_after_junk_without_and_with_a_chain(restarts: bool) -> bool {
    let scene = Tablet::new();
    let (mut tablet, [revocation]) = (damaged(&scene), scene.revocation());
    carrier_calls(&scene, &tablet, &revocation);
    if restarts {
        drop(tablet);
        tablet = start_small(&scene);
    }
    for shows_chain in [false, true] {
        thief_calls(&scene, &tablet, shows_chain, &junk(&scene, 100));
    }
    says_yes_after_the_repair(&scene, &tablet)
}

#[test]
fn control_nor_if_the_thief_also_calls_as_a_stranger() {
    assert!(!says_yes_after_junk_without_and_with_a_chain(false));
}

#[test]
fn nor_after_a_restart_in_between() {
    assert!(!says_yes_after_junk_without_and_with_a_chain(true));
}

/// The thief calls in each of so many runs of one repair, and a carrier in the last.
fn says_yes_after_a_thiefs_calls_in(runs: usize) -> bool {
    let scene = Tablet::new();
    let (mut tablet, [revocation]) = (damaged(&scene), scene.revocation());
    for _ in 0..runs {
        drop(tablet);
        tablet = start_small(&scene);
        thief_calls(&scene, &tablet, true, &junk(&scene, 100));
    }
    carrier_calls(&scene, &tablet, &revocation);
    for shows_chain in [false, true] {
        thief_calls(&scene, &tablet, shows_chain, &junk(&scene, 100));
    }
    meet(&device(&scene.net, &scene.net.teams[7][4], &later_news(&scene.net)), &tablet);
    says_yes_after_the_repair(&scene, &tablet)
}

#[test]
fn control_nor_if_the_thief_calls_before_and_after_it() {
    assert!(!says_yes_after_a_thiefs_calls_in(1));
}

#[test]
fn nor_does_each_restart_give_the_thief_a_new_share() {
    assert!(!says_yes_after_a_thiefs_calls_in(30));
}

#[test]
fn nor_on_a_full_disk_where_that_would_mark_another_team() {
    let scene = Tablet::new();
    let (net, (_, enrollments, junk)) = (&scene.net, scene.junk());
    drop(scene.set_up(&enrollments));
    scene.store.fill_up();
    for junk in junk.chunks(20) {
        start_small(&scene).add_facts(junk).ok();
    }
    let honest = (1..9).map(|team| net.revoke(&net.teams[team][0], &net.teams[team][4])).collect_vec();
    let tablet = start_small(&scene);
    tablet.add_facts(&honest).ok();
    scene.store.make_room();
    maintain(&tablet);
    meet_witnesses(&scene, &tablet, &enrollments);
    assert!(
        net.teams[1..9].iter().all(|team| !says_yes(&tablet, &team[4]))
            && says_yes(&tablet, &net.teams[1][3])
    );
    give(&tablet, &honest);
    maintain(&tablet);
    let unvouched = tablet.ledger().unvouched_subtrees(tablet.trust().unwrap().view()).unwrap();
    assert!(unvouched.iter().all(|subtree| subtree.contains(&net.teams[0][4].key())), "{unvouched:?}");
}
