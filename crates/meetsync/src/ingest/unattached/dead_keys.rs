//! The **dead keys**: those of which a device holds enrollments, but no live one.
//!
//! Their revocations are prepaid, and so need no room. If a peer has more unattached revocations than a meeting can
//! name, the device asks it about these keys instead.

use std::collections::{BTreeSet, HashSet, VecDeque};

use itertools::Itertools;
use parking_lot::Mutex;

use super::MOST_READ;
use super::fallen_walks::{InTurns, OldestFirst, Walk};
use crate::fact::Key;
use crate::store::{Record, Result, Subtree, View};
use crate::trust::LogPoint;

/// Enough for the inquiries to at least 16 peers, in 32 KB.
const REMEMBERED: usize = 1024;

/// The dead keys, each by its first bytes.
pub(crate) struct DeadKeys {
    /// Two orders alternate here: the keys known longest, which a thief's new keys cannot push back, and all keys as
    /// shared down the tree.
    pub unrevoked: Vec<[u8; 8]>,
    /// Whether `unrevoked` may be only the start of that order.
    pub has_more: bool,
    /// These matter only as signers, and only while all dead keys are few. `None` if they are over [`MOST_READ`].
    pub revoked: Option<Vec<[u8; 8]>>,
    /// How many enrollments the list took to make.
    read: usize,
}

impl DeadKeys {
    /// Whether the list is still right, since nothing that has come after it was made can have changed it. Listing the
    /// keys takes seconds after a thief's flood, and every meeting would otherwise spend that time. This returns false
    /// where reading the new facts is no quicker than listing again.
    pub(super) fn still_hold(&self, as_of: LogPoint, view: &View) -> Result<bool> {
        if as_of.generation != view.generation() {
            return Ok(false);
        }
        let most = MOST_READ + self.read;
        for (read, record) in view.records_from(as_of.end).enumerate() {
            if read == most || may_change_them(view, &record?)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whether it names a dead key, enrolls a key again that may have been one, or revokes a sponsor.
fn may_change_them(view: &View, record: &Record) -> Result<bool> {
    let Some(key) = record.fact.subject().filter(|_| !record.pending) else { return Ok(false) };
    let first = view.first_enrollment(&key)?;
    if first.is_some() && !view.is_enrolled(&key)? {
        return Ok(true);
    }
    Ok(match record.fact.as_enrollment() {
        Some(_) => first.is_none_or(|first| first.at != record.at),
        None => view.enrollments_by(&key)?.next().transpose()?.is_some(),
    })
}

/// Digests of the inquiries that have found nothing, so that the next meeting goes on where a short one ended.
#[derive(Default)]
pub(crate) struct VainInquiries(Mutex<VecDeque<[u8; 32]>>);

impl VainInquiries {
    pub fn contains(&self, digest: &[u8; 32]) -> bool {
        self.0.lock().contains(digest)
    }

    pub fn remember(&self, digest: [u8; 32]) {
        let mut digests = self.0.lock();
        if digests.len() == REMEMBERED {
            digests.pop_front();
        }
        digests.push_back(digest);
    }
}

/// Lists up to `most` unrevoked dead keys. A longer list begins with the same keys.
pub(super) fn list(view: &View, most: usize, pause: &dyn Fn()) -> Result<DeadKeys> {
    let (fallen, mut revoked, mut read) = (fallen_subtrees(view, pause)?, BTreeSet::new(), 0);
    let mut first_of = |walk: &mut dyn Walk| -> Result<Vec<[u8; 8]>> {
        let mut seen = HashSet::new();
        let mut is_wanted = |key: Key| {
            read += 1;
            if read % MOST_READ == 0 {
                pause();
            }
            if view.is_enrolled(&key)? {
                return Ok(false);
            }
            let is_revoked = view.is_revoked(&key)?;
            revoked.extend((is_revoked && revoked.len() <= MOST_READ).then(|| start(key)));
            Ok(!is_revoked && seen.insert(key))
        };
        std::iter::from_fn(|| walk.next(&mut is_wanted).transpose()).map_ok(start).take(most).collect()
    };
    let oldest = first_of(&mut OldestFirst::new(view, &fallen)?)?;
    // So few go in one inquiry, whatever their order.
    let shared =
        if oldest.len() <= MOST_READ { Vec::new() } else { first_of(&mut InTurns::new(view, &fallen)?)? };
    Ok(DeadKeys {
        has_more: oldest.len() == most,
        unrevoked: oldest.into_iter().interleave(shared).unique().take(most).collect(),
        revoked: (revoked.len() <= MOST_READ).then(|| revoked.into_iter().collect()),
        read,
    })
}

fn start(key: Key) -> [u8; 8] {
    std::array::from_fn(|index| key.0[index])
}

/// The subtrees of the revoked keys that have enrolled any key, except those that lie within another such subtree.
fn fallen_subtrees(view: &View, pause: &dyn Fn()) -> Result<Vec<Subtree>> {
    let mut fallen = Vec::new();
    // Most revoked keys are subkeys, which sponsor none.
    for (read, record) in (1..).zip(view.latest_member_revocations()?) {
        if read % MOST_READ == 0 {
            pause();
        }
        if let Some(key) = record?.fact.revoked_key()
            && view.enrollments_by(&key)?.next().transpose()?.is_some()
            && let Some(subtree) = view.first_subtree(&key)?
            && view.first_revoked(&subtree)? == Some(subtree.len() - 1)
        {
            fallen.push(subtree);
        }
    }
    fallen.reverse();
    Ok(fallen)
}
