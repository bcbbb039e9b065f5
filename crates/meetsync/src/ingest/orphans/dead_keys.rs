//! The **dead keys**: those of which a device holds enrollments, and no live one.
//!
//! Their orphans are paid for. Where a peer has more orphans than are heard, it is asked about these keys instead.

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;
use parking_lot::Mutex;

use super::MOST_READ;
use crate::fact::{Key, Role};
use crate::store::{Record, Result, View, in_fair_order};
use crate::trust::LogPoint;

/// Those of 16 peers at least, in 32 KB.
const REMEMBERED: usize = 1024;

/// The first bytes of each.
pub(crate) struct DeadKeys {
    /// Those known longest, which a thief's new keys cannot push back, take turns with all as shared down the tree.
    pub unrevoked: Vec<[u8; 8]>,
    /// These matter only as signers.
    pub revoked: Vec<[u8; 8]>,
}

impl DeadKeys {
    /// Whether nothing that has come since they were listed can have changed them. Listing them takes seconds after a
    /// thief's flood, which every meeting would pay otherwise. Where reading the news is no quicker, this says no.
    pub(super) fn still_hold(&self, as_of: LogPoint, view: &View) -> Result<bool> {
        if as_of.generation != view.generation() {
            return Ok(false);
        }
        let most = MOST_READ + self.unrevoked.len() + self.revoked.len();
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

pub(super) fn list(view: &View, pause: &dyn Fn()) -> Result<DeadKeys> {
    let mut read = 0;
    let mut note_read = || {
        read += 1;
        if read % MOST_READ == 0 {
            pause();
        }
    };
    // Most revoked keys are subkeys, which sponsor none.
    let mut sponsors = Vec::new();
    for record in view.latest_member_revocations()? {
        sponsors.extend(record?.fact.revoked_key());
        note_read();
    }
    let (mut visited, mut seen) = (BTreeSet::new(), BTreeSet::new());
    let (mut unrevoked, mut revoked) = (Vec::new(), Vec::new());
    let start = |key: &Key| -> [u8; 8] { std::array::from_fn(|index| key.0[index]) };
    while let Some(sponsor) = sponsors.pop() {
        if !visited.insert(sponsor) {
            continue;
        }
        for record in view.enrollments_by(&sponsor)? {
            let record = record?;
            note_read();
            let Some(enrollment) = record.fact.as_enrollment() else { continue };
            let key = enrollment.key;
            sponsors.extend((enrollment.role != Role::Subkey).then_some(key));
            if !seen.insert(key) || view.is_enrolled(&key)? {
                continue;
            }
            match view.first_enrollment(&key)? {
                Some(_) if view.is_revoked(&key)? => revoked.push(start(&key)),
                Some(link) => unrevoked.push((link.at, link.subtree(), start(&key))),
                None => {}
            }
        }
    }
    unrevoked.sort_unstable_by_key(|(at, ..)| *at);
    let oldest = unrevoked.iter().map(|(.., key)| *key).collect_vec();
    let fair = in_fair_order(unrevoked, 1, |(_, subtree, _)| (subtree, 1)).into_iter().map(|(.., key)| key);
    Ok(DeadKeys { unrevoked: oldest.into_iter().interleave(fair).unique().collect(), revoked })
}
