//! Takes back the facts that a repair could not decode, because every copy of a signer summary was lost.

use parking_lot::Mutex;

use super::{Intake, Ledger, Refusal};
use crate::platform::work;
use crate::store::{Position, Result, StoreError, UndecodableSearch, View};

const FACTS_PER_COMMIT: usize = 1024;

/// Held for the whole of a step.
pub(super) type UndecodableRecords = Mutex<SearchState>;

#[derive(Default)]
pub(super) struct SearchState {
    /// `None` until the note has been read.
    search: Option<UndecodableSearch>,
    /// Where the log ended after the latest step.
    searched_up_to: Position,
    /// Where it ended when maintenance last had nothing to do here, or failed.
    looked_at: Option<Position>,
}

impl Ledger {
    pub(crate) fn undecodable_need_maintenance(&self) -> bool {
        let Some(view) = self.store().view().ok().filter(View::may_have_undecodable) else { return false };
        self.undecodable.try_lock().is_some_and(|mut state| {
            state.looked_at != Some(view.end()) && self.due_search(&mut state).is_ok_and(|due| due.is_some())
        })
    }

    /// Makes one step of the search if that is due, and returns whether it did.
    pub fn take_back_undecodable(&self) -> Result<bool> {
        let Some(view) = self.store().view().ok().filter(View::may_have_undecodable) else {
            return Ok(false);
        };
        let mut state = self.undecodable.lock();
        if state.looked_at.replace(view.end()) == Some(view.end()) {
            return Ok(false);
        }
        self.search_step(&mut state)
    }

    /// Takes back all the facts that the held enrollments make decodable, and returns whether `seen` has them already.
    /// If not, an answer from `seen` could rest on an older roster than one that was acknowledged.
    pub(crate) fn settle_undecodable(&self, seen: &View) -> Result<bool> {
        // A device that has lost its past answers nothing anyway until it has caught up.
        if !seen.may_have_undecodable()
            || !(self.store().is_caught_up() || self.store().needs_no_confirming())
        {
            return Ok(true);
        }
        work::check_may_read()?;
        let mut state = self.undecodable.lock();
        while self.search_step(&mut state)? {}
        Ok(seen.end() >= state.searched_up_to)
    }

    /// Searches to the end, and returns whether any undecodable record still lacks an enrollment.
    pub(crate) fn has_undecodable_left(&self) -> Result<bool> {
        if !self.store().view()?.may_have_undecodable() {
            return Ok(false);
        }
        let mut state = self.undecodable.lock();
        while self.search_step(&mut state)? {}
        Ok(state.search.as_ref().is_some_and(UndecodableSearch::has_any_left))
    }

    fn search_step(&self, state: &mut SearchState) -> Result<bool> {
        let Some((search, view)) = self.due_search(state)? else { return Ok(false) };
        let (facts, rosters, next) = search.step(&view)?;
        if self.store().has_lost_index() {
            self.awaited.add_unstored(rosters);
        }
        for facts in facts.chunks(FACTS_PER_COMMIT) {
            self.store().make_room_in_memory()?;
            // They were acknowledged, so no allowance keeps them out. A thief may have planted one, so they are verified.
            if self.add(facts)?.contains(&Intake::Refused(Refusal::DiskFull)) {
                return Err(StoreError::Full);
            }
        }
        let searched_up_to = self.store().view()?.end();
        self.store().note_undecodable_search(&next);
        *state = SearchState { search: Some(next), searched_up_to, looked_at: None };
        Ok(true)
    }

    /// The search and a view of its log, if a step is due.
    fn due_search<'s>(&self, state: &'s mut SearchState) -> Result<Option<(&'s UndecodableSearch, View)>> {
        loop {
            let search = state.search.take().map_or_else(|| self.store().undecodable_search(), Ok)?;
            let view = self.store().view()?;
            // A repair or a compaction begins a new search.
            if search.lineage == self.store().lineage() {
                let search = state.search.insert(search);
                return Ok(search.is_due(&view)?.then_some((search, view)));
            }
        }
    }
}
