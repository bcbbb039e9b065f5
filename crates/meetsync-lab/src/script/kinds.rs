//! The nodes that are not whole devices of this release, and what a partial one keeps.

use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use meetsync::fact::Role;
use rayon::prelude::*;

use super::compile::{Compiler, Problem};
use super::{NodeRef, Script};
use crate::catalog::{Catalog, FactRef, FactSet, KeyRef, Says, ScopeRef, set_of};
use crate::scenario::Header;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    #[default]
    Usual,
    /// It begins on an earlier release.
    Earlier,
    /// It has just joined, and holds only its own chain.
    New,
    /// It keeps only some scopes: the script's set of this number.
    Partial(usize),
}

impl Kind {
    /// Whether it starts with the whole world.
    pub fn is_whole(self) -> bool {
        matches!(self, Self::Usual | Self::Earlier)
    }

    pub fn is_partial(self) -> bool {
        matches!(self, Self::Partial(_))
    }
}

impl Compiler<'_> {
    pub(super) fn kinds(&mut self, header: &Header) -> Result<(), Problem> {
        let mut kinds = Vec::new();
        for (kind, names) in [(Kind::Earlier, &header.earlier), (Kind::New, &header.new)] {
            kinds.extend(names.iter().map(|name| (name, kind)));
        }
        let mut scopes = IndexMap::<_, Vec<_>>::new();
        for (scope, names) in &header.keep {
            let scope = self.catalog.scope(scope);
            names.iter().for_each(|name| scopes.entry(name).or_default().push(scope));
        }
        for (name, scopes) in scopes {
            kinds.push((name, Kind::Partial(self.out.keeps.insert_full(scopes).0)));
        }
        for (name, kind) in kinds {
            if self.out.kinds.insert(self.out.nodes[self.node(name)?], kind).is_some() {
                return Err(format!("`earlier`, `new` and `keep` list {name} more than once"));
            }
        }
        Ok(())
    }

    /// The nodes that may be handed the facts of a `team` with no node of its own, if none is whole.
    pub(super) fn keepers(&self, team: ScopeRef) -> Vec<NodeRef> {
        let keeps_it = |key| {
            matches!(self.out.kinds.get(key), Some(&Kind::Partial(set))
                if self.out.keeps[set].iter().any(|&scope| self.catalog.holds(scope, team)))
        };
        self.out.nodes.iter().positions(keeps_it).collect()
    }
}

/// What some partial nodes keep.
pub(super) struct Keep {
    scopes: Vec<ScopeRef>,
    facts: FactSet,
}

impl Keep {
    pub(super) fn all(catalog: &Catalog, keeps: IndexSet<Vec<ScopeRef>>) -> Vec<Self> {
        let keep = |scopes: Vec<ScopeRef>| {
            let is_in_any = |&fact: &FactRef| scopes.iter().any(|&scope| is_kept(catalog, scope, fact));
            let mut facts: FactSet = (0..catalog.end()).filter(is_in_any).collect();
            facts.optimize();
            Self { scopes, facts }
        };
        Vec::from_iter(keeps).into_par_iter().map(keep).collect()
    }
}

/// The rosters that a partial node may hold of a scope that it does not keep: the world's heads, and all later ones.
pub(super) fn possible_heads(catalog: &Catalog, world_end: FactRef) -> FactSet {
    let later = (world_end..catalog.end()).filter(|&fact| matches!(catalog[fact].says, Says::Roster { .. }));
    heads_among(catalog, 0..world_end).into_iter().chain(later).collect()
}

/// The rosters with each chain's highest version for each team.
fn heads_among(catalog: &Catalog, facts: impl IntoIterator<Item = FactRef>) -> FactSet {
    let roster = |fact: FactRef| match catalog[fact].says {
        Says::Roster { team, version, .. } => Some(((catalog[fact].via, team), (version, fact))),
        _ => None,
    };
    let versions = facts.into_iter().filter_map(roster).into_group_map();
    let heads =
        versions.into_values().flat_map(|all| all.into_iter().max_set_by_key(|&(version, _)| version));
    heads.map(|(_, fact)| fact).collect()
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
        if let Kind::Partial(set) = kind { facts & &self.keeps[set].facts } else { facts }
    }

    /// Those of `facts` that both keys' nodes keep.
    pub fn kept_by_both(&self, keys: [KeyRef; 2], facts: &FactSet) -> FactSet {
        keys.iter().fold(facts.clone(), |facts, &key| self.kept_by(self.kind_of(key), facts))
    }

    /// What such a node holds if its snapshot has the facts before `end`. Of other scopes it has only the world's heads.
    pub fn provisioned_with(&self, kind: Kind, end: FactRef) -> FactSet {
        self.kept_by(kind, set_of(0..end)) | (&self.possible_heads & set_of(0..self.world.end))
    }

    /// Those of `facts` that such a node takes: what it keeps, and the heads of the other scopes.
    pub fn taken_by(&self, kind: Kind, facts: &FactSet) -> FactSet {
        let kept = self.kept_by(kind, facts.clone());
        heads_among(&self.catalog, (facts - &kept - &self.junk) & &self.possible_heads) | kept
    }

    /// The heads of scopes that not both keep, which `giver` held at link-up, and which `taker` neither holds nor has
    /// replaced. A release that is earlier compares none.
    pub fn heads_left(&self, keys: [KeyRef; 2], taker: &FactSet, giver: &FactSet) -> FactSet {
        let kinds = keys.map(|key| self.kind_of(key));
        if !kinds.into_iter().any(Kind::is_partial) || kinds.contains(&Kind::Earlier) {
            return FactSet::new();
        }
        let both = ((taker | giver) & &self.possible_heads) - &self.junk;
        let of_other_scopes = &both - self.kept_by_both(keys, &both);
        if of_other_scopes.is_subset(taker) {
            return FactSet::new();
        }
        heads_among(&self.catalog, of_other_scopes) - taker
    }

    pub fn scopes_kept_by(&self, kind: Kind) -> &[ScopeRef] {
        if let Kind::Partial(set) = kind { &self.keeps[set].scopes } else { &[ScopeRef::ALL] }
    }

    pub fn keeps_team(&self, key: KeyRef, team: ScopeRef) -> bool {
        self.scopes_kept_by(self.kind_of(key)).iter().any(|&scope| self.catalog.holds(scope, team))
    }

    /// The scope of its first enrollment.
    pub fn team_of(&self, key: KeyRef) -> Option<ScopeRef> {
        Some(self.catalog.grant(self.catalog.enrollments(key).next()?, key)?.scope)
    }
}
