//! A scenario made ready to play: names resolved, chances drawn and every fact signed.
//!
//! All of that is done before the first node starts, so that it cannot take time from a meeting.

mod compile;
mod floods;
mod kinds;
mod signing;
mod spool;
mod subtrees;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use indexmap::IndexMap;
use itertools::Itertools;

use crate::catalog::{Catalog, FactRef, FactSet, KeyRef, ScopeRef, set_of};
use crate::link::Shape;
use crate::scenario::{Answer, Outcome, Scenario, Version};
use crate::world::{Cache, World};

use compile::Compiled;
pub use floods::Flooder;
pub use kinds::Kind;
use spool::Spool;

/// A node's place in the header's list.
pub type NodeRef = usize;

/// The facts that each node is to be handed.
pub type Shares = BTreeMap<NodeRef, FactSet>;

pub struct Script {
    pub world: World,
    pub catalog: Catalog,
    pub nodes: Vec<KeyRef>,
    pub steps: Vec<Step>,
    /// All that `flood` events sign.
    pub junk: FactSet,
    pub flooders: Vec<Flooder>,
    /// The revocations that `revoke` events sign, with their lines.
    pub revocations: IndexMap<FactRef, usize>,
    /// The same, and their notices.
    pub revoke_events: FactSet,
    /// The rosters that remove a member.
    pub removals: IndexMap<FactRef, Removal>,
    /// The facts that signing events sign, without their notices.
    pub named_facts: FactSet,
    /// The subtree of each key that a `revoke` event names.
    revocable: IndexMap<KeyRef, FactSet>,
    /// Of the nodes that are not usual.
    kinds: HashMap<KeyRef, Kind>,
    keeps: Vec<kinds::Keep>,
    /// The rosters that may cross outside the scopes that a partial node keeps. It is empty if there is no such node.
    pub possible_heads: FactSet,
    /// Once the facts are signed.
    spool: Option<Spool>,
}

#[derive(Clone, Copy)]
pub struct Removal {
    /// Of its `roster` event.
    pub line: usize,
    pub key: KeyRef,
    pub team: ScopeRef,
}

/// An event, with the kills that come during it.
pub struct Step {
    pub line: usize,
    pub verb: &'static str,
    pub at: Option<Duration>,
    pub action: Action,
    pub kills: Vec<TimedKill>,
}

/// A `kill` with `after_ms`.
pub struct TimedKill {
    pub line: usize,
    pub node: NodeRef,
    pub after: Duration,
}

pub enum Action {
    /// Hands over facts that have names, just as they are and in this order. A notice goes with its revocation.
    Give {
        facts: Vec<(String, FactRef)>,
        to: Option<NodeRef>,
    },
    /// Hands each node its share of some filler, with the enrollments that it was made from.
    Churn(Vec<(NodeRef, FactSet)>),
    Flood {
        facts: Range<FactRef>,
        to: Vec<NodeRef>,
    },
    Meet(Meeting),
    Ask(Question),
    AskRoster(RosterQuestion),
    Same(Vec<NodeRef>),
    Control(NodeRef, Control),
    Wait(Duration),
}

pub struct Meeting {
    /// The dialer first.
    pub sides: [NodeRef; 2],
    pub limit: Duration,
    pub link: Shape,
    pub expect: Vec<Outcome>,
}

pub struct Question {
    pub node: NodeRef,
    pub key: KeyRef,
    pub team: Option<ScopeRef>,
    pub expect: Vec<Answer>,
}

pub struct RosterQuestion {
    pub node: NodeRef,
    pub team: ScopeRef,
    /// The version that the scenario calls 0.
    pub base: u64,
    pub expect: Vec<Version>,
    pub conflicts: Option<Vec<i64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Kill,
    Start,
    Upgrade,
    Pause,
    Resume,
    Backup,
    Restore,
    /// With the last fact signed by then, since the node keeps its chain if it has one yet.
    Wipe {
        signed: FactRef,
    },
}

impl Script {
    /// The steps and the facts, which are not yet [signed](Self::sign). `speed` divides `at` and `wait`.
    pub fn outline(scenario: &Scenario, speed: f64) -> Result<Self> {
        let (world, mut catalog, filler) = World::plan(scenario.header.world)?;
        let Compiled { nodes, kinds, keeps, steps, floods, revocations, removals } =
            compile::compile(scenario, speed, &world, &mut catalog, filler)?;
        let junk = floods.iter().fold(FactSet::new(), |junk, facts| junk | set_of(facts.clone()));
        // A flood's first fact is signed by the flooder itself.
        let authors = floods.iter().map(|facts| catalog[facts.start].author);
        let flooders = Flooder::all(&catalog, authors, &junk, &revocations.keys().collect());
        let revoked_keys = revocations.keys().filter_map(|&fact| catalog[fact].revoked_key());
        let revocable = subtrees::subtrees(&catalog, revoked_keys, |fact| catalog.chain(fact));
        let revoke_events = revocations.keys().flat_map(|&fact| catalog.with_notice(fact)).collect();
        let given = steps
            .iter()
            .flat_map(|step| if let Action::Give { facts, .. } = &step.action { &facts[..] } else { &[] });
        let named_facts = given.map(|&(_, fact)| fact).collect();
        Ok(Self {
            possible_heads: if keeps.is_empty() {
                FactSet::new()
            } else {
                kinds::possible_heads(&catalog, world.end)
            },
            keeps: kinds::Keep::all(&catalog, keeps),
            world,
            catalog,
            nodes,
            kinds,
            steps,
            junk,
            flooders,
            revocations,
            revoke_events,
            removals,
            revocable,
            named_facts,
            spool: None,
        })
    }

    /// Signs every fact, and returns where the world lies as a device's store. If the scenario's facts are to be
    /// kept `in_file`, they are not signed a second time.
    pub fn sign(&mut self, cache: &Cache, in_file: Option<&Path>) -> Result<PathBuf> {
        let snapshot = cache.snapshot(&self.world, &mut self.catalog)?;
        self.spool = Some(match in_file {
            Some(path) => Spool::lasting(&mut self.catalog, path)?,
            None => Spool::sign(&mut self.catalog, cache.root())?,
        });
        Ok(snapshot)
    }

    /// The step that a line of the scenario became.
    pub fn step_of(&self, line: usize) -> Option<usize> {
        self.steps.binary_search_by_key(&line, |step| step.line).ok()
    }

    /// Whether a `revoke` event ever names `key`.
    pub fn is_stolen(&self, key: KeyRef) -> bool {
        self.revocable.contains_key(&key)
    }

    pub fn is_handed_a_flood(&self, key: KeyRef) -> bool {
        let has_it = |to: &[NodeRef]| to.iter().any(|&node| self.nodes[node] == key);
        self.steps.iter().any(|step| matches!(&step.action, Action::Flood { to, .. } if has_it(to)))
    }

    /// For each node, whether it is never stolen.
    pub fn honest_nodes(&self) -> Vec<bool> {
        self.nodes.iter().map(|&key| !self.is_stolen(key)).collect()
    }

    /// The valid revocations of `revoke` events for which some of `facts` stand.
    pub fn revocations_known_from(&self, facts: &FactSet) -> Vec<FactRef> {
        let catalog = &self.catalog;
        let keys = (facts & &self.revoke_events).into_iter().filter_map(|fact| catalog[fact].revoked_key());
        let counts =
            |fact: &FactRef| self.revocations.contains_key(fact) && !catalog.invalid().contains(*fact);
        keys.unique().flat_map(|key| catalog.revocations(key)).filter(counts).collect()
    }

    pub fn removals_in<'a>(&'a self, facts: &'a FactSet) -> impl Iterator<Item = FactRef> {
        self.removals.keys().copied().filter(|&fact| facts.contains(fact))
    }

    /// The revocations and removals that a node with `facts` has learnt.
    pub fn news_known_from(&self, facts: &FactSet) -> Vec<FactRef> {
        self.revocations_known_from(facts).into_iter().chain(self.removals_in(facts)).collect()
    }

    /// The line that signed a revocation or a removal, and the key that it is about.
    pub fn news(&self, fact: FactRef) -> Option<(usize, KeyRef)> {
        let revocation = || self.revocations.get(&fact).copied().zip(self.catalog[fact].revoked_key());
        self.removals.get(&fact).map(|removal| (removal.line, removal.key)).or_else(revocation)
    }

    /// Whether a flooder's scope holds `team`.
    pub fn is_flooded(&self, team: ScopeRef) -> bool {
        let mut flooded = self.flooders.iter().filter_map(|flooder| self.team_of(flooder.key));
        flooded.any(|scope| self.catalog.holds(scope, team))
    }

    pub fn name(&self, node: NodeRef) -> &str {
        self.catalog.keys.name(self.nodes[node])
    }

    pub fn bytes(&self, fact: FactRef) -> Result<Vec<u8>> {
        match self.spool.as_ref().filter(|_| fact >= self.world.end) {
            Some(spool) => spool.read(&self.catalog, fact),
            None => Ok(self.catalog.sign_again(fact)),
        }
    }
}

impl Step {
    /// The nodes that it keeps busy.
    pub fn nodes(&self) -> Vec<NodeRef> {
        let mut nodes = match &self.action {
            Action::Give { to, .. } => Vec::from_iter(*to),
            Action::Churn(shares) => shares.iter().map(|(node, _)| *node).collect(),
            Action::Flood { to: nodes, .. } | Action::Same(nodes) => nodes.clone(),
            Action::Meet(meeting) => meeting.sides.into(),
            Action::Ask(Question { node, .. })
            | Action::AskRoster(RosterQuestion { node, .. })
            | Action::Control(node, _) => vec![*node],
            Action::Wait(_) => Vec::new(),
        };
        nodes.extend(self.kills.iter().map(|kill| kill.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}
