//! The errors that cross the boundary, in each direction.

use std::fmt::Display;
use std::io;

use meetsync::fact::SignError;
use meetsync::platform::{FormerFolderError, Process};
use meetsync::ticket::TicketError;
use meetsync::{AccessError, CallerError, ConsentRefusal, Denial, DiskError, Error, Staleness, Standing};

pub type Result<T, E = MeetsyncError> = std::result::Result<T, E>;

/// Why there is no answer. Only `Denied` means no, and none means yes. `reason` says what happened and what to do next.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum MeetsyncError {
    /// The device may have missed a revocation, so it will not answer this until it has agreed with a trusted peer.
    #[error("{reason}")]
    Stale { why: Staleness, reason: String },
    /// The no of `verify_request` and `check_access`. It is thrown, so that a caller who overlooks it lets nobody in.
    #[error("{reason}")]
    Denied { why: Denial, reason: String },
    /// The store is being mended. It answers again after that, and a meeting.
    #[error("{reason}")]
    Damaged { reason: String },
    #[error("{reason}")]
    DiskFull { reason: String },
    /// The folder is open already, in this process or another. Or the device was opened before a fork, and this is
    /// the new process.
    #[error("{reason}")]
    InUse { reason: String },
    /// The operating system failed to give a file, a thread or randomness.
    #[error("{reason}")]
    Platform { reason: String },
    /// The folder that `never_restored` last named is missing or fails, and may have revocations that the store lacks. If
    /// it cannot be brought back, ask a person, and call `abandon_former_folder`.
    #[error("{reason}")]
    FormerFolder { reason: String },
    /// The folder holds a store in a format that this release does not read. Nothing in it was changed.
    #[error("{reason}")]
    StoreFormat { format: u32, reason: String },
    /// No enrollment of the key is held.
    #[error("{reason}")]
    UnknownKey { reason: String },
    /// This device's key has no right to sign that.
    #[error("{reason}")]
    NotEntitled { reason: String },
    /// What was read or shown is no longer so, and nothing was signed. Read it again.
    #[error("{reason}")]
    Changed { reason: String },
    /// This device's key gave no consent to a second sponsor.
    #[error("{reason}")]
    NoConsent { why: ConsentRefusal, reason: String },
    /// The key that asks a guardian to cosign is not trusted. Tell the person so.
    #[error("{reason}")]
    UntrustedAsker { standing: Standing, reason: String },
    /// The key that asks to be enrolled has been before, so its thief may be asking. Tell the person so.
    #[error("{reason}")]
    KnownKey { standing: Standing, reason: String },
    /// A read failed, so `bundle` may lack the revocations of the earlier keys of `unsearched`. It has those that were named.
    #[error("{reason}")]
    IncompleteBundle { bundle: String, unsearched: Vec<meetsync::fact::Key>, reason: String },
    /// The fact would not be valid. `code` is as in `Intake`.
    #[error("{reason}")]
    Refused { code: String, reason: String },
    /// The app's `KeyStore` failed, or gave a wrong signature.
    #[error("{reason}")]
    Signing { reason: String },
    #[error("{reason}")]
    InvalidArgument { reason: String },
    #[error("{reason}")]
    ShutDown { reason: String },
}

impl MeetsyncError {
    pub(crate) fn invalid(reason: impl Display) -> Self {
        Self::InvalidArgument { reason: reason.to_string() }
    }

    pub(crate) fn shut_down() -> Self {
        Self::ShutDown { reason: "the device has been shut down; open it again".into() }
    }

    pub(crate) fn in_folder(folder: &str, error: &io::Error) -> Self {
        if error.kind() == io::ErrorKind::WouldBlock {
            let advice = "shut down the device that has it, and finish its meetings and calls";
            let usual = || format!("the folder {folder} is in use; {advice}");
            // The library gives a reason of its own if it is another folder that is in use.
            Self::InUse { reason: error.get_ref().map_or_else(usual, ToString::to_string) }
        } else if FormerFolderError::is_cause_of(error) {
            Self::FormerFolder { reason: format!("{error}. `abandon_former_folder` gives that folder up") }
        } else {
            Self::Platform { reason: format!("cannot use the folder {folder}: {error}; check the path") }
        }
    }

    pub(crate) fn no_thread(error: io::Error) -> Self {
        Self::Platform { reason: format!("cannot start a thread: {error}; free some memory and try again") }
    }
}

/// The library refuses a forked process by itself. This is for the locks that are taken before the library is called.
pub(crate) fn check_process(opener: Process) -> Result<()> {
    if opener.is_current() { Ok(()) } else { Err(Error::Caller(CallerError::OtherProcess).into()) }
}

impl From<Error> for MeetsyncError {
    fn from(error: Error) -> Self {
        let reason = error.to_string();
        match error {
            Error::Stale(why) => Self::Stale { why, reason },
            Error::Disk(DiskError::Damaged(_)) => Self::Damaged { reason },
            Error::Disk(DiskError::Full) => Self::DiskFull { reason },
            Error::Disk(DiskError::Io(_) | DiskError::FolderReplaced) | Error::Entropy(_) => {
                Self::Platform { reason }
            }
            Error::Disk(DiskError::FormatTooNew(format) | DiskError::FormatTooOld(format)) => {
                Self::StoreFormat { format, reason }
            }
            Error::Caller(CallerError::UnknownKey(_)) => Self::UnknownKey { reason },
            Error::Caller(CallerError::OtherProcess) => Self::InUse { reason },
            Error::Caller(CallerError::NotEntitled) => Self::NotEntitled { reason },
            Error::Caller(CallerError::RosterChanged(_) | CallerError::TakeoverChanged) => {
                Self::Changed { reason }
            }
            Error::Caller(CallerError::UntrustedAsker(standing)) => Self::UntrustedAsker { standing, reason },
            Error::Caller(CallerError::KnownKey(standing)) => Self::KnownKey { standing, reason },
            Error::Caller(CallerError::NoConsent(why)) => Self::NoConsent { why, reason },
            Error::Caller(CallerError::Refused(refusal)) => {
                Self::Refused { code: refusal.code().into(), reason }
            }
            Error::Sign(SignError::KeyStore(_)) => Self::Signing { reason },
            Error::Caller(_) | Error::Sign(SignError::Format(_)) => Self::InvalidArgument { reason },
        }
    }
}

impl From<AccessError> for MeetsyncError {
    fn from(error: AccessError) -> Self {
        match error {
            AccessError::Denied(why) => Self::Denied { why, reason: why.to_string() },
            AccessError::NoAnswer(error) => error.into(),
        }
    }
}

impl From<SignError> for MeetsyncError {
    fn from(error: SignError) -> Self {
        Error::from(error).into()
    }
}

impl From<TicketError> for MeetsyncError {
    fn from(error: TicketError) -> Self {
        Self::invalid(error)
    }
}

/// What the app's own code may throw when it is called back. Any other exception is taken as this one.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum AppError {
    #[error("{reason}")]
    Failed { reason: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for AppError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}
