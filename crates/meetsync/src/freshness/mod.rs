//! Decides whether a question may be answered. `trust` says what the facts imply, and this module says whether the
//! device has lately compared those facts with a witness.
//!
//! 1. `condition`: some reasons refuse every question. Only a device with none gets an [`AnswerContext`].
//! 2. `support`: finds the `agreements` that one answer would rest on, and `heads` adds those that stand in for a
//!    team's rosters. `late_enrollments` and `independent_witness` take away those whose witness cannot speak for that answer.
//! 3. `answers`: **every yes, in every interface, comes from its function `answer`,** which needs such support.
//! 4. `news`: adds the date of the bulletin that clears the key, and refuses if that is older than was demanded.
//!
//! Nothing here writes, or reads a clock.

mod agreement;
mod agreements;
mod answers;
mod awaited_revocations;
mod called_revoked;
mod condition;
mod gaps;
mod heads;
mod hearsay;
mod independent_witness;
mod late_enrollments;
mod news;
mod staleness;
mod support;
mod team_agreements;
mod unattached_members;
mod uncompared;

use std::sync::Arc;
use std::time::Duration;

use crate::fact::{Date, Key};
use crate::ingest::LedgerView;
use crate::store::{StoreError, Subtree};
pub(crate) use agreement::HeadsHad;
pub use agreement::{Agreement, CoveredHeads};
pub(crate) use agreements::Agreements;
pub use answers::Answer;
pub(crate) use called_revoked::CalledRevoked;
pub(crate) use condition::Condition;
pub use hearsay::{Hearsay, Past};
pub use staleness::Staleness;
pub(crate) use uncompared::{Uncompared, UncomparedTimes};

/// What answers are worked out from: the verdicts at one moment, and what the device lacked and had agreed on then.
pub(crate) struct AnswerContext<'a> {
    pub trust: LedgerView<'a>,
    /// Newest first.
    pub agreements: Arc<Vec<Arc<Agreement>>>,
    /// The meetings whose agreements a refusal has ended.
    pub ended: Arc<Vec<u64>>,
    /// The keys that a peer above them has called revoked, and when.
    pub called_revoked: Arc<Vec<(CalledRevoked, Duration)>>,
    pub uncompared: Uncompared,
    pub now: Duration,
    /// The age of the latest agreement, whether or not its witness is still trusted.
    pub age: Duration,
    pub period: Duration,
    /// What the calendar says, which may be wrong by years. Only bulletins are measured against it.
    pub date: Date,
    /// The greatest age of the bulletin behind a yes, if one is demanded.
    pub news_within: Option<Duration>,
    /// The keys that are unconfirmed, since the store lost its past.
    pub unconfirmed_keys: Subtree,
    /// While the store may be an old image: the keys that have had no independent witness.
    pub suspects: Vec<Key>,
    /// The store has only a snapshot or a bundle in place of its past, and no independent witness yet.
    pub has_lost_past: bool,
    /// It is new and has not caught up, so its agreements cover only admins, devices and its own teams.
    pub is_only_briefed: bool,
    /// A disk hangs while something arrives, which may be any revocation or roster.
    pub is_news_held_up: bool,
}

/// The index of the oldest agreement that an answer rests on, or why the agreements do not suffice.
type Support = Result<usize, Staleness>;

/// Why a question gets neither a yes nor a no.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NoAnswer {
    #[error(transparent)]
    Stale(Staleness),
    #[error(transparent)]
    Store(#[from] StoreError),
}
