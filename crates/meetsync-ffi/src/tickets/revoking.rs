//! Petitions, cosignatures, bundles and papers.

use meetsync::fact::{self, Cosignature, Key};
use meetsync::ticket::{Cosigned, Petition, Ticket};
use meetsync::{RevocationPlan, Standing};
use meetsync_admin::bundle::{self, Bundle, Paper};
use meetsync_admin::{DeviceExt, UrgentChoice, fact_file};

use crate::error::{MeetsyncError, Result};
use crate::{Device, Fact};

#[uniffi::export]
impl Device {
    /// Asks the guardians to agree to a plan of this device's.
    pub fn petition(&self, plan: RevocationPlan) -> String {
        Petition { network: self.network(), plan }.to_text()
    }

    /// The plan to show to a guardian. It signs nothing.
    pub fn read_petition(&self, text: String) -> Result<RevocationPlan> {
        Ok(Petition::parse(&text)?.plan_in(self.network())?)
    }

    /// As `cosign`, but as a text for the device that asked.
    // `even_if`: off by default, since the key that asks may be a thief's, and a revocation is final. It lets an
    // honest key that is cut off petition (gain not measured): use it only if you know who asks. See
    // journal/bugs/bug-37-who-asks-a-guardian.md.
    #[uniffi::method(default(even_if = None))]
    pub fn answer_petition(&self, plan: RevocationPlan, even_if: Option<Standing>) -> Result<String> {
        Ok(Cosigned { cosignature: self.cosign(plan.clone(), even_if)?, plan }.to_text())
    }

    /// The same plan, by an enrollment that names `guardian`, if there is one. A key can have other guardians under each
    /// sponsor, so give an answer the plan for its signer before `is_genuine`, and count answers by plan.
    pub fn plan_for_guardian(&self, plan: RevocationPlan, guardian: Key) -> Result<RevocationPlan> {
        Ok(self.inner()?.plan_for_guardian(plan, &guardian)?)
    }

    /// Whether a guardian has signed this answer. Anyone can write one in any name, so ask before showing or keeping it.
    pub fn is_genuine(&self, answer: Cosigned) -> Result<bool> {
        Ok(self.inner()?.is_genuine(&answer)?)
    }

    /// The revocations of `keys`, and of their devices' earlier keys. Each is in force on any device that is handed it.
    /// If the earlier keys cannot be read, it throws `IncompleteBundle`, which holds the rest.
    pub fn bundle(&self, keys: Vec<Key>) -> Result<String> {
        let export =
            self.inner()?.export_urgent(&UrgentChoice { keys: keys.clone(), ..Default::default() })?;
        if keys.is_empty() || export.left_out > 0 {
            return Err(MeetsyncError::invalid(
                "name at least one revoked key, and no more than fit in 1 MiB",
            ));
        }
        let bundle = Bundle { bytes: encode(&export.facts)? }.to_text();
        if export.unsearched.is_empty() {
            return Ok(bundle);
        }
        let reason = "a read failed, so the bundle may lack the revocations of earlier keys; hand on the `bundle` in this \
            error all the same, and make another later or on another device";
        Err(MeetsyncError::IncompleteBundle { bundle, unsearched: export.unsearched, reason: reason.into() })
    }

    /// As `revoke`, but it stores nothing. Whoever has the text can revoke the key, so it is a secret.
    /// It also covers the `to_end` of `unrevoked_earlier_keys`, so show those first.
    #[uniffi::method(default(cosignatures = []))]
    pub fn paper(&self, plan: RevocationPlan, cosignatures: Vec<Cosignature>) -> Result<String> {
        let device = self.inner()?;
        let mut facts = device.revoke_later(&plan, cosignatures)?;
        for old in device.unrevoked_earlier_keys(plan.key)?.to_end {
            facts.extend(device.revoke_later(&device.plan_revocation(old)?, Vec::new())?);
        }
        Ok(Paper { bundle: encode(&facts)? }.to_text())
    }
}

/// A guardian's answer, not yet verified, for `Device.is_genuine` and then `Device.revoke`.
#[uniffi::export]
pub fn read_cosignature(text: String) -> Result<Cosigned> {
    Ok(Cosigned::parse(&text)?)
}

/// The facts of a bundle, not yet verified. Give them to `Device.add_facts`, all in one call.
#[uniffi::export]
pub fn read_bundle(text: String) -> Result<Vec<Fact>> {
    decode(&Bundle::parse(&text)?.bytes)
}

/// As `read_bundle`. A paper's revocation is in force nowhere yet, so ask the user before adding it.
#[uniffi::export]
pub fn read_paper(text: String) -> Result<Vec<Fact>> {
    decode(&Paper::parse(&text)?.bundle)
}

fn encode(facts: &[fact::Fact]) -> Result<Vec<u8>> {
    bundle::encode(facts).map_err(MeetsyncError::invalid)
}

fn decode(bytes: &[u8]) -> Result<Vec<Fact>> {
    let mut facts = Vec::new();
    for part in bundle::Reader::new(bytes).map_err(MeetsyncError::invalid)? {
        for entry in fact_file::entries(&part.map_err(MeetsyncError::invalid)?) {
            facts.push(entry.and_then(fact::Fact::decode).map_err(MeetsyncError::invalid)?.into());
        }
    }
    Ok(facts)
}
