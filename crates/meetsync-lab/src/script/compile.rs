//! From a scenario's lines to steps.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use meetsync::fact::Date;
use rand::SeedableRng;

use super::{Action, Control, Kind, Meeting, NodeRef, Question, Removal, RosterQuestion, Step, TimedKill};
use crate::catalog::{Catalog, FactRef, KeyRef, ListRef, MAX_FACTS, ScopeRef};
use crate::link::Shape;
use crate::scenario::{Churn, Event, Flood, Line, Meet, OneOrMany, Scenario, ScenarioError};
use crate::world::{Filler, Random, START, World};

/// What is wrong with a line.
pub type Problem = String;

#[derive(Default)]
pub struct Compiled {
    pub nodes: Vec<KeyRef>,
    pub kinds: HashMap<KeyRef, Kind>,
    pub steps: Vec<Step>,
    pub floods: Vec<Range<FactRef>>,
    pub revocations: IndexMap<FactRef, usize>,
    /// The sets of scopes that partial nodes keep.
    pub keeps: IndexSet<Vec<ScopeRef>>,
    pub removals: IndexMap<FactRef, Removal>,
}

pub struct Compiler<'a> {
    pub world: &'a World,
    pub catalog: &'a mut Catalog,
    pub filler: Filler,
    pub random: Random,
    /// The date of the newest honest fact.
    pub now: Date,
    pub line: usize,
    pub fact_names: HashMap<String, FactRef>,
    pub out: Compiled,
    node_names: HashMap<String, NodeRef>,
    backed_up: HashSet<NodeRef>,
    link: Shape,
    speed: f64,
}

/// Adds the scenario's facts to `catalog`, unsigned.
pub fn compile(
    scenario: &Scenario,
    speed: f64,
    world: &World,
    catalog: &mut Catalog,
    mut filler: Filler,
) -> Result<Compiled, ScenarioError> {
    let names = scenario.header.nodes.names();
    if let Some(name) = names.iter().duplicates().next() {
        return Err(ScenarioError { line: 1, problem: format!("`nodes` lists {name} twice") });
    }
    let scripted_team =
        |line: &Line| if let Event::Roster(roster) = &line.event { Some(roster.team) } else { None };
    filler.leave_alone(&scenario.lines.iter().filter_map(scripted_team).collect());
    let mut compiler = Compiler {
        out: Compiled {
            nodes: names.iter().map(|name| catalog.keys.named(name)).collect(),
            ..Compiled::default()
        },
        node_names: names.into_iter().zip(0..).collect(),
        world,
        catalog,
        filler,
        random: Random::seed_from_u64(scenario.header.seed),
        now: START,
        line: 1,
        fact_names: HashMap::new(),
        backed_up: HashSet::new(),
        link: scenario.header.link.unwrap_or_default(),
        speed,
    };
    compiler.kinds(&scenario.header).map_err(|problem| ScenarioError { line: 1, problem })?;
    compiler.steps(&scenario.lines).map_err(|problem| ScenarioError { line: compiler.line, problem })?;
    Ok(compiler.out)
}

impl Compiler<'_> {
    fn steps(&mut self, lines: &[Line]) -> Result<(), Problem> {
        let mut kills = Vec::new();
        let mut kills_at = None;
        for (position, line) in lines.iter().enumerate() {
            self.line = line.number;
            let at = line.at.map(|at| seconds(at / self.speed)).transpose()?;
            if let Event::Kill { node, after_ms: Some(after_ms) } = &line.event
                && position + 1 < lines.len()
            {
                kills.push(TimedKill {
                    line: line.number,
                    node: self.node(node)?,
                    after: seconds(after_ms / 1e3)?,
                });
                kills_at = kills_at.max(at);
                continue;
            }
            let step = Step {
                line: line.number,
                verb: (&line.event).into(),
                at: at.max(kills_at.take()),
                action: self.action(&line.event)?,
                kills: std::mem::take(&mut kills),
            };
            self.out.steps.push(step);
        }
        Ok(())
    }

    fn action(&mut self, event: &Event) -> Result<Action, Problem> {
        if let Event::Churn(Churn { count, .. }) | Event::Flood(Flood { count, .. }) = event
            && self.catalog.end().saturating_add(*count) > MAX_FACTS
        {
            return Err(format!("a run can have at most {MAX_FACTS} facts"));
        }
        Ok(match event {
            Event::Enroll(enroll) => self.enroll(enroll)?,
            Event::Revoke(revoke) => self.revoke(revoke)?,
            Event::Roster(roster) => self.roster(roster)?,
            Event::Give { facts, to } => Action::Give {
                facts: facts
                    .iter()
                    .map(|name| Ok((name.clone(), self.fact(name)?)))
                    .collect::<Result<_, Problem>>()?,
                to: Some(self.node(to)?),
            },
            Event::Churn(churn) => self.churn(churn)?,
            Event::Flood(flood) => {
                let facts = self.flood(flood);
                self.out.floods.extend(Some(facts.clone()).filter(|facts| !facts.is_empty()));
                Action::Flood { facts, to: self.nodes(flood.to.as_slice())? }
            }
            Event::Meet(meet) => Action::Meet(self.meeting(meet)?),
            Event::Ask(ask) => Action::Ask(Question {
                node: self.node(&ask.node)?,
                key: self.catalog.keys.named(&ask.key),
                team: ask.team.map(|team| self.team(team)),
                expect: OneOrMany::all(&ask.expect).to_vec(),
            }),
            Event::AskRoster(ask) => Action::AskRoster(RosterQuestion {
                node: self.node(&ask.node)?,
                team: self.team(ask.team),
                base: self.world.base_version(ask.team),
                expect: OneOrMany::all(&ask.expect).to_vec(),
                conflicts: ask.conflicts.as_ref().map(|versions| versions.iter().copied().sorted().collect()),
            }),
            Event::Same { nodes } => Action::Same(self.nodes(nodes)?),
            Event::Kill { node, .. } => self.control(node, Control::Kill)?,
            Event::Start { node } => self.control(node, Control::Start)?,
            Event::Upgrade { node } => self.control(node, Control::Upgrade)?,
            Event::Pause { node } => self.control(node, Control::Pause)?,
            Event::Resume { node } => self.control(node, Control::Resume)?,
            Event::Backup { node } => self.control(node, Control::Backup)?,
            Event::Restore { node } => self.control(node, Control::Restore)?,
            Event::Wipe { node } => self.control(node, Control::Wipe { signed: self.catalog.end() - 1 })?,
            Event::Wait { seconds: wait } => Action::Wait(seconds(wait / self.speed)?),
        })
    }

    fn meeting(&self, meet: &Meet) -> Result<Meeting, Problem> {
        let link = meet.link.unwrap_or_default().or(self.link);
        if link.kbit.is_some_and(|kbit| kbit < 0.001) {
            return Err("a link's `kbit` must be above 0".into());
        }
        seconds(link.rtt_ms.unwrap_or(0.0) / 1e3)?;
        if meet.a == meet.b {
            return Err(format!("{} cannot meet itself", meet.a));
        }
        let sides = [self.node(&meet.a)?, self.node(&meet.b)?];
        Ok(Meeting {
            sides,
            limit: seconds(meet.seconds)?,
            link,
            expect: OneOrMany::all(&meet.expect).to_vec(),
        })
    }

    fn control(&mut self, name: &str, control: Control) -> Result<Action, Problem> {
        let node = self.node(name)?;
        if control == Control::Backup {
            self.backed_up.insert(node);
        } else if control == Control::Restore && !self.backed_up.contains(&node) {
            return Err(format!("{name} has no earlier `backup` to restore"));
        }
        Ok(Action::Control(node, control))
    }

    pub(super) fn node(&self, name: &str) -> Result<NodeRef, Problem> {
        self.node_names.get(name).copied().ok_or_else(|| format!("{name} is not among the header's `nodes`"))
    }

    pub(super) fn nodes(&self, names: &[String]) -> Result<Vec<NodeRef>, Problem> {
        names.iter().unique().map(|name| self.node(name)).collect()
    }

    pub(super) fn team(&mut self, number: u32) -> ScopeRef {
        self.catalog.scope(&self.world.spec.team_path(number))
    }

    pub(super) fn list(&mut self, names: &[String]) -> ListRef {
        let keys: Vec<KeyRef> = names.iter().map(|name| self.catalog.keys.named(name)).collect();
        self.catalog.list(keys)
    }
}

fn seconds(value: f64) -> Result<Duration, Problem> {
    const YEAR_S: f64 = 365.0 * 86_400.0;
    if (0.0..=YEAR_S).contains(&value) {
        Ok(Duration::from_secs_f64(value))
    } else {
        Err(format!("a time must be from 0 to a year, not {value} seconds"))
    }
}
