//! An attestation: a device's signed statement that it had caught up, and that a snapshot or a bundle holds
//! all that it had accepted.

use super::Error;
use crate::fact::signature::Claim;
use crate::fact::{Key, NetworkId, Purpose, Signature, Signer};
use crate::ingest::Ledger;
use crate::platform::Disk;
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Snapshot, Subtree, View, address};
use crate::trust::Trust;

/// A key and a signature.
const ATTESTATION_BYTES: usize = 96;

/// Without it anyone could leave a revocation out of a snapshot or a bundle, and pass the rest off as caught up.
#[derive(Clone, Copy, Debug)]
pub struct Attestation {
    /// Who it says signed it.
    pub signer: Key,
    signature: Signature,
}

impl Attestation {
    /// The one in a snapshot, not yet verified.
    pub fn of(snapshot: &Snapshot) -> Result<Option<Self>, Error> {
        Ok(snapshot.attestation()?.and_then(|bytes| Some(Self::from_bytes(&bytes.try_into().ok()?))))
    }

    pub fn from_bytes(bytes: &[u8; ATTESTATION_BYTES]) -> Self {
        let signature = Signature(std::array::from_fn(|i| bytes[size_of::<Key>() + i]));
        Self { signer: Key(std::array::from_fn(|i| bytes[i])), signature }
    }

    pub fn to_bytes(self) -> [u8; ATTESTATION_BYTES] {
        let bytes = [&self.signer.0[..], &self.signature.0].concat();
        std::array::from_fn(|i| bytes[i])
    }

    pub fn for_bundle(signer: &dyn Signer, network: NetworkId, contents: &[u8; 32]) -> Result<Self, Error> {
        Ok(Self {
            signer: signer.key(),
            signature: signer.sign(&Purpose::Bundle.message(network, contents))?,
        })
    }

    /// Whether it is for a bundle with these contents, and its signer is trusted.
    pub fn holds_for_bundle(
        &self,
        contents: &[u8; 32],
        ledger: &Ledger,
        trust: &Trust,
    ) -> store::Result<bool> {
        self.is_signed_by_member(Purpose::Bundle.message(trust.view().network(), contents), ledger, trust)
    }

    /// The signer, and the keys whose thief could have enrolled it.
    pub fn keys_above_signer(&self, trust: &Trust) -> store::Result<Subtree> {
        Ok(trust.member_grant(&self.signer)?.map(|grant| grant.subtree()).unwrap_or_default())
    }

    pub(super) fn sign(signer: &dyn Signer, facts: &View) -> Result<Self, Error> {
        Ok(Self { signer: signer.key(), signature: signer.sign(&snapshot_message(facts)?)? })
    }

    pub(super) fn write(&self, snapshot: &dyn Disk) -> store::Result<()> {
        Snapshot::add_attestation(snapshot, self.to_bytes().into())
    }

    /// Whether it is for exactly the accepted facts and revoked keys of `facts`, and its signer is trusted.
    pub(super) fn holds_for(&self, facts: &View, ledger: &Ledger, trust: &Trust) -> store::Result<bool> {
        self.is_signed_by_member(snapshot_message(facts)?, ledger, trust)
    }

    /// Whether a trusted root, admin or device has signed `message`, and the disk has declined no revocation on its chain.
    fn is_signed_by_member(&self, message: Vec<u8>, ledger: &Ledger, trust: &Trust) -> store::Result<bool> {
        let claim = Claim { key: self.signer, message, signature: self.signature };
        let Some(grant) = trust.member_grant(&self.signer)? else { return Ok(false) };
        Ok(claim.holds() && ledger.declined().first_on(trust.view(), &grant.subtree())?.is_none())
    }
}

fn snapshot_message(facts: &View) -> store::Result<Vec<u8>> {
    let digest = facts.sum(&address::everything(), &Digest::default())?;
    Ok(Purpose::Snapshot.message(facts.network(), blake3::hash(&digest.to_bytes()).as_bytes()))
}
