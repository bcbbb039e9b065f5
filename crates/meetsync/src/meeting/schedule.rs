//! The fair scheduler: hierarchical start-time fair queueing over the tree of keys.
//!
//! Both the leader's spans and each side's facts are queued here. Every subtree gets an equal share of its
//! sponsor's bytes, however many keys it has and however much it has queued. So a flood need not be detected:
//! it is simply a subtree that is still queued when the link goes down.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use super::limits::URGENT_CREDIT_BYTES;
use super::message::Step;
use crate::fact::Key;
use crate::store::address::{self, Address, Spans};

/// Work that can be queued. Within one key's own work, the least in this order goes first.
pub trait Schedulable: Ord {
    /// Whether it is about revoked admins and devices.
    fn is_urgent(&self) -> bool;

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
pub struct Flow(Vec<u64>);

pub struct FairQueue<T> {
    root: FairQueueNode<T>,
    /// Breaks ties differently in each meeting, so that no key can be ground to go first every time.
    salt: u64,
}

struct FairQueueNode<T> {
    /// How much work is queued below this node, and how much of it is urgent.
    len: usize,
    urgent: usize,
    /// The bytes served, on the parent's virtual clock.
    served: u64,
    /// The virtual time at which an idle child starts again, so that it cannot save up a share that it did
    /// not use.
    clock: u64,
    /// Boxed, because a B-tree node has room for eleven entries and most nodes here have one child.
    children: BTreeMap<u64, Box<FairQueueNode<T>>>,
    /// The children that have work, by their turns and ids. The last is next.
    turns: Vec<(u64, u64)>,
    /// Only in a leaf.
    work: BTreeSet<T>,
    /// Cached until something below changes, since it is asked for at every packet.
    memory_bytes: OnceCell<usize>,
}

impl<T: Schedulable> FairQueue<T> {
    pub fn new(salt: &[u8; 32]) -> Self {
        Self { root: FairQueueNode::new(), salt: u64::from_le_bytes(salt.as_chunks().0[0]) }
    }

    pub fn len(&self) -> usize {
        self.root.len
    }

    /// All the work, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        let mut nodes = vec![&self.root];
        let next_node =
            move || nodes.pop().inspect(|node| nodes.extend(node.children.values().map(Box::as_ref)));
        std::iter::from_fn(next_node).flat_map(|node| &node.work)
    }

    /// About how much memory it holds. That depends more on the shape of the tree than on its length.
    pub fn memory_bytes(&self) -> usize {
        self.root.memory_bytes()
    }

    pub fn push(&mut self, step: Step, chain: &[Key], work: T) {
        let below = chain.iter().map(|key| (u64::from_le_bytes(key.0.as_chunks().0[0]) ^ self.salt) | 1);
        // Even, since keys are odd.
        let own = 2 * u64::from(work.line());
        let flow: Vec<u64> = [step as u64].into_iter().chain(below).chain([own]).collect();
        self.root.push(&flow, work);
    }

    /// The first work that `may_start`, from the least served subtree that has any.
    pub fn pop(&mut self, may_start: impl Fn(&T) -> bool) -> Option<(Flow, T)> {
        self.pop_by(&|line| line.extract_if(.., &may_start).next())
    }

    /// The same, but work that may not start holds up the rest of its line.
    pub fn pop_in_order(&mut self, may_start: impl Fn(&T) -> bool) -> Option<(Flow, T)> {
        self.pop_by(&|line| if may_start(line.first()?) { line.pop_first() } else { None })
    }

    fn pop_by(&mut self, take: &impl Fn(&mut BTreeSet<T>) -> Option<T>) -> Option<(Flow, T)> {
        let mut flow = Vec::with_capacity(8);
        let work = self.root.pop(take, &mut flow)?;
        flow.reverse();
        Some((Flow(flow), work))
    }

    /// The first work in the line of `flow` that is `wanted`, out of turn.
    pub fn take_beside(&mut self, Flow(flow): &Flow, wanted: impl Fn(&T) -> bool) -> Option<T> {
        self.root.take(flow, &wanted)
    }

    pub fn charge(&mut self, Flow(flow): &Flow, bytes: u64) {
        self.root.charge(flow, bytes);
    }

    /// Lets a key's other lines and its children go first for so many bytes. The key's own share is
    /// unchanged.
    pub fn defer(&mut self, Flow(flow): &Flow, bytes: u64) {
        let Some((line, above)) = flow.split_last() else { return };
        let key = above.iter().try_fold(&mut self.root, |node, id| Some(&mut **node.children.get_mut(id)?));
        key.and_then(|key| key.change_child(*line, |line| line.served += bytes));
    }

    /// Drops the last work of the subtree that has the most.
    pub fn evict(&mut self) -> Option<T> {
        self.root.evict()
    }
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
            urgent: 0,
            served: 0,
            clock: 0,
            children: BTreeMap::new(),
            turns: Vec::new(),
            work: BTreeSet::new(),
            memory_bytes: OnceCell::new(),
        }
    }

    fn push(&mut self, flow: &[u64], work: T) -> bool {
        self.memory_bytes.take();
        let is_urgent = work.is_urgent();
        let is_new = match flow.split_first() {
            None => self.work.insert(work),
            Some((id, below)) => {
                let child = self.children.entry(*id).or_insert_with(|| Box::new(Self::new()));
                if child.len == 0 {
                    child.served = child.served.max(self.clock);
                }
                self.change_child(*id, |child| child.push(below, work)) == Some(true)
            }
        };
        self.len += usize::from(is_new);
        self.urgent += usize::from(is_new && is_urgent);
        is_new
    }

    fn pop(&mut self, take: &impl Fn(&mut BTreeSet<T>) -> Option<T>, flow: &mut Vec<u64>) -> Option<T> {
        let first = take(&mut self.work);
        if first.is_some() {
            return first.inspect(|work| self.forget(work));
        }
        let least = self.least_served()?;
        for place in (0..self.turns.len()).rev() {
            let (_, id) = self.turns[place];
            if let Some(work) = self.change_child(id, |child| child.pop(take, flow)).flatten() {
                self.clock = self.clock.max(least);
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
            None => self.work.extract_if(.., wanted).next(),
        };
        taken.inspect(|work| self.forget(work))
    }

    /// Among the children that have work.
    fn least_served(&self) -> Option<u64> {
        match self.urgent {
            0 => self.turns.last().map(|(turn, _)| turn - URGENT_CREDIT_BYTES),
            _ => self.children.values().filter(|child| child.len > 0).map(|child| child.served).min(),
        }
    }

    /// Changes a child, if it is still there, and keeps `turns` in step.
    fn change_child<R>(&mut self, id: u64, change: impl FnOnce(&mut Self) -> R) -> Option<R> {
        let child = self.children.get_mut(&id)?;
        let (before, result, after) = (child.turn(), change(child), child.turn());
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
        *self.memory_bytes.get_or_init(|| self.measure())
    }

    fn measure(&self) -> usize {
        // A B-tree has a first block of eleven places, and its others are at least half full.
        let places = |len: usize| if len == 0 { 0 } else { 12.max(2 * len) };
        let own = size_of::<Self>()
            + places(self.children.len()) * size_of::<(u64, Box<Self>)>()
            + places(self.turns.len()) * size_of::<(u64, u64)>() / 2
            + places(self.work.len()) * size_of::<T>();
        let children: usize = self.children.values().map(|child| child.memory_bytes()).sum();
        own + children + self.work.iter().map(T::heap_bytes).sum::<usize>()
    }

    /// `None` if it has no work.
    fn turn(&self) -> Option<u64> {
        (self.len > 0).then(|| self.served + if self.urgent > 0 { 0 } else { URGENT_CREDIT_BYTES })
    }

    fn charge(&mut self, flow: &[u64], bytes: u64) {
        // Idle children are remembered only so that a short pause does not reset their share.
        const IDLE_KEPT: usize = 32;
        self.served += bytes;
        self.memory_bytes.take();
        if let Some((id, below)) = flow.split_first() {
            self.change_child(*id, |child| child.charge(below, bytes));
        }
        if self.len == 0 || self.children.len() > 2 * self.len + IDLE_KEPT {
            self.children.retain(|_, child| child.len > 0);
            self.turns.shrink_to_fit();
        }
    }

    fn evict(&mut self) -> Option<T> {
        let evicted = match self.children.iter().max_by_key(|(_, child)| child.len) {
            Some((&id, _)) => self.change_child(id, Self::evict).flatten(),
            None => self.work.pop_last(),
        };
        self.children.retain(|_, child| child.len > 0);
        evicted.inspect(|work| self.forget(work))
    }

    fn forget(&mut self, work: &T) {
        self.memory_bytes.take();
        self.len -= 1;
        self.urgent -= usize::from(work.is_urgent());
    }
}

#[cfg(test)]
mod tests {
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
        // A key's node and its leaf, each with the first block of a map, and two places in its sponsor's. Its
        // turns take half as much again.
        let each_key = 2 * size_of::<FairQueueNode<Item>>() + 12 * size_of::<Item>() + 14 * 24;
        assert_eq!(memory_bytes(200, 1, 0) - memory_bytes(100, 1, 0), 100 * each_key);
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
        assert_eq!((queue.len(), queue.root.urgent), (1, 1));
        queue.evict();
        assert_eq!((queue.len(), queue.root.urgent, queue.root.children.len()), (0, 0, 0));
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
