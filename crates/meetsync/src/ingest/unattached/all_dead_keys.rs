//! All unrevoked [dead keys](super::dead_keys), for the cross-check.
//!
//! A thief decides how many there are. So all meetings share one list, and each that waits for it does a piece of the
//! work at a time. The first pass walks all fallen subtrees. A later one reads the new facts, and walks only below the
//! keys that those revoke.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;

use super::MOST_READ;
use super::dead_keys::{may_change_them, start};
use super::fallen_walks::{OldestFirst, Unwalked, Walk};
use crate::fact::Key;
use crate::ingest::Ledger;
use crate::store::{Generation, Position, Result, View};

/// The records that one piece of the work reads.
const PIECE: usize = 4096;

type Start = [u8; 8];

pub(super) struct AllDeadKeys {
    generation: Generation,
    /// In ascending order. They are right for all facts before `as_of`, which is `None` during the first pass.
    keys: Arc<[Start]>,
    as_of: Option<Position>,
    /// How many records the walks have read. With more new facts than that, it is quicker to start again.
    walked: usize,
    pass: Option<Pass>,
}

#[derive(Default)]
struct Pass {
    /// The new facts are read first, from `next` up to `end`.
    next: Position,
    end: Position,
    facts_read: usize,
    /// The first pass goes through the revoked members instead, from this position down.
    revoked_from: Option<Position>,
    unwalked: Unwalked,
    found: Vec<Start>,
    /// The listed keys that are revoked or live now.
    gone: HashSet<Start>,
}

impl Ledger {
    /// The list, if it covers the facts before `wanted` after at most one more piece of the work.
    pub(crate) fn all_dead_keys(&self, wanted: Position, pause: &dyn Fn()) -> Result<Option<Arc<[Start]>>> {
        // Nothing pauses with the lock held. Those who wait use little processor time, and would always go first.
        let mut kept = loop {
            pause();
            if let Some(kept) = self.unattached.all_dead.try_lock_for(Duration::from_millis(1)) {
                break kept;
            }
        };
        let view = self.store().view()?;
        // A piece that fails may have skipped a key, so nothing of it is put back.
        let mut list = match kept.take().filter(|list| list.generation == view.generation()) {
            Some(list) => list,
            None => AllDeadKeys::new(&view),
        };
        let is_ready = |list: &AllDeadKeys| list.as_of >= Some(wanted.min(view.end()));
        if !is_ready(&list) {
            list = list.after_piece(&view)?;
        }
        let keys = is_ready(&list).then(|| list.keys.clone());
        *kept = Some(list);
        Ok(keys)
    }
}

impl AllDeadKeys {
    fn new(view: &View) -> Self {
        let (generation, end) = (view.generation(), view.end());
        let pass = Pass { next: end, end, revoked_from: Some(end), ..Pass::default() };
        Self { generation, keys: Arc::default(), as_of: None, walked: 0, pass: Some(pass) }
    }

    fn after_piece(mut self, view: &View) -> Result<Self> {
        let next = self.as_of.unwrap_or_default();
        let mut pass = self.pass.take().unwrap_or_else(|| Pass { next, end: view.end(), ..Pass::default() });
        // A new list needs few of the new facts, so one that cannot be read must not stop it.
        if !pass.read_facts(view, &self).unwrap_or(false) {
            return Self::new(view).after_piece(view);
        }
        if pass.next < pass.end || !pass.enter_revoked(view, &mut self)? || !pass.walk(view, &mut self)? {
            return Ok(Self { pass: Some(pass), ..self });
        }
        // The meetings that still use the old list would otherwise hold a copy.
        if !(pass.found.is_empty() && pass.gone.is_empty()) {
            pass.found.sort_unstable();
            let staying = self.keys.iter().copied().filter(|key| !pass.gone.contains(key));
            self.keys = staying.merge(pass.found).dedup().collect();
        }
        Ok(Self { as_of: Some(pass.end), ..self })
    }
}

impl Pass {
    /// Returns false if they are too many.
    fn read_facts(&mut self, view: &View, list: &AllDeadKeys) -> Result<bool> {
        if self.next == self.end {
            return Ok(true);
        }
        for (read, record) in view.records_from(self.next).enumerate() {
            let record = record?;
            if record.at >= self.end {
                break;
            }
            if read == PIECE {
                self.next = record.at;
                return Ok(true);
            }
            self.facts_read += 1;
            if self.facts_read > MOST_READ + list.walked {
                return Ok(false);
            }
            if may_change_them(view, &record)? {
                if let Some(key) = record.fact.subject()
                    && view.first_enrollment(&key)?.is_some()
                {
                    self.look_at(view, key, list)?;
                }
                record.fact.revoked_key().map_or(Ok(()), |key| self.unwalked.enter(view, key))?;
            }
        }
        self.next = self.end;
        Ok(true)
    }

    /// Returns whether none is left.
    fn enter_revoked(&mut self, view: &View, list: &mut AllDeadKeys) -> Result<bool> {
        let Some(from) = self.revoked_from.take() else { return Ok(true) };
        for (read, record) in view.member_revocations(from, Vec::new())?.enumerate() {
            let record = record?;
            if read == PIECE {
                self.revoked_from = Some(record.at);
                return Ok(false);
            }
            list.walked += 1;
            record.fact.revoked_key().map_or(Ok(()), |key| self.unwalked.enter(view, key))?;
        }
        Ok(true)
    }

    /// Returns whether the walk has ended.
    fn walk(&mut self, view: &View, list: &mut AllDeadKeys) -> Result<bool> {
        let mut walk = OldestFirst { view, left: std::mem::take(&mut self.unwalked) };
        for _ in 0..PIECE {
            let Some(key) = walk.next(&mut |_| Ok(true))? else { return Ok(true) };
            list.walked += 1;
            self.look_at(view, key, list)?;
        }
        self.unwalked = walk.left;
        Ok(false)
    }

    /// For a key that has an enrollment.
    fn look_at(&mut self, view: &View, key: Key, list: &AllDeadKeys) -> Result<()> {
        let is_listed = list.keys.binary_search(&start(key)).is_ok();
        if view.is_revoked(&key)? || view.is_enrolled(&key)? {
            self.gone.extend(is_listed.then(|| start(key)));
        } else if !is_listed || self.gone.contains(&start(key)) {
            self.found.push(start(key));
        }
        Ok(())
    }
}
