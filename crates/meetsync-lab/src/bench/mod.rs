//! Benchmarks. Each signs new facts, checks every answer that it times, and ends with a table.
//!
//! A wrong answer is an error. A missed target is not: it is a row that says so.

mod budget;
mod build;
mod catch_up;
mod costs;
mod embedded;
mod ground;
mod meetings;
mod phone;
mod refusals;
mod revoked;
#[cfg(feature = "rivals")]
mod rivals;
mod table;
mod thief;
mod trust;
mod usage;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use clap::Subcommand;

use crate::processes::{Program, Sandbox};
use crate::world::{Cache, Style, WorldSpec};
use ground::Ground;

#[derive(Subcommand, strum::IntoStaticStr)]
#[strum(serialize_all = "kebab-case")]
pub enum Benchmark {
    /// Memory, CPU, start-up, disk and stalls of real processes, at several sizes of store
    Budget(budget::Args),
    /// A large backlog on a fast link, against bare signature checking on the same cores
    CatchUp(catch_up::Args),
    /// What a device costs to keep: its disk, a month's writes to it, and a question
    Costs(costs::Args),
    /// One figure of meetings on the standard link, between any two builds: a revocation's round trips, or a cost
    Meetings(meetings::Args),
    /// Revoking, taking one more fact and answering a question, in large stores and under floods
    Trust(trust::Args),
    /// Everyday work beside 10,000 revoked keys, and revoking a key that has 100,000 enrollments
    Revoked(revoked::Args),
    /// The share of honest questions that are refused, by reason, on phones that are killed and rebooted
    Refusals(refusals::Args),
    /// How long the worst stolen admin keeps an honest revocation or a question waiting
    Thief(thief::Args),
    /// Meetings against the `negentropy` crate on the same stores and link, with a plot
    #[cfg(feature = "rivals")]
    Alternatives(rivals::alternatives::Args),
}

/// What every benchmark works with.
pub struct Bench {
    /// Gets the tables, the plots and the nodes' logs.
    out: PathBuf,
    /// Decides the facts that are signed on top of a world.
    seed: u64,
    cache: Cache,
    site: Arc<Sandbox>,
    devices: AtomicUsize,
}

impl Bench {
    pub fn new(out: PathBuf, seed: u64, program: Program, cache: Cache) -> Result<Self> {
        let site = Sandbox::new(program, &cache, out.join("logs"))?;
        Ok(Self { out, seed, cache, site, devices: 0.into() })
    }

    /// Runs `benchmark`, and returns its tables as Markdown. They are also left in a file named after it.
    pub fn run(&self, benchmark: &Benchmark) -> Result<String> {
        let load_before = usage::load()?;
        let tables = match benchmark {
            Benchmark::Budget(args) => budget::run(self, args)?,
            Benchmark::CatchUp(args) => catch_up::run(self, args)?,
            Benchmark::Costs(args) => costs::run(self, args)?,
            Benchmark::Meetings(args) => meetings::run(self, args)?,
            Benchmark::Trust(args) => trust::run(self, args)?,
            Benchmark::Revoked(args) => revoked::run(self, args)?,
            Benchmark::Refusals(args) => refusals::run(self.seed, args)?,
            Benchmark::Thief(args) => thief::run(self, args)?,
            #[cfg(feature = "rivals")]
            Benchmark::Alternatives(args) => rivals::alternatives::run(self, args)?,
        };
        let name: &str = benchmark.into();
        let mut text = format!(
            "# meetsync-lab bench {name}\n\nSeed {}. {} cores; the machine's load went from {load_before:.0} to {:.0}.\n",
            self.seed,
            usage::cores()?.len(),
            usage::load()?
        );
        text.extend(tables.iter().map(|table| format!("\n{table}")));
        std::fs::write(self.out.join(name).with_extension("md"), &text)?;
        Ok(text)
    }

    /// For one more device.
    fn new_name(&self) -> String {
        format!("device-{}", self.devices.fetch_add(1, Ordering::Relaxed))
    }

    /// Harbor Relief's world with this many facts. One too small for its 2,500 teams gets fewer.
    fn ground(&self, facts: u32) -> Result<Ground> {
        self.ground_in(Style::Tidy, facts)
    }

    fn ground_in(&self, style: Style, facts: u32) -> Result<Ground> {
        let teams = (facts / 40).clamp(2, 2500);
        Ground::new(style, WorldSpec { regions: teams.min(25), teams, team_size: 16, facts }, self)
    }
}

/// Not a number if there are no samples.
fn median(samples: impl IntoIterator<Item = f64>) -> f64 {
    crate::report::median(samples).unwrap_or(f64::NAN)
}

fn largest(samples: impl IntoIterator<Item = f64>) -> f64 {
    samples.into_iter().fold(f64::NAN, f64::max)
}
