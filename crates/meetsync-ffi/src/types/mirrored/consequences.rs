//! What a revocation would do, and what it has done.

use meetsync::fact::{Basis, Key, Scope};
use meetsync::{InForce, Staleness, Standing};
use meetsync_admin::{Falling, Preview, Reach, Reached, RosterChange, SuccessorRoster};

/// What revoking a key would change.
#[uniffi::remote(Record)]
struct Preview {
    /// The key that would be revoked.
    pub key: Key,
    /// As it is now.
    pub standing: Standing,
    /// The live facts that the key signed, or that were signed below it.
    pub facts: u64,
    /// The other keys that would lose trust.
    pub falling: Falling,
    /// The keys enrolled below it that stay trusted, through another sponsor.
    pub surviving: u64,
    /// Those of them that would have a lower role, or be admins of less.
    pub demoted: u64,
    /// How many teams would have another roster in force, or none.
    pub teams: u64,
    /// The first 32 of them, by name.
    pub rosters: Vec<RosterChange>,
    /// The teams whose roster in force would stay, but which would lose an earlier roster or an edit that no handover has
    /// copied. A later conflict could then undo a removal, or an undone one go unflagged.
    pub not_copied: Vec<Scope>,
    /// False if there was too much to read. All counts but `facts` are then "at least".
    pub exact: bool,
    /// Set if the device has not lately compared all that lies below the key with a peer. More may then fall.
    pub stale: Option<Staleness>,
}

/// The keys that would be cut off, each counted once, in its highest role.
#[uniffi::remote(Record)]
struct Falling {
    /// How many admins.
    pub admins: u64,
    /// How many devices.
    pub devices: u64,
    /// How many subkeys.
    pub subkeys: u64,
    /// Up to 32 of the admins and devices.
    pub keys: Vec<Key>,
}

/// A team whose roster in force would be another.
#[uniffi::remote(Record)]
struct RosterChange {
    /// The team's name.
    pub team: Scope,
    /// The roster in force now.
    pub before: Option<InForce>,
    /// The one that would be.
    pub after: Option<InForce>,
    /// Keys that stay trusted, and that only `after` lists: they would be let in.
    pub let_in: Vec<Key>,
    /// Keys that stay trusted, and that only `before` lists: they would be shut out.
    pub shut_out: Vec<Key>,
}

/// Whom one revocation has reached, by this device's own meetings.
#[uniffi::remote(Record)]
struct Reach {
    /// The revoked key.
    pub key: Key,
    /// The peers that a meeting has shown to hold it, the latest first.
    pub reached: Vec<Reached>,
    /// The revocation's signer, if that would otherwise be yet to meet. It has the revocation, unless it signed it for later.
    pub unmet_signer: Option<Key>,
    /// The trusted admins and devices of this device's team and the key's team or region, of which no meeting has shown that.
    /// They may have it from someone else.
    pub yet_to_meet: Vec<Key>,
    /// Those of the same teams that it has cut off, and that are not rescued yet. They get no meeting, so nothing shows whether they have heard.
    pub cut_off: Vec<Key>,
}

/// A peer that a meeting has shown to hold a revocation.
#[uniffi::remote(Record)]
struct Reached {
    /// The peer.
    pub key: Key,
    /// How long ago that meeting began.
    pub age_seconds: u64,
}

/// A roster for an admin to look at, and sign if it is right.
#[uniffi::remote(Record)]
struct SuccessorRoster {
    /// The team's name.
    pub team: Scope,
    /// The roster that this was made from: sign it with `Device.edit_roster`.
    pub basis: Basis,
    /// The roster in force, with the new key in place of the old, and without revoked keys.
    pub members: Vec<Key>,
    /// Whether the old key was in the roster in force, or in the last one signed by a key above it, and is known not to have been dropped.
    pub was_listed: bool,
    /// Whether the device was taken off the roster, under any of its keys, even by an admin who has fallen since. Only an admin can say that it belongs.
    pub was_dropped: bool,
    /// Whether this device may lack the facts of such a removal. Only an admin can then say that it belongs.
    pub may_be_dropped: bool,
    /// Trusted keys that only such a last roster lists. A thief may have signed it, so they are not carried over.
    pub not_carried_over: Vec<Key>,
}
