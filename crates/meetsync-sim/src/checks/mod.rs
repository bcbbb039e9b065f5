//! The judge that knows the design: the wire, the files and the caps. It asks for more than the contract does.

mod allowances;
mod answers;
mod bulletins;
mod catching_up;
mod crowding;
mod gap;
mod heads;
mod lapses;
mod lost_list;
mod news;
mod observer;
mod second_copy;
mod travel;
mod verdicts;
mod warnings;
mod work;

pub use crate::question::Question;
pub use catching_up::CatchUp;
pub use crowding::{crowds, with_crowds};
pub use heads::Compared;
pub use news::{Contact, Item, Items, Says};
pub use observer::Observer;
pub use warnings::Warnings;
pub use work::WorkBudget;

use crate::contract::{Breach, Promise};

/// `crates/meetsync-sim/README.md` has the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// An acknowledged fact is held, unless its record was destroyed, or all copies of what that rests on.
    Durable,
    /// Every fact held was signed, byte for byte, and is valid. No valid one is refused as bad.
    OnlyValid,
    /// A device that lost facts knows it, unless its whole state was rolled back.
    LossNoticed,
    /// A device never trusts a root, admin or device again, whatever becomes of its store.
    RevocationKept,
    /// Losing power and failing to read, with nothing else, never damage a store.
    NoFalseDamage,
    /// After a complete meeting each side holds the other's accepted facts and revoked keys. After a partial one,
    /// all those outside the subtrees that it names.
    Complete,
    /// Only accepted facts are sent, and revocations that the peer has asked about.
    CutOffSent,
    /// Only live facts and the revocations of trusted keys are taken from a peer.
    CutOffTaken,
    /// A fact is charged exactly if it fits, no peer's is stored unless it does, and no other is declined.
    Allowance,
    /// However full a subtree is, a meeting brings the revocations of the keys that the device trusted.
    RevocationKeptOut,
    /// The revocation of a trusted key stays out of force only if the write-ahead log is full or a disk fails, and then
    /// no yes rests on that key.
    RevocationDeclined,
    /// No answer rests on a subtree or a disk that has no room for a roster, and only such a one is refused for that.
    Room,
    /// Whoever is sent an enrollment of a key that it knows to be revoked, or is asked about one, says so.
    RevocationUntold,
    /// The standing of keys, and who may act for a team, are as the rules say.
    Verdicts,
    /// A key that was known to be revoked is not trusted.
    RevocationFinal,
    /// No meeting brings an enrollment without the revocation that the peer held for it.
    RevokedOnArrival,
    /// The roster in force and the conflicts are as the rules say.
    Rosters,
    /// A device answers only after meeting a witness, since it started and recently, and says truly when that was.
    Freshness,
    /// A bulletin is signed only when due, and clears no key that its signer holds revoked, has not confirmed, or
    /// has an unstored revocation of. A yes has the date of the latest bulletin that clears its key, and is refused
    /// exactly if a more recent one was demanded.
    Bulletins,
    /// No answer rests on something that the device lacks and its witnesses held.
    Agreement,
    /// A device catches up only on all that a witness held, and treats that witness's branch as unconfirmed until
    /// another witness confirms it.
    CatchingUp,
    /// Nothing that a peer says makes a device refuse what it answered before.
    Lapse,
    /// A revoked or cut-off key, a stranger and a recording get no meeting.
    Admission,
    /// No peer can hold a meeting open.
    Bounded,
    /// A meeting's reads and signature checks are bounded by its bytes.
    Work,
    /// What no fault touches succeeds, whatever goes on beside it.
    Progress,
    /// Once the faults end, the fleet comes to agree and answers again.
    Convergence,
    NoPanic,
    /// The other judge's.
    Contract(Promise),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

impl From<Breach> for Violation {
    fn from(Breach { promise, detail }: Breach) -> Self {
        Self { check: Check::Contract(promise), detail }
    }
}

pub type Checked<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named check unless the condition holds.
macro_rules! ensure {
    ($check:ident, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds && $crate::judges::Judges::Design.is_appointed() {
            let (check, detail) = ($crate::checks::Check::$check, format!($($detail)+));
            return Err($crate::checks::Violation { check, detail });
        }
    };
}
pub(crate) use ensure;
