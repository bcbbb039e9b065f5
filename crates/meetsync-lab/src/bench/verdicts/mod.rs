//! Working verdicts out on demand, as the library does, against keeping them current in memory.

mod kept;

use anyhow::{Result, ensure};
use meetsync::fact::{Key, Scope};
use rand::RngExt;

use super::embedded::Embedded;
use super::ground::{Batch, Ground};
use super::table::{Table, Target, number};
use super::usage::{Usage, timed};
use super::{Bench, median};
use crate::ledger::{FactRef, Says};
use crate::scenario::FloodShape;
use kept::Kept;

const QUESTIONS: usize = 2000;
const NEW_FACTS: u32 = 200;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// The size of a flood of enrollments to add
    #[arg(long, default_value_t = 0)]
    flood: u32,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut ground = bench.ground(args.facts)?;
    let admin = ground.world.teams[0].devices[0];
    let mut table = Table::new(
        format!(
            "{} facts and a flood of {}. CPU time.",
            number(args.facts.into()),
            number(args.flood.into())
        ),
        ["", "on demand", "kept in memory"],
    );
    let (mut store, opening) = timed(|| Embedded::new(bench, &ground))?;
    let flood = ground.flood(admin, FloodShape::Enrollments, args.flood, None);
    store.load(&flood)?;

    let before = Usage::of(std::process::id())?;
    let (mut kept, building) = timed(|| {
        let mut kept = Kept::default();
        kept.add(store.device.charter());
        for record in store.device.trust()?.view().records() {
            kept.add(&record?.fact);
        }
        Ok(kept)
    })?;
    let memory = Usage::of(std::process::id())?.private_mib - before.private_mib;
    table.row("start-up, ms", &[opening.cpu_ms, opening.cpu_ms + building.cpu_ms], Target::None);
    table.row("memory beyond the store's, MiB", &[0.0, memory], Target::None);
    table.row("a question, µs", &compare(&mut ground, &store, &kept)?, Target::None);

    let (mut storing, mut keeping) = (Vec::new(), Vec::new());
    for _ in 0..NEW_FACTS {
        let [stored, updated] = add(&mut store, &mut kept, &ground.churn(1))?;
        storing.push(stored);
        keeping.push(updated);
    }
    table.row("one more fact, checked and stored, µs", &[median(storing), median(keeping)], Target::None);
    let device = ground.world.teams[1].devices[2];
    table.row(
        "revoking a device, µs",
        &add(&mut store, &mut kept, &ground.revocation(device))?,
        Target::None,
    );
    table.row(
        "revoking the busiest admin, µs",
        &add(&mut store, &mut kept, &ground.revocation(admin))?,
        Target::None,
    );
    compare(&mut ground, &store, &kept)?;
    Ok(vec![table])
}

/// Microseconds without keeping verdicts, and with.
fn add(store: &mut Embedded, kept: &mut Kept, batch: &Batch) -> Result<[f64; 2]> {
    let (facts, stored) = (batch.decode()?, timed(|| store.commit(batch))?.1.cpu_ms);
    let ((), updated) = timed(|| {
        facts.iter().for_each(|fact| kept.add(fact));
        Ok(())
    })?;
    Ok([stored * 1e3, (stored + updated.cpu_ms) * 1e3])
}

/// Asks both whether keys drawn from the whole world may act for their teams. Returns mean microseconds.
fn compare(ground: &mut Ground, store: &Embedded, kept: &Kept) -> Result<[f64; 2]> {
    let mut questions: Vec<(Key, Scope)> = Vec::new();
    while questions.len() < QUESTIONS {
        let fact: FactRef = ground.random.random_range(0..ground.world.end);
        if let Says::Enrollment(grant) = ground.ledger[fact].says {
            questions.push((ground.ledger.keys.public(grant.key), ground.ledger[grant.scope].parse()?));
        }
    }
    let trust = store.device.trust()?;
    let (on_demand, first) = timed(|| {
        Ok(questions.iter().map(|(key, team)| trust.is_allowed(key, team)).collect::<Result<Vec<_>, _>>()?)
    })?;
    let (in_memory, second) =
        timed(|| Ok(questions.iter().map(|(key, team)| kept.is_allowed(key, team)).collect::<Vec<_>>()))?;
    ensure!(on_demand == in_memory, "the two disagree on who is allowed");
    ensure!(on_demand.contains(&true) && on_demand.contains(&false), "the questions were too easy");
    for (key, _) in &questions {
        ensure!(
            trust.is_trusted(key)? == kept.is_trusted(key),
            "the two disagree on whether {key} is trusted"
        );
    }
    Ok([first, second].map(|cost| cost.cpu_ms * 1e3 / QUESTIONS as f64))
}
