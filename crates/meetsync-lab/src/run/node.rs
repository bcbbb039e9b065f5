//! A node, and what the lab has seen it to hold.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meetsync::store::Position;
use meetsync_cli::api::Arrivals;
use meetsync_cli::{Client, ClientError, Config, Credentials, DeviceFolder};
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;

use super::agreement::{Footing, Holder, Testimony};
use crate::history::FloodBytes;
use crate::ledger::{CHARTER, FactRef, FactSet, KeyRef, Verdicts, set_of};
use crate::processes::{Daemon, Site};
use crate::progress;
use crate::script::Script;

pub struct Node<'a> {
    pub script: &'a Script,
    pub key: KeyRef,
    pub daemon: Daemon,
    /// Whether a kill has struck during the present event.
    is_struck: AtomicBool,
    watch: Mutex<Watch>,
    notes: Mutex<Notes>,
}

pub struct Watch {
    pub client: Client,
    pub disk: Disk,
    pub backup: Option<Disk>,
    /// Its meetings with witnesses since its start, oldest first.
    pub testimonies: Vec<Testimony>,
}

/// What a node's disk is known to hold. It is backed up, restored and wiped with the disk.
#[derive(Clone)]
pub struct Disk {
    /// The valid facts that its feed has shown.
    pub held: FactSet,
    pub cursor: Position,
    /// Acknowledged, but not yet shown: they wait for their `via`.
    pub owed: FactSet,
    /// Where the world ends in its feed. `None` once it has been wiped.
    pub world_ends: Option<Position>,
    /// What the lab has handed it, and it did not hold already.
    pub handed: FactSet,
    pub footing: Footing,
}

impl Disk {
    /// The world, which ends at `cursor` in the node's feed.
    pub fn of_world(script: &Script, cursor: Position) -> Self {
        let held = set_of(0..script.world.end);
        Self { held, cursor, world_ends: Some(cursor), footing: Footing::Confirmed, ..Self::wiped() }
    }

    pub fn wiped() -> Self {
        let (held, owed, handed) = (FactSet::from([CHARTER]), FactSet::new(), FactSet::new());
        Self { held, cursor: 0, owed, world_ends: None, handed, footing: Footing::Behind }
    }
}

/// What was noticed during the present event.
#[derive(Default)]
pub struct Notes {
    pub violations: Vec<String>,
    /// The revocations of `revoke` events whose keys it came to hold revoked.
    pub learnt: Vec<(FactRef, Instant)>,
    pub flood_bytes: Vec<FloodBytes>,
}

impl<'a> Node<'a> {
    /// Gives every node the world, and starts them.
    pub fn launch_all(script: &'a Script, site: &Arc<Site>, config: &Config) -> Result<Vec<Self>> {
        let bar = progress::bar("starting the nodes", script.nodes.len());
        // All folders first: a process forked while one is being laid out would hold on to its lock for a moment.
        let lay_out = |&key| Ok((key, provision(script, key, site, config)?));
        let daemons = script.nodes.par_iter().map(lay_out).collect::<Result<Vec<_>>>()?;
        let launch = |(key, daemon)| Self::launch(script, key, daemon).inspect(|_| bar.inc(1));
        daemons.into_par_iter().map(launch).collect()
    }

    /// Starts a node that holds just the world.
    pub fn launch(script: &'a Script, key: KeyRef, daemon: Daemon) -> Result<Self> {
        let name = script.ledger.keys.name(key);
        daemon.start()?;
        let mut client = daemon.client();
        let status =
            client.status().with_context(|| format!("{name} did not start; see {}", daemon.log.display()))?;
        let (facts, cursor) = (status.device.facts, status.device.cursor);
        ensure!(
            facts == u64::from(script.world.end),
            "{name} starts with {facts} facts, not the world's {}",
            script.world.end
        );
        Ok(Self::new(script, key, daemon, Disk::of_world(script, cursor)))
    }

    pub fn new(script: &'a Script, key: KeyRef, daemon: Daemon, disk: Disk) -> Self {
        let watch =
            Mutex::new(Watch { client: daemon.client(), disk, backup: None, testimonies: Vec::new() });
        Self { script, key, daemon, is_struck: false.into(), watch, notes: Mutex::default() }
    }

    pub fn name(&self) -> &'a str {
        self.script.ledger.keys.name(self.key)
    }

    pub fn watch(&self) -> MutexGuard<'_, Watch> {
        self.watch.lock()
    }

    pub fn verdicts<'b>(&'b self, held: &'b FactSet) -> Verdicts<'b> {
        self.script.verdicts(held)
    }

    pub fn holder<'b>(&'b self, held: &'b FactSet) -> Holder<'b> {
        Holder { script: self.script, key: self.key, held }
    }

    pub fn blame(&self, what: impl Display) {
        self.notes.lock().violations.push(format!("{} {what}", self.name()));
    }

    /// Makes a request, unless the node is down or paused. Only a kill excuses a failure.
    pub fn request<T>(
        &self,
        watch: &mut Watch,
        request: impl FnOnce(&mut Client) -> Result<T, ClientError>,
    ) -> Option<T> {
        let result = self.daemon.is_awake().then(|| request(&mut watch.client))?;
        if let Err(error) = &result
            && self.daemon.is_awake()
        {
            self.blame(format_args!("failed a request: {error}"));
        }
        result.ok()
    }

    /// Takes in a page of the feed that was received `at`, and returns the facts that are new.
    pub fn absorb(&self, disk: &mut Disk, page: &Arrivals, at: Instant) -> FactSet {
        let ledger = &self.script.ledger;
        let known: Vec<FactRef> = page.ids.iter().filter_map(|id| ledger.find(id)).collect();
        if known.len() < page.ids.len() {
            self.blame(format_args!("holds {} facts that nobody signed", page.ids.len() - known.len()));
        }
        let mut new = FactSet::from_iter(known) - &disk.held;
        if let count @ 1.. = new.intersection_len(ledger.invalid()) {
            self.blame(format_args!("has put {count} facts in force that are not valid"));
            new -= ledger.invalid();
        }
        let is_news = |&fact: &FactRef| {
            ledger[fact].revoked_key().is_some_and(|key| !self.verdicts(&disk.held).is_revoked(key))
        };
        let revocations = self.script.revocations_known_from(&new).into_iter().filter(is_news);
        self.notes.lock().learnt.extend(revocations.map(|fact| (fact, at)));
        disk.held |= &new;
        disk.cursor = page.next;
        new
    }

    /// Reads the feed to its end, and checks that nothing acknowledged is missing. False if it cannot be read.
    pub fn catch_up(&self, watch: &mut Watch) -> bool {
        loop {
            let cursor = watch.disk.cursor;
            let Some(page) = self.request(watch, |client| client.arrivals(cursor, Duration::ZERO)) else {
                return false;
            };
            self.absorb(&mut watch.disk, &page, Instant::now());
            if page.ids.is_empty() {
                break;
            }
        }
        let Disk { held, owed, .. } = &mut watch.disk;
        *owed -= &*held;
        let is_due = |&fact: &FactRef| held.contains(self.script.ledger[fact].via);
        let lost: FactSet = owed.iter().filter(is_due).collect();
        if !lost.is_empty() {
            self.blame(format_args!("lacks {} valid facts that it acknowledged or held before", lost.len()));
            *owed -= lost;
        }
        true
    }

    /// Starts it if it is down, and learns anew what it holds: that must be all that its disk held before.
    pub fn start(&self, watch: &mut Watch) -> Result<()> {
        if self.daemon.address().is_some() {
            return Ok(());
        }
        let last_testimony = std::mem::take(&mut watch.testimonies).pop();
        self.daemon.start()?;
        // The strike may have come before there was a process.
        if self.is_struck.load(Ordering::SeqCst) {
            self.daemon.kill();
        }
        let before = watch.disk.clone();
        let world = before.world_ends.map_or(CHARTER + 1, |_| self.script.world.end);
        watch.disk.held = set_of(0..world);
        watch.disk.cursor = before.world_ends.unwrap_or(0);
        watch.disk.owed |= &before.held;
        let is_relearnt = self.catch_up(watch);
        let known = self.script.revocations_known_from(&before.held);
        self.notes.lock().learnt.retain(|(fact, _)| !known.contains(fact));
        if !is_relearnt {
            watch.disk = before;
            return Ok(());
        }
        // Killed in its last meeting, it may have got further than its feed could show.
        if let Some(mut last) = last_testimony {
            last.lacking = self.script.lacking(&watch.disk.held, &last.lacking);
            watch.disk.footing = watch.disk.footing.after(&last, self.holder(&watch.disk.held));
        }
        if let Some(status) = self.request(watch, Client::status)
            && status.device.facts != watch.disk.held.len()
        {
            self.blame(format_args!(
                "counts {} facts, but should hold {}",
                status.device.facts,
                watch.disk.held.len()
            ));
        }
        Ok(())
    }

    /// Notes how much of each flooder's junk it has taken from peers.
    pub fn note_junk(&self, watch: &mut Watch) {
        self.catch_up(watch);
        let (ledger, from_peers) = (&self.script.ledger, &watch.disk.held - &watch.disk.handed);
        for flooder in self.script.flooders.iter().filter(|flooder| flooder.has_reached(&from_peers)) {
            let junk = &flooder.junk & &from_peers;
            self.notes.lock().flood_bytes.push(FloodBytes {
                flooder: ledger.keys.name(flooder.key).into(),
                node: self.name().into(),
                facts: junk.len(),
                bytes: ledger.bytes_of(&junk),
            });
        }
    }

    pub fn strike(&self) {
        self.note_death();
        self.is_struck.store(true, Ordering::SeqCst);
        self.daemon.kill();
    }

    pub fn note_death(&self) {
        if let Some(status) = self.daemon.take_death() {
            self.blame(format_args!("died unprovoked ({status}); see {}", self.daemon.log.display()));
        }
    }

    pub fn end_event(&self) -> Notes {
        self.note_death();
        self.is_struck.store(false, Ordering::SeqCst);
        std::mem::take(&mut *self.notes.lock())
    }
}

pub fn provision(script: &Script, key: KeyRef, site: &Arc<Site>, config: &Config) -> Result<Daemon> {
    let daemon = site.daemon(script.ledger.keys.name(key));
    let enrollment = script.ledger.enrollments(key).next().filter(|&fact| fact < script.world.end);
    let (secret, credentials) = (script.ledger.keys.secret(key), credentials(script, enrollment)?);
    DeviceFolder::create(daemon.folder.path(), &secret, &credentials, config, Some(&script.snapshot))?;
    Ok(daemon)
}

/// The charter, and the chain down to `enrollment`.
pub fn credentials(script: &Script, enrollment: Option<FactRef>) -> Result<Credentials> {
    Ok(script.ledger.credentials(enrollment.unwrap_or(CHARTER))?)
}
