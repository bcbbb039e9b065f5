//! What follows a [`Request`] in its ticket. An earlier release skips it, and makes none of it but the label.

use serde::{Deserialize, Serialize};

use super::{Request, Ticket, TicketError};
use crate::fact::seal::Recipient;
use crate::fact::{
    Author, Body, Date, Fact, Key, Label, Proof, Purpose, RescueProof, Revocation, SignError, Signature,
    Signer,
};

/// A request, with all that may follow it.
#[derive(Serialize, Deserialize)]
pub struct WholeRequest {
    /// What every release reads.
    pub request: Request,
    /// The label that the device asks for.
    pub label: Option<Label>,
    succession: Option<Succession>,
}

/// The new key's word that its device had the old one. Without it, a thief can call any request its own rescue.
#[derive(Clone, Serialize, Deserialize)]
pub struct Succession {
    signature: Signature,
    /// The old key's revocation of itself, which only the sponsor can [open](Self::open).
    pub sealed_revocation: Option<Vec<u8>>,
}

impl From<Request> for WholeRequest {
    fn from(request: Request) -> Self {
        Self { request, label: None, succession: None }
    }
}

impl WholeRequest {
    /// Makes it a rescue, in which each key signs for the other.
    pub fn sign_rescue(&mut self, old: &dyn Signer, new: &dyn Signer) -> Result<(), SignError> {
        let network = self.request.network;
        let signature = new.sign(&Purpose::Succession.message(network, &old.key().0))?;
        self.request.rescue = Some(RescueProof::sign(old, network, new.key())?);
        self.succession = Some(Succession { signature, sealed_revocation: None });
        Ok(())
    }

    /// Lets the sponsor of a rescue end the `old` key, in case the device is stolen before it has done that itself.
    /// It cannot be taken back, so it is only for a trusted sponsor, and a key from which no team hangs.
    pub fn entrust_revocation(&mut self, old: &dyn Signer, date: Date) -> Result<(), SignError> {
        let Request { network, sponsor, .. } = self.request;
        let body = Body::Revocation(Revocation { key: old.key(), proof: Proof::Itself });
        let revocation = Author { signer: old, network, via: network }.sign(date, body)?;
        // Only those who have the revocation can work this out.
        let seed =
            blake3::derive_key("meetsync 3 entrusted revocation", &[&sponsor.0, revocation.bytes()].concat());
        if let Some(succession) = &mut self.succession {
            succession.sealed_revocation = Recipient::of_signing_key(&sponsor)
                .and_then(|sponsor| sponsor.seal(revocation.bytes(), seed));
        }
        Ok(())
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

impl Succession {
    /// The revocation of `old` that is `sealed` to the `sponsor`. Its signature is checked when it is added.
    pub fn open(sealed: &[u8], sponsor: &dyn Signer, old: &Key) -> Option<Fact> {
        let fact = Fact::decode(&sponsor.unseal(sealed)?).ok()?;
        (fact.author() == *old && fact.as_revocation()?.key == *old).then_some(fact)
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
