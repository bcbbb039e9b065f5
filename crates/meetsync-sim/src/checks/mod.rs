//! What must hold, and who keeps track of it.

mod model;
mod verdicts;
mod witness;

pub use model::{Facts, Model};
pub use witness::Witness;

/// Each belongs to one of the five promises, or to the limits on a liar. `docs/testing.md` has the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// An acknowledged fact is held, unless its bytes were destroyed.
    Durable,
    /// Every fact held was signed, byte for byte, and is valid. No valid one is refused as bad.
    OnlyValid,
    /// A device that lost facts knows it, unless its whole state was rolled back.
    LossNoticed,
    /// Losing power and failing to read, with nothing else, never damage a store.
    NoFalseDamage,
    /// After a complete meeting each side holds what the other held.
    Complete,
    /// The standing of keys, and who may act for a team, are as the rules say.
    Verdicts,
    /// A key that was known to be revoked is not trusted.
    RevocationFinal,
    /// No meeting brings an enrollment without the revocation that the peer held for it.
    RevokedOnArrival,
    /// The roster in force and the conflicts are as the rules say.
    Rosters,
    /// A device answers only after meeting a trusted, caught-up peer, since it started and recently.
    Freshness,
    /// A revoked key, a stranger and a recording get no meeting.
    Admission,
    /// No peer can hold a meeting open.
    Bounded,
    /// What no fault touches succeeds, whatever goes on beside it.
    Progress,
    /// Once the faults end, the fleet comes to agree and answers again.
    Convergence,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?}: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

pub type Checked<T = ()> = Result<T, Violation>;

/// Returns a [`Violation`] of the named check unless the condition holds.
macro_rules! demand {
    ($check:ident, $holds:expr, $($detail:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            let (check, detail) = ($crate::checks::Check::$check, format!($($detail)+));
            return Err($crate::checks::Violation { check, detail });
        }
    };
}
pub(crate) use demand;
