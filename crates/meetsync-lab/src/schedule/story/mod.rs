//! What happens to a fleet while its devices meet, written as a scenario.

mod absences;
mod variety;

use std::collections::HashSet;
use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::camps::DEVICES_PER_DRIVER;
use super::{Camps, Contact, DeviceNumber, HOUR_S, LinkKind, REGIONS, TEAM_SIZE, is_driver};
use crate::world::{DAY_S, Random, WorldSpec};
use absences::{Absences, recent_news};
use variety::Variety;

/// The contacts of so long before the start decide who holds the latest facts.
const PAST_S: f64 = 6.0 * HOUR_S;
const SURGE_TEMPO: f64 = 10.0;
/// How many times as many facts a busy hour has.
const BUSY_TEMPO: f64 = 10.0;
const POOR_LINK_SHARE: f64 = 0.03;
/// A small fleet loses at most one device in so many.
const DEVICES_PER_THEFT: u32 = 6;

/// When things happen, as shares of the whole time.
const THEFTS_DURING: Range<f64> = 0.01..0.75;
const FLOODER_REVOKED_AT: f64 = 0.25;
const DOUBLE_VERSION_AT: f64 = 0.1;
const SURGE: Range<f64> = 0.55..0.6125;

#[derive(Clone, Debug, clap::Args)]
pub struct Story {
    /// How long the schedule is
    #[arg(long, default_value_t = 4.0)]
    pub hours: f64,
    /// So many more hours follow, with ten times the facts. They change nothing before them
    #[arg(long, value_name = "HOURS", default_value_t = 0)]
    pub busy_hours: u16,
    /// How many facts every device starts with
    #[arg(long, default_value_t = 3_000_000)]
    pub facts: u32,
    /// How many teams the network has, whether or not their devices run
    #[arg(long, default_value_t = 2500)]
    pub teams: u32,
    /// How many facts the whole network signs in a day
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub facts_a_day: u32,
    /// How many facts the first flooder signs. The second signs a fifth as many
    #[arg(long, default_value_t = 1_000_000)]
    pub flood: u32,
    /// How many devices are stolen, besides the flooders
    #[arg(long, default_value_t = 40)]
    pub thefts: u32,
    /// How many teams lose a member, by a new roster
    #[arg(long, default_value_t = 20)]
    pub removals: u32,
    /// The most days of facts that a device which was off has missed. All others are handed those before the start
    #[arg(long, default_value_t = 3.0)]
    pub days_behind: f64,
    #[command(flatten)]
    variety: Variety,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// An event other than a meeting, and when it happens.
type Event = (f64, Value);

impl Story {
    /// Writes the scenario of `devices` that live in camps.
    pub fn write_for_camps(&self, devices: u32, out: &mut dyn Write) -> Result<()> {
        self.check(devices)?;
        let (mut camps, surge) = (Camps::new(devices, self.seed), self.during(SURGE));
        let times =
            [(-PAST_S..surge.start, 1.0), (surge.clone(), SURGE_TEMPO), (surge.end..self.at(1.0), 1.0)];
        let times = times.into_iter().chain((self.busy_hours > 0).then(|| (self.at(1.0)..self.end_s(), 1.0)));
        let contacts = times.flat_map(|(during, tempo)| camps.contacts(during, tempo)).collect_vec();
        self.write(&format!("fleet-{devices}"), devices, contacts, Some(&camps), out)
    }

    /// Writes the scenario of a trace, from `from_s` into it.
    pub fn write_for_trace(
        &self,
        mut contacts: Vec<Contact>,
        from_s: f64,
        out: &mut dyn Write,
    ) -> Result<()> {
        let devices =
            contacts.iter().flat_map(|contact| contact.sides).max().map_or(0, |last| last.saturating_add(1));
        self.check(devices)?;
        contacts.iter_mut().for_each(|contact| contact.at_s -= from_s);
        contacts.retain(|contact| (-PAST_S..self.end_s()).contains(&contact.at_s));
        self.write(&format!("trace-{devices}"), devices, contacts, None, out)
    }

    fn check(&self, devices: u32) -> Result<()> {
        ensure!(self.hours > 0.0 && self.hours <= 24.0 * 365.0, "--hours must be above 0 and at most a year");
        ensure!(
            devices >= 2 * TEAM_SIZE,
            "a fleet needs two teams at least, which is {} devices",
            2 * TEAM_SIZE
        );
        ensure!((0.0..=3.0).contains(&self.days_behind), "--days-behind must be from 0 to 3");
        ensure!(devices.div_ceil(TEAM_SIZE).max(3) <= self.teams, "{devices} devices need more --teams");
        Ok(())
    }

    /// Contacts before time 0 only spread the backlog.
    fn write(
        &self,
        name: &str,
        devices: u32,
        mut contacts: Vec<Contact>,
        camps: Option<&Camps>,
        out: &mut dyn Write,
    ) -> Result<()> {
        let random = &mut Random::seed_from_u64(self.seed);
        let absences = Absences::draw(self, devices, camps, random);
        contacts.retain(|contact| absences.allow(contact));
        let busy_random = &mut Random::seed_from_u64(!self.seed);
        for contact in &mut contacts {
            let random = if contact.at_s < self.at(1.0) { &mut *random } else { &mut *busy_random };
            if random.random_bool(POOR_LINK_SHARE) {
                contact.link = LinkKind::Poor;
            }
        }
        let (past, contacts) = contacts.split_at(contacts.partition_point(|contact| contact.at_s < 0.0));
        let mut events = absences.old_news(self, devices);
        events.extend(recent_news(self, devices, past));
        events.extend(self.floods(devices));
        events.extend(self.news());
        events.extend(self.thefts(self.thefts.min(devices / DEVICES_PER_THEFT), contacts, random)?);
        events.extend(self.double_version());
        events.extend(absences.kills_and_starts(self.end_s()));
        // Drawn last, so that the rest of the story is the same with them and without.
        events.extend(self.variety.upgrades(devices, self.during(SURGE), &absences, random));
        events.extend(self.removals(devices, contacts, random));
        events.sort_by(|a, b| a.0.total_cmp(&b.0));

        let world = WorldSpec {
            regions: self.teams.min(REGIONS),
            teams: self.teams,
            team_size: TEAM_SIZE,
            facts: self.facts,
        };
        let mut header = json!({
            "scenario": name, "seed": self.seed, "world": world, "nodes": devices,
            "link": LinkKind::Standard.shape(),
        });
        self.variety.list(devices, camps, &mut header);
        writeln!(out, "{header}")?;
        let meetings = contacts.iter().map(meeting);
        for (at_s, mut event) in events.into_iter().merge_by(meetings, |a, b| a.0 <= b.0) {
            event["at"] = json!((at_s * 1e3).ceil() / 1e3);
            writeln!(out, "{event}")?;
        }
        Ok(out.flush()?)
    }

    /// The everyday facts, a minute's worth at a time.
    fn news(&self) -> impl Iterator<Item = Event> {
        let busy_from_s = self.at(1.0);
        let facts_by = move |minute: u32| {
            let seconds = f64::from(minute) * 60.0;
            self.facts_in(seconds + (BUSY_TEMPO - 1.0) * (seconds - busy_from_s).max(0.0))
        };
        (1..((self.hours + f64::from(self.busy_hours)) * 60.0) as u32).map(move |minute| {
            (
                f64::from(minute) * 60.0,
                json!({"do": "churn", "count": facts_by(minute) - facts_by(minute - 1)}),
            )
        })
    }

    /// Each stolen device is revoked by its admin, who is about to meet someone. The thieves go on meeting.
    /// No driver is stolen, since two of them must carry the floods.
    fn thefts(&self, count: u32, contacts: &[Contact], random: &mut Random) -> Result<Vec<Event>> {
        let during = self.during(THEFTS_DURING);
        let mut stolen = HashSet::new();
        let theft = |number| {
            let at_s = during.start + (during.end - during.start) * f64::from(number) / f64::from(count);
            let soon =
                contacts.iter().skip_while(|contact| contact.at_s < at_s).flat_map(|contact| contact.sides);
            let admins = soon.filter(|device| device % TEAM_SIZE == 0 && *device > 0).take(20).collect_vec();
            let admin =
                *admins.choose(random).context("no admin meets anyone; choose a longer or busier time")?;
            let mut draw = || admin + random.random_range(1..TEAM_SIZE);
            let key = std::iter::repeat_with(&mut draw)
                .take(1000)
                .find(|&key| !is_driver(key) && stolen.insert(key));
            let key = key.context("a team has no device left to steal; choose fewer --thefts")?;
            Ok((at_s, json!({"do": "revoke", "by": name(admin), "key": name(key), "to": name(admin)})))
        };
        (0..count).map(theft).collect()
    }

    /// Each is signed by an admin who is about to meet someone. The first three teams have other parts to play, and no
    /// team has two, so a small fleet has fewer. A team with a removal signs no everyday facts, so at most one in four does.
    fn removals(&self, devices: u32, contacts: &[Contact], random: &mut Random) -> Vec<Event> {
        let (during, count) = (self.during(THEFTS_DURING), self.removals.min(self.teams / 4));
        let mut admins = HashSet::new();
        let removal = |number| {
            let at_s = during.start + (during.end - during.start) * f64::from(number) / f64::from(count);
            let mut soon =
                contacts.iter().skip_while(|contact| contact.at_s < at_s).flat_map(|contact| contact.sides);
            let is_admin = |device| device % TEAM_SIZE == 0 && (3 * TEAM_SIZE..devices).contains(&device);
            let admin = soon.find(|&device| is_admin(device) && admins.insert(device))?;
            let removed = admin + random.random_range(1..TEAM_SIZE);
            let members =
                (admin..admin + TEAM_SIZE).filter(|&member| member != removed).map(name).collect_vec();
            let (by, team) = (name(admin), admin / TEAM_SIZE);
            let roster = json!({
                "do": "roster", "by": by, "team": team, "version": 1, "members": members,
                "removes": name(removed), "to": by,
            });
            Some((at_s, roster))
        };
        (0..count).filter_map(removal).collect()
    }

    /// Two stolen admins have each left a flood with a driver. The busiest team's is spread over many new admins, and
    /// ends when its guardians revoke it. The other is made of revocations, and its author is never found out.
    /// That one stays within its allowance, since devices stop passing on a subtree that is full.
    fn floods(&self, devices: u32) -> [Event; 3] {
        let flood = |by, driver: u32, shape, count| {
            let to = name(driver * DEVICES_PER_DRIVER + DEVICES_PER_DRIVER - 1);
            (0.0, json!({"do": "flood", "by": name(by), "count": count, "to": to, "shape": shape}))
        };
        let revocation = json!({"do": "revoke", "by": "d1", "cosigners": ["d2"], "key": "d0", "to": "d1"});
        [
            flood(0, 0, "sybils", self.flood),
            flood(2 * TEAM_SIZE, devices / DEVICES_PER_DRIVER / 2, "revocations", self.flood / 5),
            (self.at(FLOODER_REVOKED_AT), revocation),
        ]
    }

    /// The second team's admin signs two versions 7, and gives them to different devices.
    fn double_version(&self) -> [Event; 2] {
        [TEAM_SIZE..2 * TEAM_SIZE, TEAM_SIZE..2 * TEAM_SIZE - 1].map(|members| {
            let (by, to, members) = (name(TEAM_SIZE), name(members.end - 1), members.map(name).collect_vec());
            let roster =
                json!({"do": "roster", "by": by, "team": 1, "version": 7, "members": members, "to": to});
            (self.at(DOUBLE_VERSION_AT), roster)
        })
    }

    fn facts_in(&self, seconds: f64) -> u32 {
        (seconds / (DAY_S / f64::from(self.facts_a_day))) as u32
    }

    fn at(&self, share: f64) -> f64 {
        share * self.hours * HOUR_S
    }

    fn end_s(&self) -> f64 {
        self.at(1.0) + f64::from(self.busy_hours) * HOUR_S
    }

    fn during(&self, shares: Range<f64>) -> Range<f64> {
        self.at(shares.start)..self.at(shares.end)
    }
}

fn meeting(contact: &Contact) -> Event {
    let [a, b] = contact.sides.map(name);
    let mut event = json!({"do": "meet", "a": a, "b": b, "seconds": contact.seconds});
    if contact.link != LinkKind::Standard {
        event["link"] = json!(contact.link.shape());
    }
    (contact.at_s, event)
}

fn name(device: DeviceNumber) -> String {
    format!("d{device}")
}
