//! Fetches the revocations that a peer's account leaves unnamed, where this side has no room.
//!
//! It divides the markers as the [search of markers](super::marker_search) does. But this side can keep only a revocation,
//! or the first bytes of its key, and could not tell from a marker whether it has that. So the peer lists keys, and this
//! side asks for those that are new to it. Each revocation thus crosses once. A span that has brought any is asked about
//! a second time, which shows that they have all come and are kept.

use super::marker_search::{MarkerMessage, MarkerSearch, few_keys};
use crate::Caps;
use crate::meeting::codec::{Bound, List, ShortId, WireSpan};
use crate::meeting::{Host, Result};
use crate::store::address::{Span, Spans, Tier};
use crate::store::{Subtree, View};

pub struct KeySearch {
    spans: MarkerSearch,
    /// The subtrees of the accounts, each with the version of its markers, until the search has ended.
    subtrees: Vec<(Subtree, [u8; 16])>,
    /// Where it has asked for the keys that it lacked.
    fetched: Spans,
    /// Where it has given up, and may lack some.
    given_up: Spans,
    /// How many more keys may be listed for the first time. A thief can have them listed in every meeting.
    keys_left: usize,
}

impl KeySearch {
    pub fn new(salt: &[u8; 32], most_asked: usize, caps: &Caps) -> Self {
        Self {
            spans: MarkerSearch::new(salt, most_asked, caps),
            subtrees: Vec::new(),
            fetched: Spans::new(),
            given_up: Spans::new(),
            keys_left: caps.markers_read,
        }
    }

    /// Adds a subtree, of whose markers only the `differing` are to be searched.
    pub fn add(&mut self, subtree: Subtree, version: [u8; 16], differing: Vec<Span>) {
        self.subtrees.push((subtree, version));
        differing.into_iter().for_each(|span| self.spans.push(span));
    }

    pub fn is_done(&self) -> bool {
        self.subtrees.is_empty()
    }

    pub fn is_asking(&self) -> bool {
        self.spans.is_asking()
    }

    pub fn memory_bytes(&self) -> usize {
        let subtrees: usize = self.subtrees.iter().map(|(subtree, _)| size_of_val(&subtree[..])).sum();
        let spans = super::marker_search::bytes_of(self.fetched.iter().chain(self.given_up.iter()));
        self.spans.memory_bytes() + subtrees + spans
    }

    /// The next questions.
    pub fn next(&mut self, host: &Host) -> Vec<MarkerMessage> {
        if self.is_done() {
            return Vec::new();
        }
        let unwanted = host.ledger.unwanted_revocations();
        self.given_up.extend(unwanted.without_place.iter().cloned());
        let Self { spans, fetched, given_up, keys_left, .. } = self;
        let mut parts = |span: &Span| {
            if *keys_left == 0 {
                given_up
                    .extend(fetched.gaps(span).flat_map(|part| Vec::from_iter(unwanted.lasting.gaps(&part))));
            }
            unwanted.lasting.gaps(span).flat_map(|part| Vec::from_iter(given_up.gaps(&part))).collect()
        };
        let asked = std::iter::from_fn(|| spans.next_span(&mut parts));
        asked.map(|span| MarkerMessage::AskKeys(WireSpan::of(&span))).collect()
    }

    pub fn hear_parts(&mut self, view: &View, parts: &[(Bound, [u8; 16])]) -> Result<()> {
        self.spans.hear_parts(view, parts)
    }

    /// Returns the request for the keys that it lacks.
    pub fn hear_keys(&mut self, host: &Host, keys: &[ShortId]) -> Result<Option<MarkerMessage>> {
        let (span, keys) = (self.spans.take_answered()?, few_keys(keys)?);
        let (unwanted, view, mut lacked) = (host.ledger.unwanted_revocations(), host.view()?, Vec::new());
        for key in keys {
            lacked.extend((!unwanted.has(&view, key)?).then_some(*key));
        }
        let is_first_time = self.fetched.gaps(&span).next().is_some();
        if is_first_time {
            self.keys_left = self.keys_left.saturating_sub(keys.len().max(1));
        }
        self.spans.resize_window(!lacked.is_empty());
        if lacked.is_empty() {
            return Ok(None);
        }
        // Since the question was sent, a wait may have come to stand for some of these keys.
        if unwanted.lasting.overlaps(&span) || unwanted.without_place.overlaps(&span) {
            self.spans.push(span);
        } else if is_first_time {
            self.fetched.insert(span.clone());
            self.spans.push(span.clone());
            // Under another sponsor they would never fill the room of this one, and would cross in every meeting.
            return Ok(Some(MarkerMessage::WantKeys(WireSpan::of(&span), List(lacked))));
        } else {
            self.given_up.insert(span);
        }
        Ok(None)
    }

    /// Once the search has ended: the subtrees in which the peer has shown all its revoked keys.
    pub fn take_shown(&mut self) -> Vec<(Subtree, [u8; 16])> {
        if !self.spans.is_done() {
            return Vec::new();
        }
        let mut shown = std::mem::take(&mut self.subtrees);
        let is_given_up =
            |it: &Subtree| Tier::MARKERS.iter().any(|tier| self.given_up.overlaps(&tier.subtree(it)));
        shown.retain(|(subtree, _)| !self.spans.has_skipped && !is_given_up(subtree));
        shown
    }
}
