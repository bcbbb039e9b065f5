//! An attestation: a device's signed statement that it had caught up, and that a snapshot or a bundle holds all the
//! facts that it had accepted. The attestation also names the keys from which alone that device has its knowledge.

use crate::device::Error;
use crate::fact::signature::Claim;
use crate::fact::{Key, NetworkId, Purpose, Signature, Signer};
use crate::ingest::LedgerView;
use crate::meeting::Hearsay;
use crate::platform::Disk;
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Snapshot, Subtree, View, address};
use crate::trust::Trust;

/// Without an attestation, anyone could leave a revocation out of a snapshot or a bundle, and pass the rest off as
/// complete.
#[derive(Clone, Debug)]
pub struct Attestation {
    /// The key that is said to have signed it.
    pub signer: Key,
    signature: Signature,
    /// The keys whose thief could be the source of all that the signer knew, as in its [`Hearsay`].
    pub repeats: Subtree,
}

impl Attestation {
    /// The attestation in a snapshot, not yet verified.
    pub fn of(snapshot: &Snapshot) -> Result<Option<Self>, Error> {
        Ok(snapshot.attestation()?.and_then(|bytes| Self::from_bytes(&bytes)))
    }

    /// A key, a signature, and the keys that are repeated. Bytes after the last whole key are ignored.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (signer, rest) = bytes.split_first_chunk()?;
        let (signature, rest) = rest.split_first_chunk()?;
        let repeats = rest.as_chunks().0.iter().take(Hearsay::MAX_KEYS).copied().map(Key).collect();
        Some(Self { signer: Key(*signer), signature: Signature(*signature), repeats })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        with_keys([&self.signer.0[..], &self.signature.0].concat(), &self.repeats)
    }

    pub fn for_bundle(
        signer: &dyn Signer,
        repeats: &Subtree,
        network: NetworkId,
        contents: &[u8; 32],
    ) -> Result<Self, Error> {
        Self::sign(signer, repeats, Purpose::Bundle.message(network, contents))
    }

    /// Whether it is well signed for a bundle with these contents.
    pub fn is_for_bundle(&self, network: NetworkId, contents: &[u8; 32]) -> bool {
        let message = with_keys(Purpose::Bundle.message(network, contents), &self.repeats);
        self.signer.has_signed(&message, &self.signature)
    }

    /// Whether it is for a bundle with these contents, and its signer is trusted.
    pub fn holds_for_bundle(&self, contents: &[u8; 32], trust: &LedgerView) -> store::Result<bool> {
        self.is_signed_by_member(Purpose::Bundle.message(trust.view().network(), contents), trust)
    }

    /// The keys whose thief could be the source of all that it vouches for: those that are repeated, and the signer's chain.
    pub fn sources(&self, trust: &Trust) -> store::Result<Subtree> {
        let chain = trust.member_grant(&self.signer)?.map(|grant| grant.subtree()).unwrap_or_default();
        Ok(Hearsay::that_fit(self.repeats.iter().chain(chain.iter())))
    }

    pub(in crate::device) fn for_snapshot(
        signer: &dyn Signer,
        repeats: &Subtree,
        facts: &View,
    ) -> Result<Self, Error> {
        Self::sign(signer, repeats, snapshot_message(facts)?)
    }

    fn sign(signer: &dyn Signer, repeats: &Subtree, message: Vec<u8>) -> Result<Self, Error> {
        let repeats = Hearsay::that_fit(repeats.iter());
        Ok(Self { signer: signer.key(), signature: signer.sign(&with_keys(message, &repeats))?, repeats })
    }

    pub(in crate::device) fn write(&self, snapshot: &dyn Disk) -> store::Result<()> {
        Snapshot::add_attestation(snapshot, self.to_bytes())
    }

    /// Whether it is for exactly the accepted facts and revoked keys of `facts`, and its signer is trusted.
    pub(in crate::device) fn holds_for(&self, facts: &View, trust: &LedgerView) -> store::Result<bool> {
        self.is_signed_by_member(snapshot_message(facts)?, trust)
    }

    /// Whether a trusted root, admin or device has signed `message`, and the disk has declined no revocation on its chain.
    fn is_signed_by_member(&self, message: Vec<u8>, trust: &LedgerView) -> store::Result<bool> {
        let claim =
            Claim { key: self.signer, message: with_keys(message, &self.repeats), signature: self.signature };
        Ok(claim.holds() && trust.is_sound_member(&self.signer)?)
    }
}

fn with_keys(mut bytes: Vec<u8>, keys: &[Key]) -> Vec<u8> {
    bytes.extend(keys.iter().flat_map(|key| key.0));
    bytes
}

/// No item stands for the revocation of a key with no live enrollment, so the revoked keys are named too.
fn snapshot_message(facts: &View) -> store::Result<Vec<u8>> {
    let mut contents = blake3::Hasher::new_derive_key("meetsync 3 snapshot");
    contents.update(&facts.sum(&address::everything(), &Digest::default())?.to_bytes());
    facts.visit_revoked(|key| _ = contents.update(&key.0))?;
    Ok(Purpose::Snapshot.message(facts.network(), contents.finalize().as_bytes()))
}
