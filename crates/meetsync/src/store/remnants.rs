//! Looks up the enrollments that a repair has lost and that are back, to rebuild the records that referred to them.

use itertools::Itertools;

use super::Store;
use super::error::Result;
use super::index::schema;
use super::log::{HeldEnrollments, Position, RemnantStep};
use super::view::View;
use crate::fact::{Fact, Key, verify_on};

impl View {
    pub fn may_have_remnants(&self) -> bool {
        self.log.may_have_remnants()
    }

    /// Whether the enrollment of an admin or a device lies at `start` or later.
    pub fn has_card_since(&self, start: Position) -> Result<bool> {
        let mut scan = self.index.scan(&schema::spare_cards())?;
        scan.skip_to(&schema::spare_cards().with(start))?;
        Ok(scan.entry().is_some())
    }

    /// One step of the search for records that the repair could not read. It gives only facts that are not held.
    pub(crate) fn rebuild_remnants(&self, from: Position) -> Result<RemnantStep> {
        let mut step = self.log.rebuild_remnants(from, self)?;
        for fact in std::mem::take(&mut step.facts) {
            step.facts.extend(self.get(&fact.id())?.is_none().then_some(fact));
        }
        Ok(step)
    }
}

impl Store {
    /// Whether to rewrite the log now would drop a remnant that maintenance can take back, or may once the device has
    /// caught up.
    pub(super) fn has_remnants_to_keep(&self, view: &View) -> Result<bool> {
        let mut next = view.may_have_remnants().then_some(0);
        while let Some(from) = next {
            let step = view.rebuild_remnants(from)?;
            if step.first_left.is_some() && !self.is_caught_up() {
                return Ok(true);
            }
            // What a thief has planted, and is never taken, must not put that off for good.
            for fact in verify_on(self.options.verify_threads, view.network(), &step.facts).iter().flatten() {
                if (self.options.is_authorised)(view, fact)? {
                    return Ok(true);
                }
            }
            next = step.next;
        }
        Ok(false)
    }
}

impl HeldEnrollments for View {
    fn signers_with(&self, prefix: &[u8]) -> Result<Vec<Fact>> {
        self.listed(schema::signers().starting_with(prefix))?.map_ok(|record| record.fact).collect()
    }

    fn keys_with(&self, prefix: &[u8]) -> Result<Vec<Key>> {
        let records = self.listed(schema::enrollments().starting_with(prefix))?;
        records
            .process_results(|records| records.filter_map(|record| record.fact.subject()).unique().collect())
    }
}
