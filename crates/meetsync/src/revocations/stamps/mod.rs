//! What the [folder stamps](FolderStamp) of the two folders say about a device's past, and when they are renewed.

pub(super) mod file;
mod independent_witness;
mod renewal;
mod retrying;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::FolderStamp;
use crate::platform::{Clock, Disk, Rank, RankedMutex};
use crate::store::files::{is_there, read_note_if_there};
use crate::store::{Result, Store, Subtree, View, remove_if_there, write_note};
use independent_witness::Event;
pub use independent_witness::IndependentWitness;
use renewal::Writing;
use retrying::{OF_COPY, OF_STORE};

/// A file with a second copy of a stamp's `repeats` and `provided_by`. A full disk loses the stamp whenever that is
/// renewed, and a device without those keys would pass for an independent witness. This file is written only when they
/// change.
const SOURCES: &str = "sources";
/// Files that say that the store was confirmed by an earlier release. A conversion leaves the first. Releases 0.1.0 and
/// 0.2.0 left the second where they could not decide whether a key was unconfirmed.
const UPGRADE_MARKS: [&str; 2] = [Store::CONFIRMED_AGAIN, "first-chain"];

/// The stamps of a device's two folders. Each method that takes a store must be given the one on `disk`.
pub struct FolderStamps {
    disk: Arc<dyn Disk>,
    second_disk: Option<Arc<dyn Disk>>,
    is_never_restored: bool,
    /// Whether the syncs of a round get threads.
    may_spawn: bool,
    writing: RankedMutex<Writing>,
    clock: Arc<dyn Clock>,
    /// For each stamp whose last renewal has failed, the uptime at which to try again.
    retry_at: Mutex<[Option<Duration>; 2]>,
    independent_witness: Mutex<IndependentWitness>,
    /// At the start, the second copy's stamp had `remembers` set.
    copy_remembered: bool,
    /// In addition, the second copy's file was whole when the store was last checked against it.
    remembers: AtomicBool,
    /// At the start, the second copy's stamp had `has_heard_nobody` set, and the store has not caught up since.
    has_heard_nobody: AtomicBool,
    repeats: Mutex<Subtree>,
}

impl FolderStamps {
    pub(crate) fn read(
        disk: Arc<dyn Disk>,
        second_disk: Option<Arc<dyn Disk>>,
        is_never_restored: bool,
        may_spawn: bool,
        clock: Arc<dyn Clock>,
    ) -> Self {
        // A stamp that cannot be read counts as broken. It may be, and the renewal that follows would hide that for
        // good.
        let read = |disk: &dyn Disk| FolderStamp::read(disk).or_else(|_| FolderStamp::read(disk)).ok()?.ok();
        // A device that cannot tell from which witnesses it has caught up must catch up again.
        let with_sources = |stamp: FolderStamp| {
            if stamp.has_sources() {
                return Some(stamp);
            }
            let read = || read_note_if_there(&*disk, SOURCES);
            let (repeats, provided_by) = read().or_else(|_| read()).ok()?.unwrap_or_default();
            Some(FolderStamp { repeats, provided_by, ..stamp })
        };
        let (of_store, of_copy) = (read(&*disk).and_then(with_sources), second_disk.as_deref().map(read));
        let is_copy = of_copy.as_ref().is_some_and(|of_copy| of_copy.is_none() || of_store.is_none());
        let FolderStamp { vouched_in, repeats, provided_by, .. } = of_store.unwrap_or_default();
        // A second copy that stands in for a lost store must also say from which witnesses it was filled.
        let of_copy = of_copy.flatten().unwrap_or_default();
        let repeats = if repeats.is_empty() { of_copy.repeats } else { repeats };
        // A change of the file's mode or owner moves the change time too. So a mismatch counts only as a boot, and not
        // as a copy.
        let is_touched = second_disk.is_some()
            && FolderStamp::change_time(&*disk).is_some_and(|time| !of_copy.follows.starts_with(&time));
        // An image of the store that lacks a revocation has an earlier stamp than the one that the second stamp names.
        let is_latest = is_never_restored && FolderStamp::identity(&*disk) == Some(of_copy.follows);
        let is_no_image = is_latest || vouched_in == disk.mount();
        let is_vouched_for = !is_copy && !is_touched && vouched_in.is_some() && is_no_image;
        Self {
            disk,
            second_disk,
            is_never_restored,
            may_spawn,
            writing: RankedMutex::new(Rank::Stamps, Writing { is_copy, second: None, spoilt: None }),
            clock,
            retry_at: Mutex::default(),
            independent_witness: IndependentWitness::at_start(is_vouched_for, provided_by).into(),
            copy_remembered: of_copy.remembers,
            remembers: false.into(),
            has_heard_nobody: of_copy.has_heard_nobody.into(),
            repeats: repeats.into(),
        }
    }

    pub fn independent_witness(&self) -> IndependentWitness {
        self.independent_witness.lock().clone()
    }

    /// The only place where the wait for an independent witness changes its state. Returns the state before.
    fn note(&self, event: Event) -> IndependentWitness {
        let mut state = self.independent_witness.lock();
        let next = state.after(event);
        std::mem::replace(&mut state, next)
    }

    /// Whether the store cannot be an old image.
    pub fn is_vouched_for(&self) -> bool {
        *self.independent_witness.lock() == IndependentWitness::Had
    }

    pub fn mark_vouched_for(&self, store: &Store) {
        let writing = self.lock();
        if !writing.is_copy && !self.is_vouched_for() {
            if let IndependentWitness::AwaitedOnSnapshot(_) = self.note(Event::Vouched) {
                self.save_fewer_sources();
            }
            self.stamp_store();
            self.stamp_second_copy(store);
        }
    }

    /// The keys about which a device with a fresh key can only repeat what their own branch has told it.
    pub fn repeats(&self) -> Subtree {
        self.repeats.lock().clone()
    }

    /// Whether this device has a fresh key, and has never caught up, not even in a store that it has lost since.
    pub fn has_heard_nobody(&self, store: &Store) -> bool {
        !store.is_caught_up()
            && (store.needs_no_confirming() || self.has_heard_nobody.load(Ordering::Relaxed))
    }

    /// Records that `view` has caught up, except that the keys in `unconfirmed_keys` are unconfirmed.
    pub fn mark_caught_up(
        &self,
        store: &Store,
        view: &View,
        unconfirmed_keys: Option<Subtree>,
    ) -> Result<()> {
        let is_first = self.has_heard_nobody(store);
        store.mark_caught_up_unconfirmed(view, unconfirmed_keys)?;
        let writing = self.lock();
        self.has_heard_nobody.store(false, Ordering::Relaxed);
        if is_first && !writing.is_copy {
            self.stamp_second_copy(store);
        }
        Ok(())
    }

    /// Sets the keys for [`Self::repeats`]. Call it before the store is marked as caught up, which must not happen if
    /// this fails.
    pub fn set_repeats(&self, store: &Store, keys: Subtree) -> Result<()> {
        self.seal_keys(store, keys, |keys| std::mem::replace(&mut self.repeats.lock(), keys))
    }

    /// The chain of the key that signed the snapshot or bundle from which a store with no past has caught up.
    pub fn provided_by(&self) -> Subtree {
        self.independent_witness.lock().provided_by()
    }

    /// The keys whose thief could be the source of all that a confirmed device knows.
    pub fn only_sources(&self) -> Subtree {
        Some(self.provided_by()).filter(|chain| !chain.is_empty()).unwrap_or_else(|| self.repeats())
    }

    /// As [`Self::set_repeats`], for the chain of a snapshot's signer. It begins a wait for an independent witness,
    /// even if an earlier wait has ended.
    pub fn set_provided_by(&self, store: &Store, chain: Subtree) -> Result<()> {
        self.seal_keys(store, chain, |chain| self.note(Event::Provided(chain)).provided_by())
    }

    /// A store of format 12 or 13 does not show whether it was restored, or who confirmed it. That may have been the
    /// thief of a key on the device's own `chain`, so the device waits for an independent witness for those keys.
    pub fn doubt_earlier_confirmation(&self, store: &Store, chain: Subtree) -> Result<()> {
        // A device's own key and root need no independent witness.
        if store.is_confirmed() && chain.len() > 2 {
            let sealed = self.set_provided_by(store, chain.clone());
            // The wait holds even if the disk does not take the stamp, and the next call then tries again.
            self.note(Event::Provided(chain));
            sealed.and_then(|()| self.save_sources())?;
        }
        UPGRADE_MARKS.iter().try_for_each(|name| remove_if_there(store.disk(), name))
    }

    /// Whether [`Self::doubt_earlier_confirmation`] has yet to be done.
    pub fn has_earlier_confirmation(&self) -> Result<bool> {
        UPGRADE_MARKS.iter().try_fold(false, |has, name| Ok(has || is_there(&*self.disk, name)?))
    }

    /// Records `keys` in both stamps. `replace` puts keys into memory, and returns those that were there.
    fn seal_keys(&self, store: &Store, keys: Subtree, replace: impl Fn(Subtree) -> Subtree) -> Result<()> {
        let writing = self.lock();
        let before = replace(keys.clone());
        if before == keys {
            return Ok(());
        }
        if keys.iter().all(|key| before.contains(key)) {
            self.save_fewer_sources();
        } else {
            self.save_sources().inspect_err(|_| drop(replace(before)))?;
        }
        if !writing.is_copy {
            self.stamp_store();
            self.stamp_second_copy(store);
        }
        Ok(())
    }

    fn save_sources(&self) -> Result<()> {
        match (self.repeats(), self.provided_by()) {
            (repeats, chain) if repeats.is_empty() && chain.is_empty() => {
                remove_if_there(&*self.disk, SOURCES)
            }
            both => write_note(&*self.disk, SOURCES, &both),
        }
    }

    /// Saves the sources after some have been dropped. If that fails, the file names too many keys, which costs only a
    /// meeting.
    fn save_fewer_sources(&self) {
        if let Err(error) = self.save_sources() {
            tracing::warn!(%error, "could not note that this device has had a second word");
        }
    }

    /// Whether the device shows no sign of having forgotten a revocation of a key on its own chain.
    pub fn knows_own_chain(&self, store: &Store) -> bool {
        (store.needs_no_confirming() && self.provided_by().is_empty()) || self.remembers_revocations()
    }

    /// Whether the store has lost its past, but the second copy shows no sign of having lost anything.
    pub fn remembers_revocations(&self) -> bool {
        self.remembers.load(Ordering::Relaxed)
    }

    /// Checks the stamps at a start, and renews them. If a folder is a copy, the device has lost its past, like one
    /// that was wiped.
    pub(super) fn check(
        &self,
        store: &Store,
        view: &View,
        is_copy_whole: impl FnOnce() -> Result<bool>,
    ) -> Result<()> {
        // Commits hold the store's locks while they wait for `writing`, so it must not be held during these calls.
        let is_copy = self.lock().is_copy;
        if is_copy {
            tracing::warn!(
                "this device's folder is a copy, and may be an old one, so it must catch up again"
            );
            store.mark_copied(view)?;
        }
        store.notice_other_log(view)?;
        // The second copy is read through only if the store itself may have lost something.
        let remembers = !store.needs_no_confirming() && self.copy_remembered && is_copy_whole()?;
        self.remembers.store(remembers, Ordering::Relaxed);
        let mut writing = self.lock();
        let was_copy = std::mem::take(&mut writing.is_copy);
        if was_copy {
            self.save_fewer_sources();
        }
        if was_copy || self.need_renewing() {
            self.stamp_store();
        }
        self.stamp_second_copy(store);
        Ok(())
    }

    /// The identities of both stamps, which change at every start and with every revocation. `None` if a stamp cannot
    /// be told from another.
    pub(crate) fn identities(&self) -> Option<[Vec<u8>; 2]> {
        Some([FolderStamp::identity(&*self.disk)?, FolderStamp::identity(self.second_disk.as_deref()?)?])
    }

    /// Renews both stamps, and so changes their identities, if either disk still takes a change.
    pub(crate) fn renew(&self, store: &Store) {
        self.first_round(store, Vec::new(), || ());
        self.finish();
    }

    fn need_renewing(&self) -> bool {
        FolderStamp::needs_renewing(&*self.disk)
    }

    fn stamp_of_store(&self) -> FolderStamp {
        let mount = self.disk.mount().or(self.is_never_restored.then(Vec::new));
        let vouched_in = mount.filter(|_| self.is_vouched_for());
        FolderStamp {
            vouched_in,
            repeats: self.repeats(),
            provided_by: self.provided_by(),
            ..FolderStamp::default()
        }
    }

    fn stamp_store(&self) {
        self.note_renewal(OF_STORE, self.stamp_of_store().renew(self.disk.clone()));
    }

    /// Renews the second copy's stamp. That must follow each renewal of the store's stamp, or the next start may count
    /// as a boot.
    fn stamp_second_copy(&self, store: &Store) {
        let disk = self.second_disk.clone().filter(|_| self.need_renewing());
        self.note_renewal(OF_COPY, disk.is_none_or(|disk| self.second_stamp(store).renew(disk)));
    }

    fn second_stamp(&self, store: &Store) -> FolderStamp {
        let (remembers, has_heard_nobody) = (self.knows_own_chain(store), self.has_heard_nobody(store));
        let name = if self.is_never_restored { FolderStamp::identity } else { FolderStamp::change_time };
        let follows = name(&*self.disk).filter(|_| self.is_vouched_for()).unwrap_or_default();
        FolderStamp {
            remembers,
            has_heard_nobody,
            repeats: self.repeats(),
            follows,
            ..FolderStamp::default()
        }
    }
}
