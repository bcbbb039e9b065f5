//! On which members an admin's cut-off rosters and the team's other history agree.
//!
//! Cut-off facts do not travel, so neither versions, dates nor the order of arrival show who knew of whose edit.
//! Only two things are certain: one admin's edits are in order, and a key that was added once was dropped after that.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;

use super::{InForce, Trust};
use crate::fact::{Key, Roster, Scope};
use crate::store::{Listing, Mention, Mentioned, Result};

/// What the histories say of one key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Membership {
    Belongs,
    Dropped,
    /// A later key of its device has taken its place.
    Replaced,
    /// Only a person can tell.
    Disputed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    version: u64,
    signer: Key,
}

/// Of live and cut-off facts alike.
#[derive(Default)]
struct History {
    additions: BTreeSet<Step>,
    removals: BTreeSet<Step>,
    /// By a live edit or her own. One that is cut off may be a thief's, and a bare list may never have known the key.
    is_surely_removed: bool,
    is_replaced: bool,
    earlier_keys: BTreeSet<Key>,
}

impl Trust<'_> {
    /// Of each key in the roster `in_force`, or in the `latest` that `own` had signed under a chain that is cut off.
    pub(crate) fn memberships(
        &self,
        latest: &Roster,
        in_force: Option<&InForce>,
        own: &Key,
    ) -> Result<Vec<(Key, Membership)>> {
        let now = in_force.map_or(&[][..], |roster| &roster.members);
        let keys = latest.members.iter().merge(now).dedup().copied().collect_vec();
        let histories = self.histories(&latest.team, &keys, own)?;
        let judge = |key: Key| -> Result<_> {
            let history = &histories[&key];
            let device = || history.earlier_keys.iter().filter_map(|key| histories.get(key)).chain([history]);
            // An earlier key's removal counts, unless it only made way for the next.
            let removed = || device().filter(|one| std::ptr::eq(*one, history) || !one.is_replaced);
            let additions = device().flat_map(|one| &one.additions).collect_vec();
            let removals = removed().flat_map(|one| &one.removals).collect_vec();
            let listed_at = in_force.filter(|_| now.binary_search(&key).is_ok()).map(|roster| roster.version);
            // A later list may lack it by an edit that fell before it came here, or by settling a conflict with none.
            let has_a_place = history.earlier_keys.iter().any(|key| now.binary_search(key).is_ok());
            let added_at =
                additions.iter().filter(|step| step.signer != *own && !has_a_place).map(|step| step.version);
            let first_listed = added_at.fold(latest.version, u64::min);
            let is_passed_over = listed_at.is_none()
                && in_force.is_some_and(|roster| roster.version > first_listed)
                && !self.is_revoked(&key)?;
            let Some(last_removal) = removals.iter().map(|step| step.version).max() else {
                return Ok(if is_passed_over { Membership::Disputed } else { Membership::Belongs });
            };
            let is_own = |step: &&Step| step.signer == *own;
            let since = additions.iter().copied().filter(|step| step.version >= last_removal).collect_vec();
            let she_put_it_back =
                latest.lists(&key) && removals.iter().all(is_own) && since.iter().any(is_own);
            let is_back_anyway =
                listed_at > Some(last_removal) && (latest.lists(&key) || !removals.iter().any(is_own));
            Ok(if (she_put_it_back && !is_passed_over) || is_back_anyway {
                Membership::Belongs
            } else if (additions.len() > 1
                || !since.is_empty()
                || listed_at > Some(last_removal)
                || (latest.lists(&key) && removals.iter().any(is_own))
                || !removed().any(|one| one.is_surely_removed))
                && !self.is_revoked(&key)?
            {
                Membership::Disputed
            } else if history.is_replaced {
                Membership::Replaced
            } else {
                Membership::Dropped
            })
        };
        keys.iter().map(|key| Ok((*key, judge(*key)?))).collect()
    }

    /// Has an entry for each of `keys`, and for each key that an edit names.
    fn histories(&self, team: &Scope, keys: &[Key], own: &Key) -> Result<HashMap<Key, History>> {
        let mut histories: HashMap<_, _> = keys.iter().map(|key| (*key, History::default())).collect();
        let (mut signers, mut edited, mut dropped) = (HashMap::new(), HashSet::new(), HashSet::new());
        for mention in self.view.mentions(team, None)? {
            let Mention { key, version, what, via, at } = mention?;
            edited.insert((via, version));
            let (signer, is_live) = match signers.entry(via) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let fact = self.view.read(at)?.fact;
                    *new.insert((fact.author(), self.is_live(&self.view.chain_of(&fact)?)?))
                }
            };
            let (history, step) = (histories.entry(key).or_default(), Step { version, signer });
            match what {
                Mentioned::Added => _ = history.additions.insert(step),
                Mentioned::Replacing => {}
                Mentioned::ReplacedBy(later) if later == key => {}
                Mentioned::Dropped | Mentioned::ReplacedBy(_) => {
                    history.removals.insert(step);
                    history.is_surely_removed |= is_live || signer == *own;
                    dropped.extend((what == Mentioned::Dropped).then_some(key));
                    history.is_replaced = !dropped.contains(&key);
                    if let Mentioned::ReplacedBy(later) = what {
                        histories.entry(later).or_default().earlier_keys.insert(key);
                    }
                }
            }
        }
        // Release 0.1.0 signs no edit. Its roster may have added all whom it lists, and dropped any whom it lacks.
        let (mut rosters, mut first_listed) = (self.view.rosters(team)?, vec![u64::MAX; keys.len()]);
        let mut last_lacking = vec![[None; 2]; keys.len()];
        while rosters.next_chain()?.is_some() {
            while let Some(Listing { version, at, .. }) = rosters.next_listing()? {
                let (roster, fact) = self.view.roster_at(at)?;
                let step = Some(Step { version, signer: fact.author() })
                    .filter(|_| !edited.contains(&(self.view.signed_under(&fact), version)));
                for (place, key) in keys.iter().enumerate() {
                    if roster.lists(key) {
                        first_listed[place] = version.min(first_listed[place]);
                        let additions = &mut histories.entry(*key).or_default().additions;
                        additions.extend(step);
                        // Two show that there were several, and a thief can sign any number.
                        if step.is_some() && additions.len() > 2 {
                            additions.pop_first();
                        }
                    } else {
                        let last = &mut last_lacking[place][usize::from(fact.author() == *own)];
                        *last = step.max(*last);
                    }
                }
            }
        }
        for ((key, first), lacking) in keys.iter().zip(first_listed).zip(last_lacking) {
            let removals = lacking.into_iter().flatten().filter(|step| step.version > first);
            histories.entry(*key).or_default().removals.extend(removals);
        }
        Ok(histories)
    }
}
