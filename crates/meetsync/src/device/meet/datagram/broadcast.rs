//! Decides what one radio sends, and when. Each revocation has a timer in the style of Trickle (RFC 6206),
//! and those that are due share the radio fairly down the tree. Time is counted in turns, whose length the
//! app chooses to suit its radio.

use std::collections::{HashMap, HashSet, VecDeque};

use itertools::Itertools;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

use super::news::{News, Sending, place_of_unattached};
use super::pieces::{self, Unfinished};
use super::{Heard, packing, sealing};
use crate::device::{Device, Error};
use crate::fact::{Fact, Key};
use crate::store::{Subtree, View, in_fair_order};

/// A timer's interval begins at one turn and doubles this many times. The timer then stops, about 3,000 turns after the
/// news came, and leaves the rest to meetings.
const DOUBLINGS: u32 = 11;
/// After these doublings the revocation is sent whole. Any key may have an enrollment that only the receiver holds.
/// These repeats are for such a receiver, and come after the first rush.
const WHOLE_AFTER_DOUBLINGS: [u32; 2] = [4, 8];
/// A repeat is left out if others have sent that revocation this often since the last repeat.
const ENOUGH_OVERHEARD: u32 = 2;
/// The timers for news that are shared down the tree, besides those of the store's list.
const SHARED_NEWS: usize = 256;
const SHARED_UNATTACHED: usize = 64;
/// Anyone can make up unattached revocations, so together they get at most one turn in this many.
const TURNS_PER_UNATTACHED: u64 = 8;
/// How often a timer may restart after an outage. Without a limit, a modem that drops idle connections would keep the
/// radio busy for ever.
const MAX_RESTARTS: u32 = 4;

/// The revocations of roots, admins and devices that a device passes on over one radio.
///
/// Call [`next_turn`](Self::next_turn) at a pace that the radio can afford, with some jitter, and send what it
/// gives. Hand all that the radio receives to [`hear`](Self::hear).
pub struct Broadcast {
    device: Device,
    max_bytes: usize,
    turn: u64,
    /// One for each of the [recently revoked](View::recently_revoked) keys, the `news` and the `unattached`. A key joins those
    /// lists only once, so no replay starts a timer, and no thief can push out another's. Also one for each
    /// key whose revocation the store could not take.
    timers: HashMap<Key, Timer>,
    /// The keys that were revoked last, while their timers run. Entries never expire from the store's list, so in an
    /// old network that list has room for only a few of one team's keys.
    news: News,
    /// The same for keys that have no live enrollment here.
    unattached: News,
    /// The first turn that may go to an unattached revocation.
    turn_of_unattached: u64,
    served: Served,
    served_unattached: Served,
    /// While the store cannot be read: how often each of the write-ahead log's revocations has been sent, and its next
    /// turn.
    unjudged: HashMap<Key, (u32, u64)>,
    /// The pieces of the last such revocation that have yet to be sent.
    unsent: VecDeque<Vec<u8>>,
    unfinished: Unfinished,
    random: ChaCha20Rng,
}

/// The last turn that went to each subtree with a timer in it.
#[derive(Default)]
struct Served(HashMap<Subtree, u64>);

struct Timer {
    first_subtree: Subtree,
    is_unattached: bool,
    /// A key that is cut off joins the list of unattached revocations only once.
    was_unattached: bool,
    substitute: Option<Vec<u8>>,
    doublings: u32,
    /// The turn at which the timer is due, or `None` once it has stopped.
    due: Option<u64>,
    /// The timer has stopped because its key has no live enrollment, and no place in the list of unattached
    /// revocations.
    awaits_enrollment: bool,
    /// How often others have been heard to send the revocation. It is `None` until this device has sent it, so that a
    /// replay cannot keep the device from passing it on.
    overheard: Option<u32>,
    /// How many overheard copies suppress a repeat. It is one more if the revocation goes in two forms, since each
    /// neighbour is then overheard twice.
    enough_overheard: u32,
    /// How often sending has begun, and the pieces that are left from the last time.
    times: u32,
    unsent: VecDeque<Vec<u8>>,
    /// After a restart the timer began past the repeats that send the revocation whole, and it has not been sent whole
    /// since.
    owes_whole: bool,
    /// The last turn in which the revocation was sent.
    sent_in: Option<u64>,
    restarts: u32,
}

impl Device {
    /// Starts to broadcast on a radio whose datagrams have at most `max_bytes`. A longer revocation goes in pieces.
    pub fn broadcast(&self, max_bytes: usize) -> Result<Broadcast, Error> {
        let mut broadcast = Broadcast {
            device: self.clone(),
            max_bytes,
            turn: 0,
            timers: HashMap::new(),
            news: News::new(SHARED_NEWS),
            unattached: News::new(SHARED_UNATTACHED),
            turn_of_unattached: 0,
            served: Served::default(),
            served_unattached: Served::default(),
            unjudged: HashMap::new(),
            unsent: VecDeque::new(),
            unfinished: Unfinished::default(),
            random: ChaCha20Rng::from_seed(self.seed()?),
        };
        // If the store cannot be read now, all that it holds will count as news.
        let _ = broadcast.take_over_old_news();
        Ok(broadcast)
    }
}

impl Broadcast {
    /// The datagram to send now, if any. A revocation that is new here is due at once, however it came.
    /// While the store cannot be read it gives the latest revocations whole, and the disk's error if none is due.
    pub fn next_turn(&mut self) -> Result<Option<Vec<u8>>, Error> {
        self.device.check_process()?;
        if self.device.members_secret().is_none() {
            return Ok(None);
        }
        match self.next_from_store() {
            Err(error @ Error::Disk(_)) => self.next_from_wal()?.map(Some).ok_or(error),
            next => next,
        }
    }

    /// Call it when the link to the radio has failed, and the last so many `turns` may not have reached the air. The
    /// revocations that were sent in those begin their repeats anew, each at most four times.
    pub fn resend_last(&mut self, turns: u64) {
        let is_in_doubt = |timer: &&mut Timer| timer.sent_in.is_some_and(|sent| self.turn - sent < turns);
        for timer in self.timers.values_mut().filter(is_in_doubt) {
            timer.begin_anew(self.turn);
        }
        if turns > 0 {
            self.unjudged.clear();
        }
    }

    /// The short forms name an enrollment, so without the store a revocation goes whole.
    fn next_from_wal(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let latest = self.device.latest_in_wal();
        let keyed = latest.iter().filter_map(|fact| Some((fact.revoked_key()?, fact))).collect_vec();
        self.unjudged.retain(|key, _| keyed.iter().any(|(there, _)| there == key));
        self.turn += 1;
        for (key, fact) in keyed.into_iter().sorted_by_key(|(key, _)| self.unjudged.get(key).copied()) {
            let (times, due) = self.unjudged.entry(key).or_default();
            if *times <= DOUBLINGS && *due <= self.turn && self.unsent.is_empty() {
                (*times, *due) = (*times + 1, self.turn + wait(*times + 1, &mut self.random));
                self.unsent = pieces::cut(packing::whole(fact).bytes, sealing::room_in(self.max_bytes));
            }
        }
        self.unsent.pop_front().map_or(Ok(None), |bytes| self.device.seal_datagram(&bytes))
    }

    fn next_from_store(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let view = self.device.trust()?.view().clone();
        self.read_news(&view, &[])?;
        for news in [&mut self.news, &mut self.unattached] {
            news.trim(|key| self.timers.get(key).map_or(Sending::NotYet, Timer::sending));
        }
        let news = self.news.keys().chain(self.unattached.keys());
        let unstored = self.device.unapplied_members(&view);
        let recent = view.recently_revoked()?.into_iter().chain(news).chain(unstored).unique().collect_vec();
        self.follow(&view, &recent, false)?;
        self.drop_all_but(&recent);
        self.turn += 1;
        // A handover or a second sponsor can bring a key back. Its timer goes on, and so still runs only once.
        for (key, timer) in self.timers.iter_mut().filter(|(_, timer)| timer.awaits_enrollment) {
            if view.is_enrolled(key)? {
                (timer.due, timer.awaits_enrollment) = (Some(self.turn), false);
            }
        }
        while let Some(key) = self.next_due(&recent)
            && let Some(timer) = self.timers.get_mut(&key)
        {
            if timer.overheard >= Some(timer.enough_overheard) && timer.unsent.is_empty() {
                timer.back_off(self.turn, &mut self.random);
            } else if !timer.is_unattached && !view.is_enrolled(&key)? {
                match place_of_unattached(&view, &key)?.filter(|_| !timer.was_unattached) {
                    Some(place) => {
                        timer.first_subtree = place.clone();
                        (timer.is_unattached, timer.was_unattached) = (true, true);
                        self.unattached.places.insert(0, place);
                    }
                    None => (timer.due, timer.awaits_enrollment) = (None, true),
                }
            } else if let Some(bytes) = timer.next_piece(&self.device, &view, &key, self.max_bytes)? {
                timer.sent_in = Some(self.turn);
                if timer.unsent.is_empty() {
                    timer.back_off(self.turn, &mut self.random);
                }
                if timer.is_unattached {
                    self.turn_of_unattached = self.turn + TURNS_PER_UNATTACHED;
                    self.served_unattached.note(&timer.first_subtree, self.turn);
                }
                self.served.note(&timer.first_subtree, self.turn);
                return self.device.seal_datagram(&bytes);
            } else {
                timer.due = None;
            }
        }
        Ok(None)
    }

    /// As [`Device::hear_datagram`]. It also joins pieces, and repeats less of what others are sending.
    pub fn hear(&mut self, datagram: &[u8]) -> Result<Heard, Error> {
        let heard = self.device.hear_joining(datagram, &mut self.unfinished)?;
        if let Heard::AlreadyRevoked { key } = heard
            && let Some(Timer { overheard: Some(times), .. }) = self.timers.get_mut(&key)
        {
            *times = times.saturating_add(1);
        }
        Ok(heard)
    }

    /// Takes in the revocations that the store already holds. That happens now and not at the first turn, since a modem
    /// may connect much later, and whatever is revoked until then is news.
    fn take_over_old_news(&mut self) -> Result<(), Error> {
        let device = self.device.clone();
        let trust = device.trust()?;
        let view = trust.view();
        let recent = view.recently_revoked()?;
        self.read_news(view, &recent)?;
        // Most of these were sent long ago.
        self.unattached.trim(|_| Sending::Repeating);
        let mut placed = Vec::new();
        for key in &recent {
            placed.push((*key, view.first_subtree(key)?.unwrap_or_default()));
        }
        // They fall due one by one, so this order must be as fair as `next_due` is.
        placed.sort_by_key(|(key, chain)| chain.iter().any(|above| above != key && recent.contains(above)));
        let in_turn = in_fair_order(placed, 1, |(_, chain)| (chain, 1));
        let listed = in_turn.into_iter().map(|(key, _)| key).collect_vec();
        // Only the first of a list are repeated, so each list counts its own places.
        let lists = [listed, self.news.keys().collect(), self.unattached.keys().collect()];
        lists.iter().try_for_each(|keys| self.follow(view, keys, true))
    }

    /// The keys that are `listed` need no place in the news.
    fn read_news(&mut self, view: &View, listed: &[Key]) -> Result<(), Error> {
        let place = |key: &Key| if listed.contains(key) { Ok(None) } else { view.first_subtree(key) };
        self.news.read(view.latest_member_revocations()?, place)?;
        // A key may have been enrolled since.
        let place = |key: &Key| place_of_unattached(view, key);
        self.unattached.places = self.unattached.keys().map(|key| place(&key)).flatten_ok().try_collect()?;
        Ok(self.unattached.read(view.latest_revocations()?, place)?)
    }

    /// Starts a timer for each key that is new in `recent`, has a new substitute, or has got a live enrollment.
    fn follow(&mut self, view: &View, recent: &[Key], is_old: bool) -> Result<(), Error> {
        for (place, key) in (0..).zip(recent) {
            let substitute = self.device.0.substitutes.get(key);
            let of_unattached =
                self.unattached.places.iter().find(|place| place.last() == Some(key)).cloned();
            let is_unattached = of_unattached.is_some();
            if self
                .timers
                .get(key)
                .is_some_and(|it| it.substitute == substitute && it.is_unattached == is_unattached)
            {
                continue;
            }
            // Nothing records which were sent before a restart. So each is sent once, and the later
            // ones then go on with longer intervals.
            let place = if is_old { place } else { 0 };
            let (doublings, due) = (DOUBLINGS.min(place), self.turn + 1 + u64::from(place));
            let first_subtree =
                of_unattached.or(view.first_subtree(key)?).unwrap_or_else(|| Subtree::from_iter([*key]));
            let was_unattached = is_unattached || self.timers.get(key).is_some_and(|it| it.was_unattached);
            self.timers.insert(
                *key,
                Timer {
                    first_subtree,
                    is_unattached,
                    was_unattached,
                    substitute,
                    doublings,
                    due: Some(due),
                    awaits_enrollment: false,
                    overheard: None,
                    enough_overheard: ENOUGH_OVERHEARD,
                    times: 0,
                    owes_whole: WHOLE_AFTER_DOUBLINGS.iter().all(|whole| *whole < doublings),
                    sent_in: None,
                    restarts: 0,
                    unsent: VecDeque::new(),
                },
            );
        }
        Ok(())
    }

    fn drop_all_but(&mut self, recent: &[Key]) {
        if self.timers.len() > recent.len() {
            let recent: HashSet<_> = recent.iter().collect();
            self.timers.retain(|key, _| recent.contains(key));
            let places = self.timers.values().map(|timer| &timer.first_subtree);
            let in_use: HashSet<_> = places.flat_map(|it| (1..=it.len()).map(|depth| &it[..depth])).collect();
            for served in [&mut self.served, &mut self.served_unattached] {
                served.0.retain(|subtree, _| in_use.contains(&subtree[..]));
            }
        }
    }

    /// The next key to send. The unattached revocations first take turns among themselves, or a team's ordinary repeats
    /// would count against them. The first of them then waits for its subtree's turn, as any other key does.
    fn next_due(&self, recent: &[Key]) -> Option<Key> {
        let is_due = |timer: &&Timer| timer.due.is_some_and(|due| due <= self.turn);
        let due = || recent.iter().filter_map(|key| self.timers.get(key)).filter(is_due);
        let places = |are_unattached| {
            due().filter(move |timer| timer.is_unattached == are_unattached).map(|timer| &timer.first_subtree)
        };
        let may_be_unattached = self.turn_of_unattached <= self.turn;
        let unattached_revocation =
            may_be_unattached.then(|| self.served_unattached.first_in_turn(places(true))).flatten();
        self.served.first_in_turn(places(false).chain(&unattached_revocation))?.last().copied()
    }
}

impl Served {
    /// Descends into the subtree that has waited longest. A key goes before all the keys below it, so a thief's flood
    /// never delays the thief's own revocation.
    fn first_in_turn<'a>(&self, places: impl Iterator<Item = &'a Subtree>) -> Option<Subtree> {
        let mut places = places.collect_vec();
        for depth in 1.. {
            let child =
                places.iter().map(|place| place.up_to(depth)).min_by_key(|child| self.0.get(child))?;
            if places.contains(&&child) {
                return Some(child);
            }
            places.retain(|place| child.holds(place));
        }
        None
    }

    fn note(&mut self, place: &Subtree, turn: u64) {
        self.0.extend((1..=place.len()).map(|depth| (place.up_to(depth), turn)));
    }
}

impl Timer {
    fn sending(&self) -> Sending {
        match (self.due, self.overheard) {
            (None, _) => Sending::Over,
            (_, None) => Sending::NotYet,
            _ => Sending::Repeating,
        }
    }

    fn next_piece(
        &mut self,
        device: &Device,
        view: &View,
        key: &Key,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>, Error> {
        if self.unsent.is_empty() {
            let goes_whole = self.goes_whole(view, key, max_bytes)?;
            let mut forms = device.forms_to_repeat(view, key, goes_whole, max_bytes)?;
            if self.doublings > DOUBLINGS {
                // The short form has had all its repeats.
                forms = Vec::from_iter(forms.pop());
            }
            self.owes_whole &= !goes_whole;
            if forms.len() > 1 {
                self.enough_overheard = ENOUGH_OVERHEARD + 1;
            }
            self.times += 1;
            self.unsent.extend(forms.into_iter().flatten());
        }
        Ok(self.unsent.pop_front())
    }

    /// Whether to send the whole revocation instead of a short form. An unattached revocation goes whole the first
    /// time, and so does that of a key with several known enrollments. The first time is never left out.
    fn goes_whole(&self, view: &View, key: &Key, max_bytes: usize) -> Result<bool, Error> {
        Ok(if self.is_unattached || view.has_more_enrollments_than(key, 1)? {
            self.times == 0 || self.times % 2 == 1
        } else if self.owes_whole {
            // A revocation that needs pieces waits for the next repeat. Otherwise, after a start, news would wait four
            // times as long to be sent at all.
            let fits = |it: Fact| packing::whole(&it).bytes.len() <= sealing::room_in(max_bytes);
            self.times > 0 || view.revocation(key)?.is_some_and(fits)
        } else {
            WHOLE_AFTER_DOUBLINGS.contains(&self.doublings)
        })
    }

    fn begin_anew(&mut self, turn: u64) {
        if self.restarts < MAX_RESTARTS {
            self.restarts += 1;
            (self.doublings, self.times, self.due, self.overheard) = (0, 0, Some(turn), None);
            self.unsent.clear();
        }
    }

    fn back_off(&mut self, turn: u64, random: &mut ChaCha20Rng) {
        self.doublings += 1;
        let goes_on = self.doublings <= DOUBLINGS + u32::from(self.owes_whole);
        self.due = goes_on.then(|| turn + wait(self.doublings.min(DOUBLINGS), random));
        self.overheard = Some(0);
    }
}

/// A number of turns in the second half of the interval.
fn wait(doublings: u32, random: &mut ChaCha20Rng) -> u64 {
    let interval: u64 = 1 << doublings;
    interval - random.next_u64() % interval.div_ceil(2)
}
