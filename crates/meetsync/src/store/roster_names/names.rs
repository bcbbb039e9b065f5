//! A bounded set of names: each live signer's highest rosters for each team.

use std::cmp::Reverse;
use std::collections::HashSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::{Key, Scope};
use crate::store::error::Result;
use crate::store::{MembersHint, RosterName, Subtree, SubtreeSet, View, in_fair_order};

/// How many of one signer's rosters are named for a team. The highest comes first, and the others get the places that
/// are left. They matter because a version in conflict gives way to a lower one.
pub(in crate::store) const NAMES_PER_TEAM: usize = 8;

/// The view says which chains are cut off, and has the caps.
pub(super) struct Names<'v> {
    view: &'v View,
    names: Vec<RosterName>,
    /// The subtrees in which a name has found no place.
    unnamed: SubtreeSet,
    /// A name has been dropped as cut off, and the view lacks its roster.
    lacks_cut_off: bool,
}

/// Names as they are written.
#[derive(Serialize, Deserialize)]
pub(super) struct Frame {
    entries: Vec<Entry>,
    unnamed: Vec<Subtree>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    /// The entry's chain begins with this many keys of the entry before it.
    shared: usize,
    keys: Vec<Key>,
    /// `None` if the team is that of the entry before.
    team: Option<Scope>,
    version: u64,
    members: Option<MembersHint>,
}

impl<'v> Names<'v> {
    pub fn new(view: &'v View) -> Self {
        Self { view, names: Vec::new(), unnamed: SubtreeSet::default(), lacks_cut_off: false }
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.unnamed.is_empty()
    }

    pub fn add(&mut self, name: RosterName) -> Result<()> {
        self.names.push(name);
        if self.names.len() >= 4 * self.view.caps().named_rosters { self.thin() } else { Ok(()) }
    }

    pub fn add_frame(&mut self, frame: Frame) -> Result<()> {
        for subtree in frame.unnamed {
            if self.view.first_revoked(&subtree)?.is_none() {
                self.note_unnamed(&subtree);
            }
        }
        let (mut chain, mut last_team) = (Subtree::default(), Scope::ALL);
        for Entry { shared, keys, team, version, members } in frame.entries {
            if shared != chain.len() || !keys.is_empty() {
                chain = chain.iter().take(shared).copied().chain(keys).collect();
            }
            last_team = team.unwrap_or(last_team);
            self.add(RosterName { chain: chain.clone(), team: last_team.clone(), version, members })?;
        }
        Ok(())
    }

    /// The names in order, and whether a live signer's highest has found no place.
    pub fn finish(mut self) -> Result<(Vec<RosterName>, bool)> {
        self.thin().map(|()| (highest(self.names), !self.unnamed.is_empty()))
    }

    /// Whether the view lacks a named roster that is cut off, which no peer would bring back.
    pub fn lacks_cut_off(&mut self) -> Result<bool> {
        self.thin().map(|()| self.lacks_cut_off)
    }

    pub fn into_frame(mut self) -> Result<Frame> {
        self.thin().map(|()| Frame { unnamed: self.unnamed.to_vec(), ..Frame::of(self.names) })
    }

    /// A frame with those of these names that `present` lacks, if there are any.
    pub fn into_frame_beyond(mut self, mut present: Self) -> Result<Option<Frame>> {
        self.thin().and_then(|()| present.thin())?;
        let named: HashSet<_> = present.names.iter().collect();
        self.names.retain(|name| !named.contains(name));
        let is_new = !self.names.is_empty() || self.unnamed.iter().any(|it| !present.unnamed.holds(it));
        is_new.then(|| self.into_frame()).transpose()
    }

    /// If there are too many names, leaves each subtree a fair share.
    fn thin(&mut self) -> Result<()> {
        let (all, mut tops, mut lower) = (highest(std::mem::take(&mut self.names)), Vec::new(), Vec::new());
        for of_chain in all.chunk_by(|a, b| a.chain == b.chain) {
            if self.view.first_revoked(&of_chain[0].chain)?.is_none() {
                for of_team in of_chain.chunk_by(|a, b| a.team == b.team) {
                    tops.push((0, &of_team[0]));
                    lower.extend(of_team.iter().enumerate().skip(1));
                }
            } else {
                for RosterName { chain, team, version, members } in of_chain {
                    self.lacks_cut_off =
                        self.lacks_cut_off || !self.view.has_roster(chain, team, *version, *members)?;
                }
            }
        }
        let most = self.view.caps().named_rosters;
        let [tops, lower] = [tops, lower].map(|mut names| {
            if names.len() <= most {
                return names;
            }
            names.sort_by_key(|(rank, _)| *rank);
            in_fair_order(names, 1, |(_, name)| (&name.chain, 1))
        });
        tops.iter().skip(most).for_each(|(_, name)| self.note_unnamed(&name.chain));
        self.names.extend([tops, lower].iter().flat_map(|all| all.iter().take(most)).map(|it| it.1.clone()));
        Ok(())
    }

    fn note_unnamed(&mut self, subtree: &Subtree) {
        self.unnamed.insert(subtree, self.view.caps().awaited_facts);
    }
}

impl Frame {
    pub fn of(names: Vec<RosterName>) -> Self {
        let (mut last_chain, mut last_team) = (Subtree::default(), Scope::ALL);
        let entries = highest(names).into_iter().map(|RosterName { chain, team, version, members }| {
            let shared = last_chain.iter().zip(chain.iter()).take_while(|(a, b)| a == b).count();
            let new_team = (team != last_team).then(|| team.clone());
            (last_chain, last_team) = (chain, team);
            Entry { shared, keys: last_chain[shared..].to_vec(), team: new_team, version, members }
        });
        Self { entries: entries.collect(), unnamed: Vec::new() }
    }
}

/// Each chain's highest few for each team, by chain, by team and from the highest version down.
fn highest(mut names: Vec<RosterName>) -> Vec<RosterName> {
    fn order(name: &RosterName) -> impl Ord {
        (&name.chain, &name.team, Reverse(name.version), name.members)
    }
    names.sort_by(|a, b| order(a).cmp(&order(b)));
    let groups = names.chunk_by(RosterName::is_beside);
    groups.flat_map(|all| all.iter().dedup().take(NAMES_PER_TEAM)).cloned().collect()
}
