use std::io;

use super::{ConsentRefusal, Staleness};
use crate::fact::{Key, SignError};
use crate::ingest::Refusal;
use crate::store::{STORE_FORMAT, StoreError};

/// Why a device gave no answer. None of these means yes or no.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("this device is stale: {0}")]
    Stale(Staleness),
    #[error("the store is damaged ({0}); it answers again once it is mended and has met a peer")]
    Damaged(String),
    #[error("the disk is full; free some space and try again")]
    DiskFull,
    #[error("the disk failed ({0}); check the disk and its permissions, and try again")]
    Disk(#[source] io::Error),
    #[error("the store belongs to another network; give this device a folder of its own")]
    ForeignStore,
    #[error(
        "the store has format {0}, from a later release, and this one reads up to {STORE_FORMAT}; upgrade meetsync. Nothing was changed"
    )]
    StoreTooNew(u32),
    #[error(
        "the store has format {0}, from before the first release, and its facts are no longer read; found the network anew in another folder. Nothing was changed"
    )]
    StoreTooOld(u32),
    #[error("the folder is not empty; choose one that is")]
    NotEmpty,
    #[error(
        "the charter is badly signed, or the members' secret is not its own; get them again from a device of the network"
    )]
    BadCharter,
    #[error("the cursor is not from this store; start again from 0")]
    UnknownCursor,
    #[error("no enrollment of {0} is held; meet a device that knows the key, or add its enrollment")]
    UnknownKey(Key),
    #[error("no revocation of {0} is held; revoke the key, or meet a device that has its revocation")]
    NotRevoked(Key),
    #[error("this device's key has no enrollment that lets it sign that; ask an admin above it")]
    NotEntitled,
    #[error(
        "a live roster of that team has the last version there is; revoke its signer if that key is stolen, or name a version"
    )]
    NoNextVersion,
    #[error(
        "the leaver has signed thousands of notices, repeated enrollments or contested rosters, as a stolen key would; revoke it, and rescue its keys"
    )]
    TooMuchToTakeOver,
    #[error("the fact was refused, and nothing changed ({0}); check what was given, and sign again")]
    Refused(#[from] Refusal),
    #[error(transparent)]
    NoConsent(#[from] ConsentRefusal),
    #[error(transparent)]
    Sign(#[from] SignError),
    #[error("the system gave no randomness ({0}); restart the device, and try again")]
    Entropy(#[source] io::Error),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(what) => Self::Damaged(what),
            StoreError::Full => Self::DiskFull,
            StoreError::Io(error) => Self::Disk(error),
            StoreError::Foreign => Self::ForeignStore,
            StoreError::TooNew(format) => Self::StoreTooNew(format),
            StoreError::TooOld(format) => Self::StoreTooOld(format),
            StoreError::NotEmpty => Self::NotEmpty,
        }
    }
}
