//! Taking a revocation although it names enrollments in somebody else's full subtree.
//!
//! Whoever has stolen a key can enroll it again in a subtree that it has filled, and revoke it there. A carrier may
//! then send that revocation instead of the honest one. So the key's other sponsors lend the room. They lend only so
//! often between restarts, since the thief can be a sponsor too.

use std::collections::HashMap;

use super::Allowances;
use crate::store::{Result, Subtree, View};

/// A subtree lends once for each so many bytes of its allowance. What it lends is at most about a 64th of that.
const ALLOWANCE_PER_LOAN: u64 = 1 << 20;
const LEAST_LOANS: u64 = 8;

#[derive(Default)]
pub(super) struct Loans {
    given: HashMap<Subtree, u64>,
}

impl Loans {
    /// Whether every key of `chain` may lend once more.
    pub fn are_left(&self, view: &View, allowances: &Allowances, chain: &Subtree) -> Result<bool> {
        for subtree in subtrees_on(chain) {
            if let Some(given) = self.given.get(&subtree)
                && let Some(level) = allowances.gross_level(view, &subtree)?
                && *given >= LEAST_LOANS.max(level.allowance / ALLOWANCE_PER_LOAN)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn note(&mut self, chain: &Subtree) {
        subtrees_on(chain).for_each(|subtree| *self.given.entry(subtree).or_default() += 1);
    }
}

fn subtrees_on(chain: &Subtree) -> impl Iterator<Item = Subtree> {
    (1..=chain.len()).map(|len| chain.up_to(len))
}
