//! A month's growth, in meetings that follow each other at once, with questions asked throughout.
//!
//! That leaves sealing and merging no quiet time, which is harder on them than a real month.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meetsync::fact::{Key, Scope};
use meetsync_cli::Client;
use rand::seq::IndexedRandom;

use super::{MEETING_FACTS, memory_rows, pairs};
use crate::bench::Bench;
use crate::bench::ground::Ground;
use crate::bench::phone::Pair;
use crate::bench::table::{Table, Target};
use crate::bench::usage::disk_bytes;
use crate::history::ms;
use crate::progress;
use crate::report::Distribution;
use crate::world::{DAY_S, SECONDS_PER_FACT};

/// What a store may take on disk beyond its facts' own bytes.
const DISK_PERCENT: f64 = 30.0;
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(2);

struct Timing {
    start: Instant,
    end: Instant,
    /// Whether the device was seen to be sealing or merging meanwhile.
    is_maintaining: bool,
}

struct Question {
    key: Key,
    team: Scope,
    is_allowed: bool,
}

pub fn measure(bench: &Bench, grounds: &mut [Ground], days: u32, table: &mut Table) -> Result<()> {
    let mut pairs = pairs(bench, grounds)?;
    disk_row("at first", grounds, &pairs, table)?;
    let (mut meetings, mut questions) = (Vec::new(), Vec::new());
    for (ground, pair) in grounds.iter_mut().zip(&mut pairs) {
        let (met, asked) = live(ground, pair, meetings_in(days))?;
        meetings.push(met);
        questions.push(asked);
    }
    stall_rows("meetings", &meetings, table);
    stall_rows("questions", &questions, table);
    memory_rows(&mut pairs, &format!("{days} days with their merges"), table)?;
    disk_row(&format!("after {days} days"), grounds, &pairs, table)
}

fn meetings_in(days: u32) -> u32 {
    (f64::from(days) * DAY_S / SECONDS_PER_FACT) as u32 / MEETING_FACTS
}

/// The timings of `count` meetings, and of the questions that were put to their dialer.
fn live(ground: &mut Ground, pair: &mut Pair, count: u32) -> Result<(Vec<Timing>, Vec<Timing>)> {
    // A device answers only once it has met a peer.
    pair.meet()?;
    let (script, client, is_over) = (questions(ground)?, pair.0[0].client.clone(), AtomicBool::new(false));
    let bar = progress::bar("meetings", count as usize);
    let (meetings, questions) = thread::scope(|scope| {
        let questions = scope.spawn(|| ask(client, &script, &is_over));
        let meetings: Result<Vec<_>> = bar.wrap_iter(0..count).map(|_| meet(ground, pair)).collect();
        is_over.store(true, Ordering::Relaxed);
        (meetings, crate::join(questions))
    });
    let (mut meetings, questions) = (meetings?, questions?);
    for meeting in &mut meetings {
        let since = &questions[questions.partition_point(|question| question.end < meeting.start)..];
        let mut meanwhile = since.iter().take_while(|question| question.start < meeting.end);
        meeting.is_maintaining = meanwhile.any(|question| question.is_maintaining);
    }
    Ok((meetings, questions))
}

fn meet(ground: &mut Ground, pair: &mut Pair) -> Result<Timing> {
    let batch = ground.churn(MEETING_FACTS);
    let hands = ground.deal(batch);
    pair.give(ground, &hands)?;
    let start = Instant::now();
    pair.meet()?;
    let timing = Timing { start, end: Instant::now(), is_maintaining: false };
    pair.confirm(ground).map(|()| timing)
}

/// For every team, one of its own devices and one of the next team's.
fn questions(ground: &mut Ground) -> Result<Vec<Question>> {
    let (teams, mut questions) = (&ground.world.teams, Vec::new());
    for (team, next) in teams.iter().zip(teams.iter().cycle().skip(1)) {
        for (of, is_allowed) in [(team, true), (next, false)] {
            let device = of.devices.choose(&mut ground.random).unwrap_or(&of.devices[0]);
            let (key, team) = (ground.catalog.keys.public(device.key), ground.catalog[team.scope].parse()?);
            questions.push(Question { key, team, is_allowed });
        }
    }
    Ok(questions)
}

fn ask(mut client: Client, script: &[Question], is_over: &AtomicBool) -> Result<Vec<Timing>> {
    let mut timings = Vec::new();
    for Question { key, team, is_allowed } in script.iter().cycle() {
        if is_over.load(Ordering::Relaxed) {
            break;
        }
        let start = Instant::now();
        let answer = client.check(*key, Some(team))?;
        let end = Instant::now();
        ensure!(answer.is_yes() == *is_allowed, "a node answered {answer:?} for {key} in {team}");
        timings.push(Timing { start, end, is_maintaining: client.status()?.maintaining });
        thread::sleep(BETWEEN_QUESTIONS);
    }
    Ok(timings)
}

fn stall_rows(what: &str, sizes: &[Vec<Timing>], table: &mut Table) {
    for (when, is_maintaining) in [("while sealing or merging", true), ("otherwise", false)] {
        let distribution = |timings: &Vec<Timing>| {
            let chosen = timings.iter().filter(|timing| timing.is_maintaining == is_maintaining);
            Distribution::of(chosen.map(|timing| Some(ms(timing.end - timing.start))))
        };
        let distributions: Vec<_> = sizes.iter().map(distribution).collect();
        let mut row = |name: &str, figure: fn(&Distribution) -> Option<f64>| {
            let figures: Vec<f64> = distributions.iter().map(|d| figure(d).unwrap_or(f64::NAN)).collect();
            table.row(format!("{what} {when}: {name}"), &figures, Target::None);
        };
        row("how many", |d| Some(d.samples as f64));
        row("median ms", |d| d.p50);
        row("slowest 1%, ms", |d| d.p99);
        row("slowest, ms", |d| d.max);
    }
}

fn disk_row(when: &str, grounds: &[Ground], pairs: &[Pair], table: &mut Table) -> Result<()> {
    let ratio = |(ground, Pair([phone, _])): (&Ground, &Pair)| {
        Ok(100.0 * disk_bytes(&phone.daemon.folder.store())? as f64
            / ground.catalog.bytes_of(&phone.held) as f64
            - 100.0)
    };
    let ratios = grounds.iter().zip(pairs).map(ratio).collect::<Result<Vec<_>>>()?;
    table.capped_row(format!("disk {when}: % beyond the facts' bytes"), &ratios, DISK_PERCENT);
    Ok(())
}
