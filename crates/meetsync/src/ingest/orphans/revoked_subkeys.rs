//! The revoked subkeys that a partial device names to one that keeps other scopes.
//!
//! A subkey may have a sponsor in the scopes of each. Neither then reconciles the other's enrollment or mark, and the
//! revocation is no orphan. So the keys are named along with the orphans, but with [`NO_SIGNER`]: the peer takes only the
//! revocations of keys that it has an enrollment of. All of them would fill its room for real orphans.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::offer::NAMED_FIRST;
use super::pages::{self, NAMES_IN_PAGE, Page};
use super::{Ledger, MOST_READ, Offered, draw_marks};
use crate::fact::Key;
use crate::store::address::Tier;
use crate::store::sums::Digest;
use crate::store::{Result, StoreError, View};

pub(super) const NO_SIGNER: [u8; 8] = [0; 8];

#[derive(Default)]
pub(crate) struct RevokedSubkeys {
    /// The latest. If there are no `pages`, these are all that are named.
    pub first: Vec<Offered>,
    pub pages: Vec<Page>,
    pub keys: BTreeSet<[u8; 8]>,
    /// A fingerprint of the marks that they were chosen from, and the pages that there was room for.
    made_for: ([u8; 16], usize),
}

impl Ledger {
    /// Calls `pause` between pieces of the work, with no lock held.
    pub(crate) fn revoked_subkeys(&self, most_pages: usize, pause: &dyn Fn()) -> Result<Arc<RevokedSubkeys>> {
        let view = self.store().view()?;
        let marks = view.sum(&Tier::RevokedSubkeys.span(), &Digest::default())?.fingerprint(&[0; 32]);
        let made_for = (marks, most_pages);
        if let Some(kept) = self.orphans.subkeys.lock().clone().filter(|kept| kept.made_for == made_for) {
            return Ok(kept);
        }
        let names = choose(&view, NAMED_FIRST.max(most_pages * NAMES_IN_PAGE / 2), pause)?;
        let (first, others) = names.split_at(names.len().min(NAMED_FIRST));
        let named = Arc::new(RevokedSubkeys {
            first: first.to_vec(),
            pages: pages::cut_to_fit(others, most_pages),
            keys: names.iter().map(|name| name.key).collect(),
            made_for,
        });
        *self.orphans.subkeys.lock() = Some(named.clone());
        Ok(named)
    }
}

/// The latest can all be one thief's. So they take turns with a draw that is shared down the tree.
fn choose(view: &View, most: usize, pause: &dyn Fn()) -> Result<Vec<Offered>> {
    let mut latest = Vec::new();
    for (_, key) in view.revoked_keys(0..view.end(), MOST_READ)? {
        latest.extend((!view.may_be_member(&key)? && view.is_enrolled(&key)?).then_some(key));
    }
    let go_on = || {
        pause();
        Ok::<_, StoreError>(())
    };
    let mut drawn = Vec::new();
    for some in draw_marks(view, &[Tier::RevokedSubkeys], most, |mark| !mark.at, go_on)?.chunks(MOST_READ) {
        for at in some {
            drawn.extend(view.read(*at)?.fact.subject());
        }
        pause();
    }
    let name = |key: Key| Offered { key: key.0.as_chunks().0[0], signer: NO_SIGNER };
    Ok(latest.into_iter().interleave(drawn).unique().take(most).map(name).collect())
}
