//! What verdicts cost, and whether that grows with the store, with a flood, or with what hangs on a key.
//!
//! The work is on one thread, so its CPU time is held against the targets: that leaves out the wait for the
//! disk's sync, which is the same for all and would hide any difference.

mod first_question;
mod growth;
mod revoking;

use anyhow::Result;
use clap::ValueEnum;

use super::Bench;
use super::table::Table;

/// What the harder case may cost, in times the easier.
const GROWTH: f64 = 2.0;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the small store
    #[arg(long, default_value_t = 100_000)]
    small: u32,
    /// The size of the large store
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// The size of each flood
    #[arg(long, default_value_t = 1_000_000)]
    flood: u32,
    /// The kinds of flood
    #[arg(long, num_args = 0.., value_delimiter = ',', default_values_t = growth::Flood::value_variants().to_vec())]
    floods: Vec<growth::Flood>,
    /// The bytes of facts that a stolen admin signs before the first question
    #[arg(long, default_value_t = 64 << 20)]
    allowance: u64,
    /// The shapes in which it signs them
    #[arg(long, num_args = 0.., value_delimiter = ',', default_values_t = first_question::Shape::value_variants().to_vec())]
    shapes: Vec<first_question::Shape>,
    /// Facts and questions for each median. Revocations get a tenth as many, each on a fresh store
    #[arg(long, default_value_t = 210)]
    repeats: u32,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let (mut small, mut large) = (bench.ground(args.small)?, bench.ground(args.facts)?);
    let revoking = revoking::measure(bench, &mut large, args.repeats.div_ceil(10))?;
    let growth = growth::measure(bench, &mut small, &mut large, args)?;
    Ok(vec![revoking, growth, first_question::measure(bench, &mut large, args)?])
}
