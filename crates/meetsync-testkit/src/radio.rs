//! The timing of a radio link between sides 0 and 1. It has no clock: times count from link-up, and are handed in.
//!
//! Both directions share the air, one packet at a time. When a packet goes on the air follows from when its bytes
//! were queued and when the air was free, so a caller that looks late sees the same packets at the same times.

use std::collections::VecDeque;
use std::time::Duration;

/// The payload of a Bluetooth LE packet.
pub const PACKET_BYTES: usize = 244;

#[derive(Clone, Copy, Debug)]
pub struct Speed {
    /// How long a byte is on the air.
    pub byte: Duration,
    pub round_trip: Duration,
    pub packet_bytes: usize,
}

impl Speed {
    /// Bluetooth LE at its best: 1,000 kbit/s.
    pub const STANDARD: Self = Self {
        byte: Duration::from_micros(8),
        round_trip: Duration::from_millis(50),
        packet_bytes: PACKET_BYTES,
    };
}

pub struct Packet {
    pub to: usize,
    pub bytes: Vec<u8>,
    pub arrival: Duration,
}

pub struct Radio {
    speed: Speed,
    /// By the side that sends.
    queues: [Queue; 2],
    in_flight: VecDeque<Packet>,
    free_at: Duration,
    /// Who goes next if both sides are ready.
    turn: usize,
}

#[derive(Default)]
struct Queue {
    bytes: VecDeque<u8>,
    /// When each run of those bytes was queued, and its length.
    writes: VecDeque<(Duration, usize)>,
}

impl Radio {
    /// `first` goes first if both sides are ready. After that they take turns.
    pub fn new(speed: Speed, first: usize) -> Self {
        let (queues, in_flight) = Default::default();
        Self { speed, queues, in_flight, free_at: Duration::ZERO, turn: first }
    }

    pub fn queue(&mut self, from: usize, bytes: &[u8], now: Duration) {
        if !bytes.is_empty() {
            self.queues[from].bytes.extend(bytes);
            self.queues[from].writes.push_back((now, bytes.len()));
        }
    }

    /// How many bytes wait for the air.
    pub fn queued(&self, from: usize) -> usize {
        self.queues[from].bytes.len()
    }

    /// Puts every packet on the air whose turn has come by `now`, and says how many bytes that was.
    pub fn send(&mut self, now: Duration) -> usize {
        let mut sent = 0;
        while let Some((start, from)) = self.next_packet().filter(|(start, _)| *start <= now) {
            let bytes = self.queues[from].take(self.speed.packet_bytes, start);
            sent += bytes.len();
            (self.free_at, self.turn) = (start + self.speed.byte * bytes.len() as u32, 1 - from);
            let arrival = self.free_at + self.speed.round_trip / 2;
            self.in_flight.push_back(Packet { to: 1 - from, bytes, arrival });
        }
        sent
    }

    /// The next packet that has arrived by `now`.
    pub fn receive(&mut self, now: Duration) -> Option<Packet> {
        self.in_flight.pop_front_if(|packet| packet.arrival <= now)
    }

    /// The packets that were sent and not yet received, in the order of their arrival.
    pub fn in_flight(&self) -> impl DoubleEndedIterator<Item = &Packet> {
        self.in_flight.iter()
    }

    pub fn next_arrival(&self) -> Option<Duration> {
        self.in_flight.front().map(|packet| packet.arrival)
    }

    /// When the last packet that was sent leaves the air.
    pub fn free_at(&self) -> Duration {
        self.free_at
    }

    /// When the next packet goes on the air, and whose it is.
    pub fn next_packet(&self) -> Option<(Duration, usize)> {
        let ready = |from: usize| Some((self.queues[from].writes.front()?.0.max(self.free_at), from));
        [self.turn, 1 - self.turn].into_iter().filter_map(ready).min_by_key(|(start, _)| *start)
    }
}

impl Queue {
    /// Up to `limit` of the bytes that were queued by `start`.
    fn take(&mut self, limit: usize, start: Duration) -> Vec<u8> {
        let mut size = 0;
        while let Some((written, left)) = self.writes.front_mut()
            && *written <= start
            && size < limit
        {
            let taken = (*left).min(limit - size);
            size += taken;
            *left -= taken;
            self.writes.pop_front_if(|(_, left)| *left == 0);
        }
        self.bytes.drain(..size).collect()
    }
}
