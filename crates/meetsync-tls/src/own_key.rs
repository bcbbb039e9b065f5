//! A device's signer as rustls wants it. What TLS 1.3 signs begins with 64 spaces, so it can be no fact or request.

use std::fmt;
use std::sync::Arc;

use meetsync::fact::Signer;
use rustls::sign::{self, CertifiedKey, SigningKey};
use rustls::{OtherError, SignatureAlgorithm, SignatureScheme};

use crate::ED25519_INFO;

#[derive(Clone)]
struct OwnKey(Arc<dyn Signer>);

pub fn certified(signer: Arc<dyn Signer>) -> Arc<CertifiedKey> {
    let info = [&ED25519_INFO[..], &signer.key().0].concat();
    Arc::new(CertifiedKey::new(vec![info.into()], Arc::new(OwnKey(signer))))
}

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl sign::Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        Ok(self.0.sign(message).map_err(|error| OtherError(Arc::new(error)))?.0.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl fmt::Debug for OwnKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "OwnKey({:?})", self.0.key())
    }
}
