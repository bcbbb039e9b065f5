//! What each meeting showed, and the row's figures.

use std::path::Path;

use anyhow::Result;
use itertools::Itertools;
use serde::Serialize;

use crate::bench::meetings::{Figures, mean, revocations};
use crate::history::Tenths;
use crate::link::Shape;
use crate::report::Distribution;

/// Revocations that are in force within so many round trips came in the first flight. No second one is that fast.
const FIRST_FLIGHT: f64 = 1.5;

/// A line of `late.jsonl`. Times are in round trips since link-up, and are missing if the event never came.
#[derive(Serialize)]
pub struct Sample {
    pub devices: [String; 2],
    pub up_unix_us: u128,
    pub rtt_ms: f64,
    pub limit_ms: f64,
    pub first_contact: bool,
    /// For each key: its carrier's side, the number of newer revocations, and when it was in force.
    pub keys: Vec<(usize, usize, Option<f64>)>,
    pub revoked: Option<f64>,
    pub removal: Option<f64>,
    pub honest: Option<f64>,
    pub honest_facts: u64,
    pub junk_differing: u64,
    pub junk_crossed: u64,
    pub bytes: u64,
    pub lasted: f64,
    pub outcome: String,
    pub cpu_ms: [f64; 2],
    /// Whether each side's answer now rests on this meeting: for another team, and for an unknown key.
    pub agreed_team: [bool; 2],
    pub agreed_all: [bool; 2],
    /// Where the time went until the last key was in force.
    pub phases_ms: Option<Vec<(&'static str, f64)>>,
    /// What one side's threads spent in the whole meeting.
    pub threads_ms: Option<Vec<(&'static str, f64)>>,
}

pub fn named_ms<const N: usize>(names: [&'static str; N], tenths: [Tenths; N]) -> Vec<(&'static str, f64)> {
    names.into_iter().zip(tenths.map(|tenths| f64::from(tenths) / 10.0)).collect()
}

pub fn write(samples: &[Sample], path: &Path) -> Result<()> {
    let lines = samples.iter().map(|sample| serde_json::to_string(sample).map(|line| line + "\n"));
    Ok(std::fs::write(path, lines.collect::<Result<String, _>>()?)?)
}

/// They are for the standard link, unless their names say otherwise.
pub fn figures(samples: &[Sample]) -> Figures {
    let on = |link: Shape| samples.iter().filter(|it| Some(it.rtt_ms) == link.rtt_ms).collect_vec();
    let (standard, weak) = (on(Shape::STANDARD), on(Shape::WEAK));
    let percent = |samples: &[&Sample], holds: fn(&Sample) -> bool| {
        100.0 * mean(samples.iter().map(|it| u8::from(holds(it)).into()))
    };
    let Distribution { p50, p99, samples, misses, .. } = Distribution::of(weak.iter().map(|it| it.revoked));
    let mut figures = revocations::spread(standard.iter().map(|it| it.revoked));
    figures.extend([
        ("in the first flight, %", percent(&standard, |it| it.revoked.is_some_and(|at| at < FIRST_FLIGHT))),
        ("CPU ms of a side", mean(standard.iter().flat_map(|it| it.cpu_ms))),
        ("bytes on the link", mean(standard.iter().map(|it| it.bytes as f64))),
        ("junk facts that crossed", mean(standard.iter().map(|it| it.junk_crossed as f64))),
        ("removal crossed, %", percent(&standard, |it| it.removal.is_some())),
        ("all honest facts crossed, %", percent(&standard, |it| it.honest.is_some())),
        ("both agreed on another team, %", percent(&standard, |it| it.agreed_team == [true; 2])),
        ("both agreed on everything, %", percent(&standard, |it| it.agreed_all == [true; 2])),
        ("weak link: median", p50.unwrap_or(f64::NAN)),
        ("weak link: slowest", p99.unwrap_or(f64::NAN)),
        ("weak link: samples", samples as f64),
        ("weak link: missed", misses as f64),
        ("weak link: all honest facts crossed, %", percent(&weak, |it| it.honest.is_some())),
    ]);
    figures
}
