//! Links for devices that another program runs.

use std::io;
use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, SystemTime};

use super::{Link, Shape};

/// Opens `count` links to `peer`, each for one meeting of at most `limit`, and returns when all have been used.
/// `opened` hears where to dial them, and `came_up` the number of each with the time of its link-up.
pub fn lend(
    peer: SocketAddr,
    shape: Shape,
    limit: Duration,
    count: usize,
    opened: impl FnOnce(&[SocketAddr]),
    came_up: impl Fn(usize, SystemTime) + Sync,
) -> io::Result<()> {
    let links = (0..count).map(|_| Link::new(shape)).collect::<io::Result<Vec<_>>>()?;
    let addresses = links.iter().map(Link::address).collect::<io::Result<Vec<_>>>()?;
    let carry = &|(number, link): (usize, Link)| {
        let connection = link.connect(peer, || true)?;
        came_up(number, SystemTime::now() - connection.up.elapsed());
        connection.carry(limit, [true, true]).map(drop)
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            links.into_iter().enumerate().map(|link| scope.spawn(move || carry(link))).collect();
        opened(&addresses);
        threads.into_iter().try_for_each(crate::join)
    })
}
