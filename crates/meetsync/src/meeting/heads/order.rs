//! Orders the pages to ask for, so that meetings which are cut add up, whichever peers they are with.
//!
//! One new head makes a page differ. A device that began at the same page each time would list those again, and never get
//! to the teams that it refuses. No answer rests on the order.

use std::collections::VecDeque;

use itertools::Itertools;

use super::offering::Offering;
use crate::meeting::{Host, Result};
use crate::store::address::{self, Span, Spans, Tier};

/// Reorders the `unasked` of the peer's `pages`. Those that `may_be_flood` stay behind the others, in their order.
pub fn unanswered_first(
    host: &Host,
    own: &Offering,
    pages: &[Span],
    mut unasked: Vec<u8>,
    may_be_flood: impl Fn(usize) -> bool,
) -> Result<VecDeque<u8>> {
    if unasked.len() < 2 {
        return Ok(unasked.into());
    }
    let agreements = host.agreements.lock().clone();
    let recent = agreements.recent(&host.ledger.trust()?, host.now)?;
    let reached = Spans::from_iter(recent.iter().flat_map(|it| it.reach_in_rosters()));
    let is_answered = |span: &Span| {
        reached.gaps(span).next().is_none()
            && own.heads_in(span).all(|head| recent.iter().any(|it| it.reaches(head)))
    };
    let floods = unasked.extract_if(.., |page| may_be_flood(usize::from(*page))).collect_vec();
    unasked.sort_by_cached_key(|page| is_answered(&pages[usize::from(*page)]));
    // An answer needs the heads of the team's root and coordinator from the same meeting.
    let with_those_above = |page: &u8| {
        let chain = address::chain_at(&pages[usize::from(*page)].start);
        let above = Spans::from_iter((1..=chain.len()).map(|depth| Tier::Rest.own(&chain.up_to(depth))));
        let is_above = move |other: &u8| above.overlaps(&pages[usize::from(*other)]);
        unasked.iter().copied().filter(is_above).chain([*page])
    };
    Ok(unasked.iter().flat_map(with_those_above).unique().chain(floods).collect())
}
