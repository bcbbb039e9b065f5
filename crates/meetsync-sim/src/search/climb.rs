//! Hill climbing from random starts. The result depends on the options alone, not on threads or caches.

use std::num::{NonZeroU8, NonZeroU32};
use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;
use rayon::prelude::*;

use super::draw::{Draw, simplifications};
use super::judge::{Finding, Objective};
use super::processor::Processor;
use super::radio::RadioSettings;
use super::shape::Shape;
use super::trial::{Case, TrialError, TrialRunner};

/// A climber spends this fraction of its trials on random shapes, and climbs from the worst of them.
const RANDOM_SHARE: u32 = 4;
/// A thief, a flood or a hop is kept only if it adds this much. Idle ones would soak up most variations.
const PART_MUST_GAIN: f64 = 1.03;

#[derive(Clone, Debug, clap::Args)]
pub struct Search {
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many trials each objective gets. A few more then simplify its worst shape.
    #[arg(long, default_value = "800")]
    pub budget: NonZeroU32,
    /// How many independent climbers share those trials. They run in parallel.
    #[arg(long, default_value = "8")]
    pub starts: NonZeroU32,
    /// The most junk in a shape. Large rosters and ground keys count for more than one fact.
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub max_facts: u32,
    /// How often two devices meet at most, while the revocation or the news has not crossed.
    #[arg(long, default_value = "4")]
    pub meetings: NonZeroU8,
    #[command(flatten)]
    pub radio: RadioSettings,
    /// Set by the command, whose option also applies to a replay.
    #[arg(skip = Processor::SERVER)]
    pub processor: Processor,
    /// A climber starts from each of these that suits the objective, and the other climbers at random.
    #[arg(skip)]
    pub origins: Vec<Shape>,
}

/// A case that has been played.
#[derive(Clone, Debug, PartialEq)]
pub struct Scored {
    pub case: Case,
    pub findings: Vec<Finding>,
    near_miss: f64,
}

/// What the search for one objective found.
#[derive(Debug, PartialEq)]
pub struct Worst {
    pub scored: Scored,
    /// For each climber: the worst of its random shapes, and where it climbed to.
    pub climbs: Vec<[Option<Finding>; 2]>,
    /// The same by what a climber maximises: whether it is a breach, and its height less the price of its parts.
    pub harms: Vec<[(bool, f64); 2]>,
    /// The worst breach of each other contract that was seen on the way.
    pub other_breaches: Vec<(Finding, Case)>,
}

#[derive(Debug, thiserror::Error)]
#[error("{error}")]
pub struct FailedCase {
    pub error: TrialError,
    pub case: Case,
}

type Result<T> = std::result::Result<T, Box<FailedCase>>;

impl Scored {
    pub fn finding(&self, objective: Objective) -> Option<Finding> {
        self.findings.iter().find(|finding| finding.objective == objective).copied()
    }

    /// Higher is worse, and any breach is worse than none.
    fn harm(&self, objective: Objective) -> (bool, f64) {
        let Some(finding) = self.finding(objective) else { return (false, 0.0) };
        // These counts stay at zero until the first breach, so something else must show the way up to it.
        let height = match (objective, finding.breaks_contract()) {
            (Objective::WrongYes, false) => self.near_miss,
            (Objective::Unanswered, false) => {
                self.finding(Objective::HonestFacts).map_or(0.0, |news| news.value)
            }
            _ => finding.severity(),
        };
        (finding.breaks_contract(), height / PART_MUST_GAIN.powi(self.case.shape.parts() as i32))
    }
}

impl Search {
    /// `on_trial` is called after each trial, from any thread.
    pub fn run(
        &self,
        runner: &TrialRunner,
        objective: Objective,
        on_trial: &(dyn Fn() + Sync),
    ) -> Result<Worst> {
        let mut seeds = Rng::with_seed(self.seed.rotate_left(8) ^ objective as u64);
        let mut origins = self.origins.iter().filter(|shape| self.is_playable(shape, objective));
        let mut climber = |rng| {
            let draw = Draw { rng, max_facts: self.max_facts };
            Climber {
                search: self,
                runner,
                objective,
                on_trial,
                origin: origins.next(),
                draw,
                breaches: Vec::new(),
            }
        };
        let mut climbers: Vec<Climber> = (0..self.starts.get()).map(|_| climber(seeds.fork())).collect();
        let climbs: Vec<[Scored; 2]> = climbers.par_iter_mut().map(Climber::climb).collect::<Result<_>>()?;
        let summits = climbs.iter().map(|[_, summit]| summit);
        let highest = summits.reduce(|a, b| if b.harm(objective) > a.harm(objective) { b } else { a });
        let scored = self.simplify(runner, objective, highest.expect("there is a climber").clone())?;
        let mut other_breaches = Vec::new();
        for (finding, case) in climbers.iter().flat_map(|climber| &climber.breaches) {
            keep_if_worst(&mut other_breaches, *finding, case);
        }
        let harms = climbs.iter().map(|ends| ends.each_ref().map(|end| end.harm(objective))).collect();
        let climbs = climbs.iter().map(|ends| ends.each_ref().map(|end| end.finding(objective))).collect();
        Ok(Worst { scored, climbs, harms, other_breaches })
    }

    /// Takes out, in one pass, whatever does not add to the harm, so that a person can see what does.
    fn simplify(&self, runner: &TrialRunner, objective: Objective, mut worst: Scored) -> Result<Scored> {
        let mut rejected = 0;
        loop {
            let untried = simplifications(&worst.case.shape).into_par_iter().enumerate().skip(rejected);
            let played = untried
                .filter(|(_, shape)| self.is_playable(shape, objective))
                .map(|(index, shape)| Ok((index, self.play(runner, shape)?)));
            let is_milder = |(_, simpler): &(usize, Scored)| simpler.harm(objective) < worst.harm(objective);
            match played.find_first(|played: &Result<_>| !played.as_ref().is_ok_and(is_milder)) {
                Some(simpler) => (rejected, worst) = simpler?,
                None => return Ok(worst),
            }
        }
    }

    fn is_playable(&self, shape: &Shape, objective: Objective) -> bool {
        shape.cost() <= self.max_facts.into() && objective.applies_to(shape) && shape.check().is_ok()
    }

    fn play(&self, runner: &TrialRunner, shape: Shape) -> Result<Scored> {
        let case = Case { radio: self.radio, processor: self.processor, meetings: self.meetings, shape };
        match catch_unwind(AssertUnwindSafe(|| runner.play(&case))).unwrap_or(Err(TrialError::Panicked)) {
            Ok(trial) => Ok(Scored { case, findings: trial.findings, near_miss: trial.near_miss }),
            Err(error) => Err(Box::new(FailedCase { error, case })),
        }
    }
}

/// Keeps one case for each objective.
pub fn keep_if_worst(breaches: &mut Vec<(Finding, Case)>, finding: Finding, case: &Case) {
    let rank = |finding: &Finding| (finding.breaks_contract(), finding.severity());
    match breaches.iter_mut().find(|(kept, _)| kept.objective == finding.objective) {
        Some(kept) if rank(&finding) > rank(&kept.0) => *kept = (finding, case.clone()),
        Some(_) => {}
        None => breaches.push((finding, case.clone())),
    }
}

struct Climber<'a> {
    search: &'a Search,
    runner: &'a TrialRunner,
    objective: Objective,
    on_trial: &'a (dyn Fn() + Sync),
    origin: Option<&'a Shape>,
    draw: Draw,
    breaches: Vec<(Finding, Case)>,
}

impl Climber<'_> {
    /// Where it started to climb, and where it ended.
    fn climb(&mut self) -> Result<[Scored; 2]> {
        let trials = self.search.budget.get().div_ceil(self.search.starts.get());
        let origin = self.origin;
        let random_trials = if origin.is_some() { 1 } else { trials.div_ceil(RANDOM_SHARE) };
        let mut worst = self.try_drawn(|draw| origin.cloned().unwrap_or_else(|| draw.shape()))?;
        for _ in 1..random_trials {
            worst = worse(self.objective, worst, self.try_drawn(Draw::shape)?);
        }
        let start = worst.clone();
        for _ in random_trials..trials {
            let candidate = self.try_drawn(|draw| draw.variation(&worst.case.shape))?;
            worst = worse(self.objective, worst, candidate);
        }
        Ok([start, worst])
    }

    fn try_drawn(&mut self, next: impl Fn(&mut Draw) -> Shape) -> Result<Scored> {
        loop {
            let shape = next(&mut self.draw);
            if self.search.is_playable(&shape, self.objective) {
                let scored = self.search.play(self.runner, shape)?;
                let others = scored.findings.iter().filter(|finding| finding.objective != self.objective);
                for breach in others.filter(|finding| finding.breaks_contract()) {
                    keep_if_worst(&mut self.breaches, *breach, &scored.case);
                }
                (self.on_trial)();
                return Ok(scored);
            }
        }
    }
}

/// A tie goes to the candidate, so that a climber can cross level ground.
fn worse(objective: Objective, so_far: Scored, candidate: Scored) -> Scored {
    if candidate.harm(objective) >= so_far.harm(objective) { candidate } else { so_far }
}
