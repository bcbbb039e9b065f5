//! Tickets: short texts that people carry from one device to another, by any means. A ticket needs no trusted
//! channel, because whatever matters in it is signed. Nor is any of these secret: a [`Welcome`] holds the
//! members' secret, but encrypted to the key that it is for.
//!
//! A ticket is `meetsync-KIND:` and then, in URL-safe Base64 without padding, a version byte, the value in
//! [postcard](https://postcard.jamesmunns.com/wire-format) and the CRC-32 of both. Bytes after the value are
//! ignored, so a later release can append fields that are safe to skip, and keep the version.

pub(crate) mod credentials;
mod finding;
mod nickname;
pub(crate) mod revocation_plan;
mod succession;

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::fact::seal::Recipient;
use crate::fact::signature::Claim;
use crate::fact::{
    self, Consent, Cosignature, Fact, Guardians, Key, MembersSecret, NetworkId, Purpose, RescueProof,
    Signature, Signer,
};
use credentials::Credentials;
pub use finding::find;
pub use nickname::Nickname;
use revocation_plan::RevocationPlan;
pub use succession::WholeRequest;

const PREFIX: &str = "meetsync-";
const VERSION: u8 = 3;

/// Why a ticket cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum TicketError {
    /// The text is no ticket, or one of another kind.
    #[error(
        "this needs a `{PREFIX}{kind}:` text{}",
        given.as_ref().map(|given| format!(", not a `{PREFIX}{given:.20}:` text")).unwrap_or_default()
    )]
    WrongKind {
        /// The kind that was needed.
        kind: &'static str,
        /// The kind that the text says it is, if any.
        given: Option<String>,
    },
    /// To take only one of them might drop a revocation.
    #[error("this holds more than one `{PREFIX}KIND:` text; give each by itself")]
    Several,
    /// The message has too much other text to be searched for a second ticket.
    #[error("it has so much other text that it may hold more than one ticket; give just the ticket")]
    TooMuchBeside,
    /// The ticket of this kind was copied wrongly.
    #[error("the {0} is damaged or cut short; copy it again")]
    Damaged(&'static str),
    /// The ticket of this kind is from another release.
    #[error("the {0} was made by another version of meetsync; upgrade the older of the two devices")]
    UnknownVersion(&'static str),
    /// The invitation is not signed by its sponsor.
    #[error("the invitation is forged; get another from the sponsor")]
    ForgedInvitation,
    /// The invitation is to another network than the device's.
    #[error(
        "the invitation is to another network than this device's; get one to its own, or join that one in a new folder"
    )]
    ForeignInvitation,
    /// The request is for this other sponsor.
    #[error("the request is for the sponsor {0:.8}; take it there, or answer an invitation from this device")]
    OtherSponsor(Key),
    /// The request for a rescue is not signed by the old key.
    #[error("the request claims an old key that did not sign it; have the rescue begun again, in your sight")]
    ForgedRescue,
    /// The welcome is for another key.
    #[error("this welcome does not enroll this device's key; ask for the one made from its request")]
    NotWelcome,
    /// The petition is from another network.
    #[error("the petition is from another network; cosign it on a device of that one")]
    ForeignPetition,
    /// The text cannot be a [`Nickname`].
    #[error(
        "a nickname is up to {} of a-z, 0-9 and '-', starts with a letter, and is neither `{}` nor {} or more hex digits; choose another",
        nickname::MAX_LETTERS,
        Nickname::OWN,
        Nickname::MIN_PREFIX_DIGITS
    )]
    BadNickname,
}

/// From a sponsor, to anyone. With the charter, a device can check its peers from its first meeting on, and so
/// needs no answer to its request. The sponsor signs it, or anyone could put guardians of their own under its name.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    charter: Vec<u8>,
    /// The key that invites.
    pub sponsor: Key,
    /// A proposal. It is the new key that consents to its guardians.
    pub guardians: Guardians,
    signature: Signature,
}

impl Invitation {
    /// A bad choice of guardians is found here, not on each device that joins.
    pub fn new(charter: &Fact, sponsor: &dyn Signer, guardians: Guardians) -> Result<Self, fact::SignError> {
        fact::check_guardians(&guardians)?;
        let signature = sponsor.sign(&Self::message(charter.id(), &sponsor.key(), &guardians))?;
        Ok(Self { charter: charter.bytes().to_vec(), sponsor: sponsor.key(), guardians, signature })
    }

    /// The sponsor, if the invitation is sound and is to this network.
    pub fn sponsor_in(&self, network: NetworkId) -> Result<Key, TicketError> {
        if self.charter()?.id() == network { Ok(self.sponsor) } else { Err(TicketError::ForeignInvitation) }
    }

    /// Checks the whole invitation. That shows that `sponsor` made it, but not that this key is trusted.
    pub fn charter(&self) -> Result<Fact, TicketError> {
        let is_good = |fact: &Fact| {
            let message = Self::message(fact.id(), &self.sponsor, &self.guardians);
            fact.as_charter().is_some()
                && fact::verify(fact.id(), std::slice::from_ref(fact))[0].is_ok()
                && Claim { key: self.sponsor, message, signature: self.signature }.holds()
        };
        Fact::decode(&self.charter).ok().filter(is_good).ok_or(TicketError::ForgedInvitation)
    }

    fn message(network: NetworkId, sponsor: &Key, Guardians { keys, quorum }: &Guardians) -> Vec<u8> {
        let mut payload = [&sponsor.0[..], &[*quorum]].concat();
        payload.extend(keys.iter().flat_map(|key| key.0));
        Purpose::Invitation.message(network, &payload)
    }
}

/// From the device that wants to join, or to be rescued.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    /// The network of the invitation.
    pub network: NetworkId,
    /// The key that invited.
    pub sponsor: Key,
    /// The new key's agreement to be enrolled by that sponsor.
    pub consent: Consent,
    /// What the device would like its sponsor to call it.
    pub name: Option<Nickname>,
    /// In a rescue, the old key's signature for the new one.
    pub rescue: Option<RescueProof>,
}

impl Request {
    /// Checks that it is meant for this sponsor. If it asks for a rescue, this gives the key that claims the new one as
    /// its successor. Anyone can claim that of another's request, so see
    /// [`Device::review_requests`](crate::Device::review_requests).
    pub fn check(&self, network: NetworkId, sponsor: Key) -> Result<Option<Key>, TicketError> {
        match self.rescue {
            _ if (self.network, self.sponsor) != (network, sponsor) => {
                Err(TicketError::OtherSponsor(self.sponsor))
            }
            Some(rescue) if !rescue.is_to(network, self.consent.key) => Err(TicketError::ForgedRescue),
            rescue => Ok(rescue.map(|rescue| rescue.old)),
        }
    }
}

/// The sponsor's answer, for a device that cannot meet it; or the founder's, for the other roots.
#[derive(Serialize, Deserialize)]
pub struct Welcome {
    /// The charter and the chain, as a fact file.
    facts: Vec<u8>,
    /// The members' secret, once for each recipient. A ticket may be photographed, or sent through a messenger.
    sealed_secrets: Vec<Vec<u8>>,
}

impl Welcome {
    /// If the credentials hold the members' secret, only the `recipients` can read it.
    pub fn new(credentials: &Credentials, recipients: &[Key]) -> Self {
        let seal = |key: &Key| {
            let secret = credentials.members_secret.as_ref()?;
            // So that a welcome printed again is the same. Only those who have the secret can work this out.
            let seed = blake3::keyed_hash(&secret.derive("meetsync 2 welcome"), &key.0);
            // A key that cannot be sealed to cannot sign either, so no device has it.
            Recipient::of_signing_key(key)?.seal(secret.expose(), seed.into())
        };
        Self { facts: credentials.fact_file(), sealed_secrets: recipients.iter().filter_map(seal).collect() }
    }

    /// They lack the members' secret if the signer cannot [unseal](Signer::unseal) it.
    pub fn credentials_for(&self, signer: Arc<dyn Signer>) -> Result<Credentials, TicketError> {
        let mut credentials = Credentials::from_fact_file(&self.facts).ok_or(TicketError::NotWelcome)?;
        let open = |sealed: &Vec<u8>| MembersSecret::checked(&signer.unseal(sealed)?, &credentials.charter);
        credentials.members_secret = self.sealed_secrets.iter().take(fact::limits::MAX_ROOTS).find_map(open);
        if credentials.vouch_for(signer) { Ok(credentials) } else { Err(TicketError::NotWelcome) }
    }
}

/// From whoever wants a key revoked, to its guardians.
#[derive(Serialize, Deserialize)]
pub struct Petition {
    /// The network of the key.
    pub network: NetworkId,
    /// What the guardians are asked to agree to.
    pub plan: RevocationPlan,
}

impl Petition {
    /// The plan, if the petition is for this network.
    pub fn plan_in(self, network: NetworkId) -> Result<RevocationPlan, TicketError> {
        if self.network == network { Ok(self.plan) } else { Err(TicketError::ForeignPetition) }
    }
}

/// A guardian's answer. It repeats the plan, so the author need remember nothing meanwhile.
#[derive(Serialize, Deserialize)]
pub struct Cosigned {
    /// What the guardian agreed to.
    pub plan: RevocationPlan,
    /// Its agreement.
    pub cosignature: Cosignature,
}

/// Something that can be carried as one line of text.
pub trait Ticket: Serialize + DeserializeOwned {
    /// The word after `meetsync-` in its text.
    const KIND: &'static str;

    /// The text to hand over.
    fn to_text(&self) -> String {
        let mut bytes = postcard::to_stdvec(&(VERSION, self)).expect("tickets hold only plain data");
        // Tells a slip in copying from a forgery.
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        format!("{PREFIX}{}:{}", Self::KIND, URL_SAFE_NO_PAD.encode(bytes))
    }

    /// Reads a text of this kind, also as a chat or an e-mail leaves it: see [`find`].
    fn parse(text: &str) -> Result<Self, TicketError> {
        let text = find(text)?.unwrap_or_default();
        match split(&text) {
            Some((kind, body)) if kind == Self::KIND => decode(body),
            other => {
                let given = other.map(|(kind, _)| kind.into());
                Err(TicketError::WrongKind { kind: Self::KIND, given })
            }
        }
    }
}

impl Ticket for Invitation {
    const KIND: &'static str = "invitation";
}

impl Ticket for Request {
    const KIND: &'static str = "request";
}

impl Ticket for Welcome {
    const KIND: &'static str = "welcome";
}

impl Ticket for Petition {
    const KIND: &'static str = "petition";
}

impl Ticket for Cosigned {
    const KIND: &'static str = "cosignature";
}

/// The kind of ticket that a text says it is.
pub fn kind(text: &str) -> Option<&str> {
    split(text.trim_start()).map(|(kind, _)| kind)
}

fn decode<T: Ticket>(body: &str) -> Result<T, TicketError> {
    match checked_payload(body).as_deref() {
        Some([VERSION, value @ ..]) => postcard::from_bytes(value).map_err(|_| TicketError::Damaged(T::KIND)),
        Some([_, ..]) => Err(TicketError::UnknownVersion(T::KIND)),
        _ => Err(TicketError::Damaged(T::KIND)),
    }
}

fn checked_payload(body: &str) -> Option<Vec<u8>> {
    let bytes = URL_SAFE_NO_PAD.decode(body).ok()?;
    let (payload, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(payload).to_le_bytes() == *checksum).then(|| payload.to_vec())
}

/// The kind and the body.
fn split(text: &str) -> Option<(&str, &str)> {
    let (kind, body) = text.strip_prefix(PREFIX)?.split_once(':')?;
    kind.bytes().all(|byte| byte.is_ascii_lowercase()).then_some((kind, body))
}
