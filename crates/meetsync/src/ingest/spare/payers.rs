//! The **payers** of a bare key: the keys to whose shares its place is charged. They are kept in the file, or each
//! restart would give a thief a new share.

use crate::store::Subtree;

/// A slot has room for so many, the highest first.
const MAX_IN_FILE: usize = 4;

/// The first bytes of a key. Nobody can make a key that shares so many with another's.
pub(super) type Payer = [u8; 8];

/// The default is nobody.
#[derive(Clone, Default)]
pub(super) struct Payers(pub Vec<Payer>);

impl Payers {
    /// Nearly every key has the same root, so charging that would only waste places.
    pub fn on(chain: &Subtree) -> Self {
        Self(chain.iter().skip(1).filter_map(|key| key.0.first_chunk().copied()).collect())
    }

    /// They share one place in the tree, as deep as a team's device.
    pub fn strangers() -> Self {
        Self(vec![[0; 8], [1; 8], [2; 8]])
    }

    pub fn encode(&self) -> Vec<u8> {
        let highest = &self.0[..self.0.len().min(MAX_IN_FILE)];
        [&[highest.len() as u8], highest.as_flattened()].concat()
    }

    /// Also returns the bytes that follow.
    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (count, rest) = bytes.split_first()?;
        let (payers, rest) = rest.split_at_checked(usize::from(*count) * size_of::<Payer>())?;
        Some((Self(payers.as_chunks().0.to_vec()), rest))
    }
}
