//! Divides the heads into pages, so that a flood's pages span nothing else.
//!
//! A page beyond its share is asked for last, and a short meeting may not get to it. Nothing in its span is covered until then, whether or not
//! it has a head there. So a subtree with a flood of heads gets pages of its own, and only those are late.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;

use super::wire::{MAX_PAGE_HEADS, MAX_PAGES};
use crate::Caps;
use crate::fact::Key;
use crate::fact::limits::MAX_CHAIN;
use crate::store::address::{self, Address, Spans, Tier};
use crate::trust::ListedHead;

/// The length of a team admin's chain in most networks: a root, a coordinator and herself.
pub const TEAM_DEPTH: usize = 3;

pub struct PageLayout {
    /// Their places in the list.
    pub heads: Range<usize>,
    pub end: Address,
    pub turn: u8,
}

/// `heads` are in order of address. The pages divide the whole last tier.
pub fn divide(caps: &Caps, heads: &[ListedHead]) -> Vec<PageLayout> {
    let usual_size = caps.heads_per_page.min(MAX_PAGE_HEADS);
    let mut least = usual_size;
    loop {
        let Floods { bounds, spans } = Floods::find(caps, heads, least);
        // Each bound can add one page. If they are too many, only larger floods get any.
        let size =
            MAX_PAGES.checked_sub(bounds.len()).filter(|it| *it > 0).map(|it| heads.len().div_ceil(it));
        match size.filter(|size| *size <= MAX_PAGE_HEADS) {
            Some(size) => return pages(caps, heads, size.max(usual_size), bounds, &spans),
            None => least *= 2,
        }
    }
}

#[derive(Default)]
struct Floods {
    /// Where each begins, where its share ends, and where it ends.
    bounds: BTreeSet<Address>,
    spans: Spans,
}

impl Floods {
    /// The subtrees with at least `least` heads, not counting those of a flood further down. An honest region has that
    /// many, so above the teams only the heads beyond their share count.
    fn find(caps: &Caps, heads: &[ListedHead], least: usize) -> Self {
        let is_late = |listed: &&ListedHead| listed.turn() > caps.last_turn_within_share;
        let (mut left, mut floods) = (heads.iter().collect_vec(), Self::default());
        for depth in (1..=MAX_CHAIN + 1).rev() {
            left.retain(|listed| depth >= TEAM_DEPTH || is_late(listed));
            let mut others = Vec::new();
            for group in left.chunk_by(|a, b| top(a, depth) == top(b, depth)) {
                if group.len() < least || top(group[0], depth).is_none() {
                    others.extend(group);
                    continue;
                }
                let subtree = group[0].head.chain.up_to(depth);
                let span = if depth == 1 { Tier::Rest.own(&subtree) } else { Tier::Rest.subtree(&subtree) };
                floods.bounds.extend([span.start.clone(), span.end.clone()]);
                floods.bounds.extend(group.iter().copied().find(is_late).map(|first| first.head.address()));
                floods.spans.insert(span);
            }
            left = others;
        }
        floods
    }
}

/// The start of a head's chain. A root's subtree is never a flood as a whole, but the heads that it signs itself can be.
fn top(listed: &ListedHead, depth: usize) -> Option<&[Key]> {
    listed.head.chain.get(..depth).filter(|_| depth > 1 || listed.head.chain.len() == 1)
}

fn pages(
    caps: &Caps,
    heads: &[ListedHead],
    size: usize,
    mut bounds: BTreeSet<Address>,
    floods: &Spans,
) -> Vec<PageLayout> {
    bounds.insert(Tier::Rest.span().end);
    let (mut pages, mut first, mut start) = (Vec::new(), 0, Tier::Rest.span().start);
    for bound in bounds {
        let last = heads.partition_point(|listed| listed.head.address() < bound);
        while start < bound {
            let next = last.min(first + size);
            let end = match next < last {
                true => address::shortest_above(&heads[next - 1].head.address(), &heads[next].head.address()),
                false => bound.clone(),
            };
            let turn = heads[first..next].iter().map(ListedHead::turn).min().unwrap_or(0);
            let turn = if floods.contains(&start) { turn } else { turn.min(caps.last_turn_within_share) };
            pages.push(PageLayout { heads: first..next, end: end.clone(), turn: turn as u8 });
            (first, start) = (next, end);
        }
    }
    pages
}
