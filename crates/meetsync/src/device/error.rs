//! Why a call failed, by who is at fault.

use std::io;

use super::{ConsentRefusal, Staleness};
use crate::fact::{Key, Scope, SignError};
use crate::freshness::NoAnswer;
use crate::ingest::Refusal;
use crate::store::{FOLDER_REPLACED, STORE_FORMAT, StoreError};
use crate::trust::Standing;

/// Why a device gave no answer. None of these means yes or no.
///
/// A peer cannot make a call fail. Its mistakes end only its own meeting, as [`Fault::Peer`](crate::Fault::Peer) in
/// the [`Report`](crate::Report).
#[derive(Debug, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Error {
    /// Nobody is at fault, but the device may have missed a revocation. A meeting usually cures it.
    #[error("this device is stale: {0}")]
    Stale(Staleness),
    /// The call cannot be done as it was asked, and changed nothing.
    #[error(transparent)]
    Caller(#[from] CallerError),
    /// The call was in order, but the disk or what is on it was not.
    #[error(transparent)]
    Disk(#[from] DiskError),
    /// The app's [`Signer`](crate::fact::Signer) failed, or what it was to sign has no valid encoding.
    #[error(transparent)]
    Sign(#[from] SignError),
    /// The app's [`Entropy`](crate::platform::Entropy) failed.
    #[error("the system gave no randomness ({0}); restart the device, and try again")]
    Entropy(#[source] io::Error),
}

/// What was wrong with a call.
#[derive(Debug, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum CallerError {
    /// The disk holds a store with another charter.
    #[error("the store belongs to another network; give this device a folder of its own")]
    ForeignStore,
    /// A new store or a snapshot needs an empty disk.
    #[error("the folder is not empty; choose one that is")]
    NotEmpty,
    /// The store was to be replaced while a sector of its log is unreadable.
    #[error(
        "a sector of the store cannot be read, and may hold the only copy of a revocation, which comes back if the sector does; keep this store and meet a peer, or abandon the sector if it is dead for good"
    )]
    UnreadableSector,
    /// The store keeps these scopes, and [`Settings::keep`](crate::Settings::keep) leaves some of that out.
    #[error(
        "`keep` cannot be narrowed, since facts that only this device holds would be stranded; remove the setting, or have it include {:?}. To shrink a device, finish a meeting with a whole one, and then join afresh in a new folder",
        .0.iter().map(Scope::as_str).collect::<Vec<_>>()
    )]
    KeepsMore(Vec<Scope>),
    /// The device would sign under an enrollment with this scope, which it does not [keep](crate::Settings::keep).
    #[error(
        "this device does not keep its own scope, so it signs no enrollment, roster or handover; add {:?} to `keep`, restart it and finish a meeting, or have it enrolled in a scope that it keeps",
        .0.as_str()
    )]
    OwnScopeNotKept(Scope),
    /// [`Settings::keep`](crate::Settings::keep) is too long.
    #[error(
        "`keep` can name {} scopes at most; name a scope above some of them",
        crate::store::Keep::MAX_SCOPES
    )]
    TooManyScopes,
    /// The device was opened before a fork, and this is the new process.
    #[error(
        "another process opened this device, and then forked; use threads, ask that process, or open it only after the fork"
    )]
    OtherProcess,
    /// The parts of the [`Identity`](crate::Identity) do not belong together.
    #[error(
        "the charter is badly signed, or the members' secret is not its own; get them again from a device of the network"
    )]
    BadCharter,
    /// The cursor is from another device, or from before a wipe, a restore, a repair or a compaction.
    #[error("the cursor is not from this store; start again from 0")]
    UnknownCursor,
    /// The call needs an enrollment of this key.
    #[error(
        "no enrollment of {0} is held; meet a device that knows the key, or add its enrollment. For a subkey, a partial device first needs its scope in `keep`"
    )]
    UnknownKey(Key),
    /// The call needs a revocation of this key.
    #[error("no revocation of {0} is held; revoke the key, or meet a device that has its revocation")]
    NotRevoked(Key),
    /// The device's role or scope does not cover what it was to sign.
    #[error("this device's key has no enrollment that lets it sign that; ask an admin above it")]
    NotEntitled,
    /// A list of keys to revoke has one that needs a revocation of its own.
    #[error("nothing was signed, since a batch does not take {key}: {why}")]
    NotInBatch {
        /// The first such key.
        key: Key,
        /// The reason.
        why: crate::device::BatchObstacle,
    },
    /// A roster's version cannot be counted up, or is so high that the team could run out of versions.
    #[error(
        "a live roster of that team has a version at or near the last there is; revoke its signer if that key is stolen; if not, correct this device's date, or name a version"
    )]
    NoNextVersion,
    /// The team's roster, or a conflict above it, is no longer the one that was edited.
    #[error(
        "the roster of {0} has changed meanwhile, so this one was not signed; look at it, and edit it again"
    )]
    RosterChanged(Scope),
    /// A roster was edited, although the device knows that it has lost a later one.
    #[error(
        "no roster was signed, since this device has lost version {version} of the roster of {team}, and an edit of an older one could bring a removed member back. Meet a device that has that version. If none has, sign the whole list of members under a higher version"
    )]
    RosterLost {
        /// The team.
        team: Scope,
        /// The lost version.
        version: u64,
    },
    /// A roster was given a version under which it would not be in force.
    #[error("nothing was signed, since {0}. Leave out the version, so that it follows the highest")]
    NotInForce(Box<crate::NotInForce>),
    /// The plan of a handover is no longer the one that was shown.
    #[error(
        "the keys, terms or rosters to take over have changed since the plan was shown; look at the new plan, and accept that"
    )]
    TakeoverChanged,
    /// A late copy has a disputed member with no decision, or with several.
    #[error(
        "the facts do not show whether {key} belongs in {team}, so nothing was signed; decide once about each member that the plan calls disputed"
    )]
    Undecided {
        /// The team.
        team: Scope,
        /// The member.
        key: Key,
    },
    /// A decision names a member that the late copy does not call disputed.
    #[error(
        "the plan does not call {key} disputed in {team}, so nothing was signed; leave that decision out, and edit the roster afterwards"
    )]
    NotDisputed {
        /// The team.
        team: Scope,
        /// The member.
        key: Key,
    },
    /// A handover would copy more facts than a person can check.
    #[error(
        "the leaver has signed thousands of notices, repeated enrollments or contested rosters, as a stolen key would; revoke it, and rescue its keys"
    )]
    TooMuchToTakeOver,
    /// A handover's copies would nearly fill an allowance, so that peers might not take them all.
    #[error(
        "the copies would nearly fill the allowance of {key}, so nothing was signed; have its sponsor raise that to {needs_mb} MB, unless it is a thief who has signed so much"
    )]
    NoRoomToTakeOver {
        /// The key that would sign them, or one above it.
        key: Key,
        /// An allowance that would do, in millions of bytes.
        needs_mb: u64,
    },
    /// A handover would copy a roster whose version is so high that the team could run out of versions.
    #[error(
        "a roster of {0} has a version at or near the last there is, so nothing was signed; revoke its signer if that key is stolen; if not, have it withdraw the roster, by signing another list with the same version"
    )]
    TooHighToTakeOver(Scope),
    /// The fact that was to be signed or provisioned is not valid.
    #[error("the fact was refused, and nothing changed ({0}); check what was given, and sign again")]
    Refused(#[source] Refusal),
    /// The key that asks a guardian to cosign has this standing, and the guardian has not been told.
    #[error(
        "the key that asks is {}, so a thief may be asking; agree even so only if you know that its owner is, or have a trusted device ask",
        match .0 { Standing::Revoked => "revoked", Standing::CutOff => "cut off", Standing::Unknown | Standing::Trusted => "unknown here" }
    )]
    UntrustedAsker(Standing),
    /// The key that asks to be enrolled has been before, and has this standing.
    #[error(
        "{}",
        match .0 {
            Standing::Revoked => "the key is revoked, and no enrollment undoes that; have its device ask with a fresh key",
            Standing::Unknown => "the key is not a new one, or a roster lists it already, so it may have been cut off and stolen since; have its device ask with a fresh key, or, if its owner is in front of you and wants to keep it, say `even_if_known`",
            _ => "the key has been enrolled before, and may have been stolen since; have its device ask with a fresh key, or, if its owner is in front of you and wants to keep it, say `even_if_known`",
        }
    )]
    KnownKey(Standing),
    /// The request is that of a device whose earlier key, this one, is revoked.
    #[error(
        "the request comes from whoever has the revoked key {0:.8}, and that may be its thief; say `even_if_revoked` only if the device is back in safe hands, and in front of you"
    )]
    RevokedRequester(Key),
    /// A new key names this guardian, which is revoked, cut off or replaced.
    #[error(
        "the guardian {0:.8} is revoked or cut off, or its device has taken another key or is taking one now, and guardians cannot be changed later, so nothing was signed; invite with the key that its device has now, or without it, and have the new device join again"
    )]
    FallenGuardian(Key),
    /// The key that would become a subkey is a root's, an admin's or a device's.
    #[error(
        "{0:.8} is the key of an admin or a device, so it cannot be a subkey too: a device that lacked this enrollment would wrongly deny it; have it ask with a fresh key from a new folder, or add it to the team's roster"
    )]
    MemberAsSubkey(Key),
    /// The key is trusted under another label, or under none, and would get no higher role. Lists would not show the new label.
    #[error(
        "{0:.8} is enrolled already, and its label cannot be changed, so nothing was signed; leave the label out, or have its device join with a fresh key"
    )]
    LabelIsFixed(Key),
    /// A rescued admin would get her sponsor's scope by default, which her old key is not known to have had.
    #[error("give the scope of a rescued admin: this device's own may be wider than her old key's")]
    ScopeNeeded,
    /// The invitation's sponsor is revoked or cut off, or is this device itself.
    #[error(
        "the invitation is from {0:.8}, which cannot enroll this device; get one from another admin, who is trusted"
    )]
    UnfitSponsor(Key),
    /// The key that would be given up is an unrevoked root.
    #[error(
        "this device is a root, and its key would stay one whatever became of the new key; join in a new folder. If this root has been revoked, import that revocation first"
    )]
    RootCannotMove,
    /// This device's key does not consent to that sponsor.
    #[error(transparent)]
    NoConsent(ConsentRefusal),
}

/// What was wrong with the disk.
#[derive(Debug, thiserror::Error)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum DiskError {
    /// Something came back changed. [`Device::maintain`](crate::Device::maintain) repairs the store.
    #[error("the store is damaged ({0}); it answers again once it is repaired and has met a peer")]
    Damaged(String),
    /// Revocations may still be taken, from the room that is kept for them.
    #[error("the disk is full; free some space and try again")]
    Full,
    /// A read or a write failed. That is not damage, and nothing was dropped.
    #[error("the disk failed ({0}); check the disk and its permissions, and try again")]
    Io(#[source] io::Error),
    /// The store's folder is no longer the one that was opened. The device answers nothing until it is opened again.
    #[error("{FOLDER_REPLACED}; start the device again")]
    FolderReplaced,
    /// The store has this format, which is later than [`STORE_FORMAT`].
    #[error(
        "the store has format {0}, from a later release, and this one reads up to {STORE_FORMAT}; upgrade meetsync. Nothing was changed"
    )]
    FormatTooNew(u32),
    /// The store has this format, which no release has used.
    #[error(
        "the store has format {0}, from before the first release, and its facts are no longer read; found the network anew in another folder. Nothing was changed"
    )]
    FormatTooOld(u32),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::DiskFull => DiskError::Full.into(),
            refusal => CallerError::Refused(refusal).into(),
        }
    }
}

impl From<ConsentRefusal> for Error {
    fn from(refusal: ConsentRefusal) -> Self {
        CallerError::NoConsent(refusal).into()
    }
}

#[doc(hidden)]
impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(what) if what == FOLDER_REPLACED => DiskError::FolderReplaced.into(),
            StoreError::Damaged(what) => DiskError::Damaged(what).into(),
            StoreError::Rewritten => DiskError::Io(std::io::Error::other(StoreError::REWRITTEN)).into(),
            StoreError::Full => DiskError::Full.into(),
            StoreError::Io(error) => DiskError::Io(error).into(),
            StoreError::TooNew(format) => DiskError::FormatTooNew(format).into(),
            StoreError::TooOld(format) => DiskError::FormatTooOld(format).into(),
            StoreError::Foreign => CallerError::ForeignStore.into(),
            StoreError::KeepsMore(held) => CallerError::KeepsMore(held).into(),
            StoreError::TooManyScopes => CallerError::TooManyScopes.into(),
        }
    }
}

#[doc(hidden)]
impl From<NoAnswer> for Error {
    fn from(why: NoAnswer) -> Self {
        match why {
            NoAnswer::Stale(why) => Self::Stale(why),
            NoAnswer::Store(error) => error.into(),
        }
    }
}
