//! Plays contacts, kills, boots and questions in the order of their times.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use itertools::Itertools;
use meetsync::Error;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::link::Meeting;
use meetsync_testkit::network::give;
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};
use rand::{RngExt, SeedableRng};

use super::Args;
use super::phone::{Phone, System};
use crate::schedule::{Contact, HOUR_S, TEAM_SIZE};
use crate::world::{DAY_S, Random};

/// One meeting in so many is followed by a question about a new key.
const NEW_KEY_EVERY: usize = 20;
/// Counted from the morning in which the contacts begin.
const NIGHT_S: std::ops::Range<f64> = 18.0 * HOUR_S..20.0 * HOUR_S;

/// When a device is asked whether a key may act for its team. The true answer is always yes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::VariantArray)]
pub enum Occasion {
    #[strum(to_string = "About a peer, just after a contact with it, however that ended")]
    JustMet,
    #[strum(to_string = "About a peer, within the hour after a contact with it")]
    WithinTheHour,
    #[strum(to_string = "About a new subkey that a peer hands in just after a contact")]
    NewKey,
    #[strum(to_string = "About a peer, just before a contact, whenever the device last met anyone")]
    AnyTime,
}

/// The questions, by the reason for which they were refused.
pub type Tally = BTreeMap<(Occasion, Option<String>), u32>;

enum Event<'a> {
    Contact(usize, &'a Contact),
    Restart(usize, DiskFault),
    Question { of: usize, about: usize },
}

pub struct Fleet {
    net: Network,
    phones: Vec<Phone>,
    has_met: Vec<bool>,
    random: Random,
    tally: Tally,
    /// How many facts have come from the rest of the network.
    facts: usize,
}

impl Fleet {
    /// Teams of sixteen, each with its admin and its roster. All have caught up.
    pub fn new(system: System, devices: usize, seed: u64) -> Result<Self> {
        let net = Network::with_seed(&seed.to_string());
        let (mut members, mut history) = (Vec::new(), net.enrollments());
        for number in 0..devices.div_ceil(TEAM_SIZE as usize) {
            let admin = net.admin(&net.coordinators[0], &format!("r0/phones-{number}"));
            let others = (1..TEAM_SIZE).map(|_| net.enroll(&admin, Role::Device));
            let team = [admin.clone()].into_iter().chain(others).collect_vec();
            history.extend(team.iter().map(Member::enrollment).chain([net.roster(&admin, 1, &team)]));
            members.extend(team);
        }
        let phones = members.into_iter().take(devices).map(|it| Phone::new(&net, it, system)).collect_vec();
        for phone in &phones {
            give(&phone.device, &history);
            phone.rest()?;
        }
        let (has_met, random) = (vec![false; devices], Random::seed_from_u64(seed));
        Ok(Self { net, phones, has_met, random, tally: Tally::new(), facts: 0 })
    }

    pub fn play(mut self, contacts: &[Contact], args: &Args) -> Result<Tally> {
        let events = self.draw_events(contacts, args.kills);
        for (place, (at_s, event)) in events.iter().enumerate() {
            // Meetings that overlap are played one after the other.
            self.net.clock.set(self.net.clock.now().max(Duration::from_secs_f64(*at_s)));
            match *event {
                Event::Restart(phone, how) => self.phones[phone].restart(how)?,
                Event::Question { of, about } => self.ask(Occasion::WithinTheHour, of, about)?,
                Event::Contact(number, contact) => {
                    self.bring_news(contact, args.facts_per_day);
                    self.meet(contact, &events[place..])?;
                    if number.is_multiple_of(NEW_KEY_EVERY) {
                        self.hand_in_key(contact)?;
                    }
                }
            }
        }
        Ok(self.tally)
    }

    fn draw_events<'a>(&mut self, contacts: &'a [Contact], kills: u16) -> Vec<(f64, Event<'a>)> {
        let mut events = Vec::new();
        for (number, contact) in contacts.iter().enumerate() {
            events.push((contact.at_s, Event::Contact(number, contact)));
            for [of, about] in both_ways(contact) {
                let at_s = contact.at_s + contact.seconds + self.random.random_range(0.0..HOUR_S);
                events.push((at_s, Event::Question { of, about }));
            }
        }
        let days = contacts.last().map_or(0.0, |last| (last.at_s + HOUR_S) / DAY_S).ceil() as u32;
        for (day, phone) in (0..days).cartesian_product(0..self.phones.len()) {
            let kills = (0..kills).map(|_| (0.0..DAY_S, DiskFault::Kill));
            for (during_s, how) in kills.chain([(NIGHT_S, DiskFault::PowerLoss)]) {
                events.push((
                    f64::from(day) * DAY_S + self.random.random_range(during_s),
                    Event::Restart(phone, how),
                ));
            }
        }
        events.sort_by(|a, b| a.0.total_cmp(&b.0));
        events
    }

    /// The dialer has heard all that was signed elsewhere since the last contact.
    fn bring_news(&mut self, contact: &Contact, per_day: u32) {
        let due = (contact.at_s / DAY_S * f64::from(per_day)) as usize;
        let news: Vec<Fact> = self.net.filler(due.saturating_sub(self.facts));
        self.facts += news.len();
        give(&self.phones[contact.sides[0] as usize].device, &news);
    }

    /// A restart among the `later` events cuts the meeting, and leaves no time for maintenance.
    fn meet(&mut self, contact: &Contact, later: &[(f64, Event)]) -> Result<()> {
        let sides = contact.sides.map(|side| side as usize);
        for [of, about] in both_ways(contact) {
            if std::mem::replace(&mut self.has_met[of], true) {
                self.ask(Occasion::AnyTime, of, about)?;
            }
        }
        let mut meanwhile = later.iter().take_while(|(at_s, _)| *at_s < contact.at_s + contact.seconds);
        let restart = meanwhile.find_map(|(at_s, event)| match *event {
            Event::Restart(phone, how) if sides.contains(&phone) => Some((at_s - contact.at_s, phone, how)),
            _ => None,
        });
        let (shape, seconds) =
            (contact.link.shape(), restart.map_or(contact.seconds, |(after_s, ..)| after_s));
        let speed = Speed {
            byte: Duration::from_secs_f64(shape.airtime_ms(1) / 1e3),
            round_trip: Duration::from_secs_f64(shape.rtt_ms.unwrap_or(0.0) / 1e3),
            ..Speed::STANDARD
        };
        let devices = sides.map(|side| &self.phones[side].device);
        Meeting::over_radio(devices, speed, Duration::from_secs_f64(seconds), &self.net.clock, || true);
        if let Some((_, phone, how)) = restart {
            self.phones[phone].restart(how)?;
        }
        for [of, about] in both_ways(contact) {
            self.phones[of].rest()?;
            self.ask(Occasion::JustMet, of, about)?;
        }
        Ok(())
    }

    fn hand_in_key(&mut self, contact: &Contact) -> Result<()> {
        let [asker, verifier] = contact.sides.map(|side| side as usize);
        let subkey = self.net.enroll(&self.phones[asker].member, Role::Subkey);
        for side in [asker, verifier] {
            give(&self.phones[side].device, &[subkey.enrollment()]);
            self.phones[side].rest()?;
        }
        self.ask_about(Occasion::NewKey, verifier, &subkey)
    }

    fn ask(&mut self, occasion: Occasion, of: usize, about: usize) -> Result<()> {
        self.ask_about(occasion, of, &self.phones[about].member.clone())
    }

    fn ask_about(&mut self, occasion: Occasion, of: usize, asker: &Member) -> Result<()> {
        let why = match self.phones[of].device.is_allowed(&asker.key(), &asker.scope) {
            Ok(true) => None,
            Err(Error::Stale(why)) => serde_json::to_value(why)?["reason"].as_str().map(String::from),
            other => bail!("d{of} says {other:?} of a member of {}", asker.scope),
        };
        *self.tally.entry((occasion, why)).or_default() += 1;
        Ok(())
    }
}

fn both_ways(contact: &Contact) -> [[usize; 2]; 2] {
    let [a, b] = contact.sides.map(|side| side as usize);
    [[a, b], [b, a]]
}
