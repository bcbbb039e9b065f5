//! Decides which thread works on the list of unattached revocations, and when.
//!
//! Maintenance keeps the list up to date. A meeting does only a little of that work while it has anything else to do,
//! and the rest afterwards. No thread holds the list's lock for more than one piece. A thread that waits for the list
//! gets one that is at least as recent as the start of the wait. It does not wait for facts that arrive later, since a
//! thief can keep those coming for ever.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use parking_lot::Mutex;

use super::list::{Unattached, UnattachedRevocation, WHOLE_PIECE};
use super::table::Changes;
use super::{UnattachedOffer, digest_of, offer};
use crate::fact::Key;
use crate::store::{Generation, Position, Result, Store, View};

/// An offer from up to this many revocations is made in a few milliseconds.
const QUICKLY_OFFERED: usize = 1024;
/// This many new revocations are not worth waking maintenance for, unless they may call for a long offer.
const FEW_REVOCATIONS: usize = 16;

#[derive(Default)]
pub(crate) struct UnattachedList {
    listed: Mutex<Option<Unattached>>,
    /// Held while an offer is made, so that concurrent meetings share one. It is taken before `listed`.
    choosing: Mutex<()>,
    /// The list has missed a change. This is a flag, since the commit that made the change may hold the list's lock.
    is_outdated: AtomicBool,
    /// A whole piece of work on it has left more to do.
    is_far_behind: AtomicBool,
    /// How many unattached revocations there were when maintenance last made an offer, or 0 if a meeting has asked for
    /// one since.
    offered_in_vain: AtomicUsize,
    /// Maintenance holds this lock while it works on the list. It guards the version of the store at which that work
    /// last failed.
    upkeep: Mutex<Option<(Generation, Position)>>,
    at_start: Option<(Generation, Position)>,
}

impl UnattachedList {
    pub fn new(store: &Store) -> Self {
        Self { at_start: store.view().ok().map(|view| (view.generation(), view.end())), ..Self::default() }
    }

    /// A digest of the keys of the unattached revocations. `None` if they cannot be listed in about so many `reads`.
    pub fn digest(&self, store: &Store, reads: u64) -> Result<Option<[u8; 32]>> {
        self.if_soon_listed(store, reads, digest)
    }

    /// The same, but it also covers the revocations that a refused thief may have planted.
    pub fn digest_with_planted(&self, store: &Store, reads: u64) -> Result<Option<[u8; 32]>> {
        self.if_soon_listed(store, reads, |unattached| match (digest(unattached), &*unattached.planted) {
            (digest, []) => digest,
            (digest, planted) => blake3::keyed_hash(&digest, planted.as_flattened()).into(),
        })
    }

    /// Whether [`Self::offer`] would return at once, after about so many `reads`.
    pub fn can_offer(&self, store: &Store, reads: u64) -> Result<bool> {
        self.offered_in_vain.store(0, Relaxed);
        Ok(self.if_soon_listed(store, reads, |unattached| !lacks_slow_offer(unattached))? == Some(true))
    }

    /// Does one piece of the work, and returns whether one pass has ended since the first call with this `wanted`.
    pub fn finish_pass(&self, store: &Store, wanted: &mut Option<Position>) -> Result<bool> {
        let wanted = |view: &View, unattached: &Unattached| {
            view.end().min(*wanted.get_or_insert_with(|| unattached.next_end(view)))
        };
        Ok(self.after_piece(store, wanted, WHOLE_PIECE, |_, _| Ok(()))?.is_some())
    }

    /// An offer from at least the unattached revocations that are held now. It calls `pause` between the pieces of the
    /// work.
    pub fn offer(&self, store: &Store, pause: &dyn Fn()) -> Result<Arc<UnattachedOffer>> {
        let at_start = store.view()?;
        let (view, edition, (mut by_key, planted), offer) = self.with(store, pause, |view, unattached| {
            Ok((
                view.clone(),
                unattached.edition,
                (unattached.by_key.clone(), unattached.planted.clone()),
                unattached.offer.clone(),
            ))
        })?;
        let mut missing = Changes::default();
        for (key, unattached_revocation) in enrolled_since(&at_start, &view)? {
            if by_key.get(&key).is_none() {
                missing.insert(key, Some(unattached_revocation));
            }
        }
        if !missing.is_empty() {
            Arc::make_mut(&mut by_key).apply(missing);
            return Ok(Arc::new(offer::choose(&view, &by_key, &planted)?));
        }
        if let Some(offer) = offer {
            return Ok(offer);
        }
        let is_same =
            |kept: &&mut Unattached| (kept.generation, kept.edition) == (view.generation(), edition);
        let _choosing = self.choosing.lock();
        let made_meanwhile = self.listed.lock().as_mut().filter(is_same).and_then(|kept| kept.offer.clone());
        if let Some(offer) = made_meanwhile {
            return Ok(offer);
        }
        let offer = Arc::new(offer::choose(&view, &by_key, &planted)?);
        if let Some(kept) = self.listed.lock().as_mut().filter(is_same) {
            kept.offer = Some(offer.clone());
        }
        Ok(offer)
    }

    /// For a change that revokes no key anew and enrolls none, which is all that the list looks for.
    pub(in crate::ingest) fn start_again(&self) {
        self.is_outdated.store(true, Release);
    }

    pub fn release_memory(&self) {
        self.listed.lock().iter_mut().for_each(|unattached| unattached.signers = Default::default());
    }

    pub fn needs_maintenance(&self, store: &Store) -> bool {
        let (Some(failed_at), Ok(view)) = (self.upkeep.try_lock(), store.view()) else {
            return false;
        };
        *failed_at != Some((view.generation(), view.end())) && self.is_upkeep_due(&view)
    }

    /// Does one piece, and returns whether another may be due. A long offer is one piece, so that waits until `is_idle`.
    pub fn maintain(&self, store: &Store, is_idle: bool) -> bool {
        let (Some(mut failed_at), Ok(view)) = (self.upkeep.try_lock(), store.view()) else {
            return false;
        };
        let now = Some((view.generation(), view.end()));
        if *failed_at == now || !self.is_upkeep_due(&view) {
            return false;
        }
        self.keep_up(store, is_idle).unwrap_or_else(|error| {
            tracing::warn!(%error, "could not list the revocations of keys that have no live enrollment");
            *failed_at = now;
            // It may have found damage.
            true
        })
    }

    fn is_upkeep_due(&self, view: &View) -> bool {
        // A meeting that has the lock wakes maintenance when it ends.
        let Some(kept) = self.listed.try_lock() else {
            return self.is_far_behind.load(Relaxed);
        };
        match kept.as_ref().filter(|kept| kept.generation == view.generation()) {
            Some(unattached) => {
                let few = if unattached.by_key.len() > QUICKLY_OFFERED { 0 } else { FEW_REVOCATIONS };
                self.is_offer_due(unattached) || unattached.is_behind(view, few).unwrap_or(true)
            }
            // A start alone reads no revocation. The first new fact begins the list, or a meeting does.
            None => self.at_start != Some((view.generation(), view.end())),
        }
    }

    fn keep_up(&self, store: &Store, is_idle: bool) -> Result<bool> {
        let due = |_: &View, unattached: &mut Unattached| {
            Ok(self.is_offer_due(unattached).then(|| unattached.by_key.len()))
        };
        let Some(due) = self.after_piece(store, latest, WHOLE_PIECE, due)? else {
            return Ok(true);
        };
        if let Some(unattached) = due.filter(|_| is_idle) {
            self.offer(store, &|| {})?;
            self.offered_in_vain.store(unattached, Relaxed);
        }
        Ok(due.is_some())
    }

    /// Nearly every revocation of a device outdates the offer, and few meetings need an offer. So after an offer that
    /// went unused, the next waits until a meeting asks for it, or until a revocation cuts off many revoked keys.
    fn is_offer_due(&self, unattached: &Unattached) -> bool {
        unattached.offer.is_none()
            && unattached.by_key.len() > self.offered_in_vain.load(Relaxed) + QUICKLY_OFFERED
    }

    /// Calls `work` with the list as it is now or later, which takes two passes at most. It calls `pause` between the
    /// pieces, with no lock held.
    pub(super) fn with<T>(
        &self,
        store: &Store,
        pause: &dyn Fn(),
        mut work: impl FnMut(&View, &mut Unattached) -> Result<T>,
    ) -> Result<T> {
        let at_start = store.view()?;
        loop {
            if let Some(result) =
                self.after_piece(store, |view, _| end_in(&at_start, view), WHOLE_PIECE, &mut work)?
            {
                return Ok(result);
            }
            pause();
        }
    }

    fn if_soon_listed<T>(
        &self,
        store: &Store,
        reads: u64,
        work: impl FnOnce(&mut Unattached) -> T,
    ) -> Result<Option<T>> {
        // Otherwise it would wait for the lock behind one piece after another.
        if self.is_far_behind.load(Relaxed) {
            return Ok(None);
        }
        self.after_piece(store, latest, reads.min(WHOLE_PIECE), |_, unattached| Ok(work(unattached)))
    }

    /// Works on the list for about so many `reads`, and calls `work` if that has made it as late as `wanted`. Both are
    /// given the latest view.
    fn after_piece<T>(
        &self,
        store: &Store,
        wanted: impl FnOnce(&View, &Unattached) -> Position,
        reads: u64,
        work: impl FnOnce(&View, &mut Unattached) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut kept = self.listed.lock();
        // Before the view is taken, so that it has the change.
        if self.is_outdated.swap(false, Acquire) {
            kept.iter_mut().for_each(Unattached::start_again);
        }
        let view = store.view()?;
        kept.take_if(|kept| kept.generation != view.generation());
        let unattached = match &mut *kept {
            Some(unattached) => unattached,
            none => none.insert(Unattached::new(&view, store.dropped_keys()?)),
        };
        let is_listed = unattached.catch_up(&view, wanted(&view, unattached), reads);
        self.is_far_behind.store(reads == WHOLE_PIECE && matches!(is_listed, Ok(false)), Relaxed);
        is_listed?.then(|| work(&view, unattached)).transpose()
    }
}

fn digest(unattached: &mut Unattached) -> [u8; 32] {
    *unattached.digest.get_or_insert_with(|| digest_of(unattached.by_key.iter().map(|(key, _)| key)))
}

fn latest(view: &View, _: &Unattached) -> Position {
    view.end()
}

/// Where `earlier` ends in the log of `view`. Any view of a later generation is later than it.
fn end_in(earlier: &View, view: &View) -> Position {
    if earlier.generation() == view.generation() { earlier.end() } else { 0 }
}

/// The revoked keys of `earlier` that have been enrolled since, and so may be missing from a later list.
fn enrolled_since(earlier: &View, view: &View) -> Result<Vec<(Key, UnattachedRevocation)>> {
    let mut found = Vec::new();
    if earlier.generation() == view.generation() && earlier.end() < view.end() {
        for record in view.late_enrollments(earlier.end())? {
            let Some(key) = record?.fact.subject() else { continue };
            found.extend(
                UnattachedRevocation::find(earlier, &key)?
                    .map(|unattached_revocation| (key, unattached_revocation)),
            );
        }
    }
    Ok(found)
}

fn lacks_slow_offer(unattached: &Unattached) -> bool {
    unattached.offer.is_none() && unattached.by_key.len() > QUICKLY_OFFERED
}
