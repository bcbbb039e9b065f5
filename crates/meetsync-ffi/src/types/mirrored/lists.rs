//! Devices and teams, for lists and searches.

use meetsync::fact::{Basis, Date, FactId, Key, Label, Role, Scope};
use meetsync::{InForce, Staleness, Standing};
use meetsync_admin::labels::LabelWarning;
use meetsync_admin::{
    Agreed, Conflict, Coverage, DeviceList, Found, KeySummary, ListedRevocation, ListedTeam, PastRoster,
    RevocationList, RosterHistory, RosterState, TeamCoverage, TeamList, TeamView,
};

/// Who a key is, for a row of a list.
#[uniffi::remote(Record)]
struct KeySummary {
    /// The key that it is about.
    pub key: Key,
    /// What the facts say of it.
    pub standing: Standing,
    /// From its best enrollment, if it has one.
    pub role: Option<Role>,
    /// From the same enrollment.
    pub scope: Option<Scope>,
    /// Who signed that. A root has none.
    pub sponsor: Option<Key>,
    /// Just as it was signed. Anyone can copy a label, so show it only with the scope and the key.
    pub label: Option<Label>,
    /// A reason to look twice at the label.
    pub label_warning: Option<LabelWarning>,
    /// The label made safe to show, with its scope and any warning. Put it after the key's digits.
    pub caption: Option<String>,
}

/// A reason to look twice at a label.
#[uniffi::remote(Enum)]
enum LabelWarning {
    /// A word has letters of several scripts, such as a Cyrillic "А" in "Аna".
    MixedScripts,
    /// Another trusted key in the same list and the same scope has a label that looks the same.
    LookAlike,
}

/// A page of devices.
#[uniffi::remote(Record)]
struct DeviceList {
    /// Roots, admins and devices, by scope and then by label.
    pub devices: Vec<KeySummary>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `start` for the next page.
    pub next: Option<String>,
}

/// A page of teams.
#[uniffi::remote(Record)]
struct TeamList {
    /// By name.
    pub teams: Vec<ListedTeam>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `start` for the next page.
    pub next: Option<String>,
}

/// A team that has ever had a roster.
#[uniffi::remote(Record)]
struct ListedTeam {
    /// Its name.
    pub team: Scope,
    /// The one in force, if any.
    pub roster: Option<InForce>,
    /// Whether its highest version is in conflict.
    pub in_conflict: bool,
}

/// A page of revocations.
#[uniffi::remote(Record)]
struct RevocationList {
    /// Of roots, admins and devices, the last to arrive first.
    pub revocations: Vec<ListedRevocation>,
    /// False if there is a next page, or there was too much to read.
    pub complete: bool,
    /// Give it as `start` for the next page.
    pub next: Option<String>,
}

/// Who revoked whom.
#[uniffi::remote(Record)]
struct ListedRevocation {
    /// The revocation.
    pub id: FactId,
    /// The key that it revokes.
    pub revoked: KeySummary,
    /// Its author.
    pub by: KeySummary,
    /// As its signer claims.
    pub date: Date,
}

/// What a search found.
#[uniffi::remote(Record)]
struct Found {
    /// Up to 20 keys.
    pub keys: Vec<KeySummary>,
    /// Up to 20 teams.
    pub teams: Vec<Scope>,
    /// Whether there may be more than is listed.
    pub more: bool,
}

/// A team's roster, with who each member is.
#[uniffi::remote(Record)]
struct TeamView {
    /// The team's name.
    pub team: Scope,
    /// Set if the device would refuse to say which roster is in force. All the rest may then be out of date.
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members would be refused all the same.
    pub member_stale: Option<Staleness>,
    /// Otherwise, what its answer would rest on.
    pub agreed: Option<Agreed>,
    /// The one in force, if any.
    pub roster: Option<InForce>,
    /// One for each member of the roster.
    pub members: Vec<KeySummary>,
    /// The first few, highest version first.
    pub conflicts: Vec<Conflict>,
    /// More lists may be in conflict above the roster than are given, so any member may have been dropped unseen.
    pub has_more_lists: bool,
    /// Names the roster and the conflicts above it. Give it back with an edit.
    pub basis: Basis,
}

/// Which teams a device can answer for.
#[uniffi::remote(Record)]
struct Coverage {
    /// Set if the device answers for every team. What it knows of each is then no older than this.
    pub all_teams: Option<Agreed>,
    /// Its own team, then those below it, then the others.
    pub teams: Vec<TeamCoverage>,
    /// Whether there may be more teams than are listed.
    pub more_teams: bool,
}

/// Whether the device would say which roster of a team is in force. Exactly one of `agreed` and `stale` is set.
#[uniffi::remote(Record)]
struct TeamCoverage {
    /// The team's name.
    pub team: Scope,
    /// What its answer would rest on.
    pub agreed: Option<Agreed>,
    /// Why it would refuse.
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members would be refused all the same.
    pub member_stale: Option<Staleness>,
}

/// The oldest agreement that an answer rests on. The answer says nothing of what has been signed since.
#[uniffi::remote(Record)]
struct Agreed {
    /// The peer with which it was reached. A no for a revoked or cut-off key has none: it rests on the revocation.
    pub witness: Option<Key>,
    /// How long ago that meeting began. Without a witness, the last meeting that counted.
    pub age_seconds: u64,
}

/// A page of a team's history.
#[uniffi::remote(Record)]
struct RosterHistory {
    /// The highest version first. A version has one entry for each signer and list of members.
    pub rosters: Vec<PastRoster>,
    /// The versions that have more rosters than are listed.
    pub crowded_versions: Vec<u64>,
    /// The version with which the next page starts, unless this is the last.
    pub next: Option<u64>,
}

/// One signed list of a team's members.
#[uniffi::remote(Record)]
struct PastRoster {
    /// Its version.
    pub version: u64,
    /// What it counts for now.
    pub state: RosterState,
    /// The fact.
    pub id: FactId,
    /// Its author.
    pub signer: Key,
    /// As its signer claims. A thief can choose any.
    pub date: Date,
    /// How many keys it lists.
    pub member_count: u32,
    /// The roster that it is compared with, of the version just below, if that is held. Of several, it is the signer's own,
    /// or else one that is live or cut off as this one is.
    pub previous: Option<FactId>,
    /// The keys that it lists and `previous` does not.
    pub added: Vec<Key>,
    /// The keys that `previous` lists and it does not.
    pub removed: Vec<Key>,
    /// All its members, if the version just below is not held. What its signer changed is then not known, so `added` and
    /// `removed` are empty.
    pub listed: Option<Vec<Key>>,
}

/// What a roster counts for now.
#[uniffi::remote(Enum)]
enum RosterState {
    /// It decides who may act for the team.
    InForce,
    /// It is live, and a higher version is in force.
    Superseded,
    /// A live roster of the same version lists other members, so neither counts.
    InConflict,
    /// Its signer, or a key above that, is revoked.
    CutOff,
}
