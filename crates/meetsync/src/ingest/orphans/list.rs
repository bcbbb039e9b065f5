//! The list of a device's orphans, and the work that brings it up to date.
//!
//! A thief decides how much work that is. So it is done in pieces, each in the latest view, and whoever comes next goes
//! on with it. What changes meanwhile is in the log behind the two cursors, and is read last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::{MOST_READ, OrphanOffer};
use crate::fact::{Fact, Key, Role};
use crate::platform::work;
use crate::store::{Generation, Position, Result, Subtree, UnmarkedSearch, View};

const NEWS_AT_ONCE: usize = 16;
/// About what an enrollment below a fallen sponsor takes.
const READS_PER_ENROLLMENT: usize = 4;
/// The reads of a piece that always gets further.
pub(super) const WHOLE_PIECE: u64 = (2 * READS_PER_ENROLLMENT * MOST_READ) as u64;

pub(super) struct Orphans {
    pub generation: Generation,
    /// These three mean nothing unless [`Self::catch_up`] has just said yes.
    pub by_key: Arc<BTreeMap<Key, Orphan>>,
    /// Each is made when it is first needed.
    pub offer: Option<Arc<OrphanOffer>>,
    pub digest: Option<[u8; 32]>,
    /// Grows with each change that may alter the offer.
    pub edition: u64,
    /// The cursors: how far the log has been taken in, for late enrollments and for revocations.
    enrolled_to: Position,
    revoked_to: Position,
    /// The work that is left. Each part leaves here only once it is done, so a failed read loses none.
    unread: Range<Position>,
    fallen: Vec<Key>,
    search: Option<UnmarkedSearch>,
    unchecked: Vec<Key>,
}

#[derive(Clone)]
pub(super) struct Orphan {
    pub signer: Key,
    pub revoked_at: Position,
    /// The key's first enrollment, if any is held. That has paid for the revocation.
    pub enrolled: Option<Enrolled>,
}

#[derive(Clone)]
pub(super) struct Enrolled {
    pub sponsor: Subtree,
    pub at: Position,
    pub is_member: bool,
}

impl Orphans {
    /// All the work is still to be done.
    pub fn new(view: &View) -> Self {
        Self {
            generation: view.generation(),
            by_key: Arc::default(),
            offer: None,
            digest: None,
            edition: 0,
            enrolled_to: view.end(),
            revoked_to: view.end(),
            unread: 0..0,
            fallen: Vec::new(),
            search: Some(UnmarkedSearch::default()),
            unchecked: Vec::new(),
        }
    }

    /// Works for about so many `reads`, and returns whether the list is then that of `view`. No earlier view may follow.
    pub fn catch_up(&mut self, view: &View, reads: u64) -> Result<bool> {
        let until = work::so_far().reads + reads;
        while self.has_work_left() || self.enrolled_to.min(self.revoked_to) < view.end() {
            let left = until.saturating_sub(work::so_far().reads) as usize;
            if left == 0 || !self.step(view, left)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether catching up may be more than a meeting does by the way. That allows for `few` new revocations.
    pub fn is_behind(&self, view: &View, few: usize) -> Result<bool> {
        if self.has_work_left() || view.late_enrollments(self.enrolled_to)?.next().is_some() {
            return Ok(true);
        }
        let new = view.revoked_keys(self.revoked_to..view.end(), few + 1)?;
        for (_, key) in &new {
            if view.enrollments_by(key)?.next().is_some() {
                return Ok(true);
            }
        }
        Ok(new.len() > few)
    }

    fn has_work_left(&self) -> bool {
        !(self.unchecked.is_empty()
            && self.unread.is_empty()
            && self.fallen.is_empty()
            && self.search.is_none())
    }

    /// Returns whether so many reads were enough to get further.
    fn step(&mut self, view: &View, reads: usize) -> Result<bool> {
        if let Some(key) = self.unchecked.last() {
            self.check(view, *key)?;
            self.unchecked.pop();
        } else if let Some(search) = &mut self.search {
            if let Some(unmarked) = search.go_on(view, reads)? {
                (self.unchecked, self.search) = (unmarked, None);
            }
        } else if !self.unread.is_empty() {
            self.read_revocations(view)?;
        } else if !self.fallen.is_empty() {
            let most = MOST_READ.min(reads / READS_PER_ENROLLMENT);
            match revoked_below(view, self.fallen.clone(), most)? {
                Some(below) => self.unchecked = below,
                None if most < MOST_READ => return Ok(false),
                None => self.search = Some(UnmarkedSearch::default()),
            }
            self.fallen.clear();
        } else if self.enrolled_to < view.end() {
            self.read_late_enrollment(view)?;
        } else {
            self.unread = std::mem::replace(&mut self.revoked_to, view.end())..view.end();
        }
        Ok(true)
    }

    fn read_late_enrollment(&mut self, view: &View) -> Result<()> {
        let late = view.late_enrollments(self.enrolled_to)?.next().transpose()?;
        self.enrolled_to = late.as_ref().map_or(view.end(), |record| record.at + 1);
        if let Some(key) =
            late.and_then(|record| record.fact.subject()).filter(|key| self.by_key.contains_key(key))
        {
            self.remove(&key);
            // That enrollment may have been cut off since.
            self.unchecked.push(key);
        }
        Ok(())
    }

    fn read_revocations(&mut self, view: &View) -> Result<()> {
        let new = view.revoked_keys(self.unread.clone(), NEWS_AT_ONCE)?;
        for (at, key) in &new {
            if may_sponsor(view, key)? && view.is_enrolled(key)? {
                self.fallen.push(*key);
                self.note_change();
            }
            // A key comes again with an enrollment as a member, which pays for it even if it is cut off.
            if self.by_key.get(key).is_some_and(|orphan| orphan.enrolled.is_none()) {
                self.remove(key);
            }
            self.unchecked.push(*key);
            self.unread.end = *at;
        }
        if new.len() < NEWS_AT_ONCE {
            self.unread = 0..0;
        }
        Ok(())
    }

    /// Adds a revoked key if it has no live enrollment.
    fn check(&mut self, view: &View, key: Key) -> Result<()> {
        if self.by_key.contains_key(&key) || view.is_enrolled(&key)? {
            return Ok(());
        }
        let Some(record) = view.revoking(&key)? else { return Ok(()) };
        let Some(signer) = record.fact.revocation().map(Fact::author) else { return Ok(()) };
        let enrolled = view.first_enrollment(&key)?.map(|link| Enrolled {
            sponsor: link.chain.clone(),
            at: link.at,
            is_member: link.enrollment().role != Role::Subkey,
        });
        Arc::make_mut(&mut self.by_key).insert(key, Orphan { signer, revoked_at: record.at, enrolled });
        self.note_change();
        Ok(())
    }

    fn remove(&mut self, key: &Key) {
        Arc::make_mut(&mut self.by_key).remove(key);
        self.note_change();
    }

    fn note_change(&mut self) {
        (self.offer, self.digest, self.edition) = (None, None, self.edition + 1);
    }
}

/// The revoked keys below `sponsors`. `None` if over `most` enrollments lie there.
fn revoked_below(view: &View, mut sponsors: Vec<Key>, most: usize) -> Result<Option<Vec<Key>>> {
    let (mut seen, mut revoked, mut read) = (BTreeSet::new(), Vec::new(), 0);
    if sponsors.len() > most {
        return Ok(None);
    }
    while let Some(sponsor) = sponsors.pop() {
        for record in view.enrollments_by(&sponsor)? {
            read += 1;
            if read > most {
                return Ok(None);
            }
            if let Some(key) = record?.fact.subject().filter(|key| seen.insert(*key)) {
                revoked.extend(view.is_revoked(&key)?.then_some(key));
                sponsors.push(key);
            }
        }
    }
    Ok(Some(revoked))
}

fn may_sponsor(view: &View, key: &Key) -> Result<bool> {
    let highest = view.enrollments(key)?.next().transpose()?;
    Ok(view.roots().contains(key) || highest.is_some_and(|link| link.enrollment().role != Role::Subkey))
}
