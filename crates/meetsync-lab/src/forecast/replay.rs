//! The model's forecast for a scenario that was really run, by which the model is judged.

use std::collections::HashMap;

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::SeedableRng;

use super::heads::{Heads, Team, Version};
use super::holdings::{Holdings, Parcel};
use super::keeping::Regions;
use super::model::{Costs, Fleet};
use crate::catalog::{FactRef, FactSet, Says};
use crate::report::Report;
use crate::scenario::{Outcome, Scenario};
use crate::script::{Action, Meeting, Script};
use crate::world::Random;

/// A meeting of this length makes a device due to answer.
const DUE_AFTER_S: f64 = 3.0;

#[derive(Clone, Debug)]
pub struct Totals {
    pub percent_of_meetings_cut: f64,
    pub facts_per_meeting: f64,
    /// Of the average whole device, if there is one.
    pub backlog_at_the_end: Option<f64>,
    /// (Honest device, revocation) pairs.
    pub pairs_reached: u64,
    /// Of the questions about other teams, on devices that are due to answer.
    pub percent_refused: f64,
}

impl std::fmt::Display for Totals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.1}% of meetings cut, ", self.percent_of_meetings_cut)?;
        write!(f, "{:.0} facts a meeting, ", self.facts_per_meeting)?;
        if let Some(backlog) = self.backlog_at_the_end {
            write!(f, "a backlog of {backlog:.0} at the end, ")?;
        }
        write!(f, "{} (device, revocation) pairs reached, ", self.pairs_reached)?;
        write!(f, "{:.2}% of questions about other teams refused", self.percent_refused)
    }
}

impl Totals {
    pub fn measured(run: &Report) -> Self {
        let cut = run.figures.outcomes.get(&Outcome::Cut).map_or(0.0, |cut| cut.share);
        Self {
            percent_of_meetings_cut: 100.0 * cut,
            facts_per_meeting: run.load.facts_per_meeting,
            backlog_at_the_end: run
                .load
                .over_time
                .last()
                .map(|moment| moment.backlog)
                .filter(|_| !run.link_costs.is_empty()),
            pairs_reached: run.spreading.revocations.iter().map(|revocation| revocation.reached).sum(),
            percent_refused: 100.0 * (1.0 - run.load.answering_about_others.share()),
        }
    }

    /// The model knows of no floods and no failing machines, and stolen devices take no part in it. New devices carry
    /// only revocations, and those of an earlier release act like the others.
    pub fn forecast(scenario: &Scenario, costs: &Costs) -> Result<Self> {
        let script = Script::outline(scenario, 1.0)?;
        let mut replay = Replay::new(&script)?;
        let is_honest = script.honest_nodes();
        for step in &script.steps {
            match &step.action {
                Action::Churn(shares) => {
                    for (device, share) in shares {
                        share.iter().for_each(|fact| replay.give(*device, fact));
                    }
                    replay.ask();
                }
                Action::Give { facts, to: Some(device) } => {
                    facts.iter().for_each(|&(_, fact)| replay.give(*device, fact));
                }
                Action::Meet(meeting) if meeting.sides.iter().all(|&side| is_honest[side]) => {
                    replay.meet(meeting, costs)?;
                }
                _ => {}
            }
        }
        Ok(replay.conclude())
    }
}

/// Where the model keeps a fact.
#[derive(Clone, Copy)]
enum Place {
    MembersRevocation(Parcel),
    SubkeysRevocation(Parcel),
    History(Parcel, Option<(Team, Version)>),
}

struct Replay<'a> {
    script: &'a Script,
    fleet: Fleet,
    /// Of admins and devices. They cross first, and every device keeps them.
    revocations: Holdings,
    places: HashMap<FactRef, Place>,
    is_due: Vec<bool>,
    /// Meetings that were cut, and all.
    meetings: (u64, u64),
    /// Questions that were refused, and all.
    questions: (u64, u64),
    moved: f64,
}

impl<'a> Replay<'a> {
    fn new(script: &'a Script) -> Result<Self> {
        let (catalog, teams, devices) = (&script.catalog, &script.world.teams, script.nodes.len());
        let members = teams
            .iter()
            .enumerate()
            .flat_map(|(number, team)| team.devices.iter().map(move |member| (member.key, number)));
        let team_of: HashMap<_, _> = members.collect();
        let churns = script.steps.iter().flat_map(|step| match &step.action {
            Action::Churn(shares) => &shares[..],
            _ => &[],
        });
        let news = churns.fold(FactSet::new(), |news, (_, facts)| news | facts);
        let news = news.iter().filter_map(|fact| Some((fact, *team_of.get(&catalog[fact].author)?)));
        let (revoking, others): (Vec<_>, Vec<_>) = news.partition(|&(fact, _)| catalog[fact].is_revocation());
        let holdings = |facts: &[(FactRef, usize)]| {
            Holdings::new(devices, facts.iter().map(|(_, team)| team % Regions::COUNT), 1.0)
        };
        let kept = |device: usize| {
            if !script.kind(device).is_partial() {
                return Regions::ALL;
            }
            let within = teams.iter().positions(|team| script.keeps_team(script.nodes[device], team.scope));
            within.map(|team| team % Regions::COUNT).collect()
        };
        let heads = Heads::new(devices, teams.len().div_ceil(Regions::COUNT), 1.0);
        let keeps = (0..devices).map(kept).collect();
        let mut fleet = Fleet::new(keeps, heads, holdings(&revoking), holdings(&others));
        let mut revocations = Holdings::new(devices, script.revocations.keys().map(|_| 0), 1.0);
        let mut places = HashMap::new();
        for &fact in script.revocations.keys() {
            places.insert(fact, Place::MembersRevocation(revocations.add(0)));
        }
        for (fact, team) in revoking {
            places.insert(fact, Place::SubkeysRevocation(fleet.revocations.add(team % Regions::COUNT)));
        }
        for (fact, team) in others {
            let region = team % Regions::COUNT;
            let head = if let Says::Roster { version, .. } = catalog[fact].says {
                let version = Version::try_from(version.saturating_sub(teams[team].last_version));
                let version = version.context("a team signs too many rosters for the model")?;
                Some((fleet.heads.team(region, team / Regions::COUNT), version))
            } else {
                None
            };
            places.insert(fact, Place::History(fleet.history.add(region), head));
        }
        let is_due = vec![false; devices];
        Ok(Self {
            script,
            fleet,
            revocations,
            places,
            is_due,
            meetings: (0, 0),
            questions: (0, 0),
            moved: 0.0,
        })
    }

    fn give(&mut self, device: usize, fact: FactRef) {
        match self.places.get(&fact).copied() {
            Some(Place::MembersRevocation(parcel)) => self.revocations.give(device, parcel),
            Some(Place::SubkeysRevocation(parcel)) => self.fleet.revocations.give(device, parcel),
            Some(Place::History(parcel, head)) => {
                self.fleet.history.give(device, parcel);
                head.inspect(|&(team, version)| self.fleet.heads.give(device, team, version));
            }
            None => {}
        }
    }

    /// The lab plays hours in minutes, so no agreement grows old, and all happens at time 0.
    fn meet(&mut self, meeting: &Meeting, costs: &Costs) -> Result<()> {
        let (sides, seconds) = (meeting.sides, meeting.limit.as_secs_f64());
        let is_partial = !sides.iter().all(|&side| self.fleet.is_whole(side));
        let capacity = costs.capacity(meeting.link, seconds, is_partial)?;
        if capacity.passes_revocations {
            self.revocations.cross(sides, Regions::ALL, f64::INFINITY, &mut Random::seed_from_u64(0));
        }
        self.meetings.1 += 1;
        let kinds = sides.map(|side| self.script.kind(side));
        if kinds.iter().all(|kind| kind.is_whole() || kind.is_partial()) {
            let exchange = self.fleet.meet(sides, capacity.facts, 0.0);
            self.meetings.0 += u64::from(!exchange.is_finished);
            self.moved += exchange.facts;
            sides.into_iter().for_each(|side| self.is_due[side] |= seconds >= DUE_AFTER_S);
        }
        Ok(())
    }

    fn ask(&mut self) {
        for (device, region) in self.is_due.iter().positions(|&it| it).cartesian_product(Regions::ALL.iter())
        {
            self.questions.0 += u64::from(!self.fleet.answers(device, region, 0.0));
            self.questions.1 += 1;
        }
    }

    fn conclude(self) -> Totals {
        let percent = |(part, all): (u64, u64)| 100.0 * part as f64 / all.max(1) as f64;
        let devices = 0..self.script.nodes.len();
        let whole = devices.clone().filter(|&device| self.script.kind(device).is_whole()).collect_vec();
        let lacked: f64 = whole.iter().map(|&device| self.fleet.backlog(device)).sum();
        let known = |device| {
            self.script.revocations.len() as u64 - self.revocations.backlog(device, Regions::ALL) as u64
        };
        Totals {
            percent_of_meetings_cut: percent(self.meetings),
            facts_per_meeting: self.moved / self.meetings.1.max(1) as f64,
            backlog_at_the_end: (!whole.is_empty()).then(|| lacked / whole.len() as f64),
            pairs_reached: devices.map(known).sum(),
            percent_refused: percent(self.questions),
        }
    }
}
