//! Remembers the rosters and the enrollments that were declined for want of room. Once room is made, the store no
//! longer shows that they are missing. So their teams stay unanswered until they have come, and their keys are not denied.
//!
//! A fact's only copy may be lost, so it is given up when there has been room for it for one period. The list
//! only shortens the time in which a device is behind without knowing it: losing it splits no verdict for good.
//! It is kept on both disks, so that it outlasts a wipe and damage to one file.
//!
//! Of a flood it has only a part, and then awaits the rest unnamed. That stops answers only below the signer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::fact::limits::MAX_FACT_BYTES;
use crate::fact::{Body, Fact, FactId, Key, NetworkId, Role, Scope};
use crate::platform::Disk;
use crate::store::{Result, Subtree, View, busiest_subtree, read_note, write_note};
use crate::trust::{Grant, validity};

const FILE: &str = "awaited";
/// So many facts that could change a roster, as many other enrollments, and as many sponsors of revoked keys.
const MAX_AWAITED: usize = 64;
/// The most of one kind that a peer sends into a full subtree in one meeting.
pub(crate) const SAMPLE_FACTS: usize = 8;
pub(crate) const SAMPLE_BYTES: usize = 64 << 10;
/// The time that has been waited is saved about so often in a period.
const SAVES_PER_PERIOD: u32 = 64;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    id: FactId,
    pub chain: Subtree,
    kind: Kind,
    /// How long there has been room for it, at least.
    waited: Option<Duration>,
    /// The subtree that had no room, and the fact's size, if it has come since the start.
    #[serde(skip)]
    declined_in: (Subtree, usize),
    /// So many were declined there that a peer may have held back others by this signer.
    /// The file lists those apart, so that a full disk's list is no larger for it.
    #[serde(skip)]
    is_sample: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Roster {
        team: Scope,
        version: u64,
    },
    Admin {
        key: Key,
        scope: Scope,
    },
    /// The enrollment of a device or a subkey.
    Member {
        key: Key,
    },
    /// Revocations of keys below the signer that had no place among the `unpaid`, or were held back. Only a key that has
    /// been enrolled here `since` can be one of them.
    Revocations {
        /// A cursor, so that no other log's position is taken for it. Zero if that place is not known.
        since: u64,
        /// It stands for the sponsors below the signer too.
        is_merged: bool,
    },
}

/// Each has its own places in the list.
#[derive(PartialEq)]
enum Class {
    Teams,
    Members,
    Revocations,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct List {
    facts: Vec<Awaited>,
    /// The uptime up to which the waiting is counted. The date would not do: it may jump, or start anew at each boot.
    as_of: Duration,
}

pub(super) struct AwaitedFacts {
    list: Mutex<Arc<List>>,
    /// The uptime at the start, until the list has been reviewed. Held while the list is changed and saved.
    started: Mutex<Option<Duration>>,
}

impl AwaitedFacts {
    pub fn read(disk: &dyn Disk, second_disk: Option<&dyn Disk>, network: NetworkId, now: Duration) -> Self {
        let read = |disk| {
            let (of, mut list, samples): (NetworkId, List, Vec<FactId>) = read_note(disk, FILE)?;
            list.facts.iter_mut().for_each(|fact| fact.is_sample = samples.contains(&fact.id));
            (of == network).then_some(list)
        };
        let (first, mut second) = (read(disk), second_disk.and_then(read));
        // The second may be left from another store, with another log.
        for fact in second.iter_mut().flat_map(|list| &mut list.facts) {
            if let Kind::Revocations { since, .. } = &mut fact.kind {
                *since = 0;
            }
        }
        let mut lists = first.into_iter().chain(second);
        let mut list = lists.next().unwrap_or_default();
        // Either write may have failed. Their waiting begins anew, since it was counted up to another time.
        lists.flat_map(|other| other.facts).for_each(|fact| list.add(Awaited { waited: None, ..fact }));
        Self { list: Mutex::new(Arc::new(list)), started: Some(now).into() }
    }
}

impl Awaited {
    /// Whether it could change which roster of `team` is in force, if that is now version `lowest`.
    pub fn matters_to(&self, view: &View, team: &Scope, lowest: u64) -> Result<bool> {
        if self.is_sample && self.has_admin_for(view, team)? {
            return Ok(true);
        }
        Ok(match &self.kind {
            Kind::Roster { team: its_team, version } => its_team == team && *version >= lowest,
            Kind::Admin { scope, .. } => scope.holds(team),
            Kind::Member { .. } | Kind::Revocations { .. } => false,
        })
    }

    /// Whether it could be the revocation of any admin of `team`.
    pub fn may_revoke_admin(&self, view: &View, team: &Scope) -> Result<bool> {
        Ok(self.class() == Class::Revocations && self.has_admin_for(view, team)?)
    }

    fn has_admin_for(&self, view: &View, team: &Scope) -> Result<bool> {
        for scope in team.and_above() {
            if view.has_admin_in(&self.chain, &scope)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it could be the revocation of a key on the chain of `grant`.
    pub fn may_revoke(&self, view: &View, grant: &Grant) -> Result<bool> {
        let Kind::Revocations { since, .. } = self.kind else { return Ok(false) };
        if !self.chain.holds(&grant.chain) {
            return Ok(false);
        }
        let end = view.position_of(since)?.unwrap_or(0);
        Ok(view.get(&grant.id)?.is_none_or(|record| record.at >= end))
    }

    /// The key that it enrolls.
    pub fn key(&self) -> Option<Key> {
        match self.kind {
            Kind::Roster { .. } | Kind::Revocations { .. } => None,
            Kind::Admin { key, .. } | Kind::Member { key } => Some(key),
        }
    }

    fn version(&self) -> Option<u64> {
        if let Kind::Roster { version, .. } = self.kind { Some(version) } else { None }
    }

    fn class(&self) -> Class {
        match self.kind {
            Kind::Roster { .. } | Kind::Admin { .. } => Class::Teams,
            Kind::Member { .. } => Class::Members,
            Kind::Revocations { .. } => Class::Revocations,
        }
    }

    /// Its id is that of no fact, so it stays missing until its signer is cut off.
    fn revocations(chain: Subtree, since: u64, is_merged: bool) -> Self {
        let id = FactId::of(&chain.iter().flat_map(|key| key.0).collect_vec());
        let (kind, declined_in) = (Kind::Revocations { since, is_merged }, Default::default());
        Self { id, chain, kind, waited: None, declined_in, is_sample: false }
    }

    /// Whether `new` needs no place beside it. A sponsor below can lack room for longer, so it gets its own if it can.
    fn covers(&self, new: &Awaited) -> bool {
        let is_merged = matches!(self.kind, Kind::Revocations { is_merged: true, .. });
        self.id == new.id || (is_merged && new.class() == Class::Revocations && self.chain.holds(&new.chain))
    }

    fn is_missing(&self, view: &View) -> Result<bool> {
        let keys = self.key().map_or_else(|| self.chain.clone(), |key| self.chain.child(key));
        Ok(view.get(&self.id)?.is_none() && view.first_revoked(&keys)?.is_none())
    }
}

impl Ledger {
    /// The first awaited fact that passes `test`, and is live and not held.
    pub(crate) fn awaited(
        &self,
        view: &View,
        test: impl Fn(&Awaited) -> Result<bool>,
    ) -> Result<Option<Awaited>> {
        let list = self.awaited.list.lock().clone();
        for fact in &list.facts {
            if test(fact)? && fact.is_missing(view)? {
                return Ok(Some(fact.clone()));
            }
        }
        Ok(None)
    }

    /// Notes those of the verified `facts` that are valid, live and not held. Each comes with the subtree that had no
    /// room, and must lie in it: a peer can put any fact into a group.
    pub(super) fn await_facts<'f>(&self, facts: impl Iterator<Item = (&'f Fact, &'f Subtree)>) -> Result<()> {
        let mut new = Vec::new();
        for (fact, without_room) in facts {
            let kind = match fact.body() {
                Body::Roster(roster) => Kind::Roster { team: roster.team.clone(), version: roster.version },
                Body::Enrollment(terms) if terms.role == Role::Admin => {
                    Kind::Admin { key: terms.key, scope: terms.scope.clone() }
                }
                // A full disk declines a whole backlog of those, and denies no unknown key meanwhile.
                Body::Enrollment(terms) if !without_room.is_empty() => Kind::Member { key: terms.key },
                _ => continue,
            };
            let view = self.store().view()?;
            if view.missing(fact)?.is_none() && validity::check(&view, &self.charter, fact)?.is_ok() {
                let (chain, declined_in) = (view.chain_of(fact)?, (without_room.clone(), fact.bytes().len()));
                let fact =
                    Awaited { id: fact.id(), chain, kind, waited: None, declined_in, is_sample: false };
                new.extend((without_room.holds(&fact.chain) && fact.is_missing(&view)?).then_some(fact));
            }
        }
        if !new.is_empty() {
            self.add_awaited(new);
        }
        Ok(())
    }

    /// Notes that the revocation of a key with this `sponsor` is not kept, or may have been held back.
    pub(crate) fn await_revocations(&self, sponsor: Subtree) -> Result<()> {
        let view = self.store().view()?;
        // A read that fails must not lose the note.
        let since = view.cursor_at(view.end()).unwrap_or(0);
        self.add_awaited(vec![Awaited::revocations(sponsor, since, false)]);
        Ok(())
    }

    fn add_awaited(&self, new: Vec<Awaited>) {
        let (_turn, before) = (self.awaited.started.lock(), self.awaited.list.lock().clone());
        let mut list = List::clone(&before);
        for fact in new {
            if fact.class() == Class::Revocations {
                // These may be others than those for which it has waited so far.
                list.facts.iter_mut().filter(|old| old.covers(&fact)).for_each(|old| old.waited = None);
            }
            list.add(fact);
        }
        list.note_samples();
        if list.facts != before.facts {
            self.save_awaited(list);
        }
    }

    /// Forgets the facts that have come, are cut off, or have had room for `period`.
    pub(crate) fn review_awaited(&self, view: &View, period: Duration) -> Result<()> {
        let (mut started, before) = (self.awaited.started.lock(), self.awaited.list.lock().clone());
        if before.facts.is_empty() {
            return Ok(());
        }
        // A new boot may lie between, so this is the least that can have passed.
        let now = self.options.clock.uptime();
        let since_start = started.map_or(Duration::ZERO, |started| now.saturating_sub(started));
        let passed = now.checked_sub(before.as_of).unwrap_or(now).max(since_start);
        let (full, is_disk_full) = (self.without_room(view)?, self.store().is_low_on_space());
        let mut list = List { facts: Vec::new(), as_of: now };
        // Those are only the admins, and a subkey is signed by a device.
        let mut is_signer_full = HashMap::new();
        let of_keys = before.facts.iter().filter(|fact| fact.class() != Class::Teams && fact.chain.len() > 1);
        for signer in of_keys.map(|fact| &fact.chain).unique() {
            is_signer_full.insert(signer, self.options.allowances.level(view, signer)?.lacks_room());
        }
        for fact in &before.facts {
            let has_room = !is_disk_full
                && !full.iter().any(|subtree| subtree.holds(&fact.chain))
                && is_signer_full.get(&fact.chain) != Some(&true);
            let waited =
                has_room.then(|| fact.waited.map_or(Duration::ZERO, |so_far| so_far.saturating_add(passed)));
            if waited.is_none_or(|waited| waited < period) && fact.is_missing(view)? {
                let mut fact = Awaited { waited, ..fact.clone() };
                // Merging takes the lowest cursor, which is the earliest only within one log.
                if let Kind::Revocations { since, .. } = &mut fact.kind
                    && view.position_of(*since)?.is_none()
                {
                    *since = 0;
                }
                list.facts.push(fact);
            }
        }
        let with_room = |list: &List| list.facts.iter().map(|fact| fact.waited.is_some()).collect_vec();
        let is_due = started.take().is_some() || passed >= period / SAVES_PER_PERIOD;
        // An uptime of an earlier boot would be taken off the time that is waited in this one.
        let has_changed = list.facts != before.facts || now < before.as_of;
        if with_room(&list) != with_room(&before) || (is_due && has_changed) {
            self.save_awaited(list);
        }
        Ok(())
    }

    /// If neither file can be written, the list lasts until the next start.
    fn save_awaited(&self, list: List) {
        let list = Arc::new(list);
        *self.awaited.list.lock() = list.clone();
        let samples = list.facts.iter().filter(|fact| fact.is_sample).map(|fact| fact.id).collect_vec();
        for disk in self.disks() {
            if let Err(error) = write_note(disk, FILE, &(self.network(), &*list, &samples)) {
                tracing::warn!(%error, "could not save the list of declined rosters");
            }
        }
    }
}

impl List {
    fn add(&mut self, fact: Awaited) {
        let (all, class) = (&mut self.facts, fact.class());
        match all.iter().position(|old| old.covers(&fact)) {
            None => all.push(fact),
            Some(at) => {
                all[at].is_sample |= fact.is_sample;
                if all[at].declined_in.0.is_empty() {
                    all[at].declined_in = fact.declined_in;
                }
            }
        }
        let alike = all.iter().positions(|fact| fact.class() == class).collect_vec();
        if alike.len() > MAX_AWAITED {
            let busiest = busiest_subtree(alike.iter().map(|at| &all[*at].chain));
            if class == Class::Revocations {
                return self.widen_revocations(busiest);
            }
            let inside = alike.into_iter().filter(|at| busiest.holds(&all[*at].chain));
            // The newest of the lowest, so that a flood does not have the list written again and again.
            let least = inside.rev().min_by_key(|at| all[*at].version()).expect("the busiest has an entry");
            all.remove(least);
        }
    }

    /// Replaces those in `subtree` by one, since dropping one would bring back a yes.
    fn widen_revocations(&mut self, subtree: Subtree) {
        let mut places = Vec::new();
        self.facts.retain(|fact| match fact.kind {
            Kind::Revocations { since, .. } if subtree.holds(&fact.chain) => {
                places.push(since);
                false
            }
            _ => true,
        });
        self.facts.push(Awaited::revocations(subtree, places.into_iter().min().unwrap_or(0), true));
    }

    /// Marks the rosters and admins of each subtree in which they are as many as a peer sends.
    fn note_samples(&mut self) {
        let in_subtrees = self
            .facts
            .iter_mut()
            .filter(|fact| fact.class() == Class::Teams && !fact.declined_in.0.is_empty());
        for facts in in_subtrees.into_group_map_by(|fact| fact.declined_in.0.clone()).into_values() {
            let bytes: usize = facts.iter().map(|fact| fact.declined_in.1).sum();
            if facts.len() >= SAMPLE_FACTS || bytes + MAX_FACT_BYTES > SAMPLE_BYTES {
                facts.into_iter().for_each(|fact| fact.is_sample = true);
            }
        }
    }
}
