//! One scenario on many machines, with no master. `docs/fleet.md` has the commands.
//!
//! Each machine makes the world and signs the scenario's facts for itself, starts its share of the devices, and
//! plays its part of a [`Timetable`] by its own clock. It leaves a [`History`].

mod device;
pub mod history;
mod journal;
mod machine;
mod meeting;
mod timetable;
mod usage;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use meetsync::STORE_FORMAT;
use meetsync_cli::Config;

use crate::ledger::FactSet;
use crate::processes::{Program, Site};
use crate::run::node::{Disk, Node, provision};
use crate::scenario::Scenario;
use crate::script::{Action, NodeRef, Script};
use crate::world::Cache;
use device::Device;
pub use history::{History, Run};
use journal::{Entry, Journal};
use machine::Machine;
pub use machine::SAMPLE_EVERY;
pub use timetable::{Pace, Timetable, WallMs, is_setup};

const JOURNAL_FILE: &str = "journal.jsonl";

/// One machine's place in a run.
pub struct Part {
    pub scenario: PathBuf,
    /// Where every machine's lab listens. Its devices take the ports that follow, or any if it is on loopback.
    pub hosts: Vec<SocketAddr>,
    pub index: usize,
    pub pace: Pace,
    /// Gets the journal, the history and the devices' logs. A run rejoins what it finds there.
    pub out: PathBuf,
    pub program: Program,
    pub cache: Cache,
}

/// A machine that has its world, its facts and its timetable.
pub struct Loaded<'a> {
    part: &'a Part,
    script: Script,
    pub timetable: Timetable,
    config: Config,
    scenario_hash: String,
    /// The devices' folders and the scenario's facts.
    folder: PathBuf,
}

impl Part {
    pub fn load(&self) -> Result<Loaded<'_>> {
        ensure!(
            self.index < self.hosts.len(),
            "--index must be below {}, the number of hosts",
            self.hosts.len()
        );
        fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let scenario_hash = hash_of(&self.scenario)?;
        let (index, machines, out) = (self.index, self.hosts.len(), self.out.canonicalize()?);
        let identity = format!("{scenario_hash} {STORE_FORMAT} {index} {machines} {out:?}");
        let folder =
            self.cache.root().join(format!("part-{:.12}", blake3::hash(identity.as_bytes()).to_hex()));
        fs::create_dir_all(&folder)?;
        let scenario = Scenario::read(&self.scenario)?;
        let script = Script::prepare_lasting(&scenario, &self.cache, &folder.join("facts"))?;
        let timetable = Timetable::new(&script.steps, script.nodes.len(), self.hosts.len(), self.pace)?;
        let config = scenario.header.config(self.pace.speed)?;
        Ok(Loaded { part: self, script, timetable, config, scenario_hash, folder })
    }
}

impl Loaded<'_> {
    /// Gives the devices their folders and their backlog, unless they have them.
    pub fn prepare(&self) -> Result<()> {
        let (run, devices) = (self.run(0), self.folder.join("devices"));
        if devices.exists() && self.journal(&run)?.0.world_ends().is_some() {
            return Ok(());
        }
        fs::remove_dir_all(&devices).ok();
        fs::remove_file(self.part.out.join(JOURNAL_FILE)).ok();
        let (site, (journal, _), script) = (self.site()?, self.journal(&run)?, &self.script);
        // All folders first: a process forked while one is being laid out would hold on to its lock for a moment.
        let daemons = crate::in_parallel((1..).zip(self.own_devices()), |(place, device)| {
            let config = Config { listen: self.listen(place)?, ..self.config.clone() };
            Ok((device, provision(script, script.nodes[device], &site, &config)?))
        })?;
        let nodes = crate::in_parallel(daemons, |(device, daemon)| {
            Ok((device, Node::launch(script, script.nodes[device], daemon)?, FactSet::new()))
        })?;
        let world_ends = nodes.first().map_or(0, |(_, node, _)| node.watch().disk.cursor);
        self.machine(&run, &journal, nodes).set_up()?;
        journal.add(Entry::Prepared { world_ends });
        Ok(())
    }

    /// Plays a prepared machine's part of the run that begins at `start`, in seconds since 1970.
    pub fn play(&self, start: u64) -> Result<History> {
        let (run, site, script) = (self.run(start), self.site()?, &self.script);
        let (journal, mut held) = self.journal(&run)?;
        let world_ends = journal.world_ends().context("the machine is not prepared")?;
        let resume = |device| {
            let (news, mut disk) =
                (held.remove(&device).unwrap_or_default(), Disk::of_world(script, world_ends));
            disk.held |= &news;
            (device, Node::new(script, script.nodes[device], site.daemon(script.name(device)), disk), news)
        };
        // Before any device can take the port.
        let address = SocketAddr::new(self.listen(0)?.ip(), self.part.hosts[self.part.index].port());
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        // A large fleet's calls come in bursts.
        rustix::net::listen(&listener, 4096)?;
        let mut hosts = self.part.hosts.clone();
        hosts[self.part.index].set_port(listener.local_addr()?.port());
        let machine =
            Machine { hosts, ..self.machine(&run, &journal, self.own_devices().map(resume).collect()) };
        crate::in_parallel(machine.devices.values(), Device::start)?;
        machine.play(&listener, &self.part.out)?;
        fs::remove_dir_all(&self.folder)?;
        Ok(journal.history())
    }

    pub fn own_devices(&self) -> impl Iterator<Item = NodeRef> {
        (0..self.script.nodes.len()).filter(|&device| self.timetable.machine_of(device) == self.part.index)
    }

    /// Where the machine's device at `place`, counted from 1, listens.
    fn listen(&self, place: u16) -> Result<SocketAddr> {
        let host = self.part.hosts[self.part.index];
        if host.ip().is_loopback() {
            return Ok(SocketAddr::new(host.ip(), 0));
        }
        let port = host
            .port()
            .checked_add(place)
            .context("the devices need more ports; give the host a lower one")?;
        Ok((Ipv4Addr::UNSPECIFIED, port).into())
    }

    fn run(&self, start: u64) -> Run {
        Run {
            scenario: self.scenario_hash.clone(),
            machines: self.part.hosts.len(),
            pace: self.part.pace,
            start,
        }
    }

    fn site(&self) -> Result<Arc<Site>> {
        Site::lasting(self.part.program.clone(), self.folder.join("devices"), self.part.out.join("logs"))
    }

    fn journal(&self, run: &Run) -> Result<(Journal, std::collections::HashMap<NodeRef, FactSet>)> {
        Journal::open(&self.part.out.join(JOURNAL_FILE), run.clone(), self.part.index)
    }

    fn machine<'a>(
        &'a self,
        run: &'a Run,
        journal: &'a Journal,
        nodes: Vec<(NodeRef, Node<'a>, FactSet)>,
    ) -> Machine<'a> {
        let clock = Clock::starting(run.start);
        let device = |(number, node, news)| (number, Device::new(number, node, news, journal, clock));
        let devices: BTreeMap<_, _> = nodes.into_iter().map(device).collect();
        let given = self.script.steps.iter().flat_map(|step| match &step.action {
            Action::Give { facts, .. } => &facts[..],
            _ => &[],
        });
        let (scripted, hosts) = (given.map(|&(_, fact)| fact).collect(), self.part.hosts.clone());
        Machine {
            script: &self.script,
            timetable: &self.timetable,
            run,
            hosts,
            clock,
            journal,
            devices,
            scripted,
        }
    }
}

/// Turns the agreed start into this machine's monotonic time.
#[derive(Clone, Copy)]
struct Clock {
    start: Instant,
}

impl Clock {
    fn starting(start: u64) -> Self {
        let (now, start, since_1970) = (Instant::now(), Duration::from_secs(start), unix_time());
        let start = match start.checked_sub(since_1970) {
            Some(ahead) => now.checked_add(ahead),
            None => now.checked_sub(since_1970 - start),
        };
        Self { start: start.unwrap_or(now) }
    }

    fn instant(self, wall: WallMs) -> Instant {
        self.start + Duration::from_millis(wall.into())
    }

    fn at(self, instant: Instant) -> WallMs {
        instant.saturating_duration_since(self.start).as_millis().try_into().unwrap_or(WallMs::MAX)
    }
}

pub fn unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

pub fn hash_of(scenario: &Path) -> Result<String> {
    let hash =
        File::open(scenario).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(format!("{:.16}", hash.with_context(|| format!("cannot read {}", scenario.display()))?.to_hex()))
}

/// Reads one `host:port` a line.
pub fn read_hosts(path: &Path) -> Result<Vec<SocketAddr>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let resolve = |host: &str| {
        let address = host.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        address
            .with_context(|| format!("`{host}` in {} is not the HOST:PORT of an IPv4 host", path.display()))
    };
    text.split_whitespace().map(resolve).collect()
}
