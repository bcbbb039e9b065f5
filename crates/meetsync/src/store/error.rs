use std::io::{self, ErrorKind};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Something that was written did not come back as it was.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    #[error("the disk is full")]
    Full,
    #[error("the disk failed: {0}")]
    Io(#[source] io::Error),
    #[error("the store belongs to another network or format version")]
    Foreign,
    #[error("the folder is not empty")]
    NotEmpty,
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

pub(super) fn damaged(what: impl Into<String>) -> StoreError {
    StoreError::Damaged(what.into())
}
