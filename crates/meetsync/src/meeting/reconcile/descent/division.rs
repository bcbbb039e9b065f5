//! One step down the tree: compare the parts of a slice, pick out the floods, and make slices of the rest.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use super::Descent;
use super::slice::{Part, Size, Slice};
use crate::meeting::flood::{self, Evidence, LEAST_FLOOD, Suspicion};
use crate::meeting::sets::{Aside, Gauge, MAX_PARTS, Selection};
use crate::meeting::{Failure, Result};
use crate::store::{self, Path, Section, View};
use crate::trust::Trust;

/// The dialer's answer to a survey.
pub struct Survey {
    pub parts: Vec<(ByteBuf, Gauge)>,
    pub coarse: bool,
}

impl Descent {
    pub(super) fn divide(
        &mut self,
        trust: &Trust,
        salt: &[u8; 32],
        slice: &Slice,
        theirs: Survey,
    ) -> Result<()> {
        let parent = slice.selection.first_path();
        let sizes = self.compare_parts(trust.view(), salt, slice, theirs)?;
        let Some(judged) = self.judge(trust.view(), slice, &sizes)? else {
            self.found.push(parent);
            return Ok(());
        };
        let mut parts = Vec::new();
        for ((path, size), suspicion) in sizes.into_iter().zip(judged) {
            if suspicion == Suspicion::Flood {
                self.found.push(path);
                continue;
            }
            let matters = slice.section == Section::Rest && size.backlog > 0;
            let newest_key = path.as_lane().and_then(|lane| lane.last().copied()).filter(|_| matters);
            let is_cut_off =
                slice.priority.is_cut_off || newest_key.map_or(Ok(false), |key| trust.is_revoked(&key))?;
            parts.push(Part { path, size, suspicion, is_cut_off });
        }
        let looks_for_small_floods = !self.goal.is_floods() && !self.goal.is_first_catch_up();
        let least_flood = if looks_for_small_floods { LEAST_FLOOD } else { u64::MAX };
        self.waiting.extend(slice.regroup(parts, !self.goal.is_careful(), least_flood));
        Ok(())
    }

    /// Every part that either side has, in order.
    fn compare_parts(
        &self,
        view: &View,
        salt: &[u8; 32],
        slice: &Slice,
        theirs: Survey,
    ) -> Result<Vec<(Path, Size)>> {
        let parent = slice.selection.first_path();
        let is_sound =
            |(branch, _): &(ByteBuf, Gauge)| !branch.is_empty() && Selection::is_short(&parent.join(branch));
        if theirs.parts.len() > MAX_PARTS || !theirs.parts.iter().all(is_sound) {
            return Err(Failure::Protocol("its store divides in a way that none can"));
        }
        let salt = self.goal.is_careful().then_some(salt);
        let (mine, _) = slice.selection.divide(view, &self.aside, theirs.coarse, salt)?;
        let mut gauges: BTreeMap<Path, [Gauge; 2]> =
            mine.into_iter().map(|(path, mine)| (path, [mine, Gauge::default()])).collect();
        for (branch, gauge) in theirs.parts {
            gauges.entry(parent.join(&branch)).or_default()[1] = gauge;
        }
        Ok(gauges.into_iter().map(|(path, [mine, theirs])| (path, Size::of(&mine, &theirs))).collect())
    }

    /// `None` if the slice as a whole is a flood.
    fn judge(
        &self,
        view: &View,
        slice: &Slice,
        sizes: &[(Path, Size)],
    ) -> store::Result<Option<Vec<Suspicion>>> {
        let parent = slice.selection.first_path();
        let has_room = self.aside.paths().len() + self.found.len() < Aside::MAX_PATHS;
        if self.goal.is_floods() || !has_room || self.aside.holds(&parent) {
            return Ok(Some(vec![Suspicion::Cleared; sizes.len()]));
        }
        let evidence = sizes.iter().map(|&(ref path, Size { mine, theirs, backlog })| {
            if self.aside.holds(path) {
                Evidence::of_held(path, 0)
            } else if self.goal.is_first_catch_up() {
                // However far it has come, a first catching up is judged as it would have been at its start.
                Evidence::of_held(path, mine.max(theirs))
            } else {
                Evidence { path, backlog, shared: mine.min(theirs), size: mine.max(theirs) }
            }
        });
        let children = if slice.section == Section::Rest { 0 } else { flood::children(view, &parent)? };
        Ok(flood::judge(&parent, slice.suspicion, &evidence.collect::<Vec<_>>(), children, LEAST_FLOOD))
    }
}
