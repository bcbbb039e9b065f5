//! Where the machines of a run, and their nodes, listen.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};

pub struct Hosts {
    /// Where each machine's lab listens. Its nodes take the ports that follow, or any if it is on loopback.
    pub addresses: Vec<SocketAddr>,
    /// This machine's place among them.
    pub index: usize,
}

impl Hosts {
    pub fn only_this() -> Self {
        Self { addresses: vec![(Ipv4Addr::LOCALHOST, 0).into()], index: 0 }
    }

    /// Reads one `host:port` a line.
    pub fn read(path: &Path, index: usize) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let resolve = |host: &str| {
            let address = host.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
            address.with_context(|| {
                format!("`{host}` in {} is not the HOST:PORT of an IPv4 host", path.display())
            })
        };
        let addresses: Vec<_> = text.split_whitespace().map(resolve).collect::<Result<_>>()?;
        ensure!(index < addresses.len(), "--index must be below {}, the number of hosts", addresses.len());
        Ok(Self { addresses, index })
    }

    /// For the other machines' labs, if there are any.
    pub(super) fn listen(&self) -> Result<Option<TcpListener>> {
        if self.addresses.len() == 1 {
            return Ok(None);
        }
        let address = SocketAddr::new(self.node_address(0)?.ip(), self.addresses[self.index].port());
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        // A large fleet's calls come in bursts.
        rustix::net::listen(&listener, 4096)?;
        Ok(Some(listener))
    }

    /// Where this machine's node at `place`, counted from 1, listens.
    pub(super) fn node_address(&self, place: u16) -> Result<SocketAddr> {
        let host = self.addresses[self.index];
        if host.ip().is_loopback() {
            return Ok(SocketAddr::new(host.ip(), 0));
        }
        let port =
            host.port().checked_add(place).context("the nodes need more ports; give the host a lower one")?;
        Ok((Ipv4Addr::UNSPECIFIED, port).into())
    }
}
