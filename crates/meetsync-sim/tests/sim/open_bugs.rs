//! The breaches that the contract's judge blames on an open bug. Once no seed shows one, its blame must go too.

use meetsync_sim::contract::OpenBug;
use meetsync_sim::fleet::Damage;
use meetsync_sim::run_with;
use rayon::prelude::*;

fn assert_no_seed_shows(bug: OpenBug) {
    let shows = |seed: &u64| run_with(*seed, Damage::AtHome, false).counts.contains_key(bug.name());
    assert_eq!((0..500).into_par_iter().find_any(shows), None, "{}", bug.name());
}

#[test]
#[should_panic(expected = "broken by bug 2602")] // Known issue: bug 2602.
fn witnesses_of_one_branch_need_no_operator() {
    assert_no_seed_shows(OpenBug::NoIndependentWitness);
}

#[test]
#[should_panic(expected = "broken by bug 2603")] // Known issue: bug 2603.
fn a_device_that_has_kept_a_copy_needs_no_operator() {
    assert_no_seed_shows(OpenBug::NoWitnessLeft);
}

#[test]
#[should_panic(expected = "broken by bug 1341")] // Known issue: bug 1341.
fn a_disk_that_was_full_needs_no_operator() {
    assert_no_seed_shows(OpenBug::DeclinedForGood);
}
