//! From an address to a TCP connection.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use itertools::Itertools;
use meetsync_cli::Address;
use socket2::{SockRef, Socket};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::segments::StalledHosts;
use crate::daemon::threads;

const CONNECT_TIME: Duration = Duration::from_secs(10);
/// How long each of a host's addresses is ahead of the next, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);

/// A look-up cannot be cancelled, so it has a thread of its own, and takes none from the pool that answers the API.
pub async fn resolve(address: &Address) -> io::Result<Vec<SocketAddr>> {
    if !address.is_name() {
        return address.resolve();
    }
    let address = address.clone();
    threads::run(move || address.resolve()).await.unwrap_or_else(|| Err(io::ErrorKind::Other.into()))
}

pub async fn resolve_in_time(address: &Address) -> io::Result<Vec<SocketAddr>> {
    let silent = |_| io::Error::new(io::ErrorKind::TimedOut, "the name server does not answer");
    timeout(CONNECT_TIME, resolve(address)).await.map_err(silent)?
}

/// Connects to whichever of `untried` answers first, and takes that one out.
pub async fn connect(untried: &mut Vec<SocketAddr>, stalled: &StalledHosts) -> io::Result<Socket> {
    let (mut tries, mut waiting, mut errors) = (JoinSet::new(), untried.clone().into_iter(), Vec::new());
    loop {
        if let Some(address) = waiting.next() {
            let connecting = connect_to(address, stalled.segment_bytes(address.ip()));
            tries.spawn(async move { (address, timeout(CONNECT_TIME, connecting).await) });
        }
        let ended = tokio::select! {
            ended = tries.join_next() => ended,
            () = sleep(HEAD_START), if waiting.len() > 0 => continue,
        };
        let Some(ended) = ended else {
            return Err(io::Error::other(errors.iter().map(io::Error::to_string).unique().join(", and ")));
        };
        let (address, connected) = ended?;
        match connected.map_err(io::Error::from).flatten() {
            Ok(stream) => {
                untried.retain(|other| *other != address);
                return tuned(stream);
            }
            Err(error) => errors.push(error),
        }
    }
}

async fn connect_to(address: SocketAddr, segment_bytes: Option<u32>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(Err(error)) = segment_bytes.map(|bytes| SockRef::from(&socket).set_tcp_mss(bytes)) {
        tracing::debug!(%error, "could not ask for small segments");
    }
    socket.connect(address).await
}

pub fn tuned(stream: TcpStream) -> io::Result<Socket> {
    let socket = Socket::from(stream.into_std()?);
    let tuned = socket.set_tcp_nodelay(true);
    // What waits in the kernel can no longer be overtaken by a revocation, so little may wait there.
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let tuned = tuned.and_then(|()| socket.set_tcp_notsent_lowat(16 << 10));
    if let Err(error) = tuned {
        tracing::debug!(%error, "could not tune a connection");
    }
    Ok(socket)
}
