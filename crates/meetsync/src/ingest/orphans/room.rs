//! The room for the orphans of keys of which no enrollment is held.
//!
//! A signature cannot be forged, so each counts against its signer and the keys above that. A subtree has half the
//! room of its sponsor's, so one thief leaves room for all others. Signers that are not known share one room.
//!
//! To a partial store every revoked subkey of another scope is such an orphan, and a whole bundle brings them all. So it
//! counts what the live members of other scopes have signed in **lanes** of their own.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use itertools::Itertools;

use super::Orphans;
use super::list::Known;
use crate::fact::{Key, Role};
use crate::store::{Result, Subtree, View};

/// Quiet revocations have rooms of their own, so many times smaller: 256 for a tablet, and 512 for a team.
const QUIET_PART: usize = 8;
const QUIET_PART_OF_STRANGERS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Main,
    /// Those above are few, and stay in the main one.
    TeamAdmins,
    Devices,
}

/// A signer's lane, and its first subtree.
type Place = (Lane, Subtree);

pub(super) struct Room<'a> {
    view: &'a View,
    is_for_quiet: bool,
    /// They are counted only once some room is needed.
    uncounted: Option<&'a Orphans>,
    /// Of each signer that has been looked up.
    places: HashMap<Key, Option<Place>>,
    by_signer: HashMap<Key, usize>,
    by_subtree: HashMap<Place, usize>,
    by_unknown: usize,
}

impl<'a> Room<'a> {
    pub fn new(view: &'a View, held: &'a Orphans) -> Self {
        Self::of(view, held, false)
    }

    pub fn of(view: &'a View, held: &'a Orphans, is_for_quiet: bool) -> Self {
        Self {
            view,
            is_for_quiet,
            uncounted: Some(held),
            places: HashMap::new(),
            by_signer: HashMap::new(),
            by_subtree: HashMap::new(),
            by_unknown: 0,
        }
    }

    pub fn count(&mut self) -> Result<()> {
        let Some(held) = self.uncounted.take() else { return Ok(()) };
        let unpaid = held.by_key.iter().filter_map(|(_, orphan)| match orphan.known {
            Known::Enrollment(_) => None,
            Known::Signer(signer, _) => Some((signer, false)),
            Known::SignerOfQuiet(signer) => Some((signer, true)),
        });
        let later = held.taken_since.iter().map(|(_, signer, is_quiet)| (*signer, *is_quiet));
        let all = unpaid.chain(later);
        let signers = all.filter(|(_, is_quiet)| *is_quiet == self.is_for_quiet).map(|(signer, _)| signer);
        for (count, signer) in signers.sorted().dedup_with_count() {
            let place = self.place_of(signer)?;
            self.charge(place, count);
        }
        Ok(())
    }

    /// Takes a place for an orphan by `signer`, and returns whether there was one.
    pub fn take(&mut self, signer: Option<Key>) -> Result<bool> {
        self.count()?;
        let place = signer.map(|signer| self.place_of(signer)).transpose()?.flatten();
        let fits = match (signer, &place) {
            (Some(signer), Some((lane, subtree))) => {
                // The main lane counts too, or a thief could empty its own again and again by revoking the signers.
                let has_room = |depth| {
                    let used =
                        [*lane, Lane::Main].map(|lane| self.by_subtree.get(&(lane, subtree.up_to(depth))));
                    used.into_iter().flatten().all(|used| *used < self.most_at(depth))
                };
                self.by_signer.get(&signer).is_none_or(|used| *used < self.view.caps().orphans_per_signer)
                    && (1..=subtree.len()).all(has_room)
            }
            _ => {
                self.by_unknown
                    < self.view.caps().orphans_of_strangers.div_ceil(if self.is_for_quiet {
                        QUIET_PART_OF_STRANGERS
                    } else {
                        1
                    })
            }
        };
        if fits {
            self.charge(place, 1);
        }
        Ok(fits)
    }

    fn most_at(&self, depth: usize) -> usize {
        self.view.caps().orphans_in_network.div_ceil(if self.is_for_quiet { QUIET_PART } else { 1 }) >> depth
    }

    fn place_of(&mut self, signer: Key) -> Result<Option<Place>> {
        Ok(match self.places.entry(signer) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(place_of(self.view, &signer)?).clone(),
        })
    }

    /// An operator, or a compaction, can leave more than there is room for. Only what fits counts further up, or one
    /// thief's flood would fill its region's room. The rest counts as by unknown signers, or a thief could empty that
    /// room again and again by enrolling the signer.
    fn charge(&mut self, signer: Option<Place>, all: usize) {
        let Some((key, (lane, subtree))) = signer.as_ref().and_then(|place| Some((place.1.last()?, place)))
        else {
            self.by_unknown += all;
            return;
        };
        let signed = add(self.by_signer.entry(*key).or_default(), all, self.view.caps().orphans_per_signer);
        // What overflows a lane counts in the main one, or a thief could empty that by enrolling fallen signers again.
        // Only the root's share is spared that, which the honest regions together exceed.
        let in_lane =
            if *lane == Lane::Main { 0 } else { self.fill(*lane, subtree, 2..=subtree.len(), signed) };
        self.fill(*lane, subtree, 1..=1, in_lane);
        self.by_unknown +=
            all - in_lane - self.fill(Lane::Main, subtree, 1..=subtree.len(), signed - in_lane);
    }

    /// Returns how many fit at all those `depths`.
    fn fill(&mut self, lane: Lane, subtree: &Subtree, depths: RangeInclusive<usize>, count: usize) -> usize {
        depths.rev().fold(count, |count, depth| {
            let most = self.most_at(depth);
            add(self.by_subtree.entry((lane, subtree.up_to(depth))).or_default(), count, most)
        })
    }
}

fn add(used: &mut usize, count: usize, most: usize) -> usize {
    let added = count.min(most - *used);
    *used += added;
    added
}

fn place_of(view: &View, signer: &Key) -> Result<Option<Place>> {
    let Some(subtree) = view.first_subtree(signer)? else { return Ok(None) };
    let mut lane = Lane::Main;
    if let Some(keep) = view.keep()
        && let Some(first) = view.first_enrollment(signer)?.filter(|_| subtree.len() > 1)
        && !keep.holds(&first.enrollment().scope)
        && !view.is_revoked(signer)?
        && view.is_enrolled(signer)?
    {
        lane = match first.enrollment().role {
            Role::Admin if subtree.len() == 2 => Lane::Main,
            Role::Admin => Lane::TeamAdmins,
            Role::Device | Role::Subkey => Lane::Devices,
        };
    }
    Ok(Some((lane, subtree)))
}
