//! One of a machine's devices, watched without pause, since it may be in several meetings at once.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use meetsync_cli::api::ErrorCode;
use meetsync_cli::{Client, ClientError};
use parking_lot::Mutex;

use super::Clock;
use super::journal::{Entry, Journal};
use crate::ledger::{FactRef, FactSet, Grant, Revoking, Says};
use crate::run::node::{Node, Watch};
use crate::run::questions::{read_roster, true_roster};
use crate::script::NodeRef;

const LONG_POLL: Duration = Duration::from_secs(60);
/// Between two pages of the feed, so that watching a transfer costs less than the transfer.
const BREATH: Duration = Duration::from_millis(10);

pub struct Device<'a> {
    pub number: NodeRef,
    pub node: Node<'a>,
    journal: &'a Journal,
    clock: Clock,
    /// Taken after the node's watch, if both are.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the journal says it holds beyond the world.
    news: FactSet,
    not_in_force: FactSet,
    /// What has arrived, for as long as a visit is open.
    arrivals: VecDeque<(Instant, FactSet)>,
    open_visits: u32,
    visits: u64,
    /// What it could not be handed while it was down.
    waiting: FactSet,
    /// The scripted facts whose effect it has been asked about.
    examined: FactSet,
}

/// A time in which a meeting or the lab brings a device facts.
pub struct Visit<'a, 'b> {
    device: &'b Device<'a>,
    pub began: Instant,
    /// What it held then, beyond the world.
    pub before: FactSet,
    /// The count of visits, if none other was open.
    alone_at: Option<u64>,
}

/// What a visit came to.
pub struct Gains {
    pub arrivals: Vec<(Instant, FactSet)>,
    pub not_in_force: FactSet,
    pub was_alone: bool,
}

impl<'a> Device<'a> {
    pub fn new(number: NodeRef, node: Node<'a>, news: FactSet, journal: &'a Journal, clock: Clock) -> Self {
        Self { number, node, journal, clock, state: Mutex::new(State { news, ..State::default() }) }
    }

    /// Starts it if it is down. It must hold all that it held before, and be stale.
    pub fn start(&self) -> Result<()> {
        let watch = &mut *self.node.watch();
        if self.node.daemon.is_awake() {
            return Ok(());
        }
        self.node.start(watch)?;
        match self.node.request(watch, Client::status) {
            None => self.node.blame(format_args!("did not start; see {}", self.node.daemon.log.display())),
            Some(status) if status.device.stale.is_none() => {
                self.node.blame("was fresh as soon as it started")
            }
            Some(_) => {}
        }
        self.take_note(watch, Instant::now());
        Ok(())
    }

    pub fn kill(&self) {
        let watch = &mut *self.node.watch();
        self.catch_up(watch);
        self.node.note_death();
        self.node.daemon.kill();
    }

    /// Hands it `facts`, and those that have waited. If it is down, they all wait.
    pub fn hand(&self, facts: &FactSet) -> Result<()> {
        let facts = std::mem::take(&mut self.state.lock().waiting) | facts;
        if facts.is_empty() {
            return Ok(());
        }
        let visit = self.visit();
        if visit.is_some() {
            self.node.hand_in_bulk(&facts)?;
        }
        if visit.and_then(Visit::end).is_none() {
            self.state.lock().waiting |= facts;
        }
        Ok(())
    }

    /// `None` if it is down.
    pub fn visit(&self) -> Option<Visit<'a, '_>> {
        let watch = &mut *self.node.watch();
        self.catch_up(watch).then(|| {
            let mut state = self.state.lock();
            state.open_visits += 1;
            state.visits += 1;
            let alone_at = (state.open_visits == 1).then_some(state.visits);
            Visit { device: self, began: Instant::now(), before: state.news.clone(), alone_at }
        })
    }

    /// Stamps each page of the feed as it comes, until the run `is_over` and the process has ended.
    pub fn follow(&self, is_over: &AtomicBool) {
        let mut client = self.node.daemon.client();
        while !is_over.load(Ordering::Relaxed) {
            let cursor = self.node.watch().disk.cursor;
            let Ok(page) = client.arrivals(cursor, LONG_POLL) else {
                sleep(20 * BREATH);
                continue;
            };
            let at = Instant::now();
            let mut watch = self.node.watch();
            if watch.disk.cursor == cursor {
                self.node.absorb(&mut watch.disk, &page, at);
                self.take_note(&mut watch, at);
            }
            drop(watch);
            sleep(BREATH);
        }
    }

    pub fn news(&self) -> FactSet {
        self.state.lock().news.clone()
    }

    /// Asks the privileged questions on which `scripted` facts bear, those it has gained since it last answered
    /// or else `all`. It may say that it is stale; any other answer must follow from its facts.
    pub fn examine(&self, scripted: &FactSet, all: bool) {
        let watch = &mut *self.node.watch();
        let state = self.state.lock();
        let subjects = if all { scripted.clone() } else { (scripted & &state.news) - &state.examined };
        drop(state);
        for fact in subjects {
            let cursor = watch.disk.cursor;
            let held = watch.disk.held.clone();
            let answer = self.node.request(watch, |client| match self.answers_truly(client, fact, &held) {
                Err(error) if error.code() == Some(ErrorCode::Stale) => Ok(None),
                result => result.map(Some),
            });
            // If facts came meanwhile, nobody can say from which it answered.
            if let Some(Some(is_true)) = answer
                && self.catch_up(watch)
                && watch.disk.cursor == cursor
            {
                self.journal.add(Entry::Answers(1));
                self.state.lock().examined.insert(fact);
                if !is_true {
                    self.node
                        .blame(format_args!("answered against its own facts, on the subject of fact {fact}"));
                }
            }
        }
    }

    fn answers_truly(&self, client: &mut Client, fact: FactRef, held: &FactSet) -> Result<bool, ClientError> {
        let (ledger, verdicts) = (&self.node.script.ledger, self.node.verdicts(held));
        Ok(match ledger[fact].says {
            Says::Revocation(Revoking { key, .. })
            | Says::Notice { key, .. }
            | Says::Enrollment(Grant { key, .. }) => {
                client.check(ledger.keys.public(key), None)?.is_yes() == verdicts.is_trusted(key)
            }
            Says::Roster { team, .. } => {
                let scope = ledger[team].parse().expect("a team's path is a scope");
                read_roster(client, &scope)? == true_roster(verdicts, team)
            }
            Says::Charter => true,
        })
    }

    pub fn report_violations(&self) {
        self.node
            .end_event()
            .violations
            .into_iter()
            .for_each(|what| self.journal.add(Entry::Violation(what)));
    }

    fn catch_up(&self, watch: &mut Watch) -> bool {
        let was_read = self.node.catch_up(watch);
        self.take_note(watch, Instant::now());
        was_read
    }

    /// Journals what the feed has shown since the last note.
    fn take_note(&self, watch: &mut Watch, at: Instant) {
        let mut new = watch.disk.held.clone();
        new.remove_range(..self.node.script.world.end);
        new -= &self.state.lock().news;
        if new.is_empty() {
            return;
        }
        let not_in_force = self.node.confirm_revocations(watch, &new);
        for revocation in self.node.script.revocations_known_from(&(&new - &not_in_force)) {
            self.journal.add(Entry::Learnt { device: self.number, revocation, at: self.clock.at(at) });
        }
        self.journal.add(Entry::Holds { device: self.number, facts: new.iter().collect() });
        let mut state = self.state.lock();
        state.news |= &new;
        state.not_in_force |= not_in_force;
        if state.open_visits > 0 {
            state.arrivals.push_back((at, new));
        }
    }
}

impl Visit<'_, '_> {
    /// `None` if the device has gone down.
    pub fn end(self) -> Option<Gains> {
        self.device.catch_up(&mut self.device.node.watch()).then(|| {
            let state = self.device.state.lock();
            let since = state.arrivals.iter().filter(|(_, new)| new.is_disjoint(&self.before));
            Gains {
                arrivals: since.cloned().collect(),
                not_in_force: state.not_in_force.clone(),
                was_alone: self.alone_at == Some(state.visits),
            }
        })
    }
}

impl Drop for Visit<'_, '_> {
    fn drop(&mut self) {
        let mut state = self.device.state.lock();
        state.open_visits -= 1;
        if state.open_visits == 0 {
            state.arrivals.clear();
        }
    }
}
