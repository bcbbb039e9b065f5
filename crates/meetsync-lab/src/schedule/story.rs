//! What happens to a fleet while its devices meet, written as a scenario.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::{Camps, Contact, DeviceNumber, HOUR_S, Radio, TEAM_SIZE};
use crate::world::{DAY_S, Random, SECONDS_PER_FACT, WorldSpec};

/// The backlog is the news of so long before the start, in as many waves as a word has bits.
const PAST_S: f64 = 6.0 * HOUR_S;
const WAVES: u32 = u64::BITS;
const THEFTS: u32 = 8;
const RESTARTS_PER_DEVICE: f64 = 0.05;
const SURGE_TEMPO: f64 = 10.0;

/// When things happen, as shares of the whole time.
const THEFTS_DURING: Range<f64> = 0.01..0.5;
const FLOOD_UNOPPOSED: Range<f64> = 0.15..0.25;
const DOUBLE_VERSION_AT: f64 = 0.1;
const SURGE: Range<f64> = 0.55..0.6125;
const RESTART_TAKES: f64 = 0.02;

#[derive(Clone, Debug, clap::Args)]
pub struct Story {
    /// How long the schedule is
    #[arg(long, default_value_t = 4.0)]
    pub hours: f64,
    /// How many facts every device starts with
    #[arg(long, default_value_t = 3_000_000)]
    pub facts: u32,
    /// How many teams the network has, whether or not their devices run
    #[arg(long, default_value_t = 2500)]
    pub teams: u32,
    /// How many facts the thief of the busiest team's admin signs
    #[arg(long, default_value_t = 1_000_000)]
    pub flood: u32,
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
        let contacts =
            times.into_iter().flat_map(|(during, tempo)| camps.contacts(during, tempo)).collect_vec();
        self.write(&format!("fleet-{devices}"), devices, &contacts, out)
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
        contacts.retain(|contact| (-PAST_S..self.at(1.0)).contains(&contact.at_s));
        self.write(&format!("trace-{devices}"), devices, &contacts, out)
    }

    fn check(&self, devices: u32) -> Result<()> {
        ensure!(self.hours > 0.0 && self.hours <= 24.0 * 365.0, "--hours must be above 0 and at most a year");
        ensure!(
            devices >= 2 * TEAM_SIZE,
            "a fleet needs two teams at least, which is {} devices",
            2 * TEAM_SIZE
        );
        ensure!(devices.div_ceil(TEAM_SIZE) <= self.teams, "{devices} devices need more --teams");
        Ok(())
    }

    /// Contacts before time 0 only spread the backlog.
    fn write(&self, name: &str, devices: u32, contacts: &[Contact], out: &mut dyn Write) -> Result<()> {
        let random = &mut Random::seed_from_u64(self.seed);
        let (past, contacts) = contacts.split_at(contacts.partition_point(|contact| contact.at_s < 0.0));
        let mut events = backlog(devices, past);
        events.extend(self.news());
        events.extend(self.thefts(contacts, random)?);
        events.extend(self.flood_and_double_version());
        let mut away = self.restarts(devices, &mut events, random);
        // The stolen admin tablet comes back with its flood.
        away.insert(0, 0.0..self.at(FLOOD_UNOPPOSED.start));
        let is_away = |contact: &Contact| {
            contact.sides.iter().any(|side| away.get(side).is_some_and(|away| away.contains(&contact.at_s)))
        };
        events.sort_by(|a, b| a.0.total_cmp(&b.0));

        let world = WorldSpec {
            regions: self.teams.min(25),
            teams: self.teams,
            team_size: TEAM_SIZE,
            facts: self.facts,
        };
        let header = json!({
            "scenario": name, "seed": self.seed, "world": world, "nodes": devices,
            "link": Radio::Standard.shape(),
        });
        writeln!(out, "{header}")?;
        let meetings = contacts.iter().filter(|contact| !is_away(contact)).map(meeting);
        for (at_s, mut event) in events.into_iter().merge_by(meetings, |a, b| a.0 <= b.0) {
            event["at"] = json!((at_s * 1e3).ceil() / 1e3);
            writeln!(out, "{event}")?;
        }
        Ok(out.flush()?)
    }

    /// The everyday facts, a minute's worth at a time.
    fn news(&self) -> impl Iterator<Item = Event> {
        let facts_by = |minute: u32| (f64::from(minute) * 60.0 / SECONDS_PER_FACT) as u32;
        (1..(self.hours * 60.0) as u32).map(move |minute| {
            (
                f64::from(minute) * 60.0,
                json!({"do": "churn", "count": facts_by(minute) - facts_by(minute - 1)}),
            )
        })
    }

    /// Each stolen device is revoked by its admin, who is about to meet someone. The thieves go on meeting.
    fn thefts(&self, contacts: &[Contact], random: &mut Random) -> Result<Vec<Event>> {
        let during = self.during(THEFTS_DURING);
        let mut stolen = HashSet::new();
        let theft = |number| {
            let at_s = during.start + (during.end - during.start) * f64::from(number) / f64::from(THEFTS);
            let soon =
                contacts.iter().skip_while(|contact| contact.at_s < at_s).flat_map(|contact| contact.sides);
            let admins = soon.filter(|device| device % TEAM_SIZE == 0 && *device > 0).take(20).collect_vec();
            let admin =
                *admins.choose(random).context("no admin meets anyone; choose a longer or busier time")?;
            let mut draw = || admin + random.random_range(1..TEAM_SIZE);
            let key = std::iter::repeat_with(&mut draw).find(|&key| stolen.insert(key)).unwrap_or(admin);
            Ok((at_s, json!({"do": "revoke", "by": name(admin), "key": name(key), "to": name(admin)})))
        };
        (0..THEFTS).map(theft).collect()
    }

    /// The busiest team's admin floods until its guardians revoke it, and the next team's signs two versions 7.
    fn flood_and_double_version(&self) -> Vec<Event> {
        let version_7 = |members: Range<DeviceNumber>| {
            let (by, to, members) = (name(TEAM_SIZE), name(members.end - 1), members.map(name).collect_vec());
            let roster =
                json!({"do": "roster", "by": by, "team": 1, "version": 7, "members": members, "to": to});
            (self.at(DOUBLE_VERSION_AT), roster)
        };
        let revocation = json!({"do": "revoke", "by": "d1", "cosigners": ["d2"], "key": "d0", "to": "d1"});
        vec![
            (
                0.0,
                json!({"do": "flood", "by": "d0", "count": self.flood, "to": "d0", "shape": "enrollments"}),
            ),
            (self.at(FLOOD_UNOPPOSED.end), revocation),
            version_7(TEAM_SIZE..2 * TEAM_SIZE),
            version_7(TEAM_SIZE..2 * TEAM_SIZE - 1),
        ]
    }

    /// Adds kills and starts to `events`, and returns when each of those devices is down.
    fn restarts(
        &self,
        devices: u32,
        events: &mut Vec<Event>,
        random: &mut Random,
    ) -> HashMap<DeviceNumber, Range<f64>> {
        let mut down = HashMap::new();
        for device in 1..devices {
            if random.random_bool(RESTARTS_PER_DEVICE) {
                let from = random.random_range(RESTART_TAKES..1.0 - RESTART_TAKES);
                let during = self.during(from..from + RESTART_TAKES);
                events.push((during.start, json!({"do": "kill", "node": name(device)})));
                events.push((during.end, json!({"do": "start", "node": name(device)})));
                down.insert(device, during);
            }
        }
        down
    }

    fn at(&self, share: f64) -> f64 {
        share * self.hours * HOUR_S
    }

    fn during(&self, shares: Range<f64>) -> Range<f64> {
        self.at(shares.start)..self.at(shares.end)
    }
}

/// The facts that are still spreading at the start: each wave began at one device, and has got as far as the
/// contacts of the `past` could take it.
fn backlog(devices: u32, past: &[Contact]) -> Vec<Event> {
    let wave_s = PAST_S / f64::from(WAVES);
    let mut waves_held = vec![0_u64; devices as usize];
    let mut next_wave = 0;
    for contact in past {
        let [a, b] = contact.sides.map(|side| side as usize);
        if next_wave < WAVES && contact.at_s + PAST_S >= f64::from(next_wave) * wave_s {
            waves_held[a] |= 1 << next_wave;
            next_wave += 1;
        }
        waves_held[a] |= waves_held[b];
        waves_held[b] = waves_held[a];
    }
    let wave = |wave: u32| {
        let holders = (0..devices).filter(|&device| waves_held[device as usize] >> wave & 1 == 1);
        let (count, age_days) =
            ((wave_s / SECONDS_PER_FACT) as u32, f64::from(WAVES - wave) * wave_s / DAY_S);
        let to = holders.map(name).collect_vec();
        (0.0, json!({"do": "churn", "count": count, "age_days": age_days, "share": 1.0, "to": to}))
    };
    (0..next_wave).map(wave).collect()
}

fn meeting(contact: &Contact) -> Event {
    let [a, b] = contact.sides.map(name);
    let mut event = json!({"do": "meet", "a": a, "b": b, "seconds": contact.seconds});
    if contact.radio != Radio::Standard {
        event["link"] = json!(contact.radio.shape());
    }
    (contact.at_s, event)
}

fn name(device: DeviceNumber) -> String {
    format!("d{device}")
}
