use crate::fact::{FormatError, VerifyError};
use crate::trust::Unauthorised;

/// What became of a fact that was handed in.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Intake {
    /// It is valid, durable and in force.
    Stored,
    /// The store had it before.
    AlreadyHeld,
    /// It is durable, but has no effect and is not passed on until its `via` has come. But the revocation in a notice
    /// is in force at once.
    Pending,
    /// It changed nothing, unless it is a notice with a wrong `via`: the revocation in that is in force.
    Refused(Refusal),
}

/// Why a fact was not stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Refusal {
    /// The bytes are no fact.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// A signature is not good.
    #[error(transparent)]
    Signature(#[from] VerifyError),
    /// Its author had no right to say that.
    #[error("unauthorised: {0}")]
    Unauthorised(#[from] Unauthorised),
    /// It would have to wait for its `via`, and too many facts like it wait already.
    #[error("it names a fact that is not held, and too many like it are waiting; add what it names first")]
    TooManyPending,
    /// The disk has room only for revocations.
    #[error("the disk has room only for a fair share of revocations; free some space and try again")]
    DiskFull,
    /// The device keeps only some scopes, and may never pass it on. It still answers from a roster that is its team's latest.
    #[error(
        "this device does not keep its scope, or lacks its signer's enrollment; give it to a whole device, or add that scope to \
         `keep`. If it is a team's latest roster, the device uses it all the same, until a later one replaces it"
    )]
    NotKept,
}

impl Refusal {
    /// A name for programs to match on.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Format(
                FormatError::Malformed(_)
                | FormatError::ObsoleteVersion(_)
                | FormatError::UnknownVersion(_)
                | FormatError::UnknownAlgorithm(_),
            ) => "malformed",
            Self::Format(FormatError::Oversized(_)) => "oversized",
            Self::Format(FormatError::NonCanonical(_)) => "non_canonical",
            Self::Signature(VerifyError::Foreign) => "foreign",
            Self::Signature(_) => "badly_signed",
            Self::Unauthorised(_) => "unauthorised",
            Self::TooManyPending => "too_many_pending",
            Self::DiskFull => "disk_full",
            Self::NotKept => "not_kept",
        }
    }
}
