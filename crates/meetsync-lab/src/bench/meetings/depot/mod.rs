//! How many meetings a second one core serves.
//!
//! Each peer calls the depot again and again, over its own standard link. It brings a few new facts and takes all that
//! the others brought since its last turn, so that about 300 cross.

mod feed;
mod visitor;

use std::collections::{HashMap, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use meetsync::fact::{FactId, Key};

use super::{Figures, Stage, side_by_side};
use crate::bench::ground::Ground;
use crate::bench::median;
use crate::bench::phone::Phone;
use crate::bench::usage::{cores, on_cores};
use crate::catalog::KeyRef;
use crate::history::ms;
use crate::report::Distribution;
use crate::world::Member;
use feed::Feed;
use visitor::{Depot, Visit, Visitor};

const MEETING_FACTS: usize = 300;
/// The peers begin one by one over this time, and only then does the count begin.
const RAMP: Duration = Duration::from_secs(1);
/// No meeting is shorter than two round trips, which bounds the facts that a peer needs in stock.
const MOST_TURNS_A_SECOND: usize = 10;

struct Queue {
    visitors: Vec<Visitor>,
    /// Devices of the world that are there to be revoked. What the filler has them sign is thrown away.
    victims: Vec<Member>,
    /// One for each of the first victims.
    revocations: HashMap<FactId, Key>,
    /// One peer brings all that a key signs, so that no fact comes before one that it names.
    bringers: HashMap<KeyRef, usize>,
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground) -> Result<Figures> {
    let all = cores()?;
    let (others, own) = all.split_at(all.len() - 1);
    let depot = on_cores(own, || stage.phone(ground, 1, ground.world.teams[0].devices[2]))?;
    on_cores(if others.is_empty() { own } else { others }, || besiege(stage, ground, &depot))
}

fn besiege(stage: &Stage, ground: &mut Ground, depot: &Phone) -> Result<Figures> {
    let (peers, teams) = (stage.pairs, &ground.world.teams);
    ensure!(peers <= teams.len(), "this world has teams for only {} peers", teams.len());
    let visitors = side_by_side(teams[..peers].iter().enumerate(), |(number, team)| {
        Visitor::new(number, stage.phone(ground, 0, team.devices[1])?, MEETING_FACTS / peers)
    })?;
    let victims = teams.iter().filter_map(|team| team.devices.last().copied()).collect();
    let mut queue = Queue { visitors, victims, revocations: HashMap::new(), bringers: HashMap::new() };
    let feed = Feed::follow(depot)?;
    let mut serve_for = |seconds: usize| {
        queue.stock(ground, (seconds + 2) * MOST_TURNS_A_SECOND);
        let depot = Depot { phone: depot, feed: &feed, revocations: queue.revocations.clone() };
        queue.serve(&depot, Duration::from_secs(seconds as u64))
    };
    // Until every peer has had a turn, fewer facts cross and the caches are cold.
    serve_for(1)?;
    serve_for(stage.meetings)
}

impl Queue {
    /// Signs what every peer will bring in so many turns.
    fn stock(&mut self, ground: &mut Ground, turns: usize) {
        let visitors = &mut self.visitors;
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
    }

    fn serve(&mut self, depot: &Depot, watch: Duration) -> Result<Figures> {
        let (peers, opened) = (self.visitors.len(), Instant::now());
        let (from, until) = (opened + RAMP, opened + RAMP + watch);
        let call_again_and_again = |visitor: &mut Visitor| {
            thread::sleep(RAMP.mul_f64(visitor.number as f64 / peers as f64));
            std::iter::from_fn(|| (Instant::now() < until).then(|| visitor.visit(depot)))
                .collect::<Result<Vec<Visit>>>()
        };
        let (visits, cpu_ms) = thread::scope(|scope| {
            let visits = scope.spawn(|| side_by_side(&mut self.visitors, call_again_and_again));
            let cpu_at = |at: Instant| {
                thread::sleep(at.saturating_duration_since(Instant::now()));
                depot.phone.usage().map(|usage| usage.cpu_ms)
            };
            let (before, after) = (cpu_at(from)?, cpu_at(until)?);
            anyhow::Ok((crate::join(visits)?.into_iter().flatten().collect_vec(), after - before))
        })?;

        let counted = visits.iter().filter(|visit| (from..until).contains(&visit.ended));
        let facts = counted.filter_map(|visit| visit.facts).collect_vec();
        // Also those that ended after the count, so that no slow one escapes.
        let late = visits.iter().filter(|visit| visit.ended >= from && visit.has_revocations);
        let revocations = Distribution::of(late.map(|visit| visit.round_trips));
        Ok(vec![
            ("meetings a second", facts.len() as f64 / watch.as_secs_f64()),
            ("CPU ms a meeting", cpu_ms / facts.len() as f64),
            ("core in use, %", 100.0 * cpu_ms / ms(watch)),
            ("facts a meeting", median(facts)),
            ("slowest 1% of revocations", revocations.p99.unwrap_or(f64::NAN)),
        ])
    }
}
