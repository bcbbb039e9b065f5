//! On which members an admin's cut-off rosters and the team's other history agree.
//!
//! Cut-off facts do not travel, and settling a conflict against an edit leaves no trace. So a list that does not follow
//! a lower version's change may have missed it, or may have undone it on purpose, and only a person can tell. A list has
//! surely missed only the changes at its own version or above.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;

use crate::fact::{Key, Roster, Scope};
use crate::store::{Listing, Mention, Mentioned, Result};
use crate::trust::{InForce, Trust};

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
    /// The version at which a live edit, or one of this admin's own, removed the key. A cut-off edit may be a thief's,
    /// and a roster without an edit may never have known the key.
    surely_removed_at: Option<u64>,
    first_listed_at: Option<u64>,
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
            let (listing, lacking) = if latest.lists(&key) {
                (
                    listed_at.max(Some(latest.version)),
                    in_force.filter(|_| listed_at.is_none()).map(|one| one.version),
                )
            } else {
                (listed_at, Some(latest.version))
            };
            // The other list may have dropped its device under an earlier key.
            let other = if latest.lists(&key) { now } else { &latest.members };
            let has_a_place = history.earlier_keys.iter().any(|key| other.binary_search(key).is_ok());
            let is_new =
                history.first_listed_at >= lacking && (has_a_place || history.earlier_keys.is_empty());
            let is_own = |step: &&Step| step.signer == *own;
            let last_removal = removals.iter().map(|step| step.version).max();
            let since =
                additions.iter().copied().filter(|step| Some(step.version) >= last_removal).collect_vec();
            let is_unopposed = removals.is_empty()
                || (latest.lists(&key)
                    && (listed_at > last_removal
                        || (removals.iter().all(is_own) && since.iter().any(is_own))));
            let is_out = additions.len() <= 1
                && since.is_empty()
                && removed().any(|one| one.surely_removed_at >= listing);
            // Nobody is asked about a key that no roster can let in.
            let is_revoked = self.is_revoked(&key)?;
            Ok(if is_unopposed && (lacking.is_none() || is_new || is_revoked) {
                Membership::Belongs
            } else if !(is_out || is_revoked) {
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
        for mention in self.view().mentions(team, None)? {
            let Mention { key, version, what, via, at } = mention?;
            edited.insert((via, version));
            let (signer, is_live) = match signers.entry(via) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let fact = self.view().read(at)?.fact;
                    *new.insert((fact.author(), self.is_live(&self.view().chain_of(&fact)?)?))
                }
            };
            let (history, step) = (histories.entry(key).or_default(), Step { version, signer });
            match what {
                Mentioned::Added => _ = history.additions.insert(step),
                Mentioned::Replacing => {}
                Mentioned::ReplacedBy(later) if later == key => {}
                Mentioned::Dropped | Mentioned::ReplacedBy(_) => {
                    history.removals.insert(step);
                    history.surely_removed_at =
                        history.surely_removed_at.max((is_live || signer == *own).then_some(version));
                    dropped.extend((what == Mentioned::Dropped).then_some(key));
                    history.is_replaced = !dropped.contains(&key);
                    if let Mentioned::ReplacedBy(later) = what {
                        histories.entry(later).or_default().earlier_keys.insert(key);
                    }
                }
            }
        }
        // Release 0.1.0 signs no edit. Its roster may have added all whom it lists, and dropped any whom it lacks.
        let (mut rosters, mut first_listed) = (self.view().rosters(team)?, vec![u64::MAX; keys.len()]);
        let mut last_lacking = vec![[None; 2]; keys.len()];
        while rosters.next_chain()?.is_some() {
            while let Some(Listing { version, at, .. }) = rosters.next_listing()? {
                let (roster, fact) = self.view().roster_at(at)?;
                let step = Some(Step { version, signer: fact.author() })
                    .filter(|_| !edited.contains(&(self.view().signed_under(&fact), version)));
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
            let history = histories.entry(*key).or_default();
            history.removals.extend(removals);
            history.first_listed_at = Some(first);
        }
        Ok(histories)
    }
}
