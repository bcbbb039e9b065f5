//! A device of the fleet, with what the judge remembers of its past.

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use meetsync::fact::{Fact, Key, Scope};
use meetsync::{CallerError, Device, Error, Platform, Settings, Status};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::{FaultyDisk, Member, Model, VirtualClock};

use crate::machine::SeededEntropy;
use crate::world::genesis::model_of;

pub struct Phone {
    pub member: Member,
    pub settings: Settings,
    pub disk: FaultyDisk,
    pub platform: Platform,
    pub device: Option<Device>,
    /// It takes no part in this round.
    pub is_away: bool,
    pub has_lost_past: bool,
    pub has_had_disk_trouble: bool,
    /// It was handed rosters or admins, and failed to take them, such as during a repair.
    pub has_failed_an_import: bool,
    /// The facts that its operator has seen it store.
    pub acknowledged: Vec<Fact>,
    /// The last round that it has ended together with the others, if it has not had to catch up since.
    pub round: Option<usize>,
    /// The peers that it has met since it began to catch up, each with the round that this one knew.
    pub witnesses: BTreeSet<(Key, usize)>,
}

impl Phone {
    pub fn new(member: Member, settings: Settings, time: &VirtualClock, mut rng: Rng) -> Self {
        let disk = FaultyDisk::new(rng.fork());
        let platform = Platform {
            clock: Arc::new(time.clone()),
            entropy: Arc::new(SeededEntropy::new(rng)),
            ..Platform::on(Arc::new(disk.clone()))
        };
        let (device, is_away, has_lost_past, acknowledged, round, witnesses) = Default::default();
        Self {
            member,
            settings,
            disk,
            platform,
            device,
            is_away,
            has_lost_past,
            has_had_disk_trouble: false,
            has_failed_an_import: false,
            acknowledged,
            round,
            witnesses,
        }
    }

    pub fn found(&mut self, facts: &[Fact]) {
        let founded = Device::found(self.platform.clone(), self.member.identity(), self.settings.clone());
        let device = founded.and_then(|device| device.add_facts(facts).map(|_| device));
        (self.device, self.round) = (Some(device.expect("no fault has begun")), Some(0));
    }

    pub fn start(&mut self) {
        let open_by = |open: fn(_, _, _) -> _| {
            open(self.platform.clone(), self.member.identity(), self.settings.clone())
        };
        if self.device.is_none() {
            self.device = match open_by(if self.has_lost_past { Device::open } else { Device::join }) {
                Err(Error::Caller(CallerError::NotEmpty)) => open_by(Device::open).ok(),
                opened => opened.ok(),
            };
        }
    }

    pub fn stop(&mut self, how: DiskFault) {
        self.device = None;
        self.disk.recover_from(how);
    }

    pub fn heal(&mut self) {
        self.disk.stop_failing();
        self.disk.make_room();
        // What a failed write has left undone would otherwise be tried again only after a while.
        if self.disk.has_failed() {
            self.stop(DiskFault::Kill);
        }
        self.start();
        self.maintain();
    }

    pub fn maintain(&self) {
        while let Some(Ok(true)) = self.device.as_ref().map(Device::maintain) {}
    }

    pub fn status(&self) -> Option<Status> {
        self.device.as_ref()?.status().ok()
    }

    pub fn is_catching_up(&self) -> bool {
        self.device.as_ref().is_some_and(|device| !device.ledger().store().is_caught_up())
    }

    pub fn keeps(&self, scope: &Scope) -> bool {
        self.settings.keep.iter().any(|kept| kept.holds(scope))
    }

    pub fn arrivals(&self) -> Option<Vec<Fact>> {
        Some(self.device.as_ref()?.arrivals(0, usize::MAX).ok()?.facts)
    }

    pub fn held(&self) -> Option<Model> {
        let device = self.device.as_ref()?;
        let pending: Vec<Fact> =
            device.pending_facts().ok()?.flatten().chain(device.stray_notices().ok()?).collect();
        Some(model_of(&self.arrivals()?).carrying(&pending))
    }

    /// Its key and the round that it knows, if it has caught up. It knows no more than the peer that it did so from.
    pub fn as_witness(&self) -> Option<(Key, usize)> {
        let round = self.round.or(self.witnesses.iter().map(|(_, round)| *round).min())?;
        (!self.is_catching_up()).then_some((self.member.key(), round))
    }
}

impl std::fmt::Display for Phone {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "{} {:?}",
            self.member.name,
            self.settings.keep.iter().map(Scope::as_str).collect::<Vec<_>>()
        )
    }
}
