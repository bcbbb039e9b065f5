//! This side's heads as they were when it sent its index, and its answers about them.

use std::ops::Range;

use super::behind::with_subtrees_behind;
use super::paging::{self, PageLayout};
use super::wire::{Entry, HeadsMessage, Index, MAX_PAGE_HEADS, MAX_PAGES, Names, Page, Wanted};
use crate::fact::Scope;
use crate::meeting::codec::{Bound, List};
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::parameters::Parameters;
use crate::meeting::transfer::{Head, Outbox};
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{Span, Tier};
use crate::store::{RosterHead, Subtree, SubtreeSet, View};
use crate::trust::{HeadList, ListedHead};

const _: () = assert!(crate::trust::MAX_LISTED_HEADS <= MAX_PAGES * MAX_PAGE_HEADS);

pub struct Offering {
    pub names: Names,
    /// In order of address.
    heads: Vec<ListedHead>,
    /// Without the subtrees in which this side is only behind, since it can catch up on those.
    pub unlisted: SubtreeSet,
    pages: Vec<(Range<usize>, PageState)>,
    /// Heads have been queued since the peer was last told that none wait.
    pub is_serving: bool,
    pub served_within_share: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum PageState {
    Offered,
    Listed,
    Served,
}

impl Offering {
    /// For a whole device that meets another.
    pub fn new(host: &Host, parameters: &Parameters) -> Result<(Self, Index)> {
        let mut list = host.ledger.trust()?.heads(&host.pause())?;
        let unlisted = own_unlisted(host, Some(&list))?;
        list.heads.retain(|listed| !unlisted.holds(&listed.head.chain));
        Self::of(host, parameters, list.heads, unlisted)
    }

    pub fn of(
        host: &Host,
        parameters: &Parameters,
        heads: Vec<ListedHead>,
        unlisted: SubtreeSet,
    ) -> Result<(Self, Index)> {
        let named = named_unlisted(host, parameters, &unlisted);
        let layout = paging::divide(host.caps(), &heads);
        let pages = layout.iter().map(|page| (page.heads.clone(), PageState::Offered)).collect();
        let offering = Self {
            names: Names::new(&parameters.salt),
            heads,
            unlisted,
            pages,
            is_serving: false,
            served_within_share: 0,
        };
        let vouches = parameters.vouches_for_all_heads(host, &host.view()?);
        let index = Index { vouches, unlisted: List(named), pages: offering.index(layout).collect() };
        Ok((offering, index))
    }

    fn index(&self, layout: Vec<PageLayout>) -> impl Iterator<Item = Page> {
        let mut start = Tier::Rest.span().start;
        layout.into_iter().map(move |PageLayout { heads, end, turn }| Page {
            end: Bound::after(&std::mem::replace(&mut start, end.clone()), &end),
            turn,
            fingerprint: self.names.fingerprint(self.heads[heads].iter().map(|listed| &*listed.head)),
        })
    }

    /// What the peer's page for `span` would have, if its heads outside `unlisted` were the same as this side's.
    pub fn fingerprint(&self, span: &Span, unlisted: &[Subtree]) -> [u8; 16] {
        let is_listed = |head: &&RosterHead| !unlisted.iter().any(|top| top.holds(&head.chain));
        self.names.fingerprint(self.heads_in(span).filter(is_listed))
    }

    pub fn heads_in(&self, span: &Span) -> impl Iterator<Item = &RosterHead> {
        let [start, end] = [&span.start, &span.end]
            .map(|bound| self.heads.partition_point(|listed| listed.head.address() < *bound));
        self.heads[start..end].iter().map(|listed| &*listed.head)
    }

    pub fn list(&mut self, page: u8) -> Result<HeadsMessage> {
        let (range, mut before) = (self.advance(page, PageState::Offered, PageState::Listed)?, &Scope::ALL);
        let entries = self.heads[range].iter().map(|ListedHead { head, .. }| {
            Entry::after(std::mem::replace(&mut before, &head.team), &head.team, self.names.head(head))
        });
        Ok(HeadsMessage::Listed(page, entries.collect()))
    }

    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    /// The rosters to send.
    pub fn serve(&mut self, view: &View, page: u8, wanted: &[Wanted]) -> Result<Vec<Head>> {
        let (range, mut rosters) = (self.advance(page, PageState::Listed, PageState::Served)?, Vec::new());
        if !wanted.is_sorted_by(|a, b| a.place < b.place) {
            return Err(Failure::OUT_OF_TURN);
        }
        for Wanted { place, held } in wanted {
            let head = &self.heads[range.clone()].get(usize::from(*place)).ok_or(Failure::OUT_OF_TURN)?.head;
            // Under the same version the peer has another list, which this side may not know.
            let base = match held.filter(|held| *held < head.version) {
                Some(held) => view.roster_by(&head.chain, &head.team, held)?,
                None => None,
            };
            rosters.extend(head.items(view)?.into_iter().map(|item| Head { item, base }));
        }
        self.is_serving = true;
        if self.heads[range].iter().any(|listed| listed.turn() <= view.caps().last_turn_within_share) {
            self.served_within_share += wanted.len() as u64;
        }
        Ok(rosters)
    }

    /// What to say once no head is queued.
    pub fn finish_serving(&mut self, outbox: &Outbox) -> Option<HeadsMessage> {
        if outbox.queued_news() > 0 {
            return None;
        }
        let served = || self.pages.iter().filter(|(_, state)| *state == PageState::Served).count();
        std::mem::take(&mut self.is_serving).then(|| HeadsMessage::Sent(served() as u16))
    }

    /// Each page is listed once and served once, so a peer can cause no more work than that.
    fn advance(&mut self, page: u8, from: PageState, to: PageState) -> Result<Range<usize>> {
        let page = self.pages.get_mut(usize::from(page)).filter(|(_, state)| *state == from);
        let (range, state) = page.ok_or(Failure::OUT_OF_TURN)?;
        *state = to;
        Ok(range.clone())
    }

    /// The heads themselves are shared with other meetings.
    pub fn memory_bytes(&self) -> usize {
        self.heads.capacity() * size_of::<ListedHead>() + size_of_val(&self.pages[..])
    }
}

/// The subtrees that this side's `list` leaves out, or in which it has no room.
pub fn own_unlisted(host: &Host, list: Option<&HeadList>) -> Result<SubtreeSet> {
    let mut unlisted = list.map(|list| list.unlisted.clone()).unwrap_or_default();
    // A roster may have been declined there, and a peer that is behind holds too little to find that out itself.
    for full in host.ledger.without_room(&host.view()?)?.iter() {
        unlisted.insert(full, host.caps().unlisted_subtrees);
    }
    Ok(unlisted)
}

/// All the subtrees for whose heads this side is no witness.
pub fn named_unlisted(host: &Host, parameters: &Parameters, own: &SubtreeSet) -> Vec<Subtree> {
    let all = with_subtrees_behind(host, parameters, own);
    if all.len() <= MAX_NAMED_SUBTREES { all.to_vec() } else { vec![Subtree::default()] }
}
