//! Tells "this store holds none" from "there is none".
//!
//! The verdicts have `freshness` for that. This is for the tools, which also work when the device is stale. A search
//! whose emptiness decides something gives an [`Absence`], and only [`Holdings`] can say that it is [`Covered`].

use serde::{Deserialize, Serialize};

use super::earlier_keys::MAX_READ_EACH;
use super::{Grant, Trust};
use crate::fact::{Role, Scope};
use crate::store::{self, Keep, Store, Subtree};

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
}

/// Whether what a search has not found does not exist.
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

/// What a store has caught up on. Take it before the view that is searched, which could otherwise be from before that.
pub struct Holdings<'a> {
    keep: Option<&'a Keep>,
    is_caught_up: bool,
}

impl<'a> Holdings<'a> {
    pub fn of(store: &'a Store) -> Self {
        Self { keep: store.keep(), is_caught_up: store.is_caught_up() }
    }

    /// For the live facts that are signed within `scope`, and its teams' rosters.
    pub fn within(&self, scope: &Scope) -> Absence {
        self.covers(|keep| keep.holds(scope))
    }

    /// For the bulletins, and the words on earlier keys, that are signed under `signer`.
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
    /// Whether the store has dropped cut-off facts, or came too late for a fallen admin's. Then it has nothing that she
    /// signed, and had her revocation as soon as her enrollment, or from an earlier store.
    pub fn may_lack_cut_off(&self) -> store::Result<bool> {
        let admins = self.view.revoked_admins()?;
        if self.view.was_rebuilt() || admins.len() > MAX_READ_EACH {
            return Ok(true);
        }
        for key in admins.iter().chain(self.roots()) {
            let Some(revocation) = self.view.revoking(key)? else { continue };
            let link = self.view.first_enrollment(key)?.filter(|_| !self.roots().contains(key));
            let chain = link
                .as_ref()
                .map_or_else(Subtree::default, |link| link.subtree().up_to(link.subtree().len() - 1));
            // One below a fallen admin may be her thief's puppet.
            if self.is_live(&chain)?
                && !self.view.has_ever_had_items(&chain.child(*key))?
                && (revocation.is_of_member
                    || link.map_or(Ok(true), |link| self.view.came_no_later(revocation.at, link.at))?)
            {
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
