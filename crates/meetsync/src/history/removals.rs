//! Finds the members whom the copy of a roster may put back although they were removed. The result only decides which
//! members a plan points out.
//!
//! Cut-off rosters are not passed on, so a later removal may well have a lower version than they have.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use crate::fact::{Key, Roster, Scope};
use crate::store::{Mention, Mentioned, Position, Result};
use crate::trust::Trust;

/// What a team's edits, live or cut off, say of its keys, as one admin holds them.
pub(crate) struct Removals(HashMap<Key, History>);

/// The highest versions at which a key was added and dropped.
#[derive(Default)]
struct History {
    added: Option<u64>,
    added_live_by_another: Option<u64>,
    /// With the place in the log at which each was first stored.
    own_additions: BTreeMap<u64, Position>,
    dropped_by_another: Option<u64>,
    dropped_live_by_another: Option<(u64, Position)>,
    earlier_keys: Vec<Key>,
}

impl Removals {
    /// Whether another admin has dropped the device of `key`, and a roster of this `version` would undo that.
    pub fn is_undone_by(&self, key: &Key, version: u64) -> bool {
        let Some(own) = self.0.get(key) else { return false };
        let device = || own.earlier_keys.iter().filter_map(|key| self.0.get(key)).chain([own]);
        // The admin's own addition overrules a removal only if she held that removal when she signed.
        let is_answered = |(dropped, held_at): (u64, Position)| {
            device().any(|one| {
                one.added_live_by_another > Some(dropped)
                    || one.own_additions.iter().any(|(added, at)| *added > dropped && *at > held_at)
            })
        };
        let added = device().filter_map(|one| one.added).max();
        own.dropped_by_another > Some(version)
            || device().filter_map(|one| one.dropped_by_another).any(|dropped| Some(dropped) >= added)
            || !device().filter_map(|one| one.dropped_live_by_another).all(is_answered)
    }

    fn note(&mut self, Mention { key, version, what, at, .. }: Mention, is_own: bool, is_live: bool) {
        let history = self.0.entry(key).or_default();
        let raise = |highest: &mut Option<u64>| *highest = Some(version).max(*highest);
        match what {
            Mentioned::Added => {
                raise(&mut history.added);
                if is_own {
                    let first = history.own_additions.entry(version).or_insert(at);
                    *first = at.min(*first);
                } else if is_live {
                    raise(&mut history.added_live_by_another);
                }
            }
            Mentioned::Dropped => {
                if !is_own {
                    raise(&mut history.dropped_by_another);
                    history.dropped_live_by_another =
                        history.dropped_live_by_another.max(is_live.then_some((version, at)));
                }
            }
            Mentioned::ReplacedBy(later) if later != key => {
                let earlier_keys = &mut self.0.entry(later).or_default().earlier_keys;
                // Mentions come in the order of their keys.
                earlier_keys.extend((earlier_keys.last() != Some(&key)).then_some(key));
            }
            Mentioned::ReplacedBy(_) | Mentioned::Replacing => {}
        }
    }
}

impl Trust<'_> {
    /// For the admin `own`, whose rosters of the team would be copied.
    pub(crate) fn removals(&self, team: &Scope, own: &Key) -> Result<Removals> {
        let (mut removals, mut signers) = (Removals(HashMap::new()), HashMap::new());
        for mention in self.view().mentions(team, None)? {
            let mention = mention?;
            let (is_own, is_live) = match signers.entry(mention.via) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let chain = self.view().chain_of(&self.view().read(mention.at)?.fact)?;
                    *new.insert((chain.last() == Some(own), self.is_live(&chain)?))
                }
            };
            removals.note(mention, is_own, is_live);
        }
        Ok(removals)
    }

    /// Whether a live roster of its version lists other members.
    pub(crate) fn has_rival(&self, roster: &Roster) -> Result<bool> {
        let mut window = self.window(self.view().rosters(&roster.team)?, roster.version, 1)?;
        for listing in window.remove(&roster.version).unwrap_or_default() {
            if self.view().roster_at(listing.at)?.0 != *roster {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn has_live_version(&self, team: &Scope, version: u64) -> Result<bool> {
        Ok(self.window(self.view().rosters(team)?, version, 1)?.contains_key(&version))
    }
}
