//! A small network to sign facts in, and devices that hold them.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meetsync::fact::{Body, Fact, FactId, Guardians, Role, Scope, SecretKey, Signer};
use meetsync::platform::{Disk, Entropy, MemoryDisk};
use meetsync::{Device, Identity, Intake, Platform, Settings};
use meetsync_admin::DeviceExt;

use crate::link::Meeting;
use crate::radio::Speed;
use crate::{Member, VirtualClock};

pub const REGIONS: usize = 3;
pub const TEAMS: usize = 24;
pub const TEAM_SIZE: usize = 6;

pub struct Network {
    pub clock: VirtualClock,
    pub root: Member,
    pub coordinators: Vec<Member>,
    /// Each team's admin, and then its devices. The first two of those are the admin's guardians.
    pub teams: Vec<Vec<Member>>,
    serial: AtomicU64,
    entropy: Arc<Seeded>,
}

/// The salt breaks the scheduler's ties, so a test is only exact with the same one. `MEETSYNC_SEED` tries others.
struct Seeded {
    run: String,
    drawn: AtomicU64,
}

impl Entropy for Seeded {
    fn seed(&self) -> std::io::Result<[u8; 32]> {
        Ok(FactId::of(format!("{}/{}", self.run, self.drawn.fetch_add(1, Ordering::Relaxed)).as_bytes()).0)
    }
}

impl Network {
    #[expect(clippy::new_without_default, reason = "it signs some hundred facts")]
    pub fn new() -> Self {
        Self::with_seed(&std::env::var("MEETSYNC_SEED").unwrap_or_default())
    }

    /// Its devices draw the salts that they would with this value of `MEETSYNC_SEED`.
    pub fn with_seed(run: &str) -> Self {
        let root = Member::founder(SecretKey::from_seed([1; 32]));
        let mut net = Self {
            clock: VirtualClock::default(),
            root,
            coordinators: Vec::new(),
            teams: Vec::new(),
            serial: 0.into(),
            entropy: Arc::new(Seeded { run: run.into(), drawn: 0.into() }),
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
        by.sign_on(self.next() as u32, body)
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
        by.roster_on(self.next() as u32, version, members.iter().map(Member::key))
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
                if c % 9 == 3 {
                    facts.push(self.revoke(device, &subkey));
                }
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
        let device = open_caught_up(platform, &self.root, member.identity(), settings);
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

    /// A meeting over the standard radio, which is cut after so many seconds.
    pub fn meet(&self, dialer: &Device, listener: &Device, seconds: f64) -> Meeting {
        self.meet_until(dialer, listener, seconds, || false)
    }

    /// The same, which also notes when `condition` first holds.
    pub fn meet_until(
        &self,
        dialer: &Device,
        listener: &Device,
        seconds: f64,
        condition: impl FnMut() -> bool,
    ) -> Meeting {
        self.meet_at(Speed::STANDARD.byte, [dialer, listener], seconds, condition)
    }

    /// The same, on a radio on which each byte takes that long.
    pub fn meet_at(
        &self,
        byte: Duration,
        devices: [&Device; 2],
        seconds: f64,
        condition: impl FnMut() -> bool,
    ) -> Meeting {
        let (speed, cut_after) = (Speed { byte, ..Speed::STANDARD }, Duration::from_secs_f64(seconds));
        let meeting = Meeting::over_radio(devices, speed, cut_after, &self.clock, condition);
        devices.into_iter().for_each(maintain);
        meeting
    }

    pub fn platform(&self) -> Platform {
        Platform {
            clock: Arc::new(self.clock.clone()),
            entropy: self.entropy.clone(),
            ..Platform::on(Arc::new(MemoryDisk::default()))
        }
    }
}

pub fn settings() -> Settings {
    // Most tests make many devices, and some copy their disks again and again.
    let caps = meetsync::Caps { wal_bytes: 1 << 20, name_bytes: 256 << 10, ..Default::default() };
    Settings { flush_after_facts: 200, verify_threads: 2, caps, ..Settings::default() }
}

/// Opens a new device that has caught up. Only a root can found, so it takes over the store that one founded.
pub fn open_caught_up(platform: Platform, root: &Member, identity: Identity, settings: Settings) -> Device {
    Device::found(platform.clone(), root.identity(), settings.clone()).unwrap();
    Device::open(platform, identity, settings).unwrap()
}

/// Does all the maintenance that is due.
pub fn maintain(device: &Device) {
    while device.maintain().unwrap() {}
}

/// Hands a device facts, every one of which must turn out valid.
pub fn give(device: &Device, facts: &[Fact]) {
    for batch in facts.chunks(1000) {
        let intakes = device.add_facts(batch).unwrap();
        assert!(
            intakes.iter().all(|intake| matches!(intake, Intake::Stored | Intake::AlreadyHeld)),
            "{intakes:?}"
        );
        maintain(device);
    }
}

pub fn held(device: &Device) -> HashSet<FactId> {
    device.arrivals(0, usize::MAX).unwrap().facts.iter().map(Fact::id).collect()
}

/// How many of `facts` the device holds.
pub fn count_held(device: &Device, facts: &[Fact]) -> usize {
    facts.iter().filter(|fact| device.fact(&fact.id()).unwrap().is_some()).count()
}

pub fn bytes_held(device: &Device, facts: &[Fact]) -> usize {
    let is_held = |fact: &&Fact| device.fact(&fact.id()).unwrap().is_some();
    facts.iter().filter(is_held).map(|fact| fact.bytes().len()).sum()
}

pub fn is_revoked(device: &Device, member: &Member) -> bool {
    device.trust().unwrap().is_revoked(&member.key()).unwrap()
}
