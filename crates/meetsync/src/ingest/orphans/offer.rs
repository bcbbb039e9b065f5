//! Chooses the orphans that a meeting names.
//!
//! They are grouped by the highest revoked key above them, or else by their signer. Each group has a cap, so a revoked
//! thief's flood costs a meeting little, and the groups share the list down the tree.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;

use super::Orphan;
use super::room::UNKNOWN_SIGNERS;
use crate::fact::Key;
use crate::store::{Result, Subtree, View, in_fair_order};

const IN_GROUP: usize = 512;
const IN_ALL: usize = 4096;

/// The first bytes of a revoked key, and of whoever signed its revocation.
#[derive(Clone, Copy)]
pub(crate) struct Offered {
    pub key: [u8; 8],
    pub signer: [u8; 8],
}

#[derive(Clone)]
struct Placed<'a> {
    key: &'a Key,
    orphan: &'a Orphan,
    /// Where the key lies in the tree, as far as that is known.
    subtree: Subtree,
}

pub(super) fn choose(view: &View, orphans: &BTreeMap<Key, Orphan>) -> Result<Vec<Offered>> {
    let (mut groups, mut group_of, mut signers) =
        (BTreeMap::<_, Vec<_>>::new(), HashMap::new(), HashMap::new());
    for (key, orphan) in orphans {
        let above = match (&orphan.enrolled, signers.get(&orphan.signer)) {
            (Some(enrolled), _) => enrolled.sponsor.clone(),
            (None, Some(subtree)) => Subtree::clone(subtree),
            (None, None) => {
                let subtree = view.first_subtree(&orphan.signer)?.unwrap_or_default();
                signers.entry(orphan.signer).or_insert(subtree).clone()
            }
        };
        if !group_of.contains_key(&above) {
            let depth = view.first_revoked(&above)?.map_or(above.len(), |cut| cut + 1);
            group_of.insert(above.clone(), above.up_to(depth));
        }
        let placed = Placed { key, orphan, subtree: above.child(*key) };
        groups.entry(group_of[&above].clone()).or_default().push(placed);
    }
    let chosen = groups.iter().flat_map(|(group, all)| {
        let most = if group.is_empty() { UNKNOWN_SIGNERS } else { IN_GROUP };
        choose_in_group(all, most).map(move |placed| (group, placed))
    });
    let fair = in_fair_order(chosen.collect(), 1, |(group, _)| (group, 1));
    let start = |key: &Key| std::array::from_fn(|index| key.0[index]);
    let offered = |Placed { key, orphan, .. }| Offered { key: start(key), signer: start(&orphan.signer) };
    Ok(fair.into_iter().take(IN_ALL).map(|(_, placed)| offered(placed)).collect())
}

/// Half are the admins and devices that have been known longest, which a thief's new keys cannot push out. The others
/// were revoked last, and so are the likeliest to have been on their way when the sponsor fell.
fn choose_in_group<'a>(all: &[Placed<'a>], most: usize) -> impl Iterator<Item = Placed<'a>> + use<'a> {
    let fair = |in_order: Vec<Placed<'a>>| in_fair_order(in_order, 1, |placed| (&placed.subtree, 1));
    let known_since = |placed: &Placed| match &placed.orphan.enrolled {
        Some(enrolled) => (false, enrolled.at),
        None => (true, placed.orphan.revoked_at),
    };
    let mut oldest = fair(all.iter().cloned().sorted_by_key(known_since).collect());
    oldest.sort_by_key(|placed| !placed.orphan.enrolled.as_ref().is_some_and(|enrolled| enrolled.is_member));
    let mut others = oldest.split_off(oldest.len().min(most / 2));
    others.sort_by_key(|placed| Reverse(placed.orphan.revoked_at));
    oldest.into_iter().chain(fair(others)).take(most)
}
