//! A meeting between devices on two machines.
//!
//! The dialer's machine shapes the link and judges the meeting. Beside the link it keeps a line to the other
//! machine's lab, over which that tells what its device held before, and what arrived when:
//!
//! ```text
//! some seconds ahead:  connect
//! at the meeting's time:  the step's number ->   <- the device's port, if it is up
//! after link-down:                     done ->   <- its account, if it is still up
//! ```

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::device::{Gains, Visit};
use super::history::{Attempt, Held};
use super::journal::Entry;
use super::machine::{CONNECT_AHEAD, GRACE, Machine};
use crate::ledger::{FactSet, set_of};
use crate::run::call::dial;
use crate::run::node::Disk;
use crate::run::outcome::{Observation, Side};
use crate::script::{Action, Meeting, NodeRef};

const PATIENCE: Duration = Duration::from_secs(20);
const MAX_MESSAGE_BYTES: u32 = 16 << 20;

/// A [`Visit`] and its [`Gains`], as they travel. Sets are in Roaring's own format.
#[derive(Serialize, Deserialize)]
struct Account {
    before: Vec<u8>,
    /// Counted from the beginning of the visit.
    arrivals: Vec<(Duration, Vec<u8>)>,
    not_in_force: Vec<u8>,
    was_alone: bool,
}

impl Account {
    fn of(visit: Visit) -> Option<Self> {
        let (began, before) = (visit.began, pack(&visit.before));
        let Gains { arrivals, not_in_force, was_alone } = visit.end()?;
        let arrivals =
            arrivals.iter().map(|(at, new)| (at.saturating_duration_since(began), pack(new))).collect();
        Some(Self { before, arrivals, not_in_force: pack(&not_in_force), was_alone })
    }
}

impl Machine<'_> {
    /// Plays the dialer's part, from [`CONNECT_AHEAD`] before the meeting's time.
    pub(super) fn call(&self, step: usize, meeting: &Meeting) -> Result<Attempt> {
        let [dialer, peer] = meeting.sides;
        let (host, time) = (self.hosts[self.timetable.machine_of(peer)], self.time_of(step));
        let Some(mut line) = connect(host, time + GRACE) else { return Ok(Attempt::NoLink) };
        sleep(time.saturating_duration_since(Instant::now()));

        let Some(visit) = self.devices[&dialer].visit() else { return Ok(Attempt::DeviceDown) };
        let ask = |line: &mut TcpStream| exchange::<Option<u16>>(line, &(self.run.start, step), GRACE);
        // The other machine may have died and rejoined since the line was made.
        let answer = ask(&mut line).or_else(|error| {
            line = connect(host, time + GRACE).ok_or(error)?;
            ask(&mut line)
        });
        let port = match answer {
            Ok(Some(port)) => port,
            Ok(None) => return Ok(Attempt::DeviceDown),
            Err(_) => return Ok(Attempt::NoLink),
        };
        // The peer's visit began a little earlier than this, so its times can only come out too long.
        let began = [visit.began, Instant::now()];
        let call = dial(&self.devices[&dialer].node, SocketAddr::new(host.ip(), port), meeting, || true)?;
        let Some((up, _)) = call.link else { return Ok(Attempt::NoLink) };
        let (Some(ours), Ok(Some(theirs))) = (Account::of(visit), exchange(&mut line, &(), PATIENCE)) else {
            return Ok(Attempt::Interrupted);
        };

        let sides = [self.side(dialer, &ours, began[0])?, self.side(peer, &theirs, began[1])?];
        let is_flooded = self
            .script
            .flooders
            .iter()
            .any(|flooder| sides.iter().any(|side| flooder.has_reached(&side.after)));
        let observation = Observation::among_others(self.script, sides, call);
        for promise in observation.broken_promises() {
            self.journal.add(Entry::Violation(format!("line {}: {promise}", self.script.steps[step].line)));
        }
        self.devices[&dialer].examine(&self.scripted, false);
        let late_ms = up.saturating_duration_since(time).as_millis() as u32;
        Ok(Attempt::Held(Held::new(&observation.record(meeting.link), late_ms, is_flooded)))
    }

    /// Plays the other part. An error means that the caller has gone, and it is the caller who keeps the record.
    pub(super) fn answer(&self, mut line: TcpStream) -> io::Result<()> {
        let (start, step): (u64, usize) = receive(&mut line, CONNECT_AHEAD + PATIENCE)?;
        let step = self.script.steps.get(step).filter(|_| start == self.run.start);
        let Some(Action::Meet(meeting)) = step.map(|step| &step.action) else { return Ok(()) };
        let Some(device) = self.devices.get(&meeting.sides[1]) else { return Ok(()) };
        let Some((visit, address)) = device.visit().zip(device.node.daemon.address()) else {
            return send(&mut line, &None::<u16>);
        };
        exchange::<()>(&mut line, &Some(address.port()), meeting.limit + PATIENCE)?;
        send(&mut line, &Account::of(visit))?;
        device.examine(&self.scripted, false);
        Ok(())
    }

    fn side(&self, device: NodeRef, account: &Account, began: Instant) -> io::Result<Side> {
        let held = unpack(&account.before)? | set_of(0..self.script.world.end);
        let disk = Disk { held, ..Disk::of_world(self.script, 0) };
        let mut side = Side::new(self.script.nodes[device], &disk);
        side.after = disk.held;
        for (after, new) in &account.arrivals {
            let new = unpack(new)?;
            side.after |= &new;
            side.arrivals.push((began + *after, new));
        }
        side.not_in_force = unpack(&account.not_in_force)?;
        (side.was_alone, side.was_read) = (account.was_alone, true);
        Ok(side)
    }
}

/// Goes on trying, since the other machine may be about to rejoin, or a partition to heal.
fn connect(host: SocketAddr, deadline: Instant) -> Option<TcpStream> {
    loop {
        let left = deadline.checked_duration_since(Instant::now())?;
        match TcpStream::connect_timeout(&host, left.min(GRACE)) {
            Ok(line) => return Some(line),
            Err(_) => sleep(Duration::from_millis(500)),
        }
    }
}

fn exchange<T: DeserializeOwned>(
    line: &mut TcpStream,
    message: &impl Serialize,
    wait: Duration,
) -> io::Result<T> {
    send(line, message)?;
    receive(line, wait)
}

fn send(line: &mut TcpStream, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    line.set_nodelay(true)?;
    line.set_write_timeout(Some(PATIENCE))?;
    line.write_all(&[&(bytes.len() as u32).to_le_bytes(), &bytes[..]].concat())
}

fn receive<T: DeserializeOwned>(line: &mut TcpStream, wait: Duration) -> io::Result<T> {
    let mut length = [0; 4];
    line.set_read_timeout(Some(wait))?;
    line.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    line.take(u32::from_le_bytes(length).min(MAX_MESSAGE_BYTES).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

fn pack(set: &FactSet) -> Vec<u8> {
    let (mut set, mut bytes) = (set.clone(), Vec::new());
    set.optimize();
    set.serialize_into(&mut bytes).expect("memory can be written");
    bytes
}

fn unpack(bytes: &[u8]) -> io::Result<FactSet> {
    FactSet::deserialize_from(bytes)
}
