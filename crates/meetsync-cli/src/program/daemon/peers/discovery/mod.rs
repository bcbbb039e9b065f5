//! Finding peers with multicast DNS.
//!
//! An announcement holds an address, a port and a random name, which also stands in for the host's. Each
//! address that the device gets has a name of its own, so no name follows it from one network to the next.
//! IPv6 is left out, since its addresses can be made from the hardware's.
//!
//! Anyone can send anything here, so there is no cache of records, as a general responder has. Devices repeat
//! their announcements instead, and whatever a flood has pushed out is back soon after it.

mod air;
mod packets;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use itertools::Itertools;
use meetsync_cli::api::{Problem, ProblemKind};
use tokio::time::{Instant, sleep, sleep_until};

use crate::daemon::Node;
use air::{Air, GROUP, Network};

const LOOK_FOR_NETWORKS_EVERY: Duration = Duration::from_secs(5);
/// A peer can come into range with no change to any network, as on a mesh.
const REPEAT_EVERY: Duration = Duration::from_secs(15);
/// However many ask, as RFC 6762 says.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// A query's source can be forged, so that the answers go to a victim.
const ONE_SHOT_REPLIES_PER_PAUSE: u32 = 16;
const SECONDS_TO_LIVE: u16 = 120;
/// Several times as many as the schedule keeps.
const MAX_NEIGHBOURS: usize = 1024;
const MAX_PACKET_BYTES: usize = 9000;
/// The system hands a sender its own packets at once, through the same firewall as any other.
const LONGEST_ECHO: Duration = Duration::from_secs(3);
const OR_LIST: &str = "Or list the peers as `peers` in config.toml.";

/// Runs until the node stops, and then says goodbye.
pub async fn run(node: &Node, listen: SocketAddr) {
    let mut presence = Presence { listen, air: None, announcers: Vec::new(), neighbours: HashMap::new() };
    let keep_trying = async {
        loop {
            let Err(error) = presence.keep_up(node).await;
            presence.air = None;
            node.peers.is_finding.store(false, Relaxed);
            node.problems.report(ProblemKind::Discovery.with(
                format!("This device cannot find peers on the local network: {error}."),
                format!(
                    "Stop the program that keeps UDP port {} to itself, if one does. {OR_LIST}",
                    GROUP.port()
                ),
            ));
            sleep(LOOK_FOR_NETWORKS_EVERY).await;
        }
    };
    tokio::select! {
        () = keep_trying => {}
        () = node.stopped() => {}
    }
    node.peers.is_finding.store(false, Relaxed);
    if let Some(air) = &presence.air {
        presence.announcers.iter_mut().for_each(|announcer| announcer.announce(air, 0));
    }
}

struct Presence {
    listen: SocketAddr,
    air: Option<Air>,
    announcers: Vec<Announcer>,
    /// The name that each address was last announced with, and when that lapses.
    neighbours: HashMap<String, (String, Instant)>,
}

impl Presence {
    async fn keep_up(&mut self, node: &Node) -> io::Result<Infallible> {
        let mut packet = vec![0; MAX_PACKET_BYTES];
        let mut next_look = Instant::now();
        loop {
            let now = Instant::now();
            if next_look <= now {
                self.follow_networks(now)?;
                self.forget_the_silent(node, now);
                node.peers.is_finding.store(true, Relaxed);
                match self.problem() {
                    Some(problem) => node.problems.report(problem),
                    None => node.problems.clear(ProblemKind::Discovery),
                }
                next_look = now + LOOK_FOR_NETWORKS_EVERY;
            }
            let air = self.air.as_ref().ok_or(io::ErrorKind::NotConnected)?;
            let due =
                self.announcers.iter_mut().map(|one| one.send_due(air, now)).fold(next_look, Instant::min);
            tokio::select! {
                () = sleep_until(due) => {}
                received = air.receive(&mut packet) => {
                    if let (length, SocketAddr::V4(from)) = received? {
                        self.hear(node, from, &packet[..length]);
                    }
                    // This thread also answers the API and takes calls, which a flood must not hold up.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Brings the announcements in line with the addresses that the device has now.
    fn follow_networks(&mut self, now: Instant) -> io::Result<()> {
        let networks = Network::all(self.listen.ip())?;
        if self.announcers.extract_if(.., |one| !networks.contains(&one.network)).count() > 0 {
            // The memberships of networks that have gone end with it.
            self.air = None;
        }
        let mut air = self.air.take().map_or_else(Air::open, Ok)?;
        for network in networks {
            if self.announcers.iter().all(|one| one.network != network) {
                self.announcers.push(Announcer::new(network, self.listen.port(), now)?);
            }
        }
        for announcer in &mut self.announcers {
            announcer.join_error = air.join(&announcer.network).err();
        }
        self.air = Some(air);
        Ok(())
    }

    /// A firewall that drops packets gives no error, so the test is whether the device hears its own announcements.
    fn problem(&self) -> Option<Problem> {
        if self.announcers.is_empty() {
            return Some(ProblemKind::Discovery.with(
                format!(
                    "This device finds no peers: no local IPv4 network is up on which it listens ({}).",
                    self.listen
                ),
                format!("Join a network, with `listen` on 0.0.0.0. {OR_LIST}"),
            ));
        }
        let faults = self.announcers.iter().filter_map(|one| Some((one.fault()?, one.network.ip)));
        let faults = faults.into_group_map().into_iter().sorted();
        let faults =
            faults.map(|(fault, ips)| format!("from {}, {fault}", ips.iter().join(" and "))).join("; ");
        (!faults.is_empty()).then(|| {
            ProblemKind::Discovery.with(
                format!("This device finds no peers {faults}."),
                format!("Let UDP to {GROUP} in and out through this machine's firewall. {OR_LIST}"),
            )
        })
    }

    fn hear(&mut self, node: &Node, from: SocketAddrV4, packet: &[u8]) {
        for announcer in self.announcers.iter_mut().filter(|one| one.network.holds(*from.ip())) {
            announcer.unheard_since = None;
        }
        let Some(heard) = packets::read(packet) else { return };
        let now = Instant::now();
        for announcer in self.announcers.iter_mut().filter(|one| one.network.holds(*from.ip())) {
            if heard.asks_all || heard.asks_for.contains(&announcer.name) {
                announcer.next_announcement = announcer.next_announcement.min(announcer.quiet_until);
                if let Some(air) = self.air.as_ref().filter(|_| from.port() != GROUP.port()) {
                    announcer.reply(air, from, packet);
                }
            }
            // All hear the answers, so one question does for a whole network.
            if heard.asks_all && announcer.pause == REPEAT_EVERY {
                announcer.next_query = now + REPEAT_EVERY;
            }
        }
        for name in heard.gone {
            node.peers.reschedule(|schedule| schedule.lost(&name));
        }
        for (name, address) in heard.present {
            let is_near = self.announcers.iter().any(|one| one.network.holds(*address.ip()));
            if is_near && self.announcers.iter().all(|one| one.address != address) {
                self.found(node, address.to_string(), name, now);
            }
        }
    }

    fn found(&mut self, node: &Node, address: String, name: String, now: Instant) {
        if self.neighbours.len() >= MAX_NEIGHBOURS {
            let kept: HashSet<_> = node.peers.describe().peers.into_iter().map(|peer| peer.address).collect();
            self.neighbours.retain(|address, _| kept.contains(address));
        }
        let lapses = now + Duration::from_secs(SECONDS_TO_LIVE.into());
        if self.neighbours.insert(address.clone(), (name.clone(), lapses)).is_some_and(|(was, _)| was == name)
        {
            node.peers.reschedule(|schedule| schedule.found_again(address, name));
        } else {
            tracing::debug!(address, "found a peer");
            node.peers.reschedule(|schedule| schedule.found(address, name));
        }
    }

    fn forget_the_silent(&mut self, node: &Node, now: Instant) {
        for (_, (name, _)) in self.neighbours.extract_if(|_, (_, lapses)| *lapses <= now) {
            node.peers.reschedule(|schedule| schedule.lost(&name));
        }
    }
}

/// What this device says on one network, and when.
struct Announcer {
    network: Network,
    address: SocketAddrV4,
    name: String,
    next_announcement: Instant,
    quiet_until: Instant,
    /// To one-shot queries, until the next announcement.
    replies_left: u32,
    next_query: Instant,
    /// After the next query. It is short at first, in case packets are lost.
    pause: Duration,
    join_error: Option<io::Error>,
    /// Of the last announcement.
    send_error: Option<io::Error>,
    /// The first announcement since anything was heard on this network.
    unheard_since: Option<Instant>,
}

impl Announcer {
    /// It does not probe for a clash of 64 random bits, which would cost most of a second of a short contact.
    fn new(network: Network, port: u16, now: Instant) -> io::Result<Self> {
        let (address, name) = (SocketAddrV4::new(network.ip, port), format!("{:016x}", getrandom::u64()?));
        Ok(Self {
            network,
            address,
            name,
            next_announcement: now,
            quiet_until: now,
            replies_left: 0,
            next_query: now,
            pause: LEAST_PAUSE,
            join_error: None,
            send_error: None,
            unheard_since: None,
        })
    }

    fn fault(&self) -> Option<String> {
        match (&self.join_error, &self.send_error) {
            (Some(error), _) => Some(format!(
                "since it cannot join the multicast group ({error}), as when net.ipv4.igmp_max_memberships is 0"
            )),
            (_, Some(error)) => Some(format!("since it cannot send ({error})")),
            _ => (self.unheard_since?.elapsed() > LONGEST_ECHO)
                .then(|| "since it does not even hear its own announcements".into()),
        }
    }

    /// Returns when the next packet is due.
    fn send_due(&mut self, air: &Air, now: Instant) -> Instant {
        if self.next_announcement <= now {
            self.announce(air, SECONDS_TO_LIVE);
            self.replies_left = ONE_SHOT_REPLIES_PER_PAUSE;
            (self.quiet_until, self.next_announcement) = (now + LEAST_PAUSE, now + self.pause);
        }
        if self.next_query <= now {
            // What fails here fails for the announcements too.
            _ = air.send(&self.network, &packets::query());
            (self.next_query, self.pause) = (now + self.pause, REPEAT_EVERY.min(2 * self.pause));
        }
        self.next_announcement.min(self.next_query)
    }

    /// A resolver that asks from a port of its own does not listen to the group.
    fn reply(&mut self, air: &Air, to: SocketAddrV4, query: &[u8]) {
        if self.replies_left > 0
            && let Some(reply) = packets::one_shot_reply(query, &self.name, self.address)
        {
            self.replies_left -= 1;
            air.reply(to, &reply);
        }
    }

    fn announce(&mut self, air: &Air, seconds_to_live: u16) {
        let packet = packets::announcement(&self.name, self.address, seconds_to_live);
        self.send_error = air.send(&self.network, &packet).err();
        self.unheard_since.get_or_insert_with(Instant::now);
    }
}
