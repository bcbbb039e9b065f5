//! From the start of a process to the end of its first meeting.

use std::time::Instant;

use anyhow::{Result, ensure};

use super::{MEETING_FACTS, in_turns, pairs};
use crate::bench::ground::Ground;
use crate::bench::phone::Pair;
use crate::bench::table::{Table, Target};
use crate::bench::usage::{self, Usage};
use crate::bench::{Bench, median};
use crate::history::ms;

/// What the largest store may take, in times the smallest.
const GROWTH: f64 = 2.0;

pub fn measure(bench: &Bench, grounds: &mut [Ground], repeats: u32, table: &mut Table) -> Result<()> {
    let mut pairs = pairs(bench, grounds)?;
    for is_cold in [false, true] {
        let samples = in_turns(grounds, &mut pairs, repeats, |ground, pair| start(ground, pair, is_cold))?;
        let medians = |figure: fn(&(f64, Usage)) -> f64| -> Vec<f64> {
            samples.iter().map(|samples| median(samples.iter().map(figure))).collect()
        };
        let wall = medians(|(wall_ms, _)| *wall_ms);
        let name = format!("start to end of first meeting, {}", if is_cold { "cold" } else { "warm" });
        if is_cold {
            let fetched = medians(|(_, usage)| usage.fetched_mib);
            ensure!(
                fetched.iter().all(|&mib| mib > 0.0),
                "the page cache did not let go; put --cache on a disk"
            );
            table.row(format!("{name}: ms"), &wall, Target::None);
            table.row(format!("{name}: MiB from disk"), &fetched, Target::None);
            table.row(format!("{name}: MiB asked for"), &medians(|(_, usage)| usage.read_mib), Target::None);
            let readahead = vec![usage::readahead_kib(bench.site.folder())?; wall.len()];
            table.row("the disk's readahead, KiB", &readahead, Target::None);
        } else {
            let is_met = wall.iter().all(|&ms| ms <= wall[0] * GROWTH);
            table.row(format!("{name}: ms"), &wall, Target::Is(format!("≤ {GROWTH} × the first"), is_met));
            table.row(format!("{name}: CPU ms"), &medians(|(_, usage)| usage.cpu_ms), Target::None);
        }
    }
    Ok(())
}

fn start(ground: &mut Ground, pair: &mut Pair, is_cold: bool) -> Result<(f64, Usage)> {
    let batch = ground.churn(MEETING_FACTS);
    let hands = ground.deal(batch);
    pair.give(ground, &hands)?;
    pair.settle()?;
    let phone = &pair.0[0];
    phone.daemon.kill();
    if is_cold {
        usage::unshare(phone.daemon.folder.path())?;
        usage::evict(phone.daemon.folder.path())?;
    }
    let start = Instant::now();
    phone.restart()?;
    pair.meet()?;
    let sample = (ms(start.elapsed()), phone.usage()?);
    pair.confirm(ground)?;
    Ok(sample)
}
