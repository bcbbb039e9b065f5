//! Chooses which news to name next, and how fast.
//!
//! Each **source** has a budget of its own, so an endless supply of one kind takes no names from another. The store's lists
//! are shared down the tree. Behind them, walks go back through all revocations in order of arrival, with no limit.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::ops::Range;

use itertools::Itertools;

use super::shown::Shown;
use super::{RecentSet, prefix};
use crate::fact::Key;
use crate::meeting::codec::ShortId;
use crate::meeting::progress::MeetingProgress;
use crate::store::address::{self, Tier};
use crate::store::{NewsKind, Position, Result, Subtree, View};

/// A peer looks up this many names of one message.
pub const NAMES_AT_ONCE: usize = 96;
/// Each name that the peer asks for allows this many more names. The search would have spent as many bytes on that
/// fact.
const NAMES_FOR_ASKED: u64 = 2;
/// Besides, a source may name one for this many bytes of facts, which is a 64th of the link.
const BYTES_FOR_NAME: u64 = 512;
/// That share allows this many names of what was held before. Where the peer asks for none of those, the search takes
/// over.
const NAMES_IN_VAIN: u64 = 256;
/// The budget for names grows in steps of this many bytes.
const BYTES_FOR_PAGE: u64 = 8 << 10;
/// The peer may ask for this many of the last names.
const OFFERED: usize = 2048;
/// The walks pause while so much news waits for the link.
const QUEUED_FOR_PAUSE: usize = 256;
/// Beyond this many parts of the log, a walk joins its oldest two.
const PARTS_OF_WALK: usize = 16;

pub struct Naming {
    sources: Vec<Source>,
    /// Where the log ended when the meeting began, and when the walk through the arrivals was last extended.
    began_at: Position,
    seen_up_to: Position,
    named: RecentSet<ShortId>,
    /// Each with the place of its source, oldest first.
    offered: VecDeque<(ShortId, u8)>,
    /// When the last page was chosen: how many bytes had crossed, and how many names the peer had asked for.
    last: Option<(u64, u64)>,
}

/// What naming may read of the rest of the exchange.
pub struct NamingContext<'a> {
    pub view: &'a View,
    pub progress: &'a MeetingProgress,
    pub shown: &'a Shown,
    /// The bytes of facts that have crossed.
    pub moved_bytes: u64,
    /// The backlog is more than a short meeting can carry, so names that the peer does not ask for are worth their bytes.
    pub is_large: bool,
    pub queued_news: usize,
    /// Heads have most of the link, so the sources of what was held before gain no speed from the peer's requests.
    pub have_heads_priority: bool,
    /// Whether a partial peer may drop an item, for lack of members that are still to cross. It would not be sent again.
    pub is_too_early: &'a dyn Fn(&[u8]) -> bool,
}

#[derive(Default)]
pub struct Page {
    /// Of rosters and enrollments.
    pub ids: Vec<ShortId>,
    /// Of revoked keys.
    pub keys: Vec<ShortId>,
}

/// A name that the peer has asked for.
pub struct Asked {
    pub name: ShortId,
    /// `None` for a revoked key.
    pub kind: Option<NewsKind>,
    /// It has arrived during this meeting.
    pub is_fresh: bool,
}

struct Source {
    of: Of,
    /// It has what arrives from elsewhere during the meeting, and otherwise what was held before.
    is_fresh: bool,
    /// How many names it may give at first, outside any budget.
    first: u64,
    named: u64,
    asked: u64,
    /// How many of those the peer has asked for since this source last named any.
    just_asked: u64,
}

enum Of {
    Listed(NewsKind),
    /// The revocations in these parts of the log, of which the last is next.
    Revocations(Vec<Range<Position>>),
    /// The store's queue of keys without markers, before this entry.
    Unmarked(u64),
}

impl Naming {
    pub fn new(view: &View) -> Self {
        use NewsKind::{Enrollment, Head, Removal, RevokedSubkey, UnattachedRevocation};
        let source =
            |is_fresh| move |(of, first)| Source { of, is_fresh, first, named: 0, asked: 0, just_asked: 0 };
        let fresh = [UnattachedRevocation, Removal, Head, Enrollment, RevokedSubkey]
            .map(|kind| (Of::Listed(kind), 8));
        let fresh = fresh.into_iter().chain([(Of::Revocations(Vec::new()), 0)]);
        let held =
            [(UnattachedRevocation, 16), (Removal, 16), (Head, 16), (Enrollment, 8), (RevokedSubkey, 16)];
        let walks =
            [(Of::Unmarked(u64::MAX), 16), (Of::Revocations(Vec::from_iter(Some(0..view.end()))), 16)];
        let held = held.map(|(kind, first)| (Of::Listed(kind), first)).into_iter().chain(walks);
        Self {
            sources: fresh.map(source(true)).chain(held.map(source(false))).collect(),
            began_at: view.end(),
            seen_up_to: view.end(),
            named: RecentSet::default(),
            offered: VecDeque::new(),
            last: None,
        }
    }

    pub fn has_begun(&self) -> bool {
        self.last.is_some()
    }

    pub fn memory_bytes(&self) -> usize {
        self.named.memory_bytes() + self.offered.capacity() * size_of::<(ShortId, u8)>()
    }

    /// All that the sources' budgets allow now.
    pub fn next_page(&mut self, context: &NamingContext) -> Page {
        let (mut page, end) = (Page::default(), context.view.end());
        let asked = self.sources.iter().map(|source| source.asked).sum();
        // Each page waits for some message from the peer, so that no run of pages fills the link.
        let moved = context.moved_bytes;
        let is_due = self.last.is_none_or(|(moved_then, asked_then)| {
            asked > asked_then
                || moved >= moved_then + BYTES_FOR_PAGE
                || (moved > moved_then && end > self.seen_up_to)
        });
        if !is_due {
            return page;
        }
        self.last = Some((moved, asked));
        let arrived = std::mem::replace(&mut self.seen_up_to, end)..end;
        for (place, source) in (0..).zip(&mut self.sources) {
            if let (Of::Revocations(parts), true, false) =
                (&mut source.of, source.is_fresh, arrived.is_empty())
            {
                context.shown.parts.gaps(&arrived).for_each(|part| extend_walk(parts, part));
            }
            let most = source.allowance(context);
            if most == 0 {
                continue;
            }
            // A record that cannot be read must not end every meeting here.
            let names = source.next(context, self.began_at, &mut self.named, most).unwrap_or_default();
            source.named += names.len() as u64;
            source.just_asked = if names.is_empty() { source.just_asked } else { 0 };
            self.offered.extend(names.iter().map(|name| (*name, place)));
            if source.kind_of_fact().is_some() { &mut page.ids } else { &mut page.keys }.extend(names);
        }
        self.offered.drain(..self.offered.len().saturating_sub(OFFERED));
        page
    }

    /// Those of the `wanted` names that were offered, in the order in which they were. Each is served once.
    pub fn take_asked(&mut self, wanted: &[ShortId]) -> Vec<Asked> {
        let (wanted, mut asked) = (std::collections::HashSet::<_>::from_iter(wanted), Vec::new());
        self.offered.retain(|(name, place)| {
            let source = &mut self.sources[usize::from(*place)];
            if wanted.contains(name) {
                source.asked += 1;
                source.just_asked += 1;
                asked.push(Asked { name: *name, kind: source.kind_of_fact(), is_fresh: source.is_fresh });
            }
            !wanted.contains(name)
        });
        asked
    }
}

/// Subtrees that together hold all of `tier` that is neither agreed nor left out.
fn open_subtrees(progress: &MeetingProgress, tier: Tier) -> Vec<Subtree> {
    let (open, tier) = (progress.open_spans(), tier.span());
    let parts = open.iter().filter_map(|span| address::overlap(span, &tier));
    parts.map(|part| address::subtree_around(&part)).dedup().collect()
}

fn extend_walk(parts: &mut Vec<Range<Position>>, part: Range<Position>) {
    parts.push(part);
    if parts.len() > PARTS_OF_WALK {
        parts[0].end = parts.remove(1).end;
    }
}

impl Source {
    /// `None` if it names revoked keys.
    fn kind_of_fact(&self) -> Option<NewsKind> {
        match self.of {
            Of::Listed(kind @ (NewsKind::Removal | NewsKind::Head | NewsKind::Enrollment)) => Some(kind),
            _ => None,
        }
    }

    /// How many it may name now.
    fn allowance(&self, context: &NamingContext) -> usize {
        let is_paused = match self.of {
            // These undo no yes, and the comparison of heads packs rosters more tightly.
            Of::Listed(NewsKind::Head | NewsKind::Enrollment) => !self.is_fresh,
            Of::Listed(_) => false,
            Of::Revocations(_) | Of::Unmarked(_) => context.queued_news > QUEUED_FOR_PAUSE,
        };
        // No search finds an unattached revocation.
        let paying = match (self.is_fresh, context.is_large, &self.of) {
            (false, false, _) => 0,
            (true, ..) | (.., Of::Unmarked(_)) => context.moved_bytes,
            _ => context.moved_bytes.min(NAMES_IN_VAIN * BYTES_FOR_NAME),
        };
        let yields = context.have_heads_priority && !self.is_fresh;
        let for_asked = if yields { 0 } else { NAMES_FOR_ASKED * self.asked };
        let earned = if is_paused { 0 } else { for_asked + paying / BYTES_FOR_NAME };
        // What has been saved up is not spent in a burst.
        let at_once = self.first.max(BYTES_FOR_PAGE / BYTES_FOR_NAME) + NAMES_FOR_ASKED * self.just_asked;
        (self.first + earned).saturating_sub(self.named).min(at_once).min(NAMES_AT_ONCE as u64) as usize
    }

    /// Up to `most` names that no source has had yet.
    fn next(
        &mut self,
        context: &NamingContext,
        began_at: Position,
        named: &mut RecentSet<ShortId>,
        most: usize,
    ) -> Result<Vec<ShortId>> {
        let NamingContext { view, progress, shown, .. } = *context;
        let (is_fresh, names_facts, mut names) = (self.is_fresh, self.kind_of_fact().is_some(), Vec::new());
        let is_agreed = |tier: Tier| !is_fresh && progress.covers(&tier.span());
        // The lists have had some of the first that a walk comes to.
        let steps = most + if self.named == 0 { self.first as usize } else { 0 };
        let keys = |keys: Vec<Key>| Vec::from_iter(keys.iter().map(|key| prefix(&key.0)));
        let candidates = match &mut self.of {
            Of::Listed(NewsKind::RevokedSubkey) | Of::Revocations(_) if is_agreed(Tier::RevokedSubkeys) => {
                Vec::new()
            }
            Of::Listed(kind) => {
                // Beside a flood all else is soon agreed, and the whole list would be looked up in vain.
                let tier = if *kind == NewsKind::Enrollment { Tier::Members } else { Tier::Rest };
                let open = LazyCell::new(|| open_subtrees(progress, tier));
                view.latest_items(*kind, |item| {
                    let is_own = if is_fresh { !shown.parts.contains(&item.at) } else { item.at < began_at };
                    is_own
                        && !named.contains(&item.name)
                        && (is_fresh || !names_facts || open.iter().any(|subtree| item.may_lie_in(subtree)))
                })
            }
            Of::Revocations(parts) => {
                let Some(part) = parts.pop() else { return Ok(names) };
                let mut found = view.revoked_keys(part.clone(), steps + 1)?;
                let mut room = most;
                let mut fits = |(_, key): &(Position, Key)| {
                    let is_new = !named.contains(&prefix(&key.0));
                    room.checked_sub(is_new.into()).map(|left| room = left).is_some()
                };
                let taken = found.iter().take(steps).take_while(|it| fits(it)).count();
                parts.extend(found.get(taken).map(|(at, _)| part.start..at + 1));
                keys(found.drain(..taken).map(|(_, key)| key).collect())
            }
            Of::Unmarked(before) => keys(view.unmarked_before(before, steps as u64)?),
        };
        let most = if matches!(self.of, Of::Listed(_)) { most } else { usize::MAX };
        for name in candidates {
            if names.len() == most {
                break;
            }
            if named.contains(&name) {
                continue;
            }
            named.insert(name);
            // No span that was agreed before it came has a fact that has just arrived.
            let is_sought = |address: &[u8]| {
                (progress.is_open_at(address) || (is_fresh && progress.is_kept_at(address)))
                    && !(context.is_too_early)(address)
            };
            if !names_facts || view.items_named(&name)?.iter().any(|item| is_sought(&item.address)) {
                names.push(name);
            }
        }
        Ok(names)
    }
}
