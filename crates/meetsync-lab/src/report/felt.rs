//! What a fleet's users feel. These figures decide no check.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::merged::Merged;
use super::spread::Tracer;
use super::{Distribution, Ratio, Rows, count, rounded};
use crate::history::Visit;
use crate::scenario::Answer;
use crate::schedule::HOUR_S;
use crate::timetable::WallMs;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Felt {
    /// From a removal's signing until a device held it, in hours of the schedule: in the run, and in the ideal. Both are
    /// over the pairs that the ideal reaches before the run ends, with devices of any release.
    pub removal_hours: [Distribution; 2],
    /// What honest devices said of a removed member as they met it, after its removal was signed.
    pub removed_members: RemovedMembers,
    /// Of the questions about a member of any other team, put to any running device.
    pub refused_about_others: Ratio,
    pub refusals_about_others: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedMembers {
    pub meetings: u64,
    pub yeses: u64,
    pub refusals: u64,
    /// The meetings with a device that the ideal had not reached either.
    pub yeses_in_ideal: u64,
}

impl Felt {
    pub(super) fn of(merged: &Merged) -> Self {
        let (script, tracer) = (merged.script, Tracer::new(merged));
        let visits = merged.records.iter().flat_map(|record| &record.visits).into_group_map_by(|it| it.line);
        let (mut in_run, mut in_ideal, mut members) = (Vec::new(), Vec::new(), RemovedMembers::default());
        for (&fact, removal) in &script.removals {
            let ideal = tracer.ideal_of_removal(fact, |_| true);
            let Some(&signed) = ideal.iter().flatten().min() else { continue };
            let hours = |step| rounded((merged.step_s(step) - merged.step_s(signed)).max(0.0) / HOUR_S);
            for (device, step) in ideal.iter().enumerate().filter_map(|(it, step)| Some((it, (*step)?))) {
                in_ideal.push(Some(hours(step)));
                in_run.push(tracer.step_of_learning(device, fact).map(hours));
            }
            for &&Visit { node, at_ms, answer, .. } in visits.get(&removal.line).into_iter().flatten() {
                let at = at_ms as WallMs;
                if at > merged.starts[signed] && !script.is_stolen(script.nodes[node]) {
                    members.meetings += 1;
                    members.yeses += u64::from(answer == Answer::Allowed);
                    members.refusals += u64::from(answer == Answer::Stale);
                    members.yeses_in_ideal +=
                        u64::from(ideal[node].is_none_or(|step| merged.during(step).start >= at));
                }
            }
        }
        let samples = merged.machines.iter().flat_map(|machine| &machine.samples);
        Self {
            removal_hours: [in_run, in_ideal].map(Distribution::of),
            removed_members: members,
            refused_about_others: Ratio {
                hits: merged.refusals_about_others.values().sum(),
                of: samples.map(|sample| u64::from(sample.asked_about_any_team)).sum(),
            },
            refusals_about_others: merged.refusals_about_others.clone(),
        }
    }

    pub fn rows(&self) -> Rows {
        let RemovedMembers { meetings, yeses, refusals, yeses_in_ideal } = self.removed_members;
        let reasons =
            self.refusals_about_others.iter().map(|(why, &n)| format!("{} {why}", count(n))).join(", ");
        let rows = [
            ("hours until a removal is held", self.removal_hours[0].describe(2)),
            ("  in the ideal", self.removal_hours[1].describe(2)),
            (
                "yeses for removed members",
                (meetings > 0).then(|| {
                    format!("{yeses} in {meetings} meetings, and {refusals} refusals; {yeses_in_ideal} in the ideal")
                }),
            ),
            (
                "refused about other teams",
                (self.refused_about_others.of > 0).then(|| self.refused_about_others.to_string()),
            ),
            ("  by reason", (!reasons.is_empty()).then_some(reasons)),
        ];
        rows.into_iter().filter_map(|(label, value)| Some((label.into(), value?))).collect()
    }
}
