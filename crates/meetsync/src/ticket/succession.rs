//! What follows a [`Request`] in its ticket. An earlier release skips it, and makes none of it but the label.

use serde::{Deserialize, Serialize};

use super::{Request, Ticket, TicketError};
use crate::fact::seal::Recipient;
use crate::fact::{
    self, Author, Body, Date, Fact, Key, Label, Proof, Purpose, RescueProof, Revocation, SignError,
    Signature, Signer,
};

/// A request, with all that may follow it.
#[derive(Serialize, Deserialize)]
pub struct WholeRequest {
    /// What every release reads.
    pub request: Request,
    /// The label that the device asks for.
    pub label: Option<Label>,
    succession: Option<Succession>,
    /// The revocations of [further keys](Self::entrust_others) of the device, sealed to the sponsor.
    pub sealed_others: Option<Vec<u8>>,
}

/// The new key's word that its device had the old one. Without it, a thief can call any request its own rescue.
#[derive(Clone, Serialize, Deserialize)]
pub struct Succession {
    signature: Signature,
    /// The old key's revocation of itself, which only the sponsor can [open](WholeRequest::entrusted).
    pub sealed_revocation: Option<Vec<u8>>,
    /// The device knows the old key as an admin's, as its sponsor may not. It only keeps the sponsor from revoking that
    /// key unasked, so nothing signs it.
    pub was_admin: bool,
}

impl From<Request> for WholeRequest {
    fn from(request: Request) -> Self {
        Self { request, label: None, succession: None, sealed_others: None }
    }
}

impl WholeRequest {
    /// Makes it a rescue, in which each key signs for the other.
    pub fn sign_rescue(&mut self, old: &dyn Signer, new: &dyn Signer) -> Result<(), SignError> {
        let network = self.request.network;
        let signature = new.sign(&Purpose::Succession.message(network, &old.key().0))?;
        self.request.rescue = Some(RescueProof::sign(old, network, new.key())?);
        self.succession = Some(Succession { signature, sealed_revocation: None, was_admin: false });
        Ok(())
    }

    /// Lets the sponsor of a rescue end the `old` key, in case the device is stolen before it has done that itself.
    /// It cannot be taken back, so it is only for a trusted sponsor, and a key from which no team hangs.
    pub fn entrust_revocation(&mut self, old: &dyn Signer, date: Date) -> Result<(), SignError> {
        let sealed = self.seal(&[old], date)?;
        if let Some(succession) = &mut self.succession {
            succession.sealed_revocation = sealed;
        }
        Ok(())
    }

    /// The same for the keys of the device's earlier requests, which may have been enrolled without its hearing of it.
    pub fn entrust_others(&mut self, others: &[&dyn Signer], date: Date) -> Result<(), SignError> {
        self.sealed_others = if others.is_empty() { None } else { self.seal(others, date)? };
        Ok(())
    }

    /// Says that a team may hang from the old key of a rescue.
    pub fn mark_as_admins(&mut self) {
        if let Some(succession) = &mut self.succession {
            succession.was_admin = true;
        }
    }

    /// The revocations that the device has entrusted to the `sponsor`, each signed by the key that it ends.
    pub fn entrusted(&self, sponsor: &dyn Signer) -> Vec<Fact> {
        let of_old = self.succession().and_then(|succession| succession.sealed_revocation.as_ref());
        let open = |sealed: &Vec<u8>| {
            let (new, facts): (Key, Vec<Vec<u8>>) = postcard::from_bytes(&sponsor.unseal(sealed)?).ok()?;
            (new == self.request.consent.key).then_some(facts)
        };
        let is_good = |fact: &Fact| {
            fact.as_revocation().is_some_and(|revocation| revocation.key == fact.author())
                && fact::verify(self.request.network, std::slice::from_ref(fact)).iter().all(Result::is_ok)
        };
        let all = of_old.into_iter().chain(&self.sealed_others).filter_map(open).flatten();
        all.filter_map(|bytes| Fact::decode(&bytes).ok()).filter(is_good).collect()
    }

    /// The new key is sealed with them, or a thief could move them into a request of its own, and revoke that key.
    fn seal(&self, keys: &[&dyn Signer], date: Date) -> Result<Option<Vec<u8>>, SignError> {
        let (Request { network, sponsor, .. }, mut facts) = (&self.request, Vec::new());
        for signer in keys.iter().copied() {
            let body = Body::Revocation(Revocation { key: signer.key(), proof: Proof::Itself });
            facts
                .push(Author { signer, network: *network, via: *network }.sign(date, body)?.bytes().to_vec());
        }
        Ok(postcard::to_stdvec(&(self.request.consent.key, facts)).ok().and_then(|plain| {
            // Only those who have the revocations can work this out.
            let seed =
                blake3::derive_key("meetsync 3 entrusted revocation", &[&sponsor.0, &plain[..]].concat());
            Recipient::of_signing_key(sponsor)?.seal(&plain, seed)
        }))
    }

    /// `None` unless the new key has signed for the old one that [`Request::check`] gives. The new key then inherits
    /// nothing unasked: the request is from an earlier release, or another's that the old key has wrapped.
    pub fn succession(&self) -> Option<&Succession> {
        let Request { network, consent, rescue, .. } = &self.request;
        let message = Purpose::Succession.message(*network, &rescue.as_ref()?.old.0);
        self.succession.as_ref().filter(|succession| consent.key.has_signed(&message, &succession.signature))
    }

    /// Reads a request of any release.
    pub fn read(text: &str) -> Result<Self, TicketError> {
        let labelled = |Labelled(request, label)| Self { label, ..request.into() };
        Self::parse(text)
            .or_else(|_| Labelled::parse(text).map(labelled))
            .or_else(|_| Request::parse(text).map(Self::from))
    }
}

#[derive(Serialize, Deserialize)]
struct Labelled(Request, Option<Label>);

impl Ticket for Labelled {
    const KIND: &'static str = Request::KIND;
}

impl Ticket for WholeRequest {
    const KIND: &'static str = Request::KIND;
}
