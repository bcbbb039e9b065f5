//! What the index keeps about the revoked keys as a whole, so that nothing has to go through them all.
//!
//! That is their digest, and a queue of the **unmarked** keys. A key joins that queue when it is revoked and gets no
//! revocation marker, and whenever one of its markers is retired. So every revoked key without a live enrollment is in
//! the queue, or has a marker that the backlog has yet to retire. `journal/decisions/revoked-keys-in-the-index.md` has
//! the reasons.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::address::{self, Span, Tier};
use super::error::Result;
use super::index::entry::{ItemState, Posting, successor};
use super::index::schema;
use super::log::Position;
use super::sums::{Digest, Sum};
use super::view::View;
use crate::fact::subtree::Subtree;
use crate::fact::{FactId, Key};

/// How many entries are reviewed for each key that no longer belongs in the queue. With two, at most half of the queue
/// consists of such keys.
const REVIEWS_PER_LATE_ENROLLMENT: u64 = 2;
/// With more slots of revoked sponsors than this, or more keys that lack markers, a search goes through all that is cut
/// off instead of listing those.
const MOST_LISTED: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RevokedKeys {
    digest: Digest,
    /// The numbers of the queue's entries. Each points to a record whose subject is the key.
    unmarked: std::ops::Range<u64>,
    /// How many entries maintenance is to take from the queue's front. Those that are still needed join the queue
    /// again.
    to_review: u64,
}

impl RevokedKeys {
    pub fn insert(&mut self, key: &Key) {
        self.digest.insert(&FactId(key.0));
    }

    /// Records that a key which was revoked already has got a live enrollment, and so a marker.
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

    /// Takes the keys that have a marker out of a bounded part of the queue. Every revoked key must have all its
    /// markers.
    pub(super) fn review_unmarked(&mut self) -> Result<()> {
        let count = self.revoked.to_review.min(self.caps.markers_per_step as u64);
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

    /// Of the `most` entries of the queue that come before the number `end`, the keys that have no live enrollment, latest
    /// first. `end` is moved back past them.
    pub(crate) fn unmarked_before(&self, end: &mut u64, most: u64) -> Result<Vec<Key>> {
        let (queue, mut keys) = (&self.revoked.unmarked, Vec::new());
        let last = queue.end.min(*end);
        *end = last.saturating_sub(most).max(queue.start);
        if *end >= last {
            return Ok(keys);
        }
        for at in self.unmarked_from(*end, last - *end)?.into_iter().rev() {
            if let Some(key) = self.read(at)?.fact.subject()
                && !self.is_enrolled(&key)?
            {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    fn unmarked_from(&self, number: u64, count: u64) -> Result<Vec<Position>> {
        let mut scan = self.index.scan(&schema::unmarked())?;
        scan.skip_to(&schema::unmarked().with(number))?;
        std::iter::from_fn(|| scan.next_position().transpose()).take(count as usize).collect()
    }
}

/// What one search leaves to the next. It is valid for the later views of the same generation.
#[derive(Clone, Default)]
pub struct UnmarkedCursor {
    /// How much of the queue the search has seen.
    seen: u64,
    /// The keys that still lacked markers, so that a sponsor's revocation may not lead the search to them. `None` if
    /// those keys are not known.
    lacked_markers: Option<Vec<Key>>,
}

impl UnmarkedCursor {
    pub fn entries_left(&self, view: &View) -> u64 {
        view.revoked.unmarked.end.saturating_sub(self.seen.max(view.revoked.unmarked.start))
    }
}

/// Finds the revoked keys that may have no live enrollment. It works in pieces, all in one view.
pub struct UnmarkedSearch {
    queued: std::ops::Range<u64>,
    /// Where markers may be cut off, and not yet retired.
    marks: Vec<Span>,
    /// The slots of the sponsors that have been revoked since the last search. `None` once the search covers all that
    /// is cut off.
    fallen: Option<Vec<Subtree>>,
    lacked_markers: Option<Vec<Key>>,
    end: UnmarkedCursor,
}

impl UnmarkedSearch {
    /// Leaves out the keys that the search which ended at `after` has found.
    pub fn new(view: &View, after: &UnmarkedCursor) -> Result<Self> {
        let all = &view.revoked.unmarked;
        // A key's live slot that is not marked yet may be cut off first, and the key would not be queued again.
        let seen = if view.has_all_markers() { all.end } else { after.seen };
        let lack_markers: Vec<Key> = view.unmarked_keys().take(MOST_LISTED).try_collect()?;
        Ok(Self {
            queued: after.seen.max(all.start)..all.end,
            marks: Vec::new(),
            fallen: Some(Vec::new()),
            lacked_markers: after.lacked_markers.clone(),
            end: UnmarkedCursor {
                seen,
                lacked_markers: Some(lack_markers).filter(|all| all.len() < MOST_LISTED),
            },
        })
    }

    /// Call this for each sponsor that has been revoked since the last search. It returns keys, as [`Self::go_on`]
    /// does.
    pub fn include_fall(&mut self, view: &View, key: &Key) -> Result<Vec<Key>> {
        let Some(fallen) = &mut self.fallen else { return Ok(Vec::new()) };
        let as_root = view.roots().contains(key).then(|| Ok(Subtree::from_iter([*key])));
        let slots = as_root.into_iter().chain(view.enrollments(key)?.map_ok(|link| link.subtree()));
        let slots: Vec<Subtree> = slots.take(MOST_LISTED).try_collect()?;
        let Some(keys) = self.lacked_markers.as_mut().filter(|_| fallen.len() + slots.len() < MOST_LISTED)
        else {
            self.include_cut_off_markers(view);
            return Ok(Vec::new());
        };
        for slot in slots {
            // A marker lies beside an enrollment, and most of a flood's keys have signed nothing.
            if !fallen.iter().any(|wider| wider.holds(&slot)) && view.has_ever_had_items(&slot)? {
                self.marks
                    .extend([Tier::RevokedMembers, Tier::RevokedSubkeys].map(|tier| tier.subtree(&slot)));
            }
            fallen.push(slot);
        }
        Ok(std::mem::take(keys))
    }

    /// To be called if there has been no search before.
    pub fn include_cut_off_markers(&mut self, view: &View) {
        self.fallen = None;
        self.marks = if view.has_exact_sums() {
            view.retiring().iter().filter(|span| Tier::of(&span.start).holds_markers()).cloned().collect()
        } else {
            vec![Tier::RevokedMembers.span(), Tier::RevokedSubkeys.span()]
        };
    }

    pub fn is_done(&self) -> bool {
        self.queued.is_empty() && self.marks.is_empty()
    }

    pub fn end(self) -> UnmarkedCursor {
        self.end
    }

    /// The keys of the next `most` entries or fewer.
    pub fn go_on(&mut self, view: &View, most: usize) -> Result<Vec<Key>> {
        let positions = match self.marks.pop() {
            Some(span) => self.cut_off_markers(view, span, most)?,
            None => {
                let count = self.queued.end.saturating_sub(self.queued.start).min(most as u64);
                self.queued.start += count;
                view.unmarked_from(self.queued.start - count, count)?
            }
        };
        positions.into_iter().filter_map(|at| view.read(at).map(|it| it.fact.subject()).transpose()).collect()
    }

    fn cut_off_markers(&mut self, view: &View, span: Span, most: usize) -> Result<Vec<Position>> {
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
