//! Every fact of a run, the world's included, as a small record without its bytes.
//!
//! Facts are known by their place in the catalog, so what a node holds is a compressed bitmap, and the
//! difference between two nodes with millions of facts each takes microseconds to find.

mod keys;
mod proof;
mod rules;
mod sign;

use std::collections::HashMap;
use std::ops::{Index, Range};

use hashbrown::HashTable;
use meetsync::fact::{Date, FactId, Role};
use roaring::RoaringBitmap;

pub use keys::{KeyRef, Keys};
pub use rules::{RosterVerdict, Standing, Verdicts};

/// A fact's place in the catalog. A fact comes after those that it is made from.
pub type FactRef = u32;
pub type FactSet = RoaringBitmap;

pub const CHARTER: FactRef = 0;
pub const MAX_FACTS: FactRef = 1 << 30;
pub const ROOT_QUORUM: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ScopeRef(u32);

/// A sorted list of distinct keys. Equal lists have equal references.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ListRef(u32);

impl ScopeRef {
    pub const ALL: Self = Self(0);
}

impl ListRef {
    pub const EMPTY: Self = Self(0);
}

/// All that is needed to sign a fact, or to sign it again with the same bytes.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub author: KeyRef,
    /// The charter for a revocation, which is bound to the network and to no other fact.
    pub via: FactRef,
    pub date: Date,
    pub says: Says,
}

#[derive(Clone, Copy, Debug)]
pub enum Says {
    Charter,
    Enrollment(EnrollmentTerms),
    Revocation(Revoking),
    Notice { key: KeyRef, revocation: FactRef },
    Roster { team: ScopeRef, version: u64, members: ListRef },
}

/// What a revocation is made from.
#[derive(Clone, Copy, Debug)]
pub struct Revoking {
    pub key: KeyRef,
    /// It carries the consent in this one, and perhaps those above.
    pub enrollment: FactRef,
    pub cosigners: ListRef,
}

/// What an enrollment gives, and what the charter gives each root.
#[derive(Clone, Copy, Debug)]
pub struct EnrollmentTerms {
    pub key: KeyRef,
    pub role: Role,
    pub scope: ScopeRef,
    pub guardians: ListRef,
    pub quorum: u8,
    pub consent: bool,
}

impl EnrollmentTerms {
    pub fn unguarded(key: KeyRef, role: Role, scope: ScopeRef) -> Self {
        Self { key, role, scope, guardians: ListRef::EMPTY, quorum: 0, consent: true }
    }
}

impl Entry {
    pub fn revocation(author: KeyRef, date: Date, revoking: Revoking) -> Self {
        Self { author, via: CHARTER, date, says: Says::Revocation(revoking) }
    }

    /// Not so for a notice, which is a fact of the tree.
    pub fn is_revocation(&self) -> bool {
        matches!(self.says, Says::Revocation(_))
    }

    /// The key that holding it revokes.
    pub fn revoked_key(&self) -> Option<KeyRef> {
        match self.says {
            Says::Revocation(Revoking { key, .. }) | Says::Notice { key, .. } => Some(key),
            _ => None,
        }
    }

    /// The enrollment that its author held when signing it: its `via`, or that of the key which it revokes.
    pub fn parent(&self) -> FactRef {
        if let Says::Revocation(revoking) = self.says { revoking.enrollment } else { self.via }
    }
}

/// What is known of a fact once it has been signed.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub id: FactId,
    pub size: u16,
}

pub struct Catalog {
    pub keys: Keys,
    entries: Vec<Entry>,
    scopes: indexmap::IndexSet<String>,
    lists: indexmap::IndexSet<Vec<KeyRef>>,
    /// The enrollments, revocations and notices of each named key.
    about_key: HashMap<KeyRef, Vec<FactRef>>,
    /// A key without a name has one enrollment, and at most this one revocation.
    unnamed_revocations: hashbrown::HashMap<KeyRef, FactRef>,
    rosters: HashMap<ScopeRef, Vec<FactRef>>,
    all_revocations: FactSet,
    all_notices: FactSet,
    tampered: FactSet,
    /// For the entries signed so far.
    stamps: Vec<Stamp>,
    by_id: HashTable<FactRef>,
    invalid: FactSet,
}

impl Catalog {
    /// A catalog with only the charter. `salt` decides every key.
    pub fn new(salt: &str, founded: Date) -> Self {
        Self {
            keys: Keys::new(salt),
            entries: vec![Entry {
                author: KeyRef::ROOTS[0],
                via: CHARTER,
                date: founded,
                says: Says::Charter,
            }],
            scopes: [String::new()].into(),
            lists: [Vec::new()].into(),
            about_key: HashMap::new(),
            unnamed_revocations: hashbrown::HashMap::new(),
            rosters: HashMap::new(),
            all_revocations: FactSet::new(),
            all_notices: FactSet::new(),
            tampered: FactSet::new(),
            stamps: Vec::new(),
            by_id: HashTable::new(),
            invalid: FactSet::new(),
        }
    }

    /// The place that the next entry will get.
    pub fn end(&self) -> FactRef {
        self.entries.len() as FactRef
    }

    pub fn push(&mut self, entry: Entry) -> FactRef {
        let fact = self.end();
        match entry.says {
            Says::Enrollment(EnrollmentTerms { key, .. })
            | Says::Revocation(Revoking { key, .. })
            | Says::Notice { key, .. }
                if key.is_named() =>
            {
                self.about_key.entry(key).or_default().push(fact);
            }
            Says::Revocation(Revoking { key, .. }) => _ = self.unnamed_revocations.insert(key, fact),
            Says::Roster { team, .. } => self.rosters.entry(team).or_default().push(fact),
            _ => {}
        }
        match entry.says {
            Says::Revocation(_) => _ = self.all_revocations.insert(fact),
            Says::Notice { .. } => _ = self.all_notices.insert(fact),
            _ => {}
        }
        self.entries.push(entry);
        fact
    }

    /// Has a bit of `fact` flipped after it is signed.
    pub fn tamper(&mut self, fact: FactRef) {
        self.tampered.insert(fact);
    }

    /// A key that has no name, for the next entry to enroll.
    pub fn new_key(&self) -> KeyRef {
        KeyRef::unnamed(self.end())
    }

    pub fn scope(&mut self, path: &str) -> ScopeRef {
        ScopeRef(self.scopes.insert_full(path.to_owned()).0 as u32)
    }

    pub fn list(&mut self, keys: impl IntoIterator<Item = KeyRef>) -> ListRef {
        let mut keys = Vec::from_iter(keys);
        keys.sort();
        keys.dedup();
        ListRef(self.lists.insert_full(keys).0 as u32)
    }

    /// Whether `path` is `scope` or lies below it.
    pub fn holds(&self, scope: ScopeRef, path: ScopeRef) -> bool {
        scope == path
            || scope == ScopeRef::ALL
            || self[path].strip_prefix(&self[scope]).is_some_and(|rest| rest.starts_with('/'))
    }

    fn about(&self, key: KeyRef) -> impl Iterator<Item = FactRef> {
        self.about_key.get(&key).into_iter().flatten().copied()
    }

    /// A key's enrollments, valid or not, oldest first. A root's first is the charter.
    pub fn enrollments(&self, key: KeyRef) -> impl Iterator<Item = FactRef> {
        let enrollments = self.about(key).filter(|&fact| matches!(self[fact].says, Says::Enrollment(_)));
        key.is_root().then_some(CHARTER).into_iter().chain(key.only_enrollment()).chain(enrollments)
    }

    /// A key's revocations and their notices, valid or not. Each stands for the others.
    pub fn revocations(&self, key: KeyRef) -> impl Iterator<Item = FactRef> {
        let named = self.about(key).filter(|&fact| self[fact].revoked_key().is_some());
        named.chain(self.unnamed_revocations.get(&key).copied())
    }

    /// Those of `facts` that are revocations, and the revocations in those that are notices.
    pub fn revocations_in(&self, facts: &FactSet) -> FactSet {
        let mut revocations = facts & &self.all_revocations;
        revocations.extend((facts & &self.all_notices).iter().filter_map(|fact| self.carried_by(fact)));
        revocations
    }

    /// Those of `facts` that are not revocations.
    pub fn tree_facts_in(&self, facts: FactSet) -> FactSet {
        facts - &self.all_revocations
    }

    fn carried_by(&self, notice: FactRef) -> Option<FactRef> {
        if let Says::Notice { revocation, .. } = self.entries.get(notice as usize)?.says {
            Some(revocation)
        } else {
            None
        }
    }

    /// `fact`, and its notice if it is a revocation that has one. That is always the next entry.
    pub fn with_notice(&self, fact: FactRef) -> impl Iterator<Item = FactRef> + use<> {
        fact..=fact + FactRef::from(self.carried_by(fact + 1) == Some(fact))
    }

    /// `fact` and the enrollments above it, short of the charter. Their authors are its chain. A revocation has none.
    pub fn path(&self, fact: FactRef) -> impl Iterator<Item = FactRef> {
        std::iter::successors(Some(fact), |&fact| Some(self[fact].via))
            .take_while(|&fact| fact != CHARTER && !self[fact].is_revocation())
    }

    /// `facts` and their [parents](Entry::parent), transitively, short of what is `held`.
    pub fn with_ancestors(&self, facts: &FactSet, held: &FactSet) -> FactSet {
        let mut all = facts.clone();
        let mut open: Vec<_> = facts.iter().collect();
        while let Some(fact) = open.pop() {
            let parent = self[fact].parent();
            if !held.contains(parent) && all.insert(parent) {
                open.push(parent);
            }
        }
        all
    }

    pub fn stamp(&self, fact: FactRef) -> Stamp {
        self.stamps[fact as usize]
    }

    pub fn describe(&self, fact: FactRef) -> String {
        let what = match self[fact].says {
            Says::Charter => "the charter".into(),
            Says::Enrollment(grant) => format!("the enrollment of {}", self.keys.name(grant.key)),
            Says::Revocation(revoking) => format!("the revocation of {}", self.keys.name(revoking.key)),
            Says::Notice { key, .. } => format!("the notice about {}", self.keys.name(key)),
            Says::Roster { team, .. } => format!("a roster of {}", &self[team]),
        };
        format!("{what} by {}", self.keys.name(self[fact].author))
    }

    /// The sum of the facts' own sizes.
    pub fn bytes_of(&self, facts: &FactSet) -> u64 {
        facts.iter().map(|fact| u64::from(self.stamp(fact).size)).sum()
    }

    pub fn find(&self, id: &FactId) -> Option<FactRef> {
        self.by_id.find(id.short(), |&fact| self.stamp(fact).id == *id).copied()
    }

    /// The facts that no device may ever use, because they or their `via` are not valid.
    pub fn invalid(&self) -> &FactSet {
        &self.invalid
    }

    pub fn unsigned(&self) -> Range<FactRef> {
        self.stamps.len() as FactRef..self.end()
    }

    /// Records that the first unsigned entries have been signed.
    pub fn add_stamps(&mut self, stamps: &[Stamp]) {
        let start = self.unsigned().start;
        self.stamps.extend(stamps);
        let hash = |&fact: &FactRef| self.stamps[fact as usize].id.short();
        self.by_id.reserve(self.entries.len() - self.by_id.len(), hash);
        for (fact, stamp) in (start..).zip(stamps) {
            self.by_id.insert_unique(stamp.id.short(), fact, hash);
        }
        for fact in start..self.unsigned().start {
            if !self.is_permitted(fact) {
                self.invalid.insert(fact);
            }
        }
    }
}

impl Index<FactRef> for Catalog {
    type Output = Entry;

    fn index(&self, fact: FactRef) -> &Entry {
        &self.entries[fact as usize]
    }
}

impl Index<ScopeRef> for Catalog {
    type Output = str;

    fn index(&self, scope: ScopeRef) -> &str {
        &self.scopes[scope.0 as usize]
    }
}

impl Index<ListRef> for Catalog {
    type Output = [KeyRef];

    fn index(&self, list: ListRef) -> &[KeyRef] {
        &self.lists[list.0 as usize]
    }
}

pub fn set_of(facts: Range<FactRef>) -> FactSet {
    let mut set = FactSet::new();
    set.insert_range(facts);
    set
}
