//! Takes back the facts that a repair could not read because every copy of a card was lost.

use itertools::Itertools;
use parking_lot::Mutex;

use super::{Delivery, Ledger};
use crate::store::{Generation, Position, Result, Returned, StoreError, View};

/// What the last search that ended had to go on.
const NOTE: &str = "remnants";
const FACTS_PER_COMMIT: usize = 1024;

/// The store as it was when maintenance last looked.
#[derive(Default)]
pub(super) struct Remnants(Mutex<Option<(Generation, Position)>>);

impl Ledger {
    pub(crate) fn remnants_need_maintenance(&self) -> bool {
        self.store().view().is_ok_and(|view| {
            view.may_have_remnants()
                && *self.remnants.0.lock() != Some((view.generation(), view.end()))
                && self.search_due(&view).is_ok_and(|due| due.is_some())
        })
    }

    /// Searches if more enrollments have come, and returns whether it did.
    pub fn take_back_remnants(&self) -> Result<bool> {
        let Some(view) = self.store().view().ok().filter(View::may_have_remnants) else { return Ok(false) };
        let now = Some((view.generation(), view.end()));
        if std::mem::replace(&mut *self.remnants.0.lock(), now) == now {
            return Ok(false);
        }
        let Some(returned) = self.search_due(&view)? else { return Ok(false) };
        for facts in view.rebuild_remnants()?.chunks(FACTS_PER_COMMIT) {
            self.store().make_room_in_memory()?;
            // A thief may have planted the record, so it gets no more credit than a peer.
            let groups = facts.iter().map(|fact| vec![fact.clone()]).collect_vec();
            if self.deliver(&groups, || {})?.iter().any(Delivery::is_declined) {
                return Err(StoreError::Full);
            }
        }
        self.store().write_note(NOTE, &returned).map(|()| true)
    }

    fn search_due(&self, view: &View) -> Result<Option<Returned>> {
        Ok(view.returned()?.filter(|returned| self.store().read_note(NOTE) != Some(*returned)))
    }
}
