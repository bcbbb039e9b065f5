//! A device's signed word that it had caught up when it held exactly a snapshot's facts.

use super::Error;
use crate::fact::signature::Claim;
use crate::fact::{Key, Purpose, Signature, Signer};
use crate::platform::Disk;
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Snapshot, View, address};
use crate::trust::Trust;

/// Without it anyone could leave a revocation out of a snapshot, and pass the rest off as caught up.
#[derive(Clone, Copy, Debug)]
pub struct Voucher {
    /// Who it says signed it.
    pub signer: Key,
    signature: Signature,
}

impl Voucher {
    /// The one in a snapshot, not yet verified.
    pub fn of(snapshot: &Snapshot) -> Result<Option<Self>, Error> {
        Ok(snapshot.voucher()?.and_then(|bytes| {
            let (signer, signature) = bytes.split_first_chunk()?;
            Some(Self { signer: Key(*signer), signature: Signature(signature.try_into().ok()?) })
        }))
    }

    pub(super) fn sign(signer: &dyn Signer, facts: &View) -> Result<Self, Error> {
        Ok(Self { signer: signer.key(), signature: signer.sign(&message(facts)?)? })
    }

    pub(super) fn write(&self, snapshot: &dyn Disk) -> store::Result<()> {
        Snapshot::add_voucher(snapshot, [&self.signer.0[..], &self.signature.0].concat())
    }

    /// Whether it is for exactly these accepted facts and revoked keys, and they make its signer a trusted root, admin or device.
    pub(super) fn holds_for(&self, trust: &Trust) -> store::Result<bool> {
        let claim = Claim { key: self.signer, message: message(trust.view())?, signature: self.signature };
        Ok(claim.holds() && trust.member_grant(&self.signer)?.is_some())
    }
}

fn message(facts: &View) -> store::Result<Vec<u8>> {
    let digest = facts.sum(&address::everything(), &Digest::default())?;
    Ok(Purpose::Snapshot.message(facts.network(), blake3::hash(&digest.to_bytes()).as_bytes()))
}
