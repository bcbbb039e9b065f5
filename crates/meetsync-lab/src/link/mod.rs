//! A radio link between two nodes, made of a loopback TCP proxy that lasts for one meeting.

mod buffers;
mod call;
mod lend;

use std::fmt;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use buffers::BufferedRadio;
pub use call::{Call, dial, dial_until};
pub use lend::lend;

/// How long the nodes get, after a cut, to store what had crossed and to hang up.
const WIND_DOWN: Duration = Duration::from_secs(10);

/// Timers fire about this late. Before the end of a message the proxy wakes that much sooner, and spins.
const WAKE_EARLY: Duration = Duration::from_micros(200);

/// What a link is like. A field that is left out does not limit it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// Shared by both directions.
    pub kbit: Option<f64>,
    pub rtt_ms: Option<f64>,
}

impl Shape {
    /// Bluetooth LE at its best.
    pub const STANDARD: Self = Self { kbit: Some(1000.0), rtt_ms: Some(50.0) };
    /// Bluetooth LE as apps often get it.
    pub const WEAK: Self = Self { kbit: Some(250.0), rtt_ms: Some(120.0) };
    /// At the edge of its range.
    pub const POOR: Self = Self { kbit: Some(60.0), rtt_ms: Some(300.0) };

    /// This shape, with what it leaves out taken from `other`.
    pub fn or(self, other: Self) -> Self {
        Self { kbit: self.kbit.or(other.kbit), rtt_ms: self.rtt_ms.or(other.rtt_ms) }
    }

    /// The time that `bytes` are on the air.
    pub fn airtime_ms(self, bytes: u64) -> f64 {
        self.kbit.map_or(0.0, |kbit| bytes as f64 * 8.0 / kbit)
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.kbit, self.rtt_ms) {
            (Some(kbit), rtt_ms) => write!(f, "{kbit} kbit/s, {} ms round trip", rtt_ms.unwrap_or(0.0)),
            (None, Some(rtt_ms)) => write!(f, "{rtt_ms} ms round trip"),
            (None, None) => f.write_str("unshaped"),
        }
    }
}

/// A link that waits to be dialed.
pub struct Link {
    shape: Shape,
    listener: TcpListener,
}

/// A link that is up.
pub struct Connection {
    /// No byte passes before this moment, and the meeting's times count from it.
    pub up: Instant,
    /// The dialer's end, then the other's.
    ends: [TcpStream; 2],
    radio: BufferedRadio,
    first_words: [Option<Duration>; 2],
}

/// What a link carried.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// From the dialer, and to it.
    pub bytes: [u64; 2],
    pub lasted: Duration,
    /// Whether time ran out before both had hung up.
    pub was_cut: bool,
    /// Times since link-up, each with the bytes that had crossed by then.
    pub progress: Vec<(Duration, u64)>,
    /// When the link first had bytes from the dialer, and from the other side.
    pub first_words: [Option<Duration>; 2],
}

impl Traffic {
    pub fn bytes_by(&self, time: Duration) -> u64 {
        self.progress[..self.progress.partition_point(|&(at, _)| at <= time)]
            .last()
            .map_or(0, |&(_, bytes)| bytes)
    }
}

impl Link {
    pub fn new(shape: Shape) -> io::Result<Self> {
        let socket = socket(shape)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into())?;
        socket.listen(1)?;
        Ok(Self { shape, listener: socket.into() })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Waits for the dialer, for as long as it is `still_dialing`, and joins it to `peer`.
    pub fn connect(self, peer: SocketAddr, still_dialing: impl Fn() -> bool) -> io::Result<Connection> {
        while wait(&mut [PollFd::new(&self.listener, PollFlags::IN)], Duration::from_millis(20))? == 0 {
            if !still_dialing() {
                return Err(ErrorKind::NotConnected.into());
            }
        }
        let (dialer, _) = self.listener.accept()?;
        let up = Instant::now();
        let dialed = socket(self.shape)?;
        dialed.connect_timeout(&peer.into(), WIND_DOWN)?;
        let ends = [dialer, dialed.into()];
        for end in &ends {
            end.set_nodelay(true)?;
            end.set_nonblocking(true)?;
        }
        Ok(Connection { up, ends, radio: BufferedRadio::new(self.shape, up), first_words: [None; 2] })
    }
}

impl Connection {
    /// Carries bytes until both have hung up, or cuts the link `limit` after it came up. Returns once the
    /// nodes that are `awake` have closed their ends, so that they are done with what they got.
    pub fn carry(self, limit: Duration, awake: [bool; 2]) -> io::Result<Traffic> {
        self.carry_until(limit, awake, || false)
    }

    /// As [`Self::carry`], but it also cuts the link at the first packet after the caller `has_seen_enough`.
    pub fn carry_until(
        mut self,
        limit: Duration,
        awake: [bool; 2],
        has_seen_enough: impl Fn() -> bool,
    ) -> io::Result<Traffic> {
        let cut = self.up + limit;
        let (mut buffer, mut progress) = (vec![0; 1 << 16], Vec::<(Duration, u64)>::new());
        loop {
            let now = Instant::now().min(cut);
            self.radio.advance(now);
            for from in 0..2 {
                self.deliver(from);
                self.collect(from, &mut buffer, now);
            }
            self.radio.advance(now);
            let crossed = self.radio.carried().iter().sum();
            if progress.last().is_none_or(|&(_, bytes)| bytes < crossed) {
                progress.push((now - self.up, crossed));
            }
            let has_hung_up = self.radio.has_ended(0) && self.radio.has_ended(1);
            if has_hung_up || now == cut || has_seen_enough() {
                let traffic = Traffic {
                    bytes: self.radio.carried(),
                    lasted: now - self.up,
                    was_cut: !has_hung_up,
                    progress,
                    first_words: self.first_words,
                };
                self.wind_down(awake, &mut buffer);
                return Ok(traffic);
            }
            let early = self.radio.last_arrival().map(|arrival| arrival - WAKE_EARLY);
            self.sleep(self.radio.next_event().into_iter().chain(early).fold(cut, Instant::min))?;
        }
    }

    /// Takes what a node wants to send, as far as the radio has room.
    fn collect(&mut self, from: usize, buffer: &mut [u8], now: Instant) {
        while let room @ 1.. = self.radio.room(from).min(buffer.len()) {
            match self.ends[from].read(&mut buffer[..room]) {
                Ok(read @ 1..) => {
                    self.first_words[from].get_or_insert(now - self.up);
                    self.radio.send(from, &buffer[..read], now)
                }
                Err(error) if is_transient(&error) => return,
                Ok(0) | Err(_) => self.radio.hang_up(from, now),
            }
        }
    }

    /// Hands what has arrived to the other node, as far as it will take it.
    fn deliver(&mut self, from: usize) {
        let mut end = &self.ends[1 - from];
        while let bytes @ [_, ..] = self.radio.arrived(from) {
            let taken = match end.write(bytes) {
                Ok(written) => written,
                Err(error) if is_transient(&error) => return,
                Err(_) => bytes.len(),
            };
            self.radio.consume(from, taken);
        }
        if self.radio.has_ended(from) {
            // It fails only if that node has gone already.
            end.shutdown(Shutdown::Write).ok();
        }
    }

    fn sleep(&self, until: Instant) -> io::Result<()> {
        let mut watched = Vec::with_capacity(2);
        for (side, end) in self.ends.iter().enumerate() {
            let mut events = PollFlags::empty();
            events.set(PollFlags::IN, self.radio.room(side) > 0);
            events.set(PollFlags::OUT, !self.radio.arrived(1 - side).is_empty());
            if !events.is_empty() {
                watched.push(PollFd::new(end, events));
            }
        }
        wait(&mut watched, until.saturating_duration_since(Instant::now())).map(drop)
    }

    /// Tells both nodes that the link is gone, and throws away whatever they still send.
    fn wind_down(&self, awake: [bool; 2], buffer: &mut [u8]) {
        let deadline = Instant::now() + WIND_DOWN;
        let mut open: Vec<&TcpStream> =
            (0..2).filter(|&side| awake[side]).map(|side| &self.ends[side]).collect();
        open.retain(|end| end.shutdown(Shutdown::Write).is_ok());
        while !open.is_empty()
            && let Some(left) = deadline.checked_duration_since(Instant::now())
        {
            wait(&mut open.iter().map(|end| PollFd::new(end, PollFlags::IN)).collect::<Vec<_>>(), left).ok();
            open.retain_mut(|end| {
                end.read(buffer).map_or_else(|error| is_transient(&error), |read| read > 0)
            });
        }
    }
}

/// A socket whose kernel buffers are as small as the radio's, so that a sender feels the link push back.
fn socket(shape: Shape) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    if shape.kbit.is_some() {
        let buffer = buffers::queue_bytes(shape).max(4096);
        socket.set_recv_buffer_size(buffer)?;
        socket.set_send_buffer_size(buffer)?;
        // Loopback's segments of 64 KB would not fit such a window, and TCP would stall on its timers.
        socket.set_tcp_mss((buffer as u32 / 8).clamp(536, 16_384))?;
    }
    Ok(socket)
}

fn wait(watched: &mut [PollFd], timeout: Duration) -> io::Result<usize> {
    let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
    match rustix::event::poll(watched, Some(&timeout)) {
        Err(rustix::io::Errno::INTR) => Ok(0),
        ready => Ok(ready?),
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
