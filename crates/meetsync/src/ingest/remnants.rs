//! Takes back the facts that a repair could not read because every copy of a card was lost.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Intake, Ledger, Refusal};
use crate::store::{Generation, Lineage, Position, Result, StoreError, View};

/// It has the latest [`Pass`]. If it is lost or old, more is searched.
const NOTE: &str = "remnants";
const FACTS_PER_COMMIT: usize = 1024;

#[derive(Default)]
pub(super) struct Remnants {
    /// The store as it was when maintenance last had nothing to do here, or failed.
    looked_at: Mutex<Option<(Generation, Position)>>,
    /// The store whose answers need not wait for the search any more.
    settled: Mutex<Option<Generation>>,
}

/// One pass over the remnants. The first follows the repair. While some are left, each new enrollment asks for another.
#[derive(Serialize, Deserialize)]
struct Pass {
    lineage: Lineage,
    /// Where the log ended when it began.
    began_at: Position,
    /// `None` once it has ended.
    next: Option<Position>,
    first_left: Option<Position>,
    /// A pass has ended since the device caught up.
    is_settled: bool,
}

impl Ledger {
    pub(crate) fn remnants_need_maintenance(&self) -> bool {
        self.store().view().is_ok_and(|view| {
            view.may_have_remnants()
                && *self.remnants.looked_at.lock() != Some((view.generation(), view.end()))
                && self.pass_due(&view).is_ok_and(|due| due.is_some())
        })
    }

    /// Makes one step of the search if that is due, and returns whether it did.
    pub fn take_back_remnants(&self) -> Result<bool> {
        let Some(view) = self.store().view().ok().filter(View::may_have_remnants) else { return Ok(false) };
        let now = Some((view.generation(), view.end()));
        if std::mem::replace(&mut *self.remnants.looked_at.lock(), now) == now {
            return Ok(false);
        }
        self.search_step(&view)
    }

    fn search_step(&self, view: &View) -> Result<bool> {
        let Some(pass) = self.pass_due(view)? else { return Ok(false) };
        self.store().write_note(NOTE, &self.go_on(view, pass)?)?;
        *self.remnants.looked_at.lock() = None;
        Ok(true)
    }

    fn go_on(&self, view: &View, pass: Pass) -> Result<Pass> {
        let step = view.rebuild_remnants(pass.next.unwrap_or_default())?;
        for facts in step.facts.chunks(FACTS_PER_COMMIT) {
            self.store().make_room_in_memory()?;
            // They were acknowledged, so no allowance keeps them out. A thief may have planted one, so they are verified.
            if self.add(facts)?.contains(&Intake::Refused(Refusal::DiskFull)) {
                return Err(StoreError::Full);
            }
        }
        // The lineage may be that of a repair that came after the view was taken.
        view.check()?;
        let first_left = pass.first_left.or(step.first_left);
        Ok(Pass { next: step.next, first_left, ..pass })
    }

    /// Takes back what the enrollments that came with catching up allow, or an answer could rest on an older roster than
    /// one that was acknowledged. Answers wait for no later pass, since any thief's enrollment can ask for one.
    pub(crate) fn settle_remnants(&self) -> Result<()> {
        let Some(view) = self.store().view().ok().filter(View::may_have_remnants) else { return Ok(()) };
        let mut settled = self.remnants.settled.lock();
        if *settled == Some(view.generation()) || !self.store().is_caught_up() {
            return Ok(());
        }
        // This one has all that catching up has brought.
        let view = self.store().view()?;
        if let Some(mut pass) = self.pass_due(&view)?.filter(|pass| !pass.is_settled) {
            // A pass that is under way may have gone by some before their enrollments came.
            if pass.first_left.is_some() && view.has_card_since(pass.began_at)? {
                pass = Pass { began_at: view.end(), next: pass.first_left, first_left: None, ..pass };
            }
            while pass.next.is_some() {
                pass = self.go_on(&self.store().view()?, pass)?;
                view.check()?;
                pass.is_settled = pass.next.is_none();
                // It only saves work.
                drop(self.store().write_note(NOTE, &pass));
            }
        }
        *settled = Some(view.generation());
        Ok(())
    }

    /// Searches to the end, and returns whether any remnant still lacks an enrollment.
    pub(crate) fn has_remnants_left(&self) -> Result<bool> {
        if !self.store().view()?.may_have_remnants() {
            return Ok(false);
        }
        // Also where maintenance has failed, or is in the middle of a step.
        while self.search_step(&self.store().view()?)? {}
        let pass = self.store().read_note::<Pass>(NOTE).filter(|pass| pass.lineage == self.store().lineage());
        Ok(pass.is_none_or(|pass| pass.next.is_some() || pass.first_left.is_some()))
    }

    fn pass_due(&self, view: &View) -> Result<Option<Pass>> {
        let lineage = self.store().lineage();
        let begin = |from, is_settled| Pass {
            lineage,
            began_at: view.end(),
            next: Some(from),
            first_left: None,
            is_settled,
        };
        Ok(match self.store().read_note::<Pass>(NOTE).filter(|pass| pass.lineage == lineage) {
            None => Some(begin(0, false)),
            Some(pass) if pass.next.is_some() => Some(pass),
            Some(Pass { first_left: Some(from), began_at, is_settled, .. })
                if view.has_card_since(began_at)? =>
            {
                Some(begin(from, is_settled))
            }
            Some(_) => None,
        })
    }
}
