//! Fair sharing of capped lists that a thief can lengthen.
//!
//! Simply truncating such a list would let the thief push out an honest entry. Instead the cost of an
//! overflow falls on the subtree with the most entries, which is the thief's however many keys it has.

use std::collections::HashMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::fact::subtree::Subtree;

/// The subtree to charge for an overflow. It descends from the charter into the child with the most entries,
/// for as long as that child has more than one.
pub fn busiest_subtree<'a>(entries: impl IntoIterator<Item = &'a Subtree>) -> Subtree {
    let sorted = entries.into_iter().sorted().collect_vec();
    let (mut branch, mut depth) = (&sorted[..], 0);
    while let Some(child) = branch
        .chunk_by(|a, b| a.get(depth) == b.get(depth))
        .filter(|child| child.len() > 1 && child[0].len() > depth)
        .max_by_key(|child| child.len())
    {
        (branch, depth) = (child, depth + 1);
    }
    branch.first().map_or_else(Subtree::default, |entry| entry.up_to(depth))
}

/// Orders `entries` so that every prefix of the result gives about equal weight to a key's own entries and to
/// each of its children, at every level. `share` gives an entry's chain and weight. Within a turn of
/// `quantum` the entries keep their order.
pub fn in_fair_order<T>(entries: Vec<T>, quantum: u64, share: impl Fn(&T) -> (&Subtree, u64)) -> Vec<T> {
    in_fair_order_by_key(entries, quantum, |entry| {
        let (chain, weight) = share(entry);
        (chain.split_last(), weight)
    })
}

/// A chain's last key and those above it, or `None` for the empty chain.
type SplitChain<'a> = Option<(&'a Key, &'a [Key])>;

/// As [`in_fair_order`], for entries that hold no whole chain.
pub(crate) fn in_fair_order_by_key<T>(
    entries: Vec<T>,
    quantum: u64,
    share: impl Fn(&T) -> (SplitChain<'_>, u64),
) -> Vec<T> {
    let mut order = (0..entries.len()).map(|place| (0, place)).collect_vec();
    let deepest =
        entries.iter().filter_map(|entry| share(entry).0).map(|(_, above)| above.len()).max().unwrap_or(0);
    for depth in (0..=deepest).rev() {
        let mut weights: HashMap<SplitChain, u64> = HashMap::new();
        for (turn, place) in &mut order {
            let (chain, weight) = share(&entries[*place]);
            let branch = chain.and_then(|(_, above)| above.get(..=depth)).map_or(chain, <[Key]>::split_last);
            let given = weights.entry(branch).or_default();
            *given += weight;
            *turn = given.div_ceil(quantum);
        }
        order.sort_unstable();
    }
    let mut entries = entries.into_iter().map(Some).collect_vec();
    order.into_iter().map(|(_, place)| entries[place].take().expect("each has one place")).collect()
}

/// A capped union of subtrees that never shrinks. When it has too many entries, some are replaced by one
/// subtree that contains them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubtreeSet(Vec<Subtree>);

impl SubtreeSet {
    pub fn everything() -> Self {
        Self(vec![Subtree::default()])
    }

    /// Returns the entries that are new.
    pub fn insert(&mut self, subtree: &Subtree, cap: usize) -> Vec<Subtree> {
        if self.holds(subtree) {
            return Vec::new();
        }
        let mut added = vec![subtree.clone()];
        self.absorb(subtree);
        if self.0.len() > cap {
            let wider = busiest_subtree(&self.0);
            self.absorb(&wider);
            added.retain(|added| !wider.holds(added));
            added.push(wider);
        }
        added
    }

    pub fn holds(&self, subtree: &Subtree) -> bool {
        self.0.iter().any(|entry| entry.holds(subtree))
    }

    pub(crate) fn retain(&mut self, is_kept: impl FnMut(&Subtree) -> bool) {
        self.0.retain(is_kept);
    }

    fn absorb(&mut self, subtree: &Subtree) {
        self.0.retain(|entry| !subtree.holds(entry));
        self.0.push(subtree.clone());
    }
}

impl std::ops::Deref for SubtreeSet {
    type Target = [Subtree];

    fn deref(&self) -> &[Subtree] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;

    fn chain(keys: &[u8]) -> Subtree {
        keys.iter().map(|key| Key([*key; 32])).collect()
    }

    #[test]
    fn an_overflow_widens_only_the_subtree_with_the_most_entries() {
        let (honest, mut list) = ([chain(&[0, 1, 1]), chain(&[0, 2, 1])], SubtreeSet::default());
        honest.iter().for_each(|subtree| drop(list.insert(subtree, 6)));
        let puppets = (0..100).map(|puppet| chain(&[0, 1, 2, puppet / 2, puppet])).collect_vec();
        for puppet in &puppets {
            list.insert(puppet, 6);
            assert!(list.len() <= 6);
        }
        assert!(puppets.iter().chain(&honest).all(|subtree| list.holds(subtree)));
        assert!(list.iter().all(|entry| honest.contains(entry) || chain(&[0, 1, 2]).holds(entry)));
    }

    /// The names of `entries`, each with its chain and weight, in fair order.
    fn names_in_order(entries: &[(char, &[u8], u64)], quantum: u64) -> String {
        let entries = entries.iter().map(|(name, keys, weight)| (*name, chain(keys), *weight)).collect();
        in_fair_order(entries, quantum, |(_, chain, weight)| (chain, *weight))
            .iter()
            .map(|entry| entry.0)
            .collect()
    }

    #[test]
    fn a_subtree_gets_one_share_however_many_keys_it_has() {
        let mut entries: Vec<(char, &[u8], u64)> =
            [&[0, 1, 1], &[0, 1, 2], &[0, 1, 3], &[0, 1, 4]].map(|puppet| ('x', &puppet[..], 1)).into();
        entries.extend([('a', &[0, 2][..], 1), ('b', &[0, 2], 1), ('o', &[0], 1)]);
        assert_eq!(names_in_order(&entries, 1), "xaoxbxx");
        assert_eq!(names_in_order(&entries, 2), "xxabxox", "two at a time, and those two in their old order");
    }

    #[test]
    fn a_share_is_by_weight_and_is_shared_out_again_further_down() {
        let heavy = [('x', &[1][..], 3), ('y', &[1], 3), ('a', &[2], 1), ('b', &[2], 1), ('c', &[2], 2)];
        assert_eq!(names_in_order(&heavy, 1), "abxcy");
        let nested =
            [('x', &[1, 1][..], 1), ('y', &[1, 1], 1), ('z', &[1, 1], 1), ('a', &[1, 2], 1), ('b', &[2], 1)];
        assert_eq!(names_in_order(&nested, 1), "xbayz");
    }

    #[test]
    fn entries_with_nothing_in_common_become_the_whole_network() {
        let mut list = SubtreeSet::default();
        list.insert(&chain(&[1, 1]), 1);
        assert_eq!(list.insert(&chain(&[2, 1]), 1), [chain(&[])]);
        assert_eq!(list.insert(&chain(&[3]), 1), []);
    }
}
