//! The nodes that are not whole devices of this release, and what a partial one keeps.

use std::collections::HashMap;

use meetsync::fact::Role;

use super::compile::{Compiler, Problem};
use super::{NodeRef, Script};
use crate::catalog::{Catalog, FactRef, FactSet, KeyRef, Says, ScopeRef};
use crate::scenario::Header;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    #[default]
    Usual,
    /// It begins on an earlier release.
    Earlier,
    /// It has just joined, and holds only its own chain.
    New,
    /// It keeps only this scope.
    Partial(ScopeRef),
}

impl Kind {
    /// Whether it starts with the whole world.
    pub fn is_whole(self) -> bool {
        matches!(self, Self::Usual | Self::Earlier)
    }

    pub fn keeps_only(self) -> Option<ScopeRef> {
        if let Self::Partial(scope) = self { Some(scope) } else { None }
    }
}

impl Compiler<'_> {
    pub(super) fn kinds(&mut self, header: &Header) -> Result<(), Problem> {
        let mut lists = vec![(Kind::Earlier, &header.earlier), (Kind::New, &header.new)];
        lists.extend(
            header.keep.iter().map(|(scope, names)| (Kind::Partial(self.catalog.scope(scope)), names)),
        );
        for (kind, names) in lists {
            for name in names {
                if self.out.kinds.insert(self.out.nodes[self.node(name)?], kind).is_some() {
                    return Err(format!("`earlier`, `new` and `keep` list {name} more than once"));
                }
            }
        }
        Ok(())
    }
}

/// For each scope that a node keeps, its facts.
pub(super) fn kept_facts(catalog: &Catalog, kinds: &HashMap<KeyRef, Kind>) -> HashMap<ScopeRef, FactSet> {
    let mut kept = HashMap::new();
    for scope in kinds.values().filter_map(|kind| kind.keeps_only()) {
        kept.entry(scope).or_insert_with(|| {
            let mut facts: FactSet =
                (0..catalog.end()).filter(|&fact| is_kept(catalog, scope, fact)).collect();
            facts.optimize();
            facts
        });
    }
    kept
}

/// Every admin and device, the scope's rosters, and all that is signed within it. A revocation goes with its enrollment.
fn is_kept(catalog: &Catalog, scope: ScopeRef, fact: FactRef) -> bool {
    let entry = &catalog[fact];
    let signers = || catalog.grant(entry.via, entry.author).map(|grant| grant.scope);
    let is_signed_within = || signers().is_some_and(|signers| catalog.holds(scope, signers));
    match entry.says {
        Says::Charter => true,
        Says::Enrollment(grant) => grant.role != Role::Subkey || is_signed_within(),
        Says::Revocation(revoking) => is_kept(catalog, scope, revoking.enrollment),
        Says::Roster { team, .. } => catalog.holds(scope, team),
        Says::Notice { .. } => {
            is_signed_within() || signers().is_some_and(|above| catalog.holds(above, scope))
        }
    }
}

impl Script {
    pub fn kind(&self, node: NodeRef) -> Kind {
        self.kind_of(self.nodes[node])
    }

    pub fn kind_of(&self, key: KeyRef) -> Kind {
        self.kinds.get(&key).copied().unwrap_or_default()
    }

    /// Those of `facts` that such a node keeps.
    pub fn kept_by(&self, kind: Kind, facts: FactSet) -> FactSet {
        match kind.keeps_only() {
            Some(scope) => facts & &self.kept[&scope],
            None => facts,
        }
    }

    pub fn keeps_team(&self, key: KeyRef, team: ScopeRef) -> bool {
        self.kind_of(key).keeps_only().is_none_or(|scope| self.catalog.holds(scope, team))
    }

    /// The scope of its first enrollment.
    pub fn team_of(&self, key: KeyRef) -> Option<ScopeRef> {
        Some(self.catalog.grant(self.catalog.enrollments(key).next()?, key)?.scope)
    }
}
