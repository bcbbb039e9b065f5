//! Which pages of a peer's offer of unattached revocations are asked for, and in which order their names are gone
//! through.

use std::collections::{BTreeSet, HashMap, VecDeque};

use itertools::Itertools;

use crate::Caps;
use crate::ingest::{Ledger, Offered, Page, UnattachedOffer};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{
    MAX_UNATTACHED_PAGES, NEAR_PAGES, PAGES_AT_ONCE, PAGES_BLINDLY, PAGES_FOR_PAID_UNATTACHED,
};
use crate::meeting::transfer::prefix;
use crate::meeting::{Failure, Result};

/// Names that are gone through together, once the pages that are `unheard` have been added.
#[derive(Default)]
pub struct Lot {
    pub names: Vec<Offered>,
    pub unheard: Vec<ShortId>,
    kind: Kind,
}

/// The pages of large groups that are fetched only if prepaid revocations turn up. Each such revocation comes only
/// once.
#[derive(Default)]
pub struct Reserve {
    groups: VecDeque<Vec<ShortId>>,
    earned: usize,
}

impl Reserve {
    pub fn note_paid(&mut self, unattached: usize) {
        self.earned += unattached * PAGES_FOR_PAID_UNATTACHED;
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The groups take turns.
    pub fn next_lot(&mut self) -> Option<Lot> {
        let mut unheard = Vec::new();
        while unheard.len() < self.earned.min(PAGES_AT_ONCE)
            && let Some(mut group) = self.groups.pop_front()
        {
            unheard.extend(group.pop());
            self.groups.extend((!group.is_empty()).then_some(group));
        }
        self.earned -= unheard.len();
        (!unheard.is_empty()).then(|| Lot { names: Vec::new(), unheard, kind: Kind::PartOfGroup })
    }
}

#[derive(Default)]
enum Kind {
    #[default]
    Chosen,
    /// All of a large group that this side lacks, or only some of that.
    WholeGroup,
    PartOfGroup,
    /// What an inquiry has found.
    Paid,
}

impl Lot {
    /// Their signers do not matter.
    pub fn of_paid(keys: Vec<ShortId>) -> Self {
        let names = keys.into_iter().map(|key| Offered { key, signer: key }).collect();
        Self { names, unheard: Vec::new(), kind: Kind::Paid }
    }

    pub fn of_pages(unheard: Vec<ShortId>) -> Self {
        Self { unheard, ..Self::default() }
    }

    /// How many more revocations that are not prepaid may be asked for, if `unpaid` of those `asked` so far are not. A
    /// large group gets no more of one meeting than any other group.
    pub fn most_wanted(&self, asked: &BTreeSet<ShortId>, unpaid: usize, caps: &Caps) -> usize {
        let asked_here = || self.names.iter().filter(|name| asked.contains(&name.key)).count();
        match self.kind {
            Kind::Chosen => caps.unattached_per_offer.saturating_sub(unpaid),
            Kind::WholeGroup => caps.unattached_per_group.saturating_sub(asked_here()),
            Kind::PartOfGroup => caps.unattached_per_group.saturating_sub(asked.len()),
            Kind::Paid => 0,
        }
    }
}

/// It is salted, so nobody can make two pages with one tag.
pub fn tag(salt: &[u8; 32], page: &Page) -> ShortId {
    prefix(blake3::keyed_hash(salt, &page.digest).as_bytes())
}

pub fn pack(names: &[Offered]) -> (List<ShortId>, List<(ShortId, u16)>) {
    let signers = names.iter().map(|name| name.signer).sorted().dedup().collect_vec();
    let place = |signer| signers.partition_point(|other| *other < signer) as u16;
    let keys = names.iter().map(|name| (name.key, place(name.signer))).collect();
    (List(signers), keys)
}

pub fn unpack(signers: &[ShortId], keys: &[(ShortId, u16)]) -> Result<Vec<Offered>> {
    let name = |(key, place): &(ShortId, u16)| {
        let signer = signers.get(usize::from(*place)).ok_or(Failure::Protocol("an orphan has no signer"))?;
        Ok(Offered { key: *key, signer: *signer })
    };
    keys.iter().map(name).collect()
}

/// The lots of an offer that names `first`, and has the `chosen` pages and the `further` ones of its large groups.
pub fn plan(
    salt: &[u8; 32],
    (own, ledger): (&UnattachedOffer, &Ledger),
    first: Vec<Offered>,
    chosen: &[ShortId],
    further: &[(ShortId, u8)],
    skip: impl FnOnce(&mut Vec<ShortId>) -> Result<()>,
) -> Result<(VecDeque<Lot>, Reserve)> {
    if chosen.len().max(further.len()) > MAX_UNATTACHED_PAGES {
        return Err(Failure::Protocol("it offers too many orphans"));
    }
    let own: BTreeSet<ShortId> = own.pages().map(|page| tag(salt, page)).collect();
    let known: HashMap<ShortId, Page> =
        ledger.heard_pages().into_iter().map(|page| (tag(salt, &page), page)).collect();
    let lot_of = |tags: &[ShortId]| {
        let mut lot = Lot::default();
        for tag in tags.iter().filter(|tag| !own.contains(*tag)) {
            match known.get(tag) {
                Some(page) => {
                    lot.names.extend(page.names.iter());
                    ledger.remember_page(page.clone());
                }
                None => lot.unheard.push(*tag),
            }
        }
        lot
    };
    let Lot { names, mut unheard, .. } = lot_of(chosen);
    skip(&mut unheard)?;
    // Going blindly through a flood takes many meetings, so every other one is left free to end soon.
    let mut blindly = if unheard.is_empty() && salt[0].is_multiple_of(2) { PAGES_BLINDLY } else { 0 };
    let at_hand = Lot { names: [first, names].concat(), ..Lot::default() };
    let mut lots = VecDeque::from([at_hand, Lot::of_pages(unheard)]);

    let groups = further.chunk_by(|one, next| one.1 == next.1).map(|group| {
        let tags = group.iter().map(|(tag, _)| *tag).collect_vec();
        (lot_of(&tags), tags.len())
    });
    let (mut near, mut reserve) = (2 * NEAR_PAGES, Reserve::default());
    for (mut lot, pages) in groups.sorted_by_key(|(lot, _)| lot.unheard.len()) {
        let left = if lot.unheard.len() < pages { &mut near } else { &mut blindly };
        let rest = lot.unheard.split_off(lot.unheard.len().min(NEAR_PAGES).min(*left));
        *left -= lot.unheard.len();
        lot.kind = if rest.is_empty() { Kind::WholeGroup } else { Kind::PartOfGroup };
        reserve.groups.extend((!rest.is_empty()).then_some(rest));
        lots.push_back(lot);
    }
    Ok((lots, reserve))
}
