//! Whom to meet and when. The library's schedule never waits, so this adds the waiting, and a thread that tells
//! it of new facts.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use meetsync::Report;
use meetsync::platform::Process;
use meetsync::transport::{self, Hint, Meter, Next};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Meeting;
use crate::background::{Background, Bell};
use crate::error::{Result, check_process};

/// What the app's transport is to do now.
#[derive(uniffi::Enum)]
pub enum TransportTask {
    /// Meet this peer as the dialer, on another thread. Give the meeting to `Schedule.began`, and call `Schedule.ended`
    /// whatever happened. `psm` is that of the L2CAP channel which its beacon names.
    Dial { address: String, psm: Option<u8> },
    /// Stop advertising, and start again from a new address with this beacon, or with none.
    Advertise { beacon: Option<Vec<u8>> },
}

/// Tell it what the radio hears, and do what `next_task` says. An address is any text that the app can dial.
/// Only that and `set_metered` wait for anything, so make the other calls straight from the radio's callbacks.
#[derive(uniffi::Object)]
pub struct Schedule {
    shared: Arc<Shared>,
    bell: Arc<Bell>,
}

struct Shared {
    /// In any other process it counts as stopped.
    opener: Process,
    /// Empty once it is stopped.
    schedule: Mutex<Option<transport::Schedule>>,
    /// Likewise, so that it does not keep the folder locked.
    device: Mutex<Option<meetsync::Device>>,
    changed: Condvar,
    /// Those of the tries under way, by address. It is locked last.
    meetings: Mutex<HashMap<String, Weak<Meeting>>>,
}

#[uniffi::export]
impl Schedule {
    /// Waits until there is something to do. It gives nothing once the schedule or the device has stopped.
    pub fn next_task(&self) -> Option<TransportTask> {
        if !self.shared.opener.is_current() {
            return None;
        }
        let mut schedule = self.shared.schedule.lock();
        loop {
            match schedule.as_mut()?.next_task() {
                Next::Dial { address, psm } => return Some(TransportTask::Dial { address, psm }),
                Next::Advertise { beacon } => return Some(TransportTask::Advertise { beacon }),
                Next::HangUp { address } => {
                    MutexGuard::unlocked(&mut schedule, || self.shared.hang_up(&address))
                }
                Next::SaveMeter { meter } => MutexGuard::unlocked(&mut schedule, || self.shared.save(&meter)),
                Next::Wait { time: Some(time) } => drop(self.shared.changed.wait_for(&mut schedule, time)),
                Next::Wait { time: None } => self.shared.changed.wait(&mut schedule),
            }
        }
    }

    /// From now on it says when to advertise, and what. `psm` is that of the device's L2CAP channel.
    #[uniffi::method(default(psm = None))]
    pub fn advertise(&self, psm: Option<u8>) {
        self.shared.change(|schedule| schedule.advertise(psm));
    }

    /// An advertisement was heard by radio. Report it again every few seconds: only a neighbour that has just
    /// been heard is dialed. It gives nothing for a beacon of another network.
    pub fn heard(&self, address: String, beacon: Option<Vec<u8>>) -> Option<Hint> {
        self.shared.change(|schedule| schedule.heard(&address, beacon.as_deref())).flatten()
    }

    /// An address that is tried for good, whether or not it answers.
    pub fn listed(&self, address: String) {
        self.shared.change(|schedule| schedule.listed(address));
    }

    /// An address was announced on a local network. It is dialed at once if it is new, or has a new `name`.
    pub fn found(&self, address: String, name: String) {
        self.shared.change(|schedule| schedule.found(address, name));
    }

    /// The announcement of that name was withdrawn.
    pub fn lost(&self, name: String) {
        self.shared.change(|schedule| schedule.lost(&name));
    }

    /// While the battery is low it dials less for ordinary facts. Revocations, and what this device signs, go as ever.
    pub fn set_low_battery(&self, is_low: bool) {
        self.shared.change(|schedule| schedule.set_low_battery(is_low));
    }

    /// From now on these addresses, and no others, share a cap for any 24 hours. What is spent outlasts a restart.
    /// Call it before listing them, and give each meeting its `byte_limit`.
    pub fn set_metered(&self, addresses: Vec<String>, bytes_per_day: u64) -> Result<()> {
        check_process(self.shared.opener)?;
        let device = self.shared.device.lock().clone();
        if let Some(meter) = device.map(|device| device.meter(bytes_per_day)).transpose()? {
            self.shared.change(|schedule| schedule.set_metered(addresses, meter));
        }
        Ok(())
    }

    /// For `Device.meet`, after a `Dial`. It gives nothing unless the address is metered.
    pub fn byte_limit(&self, address: String) -> Option<u64> {
        self.shared.change(|schedule| schedule.byte_limit(&address)).flatten()
    }

    /// How much of the cap can be spent now. It gives nothing before `set_metered`.
    pub fn metered_bytes_left(&self) -> Option<u64> {
        self.shared.change(|schedule| schedule.metered_bytes_left()).flatten()
    }

    /// A try has its meeting. Call it before `next_packet`. The schedule then ends a long meeting when there is news for its
    /// peer, or another peer needs its place, and dials again. Without this call, those wait for as long as it lasts.
    pub fn began(&self, address: String, meeting: Arc<Meeting>) {
        if !self.shared.opener.is_current() {
            return;
        }
        self.shared.meetings.lock().insert(address.clone(), Arc::downgrade(&meeting));
        let shared = self.shared.clone();
        meeting.on_admit(move || _ = shared.change(|schedule| schedule.admitted(&address)));
    }

    /// A try by radio has reached a peer with which another meeting is under way, whose `progress` is `other`. If this is
    /// true, `finish` that one, since it began before the news that the try brings. Otherwise end the try.
    pub fn replaces(&self, address: String, other: Report) -> bool {
        self.shared.change(|schedule| schedule.replaces(&address, &other)).unwrap_or(false)
    }

    /// A try has ended: with the meeting's report, or with none if there was no connection.
    pub fn ended(&self, address: String, report: Option<Report>) {
        self.shared.change(|schedule| {
            self.shared.meetings.lock().remove(&address);
            schedule.ended(&address, report.as_ref());
        });
    }

    /// Makes `next_task` give nothing, now and from now on.
    pub fn stop(&self) {
        self.shared.stop();
        self.bell.ring();
    }
}

impl Schedule {
    pub(crate) fn start(background: &Background, device: meetsync::Device, every: Duration) -> Result<Self> {
        let mut schedule = device.schedule(every)?;
        schedule.watch_for_sleep();
        let shared = Arc::new(Shared {
            opener: Process::current(),
            schedule: Mutex::new(Some(schedule)),
            device: Mutex::new(Some(device.clone())),
            changed: Condvar::new(),
            meetings: Mutex::default(),
        });
        // Here too, so that what is heard straight away can be compared.
        shared.update(&device);
        let updated = shared.clone();
        background.spawn("meetsync-schedule", move |bell| {
            while let Some(rings) = bell.rings().filter(|_| updated.schedule.lock().is_some()) {
                updated.update(&device);
                bell.wait(rings, None);
            }
            updated.stop();
        })?;
        Ok(Self { shared, bell: background.bell().clone() })
    }
}

impl Drop for Schedule {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut transport::Schedule) -> T) -> Option<T> {
        if !self.opener.is_current() {
            return None;
        }
        let result = self.schedule.lock().as_mut().map(change);
        self.changed.notify_all();
        result
    }

    fn update(&self, device: &meetsync::Device) {
        // A damaged store has no news, and announces its repair.
        if let Ok(holdings) = device.holdings() {
            self.change(|schedule| schedule.update(holdings));
        }
    }

    fn hang_up(&self, address: &str) {
        let meeting = self.meetings.lock().get(address).and_then(Weak::upgrade);
        if let Some(meeting) = meeting {
            meeting.hang_up();
        }
    }

    fn save(&self, meter: &Meter) {
        let device = self.device.lock().clone();
        if let Some(Err(error)) = device.map(|device| device.save_meter(meter)) {
            tracing::warn!(%error, "could not note what the metered link has moved, so a restart may renew its cap");
        }
    }

    fn stop(&self) {
        if self.opener.is_current() {
            self.schedule.lock().take();
            self.device.lock().take();
            self.changed.notify_all();
        }
    }
}
