//! The one rule for Ed25519 signatures: refuse weak points, then ZIP-215.
//!
//! ZIP-215's cofactored equation gives the same answer for a signature alone and in any batch. Under the
//! cofactorless one, a signer can craft a signature that passes in some batches only, and split verdicts.

use ed25519_zebra::batch;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use super::{Key, Signature};
use crate::platform::right_of_way::give_way;

/// The claim that `key` signed `message`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub key: Key,
    pub message: Vec<u8>,
    pub signature: Signature,
}

impl Key {
    /// Whether this key made `signature` of `message`, by the same rule as for facts: ZIP-215, without weak points.
    pub fn has_signed(&self, message: &[u8], signature: &Signature) -> bool {
        Claim { key: *self, message: message.into(), signature: *signature }.holds()
    }
}

impl Claim {
    pub fn holds(&self) -> bool {
        give_way();
        self.item().is_some_and(|item| item.verify_single().is_ok())
    }

    fn item(&self) -> Option<batch::Item> {
        let nonce = std::array::from_fn(|i| self.signature.0[i]);
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature.0);
        (!is_weak(self.key.0) && !is_weak(nonce))
            .then(|| (self.key.0.into(), signature, &self.message).into())
    }
}

/// Whether every claim holds, at less than half the cost of asking each.
pub fn all_hold<'a>(claims: impl IntoIterator<Item = &'a Claim>) -> bool {
    // The batch's coefficients must be unknown to whoever chose the claims. A hash of all the claims meets that need.
    let mut transcript = blake3::Hasher::new_derive_key("meetsync 1 batch coefficients");
    let (mut verifier, mut unhashed) = (batch::Verifier::new(), Vec::new());
    for claim in claims {
        give_way();
        let Some(item) = claim.item() else { return false };
        verifier.queue(item);
        let length = (claim.message.len() as u64).to_be_bytes();
        for part in [&claim.key.0[..], &claim.signature.0, &length, &claim.message] {
            unhashed.extend_from_slice(part);
        }
        // BLAKE3 is several times faster on long inputs.
        if unhashed.len() >= 32 << 10 {
            transcript.update(unhashed.drain(..32 << 10).as_slice());
        }
    }
    transcript.update(&unhashed);
    verifier.verify(ChaCha20Rng::from_seed(transcript.finalize().into())).is_ok()
}

/// Whether a point is not canonically encoded or has small order. A small-order key signs nearly anything.
fn is_weak(mut y: [u8; 32]) -> bool {
    // The y coordinates of the points of order 8, most significant byte first.
    const ORDER_8: [[u128; 2]; 2] = [
        [0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826],
        [0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7],
    ];
    const MINUS_ONE: [u128; 2] = [u128::MAX >> 1, u128::MAX - 19];
    y[31] &= 0x7f;
    let half = |start: usize| u128::from_le_bytes(std::array::from_fn(|i| y[start + i]));
    let y = [half(16), half(0)];
    y <= [0, 1] || y >= MINUS_ONE || ORDER_8.contains(&y)
}

/// A signature as two arrays. Packed facts use it, because postcard then writes no length before it.
pub type Halves = [[u8; 32]; 2];

pub(crate) fn halves(signature: Signature) -> Halves {
    std::array::from_fn(|half| signature.0.as_chunks().0[half])
}

pub(crate) fn joined(halves: Halves) -> Signature {
    Signature(std::array::from_fn(|i| halves[i / 32][i % 32]))
}
