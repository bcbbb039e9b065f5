//! The keys that one device has had. Each has signed for the next, and the last has signed for them all, so nobody can
//! put a key on a trail without both its secret and that of the device's present key.

use serde::{Deserialize, Serialize};

use super::{Key, NetworkId, Purpose, RescueProof, SignError, Signature, Signer};

/// What a device knew of a key when it gave that up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum KeyUse {
    /// It had not heard of an enrollment. There may be one all the same.
    Unused = 0,
    /// It was an admin's, or the device may have forgotten that it was. A team may hang from it.
    Admin = 1,
    /// It was a device's or a subkey's.
    Member = 2,
}

/// One earlier key, with its signature for the key that followed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub proof: RescueProof,
    pub used_as: KeyUse,
}

impl Step {
    pub const BYTES: usize = 32 + 64 + 1;

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let (old, rest) = bytes.split_first_chunk()?;
        let (signature, [used_as]) = rest.split_first_chunk()? else { return None };
        let used_as =
            [KeyUse::Unused, KeyUse::Admin, KeyUse::Member].into_iter().find(|one| *one as u8 == *used_as)?;
        Some(Self { proof: RescueProof { old: Key(*old), signature: Signature(*signature) }, used_as })
    }

    pub fn encode(&self) -> Vec<u8> {
        [&self.proof.old.0[..], &self.proof.signature.0, &[self.used_as as u8]].concat()
    }
}

/// Its bytes are the new key, its signature, and the steps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Trail {
    pub new: Key,
    signature: Signature,
    /// The latest first.
    pub steps: Vec<Step>,
}

impl Trail {
    /// The kind of the fact in which the new key's sponsor passes the trail on.
    pub const KIND: u8 = 11;
    /// A request must fit a QR code.
    pub const MAX_STEPS: usize = 8;

    pub fn sign(new: &dyn Signer, network: NetworkId, steps: Vec<Step>) -> Result<Self, SignError> {
        Ok(Self { new: new.key(), signature: new.sign(&message(network, &steps))?, steps })
    }

    pub fn encode(&self) -> Vec<u8> {
        self.new
            .0
            .into_iter()
            .chain(self.signature.0)
            .chain(self.steps.iter().flat_map(Step::encode))
            .collect()
    }

    /// `None` unless it is well-formed. See also [`Self::holds`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (new, rest) = bytes.split_first_chunk()?;
        let (signature, steps) = rest.split_first_chunk()?;
        let (steps @ [_, ..], []) = steps.as_chunks() else { return None };
        if steps.len() > Self::MAX_STEPS {
            return None;
        }
        let steps = steps.iter().map(Step::decode).collect::<Option<_>>()?;
        Some(Self { new: Key(*new), signature: Signature(*signature), steps })
    }

    /// Whether every signature is good.
    pub fn holds(&self, network: NetworkId) -> bool {
        let next_keys = [self.new].into_iter().chain(self.steps.iter().map(|step| step.proof.old));
        self.new.has_signed(&message(network, &self.steps), &self.signature)
            && self.steps.iter().zip(next_keys).all(|(step, next)| step.proof.is_to(network, next))
    }
}

fn message(network: NetworkId, steps: &[Step]) -> Vec<u8> {
    Purpose::Trail.message(network, &steps.iter().flat_map(Step::encode).collect::<Vec<_>>())
}
