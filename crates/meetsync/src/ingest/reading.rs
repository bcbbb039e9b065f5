//! Reads the store and what it lacks as one value.
//!
//! A view of the store never changes. What the store lacks is kept in lists that do: an entry leaves its list once a
//! *later* view has its fact. So a caller who took the view first could find a fact in neither place. Those lists can
//! therefore be read only through a [`LedgerView`], which copies them before it takes its view.

use std::ops::Deref;

use super::Ledger;
use super::awaited::AwaitedList;
use super::gap::Cause;
use crate::revocations::LackedRevocations;
use crate::store::{Result, View};
use crate::trust::Trust;

/// The verdicts at one moment, with all that the device knew to be missing from them.
///
/// It has the methods of its [`Trust`], which go by the store alone. The exception is `standing`.
#[derive(Clone)]
pub struct LedgerView<'a> {
    pub(crate) ledger: &'a Ledger,
    pub(crate) revocations: LackedRevocations,
    pub(super) awaited: AwaitedList,
    /// Why the gap is open. It is empty if there is no gap.
    pub(super) gap: Vec<Cause>,
    trust: Trust<'a>,
}

impl Ledger {
    pub fn read(&self) -> Result<LedgerView<'_>> {
        self.read_with(|| self.trust())
    }

    /// As [`Self::read`], with the verdicts that `take` gives. It must take its view during the call.
    pub(crate) fn read_with<'a, E>(
        &'a self,
        take: impl FnOnce() -> Result<Trust<'a>, E>,
    ) -> Result<LedgerView<'a>, E> {
        // An entry can also move from a list to a later one of these, and is added there before it is taken out.
        let (revocations, awaited, gap) = (self.wal.lacked(), self.awaited.current(), self.gap.causes());
        Ok(LedgerView { ledger: self, revocations, awaited, gap, trust: take()? })
    }
}

impl<'a> LedgerView<'a> {
    pub fn trust(&self) -> &Trust<'a> {
        &self.trust
    }

    /// What was missing at this reading, held against a view that has been taken since.
    pub(crate) fn moved_on_to(self, later: View) -> Self {
        Self { trust: self.ledger.trust_at(later), ..self }
    }

    /// Whether a device that caught up from this view would lack nothing that this one knows to be missing.
    pub fn lacks_nothing_known(&self) -> Result<bool> {
        Ok(self.unvouched_subtrees()?.is_empty() && !self.knows_of_missing_rosters()?)
    }
}

impl<'a> Deref for LedgerView<'a> {
    type Target = Trust<'a>;

    fn deref(&self) -> &Trust<'a> {
        &self.trust
    }
}
