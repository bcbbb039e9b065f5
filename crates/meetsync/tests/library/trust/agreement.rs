//! "Agreement is enough", on two real devices. After every message of their meeting, each yes and each roster
//! that either gives must also hold on the union of what both held.

use itertools::{Itertools, iproduct};
use meetsync::Error;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::meet_through;
use meetsync_testkit::{key, roots, scope};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use rand::RngExt;
use rayon::prelude::*;

use super::judge::{TEAMS, Verdicts, model_of, verdicts};
use super::script::key_names;
use super::worlds::{Step, World, steps};
use crate::support::{Phone, rng};

/// More than fits one sketch, so that a meeting agrees on some subtrees long before others.
const FLOOD: usize = 500;

/// Revocations that both sides learnt last, so that the eager push brings none of those that differ.
fn old_news() -> Vec<Fact> {
    let [root, ..] = roots();
    let fallen = (0..70).map(|n| root.enroll(&format!("fallen{n}"), Role::Device, "s"));
    fallen.flat_map(|member| [member.enrollment(), root.revoke(&member)]).collect()
}

fn answered<T>(answer: Result<T, Error>) -> Option<T> {
    match answer {
        Err(Error::Stale(_)) => None,
        answer => Some(answer.unwrap()),
    }
}

/// Says whether this was a hard moment: the phone said yes to something, while its own facts would have made it
/// wrong about something else.
fn check(phone: &Phone, (trusted, teams): &Verdicts) -> bool {
    let (trust, keys) = (phone.trust().unwrap(), key_names().map(|name| key(&name)).collect_vec());
    let (mut said_yes, mut is_misled) = (false, false);
    for key in &keys {
        let yes = answered(phone.is_trusted(key)) == Some(true);
        assert!(!yes || trusted.contains(key), "it trusts {key:?}");
        said_yes |= yes;
        is_misled |= trust.looks_trusted(key).unwrap() && !trusted.contains(key);
    }
    for (name, team) in TEAMS.iter().zip(teams) {
        let plain = |roster: meetsync::InForce| (roster.version, roster.members);
        if let Some(roster) = answered(phone.roster(&scope(name))) {
            assert_eq!(roster.map(plain), team.in_force, "the roster of {name:?}");
        }
        is_misled |= trust.apparent_roster(&scope(name)).unwrap().map(plain) != team.in_force;
    }
    for ((name, team), key) in iproduct!(TEAMS.iter().zip(teams), &keys) {
        let yes = answered(phone.is_allowed(key, &scope(name))) == Some(true);
        assert!(!yes || team.allowed.contains(key), "it allows {key:?} in {name:?}");
    }
    said_yes && is_misled
}

/// Says whether the meeting had a hard moment.
fn meet_and_check(phones: &[Phone; 2], union: &Verdicts) -> bool {
    let mut was_hard = false;
    let mut check_both = || phones.iter().for_each(|phone| was_hard |= check(phone, union));
    meet_through(&phones[0], &phones[1], |to, bytes| {
        to.receive(bytes);
        check_both();
    });
    check_both();
    was_hard
}

#[test]
fn agreement_is_enough() {
    let (old_news, mut runner) = (old_news(), TestRunner::deterministic());
    let strategy = (steps(80), any::<Index>(), select(&[Role::Admin, Role::Device][..]));
    let count = ProptestConfig::default().cases / 2;
    let cases = (0..count).map(|_| strategy.new_tree(&mut runner).unwrap().current()).collect_vec();
    let is_hard = |(seed, (steps, flooder, role)): &(usize, (Vec<Step>, Index, Role))| {
        let (mut world, mut rng) = (World::of(steps), rng(*seed as u64));
        // A missing enrollment takes much with it, so mostly it is the others that differ.
        let mut is_held =
            |fact: &&Fact| rng.random_bool(if fact.as_enrollment().is_some() { 0.95 } else { 0.7 });
        let mut sides = [(); 2].map(|()| world.facts().iter().filter(&mut is_held).cloned().collect_vec());
        sides[seed % 2].extend(world.flood(*flooder, *role, FLOOD, seed % 4 < 2));
        let sides = sides.map(|facts| {
            let valid = model_of(&facts).valid;
            facts.into_iter().filter(|fact| valid.contains_key(&fact.id())).collect_vec()
        });
        let phones =
            [0, 1].map(|side| Phone::caught_up(&roots()[side]).holding(&sides[side]).holding(&old_news));
        phones.iter().for_each(Phone::tidy);
        meet_and_check(&phones, &verdicts(&model_of(&sides.concat())))
    };
    let hard = cases.into_par_iter().enumerate().filter(is_hard).count();
    assert!(hard >= 10, "only {hard} meetings had a hard moment");
}
