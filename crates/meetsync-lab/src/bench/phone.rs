//! A real `meetsync serve` process under measurement, and meetings between two.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meetsync::store::Position;
use meetsync::{Outcome, Report};
use meetsync_cli::api::Fate;
use meetsync_cli::{Client, Config, DeviceFolder};

use super::Bench;
use super::build::Build;
use super::ground::{Batch, Ground};
use super::usage::Usage;
use crate::catalog::{CHARTER, FactSet, set_of};
use crate::link::{Shape, Traffic, dial};
use crate::processes::Daemon;
use crate::world::Member;
use crate::world::credentials;

/// For a meeting that is not meant to be cut.
pub const PATIENCE: Duration = Duration::from_secs(3600);

pub struct Phone {
    pub daemon: Daemon,
    pub client: Client,
    /// What its feed has shown, up to `cursor`.
    pub held: FactSet,
    cursor: Position,
}

impl Phone {
    /// A running device that holds the world, and its own chain.
    pub fn provisioned(bench: &Bench, ground: &Ground, who: Member) -> Result<Self> {
        Self::start(bench, ground, who, true)?.holding_the_world(ground, who)
    }

    /// The same for any build, since it is laid out by that build's own commands.
    pub fn of_build(build: &Build, bench: &Bench, ground: &Ground, who: Member) -> Result<Self> {
        let daemon = bench.site.daemon(&bench.new_name());
        build.lay_out(&daemon, ground, who)?;
        Self::started(daemon)?.holding_the_world(ground, who)
    }

    fn holding_the_world(mut self, ground: &Ground, who: Member) -> Result<Self> {
        (self.held, self.cursor) = (set_of(0..ground.world.end), self.client.status()?.device.cursor);
        self.held.extend(ground.catalog.path(who.enrollment));
        self.confirm(ground, &FactSet::new())?;
        Ok(self)
    }

    /// A running device that holds only its own chain.
    pub fn empty(bench: &Bench, ground: &Ground, who: Member) -> Result<Self> {
        Self::start(bench, ground, who, false)
    }

    fn start(bench: &Bench, ground: &Ground, who: Member, has_world: bool) -> Result<Self> {
        let daemon = bench.site.daemon(&bench.new_name());
        let config = Config {
            listen: std::net::SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(),
            ..Config::default()
        };
        let (secret, credentials) =
            (ground.catalog.keys.secret(who.key), credentials(&ground.catalog, who.enrollment)?);
        let snapshot = has_world.then_some(ground.snapshot.as_path());
        let folder = DeviceFolder::create(daemon.folder.path(), &secret, &credentials, &config, snapshot)?;
        if has_world {
            folder.declared_current(&config)?;
        }
        Self::started(daemon)
    }

    fn started(daemon: Daemon) -> Result<Self> {
        let client = daemon.client().with_timeout(PATIENCE);
        let phone = Self { daemon, client, held: FactSet::from([CHARTER]), cursor: 0 };
        phone.restart()?;
        Ok(phone)
    }

    /// A new process, and so a new [`Usage`].
    pub fn restart(&self) -> Result<()> {
        self.daemon.kill();
        self.daemon.start()?;
        self.address().map(drop)
    }

    pub fn address(&self) -> Result<SocketAddr> {
        self.daemon.address().with_context(|| format!("a node is down; see {}", self.daemon.log.display()))
    }

    pub fn usage(&self) -> Result<Usage> {
        Usage::of(self.daemon.pid().context("a node is down")?)
    }

    pub fn give(&mut self, ground: &Ground, batch: &Batch) -> Result<()> {
        self.hand(batch)?;
        self.confirm(ground, &batch.facts)
    }

    /// As [`Self::give`], for work that is timed: the caller confirms it later.
    pub fn hand(&mut self, batch: &Batch) -> Result<()> {
        let results = self.client.add_facts(&batch.bytes)?;
        ensure!(results.iter().all(|result| result.fate == Fate::Stored), "a new, valid fact was not stored");
        Ok(())
    }

    /// Waits until sealing and merging are done.
    pub fn settle(&mut self) -> Result<()> {
        self.daemon.wait_for_maintenance()
    }

    /// Follows its feed until that has shown `new`, and nothing else. Returns when the last of them came.
    pub fn follow(&mut self, ground: &Ground, new: &FactSet, wait: Duration) -> Result<Instant> {
        let (mut missing, mut at) = (new - &self.held, Instant::now());
        while !missing.is_empty() {
            let page = self.client.arrivals(self.cursor, wait)?;
            at = Instant::now();
            ensure!(!page.ids.is_empty(), "a node lacks {} facts that it should hold", missing.len());
            let arrived: Option<FactSet> = page.ids.iter().map(|id| ground.catalog.find(id)).collect();
            let arrived = arrived.filter(|arrived| arrived.is_subset(&missing));
            missing -= arrived.context("a node holds a fact that it was never sent")?;
            self.cursor = page.next;
        }
        self.held |= new;
        Ok(at)
    }

    /// Checks that it has gained exactly `new`.
    pub fn confirm(&mut self, ground: &Ground, new: &FactSet) -> Result<()> {
        self.follow(ground, new, Duration::ZERO)?;
        let facts = self.client.status()?.device.facts;
        ensure!(facts == self.held.len(), "a node counts {facts} facts, not {}", self.held.len());
        Ok(())
    }

    /// Reads its feed to the end, and returns what is new.
    pub fn gains(&mut self, ground: &Ground) -> Result<FactSet> {
        let mut new = FactSet::new();
        loop {
            let (page, _) = self.next_page(ground, Duration::ZERO)?;
            if page.is_empty() {
                return Ok(new);
            }
            new |= page;
        }
    }

    /// The next page of its feed, which is empty if nothing comes within `wait`, and when that was received.
    pub fn next_page(&mut self, ground: &Ground, wait: Duration) -> Result<(FactSet, Instant)> {
        let page = self.client.arrivals(self.cursor, wait)?;
        let at = Instant::now();
        let new: Option<FactSet> = page.ids.iter().map(|id| ground.catalog.find(id)).collect();
        let new = new.context("a node holds a fact that nobody signed")?;
        self.held |= &new;
        self.cursor = page.next;
        Ok((new, at))
    }

    /// An unshaped meeting that may end in any way, and is cut after `limit`.
    pub fn dial(&self, peer: &Self, limit: Duration) -> Result<Traffic> {
        let call = dial(self.client.clone(), peer.address()?, Shape::default(), limit, || true)?;
        Ok(call.link.context("the link never came up")?.1)
    }

    /// A complete meeting, straight over loopback.
    pub fn meet(&self, peer: &Self) -> Result<Report> {
        complete(self.client.clone().meet(peer.address()?, None)?)
    }

    /// All that it takes to hold a complete meeting over a shaped link, apart from the two phones.
    pub fn call(
        &self,
        peer: &Self,
        shape: Shape,
    ) -> Result<impl FnOnce() -> Result<CompleteCall> + Send + use<>> {
        let (peer, client) = (peer.address()?, self.client.clone());
        Ok(move || {
            let call = dial(client, peer, shape, PATIENCE, || true)?;
            let ((up, traffic), report) = call.link.zip(call.claim).context("a meeting failed")?;
            Ok(CompleteCall { up, traffic, report: complete(report)? })
        })
    }
}

/// A complete meeting over a shaped link.
pub struct CompleteCall {
    pub up: Instant,
    pub traffic: Traffic,
    pub report: Report,
}

fn complete(report: Report) -> Result<Report> {
    ensure!(report.outcome == Outcome::Complete, "a meeting did not complete: {report:?}");
    Ok(report)
}

/// A benchmark's stores are large, so each goes as soon as it has served.
impl Drop for Phone {
    fn drop(&mut self) {
        self.daemon.kill();
        // If this fails, the site's watchdog removes it later.
        std::fs::remove_dir_all(self.daemon.folder.path()).ok();
    }
}

/// Two devices of different teams. The first dials.
pub struct Pair(pub [Phone; 2]);

impl Pair {
    pub fn new(bench: &Bench, ground: &Ground) -> Result<Self> {
        let phone = |team: usize| Phone::provisioned(bench, ground, ground.world.teams[team].devices[1]);
        let mut pair = Self([phone(0)?, phone(1)?]);
        pair.settle().map(|()| pair)
    }

    pub fn give(&mut self, ground: &Ground, hands: &[Batch; 2]) -> Result<()> {
        self.0.iter_mut().zip(hands).try_for_each(|(phone, hand)| phone.give(ground, hand))
    }

    pub fn settle(&mut self) -> Result<()> {
        self.0.iter_mut().try_for_each(Phone::settle)
    }

    pub fn meet(&self) -> Result<Report> {
        self.0[0].meet(&self.0[1])
    }

    /// Checks that each has come to hold all that the other did.
    pub fn confirm(&mut self, ground: &Ground) -> Result<()> {
        let all = &self.0[0].held | &self.0[1].held;
        self.0.iter_mut().try_for_each(|phone| phone.confirm(ground, &all))
    }

    /// Of both together.
    pub fn cpu_ms(&self) -> Result<f64> {
        Ok(self.usage()?.iter().map(|usage| usage.cpu_ms).sum())
    }

    pub fn usage(&self) -> Result<[Usage; 2]> {
        Ok([self.0[0].usage()?, self.0[1].usage()?])
    }
}
