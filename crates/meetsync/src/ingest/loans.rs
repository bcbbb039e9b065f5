//! Taking a revocation although it names enrollments in somebody else's full subtree.
//!
//! Whoever has stolen a key can enroll it again in a subtree that it has filled, and revoke it there. A carrier may
//! then send that revocation instead of the honest one. So the key's other sponsors lend the room. They lend only so
//! often between restarts, since the thief can be a sponsor too.

use std::collections::HashMap;

use crate::store::Subtree;

/// Each level of the tree lends half as often as the one above, so that no key can use up its sponsor's loans.
/// That is 128 times for a team's admin, and a loan is about 11 KB at most.
const LOANS_AT_THE_TOP: u32 = 1024;

#[derive(Default)]
pub(super) struct Loans {
    given: HashMap<Subtree, u32>,
}

impl Loans {
    /// Whether every key of `chain` may lend once more.
    pub fn are_left(&self, chain: &Subtree) -> bool {
        let given = |subtree: &Subtree| self.given.get(subtree).copied().unwrap_or(0);
        below_the_root(chain).all(|subtree| given(&subtree) < LOANS_AT_THE_TOP >> subtree.len())
    }

    pub fn note(&mut self, chain: &Subtree) {
        below_the_root(chain).for_each(|subtree| *self.given.entry(subtree).or_default() += 1);
    }
}

fn below_the_root(chain: &Subtree) -> impl Iterator<Item = Subtree> {
    (2..=chain.len()).map(|len| chain.up_to(len))
}
