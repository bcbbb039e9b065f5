//! A small network to sign facts in, and devices that hold them.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meetsync::fact::{Body, Fact, FactId, Guardians, Role, Roster, Scope, SecretKey, Signer};
use meetsync::ingest::Intake;
use meetsync::platform::{Disk, Entropy, MemoryDisk};
use meetsync::{Device, Platform, Settings};
use meetsync_admin::DeviceExt;

pub use crate::common::Member;
use crate::common::VirtualClock;

pub const REGIONS: usize = 3;
pub const TEAMS: usize = 24;
pub const TEAM_SIZE: usize = 6;

pub struct Network {
    pub clock: Arc<VirtualClock>,
    pub root: Member,
    pub coordinators: Vec<Member>,
    /// Each team's admin, and then its devices. The first two of those are the admin's guardians.
    pub teams: Vec<Vec<Member>>,
    serial: AtomicU64,
    entropy: Arc<Seeded>,
}

/// The salt breaks the scheduler's ties, so a test is only exact with the same one. `MEETSYNC_SEED` tries others.
#[derive(Default)]
struct Seeded(AtomicU64);

impl Entropy for Seeded {
    fn seed(&self) -> std::io::Result<[u8; 32]> {
        let run = std::env::var("MEETSYNC_SEED").unwrap_or_default();
        Ok(FactId::of(format!("{run}/{}", self.0.fetch_add(1, Ordering::Relaxed)).as_bytes()).0)
    }
}

impl Network {
    pub fn new() -> Self {
        let root = Member::found(SecretKey::from_seed([1; 32]));
        let mut net = Self {
            clock: Arc::default(),
            root,
            coordinators: Vec::new(),
            teams: Vec::new(),
            serial: 0.into(),
            entropy: Arc::default(),
        };
        net.coordinators = (0..REGIONS).map(|r| net.admin(&net.root, &format!("r{r}"))).collect();
        net.teams = (0..TEAMS).map(|t| net.team(t)).collect();
        net
    }

    fn team(&self, number: usize) -> Vec<Member> {
        let devices: Vec<SecretKey> = (1..TEAM_SIZE).map(|_| self.new_key()).collect();
        let guardians = Guardians::new(devices[..2].iter().map(Signer::key), 2);
        let scope = format!("r{}/t{number}", number % REGIONS).parse().unwrap();
        let admin = self.enroll_key(
            &self.coordinators[number % REGIONS],
            self.new_key(),
            Role::Admin,
            scope,
            guardians,
        );
        let enroll =
            |secret| self.enroll_key(&admin, secret, Role::Device, admin.scope.clone(), Guardians::default());
        [admin.clone()].into_iter().chain(devices.into_iter().map(enroll)).collect()
    }

    fn next(&self) -> u64 {
        self.serial.fetch_add(1, Ordering::Relaxed)
    }

    pub fn new_key(&self) -> SecretKey {
        SecretKey::from_seed(FactId::of(&self.next().to_le_bytes()).0)
    }

    pub fn sign(&self, by: &Member, body: Body) -> Fact {
        by.author().sign(self.next() as u32, body).unwrap()
    }

    pub fn enroll_key(
        &self,
        by: &Member,
        secret: SecretKey,
        role: Role,
        scope: Scope,
        guardians: Guardians,
    ) -> Member {
        by.enroll_on(self.next() as u32, secret, role, scope, guardians)
    }

    pub fn enroll(&self, by: &Member, role: Role) -> Member {
        self.enroll_key(by, self.new_key(), role, by.scope.clone(), Guardians::default())
    }

    /// The same key under another sponsor.
    pub fn enroll_again(&self, by: &Member, member: &Member, role: Role) -> Member {
        self.enroll_key(by, member.secret.clone(), role, by.scope.clone(), Guardians::default())
    }

    pub fn admin(&self, by: &Member, scope: &str) -> Member {
        self.enroll_key(by, self.new_key(), Role::Admin, scope.parse().unwrap(), Guardians::default())
    }

    pub fn revoke(&self, by: &Member, target: &Member) -> Fact {
        self.sign(by, by.revocation(target, &[]))
    }

    /// The guardians of a team's admin revoke it.
    pub fn depose(&self, team: usize) -> Fact {
        let [admin, author, cosigner, ..] = &self.teams[team][..] else { unreachable!() };
        self.sign(author, author.revocation(admin, &[cosigner]))
    }

    pub fn roster(&self, by: &Member, version: u64, members: &[Member]) -> Fact {
        self.sign(by, Body::Roster(Roster::new(by.scope.clone(), version, members.iter().map(Member::key))))
    }

    /// About `count` everyday facts, spread over the teams.
    pub fn filler(&self, count: usize) -> Vec<Fact> {
        self.filler_in(0..TEAMS, count)
    }

    pub fn filler_in(&self, teams: std::ops::Range<usize>, count: usize) -> Vec<Fact> {
        let mut facts = Vec::new();
        while facts.len() < count {
            let [a, b, c, ..] = FactId::of(&self.next().to_be_bytes()).0.map(usize::from);
            let team = &self.teams[teams.start + a % teams.len()];
            let device = &team[1 + b % (TEAM_SIZE - 1)];
            if c % 9 < 3 {
                facts.push(self.roster(&team[0], self.next(), team));
            } else {
                let subkey = self.enroll(device, Role::Subkey);
                facts.push(subkey.enrollment());
                facts.extend((c % 9 == 3).then(|| self.revoke(device, &subkey)));
            }
        }
        facts
    }

    pub fn enrollments(&self) -> Vec<Fact> {
        self.coordinators.iter().chain(self.teams.iter().flatten()).map(Member::enrollment).collect()
    }

    /// A device that has caught up, and holds every enrollment and `history`.
    pub fn device(&self, member: &Member, history: &[Fact]) -> Device {
        self.device_with(member, history, settings())
    }

    pub fn device_with(&self, member: &Member, history: &[Fact], settings: Settings) -> Device {
        self.found(self.platform(), member, history, settings)
    }

    pub fn device_on(&self, disk: Arc<dyn Disk>, member: &Member, history: &[Fact]) -> Device {
        self.found(Platform { disk, ..self.platform() }, member, history, settings())
    }

    fn found(&self, platform: Platform, member: &Member, history: &[Fact], settings: Settings) -> Device {
        // Only a root can found, so the member takes over the root's store.
        Device::found(platform.clone(), self.root.identity(), settings.clone()).unwrap();
        let device = Device::open(platform, member.identity(), settings).unwrap();
        give(&device, &self.enrollments());
        give(&device, history);
        device
    }

    /// A device with nothing but its own chain.
    pub fn new_device(&self, member: &Member) -> Device {
        Device::open(self.platform(), member.identity(), settings()).unwrap()
    }

    /// Starts a device again on the disk that it had.
    pub fn restart(&self, disk: Arc<dyn Disk>, member: &Member, settings: Settings) -> Device {
        Device::open(Platform { disk, ..self.platform() }, member.identity(), settings).unwrap()
    }

    /// Two devices of different teams, with the same history.
    pub fn pair(&self, history: &[Fact]) -> (Device, Device) {
        (self.device(&self.teams[20][4], history), self.device(&self.teams[21][4], history))
    }

    pub fn platform(&self) -> Platform {
        Platform {
            clock: self.clock.clone(),
            entropy: self.entropy.clone(),
            ..Platform::on(Arc::new(MemoryDisk::default()))
        }
    }
}

pub fn settings() -> Settings {
    Settings { seal_after_facts: 200, verify_threads: 2, ..Settings::default() }
}

pub fn give(device: &Device, facts: &[Fact]) {
    for batch in facts.chunks(1000) {
        let intakes = device.add_facts(batch).unwrap();
        assert!(
            intakes.iter().all(|intake| matches!(intake, Intake::Stored | Intake::AlreadyHeld)),
            "{intakes:?}"
        );
        while device.maintain().unwrap() {}
    }
}

pub fn held(device: &Device) -> HashSet<FactId> {
    device.arrivals(0, usize::MAX).unwrap().facts.iter().map(Fact::id).collect()
}

/// How many of `facts` the device holds.
pub fn count_held(device: &Device, facts: &[Fact]) -> usize {
    facts.iter().filter(|fact| device.fact(&fact.id()).unwrap().is_some()).count()
}

pub fn is_revoked(device: &Device, member: &Member) -> bool {
    device.trust().unwrap().is_revoked(&member.key()).unwrap()
}
