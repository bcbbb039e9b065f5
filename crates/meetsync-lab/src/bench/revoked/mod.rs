//! Whether anything grows with the number of revoked keys, or with the number of one key's enrollments.
//!
//! Real processes do the work, and the easy and the hard case take turns. CPU time is held against the targets,
//! because the wait for the disk is the same for both and would hide a difference.

mod many_enrollments;
mod many_keys;

use std::time::Instant;

use anyhow::Result;

use super::phone::Pair;
use super::table::{Table, Target};
use super::usage::Cost;
use super::{Bench, median};
use crate::history::ms;

/// What the harder case may cost, in times the easier.
const GROWTH: f64 = 2.0;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the store
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// How many devices and admins are revoked, each with facts below it
    #[arg(long, default_value_t = 10_000)]
    keys: u32,
    /// How often the one key is enrolled
    #[arg(long, default_value_t = 100_000)]
    enrollments: u32,
    /// Samples for each median. The key with many enrollments gets a fifth as many, each on a fresh store
    #[arg(long, default_value_t = 15)]
    repeats: u32,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    Ok(vec![many_keys::measure(bench, args)?, many_enrollments::measure(bench, args)?])
}

/// By the clock, and in the CPU time of both processes.
fn cost(pair: &mut Pair, work: impl FnOnce(&mut Pair) -> Result<()>) -> Result<Cost> {
    let (before, start) = (pair.cpu_ms()?, Instant::now());
    work(pair)?;
    Ok(Cost { wall_ms: ms(start.elapsed()), cpu_ms: pair.cpu_ms()? - before })
}

fn table(title: String) -> Table {
    Table::new(title, ["", "easy: clock", "hard: clock", "easy: CPU", "hard: CPU", "CPU ×"])
}

/// One row for each name, from the samples of the easy case and of the hard one.
fn rows<const N: usize>(table: &mut Table, names: [String; N], samples: [&[[Cost; N]]; 2]) {
    for (row, name) in names.iter().enumerate() {
        let medians =
            |figure: fn(Cost) -> f64| samples.map(|all| median(all.iter().map(|one| figure(one[row]))));
        let (wall, cpu) = (medians(|cost| cost.wall_ms), medians(|cost| cost.cpu_ms));
        let ratio = cpu[1] / cpu[0];
        table.row(name, &[wall[0], wall[1], cpu[0], cpu[1], ratio], Target::at_most(GROWTH, &[ratio]));
    }
}
