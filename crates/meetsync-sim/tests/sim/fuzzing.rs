//! A short, blind run of every fuzz target, and the inputs with which longer ones found bugs.

use std::fs;
use std::path::Path;

use fastrand::Rng;
use meetsync_sim::fuzzing::TARGETS;
use meetsync_sim::machine::pick;
use rayon::prelude::*;

const MUTANTS: usize = 300;

#[test]
fn every_target_survives_its_seeds_and_some_mutants() {
    TARGETS.par_iter().for_each(|target| {
        let (seeds, mut dice) = ((target.seeds)(), Rng::with_seed(0));
        seeds.iter().for_each(|seed| (target.run)(seed));
        for _ in 0..MUTANTS {
            let mut input = pick(&mut dice, &seeds).clone();
            let at = dice.usize(..input.len());
            input[at] = dice.u8(..);
            (target.run)(&input);
        }
    });
}

#[test]
fn old_findings_stay_fixed() {
    for target in &TARGETS {
        let found = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/found").join(target.name);
        for input in fs::read_dir(found).into_iter().flatten() {
            (target.run)(&fs::read(input.unwrap().path()).unwrap());
        }
    }
}
