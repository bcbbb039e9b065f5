//! Invitations, requests and welcomes.

use std::sync::Arc;

use meetsync::fact::{Consent, Fact, FactId, Guardians, Key, KeyUse, Label, Role, Scope};
use meetsync::ticket::{self, Ticket, Welcome, WholeRequest};
use meetsync::{
    EarlierKey, EarlierKeys, Error, Identity, LaterKeys, MovePlan, ReplacedKeys, RequestReview, Standing,
    Terms,
};
use meetsync_admin::{DeviceExt, UrgentChoice};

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
    fn review(&self, whole: &WholeRequest, even_if_revoked: bool) -> Result<RequestReview> {
        whole.request.check(self.network(), self.key())?;
        let review = self.inner()?.review_requests(std::slice::from_ref(whole))?.swap_remove(0);
        review.check_not_revoked(even_if_revoked).map_err(Error::from)?;
        Ok(review)
    }

    /// A store that is damaged cannot tell, and that must not hold up its rescue.
    fn revoked_among(&self, keys: &[Key]) -> Vec<Key> {
        let standing = |key: &Key| -> Result<Standing> { Ok(self.inner()?.inspect()?.standing(key)?) };
        keys.iter().filter(|key| matches!(standing(key), Ok(Standing::Revoked))).copied().collect()
    }

    /// The plan, if the move may go on.
    fn agreed_move(
        &self,
        invitation: &Invitation,
        last: Option<&WholeRequest>,
        despite_risks: bool,
    ) -> Result<MovePlan> {
        let plan = match self.inner()?.plan_move(&invitation.ticket.sponsor_in(self.network())?, last) {
            // A store that is damaged cannot tell, and that must not hold up its rescue.
            Err(Error::Disk(_)) if despite_risks => MovePlan {
                standing: Standing::Unknown,
                used_as: KeyUse::Admin,
                subkeys: Vec::new(),
                revoked_subkeys: Vec::new(),
                risks: Vec::new(),
            },
            plan => plan?,
        };
        match plan.risks.first().filter(|_| !despite_risks) {
            Some(risk) => Err(MeetsyncError::invalid(format!(
                "{risk}; if the user agrees all the same, say `give_up_key`"
            ))),
            None => Ok(plan),
        }
    }

    /// Gives the revocations for the request to carry.
    fn revoke_subkeys(&self, plan: MovePlan) -> Result<Vec<Fact>> {
        let (device, mut revocations) = (self.inner()?, Vec::new());
        for key in plan.subkeys {
            revocations.push(device.revoke(&device.plan_revocation(key)?, Vec::new())?);
        }
        if !plan.revoked_subkeys.is_empty() {
            let choice = UrgentChoice { keys: plan.revoked_subkeys, ..Default::default() };
            revocations.extend(device.export_urgent(&choice)?.facts);
        }
        Ok(revocations)
    }
}

/// A full or failing disk must not hold up a rescue.
pub(crate) fn save_request(device: &meetsync::Device, request: &WholeRequest) {
    if let Err(error) = device.save_request(request) {
        tracing::warn!(%error, "could not save the request; give it to `pass_on_earlier_keys` after the next start");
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
    /// move or a rescue, show `Device.plan_move` first. Then give the `old` key, the `last_request` that this made, and
    /// the `device` itself, still open, whose subkeys this revokes. Save the new key with its request, and erase the old.
    /// Then open the same folder with `Device.open_invited`. The request has room for about four of those revocations, so
    /// show the sponsor `Device.bundle` of the plan's `subkeys` too, unless the two meet at once.
    /// Without the device it needs `last_request`, and the old key counts as an admin's, which needs a revocation of its own.
    // `give_up_key`: off by default, since an erased secret is gone for good. It goes on despite the plan's risks (no
    // gain to measure): use it once the user has seen them. See journal/decisions/one-secret.md.
    #[uniffi::method(default(
        guardians = None, name = None, old = None, device = None, last_request = None, give_up_key = false
    ))]
    #[expect(clippy::too_many_arguments, reason = "apps give them by name")]
    pub fn request(
        &self,
        invitation: Arc<Invitation>,
        guardians: Option<Guardians>,
        name: Option<String>,
        old: Option<Arc<Signer>>,
        device: Option<Arc<Device>>,
        last_request: Option<String>,
        give_up_key: bool,
    ) -> Result<String> {
        let (network, sponsor) = (invitation.network(), invitation.sponsor());
        let name = name.map(TryInto::try_into).transpose().map_err(MeetsyncError::invalid)?;
        let consent = self.consent(network, sponsor, guardians)?;
        let mut whole = WholeRequest::from(ticket::Request { network, sponsor, consent, name, rescue: None });
        if let Some(old) = old {
            let last = last_request.as_deref().map(WholeRequest::read).transpose()?;
            if device.as_ref().is_some_and(|device| device.key() != old.key()) {
                return Err(MeetsyncError::invalid("the device must be open with the old key"));
            }
            if device.is_none() {
                // A root has made no request, and any other key's names its network.
                let own = last.as_ref().filter(|last| last.request.consent.key == old.key()).ok_or_else(|| {
                    MeetsyncError::invalid("give the `device`, or the `last_request` of the old key, so that it is not erased for nothing")
                })?;
                if invitation.ticket.sponsor_in(own.request.network)? == old.key() {
                    return Err(meetsync::Error::from(meetsync::CallerError::UnfitSponsor(sponsor)).into());
                }
            }
            let plan = |device: &Device| device.agreed_move(&invitation, last.as_ref(), give_up_key);
            let used_as = device.as_deref().map(plan).transpose()?.map_or(KeyUse::Admin, |plan| plan.used_as);
            whole.follow(&*old.0, used_as, last.as_ref(), &*self.0)?;
            let guardians = &whole.request.consent.guardians.keys;
            whole.check_guardians(
                &device.as_ref().map(|it| it.revoked_among(guardians)).unwrap_or_default(),
            )?;
            // A key store may refuse, or take any time while meetings go on. So the revocations come last, by a new plan.
            if let Some(device) = device {
                let plan = plan(&device)?;
                save_request(&device.inner()?, &whole);
                whole.carry(&device.revoke_subkeys(plan)?);
            }
            *self.1.lock() = Some(whole.clone());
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
        let (review, request) = (self.review(&whole, even_if_revoked)?, whole.request);
        let old_key = review.old.filter(|_| review.inherits);
        Ok(Request { consent: request.consent, name: request.name.map(|name| name.to_string()), old_key })
    }

    /// As `enroll`, for a request that `read_request` has accepted. If the device had another key, this says so: show
    /// `unrevoked_earlier_keys` next. Such a device becomes an admin only of a `scope` that
    /// is given, and as a subkey it acts as this device, whichever it acted as before.
    // `even_if_stale`: off by default, since the device may have missed a revocation. It signs without a meeting
    // (gain not measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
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
        let whole = WholeRequest::read(&text)?;
        let terms = Terms { scope, label, even_if_known, even_if_revoked, ..Terms::new(role) };
        let review = self.review(&whole, even_if_revoked)?;
        if review.old.is_some() && role == Role::Admin && terms.scope.is_none() {
            return Err(Error::from(meetsync::CallerError::ScopeNeeded).into());
        }
        Ok(self.inner()?.enroll_request(&whole, terms, when_stale(even_if_stale))?.into())
    }

    /// Tells the admins of this device's trusted earlier keys, if no sponsor has, and says whether it has signed. The device
    /// does that by itself, from the request that is saved in its folder. Call it with the request that its key has made if the
    /// folder may lack that: after a wipe, or after a move that was made without the open device, or by release 0.2.0.
    pub fn pass_on_earlier_keys(&self, last_request: String) -> Result<bool> {
        let (device, last) = (self.inner()?, WholeRequest::read(&last_request)?);
        if last.request.consent.key == self.key() {
            save_request(&device, &last);
        }
        Ok(device.pass_on_earlier_keys(&last)?)
    }

    /// What would end if this device took a new key for that invitation. `last_request` is the one that its key has made.
    #[uniffi::method(default(last_request = None))]
    pub fn plan_move(&self, invitation: Arc<Invitation>, last_request: Option<String>) -> Result<MovePlan> {
        let last = last_request.as_deref().map(WholeRequest::read).transpose()?;
        Ok(self.inner()?.plan_move(&invitation.ticket.sponsor_in(self.network())?, last.as_ref())?)
    }

    /// The earlier keys of the device with `key` that are not revoked. Show them after enrolling it, and before revoking it.
    pub fn unrevoked_earlier_keys(&self, key: Key) -> Result<EarlierKeys> {
        Ok(self.inner()?.unrevoked_earlier_keys(key)?)
    }

    /// Revokes those of their `to_end` that a person has been `shown`, and gives the ones that remain.
    pub fn revoke_earlier_keys(&self, key: Key, shown: Vec<Key>) -> Result<EarlierKeys> {
        Ok(self.inner()?.revoke_earlier_keys(key, &shown)?)
    }

    /// The keys below this device that are still trusted, although their devices have taken others.
    pub fn replaced_keys(&self) -> Result<ReplacedKeys> {
        Ok(self.inner()?.replaced_keys()?)
    }

    /// All the keys that the device with `key` had before, the latest first.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>> {
        Ok(self.inner()?.earlier_keys(key)?)
    }

    /// The keys that the device with `key` is said to have taken since. If that device is stolen, revoke `key` and then
    /// show these. Revoke one only if a person says so, since the thief of `key` can have signed for anyone's key.
    pub fn later_keys(&self, key: Key) -> Result<LaterKeys> {
        Ok(self.inner()?.later_keys(key)?)
    }

    /// The credentials of `key` as a text: for a further root, a subkey, or a device that cannot meet this one.
    pub fn welcome(&self, key: Key) -> Result<String> {
        Ok(Welcome::new(&self.inner()?.credentials(&key)?, &[key]).to_text())
    }
}
