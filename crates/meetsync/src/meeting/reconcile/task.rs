//! A span that waits for its turn, and how a divided span becomes new ones.

use std::cmp::Ordering;

use crate::meeting::limits::{BYTES_PER_ITEM, SLICE_DIFFERENCE, SMALL_SPAN_BYTES, URGENT_LEVELS};
use crate::meeting::message::Step;
use crate::meeting::schedule::Work;
use crate::store::address::{Span, Tier, is_own, subtree_around};

#[derive(Clone, Debug)]
pub struct Task {
    pub span: Span,
    pub step: Step,
    pub size: Size,
    /// How many questions it took to get here.
    pub level: u8,
    /// How often it, or the span that it was part of, has just failed.
    pub failures: u8,
}

/// What is known of the two sides' items in a span.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    pub mine: u64,
    /// At most.
    pub theirs: u64,
    /// About how many differ.
    pub difference: u64,
    /// Too many differ for one sketch.
    pub is_large: bool,
}

impl Task {
    /// A first failure is usually a race with another meeting. A second is taken for ground ids.
    pub const FAILURES_TO_DIVIDE: u8 = 2;

    pub fn new(span: Span, step: Step) -> Self {
        Self { span, step, size: Size::default(), level: 0, failures: 0 }
    }

    pub fn tier(&self) -> Tier {
        Tier::of(&self.span.start)
    }

    /// How many keys lead down to the subtree that holds it.
    pub fn depth(&self) -> usize {
        subtree_around(&self.span).len()
    }

    /// Whether it is one of the first steps down towards a revocation.
    pub fn is_search_step(&self) -> bool {
        self.is_urgent() && self.step == Step::Rest && self.level <= URGENT_LEVELS
    }

    pub fn must_divide(&self) -> bool {
        self.failures >= Self::FAILURES_TO_DIVIDE
    }

    /// About how long the follower's answer will be.
    pub fn answer_bytes(&self) -> u64 {
        match (self.size.is_large || self.must_divide(), self.is_urgent()) {
            (true, true) => 2048,
            (true, false) => 640,
            (false, _) => 256 + 16 * self.size.difference,
        }
    }

    /// About how much will cross before the span is agreed or divided.
    pub fn expected_bytes(&self) -> u64 {
        let facts = if self.size.is_large { 0 } else { self.size.difference * BYTES_PER_ITEM };
        self.answer_bytes().max(facts)
    }

    pub fn is_small(&self) -> bool {
        self.expected_bytes() <= SMALL_SPAN_BYTES
    }

    /// Whether it starts however much is under way. Dividing is cheap, but a backlog would be searched all over
    /// before any of it moved, and a cut meeting would have paid for that in vain.
    pub fn needs_no_room(&self) -> bool {
        self.is_small() && (!self.size.is_large || self.is_urgent() || self.step == Step::OwnTeams)
    }

    /// The tasks for the parts of this one. Neighbours are taken together as long as `fits` says so of their
    /// joint size and their number.
    pub fn divide(&self, parts: Vec<(Span, Size)>, fits: impl Fn(Size, usize) -> bool) -> Vec<Self> {
        let mut tasks: Vec<(Self, usize)> = Vec::new();
        for (span, size) in parts {
            if let Some((last, count)) = tasks.last_mut()
                && last.tier() == Tier::of(&span.start)
                && !(size.stands_alone() || (*count == 1 && last.size.stands_alone()))
                // Else a subtree's part would be served from its sponsor's share.
                && subtree_around(&last.span) == subtree_around(&span)
                && fits(last.size.and(size), *count + 1)
            {
                (last.span.end, last.size, *count) = (span.end, last.size.and(size), *count + 1);
            } else {
                let failures = u8::from(self.must_divide());
                tasks.push((Self { span, size, failures, ..self.clone() }, 1));
            }
        }
        tasks.into_iter().map(|(task, _)| task).collect()
    }

    /// By tier. Then what can be finished goes before what must be divided further, so that the search stays
    /// only a little ahead of the facts, and the lighter before the heavier. A team's rosters go by address alone,
    /// which is highest version first.
    fn rank(&self) -> impl Ord + use<'_> {
        let size = (self.step == Step::Rest).then_some((self.size.is_large, self.size.difference));
        (self.tier(), size, &self.span.start, &self.span.end)
    }
}

impl Size {
    /// Most of a slice in one part may be a flood, for which the parts beside it should not wait.
    fn stands_alone(self) -> bool {
        self.is_large || self.difference > SLICE_DIFFERENCE.end() / 4
    }

    fn and(self, other: Self) -> Self {
        Self {
            mine: self.mine + other.mine,
            theirs: self.theirs + other.theirs,
            difference: self.difference + other.difference,
            is_large: false,
        }
    }
}

impl Work for Task {
    /// A span over several children may be one child's flood, which must not go before the others' later tiers.
    fn line(&self) -> u8 {
        if is_own(&self.span) { 0 } else { 1 + self.tier() as u8 }
    }

    fn is_urgent(&self) -> bool {
        self.tier() == Tier::RevokedMembers
    }

    fn heap_bytes(&self) -> usize {
        self.span.start.len() + self.span.end.len()
    }
}

impl Ord for Task {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank().cmp(&other.rank())
    }
}

impl PartialOrd for Task {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Task {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Task {}
