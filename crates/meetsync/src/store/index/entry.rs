//! Reads the entries of the index, which are byte strings. [`super::schema`] says what they hold.

use super::key::{ID_BYTES, IndexKey};
use super::schema::{self, Keyspace};
use crate::fact::FactId;
use crate::store::log::Position;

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

/// An entry of [`Keyspace::Items`], except for its address, which ends in `id`.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub id: FactId,
    pub state: ItemState,
    /// What it counts against allowances. A tombstone repeats the cost of the entry that it cancels.
    pub cost: u16,
    pub at: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemState {
    /// Cancels the live entry of the same address, which has been cut off since. It sorts just before that one.
    Tombstone,
    Live,
    /// It was cut off when it came, so it never was an item.
    CutOff,
}

impl Posting {
    pub(in crate::store) fn entry(&self, address: &[u8]) -> IndexKey {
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
