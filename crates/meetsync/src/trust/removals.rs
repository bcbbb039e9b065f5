//! Whom the copy of a roster would put back against a removal, and what copies would put in force.
//!
//! Cut-off rosters do not travel, so a later removal may well have a lower version than they have.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;

use super::Trust;
use super::signers::LiveSigners;
use super::window::{MAX_WINDOW, below};
use crate::fact::{Key, Roster, Scope};
use crate::store::{Mention, Mentioned, Position, Result};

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
    /// Another admin's roster that may have dropped it, or never have known it.
    lacking_without_edit: Option<u64>,
    /// By anyone, or replaced by its device's new key.
    taken_off: Option<u64>,
    earlier_keys: Vec<Key>,
}

impl Removals {
    /// Whether another admin has dropped the device of `key`, and a roster of this `version` would undo that.
    pub fn is_undone_by(&self, key: &Key, version: u64) -> bool {
        let Some(own) = self.0.get(key) else { return false };
        let device = || own.earlier_keys.iter().filter_map(|key| self.0.get(key)).chain([own]);
        // Her own addition answers a removal only if she held that when she signed.
        let is_answered = |(dropped, held_at): (u64, Position)| {
            device().any(|one| {
                one.added_live_by_another > Some(dropped)
                    || one.own_additions.iter().any(|(added, at)| *added > dropped && *at > held_at)
            })
        };
        let added = device().filter_map(|one| one.added).max();
        own.dropped_by_another.max(own.lacking_without_edit) > Some(version)
            || device().filter_map(|one| one.dropped_by_another).any(|dropped| Some(dropped) >= added)
            || !device().filter_map(|one| one.dropped_live_by_another).all(is_answered)
    }

    /// Whether a new roster must lack `key`, by anyone's removal.
    pub fn is_out(&self, key: &Key) -> bool {
        self.is_undone_by(key, u64::MAX)
            || self.0.get(key).is_some_and(|one| one.taken_off.is_some() && one.taken_off >= one.added)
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
                raise(&mut history.taken_off);
                if !is_own {
                    raise(&mut history.dropped_by_another);
                    history.dropped_live_by_another =
                        history.dropped_live_by_another.max(is_live.then_some((version, at)));
                }
            }
            Mentioned::ReplacedBy(later) if later != key => {
                raise(&mut history.taken_off);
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
        for mention in self.view.mentions(team, None)? {
            let mention = mention?;
            let (is_own, is_live) = match signers.entry(mention.via) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => {
                    let chain = self.view.chain_of(&self.view.read(mention.at)?.fact)?;
                    *new.insert((chain.last() == Some(own), self.is_live(&chain)?))
                }
            };
            removals.note(mention, is_own, is_live);
        }
        Ok(removals)
    }

    /// As [`Self::removals`], with those of `keys` that release 0.1.0, which signs no edit, has dropped.
    pub(crate) fn removals_of(&self, team: &Scope, keys: &[Key], own: &Key) -> Result<Removals> {
        let (mut removals, in_force) = (self.removals(team, own)?, self.apparent_roster(team)?);
        let last_lacking = self.last_lacking_without_edit(team, keys, own)?;
        let first_listed = if last_lacking.is_empty() { HashMap::new() } else { self.first_listed(team)? };
        for (key, lacking) in last_lacking {
            let history = removals.0.entry(key).or_default();
            history.lacking_without_edit = Some(lacking);
            if first_listed.get(&key).is_some_and(|first| *first < lacking)
                && !in_force.as_ref().is_some_and(|roster| roster.lists(&key))
            {
                history.dropped_by_another = history.dropped_by_another.max(Some(lacking));
            }
        }
        Ok(removals)
    }

    /// The lowest live version that lists each key.
    fn first_listed(&self, team: &Scope) -> Result<HashMap<Key, u64>> {
        let (mut signers, mut first) = (LiveSigners::new(self, self.view.rosters(team)?), HashMap::new());
        while let Some(is_live) = signers.advance()? {
            while is_live && let Some(listing) = signers.rosters.next_listing()? {
                for key in self.view.roster_at(listing.at)?.0.members {
                    let lowest = first.entry(key).or_insert(listing.version);
                    *lowest = listing.version.min(*lowest);
                }
            }
        }
        Ok(first)
    }

    /// Whether a live roster of its version lists other members.
    pub(crate) fn has_rival(&self, roster: &Roster) -> Result<bool> {
        let mut window = self.window(self.view.rosters(&roster.team)?, roster.version, 1)?;
        for listing in window.remove(&roster.version).unwrap_or_default() {
            if self.view.roster_at(listing.at)?.0 != *roster {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The roster that would be in force if `copies` were live too.
    pub(crate) fn in_force_with(&self, team: &Scope, copies: &[&Roster]) -> Result<Option<Roster>> {
        let mut top = Some(u64::MAX);
        while let Some(highest) = top {
            let window = self.window(self.view.rosters(team)?, highest, MAX_WINDOW)?;
            top = below(&window, MAX_WINDOW);
            let copies = copies.iter().filter(|one| Some(one.version) > top && one.version <= highest);
            let copies = copies.into_group_map_by(|one| one.version);
            for version in window.keys().chain(copies.keys()).sorted().dedup().collect_vec().into_iter().rev()
            {
                let live = match window.get(version).map(Vec::as_slice) {
                    Some([only]) => Some(self.view.roster_at(only.at)?.0),
                    Some(_) => continue,
                    None => None,
                };
                let copied = copies.get(version).into_iter().flatten().map(|one| **one);
                if let Ok(only) = copied.chain(&live).all_equal_value() {
                    return Ok(Some(only.clone()));
                }
            }
        }
        Ok(None)
    }
}
