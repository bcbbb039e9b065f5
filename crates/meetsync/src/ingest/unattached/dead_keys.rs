//! The **dead keys**: those of which a device holds enrollments, but no live one.
//!
//! Their revocations are prepaid, and so need no room. If a peer has more unattached revocations than a meeting can
//! name, the device asks it about these keys instead.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

use super::MOST_READ;
use super::fallen_walks::{InTurns, OldestFirst, Walk, keys_below};
use crate::fact::Key;
use crate::store::{Record, Result, Subtree, View};
use crate::trust::LogPoint;

/// Enough for the inquiries to at least 16 peers, in 32 KB.
const REMEMBERED: usize = 1024;
/// Enough for cross-checks of 2 MB in all. Twice as many may be kept, in under 0.5 MB.
const REMEMBERED_RANGES: usize = 7000;
/// This many keys may be put at the front of a list before it is made anew. That is a quarter of one inquiry.
const MOST_MOVED: usize = 256;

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
    /// How many keys have been put at the front since then. They come on top of the number that was asked for.
    pub moved: usize,
}

impl DeadKeys {
    /// The list for `view`, from this one and the facts that have come after it. Listing the keys takes seconds after a
    /// thief's flood or years of turnover, and every meeting would otherwise spend that time. This returns `None` where
    /// it is no quicker than listing again.
    pub(super) fn updated(self: Arc<Self>, as_of: LogPoint, view: &View) -> Result<Option<Arc<Self>>> {
        if as_of.generation != view.generation() {
            return Ok(None);
        }
        let mut changed = BTreeSet::new();
        for (read, record) in view.records_from(as_of.end).enumerate() {
            let record = record?;
            if read == MOST_READ + self.read {
                return Ok(None);
            }
            if may_change_them(view, &record)? {
                changed.extend(record.fact.subject());
                let below = record.fact.revoked_key().map(|key| keys_below(view, key, MOST_MOVED + 1));
                let below = below.transpose()?.unwrap_or_default();
                let are_many = below.len() > MOST_MOVED;
                changed.extend(below);
                if are_many || changed.len() > MOST_READ {
                    return Ok(None);
                }
            }
        }
        if changed.is_empty() {
            return Ok(Some(self));
        }
        let (mut unrevoked, mut revoked) = (Vec::new(), Vec::new());
        for key in &changed {
            if view.first_enrollment(key)?.is_some() && !view.is_enrolled(key)? {
                if view.is_revoked(key)? { &mut revoked } else { &mut unrevoked }.push(start(*key));
            }
        }
        let (moved, changed) =
            (self.moved + unrevoked.len(), BTreeSet::from_iter(changed.into_iter().map(start)));
        unrevoked.extend(self.unrevoked.iter().filter(|key| !changed.contains(*key)));
        let revoked = self.revoked.as_ref().map(|before| {
            before.iter().copied().filter(|key| !changed.contains(key)).chain(revoked).sorted().collect_vec()
        });
        let revoked = revoked.filter(|all| all.len() <= MOST_READ);
        // A key that leaves the list makes room for one that has not been listed.
        let has_lost_any = unrevoked.len() + self.moved < self.unrevoked.len() + moved;
        let fits = moved <= MOST_MOVED && !(self.has_more && has_lost_any);
        Ok(fits.then(|| Arc::new(Self { unrevoked, revoked, moved, ..*self })))
    }
}

/// Whether it names a dead key, enrolls a key again that may have been one, or revokes a sponsor.
pub(super) fn may_change_them(view: &View, record: &Record) -> Result<bool> {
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

/// A digest of a peer's keys in a range, and of the keys that it was asked about there.
pub(crate) type Checked = [u8; 16];

/// The ranges in which a cross-check has found nothing: the latest, and those before them.
#[derive(Default)]
pub(crate) struct CheckedInVain(Mutex<[HashSet<Checked>; 2]>);

impl CheckedInVain {
    pub fn contains(&self, name: &Checked) -> bool {
        let is_known = self.0.lock().iter().any(|names| names.contains(name));
        if is_known {
            self.remember(*name);
        }
        is_known
    }

    pub fn remember(&self, name: Checked) {
        let [latest, earlier] = &mut *self.0.lock();
        if latest.len() == REMEMBERED_RANGES {
            *earlier = std::mem::take(latest);
        }
        latest.insert(name);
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
            let is_revoked = view.is_revoked(&key)?;
            if (is_revoked && revoked.len() > MOST_READ) || view.is_enrolled(&key)? {
                return Ok(false);
            }
            revoked.extend(is_revoked.then(|| start(key)));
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
        moved: 0,
    })
}

pub(super) fn start(key: Key) -> [u8; 8] {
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
