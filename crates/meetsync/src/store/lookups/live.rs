//! Finds a key's live enrollments, although a thief can put any number of cut-off ones in front of them.
//!
//! Maintenance lists the cut-off ones in the index, so skipping one takes no read of the log. What is cut off
//! stays cut off, and a new enrollment sorts after the others of its role, so a search can resume where the
//! last one stopped. A cache remembers those places. No answer depends on it.

use std::sync::Arc;

use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;

use crate::fact::{Key, Role};
use crate::store::cache;
use crate::store::error::Result;
use crate::store::index::{Scan, schema};
use crate::store::log::Position;
use crate::store::view::{EnrollmentLink, View};

/// How many long searches are cached. To evict one, a thief must ask about this many other keys, which costs the thief
/// as much as repeating the search costs the device.
const REMEMBERED: usize = 4096;
/// A shorter search is cheaper to repeat than to keep.
const WORTH_KEEPING: usize = 4;

/// Which live enrollments a search is for.
#[derive(Clone, Copy)]
pub struct EnrollmentFilter<'a> {
    /// The cache key. Filters with the same name must be the same in all else, and `test` must depend only on
    /// its argument.
    pub name: [u8; 32],
    pub test: &'a dyn Fn(&EnrollmentLink) -> bool,
    /// Enrollments in a higher role are skipped unread.
    pub highest: Role,
}

impl EnrollmentFilter<'_> {
    pub const ANY: EnrollmentFilter<'static> =
        EnrollmentFilter { name: [0; 32], test: &|_| true, highest: Role::Admin };

    pub fn matches(&self, link: &EnrollmentLink) -> bool {
        link.enrollment().role as usize >= self.highest as usize && (self.test)(link)
    }
}

/// How far the long searches have come, by key and by the filter's name.
pub(in crate::store) struct SearchCache(Cache<(Key, [u8; 32]), SearchProgress>);

#[derive(Clone, Copy, Default)]
struct SearchProgress {
    /// This progress is valid for the views whose logs end here or later.
    as_of: Position,
    /// For each role, no matching enrollment lies before this position.
    from: [Position; 3],
}

impl Default for SearchCache {
    fn default() -> Self {
        Self(cache::new(0, REMEMBERED as u64, UnitWeighter))
    }
}

impl View {
    /// The first live enrollment of `key` that matches, in the order of [`Self::enrollments`], and any
    /// matches among the `further` enrollments after it.
    pub fn live_enrollments(
        &self,
        key: &Key,
        wanted: EnrollmentFilter,
        further: usize,
    ) -> Result<Vec<Arc<EnrollmentLink>>> {
        let known = self.passed.0.get(&(*key, wanted.name)).filter(|known| known.as_of <= self.end);
        let mut progress = SearchProgress { as_of: self.end, ..known.unwrap_or_default() };
        let (links, passed) = self.search(key, wanted, further, &mut progress.from)?;
        // Cache nothing from a write transaction, which may yet fail.
        if passed >= WORTH_KEEPING && self.staged.is_empty() {
            self.passed.0.insert((*key, wanted.name), progress);
        }
        Ok(links)
    }

    /// Whether `key` is a root or has a live enrollment.
    pub fn is_enrolled(&self, key: &Key) -> Result<bool> {
        Ok(self.roots.contains(key) || !self.live_enrollments(key, EnrollmentFilter::ANY, 0)?.is_empty())
    }

    /// Whether `key` has a live enrollment among those that came from `since` on.
    pub fn is_enrolled_since(&self, key: &Key, since: Position) -> Result<bool> {
        Ok(!self.search(key, EnrollmentFilter::ANY, 0, &mut [since; 3])?.0.is_empty())
    }

    /// Also advances `from` to the first match, and returns how many enrollments it skipped before that.
    fn search(
        &self,
        key: &Key,
        wanted: EnrollmentFilter,
        mut further: usize,
        from: &mut [Position; 3],
    ) -> Result<(Vec<Arc<EnrollmentLink>>, usize)> {
        from[..wanted.highest as usize].fill(Position::MAX);
        let entries = schema::enrollments().with(key);
        let (mut scan, mut links, mut passed) = (self.index.scan(&entries)?, Vec::new(), 0);
        let mut dead: Option<Scan> = None;
        while let Some((&[role], at)) = scan.rest()
            && let Some(role) = Role::from_byte(role)
        {
            let start = from[role as usize];
            if at < start {
                scan.skip_to(&entries.clone().with(role).at(start))?;
                continue;
            }
            // The first is nearly always live, so the list of cut-off ones is opened only for the second.
            if passed == 1 && dead.is_none() {
                dead = Some(self.index.scan(&schema::cut_off_enrollments().with(&key.0))?);
            }
            let entry = schema::cut_off_enrollments().with(&key.0).with(role).at(at);
            let is_dead = dead.as_mut().map_or(Ok(false), |dead| dead.reaches(&entry))?;
            let link = if is_dead { None } else { self.link_from(self.read(at)?)? };
            if link.as_ref().is_some_and(|link| link.enrollment().key != *key) && links.is_empty() {
                for (from, first) in from.iter_mut().zip(self.first_positions(key)?) {
                    *from = first.unwrap_or(self.end).max(*from);
                }
            }
            match link.filter(|link| link.enrollment().key == *key && (wanted.test)(link)) {
                Some(link) if self.first_revoked(&link.chain)?.is_none() => links.push(link),
                _ if links.is_empty() => {
                    let from = &mut from[role as usize];
                    (*from, passed) = ((at + 1).max(*from), passed + 1);
                }
                _ => {}
            }
            if !links.is_empty() {
                let Some(left) = further.checked_sub(1) else { break };
                further = left;
            }
            scan.advance()?;
        }
        Ok((links, passed))
    }
}
