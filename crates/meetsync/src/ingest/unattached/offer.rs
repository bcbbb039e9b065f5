//! Chooses the unattached revocations that a meeting names.
//!
//! They are grouped by the highest revoked key above them, or else by their signer. Each group has a cap, so a revoked
//! thief's flood costs a meeting little, and the groups share the list down the tree. A group that is over its cap is
//! also offered whole, in pages. A peer stops asking for those pages after a few that bring it nothing.
//!
//! To a partial store, every revocation of another scope's subkey is unattached, though a peer may trust that subkey.
//! If there are too many for the list, the store also names the latest.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use itertools::Itertools;

use super::groups::{Group, Groups, Placed, SignerChains, share_out};
use super::list::Known;
use super::pages::{self, MAX_UNATTACHED_PAGES, NAMES_IN_PAGE, Page};
use super::revoked_subkeys::{DRAWN_ANEW, NO_SIGNER};
use super::table::UnattachedTable;
use crate::fact::{Date, Key};
use crate::store::{Result, View, in_fair_order_by_key};

/// This many keys of a long offer are named at once, so that no flood makes a lone revocation wait for the pages.
pub(super) const NAMED_FIRST: usize = 32;
/// How many revocations are offered of a group that does not fit, the most needed first. The second figure fits
/// whatever keys a thief has chosen.
const PARTS_OF_GROUP: [usize; 2] = [4096, 2048];

#[derive(Default)]
pub(crate) struct UnattachedOffer {
    /// The most needed of the chosen revocations. If there are no `chosen` pages, these are all.
    pub first: Vec<Offered>,
    pub chosen: Vec<Page>,
    /// The unattached revocations of each group that is over its cap: all of them, if they fit.
    pub further: Vec<Vec<Page>>,
    /// Those of the `chosen` pages of which neither the keys nor the signers were known.
    pub of_strangers: Vec<Page>,
    /// The keys of all unattached revocations in ascending order, and whether each is named above.
    pub keys: Arc<[[u8; 8]]>,
    pub is_whole: bool,
    unnamed: Vec<[u8; 8]>,
    /// The keys of those that a refused thief may have planted, in ascending order. Only a cross-check finds them.
    pub withheld: Arc<[[u8; 8]]>,
    /// A digest of all the revocations in the groups of which not all are chosen. A peer hears of every other
    /// revocation anyway.
    pub digest: [u8; 32],
}

impl UnattachedOffer {
    /// Some of those that have no place, drawn anew in each meeting so that none stays behind for good. With no signer,
    /// they are taken only by a peer that has an enrollment of the key.
    pub fn drawn(&self, salt: &[u8; 32]) -> impl Iterator<Item = Offered> {
        let start = u64::from_le_bytes(salt.as_chunks().0[2]) % self.unnamed.len().max(1) as u64;
        let (before, after) = self.unnamed.split_at(start as usize);
        after.iter().chain(before).take(DRAWN_ANEW).map(|key| Offered { key: *key, signer: NO_SIGNER })
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.chosen.iter().chain(self.further.iter().flatten())
    }
}

/// The first bytes of a revoked key, and of whoever signed its revocation.
#[derive(Clone, Copy)]
pub(crate) struct Offered {
    pub key: [u8; 8],
    pub signer: [u8; 8],
}

impl Placed<'_> {
    fn name(&self) -> Offered {
        let start = |key: &Key| std::array::from_fn(|index| key.0[index]);
        let signer = match &self.unattached_revocation.known {
            Known::Enrollment(enrolled) => enrolled.signer,
            Known::Signer(signer, ..) | Known::SignerOfQuiet(signer) => start(signer),
        };
        Offered { key: start(self.key), signer }
    }
}

pub(super) fn choose(
    view: &View,
    unattached: &UnattachedTable,
    planted: &[[u8; 8]],
) -> Result<UnattachedOffer> {
    let signers = SignerChains::of(view, unattached)?;
    let Groups { all: groups, by_key } = Groups::of(view, unattached, &signers)?;
    let most = |group: &[Key]| {
        if group.is_empty() { view.caps().unattached_of_strangers } else { view.caps().unattached_per_group }
    };
    let claims = groups.iter().map(|group| (group.chain, group.members.len().min(most(group.chain))));
    let places = share_out(&claims.collect_vec(), view.caps().unattached_per_offer);
    let (mut fair, mut in_order, mut chosen) = (Vec::new(), HashMap::new(), vec![0; groups.len()]);
    for index in places {
        let Group { chain, members } = &groups[index];
        let next = in_order.entry(index).or_insert_with(|| choose_in_group(members, most(chain))).next();
        fair.extend(next.map(|placed| (*chain, chosen[index] < most(chain) / 2, placed.name())));
        chosen[index] += 1;
    }
    let mut offer =
        UnattachedOffer { first: fair.iter().map(|(.., name)| *name).collect(), ..Default::default() };
    if fair.len() > NAMES_IN_PAGE {
        offer.first.truncate(NAMED_FIRST);
        // The oldest stay ahead, so that they get their room before the flood does.
        for (is_old, are_strangers) in [(true, false), (true, true), (false, false), (false, true)] {
            let part =
                fair.iter().filter(|(group, old, _)| (*old, group.is_empty()) == (is_old, are_strangers));
            let pages = pages::cut(part.map(|(.., name)| *name));
            offer.of_strangers.extend(pages.iter().filter(|_| are_strangers).cloned());
            offer.chosen.extend(pages);
        }
    }
    if view.keep().is_some() && fair.len() < by_key.len() {
        let all = groups.iter().flat_map(|group| &group.members);
        let latest = latest_unenrolled(all, view.caps().unattached_per_offer.div_ceil(2));
        let first = latest.iter().take(NAMED_FIRST).chain(&offer.first);
        offer.first = first.unique_by(|name| name.key).copied().collect();
        let named: BTreeSet<_> =
            fair.iter().map(|(.., name)| name).chain(&offer.first).map(|name| name.key).collect();
        let others = latest.into_iter().filter(|name| !named.contains(&name.key)).collect_vec();
        offer
            .chosen
            .extend(pages::cut_to_fit(&others, MAX_UNATTACHED_PAGES.saturating_sub(offer.chosen.len())));
    }
    let large = groups.iter().filter(|group| group.members.len() > most(group.chain)).collect();
    let mut left = view.caps().unattached_pages;
    for Group { members: all, .. } in in_fair_order_by_key(large, 1, |group| (group.chain.split_last(), 1)) {
        let part = |most| pages::cut(choose_in_group(all, most).map(|placed| placed.name()));
        let whole = std::iter::once(pages::cut(all.iter().map(Placed::name)));
        let fits = |pages: &Vec<Page>| pages.len() <= left.min(view.caps().unattached_pages / 2);
        if let Some(pages) = whole.chain(PARTS_OF_GROUP.into_iter().map(part)).find(fits) {
            left -= pages.len();
            offer.further.push(pages);
        }
    }
    let names = offer.pages().flat_map(|page| page.names.iter()).chain(&offer.first);
    let named = HashSet::<_>::from_iter(names.map(|name| name.key));
    offer.keys = by_key.iter().map(|(key, _)| key.0.as_chunks().0[0]).dedup().collect();
    offer.unnamed = offer.keys.iter().filter(|key| !named.contains(*key)).copied().collect();
    let all =
        unattached.iter().filter(|_| by_key.len() < unattached.len()).map(|(key, _)| key.0.as_chunks().0[0]);
    let withheld = all.merge(planted.iter().copied()).dedup();
    offer.withheld = withheld.filter(|key| offer.keys.binary_search(key).is_err()).collect();
    offer.is_whole = offer.unnamed.is_empty();
    let in_part = by_key.iter().filter(|(_, index)| chosen[*index] < groups[*index].members.len());
    offer.digest = super::digest_of(in_part.map(|(key, _)| *key));
    Ok(offer)
}

/// The last to arrive take turns with the last to be signed, since a bundle brings old ones late, and clocks can be wrong.
/// A thief's can be the latest in both ways, so half are shared down the tree.
fn latest_unenrolled<'a>(all: impl Iterator<Item = &'a Placed<'a>>, most: usize) -> Vec<Offered> {
    let dated = all.filter_map(|placed| match placed.unattached_revocation.known {
        Known::Signer(_, date, _) => Some((Date::from_be_bytes(date), placed)),
        _ => None,
    });
    let by_arrival = dated.sorted_by_key(|(_, placed)| placed.unattached_revocation.revoked_at).collect_vec();
    let by_date = by_arrival.iter().sorted_by_key(|(date, _)| Reverse(*date));
    let latest = by_arrival.iter().rev().interleave(by_date).map(|(_, placed)| *placed);
    let latest = latest.unique_by(|placed| placed.key).collect_vec();
    let shared = in_fair_order_by_key(latest.clone(), 1, |placed| (placed.above.split_last(), 1));
    latest
        .into_iter()
        .interleave(shared)
        .unique_by(|placed| placed.key)
        .take(most)
        .map(Placed::name)
        .collect()
}

/// Half of the chosen keys are the admins and devices that have been known longest, which a thief's new keys cannot
/// push out. The others were revoked last, and so their revocations are the likeliest to have been on their way when
/// the sponsor was revoked.
fn choose_in_group<'a>(all: &[Placed<'a>], most: usize) -> impl Iterator<Item = Placed<'a>> + use<'a> {
    let have_one_sponsor = all.iter().map(|placed| placed.above).all_equal();
    let fair = |in_order: Vec<Placed<'a>>| match have_one_sponsor {
        true => in_order,
        false => in_fair_order_by_key(in_order, 1, |placed| (Some((placed.key, placed.above)), 1)),
    };
    let known_since = |placed: &Placed| match placed.unattached_revocation.enrolled() {
        Some(enrolled) => (false, enrolled.at),
        None => (true, placed.unattached_revocation.revoked_at),
    };
    let mut oldest = fair(all.iter().copied().sorted_by_key(known_since).collect());
    oldest.sort_by_key(|placed| match &placed.unattached_revocation.known {
        Known::Enrollment(enrolled) if enrolled.is_member => 0,
        Known::Signer(.., true) => 1,
        _ => 2,
    });
    let sponsors = sponsors_among_strangers(&oldest);
    let mut others = oldest.split_off(oldest.len().min(most / 2));
    others.sort_by_key(|placed| Reverse(placed.unattached_revocation.revoked_at));
    let others = fair(others).into_iter().interleave(sponsors);
    oldest.into_iter().chain(others).unique_by(|placed| placed.key).take(most)
}

/// After a wipe every record is flagged as a member's. But only an admin or a device has other keys to revoke.
/// A thief can make such keys too, so they only take turns with the latest, in the one group that has twice the places.
fn sponsors_among_strangers<'a>(all: &[Placed<'a>]) -> Vec<Placed<'a>> {
    let strangers = || all.iter().filter(|placed| placed.above.is_empty());
    let signers =
        BTreeSet::from_iter(strangers().filter_map(|placed| match &placed.unattached_revocation.known {
            Known::Signer(signer, ..) if signer != placed.key => Some(signer),
            _ => None,
        }));
    strangers().filter(|placed| signers.contains(placed.key)).copied().collect()
}
