//! A device tells its peer about the keys for which its only witnesses lie in those keys' own branches. So passing that
//! knowledge on does not make the device an independent witness for them.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::fact::limits::MAX_CHAIN;
use crate::store::Subtree;

/// Room for two chains. An unconfirmed device may have more keys, and its peer looks only at the last.
const MAX_KEYS: usize = 2 * (MAX_CHAIN + 1);

/// What a device says of its own knowledge, first in an exchange.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearsay {
    pub past: Past,
    /// The thief of any of these could have been all its witnesses.
    pub keys: Subtree,
}

/// What the sender has kept of all that it ever knew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    /// Its key is fresh, and it vouches as usual.
    Whole,
    /// It has caught up since a loss, but is not confirmed, and so sets no `vouches`.
    Lost,
    /// The same, but its second copy of the revocations is whole and has its folder stamp.
    Revocations,
    /// The sender has lost its past, and caught up from a snapshot or a bundle of any age. It vouches as usual, but
    /// waits for an independent witness. The keys are the signer's chain.
    Provided,
}

impl Hearsay {
    pub(crate) const MAX_KEYS: usize = MAX_KEYS;

    /// The last of `keys`, as many as one message holds. Duplicates stay, or a thief could move its own key to where
    /// it is cut off, by naming that first and then keys of its own making.
    pub(crate) fn that_fit<'a>(keys: impl Iterator<Item = &'a Key>) -> Subtree {
        keys.tail(MAX_KEYS).copied().collect()
    }

    /// Whether the sender is unconfirmed, and so no witness. Only the receiving device can then say what an agreement
    /// with it is worth.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.past, Past::Lost | Past::Revocations)
    }
}
