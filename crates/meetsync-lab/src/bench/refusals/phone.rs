//! A device that can be killed and rebooted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use meetsync::platform::Clock;
use meetsync::{Device, Platform, Settings};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::open_caught_up;
use meetsync_testkit::{FaultyDisk, Member, Network, VirtualClock};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum System {
    /// Without `never_restored`
    Plain,
    /// With it, but an app cannot tell one boot from another
    Ios,
    /// With it, and with memory that outlasts a process
    Android,
}

pub struct Phone {
    pub member: Member,
    pub device: Device,
    platform: Platform,
    disks: [FaultyDisk; 2],
    clock: Booted,
}

#[derive(Clone)]
struct Booted {
    time: VirtualClock,
    at: Duration,
    system: System,
}

impl Clock for Booted {
    fn uptime(&self) -> Duration {
        self.time.now() - self.at
    }

    fn date(&self) -> u32 {
        self.time.date()
    }

    fn boot(&self) -> Option<Vec<u8>> {
        (self.system != System::Ios).then(|| self.at.as_nanos().to_le_bytes().into())
    }

    /// No disk fails here, so no note at rest has to be made void by other means.
    fn may_have_expired(&self, _stamp: &[u8; 32]) -> bool {
        false
    }
}

/// With no room set aside, since the disks are in memory.
fn settings() -> Settings {
    Settings { disk_reserve_bytes: 0, verify_threads: 1, ..Settings::default() }
}

impl Phone {
    pub fn new(net: &Network, member: Member, system: System) -> Self {
        let disks = [(); 2].map(|()| FaultyDisk::default().with_birthmarks());
        let clock = Booted { time: net.clock.clone(), at: net.clock.now(), system };
        let platform = Platform {
            disk: Arc::new(disks[0].clone()),
            second_disk: Some(Arc::new(disks[1].clone())),
            is_never_restored: system != System::Plain,
            clock: Arc::new(clock.clone()),
            ..net.platform()
        };
        let device = open_caught_up(platform.clone(), &net.root, member.identity(), settings());
        Self { member, device, platform, disks, clock }
    }

    /// A device does nothing between calls, and nothing when it is dropped.
    pub fn restart(&mut self, how: DiskFault) -> Result<()> {
        self.disks.iter().for_each(|disk| disk.recover_from(how));
        if how == DiskFault::PowerLoss {
            self.clock.at = self.clock.time.now();
            self.platform.clock = Arc::new(self.clock.clone());
        }
        self.device = Device::open(self.platform.clone(), self.member.identity(), settings())?;
        self.rest()
    }

    pub fn rest(&self) -> Result<()> {
        while self.device.needs_maintenance() {
            self.device.maintain()?;
        }
        Ok(())
    }
}
