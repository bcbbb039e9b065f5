//! One meeting over a virtual radio. Bytes, distance and the devices' work take time.

use std::num::NonZeroU32;
use std::time::Duration;

use meetsync_testkit::VirtualClock;
use meetsync_testkit::radio::{Radio, Speed};
use serde::{Deserialize, Serialize};

use super::device::{DeviceError, LinkEnd};
use super::processor::Processor;
use super::station::Station;

/// How often an idle link asks its ends again, in case they wait for a timer.
const IDLE_TICK: Duration = Duration::from_millis(5);

/// The defaults are the standard link, for which the contracts give their figures.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct RadioSettings {
    /// The rate that both directions share.
    #[arg(long, default_value_t = Self::STANDARD.kbit)]
    pub kbit: NonZeroU32,
    #[arg(long, default_value_t = Self::STANDARD.round_trip_ms)]
    pub round_trip_ms: NonZeroU32,
    /// A device is asked for more only once all that it gave fits in this buffer.
    #[arg(long, default_value_t = Self::STANDARD.buffer_bytes)]
    pub buffer_bytes: usize,
    /// When the link goes.
    #[arg(long, default_value_t = Self::STANDARD.cut_after_ms)]
    pub cut_after_ms: u32,
}

impl RadioSettings {
    pub const STANDARD: Self = Self {
        kbit: NonZeroU32::new(1000).expect("it is not zero"),
        round_trip_ms: NonZeroU32::new(50).expect("it is not zero"),
        buffer_bytes: 1000,
        cut_after_ms: 3000,
    };

    /// A cable, and time enough.
    pub const DOCK: Self = Self {
        kbit: NonZeroU32::new(100_000).expect("it is not zero"),
        round_trip_ms: NonZeroU32::new(2).expect("it is not zero"),
        buffer_bytes: 64_000,
        cut_after_ms: 60_000,
    };

    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms.get().into())
    }

    pub fn cut_after(&self) -> Duration {
        Duration::from_millis(self.cut_after_ms.into())
    }

    fn speed(&self) -> Speed {
        Speed {
            byte: Duration::from_millis(8) / self.kbit.get(),
            round_trip: self.round_trip(),
            ..Speed::STANDARD
        }
    }

    /// Runs until both ends are over or the link goes, and returns the bytes that crossed. `watch` is called
    /// whenever the devices may have changed, and last when both have hung up. It is given, for each, how long after
    /// link-up it has finished the work that it has begun.
    pub(super) fn carry(
        &self,
        ends: [LinkEnd; 2],
        processor: Processor,
        time: &VirtualClock,
        mut watch: impl FnMut([Duration; 2]) -> Result<(), DeviceError>,
    ) -> Result<usize, DeviceError> {
        let link_up = time.now();
        let mut stations = ends.map(|end| Station::new(end, processor));
        let (mut radio, mut now, mut crossed) = (Radio::new(self.speed(), 0), Duration::ZERO, 0);
        while now < self.cut_after() {
            while let Some(packet) = radio.receive(now) {
                crossed += packet.bytes.len();
                stations[packet.to].received.extend(packet.bytes);
            }
            for (side, station) in stations.iter_mut().enumerate() {
                let output = station.work(now, radio.queued(side), self.buffer_bytes);
                radio.queue(side, &output, now);
            }
            watch(stations.each_ref().map(|station| station.settled_at(now)))?;
            let is_sending = radio.next_packet().is_some();
            if !is_sending && radio.next_arrival().is_none() && stations.iter().all(Station::is_over) {
                break;
            }
            radio.send(now);
            let on_link = [radio.next_arrival(), is_sending.then(|| radio.free_at())];
            let events = on_link.into_iter().chain(stations.iter().map(Station::due_at)).flatten();
            now = events.fold(self.cut_after().min(now + IDLE_TICK), Duration::min);
            time.set(link_up + now);
        }
        watch(stations.map(|station| station.hang_up(now)))?;
        Ok(crossed)
    }
}
