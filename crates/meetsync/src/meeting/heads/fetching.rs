//! Asks for the peer's heads page by page, and tracks which of them this side's store **covers**.
//!
//! Only the store is asked. A fact can be acknowledged and yet be dropped, or come from another meeting instead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use itertools::Itertools;

use super::offering::Offering;
use super::order::unanswered_first;
use super::paging::TEAM_DEPTH;
use super::remainder::{Remainder, Signer, Signers, heads_of};
use super::wire::{
    Entry, HeadsMessage, Index, MALFORMED, MAX_PAGE_HEADS, MAX_PAGES, NamedHead, Names, Wanted,
};
use crate::Caps;
use crate::fact::Scope;
use crate::fact::limits::MAX_CHAIN;
use crate::freshness::{CoveredHeads, HeadsHad};
use crate::meeting::codec::List;
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::progress::{MeetingProgress, span_bytes};
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{self, Span, Spans, Tier};
use crate::store::{Position, Subtree, SubtreeSet, Topic, View};

/// This many pages are asked for or on their way at a time. That keeps a radio busy, and a cut wastes few lists.
const PAGES_AT_ONCE: usize = 3;
/// And none while so many heads are expected, and one more for each that has come. A weak link carries about two pages in
/// a meeting, and further lists would be wasted.
const FIRST_HEADS_AHEAD: usize = 96;

pub struct Fetching {
    caps: Caps,
    names: Names,
    vouches: bool,
    unlisted: Vec<Subtree>,
    /// Either side is partial.
    is_lean: bool,
    /// If so, the subtrees in which this side has no room. It cannot come to cover the heads there, and says so itself.
    without_room: Spans,
    /// The span of each of the peer's pages.
    pages: Vec<Span>,
    /// Whether each lies beyond its subtree's share.
    is_late: Vec<bool>,
    /// Whether each is late, and lies where one side does not list all heads. Only those are ever given up.
    is_sample: Vec<bool>,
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
    signers: Signers,
    has_heard_heads: bool,
    /// The bytes of the lists that are rationed, and of the lists of samples that had nothing new.
    list_bytes: u64,
    needless_sample_bytes: u64,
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
        let (caps, mut is_late) = (*host.caps(), Vec::new());
        let without_room = if is_lean { without_room(host)? } else { Spans::default() };
        for (number, page) in (0..=u8::MAX).zip(theirs) {
            let start = pages.last().map_or_else(|| Tier::Rest.span().start, |before| before.end.clone());
            let span = start.clone()..page.end.resolve(&start)?;
            // An earlier release lets a flood's page span other regions too, whose answers would wait for it.
            let is_shared = is_lean && address::subtree_around(&span).len() < 2 && !address::is_own(&span);
            is_late.push(u64::from(page.turn) > caps.last_turn_within_share && !is_shared);
            if span.end > Tier::Rest.span().end {
                return Err(MALFORMED);
            } else if own.fingerprint(&span, if is_lean { &[] } else { &unlisted }) == page.fingerprint {
                known.insert(span.clone());
            } else if without_room.gaps(&span).next().is_some() {
                unasked.push((page.turn, number));
            }
            pages.push(span);
        }
        // The witness may have yet to get the heads that show a subtree to be too large.
        unlisted.extend(own.unlisted.iter().filter(|_| is_lean).cloned());
        let unlisted_spans = heads_of(&unlisted);
        let is_unlisted = pages.iter().map(|span| unlisted_spans.gaps(span).next().is_none());
        let is_sample =
            Vec::from_iter(is_unlisted.zip(&is_late).map(|(is_unlisted, is_late)| is_unlisted && *is_late));
        // Only a flood fills a page inside one team's subtree.
        let is_narrow = |place: usize| address::subtree_around(&pages[place]).len() >= TEAM_DEPTH;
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
                let place = usize::from(*page);
                (
                    is_sample[place],
                    is_late[place].then_some(*turn),
                    is_narrow(place),
                    (first + u64::from(*page)) % count,
                )
            });
        } else {
            unasked.sort();
        }
        let unasked = unasked.into_iter().map(|(_, number)| number).collect();
        let unasked =
            unanswered_first(host, own, &pages, unasked, |place| is_late[place] || is_narrow(place))?;
        Ok(Self {
            caps,
            names: own.names,
            vouches,
            unlisted,
            is_lean,
            without_room,
            pages,
            unasked,
            asked,
            needless,
            wanted: Vec::new(),
            sent: 0,
            wanted_heads: 0,
            wanted_within_share: 0,
            is_late,
            is_sample,
            known,
            awaited: BTreeMap::new(),
            checked_at: host.view()?.end(),
            signers: Signers::default(),
            has_heard_heads: false,
            list_bytes: 0,
            needless_sample_bytes: 0,
            changes: 1,
        })
    }

    /// `may_cross` says whether other facts may still have to cross.
    pub fn next_ask(
        &mut self,
        progress: &MeetingProgress,
        moved_bytes: u64,
        may_cross: bool,
    ) -> Option<HeadsMessage> {
        let coming = self.coming();
        // The side that is ahead would only fill the link with lists.
        let at_once = if self.wanted.is_empty() && (may_cross || !self.is_lean) { 1 } else { PAGES_AT_ONCE };
        let expected = coming + self.asked.len() * self.wanted_heads / self.wanted.len().max(1);
        if !self.may_list(moved_bytes, may_cross)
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

    /// Whether the next page may be asked for.
    fn may_list(&self, moved_bytes: u64, may_cross: bool) -> bool {
        let Caps { first_list_bytes, list_bytes_percent, .. } = self.caps;
        // Two devices can have different samples for good, and would list those in every meeting.
        let is_needed =
            |page: u8| !self.is_sample[usize::from(page)] || self.needless_sample_bytes <= first_list_bytes;
        self.unasked.front().is_some_and(|page| {
            !self.is_rationed(*page)
                || self.list_bytes <= first_list_bytes + moved_bytes * list_bytes_percent / 100
                || (self.is_lean && !may_cross && is_needed(*page))
        })
    }

    /// Between whole devices all pages are, since the search brings the same rosters.
    fn is_rationed(&self, page: u8) -> bool {
        !self.is_lean || self.is_late[usize::from(page)]
    }

    /// How many heads are on their way. A page counts for the part of it that is missing, so that a few slow heads hold up
    /// no others.
    fn coming(&self) -> usize {
        self.awaited.values().flatten().filter(|(page, _)| self.wanted[self.sent..].contains(page)).count()
    }

    /// Whether nothing more is to come. Samples that wait for facts to cross are given up unless more `may_cross`.
    pub fn is_done(&self, moved_bytes: u64, may_cross: bool) -> bool {
        self.asked.is_empty()
            && (self.unasked.is_empty() || !(may_cross || self.may_list(moved_bytes, may_cross)))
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
        self.has_heard_heads |= !entries.is_empty();
        let bytes = entries.iter().map(Entry::bytes).sum::<u64>();
        self.list_bytes += if self.is_rationed(page) { bytes } else { 0 };
        self.needless_sample_bytes +=
            if self.is_sample[usize::from(page)] && wanted.is_empty() { bytes } else { 0 };
        if !self.is_late[usize::from(page)] {
            self.wanted_within_share += wanted.len() as u64;
        }
        self.wanted_heads += wanted.len();
        self.wanted.extend((!wanted.is_empty()).then_some(page));
        Ok((!wanted.is_empty()).then(|| HeadsMessage::Want(page, wanted.into_iter().collect())))
    }

    pub fn hear_sent(&mut self, wants: usize) -> Result<()> {
        self.sent = Some(wants).filter(|wants| *wants <= self.wanted.len()).ok_or(Failure::OUT_OF_TURN)?;
        Ok(())
    }

    /// Finds out where the heads lie that the peer has sent, and that the store has not taken.
    pub fn locate_unstored(&mut self, host: &Host) -> Result<()> {
        self.review(host)?;
        let (view, sent) = (host.view()?, &self.wanted[..self.sent]);
        let awaited = self.awaited.iter().flat_map(|(team, heads)| heads.iter().map(move |it| (team, it)));
        let unstored = awaited.filter(|(_, (page, _))| sent.contains(page)).collect_vec();
        if unstored.is_empty() {
            return Ok(());
        }
        for (team, (_, head)) in unstored.into_iter().sorted_by_key(|(_, (page, _))| self.is_rationed(*page))
        {
            self.signers.look_up(&view, &self.names, team, &head.signer)?;
        }
        self.without_room.extend(without_room(host)?);
        self.changes += 1;
        Ok(())
    }

    /// Whether the lists so far have had nothing new.
    pub fn is_ahead(&self) -> bool {
        self.has_heard_heads && self.wanted.is_empty()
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
        let awaited = self.awaited.iter().flat_map(|(team, all)| {
            // The signer may have fallen since the peer listed the head. Then it never comes, and no answer needs it.
            let live = all.iter().filter(|(_, head)| !self.signers.is_cut_off(&head.signer));
            live.map(move |(page, _)| (*page, team))
        });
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
            if self.is_lean { self.remainder().had() } else { HeadsHad::default() },
        )
    }

    /// Whether the peer leaves out a subtree that `own` does not.
    pub fn is_any_unlisted_beyond(&self, own: &SubtreeSet) -> bool {
        !self.unlisted.iter().all(|subtree| own.holds(subtree))
    }

    /// Once it is done: the unlisted subtrees in which it has given up pages that differ.
    pub fn given_up(&self) -> Vec<Subtree> {
        let pages = Spans::from_iter(self.unasked.iter().map(|page| self.pages[usize::from(*page)].clone()));
        self.unlisted.iter().filter(|subtree| pages.overlaps(&Tier::Rest.subtree(subtree))).cloned().collect()
    }

    pub fn remainder(&self) -> Remainder {
        let (mut open, mut pages) = (Spans::from_iter(self.known.gaps(&Tier::Rest.span())), BTreeSet::new());
        for (team, heads) in &self.awaited {
            for (page, head) in heads {
                match self.signers.get(team, &head.signer) {
                    Some(Signer::Live(chain)) => open.insert(Tier::Rest.own(chain)),
                    Some(Signer::Irrelevant) => {}
                    None => _ = pages.insert(*page),
                }
            }
        }
        for page in pages {
            let span = &self.pages[usize::from(page)];
            // The signer's enrollment has found no room either.
            if !(self.without_room.overlaps(span) && self.wanted[..self.sent].contains(&page)) {
                open.insert(span.clone());
            }
        }
        let mut out_of_reach = heads_of(&self.unlisted);
        out_of_reach.extend(self.without_room.iter().cloned());
        Remainder { open: open.iter().flat_map(|span| out_of_reach.gaps(span)).collect(), out_of_reach }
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

fn without_room(host: &Host) -> Result<Spans> {
    Ok(heads_of(&host.ledger.without_room(&host.view()?)?))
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
