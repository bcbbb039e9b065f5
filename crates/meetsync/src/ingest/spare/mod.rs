//! The spare: where a revocation waits until it is in both the store and the second copy.
//!
//! Its room is allocated ahead, beside the second copy, and writing it needs nothing from the store. So it takes
//! revocations while the store is full, failing or damaged. Meanwhile their keys count as `declined`, after a
//! restart too, and maintenance keeps trying to store them.
//!
//! When the slots run out, a revocation leaves its key among the `bare_keys`. When its subtree has used up its share
//! of those too, it leaves a `mark` on that subtree, and an admin's or a device's key is `barred`.

mod bare_keys;
mod barred;
mod entries;
mod mark;
mod payers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Ledger;
use super::checking::{Checked, enrollment_of};
use super::commit_builder::{CommitBuilder, FactSource};
use crate::fact::{Fact, Key, Role, Verified};
use crate::store::address::Tier;
use crate::store::sums::Counts;
use crate::store::{EnrollmentFilter, Result, SpareFile, StoreError, Subtree, View, in_fair_order};
use crate::trust::validity;
pub(super) use barred::start_of;
pub(crate) use entries::Packing;
pub(super) use entries::Why;
use entries::{Content, Entries, Entry};

/// Nothing announces that a disk has room again, so maintenance is due again this long after a try.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const NEVER: u64 = u64::MAX;

pub(super) struct Spare {
    /// Never held while the store is read or written.
    entries: Mutex<Entries>,
    /// The file has not been read, or a packed entry has not been held against the store.
    has_unexamined: AtomicBool,
    /// An acknowledged revocation has yet to reach the store.
    owes_acknowledged: AtomicBool,
    /// The disk failed the last attempt to store what waits here.
    has_failed: AtomicBool,
    /// A revocation that was passed over, in this run or an earlier one, may have yet to reach the store.
    has_passed_over: AtomicBool,
    /// The uptime, in seconds, from which maintenance is due.
    due_at: AtomicU64,
    /// The same while bare keys or a mark are all that it holds. Those wait for no disk, but their files can be removed.
    look_at: AtomicU64,
    /// Where the log ended when the spare was last held against it. `NEVER` if nothing waits for facts.
    reviewed_up_to: AtomicU64,
    cap: usize,
}

/// A revocation that waits whole in the spare.
pub(crate) struct Unstored {
    pub fact: Fact,
    /// The subtree that pays for it. Empty if that is not known.
    pub payer: Subtree,
    /// The operator was told that it is stored. No peer can make such an entry.
    pub is_acknowledged: bool,
}

/// The revocations in a packed entry, and whether that is all of them.
pub(crate) type Unpack<'a> = &'a dyn Fn(&View, Packing, &[u8]) -> Result<(Vec<Fact>, bool)>;

impl Spare {
    pub fn new(file: SpareFile, cap: usize) -> Self {
        Self {
            entries: Entries::new(file, cap).into(),
            has_unexamined: true.into(),
            owes_acknowledged: false.into(),
            has_failed: false.into(),
            has_passed_over: false.into(),
            due_at: 0.into(),
            look_at: NEVER.into(),
            reviewed_up_to: NEVER.into(),
            cap,
        }
    }
}

impl Ledger {
    /// Keeps the valid revocations among `facts`, which the store has not taken. From a peer, those of keys that are
    /// unknown here do not count. The signatures must have been verified.
    pub(super) fn note_declined<'f>(&self, source: FactSource, facts: impl Iterator<Item = &'f Fact>) {
        self.keep(self.entries_for(source, facts));
    }

    fn entries_for<'f>(&self, source: FactSource, facts: impl Iterator<Item = &'f Fact>) -> Vec<Entry> {
        let (view, mut entries) = (self.store().view().ok(), Vec::new());
        let why = if source == FactSource::Peer { Why::Unsorted } else { Why::Declined };
        for revocation in facts.filter_map(Fact::revocation).filter(|fact| self.is_proved(fact)) {
            match view.as_ref().and_then(|view| subtree_at_stake(view, why, revocation).ok()) {
                Some(Some(subtree)) => entries.push(declined(revocation, subtree)),
                Some(None) => {}
                None => entries.push(Entry::new(Content::Revocation(why, revocation.clone()), None)),
            }
        }
        entries
    }

    /// As [`Self::note_declined`], for a peer's facts whose signatures have not been checked.
    pub(crate) fn note_unchecked(&self, facts: &[Fact]) {
        self.note_carried(facts, None);
    }

    /// The same, from a peer that has shown the chain `carrier`.
    pub(crate) fn note_carried(&self, facts: &[Fact], carrier: Option<Subtree>) {
        let revocations = facts.iter().filter_map(Fact::revocation).cloned().collect_vec();
        let verified = self.verify(&revocations).into_iter().flatten().collect_vec();
        let mut entries = self.entries_for(FactSource::Peer, verified.iter().map(|fact| &**fact));
        entries.iter_mut().for_each(|entry| entry.carrier = carrier.clone());
        self.keep(entries);
    }

    /// Keeps the revocations of a group that a full disk has declined, if the group has a valid live enrollment of
    /// their keys. Otherwise a later meeting with room could bring the enrollment alone.
    pub(super) fn note_passed_over<'g>(&self, groups: impl Iterator<Item = &'g Checked>) {
        let (trust, mut entries) = (self.trust().ok(), Vec::new());
        for group in groups {
            for revocation in &group.revocations {
                let subtree =
                    match trust.as_ref().and_then(|trust| group.live_subtree_of(trust, revocation).ok()) {
                        Some(Some(subtree)) => Some(subtree),
                        // The store cannot be read to check the enrollment.
                        None if enrollment_of(revocation, group.sent()).is_some() => None,
                        _ => continue,
                    };
                entries
                    .push(Entry::new(Content::Revocation(Why::PassedOver, Fact::clone(revocation)), subtree));
            }
        }
        self.keep(entries);
    }

    /// As [`Self::note_passed_over`], for revocations that came with their keys' enrollments while the store could not
    /// be read to check those.
    pub(super) fn note_passed_over_unchecked(&self, revocations: &[Fact]) {
        let proved = self.verify(revocations).into_iter().flatten().filter(|fact| self.is_proved(fact));
        let contents = proved.map(|fact| Content::Revocation(Why::PassedOver, Fact::clone(&fact)));
        self.keep(contents.map(|content| Entry::new(content, None)).collect());
    }

    /// Keeps the orphans that were asked for, and that the store then did not take. Not if neither the key nor the
    /// signer is known: any thief can make those, and no subtree could stand for them once they overflow.
    pub(super) fn note_declined_orphans(&self, orphans: &[Verified]) {
        let Ok(view) = self.store().view() else { return };
        let entry = |fact: &Verified| {
            let key = fact.revoked_key().filter(|key| !view.is_revoked(key).is_ok_and(|is| is))?;
            let subtree = [key, fact.author()].iter().find_map(|key| view.first_subtree(key).ok()?)?;
            Some(Entry::new(Content::Revocation(Why::PassedOver, Fact::clone(fact)), Some(subtree)))
        };
        self.keep(orphans.iter().filter(|fact| self.is_proved(fact)).filter_map(entry).collect());
    }

    /// The keys whose revocations wait here, whole or bare.
    pub(super) fn keys_in_spare(&self) -> Vec<Key> {
        // This reads the file, if that is still to do.
        _ = self.spare_contents();
        let entries = self.spare.entries.lock();
        let whole = entries.list.iter().filter_map(|entry| entry.content.key());
        whole.chain(entries.bare_keys.places.keys().map(|bare| bare.key)).collect()
    }

    /// Keeps revocations that cannot be unpacked, since the store cannot be read.
    pub(crate) fn note_packed(&self, packing: Packing, bytes: &[u8]) {
        if (1..=crate::fact::limits::MAX_REVOCATION_BYTES).contains(&bytes.len()) {
            self.keep(vec![Entry::new(Content::Packed(packing, bytes.to_vec()), None)]);
        }
    }

    /// Keeps revocations that the store has taken, and the second copy has not.
    pub(super) fn note_uncopied(&self, revocations: &[Fact]) {
        let view = self.store().view().ok();
        let entry = |fact: &Fact| {
            let subtree = view.as_ref().and_then(|view| view.first_subtree(&fact.revoked_key()?).ok()?);
            Entry::new(Content::Revocation(Why::Uncopied, fact.clone()), Some(subtree.unwrap_or_default()))
        };
        self.keep(revocations.iter().map(entry).collect());
    }

    /// Takes the operator's facts while the store is damaged, and returns whether they can be acknowledged: all are
    /// valid revocations, and are durable twice outside the store's folder.
    pub(super) fn accept_while_damaged(&self, facts: &[&Fact]) -> bool {
        let fits = (1..=self.spare.cap).contains(&facts.len());
        if self.second_copy.is_none() || !fits || !facts.iter().all(|fact| self.is_proved(fact)) {
            return false;
        }
        let contents = facts.iter().map(|fact| Content::Revocation(Why::Acknowledged, (*fact).clone()));
        self.keep(contents.clone().map(|content| Entry::new(content, None)).collect());
        let is_copied = self.copy_ahead_of_store(&facts.iter().copied().cloned().collect_vec());
        let entries = self.spare.entries.lock();
        let is_durable = |kept| entries.list.iter().any(|held| held.is_durable && held.content == kept);
        is_copied && contents.into_iter().all(is_durable)
    }

    /// Whether `revocation` went to the second copy ahead of the store, so that a store without it has lost nothing.
    pub(super) fn came_while_damaged(&self, revocation: &Fact) -> bool {
        let content = Content::Revocation(Why::Acknowledged, revocation.clone());
        self.spare_contents().is_ok_and(|contents| contents.contains(&content))
    }

    /// A revocation of `key` that waits here whole.
    pub fn revocation_in_spare(&self, key: &Key) -> Option<Fact> {
        self.spare.entries.lock().list.iter().find_map(|entry| match &entry.content {
            Content::Revocation(_, fact) if fact.revoked_key() == Some(*key) => Some(fact.clone()),
            _ => None,
        })
    }

    /// The revocations that wait here whole and that the store is not known to have.
    pub(crate) fn unstored_revocations(&self) -> Vec<Unstored> {
        // This reads the file, if that is still to do. What is in memory goes in any case.
        _ = self.spare_contents();
        let whole = |entry: &Entry| match &entry.content {
            Content::Revocation(why, fact) => Some(Unstored {
                fact: fact.clone(),
                payer: entry.subtree.clone().or_else(|| entry.carrier.clone()).unwrap_or_default(),
                is_acknowledged: *why == Why::Acknowledged,
            }),
            Content::Packed(..) => None,
        };
        let mut waiting = self.spare.entries.lock().list.iter().filter_map(whole).collect_vec();
        if let Ok(view) = self.store().view() {
            waiting.retain(|Unstored { fact, .. }| {
                !fact.revoked_key().is_some_and(|key| view.is_revoked(&key).unwrap_or(false))
            });
        }
        waiting
    }

    /// The same for a bundle: the operator's first, and the others shared down the tree.
    pub fn unstored_to_carry(&self) -> Vec<Fact> {
        let (acknowledged, others): (Vec<_>, _) =
            self.unstored_revocations().into_iter().partition(|one| one.is_acknowledged);
        let others = in_fair_order(others, 1, |one| (&one.payer, 1));
        acknowledged.into_iter().chain(others).map(|one| one.fact).collect()
    }

    /// The roots, and the admins and devices that are live in `view`, whose revocations wait here whole.
    pub(crate) fn members_in_spare(&self, view: &View) -> Vec<Key> {
        let mut members = Vec::new();
        for key in self.spare_contents().unwrap_or_default().iter().filter_map(Content::key).unique() {
            // It may be here because of a bad sector, which must not keep back the news of other keys.
            if view.is_revoked(&key).is_ok_and(|is| !is) && is_member(view, &key).unwrap_or(false) {
                members.push(key);
            }
        }
        members
    }

    pub(crate) fn is_proved(&self, fact: &Fact) -> bool {
        self.charter.as_charter().is_some_and(|charter| validity::is_proved(charter, fact))
    }

    fn keep(&self, new: Vec<Entry>) {
        if new.is_empty() {
            return;
        }
        self.renew_seals();
        let members = self.members_at_stake(&new);
        self.change_spare(|entries| {
            let evicted = new.into_iter().filter_map(|entry| entries.insert(entry, &members));
            let evicted = evicted.filter_map(|entry| entry.content.key()).collect_vec();
            self.follow_spare(entries, &evicted);
        })
        .unwrap_or_else(|error| tracing::error!(%error, "could not keep a revocation in the spare room"));
        self.maintain_spare_soon();
    }

    pub(super) fn maintain_spare_soon(&self) {
        self.spare.due_at.store(0, Ordering::Relaxed);
        self.store().notify();
    }

    /// The live admins and devices whose revocations `new` may push out of the slots.
    fn members_at_stake(&self, new: &[Entry]) -> BTreeSet<Key> {
        let held = self.spare_contents().unwrap_or_default();
        let view = (held.len() + new.len() > self.spare.cap).then(|| self.store().view());
        let Some(Ok(view)) = view else { return BTreeSet::new() };
        let keys = held.iter().chain(new.iter().map(|entry| &entry.content)).filter_map(Content::key);
        keys.filter(|key| is_member(&view, key).unwrap_or(false)).collect()
    }

    /// Takes the room to bar each live admin and device, and so many more. Failing that, only the mark stands for them.
    pub(super) fn make_room_to_bar(&self, more: usize) {
        let Ok(members) = self.count_members().map(|held| held + more) else { return };
        // On a tight disk it would take the room that is kept for revocations.
        if !self.spare.entries.lock().barred.has_room_for(members) && !self.store().is_low_on_space() {
            self.spare.entries.lock().make_room_to_bar(members);
        }
    }

    /// After a compaction, gives back the room that was taken for the enrollments that it has dropped.
    pub(crate) fn trim_room_to_bar(&self) {
        if let Ok(members) = self.count_members() {
            self.spare.entries.lock().keep_room_to_bar(members);
        }
    }

    fn count_members(&self) -> Result<usize> {
        let view = self.store().view()?;
        Ok(view.sum(&Tier::Members.span(), &Counts::default())?.count as usize + view.roots().len())
    }

    fn follow_spare(&self, entries: &Entries, gone: &[Key]) {
        let keys: BTreeSet<Key> = entries.list.iter().filter_map(|entry| entry.content.key()).collect();
        let dropped = entries.dropped(&keys);
        Arc::make_mut(&mut self.declined.lock()).follow_spare(keys, dropped, gone);
    }

    /// Applies `change`, has the answers follow it, and then the file.
    fn change_spare(&self, change: impl FnOnce(&mut Entries)) -> Result<()> {
        let mut entries = self.spare.entries.lock();
        let is_sound = |fact: &Fact| {
            self.is_proved(fact) && self.verify(std::slice::from_ref(fact)).iter().all(|fact| fact.is_ok())
        };
        let loaded = if entries.is_loaded { Ok(()) } else { entries.load(is_sound) };
        // In this order, a repair that comes between can only widen the mark.
        if let Ok(view) = self.store().view() {
            (entries.generation, entries.lineage) = (view.generation(), self.store().lineage());
        }
        change(&mut entries);
        self.follow_spare(&entries, &[]);
        let is_unread = |entry: &Entry| !entry.is_examined && matches!(entry.content, Content::Packed(..));
        let has_unexamined = !entries.is_loaded || entries.list.iter().any(is_unread);
        self.spare.has_unexamined.store(has_unexamined, Ordering::Release);
        let is_owed = |entry: &Entry| !entry.is_examined && entry.content.why() == Why::Acknowledged;
        self.spare.owes_acknowledged.store(entries.list.iter().any(is_owed), Ordering::Release);
        let has_passed_over = entries.list.iter().any(|entry| entry.content.why() == Why::PassedOver);
        self.spare.has_passed_over.store(has_passed_over, Ordering::Relaxed);
        loaded.and_then(|()| entries.save())
    }

    /// Fails unless the answers take account of all that is in the spare. It stores nothing.
    pub(crate) fn check_spare(&self, view: &View, unpack: Unpack) -> Result<()> {
        if self.spare.has_unexamined.load(Ordering::Acquire) {
            self.unpack_spare(view, unpack)?;
        }
        let why = "the store has yet to take the revocations that came while it was damaged";
        match self.spare.owes_acknowledged.load(Ordering::Acquire) {
            false => Ok(()),
            true if self.spare.has_failed.load(Ordering::Relaxed) => Err(std::io::Error::other(why).into()),
            // That is the last step of the repair.
            true => Err(StoreError::Damaged(why.into())),
        }
    }

    /// Replaces the packed entries by their revocations. A store that has lost facts may lack the enrollments that
    /// they name, so what is left of them is kept until it has caught up and is confirmed.
    pub(crate) fn unpack_spare(&self, view: &View, unpack: Unpack) -> Result<()> {
        for content in self.spare_contents()? {
            let Content::Packed(packing, bytes) = &content else { continue };
            let is_confirmed = self.store().is_confirmed();
            let (facts, mut is_all) = unpack(view, *packing, bytes)?;
            let mut news = Vec::new();
            for fact in facts {
                if let Some(key) = fact.revoked_key()
                    && !view.is_revoked(&key)?
                {
                    // One that was sent whole needs no enrollment to be unpacked, but it needs one to be kept.
                    is_all &= view.first_subtree(&key)?.is_some();
                    news.push(fact);
                }
            }
            self.note_unchecked(&news);
            self.change_spare(|entries| {
                entries.list.retain(|entry| entry.content != content || !(is_all || is_confirmed));
                entries.list.iter_mut().for_each(|entry| entry.is_examined |= entry.content == content);
            })
            .ok();
        }
        Ok(())
    }

    fn spare_contents(&self) -> Result<Vec<Content>> {
        if !self.spare.entries.lock().is_loaded
            && let Err(error) = self.change_spare(|_| {})
            && !self.spare.entries.lock().is_loaded
        {
            return Err(error);
        }
        Ok(self.spare.entries.lock().list.iter().map(|entry| entry.content.clone()).collect())
    }

    pub fn is_spare_in_use(&self) -> bool {
        self.spare.due_at.load(Ordering::Relaxed) != NEVER
    }

    /// The uptime at which maintenance next looks whether the spare's files are still there.
    pub(crate) fn spare_check_at(&self) -> Option<Duration> {
        Some(self.spare.look_at.load(Ordering::Relaxed)).filter(|at| *at != NEVER).map(Duration::from_secs)
    }

    pub fn spare_needs_maintenance(&self) -> bool {
        let reviewed_up_to = self.spare.reviewed_up_to.load(Ordering::Relaxed);
        let now = self.options.clock.uptime();
        self.store().view().is_ok_and(|view| {
            now.as_secs() >= self.spare.due_at.load(Ordering::Relaxed)
                || self.spare_check_at().is_some_and(|at| now >= at)
                || (reviewed_up_to != NEVER && reviewed_up_to != view.end())
        })
    }

    /// A meeting hands over only what is in the store, and may begin before maintenance has noticed that there is room.
    pub(crate) fn store_passed_over_if_room(&self) {
        if self.spare.has_passed_over.load(Ordering::Relaxed) && !self.store().is_low_on_space() {
            self.maintain_spare();
        }
    }

    /// Tries to store what waits in the spare, frees the slots that are no longer needed, and returns whether it got
    /// anywhere. A disk that still takes nothing is no error: it is tried again.
    pub fn maintain_spare(&self) -> bool {
        let retry_at = (self.options.clock.uptime() + RETRY_AFTER).as_secs();
        self.spare.due_at.store(NEVER, Ordering::Relaxed);
        let waits_for_facts = self.spare.entries.lock().waits_for_facts();
        let end = self.store().view().ok().filter(|_| waits_for_facts).map_or(NEVER, |view| view.end());
        self.spare.reviewed_up_to.store(end, Ordering::Relaxed);
        self.spare.look_at.store(NEVER, Ordering::Relaxed);
        if !waits_for_facts && !self.spare.entries.lock().has_work() {
            return false;
        }
        let stored =
            self.review_mark().and_then(|()| self.place_unwritten_keys()).and_then(|()| self.store_spare());
        let has_failed = matches!(stored, Err(StoreError::Full | StoreError::Io(_)));
        self.spare.has_failed.store(has_failed, Ordering::Relaxed);
        // On a tight disk it would take the room that is kept for revocations.
        let has_room = !self.store().is_low_on_space();
        let saved = self.change_spare(|entries| {
            if has_room && !entries.is_allocated {
                entries.renew();
            }
        });
        // The store may have been filled in another way than by commits.
        self.make_room_to_bar(0);
        if self.spare.entries.lock().has_work() || stored.is_err() {
            self.spare.due_at.fetch_min(retry_at, Ordering::Relaxed);
        }
        if self.spare.entries.lock().waits_for_facts() {
            self.spare.look_at.fetch_min(retry_at, Ordering::Relaxed);
        }
        if let Err(error) = &stored {
            tracing::debug!(%error, "could not yet store the revocations in the spare room");
        }
        if let Err(error) = saved {
            tracing::error!(%error, "could not write the spare room for revocations");
        }
        stored.unwrap_or(false)
    }

    /// Widens the mark to the whole network if the store has lost what told the marked keys from the others.
    fn review_mark(&self) -> Result<()> {
        self.spare_contents()?;
        let (mark, view) = (self.spare.entries.lock().mark.clone(), self.store().view()?);
        let (is_caught_up, lineage) = (self.store().is_caught_up(), self.store().lineage());
        let has_lost_uncopied = match mark.uncopied {
            Some((key, then)) => !view.is_revoked(&key)? || (then != lineage && !is_caught_up),
            None => false,
        };
        let mut entries = self.spare.entries.lock();
        if has_lost_uncopied || (mark.has_subtrees() && !is_caught_up) {
            entries.mark.add(&Subtree::default(), lineage);
        }
        entries.mark.uncopied.take_if(|_| has_lost_uncopied);
        entries.may_have_lost_uncopied = false;
        Ok(())
    }

    /// Finds the subtrees of the keys that an earlier run's mark has named, for when it can no longer name them all.
    fn place_unwritten_keys(&self) -> Result<()> {
        let (view, unplaced) = (self.store().view()?, self.spare.entries.lock().bare_keys.unplaced());
        for bare in unplaced {
            let subtree = view.first_subtree(&bare.key)?;
            self.spare
                .entries
                .lock()
                .bare_keys
                .places
                .entry(bare)
                .and_modify(|place| place.subtree = subtree);
        }
        Ok(())
    }

    /// Takes the operator's word that the device has been given all that the marked subtrees stand for.
    pub(crate) fn clear_marked_subtrees(&self) -> Result<()> {
        self.review_mark()?;
        if !self.spare.entries.lock().mark.has_subtrees() {
            return Ok(());
        }
        self.change_spare(Entries::clear_marked_subtrees)
    }

    fn store_spare(&self) -> Result<bool> {
        let (contents, view) = (self.spare_contents()?, self.store().view()?);
        let (is_confirmed, mut due, mut sorted) = (self.store().is_confirmed(), Vec::new(), Vec::new());
        for content in &contents {
            let Content::Revocation(why, fact) = content else { continue };
            let subtree = subtree_at_stake(&view, *why, fact)?;
            if subtree.is_some() && *why == Why::Uncopied {
                // It has probably lost more than that.
                self.store().mark_lost_facts(&view)?;
            }
            let is_due = match why {
                Why::Acknowledged => view.get(&fact.id())?.is_none(),
                Why::PassedOver => !self.store().is_low_on_space() && !is_revoked(&view, content)?,
                _ => false,
            };
            // The reserve is not for a key that is cut off. A revoked thief may have sent its revocation.
            let is_cut_off = *why == Why::PassedOver && is_cut_off(&view, content)?;
            if is_due || (subtree.is_some() && !is_cut_off) {
                let source = if *why >= Why::Uncopied { FactSource::Store } else { FactSource::Operator };
                due.push((Verified::read_back(fact.clone()), source));
            }
            sorted.push((content, subtree));
        }
        for entry in &mut self.spare.entries.lock().list {
            if let Some((_, Some(subtree))) = sorted.iter().find(|(content, _)| **content == entry.content) {
                entry.subtree = Some(subtree.clone());
            }
        }
        if !due.is_empty() {
            let mut commit_builder = CommitBuilder::begin(self, due.iter().map(|(fact, _)| fact), None)?;
            due.iter().try_for_each(|(fact, source)| commit_builder.admit(fact, *source).map(drop))?;
            commit_builder.commit()?;
        }

        for entry in &mut self.spare.entries.lock().list {
            entry.is_examined |= entry.content.key().is_some() && contents.contains(&entry.content);
        }

        // Taken before the view, so that a commit which drops one meanwhile is not overlooked.
        let (mark, bare_keys) = {
            let entries = self.spare.entries.lock();
            (entries.mark.clone(), entries.bare_keys.places.keys().copied().collect_vec())
        };
        let (now, mut done) = (self.store().view()?, Vec::new());
        let (is_copied, mut strangers) = (self.is_copied(&now)?, Vec::new());
        for (content, subtree) in sorted {
            let is_revoked = is_revoked(&now, content)?;
            let is_of_stranger =
                !is_revoked && content.why() == Why::Unsorted && subtree.is_none() && is_confirmed;
            if (is_revoked && is_copied) || is_of_stranger {
                done.push(content);
            }
            strangers.extend(content.key().filter(|_| is_of_stranger));
        }
        let mut keys_done = Vec::new();
        for bare in bare_keys {
            let is_revoked = now.is_revoked(&bare.key)?;
            let is_of_stranger =
                !is_revoked && bare.is_unsorted && is_confirmed && now.first_subtree(&bare.key)?.is_none();
            keys_done.extend(((is_revoked && is_copied) || is_of_stranger).then_some(bare));
            strangers.extend(is_of_stranger.then_some(bare.key));
        }
        // Catching up needs room, and until there is some it gives no yes.
        let starts_over = mark.has_lost && !self.store().is_low_on_space();
        if starts_over {
            tracing::warn!("a revocation could not be kept, so this device has to catch up again");
            self.store().mark_lost_facts(&now)?;
        }
        let mut entries = self.spare.entries.lock();
        entries.list.retain(|entry| !done.contains(&&entry.content));
        keys_done.iter().for_each(|key| entries.bare_keys.remove(key));
        entries.mark.uncopied.take_if(|latest| is_copied && Some(*latest) == mark.uncopied);
        entries.mark.has_lost &= !starts_over;
        self.follow_spare(&entries, &strangers);
        Ok(now.end() > view.end() || !done.is_empty() || !keys_done.is_empty() || starts_over)
    }

    /// Writes the file again, in case it was lost or damaged.
    pub(super) fn renew_spare(&self) {
        if let Err(error) = self.change_spare(Entries::renew) {
            tracing::warn!(%error, "could not write the spare room for revocations again");
        }
        self.make_room_to_bar(0);
    }
}

/// The first subtree of the key of `revocation`. `None` if the store has no use for it.
fn subtree_at_stake(view: &View, why: Why, revocation: &Fact) -> Result<Option<Subtree>> {
    let key = revocation.revoked_key().expect("only revocations are declined");
    if view.is_revoked(&key)? {
        return Ok(None);
    }
    Ok(view.first_subtree(&key)?.or((why >= Why::Declined).then(Subtree::default)))
}

fn is_member(view: &View, key: &Key) -> Result<bool> {
    if view.roots().contains(key) {
        return Ok(true);
    }
    let highest = view.live_enrollments(key, EnrollmentFilter::ANY, 0)?;
    Ok(highest.iter().any(|link| link.enrollment().role != Role::Subkey))
}

fn is_revoked(view: &View, content: &Content) -> Result<bool> {
    content.key().map_or(Ok(false), |key| view.is_revoked(&key))
}

fn is_cut_off(view: &View, content: &Content) -> Result<bool> {
    content.key().map_or(Ok(false), |key| Ok(!view.roots().contains(&key) && !view.is_enrolled(&key)?))
}

fn declined(revocation: &Fact, subtree: Subtree) -> Entry {
    Entry::new(Content::Revocation(Why::Declined, revocation.clone()), Some(subtree))
}
