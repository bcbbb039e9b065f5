//! Looking at what a device holds, for screens and lists.

mod device_order;
mod flagged;
mod lists;
mod search;
mod summaries;
mod walk;

use meetsync::fact::{Fact, FactId, Key, Role, Scope};
use meetsync::store::Subtree;
use meetsync::trust::{Conflict, ConflictCursor, Trust};
use meetsync::{CallerError, Device, Error, InForce, RosterToEdit, Standing};

use crate::ConflictPage;
pub use lists::{DeviceList, ListedRevocation, ListedTeam, MAX_LIST_ENTRIES, Page, RevocationList, TeamList};
pub use search::{Found, FoundMembers};
pub use summaries::KeySummary;

/// All that follows from the facts that a device held at one moment, however old those are.
///
/// It is for showing, never for deciding: to decide, ask the [`Device`], which refuses when it is stale.
/// Nothing here has the name of such a question, so that neither is called in mistake for the other:
///
/// ```
/// # use meetsync_admin::DeviceExt;
/// # fn look(device: meetsync::Device, key: meetsync::fact::Key, team: meetsync::fact::Scope) {
/// let inspector = device.inspect().unwrap();
/// _ = (inspector.standing(&key), inspector.apparent_roster(&team));
/// # }
/// ```
/// ```compile_fail
/// # use meetsync_admin::DeviceExt;
/// # fn look(device: meetsync::Device, key: meetsync::fact::Key) {
/// _ = device.inspect().unwrap().is_trusted(&key);
/// # }
/// ```
/// ```compile_fail
/// # use meetsync_admin::DeviceExt;
/// # fn look(device: meetsync::Device, key: meetsync::fact::Key, team: meetsync::fact::Scope) {
/// _ = device.inspect().unwrap().is_allowed(&key, &team);
/// # }
/// ```
/// ```compile_fail
/// # use meetsync_admin::DeviceExt;
/// # fn look(device: meetsync::Device, team: meetsync::fact::Scope) {
/// _ = device.inspect().unwrap().roster(&team);
/// # }
/// ```
pub struct Inspector<'a> {
    device: &'a Device,
    trust: Trust<'a>,
}

/// Where one enrollment puts a key in the tree.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Placement {
    /// The enrollment, or for a root the charter.
    pub id: FactId,
    /// What the key may do.
    pub role: Role,
    /// Where it may do that.
    pub scope: Scope,
    /// The keys above it, from a root down to its sponsor.
    pub sponsors: Vec<Key>,
}

impl<'a> Inspector<'a> {
    pub(crate) fn of(device: &'a Device) -> Result<Self, Error> {
        Ok(Self { device, trust: device.trust()? })
    }

    /// The network's root keys, revoked or not.
    pub fn roots(&self) -> &[Key] {
        self.trust.view().roots()
    }

    /// What the facts say of a key.
    pub fn standing(&self, key: &Key) -> Result<Standing, Error> {
        Ok(self.trust.standing(key)?)
    }

    /// A key's best enrollment: a live one if it has any, in the highest role.
    pub fn placement(&self, key: &Key) -> Result<Option<Placement>, Error> {
        let best = self.trust.best_grant(key)?;
        Ok(best.map(|grant| Placement {
            id: grant.id,
            role: grant.role,
            scope: grant.scope,
            sponsors: grant.chain.to_vec(),
        }))
    }

    pub(crate) fn scope_of(&self, key: &Key) -> Result<Option<Scope>, Error> {
        Ok(self.placement(key)?.map(|placement| placement.scope))
    }

    /// A valid fact.
    pub fn fact(&self, id: &FactId) -> Result<Option<Fact>, Error> {
        Ok(self.trust.fact(id)?)
    }

    /// The enrollments from a root down to the valid enrollment `id`.
    pub fn ancestry(&self, id: &FactId) -> Result<Vec<Fact>, Error> {
        Ok(self.trust.ancestry(id)?)
    }

    /// The revocations of roots, admins and devices, the last to arrive first.
    pub fn revocations(&self) -> Result<impl Iterator<Item = Result<Fact, Error>> + use<'_>, Error> {
        self.revocations_from(None)
    }

    /// As [`Self::revocations`], from that of the key `first` on. It is an unknown cursor if that is not revoked.
    pub fn revocations_from(
        &self,
        first: Option<Key>,
    ) -> Result<impl Iterator<Item = Result<Fact, Error>> + use<'_>, Error> {
        let view = self.trust.view();
        let from = match first {
            Some(key) => view.revoking(&key)?.ok_or(CallerError::UnknownCursor)?.at,
            None => view.end(),
        };
        let records = view.member_revocations(from, self.device.ledger().unenrolled_unattached()?)?;
        Ok(records.filter_map(|record| {
            record.map(|record| record.fact.revocation().cloned()).map_err(Error::from).transpose()
        }))
    }

    /// The teams that have ever had a roster, and whose names begin with `scope`, in order.
    pub fn teams(&self, scope: &Scope) -> Result<impl Iterator<Item = Result<Scope, Error>>, Error> {
        Ok(self.trust.view().teams_with_rosters_in(&Subtree::default(), scope)?.map(|team| Ok(team?)))
    }

    /// The teams that have ever had a roster, in order, from `first` on.
    pub fn teams_from(&self, first: &Scope) -> Result<impl Iterator<Item = Result<Scope, Error>>, Error> {
        Ok(self.trust.view().teams_from(first)?.map(|team| Ok(team?)))
    }

    /// A team's highest live roster that is not in conflict.
    pub fn apparent_roster(&self, team: &Scope) -> Result<Option<InForce>, Error> {
        Ok(self.trust.apparent_roster(team)?)
    }

    /// As [`Device::roster_to_edit`].
    pub fn roster_to_edit(&self, team: &Scope) -> Result<RosterToEdit, Error> {
        Ok(self.trust.roster_to_edit(team)?)
    }

    /// Those of `keys` that the roster in force does not list, though a live roster of the team does, or any by `own`,
    /// or that an edit has dropped.
    pub fn dropped_from(&self, team: &Scope, keys: &[Key], own: &Key) -> Result<Vec<Key>, Error> {
        Ok(self.trust.dropped_from(team, keys, own)?)
    }

    /// A team's highest live version, in conflict or not.
    pub fn highest_version(&self, team: &Scope) -> Result<Option<u64>, Error> {
        Ok(self.trust.highest_version(team)?)
    }

    /// Up to `limit` of a team's versions that are in conflict, the highest first.
    pub fn conflicts(&self, team: &Scope, limit: usize) -> Result<Vec<Conflict>, Error> {
        Ok(self.trust.conflicts(Some(team), None, limit)?)
    }

    /// The conflicts that still need an admin, of one team or of all: those above the version in force.
    pub fn unsettled_conflicts(
        &self,
        team: Option<&Scope>,
        from: Option<&ConflictCursor>,
        limit: usize,
    ) -> Result<ConflictPage, Error> {
        let (conflicts, next) = self.trust.unsettled_conflicts(team, from, limit)?;
        Ok(ConflictPage { conflicts, next })
    }
}
