//! What follows a [`Request`] in its ticket. An earlier release skips it, and makes none of it but the label.

use serde::{Deserialize, Deserializer, Serialize};

use super::{Request, Ticket, TicketError};
use crate::fact::seal::Recipient;
use crate::fact::{
    self, Author, Body, Date, Fact, Key, Label, Proof, Purpose, RescueProof, Revocation, SignError,
    Signature, Signer,
};

/// Far more than the revocations of [`WholeRequest::MAX_OTHERS`] keys need. The sponsor keeps the request.
const MAX_SEALED_BYTES: usize = 4096;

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
    /// What [further keys](Self::name_other) have signed for the new one, and whether each was an admin's.
    #[serde(deserialize_with = "none_if_missing")]
    pub others: Vec<(RescueProof, bool)>,
}

/// The request of an earlier release ends before it.
fn none_if_missing<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<(RescueProof, bool)>, D::Error> {
    Ok(Vec::deserialize(from).unwrap_or_default())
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
        Self { request, label: None, succession: None, sealed_others: None, others: Vec::new() }
    }
}

impl WholeRequest {
    /// The most keys of earlier requests that count. It must fit a QR code, and the sponsor signs a notice for each.
    pub const MAX_OTHERS: usize = 4;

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

    /// Has the key of an earlier request sign for the new one, so that whoever revokes that is told of it, even if the
    /// sponsor is lost or revoked by then. It gives the sponsor no right over the key.
    pub fn name_other(&mut self, other: &dyn Signer, was_admin: bool) -> Result<(), SignError> {
        if self.others.len() < Self::MAX_OTHERS {
            self.others
                .push((RescueProof::sign(other, self.request.network, self.request.consent.key)?, was_admin));
        }
        Ok(())
    }

    /// Whether it says anything of keys that the device had beside that of a rescue.
    pub fn has_others(&self) -> bool {
        self.sealed_others.is_some() || !self.others.is_empty()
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
        let open = |sealed: Option<&Vec<u8>>, most: usize| {
            let (new, facts): (Key, Vec<Vec<u8>>) = postcard::from_bytes(&sponsor.unseal(sealed?)?).ok()?;
            (new == self.request.consent.key).then(|| facts.into_iter().take(most))
        };
        // The store may refuse any other proof, and would do so at every try.
        let is_good = |fact: &Fact| {
            fact.as_revocation() == Some(&Revocation { key: fact.author(), proof: Proof::Itself })
                && fact::verify(self.request.network, std::slice::from_ref(fact)).iter().all(Result::is_ok)
        };
        let all = open(of_old, 1).into_iter().chain(open(self.sealed_others.as_ref(), Self::MAX_OTHERS));
        all.flatten().filter_map(|bytes| Fact::decode(&bytes).ok()).filter(is_good).collect()
    }

    /// The new key is sealed with them, or a thief could move them into a request of its own, and revoke that key.
    fn seal(&self, keys: &[&dyn Signer], date: Date) -> Result<Option<Vec<u8>>, SignError> {
        let (Request { network, .. }, mut facts) = (&self.request, Vec::new());
        for signer in keys.iter().copied() {
            let body = Body::Revocation(Revocation { key: signer.key(), proof: Proof::Itself });
            facts
                .push(Author { signer, network: *network, via: *network }.sign(date, body)?.bytes().to_vec());
        }
        Ok(self.seal_facts(facts))
    }

    fn seal_facts(&self, facts: Vec<Vec<u8>>) -> Option<Vec<u8>> {
        let sponsor = &self.request.sponsor;
        postcard::to_stdvec(&(self.request.consent.key, facts)).ok().and_then(|plain| {
            // Only those who have the revocations can work this out.
            let seed =
                blake3::derive_key("meetsync 3 entrusted revocation", &[&sponsor.0, &plain[..]].concat());
            Recipient::of_signing_key(sponsor)?.seal(&plain, seed)
        })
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
            .map(Self::without_oversized)
            .or_else(|_| Labelled::parse(text).map(labelled))
            .or_else(|_| Request::parse(text).map(Self::from))
    }

    fn without_oversized(mut self) -> Self {
        let of_old = self.succession.as_mut().map(|succession| &mut succession.sealed_revocation);
        for sealed in of_old.into_iter().chain([&mut self.sealed_others]) {
            sealed.take_if(|bytes| bytes.len() > MAX_SEALED_BYTES);
        }
        self.others.truncate(Self::MAX_OTHERS);
        self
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::{Consent, FactId, Guardians, SecretKey};

    #[test]
    fn a_request_that_ends_before_the_other_keys_keeps_its_succession() {
        #[derive(Serialize, Deserialize)]
        struct Earlier(Request, Option<Label>, Option<Succession>, Option<Vec<u8>>);
        impl Ticket for Earlier {
            const KIND: &'static str = Request::KIND;
        }
        let [sponsor, new, old] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let (network, sponsor) = (FactId([4; 32]), sponsor.key());
        let consent = Consent::sign(&new, network, sponsor, Guardians::default()).unwrap();
        let mut whole = WholeRequest::from(Request { network, sponsor, consent, name: None, rescue: None });
        whole.sign_rescue(&old, &new).unwrap();
        whole.name_other(&old, false).unwrap();
        let read = WholeRequest::read(&Earlier::parse(&whole.to_text()).unwrap().to_text()).unwrap();
        assert!(read.succession().is_some() && read.others.is_empty());
    }

    #[test]
    fn only_a_revocation_that_no_store_refuses_counts_as_entrusted() {
        let [sponsor, new, other] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let network = FactId([4; 32]);
        let consent = Consent::sign(&new, network, sponsor.key(), Guardians::default()).unwrap();
        let mut whole = WholeRequest::from(Request {
            network,
            sponsor: sponsor.key(),
            consent,
            name: None,
            rescue: None,
        });
        for (proof, count) in [(Proof::Itself, 1), (Proof::Roots { cosignatures: Vec::new() }, 0)] {
            let body = Body::Revocation(Revocation { key: other.key(), proof });
            let fact = Author { signer: &other, network, via: network }.sign(Date::default(), body).unwrap();
            whole.sealed_others = whole.seal_facts(vec![fact.bytes().to_vec()]);
            assert_eq!(whole.entrusted(&sponsor).len(), count);
        }
    }
}
