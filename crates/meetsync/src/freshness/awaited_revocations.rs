//! Which answers and bulletins an awaited revocation stops.
//!
//! The wait is noted for the subtree that had no room. But a revocation ends a key under all its sponsors, so the wait
//! follows each key of that subtree to its other chains. That gives a false account no new power, since the subtree's top
//! could revoke those keys. A root has no sponsor, and so no other chain.

use super::{AnswerContext, NoAnswer, Staleness};
use crate::ingest::Awaited;
use crate::store::{Result, Subtree};
use crate::trust::Grant;

impl AnswerContext<'_> {
    /// Why `grant` gives no yes, if the revocation of a key on its chain may be awaited.
    pub(super) fn awaited_revocation_on(&self, grant: &Grant) -> Result<Option<Staleness>, NoAnswer> {
        if !self.awaits_any_revocation()? {
            return Ok(None);
        }
        let (view, mut sponsors) = (self.trust.view(), vec![grant.chain.clone()]);
        for key in grant.subtree().iter() {
            let others = self.trust.live_grants(key)?.into_iter();
            sponsors.extend(others.map(|it| if *key == grant.key { it.chain } else { it.subtree() }));
        }
        self.awaited(|fact| fact.may_revoke(view, grant, &sponsors))
    }

    pub(super) fn awaits_any_revocation(&self) -> Result<bool> {
        Ok(self.trust.awaited(|fact| Ok(fact.is_of_revocations()))?.is_some())
    }

    /// The subtree in which `fact` is awaited, and the other subtrees of the key at its top.
    pub(super) fn subtrees_awaiting(&self, fact: Awaited) -> Result<Vec<Subtree>> {
        let grants = fact.chain.last().map(|top| self.trust.live_grants(top)).transpose()?;
        let mut subtrees = Vec::from_iter(grants.iter().flatten().map(Grant::subtree));
        // A peer's account can name a chain that no enrollment bears out.
        if !fact.is_lasting()
            && !subtrees.contains(&fact.chain)
            && !fact.may_be_handed_over(self.trust.view())?
        {
            subtrees.clear();
        }
        subtrees.push(fact.chain);
        Ok(subtrees)
    }
}
