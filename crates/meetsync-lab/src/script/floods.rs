//! A scenario's flooders, and what counts as part of their floods.

use std::ops::Range;

use super::compile::Compiler;
use super::subtrees::subtrees;
use crate::catalog::{Catalog, FactRef, FactSet, KeyRef};
use crate::scenario;
use crate::world::{self, Junk};

pub struct Flooder {
    pub key: KeyRef,
    /// What `flood` events signed in its subtree.
    pub junk: FactSet,
    /// What counts as part of its flood: all that is filed under it, but for the revocations of `revoke` events.
    /// Their notices are ordinary facts, which a full subtree declines.
    pub subtree: FactSet,
}

impl Flooder {
    pub(super) fn all(
        catalog: &Catalog,
        keys: impl Iterator<Item = KeyRef>,
        junk: &FactSet,
        revoke_events: &FactSet,
    ) -> Vec<Self> {
        let flooder = |(key, subtree)| Self { key, junk: junk & &subtree, subtree: subtree - revoke_events };
        subtrees(catalog, keys, |fact| catalog.filed_under(fact)).into_iter().map(flooder).collect()
    }

    pub fn has_reached(&self, held: &FactSet) -> bool {
        !held.is_disjoint(&self.junk)
    }
}

impl Compiler<'_> {
    pub(super) fn flood(&mut self, flood: &scenario::Flood) -> Range<FactRef> {
        let by = self.first_enrollment(&flood.by);
        let members = flood.members.as_ref().map(|names| self.list(names));
        let junk = Junk { by, shape: flood.shape, count: flood.count, members };
        world::flood(self.catalog, self.world, &mut self.random, self.now, junk)
    }
}
