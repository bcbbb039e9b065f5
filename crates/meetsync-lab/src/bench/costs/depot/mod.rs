//! How many meetings a second one core serves, while revocations still cross in time.
//!
//! Peers queue for a number of places at the depot, each a standard link. A peer brings a few new facts and takes
//! all that the others brought since its last turn, so that about 300 cross. The number of places is found by halving.

mod feed;
mod visitor;

use std::collections::{HashMap, HashSet, VecDeque};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::fact::{FactId, Key};
use parking_lot::Mutex;

use super::{Args, rows};
use crate::bench::ground::Ground;
use crate::bench::phone::Phone;
use crate::bench::table::Table;
use crate::bench::usage::{cores, on_cores};
use crate::bench::{Bench, median};
use crate::catalog::KeyRef;
use crate::report::Distribution;
use crate::world::{Member, Team};
use feed::Feed;
use visitor::{Depot, Visit, Visitor};

const MEETING_FACTS: usize = 300;
/// For the slowest 1% of revocations.
const ROUND_TRIPS: f64 = 3.0;
/// The places open one by one over this time, and only then does the count begin.
const RAMP: Duration = Duration::from_secs(1);
/// No meeting is shorter than two round trips, which bounds the facts that a peer needs in stock.
const MOST_TURNS_A_SECOND: usize = 10;

/// The depot under one load.
#[derive(Clone, Copy)]
struct Load {
    places: usize,
    /// Of complete meetings.
    per_second: f64,
    facts: f64,
    cpu_ms_each: f64,
    /// The meetings that carried a revocation, either way.
    carriers: usize,
    /// Infinite if misses reach into the slowest 1%.
    round_trips: f64,
}

struct Queue {
    visitors: VecDeque<Visitor>,
    /// Devices of the world that are there to be revoked. What the filler has them sign is thrown away.
    victims: Vec<Member>,
    /// One for each of the first victims.
    revocations: HashMap<FactId, Key>,
    /// One peer brings all that a key signs, so that no fact comes before one that it names.
    bringers: HashMap<KeyRef, usize>,
}

pub fn measure(bench: &Bench, args: &Args, table: &mut Table) -> Result<()> {
    let (mut ground, all) = (bench.ground(args.facts)?, cores()?);
    let (others, own) = all.split_at(all.len() - 1);
    let depot = on_cores(own, || Phone::provisioned(bench, &ground, ground.world.teams[0].devices[2]))?;
    let search = || search(bench, &mut ground, &depot, args);
    let (full, best) = on_cores(if others.is_empty() { own } else { others }, search)?;
    for (name, load) in [("depot, in time", best), ("depot, all at once", Some(full))] {
        let of = |figure: fn(Load) -> f64| load.map_or(f64::NAN, figure);
        let figures = [
            ("meetings a second", load.map_or(0.0, |load| load.per_second)),
            ("places", of(|load| load.places as f64)),
            ("facts a meeting", of(|load| load.facts)),
            ("CPU ms a meeting", of(|load| load.cpu_ms_each)),
            ("meetings with revocations", of(|load| load.carriers as f64)),
            ("slowest 1%, round trips", of(|load| load.round_trips)),
        ];
        rows(name, figures, table);
    }
    Ok(())
}

/// The load with a place for every peer, and the highest at which revocations were in time.
fn search(bench: &Bench, ground: &mut Ground, depot: &Phone, args: &Args) -> Result<(Load, Option<Load>)> {
    let peers = args.peers as usize;
    let teams = &ground.world.teams;
    ensure!(peers <= teams.len(), "this world has teams for only {} peers", teams.len());
    let visitor = |(number, team): (usize, &Team)| {
        Visitor::new(number, Phone::provisioned(bench, ground, team.devices[1])?, MEETING_FACTS / peers)
    };
    let visitors = teams[..peers].iter().enumerate().map(visitor).try_collect()?;
    let victims = teams.iter().filter_map(|team| team.devices.last().copied()).collect();
    let mut queue = Queue { visitors, victims, revocations: HashMap::new(), bringers: HashMap::new() };
    let feed = Feed::follow(depot)?;
    let mut try_with = |places, seconds| {
        queue.stock(ground, (seconds as usize + 2) * MOST_TURNS_A_SECOND);
        let depot = Depot { phone: depot, feed: &feed, revocations: queue.revocations.clone() };
        queue.serve(&depot, places, Duration::from_secs(u64::from(seconds)))
    };

    // Until every peer has had a turn, fewer facts cross and the caches are cold.
    try_with(peers, 1)?;
    let full = try_with(peers, args.seconds)?;
    let mut in_time = Vec::from_iter((full.round_trips <= ROUND_TRIPS).then_some(full));
    let (mut enough, mut too_many) = (if in_time.is_empty() { 0 } else { peers }, peers);
    while enough + 1 < too_many {
        let load = try_with(enough.midpoint(too_many), args.seconds)?;
        if load.round_trips <= ROUND_TRIPS {
            enough = load.places;
            in_time.push(load);
        } else {
            too_many = load.places;
        }
    }
    Ok((full, in_time.into_iter().max_by(|a, b| a.per_second.total_cmp(&b.per_second))))
}

impl Queue {
    /// Signs what every peer will bring in so many turns.
    fn stock(&mut self, ground: &mut Ground, turns: usize) {
        let visitors = self.visitors.make_contiguous();
        visitors.sort_by_key(|visitor| visitor.number);
        let is_victim: HashSet<KeyRef> = self.victims.iter().map(|victim| victim.key).collect();
        while let Some(neediest) = visitors.iter().position(|visitor| visitor.lacks_facts(turns)) {
            let batch = ground.churn(visitors[neediest].facts_per_turn as u32 * 10);
            for (fact, bytes) in batch.facts.iter().zip(batch.bytes) {
                let author = ground.catalog[fact].author;
                if !is_victim.contains(&author) {
                    visitors[*self.bringers.entry(author).or_insert(neediest)].facts.push_back(bytes);
                }
            }
        }
        for visitor in visitors.iter_mut() {
            while visitor.lacks_revocations(turns)
                && let Some(&victim) = self.victims.get(self.revocations.len())
            {
                let bytes = ground.revocation(victim).bytes.concat();
                self.revocations.insert(FactId::of(&bytes), ground.catalog.keys.public(victim.key));
                visitor.revocations.push_back(bytes);
            }
        }
        // Whoever has waited longest is first again.
        visitors.sort_by_key(|visitor| visitor.last_turn);
    }

    fn serve(&mut self, depot: &Depot, places: usize, watch: Duration) -> Result<Load> {
        let (waiting, opened) = (Mutex::new(&mut self.visitors), Instant::now());
        let (from, until) = (opened + RAMP, opened + RAMP + watch);
        let serve_place = |place: usize| -> Result<Vec<Visit>> {
            thread::sleep(RAMP.mul_f64(place as f64 / places as f64));
            let mut visits = Vec::new();
            while Instant::now() < until {
                let mut visitor = waiting.lock().pop_front().context("there are more places than peers")?;
                visits.push(visitor.visit(depot)?);
                waiting.lock().push_back(visitor);
            }
            Ok(visits)
        };
        let (visits, cpu_ms) = thread::scope(|scope| {
            let places = (0..places).map(|place| scope.spawn(move || serve_place(place))).collect_vec();
            let cpu_at = |at: Instant| {
                thread::sleep(at.saturating_duration_since(Instant::now()));
                depot.phone.usage().map(|usage| usage.cpu_ms)
            };
            let (before, after) = (cpu_at(from)?, cpu_at(until)?);
            let visits: Vec<Visit> = places.into_iter().map(crate::join).flatten_ok().try_collect()?;
            anyhow::Ok((visits, after - before))
        })?;

        let counted = visits.iter().filter(|visit| (from..until).contains(&visit.ended));
        let facts = counted.filter_map(|visit| visit.facts).collect_vec();
        // Also those that ended after the count, so that no slow one escapes.
        let late = visits.iter().filter(|visit| visit.ended >= from && visit.has_revocations);
        let revocations = Distribution::of(late.map(|visit| visit.round_trips));
        let load = Load {
            places,
            per_second: facts.len() as f64 / watch.as_secs_f64(),
            cpu_ms_each: cpu_ms / facts.len() as f64,
            facts: median(facts),
            carriers: revocations.samples,
            round_trips: revocations.p99.unwrap_or(f64::INFINITY),
        };
        eprintln!("{places} places: {:.1} a second, slowest 1% {:.2}", load.per_second, load.round_trips);
        Ok(load)
    }
}
