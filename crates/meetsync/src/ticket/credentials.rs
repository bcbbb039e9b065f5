//! What a key needs to join a network, and how that is written down.

use zeroize::Zeroizing;

use crate::fact::{Fact, FormatError, MembersSecret, file};

const MAGIC: &[u8; 4] = b"MSC2";

/// What shows that a key belongs to a network. With the key, it is all that survives a wipe.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Credentials {
    /// The charter of the network.
    pub charter: Fact,
    /// The enrollments from a root down to the key. Empty for a root.
    pub chain: Vec<Fact>,
    /// Missing before joining, and for a subkey, which meets nobody.
    pub members_secret: Option<MembersSecret>,
}

/// Why some bytes are not credentials.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum CredentialsError {
    /// That includes a secret that is not the charter's.
    #[error("the credentials are damaged")]
    Damaged,
    /// They are in a format from before the first release.
    #[error(
        "the credentials are from before the first release, and are no longer read; found the network anew. Nothing was changed"
    )]
    Obsolete,
}

impl Credentials {
    /// `None` unless it is a charter and then enrollments. Whether they are valid is for a device to judge.
    pub fn from_facts(facts: Vec<Fact>) -> Option<Self> {
        let (charter, chain) = facts.split_first()?;
        let in_shape =
            charter.as_charter().is_some() && chain.iter().all(|fact| fact.as_enrollment().is_some());
        in_shape.then(|| Self { charter: charter.clone(), chain: chain.to_vec(), members_secret: None })
    }

    /// As [`from_facts`](Self::from_facts), from a fact file.
    pub fn from_fact_file(bytes: &[u8]) -> Option<Self> {
        let facts = file::entries(bytes).map(|entry| entry.and_then(Fact::decode).ok());
        Self::from_facts(facts.collect::<Option<_>>()?)
    }

    /// The charter and the chain, which are not secret.
    pub fn fact_file(&self) -> Vec<u8> {
        file::encode([&self.charter].into_iter().chain(&self.chain))
    }

    /// `MSC2`, the length of the members' secret (0 or 32), that secret in the clear, and the fact file.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let secret = self.members_secret.as_ref().map_or(&[][..], |secret| secret.expose());
        [MAGIC, &[secret.len() as u8][..], secret, &self.fact_file()].concat().into()
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, CredentialsError> {
        use CredentialsError::{Damaged, Obsolete};
        let (len, rest) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).ok_or(Damaged)?;
        let (secret, facts) = rest.split_at_checked(usize::from(*len)).ok_or(Damaged)?;
        let charter = file::entries(facts).next().ok_or(Damaged)?;
        if let Err(FormatError::ObsoleteVersion(_)) = charter.and_then(Fact::decode) {
            return Err(Obsolete);
        }
        let mut credentials = Self::from_fact_file(facts).ok_or(Damaged)?;
        if !secret.is_empty() {
            credentials.members_secret =
                Some(MembersSecret::checked(secret, &credentials.charter).ok_or(Damaged)?);
        }
        Ok(credentials)
    }
}
