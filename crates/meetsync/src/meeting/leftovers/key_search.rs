//! Fetches the revocations that a peer's account leaves unnamed, where this side has no room.
//!
//! It divides the markers as the [search of markers](super::marker_search) does. But this side can keep only a revocation,
//! or the first bytes of its key, and could not tell from a marker whether it has that. So the peer lists keys, and this
//! side probes for those that are new to it. Each revocation thus crosses once. A span that has brought any is asked about
//! a second time, which shows that they have all come and are kept.

use super::marker_search::{MAX_LISTED_KEYS, MarkerMessage, MarkerSearch};
use crate::Caps;
use crate::meeting::codec::{Bound, ShortId, WireSpan};
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{Span, Spans, Tier};
use crate::store::{Subtree, View};

/// The most questions that are open at once.
const WINDOW: usize = 4;

pub struct KeySearch {
    spans: MarkerSearch,
    /// The subtrees of the accounts, each with the version of its markers, until the search has ended.
    subtrees: Vec<(Subtree, [u8; 16])>,
    /// Where it has probed for the keys that it lacked.
    probed: Spans,
    /// Where it has given up, and may lack some.
    given_up: Spans,
    /// How many more keys may be listed for the first time. A thief can have them listed in every meeting.
    keys_left: usize,
}

impl KeySearch {
    pub fn new(salt: &[u8; 32], most_asked: usize, caps: &Caps) -> Self {
        Self {
            spans: MarkerSearch::with_window(salt, most_asked.min(WINDOW), caps),
            subtrees: Vec::new(),
            probed: Spans::new(),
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
        let spans = super::marker_search::bytes_of(self.probed.iter().chain(self.given_up.iter()));
        self.spans.memory_bytes() + subtrees + spans
    }

    /// The next questions.
    pub fn next(&mut self, host: &Host) -> Vec<MarkerMessage> {
        if self.is_done() {
            return Vec::new();
        }
        let unwanted = host.ledger.unwanted_revocations();
        self.given_up.extend(unwanted.without_place.iter().cloned());
        let Self { spans, probed, given_up, keys_left, .. } = self;
        let mut parts = |span: &Span| {
            if *keys_left == 0 {
                given_up
                    .extend(probed.gaps(span).flat_map(|part| Vec::from_iter(unwanted.lasting.gaps(&part))));
            }
            unwanted.lasting.gaps(span).flat_map(|part| Vec::from_iter(given_up.gaps(&part))).collect()
        };
        let asked = std::iter::from_fn(|| spans.next_span(&mut parts));
        asked.map(|span| MarkerMessage::AskKeys(WireSpan::of(&span))).collect()
    }

    pub fn hear_parts(&mut self, view: &View, parts: &[(Bound, [u8; 16])]) -> Result<()> {
        self.spans.hear_parts(view, parts)
    }

    /// Returns the keys to probe for.
    pub fn hear_keys(&mut self, host: &Host, keys: &[ShortId]) -> Result<Vec<ShortId>> {
        let span = self.spans.take_answered()?;
        if keys.len() > MAX_LISTED_KEYS {
            return Err(Failure::Protocol("it lists too many keys"));
        }
        let (unwanted, view, mut lacked) = (host.ledger.unwanted_revocations(), host.view()?, Vec::new());
        for key in keys {
            lacked.extend((!unwanted.has(&view, key)?).then_some(*key));
        }
        let is_first_time = self.probed.gaps(&span).next().is_some();
        if is_first_time {
            self.keys_left = self.keys_left.saturating_sub(keys.len().max(1));
        }
        if lacked.is_empty() {
            return Ok(lacked);
        }
        // Since the question was sent, a wait may have come to stand for some of these keys.
        if unwanted.lasting.overlaps(&span) || unwanted.without_place.overlaps(&span) {
            self.spans.push(span);
        } else if is_first_time {
            self.probed.insert(span.clone());
            self.spans.push(span);
            return Ok(lacked);
        } else {
            self.given_up.insert(span);
        }
        Ok(Vec::new())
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
