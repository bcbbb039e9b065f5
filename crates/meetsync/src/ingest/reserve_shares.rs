//! Shares out the disk's reserve, so that a thief cannot use it up by revoking keys of its own.
//!
//! The bytes of a revocation are charged to the revoked key, and to each key above it in its [first
//! subtree](View::first_subtree). A revocation fits while more of the reserve is left than those keys'
//! charges add up to. So a subtree at depth `d` stops at `1 / (d + 1)` of the reserve however many keys it
//! makes, and as much again is left for the subtrees beside it.
//!
//! The charges are worked out from the end of the log, so a restart does not reset them.

use std::collections::HashMap;

use parking_lot::MutexGuard;

use crate::fact::{Fact, Key, Role};
use crate::store::{Record, Reserve, Result, Subtree, View};
use crate::trust::LogPoint;

/// The bytes of the reserve that are charged to each key.
pub(super) struct ReserveUse {
    as_of: LogPoint,
    /// The room that is left, if nothing but this store has taken any.
    left: u64,
    by_key: HashMap<Key, u64>,
}

/// The reserve, during one commit.
pub(super) struct ReserveShares<'a> {
    reserve_use: MutexGuard<'a, Option<ReserveUse>>,
    /// The charges that this commit adds.
    promised: HashMap<Key, u64>,
    left: u64,
}

impl ReserveUse {
    /// Brings the saved charges up to date. The caller holds the commit lock.
    pub fn update(kept: &mut Option<Self>, view: &View, reserve: &Reserve) -> Result<()> {
        let mut reserve_use =
            kept.take().filter(|kept| kept.as_of.generation == view.generation()).unwrap_or_else(|| {
                // Nothing is flushed while the disk is nearly full, so every record in the reserve is
                // unflushed.
                let left = reserve.left.saturating_add(reserve.used);
                Self {
                    as_of: LogPoint { end: view.unflushed_from(), ..LogPoint::of(view) },
                    left,
                    by_key: HashMap::new(),
                }
            });
        let start = reserve_use.as_of.end.max(view.end().saturating_sub(reserve.used));
        for record in view.records_from(reserve_use.as_of.end) {
            let Record { fact, at, .. } = record?;
            if fact.via().is_some() {
                // The reserve takes only revocations, so there was still room then.
                reserve_use.by_key.clear();
            } else if let Some(key) = fact.revoked_key().filter(|_| at >= start) {
                charge(
                    &mut reserve_use.by_key,
                    &view.first_subtree(&key)?.unwrap_or_default(),
                    fact.bytes().len() as u64,
                );
            }
        }
        reserve_use.as_of.end = view.end();
        reserve_use.left = reserve_use.left.saturating_sub(view.end() - start);
        reserve_use.scale_to(reserve.left);
        *kept = Some(reserve_use);
        Ok(())
    }

    /// Rescales the charges when other programs have taken or freed space, so that each subtree keeps its
    /// proportion.
    fn scale_to(&mut self, left: u64) {
        if left.abs_diff(self.left) > left / 32 {
            let ratio = left as f64 / self.left.max(1) as f64;
            self.by_key
                .values_mut()
                .for_each(|used_by| *used_by = ((*used_by as f64 * ratio) as u64).min(left));
            self.left = left;
        }
    }
}

impl<'a> ReserveShares<'a> {
    pub fn new(reserve_use: MutexGuard<'a, Option<ReserveUse>>, left: u64) -> Self {
        Self { reserve_use, promised: HashMap::new(), left }
    }

    /// Sets space aside for a valid revocation, if its key is known and not revoked yet, and returns whether
    /// it did.
    ///
    /// The key's own charges are not counted: a thief must not be able to use up the space for its own
    /// revocation. For a subkey the sponsor's charges count twice, so subkeys stop sooner and leave space for
    /// admins and devices.
    pub fn take(&mut self, view: &View, revocation: &Fact) -> Result<bool> {
        let key = revocation.revoked_key().expect("the reserve is asked only for revocations");
        let Some(payers) = view.first_subtree(&key)? else { return Ok(false) };
        let highest = view.enrollments(&key)?.next().transpose()?;
        let is_subkey = highest.is_some_and(|link| link.enrollment().role == Role::Subkey);
        let sponsor = payers.iter().rev().nth(1).filter(|_| is_subkey);
        let owed: u64 = payers
            .iter()
            .chain(sponsor)
            .map(|payer| self.used_by(payer).saturating_sub(self.used_by(&key)))
            .sum();
        let bytes = revocation.bytes().len() as u64;
        let fits = owed + bytes <= self.left && !view.is_revoked(&key)?;
        if fits {
            self.left -= bytes;
            charge(&mut self.promised, &payers, bytes);
        }
        Ok(fits)
    }

    fn used_by(&self, key: &Key) -> u64 {
        let kept = self.reserve_use.iter().map(|reserve_use| &reserve_use.by_key);
        kept.chain([&self.promised]).filter_map(|reserve_use| reserve_use.get(key)).sum()
    }
}

fn charge(reserve_use: &mut HashMap<Key, u64>, payers: &Subtree, bytes: u64) {
    payers.iter().for_each(|key| *reserve_use.entry(*key).or_default() += bytes);
}
