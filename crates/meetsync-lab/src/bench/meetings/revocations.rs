//! Round trips from link-up until carried revocations are durable and in force.
//!
//! The link is cut as soon as they are, and the rest crosses over loopback, which is faster and is not timed.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::Outcome;
use meetsync_cli::api::Answer;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::thieves::{Rank, Thief};
use super::traffic::{self, Revoked, Traffic, uneven};
use super::{Figures, MEETING, Stage, checks, mean, side_by_side};
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Phone;
use crate::catalog::{FactSet, KeyRef};
use crate::history::ms;
use crate::link::{Shape, dial_until};
use crate::report::Distribution;
use crate::world::Member;

const MOST_THIEVES: usize = 30;
/// The ranks in which a pair's thieves appear. Each pair begins one place further.
const RANKS: [Rank; 5] = [Rank::TeamAdmin, Rank::Coordinator, Rank::Tablet, Rank::TeamAdmin, Rank::Tablet];
/// The most junk of a new thief that both sides hold already.
const MOST_OLD_JUNK: usize = 1000;
/// The most new junk of a lone thief on one side. Each of 30 thieves brings a tenth of that.
const MOST_NEW_JUNK: f64 = 400.0;
/// The most everyday facts that one side brings.
const MOST_NEWS: usize = 300;
/// How long the follower of a feed may outlive its meeting.
const LONG_POLL: Duration = Duration::from_millis(200);

pub struct Carried {
    pub keys: RangeInclusive<usize>,
    pub thieves: Thieves,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Thieves {
    None,
    /// The revoked keys are outside their teams, and outside a stolen coordinator's region.
    Elsewhere,
    InTheTeam,
}

/// One meeting, with all its facts signed.
struct Plan {
    /// Junk that both sides are handed first.
    old_junk: Batch,
    /// What each side is handed then.
    hands: [Batch; 2],
    honest: FactSet,
    carrier: usize,
    revoked: Vec<KeyRef>,
    /// A key that is trusted, and one that nobody has enrolled.
    asked: [KeyRef; 2],
}

/// What one meeting showed.
struct Sample {
    round_trips: Option<f64>,
    /// Whether the taker refused each of the plan's questions afterwards.
    refused: [bool; 2],
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground, carried: &Carried) -> Result<Figures> {
    let plan = |pair| plan(ground, carried, pair, stage.meetings_of_a_pair());
    let (devices, plans): (Vec<_>, Vec<_>) = (0..stage.pairs).map(plan).process_results(|it| it.unzip())?;
    let ground = &*ground;
    let pairs = side_by_side(devices, |who| stage.pair(ground, who))?;
    let samples = side_by_side(pairs.into_iter().zip(plans), |(mut pair, plans)| {
        let samples = plans.iter().map(|plan| play(&mut pair, ground, plan, carried.thieves));
        // The pair is kept, since deleting its files would hold up the others' syncs.
        Ok((samples.collect::<Result<Vec<_>>>()?, pair))
    })?;
    let samples = samples.iter().flat_map(|(samples, _)| samples).collect_vec();
    let refused =
        |question: usize| 100.0 * mean(samples.iter().map(|it| u8::from(it.refused[question]).into()));
    let mut figures = spread(samples.iter().map(|sample| sample.round_trips));
    figures.extend([("members refused, %", refused(0)), ("unknown keys refused, %", refused(1))]);
    Ok(figures)
}

/// A percentile that falls on a miss is not a number.
pub(super) fn spread(round_trips: impl IntoIterator<Item = Option<f64>>) -> Figures {
    let Distribution { samples, misses, p50, p99, max } = Distribution::of(round_trips);
    let [median, slowest, worst] = [p50, p99, max].map(|figure| figure.unwrap_or(f64::NAN));
    vec![
        ("median", median),
        ("slowest", slowest),
        ("worst", worst),
        ("samples", samples as f64),
        ("missed", misses as f64),
    ]
}

/// Over a pair's meetings the live thieves grow from 1 to 30, by the same factor each time.
fn plan(
    ground: &mut Ground,
    carried: &Carried,
    pair: usize,
    meetings: usize,
) -> Result<([Member; 2], Vec<Plan>)> {
    let mut traffic = Traffic::new(ground)?;
    let devices = [traffic.phone(ground)?, traffic.phone(ground)?];
    // A small world has no room for all of them.
    let most_thieves = MOST_THIEVES.min(ground.world.teams.len() / 10);
    let ranks =
        RANKS.iter().cycle().skip(pair).take(if carried.thieves == Thieves::None { 0 } else { most_thieves });
    let thieves: Vec<Thief> = ranks.map(|&rank| Thief::new(rank, ground, &mut traffic)).try_collect()?;
    let (mut plans, mut live, mut taken) = (Vec::new(), 0, HashSet::new());
    for meeting in 0..meetings {
        let mut old_junk = Batch::default();
        let due = (thieves.len() as f64).powf((meeting + 1) as f64 / meetings as f64).round() as usize;
        for thief in &thieves[std::mem::replace(&mut live, due)..due] {
            let facts = ground.random.random_range(0..=MOST_OLD_JUNK);
            old_junk.append(thief.flood(ground, facts));
        }
        let count = ground.random.random_range(carried.keys.clone());
        let Revoked { keys: revoked, batch } = match carried.thieves {
            Thieves::InTheTeam => revoke_beside(ground, &thieves[..live], &mut taken)?,
            _ => traffic.revoke_any(ground, count)?,
        };
        let (carrier, mut honest) = (ground.random.random_range(0..2), batch.facts.clone());
        let mut pieces = [Vec::new(), Vec::new()];
        pieces[carrier].push(batch);
        let hands = pieces.map(|mut pieces| {
            let count = if ground.random.random() { uneven(&mut ground.random, MOST_NEWS) } else { 0 };
            let news = traffic.news(ground, count);
            honest |= &news.facts;
            pieces.push(news);
            for thief in &thieves[..live] {
                let most = MOST_NEW_JUNK / (live as f64).powf(2.0 / 3.0);
                let facts = ground.random.random_range(0..=most as usize);
                pieces.push(thief.flood(ground, facts));
            }
            // The revocation is not always the latest thing that its carrier took.
            pieces.shuffle(&mut ground.random);
            let mut hand = Batch::default();
            pieces.into_iter().for_each(|piece| hand.append(piece));
            hand
        });
        let stranger = ground.catalog.keys.named(&format!("stranger-{pair}-{meeting}"));
        let asked = [traffic.draw(ground, |_, _| true)?.key, stranger];
        plans.push(Plan { old_junk, hands, honest, carrier, revoked, asked });
    }
    Ok((devices, plans))
}

/// Revokes a plain device of a team in which one of `thieves` is at work.
fn revoke_beside(ground: &mut Ground, thieves: &[Thief], taken: &mut HashSet<KeyRef>) -> Result<Revoked> {
    let is_flooded = |admin: KeyRef| thieves.iter().any(|thief| thief.team_admin.key == admin);
    let is_free = |key| !taken.contains(&key) && thieves.iter().all(|thief| thief.stolen.key != key);
    let teams = ground.world.teams.iter().filter(|team| is_flooded(team.devices[0].key));
    let candidates =
        teams.flat_map(|team| &team.devices[1..]).filter(|it| is_free(it.key)).copied().collect_vec();
    let victim =
        *candidates.choose(&mut ground.random).context("the thieves' teams are used up; use more --pairs")?;
    taken.insert(victim.key);
    Ok(traffic::revoke(ground, &[victim]))
}

fn play(pair: &mut [Phone; 2], ground: &Ground, plan: &Plan, thieves: Thieves) -> Result<Sample> {
    for (phone, hand) in pair.iter_mut().zip(&plan.hands) {
        for batch in [&plan.old_junk, hand].into_iter().filter(|batch| !batch.bytes.is_empty()) {
            checks::give(phone, ground, batch)?;
        }
    }
    pair.iter_mut().try_for_each(Phone::settle)?;
    let round_trips = deliver(pair, ground, plan.carrier, &plan.revoked)?.round_trips();

    let address = pair[1].address()?;
    let report = pair[0].client.meet(address, None)?;
    let may_be_partial = thieves != Thieves::None && report.outcome == Outcome::Partial;
    ensure!(report.outcome == Outcome::Complete || may_be_partial, "a meeting did not complete: {report:?}");
    checks::swapped(pair.each_mut(), ground)?;
    for phone in pair.iter_mut() {
        // In a full subtree even an honest notice may be declined.
        if thieves != Thieves::InTheTeam {
            checks::holds(phone, ground, &plan.honest)?;
        }
        if report.outcome == Outcome::Complete {
            plan.hands.iter().try_for_each(|hand| checks::holds(phone, ground, &hand.facts))?;
        }
    }
    let taker = &mut pair[1 - plan.carrier];
    checks::in_force(taker, ground, &plan.revoked)?;
    let [member, stranger] = plan.asked.map(|key| ground.catalog.keys.public(key));
    let refused = [
        checks::is_refused(taker, member, Answer::Trusted)?,
        checks::is_refused(taker, stranger, Answer::Untrusted)?,
    ];
    Ok(Sample { round_trips, refused })
}

/// When a link came up, and when its revocations were first seen to be in force, if they were.
#[derive(Clone, Copy)]
pub(super) struct Crossing {
    pub up: Instant,
    pub arrival: Option<Instant>,
}

impl Crossing {
    pub fn round_trips(self) -> Option<f64> {
        let took = self.arrival.map(|at| at - self.up).filter(|&took| took <= MEETING);
        took.zip(Shape::STANDARD.rtt_ms).map(|(took, rtt_ms)| ms(took) / rtt_ms)
    }
}

/// The first of `pair` dials. The revocations have arrived once the feed of the side that is not the `carrier` has shown
/// them all, if it does before the link is cut. They must be in force from that moment.
pub(super) fn deliver(
    pair: &mut [Phone; 2],
    ground: &Ground,
    carrier: usize,
    revoked: &[KeyRef],
) -> Result<Crossing> {
    let (dialer, address) = (pair[0].client.clone(), pair[1].address()?);
    let (has_arrived, is_link_down) = (AtomicBool::new(false), AtomicBool::new(false));
    let taker = &mut pair[1 - carrier];
    let follow = || -> Result<Option<Instant>> {
        let mut awaited: HashSet<KeyRef> = revoked.iter().copied().collect();
        loop {
            let was_link_down = is_link_down.load(Ordering::SeqCst);
            let (page, at) = taker.next_page(ground, LONG_POLL)?;
            for key in page.iter().filter_map(|fact| ground.catalog[fact].revoked_key()) {
                awaited.remove(&key);
            }
            if awaited.is_empty() {
                has_arrived.store(true, Ordering::SeqCst);
                return checks::in_force(taker, ground, revoked).map(|()| Some(at));
            } else if was_link_down && page.is_empty() {
                return Ok(None);
            }
        }
    };
    let (call, arrival) = thread::scope(|scope| {
        let follower = scope.spawn(follow);
        let has_arrived = || has_arrived.load(Ordering::SeqCst);
        let call = dial_until(dialer, address, Shape::STANDARD, MEETING, || true, has_arrived);
        is_link_down.store(true, Ordering::SeqCst);
        (call, crate::join(follower))
    });
    let (up, _) = call?.link.context("the link never came up")?;
    let arrival = arrival?;
    ensure!(arrival.is_none_or(|at| at > up), "a device held a revocation before it was carried there");
    Ok(Crossing { up, arrival })
}
