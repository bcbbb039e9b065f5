//! A device tells its peer of the keys for which it has only their own branch's word, so that passing that word on
//! does not make a second word of it.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::Key;
use crate::fact::limits::MAX_CHAIN;
use crate::meeting::Host;
use crate::store::Subtree;

/// Its number on the wire.
pub const NUMBER: u8 = 65;
/// Two chains. A device in doubt may have more, and its peer looks only at the last.
pub const MAX_KEYS: usize = 2 * (MAX_CHAIN + 1);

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
    /// The same, but its second copy of the revocations is whole and sealed.
    Revocations,
    /// It has lost its past, and caught up from a snapshot or a bundle of any age. It vouches as usual, but waits for
    /// a second word. The keys are the signer's chain.
    Provided,
}

impl Hearsay {
    pub(crate) const MAX_KEYS: usize = MAX_KEYS;

    /// The last of `keys`, as many as one message holds. Duplicates stay, or a thief could move its own key to where
    /// it is cut off, by naming that first and then keys of its own making.
    pub(crate) fn that_fit<'a>(keys: impl Iterator<Item = &'a Key>) -> Subtree {
        keys.tail(MAX_KEYS).copied().collect()
    }

    /// `None` if this device has not caught up, or has had a second word on every key.
    pub(in crate::meeting) fn of(host: &Host) -> Option<Self> {
        // In this order, since the signer is noted before the store catches up.
        let (catching_up, signer) = (host.ledger.store().catching_up(), host.ledger.seals().provided_by());
        let (past, keys) = match catching_up {
            (false, _) => return None,
            (true, None) if !signer.is_empty() => (Past::Provided, signer),
            (true, None) => (Past::Whole, host.ledger.seals().repeats()),
            (true, Some(keys)) if host.ledger.seals().remembers_revocations() => (Past::Revocations, keys),
            (true, Some(keys)) => (Past::Lost, keys),
        };
        let keys = Self::that_fit(keys.iter());
        (!keys.is_empty()).then_some(Self { past, keys })
    }

    /// Whether the sender is no witness, so that only the receiving device can say what agreeing with it is worth.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.past, Past::Lost | Past::Revocations)
    }
}
