//! Whether a device waits for an **independent witness**, because its store may be an old image or one signer's
//! snapshot.
//!
//! | state | [`Event::Vouched`] | [`Event::Provided`] with a chain | the same with none | the next start |
//! | --- | --- | --- | --- | --- |
//! | `Had` | `Had` | `AwaitedOnSnapshot` | `Had` | `Had` if the stamps rule out an old image, and else `Awaited` |
//! | `Awaited` | `Had` | `AwaitedOnSnapshot` | `Awaited` | `Awaited` |
//! | `AwaitedOnSnapshot` | `Had` | `AwaitedOnSnapshot` | `Awaited` | `AwaitedOnSnapshot` |
//!
//! Two other things can go with any of these states. A store that has *noticed* a loss lists unconfirmed keys in its
//! manifest ([`Store::catching_up`](crate::store::Store::catching_up)). And a device with a fresh key tells its peers
//! if it only [repeats](super::FolderStamps::repeats) what one branch has told it. `freshness/independent_witness.rs` says which
//! answers each of these stops.

use crate::store::Subtree;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndependentWitness {
    /// The store cannot be an old image: it was founded in this mount of its disk, or witnesses have vouched for every key
    /// since. A second disk that is never restored carries that over to later mounts.
    Had,
    /// The store may be an old image, so no witness vouches for the keys on its own chain.
    Awaited,
    /// The store has lost its past, and has caught up from a snapshot or a bundle of any age. This is the chain of the key
    /// that signed that, and is never empty.
    AwaitedOnSnapshot(Subtree),
}

pub(super) enum Event {
    /// Complete meetings have vouched for every key, or the operator has.
    Vouched,
    /// The store is about to catch up from a snapshot or a bundle that this chain has signed. An empty chain takes the
    /// last such event back.
    Provided(Subtree),
}

impl IndependentWitness {
    /// The state at a start, by what the stamps say.
    pub(super) fn at_start(is_vouched_for: bool, provided_by: Subtree) -> Self {
        if is_vouched_for { Self::Had } else { Self::Awaited.after(Event::Provided(provided_by)) }
    }

    pub(super) fn after(&self, event: Event) -> Self {
        match (self, event) {
            (_, Event::Vouched) => Self::Had,
            (_, Event::Provided(chain)) if !chain.is_empty() => Self::AwaitedOnSnapshot(chain),
            (Self::Had, Event::Provided(_)) => Self::Had,
            (Self::Awaited | Self::AwaitedOnSnapshot(_), Event::Provided(_)) => Self::Awaited,
        }
    }

    /// The chain of the snapshot's signer. It is empty in the other states.
    pub fn provided_by(&self) -> Subtree {
        match self {
            Self::AwaitedOnSnapshot(chain) => chain.clone(),
            Self::Had | Self::Awaited => Subtree::default(),
        }
    }
}
