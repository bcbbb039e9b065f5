//! Handing a leaving admin's keys over to a successor. The keys further down follow by themselves.

use std::sync::Arc;

use meetsync::fact::{Basis, Guardians, Key, Scope};
use meetsync::{MemberDecision, Standing, Takeover};
use meetsync_admin::{DeviceExt, HandoverNeeds};

use super::signing::when_stale;
use super::{Device, Owner};
use crate::Invitation;
use crate::error::Result;

/// How far a handover has come, as far as this device has heard.
#[derive(uniffi::Record)]
pub struct HandoverStatus {
    /// Revoking the leaver would cost nothing but its own subkeys. False too if it is not trusted here, or if this
    /// device is stale.
    pub complete: bool,
    /// The keys directly below the leaver that have yet to consent, or to be taken over.
    pub to_take_over: Vec<Key>,
    /// The keys that have yet to hear of the handover, and to pass on what they then sign.
    pub to_sign_again: Vec<Key>,
    /// The teams of which the leaver has a roster that is not in force, or an edit, with no copy.
    pub cut_short: Vec<Scope>,
}

/// What a person may have to do about handovers.
#[uniffi::remote(Record)]
pub struct HandoverNeeds {
    /// The coordinators, this device or admins that it has enrolled, with whom the admin of a narrower scope would fall.
    pub without_deputy: Vec<Key>,
    /// The others among them who have signed a roster or a raise that their deputy has not copied.
    pub ahead_of_deputy: Vec<Key>,
    /// Whether `plan_late_copy` has anything to show.
    pub has_late_copy: bool,
}

#[uniffi::export]
impl Device {
    /// Consents to the admin who signed `invitation` as the successor of this key's sponsor `leaver`. The consent
    /// travels by meetings. The key keeps its guardians, so `owner` is told of none; tell it also that the leaver can
    /// still revoke this key for ever.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(even_if_stale = false))]
    pub fn consent_to_successor(
        &self,
        leaver: Key,
        invitation: Arc<Invitation>,
        owner: Arc<dyn Owner>,
        even_if_stale: bool,
    ) -> Result<()> {
        let ask = || owner.agrees(invitation.sponsor(), Guardians::default()).unwrap_or(false);
        self.inner()?.consent_to_successor(&leaver, &invitation.ticket, when_stale(even_if_stale), ask)?;
        Ok(())
    }

    /// What `take_over` would sign for all the keys that have consented. Show a person all of it.
    pub fn plan_takeover(&self, leaver: Key) -> Result<Takeover> {
        Ok(self.inner()?.plan_takeover(&leaver)?)
    }

    /// Signs the plan that has this `basis`, for these of its keys. If the plan has changed since it was shown, this
    /// signs nothing and throws `Changed`.
    pub fn take_over(&self, leaver: Key, keys: Vec<Key>, basis: Basis) -> Result<Takeover> {
        Ok(self.inner()?.take_over(&leaver, &keys, basis)?)
    }

    /// What `copy_late` would sign: all that this device had signed under a leaver who was revoked before the device had
    /// followed the handover. Show a person all of it, since those keys may have been stolen since.
    pub fn plan_late_copy(&self) -> Result<Takeover> {
        Ok(self.inner()?.plan_late_copy()?)
    }

    /// As `take_over`, for the plan of a late copy. It needs a person's decision about each disputed member.
    #[uniffi::method(default(decisions = []))]
    pub fn copy_late(
        &self,
        keys: Vec<Key>,
        basis: Basis,
        decisions: Vec<MemberDecision>,
    ) -> Result<Takeover> {
        Ok(self.inner()?.copy_late_deciding(&keys, basis, &decisions)?)
    }

    /// Which coordinators have no standing deputy, and whether this device has a late copy to make. It works when stale.
    pub fn handover_needs(&self) -> Result<HandoverNeeds> {
        Ok(self.inner()?.handover_needs()?)
    }

    /// Revoke the leaver only once this is complete. It works when stale, and reads all that lies below the leaver.
    pub fn handover_status(&self, leaver: Key) -> Result<HandoverStatus> {
        let progress = self.inner()?.handover_progress(&leaver)?;
        Ok(HandoverStatus {
            complete: progress.preview.standing == Standing::Trusted && progress.is_complete(),
            to_take_over: progress.to_take_over.into_iter().collect(),
            to_sign_again: progress.to_sign_again.into_iter().collect(),
            cut_short: progress.cut_short,
        })
    }
}
