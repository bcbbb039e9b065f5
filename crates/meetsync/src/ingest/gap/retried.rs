//! Ends the [cause](Cause::Import) of a failed import once its facts have come in any other way: in another order, in
//! other batches, or by a meeting.
//!
//! The wait for that cause lists the rosters and admins that the disk has declined. The list can only end the wait
//! sooner. So a wait whose list had no place, or was not saved, lasts until the same batch is imported.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;

use super::{Cause, Gap, Waits};
use crate::fact::{Fact, FactId};
use crate::ingest::{Intake, Ledger, Refusal};

impl Gap {
    /// Does nothing unless the gap is open for `cause`.
    fn list_missed(&self, cause: Cause, missed: Vec<FactId>, is_low_on_space: bool) {
        let (_turn, before) = (self.started.lock(), self.waits());
        let Some(place) = before.all.iter().position(|wait| wait.cause == cause) else { return };
        let mut waits = Waits { is_low_on_space, ..Waits::clone(&before) };
        waits.all[place].missed = missed;
        let has_place = waits.all.iter().map(|wait| wait.missed.len()).sum::<usize>() <= self.most_imports();
        if !has_place || waits.all == before.all {
            return;
        }
        if is_low_on_space {
            *self.waits.lock() = Arc::new(waits);
        } else {
            self.save(waits);
        }
    }

    /// Takes the facts that have come off the lists, and ends each wait whose list that leaves empty.
    fn strike(&self, come: &HashSet<FactId>) {
        let _turn = self.started.lock();
        let mut waits = Waits::clone(&self.waits());
        waits.all.retain_mut(|wait| {
            let struck = wait.missed.extract_if(.., |id| come.contains(id)).count();
            struck == 0 || !wait.missed.is_empty()
        });
        self.save(waits);
    }
}

impl Ledger {
    /// To be called once the `declined` facts of the import that `cause` names have been noted as dropped.
    pub(in crate::ingest) fn list_missed<'f>(&self, cause: Cause, declined: impl Iterator<Item = &'f Fact>) {
        let missed = declined.filter(|fact| fact.can_change_a_roster()).map(Fact::id).unique().collect();
        self.gap.list_missed(cause, missed, self.store().is_low_on_space());
    }

    /// Strikes the missed facts that the store holds, and those that an import has just `handed_in` with a final
    /// outcome. A failed read strikes none.
    pub(in crate::ingest) fn review_missed<'f>(
        &self,
        handed_in: impl Iterator<Item = (&'f Fact, &'f Intake)>,
    ) {
        let waits = self.gap.waits();
        let mut come: HashSet<FactId> = waits.all.iter().flat_map(|wait| &wait.missed).copied().collect();
        if come.is_empty() {
            return;
        }
        let settled = handed_in.filter(|(_, intake)| self.is_final(intake)).map(|(fact, _)| fact.id());
        let (settled, view): (HashSet<FactId>, _) = (settled.collect(), self.store().view());
        let is_held = |id: &FactId| view.as_ref().is_ok_and(|view| matches!(view.get(id), Ok(Some(_))));
        come.retain(|id| settled.contains(id) || is_held(id));
        if !come.is_empty() {
            self.gap.strike(&come);
        }
    }

    /// Whether the fact could have fared no better in its first batch.
    fn is_final(&self, intake: &Intake) -> bool {
        match intake {
            Intake::Stored | Intake::AlreadyHeld => true,
            // A partial store may have refused the signer's enrollment because that came alone.
            Intake::Pending => self.store().keep().is_none(),
            Intake::Refused(refusal) => matches!(refusal, Refusal::Unauthorised(_) | Refusal::NotKept),
        }
    }
}
