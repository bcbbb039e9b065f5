//! Tells apart the keys that share the eight bytes by which the index knows them.
//!
//! A thief can enroll a key any number of times, and then name made-up keys that begin like it, in a roster or in a
//! forged revocation. So the enrollments with one beginning are gone through once, and not once for each name.

use std::collections::HashMap;
use std::sync::Arc;

use quick_cache::UnitWeighter;
use quick_cache::sync::Cache;

use crate::fact::{Key, Role};
use crate::store::cache;
use crate::store::error::Result;
use crate::store::index::key::{IndexKey, SHORT_BYTES};
use crate::store::index::schema;
use crate::store::log::{Position, Record};
use crate::store::view::View;

/// How many long walks are cached. To have one forgotten, a thief must ask about this many other keys, which costs the
/// thief as much as repeating the walk costs the device.
const REMEMBERED: usize = 4096;
/// A shorter walk is cheaper to repeat than to keep.
const WORTH_KEEPING: usize = 4;

pub(super) const ROLES: [Role; 3] = [Role::Admin, Role::Device, Role::Subkey];

/// What the long walks have found, by the first bytes of their keys.
pub(in crate::store) struct CollisionCache(Cache<[u8; SHORT_BYTES], Arc<PrefixWalk>>);

#[derive(Clone, Default)]
struct PrefixWalk {
    /// The walk has seen every enrollment before this position.
    end: Position,
    /// The first enrollments of each key in each role. Real keys that begin alike take billions of tries each, so there
    /// are few.
    firsts: HashMap<Key, [Option<Position>; ROLES.len()]>,
}

impl Default for CollisionCache {
    fn default() -> Self {
        Self(cache::new(0, REMEMBERED as u64, UnitWeighter))
    }
}

impl View {
    /// The enrollments of `key` among the entries that begin with `prefix`, which is the key's, or that and a role.
    pub(super) fn enrollments_among<Rest>(
        &self,
        prefix: IndexKey<Rest>,
        key: Key,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_, Rest>> {
        let mut scan = self.index.scan(&prefix)?;
        let mut next = move || {
            while let Some(((_, at), entry)) = scan.rest().zip(scan.entry()) {
                let (role, record) = (entry[1 + SHORT_BYTES], self.read(at)?);
                scan.advance()?;
                if record.fact.subject() == Some(key) {
                    return Ok(Some(record));
                }
                let Some(role) = Role::from_byte(role) else { continue };
                let in_role = schema::enrollments().with(&key).with(role);
                let first = self.first_positions(&key)?[role as usize];
                scan.skip_to(&in_role.at(first.unwrap_or(Position::MAX)))?;
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// Where the first enrollment of `key` in each role lies, perhaps beyond this view's end. For a search that has
    /// come upon another key.
    pub(super) fn first_positions(&self, key: &Key) -> Result<[Option<Position>; ROLES.len()]> {
        let short = std::array::from_fn(|i| key.0[i]);
        let known = self.collisions.0.get(&short);
        let (mut walk, mut seen) = (known.as_deref().cloned().unwrap_or_default(), 0);
        for role in ROLES {
            let in_role = schema::enrollments().with(key).with(role);
            let mut scan = self.index.scan(&in_role)?;
            scan.skip_to(&in_role.at(walk.end))?;
            while let Some(at) = scan.next_position()? {
                if let Some(other) = self.read(at)?.fact.subject() {
                    walk.firsts.entry(other).or_default()[role as usize].get_or_insert(at);
                }
                seen += 1;
            }
        }
        let firsts = walk.firsts.get(key).copied().unwrap_or_default();
        // A transaction may yet fail.
        if seen >= WORTH_KEEPING && self.staged.is_empty() {
            self.collisions.0.insert(short, Arc::new(PrefixWalk { end: self.end, ..walk }));
        }
        Ok(firsts)
    }
}
