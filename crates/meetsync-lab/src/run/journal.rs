//! What each node has held, written as its feed shows it. It outlives the lab, so that a machine which rejoins can
//! hold its nodes to that.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use meetsync::store::Position;
use serde::{Deserialize, Serialize};

use crate::catalog::{FactRef, FactSet, KeyRef};
use crate::history::{self, JsonLines};
use crate::judge::CatchUp;
use crate::script::NodeRef;

pub const FILE: &str = "journal.jsonl";

/// What a node was provisioned with.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Origin {
    /// The catalog's facts before this one.
    pub facts: FactRef,
    /// Where those end in its feed.
    pub cursor: Position,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Upgrade {
    Begun,
    /// Its maintenance has nothing left to do, or the history tells that it was interrupted.
    Over,
}

/// How far a new node can have come.
#[derive(Serialize, Deserialize)]
pub struct Joining {
    pub catch_up: CatchUp,
    /// The peers of its open meetings, which may take it further before the lab can tell.
    pub meeting: Vec<KeyRef>,
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Provisioned {
        node: NodeRef,
        origin: Origin,
    },
    /// The nodes have their folders and their backlog.
    Prepared {},
    /// A node acknowledged these facts, or its feed showed them as durable.
    Holds {
        node: NodeRef,
        facts: Vec<FactRef>,
    },
    Upgrade {
        node: NodeRef,
        stage: Upgrade,
    },
    Joining {
        node: NodeRef,
        stage: Joining,
    },
}

pub struct Journal(JsonLines<Entry>);

/// What an earlier start of the lab saw of a node.
#[derive(Default)]
pub struct Past {
    pub origin: Origin,
    pub held: FactSet,
    pub upgrade: Option<Upgrade>,
    pub joining: Option<Joining>,
}

impl Journal {
    pub fn open(folder: &Path) -> Result<Self> {
        JsonLines::open(folder.join(FILE)).map(Self)
    }

    /// `None` unless the nodes were prepared.
    pub fn read(folder: &Path) -> Result<Option<HashMap<NodeRef, Past>>> {
        let (path, mut is_prepared, mut nodes) = (folder.join(FILE), false, HashMap::<_, Past>::new());
        for entry in if path.exists() { history::read(&path)? } else { Vec::new() } {
            match entry {
                Entry::Provisioned { node, origin } => nodes.entry(node).or_default().origin = origin,
                Entry::Prepared {} => is_prepared = true,
                Entry::Holds { node, facts } => nodes.entry(node).or_default().held.extend(facts),
                Entry::Upgrade { node, stage } => nodes.entry(node).or_default().upgrade = Some(stage),
                Entry::Joining { node, stage } => nodes.entry(node).or_default().joining = Some(stage),
            }
        }
        Ok(is_prepared.then_some(nodes))
    }

    pub fn add(&self, entry: &Entry) -> Result<()> {
        self.0.add(entry)
    }
}
