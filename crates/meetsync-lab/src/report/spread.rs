//! How each revocation went round, beside the ideal.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ideal::{has_ten_round_trips, has_two_seconds, ideal};
use super::merged::Merged;
use super::{Ratio, Rows, count, rounded};
use crate::catalog::FactRef;
use crate::scenario::Outcome;
use crate::script::{Action, NodeRef};
use crate::timetable::WallMs;

const POINTS: u32 = 120;
/// The misses that began a chain are listed one by one, up to this many. All are counted.
const MISSES_LISTED: usize = 200;
/// A device's machine may take a meeting to begin this much sooner than the dialer's does.
const CLOCKS_DIFFER_MS: WallMs = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spreading {
    pub honest_devices: usize,
    /// Of the pairs that the ideal reaches, given the machines that were down and the partition.
    pub on_time: Ratio,
    /// The same, had nothing failed.
    pub on_time_by_schedule_alone: Ratio,
    /// The same as `on_time`, with an ideal in which no meeting brings news to a device that it refuses as cut off.
    pub on_time_if_owed: Ratio,
    /// Of the (device, removal) pairs that the ideal reaches, for devices of this release outside the flooders' teams.
    #[serde(default)]
    pub removals_on_time: Ratio,
    /// The same, with an ideal in which only meetings between devices of this release pass a removal on.
    #[serde(default)]
    pub removals_on_time_among_upgraded: Ratio,
    pub misses_by_cause: BTreeMap<Cause, u64>,
    pub first_misses: Vec<String>,
    pub revocations: Vec<Revocation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    #[strum(to_string = "the meeting was held with a carrier, and did not pass it on in time")]
    NotPassedOn,
    #[strum(to_string = "the device was refused, since its own admin is revoked, and so it is owed no news")]
    CutOff,
    #[strum(to_string = "the meeting was lost with no machine at fault")]
    MeetingLost,
    #[strum(to_string = "the device's machine died within seconds, before its history could tell")]
    HistoryEnds,
    #[strum(to_string = "the meeting that was to bring the carrier the news was still under way")]
    Overtaken,
    #[strum(to_string = "the ideal's carrier was late itself")]
    CarrierWasLate,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revocation {
    /// Of its `revoke` event.
    pub line: usize,
    pub key: String,
    pub signed_at_s: f64,
    pub reached: u64,
    pub reached_in_ideal: u64,
    /// Until half of all honest devices had it, in the run and in the ideal.
    pub seconds_to_half: [Option<f64>; 2],
    /// Until half, 90% and all of those had it that the ideal reaches, in the run and in the ideal.
    #[serde(default)]
    pub seconds_to_shares: [[Option<f64>; 3]; 2],
    /// Of the last tenth of those devices, how many had it no later than the ideal. They only waited for a meeting.
    #[serde(default)]
    pub last_tenth_on_time: Ratio,
    /// Seconds of the schedule since it was signed, and the percentage of honest devices that had it by then: in the
    /// run, in the ideal, and in the ideal had nothing failed. Only the points at which one of those changes.
    pub curve: Vec<(f64, [f64; 3])>,
}

pub(super) struct Tracer<'a> {
    merged: &'a Merged<'a>,
    honest: Vec<bool>,
    learnt: HashMap<(NodeRef, FactRef), WallMs>,
    /// The steps that each device has a place in, in order.
    agendas: Vec<Vec<usize>>,
}

impl Spreading {
    pub fn of(merged: &Merged) -> Self {
        let tracer = Tracer::new(merged);
        let mut spreading = Self {
            honest_devices: tracer.honest.iter().filter(|&&is_honest| is_honest).count(),
            on_time: Ratio::default(),
            on_time_by_schedule_alone: Ratio::default(),
            on_time_if_owed: Ratio::default(),
            removals_on_time: tracer.removals_on_time(|_| true),
            removals_on_time_among_upgraded: tracer
                .removals_on_time(|step| !merged.has_earlier_release(step)),
            misses_by_cause: BTreeMap::new(),
            first_misses: Vec::new(),
            revocations: Vec::new(),
        };
        for &fact in merged.script.revocations.keys() {
            let ideals = [
                tracer.ideal_given_failures(fact, |_, _| true),
                ideal(&merged.script.steps, fact, &tracer.honest, has_ten_round_trips, |_, _| true),
                tracer.ideal_given_failures(fact, |step, device| {
                    !tracer.was_refused_as_cut_off(device, fact, step)
                }),
            ];
            let revocation = tracer.describe(fact, &ideals, spreading.honest_devices);
            for (ratio, ideal) in [
                &mut spreading.on_time,
                &mut spreading.on_time_by_schedule_alone,
                &mut spreading.on_time_if_owed,
            ]
            .into_iter()
            .zip(&ideals)
            {
                let pairs: Ratio = tracer
                    .reached(ideal)
                    .map(|(device, step)| tracer.miss(device, fact, step).is_none())
                    .collect();
                *ratio = Ratio { hits: ratio.hits + pairs.hits, of: ratio.of + pairs.of };
            }
            for (device, step) in tracer.reached(&ideals[0]) {
                let Some(cause) = tracer.miss(device, fact, step) else { continue };
                let (cause, step) = match (cause, tracer.carriers_step(device, step, &ideals[0])) {
                    (Cause::CarrierWasLate, Some((carrier, earlier)))
                        if tracer.miss(carrier, fact, earlier).is_none() =>
                    {
                        (Cause::Overtaken, earlier)
                    }
                    _ => (cause, step),
                };
                *spreading.misses_by_cause.entry(cause).or_default() += 1;
                if !matches!(cause, Cause::CarrierWasLate | Cause::CutOff)
                    && spreading.first_misses.len() < MISSES_LISTED
                {
                    spreading.first_misses.push(tracer.tell(device, &revocation.key, step, cause));
                }
            }
            spreading.revocations.push(revocation);
        }
        spreading
    }

    pub fn rows(&self) -> Rows {
        let mut rows = vec![
            ("no later than the ideal".into(), self.on_time.to_string()),
            ("the same, had nothing failed".into(), self.on_time_by_schedule_alone.to_string()),
        ];
        if self.removals_on_time.of > 0 {
            rows.push(("removals no later than the ideal".into(), self.removals_on_time.to_string()));
            rows.push((
                "  carried only by this release".into(),
                self.removals_on_time_among_upgraded.to_string(),
            ));
        }
        rows.extend(
            self.misses_by_cause.iter().map(|(cause, &n)| ("late".into(), format!("{}: {cause}", count(n)))),
        );
        rows
    }
}

fn reached(ideal: &[Option<usize>]) -> impl Iterator<Item = (NodeRef, usize)> {
    ideal.iter().enumerate().filter_map(|(device, step)| Some((device, (*step)?)))
}

impl<'a> Tracer<'a> {
    pub fn new(merged: &'a Merged<'a>) -> Self {
        let script = merged.script;
        let mut agendas = vec![Vec::new(); script.nodes.len()];
        for (number, step) in script.steps.iter().enumerate() {
            if !matches!(step.action, Action::Churn(_) | Action::Flood { .. }) {
                step.nodes().into_iter().for_each(|device| agendas[device].push(number));
            }
        }
        let numbers: HashMap<&str, NodeRef> =
            (0..script.nodes.len()).map(|node| (script.name(node), node)).collect();
        let facts: HashMap<usize, FactRef> = script
            .revocations
            .keys()
            .chain(script.removals.keys())
            .filter_map(|&fact| Some((script.news(fact)?.0, fact)))
            .collect();
        let learnt = merged.records.iter().flat_map(|record| &record.learnt).filter_map(|learnt| {
            Some(((*numbers.get(&*learnt.node)?, *facts.get(&learnt.line)?), learnt.at_ms as WallMs))
        });
        Self { merged, honest: script.honest_nodes(), learnt: learnt.into_grouping_map().min(), agendas }
    }

    /// Those that an ideal reaches in the hours that are reported.
    fn reached(&self, ideal: &[Option<usize>]) -> impl Iterator<Item = (NodeRef, usize)> {
        reached(ideal).filter(|&(_, step)| self.merged.is_reported(step))
    }

    /// The ideal without the meetings that were lost to a failure. If the signer's machine was down when it was
    /// to be signed, it sets out once that is back.
    fn ideal_given_failures(
        &self,
        fact: FactRef,
        is_owed: impl Fn(usize, NodeRef) -> bool,
    ) -> Vec<Option<usize>> {
        let (merged, steps) = (self.merged, &self.merged.script.steps);
        let was_delayed = steps.iter().zip(&merged.starts).any(|(step, &at)| match &step.action {
            Action::Give { facts, to: Some(device) } if facts.iter().any(|&(_, given)| given == fact) => {
                !merged.was_up(merged.machine_of(*device), &(at..at))
            }
            _ => false,
        });
        let first_held =
            || self.learnt.iter().filter(|((_, learnt), _)| *learnt == fact).map(|(_, &at)| at).min();
        let born = if was_delayed { first_held() } else { Some(0) };
        let was_possible = |step: usize, device| match &steps[step].action {
            Action::Meet(_) => {
                !merged.is_excused(step)
                    && is_owed(step, device)
                    && born.is_some_and(|born| born <= merged.during(step).start)
            }
            _ => !merged.failed_gives.contains(&step),
        };
        let is_removal = merged.script.removals.contains_key(&fact);
        ideal(
            steps,
            fact,
            &self.honest,
            if is_removal { has_two_seconds } else { has_ten_round_trips },
            was_possible,
        )
    }

    /// Those meetings that `may_carry` one bring a removal to each device, whatever it keeps.
    pub fn ideal_of_removal(&self, fact: FactRef, may_carry: impl Fn(usize) -> bool) -> Vec<Option<usize>> {
        self.ideal_given_failures(fact, |step, device| {
            may_carry(step) && !self.was_refused_as_cut_off(device, fact, step)
        })
    }

    /// The step in which `device` came to hold `fact`.
    pub fn step_of_learning(&self, device: NodeRef, fact: FactRef) -> Option<usize> {
        self.step_at(device, *self.learnt.get(&(device, fact))?)
    }

    fn removals_on_time(&self, may_carry: impl Fn(usize) -> bool) -> Ratio {
        let (merged, script) = (self.merged, self.merged.script);
        let pairs = script.removals.keys().flat_map(|&fact| {
            let ideal = self.ideal_of_removal(fact, &may_carry);
            let is_due = |&(device, step): &(NodeRef, usize)| {
                let is_flooded =
                    script.team_of(script.nodes[device]).is_some_and(|team| script.is_flooded(team));
                !is_flooded && !merged.runs_earlier_release(device, step)
            };
            self.reached(&ideal)
                .filter(is_due)
                .map(|(device, step)| self.miss(device, fact, step).is_none())
                .collect_vec()
        });
        pairs.collect()
    }

    /// Why `device` did not have `fact` by the end of the ideal's `step`, if it did not.
    fn miss(&self, device: NodeRef, fact: FactRef, step: usize) -> Option<Cause> {
        let has_by = |device, time| self.learnt.get(&(device, fact)).is_some_and(|&at| at <= time);
        let Action::Meet(meeting) = &self.merged.script.steps[step].action else {
            return (!has_by(device, WallMs::MAX)).then_some(Cause::NotPassedOn);
        };
        let during = self.merged.during(step);
        let cause = match self.merged.loss(step) {
            _ if !meeting.sides.iter().any(|&side| has_by(side, during.start)) => Cause::CarrierWasLate,
            None if !self.merged.was_up(self.merged.machine_of(device), &during) => Cause::HistoryEnds,
            None if self.was_refused_as_cut_off(device, fact, step) => Cause::CutOff,
            None => Cause::NotPassedOn,
            Some(_) => Cause::MeetingLost,
        };
        (!has_by(device, during.end)).then_some(cause)
    }

    /// Whether the meeting at `step` was refused, and its carrier knew of another revocation that cuts `device` off.
    fn was_refused_as_cut_off(&self, device: NodeRef, fact: FactRef, step: usize) -> bool {
        let (merged, catalog) = (self.merged, &self.merged.script.catalog);
        let above = catalog.enrollments(merged.script.nodes[device]).flat_map(|fact| catalog.chain(fact));
        let cutting_off = above.flat_map(|key| catalog.revocations(key)).collect_vec();
        let knew =
            |side, fact| self.learnt.get(&(side, fact)).is_some_and(|&at| at <= merged.during(step).end);
        let mut carriers = merged.script.steps[step].nodes().into_iter().filter(|&side| side != device);
        merged.meeting(step).is_some_and(|meeting| meeting.outcome == Outcome::Refused)
            && !cutting_off.contains(&fact)
            && carriers.any(|carrier| cutting_off.iter().any(|&fact| knew(carrier, fact)))
    }

    /// Whom `device` meets at `step`, and the step at which the ideal reached that one.
    fn carriers_step(
        &self,
        device: NodeRef,
        step: usize,
        ideal: &[Option<usize>],
    ) -> Option<(NodeRef, usize)> {
        let carrier = self.merged.script.steps[step].nodes().into_iter().find(|&side| side != device)?;
        Some((carrier, ideal[carrier]?))
    }

    fn tell(&self, device: NodeRef, key: &str, step: usize, cause: Cause) -> String {
        let (merged, line) = (self.merged, self.merged.script.steps[step].line);
        let name = merged.script.name(device);
        let mut text = format!("{name} and the revocation of {key}, line {line}: {cause}");
        if let Some(held) = merged.meeting(step).filter(|meeting| meeting.was_held()) {
            let late_ms = merged.during(step).start.saturating_sub(merged.starts[step]);
            let flood = if held.floods.is_empty() { "" } else { ", with a flood" };
            text += &format!(
                " (up {late_ms} ms late, {} after {:.0} ms on {}{flood})",
                held.outcome, held.link_ms, held.link
            );
        }
        text
    }

    fn describe(&self, fact: FactRef, ideals: &[Vec<Option<usize>>; 3], fleet: usize) -> Revocation {
        let merged = self.merged;
        let in_order = |steps: Vec<usize>| {
            steps.into_iter().map(|step| merged.step_s(step)).sorted_by(f64::total_cmp).collect_vec()
        };
        let [ideal, unfailing, _] =
            ideals.each_ref().map(|ideal| in_order(ideal.iter().flatten().copied().collect()));
        let honest = (0..self.honest.len()).filter(|&device| self.honest[device]);
        let run = in_order(
            honest.filter_map(|device| self.step_at(device, *self.learnt.get(&(device, fact))?)).collect(),
        );
        let (signed, end) = (unfailing.first().copied().unwrap_or(0.0), merged.schedule_s(merged.end));
        let percent_by = |times: &Vec<f64>, seconds| {
            rounded(100.0 * times.partition_point(|&at| at <= seconds) as f64 / fleet.max(1) as f64)
        };
        let point = |point| {
            let seconds = signed + (end - signed) * f64::from(point) / f64::from(POINTS);
            (rounded(seconds - signed), [&run, &ideal, &unfailing].map(|times| percent_by(times, seconds)))
        };
        let due = reached(&ideals[0]).map(|(device, step)| {
            let own_step = self.learnt.get(&(device, fact)).and_then(|&at| self.step_at(device, at));
            let at = own_step.map_or(f64::INFINITY, |step| merged.step_s(step));
            (at, self.miss(device, fact, step).is_none())
        });
        let (due, were_on_time): (Vec<_>, Vec<_>) = due.sorted_by(|a, b| a.0.total_cmp(&b.0)).unzip();
        let to_shares = |times: &Vec<f64>| {
            super::time::shares(times).map(|at| at.filter(|at| at.is_finite()).map(|at| rounded(at - signed)))
        };
        Revocation {
            seconds_to_shares: [&due, &ideal].map(to_shares),
            last_tenth_on_time: were_on_time[due.len() * 9 / 10..].iter().copied().collect(),
            line: merged.script.revocations[&fact],
            key: merged.script.catalog[fact]
                .revoked_key()
                .map_or("", |key| merged.script.catalog.keys.name(key))
                .into(),
            signed_at_s: rounded(signed),
            reached: run.len() as u64,
            reached_in_ideal: ideal.len() as u64,
            seconds_to_half: [&run, &ideal].map(|times| times.get(fleet / 2).map(|at| rounded(at - signed))),
            curve: (0..=POINTS).map(point).dedup_by(|a, b| a.1 == b.1).collect(),
        }
    }

    /// The last step that `device` had begun at a time.
    fn step_at(&self, device: NodeRef, at: WallMs) -> Option<usize> {
        let agenda = &self.agendas[device];
        let begun = agenda.partition_point(|&step| self.merged.starts[step] <= at + CLOCKS_DIFFER_MS);
        agenda.get(begun.saturating_sub(1)).copied()
    }
}
