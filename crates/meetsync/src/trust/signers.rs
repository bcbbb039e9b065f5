//! Iterates over the admins who have signed rosters of a team. A revoked one is skipped in one step, with its
//! whole subtree.

use super::Trust;
use crate::fact::Key;
use crate::store::{Result, RosterScan, Subtree};

pub struct LiveSigners<'a> {
    trust: &'a Trust<'a>,
    /// Positioned at the current signer's rosters.
    pub rosters: RosterScan<'a>,
    /// How many signers have been visited, live or not.
    pub passed: usize,
    /// The last chain, and how many of its keys are not revoked. The next chain usually differs only in its
    /// last key.
    known_live: (Subtree, usize),
    revoked_admins: Option<Vec<Key>>,
}

impl<'a> LiveSigners<'a> {
    pub fn new(trust: &'a Trust<'a>, rosters: RosterScan<'a>) -> Self {
        Self { trust, rosters, passed: 0, known_live: Default::default(), revoked_admins: None }
    }

    /// Moves on to the next signer, and says whether it is live. `None` after the last.
    pub fn advance(&mut self) -> Result<Option<bool>> {
        let Some(chain) = self.rosters.next_chain()? else { return Ok(None) };
        self.passed += 1;
        if self.passed > self.trust.view.caps().signers_looked_up && self.revoked_admins.is_none() {
            self.revoked_admins = Some(self.trust.view.revoked_admins()?);
        }
        let (last, known) = &self.known_live;
        let mut live = chain.iter().zip(&last[..*known]).take_while(|(a, b)| a == b).count();
        while live < chain.len() && !self.is_revoked(&chain[live], live)? {
            live += 1;
        }
        let is_live = live == chain.len();
        if !is_live {
            self.rosters.skip_all_below(live + 1)?;
        }
        self.known_live = (chain, live);
        Ok(Some(is_live))
    }

    /// The current signer's chain.
    pub fn chain(&self) -> &Subtree {
        &self.known_live.0
    }

    /// Every key on a roster's chain is enrolled as an admin, except for the root.
    fn is_revoked(&self, key: &Key, depth: usize) -> Result<bool> {
        match &self.revoked_admins {
            Some(revoked) if depth > 0 => {
                let found = revoked
                    .binary_search_by(|other| head(other).cmp(&head(key)).then_with(|| other.cmp(key)));
                Ok(found.is_ok() || self.trust.supposed_revoked == Some(*key))
            }
            _ => self.trust.is_revoked(key),
        }
    }
}

/// Sorts as the key does, and is several times as fast to compare.
fn head(key: &Key) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|i| key.0[i]))
}
