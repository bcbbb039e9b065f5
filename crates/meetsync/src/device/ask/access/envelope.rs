//! The bytes of a signed request: a COSE_Sign1 (RFC 9052) of one fixed shape, which `docs/requests.md` describes.
//!
//! Every message that COSE signs begins with `84 6a "Signature1"`, and every other message that a key signs here begins
//! with `"meetsync"`. So neither kind can be passed off as the other.

use std::convert::Infallible;

use itertools::Itertools;
use minicbor::data::Tag;
use minicbor::{Decoder, Encoder, encode};

use crate::fact::limits::{MAX_CHAIN, MAX_REQUEST_BODY_BYTES, MAX_REQUEST_BYTES};
use crate::fact::signature::Claim;
use crate::fact::{
    Bulletin, Challenge, Fact, FormatError, Key, NetworkId, Scope, SignError, Signature, Signer,
};

const COSE_SIGN1: Tag = Tag::new(18);
const EDDSA: i8 = -8;
const MEDIA_TYPE: &str = "application/meetsync-request";

/// From IANA's registry of COSE header parameters.
mod header {
    pub const ALGORITHM: u8 = 1;
    pub const KEY_ID: u8 = 4;
    pub const CWT_CLAIMS: u8 = 15;
    pub const TYPE: u8 = 16;
}

/// From IANA's registry of CWT claims.
mod claim {
    pub const AUDIENCE: u8 = 3;
    pub const SCOPE: u8 = 9;
    pub const NONCE: u8 = 10;
}

pub struct Envelope<'a> {
    pub claims: Claims,
    pub carried: Carried,
    pub body: &'a [u8],
    signature: Signature,
}

/// The protected header.
pub struct Claims {
    pub signer: Key,
    pub verifier: Key,
    pub team: Scope,
    pub challenge: Challenge,
}

/// The unprotected header. Its facts need no protection, since they carry their own signatures. Each list is empty, or
/// begins below a root.
#[derive(Default)]
pub struct Carried {
    /// The enrollments down to the signer.
    pub chain: Vec<Fact>,
    /// The enrollments down to an admin, and then that admin's roster of the team.
    pub roster: Vec<Fact>,
    /// The enrollment of a coordinator and then its bulletin, or a root's bulletin alone.
    pub bulletin: Vec<Fact>,
}

impl<'a> Envelope<'a> {
    pub fn sign(
        signer: &dyn Signer,
        network: NetworkId,
        claims: Claims,
        body: &'a [u8],
        carried: Carried,
    ) -> Result<Self, SignError> {
        if body.len() > MAX_REQUEST_BODY_BYTES {
            return Err(FormatError::Oversized("request's body").into());
        }
        let signature = signer.sign(&to_be_signed(network, &claims, body))?;
        Ok(Self { claims, carried, body, signature })
    }

    pub fn is_well_signed(&self, network: NetworkId) -> bool {
        let message = to_be_signed(network, &self.claims, self.body);
        Claim { key: self.claims.signer, message, signature: self.signature }.holds()
    }

    pub fn encode(&self) -> Vec<u8> {
        cbor(|out| {
            out.tag(COSE_SIGN1)?.array(4)?.bytes(&self.claims.encode())?;
            let Carried { chain, roster, bulletin } = &self.carried;
            let lists = [("chain", chain), ("roster", roster), ("bulletin", bulletin)];
            let lists = lists.into_iter().filter(|(_, facts)| !facts.is_empty()).collect_vec();
            out.map(lists.len() as u64)?;
            for (name, facts) in lists {
                out.str(name)?.array(facts.len() as u64)?;
                facts.iter().try_for_each(|fact| out.bytes(fact.bytes()).map(drop))?;
            }
            out.bytes(self.body)?.bytes(&self.signature.0)
        })
    }

    /// Reads the fields by position, and then encodes them again and compares. That checks every label,
    /// length and constant, and that the encoding is canonical.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut input = Decoder::new(Some(bytes).filter(|bytes| bytes.len() <= MAX_REQUEST_BYTES)?);
        input.tag().and_then(|_| input.array()).ok()?;
        let claims = Claims::decode(input.bytes().ok()?)?;
        let carried = Carried::decode(&mut input).filter(|carried| carried.bears_on(&claims))?;
        let body = input.bytes().ok().filter(|body| body.len() <= MAX_REQUEST_BODY_BYTES)?;
        let signature = Signature(input.bytes().ok()?.try_into().ok()?);
        Some(Self { claims, carried, body, signature }).filter(|envelope| envelope.encode() == bytes)
    }
}

impl Claims {
    fn encode(&self) -> Vec<u8> {
        cbor(|out| {
            out.map(4)?;
            out.u8(header::ALGORITHM)?.i8(EDDSA)?;
            out.u8(header::KEY_ID)?.bytes(&self.signer.0)?;
            out.u8(header::CWT_CLAIMS)?.map(3)?;
            out.u8(claim::AUDIENCE)?.str(&self.verifier.to_string())?;
            out.u8(claim::SCOPE)?.str(self.team.as_str())?;
            out.u8(claim::NONCE)?.bytes(&self.challenge.0)?;
            out.u8(header::TYPE)?.str(MEDIA_TYPE)
        })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        fn value<'d, 'b>(input: &'d mut Decoder<'b>) -> Option<&'d mut Decoder<'b>> {
            input.u8().ok().map(|_label| input)
        }
        let input = &mut Decoder::new(bytes);
        input.map().ok()?;
        value(input)?.i8().ok()?;
        let signer = Key(value(input)?.bytes().ok()?.try_into().ok()?);
        value(input)?.map().ok()?;
        let verifier = value(input)?.str().ok()?.parse().ok()?;
        let team = value(input)?.str().ok()?.parse().ok()?;
        let challenge = Challenge(value(input)?.bytes().ok()?.try_into().ok()?);
        Some(Self { signer, verifier, team, challenge })
    }
}

impl Carried {
    fn decode(input: &mut Decoder) -> Option<Self> {
        let mut carried = Self::default();
        for _ in 0..input.map().ok()?.filter(|lists| *lists <= 3)? {
            let (list, most) = match input.str().ok()? {
                "chain" => (&mut carried.chain, MAX_CHAIN),
                "bulletin" => (&mut carried.bulletin, Bulletin::MAX_CHAIN),
                _ => (&mut carried.roster, MAX_CHAIN + 1),
            };
            let count = input.array().ok()?.filter(|count| *count <= most as u64)?;
            *list = (0..count).map(|_| Fact::decode(input.bytes().ok()?).ok()).collect::<Option<_>>()?;
        }
        Some(carried)
    }

    /// Whether the facts are only the signer's chain, the team's roster and a bulletin. A request must not be a way to
    /// hand a device any other facts.
    fn bears_on(&self, Claims { signer, team, .. }: &Claims) -> bool {
        let is_linked = |facts: &[Fact]| {
            let mut pairs = facts.iter().tuple_windows();
            pairs.all(|(above, below)| above.as_enrollment().is_some() && below.via() == Some(above.id()))
        };
        let enrolls_signer = |fact: &Fact| fact.as_enrollment().is_some_and(|body| body.key == *signer);
        let is_of_team = |fact: &Fact| fact.as_roster().is_some_and(|body| body.team == *team);
        is_linked(&self.chain)
            && is_linked(&self.roster)
            && self.chain.last().is_none_or(enrolls_signer)
            && self.roster.last().is_none_or(is_of_team)
            && is_linked(&self.bulletin)
            && self.bulletin.last().is_none_or(|fact| fact.body().is_bulletin())
    }
}

/// COSE's `Sig_structure`, with the network's id as the external data.
fn to_be_signed(network: NetworkId, claims: &Claims, body: &[u8]) -> Vec<u8> {
    cbor(|out| out.array(4)?.str("Signature1")?.bytes(&claims.encode())?.bytes(&network.0)?.bytes(body))
}

type CborEncoder = Encoder<Vec<u8>>;

fn cbor(
    write: impl FnOnce(&mut CborEncoder) -> Result<&mut CborEncoder, encode::Error<Infallible>>,
) -> Vec<u8> {
    let mut output = Encoder::new(Vec::new());
    write(&mut output).expect("writing to memory cannot fail");
    output.into_writer()
}
