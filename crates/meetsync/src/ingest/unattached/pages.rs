//! Cuts a long list of names into **pages**, so that a peer needs to receive only the pages that it lacks.
//!
//! The cuts depend on the keys, so two devices with nearly the same names have nearly the same pages. A device
//! remembers the pages that it has received, so the next meeting goes on where a short one ended, also after a
//! restart.

use std::collections::VecDeque;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::cache_file::Slot;
use super::{Ledger, Offered};

pub(crate) const NAMES_IN_PAGE: usize = 64;
/// The most pages in each list of an offer.
pub(crate) const MAX_UNATTACHED_PAGES: usize = 256;
/// A thief can choose its keys, and would otherwise get a page for each.
const LEAST_IN_PAGE: usize = 16;
/// The longest offer that one peer can make, in 0.5 MB.
pub(super) const REMEMBERED_PAGES: usize = 512;

#[derive(Clone)]
pub(crate) struct Page {
    /// The digest covers the signers too. Otherwise a peer could leave a page with false signers in an honest page's
    /// place.
    pub digest: [u8; 32],
    pub names: Arc<[Offered]>,
}

/// The remembered pages, each with its slot in the file. Those that were last received or used come last. `None` until
/// the file has been read.
#[derive(Default)]
pub(super) struct HeardPages(Mutex<Option<VecDeque<(Page, usize)>>>);

impl Page {
    pub fn of(names: &[Offered]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 page of orphans");
        names.iter().for_each(|name| _ = hasher.update(&name.key).update(&name.signer));
        Self { digest: hasher.finalize().into(), names: names.into() }
    }
}

impl Ledger {
    pub(crate) fn heard_pages(&self) -> Vec<Page> {
        self.heard().iter().map(|(page, _)| page.clone()).collect()
    }

    pub(crate) fn remember_page(&self, page: Page) {
        let mut pages = self.heard();
        if let Some(known) = pages.iter().position(|(other, _)| other.digest == page.digest) {
            let known = pages.remove(known);
            return pages.extend(known);
        }
        let count = pages.len();
        let slot = pages.pop_front_if(|(first, _)| first.names.is_empty() || count == REMEMBERED_PAGES);
        let slot = slot.map_or(count, |(_, slot)| slot);
        let content = Vec::from_iter(page.names.iter().flat_map(|name| [name.key, name.signer]));
        self.unattached.file.put(Slot::Page(slot), content.as_flattened());
        pages.push_back((page, slot));
    }

    fn heard(&self) -> MappedMutexGuard<'_, VecDeque<(Page, usize)>> {
        let page = |content: Option<Vec<u8>>| {
            let content = content.unwrap_or_default();
            let names = content.as_chunks().0.as_chunks().0.iter();
            Page::of(&Vec::from_iter(names.map(|&[key, signer]| Offered { key, signer })))
        };
        let read = || {
            let slots = self.unattached.file.read(self.store(), (0..REMEMBERED_PAGES).map(Slot::Page));
            // A damaged slot has an empty page, and is the first to be used again.
            slots.into_iter().map(page).zip(0..).sorted_by_key(|(page, _)| !page.names.is_empty()).collect()
        };
        MutexGuard::map(self.unattached.heard.0.lock(), |pages| pages.get_or_insert_with(read))
    }
}

pub(super) fn cut(names: impl IntoIterator<Item = Offered>) -> Vec<Page> {
    let mut names = Vec::from_iter(names);
    names.sort_unstable_by_key(|name| (name.key, name.signer));
    let (mut pages, mut parts) = (Vec::new(), vec![&names[..]]);
    while let Some(part) = parts.pop() {
        match part {
            [] => {}
            [first, .., last] if part.len() > NAMES_IN_PAGE => {
                let shared_bits = |name: &Offered| {
                    (u64::from_be_bytes(first.key) ^ u64::from_be_bytes(name.key)).leading_zeros()
                };
                let middle = part.partition_point(|name| shared_bits(name) > shared_bits(last));
                let (lower, upper) = part.split_at(middle.clamp(LEAST_IN_PAGE, part.len() - LEAST_IN_PAGE));
                parts.extend([upper, lower]);
            }
            _ => pages.push(Page::of(part)),
        }
    }
    pages
}

/// The pages of all `names`, or else of their first half, quarter and so on.
pub(super) fn cut_to_fit(mut names: &[Offered], most_pages: usize) -> Vec<Page> {
    loop {
        let pages = cut(names.iter().copied());
        if pages.len() <= most_pages {
            return pages;
        }
        names = &names[..names.len() / 2];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_a_thief_has_chosen_give_pages_that_are_neither_tiny_nor_too_large() {
        let chosen: [fn(u64) -> u64; 3] = [|_| 7, |number| number, |number| 1 << (number % 64)];
        for key in chosen {
            let pages =
                cut((0..1000).map(|number| Offered { key: key(number).to_be_bytes(), signer: [0; 8] }));
            assert!(pages.iter().all(|page| (LEAST_IN_PAGE..=NAMES_IN_PAGE).contains(&page.names.len())));
            assert_eq!(pages.iter().map(|page| page.names.len()).sum::<usize>(), 1000);
        }
    }
}
