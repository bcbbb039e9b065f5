//! Reads the entries of the index, which are byte strings. [`super::schema`] says what they hold.

use super::key::{ID_BYTES, IndexKey};
use super::schema::{self, Keyspace};
use crate::fact::FactId;
use crate::store::log::Position;
pub use crate::store::sums::{ItemState, Posting};

/// Enough for a log of one terabyte.
pub const POSITION_BYTES: usize = 5;

/// An entry's fields, and the position of its fact.
pub fn split(entry: &[u8]) -> (&[u8], Position) {
    let (fields, position) = entry.split_at(entry.len().saturating_sub(POSITION_BYTES));
    (fields, number(position))
}

pub fn is_id_of_fact(entry: &[u8]) -> bool {
    entry.first() == Some(&(Keyspace::Ids as u8)) && entry.len() == 1 + ID_BYTES + POSITION_BYTES
}

pub fn number(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

impl Posting {
    pub(crate) fn entry(&self, address: &[u8]) -> IndexKey {
        schema::items().with(address).with((self.state, self.cost))
    }

    /// The address and the rest, if `entry` is of [`Keyspace::Items`].
    pub fn parse(entry: &[u8]) -> Option<(&[u8], Self)> {
        let (fields, at) = split(entry.strip_prefix(&[Keyspace::Items as u8])?);
        let (address, [state, cost @ ..]) = fields.split_last_chunk::<3>()?;
        let state = *[ItemState::Tombstone, ItemState::Live, ItemState::CutOff].get(usize::from(*state))?;
        Some((
            address,
            Self { id: FactId(*address.last_chunk()?), state, cost: u16::from_be_bytes(*cost), at },
        ))
    }
}

/// The least string above all that begin with `prefix`, which must have a byte below 255.
pub fn successor(prefix: &[u8]) -> Vec<u8> {
    let mut bytes = prefix.to_vec();
    while bytes.pop_if(|last| *last == u8::MAX).is_some() {}
    if let Some(last) = bytes.last_mut() {
        *last += 1;
    }
    bytes
}
