//! What a schedule knows of one address. Times are the clock's uptime.

use std::time::Duration;

use super::Attempt;
use super::debt::Debt;
use super::hanging_up::Patience;
use super::routine::Account;
use super::tries::Ending;
use crate::fact::Key;
use crate::transport::Hint;
use crate::transport::beacon::Beacon;

/// A phone with its screen off scans about every ten seconds.
const NEAR_FOR: Duration = Duration::from_secs(15);
/// The head start is bounded, or a thief's beacons could keep every other neighbour waiting.
const HEAD_START_IF_REVOCATIONS_DIFFER: Duration = Duration::from_secs(10);
const TIME_FOR_THE_CARRIER_TO_CALL: Duration = Duration::from_secs(1);
const LONGEST_WAIT_IN_A_TIE: Duration = Duration::from_millis(500);
/// After this many broken meetings in a row, further tries are routine ones. Otherwise a peer could get endless tries
/// by cutting each one.
const FREE_RETRIES: u32 = 3;

pub struct AddressEntry {
    pub source: AddressSource,
    since: Duration,
    /// When the next try is due. It is `None` during a try, unless news has come since the try began.
    pub due: Option<Duration>,
    pub pause: Duration,
    pub last: Option<Attempt>,
    /// Only this device's own news and its clock create a debt.
    pub debt: Option<Debt>,
    /// No budget holds back its next try, because of an announcement or a beacon. Anyone can forge or replay those.
    pub is_urgent: bool,
    pub rumor: Option<Rumor>,
    /// When the last try that got a connection began, since agreements have that date. At first, when it was added.
    pub connected_at: Duration,
    /// The try under way, or else the last, reached a member, however it ended.
    pub has_answered: bool,
    /// How many meetings have broken since one finished.
    pub breaks: u32,
    /// How the last try that got a connection ended.
    pub ending: Option<Ending>,
    pub patience: Patience,
    /// The last try was cut at its limit of bytes.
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

/// Each queue has its own limit on concurrent tries, so that one kind of address holds up no other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum DialQueue {
    Listed,
    Present,
    Absent,
    Unproven,
    HeardWithBeacon,
    HeardWithout,
}

impl DialQueue {
    pub fn places(self) -> usize {
        match self {
            // Only the operator adds to them.
            Self::Listed => usize::MAX,
            Self::Present | Self::Absent | Self::Unproven => 16,
            // A phone holds about seven connections, callers among them, and they share the air.
            Self::HeardWithBeacon | Self::HeardWithout => 2,
        }
    }

    /// Whether an address is dialed for its debt even if this queue is full. Each of these addresses has a key of its
    /// own, and any number of them may have just gone out of range.
    pub fn always_has_room_for_debts(self) -> bool {
        matches!(self, Self::Present | Self::Absent)
    }

    pub fn is_radio(self) -> bool {
        matches!(self, Self::HeardWithBeacon | Self::HeardWithout)
    }
}

impl AddressEntry {
    pub fn new(source: AddressSource, now: Duration, due: Duration) -> Self {
        Self {
            // A restart forgets what was owed.
            debt: (source == AddressSource::Listed).then(Debt::default),
            is_urgent: matches!(source, AddressSource::Found(_)),
            source,
            since: now,
            due: Some(due),
            pause: Duration::ZERO,
            last: None,
            rumor: None,
            connected_at: now,
            has_answered: false,
            breaks: 0,
            ending: None,
            patience: Patience::default(),
            has_backlog: false,
            key: None,
            said_goodbye: false,
        }
    }

    /// The budget to which the next try is charged, if it is a routine one.
    pub fn account(&self) -> Option<Account> {
        match self.last {
            _ if self.may_lack_revocations() || self.has_free_retry() => None,
            // This side ended it, so more is waiting to cross.
            _ if matches!(self.ending, Some(Ending::HungUp | Ending::AtByteLimit)) => None,
            Some(Attempt::Refused) => Some(Account::Refused),
            _ => Some(Account::Admitted),
        }
    }

    pub fn has_free_retry(&self) -> bool {
        (1..=FREE_RETRIES).contains(&self.breaks)
    }

    /// Whether either side may lack a revocation. That holds for a peer that is new or back in range, unless its beacon
    /// says otherwise.
    pub fn may_lack_revocations(&self) -> bool {
        let was_away = matches!(self.last, None | Some(Attempt::Unreachable)) && !self.has_answered;
        self.is_urgent || (was_away && self.hint() != Hint::Same)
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
        self.has_answered
            || !self.has_failed()
            || (self.last == Some(Attempt::Refused) && self.sighting().is_none())
    }

    pub fn queue(&self) -> DialQueue {
        match self.source {
            AddressSource::Heard(Sighting { beacon: Some(_), .. }) => DialQueue::HeardWithBeacon,
            AddressSource::Heard(_) => DialQueue::HeardWithout,
            AddressSource::Listed => DialQueue::Listed,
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

    pub fn owe(&mut self, now: Duration) {
        self.debt = Some(Debt::default());
        self.bring_forward(now);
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
