//! Typed keys for the index. A key's type lists the fields that are still to come, so the compiler checks that
//! every key is built as its keyspace's [schema](super::schema) says. At run time it is only its bytes.

use std::marker::PhantomData;

use smallvec::SmallVec;

use super::entry::{ItemState, POSITION_BYTES};
use super::schema::Keyspace;
use crate::fact::subtree::Subtree;
use crate::fact::{FactId, Key, Role, Scope};
use crate::store::address::SLOT_BYTES;
use crate::store::log::Position;

/// How much of an id the index keeps. It is enough that few ids share it, and that nobody can grind many that do.
pub const ID_BYTES: usize = 6;
pub const SHORT_BYTES: usize = 8;

/// An item's key under a chain of the usual length needs no allocation.
pub type Bytes = SmallVec<[u8; 192]>;

/// A key, or the prefix of some. `Rest` is the missing fields, as nested pairs: `(Next, (Last, ()))`.
/// Only a key with none missing can be inserted.
pub struct IndexKey<Rest = ()>(Bytes, PhantomData<Rest>);

/// In place of the missing fields, for a key that can only be searched for.
pub enum SearchOnly {}

impl<Rest> IndexKey<Rest> {
    /// For the schema alone, which says what the fields of `keyspace` are.
    pub(super) fn start(keyspace: Keyspace) -> Self {
        Self(Bytes::from_slice(&[keyspace as u8]), PhantomData)
    }

    pub fn into_search(self) -> IndexKey<SearchOnly> {
        IndexKey(self.0, PhantomData)
    }

    pub fn into_bytes(self) -> Bytes {
        self.0
    }

    fn ending_in(mut self, bytes: &[u8]) -> IndexKey<SearchOnly> {
        self.0.extend_from_slice(bytes);
        self.into_search()
    }
}

impl<Next: Field, Rest> IndexKey<(Next, Rest)> {
    /// Appends the next field.
    pub fn with(mut self, value: Next::Value<'_>) -> IndexKey<Rest> {
        Next::write(value, &mut self.0);
        IndexKey(self.0, PhantomData)
    }
}

impl<Next: Truncatable, Rest> IndexKey<(Next, Rest)> {
    /// The keys whose next field begins with `prefix`, or with as much of it as the index keeps.
    pub fn starting_with(self, prefix: &[u8]) -> IndexKey<SearchOnly> {
        self.ending_in(&prefix[..prefix.len().min(Next::MAX_BYTES)])
    }
}

impl<Rest> IndexKey<(Chain, Rest)> {
    /// The keys whose chain is `subtree`, or lies below it.
    pub fn within(self, subtree: &Subtree) -> IndexKey<SearchOnly> {
        self.ending_in(&subtree.path().0)
    }
}

impl IndexKey {
    /// The whole entry, which ends in the position of its record.
    pub fn at(self, position: Position) -> IndexKey<SearchOnly> {
        self.ending_in(&position.to_be_bytes()[size_of::<Position>() - POSITION_BYTES..])
    }
}

impl<Rest> Clone for IndexKey<Rest> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<Rest> std::ops::Deref for IndexKey<Rest> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// One field of a key. Its encoding is part of the store's format.
pub trait Field {
    type Value<'a>;

    fn write(value: Self::Value<'_>, out: &mut Bytes);
}

/// A field that can be searched by its first bytes.
pub trait Truncatable {
    const MAX_BYTES: usize;
}

macro_rules! fields {
    ($($(#[$doc:meta])* $name:ident($value:tt: $type:ty) => $($bytes:expr),+;)*) => {$(
        $(#[$doc])*
        pub enum $name {}

        impl Field for $name {
            type Value<'a> = $type;

            #[inline]
            fn write($value: Self::Value<'_>, out: &mut Bytes) {
                $(out.extend_from_slice($bytes);)+
            }
        }
    )*};
}

fields! {
    WholeId(id: &'a FactId) => &id.0;
    /// Like every prefix, this can be ground to collide, so a hit must be confirmed against the fact.
    IdPrefix(id: &'a FactId) => &id.0[..ID_BYTES];
    LongIdPrefix(id: &'a FactId) => &id.0[..SHORT_BYTES];
    WholeKey(key: &'a Key) => &key.0;
    KeyPrefix(key: &'a Key) => &key.0[..SHORT_BYTES];
    /// As much of a key as an address has.
    SlotPrefix(key: &'a [u8]) => &key[..SLOT_BYTES];
    /// A zero ends the team's name. No scope contains one, so teams sort by name.
    Team(team: &'a Scope) => team.as_str().as_bytes(), &[0];
    Chain(chain: &'a Subtree) => &chain.own_path().0;
    ChainHash(chain: &'a Subtree) => blake3::hash(&chain.path().0).as_bytes();
    VersionHash((team, version): (&'a Scope, u64)) => &version_hash(team, version).as_bytes()[..ID_BYTES];
    Ascending(number: u64) => &number.to_be_bytes();
    Descending(number: u64) => &(!number).to_be_bytes();
    InRole(role: Role) => &[role as u8];
    IsSubkey(role: Role) => &[u8::from(role == Role::Subkey)];
    /// A zero for a marker, and nothing for a fact.
    IsMarker(is_marker: bool) => &[0][..usize::from(is_marker)];
    /// An item's address, or a bound of a span.
    ItemAddress(address: &'a [u8]) => address;
    StateAndCost((state, cost): (ItemState, u16)) => &[state as u8], &cost.to_be_bytes();
    FactKind(kind: u8) => &[kind];
    TermKind(kind: u8) => &[kind];
    TermFigure(figure: u32) => &figure.to_be_bytes();
    /// Bytes that only their reader interprets.
    Payload(bytes: &'a [u8]) => bytes;
}

impl Truncatable for IdPrefix {
    const MAX_BYTES: usize = ID_BYTES;
}

impl Truncatable for KeyPrefix {
    const MAX_BYTES: usize = SHORT_BYTES;
}

impl Truncatable for WholeKey {
    const MAX_BYTES: usize = size_of::<Key>();
}

impl Truncatable for Team {
    const MAX_BYTES: usize = crate::fact::limits::MAX_SCOPE_BYTES;
}

fn version_hash(team: &Scope, version: u64) -> blake3::Hash {
    blake3::hash(&IndexKey::<(Team, (Descending, ()))>::start(Keyspace::Versions).with(team).with(version))
}
