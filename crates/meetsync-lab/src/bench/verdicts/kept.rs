//! Every verdict kept current in memory: a fact updates what follows from it, and a question is a lookup.
//!
//! No verdict may be written down, so it is built from the log at every start. It is kept small: whole keys
//! and ids are stored once, the rest refers to them by number, and cut-off rosters are dropped.

use std::collections::{BTreeMap, HashMap};

use indexmap::{IndexMap, IndexSet};
use meetsync::fact::{Body, Fact, FactId, Key, Role, Scope};

type KeyNumber = u32;
type NodeNumber = u32;
type ListNumber = u32;
type TeamNumber = u32;

const NONE: u32 = u32::MAX;

/// An enrollment, or the charter as one root's.
struct Node {
    key: KeyNumber,
    sponsor: KeyNumber,
    role: Role,
    /// Whether no key above it is revoked.
    is_live: bool,
    first_child: NodeNumber,
    next_sibling: NodeNumber,
    next_of_key: NodeNumber,
}

struct KeyState {
    is_revoked: bool,
    first_node: NodeNumber,
}

#[derive(Default)]
pub struct Kept {
    keys: IndexMap<Key, KeyState>,
    nodes: IndexMap<FactId, Node>,
    lists: IndexSet<Vec<Key>>,
    /// How many live rosters give each version each list.
    teams: IndexMap<Scope, BTreeMap<(u64, ListNumber), u32>>,
    /// The version and list in force.
    in_force: HashMap<TeamNumber, (u64, ListNumber)>,
    /// The live rosters that were signed under each enrollment.
    signed: HashMap<NodeNumber, Vec<(TeamNumber, u64, ListNumber)>>,
    network: Option<FactId>,
}

impl Kept {
    /// Takes a valid fact, after those that it names. The charter comes first.
    pub fn add(&mut self, fact: &Fact) {
        if let Body::Charter(charter) = fact.body() {
            self.network = Some(fact.id());
            return charter
                .roots
                .iter()
                .for_each(|root| self.enroll(FactId(root.0), *root, Role::Admin, None));
        }
        let via = if Some(fact.via()) == self.network { FactId(fact.author().0) } else { fact.via() };
        let Some(via) = self.nodes.get_index_of(&via).map(|number| number as NodeNumber) else { return };
        match fact.body() {
            Body::Enrollment(enrollment) => {
                self.enroll(fact.id(), enrollment.key, enrollment.role, Some(via))
            }
            Body::Revocation(revocation) => self.revoke(revocation.key),
            Body::Roster(roster) if self.may_act(via) => {
                let list = self.lists.get_index_of(&roster.members);
                let list =
                    list.unwrap_or_else(|| self.lists.insert_full(roster.members.clone()).0) as ListNumber;
                let team = self.teams.entry(roster.team.clone());
                let number = team.index() as TeamNumber;
                *team.or_default().entry((roster.version, list)).or_default() += 1;
                self.signed.entry(via).or_default().push((number, roster.version, list));
                // What lies above the version in force is all in conflict, but for this one.
                let current = self.in_force.get(&number).map_or(0, |(version, _)| *version);
                if roster.version == current
                    || (roster.version > current && self.is_alone(number, roster.version))
                {
                    self.choose_roster(number, roster.version);
                }
            }
            Body::Roster(_) | Body::Charter(_) => {}
        }
    }

    pub fn is_trusted(&self, key: &Key) -> bool {
        self.live_nodes(key).next().is_some()
    }

    pub fn is_allowed(&self, key: &Key, team: &Scope) -> bool {
        let in_force =
            self.teams.get_index_of(team).and_then(|team| self.in_force.get(&(team as TeamNumber)));
        let Some(members) = in_force.map(|&(_, list)| &self.lists[list as usize]) else { return false };
        self.live_nodes(key).any(|node| {
            let listed = if node.role == Role::Subkey { node.sponsor } else { node.key };
            self.keys.get_index(listed as usize).is_some_and(|(key, _)| members.binary_search(key).is_ok())
        })
    }

    fn live_nodes(&self, key: &Key) -> impl Iterator<Item = &Node> {
        let first =
            self.keys.get(key).filter(|state| !state.is_revoked).map_or(NONE, |state| state.first_node);
        self.follow(first, |node| node.next_of_key)
            .map(|number| self.node(number))
            .filter(|node| node.is_live)
    }

    fn enroll(&mut self, id: FactId, key: Key, role: Role, via: Option<NodeNumber>) {
        let (number, is_live) = (self.nodes.len() as NodeNumber, via.is_none_or(|via| self.may_act(via)));
        let entry = self.keys.entry(key);
        let key = entry.index() as KeyNumber;
        let state = entry.or_insert(KeyState { is_revoked: false, first_node: NONE });
        let next_of_key = std::mem::replace(&mut state.first_node, number);
        let (sponsor, next_sibling) = via.map_or((NONE, NONE), |via| {
            let above = &mut self.nodes[via as usize];
            (above.key, std::mem::replace(&mut above.first_child, number))
        });
        self.nodes
            .insert(id, Node { key, sponsor, role, is_live, first_child: NONE, next_sibling, next_of_key });
    }

    /// Visits all that hangs on the key.
    fn revoke(&mut self, key: Key) {
        let Some(state) = self.keys.get_mut(&key).filter(|state| !state.is_revoked) else { return };
        state.is_revoked = true;
        let first = state.first_node;
        let mut open: Vec<_> = self.follow(first, |node| node.next_of_key).collect();
        let mut changed_teams = IndexSet::new();
        while let Some(number) = open.pop() {
            for (team, version, list) in self.signed.remove(&number).unwrap_or_default() {
                let rosters = &mut self.teams[team as usize];
                if *rosters.entry((version, list)).and_modify(|count| *count -= 1).or_default() == 0 {
                    rosters.remove(&(version, list));
                }
                changed_teams.insert(team);
            }
            let mut child = self.node(number).first_child;
            while child != NONE {
                let node = &mut self.nodes[child as usize];
                open.extend(std::mem::take(&mut node.is_live).then_some(child));
                child = node.next_sibling;
            }
        }
        changed_teams.into_iter().for_each(|team| self.choose_roster(team, u64::MAX));
    }

    /// The highest version, from `highest` down, that is not in conflict.
    fn choose_roster(&mut self, team: TeamNumber, highest: u64) {
        let rosters = self.teams[team as usize].range(..=(highest, NONE)).rev();
        match rosters.map(|(roster, _)| *roster).find(|&(version, _)| self.is_alone(team, version)) {
            Some(roster) => self.in_force.insert(team, roster),
            None => self.in_force.remove(&team),
        };
    }

    fn is_alone(&self, team: TeamNumber, version: u64) -> bool {
        self.teams[team as usize].range((version, 0)..=(version, NONE)).nth(1).is_none()
    }

    /// Whether what is signed under this enrollment is live.
    fn may_act(&self, via: NodeNumber) -> bool {
        let node = self.node(via);
        node.is_live && !self.keys[node.key as usize].is_revoked
    }

    fn node(&self, number: NodeNumber) -> &Node {
        &self.nodes[number as usize]
    }

    fn follow(&self, first: NodeNumber, next: fn(&Node) -> NodeNumber) -> impl Iterator<Item = NodeNumber> {
        let some = |number| (number != NONE).then_some(number);
        std::iter::successors(some(first), move |&number| some(next(self.node(number))))
    }
}
