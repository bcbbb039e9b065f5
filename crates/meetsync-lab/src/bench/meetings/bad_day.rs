//! The bad day at a depot: a crate of tablets is revoked, and a crowd of devices calls at once, each on its own standard link.
//!
//! Clients of the depot's API ask about keys meanwhile. Then a second crate is revoked, and the depot is killed and
//! started again while it serves that crowd. A caller whose meeting is cut calls again.

use std::collections::HashSet;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use meetsync::Outcome;
use meetsync::fact::Key;
use meetsync_cli::api::Answer;

use super::traffic::{self, Revoked, Traffic, is_plain_device};
use super::{Figures, Stage, checks, side_by_side};
use crate::bench::ground::Ground;
use crate::bench::phone::Phone;
use crate::bench::usage::{cores, on_cores};
use crate::catalog::KeyRef;
use crate::history::ms;
use crate::link::{Shape, dial};
use crate::report::Distribution;

const OWN_CORES: usize = 4;
const CRATE: usize = 500;
/// One caller in so many brings a revocation that the depot lacks.
const CALLERS_PER_CARRIER: usize = 25;
/// Each caller is asked about so many keys of the crate. Its feed is checked for all of them.
const KEYS_ASKED: usize = 10;
const API_CLIENTS: usize = 4;
const PAUSE_BETWEEN_QUESTIONS: Duration = Duration::from_millis(10);
const PAUSE_BETWEEN_CALLS: Duration = Duration::from_millis(200);
const LONG_POLL: Duration = Duration::from_secs(1);
const LONGEST_RUSH: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// Once the first caller has been served.
    KillAtPeak,
}

struct Scene<'a> {
    ground: &'a Ground,
    depot: &'a Phone,
    depots_cores: &'a [usize],
    lost: &'a [KeyRef],
    honest: Key,
    fault: Fault,
}

struct Rush {
    served: Vec<Served>,
    api_ms: Vec<f64>,
}

/// What it took for one caller.
struct Served {
    /// Until its feed had shown every revocation of the crate.
    in_force: Duration,
    /// Until a meeting was complete, and so had brought their notices too.
    complete: Duration,
    /// For each meeting that was cut, whether the caller still lacked a revocation.
    cuts: Vec<bool>,
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground) -> Result<Figures> {
    let all = cores()?;
    ensure!(all.len() > OWN_CORES, "the depot needs {OWN_CORES} cores, and its callers one more");
    let (own, others) = all.split_at(OWN_CORES);
    let mut traffic = Traffic::new(ground)?;
    let (depot, honest) = (traffic.phone(ground)?, traffic.phone(ground)?);
    let honest = ground.catalog.keys.public(honest.key);
    let members: Vec<_> = (0..stage.pairs).map(|_| traffic.phone(ground)).try_collect()?;
    let mut depot = on_cores(own, || stage.phone(ground, 1, depot))?;
    let shares = members.chunks(members.len().div_ceil(others.len()));
    let start = |share: &[_]| share.iter().map(|who| stage.phone(ground, 0, *who)).try_collect();
    let callers: Vec<Vec<Phone>> = on_cores(others, || side_by_side(shares, start))?;
    let mut callers = callers.into_iter().flatten().collect_vec();
    callers[0].meet(&depot)?;

    let mut play = |depot: &mut Phone, fault| {
        let lost = revoke(&mut traffic, ground, CRATE)?;
        checks::give(depot, ground, &lost.batch)?;
        let mut brought = Vec::new();
        for carrier in callers.iter_mut().step_by(CALLERS_PER_CARRIER) {
            let own = revoke(&mut traffic, ground, 1)?;
            checks::give(carrier, ground, &own.batch)?;
            brought.push(own);
        }
        let scene = Scene { ground, depot, depots_cores: own, lost: &lost.keys, honest, fault };
        let rush = on_cores(others, || scene.rush(&callers))?;
        depot.gains(ground)?;
        for revoked in brought.iter().chain([&lost]) {
            checks::holds(depot, ground, &revoked.batch.facts)?;
            checks::in_force(depot, ground, &revoked.keys)?;
        }
        for (caller, asked) in callers.iter_mut().zip(lost.keys.chunks(KEYS_ASKED).cycle()) {
            ensure!(
                caller.gains(ground)?.is_subset(&depot.held),
                "a caller gained a fact that the depot lacks"
            );
            checks::holds(caller, ground, &lost.batch.facts)?;
            checks::in_force(caller, ground, asked)?;
        }
        Ok(rush)
    };
    let cpu_before = depot.usage()?.cpu_ms;
    let calm = play(&mut depot, Fault::None)?;
    let usage = depot.usage()?;
    let killed = play(&mut depot, Fault::KillAtPeak)?;
    let cuts = calm.served.iter().flat_map(|one| one.cuts.clone()).collect_vec();
    let slowest_api =
        |rush: &Rush| Distribution::of(rush.api_ms.iter().copied().map(Some)).p99.unwrap_or(f64::NAN);
    Ok(vec![
        ("seconds until all have the revocations", calm.seconds(|one| one.in_force)),
        ("seconds until all meetings are complete", calm.seconds(|one| one.complete)),
        ("meetings cut", cuts.len() as f64),
        ("cut while lacking a revocation", cuts.iter().filter(|it| **it).count() as f64),
        ("slowest 1% of the API, ms", slowest_api(&calm)),
        ("the depot's CPU ms a caller", (usage.cpu_ms - cpu_before) / stage.pairs as f64),
        ("the depot's peak, MiB", usage.peak_private_mib),
        ("seconds with a kill at the peak", killed.seconds(|one| one.in_force)),
        ("slowest 1% of the API with that kill, ms", slowest_api(&killed)),
    ])
}

impl Rush {
    fn seconds(&self, of: impl Fn(&Served) -> Duration) -> f64 {
        self.served.iter().map(of).max().unwrap_or_default().as_secs_f64()
    }
}

fn revoke(traffic: &mut Traffic, ground: &mut Ground, count: usize) -> Result<Revoked> {
    let mut victims = Vec::new();
    for _ in 0..count {
        let victim = traffic.draw(ground, is_plain_device)?;
        traffic.silence(victim.key);
        victims.push(victim);
    }
    Ok(traffic::revoke(ground, &victims))
}

impl Scene<'_> {
    fn rush(&self, callers: &[Phone]) -> Result<Rush> {
        let cursors: Vec<_> = callers.iter().map(|one| one.client.clone().status()).try_collect()?;
        let (all_ready, served, is_over) =
            (Barrier::new(callers.len()), AtomicUsize::new(0), AtomicBool::new(false));
        let visit = |(caller, cursor)| {
            all_ready.wait();
            let began = Instant::now();
            thread::scope(|scope| {
                let in_force = scope.spawn(|| self.follow(caller, cursor, began));
                let cuts = self.call_until_served(caller, began, || !in_force.is_finished())?;
                let complete = began.elapsed();
                served.fetch_add(1, SeqCst);
                Ok(Served { in_force: crate::join(in_force)?, complete, cuts })
            })
        };
        thread::scope(|scope| {
            let api = scope.spawn(|| side_by_side(0..API_CLIENTS, |client| self.ask(client, &is_over)));
            let cursors = cursors.iter().map(|status| status.device.cursor);
            let calls = scope.spawn(|| side_by_side(callers.iter().zip(cursors), visit));
            let mut restarted = Ok(());
            if self.fault == Fault::KillAtPeak {
                while served.load(SeqCst) == 0 && !calls.is_finished() {
                    thread::sleep(PAUSE_BETWEEN_QUESTIONS);
                }
                restarted = on_cores(self.depots_cores, || self.depot.restart());
            }
            let served = crate::join(calls);
            is_over.store(true, SeqCst);
            restarted?;
            Ok(Rush { served: served?, api_ms: crate::join(api)?.concat() })
        })
    }

    fn call_until_served(
        &self,
        caller: &Phone,
        began: Instant,
        is_lacking: impl Fn() -> bool,
    ) -> Result<Vec<bool>> {
        let mut cuts = Vec::new();
        loop {
            let address = self.depot.address();
            if let Ok(&address) = address.as_ref() {
                let call = dial(caller.client.clone(), address, Shape::STANDARD, LONGEST_RUSH, || true)?;
                if call.claim.is_some_and(|report| report.outcome == Outcome::Complete) {
                    return Ok(cuts);
                }
            }
            ensure!(began.elapsed() < LONGEST_RUSH, "a caller was never served");
            thread::sleep(PAUSE_BETWEEN_CALLS);
            cuts.extend(address.is_ok().then(&is_lacking));
        }
    }

    fn follow(&self, caller: &Phone, mut cursor: u64, began: Instant) -> Result<Duration> {
        let (mut client, catalog) = (caller.client.clone(), &self.ground.catalog);
        let mut awaited: HashSet<KeyRef> = self.lost.iter().copied().collect();
        while !awaited.is_empty() {
            ensure!(began.elapsed() < LONGEST_RUSH, "a caller lacks {} revocations", awaited.len());
            let page = client.arrivals(cursor, LONG_POLL)?;
            for key in page.ids.iter().filter_map(|id| catalog[catalog.find(id)?].revoked_key()) {
                awaited.remove(&key);
            }
            cursor = page.next;
        }
        Ok(began.elapsed())
    }

    /// Asks in turn about a key of the crate and an honest one. Returns the milliseconds of each answer.
    fn ask(&self, number: usize, is_over: &AtomicBool) -> Result<Vec<f64>> {
        let (mut client, mut took) = (self.depot.client.clone(), Vec::new());
        let lost = self
            .lost
            .iter()
            .cycle()
            .skip(number * KEYS_ASKED)
            .map(|key| self.ground.catalog.keys.public(*key));
        for (key, right) in lost.flat_map(|key| [(key, Answer::Untrusted), (self.honest, Answer::Trusted)]) {
            if is_over.load(SeqCst) {
                break;
            }
            let began = Instant::now();
            match client.check(key, None) {
                Ok(answer) => {
                    ensure!(answer == right, "the depot says that {key} is {answer:?}, but it is {right:?}")
                }
                Err(error) if self.fault == Fault::None => return Err(error.into()),
                // It is down, or has met nobody since its start.
                Err(_) => client = self.depot.client.clone(),
            }
            took.push(ms(began.elapsed()));
            thread::sleep(PAUSE_BETWEEN_QUESTIONS);
        }
        Ok(took)
    }
}
