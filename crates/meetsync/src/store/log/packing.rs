//! Packs facts for the log: a record stores its new keys and signatures, and refers to earlier records for the rest.
//!
//! Thousands of records can refer to one enrollment of an admin or a device. So that enrollment's record also has a
//! **signer summary**, a second copy of all that those records need from it. The index has a third copy, the **spare
//! summary**, which a summary file repeats. A revocation refers to nothing, so it is lost only with its own bytes.
//! `journal/decisions/packing.md` has the reasons.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::Position;
use super::record::{Form, Record};
use crate::fact::limits::MAX_SCOPE_BYTES;
use crate::fact::signature::{Halves, halves};
use crate::fact::{Body, Date, Enrollment, Fact, Guardians, Key, Label, PathConsent, Proof, Role, Scope};

/// How far before a record's own position something lies.
pub type Distance = u64;

/// Unpacking reads each member's signer summary, and a peer needs only a few bytes to have a roster read. So rosters
/// with more members than this are stored whole.
pub const MAX_PACKED_MEMBERS: usize = 64;
/// Only a record that holds its fact whole is longer than this. A false record that a thief plants inside a fact can be
/// longer, and would be slow to parse.
pub const MAX_PACKED_BYTES: usize = 3 << 10;

#[derive(Serialize, Deserialize)]
pub enum PackedRecord<'a> {
    Whole(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The enrollment of an admin or a device.
    Signer {
        #[serde(with = "serde_bytes")]
        fact: &'a [u8],
        summary: SignerSummary<'a>,
    },
    /// `terms` is `None` in the usual case: the sponsor's scope, and no guardians, label or allowance.
    Subkey {
        signed: SignedPart,
        key: [u8; 32],
        consent: Halves,
        terms: Option<Box<SubkeyTerms>>,
    },
    /// Without a team, it is for its author's scope.
    Roster {
        signed: SignedPart,
        team: Option<Cow<'a, Scope>>,
        version: u64,
        /// The members that have signer summaries, nearest first. Each distance is relative to the one before.
        summaries: Vec<Distance>,
        others: Vec<[u8; 32]>,
    },
    /// A subkey's revocation by its sponsor. It refers to the subkey's enrollment, which has the consent.
    /// Only format 13 wrote these.
    Revocation(SignedPart),
}

/// The fields that every packed fact has. `rests_on` points to the signer summary of its `via`, or for a revocation to
/// the subkey's enrollment.
#[derive(Serialize, Deserialize)]
pub struct SignedPart {
    pub rests_on: Distance,
    #[serde(with = "postcard::fixint::le")]
    pub date: Date,
    pub signature: Halves,
}

/// The terms of a subkey's enrollment, where they differ from the usual.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SubkeyTerms {
    pub scope: Option<Scope>,
    pub guardians: Guardians,
    pub label: Option<Label>,
    pub allowance_mb: u32,
}

/// A signer summary comes directly after its fact. Its length varies with the scope.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SignerSummary<'a> {
    /// Where to look first for the fact, if the rest of the signer summary is damaged.
    #[serde(with = "postcard::fixint::le")]
    pub fact_len: u16,
    pub key: [u8; 32],
    pub id: [u8; 32],
    pub scope: &'a str,
}

impl<'a> SignerSummary<'a> {
    pub const KEY_OFFSET: usize = size_of::<u16>();
    const FIXED_BYTES: usize = Self::KEY_OFFSET + 64;
    pub const MAX_BYTES: usize = Self::FIXED_BYTES + 2 + MAX_SCOPE_BYTES;

    /// The signer summary of `fact`. Only the enrollment of an admin or a device has one.
    pub fn of(fact: &'a Fact) -> Option<Self> {
        let body = fact.as_enrollment().filter(|body| body.role != Role::Subkey)?;
        let fact_len = fact.bytes().len() as u16;
        Some(Self { fact_len, key: body.key.0, id: fact.id().0, scope: body.scope.as_str() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("any card can be packed")
    }

    pub fn len(&self) -> usize {
        Self::FIXED_BYTES + if self.scope.len() < 0x80 { 1 } else { 2 } + self.scope.len()
    }
}

/// Finds the earlier records that a new one can refer to.
pub trait EarlierRecords {
    type Error;

    /// The record of the fact's `via`, if that is an enrollment.
    fn via(&self, fact: &Fact) -> Result<Option<Record>, Self::Error>;
    /// The position of a signer summary of each member of a roster.
    fn summaries_of(&self, roster: &Fact, members: &[Key]) -> Result<Vec<Option<Position>>, Self::Error>;
}

impl<'a> PackedRecord<'a> {
    pub fn whole(fact: &'a Fact) -> Self {
        SignerSummary::of(fact)
            .map_or(Self::Whole(fact.bytes()), |summary| Self::Signer { fact: fact.bytes(), summary })
    }

    /// The positions of the signer summaries that it refers to, if it lies at `at`.
    pub fn summaries(&self, at: Position) -> Vec<Position> {
        let (signed, steps) = match self {
            Self::Subkey { signed, .. } => (signed, &[][..]),
            Self::Roster { signed, summaries, .. } => (signed, &summaries[..]),
            _ => return Vec::new(),
        };
        let members = steps.iter().scan(at, |summary, step| {
            *summary = summary.saturating_sub(*step);
            Some(*summary)
        });
        members.chain([at.saturating_sub(signed.rests_on)]).collect()
    }

    /// Packs a valid fact whose record will be at position `at`.
    pub fn of<E: EarlierRecords>(fact: &'a Fact, at: Position, earlier: &E) -> Result<Self, E::Error> {
        let signed = |rests_on: Position| SignedPart {
            rests_on: at - rests_on,
            date: fact.date(),
            signature: halves(fact.signature()),
        };
        let via = earlier.via(fact)?;
        let signer = via.as_ref().and_then(|via| match (via.form, via.fact.as_enrollment()?) {
            (Form::Signer(summary), enrollment) if enrollment.key == fact.author() => {
                Some((summary, &enrollment.scope))
            }
            _ => None,
        });
        Ok(match (fact.body(), signer) {
            (Body::Enrollment(body), Some((summary, scope))) if body.role == Role::Subkey => {
                let (key, consent) = (body.key.0, halves(body.consent));
                Self::Subkey { signed: signed(summary), key, consent, terms: SubkeyTerms::of(body, scope) }
            }
            (Body::Roster(body), Some((summary, scope))) if body.members.len() <= MAX_PACKED_MEMBERS => {
                let (mut summaries, mut others) = (Vec::with_capacity(body.members.len()), Vec::new());
                for (key, summary) in body.members.iter().zip(earlier.summaries_of(fact, &body.members)?) {
                    match summary {
                        Some(summary) => summaries.push(at - summary),
                        None => others.push(key.0),
                    }
                }
                summaries.sort_unstable();
                (1..summaries.len()).rev().for_each(|place| summaries[place] -= summaries[place - 1]);
                let team = (body.team != *scope).then_some(Cow::Borrowed(&body.team));
                Self::Roster { signed: signed(summary), team, version: body.version, summaries, others }
            }
            _ => Self::whole(fact),
        })
    }
}

impl SubkeyTerms {
    pub fn usual() -> Self {
        Self { scope: None, guardians: Guardians::default(), label: None, allowance_mb: 0 }
    }

    fn of(body: &Enrollment, sponsors: &Scope) -> Option<Box<Self>> {
        let scope = (body.scope != *sponsors).then(|| body.scope.clone());
        let (guardians, label) = (body.guardians.clone(), body.label.clone());
        Some(Self { scope, guardians, label, allowance_mb: body.allowance_mb })
            .filter(|terms| *terms != Self::usual())
            .map(Box::new)
    }
}

pub fn sponsors_proof(enrollment: &Fact) -> Option<Proof> {
    Some(Proof::Sponsor { path: vec![PathConsent::in_fact(enrollment)?] })
}
