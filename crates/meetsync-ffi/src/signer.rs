//! A device's key: in memory, or in the platform's key store.

use std::sync::Arc;

use meetsync::fact::{self, Consent, FactId, Guardians, Key, SecretKey, SignError, Signature};
use meetsync::platform::{Entropy, SystemEntropy};
use meetsync::ticket::WholeRequest;
use parking_lot::Mutex;
use zeroize::Zeroizing;

use crate::error::{AppError, MeetsyncError, Result};

/// An Ed25519 key that the app holds. It signs twice when a device opens and once for each thing that the
/// app asks to have signed, on the calling thread. A background thread signs bulletins, copies after a handover, the
/// device's earlier keys, and a new request after each link while the members' secret is missing. No meeting waits for it.
#[uniffi::export(with_foreign)]
pub trait KeyStore: Send + Sync {
    /// The 32 bytes of the public key.
    fn public_key(&self) -> Result<Vec<u8>, AppError>;
    /// The 64 bytes of a pure Ed25519 signature (RFC 8032) of `message`.
    fn sign(&self, message: Vec<u8>) -> Result<Vec<u8>, AppError>;
}

/// The key of a device.
#[derive(uniffi::Object)]
pub struct Signer(pub(crate) Arc<dyn fact::Signer>, pub(crate) LastRequest);

/// The request with which this key has taken another's place, if this object has made one. Opening a device saves it.
type LastRequest = Mutex<Option<WholeRequest>>;

/// A new secret for `Signer.from_seed`. The app must keep it, and keep it secret.
#[uniffi::export]
pub fn random_seed() -> Result<Vec<u8>> {
    Ok(SystemEntropy.seed().map_err(meetsync::Error::Entropy)?.into())
}

#[uniffi::export]
impl Signer {
    /// A key in memory, from a secret of 32 bytes.
    #[uniffi::constructor]
    pub fn from_seed(seed: Vec<u8>) -> Result<Self> {
        let seed = Zeroizing::new(seed);
        let seed = seed[..].try_into().map_err(|_| MeetsyncError::invalid("a seed must be 32 bytes"))?;
        Ok(Self(Arc::new(SecretKey::from_seed(seed)), LastRequest::default()))
    }

    /// A key whose secret never enters this library.
    #[uniffi::constructor]
    pub fn from_key_store(store: Arc<dyn KeyStore>) -> Result<Self> {
        let key = store.public_key().map_err(|error| SignError::KeyStore(error.to_string()))?;
        let key = key.try_into().map_err(|_| {
            SignError::KeyStore("its public key is not 32 bytes; give the raw Ed25519 key".into())
        })?;
        Ok(Self(Arc::new(Delegated { key: Key(key), store }), LastRequest::default()))
    }

    pub fn key(&self) -> Key {
        self.0.key()
    }

    /// Agrees to be enrolled by `sponsor`, who passes the result to `Device.enroll`. A quorum of the
    /// guardians, if any are named, can revoke this key without the sponsor.
    ///
    /// Only for a fresh key: a consent gives away the right to revoke for good, even if it is never used. A key
    /// that is enrolled already uses `Device.consent`.
    #[uniffi::method(default(guardians = None))]
    pub fn consent(&self, network: FactId, sponsor: Key, guardians: Option<Guardians>) -> Result<Consent> {
        let Guardians { keys, quorum } = guardians.unwrap_or_default();
        Ok(Consent::sign(&*self.0, network, sponsor, Guardians::new(keys, quorum))?)
    }
}

struct Delegated {
    key: Key,
    store: Arc<dyn KeyStore>,
}

impl fact::Signer for Delegated {
    fn key(&self) -> Key {
        self.key
    }

    /// Checks the signature here: a wrong one would otherwise show only on other devices, as failed meetings.
    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        let bytes =
            self.store.sign(message.into()).map_err(|error| SignError::KeyStore(error.to_string()))?;
        let holds = |signature: &Signature| self.key.has_signed(message, signature);
        bytes.try_into().ok().map(Signature).filter(holds).ok_or_else(|| {
            SignError::KeyStore("its signature does not fit its public key; sign with pure Ed25519".into())
        })
    }
}
