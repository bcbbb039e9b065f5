//! Asks every running node whether its own key may act for its team, and counts those that refuse to say.
//! Those of this release that are due to answer are also asked about a member of another team.
//! One in ten of all is asked about any other team, as a user might.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::{self, sleep};
use std::time::Instant;

use anyhow::Result;
use itertools::Itertools;
use meetsync_cli::ClientError;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::machine::Machine;
use super::node::{Glance, Node};
use crate::catalog::{KeyRef, ScopeRef};
use crate::history::{MachineEvent, Refusals, Sample};
use crate::script::Kind;
use crate::timetable::WallMs;
use crate::world::Random;

/// One thread would not get round thousands between two samples.
const NODES_PER_THREAD: usize = 100;

/// If the network has no other team but flooded ones, nobody is asked about one.
const MOST_DRAWS: usize = 500;

/// So few that it adds little to a machine's load.
const ASKED_ABOUT_ANY_TEAM: f64 = 0.1;

struct Asked<'a> {
    node: &'a Node<'a>,
    is_due: bool,
    /// A node that fails to answer counts as refusing.
    refusal: Option<ClientError>,
    /// Its refusal about another team, if it was asked.
    about_others: Option<Option<ClientError>>,
    /// Whether that counts for the check, and whether for what users feel.
    is_checked: bool,
    is_drawn: bool,
}

impl Machine<'_> {
    /// Each node has its own moment in the time `during`. Asked all at once, they would fill every core for a while,
    /// which devices that share no processor never do.
    pub fn ask_all(&self, during: Range<Instant>, sample: &mut Sample) -> Result<()> {
        let threads = self.nodes.len().div_ceil(NODES_PER_THREAD);
        let gap = during.end.saturating_duration_since(during.start) / self.nodes.len().max(1) as u32;
        let ask = |(place, node)| {
            sleep((during.start + gap * place).saturating_duration_since(Instant::now()));
            self.ask_about_teams(node, self.ms_at(during.start) as WallMs)
        };
        let answers = thread::scope(|scope| {
            let every_nth = |first| (0..).zip(self.nodes.values()).skip(first).step_by(threads);
            let threads =
                (0..threads).map(|first| scope.spawn(move || every_nth(first).map(ask).collect_vec()));
            threads.collect_vec().into_iter().flat_map(crate::join).collect::<Result<Vec<_>>>()
        })?;
        let at = self.ms_at(Instant::now()) as WallMs;
        let mut refusals = BTreeMap::<_, Refusals>::new();
        let mut about_any = BTreeMap::new();
        for Asked { node, is_due, refusal, about_others, is_checked, is_drawn } in
            answers.into_iter().flatten()
        {
            sample.asked_about_any_team += u32::from(is_drawn && about_others.is_some());
            if let (true, Some(Some(error))) = (is_drawn, &about_others) {
                *about_any.entry(reason(error)).or_default() += 1;
            }
            let about_others = about_others.filter(|_| is_checked);
            sample.answering += u32::from(refusal.is_none());
            sample.due_to_answer += u32::from(is_due);
            sample.due_and_answering += u32::from(is_due && refusal.is_none());
            sample.asked_about_others += u32::from(about_others.is_some());
            sample.answering_about_others += u32::from(matches!(about_others, Some(None)));
            if let Some(Some(error)) = about_others {
                let (node, reason) = (node.name().into(), error.to_string());
                self.events.add(&MachineEvent::RefusalAboutOthers { node, at, reason })?;
            }
            let was_refusing =
                std::mem::replace(&mut node.glance.lock().is_refusing, is_due && refusal.is_some());
            self.note_finished_upgrade(node)?;
            let Some(error) = refusal else { continue };
            let count = refusals.entry(reason(&error)).or_default();
            count.all += 1;
            count.when_due += u64::from(is_due);
            if is_due && !was_refusing {
                let (node, reason) = (node.name().into(), error.to_string());
                self.events.add(&MachineEvent::Refusal { node, at, reason })?;
            }
        }
        self.events.add(&MachineEvent::RefusalsAboutOthers(about_any))?;
        self.events.add(&MachineEvent::Refusals(refusals))
    }

    fn ask_about_teams<'n>(&self, node: &'n Node, at: WallMs) -> Result<Option<Asked<'n>>> {
        let (script, catalog) = (self.script, &self.script.catalog);
        let Some(team) = script.team_of(node.key).filter(|_| node.daemon.is_awake()) else { return Ok(None) };
        let Glance { has_met, is_upgraded, .. } = *node.glance.lock();
        let is_due = has_met && !script.is_flooded(team) && !script.is_stolen(node.key);
        let mut client = node.daemon.client();
        let mut ask = |key: KeyRef, team: ScopeRef| {
            anyhow::Ok(client.check(catalog.keys.public(key), Some(&catalog[team].parse()?)).err())
        };
        let refusal = ask(node.key, team)?;
        let is_of_this_release = is_upgraded || script.kind(node.number) != Kind::Earlier;
        let random = &mut Random::seed_from_u64((node.number as u64) << 32 | u64::from(at));
        let is_checked = is_due && is_of_this_release;
        let is_drawn = random.random_bool(ASKED_ABOUT_ANY_TEAM);
        let other = (is_checked || is_drawn).then(|| self.member_of_another_team(team, random)).flatten();
        let about_others = other.map(|(key, team)| ask(key, team)).transpose()?;
        let asked = Asked { node, is_due, refusal, about_others, is_checked, is_drawn };
        Ok(node.daemon.is_awake().then_some(asked))
    }

    /// Drawn evenly from all teams but its `own` and the flooders'.
    fn member_of_another_team(&self, own: ScopeRef, random: &mut Random) -> Option<(KeyRef, ScopeRef)> {
        let script = self.script;
        let team = (0..MOST_DRAWS)
            .filter_map(|_| script.world.teams.choose(random))
            .find(|team| team.scope != own && !script.is_flooded(team.scope))?;
        Some((team.devices.choose(random)?.key, team.scope))
    }
}

/// As the local API names it.
fn reason(error: &ClientError) -> String {
    let ClientError::Api(error) = error else { return "no_answer".into() };
    let error = json!(error);
    error["stale"]["reason"].as_str().or(error["code"].as_str()).unwrap_or_default().into()
}
