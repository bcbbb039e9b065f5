//! Credentials are a fact file: the charter, and then the enrollments from a root down to one key.

use meetsync::Identity;
use meetsync::fact::{Fact, Key, file};

use super::Device;
use crate::Signer;
use crate::error::{MeetsyncError, Result};

#[uniffi::export]
impl Device {
    /// What the device with `key` needs for `Device.open`: the charter, and its chain. They are not secret.
    pub fn credentials(&self, key: Key) -> Result<Vec<u8>> {
        let device = self.inner()?;
        Ok(file::encode([device.charter()].into_iter().chain(&device.chain(&key)?)))
    }
}

pub(super) fn identity(signer: &Signer, credentials: &[u8]) -> Result<Identity> {
    let advice = "ask the sponsor for this key's credentials";
    let facts = file::entries(credentials).map(|entry| entry.and_then(Fact::decode));
    let facts = facts.collect::<Result<Vec<_>, _>>();
    let facts =
        facts.map_err(|error| MeetsyncError::invalid(format!("bad credentials ({error}); {advice}")))?;
    match facts.split_first() {
        Some((charter, chain)) if facts.last().is_some_and(|last| enrolls(last, signer.key())) => {
            Ok(Identity { signer: signer.0.clone(), charter: charter.clone(), chain: chain.to_vec() })
        }
        _ => Err(MeetsyncError::invalid(format!("the credentials do not enroll this key; {advice}"))),
    }
}

fn enrolls(fact: &Fact, key: Key) -> bool {
    fact.as_enrollment().is_some_and(|enrollment| enrollment.key == key)
        || fact.as_charter().is_some_and(|charter| charter.roots.contains(&key))
}
