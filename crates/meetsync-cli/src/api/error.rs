use meetsync::{CallerError, ConsentRefusal, DiskError, Error, NotInForce, Staleness};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every response whose status is not 200.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: ApiError,
}

/// Why there is no answer. It never means yes or no.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error, ToSchema)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// What happened and what to do next, for people.
    pub message: String,
    /// With [`ErrorCode::Stale`], why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale: Option<Box<Staleness>>,
    /// With [`ErrorCode::Refused`], the same code as adding the fact would give.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
    /// With [`ErrorCode::BadRequest`], for a roster whose version would keep it out of force: what would follow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_in_force: Option<Box<NotInForce>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    NotEntitled,
    AskOwner,
    UntrustedAsker,
    Forbidden,
    NotFound,
    UnknownKey,
    NoSuchEndpoint,
    NotEmpty,
    Changed,
    UnknownCursor,
    TooLarge,
    Refused,
    Failed,
    Unreachable,
    Stale,
    Damaged,
    DiskFull,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        match self {
            Self::BadRequest => 400,
            Self::NotEntitled | Self::AskOwner | Self::UntrustedAsker | Self::Forbidden => 403,
            Self::NotFound | Self::UnknownKey | Self::NoSuchEndpoint => 404,
            Self::NotEmpty | Self::Changed => 409,
            Self::UnknownCursor => 410,
            Self::TooLarge => 413,
            Self::Refused => 422,
            Self::Failed => 500,
            Self::Unreachable => 502,
            Self::Stale | Self::Damaged => 503,
            Self::DiskFull => 507,
        }
    }

    pub fn because(self, message: impl ToString) -> ApiError {
        ApiError { code: self, message: message.to_string(), stale: None, refusal: None, not_in_force: None }
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        let code = match &error {
            Error::Stale(why) => {
                return Self { stale: Some(why.clone().into()), ..ErrorCode::Stale.because(&error) };
            }
            Error::Disk(DiskError::Full) => ErrorCode::DiskFull,
            Error::Caller(CallerError::Refused(refusal)) => {
                return Self { refusal: Some(refusal.code().into()), ..ErrorCode::Refused.because(&error) };
            }
            Error::Caller(CallerError::NotInForce(outcome)) => {
                return Self { not_in_force: Some(outcome.clone()), ..ErrorCode::BadRequest.because(&error) };
            }
            Error::Disk(DiskError::Damaged(_)) => ErrorCode::Damaged,
            Error::Caller(CallerError::NotEmpty) => ErrorCode::NotEmpty,
            Error::Caller(CallerError::RosterChanged(_) | CallerError::TakeoverChanged) => ErrorCode::Changed,
            Error::Caller(CallerError::UnknownCursor) => ErrorCode::UnknownCursor,
            Error::Caller(CallerError::NotRevoked(_)) => ErrorCode::NotFound,
            Error::Caller(CallerError::UnknownKey(_)) => ErrorCode::UnknownKey,
            Error::Caller(CallerError::NoConsent(ConsentRefusal::BadInvitation)) => ErrorCode::BadRequest,
            Error::Caller(CallerError::NoConsent(ConsentRefusal::NotAgreed)) => ErrorCode::AskOwner,
            Error::Caller(CallerError::NotEntitled | CallerError::NoConsent(_)) => ErrorCode::NotEntitled,
            Error::Caller(CallerError::UntrustedAsker(_)) => ErrorCode::UntrustedAsker,
            Error::Caller(
                CallerError::TooMuchToTakeOver
                | CallerError::NoRoomToTakeOver { .. }
                | CallerError::TooHighToTakeOver(_)
                | CallerError::RosterLost { .. }
                | CallerError::Undecided { .. }
                | CallerError::NotDisputed { .. }
                | CallerError::NotInBatch { .. }
                | CallerError::KnownKey(_)
                | CallerError::RevokedRequester(_)
                | CallerError::FallenGuardian(_)
                | CallerError::MemberAsSubkey(_)
                | CallerError::LabelIsFixed(_)
                | CallerError::OwnScopeNotKept(_)
                | CallerError::UnfitSponsor(_)
                | CallerError::RootCannotMove
                | CallerError::UnreadableSector
                | CallerError::ScopeNeeded,
            ) => ErrorCode::BadRequest,
            Error::Caller(CallerError::NoNextVersion) | Error::Sign(meetsync::fact::SignError::Format(_)) => {
                ErrorCode::BadRequest
            }
            Error::Caller(
                CallerError::ForeignStore
                | CallerError::BadCharter
                | CallerError::KeepsMore(_)
                | CallerError::TooManyScopes
                | CallerError::OtherProcess,
            )
            | Error::Disk(DiskError::Io(_) | DiskError::FolderReplaced)
            | Error::Disk(DiskError::FormatTooNew(_) | DiskError::FormatTooOld(_))
            | Error::Sign(meetsync::fact::SignError::KeyStore(_))
            | Error::Entropy(_) => ErrorCode::Failed,
        };
        code.because(error)
    }
}
