use std::io::{self, ErrorKind};

#[derive(Debug, thiserror::Error)]
#[allow(unnameable_types, reason = "only its conversion into `Error` is public")]
pub enum StoreError {
    /// Something that was written came back changed. A read that merely fails is not damage, but [`Self::Io`].
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// A compaction or a repair has moved the records. This error cuts a meeting. Other work is dropped, or begun
    /// again.
    #[error("{}", Self::REWRITTEN)]
    Rewritten,
    #[error("the disk is full")]
    Full,
    #[error("the disk failed: {0}")]
    Io(#[source] io::Error),
    #[error("the store belongs to another network")]
    Foreign,
    #[error("the store has format {0}, which is from a later release")]
    TooNew(u32),
    #[error("the store has format {0}, which is from before the first release")]
    TooOld(u32),
    #[error("the store keeps more than it is to keep")]
    KeepsMore(Vec<crate::fact::Scope>),
    #[error("too many scopes are to be kept")]
    TooManyScopes,
}

impl StoreError {
    pub(crate) const REWRITTEN: &str = "the store was rewritten during the meeting; meet it again";
}

/// Each caller of a group commit gets its own copy of the error.
impl Clone for StoreError {
    fn clone(&self) -> Self {
        match self {
            Self::Damaged(what) => Self::Damaged(what.clone()),
            Self::Rewritten => Self::Rewritten,
            Self::Full => Self::Full,
            Self::Io(error) => Self::Io(match error.raw_os_error() {
                Some(code) => io::Error::from_raw_os_error(code),
                None => io::Error::new(error.kind(), error.to_string()),
            }),
            Self::Foreign => Self::Foreign,
            Self::TooNew(format) => Self::TooNew(*format),
            Self::TooOld(format) => Self::TooOld(*format),
            Self::KeepsMore(held) => Self::KeepsMore(held.clone()),
            Self::TooManyScopes => Self::TooManyScopes,
        }
    }
}

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

/// Turns damage into `None`, for a caller that can do without the data. A failed read stays an error, since
/// the data may be intact.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Gives `None` for work that a compaction has overtaken.
pub fn unless_rewritten<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Rewritten) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn damaged(what: impl Into<String>) -> StoreError {
    StoreError::Damaged(what.into())
}
