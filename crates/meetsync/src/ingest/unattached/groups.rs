//! Sorts the unattached revocations into the **groups** of an offer: by the highest revoked key above them, or else by
//! their signer.
//!
//! Years of turnover leave tens of thousands of small groups, and each retirement calls for a new offer. So nothing
//! here reads the store for each group, and no group is put in order unless it gets a place.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use itertools::Itertools;

use super::list::{Known, UnattachedRevocation};
use super::table::UnattachedTable;
use crate::fact::Key;
use crate::store::{Result, Subtree, View};

#[derive(Clone, Copy)]
pub(super) struct Placed<'a> {
    pub key: &'a Key,
    pub unattached_revocation: &'a UnattachedRevocation,
    /// The keys above it in the tree, as far as those are known.
    pub above: &'a [Key],
}

pub(super) struct Group<'a> {
    pub chain: &'a [Key],
    /// In the order of their keys.
    pub members: Vec<Placed<'a>>,
}

pub(super) struct Groups<'a> {
    /// In the order of their chains.
    pub all: Vec<Group<'a>>,
    /// Every key in ascending order, with the index of its group.
    pub by_key: Vec<(&'a Key, usize)>,
}

/// The first subtree of each signer that has to place a revocation. That of an unknown signer is empty.
pub(super) struct SignerChains(HashMap<Key, Subtree>);

impl SignerChains {
    pub fn of(view: &View, unattached: &UnattachedTable) -> Result<Self> {
        let mut chains = HashMap::new();
        for (_, revocation) in unattached.iter() {
            if let Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) = &revocation.known
                && let Entry::Vacant(new) = chains.entry(*signer)
            {
                new.insert(view.first_subtree(signer)?.unwrap_or_default());
            }
        }
        Ok(Self(chains))
    }
}

impl<'a> Groups<'a> {
    pub fn of(view: &View, unattached: &'a UnattachedTable, signers: &'a SignerChains) -> Result<Self> {
        let (mut chains, mut numbers, mut placed) = (Vec::new(), HashMap::new(), Vec::new());
        for (key, unattached_revocation) in super::room::offered(view, unattached)? {
            let above: &[Key] = match &unattached_revocation.known {
                Known::Enrollment(enrolled) => &enrolled.sponsor,
                Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) => &signers.0[signer],
            };
            // Most equal chains share their memory. The others are joined below.
            let number = *numbers.entry((above.as_ptr(), above.len())).or_insert_with(|| {
                chains.push(above);
                chains.len() - 1
            });
            placed.push((Placed { key, unattached_revocation, above }, number));
        }
        let (mut all, mut group_of) = (Vec::<Group>::new(), vec![0; chains.len()]);
        let (mut last_sponsors, mut fallen): (&[Key], _) = (&[], None);
        for (number, above) in chains.into_iter().enumerate().sorted_unstable_by_key(|(_, above)| *above) {
            // The last key ends the group's chain whether it is revoked or not.
            let sponsors = above.split_last().map_or(above, |(_, sponsors)| sponsors);
            if sponsors != last_sponsors {
                (last_sponsors, fallen) = (sponsors, view.first_revoked(sponsors)?);
            }
            let chain = fallen.map_or(above, |depth| &above[..=depth]);
            if all.last().is_none_or(|group| group.chain != chain) {
                all.push(Group { chain, members: Vec::new() });
            }
            group_of[number] = all.len() - 1;
        }
        let by_key = placed.iter().map(|(placed, number)| (placed.key, group_of[*number])).collect();
        placed.into_iter().for_each(|(placed, number)| all[group_of[number]].members.push(placed));
        Ok(Self { all, by_key })
    }
}

/// Shares `places` down the tree, as `in_fair_order` would. `claims` are sorted chains, each with how many places it
/// could use. Returns the index of the claim that gets each place.
pub(super) fn share_out(claims: &[(&[Key], usize)], places: usize) -> Vec<usize> {
    share_below(claims, 0, 0, places)
}

/// The `claims` begin at the index `first`, and have their first `depth` keys in common.
fn share_below(claims: &[(&[Key], usize)], mut first: usize, depth: usize, places: usize) -> Vec<usize> {
    if let [(_, wanted)] = claims {
        return vec![first; places.min(*wanted)];
    }
    let mut branches = Vec::new();
    for branch in claims.chunk_by(|one, next| one.0.get(depth) == next.0.get(depth)) {
        branches.push(share_below(branch, first, depth + 1, places).into_iter());
        first += branch.len();
    }
    let mut order = Vec::new();
    while !branches.is_empty() && order.len() < places {
        branches.retain_mut(|branch| branch.next().map(|claim| order.push(claim)).is_some());
    }
    order.truncate(places);
    order
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::in_fair_order;

    #[test]
    fn places_are_shared_out_in_the_fair_order() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let count = random.usize(..40);
            let chain = |_| Subtree::from_iter((0..random.usize(..5)).map(|_| Key([random.u8(..3); 32])));
            let chains = (0..count).map(chain).sorted().dedup().collect_vec();
            let claims = chains.iter().map(|chain| (&chain[..], random.usize(..9))).collect_vec();
            let entries =
                (0..claims.len()).flat_map(|index| vec![(index, chains[index].clone()); claims[index].1]);
            let (fair, places) =
                (in_fair_order(entries.collect(), 1, |(_, chain)| (chain, 1)), random.usize(..150));
            assert_eq!(
                share_out(&claims, places),
                fair.iter().take(places).map(|(index, _)| *index).collect_vec()
            );
        }
    }
}
