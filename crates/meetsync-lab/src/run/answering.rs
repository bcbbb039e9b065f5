//! Asks every running node whether its own key may act for its team, and counts those that refuse to say.
//! Those of this release that are due to answer are also asked about a member of another team.

use std::collections::BTreeMap;
use std::thread;

use anyhow::Result;
use itertools::Itertools;
use meetsync_cli::ClientError;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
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

/// A device that keeps one region of 25 all but surely draws a team of it. One that keeps only its own is not asked.
const MOST_DRAWS: usize = 500;

struct Asked<'a> {
    node: &'a Node<'a>,
    is_due: bool,
    /// A node that fails to answer counts as refusing.
    refusal: Option<ClientError>,
    /// Whether it answered about another team, if it was asked.
    answers_about_others: Option<bool>,
}

impl Machine<'_> {
    pub fn ask_all(&self, sample: &mut Sample) -> Result<()> {
        let (nodes, at) = (self.nodes.values().collect_vec(), sample.at);
        let answers = thread::scope(|scope| {
            let threads = nodes.chunks(NODES_PER_THREAD).map(|some| {
                scope.spawn(|| some.iter().map(|node| self.ask_about_teams(node, at)).collect_vec())
            });
            threads.collect_vec().into_iter().flat_map(crate::join).collect::<Result<Vec<_>>>()
        })?;
        let mut refusals = BTreeMap::<_, Refusals>::new();
        for Asked { node, is_due, refusal, answers_about_others } in answers.into_iter().flatten() {
            sample.answering += u32::from(refusal.is_none());
            sample.due_to_answer += u32::from(is_due);
            sample.due_and_answering += u32::from(is_due && refusal.is_none());
            sample.asked_about_others += u32::from(answers_about_others.is_some());
            sample.answering_about_others += u32::from(answers_about_others == Some(true));
            let was_refusing =
                std::mem::replace(&mut node.glance.lock().is_refusing, is_due && refusal.is_some());
            self.note_finished_upgrade(node)?;
            let Some(error) = refusal else { continue };
            let count = refusals.entry(reason(&error)).or_default();
            count.all += 1;
            count.when_due += u64::from(is_due);
            if is_due && !was_refusing {
                let (node, reason) = (node.name().into(), error.to_string());
                self.events.add(&MachineEvent::Refusal { node, at: sample.at, reason })?;
            }
        }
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
        let other =
            (is_due && is_of_this_release).then(|| self.member_of_another_team(node, team, at)).flatten();
        let answers_about_others =
            other.map(|(key, team)| ask(key, team)).transpose()?.map(|refusal| refusal.is_none());
        Ok(node.daemon.is_awake().then_some(Asked { node, is_due, refusal, answers_about_others }))
    }

    /// Drawn evenly from the teams that `node` keeps, but for its `own` and the flooders'.
    fn member_of_another_team(&self, node: &Node, own: ScopeRef, at: WallMs) -> Option<(KeyRef, ScopeRef)> {
        let script = self.script;
        let random = &mut Random::seed_from_u64((node.number as u64) << 32 | u64::from(at));
        let is_other =
            |team: ScopeRef| team != own && script.keeps_team(node.key, team) && !script.is_flooded(team);
        let team = (0..MOST_DRAWS)
            .filter_map(|_| script.world.teams.choose(random))
            .find(|team| is_other(team.scope))?;
        Some((team.devices.choose(random)?.key, team.scope))
    }
}

/// As the local API names it.
fn reason(error: &ClientError) -> String {
    let ClientError::Api(error) = error else { return "no_answer".into() };
    let error = json!(error);
    error["stale"]["reason"].as_str().or(error["code"].as_str()).unwrap_or_default().into()
}
