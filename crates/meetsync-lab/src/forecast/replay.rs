//! The model's forecast for a scenario that was really run, by which the model is judged.

use anyhow::{Context, Result};

use super::model::{Capacity, Holdings};
use crate::catalog::FactSet;
use crate::report::{LinkCosts, Report};
use crate::scenario::{Outcome, Scenario};
use crate::script::{Action, Script};

#[derive(Clone, Debug)]
pub struct Totals {
    pub percent_of_meetings_cut: f64,
    pub facts_per_meeting: f64,
    /// Of the average device.
    pub backlog_at_the_end: f64,
    /// (Honest device, revocation) pairs.
    pub pairs_reached: u64,
}

impl std::fmt::Display for Totals {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.1}% of meetings cut, ", self.percent_of_meetings_cut)?;
        write!(f, "{:.0} facts a meeting, ", self.facts_per_meeting)?;
        write!(f, "a backlog of {:.0} at the end, ", self.backlog_at_the_end)?;
        write!(f, "{} (device, revocation) pairs reached", self.pairs_reached)
    }
}

impl Totals {
    pub fn measured(run: &Report) -> Self {
        let cut = run.figures.outcomes.get(&Outcome::Cut).map_or(0.0, |cut| cut.share);
        Self {
            percent_of_meetings_cut: 100.0 * cut,
            facts_per_meeting: run.load.facts_per_meeting,
            backlog_at_the_end: run.load.over_time.last().map_or(0.0, |moment| moment.backlog),
            pairs_reached: run.spreading.revocations.iter().map(|revocation| revocation.reached).sum(),
        }
    }

    /// The model knows of no floods and no failing machines, and stolen devices take no part in it. New and partial ones
    /// carry only revocations.
    pub fn forecast(scenario: &Scenario, costs: &[LinkCosts]) -> Result<Self> {
        let script = Script::outline(scenario, 1.0)?;
        let devices = script.nodes.len();
        let is_honest = script.honest_nodes();
        let is_whole = |device: &usize| script.kind(*device).is_whole();
        let shares = script
            .steps
            .iter()
            .flat_map(|step| if let Action::Churn(shares) = &step.action { &shares[..] } else { &[] });
        let news = shares.fold(FactSet::new(), |news, (_, facts)| news | facts);
        let mut facts = Holdings::new(devices, news.len() as usize, 1.0);
        let mut revocations = Holdings::new(devices, script.revocations.len(), 1.0);
        let (mut meetings, mut cut, mut moved) = (0_u32, 0_u32, 0.0);
        for step in &script.steps {
            match &step.action {
                Action::Churn(shares) => {
                    for (device, share) in shares {
                        share.iter().for_each(|fact| facts.give(*device, news.rank(fact) as usize - 1));
                    }
                }
                Action::Give { facts: given, to: Some(device) } => {
                    let numbers = given.iter().filter_map(|(_, fact)| script.revocations.get_index_of(fact));
                    numbers.for_each(|number| revocations.give(*device, number));
                }
                Action::Meet(meeting) if meeting.sides.iter().all(|&side| is_honest[side]) => {
                    let capacity = Capacity::of(costs, meeting.link, meeting.limit.as_secs_f64());
                    let capacity =
                        capacity.with_context(|| format!("the run measured no link of {}", meeting.link))?;
                    let lacking =
                        |facts: &Holdings| meeting.sides.map(|side| facts.backlog(side)).iter().sum::<f64>();
                    let before = lacking(&facts);
                    let are_whole = meeting.sides.iter().all(is_whole);
                    cut += u32::from(are_whole && !facts.meet(meeting.sides, capacity.facts));
                    moved += before - lacking(&facts);
                    meetings += 1;
                    revocations.meet(meeting.sides, if capacity.passes_revocations { f64::MAX } else { 0.0 });
                }
                _ => {}
            }
        }
        let known = |device| script.revocations.len() as u64 - revocations.backlog(device) as u64;
        Ok(Self {
            percent_of_meetings_cut: 100.0 * f64::from(cut) / f64::from(meetings.max(1)),
            facts_per_meeting: moved / f64::from(meetings.max(1)),
            backlog_at_the_end: (0..devices)
                .filter(is_whole)
                .map(|device| facts.backlog(device))
                .sum::<f64>()
                / (0..devices).filter(is_whole).count() as f64,
            pairs_reached: (0..devices).map(known).sum(),
        })
    }
}
