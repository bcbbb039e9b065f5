//! Sends and hears revocations through a packet radio's modem. The library's [`Broadcast`] says what to send.
//!
//! One thread does both, a datagram at a time, so whatever comes over the air takes at most one core.

mod port;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meetsync::{Broadcast, Heard};
use meetsync_cli::api::ProblemKind;
use meetsync_cli::kiss::{self, Decoder};

use super::{Node, threads};
use port::Port;

const FIRST_RETRY: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// Bounds what a slip in the settings can do to a channel, or to the clock's arithmetic.
const SHORTEST_TURN: Duration = Duration::from_millis(10);
const LONGEST_TURN: Duration = Duration::from_secs(24 * 3600);
/// How long frames may have gone into a dead connection before it fails. Linux is told to give up much sooner, but other
/// systems retransmit for about this long.
const LONGEST_SILENT_OUTAGE: Duration = Duration::from_secs(15 * 60);

/// Returns at once unless a port is set. The thread ends with the process, which the store survives at any point.
pub async fn run(node: Arc<Node>) {
    if node.config.kiss_port.is_empty() {
        return;
    }
    loop {
        let radio = node.clone();
        let room = kiss::room_in(node.config.kiss_max_bytes);
        let start = move || radio.device.broadcast(room).map(|one| keep_open(&radio, one));
        let error = threads::run(start).await.and_then(Result::err);
        let error = error.map_or("its thread panicked".into(), |error| error.to_string());
        let cure = "The daemon starts it again within 30 s. If that keeps failing, restart the daemon.";
        node.problems.report(ProblemKind::Radio.with(format!("The radio has stopped: {error}."), cure));
        tokio::time::sleep(LONGEST_RETRY).await;
    }
}

/// A modem may be plugged in late, or restarted. No turn passes meanwhile, so the news of that time is sent afterwards.
/// What was sent shortly before the link failed may never have reached the modem, so its repeats begin anew.
fn keep_open(node: &Node, mut broadcast: Broadcast) -> Infallible {
    let (name, mut pause) = (&node.config.kiss_port, FIRST_RETRY);
    loop {
        let (tried, mut turns) = (Instant::now(), 0);
        let Err(error) = Port::open(name, node.config.kiss_baud).and_then(|port| {
            tracing::info!(port = name, "the radio's modem is connected");
            node.problems.clear(ProblemKind::Radio);
            exchange(node, &mut broadcast, port, &mut turns)
        });
        let turns_in_doubt = LONGEST_SILENT_OUTAGE.div_duration_f64(usual_turn(node)).ceil() as u64;
        broadcast.resend_last(turns.min(turns_in_doubt));
        if tried.elapsed() > LONGEST_RETRY {
            pause = FIRST_RETRY;
        }
        let cause = format!("The radio is silent, since no modem answers at {name:?}: {error}.");
        node.problems.report(ProblemKind::Radio.with(cause, cure_for(&error)));
        std::thread::sleep(pause);
        pause = LONGEST_RETRY.min(2 * pause);
    }
}

fn cure_for(error: &io::Error) -> &'static str {
    match error.kind() {
        io::ErrorKind::PermissionDenied => {
            "Let the daemon's user open it, on Debian by the group `dialout`, and restart the daemon."
        }
        _ => {
            "Connect the modem or start its adapter, and the daemon will find it. Or correct `kiss_port` and restart the daemon."
        }
    }
}

/// Counts the `turns` that it takes.
fn exchange(
    node: &Node,
    broadcast: &mut Broadcast,
    mut port: Port,
    turns: &mut u64,
) -> io::Result<Infallible> {
    let mut decoder = Decoder::default();
    loop {
        let turn_ends = Instant::now() + jittered(usual_turn(node));
        while let Some(left) = turn_ends.checked_duration_since(Instant::now()) {
            for byte in port.receive(left)? {
                if let Some(datagram) = decoder.push(byte) {
                    hear(node, broadcast, &datagram);
                }
            }
        }
        *turns += 1;
        match broadcast.next_turn() {
            Ok(Some(datagram)) => send(node, &mut port, &datagram)?,
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "the radio has missed a turn"),
        }
    }
}

fn send(node: &Node, port: &mut Port, datagram: &[u8]) -> io::Result<()> {
    if port.send(&kiss::encode(&node.config.kiss_callsign, datagram))? {
        node.problems.clear(ProblemKind::Radio);
    } else {
        node.problems.report(ProblemKind::Radio.with(
            "The radio's modem did not take the last frame.",
            "Restart the modem. If it is only slower than the daemon, lengthen `kiss_every`.",
        ));
    }
    Ok(())
}

fn hear(node: &Node, broadcast: &mut Broadcast, datagram: &[u8]) {
    match broadcast.hear(datagram) {
        Ok(Heard::Revoked { key }) => {
            tracing::info!(%key, "heard a revocation by radio");
            node.keep_credentials();
        }
        Ok(heard) => tracing::debug!(?heard, "heard a datagram"),
        Err(error) => tracing::warn!(%error, "could not take a datagram"),
    }
}

fn usual_turn(node: &Node) -> Duration {
    node.config.kiss_every.clamp(SHORTEST_TURN, LONGEST_TURN)
}

/// Neighbours hear the news at the same moment, and must not all pass it on at the same moment.
fn jittered(turn: Duration) -> Duration {
    let fraction = f64::from(getrandom::u32().unwrap_or(u32::MAX)) / f64::from(u32::MAX);
    turn.mul_f64(0.5 + fraction)
}
