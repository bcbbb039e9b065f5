use std::sync::Arc;

use super::{Device, Identity, Settings};
use crate::fact::{Fact, Signer, file};
use crate::platform::{MemoryDisk, Platform};
use crate::trust::Standing;

/// What shows that a key belongs to a network. With the key, it is all that survives a wipe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credentials {
    pub charter: Fact,
    /// The enrollments from a root down to the key. Empty for a root.
    pub chain: Vec<Fact>,
}

impl Credentials {
    /// `None` unless it is a charter and then enrollments. Whether they are valid is for a device to judge.
    pub fn from_facts(facts: Vec<Fact>) -> Option<Self> {
        let (charter, chain) = facts.split_first()?;
        let in_shape =
            charter.as_charter().is_some() && chain.iter().all(|fact| fact.as_enrollment().is_some());
        in_shape.then(|| Self { charter: charter.clone(), chain: chain.to_vec() })
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let facts = file::entries(bytes).map(|entry| entry.and_then(Fact::decode).ok());
        Self::from_facts(facts.collect::<Option<_>>()?)
    }

    /// As a fact file.
    pub fn encode(&self) -> Vec<u8> {
        file::encode([&self.charter].into_iter().chain(&self.chain))
    }

    pub fn identity(self, signer: Arc<dyn Signer>) -> Identity {
        Identity { signer, charter: self.charter, chain: self.chain }
    }

    /// Whether a device with nothing but these would trust its own key. It is tried on one in memory, so that
    /// bad ones leave no trace.
    pub fn vouch_for(&self, signer: Arc<dyn Signer>) -> bool {
        let platform = Platform::on(Arc::new(MemoryDisk::default()));
        Device::open(platform, self.clone().identity(signer), Settings::default()).is_ok_and(|device| {
            device.status().is_ok_and(|status| status.standing == Standing::Trusted)
                && self.chain.iter().all(|fact| matches!(device.fact(&fact.id()), Ok(Some(_))))
        })
    }
}
