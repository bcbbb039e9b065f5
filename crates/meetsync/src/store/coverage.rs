//! What the manifest says about a store that holds less than the whole network.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::manifest::Manifest;
use super::{ManifestCache, Result, Store, StoreError, Subtree, SubtreeSet, View};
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
    /// The subtrees that this excepts. `None` if an earlier release has written it, which knew of none.
    #[serde(skip)]
    pub behind_on_heads: Option<SubtreeSet>,
    #[serde(skip)]
    pub uncompared: Vec<UncomparedHeads>,
}

/// Where some peers may have heads that they did not compare (`freshness/uncompared.rs`).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UncomparedHeads {
    /// A subtree that holds those peers.
    pub peers: Subtree,
    pub subtrees: SubtreeSet,
}

impl UncomparedHeads {
    pub(crate) fn all_of(peers: Subtree) -> Self {
        Self { peers, subtrees: SubtreeSet::everything() }
    }

    pub(crate) fn are_all(&self) -> bool {
        self.subtrees.holds(&Subtree::default())
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        self.peers == other.peers && self.has_subtrees_of(other)
    }

    pub(crate) fn has_subtrees_of(&self, other: &Self) -> bool {
        other.subtrees.iter().all(|subtree| self.subtrees.holds(subtree))
    }
}

impl Coverage {
    /// In place of a list: a length that none has, so that an earlier release reads none, and stops there.
    const ABSENT: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];

    /// Writes the fields that follow the rest of the manifest. An earlier release would vouch for the heads of all
    /// subtrees or none, so it gets the flag only while the store is behind in none. Of the uncompared heads it reads one
    /// subtree, which holds the peers that have compared none at all.
    pub(super) fn write_last(&self, bytes: Vec<u8>) -> postcard::Result<Vec<u8>> {
        let behind = self.behind_on_heads.as_ref().filter(|_| self.has_all_heads);
        let has_all = self.has_all_heads && behind.is_none_or(|behind| behind.is_empty());
        if behind.is_none() && self.uncompared.is_empty() {
            return Ok(bytes.into_iter().chain(has_all.then_some(1)).collect());
        }
        let silent = self.uncompared.iter().filter(|heads| heads.are_all()).map(|heads| heads.peers.clone());
        let bytes = postcard::to_extend(&has_all, bytes)?;
        let bytes = Self::write_list(silent.reduce(|a, b| a.shared_with(&b)), bytes)?;
        postcard::to_extend(&self.uncompared, Self::write_list(behind, bytes)?)
    }

    pub(super) fn read_last(&mut self, bytes: &[u8]) {
        let (has_all, rest): (bool, _) = postcard::take_from_bytes(bytes).unwrap_or_default();
        let (silent, rest) = Self::take_list(rest);
        let (behind, rest) = Self::take_list(rest);
        self.uncompared = postcard::from_bytes(rest)
            .unwrap_or_else(|_| Vec::from_iter(silent.map(UncomparedHeads::all_of)));
        self.has_all_heads = has_all || behind.is_some();
        self.behind_on_heads = behind;
    }

    fn write_list(list: Option<impl Serialize>, bytes: Vec<u8>) -> postcard::Result<Vec<u8>> {
        match list {
            Some(list) => postcard::to_extend(&list, bytes),
            None => postcard::to_extend(&Self::ABSENT, bytes),
        }
    }

    fn take_list<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> (Option<T>, &'a [u8]) {
        match bytes.strip_prefix(&Self::ABSENT) {
            Some(rest) => (None, rest),
            None => postcard::take_from_bytes(bytes).map_or((None, &[]), |(list, rest)| (Some(list), rest)),
        }
    }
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

fn behind(has_caught_up: bool, excepted: &Option<SubtreeSet>) -> SubtreeSet {
    if has_caught_up { excepted.clone().unwrap_or_default() } else { SubtreeSet::everything() }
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

    /// Whether it is whole, or has caught up on the heads of the other scopes too, but for [`Self::behind_on_heads`].
    pub fn has_all_heads(&self) -> bool {
        !self.behind_on_heads().holds(&Subtree::default())
    }

    /// The subtrees for whose heads it is no witness (`meeting/heads/behind.rs`).
    pub(crate) fn behind_on_heads(&self) -> SubtreeSet {
        let manifest = self.manifest_cache.read();
        match self.keep() {
            None => SubtreeSet::default(),
            Some(_) => behind(manifest.caught_up && manifest.has_all_heads, &manifest.behind_on_heads),
        }
    }

    /// False from an upgrade until the next [`Self::fall_behind_on_heads`].
    pub(crate) fn knows_where_behind(&self) -> bool {
        self.manifest_cache.read().behind_on_heads.is_some() || self.keep().is_none() || !self.has_all_heads()
    }

    /// Adds to them. That holds in memory even if the disk fails, and the next write of the manifest then saves it. A
    /// compaction is one.
    pub(crate) fn fall_behind_on_heads(&self, subtrees: &[Subtree]) -> Result<()> {
        let (known, is_unsaved) = (self.behind_on_heads(), self.manifest_cache.read().is_behind_unsaved);
        if !is_unsaved && self.knows_where_behind() && subtrees.iter().all(|subtree| known.holds(subtree)) {
            return Ok(());
        }
        let mut manifest = self.manifest.lock();
        let all = manifest.coverage.behind_on_heads.get_or_insert_default();
        subtrees.iter().for_each(|subtree| drop(all.insert(subtree, self.caps().unlisted_subtrees)));
        *self.manifest_cache.write() =
            ManifestCache { is_behind_unsaved: true, ..ManifestCache::of(&manifest) };
        manifest.write(&*self.disk)?;
        self.manifest_cache.write().is_behind_unsaved = false;
        Ok(())
    }

    /// Replaces them by `rest`, unless they are no longer as `before`.
    pub(crate) fn catch_up_on_heads(&self, view: &View, before: &SubtreeSet, rest: SubtreeSet) -> Result<()> {
        self.update_manifest(view, |manifest| {
            let (is_caught_up, coverage) = (manifest.caught_up, &mut manifest.coverage);
            if is_caught_up && behind(coverage.has_all_heads, &coverage.behind_on_heads) == *before {
                (coverage.has_all_heads, coverage.behind_on_heads) = (true, Some(rest));
            }
        })
    }

    pub fn mark_has_all_heads(&self, view: &View) -> Result<()> {
        self.catch_up_on_heads(view, &self.behind_on_heads(), SubtreeSet::default())
    }

    pub(crate) fn uncompared_heads(&self) -> Vec<UncomparedHeads> {
        self.manifest_cache.read().uncompared.clone()
    }

    pub(crate) fn set_uncompared_heads(&self, heads: Vec<UncomparedHeads>) -> Result<()> {
        self.update_manifest(&self.view()?, |manifest| manifest.coverage.uncompared = heads)
    }

    pub(crate) fn briefing(&self) -> Option<Briefing> {
        self.manifest_cache.read().briefing.clone()
    }

    pub(crate) fn set_briefing(&self, view: &View, briefing: Briefing) -> Result<()> {
        self.update_manifest(view, |manifest| manifest.coverage.briefing = Some(briefing))
    }
}
