//! The small store that the fuzz targets start from, with every kind of fact and file in it.

use std::sync::{Arc, LazyLock};

use fastrand::Rng;
use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Device, Error, Platform, Settings};
use meetsync_admin::DeviceExt;

use crate::machine::{DeviceClock, Image, LyingDisk, SeededEntropy, Time};
use crate::world::cast::{CAST, Member};
use crate::world::pools::{POOLS, TWINS};
use crate::world::{Notary, Scribe};

/// Who owns the store. Nobody can revoke it alone, so its peers let it in.
pub const OWNER: &str = "root-0";

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Fixture {
    pub store: Image,
    pub snapshot: Image,
    /// Facts that the store has, and others that it lacks.
    pub held: Vec<Fact>,
    pub news: Vec<Fact>,
    /// More that it lacks: a backlog, and more revocations than can be guessed from an announcement.
    pub bulk: Vec<Fact>,
    pub notary: Notary,
}

impl Fixture {
    fn new() -> Self {
        let notary = Notary::default();
        notary.register(TWINS.iter().flat_map(|twin| &twin.chain));
        let mut scribe = Scribe::new(Rng::with_seed(3), notary.clone());
        let (disk, snapshot) = (disk_with(Image::new()), disk_with(Image::new()));
        let device =
            Device::found(platform(&disk, &Time::default()), CAST.member(OWNER).identity(), settings());
        let device = device.expect("an empty disk opens");
        let mut held = [scribe.facts.clone(), TWINS[0].chain.clone()].concat();
        held.extend(scribe.revocation(CAST.member("admin-c"), Some(CAST.member("south"))));
        let sponsor = CAST.member("phone-b1");
        let spent =
            sponsor.enroll(&Member::named("spent"), Role::Subkey, sponsor.scope(), Guardians::default());
        held.extend(notary.registered([&spent.chain[..], &[sponsor.revoke(0, &spent, &[])]].concat()));
        for round in 0..4 {
            held.extend((0..6).flat_map(|_| scribe.anything()));
            // Without its chain, so that some are pending.
            held.extend(scribe.anything().pop());
            device.add_facts(&held).expect("the disk is sound");
            match round {
                0 => while device.maintain().expect("the disk is sound") {},
                2 => device.snapshot(&snapshot).expect("the disk is sound"),
                _ => {}
            }
        }
        let news = (0..12).flat_map(|_| scribe.anything()).collect();
        let bulk = [&POOLS[0].facts[..100], &POOLS[3].facts[..600]].concat();
        notary.register(&bulk);
        Self { store: disk.image(), snapshot: snapshot.image(), held, news, bulk, notary }
    }

    pub fn assert_genuine(&self, device: &Device) {
        for fact in device.arrivals(0, usize::MAX).expect("its facts can be read").facts {
            assert!(self.notary.find(fact.bytes()).is_some(), "it holds {fact:?}, which nobody signed");
        }
    }
}

pub fn disk_with(image: Image) -> LyingDisk {
    let disk = LyingDisk::new(Rng::with_seed(0));
    disk.restore(image);
    disk
}

pub fn settings() -> Settings {
    Settings { seal_after_facts: 8, disk_reserve_bytes: 0, verify_threads: 1, ..Settings::default() }
}

pub fn open(member: &Member, image: Image, time: &Time) -> Result<Device, Error> {
    open_on(member, &disk_with(image), time)
}

pub fn open_on(member: &Member, disk: &LyingDisk, time: &Time) -> Result<Device, Error> {
    Device::open(platform(disk, time), member.identity(), settings())
}

pub fn owner() -> Device {
    open(CAST.member(OWNER), FIXTURE.store.clone(), &Time::default()).expect("the fixture opens")
}

/// Every device draws the same, so that what one said in a recorded meeting is right in the next.
pub fn entropy() -> SeededEntropy {
    SeededEntropy::new(Rng::with_seed(0))
}

pub fn platform(disk: &LyingDisk, time: &Time) -> Platform {
    Platform {
        disk: Arc::new(disk.clone()),
        second_disk: None,
        clock: Arc::new(DeviceClock::boot(time)),
        entropy: Arc::new(entropy()),
    }
}
