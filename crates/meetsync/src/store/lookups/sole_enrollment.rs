//! A cache for the usual key: one that is not revoked, and has a single enrollment, which is live.

use std::sync::Arc;

use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;

use crate::fact::Key;
use crate::store::error::Result;
use crate::store::index::schema;
use crate::store::log::Position;
use crate::store::view::{EnrollmentLink, View};
use crate::store::{Topic, cache};

/// At most about 3 MB, and less as far as the cache of links has the same ones.
const REMEMBERED: u64 = 4096;

type Entry = (Position, Option<Arc<EnrollmentLink>>);

pub(in crate::store) struct SoleEnrollments(Cache<Key, Entry>);

impl Default for SoleEnrollments {
    fn default() -> Self {
        Self(cache::new(0, REMEMBERED, UnitWeighter))
    }
}

impl SoleEnrollments {
    pub fn clear(&self) {
        self.0.clear();
    }
}

impl View {
    /// The enrollment of `key`, if it is such a usual key. `None` allows no conclusion.
    pub(crate) fn sole_live_enrollment(&self, key: &Key) -> Result<Option<Arc<EnrollmentLink>>> {
        let Some(point) = self.cache_point().filter(|_| !self.roots.contains(key)) else { return Ok(None) };
        if let Some(known) = self.cached_enrollment(key) {
            return Ok(known);
        }
        let link = self.find_sole_enrollment(key)?;
        self.sole_enrollments.0.insert(*key, (point, link.clone()));
        Ok(link)
    }

    /// What [`Self::sole_live_enrollment`] gives, if that takes no read.
    fn cached_enrollment(&self, key: &Key) -> Option<Option<Arc<EnrollmentLink>>> {
        let (point, link) = self.sole_enrollments.0.get(key)?;
        let above = link.as_ref().map_or(&[][..], |link| &link.chain);
        let stands = above.iter().chain([key]).all(|key| self.has_same(Topic::Key(key), point));
        stands.then_some(link)
    }

    fn find_sole_enrollment(&self, key: &Key) -> Result<Option<Arc<EnrollmentLink>>> {
        let mut scan = self.index.scan(&schema::enrollments().with(key))?;
        let Some(at) = scan.next_position()?.filter(|_| scan.entry().is_none()) else { return Ok(None) };
        if self.is_revoked(key)? {
            return Ok(None);
        }
        let Some(link) = self.link_from(self.read(at)?)? else { return Ok(None) };
        Ok((link.enrollment().key == *key && self.first_revoked(&link.chain)?.is_none()).then_some(link))
    }
}
