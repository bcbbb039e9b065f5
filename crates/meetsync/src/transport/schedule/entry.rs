//! What a schedule knows of one address. Times are the clock's uptime.

use std::time::Duration;

use super::Attempt;
use super::routine::Account;
use crate::fact::Key;
use crate::transport::Hint;
use crate::transport::beacon::Beacon;

/// A phone with its screen off scans about every ten seconds.
const NEAR_FOR: Duration = Duration::from_secs(15);
/// The head start is bounded, or a thief's beacons could keep every other neighbour waiting.
const HEAD_START_IF_REVOCATIONS_DIFFER: Duration = Duration::from_secs(10);
const TIME_FOR_THE_CARRIER_TO_CALL: Duration = Duration::from_secs(1);
const LONGEST_WAIT_IN_A_TIE: Duration = Duration::from_millis(500);

pub struct AddressEntry {
    pub source: AddressSource,
    since: Duration,
    /// `None` during a try, unless news has come since it began.
    pub due: Option<Duration>,
    pub pause: Duration,
    pub last: Option<Attempt>,
    /// It is owed a try that no budget holds back.
    pub is_urgent: bool,
    pub rumor: Option<Rumor>,
    /// When a try last got a connection, or else when the address was added.
    pub connected_at: Duration,
    /// The last meeting was cut, so more is waiting to cross.
    pub was_cut: bool,
    /// It was cut at its limit of bytes.
    pub has_backlog: bool,
    /// The key that was admitted at this address. A key is recorded for one address only, since a thief can
    /// have many.
    pub key: Option<Key>,
    /// Its announcement was withdrawn. Anyone can forge that, so the address is forgotten only when a try
    /// fails too.
    pub said_goodbye: bool,
}

/// Rumor mongering: a device tells a few peers, and a few more for each that turns out to lack facts. So a hub tells all,
/// and a team in which all have heard costs two tries a device, and not one for each pair.
#[derive(Clone, Copy, PartialEq)]
pub enum Rumor {
    Untold,
    /// With the next try.
    ToBeTold,
}

#[derive(PartialEq)]
pub enum AddressSource {
    Listed,
    /// With the name under which it was announced.
    Found(String),
    Heard(Sighting),
}

/// The last that was heard of a neighbour by radio.
#[derive(Clone, Copy, PartialEq)]
pub struct Sighting {
    pub at: Duration,
    /// Whether it was heard since the last try. A meeting that brings a revocation makes the neighbour change
    /// its address, and dialing the old one would hold a connection until the radio gave up.
    pub is_since_last_try: bool,
    pub beacon: Option<Beacon>,
    pub hint: Hint,
}

/// Each queue has its own limit on concurrent tries, so that neither false announcements nor absent peers
/// hold up a revocation.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum DialQueue {
    Present,
    Absent,
    Unproven,
    HeardWithBeacon,
    HeardWithout,
}

impl DialQueue {
    pub fn places(self) -> usize {
        match self {
            Self::Present | Self::Absent | Self::Unproven => 16,
            // A phone holds about seven connections, callers among them, and they share the air.
            Self::HeardWithBeacon | Self::HeardWithout => 2,
        }
    }
}

impl AddressEntry {
    pub fn new(source: AddressSource, now: Duration, due: Duration) -> Self {
        Self {
            is_urgent: !matches!(source, AddressSource::Heard(_)),
            source,
            since: now,
            due: Some(due),
            pause: Duration::ZERO,
            last: None,
            rumor: None,
            connected_at: now,
            was_cut: false,
            has_backlog: false,
            key: None,
            said_goodbye: false,
        }
    }

    /// What pays for the next try, if that is routine. It is not where a revocation may be waiting: at a peer that is
    /// new or back in range, unless its beacon says otherwise.
    pub fn account(&self) -> Option<Account> {
        match self.last {
            _ if self.is_urgent || self.was_cut => None,
            None | Some(Attempt::Unreachable) => (self.hint() == Hint::Same).then_some(Account::Admitted),
            Some(Attempt::News | Attempt::NothingNew) => Some(Account::Admitted),
            Some(Attempt::Refused) => Some(Account::Refused),
        }
    }

    pub fn sighting(&self) -> Option<&Sighting> {
        if let AddressSource::Heard(sighting) = &self.source { Some(sighting) } else { None }
    }

    pub fn hint(&self) -> Hint {
        self.sighting().map_or(Hint::Unknown, |sighting| sighting.hint)
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.last, Some(Attempt::Refused | Attempt::Unreachable))
    }

    /// The news may be the enrollment of a peer that was refused. But on a radio a refusal may be a stranger's bait.
    pub fn may_take_news(&self) -> bool {
        !self.has_failed() || (self.last == Some(Attempt::Refused) && self.sighting().is_none())
    }

    pub fn queue(&self) -> DialQueue {
        match self.source {
            AddressSource::Heard(Sighting { beacon: Some(_), .. }) => DialQueue::HeardWithBeacon,
            AddressSource::Heard(_) => DialQueue::HeardWithout,
            AddressSource::Found(_) if self.key.is_none() => DialQueue::Unproven,
            _ if self.has_failed() => DialQueue::Absent,
            _ => DialQueue::Present,
        }
    }

    pub fn last_seen(&self) -> Duration {
        self.sighting().map_or(self.since, |sighting| sighting.at)
    }

    /// How long after it is due others may still overtake it.
    pub fn yields_for(&self) -> Duration {
        if self.hint().shows_a_difference() { Duration::ZERO } else { HEAD_START_IF_REVOCATIONS_DIFFER }
    }

    pub fn hurry(&mut self, to: Duration) {
        self.is_urgent = true;
        self.bring_forward(to);
    }

    pub fn bring_forward(&mut self, to: Duration) {
        self.due = Some(self.due.map_or(to, |due| due.min(to)));
    }
}

impl Default for Sighting {
    fn default() -> Self {
        Self { at: Duration::ZERO, is_since_last_try: false, beacon: None, hint: Hint::Unknown }
    }
}

impl Sighting {
    pub fn is_near(&self, now: Duration) -> bool {
        self.is_since_last_try && now <= self.at + NEAR_FOR
    }

    /// How long to leave the dialing to the neighbour, so that the two do not dial each other at once.
    pub fn dial_delay(&self, jitter: f64) -> Duration {
        match self.hint {
            Hint::Behind | Hint::Unknown => Duration::ZERO,
            Hint::Ahead => TIME_FOR_THE_CARRIER_TO_CALL,
            Hint::Same | Hint::Different => LONGEST_WAIT_IN_A_TIE.mul_f64(jitter),
        }
    }
}
