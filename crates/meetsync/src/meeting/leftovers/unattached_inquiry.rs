//! An **inquiry** turns the swap of unattached revocations round: a side names its own dead keys, and is told which of
//! them are revoked.
//!
//! An inquiry stands in for the names of an offer that the side has not received. So its cost does not grow with the
//! peer's unattached revocations, and a thief's flood of those hides none that is prepaid.
//! `journal/bugs/bug-146-a-large-dead-subtree.md` has the reasons.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;

use super::unattached_pages::{Lot, tag};
use crate::fact::Key;
use crate::ingest::UnattachedOffer;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{
    INQUIRIES_IN_VAIN, KEYS_FOR_SKIPPED_PAGE, KEYS_IN_INQUIRY, MAX_INQUIRIES, MAX_LIST,
};
use crate::meeting::message::MoreUnattached;
use crate::meeting::{Failure, Host, Result};

/// How many dead keys are listed at first. Only an inquiry that has found something gets beyond those, and only then
/// are the others listed.
pub const FIRST_LISTED: usize = INQUIRIES_IN_VAIN * KEYS_IN_INQUIRY;
const MOST_LISTED: usize = MAX_INQUIRIES * KEYS_IN_INQUIRY;

/// Two keys may have the same hint, which wastes one name. The hint is salted, so a thief cannot aim for that.
pub fn hint(salt: &[u8; 32], key: &ShortId) -> [u8; 3] {
    let factor = u64::from_le_bytes(salt.as_chunks().0[1]) | 1;
    u64::from_le_bytes(*key).wrapping_mul(factor).to_be_bytes().as_chunks().0[0]
}

/// What goes ahead of an offer of which the peer may not hear all.
///
/// Only where all `is_agreed` does the peer know no live key that is a stranger here.
pub fn announce(
    host: &Host,
    salt: &[u8; 32],
    offer: &UnattachedOffer,
    is_agreed: bool,
) -> Result<Option<MoreUnattached>> {
    let mut strangers = Vec::new();
    for page in offer.of_strangers.iter().filter(|_| is_agreed) {
        // A signer may have been enrolled since the offer was made.
        strangers.extend(host.ledger.knows_none_of(&page.names)?.then(|| tag(salt, page)));
    }
    let is_due = !(offer.is_whole && offer.further.is_empty() && strangers.is_empty());
    Ok(is_due.then_some(MoreUnattached {
        digest: offer.digest,
        is_whole: offer.is_whole,
        strangers: List(strangers),
    }))
}

pub fn answer(salt: &[u8; 32], offer: &UnattachedOffer, hints: &[[u8; 3]]) -> (List<ShortId>, List<ShortId>) {
    let hints: HashSet<&[u8; 3]> = hints.iter().collect();
    let is_meant = |key: &ShortId| hints.contains(&hint(salt, key));
    let pages = offer.of_strangers.iter().filter(|page| page.names.iter().any(|name| is_meant(&name.signer)));
    (
        offer.keys.iter().copied().filter(is_meant).take(MAX_LIST).collect(),
        pages.map(|page| tag(salt, page)).collect(),
    )
}

/// One side's inquiries in one round.
pub struct Inquiry {
    salt: [u8; 32],
    peer: Option<Key>,
    more: MoreUnattached,
    /// This side holds all the unattached revocations that the peer's chosen names leave out.
    has_the_rest: bool,
    /// The pages of unknown signers. They are fetched only if the peer finds a signer in them that is known here.
    skipped: BTreeSet<ShortId>,
    /// The keys that are still to be asked about, once they have been listed, and those of the open question.
    keys: Option<Vec<ShortId>>,
    open: Option<Vec<ShortId>>,
    /// The keys that have been asked about, now or in vain before.
    pub covered: Vec<ShortId>,
    /// The keys that were listed first, if there may be more.
    first_listed: Option<BTreeSet<ShortId>>,
    /// There may be more than all lists hold.
    has_unlisted: bool,
    in_vain: usize,
    /// One more than usual if keys that have just been cut off would otherwise push others out.
    most_in_vain: usize,
}

impl Inquiry {
    pub fn new(salt: [u8; 32], peer: Option<Key>, more: MoreUnattached, own: &UnattachedOffer) -> Self {
        let has_the_rest = more.digest == own.digest;
        Self {
            salt,
            peer,
            more,
            has_the_rest,
            skipped: BTreeSet::new(),
            keys: None,
            open: None,
            covered: Vec::new(),
            first_listed: None,
            has_unlisted: false,
            in_vain: 0,
            most_in_vain: INQUIRIES_IN_VAIN,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let keys: usize = self.keys.iter().chain(&self.open).chain([&self.covered]).map(Vec::capacity).sum();
        size_of::<ShortId>()
            * (keys
                + self.first_listed.as_ref().map_or(0, BTreeSet::len)
                + self.skipped.len()
                + self.more.strangers.0.len())
    }

    /// Takes the pages of strangers out of `unheard`, if there is no room for strangers and one inquiry costs less.
    /// All that could be wanted of them then has a dead key as its key or its signer.
    pub fn skip_strangers(&mut self, host: &Host, unheard: &mut Vec<ShortId>) -> Result<()> {
        let strangers: BTreeSet<&ShortId> = self.more.strangers.0.iter().collect();
        let skipped: BTreeSet<ShortId> =
            unheard.iter().filter(|tag| strangers.contains(tag)).copied().collect();
        if skipped.is_empty() || host.ledger.has_room_for_strangers(&host.pause())? {
            return Ok(());
        }
        let dead = host.dead_keys(FIRST_LISTED)?;
        if let Some(revoked) = &dead.revoked
            && dead.unrevoked.len() + revoked.len()
                <= KEYS_IN_INQUIRY.min(skipped.len() * KEYS_FOR_SKIPPED_PAGE)
        {
            unheard.retain(|tag| !skipped.contains(tag));
            (self.skipped, self.keys) = (skipped, Some([&dead.unrevoked[..], revoked].concat()));
        }
        Ok(())
    }

    /// Whether the peer may have revocations that this side neither holds nor has heard of.
    pub fn has_unheard(&self, has_unheard_pages: bool) -> bool {
        !self.skipped.is_empty() || (!self.has_the_rest && (has_unheard_pages || !self.more.is_whole))
    }

    /// The next question, once all names that are to be heard have been gone through.
    pub fn next(&mut self, host: &Host, has_unheard: bool) -> Result<Option<Vec<[u8; 3]>>> {
        if self.keys.is_none() && self.has_unheard(has_unheard) {
            let dead = host.dead_keys(FIRST_LISTED)?;
            let first = dead.unrevoked.iter().copied().take(FIRST_LISTED + dead.moved).collect_vec();
            self.first_listed = (first.len() >= FIRST_LISTED).then(|| first.iter().copied().collect());
            self.most_in_vain = INQUIRIES_IN_VAIN.max(first.len().div_ceil(KEYS_IN_INQUIRY));
            self.keys = Some(first);
        }
        while self.in_vain < self.most_in_vain
            && let Some(keys) = self.next_keys(host)?
        {
            self.covered.extend(&keys);
            if self.skipped.is_empty() && host.ledger.vain_inquiries().contains(&self.digest(&keys)) {
                self.in_vain += 1;
                continue;
            }
            return Ok(Some(self.open.insert(keys).iter().map(|key| hint(&self.salt, key)).collect()));
        }
        Ok(None)
    }

    /// Whether the peer can have no prepaid revocation that this side has neither heard nor asked about, once all pages
    /// are heard and [`Self::next`] has no more. A partial peer may have that of any live key outside what it keeps.
    pub fn leaves_nothing_to_draws(&self, is_peer_partial: bool, is_checked: bool) -> bool {
        let has_asked_all = self.keys.as_ref().is_some_and(Vec::is_empty) && self.first_listed.is_none();
        self.more.is_whole
            || self.has_the_rest
            || ((is_checked || (has_asked_all && !self.has_unlisted)) && !is_peer_partial)
    }

    fn next_keys(&mut self, host: &Host) -> Result<Option<Vec<ShortId>>> {
        let Some(left) = &mut self.keys else { return Ok(None) };
        if let Some(asked) = self.first_listed.take_if(|_| left.is_empty()) {
            let dead = host.dead_keys(MOST_LISTED)?;
            let mut others = dead.unrevoked.iter().copied().filter(|key| !asked.contains(key));
            left.extend(others.by_ref().take(MOST_LISTED - asked.len().next_multiple_of(KEYS_IN_INQUIRY)));
            self.has_unlisted = dead.has_more || others.next().is_some();
        }
        Ok((!left.is_empty()).then(|| left.drain(..left.len().min(KEYS_IN_INQUIRY)).collect()))
    }

    /// The lots that an answer adds.
    pub fn on_found(&mut self, host: &Host, keys: &[ShortId], pages: &[ShortId]) -> Result<[Lot; 2]> {
        let asked = self.open.take().ok_or(Failure::OUT_OF_TURN)?;
        let keys: BTreeSet<&ShortId> = keys.iter().collect();
        let found = asked.iter().filter(|key| keys.contains(key)).copied().collect_vec();
        if found.is_empty() {
            self.in_vain += 1;
            host.ledger.vain_inquiries().remember(self.digest(&asked));
        }
        let pages = pages.iter().filter(|tag| self.skipped.remove(*tag)).copied().collect();
        Ok([Lot::of_paid(found), Lot::of_pages(pages)])
    }

    /// It covers the peer, or a liar could answer for an honest one.
    fn digest(&self, keys: &[ShortId]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 inquiry");
        hasher.update(&self.peer.map_or([0; 32], |peer| peer.0)).update(&self.more.digest);
        hasher.update(keys.as_flattened()).finalize().into()
    }
}
