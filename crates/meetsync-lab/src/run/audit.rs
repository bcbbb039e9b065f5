//! Whether nodes hold the same: by their own audits, and by what the lab has seen.

use itertools::Itertools;
use rayon::prelude::*;

use super::machine::Machine;
use super::node::Node;
use crate::catalog::FactSet;
use crate::history::Seen;
use crate::script::NodeRef;

/// Each audit keeps several cores busy and may hold a whole store's verdicts in memory.
const AUDITS_AT_ONCE: usize = 3;

impl Machine<'_> {
    pub fn same(&self, nodes: &[NodeRef], violations: &mut Vec<String>) -> Seen {
        let digests: Vec<_> = (nodes.chunks(AUDITS_AT_ONCE))
            .flat_map(|some| some.par_iter().map(|&node| self.audit(&self.nodes[&node])).collect::<Vec<_>>())
            .collect();
        let names = nodes.iter().map(|&node| self.script.name(node).to_owned()).collect_vec();
        let are_audits_equal = digests.iter().all(Option::is_some) && digests.iter().all_equal();
        let differences = self.differences(nodes);
        let equal = are_audits_equal && differences.is_empty();
        if are_audits_equal {
            violations.extend(differences);
        } else {
            let audits = names.iter().zip(&digests).map(|(name, digests)| match digests {
                Some((accepted, verdicts)) => format!("{name} has {accepted:.8} and {verdicts:.8}"),
                None => format!("{name} gave no audit"),
            });
            violations
                .push(format!("the accepted facts and verdicts are not the same: {}", audits.format(", ")));
        }
        Seen::Same { nodes: names, equal }
    }

    /// By the lab's own rules, so that no audit can vouch for itself. It leaves out nodes whose feed cannot be read.
    fn differences(&self, nodes: &[NodeRef]) -> Vec<String> {
        let read = |node: &'_ Node| {
            let state = &mut *node.state();
            node.read_feed(state).then(|| (node.name().to_owned(), state.disk.held.clone()))
        };
        let stores = nodes.iter().filter_map(|&node| read(&self.nodes[&node])).collect_vec();
        let differ = |((a, ours), (b, theirs)): (&(String, FactSet), &(String, FactSet))| {
            let count = self.script.difference(ours, theirs).len();
            (count > 0).then(|| format!("the audits agree, but only one of {a} and {b} holds {count} facts"))
        };
        stores.iter().tuple_windows().filter_map(differ).collect()
    }

    /// The digests of a node's accepted facts and of its verdicts. One that is down has its disk audited.
    fn audit(&self, node: &Node) -> Option<(String, String)> {
        let was_awake = node.daemon.is_awake();
        if !was_awake && node.daemon.address().is_some() {
            return None;
        }
        let mut audit = node.daemon.audit();
        if audit.is_err() && was_awake && !node.daemon.is_awake() {
            audit = node.daemon.audit();
        }
        let audit =
            audit.inspect_err(|error| node.blame(format_args!("failed its audit: {error:#}"))).ok()?;
        let state = &mut *node.state();
        if node.read_feed(state) && audit.facts != state.disk.held.len() {
            node.blame(format_args!(
                "has {} facts by its audit, but should hold {}",
                audit.facts,
                state.disk.held.len()
            ));
        }
        audit
            .disagreements
            .iter()
            .for_each(|what| node.blame(format_args!("is wrong by its own audit: {what}")));
        Some((audit.accepted_digest, audit.verdicts_digest))
    }
}
