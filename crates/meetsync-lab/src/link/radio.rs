//! The timing of a link, with no sockets and no clock of its own.
//!
//! Every packet's time on the air follows from when its bytes were queued and when the air was free, not from
//! when the proxy woke up. So waking late delays a delivery, but the errors do not add up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Shape;

/// The payload of a Bluetooth LE packet.
const RADIO_PACKET_BYTES: usize = 244;
/// Fast links get larger packets, of this much airtime, to spare the processor.
const LEAST_PACKET_MS: f64 = 0.1;
/// What a sender may queue, in airtime.
const QUEUE_MS: f64 = 8.0;
const UNSHAPED_QUEUE_BYTES: usize = 1 << 20;

fn bytes_in(shape: Shape, ms: f64) -> usize {
    shape.kbit.map_or(usize::MAX, |kbit| (kbit * ms / 8.0) as usize).min(UNSHAPED_QUEUE_BYTES)
}

pub fn queue_bytes(shape: Shape) -> usize {
    bytes_in(shape, QUEUE_MS).max(4 * RADIO_PACKET_BYTES)
}

pub struct Radio {
    shape: Shape,
    delay: Duration,
    packet_bytes: usize,
    queue_bytes: usize,
    /// By the side that sends.
    directions: [Direction; 2],
    air_free: Instant,
    last_sender: usize,
    now: Instant,
}

#[derive(Default)]
struct Direction {
    queue: VecDeque<u8>,
    /// When each run of the queue was written, and its length.
    queued: VecDeque<(Instant, usize)>,
    /// Packets, with when they arrive.
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    /// What the receiver has not taken yet.
    arrived: VecDeque<u8>,
    /// When the receiver hears that the sender has hung up, unless bytes are still to come.
    ends: Option<Instant>,
    carried: u64,
}

impl Radio {
    pub fn new(shape: Shape, now: Instant) -> Self {
        Self {
            shape,
            delay: Duration::from_secs_f64(shape.rtt_ms.unwrap_or(0.0) / 2000.0),
            packet_bytes: bytes_in(shape, LEAST_PACKET_MS).max(RADIO_PACKET_BYTES),
            queue_bytes: queue_bytes(shape),
            directions: Default::default(),
            air_free: now,
            last_sender: 1,
            now,
        }
    }

    /// How many more bytes a side may send now. A receiver that does not keep up holds it back too.
    pub fn room(&self, from: usize) -> usize {
        let direction = &self.directions[from];
        if direction.ends.is_some() || direction.arrived.len() > self.queue_bytes {
            return 0;
        }
        self.queue_bytes.saturating_sub(direction.queue.len())
    }

    pub fn send(&mut self, from: usize, bytes: &[u8], now: Instant) {
        self.directions[from].queue.extend(bytes);
        self.directions[from].queued.push_back((now, bytes.len()));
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
        let Direction { queue, in_flight, arrived, ends, .. } = &self.directions[from];
        ends.is_some_and(|ends| ends <= self.now)
            && queue.is_empty()
            && in_flight.is_empty()
            && arrived.is_empty()
    }

    pub fn carried(&self) -> [u64; 2] {
        self.directions.each_ref().map(|direction| direction.carried)
    }

    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        while let Some((start, from)) = self.next_packet().filter(|(start, _)| *start <= now) {
            let direction = &mut self.directions[from];
            let packet = direction.take_packet(self.packet_bytes, start);
            self.air_free =
                start + Duration::from_secs_f64(self.shape.airtime_ms(packet.len() as u64) / 1000.0);
            self.last_sender = from;
            direction.in_flight.push_back((self.air_free + self.delay, packet));
        }
        for direction in &mut self.directions {
            while let Some((_, packet)) = direction.in_flight.pop_front_if(|(arrives, _)| *arrives <= now) {
                direction.carried += packet.len() as u64;
                direction.arrived.extend(packet);
            }
        }
    }

    /// When [`Self::advance`] next has something to do.
    pub fn next_event(&self) -> Option<Instant> {
        let arrivals = self.directions.iter().filter_map(|direction| Some(direction.in_flight.front()?.0));
        let ends =
            self.directions.iter().filter_map(|direction| direction.ends).filter(|&ends| ends > self.now);
        arrivals.chain(ends).chain(self.next_packet().map(|(start, _)| start)).min()
    }

    /// When the last byte that is now under way arrives. A node is likely to be waiting for just that.
    pub fn last_arrival(&self) -> Option<Instant> {
        let drained = self.directions.iter().filter(|direction| direction.queue.is_empty());
        drained.filter_map(|direction| Some(direction.in_flight.back()?.0)).min()
    }

    /// When the next packet goes on the air, and whose it is. Sides that are both ready take turns.
    fn next_packet(&self) -> Option<(Instant, usize)> {
        let ready = |from: usize| Some((self.directions[from].queued.front()?.0.max(self.air_free), from));
        [1 - self.last_sender, self.last_sender].into_iter().filter_map(ready).min_by_key(|(start, _)| *start)
    }
}

impl Direction {
    /// Up to `limit` of the bytes that were queued by `start`.
    fn take_packet(&mut self, limit: usize, start: Instant) -> Vec<u8> {
        let mut size = 0;
        while let Some((written, left)) = self.queued.front_mut()
            && *written <= start
            && size < limit
        {
            let taken = (*left).min(limit - size);
            size += taken;
            *left -= taken;
            self.queued.pop_front_if(|(_, left)| *left == 0);
        }
        self.queue.drain(..size).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes carried each way in one second, if these sides always have more to send.
    fn saturate(senders: &[usize], is_read: bool) -> [u64; 2] {
        let start = Instant::now();
        let mut radio = Radio::new(Shape::STANDARD, start);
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
        let mut radio = Radio::new(Shape::STANDARD, start);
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
