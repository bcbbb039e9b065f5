//! A scenario made ready to play: names resolved, chances drawn and every fact signed.
//!
//! All of that is done before the first node starts, so that it cannot take time from a meeting.

mod compile;
mod floods;
mod signing;
mod spool;
mod subtrees;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use indexmap::IndexMap;
use itertools::Itertools;

use crate::ledger::{FactRef, FactSet, KeyRef, Ledger, ScopeRef, set_of};
use crate::link::Shape;
use crate::scenario::{Answer, Outcome, Scenario, Version};
use crate::world::{Cache, World};

pub use compile::Compiled;
pub use floods::Flooder;
use spool::Spool;

/// A node's place in the header's list.
pub type NodeRef = usize;

pub struct Script {
    pub world: World,
    /// The world as a device's store.
    pub snapshot: PathBuf,
    pub ledger: Ledger,
    pub nodes: Vec<KeyRef>,
    pub steps: Vec<Step>,
    /// All that `flood` events sign.
    pub junk: FactSet,
    pub flooders: Vec<Flooder>,
    /// The revocations that `revoke` events sign, with their lines.
    pub revocations: IndexMap<FactRef, usize>,
    /// The same, and their notices.
    pub revoke_events: FactSet,
    /// The subtree of each key that they name.
    revocable: IndexMap<KeyRef, FactSet>,
    spool: Spool,
}

/// An event, with the kills that strike during it.
pub struct Step {
    pub line: usize,
    pub verb: &'static str,
    pub at: Option<Duration>,
    pub action: Action,
    pub strikes: Vec<Strike>,
}

/// A `kill` with `after_ms`.
pub struct Strike {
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
    /// `speed` divides `at` and `wait`.
    pub fn prepare(scenario: &Scenario, speed: f64, cache: &Cache) -> Result<Self> {
        Self::build(scenario, speed, cache, |ledger| Spool::sign(ledger, cache.root()))
    }

    /// As [`Self::prepare`], but the signed facts stay in the file `facts`, and are not signed a second time.
    pub fn prepare_lasting(scenario: &Scenario, cache: &Cache, facts: &Path) -> Result<Self> {
        Self::build(scenario, 1.0, cache, |ledger| Spool::lasting(ledger, facts))
    }

    /// The steps alone, which takes no signing and no world on disk.
    pub fn outline(scenario: &Scenario) -> Result<(Ledger, Compiled)> {
        let (world, mut ledger, filler) = World::plan(scenario.header.world)?;
        let compiled = compile::compile(scenario, 1.0, &world, &mut ledger, filler)?;
        Ok((ledger, compiled))
    }

    fn build(
        scenario: &Scenario,
        speed: f64,
        cache: &Cache,
        spool: impl FnOnce(&mut Ledger) -> Result<Spool>,
    ) -> Result<Self> {
        let (world, mut ledger, filler) = World::plan(scenario.header.world)?;
        // A mistake in the scenario should show before the minutes that a new world takes.
        let compiled = compile::compile(scenario, speed, &world, &mut ledger, filler)?;
        let snapshot = cache.snapshot(&world, &mut ledger)?;
        let spool = spool(&mut ledger)?;
        let Compiled { nodes, steps, floods, revocations } = compiled;
        let junk = floods.iter().fold(FactSet::new(), |junk, facts| junk | set_of(facts.clone()));
        // A flood's first fact is signed by the flooder itself.
        let authors = floods.iter().map(|facts| ledger[facts.start].author);
        let flooders = Flooder::all(&ledger, authors, &junk, &revocations.keys().collect());
        let revoked_keys = revocations.keys().filter_map(|&fact| ledger[fact].revoked_key());
        let revocable = subtrees::subtrees(&ledger, revoked_keys, |fact| ledger.chain(fact));
        let revoke_events = revocations.keys().flat_map(|&fact| ledger.with_notice(fact)).collect();
        Ok(Self {
            world,
            snapshot,
            ledger,
            nodes,
            steps,
            junk,
            flooders,
            revocations,
            revoke_events,
            revocable,
            spool,
        })
    }

    /// The valid revocations of `revoke` events for which some of `facts` stand.
    pub fn revocations_known_from(&self, facts: &FactSet) -> Vec<FactRef> {
        let ledger = &self.ledger;
        let keys = (facts & &self.revoke_events).into_iter().filter_map(|fact| ledger[fact].revoked_key());
        let counts =
            |fact: &FactRef| self.revocations.contains_key(fact) && !ledger.invalid().contains(*fact);
        keys.unique().flat_map(|key| ledger.revocations(key)).filter(counts).collect()
    }

    pub fn name(&self, node: NodeRef) -> &str {
        self.ledger.keys.name(self.nodes[node])
    }

    pub fn bytes(&self, fact: FactRef) -> Result<Vec<u8>> {
        if fact < self.world.end {
            Ok(self.ledger.sign_again(fact))
        } else {
            self.spool.read(&self.ledger, fact)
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
        nodes.extend(self.strikes.iter().map(|strike| strike.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}
