//! One node dials another over a shaped link.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meetsync::meeting::Report;

use super::node::Node;
use crate::link::{Link, Traffic};
use crate::script::Meeting;

/// A meeting as the link and the dialer saw it.
#[derive(Default)]
pub struct Call {
    /// When the link came up, and what it carried.
    pub link: Option<(Instant, Traffic)>,
    pub claim: Option<Report>,
}

pub fn dial(
    dialer: &Node,
    peer_address: SocketAddr,
    meeting: &Meeting,
    is_peer_awake: impl Fn() -> bool,
) -> Result<Call> {
    let link = Link::new(meeting.link).context("cannot open a link on loopback")?;
    let address = link.address()?;
    let mut client = dialer.daemon.client().with_timeout(meeting.limit + Duration::from_secs(60));
    thread::scope(|scope| {
        let claim = scope.spawn(move || client.meet(address, None));
        let link = match link.connect(peer_address, || !claim.is_finished()) {
            Ok(connection) => {
                Some((connection.up, connection.carry(meeting.limit, [true, is_peer_awake()])?))
            }
            Err(_) => None,
        };
        Ok(Call { link, claim: crate::join(claim).ok() })
    })
}
