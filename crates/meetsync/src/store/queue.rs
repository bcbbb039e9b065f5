//! A queue that is kept in the index, so that neither memory nor the manifest grows with it.

use serde::{Deserialize, Serialize};

use super::error::Result;
use super::index::Index;
use super::index::key::{Ascending, IndexKey, Payload};

type QueueKey = IndexKey<(Ascending, (Payload, ()))>;

/// Entries are numbered in order. Those below `head` have been popped.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct PersistentQueue {
    head: u64,
    tail: u64,
}

impl PersistentQueue {
    pub fn is_empty(&self) -> bool {
        self.head >= self.tail
    }

    pub fn push(&mut self, index: &mut Index, keyspace: QueueKey, bytes: &[u8]) {
        index.insert(keyspace.with(self.tail).with(bytes), 0);
        self.tail = self.tail.saturating_add(1);
    }

    pub fn pop(&mut self, index: &Index, keyspace: QueueKey) -> Result<Option<Vec<u8>>> {
        if self.is_empty() {
            return Ok(None);
        }
        let scan = index.scan(&keyspace.with(self.head))?;
        let bytes = scan.rest().map(|(bytes, _)| bytes.to_vec());
        // If the entry is missing, the index does not match this queue. Empty the queue rather than wait for
        // ever.
        self.head = if bytes.is_some() { self.head + 1 } else { self.tail };
        Ok(bytes)
    }
}
