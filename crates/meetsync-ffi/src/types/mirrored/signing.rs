//! Joining and revoking.

use meetsync::fact::{
    Basis, Consent, Cosignature, FactId, Guardians, Key, KeyUse, Label, Role, Roster, Scope, Signature,
};
use meetsync::ticket::Cosigned;
use meetsync::{
    ConsentRefusal, DisputedMember, EarlierKey, EarlierKeys, HandedEdit, HandedEnrollment, InForce,
    LaterKeys, MemberDecision, MovePlan, MoveRisk, ReplacedKey, ReplacedKeys, RevocationPlan, RosterToEdit,
    Standing, Takeover,
};

#[uniffi::remote(Enum)]
enum Role {
    Admin,
    Device,
    Subkey,
}

/// Keys of which any `quorum` may revoke an enrolled key without its sponsor.
#[uniffi::remote(Record)]
struct Guardians {
    keys: Vec<Key>,
    quorum: u8,
}

/// A guardian's agreement to a revocation that someone else authors.
#[uniffi::remote(Record)]
struct Cosignature {
    signer: Key,
    signature: Signature,
}

/// A key's agreement to be enrolled by one sponsor, and to be revocable by these guardians.
#[uniffi::remote(Record)]
struct Consent {
    key: Key,
    guardians: Guardians,
    signature: Signature,
}

/// A team's roster at one moment, for `edit_roster`.
#[uniffi::remote(Record)]
struct RosterToEdit {
    in_force: Option<InForce>,
    /// Whether higher versions are in conflict. An edit then undoes their changes, so show those to a person first.
    is_in_conflict: bool,
    basis: Basis,
}

/// What a successor signs to take a leaver's keys over, or a device in a late copy.
#[uniffi::remote(Record)]
pub struct Takeover {
    pub keys: Vec<Key>,
    /// The keys with new terms that it has taken over before. They outlast the leaver even if they are left out now.
    pub taken_before: Vec<Key>,
    pub teams: Vec<Scope>,
    /// A key that has several gets the most that any of them gives.
    pub enrollments: Vec<HandedEnrollment>,
    pub rosters: Vec<Roster>,
    /// Whom those rosters are said to have added and dropped.
    pub edits: Vec<HandedEdit>,
    /// The highest of those rosters in each team, with only the members whom an edit has dropped since, if there are any.
    pub dropped_since: Vec<Roster>,
    /// The teams in which such a roster is in conflict, or lists a key that another admin's last one lacks, as a thief's may.
    pub widened: Vec<Scope>,
    /// The teams whose rosters by the leaver are left to another successor, since they lie outside this one's scope.
    pub cut_short: Vec<Scope>,
    /// The revoked keys of which it signs notices.
    pub notices: Vec<Key>,
    /// In a late copy, the members about whom a person must decide. The rosters are shown without them.
    pub disputed: Vec<DisputedMember>,
    pub basis: Basis,
}

/// A key on which a team's histories disagree, where the facts do not show what was meant last.
#[uniffi::remote(Record)]
pub struct DisputedMember {
    pub team: Scope,
    pub key: Key,
}

/// A person's word on a disputed member.
#[uniffi::remote(Record)]
pub struct MemberDecision {
    pub team: Scope,
    pub key: Key,
    pub belongs: bool,
}

#[uniffi::remote(Record)]
struct HandedEnrollment {
    key: Key,
    role: Role,
    scope: Scope,
    guardians: Guardians,
    label: Option<Label>,
    allowance_mb: u32,
}

#[uniffi::remote(Record)]
struct HandedEdit {
    team: Scope,
    version: u64,
    added: Vec<Key>,
    dropped: Vec<Key>,
}

#[uniffi::remote(Record)]
struct Roster {
    team: Scope,
    version: u64,
    members: Vec<Key>,
}

/// Why a device's key does not consent to a second sponsor.
#[uniffi::remote(Enum)]
enum ConsentRefusal {
    /// The invitation is forged, or from another network.
    BadInvitation,
    /// This device's key is a root, or is not trusted.
    NotEnrolled,
    /// The sponsor is not known here as a trusted admin.
    UntrustedSponsor,
    /// The sponsor is this key, or is below it.
    SponsorBelow,
    /// The owner said no, or could not be asked.
    NotAgreed,
    UnfitSuccessor,
}

/// A revocation that is yet to be signed: what its cosigners agree to.
#[uniffi::remote(Record)]
struct RevocationPlan {
    author: Key,
    key: Key,
    enrollment: FactId,
    guardians: Guardians,
    /// How many guardians besides the author must cosign.
    cosignatures_needed: u8,
}

/// A guardian's answer to a petition, with the plan that it agrees to.
#[uniffi::remote(Record)]
struct Cosigned {
    plan: RevocationPlan,
    cosignature: Cosignature,
}

/// A key that a device had before its present one.
#[uniffi::remote(Record)]
struct EarlierKey {
    key: Key,
    /// The key is or may be an admin's. A team may depend on it, and would be cut off if it were revoked.
    was_admin: bool,
}

/// A device's earlier keys that are not revoked.
#[uniffi::remote(Record)]
struct EarlierKeys {
    /// This device can revoke them alone, and no team is known to hang from them.
    to_end: Vec<Key>,
    /// They are an admin's, or this device is not above them.
    left: Vec<Key>,
    /// False if there may be more: the device is partial, has not caught up, or had too much to read.
    is_complete: bool,
}

/// A key that is still trusted, although its device has taken the key `by`.
#[uniffi::remote(Record)]
struct ReplacedKey {
    key: Key,
    by: Key,
    /// It is or may be an admin's, so hand over those whom it enrolled first.
    was_admin: bool,
}

#[uniffi::remote(Record)]
struct ReplacedKeys {
    keys: Vec<ReplacedKey>,
    /// The keys that this device has revoked in the last 30 days, before it heard of the move. Each `by` is still trusted.
    #[uniffi(default = [])]
    heard_late: Vec<ReplacedKey>,
    /// False if there may be more: the device is partial, has not caught up, or had too much to read.
    is_complete: bool,
}

/// What ends when a device takes a new key.
#[uniffi::remote(Record)]
struct MovePlan {
    /// That of the present key, whose secret is to be erased.
    standing: Standing,
    used_as: KeyUse,
    /// They will be revoked.
    subkeys: Vec<Key>,
    /// Those that it has revoked last. The request carries their revocations too.
    #[uniffi(default = [])]
    revoked_subkeys: Vec<Key>,
    /// If there are any, `Signer.request` needs `give_up_key`.
    risks: Vec<MoveRisk>,
}

/// What a device knows of the key that it gives up.
#[uniffi::remote(Enum)]
enum KeyUse {
    Unused,
    /// Also if the device may have forgotten that.
    Admin,
    Member,
}

#[uniffi::remote(Enum)]
enum MoveRisk {
    /// The key is a trusted admin's, or may be by a handover of which this device has yet to hear.
    AdminKey,
    /// The device has lost its past, so the key may be an admin's.
    ForgottenKey,
    /// The key is trusted, and the invitation's sponsor is not known as a trusted admin.
    UnknownSponsor,
    /// So many requests have come to nothing that the next cannot name the key before them.
    UnnamedKey,
}

/// The keys that a device is said to have taken after another, but for those that are revoked.
#[uniffi::remote(Record)]
struct LaterKeys {
    keys: Vec<Key>,
    /// False if there may be more: the device is partial, has not caught up, or had too much to read, or an admin is revoked.
    is_complete: bool,
    /// The list is incomplete only because an admin is revoked. A key that it lacks is cut off, and so needs no warning.
    #[uniffi(default = false)]
    lacks_only_cut_off: bool,
}
