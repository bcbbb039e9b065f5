//! The enrollments that were last used as links, by id or by their entry in the index.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use quick_cache::sync::Cache;
use quick_cache::{Equivalent, UnitWeighter};

use super::cache;
use super::index::key::ID_BYTES;
use super::log::Position;
use super::view::EnrollmentLink;
use crate::fact::FactId;

/// Enough for the admins of a large network and the keys of one meeting, in about 3 MB.
const CACHED_LINKS: usize = 3584;

pub(super) struct LinkCache(Cache<LinkKey, Arc<EnrollmentLink>>);

/// The id alone tells two keys apart.
struct LinkKey {
    id: FactId,
    at: Position,
}

enum Query<'a> {
    Id(&'a FactId),
    Entry(&'a [u8; ID_BYTES], Position),
}

impl LinkCache {
    pub fn new() -> Self {
        Self(cache::new(CACHED_LINKS, CACHED_LINKS as u64, UnitWeighter))
    }

    pub fn get(&self, id: &FactId) -> Option<Arc<EnrollmentLink>> {
        self.0.get(&Query::Id(id))
    }

    /// The link of the record at `at`, whose id begins so.
    pub fn get_listed(&self, id_start: &[u8; ID_BYTES], at: Position) -> Option<Arc<EnrollmentLink>> {
        self.0.get(&Query::Entry(id_start, at))
    }

    pub fn insert(&self, link: Arc<EnrollmentLink>) {
        self.0.insert(LinkKey { id: link.fact.id(), at: link.at }, link);
    }

    pub fn clear(&self) {
        self.0.clear();
    }
}

/// Only as much of an id is hashed as the index has.
impl Hash for Query<'_> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write(match self {
            Self::Id(id) => &id.0[..ID_BYTES],
            Self::Entry(id_start, _) => *id_start,
        });
    }
}

impl Equivalent<LinkKey> for Query<'_> {
    fn equivalent(&self, key: &LinkKey) -> bool {
        match *self {
            Self::Id(id) => key.id == *id,
            Self::Entry(id_start, at) => key.at == at && key.id.0.starts_with(id_start),
        }
    }
}

impl Hash for LinkKey {
    fn hash<H: Hasher>(&self, state: &mut H) {
        Query::Id(&self.id).hash(state);
    }
}

impl PartialEq for LinkKey {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for LinkKey {}
