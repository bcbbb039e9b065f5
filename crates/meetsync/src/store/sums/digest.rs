use solana_lattice_hash::lt_hash::LtHash;

use super::{Sum, Totals};
use crate::fact::FactId;

/// The only sum that holds against chosen ids, and so the only one that may say "equal": LtHash16.
#[derive(Clone, PartialEq, Eq)]
pub struct Digest(Box<LtHash>);

impl Digest {
    /// Stands for the digest on the wire. The salt keeps anyone from searching for a collision beforehand.
    pub fn fingerprint(&self, salt: &[u8; 32]) -> [u8; 16] {
        let hash = blake3::keyed_hash(salt, &self.to_bytes());
        std::array::from_fn(|i| hash.as_bytes()[i])
    }
}

fn element(id: &FactId) -> LtHash {
    LtHash::with(blake3::Hasher::new_keyed(b"meetsync 1: element of a set....").update(&id.0))
}

impl Default for Digest {
    fn default() -> Self {
        Self(Box::new(LtHash::identity()))
    }
}

impl Sum for Digest {
    const STRIDE: u64 = 1024;
    const TREE: usize = 2;

    fn insert(&mut self, id: &FactId) {
        self.0.mix_in(&element(id));
    }

    fn remove(&mut self, id: &FactId) {
        self.0.mix_out(&element(id));
    }

    fn add(&mut self, other: &Self) {
        self.0.mix_in(&other.0);
    }

    fn subtract(&mut self, other: &Self) {
        self.0.mix_out(&other.0);
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.0.0.iter().flat_map(|element| element.to_le_bytes()).collect()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let elements: Vec<u16> = bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
        Some(Self(Box::new(LtHash(elements.try_into().ok()?))))
    }

    fn of(totals: &Totals) -> &Self {
        &totals.digest
    }
}
