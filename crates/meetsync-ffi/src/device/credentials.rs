//! Credentials are the members' secret, the charter, and the enrollments from a root down to one key.

use meetsync::fact::{Fact, Key};
use meetsync::{Credentials, CredentialsError, Identity};

use super::Device;
use crate::Signer;
use crate::error::{MeetsyncError, Result};

#[uniffi::export]
impl Device {
    /// What the device with `key` needs for `Device.open`: the charter, its chain and, if the key is trusted
    /// and no subkey, the members' secret. Keep them as private as a key; `Device.welcome` is safe to show.
    pub fn credentials(&self, key: Key) -> Result<Vec<u8>> {
        Ok(self.inner()?.credentials(&key)?.encode().to_vec())
    }
}

/// The facts in credentials, not yet verified. Give them to `Device.add_facts` to tell a device of that key.
#[uniffi::export]
pub fn read_credentials(credentials: Vec<u8>) -> Result<Vec<crate::Fact>> {
    let Credentials { charter, chain, .. } =
        Credentials::decode(&credentials).map_err(|error| MeetsyncError::invalid(error.to_string()))?;
    Ok([charter].into_iter().chain(chain).map(Into::into).collect())
}

pub(super) fn identity(signer: &Signer, credentials: &[u8]) -> Result<Identity> {
    let advice = "ask the sponsor for this key's credentials";
    match Credentials::decode(credentials) {
        Ok(held) if enrolls(held.chain.last().unwrap_or(&held.charter), signer.key()) => {
            Ok(held.identity(signer.0.clone()))
        }
        Ok(_) => Err(MeetsyncError::invalid(format!("the credentials do not enroll this key; {advice}"))),
        Err(error @ CredentialsError::Damaged) => Err(MeetsyncError::invalid(format!("{error}; {advice}"))),
        Err(error) => Err(MeetsyncError::invalid(error.to_string())),
    }
}

pub(super) fn decode(credentials: &[u8]) -> Result<Credentials> {
    Credentials::decode(credentials).map_err(|error| MeetsyncError::invalid(error.to_string()))
}

fn enrolls(fact: &Fact, key: Key) -> bool {
    fact.as_enrollment().is_some_and(|enrollment| enrollment.key == key)
        || fact.as_charter().is_some_and(|charter| charter.roots.contains(&key))
}
