//! What is taken from a peer: accepted facts, and evidence for keys that are not known to be revoked yet.

use std::collections::HashSet;

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Fact, FactId, Key, Verified};
use crate::store::{Result, View};

/// The part of a group that is worth storing.
pub(super) struct Accepted<'g> {
    pub facts: Vec<&'g Verified>,
    /// The keys on its chains that are revoked, here or by the group.
    pub ending: Vec<Key>,
}

/// Judges a group as if all of it were valid: if any that is kept proves not to be, none is stored. `None` if a
/// fact names one that is neither held nor in the group.
pub(super) fn among<'g>(view: &View, group: &'g [Verified]) -> Result<Option<Accepted<'g>>> {
    let mut ending: Vec<Key> = group.iter().filter_map(|fact| Some(fact.as_revocation()?.key)).collect();
    let mut live = Vec::with_capacity(group.len());
    for fact in group {
        let Some(chain) = chain_of(view, group, fact)? else { return Ok(None) };
        if let Some(cut) = view.first_revoked(&chain)? {
            ending.push(chain[cut]);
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
    // Each fact comes after those that it names.
    for fact in group.iter().rev() {
        if needed.contains(&fact.id()) {
            needed.extend(fact.names());
        }
    }
    Ok(Some(Accepted { facts: group.iter().filter(|fact| needed.contains(&fact.id())).collect(), ending }))
}

/// Whether `group` revokes a key that was trusted before this commit, and needs `fact` for that.
pub(super) fn ends_trust_by(view: &View, group: &[Verified], fact: &Fact) -> Result<bool> {
    let mut needing = vec![fact.id()];
    for other in group.iter().skip_while(|other| other.id() != fact.id()) {
        if other.id() == fact.id() || other.names().any(|id| needing.contains(&id)) {
            needing.push(other.id());
            let Some(key) = other.as_revocation().map(|revocation| &revocation.key) else { continue };
            if !view.is_revoked(key)? && is_enrolled(view, key, &[])? {
                return Ok(true);
            }
        }
    }
    Ok(false)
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
        let chain = &link?.chain;
        if !chain.iter().any(|above| ending.contains(above)) && view.first_revoked(chain)?.is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}
