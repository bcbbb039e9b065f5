//! What is the same on every machine of a fleet, done once: the worlds, the signed facts and the timetable.
//!
//! A prepared folder has the facts, the events that every machine must know, and for each machine the meetings of its
//! own devices. The worlds stay in the cache.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Options;
use super::bases::Source;
use crate::processes::Sandbox;
use crate::scenario::Scenario;
use crate::script::{Action, Script};
use crate::timetable::{Playback, Timetable};

const FACTS: &str = "facts";
/// The scenario's header, and every event but the meetings. They decide which facts are signed.
const COMMON: &str = "common.json";

/// Lines of the scenario, each with its number.
type Lines = Vec<(usize, String)>;

#[derive(Serialize, Deserialize)]
struct PartFile {
    /// The hash of the whole scenario.
    scenario: String,
    machines: usize,
    speed: Playback,
    /// For the common events and these meetings.
    timetable: Timetable,
    meetings: Lines,
}

/// What goes with a scenario that is only one machine's part.
pub struct Excerpt {
    pub(super) timetable: Timetable,
    /// The file of the scenario's facts.
    pub(super) signed: PathBuf,
}

/// Writes the prepared folder to `options.out`, and returns the timetable.
pub fn prepare(path: &Path, machines: usize, options: &Options) -> Result<Timetable> {
    let Options { out, speed, cache, .. } = options;
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (scenario, lines) = (Scenario::parse(&text)?, text.lines().collect_vec());
    let mut script = Script::outline(&scenario, speed.of_steps())?;
    let timetable = Timetable::of(&script, machines, *speed)?.context("a fleet needs a --max-rate")?;
    // The facts of another scenario would be taken for this one's.
    fs::create_dir(out)
        .with_context(|| format!("cannot make {}; name a new folder with --out", out.display()))?;
    let world = script.sign(cache, Some(&out.join(FACTS)))?;
    if let Some(earlier) = &options.earlier {
        let (config, logs) = (scenario.header.config(speed.factor)?, out.join("logs"));
        let sandbox = Sandbox::new(earlier.clone(), cache, logs)?;
        Source::new("source", &script.catalog, &config, earlier, &sandbox).own_world(&world)?;
    }

    let (mut common, mut meetings) = (Vec::new(), vec![Vec::new(); machines]);
    for (number, step) in script.steps.iter().enumerate() {
        match &step.action {
            Action::Meet(meeting) => {
                let sides = meeting.sides.into_iter().map(|side| timetable.machine_of(side));
                sides.dedup().for_each(|machine| meetings[machine].push(number));
            }
            _ => common.push(number),
        }
    }
    let lines_of = |steps: &[usize]| -> Lines {
        steps.iter().map(|&step| script.steps[step].line).map(|line| (line, lines[line - 1].into())).collect()
    };
    let header = (1, serde_json::to_string(&scenario.header)?);
    fs::write(out.join(COMMON), serde_json::to_vec(&[vec![header], lines_of(&common)].concat())?)?;
    for (machine, steps) in meetings.iter().enumerate() {
        let part = PartFile {
            scenario: scenario.hash.clone(),
            machines,
            speed: *speed,
            timetable: timetable.only(&common.iter().merge(steps).copied().collect_vec()),
            meetings: lines_of(steps),
        };
        fs::write(part_file(out, machine), serde_json::to_vec(&part)?)?;
    }
    Ok(timetable)
}

impl Excerpt {
    /// This machine's part of the prepared `folder`.
    pub fn read(folder: &Path, options: &Options) -> Result<(Scenario, Self)> {
        let (common, part): (Lines, PartFile) =
            (read(&folder.join(COMMON))?, read(&part_file(folder, options.hosts.index))?);
        ensure!(
            (part.machines, part.speed) == (options.hosts.addresses.len(), options.speed),
            "{} was prepared for other --hosts, or another --speed or --max-rate",
            folder.display()
        );
        let signed = folder.join(FACTS);
        ensure!(signed.exists(), "{} is missing; copy the whole folder", signed.display());
        let lines = common.iter().merge(&part.meetings).map(|(number, text)| (*number, text.as_str()));
        Ok((Scenario::of_lines(lines, part.scenario)?, Self { timetable: part.timetable, signed }))
    }
}

fn part_file(folder: &Path, machine: usize) -> PathBuf {
    folder.join(format!("part-{machine}.json"))
}

fn read<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}; `meetsync-lab fleet prepare` writes it", path.display()))
}
