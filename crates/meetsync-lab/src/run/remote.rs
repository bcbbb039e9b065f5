//! A meeting between nodes on two machines.
//!
//! The dialer's machine shapes the link and judges the meeting. Beside the link it keeps a connection to the other
//! machine's lab, over which that tells what its node held before, and what arrived when:
//!
//! ```text
//! some seconds ahead:      connect
//! at the meeting's time:   the step's line ->   <- the node's port, if it is up
//! after link-down:                    done ->   <- its `Side`
//! once that is judged:  what it still lacks ->
//! ```

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::machine::Machine;
use crate::catalog::FactSet;
use crate::judge::{Side, WitnessMeeting};
use crate::script::Action;

/// A first packet between two machines can take seconds, which must not come out of the meeting.
pub const CONNECT_AHEAD: Duration = Duration::from_secs(12);
/// A meeting that cannot begin this soon after its time is given up.
pub const GRACE: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(20);
const MAX_MESSAGE_BYTES: u32 = 16 << 20;

/// The run's agreed start, and the meeting's line in the scenario.
type MeetingId = (u64, usize);

/// The dialer's end of that connection.
pub struct RemoteLab {
    stream: TcpStream,
    host: SocketAddr,
    meeting: MeetingId,
    deadline: Instant,
    /// When the other machine said that its node was ready.
    began: Instant,
}

impl RemoteLab {
    /// Goes on trying, since the other machine may be about to rejoin, or a partition to heal.
    pub fn open(host: SocketAddr, meeting: MeetingId, deadline: Instant) -> Option<Self> {
        loop {
            let left = deadline.checked_duration_since(Instant::now())?;
            match TcpStream::connect_timeout(&host, left.min(GRACE)) {
                Ok(stream) => return Some(Self { stream, host, meeting, deadline, began: Instant::now() }),
                Err(_) => sleep(Duration::from_millis(500)),
            }
        }
    }

    /// Has the other machine begin to watch its node, and returns where that listens if it is up.
    pub fn begin(&mut self) -> Option<SocketAddr> {
        let ask = |lab: &mut Self| exchange::<Option<u16>>(&mut lab.stream, &lab.meeting, GRACE).ok();
        // The other machine may have died and rejoined since the connection was made.
        let port = ask(self).or_else(|| {
            *self = Self::open(self.host, self.meeting, self.deadline)?;
            ask(self)
        })??;
        self.began = Instant::now();
        Some(SocketAddr::new(self.host.ip(), port))
    }

    /// What the other machine saw. It began to count a little earlier, so its times can only come out too long.
    pub fn end(&mut self) -> Option<Side> {
        let side: Side = exchange(&mut self.stream, &(), TIMEOUT).ok()?;
        Some(side.beginning_at(self.began))
    }

    pub fn conclude(mut self, witnessed: Option<WitnessMeeting>) {
        // If this does not arrive, the other machine assumes the most that its node can have agreed on.
        send(&mut self.stream, &witnessed.map(|met| met.lacking)).ok();
    }
}

impl Machine<'_> {
    /// Plays the part of the machine whose node is dialed. It is the dialer's that records the meeting.
    pub fn answer(&self, mut stream: TcpStream) -> Option<()> {
        let (start, line): MeetingId = receive(&mut stream, CONNECT_AHEAD + TIMEOUT).ok()?;
        let step = &self.script.steps[self.script.step_of(line).filter(|_| start == self.run.start)?];
        let Action::Meet(meeting) = &step.action else { return None };
        let (dialer, node) = (self.script.nodes[meeting.sides[0]], self.nodes.get(&meeting.sides[1])?);
        // A call can wait while this machine rejoins. If the dialer has given up, it never learnt the port.
        if has_hung_up(&stream).ok()? {
            return None;
        }
        let (side, _) = node.watch_meeting(dialer, || {
            let port = node.daemon.address().map(|address| address.port());
            exchange::<()>(&mut stream, &port, meeting.limit + TIMEOUT)
        });
        let lacking = exchange(&mut stream, &side.compacted(), TIMEOUT).unwrap_or(Some(FactSet::new()));
        self.end_meeting(node, meeting, lacking.map(|lacking| WitnessMeeting::new(dialer, lacking)));
        self.write_notes([node.number], Some(step), Vec::new()).ok()
    }
}

fn has_hung_up(stream: &TcpStream) -> io::Result<bool> {
    stream.set_nonblocking(true)?;
    let next = stream.peek(&mut [0]);
    stream.set_nonblocking(false)?;
    Ok(next.map_or_else(|error| error.kind() != io::ErrorKind::WouldBlock, |bytes| bytes == 0))
}

fn exchange<T: DeserializeOwned>(
    stream: &mut TcpStream,
    message: &impl Serialize,
    wait: Duration,
) -> io::Result<T> {
    send(stream, message)?;
    receive(stream, wait)
}

pub(super) fn send(stream: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())
}

fn receive<T: DeserializeOwned>(stream: &mut TcpStream, wait: Duration) -> io::Result<T> {
    let mut length = [0; 4];
    stream.set_read_timeout(Some(wait))?;
    stream.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    stream.take(u32::from_le_bytes(length).min(MAX_MESSAGE_BYTES).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
