//! Remembers the rosters and the enrollments that were declined for want of room. Once room is made, the store no
//! longer shows that they are missing. So their teams stay unanswered until they have come, and their keys are not denied.
//!
//! A fact's only copy may be lost, so it is given up when there has been room for it for one period. The list
//! only shortens the time in which a device is behind without knowing it: losing it splits no verdict for good.
//! It is kept on both disks, so that it outlasts a wipe and damage to one file.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::fact::{Body, Fact, FactId, Key, NetworkId, Role, Scope};
use crate::platform::Disk;
use crate::store::{Result, Subtree, View, busiest_subtree, read_note, write_note};
use crate::trust::validity;

const FILE: &str = "awaited";
/// So many facts that could change a roster, and as many other enrollments.
const MAX_AWAITED: usize = 64;
/// The time that has been waited is saved about so often in a period.
const SAVES_PER_PERIOD: u32 = 64;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Awaited {
    id: FactId,
    pub chain: Subtree,
    kind: Kind,
    /// How long there has been room for it, at least.
    waited: Option<Duration>,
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
        let notes = [disk].into_iter().chain(second_disk).filter_map(|disk| read_note(disk, FILE));
        let mut lists = notes.filter_map(|(of, list): (NetworkId, List)| (of == network).then_some(list));
        let mut list = lists.next().unwrap_or_default();
        // Either write may have failed. Their waiting begins anew, since it was counted up to another time.
        lists.flat_map(|other| other.facts).for_each(|fact| list.add(Awaited { waited: None, ..fact }));
        Self { list: Mutex::new(Arc::new(list)), started: Some(now).into() }
    }
}

impl Awaited {
    /// Whether it could change which roster of `team` is in force, if that is now version `lowest`.
    pub fn matters_to(&self, team: &Scope, lowest: u64) -> bool {
        match &self.kind {
            Kind::Roster { team: its_team, version } => its_team == team && *version >= lowest,
            Kind::Admin { scope, .. } => scope.holds(team),
            Kind::Member { .. } => false,
        }
    }

    /// The key that it enrolls.
    pub fn key(&self) -> Option<Key> {
        match self.kind {
            Kind::Roster { .. } => None,
            Kind::Admin { key, .. } | Kind::Member { key } => Some(key),
        }
    }

    fn version(&self) -> Option<u64> {
        if let Kind::Roster { version, .. } = self.kind { Some(version) } else { None }
    }

    fn is_of_member(&self) -> bool {
        matches!(self.kind, Kind::Member { .. })
    }

    fn is_missing(&self, view: &View) -> Result<bool> {
        let keys = self.key().map_or_else(|| self.chain.clone(), |key| self.chain.child(key));
        Ok(view.get(&self.id)?.is_none() && view.first_revoked(&keys)?.is_none())
    }
}

impl Ledger {
    /// The first awaited fact that passes `test`, and is live and not held.
    pub(crate) fn awaited(&self, view: &View, test: impl Fn(&Awaited) -> bool) -> Result<Option<Awaited>> {
        let list = self.awaited.list.lock().clone();
        for fact in &list.facts {
            if test(fact) && fact.is_missing(view)? {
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
                let fact = Awaited { id: fact.id(), chain: view.chain_of(fact)?, kind, waited: None };
                new.extend((without_room.holds(&fact.chain) && fact.is_missing(&view)?).then_some(fact));
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        let (_turn, before) = (self.awaited.started.lock(), self.awaited.list.lock().clone());
        let mut list = List::clone(&before);
        new.into_iter().for_each(|fact| list.add(fact));
        if list.facts != before.facts {
            self.save_awaited(list);
        }
        Ok(())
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
        for signer in before.facts.iter().filter(|fact| fact.is_of_member()).map(|fact| &fact.chain).unique()
        {
            is_signer_full.insert(signer, self.options.allowances.level(view, signer)?.lacks_room());
        }
        for fact in &before.facts {
            let has_room = !is_disk_full
                && !full.iter().any(|subtree| subtree.holds(&fact.chain))
                && is_signer_full.get(&fact.chain) != Some(&true);
            let waited =
                has_room.then(|| fact.waited.map_or(Duration::ZERO, |so_far| so_far.saturating_add(passed)));
            if waited.is_none_or(|waited| waited < period) && fact.is_missing(view)? {
                list.facts.push(Awaited { waited, ..fact.clone() });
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
        for disk in self.disks() {
            if let Err(error) = write_note(disk, FILE, &(self.network(), &*list)) {
                tracing::warn!(%error, "could not save the list of declined rosters");
            }
        }
    }
}

impl List {
    fn add(&mut self, fact: Awaited) {
        let (all, is_of_member) = (&mut self.facts, fact.is_of_member());
        if all.iter().all(|old| old.id != fact.id) {
            all.push(fact);
        }
        let alike = all.iter().positions(|fact| fact.is_of_member() == is_of_member).collect_vec();
        if alike.len() > MAX_AWAITED {
            let busiest = busiest_subtree(alike.iter().map(|at| &all[*at].chain));
            let inside = alike.into_iter().filter(|at| busiest.holds(&all[*at].chain));
            // The newest of the lowest, so that a flood does not have the list written again and again.
            let least = inside.rev().min_by_key(|at| all[*at].version()).expect("the busiest has an entry");
            all.remove(least);
        }
    }
}
