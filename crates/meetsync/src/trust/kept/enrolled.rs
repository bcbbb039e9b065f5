//! The admins and devices that one admin has enrolled, by scope.
//!
//! The index sorts them by key, so finding those of one scope means reading them all. For an admin with many, that is
//! done once, and from then on only the new ones are read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::fact::{Key, Role, Scope};
use crate::store::address::{Span, Tier};
use crate::store::sums::Counts;
use crate::store::{Generation, Keep, Position, Result, Subtree, View};

/// Up to this many enrollments are simply read again each time.
const FEW: u64 = 32;
const MAX_ADMINS: usize = 64;

pub struct EnrolledCache(Cache<Subtree, Arc<Mutex<Enrolled>>>);

impl Default for EnrolledCache {
    fn default() -> Self {
        Self(Cache::new(MAX_ADMINS))
    }
}

/// The enrollments that lie before `end` in the log. A live admin's enrollments only ever grow, so they serve every
/// later view.
#[derive(Default)]
struct Enrolled {
    generation: Generation,
    end: Position,
    count: u64,
    by_scope: BTreeMap<Scope, Vec<(Key, Role, Position)>>,
}

impl EnrolledCache {
    /// The members that a live `admin` has enrolled within a kept scope, and the admins above one. `None` if it has
    /// enrolled more than `most` in all.
    pub fn towards(
        &self,
        view: &View,
        admin: &Subtree,
        keep: &Keep,
        most: u64,
    ) -> Result<Option<BTreeSet<(Key, Scope)>>> {
        let slots =
            Tier::Members.slots(admin, Role::Admin).start..Tier::Members.slots(admin, Role::Device).end;
        let count = view.sum(&slots, &Counts::default())?.count;
        if count > most {
            return Ok(None);
        }
        let shared = match count {
            ..=FEW => Arc::default(),
            _ => self.0.get_or_insert_with(admin, || Result::<_>::Ok(Arc::default()))?,
        };
        let known = &mut *shared.lock();
        if known.generation != view.generation() {
            *known = Enrolled { generation: view.generation(), ..Enrolled::default() };
        }
        let new = Enrolled::read(view, &slots, known.end, count.saturating_sub(known.count))?;
        let children = known.towards(keep, view.end()).chain(new.towards(keep, view.end())).collect();
        // A write transaction may yet fail.
        if new.count > 0 && view.cache_point().is_some() {
            (known.end, known.count) = (view.end(), known.count + new.count);
            for (scope, members) in new.by_scope {
                known.by_scope.entry(scope).or_default().extend(members);
            }
        }
        Ok(Some(children))
    }
}

impl Enrolled {
    /// The `count` in `slots` that lie from `start` on in the log.
    fn read(view: &View, slots: &Span, start: Position, count: u64) -> Result<Self> {
        let mut found = Self::default();
        for at in view.positions_from(slots, start, count)? {
            found.count += 1;
            if let Some(child) = view.read(at)?.fact.as_enrollment() {
                found.by_scope.entry(child.scope.clone()).or_default().push((child.key, child.role, at));
            }
        }
        Ok(found)
    }

    /// A view that is older than the cache has only those before its `end`.
    fn towards<'a>(&'a self, keep: &'a Keep, end: Position) -> impl Iterator<Item = (Key, Scope)> + 'a {
        let scopes = keep.scopes().iter().flat_map(|kept| {
            let from_kept = self.by_scope.range(kept..);
            let within = from_kept.take_while(|(scope, _)| scope.as_str().starts_with(kept.as_str()));
            let above = kept.and_above().filter_map(|scope| self.by_scope.get_key_value(&scope));
            within.filter(|(scope, _)| kept.holds(scope)).chain(above)
        });
        scopes.flat_map(move |(scope, members)| {
            let counts = move |(_, role, at): &&(Key, Role, Position)| {
                *at < end && (*role == Role::Admin || keep.holds(scope))
            };
            members.iter().filter(counts).map(|(key, ..)| (*key, scope.clone()))
        })
    }
}
