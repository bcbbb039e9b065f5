//! Meetings as a large fleet has them once a live flood has spread.
//!
//! Groups of four devices meet in turns. Before each round, all four are handed whatever any of them holds, and then the
//! round's differences. So every build meets in the same states, whatever crossed before. Nothing honest depends on the
//! flood, so `--flood none` plays the same meetings without it.

mod junk;
mod meeting;
mod plan;
mod rounds;
mod sample;

use anyhow::Result;
use itertools::Itertools;

use super::{Figures, Stage};
use crate::bench::ground::Ground;
use junk::{Flood, Junk};
use plan::Group;

/// The team whose admin or tablet is stolen.
const FLOODED_TEAM: usize = 2;

#[derive(clap::Args)]
pub struct Options {
    /// For `late`: what the live thief has signed
    #[arg(long, default_value = "revocations")]
    flood: Flood,
    /// For `late`: the junk that all devices hold at first. Each round adds about 2,500 facts
    #[arg(long, default_value_t = 2000)]
    depth: usize,
    /// For `late`: the revocations that differ are among so many of the newest, and more often new than old
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..))]
    oldest: u16,
    /// For `late`: the time between the link-ups of a round. With 0 and few cores, the machine is overloaded
    #[arg(long, default_value_t = 70)]
    stagger_ms: u64,
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground, options: &Options) -> Result<Figures> {
    let rounds = stage.meetings_of_a_pair().div_ceil(2);
    let admin = ground.world.teams[FLOODED_TEAM].devices[0];
    let groups: Vec<Group> =
        (0..stage.pairs).map(|_| Group::plan(ground, admin, rounds, options.oldest)).try_collect()?;
    let depths = (0..rounds).map(|round| if round == 0 { options.depth } else { 0 });
    let junk = depths.map(|depth| Junk::sign(ground, options.flood, depth)).collect_vec();
    let stranger = ground.catalog.keys.named("stranger");
    let samples = rounds::play(stage, ground, &groups, &junk, stranger, options.stagger_ms)?;
    sample::write(&samples, &stage.bench.out.join("late.jsonl"))?;
    Ok(sample::figures(&samples))
}
