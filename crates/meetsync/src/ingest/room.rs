//! Which admins' subtrees have no room for the largest fact.
//!
//! Such a subtree may have declined a roster or an enrollment, or a peer may have held one back, so no answer that
//! either could change is given. This is worked out from the store alone. So it outlasts restarts, no witness can
//! talk a device out of it, and a device that takes a full subtree from a peer finds it full too.

use std::sync::Arc;

use super::Ledger;
use super::allowance::{AllowanceUse, StoreVersion, version_of};
use crate::fact::limits::{MAX_FACT_BYTES, USUAL_REVOCATION_BYTES};
use crate::store::{Result, Subtree, View};

const MAX_COST: u64 = (MAX_FACT_BYTES + USUAL_REVOCATION_BYTES) as u64;
/// In a large store an allowance grows with every fact elsewhere, which must not at once end a refusal.
const SLACK_PART: u64 = 64;

/// The result of the last search, which holds until a fact is added.
pub(super) struct WithoutRoom(StoreVersion, Arc<[Subtree]>);

impl AllowanceUse {
    /// The first condition matters only to an allowance of under 150 KB, which would otherwise never have room.
    pub(super) fn lacks_room(self) -> bool {
        self.is_nearly_full() && self.used + MAX_COST > self.allowance - self.allowance / SLACK_PART
    }
}

impl Ledger {
    /// The widest live subtrees of admins that have no room.
    pub(crate) fn without_room(&self, view: &View) -> Result<Arc<[Subtree]>> {
        if let Some(WithoutRoom(version, subtrees)) = &*self.without_room.lock()
            && *version == version_of(view)
        {
            return Ok(subtrees.clone());
        }
        let subtrees: Arc<[Subtree]> = self.search_for_room(view)?.into();
        // Until then, maintenance can find more that is cut off.
        if view.has_exact_sums() {
            *self.without_room.lock() = Some(WithoutRoom(version_of(view), subtrees.clone()));
        }
        Ok(subtrees)
    }

    /// The widest live subtrees below `top` that have no room, those of devices too.
    pub(super) fn without_room_below(&self, view: &View, top: &Subtree) -> Result<Vec<Subtree>> {
        let allowances = &self.options.allowances;
        let least =
            (allowances.device_bytes.min(allowances.team_bytes).min(allowances.region_bytes) / 4 * 3).max(1);
        let (mut open, mut full) = (vec![top.clone()], Vec::new());
        while let Some(parent) = open.pop() {
            for subtree in view.large_children(&parent, least)? {
                if view.first_revoked(&subtree)?.is_none() {
                    let lacks_room = !parent.is_empty() && allowances.level(view, &subtree)?.lacks_room();
                    if lacks_room { full.push(subtree) } else { open.push(subtree) }
                }
            }
        }
        Ok(full)
    }

    fn search_for_room(&self, view: &View) -> Result<Vec<Subtree>> {
        let allowances = &self.options.allowances;
        let least = (allowances.least_for_admin() / 4 * 3).max(1);
        let (mut open, mut full) = (vec![Subtree::default()], Vec::new());
        while let Some(parent) = open.pop().filter(|_| view.usage().cost >= least) {
            for subtree in view.large_children(&parent, least)? {
                let is_root = parent.is_empty();
                if view.first_revoked(&subtree)?.is_some()
                    || !(is_root || view.entitlement(&subtree)?.admin_of.is_some())
                {
                    continue;
                }
                let lacks_room = !is_root && allowances.level(view, &subtree)?.lacks_room();
                if lacks_room { full.push(subtree) } else { open.push(subtree) }
            }
        }
        Ok(full)
    }
}
