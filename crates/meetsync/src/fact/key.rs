//! Keys, ids and signatures.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use super::seal::Opener;

/// A fixed-size byte string: hex in text, raw in binary formats.
macro_rules! bytes_type {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $len]);

        impl Ord for $name {
            /// By its bytes. The first eight nearly always settle it, which saves a call of `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let head = |it: &Self| u64::from_be_bytes(it.0.as_chunks().0[0]);
                head(self).cmp(&head(other)).then_with(|| if self == other { Ordering::Equal } else { self.0.cmp(&other.0) })
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $len];
                hex::encode_to_slice(self.0, &mut digits).map_err(|_| fmt::Error)?;
                f.pad(str::from_utf8(&digits).map_err(|_| fmt::Error)?)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    serializer.serialize_bytes(&self.0)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    hex::deserialize(deserializer).map(Self)
                } else {
                    serde_bytes::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

bytes_type!(
    /// An Ed25519 public key: the name of a device.
    Key, 32
);
bytes_type!(
    /// The BLAKE3 hash of all of a fact's bytes, signatures included.
    FactId, 32
);
bytes_type!(
    /// An Ed25519 signature.
    Signature, 64
);
bytes_type!(
    /// A nonce that a device gives out, and that a signed request must include: see
    /// [`Device::challenge`](crate::Device::challenge).
    Challenge, 32
);
bytes_type!(
    /// The hash of what a person was shown. A call that is given it signs only while that still stands. It is part
    /// of no fact, and may differ between releases.
    Basis, 32
);

impl Basis {
    pub(crate) fn of(shown: &impl Hash) -> Self {
        struct Whole(blake3::Hasher);
        impl Hasher for Whole {
            fn write(&mut self, bytes: &[u8]) {
                self.0.update(bytes);
            }

            fn finish(&self) -> u64 {
                u64::from_le_bytes(self.0.finalize().as_bytes().as_chunks().0[0])
            }
        }
        let mut hasher = Whole(blake3::Hasher::new());
        shown.hash(&mut hasher);
        Self(hasher.0.finalize().into())
    }
}

/// A network is named by the id of its charter.
pub type NetworkId = FactId;

impl FactId {
    /// What a charter gives as its `via` and its network, since it cannot name itself.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) const NONE: Self = Self([0; 32]);

    /// The id of the fact with these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// The first eight bytes. Two ids can be ground to share them, so a match is only ever a hint.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn short(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|i| self.0[i]))
    }

    /// The first four bytes, by which a fact names the network with this id.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn network_tag(&self) -> [u8; 4] {
        std::array::from_fn(|i| self.0[i])
    }
}

/// Whatever holds a secret key: a [`SecretKey`], or a platform's key store.
pub trait Signer: Send + Sync {
    /// The public key.
    fn key(&self) -> Key;

    /// Pure Ed25519. The message is never longer than 16 KiB.
    fn sign(&self, message: &[u8]) -> Result<Signature, SignError>;

    /// Opens what a welcome has sealed to this key. A key store that can only sign leaves this out, and its
    /// device then gets the members' secret in its first meeting.
    fn unseal(&self, _sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        None
    }
}

/// Why nothing was signed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum SignError {
    /// The [`Signer`] failed, for this reason.
    #[error("the key store would not sign: {0}")]
    KeyStore(String),
    /// What was to be signed has no valid encoding.
    #[error(transparent)]
    Format(#[from] super::FormatError),
}

/// An Ed25519 secret key in memory.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

impl SecretKey {
    /// The seed must come from a secure source of randomness.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// The secret, for the app to keep.
    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }
}

impl Signer for SecretKey {
    fn key(&self) -> Key {
        Key(self.0.verification_key().into())
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        Ok(Signature(self.0.sign(message).to_bytes()))
    }

    fn unseal(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        Opener::of_signing_seed(&Zeroizing::new(self.seed())).open(sealed)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(of {:?})", self.key())
    }
}
