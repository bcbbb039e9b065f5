//! Falling back on small TCP segments, for a path that drops large packets and tells nobody (RFC 2923).
//!
//! A tunnel or a satellite terminal can do that. A connection then opens, and stalls at its first large message. Linux
//! can probe for the size, but only for the whole machine, and by default does not.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use meetsync_cli::api::{Problem, ProblemKind};
use parking_lot::Mutex;

/// What fits the 576 bytes that every IPv4 host must take. The dialer announces it, so it binds both directions.
const SMALL_SEGMENT_BYTES: u32 = 536;
/// A host that is pushed out stalls once more.
const MAX_HOSTS: usize = 256;
/// One or two may be callers who have walked away.
const STALLS_IN_A_ROW: u32 = 3;

/// The hosts with which a meeting has stalled, the latest last.
///
/// A peer that has only walked out of range gets here too, which costs 6% more bytes. None expires, since finding out
/// again would hold up a revocation.
#[derive(Default)]
pub struct StalledHosts(Mutex<VecDeque<IpAddr>>);

impl StalledHosts {
    pub fn add(&self, host: IpAddr) {
        let mut hosts = self.0.lock();
        hosts.retain(|other| *other != host);
        if hosts.len() == MAX_HOSTS {
            hosts.pop_front();
        }
        hosts.push_back(host);
    }

    /// `None` leaves it to the system.
    pub fn segment_bytes(&self, host: IpAddr) -> Option<u32> {
        self.0.lock().contains(&host).then_some(SMALL_SEGMENT_BYTES)
    }
}

/// How many calls have stalled since one last went well, and when the last did.
///
/// A listener cannot make the segments of one connection smaller, and a caller that runs an app or an earlier release does
/// not. So all that it can do is to say so.
#[derive(Default)]
pub struct StalledCalls(Mutex<Option<(u32, Instant)>>);

impl StalledCalls {
    pub fn note(&self, has_stalled: bool, has_proved_a_key: bool) {
        let mut stalls = self.0.lock();
        if has_stalled {
            *stalls = Some((stalls.map_or(1, |(count, _)| count.saturating_add(1)), Instant::now()));
        } else if has_proved_a_key {
            *stalls = None;
        }
    }

    pub fn problem(&self, longest: Duration) -> Option<Problem> {
        let (count, last) = (*self.0.lock())?;
        (count >= STALLS_IN_A_ROW && last.elapsed() < longest).then(|| {
            ProblemKind::StalledCalls.with(
                format!("The last {count} calls to this device stalled. The path may drop large packets."),
                "Lower the MTU of this machine's interface, as with `ip link set wlan0 mtu 576`. Or list the caller \
                 in `peers`, since this device then dials with small packets.",
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn only_the_latest_hosts_are_remembered() {
        let (stalled, host) = (StalledHosts::default(), |number: usize| Ipv4Addr::from(number as u32).into());
        (0..MAX_HOSTS).chain([0, MAX_HOSTS]).for_each(|number| stalled.add(host(number)));
        let is_small = |number| stalled.segment_bytes(host(number)).is_some();
        assert_eq!([0, 1, 2, MAX_HOSTS].map(is_small), [true, false, true, true]);
    }
}
