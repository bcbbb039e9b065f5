//! What is taken from a peer: accepted facts, and evidence for keys that are not known to be revoked yet.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, FactId, Key, Verified};
use crate::store::{Result, Subtree, View};

/// The part of a group that is worth storing.
pub(super) struct Accepted<'g> {
    pub facts: Vec<&'g Verified>,
    /// The keys on its chains that are revoked, here or by the group.
    pub ending: Vec<Key>,
    /// Those of them that were not revoked before.
    newly_ending: Vec<Key>,
    /// The live facts, and all that they name.
    paid_for: HashSet<FactId>,
    /// For an enrollment, the revocation that a sender must add to it, even if the receiver has another.
    ended_by: HashMap<FactId, FactId>,
}

impl Accepted<'_> {
    /// The keys whose allowances do not hold for `fact`.
    ///
    /// A live revocation pays for the cut-off enrollments that it names. Evidence has to fit in the subtrees of
    /// revoked keys, but not of one that falls with it: else a thief could keep out its own revocation by filling
    /// the subtree in which its guardians lie.
    pub fn exempt(&self, fact: &Fact) -> &[Key] {
        if self.paid_for.contains(&fact.id()) { &self.ending } else { &self.newly_ending }
    }
}

/// Judges a group as if all of it were valid: if any that is kept proves not to be, none is stored. `None` if a
/// fact names one that is neither held nor in the group.
pub(super) fn among<'g>(view: &View, group: &'g [Verified]) -> Result<Option<Accepted<'g>>> {
    let mut ending: Vec<Key> = group.iter().filter_map(|fact| Some(fact.as_revocation()?.key)).collect();
    let newly_ending = ending.iter().map(|key| Ok((!view.is_revoked(key)?).then_some(*key)));
    let newly_ending = newly_ending.filter_map(Result::transpose).collect::<Result<_>>()?;
    let (mut live, mut ended_by) = (Vec::with_capacity(group.len()), HashMap::new());
    for fact in group {
        let Some(chain) = chain_of(view, group, fact)? else { return Ok(None) };
        if let Some(cut) = view.first_revoked(&chain)? {
            ending.push(chain[cut]);
        }
        if let Some(enrollment) = fact.as_enrollment().filter(|_| group.len() > 1) {
            let revocation_of =
                |key: &Key| group.iter().find(|fact| fact.as_revocation().is_some_and(|r| r.key == *key));
            let highest = chain.iter().chain([&enrollment.key]).find_map(revocation_of);
            ended_by.extend(highest.map(|revocation| (fact.id(), revocation.id())));
        }
        live.push(!chain.iter().any(|key| ending.contains(key)));
    }

    let (mut needed, mut shown) = (HashSet::<FactId>::new(), HashSet::new());
    let with_liveness = || group.iter().zip(&live);
    shown
        .extend(with_liveness().filter(|(_, live)| **live).filter_map(|(f, _)| Some(f.as_revocation()?.key)));
    for (fact, is_live) in with_liveness() {
        let is_evidence = match fact.as_revocation().filter(|_| !is_live) {
            Some(revocation) if shown.insert(revocation.key) && !view.is_revoked(&revocation.key)? => {
                let enrolls = |fact: &Fact| fact.as_enrollment().is_some_and(|e| e.key == revocation.key);
                with_liveness().any(|(fact, live)| *live && enrolls(fact))
                    || is_enrolled(view, &revocation.key, &ending)?
            }
            _ => false,
        };
        if *is_live || is_evidence {
            needed.insert(fact.id());
        }
    }
    let needed = with_names(group, needed);
    let paid_for =
        with_names(group, with_liveness().filter(|(_, live)| **live).map(|(f, _)| f.id()).collect());
    let facts = group.iter().filter(|fact| needed.contains(&fact.id())).collect();
    Ok(Some(Accepted { facts, ending, newly_ending, paid_for, ended_by }))
}

fn with_names(group: &[Verified], mut ids: HashSet<FactId>) -> HashSet<FactId> {
    // Each fact comes after those that it names.
    for fact in group.iter().rev() {
        if ids.contains(&fact.id()) {
            ids.extend(fact.names());
        }
    }
    ids
}

/// The keys that are not revoked in `view`, and whose revocations in the group cannot travel without `fact`.
fn ended_with(view: &View, group: &Accepted, fact: &Fact) -> Result<Vec<Key>> {
    let (mut needing, mut next) = (HashSet::from([fact.id()]), vec![fact]);
    let mut keys = Vec::new();
    while let Some(needed) = next.pop() {
        if let Some(revocation) = needed.as_revocation()
            && !view.is_revoked(&revocation.key)?
        {
            keys.push(revocation.key);
        }
        for other in &group.facts {
            let mut needs = other.names().chain(group.ended_by.get(&other.id()).copied());
            if needs.any(|id| id == needed.id()) && needing.insert(other.id()) {
                next.push(other);
            }
        }
    }
    Ok(keys)
}

/// Whether `group` revokes a key that is trusted in `view`, and needs `fact` for that.
pub(super) fn ends_trust_by(view: &View, group: &Accepted, fact: &Fact) -> Result<bool> {
    for key in ended_with(view, group, fact)? {
        if is_enrolled(view, &key, &[])? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The chain of a live sponsor that `suits`, of a key whose revocation needs `fact`.
pub(super) fn sponsor_of_ended(
    view: &View,
    group: &[Verified],
    accepted: &Accepted,
    fact: &Fact,
    suits: impl Fn(&Subtree) -> bool,
) -> Result<Option<Subtree>> {
    for key in ended_with(view, accepted, fact)? {
        let sent = accepted.facts.iter().filter(|fact| fact.as_enrollment().is_some_and(|e| e.key == key));
        let sent = sent.filter_map(|fact| chain_of(view, group, fact).transpose()).map_ok(Subtree::from_iter);
        for chain in view.distinct_enrollments(&key)?.map_ok(|link| link.chain.clone()).chain(sent) {
            let chain = chain?;
            if stays_live(view, &chain, &accepted.ending)? && suits(&chain) {
                return Ok(Some(chain));
            }
        }
    }
    Ok(None)
}

fn chain_of(view: &View, group: &[Verified], fact: &Fact) -> Result<Option<Vec<Key>>> {
    let (mut below, mut via) = (vec![fact.author()], fact.via());
    while let Some(named) = group.iter().find(|fact| fact.id() == via).filter(|_| below.len() <= MAX_CHAIN) {
        below.push(named.author());
        via = named.via();
    }
    if via != view.network() {
        let Some(link) = view.link(&via)? else { return Ok(None) };
        below.extend(link.chain.iter().rev());
    }
    below.reverse();
    Ok(Some(below))
}

/// Whether `key` is a root, or has an enrollment that stays live when the keys of `ending` fall.
fn is_enrolled(view: &View, key: &Key, ending: &[Key]) -> Result<bool> {
    if view.roots().contains(key) {
        return Ok(true);
    }
    for link in view.distinct_enrollments(key)? {
        if stays_live(view, &link?.chain, ending)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn stays_live(view: &View, chain: &[Key], ending: &[Key]) -> Result<bool> {
    Ok(!chain.iter().any(|above| ending.contains(above)) && view.first_revoked(chain)?.is_none())
}
