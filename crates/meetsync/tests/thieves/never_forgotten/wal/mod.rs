//! A revocation goes through the write-ahead log, so a disk with no room changes nothing about it.

mod counting;
mod damage;
mod handing_on;
mod many_harms;
mod markers;
mod names_only;
mod room;
mod uncopied;

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Intake, Outcome, Platform, Settings, Staleness};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

struct Scene {
    net: Network,
    disks: [FaultyDisk; 2],
    settings: Settings,
}

impl Scene {
    fn new() -> Self {
        Self { net: Network::new(), disks: Default::default(), settings: settings() }
    }

    fn platform(&self, [disk, second]: [Arc<dyn Disk>; 2]) -> Platform {
        Platform { disk, second_disk: Some(second), ..self.net.platform() }
    }

    fn own_disks(&self) -> [Arc<dyn Disk>; 2] {
        self.disks.clone().map(|disk| Arc::new(disk) as _)
    }

    /// Not one byte is free in either folder.
    fn full_tablet(&self, history: &[Fact]) -> Device {
        let identity = self.net.teams[21][4].identity();
        let tablet =
            open_caught_up(self.platform(self.own_disks()), &self.net.root, identity, self.settings.clone());
        give(&tablet, &[&self.net.enrollments(), history].concat());
        self.disks[0].fill_up();
        self.disks[1].leave_free(0);
        tablet
    }

    fn start_on(&self, disks: [Arc<dyn Disk>; 2]) -> Device {
        Device::open(self.platform(disks), self.net.teams[21][4].identity(), self.settings.clone()).unwrap()
    }

    fn stolen(&self) -> &Member {
        &self.net.teams[1][4]
    }

    fn revocation(&self) -> [Fact; 1] {
        [self.net.revoke(&self.net.teams[1][0], self.stolen())]
    }

    /// Whether three honest witnesses that have not heard make it say yes.
    fn comes_to_trust(&self, tablet: &Device, history: &[Fact], key: &Member) -> bool {
        [&self.net.teams[22][4], &self.net.teams[8][4], &self.net.teams[21][0]].into_iter().any(|witness| {
            self.net.clock.advance(Duration::from_secs(11));
            while let Ok(true) = tablet.maintain() {}
            meet(&self.net.device(witness, history), tablet);
            matches!(tablet.is_trusted(&key.key()), Ok(true))
        })
    }

    fn flood(&self, tablet: &Device, junk: &[Fact]) {
        junk.chunks(100).for_each(|some| _ = tablet.ledger().deliver(&[some.to_vec()], || {}));
    }

    fn make_room(&self, tablet: &Device) {
        self.disks.iter().for_each(FaultyDisk::stop_failing);
        self.net.clock.advance(Duration::from_secs(11));
        maintain(tablet);
    }

    fn wal_in(&self, folder: usize) -> String {
        self.disks[folder]
            .list()
            .unwrap()
            .into_iter()
            .find(|name| name.starts_with("home-") && name != "home-made")
            .unwrap()
    }

    /// Where a file of the write-ahead log has the stolen key's revocation.
    fn place_in(&self, folder: usize) -> usize {
        let (bytes, [revocation]) = (&self.disks[folder].image()[&self.wal_in(folder)], self.revocation());
        let key = revocation.revoked_key().unwrap();
        bytes.windows(32).position(|window| window == key.0).unwrap()
    }

    /// The stolen key's admin has used up its share, so the revocation that a carrier then brought had no room.
    fn crowded_out(&self) -> (Device, Device, Vec<Fact>, Vec<Fact>) {
        let (history, junk) = self.junk(&self.net.teams[1][0], Role::Device, 1500);
        let tablet = self.full_tablet(&history);
        let carrier = self.net.device(&self.net.teams[20][4], &[&history[..], &junk].concat());
        meet(&carrier, &tablet);
        give(&carrier, &self.revocation());
        meet(&carrier, &tablet);
        assert!(!is_revoked(&tablet, self.stolen()), "the fault is too mild to test anything");
        (tablet, carrier, history, junk)
    }

    fn junk(&self, thief: &Member, role: Role, count: usize) -> (Vec<Fact>, Vec<Fact>) {
        let keys = (0..count).map(|_| self.net.enroll(thief, role));
        keys.map(|key| (key.enrollment(), self.net.revoke(thief, &key))).unzip()
    }
}
