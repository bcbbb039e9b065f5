//! Decides whom to dial and when, and when to renew the advertisement. The schedule has no sockets and never waits: a
//! transport tells it what was heard and what happened.
//!
//! Each address is due at some time of its own. Urgent news makes all addresses due at once ([`urgency`]), and other
//! tries wait for the [`budget`]. The meeting that an address must get after such news is its [`debt`], and no long
//! meeting holds that up ([`hanging_up`]).

mod bucket;
mod budget;
mod debt;
mod entry;
mod hanging_up;
mod meter;
mod rounds;
mod routine;
mod tasks;
#[cfg(test)]
mod tests;
mod tries;
mod urgency;
mod waking;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use super::beacon::BeaconKey;
use super::{Hint, Holdings};
use crate::fact::Key;
use crate::meeting::{Outcome, Report};
use crate::platform::Clock;
use crate::{Device, Error};
use budget::{Budget, moved_bytes};
use debt::Debt;
use entry::{AddressEntry, AddressSource, DialQueue, Rumor};
use hanging_up::Patience;
pub use meter::Meter;
pub use tasks::{Attempt, Next, Peer};
use tries::{Ending, Stage, Try, has_compared_all, was_worth_its_opening};
use urgency::{Round, Urgency};
use waking::SleepWatch;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// The pause after a meeting in which facts crossed. It doubles after each one in which none did.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// Nothing announces that a listed peer is back in range, and a try that fails costs little.
const LONGEST_PAUSE_IF_UNREACHABLE: Duration = Duration::from_secs(30);
/// Bounds on the longest pause, whatever is asked for.
const LONGEST_PAUSES: (Duration, Duration) = (Duration::from_millis(100), DAY);
/// Two, since one may be the peer that the rumor came from.
const RUMOR_FANOUT: usize = 2;
/// A rumor that is still being told after this long goes to all, or slow and absent peers would hold it up in turn.
const LONGEST_RUMOR: Duration = Duration::from_secs(5);
/// Anyone can announce any number of addresses.
const MAX_FOUND: usize = 256;
/// The longest that one address and beacon are advertised. No system changes the address by itself so soon.
const ADVERTISEMENT_LIFE: Duration = Duration::from_secs(300);

/// Whom to meet and when, for all of a device's transports. An address is any text that they can dial.
///
/// Do what [`next_task`](Self::next_task) says, and ask it again after every other call. Call
/// [`update`](Self::update) at the start and after each [`Device::on_change`]. On a real clock, first call
/// [`watch_for_sleep`](Self::watch_for_sleep).
pub struct Schedule {
    entries: BTreeMap<String, AddressEntry>,
    /// The tries under way. One may outlive its peer's entry.
    dialing: BTreeMap<String, Try>,
    longest_pause: Duration,
    holdings: Option<Holdings>,
    urgency: Urgency,
    rumor_ends: Option<Duration>,
    budget: Budget,
    is_battery_low: bool,
    beacon_key: Option<BeaconKey>,
    advertising: Option<Advertising>,
    sleep_watch: Option<SleepWatch>,
    clock: Arc<dyn Clock>,
    random: ChaCha8Rng,
}

struct Advertising {
    psm: Option<u8>,
    due: Duration,
    /// The revocation markers have changed since the advertisement was made. It is renewed with their round, since
    /// every neighbour dials a new beacon.
    is_outdated: bool,
}

impl Device {
    /// An empty schedule. When nothing is new it meets each peer about `every` so often, and it makes
    /// three routine tries in that time at most.
    pub fn schedule(&self, every: Duration) -> Result<Schedule, Error> {
        // A device with a peer in range never goes stale, even if two tries in a row fail.
        let longest_wait = (self.stale_after() / 4).clamp(LONGEST_PAUSES.0, LONGEST_PAUSES.1);
        let longest_pause = every.clamp(LONGEST_PAUSES.0, longest_wait);
        Ok(Schedule::new(self.key(), longest_pause, longest_wait, self.clock().clone(), self.seed()?))
    }
}

impl Schedule {
    fn new(
        own_key: Key,
        longest_pause: Duration,
        longest_wait: Duration,
        clock: Arc<dyn Clock>,
        seed: [u8; 32],
    ) -> Self {
        Self {
            entries: BTreeMap::new(),
            dialing: BTreeMap::new(),
            longest_pause,
            holdings: None,
            urgency: Urgency::new(own_key),
            rumor_ends: None,
            budget: Budget::new(longest_pause, longest_wait),
            is_battery_low: false,
            beacon_key: None,
            advertising: None,
            sleep_watch: None,
            clock,
            random: ChaCha8Rng::from_seed(seed),
        }
    }

    /// Adds a configured address, which is tried for as long as the schedule lives, whether or not it
    /// answers. Listing it again makes it due at once, as when its name has come to mean another host.
    pub fn listed(&mut self, address: String) {
        if let Some(entry) = self.entries.get_mut(&address) {
            entry.owe(self.clock.uptime());
        }
        self.add(address, AddressSource::Listed);
    }

    /// An address was announced on a local network. It is dialed at once if it is new, or has a new `name`.
    pub fn found(&mut self, address: String, name: String) {
        self.add(address, AddressSource::Found(name));
    }

    /// As [`Schedule::found`], for an announcement that was heard before. It takes no place from a peer that has been
    /// met, or a crowd of more peers than are kept would push each other out, and be dialed, at every repetition.
    pub fn found_again(&mut self, address: String, name: String) {
        let met = self
            .entries
            .values()
            .filter(|entry| entry.source != AddressSource::Listed && entry.key.is_some());
        if self.entries.contains_key(&address) || met.count() < MAX_FOUND {
            self.found(address, name);
        }
    }

    /// An announcement was withdrawn. A peer that has been met there is tried once more, to see if that is so.
    pub fn lost(&mut self, name: &str) {
        let (source, now) = (AddressSource::Found(name.into()), self.clock.uptime());
        self.entries.retain(|address, entry| {
            entry.source != source
                || entry.key.is_some()
                || self.dialing.get(address).is_some_and(Try::is_admitted)
        });
        for entry in self.entries.values_mut().filter(|entry| entry.source == source) {
            (entry.said_goodbye, entry.is_urgent, entry.due) = (true, true, Some(now));
        }
    }

    /// An advertisement was heard by radio. Report it again every few seconds: only a neighbour that has just
    /// been heard is dialed. `None` means that it will not be, as when the beacon is of another network.
    pub fn heard(&mut self, address: &str, beacon: Option<&[u8]>) -> Option<Hint> {
        let (now, holdings) = (self.clock.uptime(), self.holdings.as_ref()?);
        let earlier = self.entries.get(address).and_then(AddressEntry::sighting).copied();
        let mut sighting = earlier.unwrap_or_default();
        if let Some((sealed, key)) = beacon.zip(self.beacon_key.as_ref()) {
            let Some(beacon) = key.open(sealed) else {
                // It may have been heard without its scan response before.
                self.entries.retain(|at, entry| at != address || entry.sighting().is_none());
                return None;
            };
            if sighting.beacon != Some(beacon) {
                (sighting.beacon, sighting.hint) = (Some(beacon), key.compare(&beacon, &holdings.marks));
            }
        }
        (sighting.at, sighting.is_since_last_try) = (now, true);
        let due = now + sighting.dial_delay(self.jitter());
        if !self.entries.contains_key(address) {
            self.insert(address.into(), AddressEntry::new(AddressSource::Heard(sighting), now, due));
        }
        let entry = self.entries.get_mut(address).filter(|entry| entry.sighting().is_some())?;
        entry.source = AddressSource::Heard(sighting);
        if earlier.is_some_and(|earlier| earlier.beacon != sighting.beacon) && sighting.hint != Hint::Same {
            entry.hurry(due);
        }
        Some(sighting.hint)
    }

    /// From now on it says when to advertise, and what. `psm` is that of the device's L2CAP channel.
    pub fn advertise(&mut self, psm: Option<u8>) {
        self.advertising = Some(Advertising { psm, due: self.clock.uptime(), is_outdated: false });
    }

    /// While the battery is low, routine tries are earned six times as slowly, and others' enrollments and rosters
    /// wait for those. Revocations, and what this device signs, go as ever.
    pub fn set_low_battery(&mut self, is_low: bool) {
        self.is_battery_low = is_low;
        self.budget.routine.set_low_battery(is_low, self.clock.uptime());
    }

    /// What [`Schedule::set_low_battery`] was last told.
    pub fn is_battery_low(&self) -> bool {
        self.is_battery_low
    }

    /// From now on these addresses, and no others, share the daily cap of `meter`. What has been spent stays so.
    /// Keep each meeting to its [`byte_limit`](Self::byte_limit).
    pub fn set_metered(&mut self, addresses: impl IntoIterator<Item = String>, meter: Meter) {
        self.budget.set_metered(addresses.into_iter().collect(), meter, self.clock.uptime());
    }

    /// The most that the try under way at a metered address may move, both ways together.
    pub fn byte_limit(&self, address: &str) -> Option<u64> {
        self.dialing.get(address)?.payment.byte_limit()
    }

    /// How much of the cap can be spent now, if there is a meter.
    pub fn metered_bytes_left(&self) -> Option<u64> {
        Some(self.budget.meter.as_ref()?.bytes_left(self.clock.uptime()))
    }

    /// Whether ordinary facts wait for the metered link's cap. It is false during a try, which is charged in advance.
    pub fn is_metered_cap_spent(&self) -> bool {
        let is_trying = self.dialing.keys().any(|address| self.budget.is_metered(address));
        !is_trying && self.budget.meter.as_ref().is_some_and(|meter| meter.allows_at() > self.clock.uptime())
    }

    /// Tells the schedule what the device now holds. After a revocation, every peer that may lack it is due at once,
    /// and a long meeting with it is begun anew. After an enrollment or a change to a roster, they are due soon.
    /// Other facts wait for the budget, so that several share a meeting.
    pub fn update(&mut self, holdings: Holdings) {
        let (now, before) = (self.clock.uptime(), self.holdings.take());
        let differs = |differs: fn(&Holdings, &Holdings) -> bool| {
            before.as_ref().is_none_or(|before| differs(before, &holdings))
        };
        let has_grown = differs(|a, b| a.end != b.end);
        let has_new_secret = differs(|a, b| a.members_secret != b.members_secret);
        let needs_new_beacon = has_new_secret || differs(|a, b| a.marks != b.marks);
        if has_new_secret {
            self.beacon_key = holdings.members_secret.as_ref().map(BeaconKey::new);
        }
        if let Some(advertising) = &mut self.advertising {
            advertising.is_outdated |= needs_new_beacon;
            if has_new_secret {
                advertising.due = now;
            }
        }
        for entry in self.entries.values_mut() {
            if let (true, Some(key), AddressSource::Heard(sighting)) =
                (needs_new_beacon, &self.beacon_key, &mut entry.source)
                && let Some(beacon) = &sighting.beacon
            {
                sighting.hint = key.compare(beacon, &holdings.marks);
            }
            if has_grown && entry.may_take_news() {
                entry.bring_forward(now + SHORTEST_PAUSE);
            }
        }
        let before = before.as_ref().unwrap_or(&holdings);
        self.urgency.note_revocations(before, &holdings, now);
        self.urgency.note_decisions(before, &holdings, !self.is_battery_low, now);
        self.holdings = Some(holdings);
        self.begin_round(now);
    }

    /// What to do now. Call it again after each task, and after telling the schedule anything.
    pub fn next_task(&mut self) -> Next {
        let now = self.clock.uptime();
        self.hurry_if_woken(now);
        let next = self.task_at(now);
        match &mut self.sleep_watch {
            Some(watch) => watch.shorten(next, now, !self.dialing.is_empty()),
            None => next,
        }
    }

    fn task_at(&mut self, now: Duration) -> Next {
        self.entries
            .retain(|_, entry| entry.sighting().is_none_or(|last| now < last.at + ADVERTISEMENT_LIFE));
        self.begin_round(now);
        self.end_rumor(now);
        if let Some(next) = self.advertisement(now).or_else(|| self.dial(now)).or_else(|| self.hang_up(now)) {
            return next;
        }
        // After the dialing, so that no revocation waits for the disk.
        if let Some(meter) = self.budget.meter.as_mut().and_then(|meter| meter.take_unsaved(now)) {
            return Next::SaveMeter { meter };
        }
        let advertising = self.advertising.iter().filter(|_| self.holdings.is_some()).map(|own| own.due);
        let timers = [self.urgency.next_due(), self.rumor_ends, self.next_hang_up(now).map(|(at, _)| at)];
        let due = self
            .waiting(now)
            .map(|(due, ..)| due)
            .chain(advertising)
            .chain(timers.into_iter().flatten())
            .min();
        Next::Wait { time: due.map(|due| due.saturating_sub(now)) }
    }

    /// A try has ended: with the meeting's report, or with none if there was no connection.
    pub fn ended(&mut self, address: &str, report: Option<&Report>) {
        let ending = Ending::of(report, self.dialing.get(address));
        let (attempt, jitter) = (ending.attempt(report), self.jitter());
        self.settle(address, ending, report);
        self.entries
            .retain(|at, entry| !(at == address && entry.said_goodbye && attempt == Attempt::Unreachable));
        // A radio address soon changes, so no key is recorded for it.
        let is_lasting = self.entries.get(address).is_some_and(|entry| entry.sighting().is_none());
        let was_met = matches!(attempt, Attempt::News | Attempt::NothingNew);
        let mut admitted = report.and_then(|report| report.peer).filter(|_| was_met && is_lasting);
        // A key stays with an address that still answers, since anyone can relay its meetings from another
        // address.
        for (_, other) in self.entries.iter_mut().filter(|(at, _)| *at != address) {
            if other.key == admitted && !other.has_failed() {
                admitted = None;
            }
            other.key.take_if(|key| Some(*key) == admitted);
        }
        let Some(entry) = self.entries.get_mut(address) else { return };
        // The goodbye was false, unless it came during this try and another is owed.
        entry.said_goodbye &= entry.due.is_some();
        let doubled = entry.pause.saturating_mul(2).max(SHORTEST_PAUSE);
        let pause = match attempt {
            _ if ending == Ending::HungUp || (ending == Ending::Hindered && entry.debt.is_some()) => {
                Duration::ZERO
            }
            _ if ending == Ending::Broken && entry.has_free_retry() => SHORTEST_PAUSE,
            Attempt::News => SHORTEST_PAUSE,
            // Its beacon will tell of a revocation, and it will call with other news.
            Attempt::NothingNew if entry.hint() == Hint::Same => self.longest_pause,
            Attempt::NothingNew | Attempt::Refused => doubled,
            Attempt::Unreachable => doubled.min(LONGEST_PAUSE_IF_UNREACHABLE),
        };
        entry.pause = pause.min(self.longest_pause);
        entry.bring_forward(self.clock.uptime() + shortened(entry.pause, jitter));
        entry.key = admitted.or(entry.key);
        entry.last = Some(attempt);
        entry.has_answered = attempt != Attempt::Refused && report.is_some_and(|it| it.peer.is_some());
        if let AddressSource::Heard(sighting) = &mut entry.source {
            sighting.is_since_last_try = false;
        }
    }

    /// The addresses that it knows, for showing.
    pub fn peers(&self) -> Vec<Peer> {
        let now = self.clock.uptime();
        let describe = |(address, entry): (&String, &AddressEntry)| Peer {
            address: address.clone(),
            listed: entry.source == AddressSource::Listed,
            last: entry.last,
            next_in_ms: (self.next_try(address, entry).filter(|_| !self.dialing.contains_key(address)))
                .map(|due| due.saturating_sub(now).as_millis() as u64),
        };
        self.entries.iter().map(describe).collect()
    }

    fn begin_round(&mut self, now: Duration) {
        let Some(round) = self.urgency.begin_round(now) else { return };
        for (address, entry) in &mut self.entries {
            match round {
                Round::Revocation if entry.hint() == Hint::Same => {}
                Round::Revocation | Round::UnstoredRevocation => entry.owe(now),
                _ if self.budget.is_metered(address) => {}
                // The address is tried again soon in any case, and must then have a place.
                _ if !entry.may_take_news() && entry.sighting().is_none() => {
                    entry.debt = Some(Debt::default())
                }
                _ if !entry.may_take_news() => {}
                Round::OwnDecision => entry.owe(now),
                Round::OthersDecision => entry.rumor = Some(Rumor::Untold),
            }
        }
        if round == Round::OthersDecision {
            self.rumor_ends.get_or_insert(now + LONGEST_RUMOR);
            return self.spread_rumor(RUMOR_FANOUT, now);
        }
        if let Some(advertising) = self.advertising.as_mut().filter(|advertising| advertising.is_outdated) {
            advertising.due = now;
        }
    }

    fn spread_rumor(&mut self, peers: usize, now: Duration) {
        let untold = self.entries.values_mut().filter(|entry| entry.rumor == Some(Rumor::Untold));
        for entry in untold.k_smallest_by_key(peers, |entry| entry.connected_at) {
            entry.rumor = Some(Rumor::ToBeTold);
            entry.owe(now);
        }
    }

    fn end_rumor(&mut self, now: Duration) {
        if self.rumor_ends.take_if(|at| *at <= now).is_some()
            && (self.dialing.values().any(|under_way| under_way.tells_rumor)
                || self.entries.values().any(|entry| entry.rumor == Some(Rumor::ToBeTold)))
        {
            self.spread_rumor(self.entries.len(), now);
        }
    }

    /// Ends a try: what it cost, and what is still owed.
    fn settle(&mut self, address: &str, ending: Ending, report: Option<&Report>) {
        let now = self.clock.uptime();
        let Some(Try { payment, began, debt, was_urgent, tells_rumor, .. }) = self.dialing.remove(address)
        else {
            return;
        };
        self.budget.settle(payment, report, now);
        if tells_rumor {
            match report.filter(|report| matches!(report.outcome, Outcome::Complete | Outcome::Partial)) {
                Some(report @ Report { facts_sent: 0, .. }) => {
                    self.budget.routine.charge_afterwards(now);
                    // The news may lie where the peer keeps nothing, or has no room.
                    if !has_compared_all(report) {
                        self.spread_rumor(1, now);
                    }
                }
                Some(_) => self.spread_rumor(RUMOR_FANOUT, now),
                None => self.spread_rumor(1, now),
            }
        }
        let Some(entry) = self.entries.get_mut(address) else { return };
        entry.debt = entry.debt.or_else(|| debt?.after(ending, report.map_or(0, moved_bytes), now));
        let Some(report) = report else {
            entry.is_urgent |= was_urgent;
            return;
        };
        if let Some(debt) = entry.debt {
            entry.bring_forward(debt.free_at.max(now));
        }
        entry.connected_at = began;
        entry.ending = Some(ending);
        entry.has_backlog = ending == Ending::AtByteLimit || (entry.has_backlog && ending == Ending::HungUp);
        match ending {
            Ending::HungUp => {
                entry.patience = entry.patience.after_hanging_up(report, self.budget.longest_wait)
            }
            Ending::Broken if was_worth_its_opening(report) => entry.breaks = 1,
            Ending::Broken => entry.breaks = entry.breaks.saturating_add(1),
            Ending::Finished | Ending::Hindered => (entry.breaks, entry.patience) = (0, Patience::default()),
            Ending::NoConnection | Ending::Unproved | Ending::AtByteLimit => {}
        }
    }

    fn add(&mut self, address: String, source: AddressSource) {
        let now = self.clock.uptime();
        let Some(entry) = self.entries.get_mut(&address) else {
            return self.insert(address, AddressEntry::new(source, now, now));
        };
        entry.said_goodbye = false;
        if entry.source != source && entry.source != AddressSource::Listed {
            (entry.source, entry.due, entry.pause) = (source, Some(now), Duration::ZERO);
            entry.is_urgent = true;
        }
    }

    fn insert(&mut self, address: String, entry: AddressEntry) {
        let found = || self.entries.iter().filter(|(_, entry)| entry.source != AddressSource::Listed);
        if found().count() >= MAX_FOUND {
            // From the longest queue without a proved key, so that false addresses push out only their own kind.
            let lengths = found().map(|(_, entry)| entry.queue()).counts();
            let worth = |address: &str, entry: &AddressEntry| {
                let is_meeting = self.dialing.get(address).is_some_and(Try::is_admitted);
                (entry.key.is_some(), is_meeting, Reverse(lengths[&entry.queue()]), entry.last_seen())
            };
            let least = found()
                .min_by_key(|(address, entry)| worth(address, entry))
                .map(|(address, _)| address.clone());
            self.entries.retain(|address, _| Some(address) != least.as_ref());
        }
        self.entries.insert(address, entry);
    }

    fn advertisement(&mut self, now: Duration) -> Option<Next> {
        let psm = self.advertising.as_ref().filter(|advertising| advertising.due <= now)?.psm;
        let ([a, b, c, _], jitter) = (self.random.next_u32().to_le_bytes(), self.jitter());
        let marks = &self.holdings.as_ref()?.marks;
        // A stranger could tell this device under its new address by how long it waits to dial a bait again.
        self.entries.retain(|_, entry| entry.sighting().is_none() || !entry.has_failed());
        let due = now + shortened(ADVERTISEMENT_LIFE, jitter);
        self.advertising = Some(Advertising { psm, due, is_outdated: false });
        Some(Next::Advertise { beacon: self.beacon_key.as_ref().map(|key| key.seal(marks, psm, [a, b, c])) })
    }

    fn dial(&mut self, now: Duration) -> Option<Next> {
        let due = self.waiting(now).filter(|(due, ..)| *due <= now);
        // Of those that have waited for the budget, the paths take turns, each with the one that has been due longest.
        let first = due.min_by_key(|(at, address, entry)| {
            (*at + entry.yields_for(), self.budget.paths_ahead(address, entry), entry.due)
        });
        let address = first?.1.clone();
        let entry = self.entries.get_mut(&address).expect("a waiting address has an entry");
        let is_owed = self.budget.owed_at(entry) <= now;
        let under_way = Try {
            queue: entry.queue(),
            payment: self.budget.pay(&address, entry, now),
            began: now,
            stage: Stage::Opening,
            patience: entry.patience,
            debt: entry.debt.take().or(is_owed.then(Debt::default)),
            was_urgent: std::mem::take(&mut entry.is_urgent),
            tells_rumor: entry.rumor.take() == Some(Rumor::ToBeTold),
        };
        entry.due = None;
        self.dialing.insert(address.clone(), under_way);
        let psm = entry.sighting().and_then(|sighting| sighting.beacon?.psm());
        Some(Next::Dial { address, psm })
    }

    /// When an address is due, and the budgets allow it.
    fn next_try(&self, address: &str, entry: &AddressEntry) -> Option<Duration> {
        let is_stale = self.holdings.as_ref().is_some_and(|holdings| holdings.is_stale);
        Some(entry.due?.max(self.budget.allows_at(address, entry, is_stale)))
    }

    /// The addresses that can be dialed as soon as it is time for their next try.
    fn waiting(&self, now: Duration) -> impl Iterator<Item = (Duration, &String, &AddressEntry)> {
        let busy = self.busy();
        self.idle(now).filter_map(move |(due, address, entry)| match entry.queue() {
            queue if busy.get(&queue).is_none_or(|busy| *busy < queue.places()) => {
                Some((due, address, entry))
            }
            queue if queue.always_has_room_for_debts() => {
                Some((due.max(self.budget.owed_at(entry)), address, entry))
            }
            _ => None,
        })
    }

    /// The addresses in reach that have no try under way, each with the time for its next.
    fn idle(&self, now: Duration) -> impl Iterator<Item = (Duration, &String, &AddressEntry)> {
        let idle = self.entries.iter().filter(move |(address, entry)| {
            entry.sighting().is_none_or(|sighting| sighting.is_near(now))
                && !self.dialing.contains_key(*address)
        });
        idle.filter_map(|(address, entry)| Some((self.next_try(address, entry)?, address, entry)))
    }

    fn busy(&self) -> HashMap<DialQueue, usize> {
        self.dialing.values().map(|under_way| under_way.queue).counts()
    }

    /// A random number from 0 to 1.
    fn jitter(&mut self) -> f64 {
        f64::from(self.random.next_u32()) / f64::from(u32::MAX)
    }
}

/// Takes up to a quarter off, so that devices in one room do not stay in step.
fn shortened(time: Duration, jitter: f64) -> Duration {
    time.mul_f64(1.0 - jitter / 4.0)
}
