//! What a sum adds up.

use crate::fact::FactId;
use crate::store::log::Position;

/// An item's entry in the index, except for its address, which ends in `id`.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub id: FactId,
    pub state: ItemState,
    /// What the item counts against allowances. A tombstone repeats the cost of the entry that it cancels.
    pub cost: u16,
    pub at: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ItemState {
    /// Cancels the live entry of the same address, which has been cut off since. It sorts just before that one.
    Tombstone,
    Live,
    /// The fact was cut off when it came, so it never was an item.
    CutOff,
}
