//! Invitations, requests and welcomes.

use std::sync::Arc;

use meetsync::fact::{Consent, Fact, FactId, Guardians, Key, Label, Role, Scope};
use meetsync::ticket::{self, Ticket, Welcome, WholeRequest};
use meetsync::{EarlierKey, Identity, LaterKeys, Terms};

use crate::device::signing::when_stale;
use crate::error::{MeetsyncError, Result};
use crate::{Device, Signer};

/// A sponsor's offer to enroll. The sponsor has signed it, but may be anyone, so show the user what it says.
#[derive(uniffi::Object)]
pub struct Invitation {
    charter: Fact,
    pub(crate) ticket: ticket::Invitation,
}

/// What a device asks of its sponsor. Compare `consent.key` with its screen, then call `Device.enroll_request`.
#[derive(uniffi::Record)]
pub struct Request {
    pub consent: Consent,
    /// What it would like to be called. Nothing signs this.
    pub name: Option<String>,
    /// In a rescue, the key that it had before, if each key has signed for the other. In a request of
    /// an earlier release only the old one has, as a thief can for anyone's request, so it is not given.
    pub old_key: Option<Key>,
}

#[uniffi::export]
impl Invitation {
    #[uniffi::constructor]
    pub fn read(text: String) -> Result<Self> {
        let ticket = ticket::Invitation::parse(&text)?;
        Ok(Self { charter: ticket.charter()?, ticket })
    }

    pub fn network(&self) -> FactId {
        self.charter.id()
    }

    pub fn sponsor(&self) -> Key {
        self.ticket.sponsor
    }

    /// Only a proposal. If the user agrees to it, pass it to `Signer.request`.
    pub fn guardians(&self) -> Guardians {
        self.ticket.guardians.clone()
    }
}

impl Device {
    fn may_have_been_admin(&self, key: &Key) -> Result<bool> {
        // A store that is damaged cannot tell, and that must not hold up its rescue.
        Ok(self.inner()?.may_have_been_admin(key).unwrap_or(true))
    }

    /// Returns the old key, in a rescue.
    fn check_request(&self, request: &ticket::Request, even_if_revoked: bool) -> Result<Option<Key>> {
        let old_key = request.check(self.network(), self.key())?;
        if let Some(old) = old_key.filter(|_| !even_if_revoked)
            && self.explain(old, None)?.is_revoked()
        {
            return Err(MeetsyncError::invalid(format!(
                "the request comes from whoever has the revoked key {old:.8}, and that may be its thief; go on \
                 only if the device is back in safe hands, and in front of you"
            )));
        }
        Ok(old_key)
    }
}

impl Invitation {
    /// All that a key knows of itself until it has met its sponsor.
    pub(crate) fn identity(&self, signer: &Signer) -> Identity {
        Identity {
            signer: signer.0.clone(),
            charter: self.charter.clone(),
            chain: Vec::new(),
            members_secret: None,
        }
    }
}

#[uniffi::export]
impl Signer {
    /// Answers an invitation, agreeing for good to `guardians`. Like `consent`, it is only for a fresh key. For a
    /// rescue, give the device's `old` one too, and the `device` itself, still open. Only that can tell that no team
    /// hangs from the old key. Without it, whoever revokes the new key is shown the old one, but does not end it unasked.
    #[uniffi::method(default(guardians = None, name = None, old = None, device = None))]
    pub fn request(
        &self,
        invitation: Arc<Invitation>,
        guardians: Option<Guardians>,
        name: Option<String>,
        old: Option<Arc<Signer>>,
        device: Option<Arc<Device>>,
    ) -> Result<String> {
        let (network, sponsor) = (invitation.network(), invitation.sponsor());
        let name = name.map(TryInto::try_into).transpose().map_err(MeetsyncError::invalid)?;
        let consent = self.consent(network, sponsor, guardians)?;
        let mut whole = WholeRequest::from(ticket::Request { network, sponsor, consent, name, rescue: None });
        if let Some(old) = old {
            whole.sign_rescue(&*old.0, &*self.0)?;
            if device.map_or(Ok(true), |device| device.may_have_been_admin(&old.key()))? {
                whole.mark_as_admins();
            }
        }
        Ok(whole.to_text())
    }

    /// Checks that a welcome enrolls this key, and gives the credentials in it, for `Device.join`. A key
    /// store cannot open the members' secret in it, so such a device must first meet one that knows its key.
    pub fn accept(&self, welcome: String) -> Result<Vec<u8>> {
        Ok(Welcome::parse(&welcome)?.credentials_for(self.0.clone())?.encode().to_vec())
    }
}

#[uniffi::export]
impl Device {
    /// An invitation to join under this key, good for any number of devices. It may propose guardians.
    #[uniffi::method(default(guardians = None))]
    pub fn invite(&self, guardians: Option<Guardians>) -> Result<String> {
        let Guardians { keys, quorum } = guardians.unwrap_or_default();
        let guardians = Guardians::new(keys, quorum);
        Ok(self.inner()?.invite(guardians)?.to_text())
    }

    /// Checks that a request is meant for this device, and signs nothing. It refuses the rescue of a revoked
    /// key, which its thief may ask for, unless `even_if_revoked`.
    // `even_if_revoked`: off by default, since the thief may be the one who asks. It gives a revoked tablet a new key
    // (gain not measured): use it only with the tablet in your hands. See
    // journal/bugs/bug-35-enroll-asks-nothing-for-a-known-key.md.
    #[uniffi::method(default(even_if_revoked = false))]
    pub fn read_request(&self, text: String, even_if_revoked: bool) -> Result<Request> {
        let whole = WholeRequest::read(&text)?;
        let (is_mutual, request) = (whole.succession().is_some(), whole.request);
        let old_key = self.check_request(&request, even_if_revoked)?.filter(|_| is_mutual);
        Ok(Request { consent: request.consent, name: request.name.map(|name| name.to_string()), old_key })
    }

    /// As `enroll`, for a request that `read_request` has accepted. If the device had another key, this says so, and
    /// whoever revokes the new key can end that one too. Such a device becomes an admin only of a `scope` that
    /// is given, and as a subkey it acts as this device, whichever it acted as before.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/agreement.md.
    // `even_if_known`: off by default, since the key's thief may be the one who asks. It gives a key a second sponsor
    // (gain not measured): use it only with its owner in front of you. See journal/bugs/bug-512-an-app-enrolls-a-known-key.md.
    // `even_if_revoked`: off by default, as in `read_request`. See journal/bugs/bug-754-an-app-rescues-a-revoked-key.md.
    #[uniffi::method(default(
        scope = None, even_if_stale = false, label = None, even_if_known = false, even_if_revoked = false
    ))]
    #[expect(clippy::too_many_arguments, reason = "apps give them by name")]
    pub fn enroll_request(
        &self,
        text: String,
        role: Role,
        scope: Option<Scope>,
        even_if_stale: bool,
        label: Option<Label>,
        even_if_known: bool,
        even_if_revoked: bool,
    ) -> Result<crate::Fact> {
        let (whole, terms) = (WholeRequest::read(&text)?, Terms { role, scope, label, allowance_mb: 0 });
        if whole.request.rescue.is_some() && role == Role::Admin && terms.scope.is_none() {
            return Err(MeetsyncError::invalid(
                "give the scope of a rescued admin: this device's own may be wider than her old key's",
            ));
        }
        self.inner()?.check_is_new(&whole.request.consent.key, even_if_known)?;
        // A revocation may have come while the admin compared the keys.
        self.check_request(&whole.request, even_if_revoked)?;
        Ok(self.inner()?.enroll_request(&whole, terms, when_stale(even_if_stale))?.into())
    }

    /// The keys that the device with `key` had before. If that device is stolen, show them all and revoke them too,
    /// but one that `was_admin` only on a person's word.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>> {
        Ok(self.inner()?.earlier_keys(key)?)
    }

    /// The keys that the device with `key` is said to have taken since. If that device is stolen, revoke `key` and
    /// then show these. Revoke one only on a person's word: the thief of `key` can have signed for anyone's.
    pub fn later_keys(&self, key: Key) -> Result<LaterKeys> {
        Ok(self.inner()?.later_keys(key)?)
    }

    /// The credentials of `key` as a text: for a further root, a subkey, or a device that cannot meet this one.
    pub fn welcome(&self, key: Key) -> Result<String> {
        Ok(Welcome::new(&self.inner()?.credentials(&key)?, &[key]).to_text())
    }
}
