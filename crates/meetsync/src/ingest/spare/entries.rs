//! What the spare holds, which entry makes way when it is full, and how the file is kept in step.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::bare_keys::{BareKey, BareKeys};
use super::barred::{Barred, start_of};
use super::mark::Mark;
use super::payers::Payers;
use crate::fact::limits::MAX_REVOCATION_BYTES;
use crate::fact::{Fact, Key};
use crate::ingest::declined::Dropped;
use crate::store::{
    Generation, Lineage, MARK_SLOT, Result, SMALL_SLOTS_HEAD, SPARE_SLOTS, SpareFile, Subtree,
    busiest_subtree,
};

const BARE_KEYS_PER_SLOT: usize = 16;
/// Revocations that were passed over keep one place in so many, or a thief's junk would push them all out.
const PASSED_OVER_SHARE: usize = 8;
/// So do the unsorted ones that are whole, among those that are packed.
const WHOLE_SHARE: usize = 8;

/// Why a revocation is in the spare. The numbers are in the file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub(in crate::ingest) enum Why {
    /// A full disk passed over it along with its key's enrollment, or it is an orphan. The key is not trusted here,
    /// so no yes is at stake yet, and beyond their share these are the first to make way.
    PassedOver = 0,
    /// A peer sent it while the store could not tell whether its key is known.
    Unsorted = 1,
    /// The store did not take it.
    Declined = 2,
    /// The store took it, and the second copy did not.
    Uncopied = 3,
    /// The operator was told that it is stored, while the store was damaged.
    Acknowledged = 4,
}

/// Revocations in a form that refers to enrollments, and so means nothing until the store can be read.
#[derive(Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum Packing {
    Announcement = 16,
    Datagram = 17,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Content {
    /// It is valid, and its signatures are good.
    Revocation(Why, Fact),
    Packed(Packing, Vec<u8>),
}

pub(super) struct Entry {
    pub content: Content,
    /// The first subtree of its key, if that is known.
    pub subtree: Option<Subtree>,
    /// The chain that its carrier showed, if it came while the store could not be read.
    pub carrier: Option<Subtree>,
    /// Who was to pay for its key in the run that wrote it.
    earlier_payers: Option<Payers>,
    /// Whether it has been held against a readable store and, if it was acknowledged, is stored.
    pub is_examined: bool,
    slot: Option<usize>,
    pub is_durable: bool,
    /// The last attempt to write it failed.
    has_failed: bool,
}

pub(super) struct Entries {
    file: SpareFile,
    pub list: Vec<Entry>,
    /// Nothing is written until the file has been read, since any slot may be in use.
    pub is_loaded: bool,
    /// The file has all its room.
    pub is_allocated: bool,
    pub bare_keys: BareKeys,
    pub mark: Mark,
    pub barred: Barred,
    /// The mark's `uncopied` is an earlier run's, and has not been held against the store.
    pub may_have_lost_uncopied: bool,
    /// The store's, when it was last readable.
    pub generation: Generation,
    pub lineage: Lineage,
    cap: usize,
    /// The slots that the file may show as in use.
    occupied: BTreeSet<usize>,
    written_mark: Option<Vec<u8>>,
}

impl Content {
    pub fn key(&self) -> Option<Key> {
        match self {
            Self::Revocation(_, fact) => fact.revoked_key(),
            Self::Packed(..) => None,
        }
    }

    pub fn why(&self) -> Why {
        match self {
            Self::Revocation(why, _) => *why,
            Self::Packed(..) => Why::Unsorted,
        }
    }

    fn encode(&self) -> Vec<u8> {
        match self {
            Self::Revocation(why, fact) => [&[*why as u8], fact.bytes()].concat(),
            Self::Packed(packing, bytes) => [&[*packing as u8], &bytes[..]].concat(),
        }
    }

    fn decode(bytes: &[u8], is_sound: impl Fn(&Fact) -> bool) -> Option<Self> {
        let (kind, rest) = bytes.split_first()?;
        match Packing::from_repr(*kind) {
            Some(packing) => Some(Self::Packed(packing, rest.to_vec())),
            None => Some(Self::Revocation(Why::from_repr(*kind)?, Fact::decode(rest).ok().filter(is_sound)?)),
        }
    }
}

impl Entry {
    pub fn new(content: Content, subtree: Option<Subtree>) -> Self {
        Self {
            content,
            is_examined: subtree.is_some(),
            subtree,
            carrier: None,
            earlier_payers: None,
            slot: None,
            is_durable: false,
            has_failed: false,
        }
    }

    fn bare_key(&self) -> Option<BareKey> {
        Some(BareKey { key: self.content.key()?, is_unsorted: self.content.why() == Why::Unsorted })
    }

    fn payers(&self) -> Payers {
        match (&self.subtree, &self.earlier_payers, &self.carrier) {
            (Some(chain), _, _) | (None, None, Some(chain)) => Payers::on(chain),
            (None, Some(payers), _) if self.content.why() == Why::Unsorted => payers.clone(),
            (None, None, None) if !self.is_declined() => Payers::strangers(),
            // Without a place it would stop answers in the whole network, since its subtree is not known.
            _ => Payers::default(),
        }
    }

    /// Returns whether its key has a place among `keys`.
    fn leave_key_in(&self, keys: &mut BareKeys, cap: usize) -> bool {
        let Some(key) = self.bare_key() else { return false };
        let has_place = keys.insert(key, self.subtree.as_ref(), self.payers(), cap * BARE_KEYS_PER_SLOT);
        keys.places.entry(key).and_modify(|place| place.is_declined |= self.is_declined());
        has_place
    }

    fn is_declined(&self) -> bool {
        self.content.why() >= Why::Declined
    }

    /// Has `mark` stand for it.
    fn leave_in(&self, mark: &mut Mark, lineage: Lineage) {
        match (self.content.why(), &self.subtree) {
            (Why::Uncopied, _) => mark.uncopied = self.content.key().map(|key| (key, lineage)),
            (_, Some(subtree)) => mark.add(subtree, lineage),
            (Why::Declined | Why::Acknowledged, None) => mark.add(&Subtree::default(), lineage),
            // Anyone with the members' secret can make these, and must not silence the device for good.
            (Why::PassedOver | Why::Unsorted, None) => mark.has_lost = true,
        }
    }

    /// Whether `other` would add nothing to it.
    fn covers(&self, other: &Content) -> bool {
        let is_same_key = other.key().is_some() && self.content.key() == other.key();
        let (why, others) = (self.content.why(), other.why());
        // An unsorted one is dropped if its key turns out to be unknown, as that of one that was passed over is.
        let is_needed = others == Why::Acknowledged || (why, others) == (Why::Unsorted, Why::PassedOver);
        self.content == *other || (is_same_key && why >= others && !is_needed)
    }
}

impl Entries {
    pub fn new(file: SpareFile, cap: usize) -> Self {
        Self {
            file,
            list: Vec::new(),
            is_loaded: false,
            is_allocated: false,
            bare_keys: BareKeys::default(),
            mark: Mark::default(),
            barred: Barred::default(),
            may_have_lost_uncopied: false,
            generation: 0,
            lineage: Lineage::default(),
            cap: cap.min(SPARE_SLOTS - 1),
            occupied: BTreeSet::new(),
            written_mark: None,
        }
    }

    pub fn load(&mut self, is_sound: impl Fn(&Fact) -> bool) -> Result<()> {
        for (slot, bytes) in self.file.read()? {
            // If the twin has something else there, that needs another slot.
            let place = self.occupied.insert(slot).then_some(slot);
            let loaded = bytes.and_then(|bytes| match slot {
                MARK_SLOT => postcard::from_bytes::<Mark>(&bytes).ok().map(|mark| {
                    self.may_have_lost_uncopied = mark.uncopied.is_some();
                    for (key, is_declined) in &mark.unwritten {
                        self.bare_keys.load(*key, None, *is_declined, Payers::default());
                    }
                    self.mark.join(mark);
                }),
                SMALL_SLOTS_HEAD => Some(()),
                _ if slot > SMALL_SLOTS_HEAD => Payers::decode(&bytes).and_then(|(payers, bytes)| {
                    BareKey::decode(bytes)
                        .map(|key| self.bare_keys.load(key, place, !key.is_unsorted, payers))
                }),
                _ => Payers::decode(&bytes).and_then(|(payers, bytes)| {
                    let entry = Entry::new(Content::decode(bytes, &is_sound)?, None);
                    self.list.push(Entry { slot: place, earlier_payers: Some(payers), ..entry });
                    Some(())
                }),
            });
            // A damaged slot may have held any key's revocation.
            self.mark.has_lost |= loaded.is_none();
            // In one file that may be a write that was torn. In both it was kept, and no witness need have it.
            if loaded.is_none() && place.is_none() {
                self.mark.add(&Subtree::default(), self.lineage);
            }
        }
        if self.mark.has_subtrees() {
            self.barred.load(&self.file);
        }
        self.is_loaded = true;
        self.renew();
        Ok(())
    }

    /// Takes the file's room if it has lost it, and has the next save write everything again.
    pub fn renew(&mut self) {
        let allocated = self.file.allocate();
        self.is_allocated = allocated
            .inspect_err(|error| tracing::warn!(%error, "could not allocate the spare room for revocations"))
            .is_ok();
        self.list.iter_mut().for_each(|entry| entry.is_durable = false);
        self.bare_keys.places.values_mut().for_each(|place| place.is_durable = false);
        self.barred.renew();
        self.written_mark = None;
    }

    /// Has the files hold so many more barred keys.
    pub fn make_room_to_bar(&mut self, members: usize) {
        if !self.barred.has_room_for(members) {
            self.barred.make_room_for(&self.file, members);
        }
        // A file that was made again has had no room for them so far.
        if self.is_loaded {
            self.barred.save(&self.file);
        }
    }

    pub fn keep_room_to_bar(&mut self, members: usize) {
        // Until then it does not know how many places are in use.
        if self.is_loaded {
            self.barred.keep_room_for(&self.file, members);
        }
    }

    /// Returns the entry that made way, if there were too many. That may be the new one.
    ///
    /// `members` has those of all their keys that would get a meeting.
    pub fn insert(&mut self, mut entry: Entry, members: &BTreeSet<Key>) -> Option<Entry> {
        if let Some(held) = self.list.iter().find(|held| held.covers(&entry.content)) {
            // The first to bring it may be a thief, whose share will have no place for its key.
            if held.content.why() == Why::Unsorted
                && (held.carrier != entry.carrier || held.earlier_payers.is_some())
            {
                entry.leave_key_in(&mut self.bare_keys, self.cap);
            }
            return None;
        }
        let is_superseded =
            |held: &Entry| held.content.why() != Why::Acknowledged && entry.covers(&held.content);
        if let Some(index) = self.list.iter().position(is_superseded) {
            entry.slot = self.list.remove(index).slot;
        }
        if self.mark.uncopied.is_some() && entry.content.why() == Why::Uncopied {
            entry.leave_in(&mut self.mark, self.lineage);
        }
        self.list.push(entry);
        if self.list.len() <= self.cap {
            return None;
        }
        let index = self.least_needed();
        if !self.list[index].leave_key_in(&mut self.bare_keys, self.cap) {
            // The store has gone on past the one that is dropped.
            let is_uncopied = |entry: &Entry| entry.content.why() == Why::Uncopied;
            let latest = self.list.iter().rfind(|entry| is_uncopied(entry) && is_uncopied(&self.list[index]));
            latest.unwrap_or(&self.list[index]).leave_in(&mut self.mark, self.lineage);
            if let Some(key) = self.list[index].content.key().filter(|key| members.contains(key)) {
                self.barred.add(start_of(&key));
            }
        }
        Some(self.list.remove(index))
    }

    /// What the answers must allow for, besides the keys in `list`.
    pub fn dropped(&self, in_list: &BTreeSet<Key>) -> Dropped {
        let keys = self.bare_keys.places.keys().map(|bare| bare.key).filter(|key| !in_list.contains(key));
        let mut subtrees = self.mark.subtrees_in(self.lineage);
        if self.mark.has_lost || self.may_have_lost_uncopied {
            subtrees.insert(&Subtree::default(), 1);
        }
        Dropped {
            keys: keys.collect(),
            barred: self.barred.keys.clone(),
            subtrees,
            generation: self.generation,
        }
    }

    /// The newest of the unsorted entries, which anyone can make, if those have half of the room. Otherwise the
    /// deepest key of the busiest subtree, so that a thief's junk pushes out neither its own revocation nor another's.
    fn least_needed(&self) -> usize {
        let newest = self.list.len() - 1;
        let with = |whys: &[Why]| {
            self.list.iter().positions(|entry| whys.contains(&entry.content.why())).collect_vec()
        };
        let (unsorted, mut sorted) = (with(&[Why::Unsorted]), with(&[Why::PassedOver]));
        let declined = with(&[Why::Declined, Why::Uncopied]);
        let is_within_share =
            sorted.len() * PASSED_OVER_SHARE <= newest && declined.len().max(unsorted.len()) > sorted.len();
        if sorted.is_empty() || is_within_share {
            sorted = declined;
            if unsorted.len() >= sorted.len() {
                // A whole one leaves its key behind, and a packed one nothing.
                let (whole, packed): (Vec<usize>, Vec<usize>) =
                    unsorted.iter().partition(|index| self.list[**index].content.key().is_some());
                if whole.len() * WHOLE_SHARE <= unsorted.len() {
                    return packed.last().copied().unwrap_or(newest);
                }
                let strangers = Subtree::default();
                let carrier = |index: &usize| self.list[*index].carrier.as_ref().unwrap_or(&strangers);
                let busiest = busiest_subtree(whole.iter().map(carrier));
                let of_strangers = whole.iter().rfind(|index| carrier(index).is_empty());
                let of_busiest = whole.iter().rfind(|index| busiest.holds(carrier(index)));
                return of_strangers.or(of_busiest).copied().unwrap_or(newest);
            }
        }
        let unknown = Subtree::default();
        let subtree = |index: &usize| self.list[*index].subtree.as_ref().unwrap_or(&unknown);
        let busiest = busiest_subtree(sorted.iter().map(subtree));
        let crowd = sorted.iter().filter(|index| busiest.holds(subtree(index)));
        crowd.max_by_key(|index| subtree(index).len()).copied().unwrap_or(newest)
    }

    pub fn has_work(&self) -> bool {
        !self.is_loaded
            || !self.is_allocated
            || self.file.is_twin_behind()
            || !self.list.is_empty()
            || self.mark.has_lost
            || self.mark.uncopied.is_some()
            || self.bare_keys.places.values().any(|place| !place.is_durable && place.slot.is_some())
            || self.occupied.len() > self.slots_in_use().len()
    }

    /// Whether the next commit could settle something here, by bringing a revocation or the enrollment of its key.
    pub fn waits_for_facts(&self) -> bool {
        !self.bare_keys.places.is_empty()
            || self.mark.has_subtrees()
            || self.list.iter().any(|entry| entry.bare_key().is_some_and(|key| key.is_unsorted))
    }

    fn slots_in_use(&self) -> BTreeSet<usize> {
        let of_keys = self.bare_keys.places.values().filter_map(|place| place.slot);
        let head = (!self.bare_keys.places.is_empty()).then_some(SMALL_SLOTS_HEAD);
        let of_mark = self.written_mark.as_ref().map(|_| MARK_SLOT);
        self.list.iter().filter_map(|entry| entry.slot).chain(of_keys).chain(head).chain(of_mark).collect()
    }

    pub fn clear_marked_subtrees(&mut self) {
        self.mark.clear_subtrees();
        self.barred.clear(&self.file);
    }

    /// Brings the file up to date. It fails only if a restart would now forget something with no mark for it.
    pub fn save(&mut self) -> Result<()> {
        if !self.is_loaded {
            return Err(std::io::Error::other("the spare room for revocations cannot be read").into());
        }
        // A new file would get only what changes from now on.
        if self.is_allocated && self.file.is_missing() {
            self.renew();
        }
        self.file.update_twin().ok();
        // These go first, since the slot of a dropped entry is about to be used again.
        self.barred.save(&self.file);
        let has_keys = self.write_bare_keys().is_ok();
        let has_mark = (has_keys && self.mark.is_empty()) || self.write_mark().is_ok();
        if has_keys || has_mark {
            self.write_entries().ok();
        }
        for entry in &mut self.list {
            entry.has_failed = !entry.is_durable;
            if entry.has_failed {
                entry.leave_key_in(&mut self.bare_keys, self.cap);
            }
        }
        self.write_bare_keys().ok();
        self.write_mark()
    }

    fn write_bare_keys(&mut self) -> Result<()> {
        let used = self.slots_in_use();
        let mut free = self.file.small_slots().filter(|slot| !used.contains(slot));
        let mut changes: Vec<_> = self
            .occupied
            .range(SPARE_SLOTS..)
            .filter(|slot| !used.contains(slot))
            .map(|slot| (*slot, None))
            .collect();
        for (key, place) in self.bare_keys.places.iter_mut().filter(|(_, place)| !place.is_durable) {
            place.slot = place.slot.or_else(|| free.next());
            changes
                .extend(place.slot.map(|slot| (slot, Some([place.payers.encode(), key.encode()].concat()))));
        }
        if changes.iter().any(|(_, bytes)| bytes.is_some()) {
            changes.push((SMALL_SLOTS_HEAD, Some(Vec::new())));
        }
        // The head is freed last, or keys would be left behind it unseen.
        changes.sort_by_key(|(slot, _)| *slot == SMALL_SLOTS_HEAD);
        self.write(&changes)?;
        for place in self.bare_keys.places.values_mut().filter(|place| place.slot.is_some()) {
            (place.is_durable, place.is_new) = (true, false);
        }
        Ok(())
    }

    fn write(&mut self, changes: &[(usize, Option<Vec<u8>>)]) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        self.occupied.extend(changes.iter().map(|(slot, _)| slot));
        self.file.write(changes)?;
        for (slot, bytes) in changes {
            _ = if bytes.is_some() { self.occupied.insert(*slot) } else { self.occupied.remove(slot) };
        }
        Ok(())
    }

    fn write_entries(&mut self) -> Result<()> {
        let mut used: BTreeSet<usize> = self.list.iter().filter_map(|entry| entry.slot).collect();
        let mut free = (MARK_SLOT + 1..self.file.slots()).filter(|slot| !used.contains(slot));
        self.list.iter_mut().for_each(|entry| entry.slot = entry.slot.or_else(|| free.next()));
        used.extend(self.list.iter().filter_map(|entry| entry.slot).chain([MARK_SLOT]));
        let unsaved = self.list.iter().filter(|entry| !entry.is_durable);
        // A start writes the same bytes again, so that a power loss cannot tear what may be the only whole copy.
        let payers = |entry: &Entry| entry.earlier_payers.clone().unwrap_or_else(|| entry.payers());
        let encode = |entry: &Entry| [payers(entry).encode(), entry.content.encode()].concat();
        let filled = unsaved.filter_map(|entry| Some((entry.slot?, Some(encode(entry)))));
        let freed = self.occupied.range(..SPARE_SLOTS).filter(|slot| !used.contains(slot));
        self.write(&freed.map(|slot| (*slot, None)).chain(filled).collect_vec())?;
        self.list.iter_mut().for_each(|entry| entry.is_durable = entry.slot.is_some());
        Ok(())
    }

    /// The mark, standing also for the entries and the keys that could not be written. Unless it `names` them, that
    /// lasts until the operator's word.
    fn mark_for_file(&self, names: bool) -> Mark {
        let mut mark = self.mark.clone();
        let has_key = |entry: &Entry| {
            entry
                .bare_key()
                .and_then(|key| self.bare_keys.place_of(key))
                .is_some_and(|place| place.is_durable)
        };
        for entry in self.list.iter().filter(|entry| entry.has_failed && !has_key(entry)) {
            match entry.bare_key().filter(|_| names && entry.content.why() != Why::Uncopied) {
                Some(key) => mark.unwritten.push((key, entry.is_declined())),
                None => entry.leave_in(&mut mark, self.lineage),
            }
        }
        let in_list: BTreeSet<Key> = self.list.iter().filter_map(|entry| entry.content.key()).collect();
        for (bare, place) in &self.bare_keys.places {
            if place.is_new && !in_list.contains(&bare.key) {
                match &place.subtree {
                    _ if names => mark.unwritten.push((*bare, place.is_declined)),
                    Some(subtree) => mark.add(subtree, self.lineage),
                    None if place.is_declined => mark.add(&Subtree::default(), self.lineage),
                    None => mark.has_lost = true,
                }
            }
        }
        mark
    }

    fn write_mark(&mut self) -> Result<()> {
        let encode =
            |mark: Mark| (!mark.is_empty()).then(|| postcard::to_stdvec(&mark).expect("keys can be encoded"));
        let mark = match encode(self.mark_for_file(true)) {
            Some(named) if named.len() > MAX_REVOCATION_BYTES => encode(self.mark_for_file(false)),
            named => named,
        };
        let is_due = mark.is_some();
        if mark == self.written_mark && is_due == self.occupied.contains(&MARK_SLOT) {
            return Ok(());
        }
        self.written_mark = None;
        self.write(&[(MARK_SLOT, mark.clone())])?;
        self.written_mark = mark;
        Ok(())
    }
}
