use std::collections::HashSet;

use super::Index;
use super::entry::ID_BYTES;
use crate::store::error::Result;

/// A table and the first bytes of a hash.
type Start = [u8; 1 + ID_BYTES];

/// Prefixes that no entry in certain runs has, so that a commit need not search those runs for them.
#[derive(Clone)]
pub struct Absent {
    runs: Vec<u64>,
    starts: HashSet<Start>,
}

impl Absent {
    /// Nothing yet, about the runs of `index`.
    pub fn about(index: &Index) -> Self {
        Self { runs: index.runs.iter().map(|run| run.number).collect(), starts: HashSet::new() }
    }

    /// Notes how `entry` begins, if no entry in the runs of `index` does so.
    pub fn try_add(&mut self, index: &Index, entry: &[u8]) -> Result<()> {
        let Some(start) = entry.first_chunk() else { return Ok(()) };
        for run in index.runs.iter() {
            if run.may_hold(start)? && run.seek(start)?.key().is_some_and(|key| key.starts_with(start)) {
                return Ok(());
            }
        }
        self.starts.insert(*start);
        Ok(())
    }

    /// Adds what was found about the same runs.
    pub fn extend(&mut self, other: Self) {
        self.starts.extend(other.starts);
    }

    /// The runs that are known to have no entry with this prefix.
    pub fn runs_without(&self, prefix: &[u8]) -> &[u64] {
        if prefix.first_chunk().is_some_and(|start: &Start| self.starts.contains(start)) {
            &self.runs
        } else {
            &[]
        }
    }
}
