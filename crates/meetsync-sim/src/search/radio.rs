//! One meeting over a virtual radio. Bytes, distance and the devices' work take time.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::library::{DeviceError, LinkEnd};
use super::processor::Processor;
use super::station::Station;
use crate::machine::Time;

/// The payload of a Bluetooth LE packet.
const PACKET_BYTES: usize = 244;
/// How often an idle link asks its ends again, in case they wait for a timer.
const IDLE_TICK: Duration = Duration::from_millis(5);

/// The defaults are the standard link, for which the contracts give their figures.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Radio {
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

struct Packet {
    arrival: Duration,
    to: usize,
    bytes: Vec<u8>,
}

impl Radio {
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

    fn airtime(&self, bytes: usize) -> Duration {
        Duration::from_millis(8 * bytes as u64) / self.kbit.get()
    }

    /// Runs until both ends are over or the link goes, and returns the bytes that crossed. `watch` is called
    /// whenever the devices may have changed, and last when both have hung up. It is given, for each, how long after
    /// link-up it has finished the work that it has begun.
    pub(super) fn carry(
        &self,
        ends: [LinkEnd; 2],
        processor: Processor,
        time: &Time,
        mut watch: impl FnMut([Duration; 2]) -> Result<(), DeviceError>,
    ) -> Result<usize, DeviceError> {
        let link_up = time.now();
        let mut stations = ends.map(|end| Station::new(end, processor));
        let mut in_flight: VecDeque<Packet> = VecDeque::new();
        let (mut now, mut air_is_free_at, mut last_sender, mut crossed) =
            (Duration::ZERO, Duration::ZERO, 1, 0);
        while now < self.cut_after() {
            while let Some(packet) = in_flight.pop_front_if(|packet| packet.arrival <= now) {
                crossed += packet.bytes.len();
                stations[packet.to].received.extend(packet.bytes);
            }
            stations.iter_mut().for_each(|station| station.work(now, self.buffer_bytes));
            watch(stations.each_ref().map(|station| station.settled_at(now)))?;
            if in_flight.is_empty() && stations.iter().all(Station::is_over) {
                break;
            }
            let sender =
                [1 - last_sender, last_sender].into_iter().find(|side| !stations[*side].unsent.is_empty());
            if let Some(sender) = sender.filter(|_| air_is_free_at <= now) {
                let unsent = &mut stations[sender].unsent;
                let bytes: Vec<u8> = unsent.drain(..unsent.len().min(PACKET_BYTES)).collect();
                (air_is_free_at, last_sender) = (now + self.airtime(bytes.len()), sender);
                in_flight.push_back(Packet {
                    arrival: air_is_free_at + self.round_trip() / 2,
                    to: 1 - sender,
                    bytes,
                });
            }
            let on_link = [in_flight.front().map(|packet| packet.arrival), sender.map(|_| air_is_free_at)];
            let events = on_link.into_iter().chain(stations.iter().map(Station::due_at)).flatten();
            now = events.fold(self.cut_after().min(now + IDLE_TICK), Duration::min);
            time.pass(link_up + now - time.now());
        }
        watch(stations.map(|station| station.hang_up(now)))?;
        Ok(crossed)
    }
}
