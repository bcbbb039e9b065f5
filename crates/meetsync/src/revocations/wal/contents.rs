//! Holds the WAL's records in memory, and decides whether a further record has room.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;

use crate::fact::Key;
use crate::revocations::{Carrier, NAMES, Name, Origin, REVOCATIONS, WalRecord};
use crate::store::{Result, Subtree, View};

const NAMES_IN_RECORD: usize = 128;
/// The most bytes that a record takes besides its names.
const FRAME_BYTES: u64 = 22;
pub(super) const JUDGED_NAMES: Origin = Origin::Names { are_judged: true };
/// The names of keys of which no enrollment is held get one part in so many of the room for names.
const UNPAID_NAMES: u64 = 8;

/// Who is charged for a revocation's room in the WAL, and what happens to the revocation if there is no room.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Stake {
    /// The operator handed the revocation in, and its key is not trusted.
    Operator,
    /// The revoked key is trusted, and this is the key's first subtree.
    Trusted(Subtree),
    CutOff,
    /// The device holds no enrollment of the revoked key. A thief can make any number of such revocations, so they are
    /// dropped once even their names have no room.
    Unpaid,
    /// The store could not be read, so the peer that brought the revocation is charged. If not even the key's name has
    /// room, the device has to catch up again.
    Unjudged(Carrier),
}

/// All peers that show no chain share one place in the tree, as deep as a team's device.
pub(crate) const STRANGER: Carrier = [[0; 4], [1; 4], [2; 4]];

/// The subtrees that are charged for the peer with that `chain`. The root is not charged, since nearly every key has
/// the same one. In a short chain, the last key stands in for the missing levels.
pub(in crate::revocations) fn carrier_of(chain: &[Key]) -> Carrier {
    std::array::from_fn(|level| {
        let keys = chain.iter().take(level + 2).flat_map(|key| key.0).chain([level as u8]).collect_vec();
        blake3::hash(&keys).as_bytes().as_chunks().0[0]
    })
}

impl Stake {
    pub fn of(view: &View, key: &Key) -> Result<Self> {
        let is_trusted = view.roots().contains(key) || view.is_enrolled(key)?;
        Ok(match view.first_subtree(key)? {
            Some(subtree) if is_trusted => Self::Trusted(subtree),
            Some(_) => Self::CutOff,
            None => Self::Unpaid,
        })
    }

    fn payers(&self) -> &[Key] {
        if let Self::Trusted(subtree) = self { subtree } else { &[] }
    }
}

pub(super) struct Contents {
    room: [u64; 2],
    records: Vec<WalRecord>,
    /// For the bytes of each record, the origins under which the WAL holds them.
    origins: HashMap<Arc<[u8]>, Vec<Origin>>,
    counts: [usize; 2],
    used: [u64; 2],
    charges: HashMap<Key, u64>,
    /// For each subtree of a peer, and each kind of record, the bytes that are charged to it.
    carried: HashMap<([u8; 4], usize), u64>,
}

impl Contents {
    pub fn new(room: [u64; 2]) -> Self {
        let (records, origins, counts, used, charges, carried) = Default::default();
        Self { room, records, origins, counts, used, charges, carried }
    }

    pub fn room(&self, kind: usize) -> u64 {
        self.room[kind]
    }

    pub fn records(&self) -> &[WalRecord] {
        &self.records
    }

    pub fn of_kind(&self, kind: usize) -> impl Iterator<Item = &WalRecord> {
        self.records.iter().filter(move |record| record.kind() == kind)
    }

    /// How many records there are of each kind.
    pub fn counts(&self) -> [usize; 2] {
        self.counts
    }

    pub fn used(&self, kind: usize) -> u64 {
        self.used[kind]
    }

    /// The most bytes that any one root's subtree is charged, for revocations of trusted keys.
    pub fn charged(&self) -> u64 {
        self.charges.values().copied().max().unwrap_or(0)
    }

    /// Adds `record` whether or not there is room, unless the WAL has it already.
    pub fn push(&mut self, record: WalRecord) {
        let origins = self.origins.entry(record.bytes.clone()).or_default();
        if !origins.contains(&record.origin) {
            origins.push(record.origin);
            self.counts[record.kind()] += 1;
            self.used[record.kind()] += record.size();
            if let Origin::Carried(carrier) | Origin::CarriedNames(carrier) = record.origin {
                for subtree in carrier {
                    *self.carried.entry((subtree, record.kind())).or_default() += record.size();
                }
            }
            self.records.push(record);
        }
    }

    /// Replaces all records with `records`. If that changes the bytes of revocations, all charges are dropped.
    pub fn replace(&mut self, records: Vec<WalRecord>) {
        let (used, charges) = (self.used[REVOCATIONS], std::mem::take(&mut self.charges));
        *self = Self::new(self.room);
        records.into_iter().for_each(|record| self.push(record));
        if self.used[REVOCATIONS] == used {
            self.charges = charges;
        }
    }

    /// Sets the charges for the records that a start has found, so that a restart gives no thief a new share.
    pub fn set_charges(&mut self, found: impl IntoIterator<Item = (Subtree, u64)>) {
        self.charges.clear();
        found.into_iter().for_each(|(payers, bytes)| self.charge(&payers, bytes));
    }

    fn owed_by(&self, carrier: &Carrier, kind: usize) -> u64 {
        carrier.iter().filter_map(|subtree| self.carried.get(&(*subtree, kind))).sum()
    }

    fn charge(&mut self, payers: &[Key], bytes: u64) {
        payers.iter().for_each(|payer| *self.charges.entry(*payer).or_default() += bytes);
    }

    /// Whether the WAL has the bytes of `record` already, under an origin that obliges the store at least as much.
    pub fn covers(&self, record: &WalRecord) -> bool {
        let strength = |it: &WalRecord| (it.is_exact(), !it.is_unjudged());
        let covers =
            |origin: &Origin| strength(&WalRecord { origin: *origin, ..record.clone() }) >= strength(record);
        self.origins.get(&record.bytes).is_some_and(|origins| origins.iter().any(covers))
    }

    /// Adds `record` if it has room, which it has while more room is left than the subtrees charged for it have used.
    /// So a subtree at depth `d` stops at `1 / (d + 1)` of the room. What a key's own subtree has used does not count
    /// against that key's revocation.
    pub fn insert(&mut self, record: &WalRecord, stake: &Stake) -> bool {
        if self.covers(record) {
            return true;
        }
        let (used, bytes) = (self.used[REVOCATIONS], record.size());
        let charge = |key: &Key| self.charges.get(key).copied().unwrap_or(0);
        let owed = match stake {
            Stake::Operator => 0,
            Stake::Trusted(subtree) => {
                let own = subtree.last().map_or(0, charge);
                subtree.iter().map(|payer| charge(payer).saturating_sub(own)).sum()
            }
            // A packed record has no key whose name could be kept instead, so junk revocations must not keep it out.
            Stake::Unjudged(_) if record.is_packed() => used / 2,
            Stake::Unjudged(carrier) => used + 2 * self.owed_by(carrier, REVOCATIONS),
            Stake::CutOff | Stake::Unpaid => used,
        };
        let fits = used + owed + bytes <= self.room[REVOCATIONS];
        if fits {
            self.push(record.clone());
            self.charge(stake.payers(), bytes);
        }
        fits
    }

    /// Adds all of them, or none.
    pub fn insert_all(&mut self, new: &[(WalRecord, Stake)]) -> bool {
        let (count, counts, used, charges) =
            (self.records.len(), self.counts, self.used, self.charges.clone());
        let fits = new.iter().all(|(record, stake)| self.insert(record, stake));
        if !fits {
            for record in self.records.drain(count..) {
                let others = self.origins.remove(&record.bytes).into_iter().flatten();
                let others = others.filter(|origin| *origin != record.origin).collect_vec();
                self.origins.extend((!others.is_empty()).then_some((record.bytes, others)));
            }
            (self.counts, self.used, self.charges) = (counts, used, charges);
        }
        fits
    }

    /// Adds the first of `names` that have room, and returns how many.
    pub fn insert_names(&mut self, names: &[Name], stake: &Stake) -> usize {
        let (used, room) = (self.used[NAMES], self.room[NAMES]);
        let (origin, left) = match stake {
            Stake::Unjudged(carrier) => (Origin::CarriedNames(*carrier), self.share_left(carrier, room)),
            Stake::Unpaid => (JUDGED_NAMES, (room / UNPAID_NAMES).saturating_sub(used)),
            _ => (JUDGED_NAMES, room.saturating_sub(used)),
        };
        // The records' framing counts towards a share only afterwards, so that even a small share is of some use.
        let most = left.min(self.left_beside_frames(names.len())) as usize / size_of::<Name>();
        let placed = &names[..names.len().min(most)];
        records_of(placed, origin).for_each(|record| self.push(record));
        placed.len()
    }

    /// The bytes that are left of a carrier's share of so much `room` for names.
    fn share_left(&self, carrier: &Carrier, room: u64) -> u64 {
        room.saturating_sub(self.used[NAMES] + self.owed_by(carrier, NAMES)) / (1 + carrier.len() as u64)
    }

    /// How many names of old revocations may still be fetched from `carrier`. Half of its share is left for its news.
    pub fn room_for_fetched(&self, carrier: &Carrier) -> usize {
        self.share_left(carrier, self.room[NAMES] / 2) as usize / size_of::<Name>()
    }

    /// Whether `count` more names have room, for keys of which an enrollment is held.
    pub fn has_room_for_names(&self, count: usize) -> bool {
        count <= self.left_beside_frames(count) as usize / size_of::<Name>()
    }

    fn left_beside_frames(&self, names: usize) -> u64 {
        let frames = FRAME_BYTES * names.div_ceil(NAMES_IN_RECORD) as u64;
        self.room[NAMES].saturating_sub(self.used[NAMES] + frames)
    }
}

pub(super) fn records_of(names: &[Name], origin: Origin) -> impl Iterator<Item = WalRecord> {
    names.chunks(NAMES_IN_RECORD).map(move |some| WalRecord { origin, bytes: some.as_flattened().into() })
}

/// Packs the names in `records` for which `stays` is true into as few records as possible. A name that is alone in its
/// record takes twice its size.
pub(super) fn merged_names(records: &[WalRecord], stays: impl Fn(&Name, Origin) -> bool) -> Vec<WalRecord> {
    let names = records.iter().flat_map(|record| record.names().iter().map(|name| (record.origin, *name)));
    let staying = names.filter(|(origin, name)| stays(name, *origin)).into_group_map();
    staying.iter().sorted().flat_map(|(origin, names)| records_of(names, *origin)).collect()
}

pub(super) fn bytes_of(records: &[WalRecord]) -> u64 {
    records.iter().map(WalRecord::size).sum()
}
