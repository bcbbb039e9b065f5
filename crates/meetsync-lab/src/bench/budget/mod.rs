//! The phone's budget: what real processes cost, and whether that grows with the store.

mod flood;
mod hostile;
mod liars;
mod lies;
mod meetings;
mod month;
mod start;

use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;

use super::ground::Ground;
use super::phone::Pair;
use super::table::{Table, number};
use super::{Bench, largest};

const IDLE_MIB: f64 = 16.0;
const PEAK_MIB: f64 = 64.0;
/// The difference in an everyday meeting.
const MEETING_FACTS: u32 = 300;
/// After this long without work a device counts as idle: its pool lets spare threads go.
const WIND_DOWN: Duration = Duration::from_secs(11);

#[derive(clap::Args)]
pub struct Args {
    /// The sizes of store, smallest first
    #[arg(long, value_delimiter = ',', default_value = "100000,3000000,10000000")]
    facts: Vec<u32>,
    /// The parts to run
    #[arg(long, value_delimiter = ',', default_value = "start,meetings,flood,hostile,liars,month")]
    only: Vec<Part>,
    /// Starts and meetings for each median
    #[arg(long, default_value_t = 15)]
    repeats: u32,
    /// The size of the flood
    #[arg(long, default_value_t = 1_000_000)]
    flood: u32,
    /// How many hostile peers dial at once
    #[arg(long, default_value_t = 64)]
    peers: u32,
    /// What the liars send
    #[arg(long, value_delimiter = ',', default_values = ["rosters", "signatures", "empty-parts", "deep-spans", "wants", "agreements"])]
    lies: Vec<lies::Lie>,
    /// The length of the month, at 20,000 facts a day
    #[arg(long, default_value_t = 30)]
    days: u32,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Part {
    Start,
    Meetings,
    Flood,
    Hostile,
    /// Hostile peers that do not keep to the protocol
    Liars,
    Month,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let sizes = args.facts.iter().map(|&facts| number(facts.into()));
    let mut table = Table::new(
        "Real processes. Memory is private memory, of whichever of the two devices needs more.",
        ["facts in the store".into()].into_iter().chain(sizes),
    );
    for part in &args.only {
        eprintln!("measuring: {part:?}");
        // Each part starts from the world alone, so it must not be sent facts that name an earlier part's.
        let mut grounds = args.facts.iter().map(|&facts| bench.ground(facts)).collect::<Result<Vec<_>>>()?;
        match part {
            Part::Start => start::measure(bench, &mut grounds, args.repeats, &mut table)?,
            Part::Meetings => meetings::measure(bench, &mut grounds, args.repeats, &mut table)?,
            Part::Flood => flood::measure(bench, &mut grounds, args.flood, &mut table)?,
            Part::Hostile => hostile::measure(bench, &mut grounds, args.peers, &mut table)?,
            Part::Liars => liars::measure(bench, args, &mut table)?,
            Part::Month => month::measure(bench, &mut grounds, args.days, &mut table)?,
        }
    }
    Ok(vec![table])
}

fn pairs(bench: &Bench, grounds: &[Ground]) -> Result<Vec<Pair>> {
    grounds.iter().map(|ground| Pair::new(bench, ground)).collect()
}

/// Samples every size in turn, so that whatever else the machine does hits them all alike.
fn in_turns<T>(
    grounds: &mut [Ground],
    pairs: &mut [Pair],
    repeats: u32,
    mut sample: impl FnMut(&mut Ground, &mut Pair) -> Result<T>,
) -> Result<Vec<Vec<T>>> {
    let mut samples: Vec<Vec<T>> = grounds.iter().map(|_| Vec::new()).collect();
    for _ in 0..repeats {
        for ((ground, pair), samples) in grounds.iter_mut().zip(&mut *pairs).zip(&mut samples) {
            samples.push(sample(ground, pair)?);
        }
    }
    Ok(samples)
}

/// The most memory that the processes have ever needed, and what they keep once they have come to rest.
fn memory_rows(pairs: &mut [Pair], during: &str, table: &mut Table) -> Result<()> {
    pairs.iter_mut().try_for_each(Pair::settle)?;
    thread::sleep(WIND_DOWN);
    let usages = pairs.iter().map(Pair::usage).collect::<Result<Vec<_>>>()?;
    let peak: Vec<f64> =
        usages.iter().map(|pair| largest(pair.map(|usage| usage.peak_private_mib))).collect();
    let idle: Vec<f64> = usages.iter().map(|pair| largest(pair.map(|usage| usage.private_mib))).collect();
    table.capped_row(format!("{during}: peak memory, MiB"), &peak, PEAK_MIB);
    table.capped_row(format!("{during}: idle memory afterwards, MiB"), &idle, IDLE_MIB);
    Ok(())
}
