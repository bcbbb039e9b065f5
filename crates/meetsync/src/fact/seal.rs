//! Encrypting a few bytes to one public key, by HPKE (RFC 9180) in its base mode: X25519, HKDF-SHA256 and
//! ChaCha20-Poly1305. Anyone can seal, so what is opened must be checked in some other way.

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use super::Key;

/// What sealing adds: the sender's ephemeral key, and a tag.
pub(crate) const OVERHEAD_BYTES: usize = 32 + 16;
const INFO: &[u8] = b"meetsync 2 sealed";

/// An X25519 public key.
#[derive(Clone, Copy)]
pub(crate) struct Recipient(pub [u8; 32]);

/// An X25519 secret key.
pub(crate) struct Opener(Zeroizing<[u8; 32]>);

impl Recipient {
    /// The same point on the Montgomery curve, as libsodium and age convert it. `None` if it is no point.
    pub fn of_signing_key(key: &Key) -> Option<Self> {
        Some(Self(CompressedEdwardsY(key.0).decompress()?.to_montgomery().0))
    }

    /// `None` if the key has small order. The seed must be secret, and never used for another plaintext.
    pub fn seal(&self, plaintext: &[u8], seed: [u8; 32]) -> Option<Vec<u8>> {
        let key = Deserializable::from_bytes(&self.0).ok()?;
        let (ephemeral, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
                &OpModeS::Base,
                &key,
                INFO,
                plaintext,
                &[],
                &mut ChaCha20Rng::from_seed(seed),
            )
            .ok()?;
        Some([&ephemeral.to_bytes()[..], &ciphertext].concat())
    }
}

impl Opener {
    pub fn from_bytes(secret: [u8; 32]) -> Self {
        Self(secret.into())
    }

    /// The counterpart of [`Recipient::of_signing_key`].
    pub fn of_signing_seed(seed: &[u8; 32]) -> Self {
        let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(seed)));
        Self::from_bytes(std::array::from_fn(|i| expanded[i]))
    }

    pub fn recipient(&self) -> Recipient {
        Recipient(curve25519_dalek::MontgomeryPoint::mul_base_clamped(*self.0).0)
    }

    pub fn open(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (ephemeral, ciphertext) = sealed.split_at_checked(32)?;
        let opened = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeR::Base,
            &<X25519 as Kem>::PrivateKey::from_bytes(&*self.0).ok()?,
            &Deserializable::from_bytes(ephemeral).ok()?,
            INFO,
            ciphertext,
            &[],
        );
        opened.ok().map(Zeroizing::new)
    }
}
