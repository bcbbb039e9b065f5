//! One peer's turn at the depot, and the checks on it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{FactId, Key};
use meetsync_cli::api::Fate;

use super::feed::Feed;
use crate::bench::phone::Phone;
use crate::history::ms;
use crate::link::Shape;

/// A peer brings the revocation of a device in one turn of so many. It takes the others' in nearly every turn.
const TURNS_PER_REVOCATION: usize = 10;

pub struct Depot<'a> {
    pub phone: &'a Phone,
    pub feed: &'a Feed,
    /// Those that are timed, with the device that each revokes.
    pub revocations: HashMap<FactId, Key>,
}

pub struct Visitor {
    pub number: usize,
    pub facts_per_turn: usize,
    /// What it is still to bring.
    pub facts: VecDeque<Vec<u8>>,
    pub revocations: VecDeque<Vec<u8>>,
    phone: Phone,
    feed: Arc<Feed>,
    turns: usize,
    /// How much of the depot's feed it is known to hold.
    taken: usize,
}

pub struct Visit {
    pub ended: Instant,
    /// How many crossed, if the meeting was complete.
    pub facts: Option<f64>,
    pub has_revocations: bool,
    /// From link-up until both sides had them all in force. A meeting that is not complete is a miss.
    pub round_trips: Option<f64>,
}

impl Visitor {
    pub fn new(number: usize, phone: Phone, facts_per_turn: usize) -> Result<Self> {
        let (feed, facts, revocations) = (Feed::follow(&phone)?, VecDeque::new(), VecDeque::new());
        Ok(Self { number, facts_per_turn, facts, revocations, phone, feed, turns: 0, taken: 0 })
    }

    pub fn lacks_facts(&self, turns: usize) -> bool {
        self.facts.len() < turns * self.facts_per_turn
    }

    pub fn lacks_revocations(&self, turns: usize) -> bool {
        self.revocations.len() < turns.div_ceil(TURNS_PER_REVOCATION)
    }

    pub fn visit(&mut self, depot: &Depot) -> Result<Visit> {
        let brought = self.pack()?;
        let (owed, call) = (depot.feed.after(self.taken), self.phone.call(depot.phone, Shape::STANDARD)?);
        let call = call().inspect_err(|error| eprintln!("a miss: {error}"));
        let ended = Instant::now();
        let Ok(call) = call else {
            return Ok(Visit { ended, facts: None, has_revocations: true, round_trips: None });
        };
        self.taken += owed.len();

        let mut in_force = None;
        for (phone, feed, due) in [(depot.phone, depot.feed, &brought), (&self.phone, &*self.feed, &owed)] {
            feed.last_of(due.iter().copied())?;
            let mut client = phone.client.clone();
            for (id, key) in due.iter().filter_map(|id| depot.revocations.get_key_value(id)) {
                ensure!(client.explain(*key, None)?.standing == Standing::Revoked, "{key} is not revoked");
                in_force = in_force.max(feed.last_of([*id])?.filter(|at| *at > call.up));
            }
        }
        let round_trips = in_force.zip(Shape::STANDARD.rtt_ms).map(|(at, rtt_ms)| ms(at - call.up) / rtt_ms);
        let facts = Some((call.report.facts_received + call.report.facts_sent) as f64);
        Ok(Visit { ended, facts, has_revocations: in_force.is_some(), round_trips })
    }

    /// Hands the device what it is to bring this turn.
    fn pack(&mut self) -> Result<Vec<FactId>> {
        self.turns += 1;
        let mut news = self.facts.drain(..self.facts_per_turn.min(self.facts.len())).collect_vec();
        if (self.turns + self.number).is_multiple_of(TURNS_PER_REVOCATION) {
            news.extend(self.revocations.pop_front());
        }
        let results = self.phone.client.add_facts(&news)?;
        ensure!(results.iter().all(|result| result.fate == Fate::Stored), "a new, valid fact was not stored");
        Ok(news.iter().map(|bytes| FactId::of(bytes)).collect())
    }
}
