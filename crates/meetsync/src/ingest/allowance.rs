//! How much of the disk each subtree may take, through what peers send.

use std::cmp::Reverse;
use std::collections::HashMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::{Enrollment, Fact, Key, Role};
use crate::store::{Result, Subtree, View, Watched};

const MB: u64 = 1_000_000;
/// A sponsor that repeats an enrollment more often than this, to raise its figure, is not heard.
const MAX_REPEATS: usize = 64;
/// The last 64th of an allowance is kept for the enrollments that come with the revocation of a trusted key.
const RESERVE_PART: u64 = 64;
/// Where an app has set allowances so small that this part would not hold them, they may be overdrawn by this much.
const LEAST_RESERVE_BYTES: u64 = 64 << 10;

/// The least that a subtree is allowed, in bytes of facts. In a large store it is allowed a share of the rest
/// instead, and its sponsor can raise it by enrolling the key again with a larger figure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowances {
    /// For a device, or else 0.5%.
    pub device_bytes: u64,
    /// For an admin whose scope has two segments or more, or else 4%.
    pub team_bytes: u64,
    /// For an admin whose scope has one segment, or else 16%. The empty scope has no limit.
    pub region_bytes: u64,
}

impl Default for Allowances {
    fn default() -> Self {
        Self { device_bytes: 8 * MB, team_bytes: 64 * MB, region_bytes: 256 * MB }
    }
}

/// A subtree's cost, against its allowance.
#[derive(Clone, Copy, Debug)]
pub struct Level {
    pub used: u64,
    /// `u64::MAX` if it has no limit.
    pub allowance: u64,
}

impl Level {
    pub fn is_nearly_full(self) -> bool {
        self.used >= self.allowance - self.allowance / 4
    }

    /// Whether it has reached into its reserve, and whether it has used that up.
    fn excess(self) -> (bool, bool) {
        let reserve = self.allowance / RESERVE_PART;
        let over = self.used.saturating_sub(self.allowance - reserve);
        (over > 0, over > reserve.max(LEAST_RESERVE_BYTES))
    }
}

impl Allowances {
    /// How full the subtree of an enrolled key is. `None` for a root, and if no enrollment of it is found.
    ///
    /// Only the device's own operator can put more in a subtree than it is allowed. That excess does not count
    /// against the keys above, which would otherwise decline their other teams' work. All such are `watched`.
    pub(crate) fn level(&self, view: &View, subtree: &Subtree, watched: &[Watched]) -> Result<Option<Level>> {
        let below = watched
            .iter()
            .map(|watched| &watched.subtree)
            .filter(|below| subtree.holds(below) && *below != subtree);
        let mut excesses: Vec<(&Subtree, u64)> = Vec::new();
        let mut level = None;
        for next in below.sorted_by_key(|below| Reverse(below.len())).chain([subtree]) {
            let excess: u64 =
                excesses.iter().filter(|(below, _)| next.holds(below)).map(|(_, excess)| excess).sum();
            level = self
                .gross_level(view, next)?
                .map(|level| Level { used: level.used.saturating_sub(excess), ..level });
            excesses.extend(level.map(|level| (next, level.used.saturating_sub(level.allowance))));
        }
        Ok(level)
    }

    fn gross_level(&self, view: &View, subtree: &Subtree) -> Result<Option<Level>> {
        let Some((key, sponsor)) = subtree.split_last() else { return Ok(None) };
        let used = view.cost_of_subtree(subtree)?;
        let mut allowance = None;
        for link in view.enrollments(key)?.take(MAX_REPEATS) {
            let link = link?;
            if *link.chain == *sponsor {
                allowance = allowance
                    .max(Some(self.under(link.enrollment(), view.usage().cost.saturating_sub(used))));
            }
        }
        Ok(allowance.map(|allowance| Level { used, allowance }))
    }

    /// What an enrollment allows, where all other subtrees together cost `rest`.
    fn under(&self, enrollment: &Enrollment, rest: u64) -> u64 {
        let (floor, thousandths) = match (enrollment.role, enrollment.scope.segments()) {
            (Role::Device | Role::Subkey, _) => (self.device_bytes, 5),
            (Role::Admin, 0) => (u64::MAX, 0),
            (Role::Admin, 1) => (self.region_bytes, 160),
            (Role::Admin, _) => (self.team_bytes, 40),
        };
        floor.max(rest / 1000 * thousandths).max(u64::from(enrollment.allowance_mb) * MB)
    }
}

/// The allowances, during one commit.
pub(super) struct Meter {
    allowances: Allowances,
    watched: Vec<Watched>,
    /// The subtrees that were worth measuring exactly.
    levels: HashMap<Subtree, Level>,
    /// What the current group has added to them.
    unsettled: Vec<(Subtree, u64)>,
}

impl Meter {
    pub fn new(allowances: Allowances, watched: Vec<Watched>) -> Self {
        Self { allowances, watched, levels: HashMap::new(), unsettled: Vec::new() }
    }

    /// Counts a valid fact that is about to be added. Returns the widest subtree that it would overfill, if any.
    ///
    /// The subtrees of the keys in `exempt` refuse nothing, and neither do those below them. They are still
    /// measured, so that their excess does not count against the keys above.
    pub fn charge(
        &mut self,
        view: &View,
        fact: &Fact,
        exempt: &[Key],
        may_use_reserve: impl Fn() -> Result<bool>,
    ) -> Result<Option<Subtree>> {
        let cost = u64::from(view.cost_of(fact)?);
        let (mut next, mut overfilled) = (fact.via(), None);
        while let Some(link) = view.named_link(&next)?.filter(|_| cost > 0) {
            next = link.fact.via();
            let enrollment = link.enrollment();
            let is_exempt = exempt.contains(&enrollment.key);
            overfilled.take_if(|_| is_exempt);
            let used = view.usage().at_most(&enrollment.key);
            let allowance = self.allowances.under(enrollment, view.usage().cost.saturating_sub(used));
            if !(Level { used: used + cost, allowance }).is_nearly_full() {
                continue;
            }
            let subtree = link.chain.child(enrollment.key);
            let level = match self.levels.get(&subtree) {
                Some(level) => *level,
                None => {
                    self.allowances.level(view, &subtree, &self.watched)?.unwrap_or(Level { used, allowance })
                }
            };
            let level = Level { used: level.used + cost, ..level };
            let (needs_reserve, exceeds_reserve) = level.excess();
            if !is_exempt && (exceeds_reserve || (needs_reserve && !may_use_reserve()?)) {
                overfilled = Some(subtree.clone());
            }
            self.unsettled.push((subtree.clone(), cost));
            self.levels.insert(subtree, level);
        }
        Ok(overfilled)
    }

    /// Ends a group. One that was not stored must not count, or repeating it would make a subtree seem full.
    pub fn settle(&mut self, was_stored: bool) {
        for (subtree, cost) in self.unsettled.drain(..).filter(|_| !was_stored) {
            self.levels.entry(subtree).and_modify(|level| level.used -= cost);
        }
    }

    pub fn nearly_full(self) -> impl Iterator<Item = Subtree> {
        self.levels.into_iter().filter(|(_, level)| level.is_nearly_full()).map(|(subtree, _)| subtree)
    }
}
