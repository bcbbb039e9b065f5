//! The socket for multicast DNS, and the networks that it reaches.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};

use if_addrs::IfAddr;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;

pub const GROUP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(224, 0, 0, 251), 5353);

/// One of this device's addresses at which it can be dialed.
#[derive(Clone, Copy, PartialEq)]
pub struct Network {
    pub ip: Ipv4Addr,
    mask: Ipv4Addr,
    /// An interface that is made anew has left the group, though it may have its old address.
    interface: Option<u32>,
}

impl Network {
    pub fn all(listen: IpAddr) -> io::Result<Vec<Self>> {
        let is_served = |ip: Ipv4Addr| !ip.is_loopback() && (listen.is_unspecified() || listen == ip);
        let interfaces =
            if_addrs::get_if_addrs()?.into_iter().filter(|one| one.is_oper_up() && !one.is_p2p());
        let networks = interfaces.filter_map(|interface| match interface.addr {
            IfAddr::V4(own) if is_served(own.ip) => {
                Some(Self { ip: own.ip, mask: own.netmask, interface: interface.index })
            }
            _ => None,
        });
        Ok(networks.collect())
    }

    /// Anyone can announce any address, and must not be able to aim this device at loopback or a distant host.
    pub fn holds(&self, ip: Ipv4Addr) -> bool {
        self.ip & self.mask == ip & self.mask
    }
}

pub struct Air {
    socket: UdpSocket,
    /// On Linux, each holds the membership of one network. See [`Air::join`].
    members: Vec<(Network, Socket)>,
}

impl Air {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        // The port is shared with the system's responder, and with other devices on this machine.
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(true)?;
        socket.set_multicast_ttl_v4(255)?;
        socket.set_nonblocking(true)?;
        // Bound to the group, it takes no packet that is meant for one of those alone, or that comes from afar.
        // Other systems would then send from the group's address.
        let ip = if cfg!(target_os = "linux") { *GROUP.ip() } else { Ipv4Addr::UNSPECIFIED };
        socket.bind(&SocketAddrV4::new(ip, GROUP.port()).into())?;
        Ok(Self { socket: UdpSocket::from_std(socket.into())?, members: Vec::new() })
    }

    /// Linux lets a socket join only 20 networks, and a laptop with containers has more. But there a socket hears every
    /// network that any socket has joined, so each membership has a socket of its own, which is bound to nothing.
    pub fn join(&mut self, network: &Network) -> io::Result<()> {
        if !cfg!(any(target_os = "linux", target_os = "android")) {
            return match self.socket.join_multicast_v4(*GROUP.ip(), network.ip) {
                Err(joined_already) if joined_already.kind() == io::ErrorKind::AddrInUse => Ok(()),
                joined => joined,
            };
        }
        if self.members.iter().all(|(joined, _)| joined != network) {
            let member = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
            member.join_multicast_v4(GROUP.ip(), &network.ip)?;
            self.members.push((*network, member));
        }
        Ok(())
    }

    /// It never waits. Every packet is repeated before long, and any may be lost on the air too.
    pub fn send(&self, network: &Network, packet: &[u8]) -> io::Result<()> {
        let socket = SockRef::from(&self.socket);
        socket.set_multicast_if_v4(&network.ip)?;
        socket.send_to(packet, &GROUP.into()).map(drop)
    }

    /// As [`Air::send`], to one asker.
    pub fn reply(&self, to: SocketAddrV4, packet: &[u8]) {
        if let Err(error) = SockRef::from(&self.socket).send_to(packet, &to.into()) {
            tracing::debug!(%error, %to, "could not answer a query");
        }
    }

    pub async fn receive(&self, packet: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        self.socket.recv_from(packet).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_on_the_same_network_are_dialed() {
        let (ip, mask) = (Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::new(255, 255, 255, 0));
        let network = Network { ip, mask, interface: None };
        assert!(network.holds(Ipv4Addr::new(192, 0, 2, 77)));
        assert!(!network.holds(Ipv4Addr::new(198, 51, 100, 1)));
        assert!(!network.holds(Ipv4Addr::LOCALHOST));
    }
}
