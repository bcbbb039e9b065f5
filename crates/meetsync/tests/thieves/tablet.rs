//! A tablet with two folders, whose disks a test can fill, damage and put back.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Caps, Device, DiskError, Error, Platform, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock, says_yes};

/// How much the write-ahead log holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Room {
    Usual,
    /// A team's share is four revocations. Of the others it keeps the keys' names.
    Small,
    /// The same, with room for 64 names. Beyond those it raises the alarm.
    Tiny,
}

/// In these, a thief's crowd costs no answer about any other key.
pub const ROOM_FOR_NAMES: &[Room] = &[Room::Usual, Room::Small];
pub const ANY_ROOM: &[Room] = &[Room::Usual, Room::Small, Room::Tiny];

pub struct Tablet {
    pub net: Network,
    pub store: FaultyDisk,
    pub copy: FaultyDisk,
    pub room: Room,
}

impl Tablet {
    pub fn new() -> Self {
        Self::with(Room::Usual)
    }

    pub fn with(room: Room) -> Self {
        Self { net: Network::new(), store: FaultyDisk::default(), copy: FaultyDisk::default(), room }
    }

    /// The last line that a failed test has printed says which it was.
    pub fn with_each(rooms: &[Room]) -> impl Iterator<Item = Self> {
        rooms.iter().inspect(|room| println!("{room:?} room")).map(|room| Self::with(*room))
    }

    pub fn settings(&self) -> Settings {
        let caps = match self.room {
            Room::Usual => Caps::default(),
            Room::Small => Caps { wal_bytes: 4096, name_bytes: 256 << 10, ..Caps::default() },
            Room::Tiny => Caps { wal_bytes: 4096, name_bytes: 68 * 8, ..Caps::default() },
        };
        Settings { caps, ..settings() }
    }

    pub fn platform(&self, store: Arc<dyn Disk>, copy: Arc<dyn Disk>) -> Platform {
        Platform { disk: store, second_disk: Some(copy), ..self.net.platform() }
    }

    pub fn set_up(&self, history: &[Fact]) -> Device {
        let platform = self.platform(Arc::new(self.store.clone()), Arc::new(self.copy.clone()));
        let tablet =
            open_caught_up(platform, &self.net.root, self.net.teams[21][4].identity(), self.settings());
        give(&tablet, &[&self.net.enrollments(), history].concat());
        tablet
    }

    pub fn start_on(&self, store: Arc<dyn Disk>, copy: Arc<dyn Disk>) -> Device {
        Device::open(self.platform(store, copy), self.net.teams[21][4].identity(), self.settings()).unwrap()
    }

    pub fn start(&self) -> Device {
        self.start_on(Arc::new(self.store.clone()), Arc::new(self.copy.clone()))
    }

    /// It starts without the files whose names begin so, and has yet to be repaired.
    pub fn damaged(&self, lost: &str) -> Device {
        drop(self.set_up(&self.net.filler(300)));
        let names = self.store.list().unwrap().into_iter().filter(|name| name.starts_with(lost));
        names.for_each(|name| self.store.remove(&name).unwrap());
        let tablet = self.start();
        assert!(matches!(tablet.status(), Err(Error::Disk(DiskError::Damaged(_)))));
        tablet
    }

    pub fn stolen(&self) -> &Member {
        &self.net.teams[1][4]
    }

    pub fn revocation(&self) -> [Fact; 1] {
        [self.net.revoke(&self.net.teams[1][0], self.stolen())]
    }

    pub fn carrier(&self) -> Device {
        device(&self.net, &self.net.teams[20][4], &self.revocation())
    }

    /// Two honest witnesses that have not heard do not make it say yes, before its maintenance or after.
    #[track_caller]
    pub fn assert_thief_stays_out(&self, tablet: &Device) {
        maintain(tablet);
        for witness in [&self.net.teams[22][4], &self.net.teams[8][4], &self.net.teams[21][0]] {
            meet(&device(&self.net, witness, &[]), tablet);
            assert!(!says_yes(tablet, self.stolen()));
        }
        maintain(tablet);
        assert!(is_revoked(tablet, self.stolen()) && says_yes(tablet, &self.net.teams[5][3]));
        assert!(!tablet.is_waiting_for_disk());
    }

    /// The enrollments and the revocations of 300 subkeys of a thief.
    pub fn junk(&self) -> (Vec<Member>, Vec<Fact>, Vec<Fact>) {
        let thief = &self.net.teams[0][4];
        let keys: Vec<Member> = (0..300).map(|_| self.net.enroll(thief, Role::Subkey)).collect();
        let (enrollments, revocations) =
            keys.iter().map(|key| (key.enrollment(), self.net.revoke(thief, key))).unzip();
        (keys, enrollments, revocations)
    }

    /// Two honest witnesses that hold `history` and nothing later.
    pub fn meet_witnesses(&self, tablet: &Device, history: &[Fact]) {
        for witness in [&self.net.teams[22][4], &self.net.teams[8][4]] {
            dock(&device(&self.net, witness, history), tablet);
        }
    }

    /// For a key whose revocation only the usual room holds. With less, only the key's name is kept.
    #[track_caller]
    pub fn assert_revoked_or_unstored(&self, tablet: &Device, member: &Member) {
        match (self.room, tablet.is_trusted(&member.key())) {
            (Room::Usual, Ok(false)) => {}
            (Room::Small | Room::Tiny, Err(Error::Stale(Staleness::RevocationDeclined { .. }))) => {}
            other => panic!("{other:?}"),
        }
    }

    /// Three honest witnesses that hold `history` and nothing later.
    #[track_caller]
    pub fn assert_no_yes_after_meetings(&self, tablet: &Device, history: &[Fact], revoked: &[Member]) {
        let net = &self.net;
        for witness in [&net.teams[22][4], &net.teams[8][4], &net.teams[21][0]] {
            dock(&device(net, witness, history), tablet);
            assert!(revoked.iter().all(|member| !says_yes(tablet, member)), "a yes for a revoked key");
        }
    }

    /// A new key, and its enrollment and revocation.
    pub fn revoked_recruit(&self) -> (Member, [Fact; 2]) {
        let admin = &self.net.teams[1][0];
        let recruit = self.net.enroll(admin, Role::Device);
        let facts = [recruit.enrollment(), self.net.revoke(admin, &recruit)];
        (recruit, facts)
    }

    /// The store's folder, and the second.
    pub fn disks(&self) -> [&FaultyDisk; 2] {
        [&self.store, &self.copy]
    }

    /// The name of the write-ahead log's file in that folder.
    pub fn wal_in(&self, folder: usize) -> String {
        self.disks()[folder].list().unwrap().into_iter().find(|name| is_wal(name)).unwrap()
    }

    pub fn read_wal(&self, folder: usize) -> Vec<u8> {
        self.disks()[folder].image().remove(&self.wal_in(folder)).unwrap()
    }

    pub fn harm_wal(&self, folder: usize, harm: impl Fn(&mut Vec<u8>)) {
        self.disks()[folder].corrupt(&self.wal_in(folder), harm);
    }

    pub fn remove_wal(&self, folder: usize) {
        self.disks()[folder].remove(&self.wal_in(folder)).unwrap();
    }

    /// Where that file has the stolen key's revocation.
    pub fn place_in(&self, folder: usize) -> usize {
        self.read_wal(folder).windows(32).position(|window| window == self.stolen().key().0).unwrap()
    }
}

pub fn is_wal(name: &str) -> bool {
    name.contains("home") && name != "home-made"
}
