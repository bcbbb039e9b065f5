//! A short, blind run of every fuzz target, and the inputs with which longer ones found bugs.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use fastrand::Rng;
use meetsync_sim::fuzzing::{TARGETS, run};
use meetsync_sim::link::wire;
use meetsync_sim::machine::pick;
use rayon::prelude::*;

const MUTANTS: usize = 300;

#[test]
fn every_target_survives_its_seeds_and_some_mutants() {
    TARGETS.par_iter().for_each(|target| {
        let (seeds, mut rng) = ((target.seeds)(), Rng::with_seed(0));
        seeds.iter().for_each(|seed| (target.run)(seed));
        for _ in 0..MUTANTS {
            let mut input = pick(&mut rng, &seeds).clone();
            let at = rng.usize(..input.len());
            input[at] = rng.u8(..);
            (target.run)(&input);
        }
    });
}

#[test]
fn old_findings_stay_fixed() {
    let entries = |folder: &Path| fs::read_dir(folder).unwrap().map(Result::unwrap);
    for target in entries(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verification/fuzz/found")) {
        for input in entries(&target.path()) {
            run(target.file_name().to_str().unwrap(), &fs::read(input.path()).unwrap());
        }
    }
}

/// A blind change seldom turns one message into another that parses.
#[test]
fn the_seeds_have_the_messages_that_only_many_revocations_call_for() {
    let seeds = TARGETS.iter().find(|target| target.name == "message").unwrap().seeds;
    let messages: Vec<_> = seeds().iter().filter_map(|seed| wire::decode(seed)).collect();
    let names: BTreeSet<&str> = messages.iter().map(AsRef::as_ref).collect();
    assert!(names.is_superset(&["AskAgain", "Latest", "Probe", "Revoked"].into()), "{names:?}");
}
