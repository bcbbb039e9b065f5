//! When devices are switched off, and what they have missed when the schedule begins.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use rand::RngExt;
use serde_json::json;

use super::{Event, PAST_S, Story, name};
use crate::schedule::{Camps, Contact, DeviceNumber, is_driver};
use crate::world::{DAY_S, Random};

/// The news of the last hours is spread in as many waves as a word has bits.
const WAVES: u32 = u64::BITS;
/// Besides those of the camps' own cycle, of which few end within a few hours.
const RETURNS_PER_DEVICE: f64 = 0.02;
const RESTARTS_PER_DEVICE: f64 = 0.05;
/// As shares of the whole time.
const RETURNS_DURING: Range<f64> = 0.05..0.75;
const RESTART_TAKES: f64 = 0.02;

/// For each device that is ever off, from when until when. That may begin before time 0, and end after the schedule.
pub struct Absences(BTreeMap<DeviceNumber, Range<f64>>);

impl Absences {
    pub fn draw(story: &Story, devices: u32, camps: Option<&Camps>, random: &mut Random) -> Self {
        let mut draw = |device| {
            if let Some(off) = camps.and_then(|camps| camps.days_off(device, 0.0..story.at(1.0))) {
                Some(off)
            } else if !is_driver(device) && random.random_bool(RETURNS_PER_DEVICE) {
                let back_s = story.at(random.random_range(RETURNS_DURING));
                Some(back_s - random.random_range(1.0..3.0) * DAY_S..back_s)
            } else if random.random_bool(RESTARTS_PER_DEVICE) {
                let from = random.random_range(RESTART_TAKES..1.0 - RESTART_TAKES);
                Some(story.during(from..from + RESTART_TAKES))
            } else {
                None
            }
        };
        // The busiest team's admin and its guardians have their parts to play.
        Self((3..devices).filter_map(|device| Some((device, draw(device)?))).collect())
    }

    pub fn allow(&self, contact: &Contact) -> bool {
        contact.sides.iter().all(|&side| self.is_on(side, contact.at_s))
    }

    pub fn is_on(&self, device: DeviceNumber, at_s: f64) -> bool {
        self.0.get(&device).is_none_or(|off| !off.contains(&at_s))
    }

    pub fn kills_and_starts(&self, end_s: f64) -> impl Iterator<Item = Event> {
        let events = |(&device, off): (_, &Range<f64>)| {
            [(off.start.max(0.0), "kill"), (off.end, "start")]
                .map(|(at_s, verb)| (at_s, json!({"do": verb, "node": name(device)})))
        };
        self.0.iter().flat_map(events).filter(move |(at_s, _)| *at_s < end_s)
    }

    /// The facts of the last days, but for the last hours. Every device has them, unless it has been off since.
    pub fn old_news(&self, story: &Story, devices: u32) -> Vec<Event> {
        let block = |number: u32| {
            let age_s = f64::from(number) * PAST_S;
            let has_it = |device: &u32| self.0.get(device).is_none_or(|off| off.start > PAST_S - age_s);
            churn(story.facts_in(PAST_S), age_s, (0..devices).filter(has_it))
        };
        (2..=(story.days_behind * DAY_S / PAST_S) as u32).rev().map(block).collect()
    }
}

/// The facts that are still spreading at the start: each wave began at one device, and has got as far as the
/// contacts of the `past` could take it.
pub fn recent_news(story: &Story, devices: u32, past: &[Contact]) -> Vec<Event> {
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
        churn(story.facts_in(wave_s), f64::from(WAVES - wave) * wave_s, holders)
    };
    (0..next_wave).map(wave).collect()
}

/// So many facts, for `holders` to start with.
fn churn(count: u32, age_s: f64, holders: impl Iterator<Item = DeviceNumber>) -> Event {
    let to = holders.map(name).collect_vec();
    (0.0, json!({"do": "churn", "count": count, "age_days": age_s / DAY_S, "share": 1.0, "to": to}))
}
