//! Catching up on a fast link, which should be bound by checking signatures and by nothing else.

use std::num::NonZeroUsize;
use std::thread;
use std::time::Instant;

use anyhow::Result;
use itertools::Itertools;
use meetsync::fact::{Fact, NetworkId};

use super::Bench;
use super::ground::{Ground, bare_verification};
use super::phone::Phone;
use super::table::{Table, Target, number};
use super::usage::{self, on_cores};

/// Of the bare rate.
const TARGET_PERCENT: f64 = 70.0;
/// About a second's work for one core.
const BARE_FACTS_PER_CORE: usize = 20_000;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the store
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// How far behind a device is
    #[arg(long, default_value_t = 140_000)]
    backlog: u32,
    /// The numbers of cores to try it on, besides all
    #[arg(long, value_delimiter = ',', default_value = "1,2,4")]
    cores: Vec<usize>,
    /// Let "all" be this many for a receiver, so that the rest are left to the sender
    #[arg(long, value_name = "CORES")]
    at_most: Option<NonZeroUsize>,
    /// Leave out the empty device, which takes the longest
    // Off by default, since a full run measures every case. It shortens a run (by how much was not measured): use it
    // for a profile. See journal/decisions/processor.md.
    #[arg(long)]
    no_empty: bool,
}

/// Facts a second, by the clock and by CPU time.
#[derive(Clone, Copy)]
struct Rate {
    wall: f64,
    cpu: f64,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut ground = bench.ground(args.facts)?;
    let backlog = ground.churn(args.backlog);
    let [behind, ahead] = [0, 1].map(|team| ground.world.teams[team].devices[1]);
    let mut peer = Phone::provisioned(bench, &ground, ahead)?;
    peer.give(&ground, &backlog)?;
    peer.settle()?;

    let mut table = Table::new(
        "One unshaped meeting. The receiver and the bare check run on the same cores; the sender may use all.",
        [
            "receiver",
            "cores",
            "facts",
            "facts/s",
            "bare facts/s",
            "% of bare",
            "% by CPU time",
            "peak MiB",
            "B/fact",
        ],
    );
    let (mut all, sample) = (usage::cores()?, backlog.decode()?);
    all.truncate(args.at_most.map_or(usize::MAX, usize::from));
    let trial = Trial { ground: &ground, peer: &peer, sample: &sample };
    for count in args.cores.iter().map(|&count| count.clamp(1, all.len())).chain([all.len()]).unique() {
        let cores = &all[..count];
        let phone = on_cores(cores, || Phone::provisioned(bench, &ground, behind))?;
        trial.catch_up(&format!("holds {}", number(args.facts.into())), phone, cores, &mut table)?;
    }
    if !args.no_empty {
        let phone = on_cores(&all, || Phone::empty(bench, &ground, behind))?;
        trial.catch_up("empty", phone, &all, &mut table)?;
    }
    Ok(vec![table])
}

struct Trial<'a> {
    ground: &'a Ground,
    peer: &'a Phone,
    /// Facts of the usual mix.
    sample: &'a [Fact],
}

impl Trial<'_> {
    fn catch_up(&self, name: &str, mut phone: Phone, cores: &[usize], table: &mut Table) -> Result<()> {
        eprintln!("measuring: a device on {} cores ({name})", cores.len());
        let bare = || on_cores(cores, || bare_rate(self.ground.network(), self.sample, cores.len()));
        let (before, start) = (bare()?, Instant::now());
        let facts = phone.meet(self.peer)?.facts_received as f64;
        let wall = facts / start.elapsed().as_secs_f64();
        phone.settle()?;
        let usage = phone.usage()?;
        let after = bare()?;
        phone.confirm(self.ground, &self.peer.held)?;

        // The faster of the two, so that a disturbance can only count against the device.
        let bare = Rate { wall: before.wall.max(after.wall), cpu: before.cpu.max(after.cpu) };
        let rate = Rate { wall, cpu: facts / (usage.cpu_ms / 1e3) };
        let (percent, by_cpu) = (100.0 * rate.wall / bare.wall, 100.0 * rate.cpu / bare.cpu);
        let size = usage::disk_bytes(phone.daemon.folder.path())? as f64 / phone.held.len() as f64;
        let figures =
            [cores.len() as f64, facts, rate.wall, bare.wall, percent, by_cpu, usage.peak_private_mib, size];
        table.row(name, &figures, Target::at_least(TARGET_PERCENT, percent));
        Ok(())
    }
}

/// Every thread checks the same facts: no result is kept from one batch to the next.
fn bare_rate(network: NetworkId, sample: &[Fact], threads: usize) -> Result<Rate> {
    let (facts, start) = (&sample[..sample.len().min(BARE_FACTS_PER_CORE)], Instant::now());
    let cpu_ms: f64 = thread::scope(|scope| {
        let workers = (0..threads).map(|_| scope.spawn(|| bare_verification(network, facts))).collect_vec();
        workers.into_iter().map(|worker| Ok(crate::join(worker)?.cpu_ms)).sum::<Result<f64>>()
    })?;
    let checked = (facts.len() * threads) as f64;
    Ok(Rate { wall: checked / start.elapsed().as_secs_f64(), cpu: checked / (cpu_ms / 1e3) })
}
