//! What the [seals](Seal) of the two folders say about a device's past, and when they are renewed.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::Seal;
use crate::fact::Key;
use crate::fact::limits::MAX_CHAIN;
use crate::ingest::Ledger;
use crate::platform::{Disk, map_pipelined};
use crate::store::{Result, Store, Subtree, View, read_note, remove_if_there};

/// A second copy of a seal's `repeats` and `provided_by`. A full disk loses the seal whenever that is renewed, and a
/// device without them would pass for a second word. This is written only when they change.
const SOURCES: &str = "sources";
/// The keys with which an earlier release's log began, if none was known as the device's own at the conversion.
const FIRST_CHAIN: &str = "first-chain";

/// A write or a sync, which says whether it has succeeded.
pub(super) type Job<'a> = Box<dyn FnOnce() -> bool + Send + 'a>;

pub(crate) struct Seals {
    /// A seal was broken at the start, and the store does not yet say that it has lost its past. Until it does, no
    /// seal is written. Held while one is.
    is_copy: Mutex<bool>,
    is_vouched_for: AtomicBool,
    /// The second copy's seal said at the start that it remembers.
    copy_remembered: bool,
    /// Its file was whole too, when the store was last checked against it.
    remembers: AtomicBool,
    /// The second copy's seal said so at the start, and the store has not caught up since.
    has_heard_nobody: AtomicBool,
    repeats: Mutex<Subtree>,
    provided_by: Mutex<Subtree>,
}

impl Seals {
    pub fn read(disk: &dyn Disk, second_disk: Option<&dyn Disk>) -> Self {
        let (of_store, of_copy) = (Seal::read(disk).ok(), second_disk.map(|disk| Seal::read(disk).ok()));
        let is_copy = of_copy.as_ref().is_some_and(|of_copy| of_copy.is_none() || of_store.is_none());
        let is_broken = of_store.is_none();
        let Seal { vouched_in, repeats, provided_by, .. } = of_store.unwrap_or_default();
        let (repeats, provided_by) = match !is_broken && repeats.is_empty() && provided_by.is_empty() {
            true => read_note(disk, SOURCES).unwrap_or_default(),
            false => (repeats, provided_by),
        };
        // A second copy that speaks for a lost store must also say on whose word it was filled.
        let of_copy = of_copy.flatten().unwrap_or_default();
        let repeats = if repeats.is_empty() { of_copy.repeats } else { repeats };
        // A change of its mode or owner moves that time too, so this counts only as a boot does, and not as a copy.
        let is_touched =
            second_disk.is_some() && Seal::change_time(disk).is_some_and(|time| time != of_copy.follows);
        let is_vouched_for = !is_copy && !is_touched && vouched_in.is_some() && vouched_in == disk.mount();
        Self {
            is_copy: is_copy.into(),
            is_vouched_for: is_vouched_for.into(),
            copy_remembered: of_copy.remembers,
            remembers: false.into(),
            has_heard_nobody: of_copy.has_heard_nobody.into(),
            repeats: repeats.into(),
            provided_by: if is_vouched_for { Subtree::default() } else { provided_by }.into(),
        }
    }
}

impl Ledger {
    /// Whether the store cannot be an old image: it was founded in this mount of its disk, or witnesses have vouched
    /// for every key since.
    pub fn is_vouched_for(&self) -> bool {
        self.seals.is_vouched_for.load(Ordering::Acquire)
    }

    pub fn mark_vouched_for(&self) {
        let is_copy = self.seals.is_copy.lock();
        if !*is_copy && !self.seals.is_vouched_for.swap(true, Ordering::AcqRel) {
            if !std::mem::take(&mut *self.seals.provided_by.lock()).is_empty() {
                self.save_fewer_sources();
            }
            self.seal_store();
            self.seal_second_copy();
        }
    }

    /// The keys about which a device with a fresh key can only repeat what their own branch has told it.
    pub fn repeats(&self) -> Subtree {
        self.seals.repeats.lock().clone()
    }

    /// Whether this is a fresh key that has never caught up, also in a store that it has lost since.
    pub fn has_heard_nobody(&self) -> bool {
        let store = self.store();
        !store.is_caught_up()
            && (store.needs_no_confirming() || self.seals.has_heard_nobody.load(Ordering::Relaxed))
    }

    /// Records that `view` has caught up, but for the `doubted` keys.
    pub fn mark_caught_up(&self, view: &View, doubted: Option<Subtree>) -> Result<()> {
        let is_first = self.has_heard_nobody();
        self.store().mark_caught_up_doubting(view, doubted)?;
        let is_copy = self.seals.is_copy.lock();
        self.seals.has_heard_nobody.store(false, Ordering::Relaxed);
        if is_first && !*is_copy {
            self.seal_second_copy();
        }
        Ok(())
    }

    /// Called before the store is marked as caught up, which it must not be if this fails.
    pub fn set_repeats(&self, keys: Subtree) -> Result<()> {
        self.seal_keys(&self.seals.repeats, keys)
    }

    /// The chain of the key that signed the snapshot or bundle from which a store with no past has caught up.
    pub fn provided_by(&self) -> Subtree {
        self.seals.provided_by.lock().clone()
    }

    /// The keys whose thief could be the source of all that a confirmed device knows.
    pub fn only_sources(&self) -> Subtree {
        Some(self.provided_by()).filter(|chain| !chain.is_empty()).unwrap_or_else(|| self.repeats())
    }

    /// As [`Ledger::set_repeats`]. It begins a wait for a second word, even if an earlier one has ended.
    pub fn set_provided_by(&self, chain: Subtree) -> Result<()> {
        self.seals.is_vouched_for.fetch_and(chain.is_empty(), Ordering::AcqRel);
        self.seal_keys(&self.seals.provided_by, chain)
    }

    /// An earlier release let a wiped device be confirmed by the thief of a key on its own chain, and kept no note of
    /// the witness. So such a store waits for a second word on that chain. It may have been that of any of the
    /// device's `own` keys, present or earlier, and a later call may name more of those.
    pub fn doubt_earlier_confirmation(&self, own: &[Key]) -> Result<()> {
        let store = self.store();
        let mut chain = match store.read_note(FIRST_CHAIN) {
            Some(chain) => chain,
            None if store.disk().open(Store::CONFIRMED_AGAIN).is_err() => return Ok(()),
            None if store.is_confirmed() => self.first_chain()?,
            None => Vec::new(),
        };
        // A device's own root needs no second word.
        if let Some(at) = (2..chain.len()).find(|at| own.contains(&chain[*at])) {
            let chain: Subtree = chain.drain(..=at).collect();
            let sealed = self.set_provided_by(chain.clone());
            // It holds even if the disk does not take it, and the next call then looks again.
            *self.seals.provided_by.lock() = chain;
            sealed.and_then(|()| self.save_sources())?;
            remove_if_there(store.disk(), FIRST_CHAIN)?;
        } else if chain.len() > 2 && store.read_note::<Vec<Key>>(FIRST_CHAIN).is_none() {
            store.write_note(FIRST_CHAIN, &chain)?;
        }
        remove_if_there(store.disk(), Store::CONFIRMED_AGAIN)
    }

    fn first_chain(&self) -> Result<Vec<Key>> {
        // A wiped store begins with its own chain, and a provisioned one with what its snapshot began with.
        // Only the revocations of the second copy can lie before that.
        let (view, mut chain) = (self.store().view()?, Vec::new());
        let after_copy = view
            .records()
            .skip_while(|record| record.as_ref().is_ok_and(|it| it.fact.as_revocation().is_some()));
        for record in after_copy.take(MAX_CHAIN) {
            let fact = record?.fact;
            let Some(link) = fact.as_enrollment() else { break };
            match chain.last() {
                None => chain.push(fact.author()),
                Some(last) if *last == fact.author() => {}
                Some(_) => break,
            }
            chain.push(link.key);
        }
        Ok(chain)
    }

    fn seal_keys(&self, field: &Mutex<Subtree>, keys: Subtree) -> Result<()> {
        let is_copy = self.seals.is_copy.lock();
        let before = std::mem::replace(&mut *field.lock(), keys.clone());
        if before == keys {
            return Ok(());
        }
        if keys.iter().all(|key| before.contains(key)) {
            self.save_fewer_sources();
        } else {
            self.save_sources().inspect_err(|_| *field.lock() = before)?;
        }
        if !*is_copy {
            self.seal_store();
            self.seal_second_copy();
        }
        Ok(())
    }

    fn save_sources(&self) -> Result<()> {
        match (self.repeats(), self.provided_by()) {
            (repeats, chain) if repeats.is_empty() && chain.is_empty() => {
                remove_if_there(self.store().disk(), SOURCES)
            }
            both => self.store().write_note(SOURCES, &both),
        }
    }

    /// If it fails, the file names too many keys, which costs only a meeting.
    fn save_fewer_sources(&self) {
        if let Err(error) = self.save_sources() {
            tracing::warn!(%error, "could not note that this device has had a second word");
        }
    }

    /// Whether the device shows no sign of having forgotten a revocation of a key on its own chain.
    pub fn knows_own_chain(&self) -> bool {
        (self.store().needs_no_confirming() && self.provided_by().is_empty()) || self.remembers_revocations()
    }

    /// Whether the store has lost its past, but the second copy shows no sign of having lost anything.
    pub fn remembers_revocations(&self) -> bool {
        self.seals.remembers.load(Ordering::Relaxed)
    }

    /// A device with a folder that is a copy has lost its past, like one that was wiped.
    pub(super) fn check_seals(
        &self,
        view: &View,
        is_copy_whole: impl FnOnce() -> Result<bool>,
    ) -> Result<()> {
        let (store, mut is_copy) = (self.store(), self.seals.is_copy.lock());
        if *is_copy {
            tracing::warn!(
                "this device's folder is a copy, and may be an old one, so it must catch up again"
            );
            store.mark_lost_facts(view)?;
        }
        // The file is read through only if the store cannot speak for itself.
        let remembers = !store.needs_no_confirming() && self.seals.copy_remembered && is_copy_whole()?;
        self.seals.remembers.store(remembers, Ordering::Relaxed);
        let was_copy = std::mem::take(&mut *is_copy);
        if was_copy {
            self.save_fewer_sources();
        }
        if was_copy || Seal::needs_renewing(store.disk()) {
            self.seal_store();
        }
        self.seal_second_copy();
        Ok(())
    }

    /// Called before a revocation is committed or kept in the home, so that every backup that lacks it holds an outdated seal.
    pub(crate) fn renew_seals(&self) {
        let is_copy = self.seals.is_copy.lock();
        if !*is_copy && Seal::needs_renewing(self.store().disk()) {
            self.seal_store();
        }
        if !*is_copy {
            self.seal_second_copy();
        }
    }

    /// Runs `jobs` side by side, and returns how many have succeeded. The store's seal may be renewed in the same round.
    ///
    /// Only one seal can be. If both were replaced before either old one was spoilt, a kill would leave a backup of hard
    /// links intact. If they were spoilt before the sync, a power loss would make the folders look like a copy.
    pub(super) fn in_one_round(&self, jobs: Vec<Job>, renews_seal: bool) -> usize {
        // They only wait for the disk, so their number need not follow the cores.
        let threads = if self.options.verify_threads > 1 { jobs.len() + 2 } else { 1 };
        let run = |jobs: Vec<Job>| map_pipelined(threads, jobs.into_iter(), |job| job());
        let (disk, mut jobs, mut done) = (self.store().disk(), Some(jobs), Vec::new());
        let is_copy = renews_seal.then(|| self.seals.is_copy.lock());
        if is_copy.as_deref() == Some(&false) && Seal::needs_renewing(disk) {
            self.seal_of_store().renew_by(disk, |file, rename| {
                rename()?;
                let mut all: Vec<Job> = jobs.take().unwrap_or_default();
                all.extend([Box::new(|| file.sync().is_ok()) as Job, Box::new(|| disk.sync_names().is_ok())]);
                done = run(all);
                match done.split_off(done.len() - 2)[..] {
                    [true, true] => Ok(()),
                    _ => Err(std::io::Error::other("a sync failed")),
                }
            });
        }
        jobs.map_or(done, run).into_iter().filter(|is_done| *is_done).count()
    }

    /// After [`Self::in_one_round`], and before the revocations are acknowledged.
    pub(crate) fn renew_second_seal(&self) {
        let is_copy = self.seals.is_copy.lock();
        if !*is_copy {
            self.seal_second_copy();
        }
    }

    fn seal_of_store(&self) -> Seal {
        let vouched_in = self.store().disk().mount().filter(|_| self.is_vouched_for());
        Seal { vouched_in, repeats: self.repeats(), provided_by: self.provided_by(), ..Seal::default() }
    }

    fn seal_store(&self) {
        self.seal_of_store().renew(self.store().disk());
    }

    /// It must follow each renewal of the store's seal, or the next start may count as a boot.
    fn seal_second_copy(&self) {
        if !Seal::needs_renewing(self.store().disk()) {
            return;
        }
        let (remembers, has_heard_nobody) = (self.knows_own_chain(), self.has_heard_nobody());
        let follows =
            Seal::change_time(self.store().disk()).filter(|_| self.is_vouched_for()).unwrap_or_default();
        let seal = Seal { remembers, has_heard_nobody, repeats: self.repeats(), follows, ..Seal::default() };
        self.options.second_disk.iter().for_each(|disk| seal.renew(&**disk));
    }
}
pub(super) mod file;
