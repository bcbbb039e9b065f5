//! The CPU and memory of everyday meetings, and of the quiet after them.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::{MEETING_FACTS, in_turns, memory_rows, pairs};
use crate::bench::ground::{Ground, bare_verification};
use crate::bench::phone::Pair;
use crate::bench::table::{Table, Target};
use crate::bench::{Bench, median};
use crate::link::Shape;

/// What a meeting may cost, in times the checking of its signatures.
const OVERHEAD: f64 = 3.0;
const IDLE_WATCH: Duration = Duration::from_secs(5);

struct Sample {
    /// Of both devices together.
    cpu_ms: f64,
    /// Of checking, in one batch on each side, the facts that crossed.
    verify_ms: f64,
}

pub fn measure(bench: &Bench, grounds: &mut [Ground], repeats: u32, table: &mut Table) -> Result<()> {
    let mut pairs = pairs(bench, grounds)?;
    for (link, shape) in [("unshaped", None), ("standard link", Some(Shape::STANDARD))] {
        let samples = in_turns(grounds, &mut pairs, repeats, |ground, pair| meet(ground, pair, shape))?;
        let medians = |figure: fn(&Sample) -> f64| -> Vec<f64> {
            samples.iter().map(|samples| median(samples.iter().map(figure))).collect()
        };
        let name = format!("{MEETING_FACTS}-fact meeting, {link}");
        table.row(format!("{name}: CPU ms, both sides"), &medians(|s| s.cpu_ms), Target::None);
        table.capped_row(format!("{name}: × its signatures"), &medians(|s| s.cpu_ms / s.verify_ms), OVERHEAD);
    }
    memory_rows(&mut pairs, "meetings", table)?;

    let before = pairs.iter().map(Pair::cpu_ms).collect::<Result<Vec<_>>>()?;
    thread::sleep(IDLE_WATCH);
    let idle = pairs.iter().zip(before).map(|(pair, before)| Ok(pair.cpu_ms()? - before));
    table.capped_row(format!("idle: CPU ms in {IDLE_WATCH:?}"), &idle.collect::<Result<Vec<_>>>()?, 0.0);
    Ok(())
}

fn meet(ground: &mut Ground, pair: &mut Pair, shape: Option<Shape>) -> Result<Sample> {
    let batch = ground.churn(MEETING_FACTS);
    let hands = ground.deal(batch);
    pair.give(ground, &hands)?;
    pair.settle()?;
    let verify = |side: usize| Ok(bare_verification(ground.network(), &hands[side].decode()?)?.cpu_ms);
    let verify_ms = (0..2).map(verify).sum::<Result<f64>>()?;
    let before = pair.cpu_ms()?;
    match shape {
        Some(shape) => drop(pair.0[0].call(&pair.0[1], shape)?()?),
        None => drop(pair.meet()?),
    }
    let sample = Sample { cpu_ms: pair.cpu_ms()? - before, verify_ms };
    pair.confirm(ground)?;
    Ok(sample)
}
