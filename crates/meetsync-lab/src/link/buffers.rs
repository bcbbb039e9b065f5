//! The test kit's radio, with what a socket adds at each end: bounded buffers that push back, and hanging up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use meetsync_testkit::radio::{PACKET_BYTES, Radio, Speed};

use super::Shape;

/// Fast links get larger packets, of this much airtime, to spare the processor.
const LEAST_PACKET_MS: f64 = 0.1;
/// What a sender may queue, in airtime.
const QUEUE_MS: f64 = 8.0;
const UNSHAPED_QUEUE_BYTES: usize = 1 << 20;

fn bytes_in(shape: Shape, ms: f64) -> usize {
    shape.kbit.map_or(usize::MAX, |kbit| (kbit * ms / 8.0) as usize).min(UNSHAPED_QUEUE_BYTES)
}

pub fn queue_bytes(shape: Shape) -> usize {
    bytes_in(shape, QUEUE_MS).max(4 * PACKET_BYTES)
}

pub struct BufferedRadio {
    radio: Radio,
    up: Instant,
    now: Instant,
    delay: Duration,
    queue_bytes: usize,
    /// By the side that sends.
    directions: [Direction; 2],
}

#[derive(Default)]
struct Direction {
    /// What the receiver has not taken yet.
    arrived: VecDeque<u8>,
    /// When the receiver hears that the sender has hung up, unless bytes are still to come.
    ends: Option<Instant>,
    carried: u64,
}

impl BufferedRadio {
    pub fn new(shape: Shape, up: Instant) -> Self {
        let speed = Speed {
            byte: Duration::from_secs_f64(shape.airtime_ms(1) / 1e3),
            round_trip: Duration::from_secs_f64(shape.rtt_ms.unwrap_or(0.0) / 1e3),
            packet_bytes: bytes_in(shape, LEAST_PACKET_MS).max(PACKET_BYTES),
        };
        let (delay, queue_bytes) = (speed.round_trip / 2, queue_bytes(shape));
        Self { radio: Radio::new(speed, 0), up, now: up, delay, queue_bytes, directions: Default::default() }
    }

    /// How many more bytes a side may send now. A receiver that does not keep up holds it back too.
    pub fn room(&self, from: usize) -> usize {
        let direction = &self.directions[from];
        if direction.ends.is_some() || direction.arrived.len() > self.queue_bytes {
            return 0;
        }
        self.queue_bytes.saturating_sub(self.radio.queued(from))
    }

    pub fn send(&mut self, from: usize, bytes: &[u8], now: Instant) {
        self.radio.queue(from, bytes, now - self.up);
    }

    pub fn hang_up(&mut self, from: usize, now: Instant) {
        self.directions[from].ends = Some(now + self.delay);
    }

    pub fn arrived(&self, from: usize) -> &[u8] {
        self.directions[from].arrived.as_slices().0
    }

    pub fn consume(&mut self, from: usize, count: usize) {
        self.directions[from].arrived.drain(..count);
    }

    /// Whether a side has hung up, and the other has had all that it sent.
    pub fn has_ended(&self, from: usize) -> bool {
        let Direction { arrived, ends, .. } = &self.directions[from];
        ends.is_some_and(|ends| ends <= self.now)
            && self.radio.queued(from) == 0
            && self.radio.in_flight().all(|packet| packet.to == from)
            && arrived.is_empty()
    }

    pub fn carried(&self) -> [u64; 2] {
        self.directions.each_ref().map(|direction| direction.carried)
    }

    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        self.radio.send(now - self.up);
        while let Some(packet) = self.radio.receive(now - self.up) {
            let direction = &mut self.directions[1 - packet.to];
            direction.carried += packet.bytes.len() as u64;
            direction.arrived.extend(packet.bytes);
        }
    }

    /// When [`Self::advance`] next has something to do.
    pub fn next_event(&self) -> Option<Instant> {
        let on_air =
            self.radio.next_arrival().into_iter().chain(self.radio.next_packet().map(|(start, _)| start));
        let ends =
            self.directions.iter().filter_map(|direction| direction.ends).filter(|&ends| ends > self.now);
        on_air.map(|time| self.up + time).chain(ends).min()
    }

    /// When the last byte that is now under way arrives. A node is likely to be waiting for just that.
    pub fn last_arrival(&self) -> Option<Instant> {
        let last_from = |from| self.radio.in_flight().rfind(|packet| packet.to != from);
        let drained = (0..2).filter(|&from| self.radio.queued(from) == 0);
        drained.filter_map(last_from).map(|packet| self.up + packet.arrival).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes carried each way in one second, if these sides always have more to send.
    fn saturate(senders: &[usize], is_read: bool) -> [u64; 2] {
        let start = Instant::now();
        let mut radio = BufferedRadio::new(Shape::STANDARD, start);
        for now in (0..=1000).map(|ms| start + Duration::from_millis(ms)) {
            radio.advance(now);
            for &from in senders {
                if let room @ 1.. = radio.room(from) {
                    radio.send(from, &vec![0; room], now);
                }
                radio.consume(from, if is_read { radio.arrived(from).len() } else { 0 });
            }
        }
        radio.carried()
    }

    #[test]
    fn a_message_takes_its_airtime_and_half_a_round_trip() {
        let start = Instant::now();
        let mut radio = BufferedRadio::new(Shape::STANDARD, start);
        radio.send(0, &[7; 125], start);
        radio.advance(start + Duration::from_micros(25_999));
        assert_eq!(radio.arrived(0), [0; 0]);
        radio.advance(start + Duration::from_micros(26_001));
        assert_eq!(radio.arrived(0), [7; 125]);
    }

    #[test]
    fn the_two_directions_share_the_rate_evenly() {
        let whole_packets = 975 * 125 / 244 * 244;
        assert_eq!(saturate(&[1], true), [0, whole_packets]);
        let [there, back] = saturate(&[0, 1], true);
        assert_eq!(there + back, whole_packets);
        assert!(there.abs_diff(back) <= 244);
    }

    #[test]
    fn a_receiver_that_does_not_read_stops_the_sender() {
        assert!(saturate(&[0], false)[0] < 6000);
    }
}
