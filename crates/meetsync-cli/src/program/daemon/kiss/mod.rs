//! Sends and hears revocations through a packet radio's modem. The library's [`Broadcast`] says what to send.
//!
//! One thread does both, a datagram at a time, so whatever comes over the air takes at most one core.

mod port;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meetsync::{Broadcast, Heard};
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
        let node = node.clone();
        let room = kiss::room_in(node.config.kiss_max_bytes);
        let start = move || node.device.broadcast(room).map(|one| keep_open(&node, one));
        let error = threads::run(start).await.and_then(Result::err);
        tracing::error!(?error, "the radio has stopped, and will be started again");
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
            exchange(node, &mut broadcast, port, &mut turns)
        });
        let turns_in_doubt = LONGEST_SILENT_OUTAGE.div_duration_f64(usual_turn(node)).ceil() as u64;
        broadcast.resend_last(turns.min(turns_in_doubt));
        if tried.elapsed() > LONGEST_RETRY {
            pause = FIRST_RETRY;
        }
        if pause < LONGEST_RETRY {
            tracing::warn!(port = name, %error, "no modem answers; going on without it, and trying again");
        }
        std::thread::sleep(pause);
        pause = LONGEST_RETRY.min(2 * pause);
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
            Ok(Some(datagram)) => port.send(&kiss::encode(&node.config.kiss_callsign, &datagram))?,
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "the radio has missed a turn"),
        }
    }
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
