//! Probes: asks for the revocations of the keys that this device has trusted longest.
//!
//! Only the receiver knows which revocations matter to it. So where a subtree is full, or has too many revocations to
//! reconcile soon, it names the keys that it trusts there, sponsor by sponsor and oldest first. It names keys instead
//! of markers, since the peer may hold a revocation without the enrollment.

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;

use crate::Caps;
use crate::fact::{Enrollment, Key, Role};
use crate::meeting::Host;
use crate::meeting::codec::ShortId;
use crate::meeting::limits::PROBES_PER_SPONSOR;
use crate::store::{EnrollmentFilter, Item, Record, Result, Subtree, View, busiest_subtree};

pub struct Probes {
    /// Differs from one meeting to the next.
    seed: u64,
    started: Vec<Subtree>,
    /// The walks take turns.
    walks: VecDeque<Walk>,
    most_walks: usize,
    /// Keys that are asked about besides.
    wanted: Vec<ShortId>,
    /// The sponsors whose keys have been asked about.
    asked: BTreeSet<Subtree>,
    keys_seen: usize,
    /// Whether a cap may have made the walks pass over a key.
    pub has_skipped: bool,
    /// The size of the keys that have been asked about.
    pub bytes: u64,
}

/// Goes through a subtree breadth first.
struct Walk {
    subtree: Subtree,
    sponsors: VecDeque<Subtree>,
    keys_seen: usize,
}

impl Probes {
    pub fn new(salt: &[u8; 32], caps: &Caps) -> Self {
        let seed = u64::from_le_bytes(std::array::from_fn(|i| salt[i]));
        Self {
            seed,
            started: Vec::new(),
            walks: VecDeque::new(),
            most_walks: caps.probed_subtrees,
            wanted: Vec::new(),
            asked: BTreeSet::new(),
            keys_seen: 0,
            has_skipped: false,
            bytes: 0,
        }
    }

    /// Starts to probe `subtree`, and returns whether it is new.
    pub fn start(&mut self, subtree: &Subtree) -> bool {
        if self.started.contains(subtree) {
            return false;
        }
        // A narrower walk gets further than a wider one that holds it, so both go on.
        self.started.push(subtree.clone());
        self.walks.push_back(Walk {
            subtree: subtree.clone(),
            sponsors: [subtree.clone()].into(),
            keys_seen: 0,
        });
        if self.started.len() > self.most_walks {
            let busiest_subtree = busiest_subtree(&self.started);
            let place = self
                .started
                .iter()
                .rposition(|started| busiest_subtree.holds(started))
                .expect("the busiest subtree has an entry");
            let dropped = self.started.remove(place);
            self.walks.retain(|walk| walk.subtree != dropped);
            self.has_skipped = true;
        }
        self.started.contains(subtree)
    }

    /// Asks for these too, once the trusted keys are through.
    pub fn want(&mut self, keys: Vec<ShortId>) {
        self.wanted.extend(keys);
    }

    pub fn memory_bytes(&self) -> usize {
        let subtrees =
            self.walks.iter().flat_map(|walk| &walk.sponsors).chain(&self.started).chain(&self.asked);
        subtrees.map(|subtree| 2 * size_of::<Subtree>() + size_of_val(&subtree[..])).sum::<usize>()
            + size_of_val(&self.wanted[..])
    }

    pub fn is_done(&self) -> bool {
        self.walks.is_empty() && self.wanted.is_empty()
    }

    /// The next few trusted keys. Every walk gets its first step, however many keys the others have taken.
    pub fn next(&mut self, view: &View) -> Result<Vec<ShortId>> {
        let mut keys = Vec::new();
        while keys.len() < PROBES_PER_SPONSOR / 2
            && let Some(mut walk) = self.walks.pop_front()
        {
            if walk.keys_seen > 0 && self.keys_seen >= view.caps().probes_per_meeting {
                self.has_skipped = true;
                continue;
            }
            let is_first_step = walk.keys_seen == 0;
            let (before, sponsor) = (keys.len(), walk.sponsors.front().cloned().unwrap_or_default());
            let mut seen = walk.step(view, self.seed, self.asked.contains(&sponsor), &mut keys)?;
            // Walks overlap. Going through a thief's crowd in each would take the time and the keys of all that lie beyond.
            if seen > 0 && !self.asked.insert(sponsor) {
                keys.truncate(before);
                seen = 1;
            }
            walk.keys_seen += seen;
            // Else a few stolen admins would use up what a wider walk needs to reach its devices.
            self.keys_seen += if is_first_step { 0 } else { seen };
            self.has_skipped |=
                seen >= view.caps().probes_per_sponsor || walk.keys_seen >= view.caps().probes_per_subtree;
            if !walk.sponsors.is_empty() && walk.keys_seen < view.caps().probes_per_subtree {
                self.walks.push_back(walk);
            }
        }
        if self.walks.is_empty() {
            keys.extend(self.wanted.drain(..self.wanted.len().min(PROBES_PER_SPONSOR)));
        }
        self.bytes += size_of_val(&keys[..]) as u64;
        Ok(keys)
    }
}

impl Walk {
    /// Goes through the keys of one sponsor, and returns how many they were. If they `were_asked` about, it only looks
    /// for the sponsors among them.
    fn step(&mut self, view: &View, seed: u64, were_asked: bool, keys: &mut Vec<ShortId>) -> Result<usize> {
        let sponsor = self.sponsors.pop_front().expect("a finished walk is not queued again");
        let Some(sponsors_key) = sponsor.last() else {
            for root in view.roots() {
                if !view.is_revoked(root)? {
                    keys.push(std::array::from_fn(|i| root.0[i]));
                    self.sponsors.push_back(sponsor.child(*root));
                }
            }
            return Ok(view.roots().len());
        };
        let most = view.caps().probes_per_sponsor;
        let is_of_use = |record: &Result<Record>| !were_asked || record.as_ref().is_ok_and(is_of_member);
        let records = view.enrollments_by_in_passing(sponsors_key)?.take_while_inclusive(is_of_use);
        let mut records: Vec<Record> = records.take(most).try_collect()?;
        // Also probe some of the newer keys, from a random start that favours the older, so that each is
        // probed in some meeting.
        if let Some(last) = records.get(most - 1).filter(|last| is_of_member(last)) {
            let reach = (view.end() - last.at) >> (seed % 16);
            let younger = view.members_enrolled_by(sponsors_key, last.at + 1 + (seed >> 4) % reach.max(1))?;
            records.extend(younger.take(most / 2).collect::<Result<Vec<_>>>()?);
        }
        let seen = records.len();
        for Record { fact, .. } in records {
            if let Some(&Enrollment { key, role, .. }) = fact.as_enrollment()
                && view.chain_of(&fact)? == sponsor
                && !view.is_revoked(&key)?
            {
                keys.push(std::array::from_fn(|i| key.0[i]));
                if role != Role::Subkey {
                    self.sponsors.push_back(sponsor.child(key));
                }
            }
        }
        Ok(seen)
    }
}

fn is_of_member(enrollment: &Record) -> bool {
    enrollment.fact.as_enrollment().is_some_and(|enrollment| enrollment.role != Role::Subkey)
}

/// The keys to ask for, of those that the peer has `named` as revoked.
pub fn trusted_among(host: &Host, named: &[ShortId]) -> Result<Vec<Key>> {
    let (trust, mut trusted) = (host.ledger.trust()?, Vec::new());
    for short in named {
        if let Some(key) = trust.view().key_with_prefix(short)?
            && trust.looks_trusted(&key)?
        {
            trusted.push(key);
        }
    }
    Ok(trusted)
}

/// What to send for a probed key prefix: for each revoked key that has it, the first marker, or else the revocation.
pub fn answers(view: &View, prefix: &ShortId) -> Result<Vec<Item>> {
    view.revoking_any(prefix)?.map(|revoking| first_marker(view, revoking?)).flatten_ok().collect()
}

/// The first marker of the key that `revoking` revokes. If it has none, one that stands for the revocation itself.
pub fn first_marker(view: &View, revoking: Record) -> Result<Option<Item>> {
    let slots = revoking
        .fact
        .revoked_key()
        .map(|key| view.live_enrollments(&key, EnrollmentFilter::ANY, 0))
        .transpose()?;
    let record = slots.into_iter().flatten().next().map_or(revoking, |slot| slot.record());
    view.mark_at(&record.fact, record.at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_so_many_walks_are_kept_and_each_is_counted() {
        let mut probes = Probes::new(&[0; 32], &Caps::default());
        let subtree = |byte| Subtree::from_iter([0, 1, byte].map(|byte| Key([byte; 32])));
        assert_eq!((0..40).filter(|byte| probes.start(&subtree(*byte))).count(), 16);
        // Once as started, and once as the first sponsor of its walk.
        assert_eq!(probes.memory_bytes(), 16 * 2 * (2 * size_of::<Subtree>() + 3 * 32));
    }
}
