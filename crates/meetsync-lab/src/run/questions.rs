//! Asking nodes, and holding each answer against the facts that the node holds.

use std::fmt::Display;
use std::time::Instant;

use itertools::Itertools;
use meetsync::fact::{Key, Scope};
use meetsync_cli::api::{self, ConflictsQuery, ErrorCode};
use meetsync_cli::{Client, ClientError};
use rayon::prelude::*;

use super::Stage;
use super::agreement::{Backing, Subject};
use super::node::Node;
use crate::history::Seen;
use crate::ledger::{FactSet, ListRef, ScopeRef, Verdicts};
use crate::scenario::{Answer, Version};
use crate::script::{NodeRef, Question, RosterQuestion};

/// Each audit keeps several cores busy and may hold a whole store's verdicts in memory.
const AUDITS_AT_ONCE: usize = 3;

enum Reply<T> {
    Given(T),
    Stale,
    Unreachable,
}

/// A roster's version and members, and the versions in conflict.
pub type RosterSeen = (Option<(u64, Vec<Key>)>, Vec<u64>);

impl Stage<'_> {
    pub(super) fn ask(&self, question: &Question, violations: &mut Vec<String>) -> Seen {
        let Question { key, team, .. } = *question;
        let (node, keys) = (&self.nodes[question.node], &self.script.ledger.keys);
        let scope = team.map(|team| self.scope(team));
        let ask = |client: &mut Client| {
            Ok(match client.check(keys.public(key), scope.as_ref())? {
                api::Answer::Trusted => Answer::Trusted,
                api::Answer::Untrusted => Answer::Untrusted,
                api::Answer::Allowed => Answer::Allowed,
                api::Answer::Denied => Answer::Denied,
            })
        };
        let truth = |verdicts: Verdicts| match team {
            None if verdicts.is_trusted(key) => Answer::Trusted,
            None => Answer::Untrusted,
            Some(team) if verdicts.is_allowed(key, team) => Answer::Allowed,
            Some(_) => Answer::Denied,
        };
        let answer = match self.privileged(node, Subject::Key { key, team }, ask, truth, Answer::to_string) {
            Reply::Given(answer) => answer,
            Reply::Stale => Answer::Stale,
            Reply::Unreachable => Answer::Unreachable,
        };
        violations.extend(unexpected(&question.expect, &answer));
        Seen::Answer { node: node.name().into(), key: keys.name(key).into(), answer }
    }

    pub(super) fn ask_roster(&self, question: &RosterQuestion, violations: &mut Vec<String>) -> Seen {
        let node = &self.nodes[question.node];
        let truth = |verdicts: Verdicts| true_roster(verdicts, question.team);
        let relative = |version: &u64| version.wrapping_sub(question.base) as i64;
        let describe = |(roster, conflicts): &RosterSeen| {
            let roster = roster.as_ref().map_or("no roster".into(), |(version, members)| {
                format!("version {} of {} members", relative(version), members.len())
            });
            format!("{roster} with {} in conflict", conflicts.len())
        };
        let ask = |client: &mut Client| read_roster(client, &self.scope(question.team));
        let (version, conflicts) =
            match self.privileged(node, Subject::Roster(question.team), ask, truth, describe) {
                Reply::Given((roster, conflicts)) => (
                    roster.map_or(Version::None, |(version, _)| Version::InForce(relative(&version))),
                    conflicts.iter().map(relative).collect(),
                ),
                Reply::Stale => (Version::Stale, Vec::new()),
                Reply::Unreachable => (Version::Unreachable, Vec::new()),
            };
        violations.extend(unexpected(&question.expect, &version));
        if let Some(expected) = question.conflicts.as_ref().filter(|&expected| *expected != conflicts) {
            violations.push(format!("expected conflicts at {expected:?}, but got {conflicts:?}"));
        }
        Seen::Roster { node: node.name().into(), version, conflicts }
    }

    /// Makes a privileged request. Only the scenario's `expect` can object to `stale`. Any other answer needs
    /// agreement with a witness, and must be the `truth` that follows from the node's facts.
    fn privileged<T: PartialEq>(
        &self,
        node: &Node,
        subject: Subject,
        ask: impl FnOnce(&mut Client) -> Result<T, ClientError>,
        truth: impl Fn(Verdicts) -> T,
        describe: impl Fn(&T) -> String,
    ) -> Reply<T> {
        let watch = &mut *node.watch();
        node.catch_up(watch);
        let asked = Instant::now();
        let reply = node.request(watch, |client| match ask(client) {
            Err(error) if error.code() == Some(ErrorCode::Stale) => Ok(Reply::Stale),
            result => result.map(Reply::Given),
        });
        if let Some(Reply::Given(answer)) = &reply {
            let (device, footing) = (node.holder(&watch.disk.held), watch.disk.footing);
            let backing =
                Backing { device, footing, testimonies: &watch.testimonies, period: self.stale_after, asked };
            if let Err(why) = backing.check(subject) {
                node.blame(format_args!("answered {}, but {why}", describe(answer)));
            }
            let truth = truth(node.verdicts(&watch.disk.held));
            if *answer != truth {
                node.blame(format_args!(
                    "answered {}, but its facts say {}",
                    describe(answer),
                    describe(&truth)
                ));
            }
        }
        reply.unwrap_or(Reply::Unreachable)
    }

    pub(super) fn same(&self, nodes: &[NodeRef], violations: &mut Vec<String>) -> Seen {
        let digests: Vec<_> = (nodes.chunks(AUDITS_AT_ONCE))
            .flat_map(|some| some.par_iter().map(|&node| self.audit(&self.nodes[node])).collect::<Vec<_>>())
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
            let watch = &mut *node.watch();
            node.catch_up(watch).then(|| (node.name().to_owned(), watch.disk.held.clone()))
        };
        let stores = nodes.iter().filter_map(|&node| read(&self.nodes[node])).collect_vec();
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
        let watch = &mut *node.watch();
        if node.catch_up(watch) && audit.facts != watch.disk.held.len() {
            node.blame(format_args!(
                "has {} facts by its audit, but should hold {}",
                audit.facts,
                watch.disk.held.len()
            ));
        }
        audit
            .disagreements
            .iter()
            .for_each(|what| node.blame(format_args!("is wrong by its own audit: {what}")));
        Some((audit.accepted_digest, audit.verdicts_digest))
    }

    fn scope(&self, team: ScopeRef) -> Scope {
        self.script.ledger[team].parse().expect("a team's path is a scope")
    }
}

pub fn true_roster(verdicts: Verdicts, team: ScopeRef) -> RosterSeen {
    let (ledger, verdict) = (verdicts.ledger, verdicts.roster(team));
    let keys = |list: ListRef| ledger[list].iter().map(|&key| ledger.keys.public(key)).sorted().collect();
    (verdict.in_force.map(|(version, members)| (version, keys(members))), verdict.conflicts)
}

pub fn read_roster(client: &mut Client, team: &Scope) -> Result<RosterSeen, ClientError> {
    let api::RosterAnswer { roster, conflicts: mut page, .. } = client.roster(team)?;
    let mut conflicts = Vec::new();
    loop {
        conflicts.extend(page.conflicts.iter().map(|conflict| conflict.version));
        let from @ Some(_) = page.more_conflicts else { break };
        page = client.conflicts(&ConflictsQuery {
            team: Some(team.clone()),
            from,
            unsettled: false,
            limit: Some(api::MAX_CONFLICTS),
        })?;
    }
    conflicts.sort_unstable();
    Ok((roster.map(|roster| (roster.version, roster.members)), conflicts))
}

fn unexpected<T: PartialEq + Display>(expected: &[T], got: &T) -> Option<String> {
    let is_wrong = !expected.is_empty() && !expected.contains(got);
    is_wrong.then(|| format!("expected {}, but got {got}", expected.iter().format(" or ")))
}
