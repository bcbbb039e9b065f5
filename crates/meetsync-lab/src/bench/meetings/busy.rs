//! One revocation, to or from a device whose cores are full of its own bulk work.
//!
//! The device takes a week's facts through its local API, and another week's from a third device over loopback, and
//! merges its index meanwhile. Only meetings that end before the first is over count. Then new devices take over.
//!
//! The revocation is in force once the taker answers that the key is untrusted. Its feed goes by the log, and so shows it
//! only after the commit that was under way. Both times are given.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use meetsync_cli::api::Answer;
use rand::RngExt;

use super::revocations::{Crossing, deliver, spread};
use super::traffic::{self, Revoked, Traffic, is_plain_device};
use super::{Figures, Stage, both, checks, mean, side_by_side};
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Phone;
use crate::bench::usage::{cores, on_cores};
use crate::history::ms;
use crate::world::Member;

const OWN_CORES: usize = 2;
const WEEK: usize = 140_000;
/// A run of few meetings has this much backlog for each, so that it is over sooner.
const FACTS_PER_MEETING: usize = 1000;
const REQUEST_FACTS: usize = 8192;
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
const ASKED_EVERY: Duration = Duration::from_millis(1);

struct Work {
    devices: [Member; 2],
    /// Who brings `backlog`.
    ahead: Member,
    backlog: Batch,
    imported: Batch,
    /// Each with the pause before its meeting, so that calls fall on every phase of the bulk work.
    revocations: Vec<(Revoked, Duration)>,
}

struct Devices {
    pair: [Phone; 2],
    /// Which of `pair` does the bulk work.
    busy: usize,
    ahead: Phone,
}

/// What one pair showed.
struct Turn {
    /// Until the answer, and until the feed.
    round_trips: Vec<[Option<f64>; 2]>,
    /// The share of its own cores that the busy device used meanwhile.
    load: f64,
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground) -> Result<Figures> {
    let all = cores()?;
    ensure!(
        all.len() > OWN_CORES * stage.pairs,
        "each pair needs {OWN_CORES} cores, and the others one more"
    );
    let (own, others) = all.split_at(OWN_CORES * stage.pairs);
    let work = prepare(stage, ground)?;
    let (ground, counted) = (&*ground, AtomicUsize::new(0));
    let is_enough = || counted.fetch_add(1, Ordering::SeqCst) + 1 >= stage.meetings;
    let mut turns = Vec::new();
    while counted.load(Ordering::SeqCst) < stage.meetings {
        // All are ready before any is timed. The busy device is in turn the listener and the dialer.
        let devices = side_by_side((turns.len() + 1..).zip(own.chunks(OWN_CORES)), |(turn, own)| {
            start_devices(stage, ground, &work, turn % 2, own, others)
        })?;
        let play = |mut devices: Devices| Ok((play(&mut devices, ground, &work, is_enough)?, devices));
        turns.extend(on_cores(others, || side_by_side(devices, play))?.into_iter().map(|(turn, _)| turn));
    }
    let [mut figures, in_feed] =
        [0, 1].map(|until| spread(turns.iter().flat_map(|turn| &turn.round_trips).map(|both| both[until])));
    figures.extend(
        ["median in the feed", "slowest in the feed"].into_iter().zip(in_feed).map(|(name, it)| (name, it.1)),
    );
    let loads = turns.iter().flat_map(|turn| turn.round_trips.iter().map(|_| 100.0 * turn.load));
    figures.push(("own cores in use, %", mean(loads)));
    Ok(figures)
}

fn prepare(stage: &Stage, ground: &mut Ground) -> Result<Work> {
    let mut traffic = Traffic::new(ground)?;
    let (devices, ahead) = ([traffic.phone(ground)?, traffic.phone(ground)?], traffic.phone(ground)?);
    let mut revocations = Vec::new();
    for _ in 0..stage.meetings {
        let victim = traffic.draw(ground, is_plain_device)?;
        traffic.silence(victim.key);
        revocations.push((traffic::revoke(ground, &[victim]), LONGEST_PAUSE.mul_f64(ground.random.random())));
    }
    let week = WEEK.min(FACTS_PER_MEETING * stage.meetings);
    let (backlog, imported) = (traffic.news(ground, week), traffic.news(ground, week));
    Ok(Work { devices, ahead, backlog, imported, revocations })
}

fn start_devices(
    stage: &Stage,
    ground: &Ground,
    work: &Work,
    busy: usize,
    own: &[usize],
    others: &[usize],
) -> Result<Devices> {
    let pair = both(|side| {
        on_cores(if side == busy { own } else { others }, || stage.phone(ground, side, work.devices[side]))
    })?;
    pair[0].meet(&pair[1])?;
    let mut ahead = on_cores(others, || stage.phone(ground, 1, work.ahead))?;
    checks::give(&mut ahead, ground, &work.backlog)?;
    ahead.settle().map(|()| Devices { pair, busy, ahead })
}

/// `is_enough` hears of each meeting that counts.
fn play(devices: &mut Devices, ground: &Ground, work: &Work, is_enough: impl Fn() -> bool) -> Result<Turn> {
    let &mut Devices { ref mut pair, busy, ref ahead } = devices;
    let (client, address, is_over) = (pair[busy].client.clone(), ahead.address()?, AtomicBool::new(false));
    let import = |requests: &[&[Vec<u8>]]| {
        for facts in requests.iter().take_while(|_| !is_over.load(Ordering::SeqCst)) {
            let results = client.clone().add_facts(facts)?;
            ensure!(results.iter().all(|it| it.fate.is_acknowledged()), "a new, valid fact was refused");
        }
        Ok(())
    };
    let requests = work.imported.bytes.chunks(REQUEST_FACTS).collect_vec();
    let turn = thread::scope(|scope| {
        let (began, cpu_before) = (Instant::now(), pair[busy].usage()?.cpu_ms);
        let backlog = scope.spawn(|| client.clone().meet(address, None));
        // With one request at a time, a core would idle during each commit.
        let imports =
            scope.spawn(|| side_by_side(requests.chunks(requests.len().div_ceil(OWN_CORES)), import));
        let mut round_trips = Vec::new();
        for (number, (revoked, pause)) in work.revocations.iter().enumerate() {
            let carrier = number % 2;
            checks::give(&mut pair[carrier], ground, &revoked.batch)?;
            thread::sleep(*pause);
            pair[1 - carrier].gains(ground)?;
            let sample = deliver_and_ask(pair, ground, carrier, revoked)?;
            if imports.is_finished() {
                break;
            }
            round_trips.push(sample);
            if is_enough() {
                break;
            }
        }
        let load = (pair[busy].usage()?.cpu_ms - cpu_before) / ms(began.elapsed()) / OWN_CORES as f64;
        is_over.store(true, Ordering::SeqCst);
        ahead.daemon.kill();
        crate::join(backlog)?;
        crate::join(imports).map(|_| Turn { round_trips, load })
    })?;
    ensure!(!turn.round_trips.is_empty(), "the bulk work was over before one meeting; use more --meetings");
    pair[busy].gains(ground)?;
    ensure!(!pair[busy].held.is_disjoint(&work.backlog.facts), "none of the backlog came");
    Ok(turn)
}

/// The round trips until the taker first answers no, and until its feed shows the revocation.
fn deliver_and_ask(
    pair: &mut [Phone; 2],
    ground: &Ground,
    carrier: usize,
    revoked: &Revoked,
) -> Result<[Option<f64>; 2]> {
    let (mut taker, key) = (pair[1 - carrier].client.clone(), ground.catalog.keys.public(revoked.keys[0]));
    let is_over = AtomicBool::new(false);
    let ask = || {
        while !is_over.load(Ordering::SeqCst) {
            if taker.check(key, None).is_ok_and(|answer| answer == Answer::Untrusted) {
                return Some(Instant::now());
            }
            thread::sleep(ASKED_EVERY);
        }
        None
    };
    let (in_feed, answered) = thread::scope(|scope| {
        let (asker, in_feed) = (scope.spawn(ask), deliver(pair, ground, carrier, &revoked.keys));
        is_over.store(true, Ordering::SeqCst);
        (in_feed, crate::join(asker))
    });
    let in_feed = in_feed?;
    ensure!(
        answered.is_none_or(|at| at > in_feed.up),
        "a key was untrusted before its revocation was carried there"
    );
    // A no counts only if the revocation has then come in the feed too.
    let arrival = in_feed.arrival.map(|shown| answered.map_or(shown, |answered| answered.min(shown)));
    Ok([Crossing { arrival, ..in_feed }, in_feed].map(Crossing::round_trips))
}
