//! What the spare holds, which entry makes way when it is full, and how the file is kept in step.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::fact::{Fact, Key};
use crate::store::{Result, SPARE_SLOTS, SpareFile, Subtree, SubtreeSet, busiest_subtree};

/// This slot holds the **mark**: that something could not be kept, and in which subtrees.
const MARK_SLOT: usize = 0;
/// So many of the longest chains fit a slot.
const MAX_MARKED_SUBTREES: usize = 4;
/// Revocations that were passed over keep one place in so many, or a thief's junk would push them all out.
const PASSED_OVER_SHARE: usize = 8;

/// Why a revocation is in the spare. The numbers are in the file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub(in crate::ingest) enum Why {
    /// A full disk passed over it along with its key's enrollment. The key is not trusted here, so no yes is at
    /// stake yet, and beyond their share these are the first to make way.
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
    /// The subtrees in which this run has dropped a revocation that the store lacks.
    dropped: SubtreeSet,
    /// This run has dropped one that the store has, and the second copy lacks.
    pub has_dropped_uncopied: bool,
    /// The subtrees of dropped revocations whose keys this run does not know, such as those in the mark of an
    /// earlier one. It is kept until the store has been told that it has lost facts.
    pub inherited: Option<SubtreeSet>,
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
            slot: None,
            is_durable: false,
            has_failed: false,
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
    pub fn new(file: SpareFile) -> Self {
        Self {
            file,
            list: Vec::new(),
            is_loaded: false,
            is_allocated: false,
            dropped: SubtreeSet::default(),
            has_dropped_uncopied: false,
            inherited: None,
            occupied: BTreeSet::new(),
            written_mark: None,
        }
    }

    pub fn load(&mut self, is_sound: impl Fn(&Fact) -> bool) -> Result<()> {
        for (slot, bytes) in self.file.read()? {
            self.occupied.insert(slot);
            let marked: Option<Vec<Subtree>> = if slot == MARK_SLOT {
                bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok())
            } else if let Some(content) = bytes.and_then(|bytes| Content::decode(&bytes, &is_sound)) {
                self.list.push(Entry { slot: Some(slot), ..Entry::new(content, None) });
                continue;
            } else {
                None
            };
            // A damaged slot may have held any key's revocation.
            let inherited = self.inherited.get_or_insert_default();
            for subtree in marked.unwrap_or_else(|| vec![Subtree::default()]) {
                inherited.insert(&subtree, MAX_MARKED_SUBTREES);
            }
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
        self.written_mark = None;
    }

    /// Returns the entry that made way, if there were more than `cap`. That may be the new one.
    pub fn insert(&mut self, mut entry: Entry, cap: usize) -> Option<Entry> {
        if self.list.iter().any(|held| held.covers(&entry.content)) {
            return None;
        }
        let is_superseded =
            |held: &Entry| held.content.why() != Why::Acknowledged && entry.covers(&held.content);
        if let Some(index) = self.list.iter().position(is_superseded) {
            entry.slot = self.list.remove(index).slot;
        }
        self.list.push(entry);
        if self.list.len() <= cap.min(SPARE_SLOTS - 1) {
            return None;
        }
        let evicted = self.list.remove(self.least_needed());
        if evicted.content.why() == Why::PassedOver {
            tracing::debug!(
                "the spare room has no place for the revocation of a key that is not enrolled here"
            );
        } else if evicted.content.why() == Why::Uncopied {
            self.has_dropped_uncopied = true;
        } else if let Some(subtree) = &evicted.subtree {
            self.dropped.insert(subtree, MAX_MARKED_SUBTREES);
        } else {
            self.inherited.get_or_insert_default().insert(&Subtree::default(), MAX_MARKED_SUBTREES);
        }
        Some(evicted)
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
                return unsorted.last().copied().unwrap_or(newest);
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
            || !self.list.is_empty()
            || self.has_dropped_uncopied
            || self.inherited.is_some()
            || self.occupied.iter().any(|slot| *slot != MARK_SLOT || self.dropped.is_empty())
    }

    /// Brings the file up to date. It fails only if a restart would now forget something with no mark for it.
    pub fn save(&mut self) -> Result<()> {
        if !self.is_loaded {
            return Err(std::io::Error::other("the spare room for revocations cannot be read").into());
        }
        // The mark goes first, since the slot of a dropped entry is about to be used again.
        if !self.dropped.is_empty() || self.has_dropped_uncopied || self.inherited.is_some() {
            self.write_mark().ok();
        }
        self.write_entries().ok();
        self.list.iter_mut().for_each(|entry| entry.has_failed = !entry.is_durable);
        self.write_mark()
    }

    fn write_entries(&mut self) -> Result<()> {
        let mut used: BTreeSet<usize> = self.list.iter().filter_map(|entry| entry.slot).collect();
        let mut free = (MARK_SLOT + 1..self.file.slots()).filter(|slot| !used.contains(slot));
        self.list.iter_mut().for_each(|entry| entry.slot = entry.slot.or_else(|| free.next()));
        used.extend(self.list.iter().filter_map(|entry| entry.slot).chain([MARK_SLOT]));
        let unsaved = self.list.iter().filter(|entry| !entry.is_durable);
        let filled = unsaved.filter_map(|entry| Some((entry.slot?, Some(entry.content.encode()))));
        let changes: Vec<_> =
            self.occupied.difference(&used).map(|slot| (*slot, None)).chain(filled).collect();
        if changes.is_empty() {
            return Ok(());
        }
        self.occupied.extend(changes.iter().map(|(slot, _)| slot));
        self.file.write(&changes)?;
        self.occupied.retain(|slot| used.contains(slot));
        self.list.iter_mut().for_each(|entry| entry.is_durable = entry.slot.is_some());
        Ok(())
    }

    /// The mark stands for what was dropped, and for the entries that could not be written.
    fn write_mark(&mut self) -> Result<()> {
        let at_risk =
            self.list.iter().filter(|entry| entry.has_failed && entry.content.why() != Why::PassedOver);
        let unstored = at_risk.clone().filter(|entry| entry.content.why() != Why::Uncopied);
        let mut subtrees = self.dropped.clone();
        let inherited = self.inherited.iter().flat_map(|inherited| inherited.iter().cloned());
        for subtree in inherited.chain(unstored.map(|entry| entry.subtree.clone().unwrap_or_default())) {
            subtrees.insert(&subtree, MAX_MARKED_SUBTREES);
        }
        let is_due = !subtrees.is_empty()
            || self.has_dropped_uncopied
            || self.inherited.is_some()
            || at_risk.count() > 0;
        let mark = is_due.then(|| postcard::to_stdvec(&subtrees[..]).expect("keys can be encoded"));
        if mark == self.written_mark && is_due == self.occupied.contains(&MARK_SLOT) {
            return Ok(());
        }
        self.written_mark = None;
        self.occupied.insert(MARK_SLOT);
        self.file.write(&[(MARK_SLOT, mark.clone())])?;
        self.occupied.retain(|slot| is_due || *slot != MARK_SLOT);
        self.written_mark = mark;
        Ok(())
    }
}
