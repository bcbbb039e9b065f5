//! Reads the **spare** of formats 12 to 14, where revocations waited that the store or the second copy could not take.
//!
//! A file has a flag for each slot, the slots, and then small slots behind their own flags. Slot 0 has the mark, the
//! others a revocation each, and the small ones a bare key. Beside the second copy there is a twin, and both end with a
//! stamp: a count of writes, which is odd during one, and a digest of the slots. The barred keys follow, which a
//! mark stood for. They need no reading: it becomes the alarm, under which no key gets a meeting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use serde::Deserialize;

use super::old_files::{Name, Waiter, Waiting};
use crate::fact::{Fact, Key};
use crate::platform::{Disk, File};
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::{Lineage, Result, Subtree, unless_damaged};

const MARK: usize = 0;
/// The small slots are numbered on from this one, which is in use if any of them is.
const SMALL_HEAD: usize = 257;
const FLAG_BYTES: usize = 8;
const SLOT_BYTES: usize = 1312;
const SMALL_SLOT_BYTES: usize = 80;
const STAMP_BYTES: usize = 16;
const SECTOR_BYTES: u64 = 4096;

/// Each slot that is in use, with its bytes unless they are damaged.
type Slots = Vec<(usize, Option<Vec<u8>>)>;
/// The count and the digest.
type Stamp = (u64, [u8; CHECKSUM_BYTES]);

#[derive(Clone, Copy)]
pub struct Layout {
    slots: usize,
    small_slots: usize,
    has_twin: bool,
}

#[derive(Deserialize)]
struct Mark {
    /// Any key in these may be revoked.
    subtrees: Vec<Subtree>,
    _lineage: Lineage,
    /// The latest of the revocations that only the store has.
    uncopied: Option<(Key, Lineage)>,
    has_lost: bool,
    unwritten: Vec<((Key, bool), bool)>,
}

impl Layout {
    pub const IN_STORE: Self = Self { slots: 9, small_slots: 128, has_twin: false };
    pub const BESIDE_COPY: Self = Self { slots: 257, small_slots: 4096, has_twin: true };

    /// Adds what the files `names` hold. It fails if one that cannot be read may have more.
    pub fn read(self, disk: &dyn Disk, names: &[String], waiting: &mut Waiting) -> Result<()> {
        let open = |name: &String| unless_damaged(files::open(disk, name));
        let files: Vec<Arc<dyn File>> = names.iter().map(open).flatten_ok().try_collect()?;
        let mut seen = BTreeSet::new();
        for (slot, bytes) in self.merged_slots(&files)? {
            let (is_first, is_read) =
                (seen.insert(slot), bytes.and_then(|it| add(slot, &it, waiting)).is_some());
            // In one file that may be a torn write. In both it was kept, and no witness need have it.
            waiting.loss.is_new |= !is_read;
            waiting.loss.is_alarm |= !is_read && !is_first;
        }
        Ok(())
    }

    /// A slot comes twice if the files differ there, or if it is damaged in both. The mark's counts as that if they no
    /// longer hold what the last write left.
    fn merged_slots(self, files: &[Arc<dyn File>]) -> Result<Slots> {
        let stamps = files.iter().map(|file| self.stamp(&**file)).collect_vec();
        let (latest, is_open) = (stamps.iter().max().copied().flatten(), |stamp: Stamp| stamp.0 % 2 == 1);
        let may_be_torn =
            self.has_twin && (files.len() < 2 || !stamps.iter().all_equal() || latest.is_some_and(is_open));
        let is_latest = |slots: &Slots| latest.is_some_and(|stamp| stamp.1 == digest(slots));
        let read = files.iter().map(|file| self.slots(&**file, may_be_torn)).collect_vec();
        let has_latest = read.iter().flatten().any(is_latest);
        let mut all = Slots::new();
        for (slots, stamp) in read.into_iter().zip(stamps) {
            // A write that did not end may have left something in that file alone.
            let adds_nothing =
                has_latest && stamp.is_some_and(|stamp| !is_open(stamp) || Some(stamp) < latest);
            all.extend(slots.or_else(|error| if adds_nothing { Ok(Slots::new()) } else { Err(error) })?);
        }
        let is_whole = has_latest || is_latest(&all) || latest.unwrap_or_default() == Stamp::default();
        let (whole, mut damaged): (Slots, Slots) = all.into_iter().partition(|(_, bytes)| bytes.is_some());
        if is_whole {
            damaged.retain(|(slot, _)| !whole.iter().any(|(other, _)| other == slot));
        } else if !latest.is_some_and(is_open) {
            damaged.extend([(MARK, None), (MARK, None)]);
        }
        Ok(whole.into_iter().unique().chain(damaged).collect())
    }

    fn slots(self, file: &dyn File, may_be_torn: bool) -> Result<Slots> {
        let mut slots = Slots::new();
        for slot in files::read(file, 0, self.slots * FLAG_BYTES)?.as_chunks().0.iter().positions(is_set) {
            slots.push((slot, unframe(slot, &files::read(file, self.offset_of(slot), SLOT_BYTES)?)));
        }
        let head = self.offset_of(self.slots);
        let has_head = files::read(file, head, FLAG_BYTES)?.first_chunk().is_some_and(is_set);
        slots.extend(has_head.then_some((SMALL_HEAD, Some(Vec::new()))));
        // A torn write can leave small slots without their head. None of those was kept yet.
        let read_small =
            || files::read(file, head + SMALL_SLOT_BYTES as u64, self.small_slots * SMALL_SLOT_BYTES);
        let small = match (has_head, may_be_torn) {
            (true, _) => read_small()?,
            (false, true) => read_small().unwrap_or_default(),
            (false, false) => Vec::new(),
        };
        for (slot, bytes) in (SMALL_HEAD + 1..).zip(small.chunks(SMALL_SLOT_BYTES)) {
            let in_use = bytes.split_first_chunk().filter(|(flag, _)| is_set(flag));
            slots.extend(in_use.map(|(_, framed)| (slot, unframe(slot, framed))));
        }
        Ok(slots)
    }

    fn offset_of(self, slot: usize) -> u64 {
        (self.slots * FLAG_BYTES + slot * SLOT_BYTES) as u64
    }

    /// The first is where the slots end.
    fn stamp_offsets(self) -> [u64; 2] {
        let end = self.offset_of(self.slots) + ((1 + self.small_slots) * SMALL_SLOT_BYTES) as u64;
        [end, (end + STAMP_BYTES as u64).next_multiple_of(SECTOR_BYTES)]
    }

    fn stamp(self, file: &dyn File) -> Option<Stamp> {
        let read = |offset| {
            let bytes = files::read(file, offset, STAMP_BYTES).ok()?;
            if bytes == [0; STAMP_BYTES] {
                return Some(Stamp::default());
            }
            let (count, digest) = files::strip_checksum(0, &bytes)?.split_first_chunk()?;
            Some((u64::from_le_bytes(*count), digest.try_into().ok()?))
        };
        self.stamp_offsets().into_iter().filter(|_| self.has_twin).filter_map(read).max()
    }
}

/// `None` if the slot is malformed.
fn add(slot: usize, bytes: &[u8], waiting: &mut Waiting) -> Option<()> {
    if slot == MARK {
        let Mark { subtrees, uncopied, has_lost, unwritten, .. } = postcard::from_bytes(bytes).ok()?;
        waiting.loss.is_alarm |= !subtrees.is_empty();
        waiting.loss.is_uncopied |= uncopied.is_some();
        waiting.loss.is_new |= has_lost;
        let keys = unwritten.into_iter().map(|((key, _), _)| key).chain(uncopied.map(|(key, _)| key));
        waiting.names.extend(keys.map(|key| key.0.as_chunks().0[0]));
    } else if slot != SMALL_HEAD {
        // First come the keys that paid for its place.
        let (payers, rest) = bytes.split_first()?;
        let content = rest.get(usize::from(*payers) * size_of::<Name>()..)?;
        if slot > SMALL_HEAD {
            waiting.names.push(*content.first_chunk()?);
        } else {
            waiting.revocations.push(waiter_in(content)?);
        }
    }
    Some(())
}

fn waiter_in(content: &[u8]) -> Option<Waiter> {
    let (why, bytes) = content.split_first()?;
    let fact = || Fact::decode(bytes).ok();
    Some(match why {
        0 | 2 => Waiter::Declined(fact()?),
        1 => Waiter::Unjudged(fact()?),
        3 => Waiter::Uncopied(fact()?),
        4 => Waiter::FromOperator(fact()?),
        16 => Waiter::Announced(bytes.into()),
        17 => Waiter::Broadcast(bytes.into()),
        _ => return None,
    })
}

/// Of two that are intact in one slot, the first counts.
fn digest(slots: &Slots) -> [u8; CHECKSUM_BYTES] {
    let checksum = |(slot, bytes): &(usize, Option<Vec<u8>>)| {
        Some((*slot, files::checksum(*slot as u64, bytes.as_ref()?)))
    };
    let checksums: BTreeMap<_, _> = slots.iter().rev().filter_map(checksum).collect();
    crc32fast::hash(checksums.into_values().collect_vec().as_flattened()).to_le_bytes()
}

/// A flag is all ones or all zeros, so that a flipped bit does not change its meaning.
fn is_set(flag: &[u8; FLAG_BYTES]) -> bool {
    u64::from_le_bytes(*flag).count_ones() > u64::BITS / 2
}

fn unframe(slot: usize, framed: &[u8]) -> Option<Vec<u8>> {
    let end = size_of::<u16>() + usize::from(u16::from_le_bytes(*framed.first_chunk()?));
    let checked = files::strip_checksum(slot as u64, framed.get(..end + CHECKSUM_BYTES)?)?;
    Some(checked[size_of::<u16>()..].to_vec())
}
