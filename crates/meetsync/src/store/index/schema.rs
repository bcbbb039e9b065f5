//! What the index holds. It is divided into keyspaces, as a database is into tables.
//!
//! An entry is its keyspace's number, that keyspace's fields, and the position of a record in the log. Entries
//! only say where facts are and how they relate. None holds a verdict, and none ever changes.

use super::key::*;

/// Defines each keyspace, and a function that starts one of its keys. Their order is part of the store's format.
macro_rules! keyspaces {
    (@nested) => { () };
    (@nested $first:ty $(, $rest:ty)*) => { ($first, keyspaces!(@nested $($rest),*)) };
    ($($(#[$doc:meta])* $name:ident, $start:ident($($field:ty),*);)*) => {
        #[derive(Clone, Copy, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::FromRepr)]
        #[repr(u8)]
        pub enum Keyspace {
            $($(#[$doc])* $name,)*
        }

        $(
            $(#[$doc])*
            pub fn $start() -> IndexKey<keyspaces!(@nested $($field),*)> {
                IndexKey::start(Keyspace::$name)
            }
        )*
    };
}

keyspaces! {
    /// Every valid fact of the tree, every marker, and their tombstones. The sums are kept over this keyspace.
    Items, items(ItemAddress, StateAndCost);
    /// Every valid fact and every marker, by id.
    Ids, ids(IdPrefix, IsMarker);
    /// The enrollments of admins and devices, by id. Nearly every fact names one, and they are few.
    Signers, signers(IdPrefix);
    /// Enrollments, by the enrolled key.
    Enrollments, enrollments(KeyPrefix, InRole);
    /// The first revocation or notice of each revoked key.
    Revocations, revocations(WholeKey);
    /// Rosters, by team, author and version. The payload is [`Listing::members`](crate::store::Listing).
    Rosters, rosters(Team, Chain, Descending, Payload);
    /// The first roster of each team and version.
    Versions, versions(VersionHash);
    /// The rosters that were not the first of their version, and so may be in conflict.
    Contested, contested(Team, Chain, Descending);
    /// Enrollments, by sponsor.
    Children, children(KeyPrefix, IsSubkey);
    /// The enrollments of admins, by scope and by the admin's subtree.
    Admins, admins(Team, Chain);
    /// The first revocation of each root, admin and device, by position.
    LatestRevocations, latest_revocations(Descending);
    /// Pending facts: the missing `via`, their own id, and their author. The `via` is whole, since the author
    /// can choose it freely.
    Pending, pending(WholeId, LongIdPrefix, WholeKey);
    /// The keys that are both revoked and enrolled as admins. The record is whichever of the two came later.
    RevokedAdmins, revoked_admins(WholeKey);
    /// The facts by which a key came to be revoked, or both revoked and a root, admin or device, by position.
    RevokedMembers, revoked_members(Descending);
    /// Live enrollments that arrived after their keys' revocations.
    LateEnrollments, late_enrollments();
    /// The terms of the enrollments that allow a subtree more than a device gets.
    Entitlements, entitlements(ChainHash, TermKind, TermFigure);
    /// Enrollments that are cut off. Maintenance adds them, and until then a search only takes longer.
    CutOffEnrollments, cut_off_enrollments(SlotPrefix, InRole);
    /// The facts that subkeys have signed, which few do, by author.
    BySubkeys, by_subkeys(KeyPrefix);
    /// The backlog's queue of revoked keys that have slots that still lack markers.
    ToMark, to_mark(Ascending, Payload);
    /// The backlog's queue of spans to retire.
    ToRetire, to_retire(Ascending, Payload);
    /// A copy of each signer summary in the log, by its position, which the entry has in place of a record's. Only a
    /// repair reads them.
    SpareSummaries, spare_summaries(Ascending, Payload);
    /// Notices and facts of unknown kinds, by author and kind.
    Kinds, kinds(Chain, FactKind);
    /// What the edits of a team's roster say of each key. It has the edit's version and its `via`, and the payload is
    /// [`Mentioned`](crate::store::Mentioned).
    RosterEdits, roster_edits(Team, WholeKey, Descending, LongIdPrefix, Payload);
    /// The queue of the revoked keys that may have no live enrollment.
    Unmarked, unmarked(Ascending);
    /// The bulletins of roots and coordinators, by signer and date. The id settles a tie in the same way on all
    /// devices.
    Bulletins, bulletins(Chain, Descending, IdPrefix);
    /// The first revocations that a key above the revoked key's sponsor has signed: by author and position, with that
    /// sponsor. The tables of formats before 17 have none.
    RevokedFromAbove, revoked_from_above(KeyPrefix, Descending, KeyPrefix);
}

impl Keyspace {
    /// Whether its entries begin with a hash or a key, by which they are looked up.
    pub fn is_hashed(self) -> bool {
        matches!(
            self,
            Self::Ids
                | Self::Signers
                | Self::Enrollments
                | Self::Revocations
                | Self::Versions
                | Self::BySubkeys
        )
    }
}
