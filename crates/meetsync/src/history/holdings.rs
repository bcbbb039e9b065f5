//! Tells "this store holds none" from "none exists".
//!
//! For verdicts, `freshness` does that. This module is for the tools, which also work when the device is stale. If an
//! empty result of a search decides something, the search gives an [`Absence`], and only [`Holdings`] can say that it
//! is [`Covered`].

use serde::{Deserialize, Serialize};

use super::earlier_keys::MAX_READ_EACH;
use crate::fact::{Role, Scope};
use crate::store::{self, Keep, Store};
use crate::trust::{Grant, Trust};

/// The store has caught up on all that a search had to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Covered(());

/// Why a search may have missed something that other devices hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    /// The device keeps only other scopes.
    NotKept,
    /// It is new, or has lost facts.
    NotCaughtUp,
    /// Cut-off facts do not travel, and a compaction drops them.
    CutOff,
    /// The search has stopped at a bound.
    TooMuchToRead,
    /// It is stale, or knows of facts that it lacks.
    Behind,
}

/// Whether an empty result of a search proves that nothing exists.
pub type Absence = Result<Covered, Gap>;

/// The outcome of a search for one thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Lookup {
    Found,
    Absent(Covered),
    Unknown(Gap),
}

impl From<Absence> for Lookup {
    fn from(absence: Absence) -> Self {
        absence.map_or_else(Self::Unknown, Self::Absent)
    }
}

/// The outcome of a search for all of some things.
#[must_use]
pub struct Findings<T> {
    pub found: Vec<T>,
    pub others: Absence,
}

/// What a store has caught up on. Take this before the view that is searched, since the view could otherwise be from
/// before the store caught up.
pub struct Holdings<'a> {
    keep: Option<&'a Keep>,
    is_caught_up: bool,
    /// The store has lost facts at some time. Those that were cut off by then have not come back.
    pub(super) has_had_loss: bool,
}

impl<'a> Holdings<'a> {
    pub fn of(store: &'a Store) -> Self {
        Self { keep: store.keep(), is_caught_up: store.is_caught_up(), has_had_loss: store.has_had_loss() }
    }

    /// For the live facts that are signed within `scope`, and its teams' rosters.
    pub fn within(&self, scope: &Scope) -> Absence {
        self.covers(|keep| keep.holds(scope))
    }

    /// For the bulletins and the key histories that are signed under `signer`.
    pub fn statements_of(&self, signer: &Grant) -> Absence {
        self.covers(|keep| keep.has_statements_of(signer))
    }

    /// It goes by scopes, since the kept spans can grow by subtrees on which the store has never caught up.
    fn covers(&self, is_kept: impl FnOnce(&Keep) -> bool) -> Absence {
        match self.keep.is_none_or(is_kept) {
            false => Err(Gap::NotKept),
            true if !self.is_caught_up => Err(Gap::NotCaughtUp),
            true => Ok(Covered(())),
        }
    }
}

impl Trust<'_> {
    /// Whether another store may hold cut-off facts within `scope` that this one lacks. Those do not travel, so no device
    /// knows that it had all that an admin signed before she was revoked. A compaction or a repair drops them too.
    pub fn may_lack_cut_off(&self, scope: &Scope) -> store::Result<bool> {
        let admins = self.view().revoked_admins()?;
        if self.view().was_rebuilt() || admins.len() > MAX_READ_EACH {
            return Ok(true);
        }
        let could_sign_there = |grant: &Grant| {
            grant.role == Role::Admin && (grant.scope.holds(scope) || scope.holds(&grant.scope))
        };
        for key in admins.iter().chain(self.roots()) {
            if self.is_revoked(key)? && self.grants(key)?.iter().any(could_sign_there) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Keep {
    pub(crate) fn has_statements_of(&self, signer: &Grant) -> bool {
        let is_above =
            signer.role == Role::Admin && self.scopes().iter().any(|kept| signer.scope.holds(kept));
        is_above || self.holds(&signer.scope)
    }
}
