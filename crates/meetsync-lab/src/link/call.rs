//! One device dials another over a link.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meetsync::Report;
use meetsync_cli::Client;

use super::{Link, Shape, Traffic};

/// A meeting as the link and the dialer saw it.
#[derive(Default)]
pub struct Call {
    /// When the link came up, and what it carried.
    pub link: Option<(Instant, Traffic)>,
    pub claim: Option<Report>,
}

/// Has the device behind `dialer` meet the one at `peer`, and cuts the link `limit` after it came up. Returns when
/// both are done with it, or only the dialer if the peer is paused.
pub fn dial(
    dialer: Client,
    peer: SocketAddr,
    shape: Shape,
    limit: Duration,
    is_peer_awake: impl Fn() -> bool,
) -> Result<Call> {
    dial_until(dialer, peer, shape, limit, is_peer_awake, || false)
}

/// As [`dial`], but it also cuts the link once the caller `has_seen_enough`.
pub fn dial_until(
    dialer: Client,
    peer: SocketAddr,
    shape: Shape,
    limit: Duration,
    is_peer_awake: impl Fn() -> bool,
    has_seen_enough: impl Fn() -> bool,
) -> Result<Call> {
    let link = Link::new(shape).context("cannot open a link on loopback")?;
    let address = link.address()?;
    let mut dialer = dialer.with_timeout(limit + Duration::from_secs(60));
    thread::scope(|scope| {
        let claim = scope.spawn(move || dialer.meet(address, None));
        let link = match link.connect(peer, || !claim.is_finished()) {
            Ok(connection) => Some((
                connection.up,
                connection.carry_until(limit, [true, is_peer_awake()], has_seen_enough)?,
            )),
            Err(_) => None,
        };
        Ok(Call { link, claim: crate::join(claim).ok() })
    })
}
