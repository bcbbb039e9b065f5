//! Keeps the list of awaited facts within its bounds. Each subtree keeps a fair share of the places.

use std::cmp::Reverse;
use std::collections::HashMap;

use itertools::Itertools;

use super::{Awaited, Class, Evidence, Ground, Kind, List, Room, SAMPLE_FACTS};
use crate::store::{Subtree, busiest_subtree, in_fair_order};

impl List {
    /// Adds unstored rosters. A signer's highest two versions for a team come first. The lower ones get the places that
    /// are left, since a conflict can put them in force. If there are too many, each subtree keeps a fair share.
    pub(super) fn add_unstored(&mut self, new: impl IntoIterator<Item = Awaited>, most: usize, room: Room) {
        let old = self.facts.extract_if(.., |fact| fact.class() == Class::Unstored).collect_vec();
        let places = if room == Room::Ample { most } else { old.len().max(2 * SAMPLE_FACTS).min(most) };
        let mut all = old.into_iter().chain(new).unique_by(|fact| fact.id).collect_vec();
        all.sort_by_key(|fact| Reverse(fact.version()));
        let mut counts = HashMap::new();
        let (mut all, mut lower): (Vec<_>, Vec<_>) = all.into_iter().partition(|fact| {
            let place = (fact.chain.clone(), fact.roster().map(|(team, _)| team.clone()));
            *counts.entry(place).and_modify(|count| *count += 1).or_insert(1) <= 2
        });
        if all.len() > most {
            // Within each subtree, the quiet ones give way first.
            all.sort_by_key(Awaited::is_quiet);
            all = in_fair_order(all, 1, |fact| (&fact.chain, 1));
            all.truncate(most);
        }
        lower.sort_by_key(Awaited::is_quiet);
        let lower = in_fair_order(lower, 1, |fact| (&fact.chain, 1));
        let left = places.saturating_sub(all.len());
        self.facts.extend(all.into_iter().chain(lower.into_iter().take(left)));
    }

    pub(super) fn add(&mut self, fact: Awaited, most: usize) {
        let (all, class) = (&mut self.facts, fact.class());
        match all.iter().position(|old| old.covers(&fact)) {
            None => all.push(fact),
            Some(at) => {
                if let (Some(names), Kind::Revocations { names: Some(more), .. }) =
                    (all[at].names_mut(), fact.kind)
                {
                    names.extend(more);
                }
                all[at].ground.add(fact.ground);
                all[at].is_sample |= fact.is_sample;
                if all[at].declined_in.0.is_empty()
                    || (all[at].declined_in.1 == 0 && !fact.declined_in.0.is_empty())
                {
                    all[at].declined_in = fact.declined_in;
                }
            }
        }
        let alike = all.iter().positions(|fact| fact.class() == class).collect_vec();
        if alike.len() > most {
            // Those stay for good, and must not cost a roster its place that would decide now.
            if let Some(dormant) = alike.iter().find(|at| all[**at].is_dormant) {
                all.remove(*dormant);
                return;
            }
            let busiest = busiest_subtree(alike.iter().map(|at| &all[*at].chain));
            match class {
                // No root has two entries. One for the whole network would stop the answers below every root.
                Class::Revocations | Class::HeldBack if busiest.is_empty() => return,
                Class::Revocations => return self.widen_revocations(busiest),
                Class::HeldBack => return self.widen_held_back(busiest),
                _ => {}
            }
            let inside = alike.into_iter().filter(|at| busiest.holds(&all[*at].chain));
            // The newest of the lowest, so that a flood does not have the list written again and again.
            let least = inside.rev().min_by_key(|at| all[*at].version()).expect("the busiest has an entry");
            all.remove(least);
        }
    }

    /// For revocations that may have been awaited for longer than those that cover them. All cursors must be of one log.
    pub(super) fn add_earlier(&mut self, fact: Awaited, most: usize) {
        if let Some(old) = self.facts.iter_mut().find(|old| old.covers(&fact))
            && let (Kind::Revocations { since, .. }, Some(earlier)) = (&mut old.kind, fact.since())
        {
            *since = earlier.min(*since);
        }
        self.add(fact, most);
    }

    /// Replaces the entries for revocations in `subtree` by a single one, since dropping an entry would bring back a
    /// yes. The new entry has a time limit, since it may stop answers for the keys of sponsors that have revoked
    /// nobody. So the entries that have none stay if that leaves room, or a liar's reports could end them.
    fn widen_revocations(&mut self, subtree: Subtree) {
        let is_inside = |fact: &Awaited| fact.is_of_revocations() && subtree.holds(&fact.chain);
        let do_lasting_stay =
            self.facts.iter().filter(|fact| is_inside(fact) && !fact.is_lasting()).count() > 1;
        let is_replaced = |fact: &mut Awaited| is_inside(fact) && !(do_lasting_stay && fact.is_lasting());
        let replaced = self.facts.extract_if(.., is_replaced).collect_vec();
        let since = replaced.iter().filter_map(Awaited::since).min().unwrap_or(0);
        let has_proofs = replaced.iter().any(|it| it.is_lasting() || it.ground == Ground::TooManySponsors);
        let ground = if has_proofs { Ground::TooManySponsors } else { Ground::Unknown };
        self.facts.push(Awaited { ground, ..Awaited::revocations(subtree, since, None, Evidence::Passing) });
    }
}
