//! The fair scheduler: hierarchical start-time fair queueing over the tree of keys.
//!
//! Both the leader's spans and each side's facts are queued here. Every subtree gets an equal share of its
//! sponsor's bytes, however many keys it has and however much it has queued. So a flood need not be detected:
//! it is simply a subtree that is still queued when the link goes down.
//!
//! Work has a [`Rank`], which orders it within a share and never enlarges one. A subtree's better rank has a bounded head
//! start, and does not wait for what that subtree's worse ranks have used. `journal/decisions/news-overtakes.md` has the reasons.

mod line;

use smallvec::SmallVec;

use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::store::address::{self, Address, Spans};
use line::Line;

/// The two classes of traffic, each of which gets half of the airtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    OwnTeams,
    Rest,
}

/// How much can depend on some work, most first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// The revocation of an admin or a device.
    RevokedMember,
    /// A signer's highest roster for a team, if it drops a member.
    Removal,
    /// Any other such roster, and the enrollment of an admin or a device.
    Head,
    RevokedSubkey,
    History,
}

const HISTORY: usize = Rank::History as usize;
const RANKS: usize = HISTORY + 1;
/// How many bytes of a head start each rank has on history. It covers an ordinary burst of one signer's news.
const HEAD_START_BYTES: [u64; RANKS] = [5632, 5120, 4608, 4096, 0];
/// Among one key's own news, where it delays nobody else's, each rank has this many on the next.
const OWN_HEAD_START_BYTES: u64 = 8 << 10;
/// The bytes of one key's rank count so many times more for each better rank of its own that waits.
const YIELDING_WEIGHT: u64 = 7;
/// How far ahead of its siblings a subtree may be served while it has revocations of members to send.
const URGENT_CREDIT_BYTES: u64 = 2 << 10;
/// The line that has all of a key's ranks but history.
const NEWS_LINE: u8 = u8::MAX;

/// Work that can be queued. Within one line, the least in this order goes first.
pub trait Schedulable: Ord {
    /// Whether it has all the ranks. Other work is only urgent or not, and has a shorter head start.
    const IS_RANKED: bool = false;

    /// Whether it is about revoked admins and devices.
    fn is_urgent(&self) -> bool;

    fn rank(&self) -> Rank {
        if self.is_urgent() { Rank::RevokedMember } else { Rank::History }
    }

    /// Among subtrees that have the same rank and have been served alike, the one with the lower place goes first.
    fn place(&self) -> u8 {
        0
    }

    /// Whether nothing waits for it, so that [`FairQueue::evict_spare`] may drop it. It must be ranked above history.
    fn is_spare(&self) -> bool {
        false
    }

    /// A key's own work may be split into several lines, each of which gets the same share as a child.
    fn line(&self) -> u8 {
        0
    }

    /// The memory that it points to.
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// The path through the tree to the line that some work came from.
pub struct Flow {
    path: Path,
    rank: Rank,
}

/// The ids of the nodes on the way down. The usual chain needs no allocation.
type Path = SmallVec<[u64; 8]>;

impl Flow {
    /// Whether it was queued in no key's subtree.
    pub fn is_of_no_key(&self) -> bool {
        self.path.get(1).is_some_and(|id| id.is_multiple_of(2))
    }
}

pub struct FairQueue<T> {
    root: FairQueueNode<T>,
    /// Breaks ties differently in each meeting, so that no key can be ground to go first every time.
    salt: u64,
}

struct FairQueueNode<T> {
    /// How much work is queued below this node.
    len: usize,
    /// The bytes served, on the parent's virtual clock.
    served: u64,
    /// Most nodes only ever have history.
    better: Option<Box<BetterRanks>>,
    /// The virtual time at which an idle child starts again, so that it cannot save up a share that it did
    /// not use.
    clock: u64,
    /// In order of their ids. Most nodes have one child, which then takes no list.
    children: SmallVec<[(u64, Box<FairQueueNode<T>>); 1]>,
    /// The children that have work, by their turns and ids. The last is next.
    turns: SmallVec<[(u64, u64); 1]>,
    /// Only in a leaf.
    work: Line<T>,
    /// The memory of its children, and that which its work points to. It is kept up to date, since it is asked for at
    /// every packet.
    bytes_below: usize,
}

/// What a node knows of its work above history.
#[derive(Default)]
struct BetterRanks {
    /// How much is queued in each rank, and how much of it all is spare.
    counts: [u32; HISTORY],
    spare: u32,
    /// The lowest place among the work of the best rank, since that rank began to wait.
    place: u8,
    /// For each rank, the bytes served while work of that rank or a better one waited.
    served: [u64; HISTORY],
}

impl<T: Schedulable> FairQueue<T> {
    pub fn new(salt: &[u8; 32]) -> Self {
        Self { root: FairQueueNode::new(), salt: u64::from_le_bytes(salt.as_chunks().0[0]) }
    }

    pub fn len(&self) -> usize {
        self.root.len
    }

    pub fn has(&self, rank: Rank) -> bool {
        self.root.has(rank as usize)
    }

    pub fn spare_len(&self) -> usize {
        self.root.spare()
    }

    /// All the work, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let mut nodes = vec![&self.root];
        let next_node = move || nodes.pop().inspect(|node| nodes.extend(node.children()));
        std::iter::from_fn(next_node).flat_map(|node| node.work.iter())
    }

    /// About how much memory it holds. That depends more on the shape of the tree than on its length.
    pub fn memory_bytes(&self) -> usize {
        self.root.memory_bytes()
    }

    pub fn push(&mut self, step: Step, chain: &[Key], work: T) {
        let below = chain.iter().map(|key| (u64::from_le_bytes(key.0.as_chunks().0[0]) ^ self.salt) | 1);
        // History, which most keys have alone, takes no node for its rank.
        let ranked = (T::IS_RANKED && work.rank() < Rank::History)
            .then(|| rank_id(work.rank() as u8, work.is_spare()));
        let own = line_id(if ranked.is_some() { NEWS_LINE } else { work.line() });
        let flow: Path = [step as u64].into_iter().chain(below).chain([own]).chain(ranked).collect();
        self.root.push(&flow, work);
    }

    /// The first work that `may_start`, from the least served subtree that has any.
    pub fn pop(&mut self, may_start: impl Fn(&T) -> bool) -> Option<(Flow, T)> {
        self.pop_by(&|line| line.take_first(&may_start))
    }

    /// The same, but work that may not start holds up the rest of its line.
    pub fn pop_in_order(&mut self, may_start: impl Fn(&T) -> bool) -> Option<(Flow, T)> {
        self.pop_by(&|line| if may_start(line.first()?) { line.take_first(|_| true) } else { None })
    }

    fn pop_by(&mut self, take: &impl Fn(&mut Line<T>) -> Option<T>) -> Option<(Flow, T)> {
        let mut flow = Path::new();
        let work = self.root.pop(take, &mut flow)?;
        flow.reverse();
        Some((Flow { path: flow, rank: work.rank() }, work))
    }

    /// The first work in the line of `flow` that is `wanted`, out of turn.
    pub fn take_beside(&mut self, flow: &Flow, wanted: impl Fn(&T) -> bool) -> Option<T> {
        self.root.take(&flow.path, &wanted)
    }

    pub fn charge(&mut self, flow: &Flow, bytes: u64) {
        self.root.charge(&flow.path, flow.rank, bytes);
    }

    /// Lets a key's other lines and its children go first for so many bytes. The key's own share is
    /// unchanged.
    pub fn defer(&mut self, flow: &Flow, bytes: u64) {
        let Some((key, line)) = self.parent_of(flow) else { return };
        key.change_child(line, |line| line.add_served(0, bytes));
    }

    /// For ranked work. Defers the rank that has sent so many bytes, if its key has better work waiting.
    /// So a key's ranks go in order, but none is starved by an endless supply of another.
    pub fn yield_to_better_ranks(&mut self, flow: &Flow, bytes: u64) {
        let Some((parent, _)) = self.parent_of(flow) else { return };
        let news = match flow.rank {
            Rank::History => parent.child(line_id(NEWS_LINE)),
            _ => Some(&*parent),
        };
        let better =
            (0..flow.rank as usize).filter(|rank| news.is_some_and(|news| news.has(*rank))).count() as u64;
        self.defer(flow, better * YIELDING_WEIGHT * bytes);
    }

    /// The node above the one that `flow` came from, and the id of that one there.
    fn parent_of(&mut self, flow: &Flow) -> Option<(&mut FairQueueNode<T>, u64)> {
        let (line, above) = flow.path.split_last()?;
        let key = above.iter().try_fold(&mut self.root, |node, id| {
            let place = node.place_of(*id).ok()?;
            Some(&mut *node.children[place].1)
        });
        key.map(|key| (key, *line))
    }

    /// Drops the last work of the subtree that has the most.
    pub fn evict(&mut self) -> Option<T> {
        self.root.evict(|node| node.len)
    }

    /// The same among the work that is spare.
    pub fn evict_spare(&mut self) -> Option<T> {
        (self.root.spare() > 0).then(|| self.root.evict(FairQueueNode::spare))?
    }
}

/// Even, since keys are odd.
fn line_id(line: u8) -> u64 {
    2 * u64::from(line)
}

/// The part of a key's news for one rank. Spare work has parts of its own.
fn rank_id(rank: u8, is_spare: bool) -> u64 {
    2 * u64::from(rank) + u64::from(!is_spare)
}

/// Drops spans until at most `most` are left, with at most `most_bytes` of addresses. The subtree with the
/// most spans loses its least important first, so a thief's fragmented subtree costs the others nothing.
pub fn cap_spans(spans: &mut Spans, most: usize, most_bytes: usize) {
    let mut bytes: usize = spans.iter().map(|span| span.start.len() + span.end.len()).sum();
    if spans.len() <= most && bytes <= most_bytes {
        return;
    }
    let mut queue = FairQueue::new(&[0; 32]);
    for span in spans.iter() {
        queue.push(Step::Rest, &address::subtree_around(span), (span.start.clone(), span.end.clone()));
    }
    while (spans.len() > most || bytes > most_bytes)
        && let Some((start, end)) = queue.evict()
    {
        bytes -= start.len() + end.len();
        spans.remove(start..end);
    }
}

impl Schedulable for (Address, Address) {
    fn is_urgent(&self) -> bool {
        false
    }
}

impl<T: Schedulable> FairQueueNode<T> {
    fn new() -> Self {
        Self {
            len: 0,
            served: 0,
            better: None,
            clock: 0,
            children: SmallVec::new(),
            turns: SmallVec::new(),
            work: Line::Short(None),
            bytes_below: 0,
        }
    }

    /// Where that child is, or else where it would be.
    fn place_of(&self, id: u64) -> Result<usize, usize> {
        self.children.binary_search_by_key(&id, |(id, _)| *id)
    }

    fn child(&self, id: u64) -> Option<&Self> {
        Some(&self.children[self.place_of(id).ok()?].1)
    }

    fn children(&self) -> impl Iterator<Item = &Self> {
        self.children.iter().map(|(_, child)| &**child)
    }

    fn push(&mut self, flow: &[u64], work: T) -> bool {
        let (rank, place, is_spare) = (work.rank() as usize, work.place(), work.is_spare());
        let is_new = match flow.split_first() {
            None => {
                let (bytes, is_new) = (work.heap_bytes(), self.work.insert(work));
                self.bytes_below += if is_new { bytes } else { 0 };
                is_new
            }
            Some((id, below)) => {
                if let Err(place) = self.place_of(*id) {
                    self.children.insert(place, (*id, Box::new(Self::new())));
                    self.bytes_below += self.children[place].1.memory_bytes();
                }
                let clock = self.clock;
                let push = |child: &mut Self| {
                    if !child.has(rank) {
                        let served = match rank {
                            HISTORY => &mut child.served,
                            _ => &mut child.better.get_or_insert_default().served[rank],
                        };
                        *served = clock.max(*served);
                    }
                    child.push(below, work)
                };
                self.change_child(*id, push) == Some(true)
            }
        };
        if is_new && rank < HISTORY {
            let (best, better) = (self.best_rank(), self.better.get_or_insert_default());
            better.place = match best {
                Some(best) if best < rank => better.place,
                Some(best) if best == rank => better.place.min(place),
                _ => place,
            };
            better.counts[rank] += 1;
            better.spare += u32::from(is_spare);
        }
        self.len += usize::from(is_new);
        is_new
    }

    fn pop(&mut self, take: &impl Fn(&mut Line<T>) -> Option<T>, flow: &mut Path) -> Option<T> {
        let first = self.take_own(take);
        if first.is_some() {
            return first.inspect(|work| self.forget(work));
        }
        let clock = self.next_clock()?;
        for place in (0..self.turns.len()).rev() {
            let (_, id) = self.turns[place];
            if let Some(work) = self.change_child(id, |child| child.pop(take, flow)).flatten() {
                self.clock = clock;
                self.forget(&work);
                flow.push(id);
                return Some(work);
            }
        }
        None
    }

    fn take(&mut self, flow: &[u64], wanted: &impl Fn(&T) -> bool) -> Option<T> {
        let taken = match flow.split_first() {
            Some((id, below)) => self.change_child(*id, |child| child.take(below, wanted)).flatten(),
            None => self.take_own(|line| line.take_first(wanted)),
        };
        taken.inspect(|work| self.forget(work))
    }

    fn take_own(&mut self, take: impl FnOnce(&mut Line<T>) -> Option<T>) -> Option<T> {
        take(&mut self.work).inspect(|work| self.bytes_below -= work.heap_bytes())
    }

    /// The clock, moved on to the least that a child with work has been served.
    fn next_clock(&self) -> Option<u64> {
        let candidates = if self.best_rank()? == HISTORY { 1 } else { self.turns.len() };
        let mut least = None;
        for child in self.turns.iter().rev().take(candidates).filter_map(|(_, id)| self.child(*id)) {
            let served = child.served_in(child.best_rank()?);
            if served <= self.clock {
                return Some(self.clock);
            }
            least = Some(served.min(least.unwrap_or(served)));
        }
        least
    }

    fn best_rank(&self) -> Option<usize> {
        let better =
            self.better.as_ref().and_then(|better| better.counts.iter().position(|count| *count > 0));
        better.or((self.len > 0).then_some(HISTORY))
    }

    /// Whether work of this rank waits.
    fn has(&self, rank: usize) -> bool {
        let counts = self.better.as_ref().map_or([0; HISTORY], |better| better.counts);
        counts.get(rank).map_or(self.len > counts.iter().sum::<u32>() as usize, |count| *count > 0)
    }

    fn spare(&self) -> usize {
        self.better.as_ref().map_or(0, |better| better.spare as usize)
    }

    fn served_in(&self, rank: usize) -> u64 {
        *self.better.as_ref().and_then(|better| better.served.get(rank)).unwrap_or(&self.served)
    }

    /// Counts the bytes against this rank and all worse ones.
    fn add_served(&mut self, rank: usize, bytes: u64) {
        let better = self.better.iter_mut().flat_map(|better| &mut better.served[rank..]);
        better.chain([&mut self.served]).for_each(|served| *served += bytes);
    }

    /// Changes a child, if it is still there, and keeps `turns` in step.
    fn change_child<R>(&mut self, id: u64, change: impl FnOnce(&mut Self) -> R) -> Option<R> {
        let place = self.place_of(id).ok()?;
        let child = &mut self.children[place].1;
        self.bytes_below -= child.memory_bytes();
        let (before, result, after) = (child.turn(), change(child), child.turn());
        self.bytes_below += child.memory_bytes();
        if before != after {
            let place = |turns: &[(u64, u64)], turn| turns.partition_point(|other| *other > (turn, id));
            if let Some(turn) = before {
                self.turns.remove(place(&self.turns, turn));
            }
            if let Some(turn) = after {
                self.turns.insert(place(&self.turns, turn), (turn, id));
            }
        }
        Some(result)
    }

    fn memory_bytes(&self) -> usize {
        // A list is at least half full.
        let in_list = |len: usize| if len <= 1 { 0 } else { 2 * len };
        size_of::<Self>()
            + self.better.as_deref().map_or(0, size_of_val)
            + in_list(self.children.len()) * size_of::<(u64, Box<Self>)>()
            + in_list(self.turns.len()) * size_of::<(u64, u64)>()
            + self.work.heap_bytes()
            + self.bytes_below
    }

    /// `None` if it has no work.
    fn turn(&self) -> Option<u64> {
        let best = self.best_rank()?;
        let place = self.better.as_ref().filter(|_| best < HISTORY).map_or(0, |better| better.place);
        let is_own_news = !self.work.is_empty() && best < HISTORY;
        let wait = match T::IS_RANKED {
            true if is_own_news => best as u64 * OWN_HEAD_START_BYTES,
            true => HEAD_START_BYTES[0] - HEAD_START_BYTES[best],
            false => u64::from(best > 0) * URGENT_CREDIT_BYTES,
        };
        Some(self.served_in(best) + wait + u64::from(place))
    }

    fn charge(&mut self, flow: &[u64], rank: Rank, bytes: u64) {
        // Idle children are remembered only so that a short pause does not reset their share.
        const IDLE_KEPT: usize = 32;
        // It had its turn for its best rank, whichever it then sent.
        let best = self.best_rank().map_or(rank as usize, |best| best.min(rank as usize));
        self.add_served(best, bytes);
        if let Some((id, below)) = flow.split_first() {
            self.change_child(*id, |child| child.charge(below, rank, bytes));
        }
        if self.len == 0 || self.children.len() > 2 * self.len + IDLE_KEPT {
            self.drop_idle_children();
            self.children.shrink_to_fit();
            self.turns.shrink_to_fit();
        }
    }

    fn drop_idle_children(&mut self) {
        self.bytes_below -=
            self.children().filter(|child| child.len == 0).map(Self::memory_bytes).sum::<usize>();
        self.children.retain(|(_, child)| child.len > 0);
    }

    fn evict(&mut self, count: fn(&Self) -> usize) -> Option<T> {
        let evicted = match self.children.iter().max_by_key(|(_, child)| count(child)) {
            Some(&(id, _)) => self.change_child(id, |child| child.evict(count)).flatten(),
            None => self.take_own(Line::pop_last),
        };
        self.drop_idle_children();
        evicted.inspect(|work| self.forget(work))
    }

    fn forget(&mut self, work: &T) {
        self.len -= 1;
        if let Some(better) = self.better.as_mut().filter(|_| work.rank() < Rank::History) {
            better.counts[work.rank() as usize] -= 1;
            better.spare -= u32::from(work.is_spare());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Whether it is ordinary, who it belongs to, and a serial number.
    impl Schedulable for (bool, char, u32) {
        fn is_urgent(&self) -> bool {
            !self.0
        }
    }

    fn key(number: u32) -> Key {
        Key(crate::fact::FactId::of(&number.to_le_bytes()).0)
    }

    fn serve(queue: &mut FairQueue<(bool, char, u32)>, turns: usize, bytes: u64) -> String {
        let turn = |_| {
            let (flow, (_, owner, _)) = queue.pop(|_| true).unwrap();
            queue.charge(&flow, bytes);
            owner
        };
        (0..turns).map(turn).collect()
    }

    #[test]
    fn many_keys_under_one_sponsor_get_one_share() {
        let mut queue = FairQueue::new(&[7; 32]);
        for number in 0..500 {
            queue.push(Step::Rest, &[key(0), key(10 + number)], (true, 't', number));
            queue.push(Step::Rest, &[key(1)], (true, 'h', number));
        }
        assert_eq!(serve(&mut queue, 100, 100).matches('h').count(), 50);
    }

    #[test]
    fn a_latecomer_gets_its_share_and_no_more() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..500).for_each(|number| queue.push(Step::Rest, &[key(0)], (true, 'e', number)));
        serve(&mut queue, 200, 100);
        (0..500).for_each(|number| queue.push(Step::Rest, &[key(1)], (true, 'l', number)));
        assert!((49..=51).contains(&serve(&mut queue, 100, 100).matches('l').count()));
    }

    #[test]
    fn a_deferred_line_waits_for_its_keys_children_and_costs_that_key_nothing() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..50).for_each(|number| queue.push(Step::Rest, &[key(0)], (true, 'd', number)));
        let (flow, _) = queue.pop(|_| true).unwrap();
        queue.defer(&flow, 10_000);
        for number in 0..50 {
            queue.push(Step::Rest, &[key(0), key(2)], (true, 'c', number));
            queue.push(Step::Rest, &[key(1)], (true, 'o', number));
        }
        let served = serve(&mut queue, 20, 100);
        assert_eq!(['d', 'c', 'o'].map(|owner| served.matches(owner).count()), [0, 10, 10]);
    }

    #[test]
    fn urgent_work_has_a_bounded_head_start() {
        let mut queue = FairQueue::new(&[7; 32]);
        for number in 0..500 {
            queue.push(Step::Rest, &[key(0)], (false, 'u', number));
            queue.push(Step::Rest, &[key(1)], (true, 'o', number));
        }
        assert_eq!(serve(&mut queue, 16, URGENT_CREDIT_BYTES / 16), "u".repeat(16));
        assert_eq!(serve(&mut queue, 100, 100).matches('o').count(), 50);
    }

    #[test]
    fn eviction_falls_on_the_fullest_subtree() {
        let mut queue = FairQueue::new(&[7; 32]);
        queue.push(Step::Rest, &[key(1)], (true, 'h', 0));
        (0..50).for_each(|number| queue.push(Step::Rest, &[key(0), key(10 + number)], (true, 't', number)));
        (0..49).for_each(|_| _ = queue.evict());
        assert_eq!(serve(&mut queue, 2, 100).matches('h').count(), 1);
    }

    /// Its rank, who it belongs to, and a serial number. All but history is spare.
    impl Schedulable for (Rank, char, u32) {
        const IS_RANKED: bool = true;

        fn is_urgent(&self) -> bool {
            self.0 == Rank::RevokedMember
        }

        fn rank(&self) -> Rank {
            self.0
        }

        fn is_spare(&self) -> bool {
            self.0 != Rank::History
        }
    }

    fn serve_ranked(queue: &mut FairQueue<(Rank, char, u32)>, turns: usize, bytes: u64) -> String {
        let turn = |_| {
            let (flow, (_, owner, _)) = queue.pop(|_| true).unwrap();
            queue.charge(&flow, bytes);
            queue.yield_to_better_ranks(&flow, bytes);
            owner
        };
        (0..turns).map(turn).collect()
    }

    const ALL_RANKS: [(Rank, char); RANKS] = [
        (Rank::RevokedMember, 'm'),
        (Rank::Removal, 'r'),
        (Rank::Head, 'h'),
        (Rank::RevokedSubkey, 's'),
        (Rank::History, 'o'),
    ];

    #[test]
    fn one_keys_ranks_go_in_order_and_none_is_starved() {
        let mut queue = FairQueue::new(&[7; 32]);
        ALL_RANKS.iter().rev().for_each(|(rank, name)| queue.push(Step::Rest, &[key(0)], (*rank, *name, 0)));
        assert_eq!(serve_ranked(&mut queue, RANKS, 100), "mrhso");
        for ((rank, name), number) in itertools::iproduct!(ALL_RANKS, 0..1000) {
            queue.push(Step::Rest, &[key(0)], (rank, name, number));
        }
        let served = serve_ranked(&mut queue, 1000, 1000);
        let counts = ALL_RANKS.map(|(_, name)| served.matches(name).count());
        assert!(
            counts[0] > 700 && counts[..4].is_sorted_by(|a, b| a > b) && counts[RANKS - 1] > 20,
            "{counts:?}"
        );
    }

    #[test]
    fn news_does_not_wait_for_others_to_match_its_signers_history() {
        let mut queue = FairQueue::new(&[7; 32]);
        for (owner, number) in itertools::iproduct!(0..25, 0..10) {
            queue.push(Step::Rest, &[key(owner)], (Rank::History, char::from(b'A' + owner as u8), number));
        }
        let first = serve_ranked(&mut queue, 1, 30_000).as_bytes()[0];
        queue.push(Step::Rest, &[key((first - b'A').into())], (Rank::Removal, 'r', 0));
        assert_eq!(serve_ranked(&mut queue, 1, 100), "r");
    }

    #[test]
    fn no_mix_of_ranks_enlarges_a_subtrees_share() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..20_000).for_each(|number| queue.push(Step::Rest, &[key(1)], (Rank::History, 'o', number)));
        let (mut lead, mut leads) = (0, Vec::new());
        for number in 0..20_000 {
            let (rank, _) = ALL_RANKS[number as usize % RANKS];
            queue.push(Step::Rest, &[key(0), key(10 + number % 7)], (rank, 't', number));
            lead += if serve_ranked(&mut queue, 1, 1000) == "t" { 1 } else { -1 };
            leads.push(lead);
        }
        // Its head start and its overdrafts give it a lead of about a dozen facts, once.
        assert!(leads[999] <= 12, "{}", leads[999]);
        assert_eq!(leads.iter().max(), leads[..1000].iter().max(), "its lead grows");
    }

    #[test]
    fn only_spare_work_is_evicted_as_such_and_from_the_subtree_with_most() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..100).for_each(|number| queue.push(Step::Rest, &[key(1)], (Rank::History, 'o', number)));
        queue.push(Step::Rest, &[key(1)], (Rank::Removal, 'h', 0));
        (0..50)
            .for_each(|number| queue.push(Step::Rest, &[key(0), key(number)], (Rank::Removal, 't', number)));
        assert!((0..49).all(|_| queue.evict_spare().unwrap().1 == 't'));
        assert_eq!(std::iter::from_fn(|| queue.evict_spare()).count(), 2);
        assert_eq!(queue.len(), 100);
    }

    /// Its line, its number, and the memory that it points to.
    impl Schedulable for (u8, u32, usize) {
        fn is_urgent(&self) -> bool {
            false
        }

        fn line(&self) -> u8 {
            self.0
        }

        fn heap_bytes(&self) -> usize {
            self.2
        }
    }

    #[test]
    fn each_line_and_each_child_has_a_share_whatever_its_key() {
        let mut queue = FairQueue::new(&[0; 32]);
        for number in 0..100 {
            (0..3).for_each(|line| queue.push(Step::Rest, &[], (line, number, 0)));
            // Keys that begin like the numbers of the lines.
            for (child, first) in [(1, 0), (2, 3), (3, 4)] {
                let key = Key(std::array::from_fn(|at| if at == 0 { first } else { 0 }));
                queue.push(Step::Rest, &[key], (0, number, child));
            }
        }
        let mut turns = BTreeMap::new();
        for _ in 0..60 {
            let (flow, (line, _, child)) = queue.pop(|_| true).unwrap();
            queue.charge(&flow, 100);
            *turns.entry((line, child)).or_insert(0) += 1;
        }
        assert!(turns.into_values().eq([10; 6]));
    }

    #[test]
    fn its_room_follows_its_nodes_its_work_and_what_that_points_to() {
        type Item = (u8, u32, usize);
        let memory_bytes = |keys: u32, each: u32, heap_bytes: usize| {
            let mut queue = FairQueue::<Item>::new(&[7; 32]);
            for (owner, number) in itertools::iproduct!(0..keys, 0..each) {
                queue.push(Step::Rest, &[key(owner)], (0, number, heap_bytes));
                queue.memory_bytes();
            }
            queue.memory_bytes()
        };
        assert_eq!(memory_bytes(1, 100, 50) - memory_bytes(1, 100, 0), 100 * 50);
        assert_eq!(memory_bytes(1, 200, 0) - memory_bytes(1, 100, 0), 100 * 2 * size_of::<Item>());
        // A key's node, its leaf, and two places in each of its sponsor's lists.
        let each_key = 2 * size_of::<FairQueueNode<Item>>() + 2 * (16 + 16);
        assert_eq!(memory_bytes(200, 1, 0) - memory_bytes(100, 1, 0), 100 * each_key);
        // A second piece of work takes the first block of a set.
        assert_eq!(memory_bytes(100, 2, 0) - memory_bytes(100, 1, 0), 100 * 12 * size_of::<Item>());
    }

    #[test]
    fn its_room_is_as_at_first_once_all_work_has_left() {
        let mut queue = FairQueue::<(u8, u32, usize)>::new(&[7; 32]);
        let empty = queue.memory_bytes();
        (0..300).for_each(|n| queue.push(Step::Rest, &[key(n % 7), key(10 + n % 50)], (n as u8 % 2, n, 30)));
        (0..100).for_each(|_| _ = queue.evict());
        while let Some((flow, _)) = queue.pop(|_| true) {
            queue.take_beside(&flow, |_| true);
            queue.charge(&flow, 100);
        }
        assert_eq!(queue.memory_bytes(), empty);
    }

    #[test]
    fn subtrees_that_have_been_served_are_soon_forgotten() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..1000).for_each(|number| queue.push(Step::Rest, &[key(number)], (true, 'o', number)));
        let full = queue.memory_bytes();
        serve(&mut queue, 990, 100);
        assert!(queue.memory_bytes() < full / 20);
    }

    #[test]
    fn a_pause_does_not_wipe_out_what_a_subtree_was_served() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..20).for_each(|number| queue.push(Step::Rest, &[key(0)], (true, 's', number)));
        queue.push(Step::Rest, &[key(1)], (false, 'h', 0));
        assert_eq!(serve(&mut queue, 1, 10_000), "h");
        queue.push(Step::Rest, &[key(1)], (true, 'h', 1));
        assert_eq!(serve(&mut queue, 20, 100), "s".repeat(20));
    }

    #[test]
    fn a_latecomer_saves_up_no_share_by_queueing_one_thing_at_a_time() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..500).for_each(|number| queue.push(Step::Rest, &[key(0)], (true, 'e', number)));
        serve(&mut queue, 200, 100);
        let mut served = String::from("l");
        for number in 0..100 {
            if served.ends_with('l') {
                queue.push(Step::Rest, &[key(1)], (true, 'l', number));
            }
            served += &serve(&mut queue, 1, 100);
        }
        assert!((49..=53).contains(&served.matches('l').count()), "{served}");
    }

    #[test]
    fn the_same_work_is_queued_once() {
        let mut queue = FairQueue::new(&[7; 32]);
        (0..2).for_each(|_| queue.push(Step::Rest, &[key(0)], (false, 'u', 0)));
        assert_eq!((queue.len(), queue.root.has(0)), (1, true));
        queue.evict();
        assert_eq!((queue.len(), queue.root.has(0), queue.root.children.len()), (0, false, 0));
    }

    #[test]
    fn a_few_spans_with_long_addresses_are_thinned_out_too() {
        let mut spans: Spans =
            (0..10).map(|number| vec![2 * number; 100]..vec![2 * number + 1; 100]).collect();
        cap_spans(&mut spans, 10, 1000);
        assert_eq!(spans.len(), 5);
    }

    #[test]
    fn no_salt_makes_two_keys_share_a_turn() {
        for salt in [0, 255] {
            let mut queue = FairQueue::new(&[salt; 32]);
            for number in 0..10 {
                queue.push(Step::Rest, &[key(0)], (true, 'a', number));
                queue.push(Step::Rest, &[key(1)], (true, 'b', number));
            }
            assert_eq!(serve(&mut queue, 10, 100).matches('b').count(), 5);
        }
    }
}
