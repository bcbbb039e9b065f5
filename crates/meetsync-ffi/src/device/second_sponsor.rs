//! Letting a key that is enrolled already take a second sponsor, which needs its owner's approval.

use std::sync::Arc;

use meetsync::fact::{Consent, Guardians, Key};
use meetsync::ticket::{Request, Ticket, WholeRequest};

use super::Device;
use super::signing::when_stale;
use crate::Invitation;
use crate::error::{AppError, Result};

/// The person whose device this is. It is called on the calling thread, and only if all else is in order.
#[uniffi::export(with_foreign)]
pub trait Owner: Send + Sync {
    /// Say that `sponsor`, those above it and `guardians` will be able to revoke this device for good, and return
    /// the person's answer. An exception counts as a no.
    fn agrees(&self, sponsor: Key, guardians: Guardians) -> Result<bool, AppError>;
}

#[uniffi::export]
impl Device {
    /// Agrees to a second sponsor: the admin who signed `invitation`, who must be trusted here and not be below
    /// this key. To move or to be promoted, use a fresh key instead.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(guardians = None, even_if_stale = false))]
    pub fn consent(
        &self,
        invitation: Arc<Invitation>,
        owner: Arc<dyn Owner>,
        guardians: Option<Guardians>,
        even_if_stale: bool,
    ) -> Result<Consent> {
        let Guardians { keys, quorum } = guardians.unwrap_or_default();
        let guardians = Guardians::new(keys, quorum);
        let ask = || owner.agrees(invitation.sponsor(), guardians.clone()).unwrap_or(false);
        Ok(self.inner()?.consent(&invitation.ticket, guardians.clone(), when_stale(even_if_stale), ask)?)
    }

    /// As `consent`, but as a text for the sponsor.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[uniffi::method(default(guardians = None, even_if_stale = false))]
    pub fn request(
        &self,
        invitation: Arc<Invitation>,
        owner: Arc<dyn Owner>,
        guardians: Option<Guardians>,
        even_if_stale: bool,
    ) -> Result<String> {
        let (network, sponsor) = (self.network(), invitation.sponsor());
        let consent = self.consent(invitation, owner, guardians, even_if_stale)?;
        let mut whole = WholeRequest::from(Request { network, sponsor, consent, name: None, rescue: None });
        whole.keep_key(None);
        Ok(whole.to_text())
    }
}
