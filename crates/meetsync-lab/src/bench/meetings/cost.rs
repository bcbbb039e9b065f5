//! What one whole meeting on the standard link costs both sides, with the maintenance that follows it.

use std::thread;

use anyhow::Result;
use itertools::Itertools;

use super::traffic::{Revoked, Traffic};
use super::{Figures, QUIET, Stage, checks, mean};
use crate::bench::ground::{Batch, Ground};
use crate::bench::median;
use crate::bench::phone::Phone;
use crate::bench::usage::syncs;
use crate::catalog::FactSet;
use crate::link::Shape;

/// What the two sides bring. They swap their parts after each meeting.
#[derive(Clone, Copy)]
pub enum Brought {
    /// So many everyday facts.
    News([usize; 2]),
    Revocation,
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground, brought: Brought) -> Result<Figures> {
    let mut traffic = Traffic::new(ground)?;
    let who = [traffic.phone(ground)?, traffic.phone(ground)?];
    let (mut pair, mut samples) = (stage.pair(ground, who)?, Vec::new());
    for meeting in 0..stage.meetings {
        let (first, second) = (meeting % 2, 1 - meeting % 2);
        let (mut hands, mut revoked) = ([Batch::default(), Batch::default()], Vec::new());
        match brought {
            Brought::News(counts) => hands = [first, second].map(|part| traffic.news(ground, counts[part])),
            Brought::Revocation => {
                Revoked { keys: revoked, batch: hands[first] } = traffic.revoke_any(ground, 1)?
            }
        }
        pair.iter_mut().zip(&hands).try_for_each(|(phone, hand)| checks::give(phone, ground, hand))?;
        settle(&mut pair)?;
        let before = spent(&pair)?;
        let call = pair[0].call(&pair[1], Shape::STANDARD)?()?;
        let after = settle(&mut pair)?;
        let [cpu_ms, syncs, kib] = [0, 1, 2].map(|figure| after[figure] - before[figure]);
        samples.push([cpu_ms, syncs, kib, call.traffic.bytes.iter().sum::<u64>() as f64]);
        let all = &hands[0].facts | &hands[1].facts;
        checks::swapped(pair.each_mut(), ground)?;
        for phone in &mut pair {
            checks::holds(phone, ground, &all)?;
            checks::in_force(phone, ground, &revoked)?;
            phone.confirm(ground, &FactSet::new())?;
        }
    }
    let column = |figure: usize| samples.iter().map(|sample| sample[figure]).collect_vec();
    // The means count work that is only put off until every tenth meeting, which the medians would hide.
    Ok(vec![
        ("CPU ms", mean(column(0))),
        ("syncs", mean(column(1))),
        ("median CPU ms", median(column(0))),
        ("median syncs", median(column(1))),
        ("KiB written", mean(column(2))),
        ("bytes on the link", mean(column(3))),
    ])
}

/// The milliseconds of CPU, the syncs and the KiB written of both so far.
fn spent(pair: &[Phone; 2]) -> Result<[f64; 3]> {
    let mut sum = [0.0; 3];
    for phone in pair {
        let (usage, syncs) = (phone.usage()?, phone.daemon.pid().map_or(Ok(0), syncs)?);
        sum = [sum[0] + usage.cpu_ms, sum[1] + syncs as f64, sum[2] + usage.written_mib * 1024.0];
    }
    Ok(sum)
}

/// Waits until both are idle. Returns what they had [`spent`] before the last request for their status.
fn settle(pair: &mut [Phone; 2]) -> Result<[f64; 3]> {
    loop {
        let before = spent(pair)?;
        thread::sleep(QUIET);
        if spent(pair)? == before
            && !(pair[0].client.status()?.maintaining || pair[1].client.status()?.maintaining)
        {
            return Ok(before);
        }
    }
}
