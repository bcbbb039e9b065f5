//! A device on a disk in memory, with a clock that the test turns.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Key};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, Identity, Intake, Platform, Settings, Standing};
use meetsync_admin::{Audit, DeviceExt};
use meetsync_testkit::{Member, VirtualClock, secret};

/// It flushes early, so that even a small test reads from runs on disk.
pub fn settings() -> Settings {
    Settings { flush_after_facts: 4, verify_threads: 2, disk_reserve_bytes: 4096, ..Settings::default() }
}

pub struct Phone {
    pub disk: Arc<dyn Disk>,
    second_disk: Option<Arc<dyn Disk>>,
    device: Device,
    clock: VirtualClock,
    identity: Identity,
    settings: Settings,
}

impl Phone {
    /// A new device, which has not caught up.
    pub fn of(owner: &Member) -> Self {
        Self::with(owner, settings())
    }

    pub fn with(owner: &Member, settings: Settings) -> Self {
        Self::on(Arc::new(MemoryDisk::default()), owner, settings)
    }

    pub fn on(disk: Arc<dyn Disk>, owner: &Member, settings: Settings) -> Self {
        Self::open(disk, None, VirtualClock::default(), owner.identity(), settings)
    }

    /// With a second copy of the revocations.
    pub fn with_copy(disk: Arc<dyn Disk>, copy: Arc<dyn Disk>, owner: &Member, settings: Settings) -> Self {
        Self::open(disk, Some(copy), VirtualClock::default(), owner.identity(), settings)
    }

    /// A device that counts as caught up: it takes over a store that the charter's author founded.
    pub fn caught_up(owner: &Member) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let signer =
            if owner.charter.author() == owner.key() { owner.secret.clone() } else { secret("root0") };
        let founder = Identity { signer: Arc::new(signer), chain: Vec::new(), ..owner.identity() };
        Device::found(Platform::on(disk.clone()), founder, settings()).unwrap();
        Self::on(disk, owner, settings())
    }

    /// A device that counts as caught up, and whose key has never had another store.
    pub fn with_whole_past(owner: &Member) -> Self {
        let disk = Arc::new(MemoryDisk::default());
        let device = Device::join(Platform::on(disk.clone()), owner.identity(), settings()).unwrap();
        let (ledger, store) = (device.ledger(), device.ledger().store());
        store.mark_caught_up(&store.view().unwrap()).unwrap();
        ledger.stamps().mark_vouched_for(store);
        drop(device);
        Self::on(disk, owner, settings())
    }

    fn open(
        disk: Arc<dyn Disk>,
        second_disk: Option<Arc<dyn Disk>>,
        clock: VirtualClock,
        identity: Identity,
        settings: Settings,
    ) -> Self {
        let platform = Platform {
            second_disk: second_disk.clone(),
            clock: Arc::new(clock.clone()),
            ..Platform::on(disk.clone())
        };
        let device = Device::open(platform, identity.clone(), settings.clone()).unwrap();
        Self { disk, second_disk, device, clock, identity, settings }
    }

    pub fn restart(self) -> Self {
        drop(self.device);
        Self::open(self.disk, self.second_disk, self.clock, self.identity, self.settings)
    }

    /// Takes facts, every one of which must turn out valid.
    pub fn holding(self, facts: &[Fact]) -> Self {
        for (fact, intake) in facts.iter().zip(self.add(facts)) {
            assert!(matches!(intake, Intake::Stored | Intake::AlreadyHeld), "{fact:?}: {intake:?}");
        }
        self
    }

    /// Takes a fact that must wait for another.
    pub fn pending(self, fact: &Fact) -> Self {
        assert_eq!(self.add(std::slice::from_ref(fact)), [Intake::Pending]);
        self
    }

    pub fn add(&self, facts: &[Fact]) -> Vec<Intake> {
        self.add_facts(facts).unwrap()
    }

    pub fn wait(&self, time: Duration) {
        self.clock.advance(time);
    }

    /// Does all the sealing, merging and mending that is due.
    pub fn tidy(&self) {
        while self.maintain().unwrap() {}
    }

    /// Fresh or not.
    pub fn standing(&self, key: Key) -> Standing {
        self.trust().unwrap().standing(&key).unwrap()
    }

    /// An audit that must find nothing wrong.
    pub fn sound_audit(&self) -> Audit {
        let audit = self.audit(&mut |_, _| {}).unwrap();
        assert!(audit.is_sound(), "{:#?}", audit.disagreements);
        audit
    }
}

impl Deref for Phone {
    type Target = Device;

    fn deref(&self) -> &Device {
        &self.device
    }
}
