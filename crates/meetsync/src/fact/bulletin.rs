//! The fact by which a root or a coordinator says which keys below it were revoked at the fact's date, as far as it
//! knew.
//!
//! The trust rules do not know this kind of fact. So it changes no verdict, and earlier releases forward it.
//!
//! Where a subtree has too many revoked keys, the bulletin lists the subtree's top in their place, and gives
//! **vouchers** to the chains of its other members. A voucher is a few more names in the same list. So a release that
//! does not know vouchers clears nobody in that subtree.

use itertools::Itertools;

use super::{Body, Date, Key};

type Salt = [u8; 32];
type Name = [u8; 4];

/// A bulletin refers to no other bulletin, so a lost or forked one cannot spoil it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    /// The salt is new in each bulletin, so that no thief can make a key with an honest key's name, and no chance
    /// collision lasts.
    salt: Salt,
    /// In ascending order.
    names: Vec<u32>,
}

impl Bulletin {
    pub const KIND: u8 = 12;
    /// Only a root signs a bulletin, or an admin that a root has enrolled. Such a chain has at most this many keys.
    pub const MAX_CHAIN: usize = 2;
    /// A bulletin that is dated further ahead of the clock counts only once its date comes near. Otherwise a signer's
    /// wrong clock would clear a thief for years.
    pub const MOST_AHEAD_SECONDS: Date = 3600;

    /// A revoked admin can make any number of chains. Finding one whose names are all in a full list takes her 2^80
    /// tries.
    pub const NAMES_PER_VOUCHER: usize = 4;

    /// So many names fit a fact.
    pub const MAX_NAMES: usize = 8192;

    pub fn new(salt: Salt, listed: impl IntoIterator<Item = Key>) -> Self {
        Self { salt, names: listed.into_iter().map(|key| name(&salt, &key)).sorted().dedup().collect() }
    }

    /// Adds a voucher for each of the `chains`, which lead from a root to a member.
    pub fn vouching_for<'a>(self, chains: impl IntoIterator<Item = &'a [Key]>) -> Self {
        let vouchers = chains.into_iter().flat_map(|chain| voucher(&self.salt, chain));
        Self { names: vouchers.chain(self.names).sorted().dedup().collect(), salt: self.salt }
    }

    /// Whether it clears the last key of exactly this `chain`, whatever it lists.
    pub fn vouches_for<'a>(&self, chain: impl IntoIterator<Item = &'a Key>) -> bool {
        voucher(&self.salt, chain).iter().all(|name| self.names.binary_search(name).is_ok())
    }

    /// Whether the bulletin lists `key`. It then clears neither that key nor any key below it that has no voucher.
    pub fn lists(&self, key: &Key) -> bool {
        !self.names.is_empty() && self.names.binary_search(&name(&self.salt, key)).is_ok()
    }

    /// How many names it has: one for each key that it lists, and those of its vouchers.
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

fn voucher<'a>(salt: &Salt, chain: impl IntoIterator<Item = &'a Key>) -> [u32; Bulletin::NAMES_PER_VOUCHER] {
    let mut hasher = blake3::Hasher::new_keyed(salt);
    chain.into_iter().for_each(|key| _ = hasher.update(&key.0));
    // Without this byte, a root's voucher would begin with the name that lists it.
    let hash = hasher.update(&[1]).finalize();
    std::array::from_fn(|place| u32::from_be_bytes(hash.as_bytes().as_chunks().0[place]))
}
