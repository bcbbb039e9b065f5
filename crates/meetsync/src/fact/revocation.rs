//! Revocations. Each carries the consents that give its signers their right, so it names no other fact, and
//! nobody can keep it out of a store by keeping something else out.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{Charter, Fact, Guardians, Key, Signature};

/// Ends all trust in `key`, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Revocation {
    /// The key that it revokes.
    pub key: Key,
    #[cfg(feature = "internals")]
    pub proof: Proof,
    #[cfg(not(feature = "internals"))]
    pub(crate) proof: Proof,
}

/// Why a revocation's signers may revoke its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "by", rename_all = "snake_case")]
pub enum Proof {
    /// The author is the key.
    Itself,
    /// The first consent is by the key, each next one by the sponsor in the one before, and the last is to the author.
    Sponsor { path: Vec<PathConsent> },
    /// The key's consent to `sponsor` names these guardians.
    Guardians { sponsor: Key, guardians: Guardians, consent: Signature, cosignatures: Vec<Cosignature> },
    /// The key is a root, and the charter names the others.
    Roots { cosignatures: Vec<Cosignature> },
}

/// One consent on the way from a key up to whoever revokes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct PathConsent {
    pub sponsor: Key,
    /// `None` if the consent names no guardians.
    pub guardians: Option<GuardiansHash>,
    pub signature: Signature,
}

/// What a consent signs in place of its guardians and their quorum, so that a path need not list them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String))]
pub struct GuardiansHash(#[serde(with = "hex")] pub [u8; 32]);

/// A guardian's agreement to a revocation that someone else authors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Cosignature {
    /// The guardian.
    pub signer: Key,
    /// It covers the network, the revocation's author and the revoked key.
    pub signature: Signature,
}

/// Carries a revocation to devices that hold no live enrollment of its key. Holding it is holding the revocation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Notice {
    /// The revocation that it carries.
    pub revocation: Fact,
}

impl Notice {
    pub(crate) const KIND: u8 = 4;
}

impl Revocation {
    /// The revocation that `author` would sign. `chain` is the enrollments from a root down to `key`, and is
    /// empty for a root. It keeps only as many cosignatures as the quorum needs, and does not check that
    /// there are enough.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn by(
        author: Key,
        key: Key,
        charter: &Charter,
        chain: &[Fact],
        cosignatures: impl IntoIterator<Item = Cosignature>,
    ) -> Self {
        let above = chain.iter().rposition(|enrollment| enrollment.author() == author);
        let own = chain.last().and_then(|fact| Some((fact.author(), fact.as_enrollment()?)));
        let proof = match (above, own) {
            _ if author == key => Proof::Itself,
            (Some(top), _) => {
                Proof::Sponsor { path: chain[top..].iter().rev().flat_map(PathConsent::in_fact).collect() }
            }
            (None, Some((sponsor, enrollment))) => Proof::Guardians {
                sponsor,
                guardians: enrollment.guardians.clone(),
                consent: enrollment.consent,
                cosignatures: quorum_of(&enrollment.guardians, author, cosignatures),
            },
            (None, None) => {
                Proof::Roots { cosignatures: quorum_of(&charter.guardians_of(&key), author, cosignatures) }
            }
        };
        Self { key, proof }
    }

    /// Those of the guardians who agreed, if any had to.
    pub fn cosignatures(&self) -> &[Cosignature] {
        match &self.proof {
            Proof::Itself | Proof::Sponsor { .. } => &[],
            Proof::Guardians { cosignatures, .. } | Proof::Roots { cosignatures } => cosignatures,
        }
    }

    /// The consents that it carries, from the key's own upwards, each with the key that gave it.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn consents(&self) -> Vec<(Key, PathConsent)> {
        match &self.proof {
            Proof::Itself | Proof::Roots { .. } => Vec::new(),
            Proof::Sponsor { path } => {
                let givers = [self.key].into_iter().chain(path.iter().map(|consent| consent.sponsor));
                givers.zip(path.iter().cloned()).collect()
            }
            Proof::Guardians { sponsor, guardians, consent, .. } => {
                vec![(
                    self.key,
                    PathConsent { sponsor: *sponsor, guardians: guardians.hash(), signature: *consent },
                )]
            }
        }
    }
}

impl Fact {
    /// For a revocation, or a notice of one, that a key above the revoked key's sponsor has signed: those two.
    pub(crate) fn revoker_above_sponsor(&self) -> Option<(Key, Key)> {
        let revocation = self.revocation()?;
        match &revocation.as_revocation()?.proof {
            Proof::Sponsor { path } if path.len() > 1 => Some((revocation.author(), path[0].sponsor)),
            _ => None,
        }
    }
}

impl PathConsent {
    /// The consent that an enrollment holds.
    pub fn in_fact(fact: &Fact) -> Option<Self> {
        let enrollment = fact.as_enrollment()?;
        Some(Self {
            sponsor: fact.author(),
            guardians: enrollment.guardians.hash(),
            signature: enrollment.consent,
        })
    }
}

impl Guardians {
    /// `None` if there are none.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn hash(&self) -> Option<GuardiansHash> {
        (!self.keys.is_empty()).then(|| {
            let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 guardians");
            hasher.update(&[self.quorum]);
            self.keys.iter().for_each(|key| _ = hasher.update(&key.0));
            GuardiansHash(hasher.finalize().into())
        })
    }

    /// How many of them must cosign what `author` signs.
    pub fn needed_besides(&self, author: &Key) -> u8 {
        self.quorum.saturating_sub(self.keys.contains(author).into())
    }
}

fn quorum_of(
    guardians: &Guardians,
    author: Key,
    offered: impl IntoIterator<Item = Cosignature>,
) -> Vec<Cosignature> {
    let counts = |cosignature: &Cosignature| {
        cosignature.signer != author && guardians.keys.contains(&cosignature.signer)
    };
    let distinct =
        offered.into_iter().filter(counts).sorted_by_key(|c| c.signer).dedup_by(|a, b| a.signer == b.signer);
    distinct.take(guardians.needed_besides(&author).into()).collect()
}
