//! Who works on the list of orphans, and when.
//!
//! Maintenance keeps it up to date. A meeting does only a little of that while it has anything else to do, and the rest
//! once it has not. Nobody sees a list that is behind, and nobody holds its lock for more than one piece.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::list::{Orphans, WHOLE_PIECE};
use super::{OrphanOffer, digest_of, offer};
use crate::ingest::Ledger;
use crate::store::{Result, View};

/// An offer from up to so many orphans is made in a few milliseconds.
const QUICKLY_OFFERED: usize = 1024;
/// So many new revocations are not worth waking maintenance for, unless they may call for a long offer.
const FEW_REVOCATIONS: usize = 16;

impl Ledger {
    /// A digest of the keys of the orphans. `None` if they cannot be listed in about so many `reads`.
    pub(crate) fn orphans_digest(&self, reads: u64) -> Result<Option<[u8; 32]>> {
        self.if_soon_listed(reads, |orphans| {
            *orphans.digest.get_or_insert_with(|| digest_of(orphans.by_key.keys()))
        })
    }

    /// Whether [`Self::offered_orphans`] would return at once, after about so many `reads`.
    pub(crate) fn can_offer_orphans(&self, reads: u64) -> Result<bool> {
        Ok(self.if_soon_listed(reads, |orphans| !lacks_slow_offer(orphans))? == Some(true))
    }

    /// Does all the work that is left on the list, and calls `pause` between the pieces.
    pub(crate) fn list_orphans(&self, pause: &dyn Fn()) -> Result<()> {
        while self.after_piece(WHOLE_PIECE, |_, _| Ok(()))?.is_none() {
            pause();
        }
        Ok(())
    }

    pub(crate) fn offered_orphans(&self) -> Result<Arc<OrphanOffer>> {
        let (view, edition, by_key, offer) = self.with_orphans(|view, orphans| {
            Ok((view.clone(), orphans.edition, orphans.by_key.clone(), orphans.offer.clone()))
        })?;
        if let Some(offer) = offer {
            return Ok(offer);
        }
        let offer = Arc::new(offer::choose(&view, &by_key)?);
        let is_same = |kept: &&mut Orphans| (kept.generation, kept.edition) == (view.generation(), edition);
        if let Some(kept) = self.orphans.orphans.lock().as_mut().filter(is_same) {
            kept.offer = Some(offer.clone());
        }
        Ok(offer)
    }

    pub(crate) fn orphans_need_maintenance(&self) -> bool {
        let (Some(failed_at), Ok(view)) = (self.orphans.upkeep.try_lock(), self.store().view()) else {
            return false;
        };
        *failed_at != Some((view.generation(), view.end())) && self.is_upkeep_due(&view)
    }

    /// Does one piece, and returns whether another may be due. A long offer is one piece, so that waits until `is_idle`.
    pub(crate) fn maintain_orphans(&self, is_idle: bool) -> bool {
        let (Some(mut failed_at), Ok(view)) = (self.orphans.upkeep.try_lock(), self.store().view()) else {
            return false;
        };
        let now = Some((view.generation(), view.end()));
        if *failed_at == now || !self.is_upkeep_due(&view) {
            return false;
        }
        self.keep_up(&view, is_idle).unwrap_or_else(|error| {
            tracing::warn!(%error, "could not list the revocations of keys that have no live enrollment");
            *failed_at = now;
            // It may have found damage.
            true
        })
    }

    fn is_upkeep_due(&self, view: &View) -> bool {
        // A meeting that has the lock wakes maintenance when it ends.
        let Some(kept) = self.orphans.orphans.try_lock() else {
            return self.orphans.is_far_behind.load(Relaxed);
        };
        match kept.as_ref().filter(|kept| kept.generation == view.generation()) {
            Some(orphans) => {
                let few = if orphans.by_key.len() > QUICKLY_OFFERED { 0 } else { FEW_REVOCATIONS };
                lacks_slow_offer(orphans) || orphans.is_behind(view, few).unwrap_or(true)
            }
            // A start alone reads no revocation. The first new fact begins the list, or a meeting does.
            None => self.orphans.at_start != Some((view.generation(), view.end())),
        }
    }

    fn keep_up(&self, view: &View, is_idle: bool) -> Result<bool> {
        let Some(lacks_offer) = self.after_piece(WHOLE_PIECE, |_, orphans| Ok(lacks_slow_offer(orphans)))?
        else {
            return Ok(true);
        };
        self.revoked_digest(view)?;
        if lacks_offer && is_idle {
            self.offered_orphans()?;
        }
        Ok(lacks_offer)
    }

    /// Calls `work` with the list as it is now, however long that takes.
    pub(super) fn with_orphans<T>(
        &self,
        mut work: impl FnMut(&View, &mut Orphans) -> Result<T>,
    ) -> Result<T> {
        loop {
            if let Some(result) = self.after_piece(WHOLE_PIECE, &mut work)? {
                return Ok(result);
            }
        }
    }

    fn if_soon_listed<T>(&self, reads: u64, work: impl FnOnce(&mut Orphans) -> T) -> Result<Option<T>> {
        // Otherwise it would wait for the lock behind one piece after another.
        if self.orphans.is_far_behind.load(Relaxed) {
            return Ok(None);
        }
        self.after_piece(reads.min(WHOLE_PIECE), |_, orphans| Ok(work(orphans)))
    }

    /// Works on the list for about so many `reads`, and calls `work` if that has brought it up to date.
    fn after_piece<T>(
        &self,
        reads: u64,
        work: impl FnOnce(&View, &mut Orphans) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut kept = self.orphans.orphans.lock();
        let view = self.store().view()?;
        kept.take_if(|kept| kept.generation != view.generation());
        let orphans = kept.get_or_insert_with(|| Orphans::new(&view));
        let is_listed = orphans.catch_up(&view, reads);
        self.orphans.is_far_behind.store(reads == WHOLE_PIECE && matches!(is_listed, Ok(false)), Relaxed);
        is_listed?.then(|| work(&view, orphans)).transpose()
    }
}

fn lacks_slow_offer(orphans: &Orphans) -> bool {
    orphans.offer.is_none() && orphans.by_key.len() > QUICKLY_OFFERED
}
