//! Fetches the revoked keys that a peer's account leaves unnamed, where only the peer is full.
//!
//! The meeting leaves such a subtree out, so the side with room searches its markers alone, in one direction. It asks
//! about a few spans at a time. The peer lists its markers there, or divides the span and gives a fingerprint of each
//! part. Parts that are alike are passed over, so a meeting gains from all that earlier ones brought, with whichever
//! peer.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Caps;
use crate::fair_queue::{FairQueue, Schedulable};
use crate::meeting::codec::{Bound, List, ShortId, WireSpan, short};
use crate::meeting::limits::{MAX_PARTS, USUAL_PARTS};
use crate::meeting::message::Step;
use crate::meeting::transfer::called_revoked::{marker_fingerprint, names};
use crate::meeting::transfer::prefix;
use crate::meeting::{Failure, Result};
use crate::store::address::{self, Address, Span, Spans, Tier};
use crate::store::sums::Counts;
use crate::store::{self, EnrollmentFilter, Item, Subtree, SubtreeSet, View};

/// Its number on the wire.
pub const NUMBER: u8 = 68;
/// The most markers that are listed, or wanted, at once.
const MAX_LISTED: usize = 256;
/// The most keys that are listed at once.
pub const MAX_LISTED_KEYS: usize = 512;
/// The most questions that are open at once. All that their lists can call for fits the peer's queue.
pub const MAX_QUESTIONS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MarkerMessage {
    /// Which markers the receiver has in this span.
    Ask(WireSpan),
    /// These.
    Listed(List<ShortId>),
    /// Too many to list. Each part has its end, and the fingerprint of its markers.
    Parts(List<(Bound, [u8; 16])>),
    /// The sender lacks these.
    Want(List<ShortId>),
    /// The sender has asked for all that it wants of this many accounts, counted from the first.
    Through(u8),
    /// Which keys the receiver's markers in this span have. Only a peer that has sent the fingerprints of its unnamed
    /// subtrees is asked that.
    AskKeys(WireSpan),
    /// The first bytes of these.
    Keys(List<ShortId>),
    /// The sender lacks the revocations of these keys, and wants each with its enrollments in this span.
    WantKeys(WireSpan, List<ShortId>),
}

/// The side that has room.
pub struct MarkerSearch {
    salt: [u8; 32],
    queue: FairQueue<QueuedSpan>,
    most_queued: usize,
    /// The open questions, which are answered in this order.
    asked: VecDeque<Span>,
    most_asked: usize,
    /// How many may be open now. It grows only while the lists bring nothing, so that the subtrees keep their turns.
    window: usize,
    /// Some markers are wanted, and no question has followed. Only the answer to one shows that they have all come.
    has_just_wanted: bool,
    /// A span had no place in the queue.
    pub has_skipped: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueuedSpan {
    tier: Tier,
    /// Parts in which only this side has more stay unlike. Short meetings must not all begin with the same ones.
    turn: ShortId,
    start: Address,
    end: Address,
}

impl Schedulable for QueuedSpan {
    fn is_urgent(&self) -> bool {
        self.tier == Tier::RevokedMembers
    }
}

impl MarkerSearch {
    pub fn new(salt: &[u8; 32], most_asked: usize, caps: &Caps) -> Self {
        Self {
            salt: *salt,
            queue: FairQueue::new(salt),
            most_queued: caps.queued_spans,
            asked: VecDeque::new(),
            most_asked,
            window: 1,
            has_just_wanted: false,
            has_skipped: false,
        }
    }

    pub fn add(&mut self, subtree: &Subtree) {
        Tier::MARKERS.iter().for_each(|tier| self.push(tier.subtree(subtree)));
    }

    pub fn push(&mut self, span: Span) {
        let (chain, Span { start, end }) = (address::subtree_around(&span), span);
        let turn = prefix(blake3::keyed_hash(&self.salt, &start).as_bytes());
        self.queue.push(Step::Rest, &chain, QueuedSpan { tier: Tier::of(&start), turn, start, end });
        if self.queue.len() > self.most_queued {
            self.queue.evict();
            self.has_skipped = true;
        }
    }

    pub fn is_done(&self) -> bool {
        self.asked.is_empty() && self.queue.len() == 0
    }

    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        let bounds: usize = self.queue.iter().map(|span| span.start.len() + span.end.len()).sum();
        self.queue.memory_bytes() + bounds + bytes_of(&self.asked)
    }

    /// The next question, if the window has room. Where this side has become `full`, the peer accounts anew instead.
    pub fn next(&mut self, full: &SubtreeSet) -> Option<MarkerMessage> {
        let with_room = |span: &Span| (!full.holds(&address::subtree_around(span))).then(|| span.clone());
        let span = self.next_span(|span| Vec::from_iter(with_room(span)))?;
        Some(MarkerMessage::Ask(WireSpan::of(&span)))
    }

    /// The span of the next question, if the window has room. Of each queued span, only its `parts` are asked about.
    pub fn next_span(&mut self, mut parts: impl FnMut(&Span) -> Vec<Span>) -> Option<Span> {
        while self.asked.len() < self.window {
            let (flow, QueuedSpan { start, end, .. }) = self.queue.pop(|_| true)?;
            let mut parts = parts(&(start..end));
            if let Some(span) = parts.pop() {
                self.queue.charge(&flow, 1 << 10);
                parts.into_iter().for_each(|part| self.push(part));
                self.asked.push_back(span.clone());
                self.has_just_wanted = false;
                return Some(span);
            }
        }
        None
    }

    /// The span of the question that has just been answered.
    pub fn take_answered(&mut self) -> Result<Span> {
        self.asked.pop_front().ok_or(Failure::OUT_OF_TURN)
    }

    /// Returns those that this side lacks.
    pub fn hear_list(&mut self, view: &View, listed: &[ShortId]) -> Result<Vec<ShortId>> {
        let Span { start, .. } = self.take_answered()?;
        let mut lacked = Vec::new();
        for mark in few(listed)? {
            lacked.extend(view.items_named(mark)?.is_empty().then_some(*mark));
        }
        self.resize_window(!lacked.is_empty());
        self.has_just_wanted |= !lacked.is_empty();
        self.follow_up(start);
        Ok(lacked)
    }

    /// To be called for each list.
    pub fn resize_window(&mut self, is_any_lacked: bool) {
        self.window = if is_any_lacked { 1 } else { self.most_asked.min(self.window + 1) };
    }

    /// If no other question is left to follow what was wanted, it asks about a span that holds nothing.
    fn follow_up(&mut self, start: Address) {
        if self.has_just_wanted && self.is_done() {
            self.push(start.clone()..[&start[..], &[0]].concat());
        }
    }

    pub fn hear_parts(&mut self, view: &View, parts: &[(Bound, [u8; 16])]) -> Result<()> {
        const UNFIT: Failure = Failure::Protocol("its parts do not divide the span");
        let Span { start: first, end: last } = self.take_answered()?;
        let mut start = first.clone();
        if !(2..=MAX_PARTS).contains(&parts.len()) {
            return Err(UNFIT);
        }
        for (end, theirs) in parts {
            let end = Some(end.resolve(&start)?).filter(|end| *end <= last).ok_or(UNFIT)?;
            let part = std::mem::replace(&mut start, end.clone())..end;
            if marker_fingerprint(view, &self.salt, &part)? != *theirs {
                self.push(part);
            }
        }
        self.follow_up(first);
        if start == last { Ok(()) } else { Err(UNFIT) }
    }
}

pub fn bytes_of<'s>(spans: impl IntoIterator<Item = &'s Span>) -> usize {
    spans.into_iter().map(|span| size_of::<Span>() + span.start.len() + span.end.len()).sum()
}

/// Refuses a list of markers that is too long.
pub fn few(marks: &[ShortId]) -> Result<&[ShortId]> {
    if marks.len() <= MAX_LISTED { Ok(marks) } else { Err(Failure::Protocol("it lists too many marks")) }
}

/// What a question is to be answered with.
#[derive(Clone, Copy)]
pub enum Listing {
    Markers,
    Keys,
}

/// The answer to a question about `span`. It lists only what is `kept` by the asker.
pub fn answer(
    view: &View,
    (span, listing): &(Span, Listing),
    salt: &[u8; 32],
    kept: &Spans,
) -> store::Result<MarkerMessage> {
    let listed = |marks: Vec<Item>| {
        let marks = marks.iter().filter(|mark| kept.contains(&mark.address));
        Ok(match listing {
            Listing::Markers => MarkerMessage::Listed(marks.map(|mark| short(&mark.id)).collect()),
            Listing::Keys => MarkerMessage::Keys(List(names(view, marks)?)),
        })
    };
    if !kept.overlaps(span) {
        return listed(Vec::new());
    }
    let most = if let Listing::Keys = listing { MAX_LISTED_KEYS } else { MAX_LISTED };
    let count = |span: &Span| view.sum(span, &Counts::default()).map(|counts| counts.count as usize);
    let is_short = count(span)? <= most;
    if is_short && let Some(marks) = view.items_cheaply(span, most)? {
        return listed(marks);
    }
    let mut parts: Vec<Span> = Vec::new();
    for end in view.cuts(span, USUAL_PARTS)?.into_iter().chain([span.end.clone()]) {
        let start = parts.last().map_or(span.start.clone(), |last| last.end.clone());
        match parts.last_mut() {
            // Each part may cost a round trip, so small ones are joined.
            Some(last) if !is_short && count(&(last.start.clone()..end.clone()))? <= most => last.end = end,
            _ => parts.push(start..end),
        }
    }
    if parts.len() < 2 {
        return listed(view.items(span, most)?);
    }
    let described = parts
        .iter()
        .map(|part| Ok((Bound::after(&part.start, &part.end), marker_fingerprint(view, salt, part)?)));
    Ok(MarkerMessage::Parts(described.collect::<store::Result<_>>()?))
}

/// What to send for a wanted marker: its enrollment, which takes the revocation along.
pub fn enrollments(view: &View, mark: &ShortId) -> store::Result<Vec<Item>> {
    let is_of_enrollment =
        |item: &Item| Tier::of(&item.address).holds_markers() && !address::chain_at(&item.address).is_empty();
    Ok(view.items_named(mark)?.into_iter().filter(is_of_enrollment).map(Item::into_enrollment).collect())
}

/// Refuses a list of keys that is too long.
pub fn few_keys(keys: &[ShortId]) -> Result<&[ShortId]> {
    if keys.len() <= MAX_LISTED_KEYS { Ok(keys) } else { Err(Failure::Protocol("it lists too many keys")) }
}

/// What to send for a wanted key, if it is revoked: its live enrollments. Each takes the revocation along.
pub fn enrollments_of_key(view: &View, name: &ShortId) -> store::Result<Vec<Item>> {
    let mut items = Vec::new();
    for revoking in view.revoking_any(name)? {
        let Some(key) = revoking?.fact.revoked_key() else { continue };
        for link in view.live_enrollments(&key, EnrollmentFilter::ANY, view.caps().further_enrollments)? {
            items.extend(view.mark_at(&link.fact, link.at)?.map(Item::into_enrollment));
        }
    }
    Ok(items)
}
