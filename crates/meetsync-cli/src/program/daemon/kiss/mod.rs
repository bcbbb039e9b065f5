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

/// Returns at once unless a port is set. The thread ends with the process, which the store survives at any point.
pub async fn run(node: Arc<Node>) {
    if node.config.kiss_port.is_empty() {
        return;
    }
    loop {
        let node = node.clone();
        let start =
            move || node.device.broadcast(node.config.kiss_max_bytes).map(|one| keep_open(&node, one));
        let error = threads::run(start).await.and_then(Result::err);
        tracing::error!(?error, "the radio has stopped, and will be started again");
        tokio::time::sleep(LONGEST_RETRY).await;
    }
}

/// A modem may be plugged in late, or restarted. No turn passes meanwhile, so the news of that time is sent afterwards.
fn keep_open(node: &Node, mut broadcast: Broadcast) -> Infallible {
    let (name, mut pause) = (&node.config.kiss_port, FIRST_RETRY);
    loop {
        let tried = Instant::now();
        let Err(error) = Port::open(name, node.config.kiss_baud).and_then(|port| {
            tracing::info!(port = name, "the radio's modem is connected");
            exchange(node, &mut broadcast, port)
        });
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

fn exchange(node: &Node, broadcast: &mut Broadcast, mut port: Port) -> io::Result<Infallible> {
    let mut decoder = Decoder::default();
    loop {
        let turn_ends = Instant::now() + jittered(node.config.kiss_every);
        while let Some(left) = turn_ends.checked_duration_since(Instant::now()) {
            for byte in port.receive(left)? {
                if let Some(datagram) = decoder.push(byte) {
                    hear(node, broadcast, &datagram);
                }
            }
        }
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

/// Neighbours hear the news at the same moment, and must not all pass it on at the same moment.
fn jittered(turn: Duration) -> Duration {
    let fraction = f64::from(getrandom::u32().unwrap_or(u32::MAX)) / f64::from(u32::MAX);
    turn.clamp(SHORTEST_TURN, LONGEST_TURN).mul_f64(0.5 + fraction)
}
