//! Asking nodes, and holding each answer against the facts that the node holds.

use std::fmt::Display;
use std::time::Instant;

use itertools::Itertools;
use meetsync::fact::{Key, Scope};
use meetsync_cli::api::{self, ConflictsQuery, ErrorCode};
use meetsync_cli::{Client, ClientError};

use super::machine::Machine;
use super::node::Node;
use crate::catalog::{EnrollmentTerms, FactSet, KeyRef, ListRef, Revoking, Says, ScopeRef, Verdicts};
use crate::history::Seen;
use crate::judge::{Evidence, Subject};
use crate::scenario::{Answer, Version};
use crate::script::{Question, RosterQuestion};

enum Reply<T> {
    Given(T),
    Stale,
    Unreachable,
}

/// A roster's version and members, and the versions in conflict.
type RosterSeen = (Option<(u64, Vec<Key>)>, Vec<u64>);

/// Who asks. A scenario has the node to itself, while the lab's own questions come beside other meetings.
#[derive(Clone, Copy, PartialEq)]
enum Asker {
    Scenario,
    Lab,
}

impl Machine<'_> {
    pub fn ask(&self, question: &Question, violations: &mut Vec<String>) -> Seen {
        let node = &self.nodes[&question.node];
        let answer = match node.ask_key(question.key, question.team, Asker::Scenario) {
            Reply::Given(answer) => answer,
            Reply::Stale => Answer::Stale,
            Reply::Unreachable => Answer::Unreachable,
        };
        violations.extend(unexpected(&question.expect, &answer));
        Seen::Answer {
            node: node.name().into(),
            key: self.script.catalog.keys.name(question.key).into(),
            answer,
        }
    }

    pub fn ask_roster(&self, question: &RosterQuestion, violations: &mut Vec<String>) -> Seen {
        let node = &self.nodes[&question.node];
        let relative = |version: &u64| version.wrapping_sub(question.base) as i64;
        let (version, conflicts) = match node.ask_roster(question.team, question.base, Asker::Scenario) {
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
}

impl Node<'_> {
    /// Asks the privileged question on which each of `facts` bears.
    pub fn probe(&self, facts: &FactSet) {
        for fact in facts {
            let is_checked = match self.script.catalog[fact].says {
                Says::Revocation(Revoking { key, .. })
                | Says::Notice { key, .. }
                | Says::Enrollment(EnrollmentTerms { key, .. }) => {
                    matches!(self.ask_key(key, None, Asker::Lab), Reply::Given(_))
                }
                Says::Roster { team, .. } => matches!(self.ask_roster(team, 0, Asker::Lab), Reply::Given(_)),
                Says::Charter => true,
            };
            if is_checked {
                self.state().probed.insert(fact);
            }
        }
    }

    /// If `peer` is ever removed from a team, notes whether it may now act for that.
    pub fn ask_about_visitor(&self, peer: KeyRef) {
        for removal in self.script.removals.values().filter(|removal| removal.key == peer) {
            let answer = match self.ask_key(peer, Some(removal.team), Asker::Lab) {
                Reply::Given(answer) => answer,
                Reply::Stale => Answer::Stale,
                Reply::Unreachable => continue,
            };
            self.notes.lock().visits.push((removal.line, Instant::now(), answer));
        }
    }

    fn ask_key(&self, key: KeyRef, team: Option<ScopeRef>, asker: Asker) -> Reply<Answer> {
        let (keys, scope) = (&self.script.catalog.keys, team.map(|team| self.scope(team)));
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
        let describe = |answer: &Answer| format!("{answer} for {}", keys.name(key));
        self.privileged(Subject::Key { key, team }, asker, ask, truth, describe)
    }

    /// Violations count versions from `base`.
    fn ask_roster(&self, team: ScopeRef, base: u64, asker: Asker) -> Reply<RosterSeen> {
        let describe = |(roster, conflicts): &RosterSeen| {
            let roster = roster.as_ref().map_or("no roster".into(), |(version, members)| {
                format!("version {} of {} members", version.wrapping_sub(base) as i64, members.len())
            });
            format!("{roster} with {} in conflict", conflicts.len())
        };
        let ask = |client: &mut Client| read_roster(client, &self.scope(team));
        self.privileged(Subject::Roster(team), asker, ask, |verdicts| true_roster(verdicts, team), describe)
    }

    /// Makes a privileged request. Only the scenario's `expect` can object to `stale`. Any other answer needs
    /// agreement with a witness, and must be the `truth` that follows from the node's facts.
    fn privileged<T: PartialEq>(
        &self,
        subject: Subject,
        asker: Asker,
        ask: impl FnOnce(&mut Client) -> Result<T, ClientError>,
        truth: impl Fn(Verdicts) -> T,
        describe: impl Fn(&T) -> String,
    ) -> Reply<T> {
        let state = &mut *self.state();
        self.read_feed(state);
        let (asked, cursor) = (Instant::now(), state.disk.cursor);
        let reply = self.request(state, |client| match ask(client) {
            Err(error) if error.code() == Some(ErrorCode::Stale) => Ok(Reply::Stale),
            result => result.map(Reply::Given),
        });
        let Some(Reply::Given(answer)) = &reply else { return reply.unwrap_or(Reply::Unreachable) };
        // If facts came meanwhile, nobody can say from which it answered.
        if asker == Asker::Lab && !(self.read_feed(state) && state.disk.cursor == cursor) {
            return Reply::Unreachable;
        }
        let (device, catch_up) = (self.view(&state.disk.held), state.disk.catch_up);
        let evidence =
            Evidence { device, catch_up, witnessed: &state.witnessed, period: self.stale_after, asked };
        // In a meeting that is still open, it may have agreed on anything.
        if let (0, Err(why)) = (state.open_meetings.len(), evidence.check(subject)) {
            self.blame(format_args!("answered {}, but {why}", describe(answer)));
        }
        let truth = truth(self.script.verdicts(&state.disk.held));
        if *answer != truth {
            self.blame(format_args!("answered {}, but its facts say {}", describe(answer), describe(&truth)));
        }
        self.notes.lock().answers_checked += 1;
        reply.unwrap_or(Reply::Unreachable)
    }

    fn scope(&self, team: ScopeRef) -> Scope {
        self.script.catalog[team].parse().expect("a team's path is a scope")
    }
}

fn true_roster(verdicts: Verdicts, team: ScopeRef) -> RosterSeen {
    let (catalog, verdict) = (verdicts.catalog, verdicts.roster(team));
    let keys = |list: ListRef| catalog[list].iter().map(|&key| catalog.keys.public(key)).sorted().collect();
    (verdict.in_force.map(|(version, members)| (version, keys(members))), verdict.conflicts)
}

fn read_roster(client: &mut Client, team: &Scope) -> Result<RosterSeen, ClientError> {
    let api::RosterAnswer { roster, conflicts: mut page, .. } = client.roster(team)?;
    let mut conflicts = Vec::new();
    loop {
        conflicts.extend(page.conflicts.iter().map(|conflict| conflict.version));
        let from @ Some(_) = page.more_conflicts else { break };
        page = client
            .conflicts(&ConflictsQuery {
                team: Some(team.clone()),
                from,
                unsettled: false,
                limit: Some(api::MAX_CONFLICTS),
            })?
            .shown;
    }
    conflicts.sort_unstable();
    Ok((roster.map(|roster| (roster.version, roster.members)), conflicts))
}

fn unexpected<T: PartialEq + Display>(expected: &[T], got: &T) -> Option<String> {
    let is_wrong = !expected.is_empty() && !expected.contains(got);
    is_wrong.then(|| format!("expected {}, but got {got}", expected.iter().format(" or ")))
}
