//! The daily cap on what a device's own calls move over a metered link.
//!
//! A quarter of the cap can be spent at once, and the rest comes evenly through the day. So no 24 hours go over it,
//! and yet a backlog or a flood cannot leave the device deaf to revocations until midnight.

use std::time::Duration;

use super::DAY;
use super::bucket::Bucket;
use crate::{Device, Error};

const NOTE: &str = "metered";
/// What a try may move unless there is a backlog. It is several times what a meeting needs for its revocations.
const USUAL_LIMIT_BYTES: u64 = 64 << 10;
/// With less, a meeting would spend it all on finding what differs.
const LEAST_USEFUL_BYTES: u64 = 8 << 10;

/// How much of a daily cap is left, for [`Schedule::set_metered`](super::Schedule::set_metered).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Meter {
    bytes: Bucket,
    /// What a restart would go on from.
    saved: Bucket,
}

impl Device {
    /// A meter that goes on from the last [`Device::save_meter`], so that a restart does not renew the cap.
    pub fn meter(&self, bytes_per_day: u64) -> Result<Meter, Error> {
        self.check_process()?;
        let (date, spent): (u32, u64) = self.store().read_note(NOTE).unwrap_or_default();
        let since = Duration::from_secs(self.clock().date().saturating_sub(date).into());
        let earlier = Meter::new(bytes_per_day, spent, Duration::ZERO);
        Ok(Meter::new(bytes_per_day, earlier.bytes.spent(since), self.clock().uptime()))
    }

    /// Does what [`Next::SaveMeter`](super::Next::SaveMeter) asks for.
    pub fn save_meter(&self, meter: &Meter) -> Result<(), Error> {
        self.check_process()?;
        let clock = self.clock();
        Ok(self.store().write_note(NOTE, &(clock.date(), meter.bytes.spent(clock.uptime())))?)
    }
}

/// What one try may move.
#[derive(Clone, Copy)]
pub(super) struct Ration {
    pub limit_bytes: u64,
    /// Taken from the meter beforehand, so that a kill during the meeting does not make it free.
    prepaid_bytes: u64,
}

impl Meter {
    pub(super) fn new(bytes_per_day: u64, spent: u64, now: Duration) -> Self {
        let mut bytes = Bucket::full(bytes_per_day / 4, DAY / 3);
        bytes.take(spent.min(bytes.capacity()), now);
        Self { bytes, saved: bytes }
    }

    /// Takes the place of `other`, which knows better than the disk what is spent.
    pub(super) fn go_on_from(&mut self, other: &Self, now: Duration) {
        self.bytes.give_back(self.bytes.capacity());
        self.bytes.take(other.bytes.spent(now).min(self.bytes.capacity()), now);
    }

    pub(super) fn bytes_left(&self, now: Duration) -> u64 {
        self.bytes.left(now)
    }

    /// When there is enough for a try that can wait.
    pub(super) fn allows_at(&self) -> Duration {
        match self.bytes.capacity() {
            ..LEAST_USEFUL_BYTES => Duration::MAX,
            capacity => self.bytes.has_at(capacity.min(USUAL_LIMIT_BYTES), 0),
        }
    }

    /// A try that cannot wait gets the usual limit whatever is left. That leaves no debt, or a thief's revocations
    /// could keep the device from asking for honest ones.
    pub(super) fn ration(&mut self, can_wait: bool, has_backlog: bool, now: Duration) -> Ration {
        let prepaid_bytes = self.bytes.left(now).min(if has_backlog { u64::MAX } else { USUAL_LIMIT_BYTES });
        self.bytes.take(prepaid_bytes, now);
        Ration { limit_bytes: prepaid_bytes.max(if can_wait { 0 } else { USUAL_LIMIT_BYTES }), prepaid_bytes }
    }

    pub(super) fn settle(&mut self, ration: Ration, moved_bytes: u64, now: Duration) {
        self.bytes.give_back(ration.prepaid_bytes.saturating_sub(moved_bytes));
        // A transport may not have kept to the limit.
        self.bytes.take(moved_bytes.saturating_sub(ration.limit_bytes).min(self.bytes.capacity()), now);
    }

    /// A copy to save, if the saved one is off by more than a usual try. So ordinary meetings cost few writes.
    pub(super) fn take_unsaved(&mut self, now: Duration) -> Option<Self> {
        let (spent, saved) = (self.bytes.spent(now), self.saved.spent(now));
        // The refund of a try that failed is no reason, or a device that is out of reach would write at each.
        (spent > saved + USUAL_LIMIT_BYTES || saved > spent + 2 * USUAL_LIMIT_BYTES).then(|| {
            self.saved = self.bytes;
            self.clone()
        })
    }
}
