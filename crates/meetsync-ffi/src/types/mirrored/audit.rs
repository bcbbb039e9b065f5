//! Whether a store is sound.

use meetsync_admin::Audit;

/// What an audit found. Digests are in hex, and do not depend on the order in which facts came.
#[uniffi::remote(Record)]
struct Audit {
    /// Valid facts. The charter is among them, and among the live.
    pub facts: u64,
    /// How many of them are enrollments.
    pub enrollments: u64,
    /// How many are revocations.
    pub revocations: u64,
    /// How many are rosters.
    pub rosters: u64,
    /// These are the facts of the tree that are accepted. No revocation is among them.
    pub live_facts: u64,
    /// Facts that wait for their `via`.
    pub pending_facts: u64,
    /// Roots and enrolled keys that are neither revoked nor cut off.
    pub trusted_keys: u64,
    /// Keys of which a valid revocation is held.
    pub revoked_keys: u64,
    /// Teams that have a live roster.
    pub teams: u64,
    /// Roster versions in conflict.
    pub conflicts: u64,
    /// Of all valid facts. Those that are cut off do not travel, so two devices can differ in it for good.
    pub valid_digest: String,
    /// Of the accepted facts, and the revoked keys among those that they enroll. Equal after a complete meeting.
    pub accepted_digest: String,
    /// Of the trusted keys, and each team's roster in force, conflicts and allowed keys.
    pub verdicts_digest: String,
    /// The first few things that the device has wrong. If there are any, its answers must not be relied on.
    pub disagreements: Vec<String>,
}
