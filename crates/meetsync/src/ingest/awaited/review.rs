//! Ends the waits whose facts have come or are cut off, and counts the time of the others.

use std::collections::HashMap;
use std::time::Duration;

use itertools::Itertools;

use super::{Awaited, Class, Evidence, Kind, Ledger, List, QUIET, SAVES_PER_PERIOD, least_time_since};
use crate::ingest::gap::Cause;
use crate::store::{Result, View, unless_rewritten};

impl Ledger {
    /// Forgets the facts that have come, are cut off, or have had room for `period`. The gap is reviewed too.
    pub(crate) fn review_awaited(&self, view: &View, period: Duration) -> Result<()> {
        self.review_gap(period);
        let (mut started, before) = (self.awaited.started.lock(), self.awaited.list.lock().clone());
        if before.facts.is_empty() {
            return Ok(());
        }
        // A view from before a repair would show the rosters that it has lost as held.
        let Some(()) = unless_rewritten(view.check())? else { return Ok(()) };
        let (trust, now) = (self.trust_at(view.clone()), self.options.clock.uptime());
        let passed = least_time_since(before.as_of, *started, now);
        let (full, is_disk_full) = (self.without_room(view)?, self.store().is_low_on_space());
        let mut list = List { facts: Vec::new(), as_of: now };
        // Those are only the admins, and a subkey is signed by a device.
        let mut is_signer_full = HashMap::new();
        let of_keys = before
            .facts
            .iter()
            .filter(|fact| !matches!(fact.class(), Class::Teams | Class::CalledFull) && fact.chain.len() > 1);
        for signer in of_keys.filter(|fact| !fact.is_quiet()).map(|fact| &fact.chain).unique() {
            let lacks_room = self.options.allowances.level(view, signer)?.lacks_room();
            is_signer_full.insert(signer, lacks_room && view.first_revoked(signer)?.is_none());
        }
        let (is_due, mut below) = (started.is_some() || passed >= period / SAVES_PER_PERIOD, Vec::new());
        for fact in &before.facts {
            if let Some(narrower) = self.narrow_lost_list(view, fact)? {
                below.extend(narrower);
                continue;
            }
            let has_room = !is_disk_full
                && !fact.is_lasting()
                && !full.iter().any(|subtree| subtree.holds(&fact.chain))
                && is_signer_full.get(&fact.chain) != Some(&true)
                && !self.may_get_back(view, fact)?;
            // Any roster with the same list will do, and a partial store takes only one of them.
            let names = match fact.kind {
                Kind::Roster { .. } => before.facts.iter().filter(|it| fact.is_also_named_by(it)).collect(),
                _ => Vec::new(),
            };
            let lacked = names.iter().map(|name| self.is_missing(view, name));
            let is_missing = self.is_missing(view, fact)?
                && (names.is_empty() || lacked.process_results(|mut all| all.contains(&true))?);
            if !is_missing && !fact.may_be_handed_over(view)? {
                continue;
            }
            let is_timed =
                has_room || fact.class() == Class::CalledFull || (fact.is_lasting() && !is_missing);
            let waited =
                is_timed.then(|| fact.waited.map_or(Duration::ZERO, |so_far| so_far.saturating_add(passed)));
            let is_over = fact.is_quiet() || waited.is_some_and(|waited| waited >= fact.lasts(period));
            let mut fact = Awaited { waited, ..fact.clone() };
            if let Kind::Revocations { since, names } = &mut fact.kind {
                // Merging takes the lowest cursor, which is the earliest only within one log.
                if view.position_of(*since)?.is_none() {
                    *since = 0;
                }
                names.iter_mut().filter(|_| is_due).for_each(|names| self.drop_received(view, names));
                // A subtree below it that has no room yet must not share its time, and so gets a wait of its own.
                if has_room {
                    let full = self.without_room_below(view, &fact.chain)?.into_iter();
                    below.extend(full.map(|full| match fact.cause {
                        Cause::LostList => Awaited::for_lost_list(full),
                        cause => Awaited {
                            cause,
                            ..Awaited::revocations(full, *since, names.clone(), Evidence::Passing)
                        },
                    }));
                }
            }
            if has_room && fact.kind == Kind::HeldBack {
                let still_full = full.iter().filter(|subtree| fact.chain.holds(subtree));
                below.extend(still_full.map(|subtree| Awaited::held_back(subtree.clone(), fact.cause)));
            }
            if !is_over {
                list.facts.push(fact);
            } else if fact.verified_roster().is_some() {
                // It may have removed a member, and the passing of time says nothing about that. Nor does a higher
                // version, which may yet be cut off or get a rival.
                let is_dormant = !fact.would_unseat_roster(&trust)?;
                list.facts.push(Awaited { waited: QUIET, is_dormant, ..fact });
            }
        }
        let reviewed = list.facts.clone();
        below.into_iter().for_each(|fact| list.add_earlier(fact, view.caps().awaited_facts));
        let states = |list: &List| {
            list.facts
                .iter()
                .map(|fact| (fact.waited.is_some(), fact.is_quiet(), fact.is_dormant))
                .collect_vec()
        };
        *started = None;
        // An uptime of an earlier boot would be taken off the time that is waited in this one.
        let has_changed = list.facts != before.facts || now < before.as_of;
        if states(&list) != states(&before) || list.facts != reviewed || (is_due && has_changed) {
            self.awaited.save(list);
        }
        Ok(())
    }

    /// Whether it is a roster that catching up may bring, or a sector that can be read again. Its time does not run.
    fn may_get_back(&self, view: &View, fact: &Awaited) -> Result<bool> {
        let Kind::Unstored { members, .. } = fact.kind else { return Ok(false) };
        let may_be_aside = members.is_some() && !fact.is_sample && self.store().has_sectors_aside();
        Ok(self.has_lost_past() || (may_be_aside && !fact.is_outdated(&self.trust_at(view.clone()))?))
    }
}
