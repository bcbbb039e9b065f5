//! A device with a store and a second copy on disks that can fail.

use std::sync::Arc;

use meetsync::fact::Fact;
use meetsync::platform::Disk;
use meetsync::{Device, Platform, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet_through;
use meetsync_testkit::network::{give, maintain, open_caught_up};
use meetsync_testkit::{FaultyDisk, Member, Network};

/// The first file of the log. Until a snapshot, a repair or a compaction, a position is an offset in it.
pub const LOG: &str = "facts-000000000000";
/// Bits to flip so that a record is lost. A repair would correct one alone.
pub const BEYOND_CORRECTION: u8 = 3;

pub struct Tablet<'a> {
    pub net: &'a Network,
    pub owner: &'a Member,
    pub store: FaultyDisk,
    pub copy: FaultyDisk,
    pub settings: Settings,
    pub device: Device,
}

fn platform(net: &Network, store: &FaultyDisk, copy: &FaultyDisk) -> Platform {
    Platform { disk: Arc::new(store.clone()), second_disk: Some(Arc::new(copy.clone())), ..net.platform() }
}

impl<'a> Tablet<'a> {
    /// It has caught up, and holds every enrollment of the network and `history`.
    pub fn new(net: &'a Network, owner: &'a Member, history: &[Fact], settings: Settings) -> Self {
        let tablet = Self::empty(net, owner, settings);
        give(&tablet.device, &net.enrollments());
        give(&tablet.device, history);
        tablet
    }

    pub fn empty(net: &'a Network, owner: &'a Member, settings: Settings) -> Self {
        let (store, copy) = (FaultyDisk::default(), FaultyDisk::default());
        let device =
            open_caught_up(platform(net, &store, &copy), &net.root, owner.identity(), settings.clone());
        Self { net, owner, store, copy, settings, device }
    }

    pub fn restart(self) -> Self {
        drop(self.device);
        let platform = platform(self.net, &self.store, &self.copy);
        Self { device: Device::open(platform, self.owner.identity(), self.settings.clone()).unwrap(), ..self }
    }

    /// Restarts it, and has it find and mend any damage.
    pub fn mended(self) -> Self {
        let tablet = self.restart();
        drop(tablet.device.audit(&mut |_, _| {}));
        maintain(&tablet.device);
        tablet
    }

    pub fn log(&self) -> Vec<u8> {
        self.store.image().remove(LOG).unwrap()
    }

    pub fn flip(&self, at: usize, bit: u8) {
        self.store.corrupt(LOG, |bytes| bytes[at] ^= bit);
    }

    /// Takes facts as it does from a peer, in one commit.
    pub fn take_from_peer(&self, facts: &[Fact]) {
        let groups: Vec<_> = facts.iter().map(|fact| vec![fact.clone()]).collect();
        let deliveries = self.device.ledger().deliver(&groups, || {}).unwrap();
        assert!(deliveries.iter().all(|delivery| delivery.new == 1), "{deliveries:?}");
    }

    pub fn files(&self, prefix: &str) -> Vec<String> {
        self.store.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
    }
}

pub fn find(haystack: &[u8], needle: &[u8]) -> usize {
    haystack.windows(needle.len()).position(|window| window == needle).unwrap()
}

/// A meeting over a link that takes no time.
pub fn dock(dialer: &Device, listener: &Device) {
    meet_through(dialer, listener, |to, bytes| to.receive(bytes));
    [dialer, listener].into_iter().for_each(maintain);
}

pub fn says_yes(device: &Device, member: &Member) -> bool {
    matches!(device.is_trusted(&member.key()), Ok(true))
}
