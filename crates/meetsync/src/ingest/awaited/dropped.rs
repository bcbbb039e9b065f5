//! Notes the verified facts that the store has lost, or has not taken. Each is awaited by name, or else opens the
//! [gap](crate::ingest::gap). No failure of the disk leaves one without a trace.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;

use super::{Awaited, AwaitedFacts, Class, Kind, Ledger, List, Room};
use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Body, Fact, FactId, Role};
use crate::ingest::gap::Cause;
use crate::store::{Result, RosterName, Subtree, View, in_fair_order};
use crate::trust::validity;

/// The entries for some dropped facts.
#[derive(Default)]
struct Named {
    facts: Vec<Awaited>,
    /// The rosters that the disk has declined.
    unstored: Vec<RosterName>,
    /// A roster or an admin among them has a signer who is neither held nor awaited.
    has_unknown_signer: bool,
    /// The subtree of the peer that has brought some into a full subtree, if its enrollment is held.
    peer: Option<Subtree>,
}

impl Ledger {
    /// Notes the verified `facts` that were not stored. Each comes with the subtree that had no room, which is empty if
    /// it was the disk. The gap opens with `cause` for any roster or admin that cannot be awaited by name.
    pub(in crate::ingest) fn note_dropped(&self, mut facts: Vec<(&Fact, &Subtree)>, cause: Cause) {
        let vias: HashMap<_, _> =
            facts.iter().filter_map(|(fact, _)| Some((fact.id(), fact.via()?))).collect();
        let depth = |fact: &Fact| {
            std::iter::successors(fact.via(), |id| vias.get(id).copied()).take(MAX_CHAIN + 1).count()
        };
        facts.sort_by_cached_key(|(fact, _)| depth(fact));
        // The end of a compaction fails a read too, and is no reason to stop every team.
        match self.name_dropped(&facts, cause).or_else(|_| self.name_dropped(&facts, cause)) {
            Ok(named) => self.await_named(named, cause),
            Err(error) => {
                tracing::warn!(%error, "could not name the facts that were not stored");
                if facts.iter().any(|(fact, _)| fact.can_change_a_roster()) {
                    self.gap.open(cause);
                }
            }
        }
    }

    /// Names those that are valid, live and not held. Each must lie in its subtree: a peer can put any fact into a group.
    fn name_dropped(&self, signers_first: &[(&Fact, &Subtree)], cause: Cause) -> Result<Named> {
        let mut named = Named::default();
        for (fact, without_room) in signers_first.iter().copied() {
            let kind = match fact.body() {
                Body::Roster(roster) => Kind::Roster { team: roster.team.clone(), version: roster.version },
                Body::Enrollment(terms) if terms.role == Role::Admin => {
                    Kind::Admin { key: terms.key, scope: terms.scope.clone() }
                }
                // A full disk declines a whole backlog of enrollments, and the device denies no unknown key meanwhile
                // anyway.
                Body::Enrollment(terms) if !without_room.is_empty() => Kind::Member { key: terms.key },
                _ => continue,
            };
            let view = self.store().view()?;
            let lacks_signer = view.missing(fact)?.is_some();
            // A full subtree's admin stands for the members below her. Her deputies are named, or their rosters could not be.
            if matches!(kind, Kind::Member { .. }) && lacks_signer {
                continue;
            }
            let Some(chain) = self.chain_if_valid(&view, fact, &named.facts)? else {
                named.has_unknown_signer |= lacks_signer;
                continue;
            };
            if let Some(roster) = RosterName::of(fact, &chain).filter(|_| without_room.is_empty()) {
                let is_missing = self.is_missing(&view, &Awaited::unstored(roster.clone()))?;
                named.unstored.extend(is_missing.then_some(roster));
            }
            let declined_in = (without_room.clone(), fact.bytes().len());
            let fact = Awaited { declined_in, cause, ..Awaited::new(fact.id(), chain, kind) };
            let is_awaited = without_room.holds(&fact.chain) && self.is_missing(&view, &fact)?;
            named.facts.extend(is_awaited.then_some(fact));
        }
        if let Cause::HeldBackBy(peer) = cause
            && named.facts.iter().any(Awaited::is_declined_by_subtree)
        {
            named.peer = self.trust()?.member_grant(&peer)?.map(|grant| grant.subtree());
        }
        Ok(named)
    }

    /// A fact also counts if its signer's enrollment is awaited, or among the `new`: that may come without it.
    fn chain_if_valid(&self, view: &View, fact: &Fact, new: &[Awaited]) -> Result<Option<Subtree>> {
        if view.missing(fact)?.is_some() {
            let list = self.awaited.list.lock().clone();
            return Ok(list.facts.iter().chain(new).find_map(|admin| admin.chain_of(fact)));
        }
        validity::check(view, &self.charter, fact)?.is_ok().then(|| view.chain_of(fact)).transpose()
    }

    fn await_named(&self, named: Named, cause: Cause) {
        let Named { facts: mut new, unstored, has_unknown_signer, peer } = named;
        // That signer may be an admin of an earlier part of the import, for whom the list had no place.
        if has_unknown_signer && cause.is_import() && self.gap.causes().iter().any(|it| it.is_import()) {
            self.gap.open(cause);
        }
        self.awaited.add_unstored_with(unstored, Room::Reserve, cause);
        // A version that has no place among the unstored would only take room on a full disk.
        let list = self.awaited.list.lock().clone();
        new.retain(|fact| {
            let mut unstored = list.facts.iter().filter(|it| it.class() == Class::Unstored);
            let is_for_disk = fact.roster().is_some() && fact.declined_in.0.is_empty();
            !is_for_disk || unstored.any(|it| it.roster() == fact.roster() && it.chain == fact.chain)
        });
        if !new.is_empty() {
            let is_by_disk = new.iter().any(|fact| fact.declined_in.0.is_empty());
            self.awaited.change(|list| {
                let before = list.facts.iter().filter(|fact| !fact.is_dormant).cloned().collect_vec();
                self.add_awaited(list, new.clone());
                // A flood alone opens no gap, and pushes out only what lies in the busiest subtree.
                if is_by_disk {
                    self.awaited.open_gap_for_left_out(before.iter().chain(&new), list);
                }
                list.note_held_back(&before, &new, peer.as_ref(), self.store().caps());
            });
        }
    }
}

impl AwaitedFacts {
    /// Adds rosters that the disk has lost.
    pub fn add_unstored(&self, rosters: Vec<RosterName>) {
        self.add_unstored_with(rosters, Room::Ample, Cause::Unnamed)
    }

    /// Adds `rosters`, and gives the `spare` ones the places that are left. Returns whether any disk has taken the
    /// list.
    pub fn add_forgotten(&self, mut rosters: Vec<RosterName>, spare: Vec<RosterName>) -> bool {
        let taken = self.list.lock().facts.iter().filter(|fact| fact.class() == Class::Unstored).count();
        let left = self.most_unstored.saturating_sub(taken + rosters.len());
        rosters.extend(in_fair_order(spare, 1, |it| (&it.chain, 1)).into_iter().take(left));
        if rosters.is_empty() {
            return true;
        }
        // The check of the names stays due until the list is saved, so no gap has to stand in for these.
        Arc::make_mut(&mut self.saved.lock()).facts.extend(rosters.iter().cloned().map(Awaited::unstored));
        self.add_unstored(rosters);
        self.retry_saving()
    }

    fn add_unstored_with(&self, rosters: Vec<RosterName>, room: Room, cause: Cause) {
        let new = rosters.into_iter().map(|it| Awaited { cause, ..Awaited::unstored(it) }).collect_vec();
        if !new.is_empty() {
            self.change(|list| {
                let before = list.facts.clone();
                list.add_unstored(new.clone(), self.most_unstored, room);
                self.open_gap_for_left_out(before.iter().chain(&new), list);
            });
        }
    }

    /// Opens the gap for each of `all` that a disk has lost or declined, and that is not in `list`. A quiet one has
    /// had its period.
    fn open_gap_for_left_out<'a>(&self, all: impl Iterator<Item = &'a Awaited>, list: &List) {
        let kept: HashSet<FactId> = list.facts.iter().map(|fact| fact.id).collect();
        let is_for_disk = |fact: &&Awaited| {
            matches!(fact.kind, Kind::Unstored { .. } | Kind::Admin { .. }) && fact.declined_in.0.is_empty()
        };
        let left_out = all.filter(is_for_disk).filter(|fact| !fact.is_quiet() && !kept.contains(&fact.id));
        left_out.map(|fact| fact.cause).unique().for_each(|cause| self.gap.open(cause));
    }
}

impl Awaited {
    /// The chain of `fact`, if that is a roster or an enrollment which this enrollment would make valid.
    fn chain_of(&self, fact: &Fact) -> Option<Subtree> {
        let Kind::Admin { key, scope } = &self.kind else { return None };
        let is_via = (fact.via(), fact.author()) == (Some(self.id), *key);
        let about = match fact.body() {
            Body::Roster(roster) => &roster.team,
            Body::Enrollment(terms) if self.chain.len() < MAX_CHAIN => &terms.scope,
            _ => return None,
        };
        (is_via && scope.holds(about)).then(|| self.chain.child(*key))
    }
}
