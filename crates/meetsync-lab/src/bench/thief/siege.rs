//! A device's honest work, timed while the thief calls.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::{Device, Error, Intake, Outcome, Side};
use rand::{RngExt, SeedableRng};

use super::attacks::{Attack, Plan};
use super::caller::Effect;
use super::forger::Forger;
use crate::bench::Bench;
use crate::bench::embedded::Embedded;
use crate::bench::ground::Ground;
use crate::history::ms;
use crate::world::{self, Random, Team};

const TEAMS_ASKED_ABOUT: usize = 32;
const REVOCATIONS: usize = 512;
/// An honest meeting goes on for so long once its revocation is in force, unless it is complete sooner.
const REST_OF_MEETING: Duration = Duration::from_millis(100);
const LONGEST_MEETING: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_millis(1);

/// What is asked of the victim, whoever the thief is. The first team is the thief's.
pub struct Honest {
    members: Vec<(Key, Scope)>,
    revocations: Vec<Fact>,
}

/// Times are in ms.
pub struct Samples {
    pub planted: u64,
    pub effect: Effect,
    pub seconds: f64,
    pub handed_in: Vec<f64>,
    pub acknowledged: Vec<f64>,
    pub by_meeting: Vec<f64>,
    /// How much later than it should each of those meetings was cut, because a step was under way.
    pub overruns: Vec<f64>,
    pub about_others: Vec<f64>,
    pub about_flooded: Vec<f64>,
    /// About the thief's team, whether its key is trusted, and whether that is allowed.
    pub first_questions: [f64; 3],
}

struct Siege<'a> {
    victim: &'a Device,
    carrier: &'a Device,
    honest: &'a Honest,
    least: Duration,
    is_over: AtomicBool,
}

impl Honest {
    pub fn new(ground: &mut Ground) -> Result<Self> {
        let (date, teams, catalog) = (ground.tick(), &ground.world.teams, &mut ground.catalog);
        let member =
            |team: &Team| Ok((catalog.keys.public(team.devices[1].key), catalog[team.scope].parse()?));
        let members = teams.iter().take(1 + TEAMS_ASKED_ABOUT).map(member).collect::<Result<_>>()?;
        for device in teams.iter().rev().flat_map(|team| &team.devices[4..]).take(REVOCATIONS) {
            world::revoke(catalog, device.enrollment, date);
        }
        Ok(Self { members, revocations: ground.sign().decode()? })
    }
}

pub fn measure(
    bench: &Bench,
    ground: &mut Ground,
    honest: &Honest,
    least: Duration,
    thief: Option<(Attack, u64)>,
) -> Result<Samples> {
    let mut victim = Embedded::new(bench, ground)?;
    let carrier = Embedded::of(bench, ground, ground.world.teams[1].devices[2])?;
    let outcome = meet([&carrier.device, &victim.device], || false)?;
    ensure!(outcome == Outcome::Complete, "the first honest meeting was {outcome:?}");

    let usage = victim.device.trust()?.view().usage().clone();
    let plan = match thief {
        Some((attack, allowance)) => attack.plan(Forger::new(ground, allowance), allowance, &usage)?,
        None => {
            let suspect = ground.world.teams[0].devices[0].key;
            Plan { planted: Default::default(), callers: Vec::new(), offered: 0, suspect }
        }
    };
    victim.load(&plan.planted)?;
    let siege =
        Siege { victim: &victim.device, carrier: &carrier.device, honest, least, is_over: false.into() };
    let samples = siege.run(ground, &plan)?;
    ensure!(
        samples.effect.facts > 0 || plan.offered == 0,
        "the victim took nothing, so it was not put to the test"
    );
    let first_questions =
        first_questions(&victim.restart()?.device, honest, ground.catalog.keys.public(plan.suspect))?;
    Ok(Samples { first_questions, ..samples })
}

/// They are only looks, since a device that has just started would refuse them before it did the work.
fn first_questions(victim: &Device, honest: &Honest, suspect: Key) -> Result<[f64; 3]> {
    let ((member, team), trust) = (&honest.members[0], victim.trust()?);
    let times = [
        time(|| trust.looks_allowed(member, team)),
        time(|| trust.looks_trusted(&suspect)),
        time(|| trust.looks_allowed(&suspect, team)),
    ];
    let elapsed = times.each_ref().map(|(_, ms)| *ms);
    times.into_iter().try_for_each(|(answer, _)| answer.map(drop))?;
    Ok(elapsed)
}

impl Siege<'_> {
    fn run(&self, ground: &Ground, plan: &Plan) -> Result<Samples> {
        let (to_hand_in, to_carry) = self.honest.revocations.split_at(self.honest.revocations.len() / 2);
        thread::scope(|scope| {
            let maintainers =
                [self.victim, self.victim, self.carrier].map(|device| scope.spawn(|| self.maintain(device)));
            let questions = scope.spawn(|| self.ask());
            let handing = scope.spawn(|| self.now_and_then(to_hand_in, |fact| self.hand_in(fact)));
            let carrying = scope.spawn(|| self.now_and_then(to_carry, |fact| self.carry(fact)));
            let callers = (plan.callers.iter())
                .map(|caller| {
                    (caller, scope.spawn(|| caller.call(&ground.catalog, self.victim, &self.is_over)))
                })
                .collect_vec();

            let start = Instant::now();
            let has_work = || {
                callers.iter().any(|(caller, thread)| caller.refrain.is_none() && !thread.is_finished())
                    || self.victim.trust().is_ok_and(|trust| !trust.view().has_all_markers())
                    || self.victim.needs_maintenance()
            };
            while start.elapsed() < self.least || (start.elapsed() < 3 * self.least && has_work()) {
                thread::sleep(10 * TICK);
            }
            self.is_over.store(true, Relaxed);

            let seconds = start.elapsed().as_secs_f64();
            let effects = callers.into_iter().map(|(_, thread)| crate::join(thread));
            let effect = effects.process_results(|effects| effects.fold(Effect::default(), Effect::plus))?;
            maintainers.into_iter().try_for_each(crate::join)?;
            let (handed_in, acknowledged) = crate::join(handing)?.into_iter().unzip();
            let (by_meeting, overruns) = crate::join(carrying)?.into_iter().unzip();
            let [about_flooded, about_others] = crate::join(questions)?;
            Ok(Samples {
                planted: plan.planted.facts.len(),
                effect,
                seconds,
                handed_in,
                acknowledged,
                by_meeting,
                overruns,
                about_others,
                about_flooded,
                first_questions: [f64::NAN; 3],
            })
        })
    }

    fn maintain(&self, device: &Device) -> Result<()> {
        while !self.is_over.load(Relaxed) {
            if !(device.needs_maintenance() && device.maintain()?) {
                thread::sleep(TICK);
            }
        }
        Ok(())
    }

    /// The times of the questions about the thief's team, and of those about the others.
    fn ask(&self) -> Result<[Vec<f64>; 2]> {
        let mut times = [Vec::new(), Vec::new()];
        while times[0].is_empty() || !self.is_over.load(Relaxed) {
            for (place, (key, team)) in self.honest.members.iter().enumerate() {
                let (answer, ms) = time(|| self.victim.is_allowed(key, team));
                match answer {
                    Ok(true) => {}
                    // The thief may silence its own team, or put a roster of its own in force there.
                    Ok(false) | Err(Error::Stale(_)) if place == 0 => {}
                    _ => bail!("a member of {team} is allowed, but the answer was {answer:?}"),
                }
                times[usize::from(place > 0)].push(ms);
                thread::sleep(TICK);
            }
        }
        Ok(times)
    }

    /// With uneven pauses, some long enough for the thief's commits to grow while nothing waits for them.
    fn now_and_then<T>(&self, facts: &[Fact], work: impl Fn(&Fact) -> Result<T>) -> Result<Vec<T>> {
        let (mut random, mut samples) = (Random::seed_from_u64(facts[0].id().short()), Vec::new());
        for fact in facts {
            thread::sleep(self.least.mul_f64(random.random_range(0.0..0.22_f64).powi(2)));
            samples.push(work(fact)?);
            if self.is_over.load(Relaxed) {
                break;
            }
        }
        Ok(samples)
    }

    /// The times until it is in force, and until it is acknowledged.
    fn hand_in(&self, revocation: &Fact) -> Result<(f64, f64)> {
        let (in_force, (intakes, acknowledged)) =
            self.watch(revocation, || time(|| self.victim.add_facts(&[revocation])))?;
        ensure!(intakes? == [Intake::Stored], "an honest revocation was not stored");
        Ok((in_force, acknowledged))
    }

    /// The time until it is in force, and the meeting's overrun.
    fn carry(&self, revocation: &Fact) -> Result<(f64, f64)> {
        self.carrier.add_facts(&[revocation])?;
        let mut sides = [self.carrier, self.victim];
        sides.rotate_left(revocation.id().short() as usize % 2);
        let mut since = None;
        let has_had_time = || {
            self.is_in_force(revocation) && since.get_or_insert_with(Instant::now).elapsed() > REST_OF_MEETING
        };
        let (in_force, (outcome, lasted)) = self.watch(revocation, || time(|| meet(sides, has_had_time)))?;
        outcome.map(|_| (in_force, (lasted - in_force - ms(REST_OF_MEETING)).max(0.0)))
    }

    /// Does `work`, which must put `revocation` in force, and says how soon it did.
    fn watch<T: Send>(&self, revocation: &Fact, work: impl FnOnce() -> T + Send) -> Result<(f64, T)> {
        thread::scope(|scope| {
            let (start, worker) = (Instant::now(), scope.spawn(work));
            while !self.is_in_force(revocation) && !worker.is_finished() {
                thread::sleep(TICK / 4);
            }
            let (elapsed, result) = (ms(start.elapsed()), crate::join(worker));
            ensure!(self.is_in_force(revocation), "an honest revocation did not come into force");
            Ok((elapsed, result))
        })
    }

    fn is_in_force(&self, revocation: &Fact) -> bool {
        let is_revoked = |key| self.victim.trust().ok()?.is_revoked(&key).ok();
        revocation.revoked_key().and_then(is_revoked) == Some(true)
    }
}

/// The first dials the second, with nothing between them.
fn meet([dialer, listener]: [&Device; 2], mut is_cut: impl FnMut() -> bool) -> Result<Outcome> {
    let (start, mut sessions) =
        (Instant::now(), [dialer.meet(Side::Dialer)?, listener.meet(Side::Listener)?]);
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) && !is_cut() && start.elapsed() < LONGEST_MEETING {
        for from in 0..2 {
            if let Some(bytes) = sessions[from].transmit() {
                sessions[1 - from].receive(&bytes);
                has_moved = true;
            }
        }
    }
    let [_, report] = sessions.map(|session| session.finish());
    Ok(report.outcome)
}

fn time<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), ms(start.elapsed()))
}
