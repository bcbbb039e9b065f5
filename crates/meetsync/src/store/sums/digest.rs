//! LtHash16 (Lewi, Kim, Maykov and Weis, "Securing Update Propagation with Homomorphic Hashing", 2019).
//!
//! BLAKE3 stretches each id to 1,024 numbers of 16 bits. The digest of a set is their sum, number by number, modulo 2^16.

use std::ops::{Add, Sub};

use bytemuck::{bytes_of, bytes_of_mut};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wide::u16x16;

use super::{Sum, Totals};
use crate::fact::FactId;

/// Sixteen numbers at a time, because the tests' builds do not vectorise a plain loop. `add` and `sub` wrap around.
type Numbers = [u16x16; 64];

const ZERO: Numbers = [u16x16::ZERO; 64];

const _: () = assert!(cfg!(target_endian = "little"), "a digest's numbers are stored as they lie in memory");

/// The only sum that resists chosen ids, and so the only one that may declare two sets equal.
#[derive(Clone, PartialEq, Eq)]
pub struct Digest(Box<Numbers>);

impl Digest {
    /// Stands for the digest on the wire. The salt keeps anyone from searching for a collision beforehand.
    pub fn fingerprint(&self, salt: &[u8; 32]) -> [u8; 16] {
        let hash = blake3::keyed_hash(salt, bytes_of(&*self.0));
        std::array::from_fn(|i| hash.as_bytes()[i])
    }

    fn combine(&mut self, other: &Numbers, operation: impl Fn(u16x16, u16x16) -> u16x16) {
        for (mine, theirs) in self.0.iter_mut().zip(other) {
            *mine = operation(*mine, *theirs);
        }
    }

    fn combine_with_id(&mut self, id: &FactId, operation: impl Fn(u16x16, u16x16) -> u16x16) {
        let mut output =
            blake3::Hasher::new_keyed(b"meetsync 1: element of a set....").update(&id.0).finalize_xof();
        let mut numbers = ZERO;
        output.fill(bytes_of_mut(&mut numbers));
        self.combine(&numbers, operation);
    }
}

impl std::fmt::Debug for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_tuple("Digest").field(&self.fingerprint(&[0; 32])).finish()
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes_of(&*self.0))
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("a digest has another length"))
    }
}

impl Default for Digest {
    fn default() -> Self {
        Self(Box::new(ZERO))
    }
}

impl Sum for Digest {
    const STRIDE: u64 = 1024;
    const TREE: usize = 2;

    fn insert(&mut self, id: &FactId) {
        self.combine_with_id(id, u16x16::add);
    }

    fn remove(&mut self, id: &FactId) {
        self.combine_with_id(id, u16x16::sub);
    }

    fn add(&mut self, other: &Self) {
        self.combine(&other.0, u16x16::add);
    }

    fn subtract(&mut self, other: &Self) {
        self.combine(&other.0, u16x16::sub);
    }

    fn to_bytes(&self) -> Vec<u8> {
        bytes_of(&*self.0).to_vec()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytemuck::try_pod_read_unaligned(bytes).ok().map(|numbers| Self(Box::new(numbers)))
    }

    fn of(totals: &Totals) -> &Self {
        &totals.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest_of(ids: impl Iterator<Item = u8>) -> Digest {
        let mut digest = Digest::default();
        ids.for_each(|byte| digest.insert(&FactId([byte; 32])));
        digest
    }

    /// The figures come from `solana-lattice-hash` 3.1.14, which wrote the first stores.
    #[test]
    fn every_operation_agrees_with_another_implementation() {
        let mut digest = digest_of(0..100);
        digest.add(&digest_of(100..200));
        digest.subtract(&digest_of(150..=255));
        digest.remove(&FactId([7; 32]));

        let bytes = digest.to_bytes();
        let expected = "ad6985eef42f23d96655196f105f11db892aae8fe0339ed7ac026be79843fc3f";
        assert_eq!(blake3::hash(&bytes).to_string(), expected);
        assert_eq!(hex::encode(digest.fingerprint(&[9; 32])), "6954a3a9e4a8741d598c4a51c0dee89f");
        assert!(Digest::from_bytes(&bytes) == Some(digest));
        assert!(Digest::from_bytes(&bytes[2..]).is_none());
    }
}
