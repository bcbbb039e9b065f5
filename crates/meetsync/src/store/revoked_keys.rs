//! What the index keeps about the revoked keys as a whole, so that nothing has to go through them all.
//!
//! That is their digest, and a queue of the **unmarked** ones: a key joins it when it is revoked and gets no mark, and
//! whenever a mark of it is retired. So every revoked key without a live enrollment is in the queue, or has a mark that
//! the backlog has yet to retire. `journal/revoked-keys-in-the-index.md` has the reasons.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::address::{self, Span, Tier};
use super::error::Result;
use super::index::entry::{ItemState, Posting, successor};
use super::index::schema;
use super::log::Position;
use super::sums::{Digest, Sum};
use super::view::View;
use crate::fact::{FactId, Key};

/// With two for each key that has no reason to be in the queue any more, at most half of it are such keys.
const REVIEWS_PER_LATE_ENROLLMENT: u64 = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RevokedKeys {
    digest: Digest,
    /// The numbers of the queue's entries. Each points to a record whose subject is the key.
    unmarked: std::ops::Range<u64>,
    /// How many entries maintenance is to take from its front. Those that are still needed join it again.
    to_review: u64,
}

impl RevokedKeys {
    pub fn insert(&mut self, key: &Key) {
        self.digest.insert(&FactId(key.0));
    }

    /// A key that was revoked already has got a live enrollment, and so a mark.
    pub fn note_late_enrollment(&mut self) {
        let len = self.unmarked.end.saturating_sub(self.unmarked.start);
        self.to_review = self.to_review.saturating_add(REVIEWS_PER_LATE_ENROLLMENT).min(len);
    }

    pub fn needs_review(&self) -> bool {
        self.to_review > 0
    }
}

impl View {
    /// Stands for the set of all revoked keys, quiet ones included. It costs no read.
    pub fn revoked_digest(&self) -> [u8; 32] {
        blake3::derive_key("meetsync 3 sum of revoked keys", &self.revoked.digest.to_bytes())
    }

    pub(super) fn push_unmarked(&mut self, at: Position) {
        let number = self.revoked.unmarked.end;
        self.index.insert(schema::unmarked().with(number), at);
        Arc::make_mut(&mut self.revoked).unmarked.end = number.saturating_add(1);
    }

    /// Takes the keys that have a mark out of a bounded part of the queue. Every revoked key must have all its marks.
    pub(super) fn review_unmarked(&mut self) -> Result<()> {
        let count = self.revoked.to_review.min(self.caps.marks_per_step as u64);
        for at in self.unmarked_from(self.revoked.unmarked.start, count)? {
            if let Some(key) = self.read(at)?.fact.subject()
                && !self.is_enrolled(&key)?
            {
                self.push_unmarked(at);
            }
        }
        let revoked = Arc::make_mut(&mut self.revoked);
        revoked.unmarked.start = revoked.unmarked.start.saturating_add(count);
        revoked.to_review -= count;
        Ok(())
    }

    fn unmarked_from(&self, number: u64, count: u64) -> Result<Vec<Position>> {
        let mut scan = self.index.scan(&schema::unmarked())?;
        scan.skip_to(&schema::unmarked().with(number))?;
        std::iter::from_fn(|| scan.next_position().transpose()).take(count as usize).collect()
    }
}

/// How much of the queue a search has seen. It holds for the later views of the same generation.
#[derive(Clone, Copy, Default)]
pub struct UnmarkedCursor(u64);

impl UnmarkedCursor {
    pub fn entries_left(self, view: &View) -> u64 {
        view.revoked.unmarked.end.saturating_sub(self.0.max(view.revoked.unmarked.start))
    }
}

/// Finds the revoked keys that may have no live enrollment. It works in pieces, all in one view.
pub struct UnmarkedSearch {
    queued: std::ops::Range<u64>,
    /// Where marks may be cut off, and not yet retired.
    marks: Vec<Span>,
    end: UnmarkedCursor,
}

impl UnmarkedSearch {
    /// Leaves out the keys that the search which ended at `after` has found.
    pub fn new(view: &View, after: UnmarkedCursor) -> Self {
        let all = &view.revoked.unmarked;
        // A key's live slot that is not marked yet may be cut off first, and the key would not be queued again.
        let end = if view.has_all_marks() { UnmarkedCursor(all.end) } else { after };
        Self { queued: after.0.max(all.start)..all.end, marks: Vec::new(), end }
    }

    /// To be called unless it is known that no sponsor has been revoked since that search.
    pub fn include_cut_off_marks(&mut self, view: &View) {
        self.marks = if view.has_exact_sums() {
            view.retiring().iter().filter(|span| Tier::of(&span.start).holds_marks()).cloned().collect()
        } else {
            vec![Tier::RevokedMembers.span(), Tier::RevokedSubkeys.span()]
        };
    }

    pub fn is_done(&self) -> bool {
        self.queued.is_empty() && self.marks.is_empty()
    }

    pub fn end(&self) -> UnmarkedCursor {
        self.end
    }

    /// The keys of the next `most` entries or fewer.
    pub fn go_on(&mut self, view: &View, most: usize) -> Result<Vec<Key>> {
        let positions = match self.marks.pop() {
            Some(span) => self.cut_off_marks(view, span, most)?,
            None => {
                let count = self.queued.end.saturating_sub(self.queued.start).min(most as u64);
                self.queued.start += count;
                view.unmarked_from(self.queued.start - count, count)?
            }
        };
        positions.into_iter().filter_map(|at| view.read(at).map(|it| it.fact.subject()).transpose()).collect()
    }

    fn cut_off_marks(&mut self, view: &View, span: Span, most: usize) -> Result<Vec<Position>> {
        let (mut scan, mut found, mut seen) = (view.index.scan_items(&span.start)?, Vec::new(), 0);
        while let Some((address, posting)) = scan.entry().and_then(Posting::parse)
            && *address < *span.end
        {
            if seen == most {
                self.marks.push(address.to_vec()..span.end);
                break;
            }
            // A tombstone sorts before the entry that it cancels.
            if posting.state == ItemState::Live
                && (view.has_exact_sums() || view.first_revoked(&address::chain_at(address))?.is_some())
            {
                found.push(posting.at);
            }
            seen += 1;
            scan.skip_to(&schema::items().with(&successor(address)))?;
        }
        Ok(found)
    }
}
