//! Keeps the device's own chain in its store. Without it the device cannot prove who it is, and would drop the
//! revocations of the keys above it as those of strangers.

use std::time::Duration;

use itertools::Itertools;

use super::Ledger;
use crate::fact::{Fact, Key};

/// Nothing announces that a disk has room again, so maintenance is due again this long after a try.
const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The chain, while the disk does not take it.
pub(super) struct MissingChain {
    facts: Vec<Fact>,
    retry_at: Duration,
}

impl Ledger {
    /// Stores the chain, from the reserve if need be, and returns whether that succeeded. If not, maintenance tries
    /// again.
    pub(crate) fn store_own_chain(&self, chain: &[Fact]) -> bool {
        let verified = self.verify(chain).into_iter().flatten().collect_vec();
        let stored = self.readmit(&verified).and_then(|commit_builder| commit_builder.commit());
        let missing = stored.err().map(|error| {
            tracing::warn!(%error, "could not store this device's own chain");
            MissingChain { facts: chain.to_vec(), retry_at: self.options.clock.uptime() + RETRY_AFTER }
        });
        let is_stored = missing.is_none();
        *self.missing_chain.lock() = missing;
        is_stored
    }

    pub(crate) fn retry_own_chain(&self) -> bool {
        let chain = self.missing_chain();
        self.lacks_own_chain() && self.store().view().is_ok() && self.store_own_chain(&chain)
    }

    /// The device's own chain if the store has not taken it, and otherwise nothing.
    pub(crate) fn missing_chain(&self) -> Vec<Fact> {
        self.missing_chain.lock().as_ref().map_or_else(Vec::new, |missing| missing.facts.clone())
    }

    pub(crate) fn lacks_own_chain(&self) -> bool {
        self.missing_chain.lock().is_some()
    }

    pub(crate) fn own_chain_needs_maintenance(&self) -> bool {
        let retry_at = self.missing_chain.lock().as_ref().map(|missing| missing.retry_at);
        retry_at.is_some_and(|at| at <= self.options.clock.uptime() && self.store().view().is_ok())
    }

    /// Whether `key` is on the device's own chain, and the store has not taken that.
    pub(crate) fn is_on_missing_chain(&self, key: &Key) -> bool {
        let has_key = |fact: &Fact| fact.author() == *key || fact.subject() == Some(*key);
        self.missing_chain.lock().as_ref().is_some_and(|missing| missing.facts.iter().any(has_key))
    }
}
