//! The reasons for a refusal.

use serde::{Deserialize, Serialize};

use crate::fact::{Key, Scope};

/// Why a device refuses a privileged request, and what cures that.
///
/// `NotCaughtUp`, `JustStarted`, `Expired`, `Excluded` and `NoMembersSecret` refuse every request. The others refuse only some, but
/// `RevocationDeclined` refuses all if the device's own key may be the one.
///
/// A **witness** is a trusted root, admin or device that has caught up and is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "reason", rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Staleness {
    /// It is new, wiped or a copy, or lost facts to damage, and has had no complete meeting since. A new device that has
    /// met a key above it refuses only what lies beyond admins, devices and its own team.
    #[error(
        "it has not caught up yet; finish a meeting with {WITNESS} and that keeps every scope that this one does. \
         Or, if this one is whole, provision it from a snapshot. If there is \
         neither, and its folder was only moved or copied, declare it current. If it has lost facts, first hand \
         them in, and declare that they were handed in again. A new device answers for its own team \
         sooner, once it has met its sponsor. If that keeps only some scopes, it must also meet a device that keeps \
         everything, or join afresh with `keep`"
    )]
    NotCaughtUp,
    /// It has agreed with no witness since it started, or since its store was rewritten.
    #[error("no meeting has counted since it started or its store was rewritten; meet {WITNESS}")]
    JustStarted,
    /// Its last agreement is older than the period in the settings.
    #[error("the last meeting that counted was {seconds} s ago; meet {WITNESS}")]
    Expired {
        /// The age of that agreement.
        seconds: u64,
    },
    /// Its own key is revoked or cut off. This is said from the moment that the device knows it, whatever it has
    /// agreed on before.
    #[error(
        "its own key is revoked or cut off, so no device will meet it; have a trusted admin rescue it under a fresh key"
    )]
    Excluded,
    /// `subtree` is the narrowest that holds the first thing missing, unless that is a root's or the whole network.
    #[error("{}", not_agreed(.subtree))]
    NotAgreed {
        /// The key at its top.
        subtree: Option<Key>,
    },
    /// What this answer rests on was agreed only with a peer that has since lost trust.
    #[error(
        "what this answer rests on was agreed with {witness:.8}, which is no longer trusted; meet {WITNESS}"
    )]
    WitnessUntrusted {
        /// That peer.
        witness: Key,
    },
    /// Every witness to this key was the key itself or one below it, and so could be its thief.
    #[error(
        "it has only the word of {branch:.8}, or of keys below it, that this key is not revoked; finish a meeting with \
         a confirmed device outside that branch, which after a wipe, damage or a restore must keep every scope that \
         this one does. If none helps: after a wipe, damage or a restore, provision it from a snapshot; \
         if that is done, or it was only booted or moved, declare it current"
    )]
    Unconfirmed {
        /// The key at the top of that branch.
        branch: Key,
    },
    /// The disk could not store a revocation, so no yes rests on that key.
    #[error(
        "its disk was too full to store a revocation, or failed to, which may be that of {key:.8} or of a key below it; free some space or repair the disk. \
If the refusal stays, meet a device that has the revocation, hand it in again, or revoke the lost key anew. If it still stays, \
too many came to remember them all: give it them all, and then declare that they were handed in again"
    )]
    RevocationDeclined {
        /// The key, or the top of a subtree that holds it.
        key: Key,
    },
    /// A fact that would change this answer may have been declined, or held back by a peer, for want of room.
    #[error("{}", no_room(.subtree))]
    NoRoom {
        /// The admin whose subtree has used up its allowance. `None` if the disk is full.
        subtree: Option<Key>,
    },
    /// It declined a roster, an enrollment or a revocation that could change this answer, or lost such a roster, and may
    /// still lack it.
    #[error("{}", fact_awaited(.signer, .team, .version))]
    FactAwaited {
        /// The key that signed it.
        signer: Key,
        /// The roster's team, if it is one that the disk has lost or declined.
        team: Option<Scope>,
        /// The version of that roster.
        version: Option<u64>,
    },
    /// Its disk was full, failed or was damaged, and it may lack rosters that it cannot name. So it answers nothing
    /// about teams. It still answers about keys.
    #[error("{}", facts_missed(.peer))]
    FactsMissed {
        /// A peer that has held facts back, and must be met again. There may be more. `None` if no meeting ends it.
        peer: Option<Key>,
    },
    /// The answer rests on an enrollment that no witness has seen here yet, and so none has said whether its key is revoked.
    #[error(
        "the enrollment of {key:.8} came after the meetings that this answer rests on, so no witness has said whether \
         that key is revoked; meet {WITNESS}"
    )]
    EnrolledSince {
        /// The enrolled key.
        key: Key,
    },
    /// It lacks the members' secret, so a device that does not know its key cannot tell it of any revocation.
    #[error(
        "it does not have the members' secret, so it might not be told that a key is revoked; accept its welcome, or \
         meet a device that has the secret and knows its key, such as the one that enrolled it. A key that only \
         signs, as in ssh-agent, needs that meeting"
    )]
    NoMembersSecret,
    /// It keeps only some scopes, and the answer could depend on another.
    #[error(
        "it keeps only some scopes, and this answer could depend on another: that of the key, of a member on the \
         roster, or of the team if its highest version is in conflict; ask a whole device, or add that scope to `keep`. Only a whole device denies a key \
         that is unknown or cut off; if it is a new key of a kept scope, meet a device that knows it. After meeting a device of \
         release 0.2.0, or one with too many teams to list, it answers for another scope's team only once it has finished a meeting \
         with an upgraded device that keeps that team and lists it"
    )]
    NotKept,
    /// The answer would be yes, but an age was demanded, and no bulletin that recent clears the key.
    #[error("{}", no_recent_news(.seconds))]
    NoRecentNews {
        /// The age of the latest bulletin that clears it, if any does.
        seconds: Option<u64>,
    },
}

const WITNESS: &str = "a trusted device whose status says that it is confirmed";

fn not_agreed(subtree: &Option<Key>) -> String {
    let (what, which) = match subtree {
        Some(key) => (format!("the subtree of {key:.8}, on which this answer rests"), "that subtree"),
        None => ("all that this answer rests on".into(), "a subtree"),
    };
    format!(
        "no recent meeting has settled {what}; meet {WITNESS} and that keeps that scope, until the meeting is \
         finished. If {which} has used up its allowance, its sponsor must first raise that. A device whose own status \
         says that it awaits or has missed facts is no witness for the teams concerned. If this device's disk is full, \
         or that peer's, first free some space there"
    )
}

fn fact_awaited(signer: &Key, team: &Option<Scope>, version: &Option<u64>) -> String {
    match team.as_ref().zip(*version) {
        Some((team, version)) => format!(
            "it lacks version {version} of the roster of \"{team}\", which {signer:.8} signed, and which was lost from its \
             store or found no room; meet a device that has the fact, or have an admin sign a version above \
             {version}, even if stale. If nobody can, wait for one period with room, and then declare that the facts were \
             handed in again. That allows any member whom the lost roster removed"
        ),
        None => format!(
            "it had no room for a roster or an enrollment that {signer:.8} signed, or for rosters or revocations below \
             that key, or damage has left only a trace of such a roster; if that key's allowance is used up, have its \
             sponsor raise it or revoke the key. Then meet a device that has the fact, and each device that brought \
             rosters while there was no room. Otherwise this ends after one period with room. But it does not give up \
             rosters or revocations that it has seen: if the refusal stays, rescue {signer:.8} under a fresh key, or import them all \
             and declare that they were handed in again"
        ),
    }
}

fn facts_missed(peer: &Option<Key>) -> String {
    let what = match peer {
        Some(key) => format!(
            "its disk was full or failed in a meeting with {key:.8}, which then held back facts that could change any \
             team; finish a meeting with that device, once both have room and it is confirmed and has lost nothing"
        ),
        None => "its disk has lost or declined facts that it cannot name, and that could change any team; if an import \
                 has failed, repeat it"
            .into(),
    };
    format!(
        "{what}. Otherwise this ends with the first meeting after one period with room. To end it sooner, give it all \
         that a well-informed device holds, and then declare that the facts were handed in again"
    )
}

fn no_recent_news(seconds: &Option<u64>) -> String {
    let what = match seconds {
        Some(seconds) => format!(
            "the last bulletin that clears this key is {seconds} s old, which is more than is allowed"
        ),
        None => "a recent bulletin is demanded, and none clears this key".into(),
    };
    format!(
        "{what}; meet a device that has lately heard from the key's coordinator or root, or have the request carry \
         their bulletin. If that does not help, check the date on this device and on theirs"
    )
}

fn no_room(subtree: &Option<Key>) -> String {
    let Some(key) = subtree else {
        return "its disk is too full to take a fact that could change this answer; free some space. If it shows room, it \
                has failed, hangs or is over a quota: mend that, and then meet a peer".into();
    };
    format!(
        "the subtree of {key:.8} has no room for a fact that could change this answer; have its sponsor raise its \
         allowance, or revoke the stolen key that filled it. If that key is revoked already, compact this device"
    )
}
