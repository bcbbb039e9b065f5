//! What each node has held, written as its feed shows it. It outlives the lab, so that a machine which rejoins can
//! hold its nodes to that.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Result;
use meetsync::store::Position;
use serde::{Deserialize, Serialize};

use crate::catalog::{FactRef, FactSet};
use crate::history::{self, JsonLines};
use crate::script::NodeRef;

pub const FILE: &str = "journal.jsonl";

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The nodes have their folders and their backlog.
    Prepared { world_ends: Position },
    /// A node's feed showed these facts as durable.
    Holds { node: NodeRef, facts: Vec<FactRef> },
}

pub struct Journal(JsonLines<Entry>);

/// What an earlier start of the lab saw.
pub struct Earlier {
    /// Where the world ends in a node's feed.
    pub world_ends: Position,
    pub held: HashMap<NodeRef, FactSet>,
}

impl Journal {
    pub fn open(folder: &Path) -> Result<Self> {
        JsonLines::open(folder.join(FILE)).map(Self)
    }

    /// `None` unless the nodes were prepared.
    pub fn read(folder: &Path) -> Result<Option<Earlier>> {
        let (path, mut prepared, mut held) = (folder.join(FILE), None, HashMap::<_, FactSet>::new());
        for entry in if path.exists() { history::read(&path)? } else { Vec::new() } {
            match entry {
                Entry::Prepared { world_ends } => prepared = Some(world_ends),
                Entry::Holds { node, facts } => held.entry(node).or_default().extend(facts),
            }
        }
        Ok(prepared.map(|world_ends| Earlier { world_ends, held }))
    }

    pub fn prepared(&self, world_ends: Position) -> Result<()> {
        self.0.add(&Entry::Prepared { world_ends })
    }

    pub fn holds(&self, node: NodeRef, facts: &FactSet) -> Result<()> {
        self.0.add(&Entry::Holds { node, facts: facts.iter().collect() })
    }
}
