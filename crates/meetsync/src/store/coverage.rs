//! What the manifest says about a store that holds less than the whole network.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use super::{Result, Store, StoreError, Subtree, View};
use crate::fact::{FactId, Scope};
use crate::platform::Disk;

/// A manifest without it is that of a whole store with no briefing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub briefing: Option<Briefing>,
    /// `None` in a whole store.
    pub keep: Option<Keep>,
    /// A partial store has had a witness's heads of all scopes, since it last caught up. It is written behind the rest of the
    /// manifest.
    #[serde(skip)]
    pub has_all_heads: bool,
    /// A subtree that holds the peers which may have heads that they did not compare (`freshness/uncompared.rs`). It is
    /// written last.
    #[serde(skip)]
    pub uncompared_peers: Option<Subtree>,
}

/// The scopes that a **partial** store keeps, beside all admins and devices. They are sorted, and none holds another.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Keep(Arc<[Scope]>);

impl Keep {
    /// It is part of the protocol. An agreement has room for the spans of this many.
    pub const MAX_SCOPES: usize = 8;

    /// `None` if one of `scopes` holds everything, or there are none.
    pub fn new(scopes: &[Scope]) -> Result<Option<Self>> {
        if scopes.len() > Self::MAX_SCOPES {
            return Err(StoreError::TooManyScopes);
        }
        let is_widest = |scope: &&Scope| !scopes.iter().any(|other| other != *scope && other.holds(scope));
        let keep = Self(scopes.iter().filter(is_widest).sorted().dedup().cloned().collect());
        Ok(Some(keep).filter(|keep| !scopes.is_empty() && !keep.holds(&Scope::ALL)))
    }

    pub fn scopes(&self) -> &[Scope] {
        &self.0
    }

    pub fn holds(&self, scope: &Scope) -> bool {
        self.0.iter().any(|kept| kept.holds(scope))
    }

    /// Whether `one` holds each scope of `other`. `None` stands for everything.
    pub(crate) fn covers(one: Option<&Self>, other: Option<&Self>) -> bool {
        one.is_none_or(|one| other.is_some_and(|other| other.0.iter().all(|scope| one.holds(scope))))
    }

    pub(crate) fn require_no_less(wanted: Option<&Self>, held: Option<&Self>) -> Result<()> {
        if Self::covers(wanted, held) {
            return Ok(());
        }
        Err(StoreError::KeepsMore(held.map_or(vec![Scope::ALL], |held| held.scopes().to_vec())))
    }
}

impl Manifest {
    /// Has an existing store keep `wanted` from now on. If that is more than before, it has to catch up again.
    ///
    /// It cannot be less: nobody would fetch the facts that the store has acknowledged outside it.
    pub(super) fn widen(&mut self, disk: &dyn Disk, wanted: Option<Keep>) -> Result<()> {
        if wanted == self.coverage.keep {
            return Ok(());
        }
        Keep::require_no_less(wanted.as_ref(), self.coverage.keep.as_ref())?;
        self.update(disk, |manifest| {
            (manifest.caught_up, manifest.coverage.keep) = (false, wanted);
            manifest.unconfirmed_branch = Some(Subtree::default());
        })
    }
}

impl View {
    /// `None` if the store is whole.
    pub fn keep(&self) -> Option<&Keep> {
        self.keep.as_ref()
    }
}

/// What a key above a new device has agreed on with it, besides all the revoked admins and devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// The enrollments that make its teams its own, each with the roster's version from which on that team was agreed.
    pub teams: Vec<(FactId, u64)>,
    /// The revoked subkeys of those teams were agreed too.
    pub has_subkeys: bool,
}

impl Store {
    /// `None` if the store is whole. It does not change while the store is open.
    pub fn keep(&self) -> Option<&Keep> {
        self.options.keep.as_ref()
    }

    /// Whether it was widened, and has not caught up since.
    pub fn has_unseen_scopes(&self) -> bool {
        let manifest = self.manifest_cache.read();
        !manifest.caught_up && manifest.unconfirmed_branch.as_ref().is_some_and(|keys| keys.is_empty())
    }

    /// Whether it is whole, or has caught up on the heads of the other scopes too.
    pub fn has_all_heads(&self) -> bool {
        let manifest = self.manifest_cache.read();
        self.keep().is_none() || (manifest.caught_up && manifest.has_all_heads)
    }

    pub fn mark_has_all_heads(&self, view: &View) -> Result<()> {
        self.update_manifest(view, |manifest| manifest.coverage.has_all_heads = manifest.caught_up)
    }

    pub(crate) fn uncompared_peers(&self) -> Option<Subtree> {
        self.manifest_cache.read().uncompared_peers.clone()
    }

    pub(crate) fn set_uncompared_peers(&self, peers: Option<Subtree>) -> Result<()> {
        self.update_manifest(&self.view()?, |manifest| manifest.coverage.uncompared_peers = peers)
    }

    pub(crate) fn briefing(&self) -> Option<Briefing> {
        self.manifest_cache.read().briefing.clone()
    }

    pub(crate) fn set_briefing(&self, view: &View, briefing: Briefing) -> Result<()> {
        self.update_manifest(view, |manifest| manifest.coverage.briefing = Some(briefing))
    }
}
