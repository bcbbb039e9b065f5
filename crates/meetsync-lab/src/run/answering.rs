//! Asks every running node whether its own key may act for its team, and counts those that refuse to say.

use std::collections::BTreeMap;
use std::thread;

use anyhow::Result;
use itertools::Itertools;
use meetsync_cli::ClientError;
use serde_json::json;

use super::machine::Machine;
use super::node::Node;
use crate::history::{MachineEvent, Refusals, Sample};

/// One thread would not get round thousands between two samples.
const NODES_PER_THREAD: usize = 100;

struct Asked<'a> {
    node: &'a Node<'a>,
    is_due: bool,
    /// A node that fails to answer counts as refusing.
    refusal: Option<ClientError>,
}

impl Machine<'_> {
    pub fn ask_all(&self, sample: &mut Sample) -> Result<()> {
        let nodes = self.nodes.values().collect_vec();
        let answers = thread::scope(|scope| {
            let threads = nodes.chunks(NODES_PER_THREAD).map(|some| {
                scope.spawn(|| some.iter().map(|node| self.ask_about_own_team(node)).collect_vec())
            });
            threads.collect_vec().into_iter().flat_map(crate::join).collect::<Result<Vec<_>>>()
        })?;
        let mut refusals = BTreeMap::<_, Refusals>::new();
        for Asked { node, is_due, refusal } in answers.into_iter().flatten() {
            sample.answering += u32::from(refusal.is_none());
            sample.due_to_answer += u32::from(is_due);
            sample.due_and_answering += u32::from(is_due && refusal.is_none());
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

    fn ask_about_own_team<'n>(&self, node: &'n Node) -> Result<Option<Asked<'n>>> {
        let (script, catalog) = (self.script, &self.script.catalog);
        let Some(team) = script.team_of(node.key).filter(|_| node.daemon.is_awake()) else { return Ok(None) };
        let mut flooded = script.flooders.iter().filter_map(|flooder| script.team_of(flooder.key));
        let is_flooded = flooded.any(|scope| catalog.holds(scope, team));
        let is_due = node.glance.lock().has_met && !is_flooded && !script.is_stolen(node.key);
        let answer = node.daemon.client().check(catalog.keys.public(node.key), Some(&catalog[team].parse()?));
        Ok(node.daemon.is_awake().then(|| Asked { node, is_due, refusal: answer.err() }))
    }
}

/// As the local API names it.
fn reason(error: &ClientError) -> String {
    let ClientError::Api(error) = error else { return "no_answer".into() };
    let error = json!(error);
    error["stale"]["reason"].as_str().or(error["code"].as_str()).unwrap_or_default().into()
}
