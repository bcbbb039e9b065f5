//! Bugs that seeds found, as scripts: a seed's story changes with the code, and these must not.
//! A node checks every promise after every call, so most need no assertion of their own.

mod disks;
mod forgetting;
mod full_wals;
mod heads;
mod held_back;
mod last_defences;
mod limits;
mod meetings;
mod once_seeds;
mod resuming;
mod undecodable;
mod unstored;

use std::io::ErrorKind;
use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use meetsync::fact::{Body, Fact, Guardians, Role, Roster, Scope};
use meetsync::platform::Disk;
use meetsync::{Allowances, Caps, Device, Outcome, Settings};
use meetsync_sim::checks::{Checked, Question};
use meetsync_sim::contract::Harm;
use meetsync_sim::judges::Judges;
use meetsync_sim::link::{Link, LinkFaults};
use meetsync_sim::machine::Corruption;
use meetsync_sim::node::{Environment, Node};
use meetsync_sim::recorder::Recorder;
use meetsync_sim::world::genesis::GENESIS;
use meetsync_sim::world::genesis::unenrolled;
use meetsync_sim::world::pools::{COLLIDING, POOLS};
use meetsync_testkit::disk::{DiskFault, Outage};
use meetsync_testkit::{FaultyDisk, Member, scope};

struct Script {
    env: Environment,
    rng: Rng,
    /// It differs by seed, and so does the order of ids.
    date: u32,
    caps: Caps,
}

impl Script {
    fn new(seed: u64) -> Self {
        // For scripts/plant-bugs.
        if let Ok(judge) = std::env::var("SIMULATOR_JUDGE") {
            Judges::from_str(&judge, false).unwrap().appoint();
        }
        let env = Environment::new(Recorder::new(false));
        env.registry.register(GENESIS.members.iter().chain(&*COLLIDING).flat_map(|member| &member.chain));
        Self { env, rng: Rng::with_seed(seed), date: seed as u32, caps: Caps::default() }
    }

    fn node(&mut self, name: &str) -> Checked<Node> {
        self.node_with(name, Allowances::default())
    }

    fn node_with(&mut self, name: &str, allowances: Allowances) -> Checked<Node> {
        let settings = Settings {
            flush_after_facts: 1,
            disk_reserve_bytes: 0,
            allowances,
            caps: self.caps,
            ..Settings::default()
        };
        let mut node = Node::new(GENESIS.member(name).clone(), settings, self.env.clone(), self.rng.fork());
        node.start_caught_up().map(|()| node)
    }

    fn sign(&self, author: &str, body: Body) -> Fact {
        let fact = GENESIS.member(author).sign_on(self.date, body);
        self.env.registry.register([&fact]);
        fact
    }

    fn roster(&self, author: &str, version: u64) -> Fact {
        self.sign(author, Body::Roster(Roster::new(scope("north/a"), version, [])))
    }

    /// One enrollment by each other key that may sign any. They differ by `label`.
    fn news_from_all_but(&self, silent: &Member, label: &str) -> Vec<Fact> {
        let signs = |m: &&Member| m.key() != silent.key() && !m.is_stranger() && m.role() != Role::Subkey;
        let enroll = |sponsor: &Member| {
            let recruit = unenrolled(&format!("{label}-{}", sponsor.name));
            let role = if sponsor.role() == Role::Admin { Role::Device } else { Role::Subkey };
            sponsor.recruit_on(0, &recruit, role).chain.pop()
        };
        let news: Vec<Fact> = GENESIS.members.iter().filter(signs).filter_map(enroll).collect();
        self.env.registry.register(&news);
        news
    }

    /// After the chain of its key.
    fn revocation(&self, author: &str, target: &Member) -> Vec<Fact> {
        let fact = GENESIS.member(author).revoke_on(self.date, target, &[]);
        self.env.registry.register([&fact]);
        [&target.chain[..], &[fact]].concat()
    }

    fn enroll(&self, sponsor: &Member, key: &str, role: Role) -> Member {
        let enrolled = sponsor.recruit_on(0, key, role);
        self.env.registry.register(&enrolled.chain);
        enrolled
    }

    /// After the chain of its author.
    fn ballast(&self, author: &Member, bytes: usize) -> Vec<Fact> {
        let fact = author.sign_on(self.date, Body::Unknown { kind: u8::MAX, bytes: vec![0; bytes] });
        self.env.registry.register([&fact]);
        [&author.chain[..], &[fact]].concat()
    }

    /// A session reads as it opens only if the last has failed to. So the second node's next one waits for `delay`.
    fn stall_next_opening(&mut self, nodes: &mut [Node], delay: Duration) -> Checked {
        let clock = self.env.time.clone();
        nodes[1].add(&self.news_from_all_but(&nodes[0].member.clone(), "news"))?;
        nodes[1].stop(DiskFault::Kill);
        nodes[1].start(Device::open)?;
        nodes[1].disk.time_out(0, 1000);
        self.meet(nodes, |_| Ok(()))?;
        nodes[1].disk.disturb_reads(Outage { after: 0, reads: 1, delay, error: None, clock });
        Ok(())
    }

    /// The first node dials the second, and `between` runs after each step.
    fn meet(
        &mut self,
        nodes: &mut [Node],
        between: impl FnMut(&mut [Node]) -> Checked,
    ) -> Checked<[Outcome; 2]> {
        self.meet_with(LinkFaults::default(), nodes, between)
    }

    fn meet_with(
        &mut self,
        faults: LinkFaults,
        nodes: &mut [Node],
        mut between: impl FnMut(&mut [Node]) -> Checked,
    ) -> Checked<[Outcome; 2]> {
        let mut link = Link::open(nodes, [0, 1], faults, &self.env, self.rng.fork())?.unwrap();
        while link.is_open() {
            assert!(link.step(nodes)? || link.wait_out_silence(), "the meeting stalled");
            between(nodes)?;
        }
        Ok(link.outcomes())
    }
}
