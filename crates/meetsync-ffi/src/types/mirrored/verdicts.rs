//! Verdicts and their explanations.

use meetsync::fact::{Date, FactId, Guardians, Key, Label, Role, Scope};
use meetsync::{InForce, Staleness, Standing};
use meetsync_admin::{
    Authority, Chain, ChainLink, Conflict, ConflictCursor, ConflictPage, Document, Explanation,
    RevocationDetails, TeamExplanation,
};

#[uniffi::remote(Enum)]
enum Standing {
    Trusted,
    Revoked,
    /// Not revoked itself, but every enrollment of it hangs on a key that is.
    CutOff,
    /// No valid enrollment of it is held.
    Unknown,
}

#[uniffi::remote(Record)]
struct InForce {
    version: u64,
    members: Vec<Key>,
    /// A live fact that says so. If the same list was signed twice, devices may name different ones.
    id: FactId,
    signer: Key,
}

/// A version for which live rosters list different members.
#[uniffi::remote(Record)]
struct Conflict {
    team: Scope,
    version: u64,
    /// One fact for each list of members, up to eight.
    documents: Vec<Document>,
    /// Only among the unsettled conflicts: the members of the roster in force whom an edit had dropped.
    brought_back: Vec<Key>,
    /// Only among the unsettled conflicts: the keys that an edit had added, and the roster in force lacks.
    left_out: Vec<Key>,
    /// Only among the unsettled conflicts: the key whose subtree has signed two of the lists, and all higher versions.
    made_by: Option<Key>,
}

#[uniffi::remote(Record)]
struct Document {
    id: FactId,
    signer: Key,
}

/// Where a page of conflicts starts.
#[uniffi::remote(Record)]
struct ConflictCursor {
    team: Scope,
    version: u64,
}

/// Part of a long list. Ask again with `next` for the rest.
#[uniffi::remote(Record)]
struct ConflictPage {
    conflicts: Vec<Conflict>,
    next: Option<ConflictCursor>,
}

#[uniffi::remote(Record)]
struct Explanation {
    key: Key,
    standing: Standing,
    /// Set if the device would refuse the question itself. All the rest may then be out of date.
    stale: Option<Staleness>,
    /// The verdict, its reason and what to do about it, in plain sentences.
    summary: String,
    /// The revocation that decides the standing: the key's own, or else the one that cuts its first chain.
    revocation: Option<RevocationDetails>,
    /// Up to eight ways from a root down to the key, live ones first.
    chains: Vec<Chain>,
    /// Set if a team was asked about.
    team: Option<TeamExplanation>,
    /// If the answer is yes, the latest bulletin that clears the key, if any does.
    #[uniffi(default = None)]
    unrevoked_as_of: Option<meetsync::Clearance>,
}

#[uniffi::remote(Record)]
struct Chain {
    /// Whether no key above the last is revoked.
    live: bool,
    /// A root first, and the key itself last. Each was enrolled by the one before.
    links: Vec<ChainLink>,
}

#[uniffi::remote(Record)]
struct ChainLink {
    key: Key,
    role: Role,
    scope: Scope,
    guardians: Guardians,
    /// What its sponsor calls it, unescaped: see `printable_label`.
    label: Option<Label>,
    /// The charter, for a root.
    enrollment: FactId,
    date: Date,
    revocation: Option<RevocationDetails>,
}

#[uniffi::remote(Record)]
struct RevocationDetails {
    id: FactId,
    /// The key that is revoked.
    key: Key,
    author: Key,
    cosigners: Vec<Key>,
    authority: Authority,
    date: Date,
}

/// What gave a revocation's signers the right.
#[uniffi::remote(Enum)]
enum Authority {
    /// The key revoked itself.
    Itself,
    /// The author is above the key, on its chain.
    Above,
    Guardians,
}

#[uniffi::remote(Record)]
struct TeamExplanation {
    team: Scope,
    allowed: bool,
    /// The member that lets the key in, if it is allowed: itself, or its sponsor if it is a subkey.
    through: Option<Key>,
    roster: Option<InForce>,
    /// Up to eight, highest version first.
    conflicts: Vec<Conflict>,
}
