//! A node: its process, and what the lab has seen it to hold.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meetsync::store::Position;
use meetsync_cli::{Client, ClientError};
use parking_lot::{Mutex, MutexGuard};

use super::journal::{Entry, Joining, Journal, Origin, Past};
use crate::catalog::{CHARTER, FactRef, FactSet, KeyRef, set_of};
use crate::history::FloodBytes;
use crate::judge::{CatchUp, NodeView, WitnessMeeting};
use crate::processes::{Daemon, Sandbox};
use crate::scenario::Answer;
use crate::script::{Action, Kind, NodeRef, Script};

pub struct Node<'a> {
    pub script: &'a Script,
    pub number: NodeRef,
    pub key: KeyRef,
    pub daemon: Daemon,
    pub stale_after: Duration,
    pub journal: Option<Arc<Journal>>,
    /// Whether a `kill` with `after_ms` has come during the present event.
    is_killed_midway: AtomicBool,
    state: Mutex<State>,
    /// Taken after `state`, if both are, and never held for long.
    pub notes: Mutex<Notes>,
    pub glance: Mutex<Glance>,
}

/// What a sample of the machine needs to know of a node, without waiting for its `State`.
#[derive(Clone, Copy, Default)]
pub struct Glance {
    /// Those that it holds beyond the world's, and how many of them are a flood's.
    pub facts: u64,
    pub junk: u64,
    /// Whether it has had a meeting since its start that was long enough for it to answer.
    pub has_met: bool,
    pub is_refusing: bool,
    pub is_upgraded: bool,
    pub is_upgrading: bool,
}

pub struct State {
    pub client: Client,
    pub disk: Disk,
    pub backup: Option<Disk>,
    /// Since its start, oldest first.
    pub witnessed: Vec<WitnessMeeting>,
    /// The peer of each.
    pub open_meetings: Vec<KeyRef>,
    /// How many meetings and requests have begun that can bring it facts.
    pub deliveries: u64,
    /// What it could not be handed while it was down, in a run by the clock.
    pub deferred: FactSet,
    /// The named facts whose effect the lab has asked it about.
    pub probed: FactSet,
}

/// What a node's disk is known to hold. It is backed up, restored and wiped with the disk.
#[derive(Clone)]
pub struct Disk {
    /// The valid facts that its feed has shown.
    pub held: FactSet,
    pub cursor: Position,
    /// Acknowledged, but not yet shown: they wait for their `via`.
    pub owed: FactSet,
    /// Revocations that its feed showed, but that it did not act on.
    pub not_in_force: FactSet,
    /// `None` once it has been wiped.
    pub origin: Option<Origin>,
    /// What the lab has handed it, and it did not hold already.
    pub handed: FactSet,
    pub catch_up: CatchUp,
}

impl Disk {
    pub fn wiped() -> Self {
        let (held, (owed, not_in_force, handed)) = (FactSet::from([CHARTER]), Default::default());
        Self { held, cursor: 0, owed, not_in_force, origin: None, handed, catch_up: CatchUp::Behind }
    }
}

/// What was noticed during the present event.
#[derive(Default)]
pub struct Notes {
    pub violations: Vec<String>,
    /// The revocations of `revoke` events whose keys it came to hold revoked, and the removals that it came to hold.
    pub learnt: Vec<(FactRef, Instant)>,
    /// What it said of removed members, each with the line of its removal.
    pub visits: Vec<(usize, Instant, Answer)>,
    pub flood_bytes: Vec<FloodBytes>,
    pub answers_checked: u64,
}

impl<'a> Node<'a> {
    /// One that is not running, and may have no folder yet.
    pub fn new(
        script: &'a Script,
        number: NodeRef,
        sandbox: &Arc<Sandbox>,
        stale_after: Duration,
        journal: Option<Arc<Journal>>,
    ) -> Self {
        let (key, daemon) = (script.nodes[number], sandbox.daemon(script.name(number)));
        let state = Mutex::new(State {
            client: daemon.client(),
            disk: Disk::wiped(),
            backup: None,
            witnessed: Vec::new(),
            open_meetings: Vec::new(),
            deliveries: 0,
            deferred: FactSet::new(),
            probed: FactSet::new(),
        });
        let (is_killed_midway, notes, glance) = Default::default();
        Self { script, number, key, daemon, stale_after, journal, is_killed_midway, state, notes, glance }
    }

    /// Its first start, from a snapshot of the facts before `facts`.
    pub fn launch(&self, facts: FactRef) -> Result<()> {
        self.daemon.start()?;
        let (state, name) = (&mut *self.state(), self.name());
        let failure = || format!("{name} did not start; see {}", self.daemon.log.display());
        let status = state.client.status().with_context(failure)?.device;
        let origin = Origin { facts, cursor: status.cursor };
        state.disk = self.provisioned(origin);
        let facts = state.disk.held.len();
        ensure!(status.facts == facts, "{name} starts with {} facts, not {facts}", status.facts);
        self.check_start(state);
        self.write_down(Entry::Provisioned { node: self.number, origin })
    }

    fn provisioned(&self, origin: Origin) -> Disk {
        let script = self.script;
        let (held, catch_up) = if script.kind(self.number) == Kind::New {
            let chain =
                script.catalog.enrollments(self.key).take(1).flat_map(|fact| script.catalog.path(fact));
            (chain.chain([CHARTER]).collect(), CatchUp::New { is_briefed: false })
        } else {
            (script.provisioned_with(script.kind(self.number), origin.facts), CatchUp::Confirmed)
        };
        Disk { held, cursor: origin.cursor, origin: Some(origin), catch_up, ..Disk::wiped() }
    }

    /// In the journal, if there is one.
    pub fn write_down(&self, entry: Entry) -> Result<()> {
        self.journal.as_ref().map_or(Ok(()), |journal| journal.add(&entry))
    }

    /// A power cut does not undo a briefing, so it may not undo the lab's knowledge of one.
    pub fn note_joining(&self, state: &State) {
        if self.script.kind(self.number) == Kind::New {
            let stage = Joining { catch_up: state.disk.catch_up, meeting: state.open_meetings.clone() };
            if let Err(error) = self.write_down(Entry::Joining { node: self.number, stage }) {
                self.blame(format_args!("could not be followed: {error:#}"));
            }
        }
    }

    /// Of a peer that it was meeting when the machine died, the lab knows only that a witness holds its part of the world.
    fn resume_joining(&self, disk: &mut Disk, joining: &Joining) {
        let script = self.script;
        disk.catch_up = joining.meeting.iter().fold(joining.catch_up, |catch_up, &peer| {
            let offered = script.kept_by(script.kind_of(peer), set_of(0..script.world.end));
            let met = WitnessMeeting::new(peer, script.lacking(&disk.held, &offered));
            catch_up.after(&met, self.view(&disk.held))
        });
    }

    /// Starts it on the folder that an earlier start of the lab left.
    pub fn resume(&self, past: &Past) -> Result<()> {
        let state = &mut *self.state();
        state.disk = self.provisioned(past.origin);
        state.disk.held |= &past.held;
        if past.upgrade.is_some() {
            self.upgrade()?;
        }
        for step in &self.script.steps {
            if let Action::Flood { facts, to } = &step.action
                && to.contains(&self.number)
            {
                state.disk.handed.insert_range(facts.clone());
            }
        }
        // The crash may have come before the history could tell of these.
        let known = self.script.news_known_from(&state.disk.held);
        self.start(state)?;
        if let Some(joining) = &past.joining {
            self.resume_joining(&mut state.disk, joining);
        }
        self.notes.lock().learnt.extend(known.into_iter().map(|fact| (fact, Instant::now())));
        Ok(())
    }

    /// Starts it if it is down, and learns anew what it holds: that must be all that its disk held before.
    pub fn start(&self, state: &mut State) -> Result<()> {
        if self.daemon.address().is_some() {
            return Ok(());
        }
        self.glance.lock().has_met = false;
        let last_met = std::mem::take(&mut state.witnessed).pop();
        self.daemon.start()?;
        // The kill may have come before there was a process.
        if self.is_killed_midway.load(Ordering::SeqCst) {
            self.daemon.kill();
        }
        let before = state.disk.clone();
        let at_first = before.origin.map_or_else(Disk::wiped, |origin| self.provisioned(origin));
        (state.disk.held, state.disk.cursor) = (at_first.held, at_first.cursor);
        state.disk.owed |= &before.held;
        let is_relearnt = self.read_feed(state);
        let known = self.script.news_known_from(&before.held);
        self.notes.lock().learnt.retain(|(fact, _)| !known.contains(fact));
        if !is_relearnt {
            state.disk = before;
            return Ok(());
        }
        // Killed in its last meeting, it may have got further than its feed could show.
        if let Some(mut last) = last_met {
            last.lacking = self.script.lacking(&state.disk.held, &last.lacking);
            state.disk.catch_up = state.disk.catch_up.after(&last, self.view(&state.disk.held));
            self.note_joining(state);
        }
        self.check_start(state);
        Ok(())
    }

    pub fn check_start(&self, state: &mut State) {
        let Some(status) = self.request(state, Client::status) else { return };
        let (facts, held) = (status.device.facts, state.disk.held.len());
        if facts != held {
            self.blame(format_args!("counts {facts} facts, but should hold {held}"));
        }
        if status.device.stale.is_none() {
            self.blame("was fresh as soon as it started");
        }
    }

    pub fn name(&self) -> &'a str {
        self.script.catalog.keys.name(self.key)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn view<'b>(&'b self, held: &'b FactSet) -> NodeView<'b> {
        NodeView { script: self.script, key: self.key, held }
    }

    /// Notes a violation.
    pub fn blame(&self, what: impl Display) {
        self.notes.lock().violations.push(format!("{} {what}", self.name()));
    }

    /// Makes a request, unless the node is down or paused. Only a kill excuses a failure.
    pub fn request<T>(
        &self,
        state: &mut State,
        request: impl FnOnce(&mut Client) -> Result<T, ClientError>,
    ) -> Option<T> {
        let result = self.daemon.is_awake().then(|| request(&mut state.client))?;
        if let Err(error) = &result
            && self.daemon.is_awake()
        {
            self.blame(format_args!("failed a request: {error}"));
        }
        result.ok()
    }

    pub fn kill_midway(&self) {
        self.note_death();
        self.is_killed_midway.store(true, Ordering::SeqCst);
        self.daemon.kill();
    }

    pub fn note_death(&self) {
        if let Some(status) = self.daemon.take_death() {
            self.blame(format_args!("died unprovoked ({status}); see {}", self.daemon.log.display()));
        }
    }

    pub fn end_event(&self) -> Notes {
        self.note_death();
        self.is_killed_midway.store(false, Ordering::SeqCst);
        std::mem::take(&mut *self.notes.lock())
    }
}
