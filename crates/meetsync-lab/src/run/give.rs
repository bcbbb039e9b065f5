//! Handing facts to nodes, through their local API.

use anyhow::Result;
use itertools::Itertools;
use meetsync_cli::api::Fate;

use super::machine::Machine;
use super::node::{Node, State};
use crate::catalog::{FactRef, FactSet, Says, set_of};
use crate::history::Seen;
use crate::script::{Action, NodeRef};

/// About one request's worth, so that a kill costs no acknowledgement that the node had already given.
const BATCH_FACTS: usize = 2048;

impl Machine<'_> {
    /// One request for each name, so that a fact which comes before its `via` really has to wait.
    pub fn give(&self, facts: &[(String, FactRef)], to: Option<NodeRef>) -> Result<Seen> {
        let mut acknowledged = Vec::new();
        if let Some(node) = to.map(|node| &self.nodes[&node]) {
            let state = &mut *node.state();
            for (name, fact) in facts {
                let facts = self.script.catalog.with_notice(*fact).collect_vec();
                if node.hand(state, &facts)?.is_some_and(|taken| taken.contains(*fact)) {
                    acknowledged.push(name.clone());
                }
                if !node.read_feed(state) && self.is_by_clock {
                    state.deferred.extend(facts);
                }
            }
        }
        Ok(Seen::Given { acknowledged, to: to.map(|node| self.script.name(node).into()) })
    }

    /// What a `churn` or a `flood` hands to this machine's nodes.
    pub fn shares(&self, action: &Action) -> Vec<(NodeRef, FactSet)> {
        let is_here = |node: &NodeRef| self.nodes.contains_key(node);
        match action {
            Action::Churn(shares) => shares.iter().filter(|(node, _)| is_here(node)).cloned().collect(),
            Action::Flood { facts, to } => {
                to.iter().copied().filter(is_here).map(|node| (node, set_of(facts.clone()))).collect()
            }
            _ => Vec::new(),
        }
    }

    pub fn give_in_bulk(&self, shares: Vec<(NodeRef, FactSet)>) -> Result<Seen> {
        let counts = crate::in_parallel(shares, |(node, share)| {
            let node = &self.nodes[&node];
            self.hand_in_bulk(node, &mut node.state(), &share)
        })?;
        let (handed, taken) =
            counts.into_iter().fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1));
        Ok(Seen::Bulk { handed, taken })
    }

    /// Hands over `share` with its ancestors. Returns how many facts that is, and how many were acknowledged.
    pub fn hand_in_bulk(&self, node: &Node, state: &mut State, share: &FactSet) -> Result<(u64, u64)> {
        let facts = self
            .script
            .catalog
            .with_ancestors(&self.script.taken_by(self.script.kind(node.number), share), &state.disk.held);
        let mut taken = 0;
        for batch in &facts.iter().chunks(BATCH_FACTS) {
            let Some(acknowledged) = node.hand(state, &batch.collect_vec())? else { break };
            taken += acknowledged.len();
        }
        if !node.read_feed(state) && self.is_by_clock {
            state.deferred |= share;
        }
        Ok((facts.len(), taken))
    }
}

impl Node<'_> {
    /// Those of `facts` that the node acknowledged, if it answered.
    fn hand(&self, state: &mut State, facts: &[FactRef]) -> Result<Option<FactSet>> {
        let catalog = &self.script.catalog;
        let bytes = facts.iter().map(|&fact| self.script.bytes(fact)).collect::<Result<Vec<_>>>()?;
        state.deliveries += 1;
        state.disk.handed.extend(facts.iter().filter(|&&fact| !state.disk.held.contains(fact)));
        let Some(results) = self.request(state, |client| client.add_facts(&bytes)) else { return Ok(None) };
        let (mut acknowledged, mut complaint) = (FactSet::new(), None);
        let stored = facts.iter().zip(&results).filter(|(_, result)| matches!(result.fate, Fate::Stored));
        self.note_held(&(stored.map(|(&fact, _)| fact).collect::<FactSet>() - catalog.invalid()));
        for (&fact, result) in facts.iter().zip(results) {
            let is_valid = !catalog.invalid().contains(fact);
            // It takes the head of a scope that it does not keep, but does not acknowledge it.
            let is_unkept = matches!(catalog[fact].says, Says::Roster { team, .. } if !self.script.keeps_team(self.key, team));
            if is_unkept && matches!(result.fate, Fate::Refused { .. }) {
                continue;
            }
            complaint =
                wrong_fate(&result.fate, is_valid, state.disk.held.contains(catalog[fact].via)).or(complaint);
            if is_valid && matches!(result.fate, Fate::Stored | Fate::AlreadyHeld | Fate::Pending) {
                state.disk.owed.insert(fact);
            }
            if result.fate.is_acknowledged() {
                acknowledged.insert(fact);
            }
        }
        complaint.inspect(|complaint| self.blame(complaint));
        Ok(Some(acknowledged))
    }
}

pub fn wrong_fate(fate: &Fate, is_valid: bool, holds_via: bool) -> Option<String> {
    match fate {
        Fate::Stored | Fate::AlreadyHeld if !is_valid => Some("stored an invalid fact".into()),
        // One that would have to wait may be over the cap on those.
        Fate::Refused { message, .. } if is_valid && holds_via => {
            Some(format!("refused a valid fact: {message}"))
        }
        _ => None,
    }
}
