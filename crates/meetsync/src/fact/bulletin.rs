//! The fact by which a root or a coordinator says which keys below it were revoked at its date, as far as it knew.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use itertools::Itertools;

use super::{Body, Date, Key};

type Salt = [u8; 32];
type Name = [u8; 4];

/// It refers to no other bulletin, so none that is lost or forked can spoil it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    /// New each time, so that no thief can make a key whose name is an honest one's, and no chance collision lasts.
    salt: Salt,
    /// In ascending order.
    names: Vec<u32>,
}

impl Bulletin {
    pub const KIND: u8 = 12;
    /// Only a root signs one, or an admin that a root has enrolled. That is a chain of so many keys.
    pub const MAX_CHAIN: usize = 2;
    /// One that is further ahead of the clock waits for its day, or a signer's wrong clock would clear a thief for years.
    pub const MOST_AHEAD_SECONDS: Date = 3600;

    pub fn new(salt: Salt, listed: impl IntoIterator<Item = Key>) -> Self {
        Self { salt, names: listed.into_iter().map(|key| name(&salt, &key)).sorted().dedup().collect() }
    }

    /// Whether it withholds its word from `key`, and so from all below that.
    pub fn lists(&self, key: &Key) -> bool {
        !self.names.is_empty() && self.names.binary_search(&name(&self.salt, key)).is_ok()
    }

    /// How many keys it lists.
    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn body(&self) -> Body {
        let names = self.names.iter().flat_map(|name| name.to_be_bytes());
        Body::Unknown { kind: Self::KIND, bytes: self.salt.into_iter().chain(names).collect() }
    }

    pub fn parse(body: &Body) -> Option<Self> {
        let Body::Unknown { kind: Self::KIND, bytes } = body else { return None };
        let (salt, names) = bytes.split_first_chunk()?;
        let (names, []) = names.as_chunks() else { return None };
        let names = names.iter().copied().map(u32::from_be_bytes).collect_vec();
        names.is_sorted_by(|one, next| one < next).then_some(Self { salt: *salt, names })
    }
}

fn name(salt: &Salt, key: &Key) -> u32 {
    let name: Name = blake3::keyed_hash(salt, &key.0).as_bytes().as_chunks().0[0];
    u32::from_be_bytes(name)
}
