//! Finds the rosters that decide a team while its highest version is in conflict.
//!
//! They are no heads, so a partial device would neither hold them nor pass them on, and a removal among them would stay
//! behind. A thief can put any number of made-up teams in conflict, so the places in the list are shared down the tree.

use std::sync::{Arc, Weak};

use hashbrown::HashMap;
use itertools::Itertools;

use super::signers::LiveSigners;
use super::window::VersionWindow;
use super::{AllHeads, Trust};
use crate::fact::{Roster, Scope};
use crate::store::{Item, Position, Result, RosterHead, Subtree, address, in_fair_order};

/// The list has no more rosters than this.
pub(crate) const MAX_BELOW_CONFLICTS: usize = 256;
/// Besides the roster in force, it has two rivals of each of so many versions below a team's highest.
pub(crate) const RIVAL_VERSIONS: usize = 8;

pub(crate) struct BelowConflict {
    pub team: Scope,
    pub item: Item,
    pub is_in_force: bool,
}

#[derive(Default)]
pub(crate) struct BelowList {
    /// Each first part of it is shared fairly.
    pub rosters: Vec<BelowConflict>,
    /// There may be more, which had no place.
    pub is_cut_short: bool,
}

/// The last list, and the heads for which it was made. Any new roster or revoked admin replaces those.
pub(super) type ListedBelow = (Weak<AllHeads>, Arc<BelowList>);

/// The roster in force, or two rivals. One rival alone would be in force at the receiver.
struct Unit<'a> {
    team: &'a Scope,
    /// A signer of the team's highest version, whose share it takes.
    chain: &'a Subtree,
    rosters: Vec<Position>,
}

impl Trust<'_> {
    /// Whether any team has two rosters of one version, live or not.
    pub(crate) fn may_have_conflicts(&self) -> Result<bool> {
        Ok(self.view.contested_teams(&Scope::ALL)?.next().transpose()?.is_some())
    }

    /// What [`Self::below_conflicts`] gives, if that need not list the heads.
    pub(crate) fn below_conflicts_at_hand(&self, pause: &dyn Fn()) -> Result<Option<Arc<BelowList>>> {
        if !self.may_have_conflicts()? {
            return Ok(Some(Arc::default()));
        }
        self.all_heads_at_hand().map(|heads| self.below_conflicts_of(&heads, pause)).transpose()
    }

    /// The live rosters below the teams' highest versions that are in conflict, from the version in force upwards.
    pub(crate) fn below_conflicts(&self, pause: &dyn Fn()) -> Result<Arc<BelowList>> {
        match self.below_conflicts_at_hand(pause)? {
            Some(list) => Ok(list),
            None => self.below_conflicts_of(&self.all_heads(pause)?, pause),
        }
    }

    /// The first teams whose highest version is in conflict, in an order that is fair down the tree, each with that version.
    pub(crate) fn teams_in_conflict(&self, most: usize, pause: &dyn Fn()) -> Result<Vec<(Scope, u64)>> {
        if !self.may_have_conflicts()? {
            return Ok(Vec::new());
        }
        let heads = self.all_heads(pause)?;
        Ok(tops_in_conflict(&heads).take(most).map(|head| (head.team.clone(), head.version)).collect())
    }

    /// Whether the highest version of `team` is in conflict. It is asked for each of a peer's rosters, so it says no
    /// where very many admins have signed.
    pub(crate) fn has_conflict_at_top(&self, team: &Scope) -> Result<bool> {
        if self.view.contested_rosters(team)?.next_chain()?.is_none() {
            return Ok(false);
        }
        Ok(self.highest_versions(team, 1)?.values().any(|lists| lists.len() > 1))
    }

    /// So many of the highest live versions of `team`. There are none where very many admins have signed.
    fn highest_versions(&self, team: &Scope, count: usize) -> Result<VersionWindow> {
        let mut signers = LiveSigners::new(self, self.view.rosters(team)?);
        while signers.advance()?.is_some() {
            if signers.passed > self.view.caps().short_search {
                return Ok(VersionWindow::new());
            }
        }
        self.window(self.view.rosters(team)?, u64::MAX, count)
    }

    /// Whether `roster` has its team's highest version and no rival, and the version just below that is not held.
    pub(crate) fn has_skipped_a_version(&self, roster: &Roster) -> Result<bool> {
        if roster.version <= 1 {
            return Ok(false);
        }
        let highest = self.highest_versions(&roster.team, 2)?;
        let is_in_force = |(top, lists): (&u64, &Vec<_>)| *top == roster.version && lists.len() == 1;
        Ok(highest.last_key_value().is_some_and(is_in_force) && !highest.contains_key(&(roster.version - 1)))
    }

    /// The live roster of the version just below `roster`, or two rivals, if that is one of the team's highest few.
    pub(crate) fn just_below(&self, roster: &Roster) -> Result<Vec<Item>> {
        let highest = self.highest_versions(&roster.team, RIVAL_VERSIONS)?;
        let lists = roster.version.checked_sub(1).and_then(|version| highest.get(&version));
        lists.into_iter().flatten().take(2).map(|listing| self.item_at(listing.at)).collect()
    }

    /// Whether `roster` may be in force below a conflict, or be a rival above the version that is.
    pub(super) fn may_decide_below_conflict(&self, roster: &Roster) -> Result<bool> {
        Ok(self.has_conflict_at_top(&roster.team)?
            && roster.version >= self.version_lower_bound(&roster.team)?)
    }

    fn below_conflicts_of(&self, heads: &Arc<AllHeads>, pause: &dyn Fn()) -> Result<Arc<BelowList>> {
        let known = self.memos.below_conflicts.lock().clone();
        if let Some((_, list)) = known.filter(|(of, _)| of.as_ptr() == Arc::as_ptr(heads)) {
            return Ok(list);
        }
        let (mut in_force, mut rivals) = (Vec::new(), Vec::new());
        let (mut tops, mut list) = (tops_in_conflict(heads), BelowList::default());
        for RosterHead { team, chain, version, .. } in tops.by_ref().take(MAX_BELOW_CONFLICTS) {
            let Some(below) = version.checked_sub(1) else { continue };
            let found = self.find_in_force(team)?;
            in_force.extend(found.map(|(_, at)| Unit { team, chain, rosters: vec![at] }));
            let window = self.window(self.view.rosters(team)?, below, RIVAL_VERSIONS + 1)?;
            let mut above =
                window.iter().rev().take_while(|(version, _)| Some(**version) > found.map(|it| it.0));
            rivals.extend(above.by_ref().take(RIVAL_VERSIONS).enumerate().map(|(depth, (_, lists))| {
                (depth, Unit { team, chain, rosters: lists.iter().take(2).map(|it| it.at).collect() })
            }));
            list.is_cut_short |= above.next().is_some();
            pause();
        }
        list.is_cut_short |= tops.next().is_some();
        rivals.sort_by_key(|(depth, _)| *depth);
        let units = in_force.into_iter().chain(rivals.into_iter().map(|(_, unit)| unit)).collect();
        for Unit { team, rosters, .. } in in_fair_order(units, 1, |it| (it.chain, it.rosters.len() as u64)) {
            if list.rosters.len() + rosters.len() > MAX_BELOW_CONFLICTS {
                list.is_cut_short = true;
                continue;
            }
            for at in &rosters {
                let (item, is_in_force) = (self.item_at(*at)?, rosters.len() == 1);
                list.rosters.push(BelowConflict { team: team.clone(), item, is_in_force });
            }
        }
        let list = Arc::new(list);
        *self.memos.below_conflicts.lock() = Some((Arc::downgrade(heads), list.clone()));
        Ok(list)
    }

    fn item_at(&self, at: Position) -> Result<Item> {
        let fact = self.view.read(at)?.fact;
        Ok(Item { id: fact.id(), address: address::of_fact(&self.view.chain_of(&fact)?, &fact), at })
    }
}

/// One of the highest heads of each team in which those differ, in an order that is fair down the tree.
fn tops_in_conflict(heads: &AllHeads) -> impl Iterator<Item = &RosterHead> {
    let heads = || heads.list.heads.iter().map(|listed| &*listed.head);
    let mut tops = HashMap::<&Scope, (u64, Option<&[u8; 32]>)>::new();
    for head in heads() {
        let own = (head.version, head.members.as_ref());
        let top = tops.entry(&head.team).or_insert(own);
        if own.0 > top.0 {
            *top = own;
        } else if own.0 == top.0 && own.1 != top.1 {
            top.1 = None;
        }
    }
    let in_conflict = heads().filter(|head| tops[&head.team] == (head.version, None)).collect();
    let in_turn = in_fair_order(in_conflict, 1, |head| (&head.chain, 1));
    in_turn.into_iter().unique_by(|head| &head.team)
}
