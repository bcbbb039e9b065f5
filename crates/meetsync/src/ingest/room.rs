//! Which admins' subtrees have no room for the largest fact.
//!
//! Such a subtree may have declined a roster or an enrollment, or a peer may have held one back, so no answer that
//! either could change is given. This is worked out from the store alone. So it outlasts restarts, no witness can
//! talk a device out of it, and a device that takes a full subtree from a peer finds it full too.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Ledger;
use super::allowance::{AllowanceUse, Allowances, StoreVersion, version_of};
use super::large_children::LargeChildren;
use crate::fact::limits::{MAX_FACT_BYTES, USUAL_REVOCATION_BYTES};
use crate::store::{Result, Subtree, Topic, View, Watched};
use crate::trust::LogPoint;

const MAX_COST: u64 = (MAX_FACT_BYTES + USUAL_REVOCATION_BYTES) as u64;
/// In a large store an allowance grows with every fact elsewhere, which must not at once end a refusal.
const SLACK_PART: u64 = 64;

/// Going through so many admins takes about as long as the sums for one large subtree in a search from the top.
const ADMINS_PER_SUM: u64 = 512;

#[derive(Default)]
pub(super) struct RoomSearch {
    /// The last result, which holds until a fact is added.
    last: Mutex<Option<(StoreVersion, Arc<[Subtree]>)>>,
    candidates: Mutex<Option<Arc<Candidates>>>,
    large: LargeChildren,
}

/// The admins that may lack room before another is enrolled, or the store's cost leaves `costs`.
struct Candidates {
    as_of: LogPoint,
    costs: RangeInclusive<u64>,
    /// The admins, in order. `None` if it is quicker to search from the top, which no thief can make slow.
    admins: Option<Vec<Subtree>>,
}

impl Candidates {
    fn find(allowances: &Allowances, view: &View) -> Result<Self> {
        let (cost, growth) = (view.usage().cost, allowances.least_for_admin() / 4);
        let most = cost / allowances.least_for_admin().max(1) * ADMINS_PER_SUM;
        let (mut all, mut admins) = (view.all_admins()?, BTreeSet::new());
        for admin in all.by_ref().take(most as usize) {
            let (admin, segments) = admin?;
            let at_most = admin.last().map_or(cost, |key| view.usage().at_most(key));
            if admins.len() <= view.caps().team_admins
                && allowances.may_be_nearly_full(view, &admin, segments, at_most + growth)
            {
                admins.insert((admin, segments));
            }
        }
        let is_short = admins.len() <= view.caps().team_admins && all.next().is_none();
        Ok(Self {
            as_of: LogPoint::of(view),
            costs: cost..=cost + growth,
            admins: is_short.then(|| narrow(allowances, view, admins, growth)).transpose()?,
        })
    }

    fn hold_for(&self, view: &View) -> bool {
        self.as_of.generation == view.generation()
            && self.costs.contains(&view.usage().cost)
            && view.has_same(Topic::Admins, self.as_of.end)
    }
}

/// Leaves out the admins that only share their upper bound with a large subtree.
fn narrow(
    allowances: &Allowances,
    view: &View,
    admins: BTreeSet<(Subtree, usize)>,
    growth: u64,
) -> Result<Vec<Subtree>> {
    let mut kept = Vec::new();
    for (admin, segments) in admins {
        if allowances.may_be_nearly_full(view, &admin, segments, view.cost_of_subtree(&admin)? + growth) {
            kept.push(admin);
        }
    }
    Ok(kept)
}

impl RoomSearch {
    fn cached(&self, view: &View) -> Option<Arc<[Subtree]>> {
        self.last.lock().clone().filter(|(version, _)| *version == version_of(view)).map(|(_, full)| full)
    }

    fn without_room(&self, allowances: &Allowances, view: &View) -> Result<Arc<[Subtree]>> {
        if view.usage().cost < allowances.least_for_admin() / 4 * 3 {
            return Ok(Arc::default());
        } else if let Some(subtrees) = self.cached(view) {
            return Ok(subtrees);
        }
        let subtrees: Arc<[Subtree]> = self.search(allowances, view)?.into();
        // Until then, maintenance can find more that is cut off.
        if view.has_exact_sums() {
            *self.last.lock() = Some((version_of(view), subtrees.clone()));
        }
        Ok(subtrees)
    }

    fn search(&self, allowances: &Allowances, view: &View) -> Result<Vec<Subtree>> {
        let kept = self.candidates.lock().clone().filter(|kept| kept.hold_for(view));
        let candidates = kept.map_or_else(|| Candidates::find(allowances, view).map(Arc::new), Ok)?;
        if view.cache_point().is_some() {
            *self.candidates.lock() = Some(candidates.clone());
        }
        let Some(admins) = &candidates.admins else { return search_from_top(allowances, view, &self.large) };
        let mut full = Vec::<Subtree>::new();
        for admin in admins {
            if !full.iter().any(|wider| wider.holds(admin))
                && view.first_revoked(admin)?.is_none()
                && allowances.lacks_room_at_peers(view, admin)?
            {
                full.push(admin.clone());
            }
        }
        Ok(full)
    }
}

impl AllowanceUse {
    /// The first condition matters only to an allowance of under 150 KB, which would otherwise never have room.
    pub(super) fn lacks_room(self) -> bool {
        self.is_nearly_full() && self.used + MAX_COST > self.allowance - self.allowance / SLACK_PART
    }
}

impl Ledger {
    /// The widest live subtrees of admins that have no room, here or on a whole device.
    pub(crate) fn without_room(&self, view: &View) -> Result<Arc<[Subtree]>> {
        self.room.without_room(&self.options.allowances, view)
    }

    /// The widest live subtrees below `top` that have no room, those of devices too.
    pub(super) fn without_room_below(&self, view: &View, top: &Subtree) -> Result<Vec<Subtree>> {
        self.widest_below(view, top, |subtree| Ok(self.options.allowances.level(view, subtree)?.lacks_room()))
    }

    /// The widest live subtrees that are full, or may have been so before they got room.
    pub(super) fn maybe_once_full(&self, view: &View) -> Result<Vec<Subtree>> {
        let may_have_been_full = |it: &Subtree| self.options.allowances.may_have_been_full(view, it);
        let mut all = self.widest_below(view, &Subtree::default(), may_have_been_full)?;
        // The settings, a compaction and a growing store make room without any other trace.
        for Watched { subtree, .. } in self.store().watched() {
            if !all.iter().any(|wider| wider.holds(&subtree)) && view.first_revoked(&subtree)?.is_none() {
                all.push(subtree);
            }
        }
        Ok(all)
    }

    /// The widest live subtrees below `top` that are large enough to fill some allowance, and pass `test`.
    fn widest_below(
        &self,
        view: &View,
        top: &Subtree,
        test: impl Fn(&Subtree) -> Result<bool>,
    ) -> Result<Vec<Subtree>> {
        let allowances = &self.options.allowances;
        let least =
            (allowances.device_bytes.min(allowances.team_bytes).min(allowances.region_bytes) / 4 * 3).max(1);
        let (mut open, mut full) = (vec![top.clone()], Vec::new());
        while let Some(parent) = open.pop() {
            for subtree in self.room.large.of(view, &parent, least)? {
                if view.first_revoked(&subtree)?.is_none() {
                    let passes = !parent.is_empty() && test(&subtree)?;
                    if passes { full.push(subtree) } else { open.push(subtree) }
                }
            }
        }
        Ok(full)
    }
}

fn search_from_top(allowances: &Allowances, view: &View, large: &LargeChildren) -> Result<Vec<Subtree>> {
    let least = (allowances.least_for_admin() / 4 * 3).max(1);
    let (mut open, mut full) = (vec![Subtree::default()], Vec::new());
    while let Some(parent) = open.pop() {
        for subtree in large.of(view, &parent, least)? {
            let is_root = parent.is_empty();
            if view.first_revoked(&subtree)?.is_some()
                || !(is_root || view.entitlement(&subtree)?.admin_of.is_some())
            {
                continue;
            }
            let lacks_room = !is_root && allowances.lacks_room_at_peers(view, &subtree)?;
            if lacks_room { full.push(subtree) } else { open.push(subtree) }
        }
    }
    Ok(full)
}
