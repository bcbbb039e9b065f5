//! A device's signed word that it had caught up, and that a snapshot or a bundle holds all that it had accepted.

use serde::{Deserialize, Serialize};

use super::{Device, Error};
use crate::fact::bundle::{Contents, VOUCHER_BYTES};
use crate::fact::signature::Claim;
use crate::fact::{Key, Purpose, Signature, Signer};
use crate::platform::Disk;
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Snapshot, View, address};
use crate::trust::Trust;

/// Without it anyone could leave a revocation out of a snapshot or a bundle, and pass the rest off as caught up.
#[derive(Clone, Copy, Debug)]
pub struct Voucher {
    /// Who it says signed it.
    pub signer: Key,
    signature: Signature,
}

/// How the store stood before the first part of a whole bundle was exported or added. It shows at the end whether
/// a repair or a compaction has come between the parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct BundleStart {
    lineage: String,
    confirmed: bool,
}

impl Voucher {
    /// The one in a snapshot, not yet verified.
    pub fn of(snapshot: &Snapshot) -> Result<Option<Self>, Error> {
        Ok(snapshot.voucher()?.and_then(|bytes| Some(Self::from_bytes(&bytes.try_into().ok()?))))
    }

    pub fn from_bytes(bytes: &[u8; VOUCHER_BYTES]) -> Self {
        let signature = Signature(std::array::from_fn(|i| bytes[size_of::<Key>() + i]));
        Self { signer: Key(std::array::from_fn(|i| bytes[i])), signature }
    }

    pub fn to_bytes(&self) -> [u8; VOUCHER_BYTES] {
        let bytes = [&self.signer.0[..], &self.signature.0].concat();
        std::array::from_fn(|i| bytes[i])
    }

    pub(super) fn sign(signer: &dyn Signer, facts: &View) -> Result<Self, Error> {
        Ok(Self { signer: signer.key(), signature: signer.sign(&snapshot_message(facts)?)? })
    }

    pub(super) fn write(&self, snapshot: &dyn Disk) -> store::Result<()> {
        Snapshot::add_voucher(snapshot, self.to_bytes().into())
    }

    /// Whether it is for exactly the accepted facts and revoked keys of `facts`, and its signer is trusted.
    pub(super) fn holds_for(&self, facts: &View, trust: &Trust) -> store::Result<bool> {
        self.is_members_word(snapshot_message(facts)?, trust)
    }

    /// Whether a trusted root, admin or device has signed `message`.
    fn is_members_word(&self, message: Vec<u8>, trust: &Trust) -> store::Result<bool> {
        let claim = Claim { key: self.signer, message, signature: self.signature };
        Ok(claim.holds() && trust.member_grant(&self.signer)?.is_some())
    }
}

fn snapshot_message(facts: &View) -> store::Result<Vec<u8>> {
    let digest = facts.sum(&address::everything(), &Digest::default())?;
    Ok(Purpose::Snapshot.message(facts.network(), blake3::hash(&digest.to_bytes()).as_bytes()))
}

impl Device {
    /// Call it before exporting or adding the first part of a whole bundle.
    pub fn start_bundle(&self) -> Result<BundleStart, Error> {
        let (trust, store) = (self.trust()?, self.store());
        let confirmed = store.is_confirmed() && self.0.ledger.unvouched_subtrees(trust.view())?.is_empty();
        let start = BundleStart { lineage: store.lineage().to_string(), confirmed };
        Ok(trust.view().check().map(|()| start)?)
    }

    /// Signs for a bundle into which the caller has put every part of an [export](Device::export) since `start`.
    /// `None` unless the device has been a witness all that time.
    pub fn vouch_for_bundle(
        &self,
        start: &BundleStart,
        contents: &Contents,
    ) -> Result<Option<Voucher>, Error> {
        let now = self.start_bundle()?;
        if !(start.confirmed && now.confirmed && start.lineage == now.lineage) {
            return Ok(None);
        }
        let signature = self.0.identity.signer.sign(&Purpose::Bundle.message(self.network(), contents))?;
        Ok(Some(Voucher { signer: self.key(), signature }))
    }

    /// Counts the device as caught up, and says so, if a trusted root, admin or device signed `voucher` for these
    /// contents. The caller must have added every part since `start`, with no fact refused. The device stays stale.
    pub fn catch_up_from_bundle(
        &self,
        start: &BundleStart,
        contents: &Contents,
        voucher: &Voucher,
    ) -> Result<bool, Error> {
        let trust = self.trust()?;
        let counts = start.lineage == self.start_bundle()?.lineage
            && voucher.is_members_word(Purpose::Bundle.message(self.network(), contents), &trust)?;
        if counts {
            // Nothing looks for them again once the device has caught up.
            self.0.ledger.release_overdue()?;
            self.store().mark_caught_up(trust.view())?;
            self.store().notify();
        }
        Ok(counts)
    }
}
