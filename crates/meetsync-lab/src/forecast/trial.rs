//! One rate of facts on one kind of link, played hour by hour.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use itertools::Itertools;
use rand::SeedableRng;

use super::heads::{Heads, Version};
use super::holdings::{Holdings, Parcel};
use super::keeping::Regions;
use super::model::{Costs, Fleet};
use super::news::{Kind, News, Signing};
use super::waits::{Lateness, Waits};
use super::{Backlog, Links, Parameters};
use crate::schedule::{Camps, Contact, HOUR_S, region_of};
use crate::world::Random;

/// In the ideal, a meeting that lasts so long passes on every roster.
const IDEAL_MEETING_S: f64 = 2.0;
const HOURS_BETWEEN_SAMPLES: usize = 3;

pub struct Trial {
    links: Links,
    facts_a_day: u32,
    hours: usize,
    fleet: Fleet,
    ideal: Heads,
    to_sign: std::iter::Peekable<std::vec::IntoIter<Signing>>,
    /// For each followed team, by its region and number: when each version was signed.
    rosters: BTreeMap<(usize, usize), Vec<f64>>,
    revocations: Vec<(Signing, Parcel)>,
    /// Meetings that were cut, and all.
    meetings: (u64, u64),
    /// Of the whole devices, and of the partial ones.
    backlogs: [Vec<[f64; 2]>; 2],
    samples: Samples,
}

#[derive(Default)]
struct Samples {
    rosters: Lateness,
    ideal: Lateness,
    /// Here a device counts as lacking a roster only while it answers for that team.
    yeses: Lateness,
    revocations: Lateness,
    /// Questions that were refused, and all.
    questions: (u64, u64),
}

impl Trial {
    pub fn new(parameters: &Parameters, camps: &Camps, links: Links, facts_a_day: u32) -> Result<Self> {
        let news = News::draw(camps, parameters.days, facts_a_day.into(), parameters.seed);
        let rosters = news.signings.iter().filter(|signing| matches!(signing.kind, Kind::Head(_)));
        let most_versions = rosters.counts_by(|signing| signing.by).into_values().max().unwrap_or(0);
        ensure!(
            most_versions <= Version::MAX.into(),
            "one team would sign {most_versions} rosters; choose fewer days, a lower rate or more devices"
        );
        let devices = camps.devices() as usize;
        let heads = || Heads::new(devices, news.followed_in_a_region, news.teams_per_followed);
        let fleet = Fleet::new(
            parameters.whole.keeps(camps),
            heads(),
            Holdings::new(devices, news.regions_of(Kind::Revocation), news.facts_per_revocation_parcel),
            Holdings::new(devices, news.regions_of(Kind::History), news.facts_per_history_parcel),
        );
        Ok(Self {
            links,
            facts_a_day,
            hours: parameters.days as usize * 24,
            fleet,
            ideal: heads(),
            to_sign: news.signings.into_iter().peekable(),
            rosters: BTreeMap::new(),
            revocations: Vec::new(),
            meetings: (0, 0),
            backlogs: Default::default(),
            samples: Samples::default(),
        })
    }

    pub fn play(&mut self, hour: usize, contacts: &[Contact], camps: &Camps, costs: &Costs) -> Result<()> {
        let (end_s, random) = ((hour + 1) as f64 * HOUR_S, &mut Random::seed_from_u64(0));
        for contact in contacts {
            self.sign_until(contact.at_s);
            let sides = contact.sides.map(|side| side as usize);
            let is_partial = !sides.iter().all(|&side| self.fleet.is_whole(side));
            let room = costs.capacity(self.links.of(contact), contact.seconds, is_partial)?.facts;
            self.meetings.0 += u64::from(!self.fleet.meet(sides, room, contact.at_s).is_finished);
            self.meetings.1 += 1;
            if contact.seconds >= IDEAL_MEETING_S {
                self.ideal.cross_by_chance(sides, 1.0, random);
            }
        }
        self.sign_until(end_s);
        if hour >= self.hours / 2 && (hour + 1).is_multiple_of(HOURS_BETWEEN_SAMPLES) {
            let on = (0..camps.devices()).filter(|&device| camps.is_on(device, end_s));
            let on = on.map(|device| device as usize).collect_vec();
            self.sample_rosters(&on, end_s);
            self.sample_revocations(&on, end_s);
        }
        if hour % 24 == 23 {
            self.sample_backlogs(camps);
        }
        Ok(())
    }

    pub fn conclude(self) -> Backlog {
        let percent = |(part, all): (u64, u64)| 100.0 * part as f64 / all.max(1) as f64;
        let (Samples { rosters, ideal, yeses, revocations, questions }, [by_day, partial_by_day]) =
            (self.samples, self.backlogs);
        Backlog {
            links: self.links,
            facts_a_day: self.facts_a_day,
            percent_of_meetings_cut: percent(self.meetings),
            by_day,
            partial_by_day,
            waits: Waits {
                hours_for_a_roster: rosters.hours_to_99_percent(),
                ideal_hours_for_a_roster: ideal.hours_to_99_percent(),
                hours_for_a_subkeys_revocation: revocations.hours_to_99_percent(),
                hours_of_yes: yeses.mean_hours(),
                ideal_hours_of_yes: ideal.mean_hours(),
                percent_refused: percent(questions),
            },
        }
    }

    fn sign_until(&mut self, at_s: f64) {
        while let Some(signing) = self.to_sign.next_if(|signing| signing.at_s <= at_s) {
            let (by, region) = (signing.by as usize, signing.region());
            let sign = |facts: &mut Holdings| {
                let parcel = facts.add(region);
                facts.give(by, parcel);
                parcel
            };
            match signing.kind {
                Kind::History => _ = sign(&mut self.fleet.history),
                Kind::Revocation => self.revocations.push((signing, sign(&mut self.fleet.revocations))),
                Kind::Head(number) => {
                    let versions = self.rosters.entry((region, number)).or_default();
                    versions.push(signing.at_s);
                    for heads in [&mut self.fleet.heads, &mut self.ideal] {
                        heads.give(by, heads.team(region, number), versions.len() as Version);
                    }
                }
            }
        }
    }

    fn sample_rosters(&mut self, on: &[usize], at_s: f64) {
        let Self { fleet, samples, .. } = self;
        for (&(region, number), signed_s) in &self.rosters {
            let answering =
                on.iter().copied().filter(|&device| fleet.answers(device, region, at_s)).collect_vec();
            for (lateness, heads, devices) in [
                (&mut samples.rosters, &fleet.heads, on),
                (&mut samples.ideal, &self.ideal, on),
                (&mut samples.yeses, &fleet.heads, &answering),
            ] {
                let (team, mut by_version) = (heads.team(region, number), vec![0; signed_s.len() + 1]);
                devices.iter().for_each(|&device| by_version[heads.version(device, team) as usize] += 1);
                let mut lacking = 0;
                for (signed_s, stuck_below) in signed_s.iter().zip(by_version) {
                    lacking += stuck_below;
                    lateness.add(at_s - signed_s, on.len() as u64, lacking);
                }
            }
        }
        for (&device, region) in on.iter().cartesian_product(Regions::ALL.iter()) {
            samples.questions.0 += u64::from(!fleet.answers(device, region, at_s));
            samples.questions.1 += 1;
        }
    }

    fn sample_revocations(&mut self, on: &[usize], at_s: f64) {
        let by_region = on.iter().copied().into_group_map_by(|&device| region_of(device as u32) as usize);
        for (signing, parcel) in &self.revocations {
            let devices = by_region.get(&signing.region()).map_or(&[][..], Vec::as_slice);
            let lacking = devices.iter().filter(|&&device| !self.fleet.revocations.holds(device, *parcel));
            self.samples.revocations.add(at_s - signing.at_s, devices.len() as u64, lacking.count() as u64);
        }
    }

    fn sample_backlogs(&mut self, camps: &Camps) {
        let always_on = (0..camps.devices()).filter(|&device| !camps.takes_days_off(device));
        for (is_whole, by_day) in [true, false].into_iter().zip(&mut self.backlogs) {
            let devices = always_on.clone().map(|device| device as usize);
            let alike = devices.filter(|&device| self.fleet.is_whole(device) == is_whole);
            let backlogs = alike.map(|device| self.fleet.backlog(device).round());
            let backlogs = backlogs.sorted_by(f64::total_cmp).collect_vec();
            let percentiles = || [50, 99].map(|percent| backlogs[backlogs.len() * percent / 100]);
            by_day.extend((!backlogs.is_empty()).then(percentiles));
        }
    }
}
