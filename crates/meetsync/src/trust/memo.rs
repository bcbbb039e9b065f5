//! Caches for the rosters in force, and for searches that a thief has made long.
//!
//! They are in memory only, and each search is brought up to date from the log before it is used. `search.rs`
//! and `negative_cache.rs` do that, and say why it is sound.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::InForce;
use super::below_conflicts::ListedBelow;
use super::bulletins::NewestBulletins;
use super::heads::{AllHeads, ReadAdmins};
use super::kept::KeptMemos;
use crate::fact::Scope;
use crate::store::{Generation, Position, View};

/// Reading more of the log than this costs about as much as searching again.
const MAX_LOG_BYTES: u64 = 3 << 20;
/// A flood that is spread over more teams than this is small in each.
const MAX_TEAMS: usize = 128;

/// Enough for 2,500 teams of 16.
const IN_FORCE_BYTES: u64 = 2 << 20;

type CachedRoster = (LogPoint, Option<Arc<InForce>>);

#[derive(Clone)]
pub(super) struct ByMembers;

impl Weighter<Scope, CachedRoster> for ByMembers {
    fn weight(&self, team: &Scope, (_, roster): &CachedRoster) -> u64 {
        let members = roster.as_ref().map_or(0, |roster| size_of_val(&roster.members[..]));
        (size_of::<(Scope, CachedRoster, InForce)>() + team.as_str().len() + members) as u64
    }
}

pub struct Memos {
    pub(super) bulletins: NewestBulletins,
    pub(super) in_force: Cache<Scope, CachedRoster, ByMembers>,
    pub rosters: Cache<Scope, Box<Search>>,
    pub(super) kept: KeptMemos,
    pub(super) heads: Mutex<Arc<ReadAdmins>>,
    pub(super) all_heads: Mutex<Option<Arc<AllHeads>>>,
    pub(super) below_conflicts: Mutex<Option<ListedBelow>>,
    pub conflict_free: Mutex<Option<ConflictFreeRanges>>,
    /// The same for the unsettled conflicts.
    pub undisputed: Mutex<Option<ConflictFreeRanges>>,
}

impl Default for Memos {
    fn default() -> Self {
        Self {
            bulletins: NewestBulletins::default(),
            in_force: Cache::with_weighter(1, IN_FORCE_BYTES, ByMembers),
            rosters: Cache::new(MAX_TEAMS),
            kept: KeptMemos::default(),
            heads: Mutex::default(),
            all_heads: Mutex::default(),
            below_conflicts: Mutex::default(),
            conflict_free: Mutex::default(),
            undisputed: Mutex::default(),
        }
    }
}

impl Memos {
    pub fn release_memory(&self) {
        self.in_force.clear();
        // Every meeting with a partial device needs the heads, and reading 2,500 of them again takes 0.2 s.
        if self.all_heads.lock().is_none() {
            *self.heads.lock() = Arc::default();
        }
    }
}

/// A version of the store: its generation, and where its log ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPoint {
    pub generation: Generation,
    pub end: Position,
}

impl LogPoint {
    pub fn of(view: &View) -> Self {
        Self { generation: view.generation(), end: view.end() }
    }

    /// Whether a result from this point is recent enough to be worth bringing up to date with `view`.
    pub fn is_shortly_before(self, view: &View) -> bool {
        self.generation == view.generation() && (self.end..=self.end + MAX_LOG_BYTES).contains(&view.end())
    }
}

/// How far the search for one team's roster has come.
#[derive(Clone)]
pub struct Search {
    /// The result holds for every view from `since` to `as_of`.
    pub since: LogPoint,
    pub as_of: LogPoint,
    /// This version and those below it have not been looked at.
    pub unseen_from: Option<u64>,
    /// The higher versions that may be in force, each with its roster if that is known. `None` is still to be
    /// looked at.
    pub candidates: BTreeMap<u64, Option<Position>>,
    pub steps: usize,
}

impl Search {
    pub fn new(now: LogPoint) -> Self {
        Self { since: now, as_of: now, unseen_from: Some(u64::MAX), candidates: BTreeMap::new(), steps: 0 }
    }
}

#[derive(Clone)]
pub struct ConflictFreeRanges {
    pub as_of: LogPoint,
    /// No team strictly between a key and its value is in conflict. The ranges do not overlap.
    pub ranges: BTreeMap<Scope, Scope>,
}
