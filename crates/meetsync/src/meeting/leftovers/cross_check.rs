//! The **cross-check** finds every revocation that a round has not named, and whose key the peer has an enrollment of.
//!
//! The **holder** has up to three [`Set`]s of such revocations, and the **asker** has the keys that it would take a
//! revocation of. Either may be a thief's flood. So both are cut into ranges by the keys' first bits, and for each range
//! only the cheaper list crosses: the asker's hints, or the holder's names. A range is skipped if the asker holds the
//! same revocations there, or if neither list has changed since it was last checked with this peer.
//!
//! It has no bound, so it comes last, and no agreement waits for it. Only the meeting's outcome does.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::unattached_inquiry::hint;
use crate::fact::Key;
use crate::ingest::{Checked, Ledger};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{CHECKED_AT_ONCE_BYTES, CHECKED_RANGE_BYTES, MAX_LIST};
use crate::meeting::{Failure, Result};

pub const NUMBER: u8 = 100;

const HINT_BYTES: usize = 3;
const NAME_BYTES: usize = size_of::<ShortId>();
const ALL_KEYS: KeyRange = ([0; NAME_BYTES], [u8::MAX; NAME_BYTES]);
const MAX_BITS: u8 = MAX_LIST.ilog2() as u8;

/// The first bytes of keys, in ascending order.
pub type Keys = Arc<[ShortId]>;
/// The lowest and the highest first bytes.
type KeyRange = (ShortId, ShortId);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Set {
    /// The revoked subkeys of a partial device, whose peer keeps other scopes.
    Subkeys,
    Unattached,
    /// Those that a refused thief may have planted. No offer names them.
    Withheld,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckMessage {
    /// From the follower, ahead of its first `Fingerprint`: it knows these messages.
    Able,
    /// Ahead of the first `Names` of a usual round: how many keys each [`Set`] has. Unless all are empty, the receiver
    /// owes a `Done`.
    Sizes([u32; 3]),
    /// Asks for the `Ranges` into which so many first bits of the keys divide the set.
    WantRanges(Set, u8),
    Ranges(List<RangeSummary>),
    /// Asks for all keys in the ranges that are `named`, and for those with one of the `hints` in the ranges that are
    /// `hinted`. It is answered by `Found`.
    Ask {
        set: Set,
        named: List<KeyRange>,
        hinted: List<KeyRange>,
        hints: List<[u8; HINT_BYTES]>,
    },
    /// The sender asks for no more, and all that it took is durable.
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeSummary {
    count: u32,
    digest: [u8; 16],
}

impl RangeSummary {
    pub fn of(keys: &[ShortId]) -> Self {
        let digest = blake3::derive_key("meetsync 3 range of revoked keys", keys.as_flattened());
        Self { count: keys.len() as u32, digest: digest.as_chunks().0[0] }
    }
}

fn ranges(bits: u8) -> impl Iterator<Item = KeyRange> {
    let last = u64::MAX >> bits;
    (0..1u64 << bits).map(move |number| {
        let first = number * last.wrapping_add(1);
        (first.to_be_bytes(), (first + last).to_be_bytes())
    })
}

fn places(keys: &[ShortId], (lowest, highest): &KeyRange) -> Range<usize> {
    let start = keys.partition_point(|key| key < lowest);
    start..start + keys[start..].partition_point(|key| key <= highest)
}

#[derive(Default)]
pub struct Holder {
    sets: [Keys; 3],
    /// An honest asker has each set summed up once by ranges and once as a whole, and each key looked at once.
    is_summed_up: [[bool; 2]; 3],
    looked_at: usize,
    pub is_peer_done: bool,
}

impl Holder {
    /// The `sets` are in the order of [`Set`].
    pub fn new(sets: [Keys; 3]) -> Self {
        Self { is_peer_done: sets.iter().all(|set| set.is_empty()), sets, ..Self::default() }
    }

    pub fn sizes(&self) -> CheckMessage {
        CheckMessage::Sizes(self.sets.each_ref().map(|set| set.len() as u32))
    }

    pub fn has(&self, key: &ShortId) -> bool {
        self.sets.iter().any(|set| set.binary_search(key).is_ok())
    }

    pub fn sum_up(&mut self, set: Set, bits: u8) -> Result<List<RangeSummary>> {
        let is_summed_up = &mut self.is_summed_up[set as usize][usize::from(bits == 0)];
        if bits > MAX_BITS || std::mem::replace(is_summed_up, true) {
            return Err(Failure::Protocol("it asks for too many ranges of revoked keys"));
        }
        let keys = &self.sets[set as usize];
        Ok(ranges(bits).map(|range| RangeSummary::of(&keys[places(keys, &range)])).collect())
    }

    /// Also returns the bytes that were of use. Those add up to no more than the names of all keys.
    pub fn answer(
        &mut self,
        salt: &[u8; 32],
        set: Set,
        [named, hinted]: [&[KeyRange]; 2],
        hints: &[[u8; HINT_BYTES]],
    ) -> Result<(List<ShortId>, usize)> {
        let keys = &self.sets[set as usize];
        let count = |ranges: &[KeyRange]| ranges.iter().map(|range| places(keys, range).len()).sum::<usize>();
        let (in_named, in_hinted) = (count(named), count(hinted));
        self.looked_at += in_named + in_hinted;
        if self.looked_at > self.sets.iter().map(|set| set.len()).sum() {
            return Err(Failure::Protocol("it asks about the same revoked keys again"));
        }
        let useful_bytes = NAME_BYTES * in_named + size_of_val(hints).min(NAME_BYTES * in_hinted);
        let (within, hints) = (|range| &keys[places(keys, range)], HashSet::<_>::from_iter(hints));
        let matching = hinted.iter().flat_map(within).filter(|key| hints.contains(&hint(salt, key)));
        Ok((named.iter().flat_map(within).chain(matching).take(MAX_LIST).copied().collect(), useful_bytes))
    }
}

/// The keys to ask about. The lists are shared with other meetings, and are never copied.
#[derive(Default)]
pub struct AskedKeys {
    pub dead: Keys,
    pub subkeys: Keys,
    pub dropped: Keys,
    /// The dropped keys among these are revoked already.
    pub unattached: [Keys; 2],
    /// These are left out.
    pub inquired: BTreeSet<ShortId>,
}

impl AskedKeys {
    /// In ascending order.
    fn within(&self, range: KeyRange) -> impl Iterator<Item = &ShortId> {
        let [dead, subkeys, dropped] =
            [&self.dead, &self.subkeys, &self.dropped].map(|keys| keys[places(keys, &range)].iter());
        let dropped = dropped.filter(|key| self.unattached.iter().all(|set| set.binary_search(key).is_err()));
        dead.merge(subkeys).merge(dropped).dedup().filter(|key| !self.inquired.contains(*key))
    }

    /// It stops counting once so many `names` of the peer are sure to be cheaper.
    fn count(&self, range: KeyRange, names: u32) -> usize {
        self.within(range).take(NAME_BYTES.div_ceil(HINT_BYTES).saturating_mul(names as usize)).count()
    }

    /// The holders of a list share its bytes. The dropped keys do not change during a meeting, and count as the store's.
    fn memory_bytes(&self) -> usize {
        let share = |keys: &Keys| size_of_val(&keys[..]) / Arc::strong_count(keys);
        share(&self.dead) + share(&self.subkeys) + 2 * NAME_BYTES * self.inquired.len()
    }
}

/// The check of one of the peer's sets.
pub struct Asker {
    pub set: Set,
    salt: [u8; 32],
    peer: Option<Key>,
    keys: AskedKeys,
    own_set: Keys,
    /// The bits that `WantRanges` is about to ask for, or has.
    bits: Option<u8>,
    unasked: VecDeque<Part>,
    open: Vec<Part>,
}

/// A range, or as much of it as one question takes.
struct Part {
    range: KeyRange,
    is_named: bool,
    bytes: usize,
    /// What to remember if it brings nothing.
    name: Option<Checked>,
}

impl Asker {
    pub fn new(
        salt: [u8; 32],
        peer: Option<Key>,
        (set, size): (Set, u32),
        keys: AskedKeys,
        own_set: Keys,
    ) -> Self {
        let count = cheaper_bytes(keys.count(ALL_KEYS, size), size).div_ceil(CHECKED_RANGE_BYTES);
        let bits = (count > 1).then(|| MAX_BITS.min(count.next_power_of_two().ilog2() as u8));
        let mut asker =
            Self { set, salt, peer, keys, own_set, bits, unasked: VecDeque::new(), open: Vec::new() };
        if count == 1 {
            asker.unasked.extend(asker.parts(ALL_KEYS, size));
        }
        asker
    }

    pub fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + size_of::<Part>() * (self.unasked.len() + self.open.len())
    }

    /// The next question, if any is left. Call it only when the last one has been answered.
    pub fn ask(&mut self) -> Option<CheckMessage> {
        if let Some(bits) = self.bits {
            return Some(CheckMessage::WantRanges(self.set, bits));
        }
        let mut bytes = 0;
        while let Some(part) = self.unasked.pop_front_if(|part| bytes + part.bytes <= CHECKED_AT_ONCE_BYTES) {
            bytes += part.bytes + size_of::<KeyRange>();
            self.open.push(part);
        }
        let parts = |is_named| self.open.iter().filter(move |part| part.is_named == is_named);
        let hinted_keys = parts(false).flat_map(|part| self.keys.within(part.range));
        (!self.open.is_empty()).then(|| CheckMessage::Ask {
            set: self.set,
            named: parts(true).map(|part| part.range).collect(),
            hinted: parts(false).map(|part| part.range).collect(),
            hints: hinted_keys.map(|key| hint(&self.salt, key)).collect(),
        })
    }

    pub fn on_ranges(&mut self, ledger: &Ledger, summaries: &[RangeSummary]) -> Result<()> {
        let bits =
            self.bits.take().filter(|bits| summaries.len() == 1 << bits).ok_or(Failure::OUT_OF_TURN)?;
        for (range, theirs) in ranges(bits).zip(summaries) {
            if RangeSummary::of(&self.own_set[places(&self.own_set, &range)]) != *theirs {
                for part in self.parts(range, theirs.count) {
                    let name = self.name_of(&part, theirs);
                    if !ledger.checked_in_vain().contains(&name) {
                        self.unasked.push_back(Part { name: Some(name), ..part });
                    }
                }
            }
        }
        // Short meetings with changing peers would otherwise never come to the higher keys.
        let start = u32::from_le_bytes(self.salt.as_chunks().0[7]) as usize % self.unasked.len().max(1);
        self.unasked.rotate_left(start);
        Ok(())
    }

    /// Returns those of the `found` keys that were asked about and are not `known` to be revoked, and the bytes that
    /// were of use.
    pub fn on_found(
        &mut self,
        ledger: &Ledger,
        found: &[ShortId],
        mut is_known: impl FnMut(&ShortId) -> Result<bool>,
    ) -> Result<(Vec<ShortId>, usize)> {
        if self.open.is_empty() {
            return Err(Failure::OUT_OF_TURN);
        }
        let (found, mut lacked, mut bytes) =
            (found.iter().copied().sorted().dedup().collect_vec(), Vec::new(), 0);
        for part in self.open.drain(..) {
            let before = lacked.len();
            for key in
                found[places(&found, &part.range)].iter().flat_map(|key| self.keys.within((*key, *key)))
            {
                lacked.extend((!is_known(key)?).then_some(key));
            }
            if let Some(name) = part.name.filter(|_| lacked.len() == before) {
                ledger.checked_in_vain().remember(name);
            }
            bytes += part.bytes;
        }
        Ok((lacked, bytes))
    }

    /// For a `range` in which the peer has `count` keys.
    fn parts(&self, range: KeyRange, count: u32) -> Vec<Part> {
        let asked = self.keys.count(range, count);
        let bytes = cheaper_bytes(asked, count);
        if bytes == 0 {
            return Vec::new();
        }
        if bytes < HINT_BYTES * asked && bytes <= CHECKED_AT_ONCE_BYTES {
            return vec![Part { range, is_named: true, bytes, name: None }];
        }
        let part = |keys: Vec<&ShortId>| Part {
            range: (*keys[0], *keys[keys.len() - 1]),
            bytes: HINT_BYTES * keys.len(),
            is_named: false,
            name: None,
        };
        let chunks = self.keys.within(range).chunks(CHECKED_AT_ONCE_BYTES / HINT_BYTES);
        chunks.into_iter().map(|keys| part(keys.collect())).collect()
    }

    /// It covers both lists, so a change of either ends it. It covers the peer, or a liar could answer for an honest one.
    fn name_of(&self, part: &Part, theirs: &RangeSummary) -> Checked {
        let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 checked range");
        hasher.update(&self.peer.map_or([0; 32], |peer| peer.0)).update(&theirs.digest);
        self.keys.within(part.range).for_each(|key| _ = hasher.update(key));
        hasher.finalize().as_bytes().as_chunks().0[0]
    }
}

fn cheaper_bytes(hints: usize, names: u32) -> usize {
    (HINT_BYTES * hints).min(NAME_BYTES.saturating_mul(names as usize))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ranges_cover_all_keys_once() {
        for bits in [0, 1, 5, MAX_BITS] {
            let mut next = 0;
            for (lowest, highest) in ranges(bits) {
                assert_eq!(u128::from(u64::from_be_bytes(lowest)), next);
                next = u128::from(u64::from_be_bytes(highest)) + 1;
            }
            assert_eq!(next, 1 << 64);
        }
    }
}
