//! Asks for the peer's heads page by page, and tracks which of them this side's store **covers**.
//!
//! Only the store is asked. A fact can be acknowledged and yet be dropped, or come from another meeting instead.

use std::collections::{BTreeMap, VecDeque};

use itertools::Itertools;

use super::offering::Offering;
use super::wire::{
    Entry, HeadsMessage, Index, LAST_TURN_WITHIN_SHARE, MALFORMED, MAX_PAGE_HEADS, MAX_PAGES, NamedHead,
    Names, Wanted,
};
use crate::Caps;
use crate::fact::Scope;
use crate::fact::limits::MAX_CHAIN;
use crate::freshness::CoveredHeads;
use crate::meeting::codec::List;
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::progress::{MeetingProgress, span_bytes};
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{Span, Spans, Tier};
use crate::store::{Position, Subtree, Topic, View};

/// This many pages are asked for or on their way at a time. That keeps a radio busy, and a cut wastes few lists.
const PAGES_AT_ONCE: usize = 3;
/// And none while so many heads are expected, and one more for each that has come. A weak link carries about two pages in
/// a meeting, and further lists would be wasted.
const FIRST_HEADS_AHEAD: usize = 96;
/// A thief can make every page of its own differ by one head. So beyond their first bytes, lists wait for facts to cross.
const FIRST_LIST_BYTES: u64 = 8 << 10;
const FACT_BYTES_PER_LIST_BYTE: u64 = 2;

pub struct Fetching {
    names: Names,
    vouches: bool,
    unlisted: Vec<Subtree>,
    /// Either side is partial.
    is_lean: bool,
    /// If so, the subtrees in which this side has no room. It cannot come to cover the heads there, and says so itself.
    without_room: Spans,
    /// The span of each of the peer's pages.
    pages: Vec<Span>,
    turns: Vec<u8>,
    /// The pages that differ, in the order in which they are asked for.
    unasked: VecDeque<u8>,
    asked: Vec<u8>,
    /// Those of them that come unasked, and would not have been asked for.
    needless: Vec<u8>,
    /// The pages of which heads were wanted, in order, and for how many of them the peer has sent what it will.
    wanted: Vec<u8>,
    sent: usize,
    wanted_heads: usize,
    pub wanted_within_share: u64,
    /// The pages that are the same here, or have been listed.
    known: Spans,
    /// The listed heads that the store does not cover yet, each with its page.
    awaited: BTreeMap<Scope, Vec<(u8, NamedHead)>>,
    /// Where the log ended when those were last checked.
    checked_at: Position,
    list_bytes: u64,
    pub changes: u64,
}

impl Fetching {
    /// An index of up to `unasked_pages` is followed by their lists.
    pub fn new(
        host: &Host,
        own: &Offering,
        index: Index,
        is_lean: bool,
        unasked_pages: usize,
    ) -> Result<Self> {
        let Index { vouches, unlisted: List(mut unlisted), pages: List(theirs) } = index;
        let can_be = theirs.len() <= MAX_PAGES
            && unlisted.len() <= MAX_NAMED_SUBTREES
            && unlisted.iter().all(|subtree| subtree.len() <= MAX_CHAIN + 1);
        if !can_be {
            return Err(MALFORMED);
        }
        let (mut pages, mut known, mut unasked) = (Vec::<Span>::new(), Spans::default(), Vec::new());
        let full = if is_lean { host.ledger.without_room(&host.view()?)? } else { Default::default() };
        let without_room = Spans::from_iter(full.iter().map(|full| Tier::Rest.subtree(full)));
        let turns = Vec::from_iter(theirs.iter().map(|page| page.turn));
        for (number, page) in (0..=u8::MAX).zip(theirs) {
            let start = pages.last().map_or_else(|| Tier::Rest.span().start, |before| before.end.clone());
            let span = start.clone()..page.end.resolve(&start)?;
            if span.end > Tier::Rest.span().end {
                return Err(MALFORMED);
            } else if own.fingerprint(&span, if is_lean { &[] } else { &unlisted }) == page.fingerprint {
                known.insert(span.clone());
            } else if without_room.gaps(&span).next().is_some() {
                unasked.push((page.turn, number));
            }
            pages.push(span);
        }
        let (mut asked, mut needless) = (Vec::new(), Vec::new());
        if pages.len() <= unasked_pages {
            asked.extend(0..pages.len() as u8);
            let is_needless = |page: &u8| pages.len() > 1 && !unasked.iter().any(|(_, it)| it == page);
            needless.extend(asked.iter().copied().filter(is_needless));
            unasked.clear();
        } else if is_lean {
            // Or a weak link would be cut before the same pages in every meeting.
            let first = own.names.draw();
            let count = pages.len().max(1) as u64;
            unasked.sort_by_key(|(turn, page)| {
                (LAST_TURN_WITHIN_SHARE.max(*turn), (first + u64::from(*page)) % count)
            });
        } else {
            unasked.sort();
        }
        // The witness may have yet to get the heads that show a subtree to be too large.
        unlisted.extend(own.unlisted.iter().filter(|_| is_lean).cloned());
        Ok(Self {
            names: own.names,
            vouches,
            unlisted,
            is_lean,
            without_room,
            pages,
            unasked: unasked.into_iter().map(|(_, number)| number).collect(),
            asked,
            needless,
            wanted: Vec::new(),
            sent: 0,
            wanted_heads: 0,
            wanted_within_share: 0,
            turns,
            known,
            awaited: BTreeMap::new(),
            checked_at: host.view()?.end(),
            list_bytes: 0,
            changes: 1,
        })
    }

    pub fn next_ask(&mut self, progress: &MeetingProgress, moved_bytes: u64) -> Option<HeadsMessage> {
        let coming = self.coming();
        // The side that is ahead would only fill the link with lists.
        let at_once = if self.wanted.is_empty() { 1 } else { PAGES_AT_ONCE };
        let expected = coming + self.asked.len() * self.wanted_heads / self.wanted.len().max(1);
        if !self.may_list(moved_bytes)
            || self.asked.len() + coming / (MAX_PAGE_HEADS / 2) >= at_once
            || expected >= FIRST_HEADS_AHEAD + (self.wanted_heads - coming)
        {
            return None;
        }
        // Beside one thief's flood, the search soon agrees on all the other pages.
        let is_open = |page: &u8| {
            self.is_lean
                || progress
                    .outside_full(&self.pages[usize::from(*page)])
                    .iter()
                    .any(|span| !progress.covers(span))
        };
        let page = std::iter::from_fn(|| self.unasked.pop_front()).find(is_open)?;
        self.asked.push(page);
        Some(HeadsMessage::Ask(page))
    }

    fn may_list(&self, moved_bytes: u64) -> bool {
        self.list_bytes <= FIRST_LIST_BYTES + moved_bytes / FACT_BYTES_PER_LIST_BYTE
    }

    /// How many heads are on their way. A page counts for the part of it that is missing, so that a few slow heads hold up
    /// no others.
    fn coming(&self) -> usize {
        self.awaited.values().flatten().filter(|(page, _)| self.wanted[self.sent..].contains(page)).count()
    }

    /// Whether nothing more is to come. Pages that wait for facts to cross are given up unless more `may_cross`.
    pub fn is_done(&self, moved_bytes: u64, may_cross: bool) -> bool {
        self.asked.is_empty()
            && (self.unasked.is_empty() || !(may_cross || self.may_list(moved_bytes)))
            && self.coming() == 0
    }

    /// Takes a page's list, and returns the request for what is lacking, if anything is.
    pub fn hear(&mut self, host: &Host, page: u8, entries: Vec<Entry>) -> Result<Option<HeadsMessage>> {
        self.asked.remove(self.asked.iter().position(|asked| *asked == page).ok_or(Failure::OUT_OF_TURN)?);
        if entries.len() > MAX_PAGE_HEADS {
            return Err(MALFORMED);
        } else if self.needless.contains(&page) {
            return Ok(None);
        }
        let (mut by_team, mut team) = (BTreeMap::<Scope, Vec<_>>::new(), Scope::ALL);
        for (place, entry) in (0..=u8::MAX).zip(&entries) {
            team = entry.team(&team)?;
            by_team.entry(team.clone()).or_default().push((place, entry.head));
            self.list_bytes += entry.bytes();
        }
        let (view, mut wanted) = (host.view()?, Vec::new());
        for (team, theirs) in by_team {
            let own = own_heads(&view, &self.names, &team, &theirs)?;
            for (place, head) in theirs {
                let own = own.iter().find(|own| own.signer == head.signer);
                if !own.is_some_and(|own| own.covers(&head)) {
                    wanted.push(Wanted { place, held: own.map(|own| own.version) });
                    self.awaited.entry(team.clone()).or_default().push((page, head));
                }
            }
        }
        self.known.insert(self.pages[usize::from(page)].clone());
        self.changes += 1;
        wanted.sort_by_key(|wanted| wanted.place);
        if self.turns[usize::from(page)] <= LAST_TURN_WITHIN_SHARE {
            self.wanted_within_share += wanted.len() as u64;
        }
        self.wanted_heads += wanted.len();
        self.wanted.extend((!wanted.is_empty()).then_some(page));
        Ok((!wanted.is_empty()).then(|| HeadsMessage::Want(page, wanted.into_iter().collect())))
    }

    pub fn hear_sent(&mut self, wants: usize) -> Result<()> {
        self.sent = Some(wants).filter(|wants| *wants <= self.wanted.len()).ok_or(Failure::OUT_OF_TURN)?;
        self.changes += u64::from(!self.without_room.is_empty());
        Ok(())
    }

    /// Whether the lists so far have had nothing new.
    pub fn is_ahead(&self) -> bool {
        self.list_bytes > 0 && self.wanted.is_empty()
    }

    /// Whether the peer owes a reply.
    pub fn is_waiting(&self) -> bool {
        !self.asked.is_empty() || self.sent < self.wanted.len()
    }

    /// Stops awaiting the heads that the store has come to cover.
    pub fn review(&mut self, host: &Host) -> Result<()> {
        let view = host.view()?;
        if view.end() == self.checked_at {
            return Ok(());
        }
        for (team, theirs) in &mut self.awaited {
            if !view.has_same(Topic::Rosters(team), self.checked_at) {
                let own = own_heads(&view, &self.names, team, theirs)?;
                theirs
                    .retain(|(_, head)| !own.iter().any(|own| own.signer == head.signer && own.covers(head)));
                self.changes += u64::from(theirs.is_empty());
            }
        }
        self.awaited.retain(|_, theirs| !theirs.is_empty());
        self.checked_at = view.end();
        Ok(())
    }

    pub fn covered(&self, caps: &Caps, full: &[Subtree]) -> CoveredHeads {
        if !self.vouches {
            return CoveredHeads::default();
        }
        let (mut spans, mut lacking) = (self.known.clone(), Vec::new());
        let awaited =
            self.awaited.iter().flat_map(|(team, all)| all.iter().map(move |(page, _)| (*page, team)));
        // If there are too many to name, the pages with the most do not count at all.
        let pages = awaited.into_group_map().into_iter().sorted_by_key(|(page, teams)| (teams.len(), *page));
        for (page, teams) in pages {
            if lacking.len() + teams.len() <= caps.lacking_heads {
                lacking.extend(teams);
            } else {
                spans.remove(self.pages[usize::from(page)].clone());
            }
        }
        CoveredHeads::new(
            caps,
            spans,
            lacking,
            &[&self.unlisted, full].concat(),
            if self.is_lean { self.had() } else { Spans::default() },
        )
    }

    /// Where the store covers every head of the peer's for which it has room.
    pub fn had(&self) -> Spans {
        let is_declined = |page: &u8| {
            self.without_room.overlaps(&self.pages[usize::from(*page)])
                && self.wanted[..self.sent].contains(page)
        };
        let mut had = Spans::from_iter(self.known.iter().chain(self.without_room.iter()).cloned());
        for page in
            self.awaited.values().flatten().map(|(page, _)| page).unique().filter(|page| !is_declined(page))
        {
            had.remove(self.pages[usize::from(*page)].clone());
        }
        had
    }

    pub fn memory_bytes(&self) -> usize {
        let awaited = self.awaited.iter().map(|(team, heads)| {
            2 * size_of::<(Scope, Vec<()>)>()
                + team.as_str().len()
                + heads.capacity() * size_of::<(u8, NamedHead)>()
        });
        let unlisted = self.unlisted.iter().map(|subtree| size_of_val(&subtree[..]));
        self.pages.iter().chain(self.known.iter()).map(span_bytes).chain(awaited).chain(unlisted).sum()
    }
}

/// This side's live heads for `team`, by the signers of `theirs`. It gives up in a team with more signers than an answer
/// can rest on.
fn own_heads(view: &View, names: &Names, team: &Scope, theirs: &[(u8, NamedHead)]) -> Result<Vec<NamedHead>> {
    let (mut scan, mut heads) = (view.rosters(team)?, Vec::new());
    for _ in 0..view.caps().team_admins + view.roots().len() {
        let Some(chain) = scan.next_chain()? else { break };
        let signer = names.signer(&chain);
        if let Some(cut) = view.first_revoked(&chain)? {
            scan.skip_all_below(cut + 1)?;
        } else if theirs.iter().any(|(_, head)| head.signer == signer) {
            heads.extend(view.head(&chain, team)?.map(|head| names.head(&head)));
        }
    }
    Ok(heads)
}
