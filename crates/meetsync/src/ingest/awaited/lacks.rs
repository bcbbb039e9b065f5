//! What a device tells its peers of the rosters that it awaits. It is no witness for those teams.

use std::cmp::Reverse;

use itertools::Itertools;

use super::{Awaited, Kind, LedgerView};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Role, Scope};
use crate::ingest::gap::{LOST, NOT_RECEIVED};
use crate::store::{MembersHint, Result, Subtree, View};

/// A roster's chain, team and version, and its members if they are known.
pub(crate) type LackedRoster = (Subtree, Scope, u64, Option<MembersHint>);

/// Stands in place of a version and its members when the signer's own enrollment is missing. Any roster in that
/// signer's scope may then be missing too.
pub(in crate::ingest) const ANY_ROSTER: (u64, Option<MembersHint>) = (u64::MAX, Some([0; _]));

/// Whether what a witness lacks could replace version `lowest` of `team`.
pub(crate) fn may_replace((_, scope, version, members): &LackedRoster, team: &Scope, lowest: u64) -> bool {
    if (*version, *members) == ANY_ROSTER { scope.holds(team) } else { scope == team && *version >= lowest }
}

/// Whether what a witness lacks could be signed below `top`.
pub(crate) fn may_lie_below((chain, ..): &LackedRoster, top: &Subtree) -> bool {
    match chain.split_last() {
        Some((&(NOT_RECEIVED | LOST), above)) if top.starts_with(above) => true,
        _ => top.holds(chain),
    }
}

impl View {
    pub(crate) fn lacks_too(&self, (signer, scope, version, members): &LackedRoster) -> Result<bool> {
        Ok(!match (*version, *members) {
            ANY_ROSTER => self.has_admin_in(signer, scope)?,
            (version, members) => self.has_roster(signer, scope, version, members)?,
        })
    }
}

impl LedgerView<'_> {
    /// At most `most` entries that cover all the admins and rosters that the device awaits. Of one signer's rosters for a
    /// team, only the highest is listed. The entry for a gap comes first.
    pub(crate) fn lacked_rosters(&self, most: usize) -> Vec<LackedRoster> {
        let gap = self.gap_as_lacked();
        let places = most.saturating_sub(gap.iter().len());
        let awaited = self.awaited.0.facts.iter().filter(|fact| !fact.is_quiet());
        let named = awaited.filter_map(|fact| Some((fact, self.as_lacked(fact)?)));
        let highest = named.sorted_by_key(|(_, (.., version, members))| Reverse((*version, *members)));
        let mut lacked = Vec::new();
        for (fact, name) in highest.unique_by(|(_, (chain, team, ..))| (chain.clone(), team.clone())) {
            // Beyond its places it reads no more, since a meeting waits for this.
            if lacked.len() > places || self.ledger.is_missing(self.view(), fact).unwrap_or(true) {
                lacked.push(name);
            }
        }
        lacked.sort();
        gap.into_iter().chain(within(&lacked, 0, places)).collect()
    }

    fn as_lacked(&self, fact: &Awaited) -> Option<LackedRoster> {
        let anyone_below = || fact.chain.up_to(fact.chain.len().min(MAX_CHAIN)).child(NOT_RECEIVED);
        let (signer, scope, (version, members)) = match &fact.kind {
            Kind::Roster { team, version } => (fact.chain.clone(), team.clone(), (*version, None)),
            Kind::Unstored { team, version, members } => {
                (fact.chain.clone(), team.clone(), (*version, *members))
            }
            Kind::Admin { key, scope } => (fact.chain.child(*key), scope.clone(), ANY_ROSTER),
            Kind::HeldBack => (anyone_below(), self.scope_of(&fact.chain).unwrap_or(Scope::ALL), ANY_ROSTER),
            // A peer remembers a `NoRoom` from above, so two devices that passed the report on in that way could renew
            // each other's for good.
            Kind::CalledFull { .. }
                if self.view().keep().is_some() || !self.ledger.store().is_caught_up() =>
            {
                (anyone_below(), self.scope_of(&fact.chain)?, ANY_ROSTER)
            }
            Kind::Member { .. } | Kind::Revocations { .. } | Kind::CalledFull { .. } => return None,
        };
        Some((signer, scope, version, members))
    }

    /// A scope that holds every team for which a key in `subtree` can sign. `None` if no live admin is at its top.
    fn scope_of(&self, subtree: &Subtree) -> Option<Scope> {
        let Some(Ok(grants)) = subtree.last().map(|key| self.live_grants(key)) else {
            return Some(Scope::ALL);
        };
        let as_admin = grants.iter().filter(|grant| grant.role == Role::Admin && grant.subtree() == *subtree);
        let scopes = as_admin.map(|grant| &grant.scope).collect_vec();
        (!scopes.is_empty()).then(|| common_scope(&scopes))
    }
}

/// Covers the sorted entries, whose chains agree on `depth` keys, with at most so many `places`. The places are shared
/// down the tree, so a thief's rosters make the list coarser only in her own subtree.
fn within(all: &[LackedRoster], depth: usize, mut places: usize) -> Vec<LackedRoster> {
    if all.len() <= places {
        return all.to_vec();
    }
    let mut children = all.chunk_by(|a, b| a.0.get(depth) == b.0.get(depth)).collect_vec();
    if children.len() > places || all.iter().all(|(chain, ..)| chain.len() <= depth) {
        return Vec::from_iter((places > 0).then(|| summary(all, depth)));
    }
    children.sort_by_key(|child| child.len());
    let mut covered = Vec::new();
    for (left, child) in (1..=children.len()).rev().zip(children) {
        let part = within(child, depth + 1, places / left);
        places -= part.len();
        covered.extend(part);
    }
    covered
}

/// One missing admin, who could have signed them all.
fn summary(all: &[LackedRoster], depth: usize) -> LackedRoster {
    let is_by_disk =
        |(.., version, members): &LackedRoster| members.is_some() && (*version, *members) != ANY_ROSTER;
    let key = if all.iter().any(is_by_disk) { LOST } else { NOT_RECEIVED };
    let above = all[0].0.up_to(depth.min(all[0].0.len()).min(MAX_CHAIN));
    (
        above.child(key),
        common_scope(&all.iter().map(|(_, team, ..)| team).collect_vec()),
        ANY_ROSTER.0,
        ANY_ROSTER.1,
    )
}

/// The narrowest scope that holds them all. Without any, that of the whole network.
fn common_scope(all: &[&Scope]) -> Scope {
    let above = all.first().into_iter().flat_map(|first| first.and_above());
    above.filter(|scope| all.iter().all(|it| scope.holds(it))).last().unwrap_or(Scope::ALL)
}
