//! Remembers which revocations a rewrite of the copy has kept. Their keys would take more memory than a phone may use.

use std::collections::HashMap;

use crate::fact::Key;
use crate::store::{Position, Result, View};

/// Every record has a signature, so no two records begin within this many bytes of each other.
const BYTES_PER_BIT: u64 = 64;
const PAGE_BYTES: usize = 128;

/// A sparse bitmap over the log, with a bit for the record that first revoked each key. It is valid for one generation
/// of the store.
#[derive(Default)]
pub struct Rewritten(HashMap<u64, Box<[u8; PAGE_BYTES]>>);

impl Rewritten {
    /// Adds `key`. Returns whether it is revoked, and was not in the set yet.
    pub fn insert(&mut self, view: &View, key: &Key) -> Result<bool> {
        let Some((page, byte, bit)) = view.revoked_at(key)?.map(place) else { return Ok(false) };
        let byte = &mut self.0.entry(page).or_insert_with(|| Box::new([0; PAGE_BYTES]))[byte];
        let is_new = *byte & bit == 0;
        *byte |= bit;
        Ok(is_new)
    }

    pub fn contains(&self, view: &View, key: &Key) -> Result<bool> {
        Ok(!self.0.is_empty() && view.revoked_at(key)?.is_some_and(|at| self.has_record(at)))
    }

    pub fn has_record(&self, at: Position) -> bool {
        let (page, byte, bit) = place(at);
        self.0.get(&page).is_some_and(|page| page[byte] & bit != 0)
    }
}

/// A page, a byte in it, and the mask of a bit.
fn place(at: Position) -> (u64, usize, u8) {
    let (byte, bit) = (at / BYTES_PER_BIT / 8, at / BYTES_PER_BIT % 8);
    (byte / PAGE_BYTES as u64, (byte % PAGE_BYTES as u64) as usize, 1 << bit)
}
