//! Handing facts to nodes, through their local API.

use anyhow::Result;
use itertools::Itertools;
use meetsync_cli::api::Fate;
use rayon::prelude::*;

use super::Stage;
use super::node::{Node, Watch};
use crate::history::Seen;
use crate::ledger::{FactRef, FactSet};
use crate::script::NodeRef;

/// About one request's worth, so that a kill costs no acknowledgement that the node had already given.
const BATCH_FACTS: usize = 2048;

impl Stage<'_> {
    /// One request for each name, so that a fact which comes before its `via` really has to wait.
    pub(super) fn give(&self, facts: &[(String, FactRef)], to: Option<NodeRef>) -> Result<Seen> {
        let mut acknowledged = Vec::new();
        if let Some(node) = to.map(|node| &self.nodes[node]) {
            let watch = &mut *node.watch();
            for (name, fact) in facts {
                let facts = self.script.ledger.with_notice(*fact).collect_vec();
                if node.hand(watch, &facts)?.is_some_and(|taken| taken.contains(*fact)) {
                    acknowledged.push(name.clone());
                }
                node.catch_up(watch);
            }
        }
        Ok(Seen::Given { acknowledged, to: to.map(|node| self.script.name(node).into()) })
    }

    pub(super) fn give_in_bulk(&self, shares: &[(NodeRef, FactSet)]) -> Result<Seen> {
        let give = |(node, share): &(NodeRef, FactSet)| self.nodes[*node].hand_in_bulk(share);
        let (handed, taken) =
            shares.par_iter().map(give).try_reduce(|| (0, 0), |a, b| Ok((a.0 + b.0, a.1 + b.1)))?;
        Ok(Seen::Bulk { handed, taken })
    }
}

impl Node<'_> {
    /// Hands over `share` with its ancestors. Returns how many facts that is, and how many were acknowledged.
    pub fn hand_in_bulk(&self, share: &FactSet) -> Result<(u64, u64)> {
        let watch = &mut *self.watch();
        let facts = self.script.ledger.with_ancestors(share, &watch.disk.held);
        let mut taken = 0;
        for batch in &facts.iter().chunks(BATCH_FACTS) {
            let Some(acknowledged) = self.hand(watch, &batch.collect_vec())? else { break };
            taken += acknowledged.len();
        }
        self.catch_up(watch);
        Ok((facts.len(), taken))
    }

    /// Those of `facts` that the node acknowledged, if it answered.
    pub fn hand(&self, watch: &mut Watch, facts: &[FactRef]) -> Result<Option<FactSet>> {
        let ledger = &self.script.ledger;
        let bytes = facts.iter().map(|&fact| self.script.bytes(fact)).collect::<Result<Vec<_>>>()?;
        watch.disk.handed.extend(facts.iter().filter(|&&fact| !watch.disk.held.contains(fact)));
        let Some(results) = self.request(watch, |client| client.add_facts(&bytes)) else { return Ok(None) };
        let (mut acknowledged, mut complaint) = (FactSet::new(), None);
        for (&fact, result) in facts.iter().zip(results) {
            let is_valid = !ledger.invalid().contains(fact);
            match &result.fate {
                Fate::Stored | Fate::AlreadyHeld if !is_valid => {
                    complaint = Some("stored an invalid fact".into())
                }
                // One that would have to wait may be over the cap on those.
                Fate::Refused { message, .. } if is_valid && watch.disk.held.contains(ledger[fact].via) => {
                    complaint = Some(format!("refused a valid fact: {message}"));
                }
                Fate::Stored | Fate::AlreadyHeld | Fate::Pending if is_valid => {
                    _ = watch.disk.owed.insert(fact)
                }
                _ => {}
            }
            if result.fate.is_acknowledged() {
                acknowledged.insert(fact);
            }
        }
        complaint.inspect(|complaint| self.blame(complaint));
        Ok(Some(acknowledged))
    }
}
