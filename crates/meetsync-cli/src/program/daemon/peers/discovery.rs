//! Finding peers with multicast DNS.
//!
//! An announcement holds an address, a port and a random name, which also stands in for the host's. Each
//! address that the device gets has a name of its own, so no name follows it from one network to the next.
//! IPv6 is left out, since its addresses can be made from the hardware's.

use std::collections::hash_map::{Entry, HashMap};
use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;

use if_addrs::{IfAddr, Ifv4Addr};
use mdns_sd::{DaemonEvent, IfKind, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};

use crate::daemon::Node;

const SERVICE: &str = "_meetsync._tcp.local.";

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Runs until the node stops, and then says goodbye.
pub async fn run(node: &Node, listen: SocketAddr) -> Result<()> {
    let mdns = ServiceDaemon::new()?;
    let mut presence = Presence { mdns, listen, networks: Vec::new(), services: HashMap::new() };
    let result = presence.keep_up(node).await;
    node.peers.is_finding.store(false, Relaxed);
    presence.mdns.shutdown()?.recv_async().await?;
    result
}

struct Presence {
    mdns: ServiceDaemon,
    listen: SocketAddr,
    /// This device's addresses at which it can be dialed, each with its mask.
    networks: Vec<Ifv4Addr>,
    /// What is announced for each.
    services: HashMap<Ipv4Addr, ServiceInfo>,
}

impl Presence {
    async fn keep_up(&mut self, node: &Node) -> Result<()> {
        if self.listen.ip().is_unspecified() {
            self.mdns.disable_interface(vec![IfKind::IPv6, IfKind::LoopbackV4])?;
        } else {
            self.mdns.disable_interface(IfKind::All)?;
            self.mdns.enable_interface(IfKind::Addr(self.listen.ip()))?;
        }
        let (own_changes, others) = (self.mdns.monitor()?, self.mdns.browse(SERVICE)?);
        self.announce()?;
        node.peers.is_finding.store(true, Relaxed);
        loop {
            tokio::select! {
                // A new network first, so that the peers on it are taken for neighbours.
                biased;
                () = node.stopped() => return Ok(()),
                change = own_changes.recv_async() => {
                    if matches!(change?, DaemonEvent::IpAdd(IpAddr::V4(_)) | DaemonEvent::IpDel(IpAddr::V4(_))) {
                        self.announce()?;
                    }
                }
                event = others.recv_async() => self.hear(node, event?),
            }
        }
    }

    /// Brings the announcements in line with the addresses that the device has now.
    fn announce(&mut self) -> Result<()> {
        let is_served = |ip: Ipv4Addr| self.listen.ip().is_unspecified() || self.listen.ip() == ip;
        let interfaces =
            if_addrs::get_if_addrs()?.into_iter().filter(|one| one.is_oper_up() && !one.is_p2p());
        let networks = interfaces.filter_map(|interface| match interface.addr {
            IfAddr::V4(network) if !network.ip.is_loopback() && is_served(network.ip) => Some(network),
            _ => None,
        });
        self.networks = networks.collect();
        for (_, gone) in
            self.services.extract_if(|ip, _| self.networks.iter().all(|network| network.ip != *ip))
        {
            self.mdns.unregister(gone.get_fullname())?;
        }
        for network in &self.networks {
            let service = match self.services.entry(network.ip) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(nameless_service(network.ip.into(), self.listen.port())?),
            };
            // Register known ones again: one that was registered before the responder knew its address would
            // never be announced.
            self.mdns.register(service.clone())?;
        }
        Ok(())
    }

    fn hear(&self, node: &Node, event: ServiceEvent) {
        match event {
            ServiceEvent::ServiceResolved(service) => {
                let Some(address) = self.address_of(&service) else { return };
                tracing::debug!(%address, "found a peer");
                let name = service.get_fullname().to_owned();
                node.peers.reschedule(|schedule| schedule.found(address.to_string(), name));
            }
            ServiceEvent::ServiceRemoved(_, name) => {
                node.peers.reschedule(|schedule| schedule.lost(&name));
            }
            _ => {}
        }
    }

    fn address_of(&self, service: &ResolvedService) -> Option<SocketAddr> {
        let ip =
            service.get_addresses_v4().into_iter().filter(|ip| is_neighbour(&self.networks, *ip)).min()?;
        let is_own = self.services.contains_key(&ip) && service.get_port() == self.listen.port();
        (!is_own).then(|| (ip, service.get_port()).into())
    }
}

fn nameless_service(ip: IpAddr, port: u16) -> Result<ServiceInfo> {
    let name = format!("{:016x}", getrandom::u64()?);
    let mut service = ServiceInfo::new(SERVICE, &name, &format!("{name}.local."), ip, port, None)?;
    service.set_interfaces(vec![IfKind::Addr(ip)]);
    // Probing for a clash of 64 random bits would cost most of a second of a short contact.
    service.set_requires_probe(false);
    Ok(service)
}

/// Anyone can announce any address, and must not be able to aim this device at loopback or a distant host.
fn is_neighbour(networks: &[Ifv4Addr], ip: Ipv4Addr) -> bool {
    networks.iter().any(|network| network.ip & network.netmask == ip & network.netmask)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_on_the_same_network_are_dialed() {
        let (ip, netmask) = (Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::new(255, 255, 255, 0));
        let networks = [Ifv4Addr { ip, netmask, prefixlen: 24, broadcast: None }];
        assert!(is_neighbour(&networks, Ipv4Addr::new(192, 0, 2, 77)));
        assert!(!is_neighbour(&networks, Ipv4Addr::new(198, 51, 100, 1)));
        assert!(!is_neighbour(&networks, Ipv4Addr::LOCALHOST));
    }
}
