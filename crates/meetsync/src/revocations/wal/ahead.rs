//! Puts a peer's revocations in force **ahead** of their commit, when another writer holds the commit lock for long.
//! `journal/decisions/ahead-of-a-commit.md` has the reasons.
//!
//! Such a revocation is durable in both files of the WAL, but no view of the store has it. A question about its key
//! gets a no, and all other answers treat the revocation as unstored. Anything else that reads the store for an app or
//! a peer first **settles** these revocations: it commits them itself, and so waits for the lock too.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;

use super::{RevocationWal, Stake, WalHost};
use crate::fact::{Fact, FactId, Key};
use crate::platform::work;
use crate::revocations::{Origin, WalRecord};
use crate::store::{Result, View};

/// The revocations that are ahead of their commit. One leaves this list once a later view has it, or once the device is
/// no longer well.
#[derive(Clone, Default)]
pub(super) struct Ahead(Arc<Vec<(Fact, WalRecord)>>);

impl Ahead {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn revocations(&self) -> impl Iterator<Item = &Fact> {
        self.0.iter().map(|(fact, _)| fact)
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.revocations().filter_map(Fact::revoked_key)
    }

    pub fn is_on(&self, chain: &[Key]) -> bool {
        self.keys().any(|key| chain.contains(&key))
    }
}

impl RevocationWal {
    pub(super) fn ahead(&self) -> Ahead {
        self.ahead.lock().clone()
    }

    /// Of some verified and valid `revocations`, puts in force those whose keys are trusted, provided that the WAL has
    /// room for all of those. Returns their ids. The caller must then commit them, and [settle](Self::settle_ahead)
    /// whether or not that works.
    pub(crate) fn bring_ahead<'f>(
        &self,
        host: &impl WalHost,
        revocations: impl Iterator<Item = &'f Fact>,
    ) -> Result<Vec<FactId>> {
        let (store, mut facts, mut new) = (host.store(), Vec::new(), Vec::new());
        let view = store.view()?;
        for (key, fact) in
            revocations.filter_map(|it| Some((it.revoked_key()?, it))).unique_by(|(key, _)| *key)
        {
            if !view.is_revoked(&key)?
                && let stake @ Stake::Trusted(_) = Stake::of(&view, &key)?
            {
                facts.push(fact.clone());
                new.push((WalRecord::of(Origin::Committed(view.durable_end()), fact), stake));
            }
        }
        if new.is_empty() || !self.is_whole.load(Ordering::Acquire) || store.is_low_on_space() {
            return Ok(Vec::new());
        }
        let mut state = self.state.lock();
        if state.copies.len() < 2 || !state.insert_all(&new) {
            return Ok(Vec::new());
        }
        let ids = facts.iter().map(Fact::id).collect();
        let ((copies, ()), records) =
            (self.save_and_stamp(host, &mut state, || ()), new.into_iter().map(|it| it.0));
        if copies < 2 {
            self.fall_ill(&mut state, records);
            self.mend_soon();
        } else {
            Arc::make_mut(&mut self.ahead.lock().0).extend(facts.into_iter().zip(records));
        }
        drop(state);
        store.notify();
        host.stamps().finish();
        Ok(ids)
    }

    /// Returns once the store has all the revocations that were ahead of their commit at the call. If the store cannot
    /// take them, the device is no longer well.
    pub(crate) fn settle_ahead(&self, host: &impl WalHost) -> Result<()> {
        let Ahead(ahead) = self.ahead();
        if ahead.is_empty() {
            return Ok(());
        }
        work::check_may_read()?;
        let (store, _claim) = (host.store(), host.store().right_of_way().claim());
        let is_lacking = |(fact, _): &&(Fact, WalRecord)| {
            !store.view().and_then(|view| holds(&view, fact)).unwrap_or(false)
        };
        let lacking = ahead.iter().filter(is_lacking).cloned().collect_vec();
        let has_failed = !lacking.is_empty()
            && (host.commit_records(&lacking, 2).is_err() || lacking.iter().any(|it| is_lacking(&it)));
        if has_failed {
            self.fall_ill(&mut self.state.lock(), lacking.into_iter().map(|(_, record)| record));
        }
        Arc::make_mut(&mut self.ahead.lock().0).retain(|it| !ahead.contains(it));
        self.mend_soon();
        if has_failed {
            _ = self.apply(host);
        }
        store.notify();
        Ok(())
    }
}

/// Another revocation of the same key will not do, since watchers have been told the id of this one.
fn holds(view: &View, revocation: &Fact) -> Result<bool> {
    let first = revocation.revoked_key().map(|key| view.revocation(&key)).transpose()?.flatten();
    first.map_or(Ok(false), |first| Ok(first == *revocation || view.get(&revocation.id())?.is_some()))
}
