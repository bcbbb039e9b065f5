//! When to dial whom. It has no clock and no sockets: callers give it the time and what happened.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync_cli::api::{self, Attempt};
use tokio::time::Instant;

/// The pause after a meeting in which facts crossed. It doubles after each one in which none did.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// Nothing announces that a listed peer is back in range, and a try that fails costs little.
const LONGEST_PAUSE_IF_UNREACHABLE: Duration = Duration::from_secs(30);
/// Anyone can announce any number of addresses.
const MAX_FOUND: usize = 256;
/// For each [`Queue`].
const MAX_DIALS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    Listed,
    /// With the name under which it was announced.
    Found(String),
}

/// Each has its own places, so that neither false announcements nor peers that have left hold up a revocation.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Queue {
    Present,
    Absent,
    Unproven,
}

pub struct Schedule {
    peers: BTreeMap<String, Peer>,
    /// The tries under way. One may outlive its peer's entry.
    dialing: BTreeMap<String, Queue>,
    longest_pause: Duration,
}

struct Peer {
    source: Source,
    since: Instant,
    /// `None` during a try, unless news has come since it began.
    due: Option<Instant>,
    pause: Duration,
    last: Option<Attempt>,
    /// The key that was admitted there. A key vouches for one address only, since a thief can have many.
    key: Option<Key>,
    /// Anyone can say goodbye in its name, so it is forgotten only when a try fails too.
    said_goodbye: bool,
}

impl Peer {
    fn queue(&self) -> Queue {
        match self.last {
            _ if self.key.is_none() && self.source != Source::Listed => Queue::Unproven,
            Some(Attempt::Refused | Attempt::Unreachable) => Queue::Absent,
            _ => Queue::Present,
        }
    }
}

impl Schedule {
    pub fn new(longest_pause: Duration) -> Self {
        Self { peers: BTreeMap::new(), dialing: BTreeMap::new(), longest_pause }
    }

    /// A peer is dialed at once when it is new, or has started again under a new name.
    pub fn add(&mut self, address: String, source: Source, now: Instant) {
        if let Some(peer) = self.peers.get_mut(&address) {
            peer.said_goodbye = false;
            if peer.source != source && peer.source != Source::Listed {
                (peer.source, peer.due, peer.pause) = (source, Some(now), Duration::ZERO);
            }
            return;
        }
        let found = || self.peers.iter().filter(|(_, peer)| peer.source != Source::Listed);
        if found().count() >= MAX_FOUND {
            let worth = |peer: &Peer| (peer.key.is_some(), peer.since);
            let least = found().min_by_key(|(_, peer)| worth(peer)).map(|(address, _)| address.clone());
            self.peers.retain(|address, _| Some(address) != least.as_ref());
        }
        let peer = Peer {
            source,
            since: now,
            due: Some(now),
            pause: Duration::ZERO,
            last: None,
            key: None,
            said_goodbye: false,
        };
        self.peers.insert(address, peer);
    }

    /// An announcement was withdrawn. A peer that has been met there is tried once more, to see if that is so.
    pub fn forget(&mut self, source: &Source, now: Instant) {
        self.peers.retain(|_, peer| peer.source != *source || peer.key.is_some());
        for peer in self.peers.values_mut().filter(|peer| peer.source == *source) {
            (peer.said_goodbye, peer.due) = (true, Some(now));
        }
    }

    /// A revocation has come: everyone is due now, and again after any try that is under way.
    pub fn hurry(&mut self, now: Instant) {
        self.bring_forward(now, |_| true);
    }

    /// Other facts have come. They wait a little, so that a run of them shares a meeting.
    pub fn nudge(&mut self, now: Instant) {
        self.bring_forward(now + SHORTEST_PAUSE, |peer| {
            !matches!(peer.last, Some(Attempt::Refused | Attempt::Unreachable))
        });
    }

    fn bring_forward(&mut self, to: Instant, applies: impl Fn(&Peer) -> bool) {
        for peer in self.peers.values_mut().filter(|peer| applies(peer)) {
            peer.due = Some(peer.due.map_or(to, |due| due.min(to)));
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.first_in_line().map(|(due, _)| due)
    }

    /// An address to dial now. [`Self::ended`] must follow.
    pub fn start(&mut self, now: Instant) -> Option<String> {
        let address = self.first_in_line().filter(|(due, _)| *due <= now)?.1.clone();
        let peer = self.peers.get_mut(&address)?;
        peer.due = None;
        self.dialing.insert(address.clone(), peer.queue());
        Some(address)
    }

    fn first_in_line(&self) -> Option<(Instant, &String)> {
        let busy = self.dialing.values().counts();
        let has_room = |peer: &Peer| busy.get(&peer.queue()).is_none_or(|busy| *busy < MAX_DIALS);
        let idle = self
            .peers
            .iter()
            .filter(|(address, peer)| !self.dialing.contains_key(*address) && has_room(peer));
        idle.filter_map(|(address, peer)| Some((peer.due?, address))).min()
    }

    /// `luck`, from 0 to 1, takes up to a quarter off the pause, so that a roomful of devices drifts apart.
    pub fn ended(&mut self, address: &str, attempt: Attempt, proved: Option<Key>, now: Instant, luck: f64) {
        self.dialing.remove(address);
        self.peers
            .retain(|at, peer| !(at == address && peer.said_goodbye && attempt == Attempt::Unreachable));
        let mut admitted = proved.filter(|_| matches!(attempt, Attempt::News | Attempt::NothingNew));
        // A key stays with an address that still answers. Anyone can pass its meetings on from another.
        for (_, other) in self.peers.iter_mut().filter(|(at, _)| *at != address) {
            if other.key == admitted && other.queue() == Queue::Present {
                admitted = None;
            }
            other.key.take_if(|key| Some(*key) == admitted);
        }
        let Some(peer) = self.peers.get_mut(address) else { return };
        let doubled = peer.pause.saturating_mul(2).max(SHORTEST_PAUSE);
        let pause = match attempt {
            Attempt::News => SHORTEST_PAUSE,
            Attempt::NothingNew | Attempt::Refused => doubled,
            Attempt::Unreachable => doubled.min(LONGEST_PAUSE_IF_UNREACHABLE),
        };
        peer.pause = pause.min(self.longest_pause);
        let next = now + peer.pause.mul_f64(1.0 - luck / 4.0);
        peer.due = Some(peer.due.map_or(next, |due| due.min(next)));
        peer.key = admitted.or(peer.key);
        peer.last = Some(attempt);
    }

    pub fn describe(&self, now: Instant) -> Vec<api::Peer> {
        let describe = |(address, peer): (&String, &Peer)| api::Peer {
            address: address.clone(),
            listed: peer.source == Source::Listed,
            last: peer.last,
            next_in_ms: (peer.due.filter(|_| !self.dialing.contains_key(address)))
                .map(|due| due.saturating_duration_since(now).as_millis() as u64),
        };
        self.peers.iter().map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key([1; 32]);

    fn with_one_peer() -> (Schedule, Instant) {
        let (mut schedule, now) = (Schedule::new(Duration::from_secs(100)), Instant::now());
        schedule.add("peer".into(), Source::Listed, now);
        (schedule, now)
    }

    /// Lets the next tries end so, and gives the pause after each, in seconds.
    fn pauses(schedule: &mut Schedule, attempts: &[Attempt]) -> Vec<u64> {
        let pause = |attempt: &Attempt| {
            let now = schedule.next_due().unwrap();
            let address = schedule.start(now).unwrap();
            schedule.ended(&address, *attempt, Some(KEY), now, 0.0);
            (schedule.next_due().unwrap() - now).as_secs()
        };
        attempts.iter().map(pause).collect()
    }

    #[test]
    fn pauses_double_until_there_is_news() {
        let (mut schedule, _) = with_one_peer();
        assert_eq!(pauses(&mut schedule, &[Attempt::NothingNew; 8]), [2, 4, 8, 16, 32, 64, 100, 100]);
        assert_eq!(pauses(&mut schedule, &[Attempt::News, Attempt::Refused]), [2, 4]);
        assert_eq!(pauses(&mut schedule, &[Attempt::Unreachable; 4]), [8, 16, 30, 30]);
    }

    #[test]
    fn a_revocation_goes_at_once_and_other_facts_soon() {
        let (mut schedule, _) = with_one_peer();
        pauses(&mut schedule, &[Attempt::NothingNew; 8]);
        let now = schedule.next_due().unwrap() - Duration::from_secs(50);
        assert_eq!(schedule.start(now), None);
        schedule.nudge(now);
        assert_eq!(schedule.next_due(), Some(now + SHORTEST_PAUSE));
        schedule.hurry(now);
        assert!(schedule.start(now).is_some());
    }

    #[test]
    fn a_revocation_during_a_meeting_is_owed_another() {
        let (mut schedule, now) = with_one_peer();
        schedule.start(now).unwrap();
        schedule.hurry(now);
        assert_eq!(schedule.start(now), None, "one try at a time");
        schedule.ended("peer", Attempt::NothingNew, Some(KEY), now, 0.0);
        assert!(schedule.start(now).is_some());
    }

    #[test]
    fn false_announcements_neither_displace_nor_delay_a_proven_peer() {
        let (mut schedule, now) = (Schedule::new(Duration::from_secs(100)), Instant::now());
        schedule.add("peer".into(), Source::Found("peer".into()), now);
        pauses(&mut schedule, &[Attempt::NothingNew]);
        for number in 0..2 * MAX_FOUND {
            schedule.add(number.to_string(), Source::Found(number.to_string()), now);
        }
        assert_eq!(schedule.describe(now).len(), MAX_FOUND);
        assert_eq!(std::iter::from_fn(|| schedule.start(now)).count(), MAX_DIALS);
        schedule.hurry(now);
        assert_eq!(schedule.start(now).as_deref(), Some("peer"));
    }

    #[test]
    fn neither_one_key_at_many_addresses_nor_peers_that_have_left_delay_one_that_is_here() {
        let (mut schedule, now) = with_one_peer();
        pauses(&mut schedule, &[Attempt::NothingNew]);
        for number in 0..2 * MAX_DIALS {
            let (thief, gone) = (format!("a thief {number}"), format!("gone {number}"));
            schedule.add(thief.clone(), Source::Found(thief.clone()), now);
            schedule.ended(&thief, Attempt::NothingNew, Some(Key([2; 32])), now, 0.0);
            schedule.add(gone.clone(), Source::Listed, now);
            schedule.ended(&gone, Attempt::Unreachable, None, now, 0.0);
        }
        schedule.hurry(now);
        assert!(std::iter::from_fn(|| schedule.start(now)).any(|address| address == "peer"));
    }

    #[test]
    fn neither_a_forged_goodbye_nor_a_relay_displaces_a_proven_peer() {
        let (mut schedule, now) = (Schedule::new(Duration::from_secs(100)), Instant::now());
        for address in ["peer", "a relay to it"] {
            schedule.add(address.into(), Source::Found(address.into()), now);
            schedule.ended(address, Attempt::NothingNew, Some(KEY), now, 0.0);
        }
        schedule.forget(&Source::Found("peer".into()), now);
        let later = now + Duration::from_secs(1);
        for number in 0..2 * MAX_FOUND {
            schedule.add(number.to_string(), Source::Found(number.to_string()), later);
        }
        schedule.hurry(later);
        assert!(std::iter::from_fn(|| schedule.start(later)).any(|address| address == "peer"));
    }

    #[test]
    fn only_a_new_name_makes_an_announcement_news() {
        let (mut schedule, now) = (Schedule::new(Duration::from_secs(100)), Instant::now());
        let named = |name: &str| Source::Found(name.into());
        schedule.add("peer".into(), named("old"), now);
        pauses(&mut schedule, &[Attempt::NothingNew]);
        schedule.add("peer".into(), named("old"), now);
        assert_eq!(schedule.start(now), None);
        schedule.add("peer".into(), named("new"), now);
        assert_eq!(schedule.next_due(), Some(now));
        schedule.forget(&named("old"), now);
        schedule.start(now).unwrap();
        schedule.ended("peer", Attempt::Unreachable, None, now, 0.0);
        assert!(schedule.next_due().is_some(), "the goodbye was not in its present name");
        schedule.forget(&named("new"), now);
        schedule.start(now).unwrap();
        schedule.ended("peer", Attempt::Unreachable, None, now, 0.0);
        assert_eq!(schedule.next_due(), None);
    }
}
