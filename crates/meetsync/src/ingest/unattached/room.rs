//! The room for the revocations of keys of which no enrollment is held.
//!
//! A signature cannot be forged, so each revocation counts against its signer and the keys above that. A subtree has
//! half the room of its sponsor's, so one thief leaves room for all others. Signers that are not known share one room.
//! One signer has a small part of its subtree's room. On a partial store a root or a coordinator has half, since her
//! revoked subkeys take room there too.
//!
//! To a partial store, every revocation of another scope's subkey is of this kind, and a whole bundle brings them all.
//! So the revocations that came while their signer was a live member of another scope are counted separately, in
//! **lanes**. The lane follows from the order of the log, so no later fact changes it. A thief can empty no lane, and
//! the main lane is still free when a signer is revoked.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::Unattached;
use super::list::{Known, UnattachedRevocation};
use super::table::UnattachedTable;
use crate::fact::{Key, Role};
use crate::store::{Position, Result, Subtree, View};

/// Quiet revocations have rooms of their own, which are this many times smaller: 256 for a tablet, and 512 for a team.
const QUIET_PART: usize = 8;
const QUIET_PART_OF_STRANGERS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Main,
    /// The admins above these are few, and stay in the main lane.
    TeamAdmins,
    Devices,
}

/// A signer of which an enrollment is held, or a root.
struct Signer {
    key: Key,
    first_subtree: Subtree,
    known_since: Position,
    is_root_or_coordinator: bool,
    /// This lane applies to certain parts of the log, and the main lane to all others.
    lane: Lane,
    was_live: Vec<Range<Position>>,
}

/// The known signers of the unattached revocations that are held, each with the end of the log when it was looked up.
/// No later fact changes the room of an unattached revocation from before that. A meeting counts the room anew for each
/// of its messages.
#[derive(Default)]
pub(super) struct KnownSigners(RefCell<HashMap<Key, (Position, Arc<Signer>)>>);

pub(super) struct Room<'a> {
    view: &'a View,
    is_for_quiet: bool,
    /// The held revocations. They are counted only once some room is needed.
    uncounted: Option<&'a Unattached>,
    /// Those that have been looked up.
    signers: HashMap<Key, Option<Arc<Signer>>>,
    by_signer: HashMap<(Lane, Key), usize>,
    by_subtree: HashMap<(Lane, Subtree), usize>,
    by_unknown: usize,
}

impl<'a> Room<'a> {
    pub fn new(view: &'a View, held: &'a Unattached) -> Self {
        Self::of(view, held, false)
    }

    pub fn of(view: &'a View, held: &'a Unattached, is_for_quiet: bool) -> Self {
        Self {
            view,
            is_for_quiet,
            uncounted: Some(held),
            signers: HashMap::new(),
            by_signer: HashMap::new(),
            by_subtree: HashMap::new(),
            by_unknown: 0,
        }
    }

    pub fn count(&mut self) -> Result<()> {
        let Some(held) = self.uncounted.take() else { return Ok(()) };
        let unpaid =
            held.by_key.iter().filter(|(key, _)| !held.dropped.has(&key.0.as_chunks().0[0])).filter_map(
                |(_, unattached_revocation)| match unattached_revocation.known {
                    Known::Enrollment(_) => None,
                    Known::Signer(signer, ..) => Some((unattached_revocation.revoked_at, signer, false)),
                    Known::SignerOfQuiet(signer) => Some((unattached_revocation.revoked_at, signer, true)),
                },
            );
        let all = unpaid.chain(held.taken_since.iter().copied());
        let mut by_strangers = Vec::new();
        for (at, key, is_quiet) in all {
            if is_quiet != self.is_for_quiet {
                continue;
            }
            match self.signer_of_held(&held.signers, key, at)? {
                Some(signer) if signer.known_since <= at => _ = self.charge(&signer, at),
                signer => by_strangers.push((at, signer)),
            }
        }
        // A revocation that finds no other room stays in the room for unknown signers. Otherwise a thief could empty
        // that room by enrolling the signer.
        for (at, signer) in by_strangers {
            self.by_unknown += usize::from(!signer.is_some_and(|signer| self.charge(&signer, at)));
        }
        Ok(())
    }

    /// Takes a place for an unattached revocation by `signer`, and returns whether there was one.
    pub fn take(&mut self, signer: Option<Key>) -> Result<bool> {
        self.count()?;
        let (caps, now) = (self.view.caps(), self.view.end());
        let Some(signer) = signer.map(|key| self.signer(key)).transpose()?.flatten() else {
            let part = if self.is_for_quiet { QUIET_PART_OF_STRANGERS } else { 1 };
            return Ok(take_one(&mut self.by_unknown, caps.unattached_of_strangers.div_ceil(part)));
        };
        let (lane, subtree) = (signer.lane_at(now), &signer.first_subtree);
        let has_room = |depth| {
            self.by_subtree.get(&(lane, subtree.up_to(depth))).is_none_or(|used| *used < self.most_at(depth))
        };
        let fits = self.by_signer.get(&(lane, signer.key)).is_none_or(|used| *used < self.most_by(&signer))
            && (1..=subtree.len()).all(has_room);
        if fits {
            self.charge(&signer, now);
        }
        Ok(fits)
    }

    fn most_by(&self, signer: &Signer) -> usize {
        let usual = self.view.caps().unattached_per_signer;
        let has_half = signer.is_root_or_coordinator && !self.is_for_quiet && self.view.keep().is_some();
        if has_half { usual.max(self.most_at(signer.first_subtree.len()) / 2) } else { usual }
    }

    fn most_at(&self, depth: usize) -> usize {
        self.view.caps().unattached_in_network.div_ceil(if self.is_for_quiet { QUIET_PART } else { 1 })
            >> depth
    }

    fn signer_of_held(
        &mut self,
        known: &KnownSigners,
        key: Key,
        at: Position,
    ) -> Result<Option<Arc<Signer>>> {
        let mut known = known.0.borrow_mut();
        if let Some((_, signer)) = known.get(&key).filter(|(as_of, _)| at < *as_of) {
            return Ok(Some(signer.clone()));
        }
        let signer = self.signer(key)?;
        known.extend(signer.clone().map(|signer| (key, (self.view.end(), signer))));
        Ok(signer)
    }

    fn signer(&mut self, key: Key) -> Result<Option<Arc<Signer>>> {
        Ok(match self.signers.entry(key) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(Signer::find(self.view, key)?.map(Arc::new)).clone(),
        })
    }

    /// Returns whether it fits. An operator, or a compaction, can leave more than there is room for. Only what fits counts
    /// further up, or one thief's flood would fill its region's room.
    fn charge(&mut self, signer: &Signer, at: Position) -> bool {
        let (lane, subtree) = (signer.lane_at(at), &signer.first_subtree);
        let most = self.most_by(signer);
        take_one(self.by_signer.entry((lane, signer.key)).or_default(), most)
            && (1..=subtree.len()).rev().all(|depth| {
                let most = self.most_at(depth);
                take_one(self.by_subtree.entry((lane, subtree.up_to(depth))).or_default(), most)
            })
    }
}

/// The unattached revocations that are offered. A signer has more quiet ones than its room only if a refused thief has
/// planted them, and their keys' enrollments have been dropped since. Those stay behind, since a peer may hold the
/// enrollments and take all.
pub(super) fn offered<'a>(
    view: &View,
    all: &'a UnattachedTable,
) -> Result<impl Iterator<Item = (&'a Key, &'a UnattachedRevocation)> + use<'a>> {
    let signer_of_quiet = |unattached_revocation: &UnattachedRevocation| {
        if let Known::SignerOfQuiet(signer) = unattached_revocation.known { Some(signer) } else { None }
    };
    let (mut planters, mut strangers, mut by_strangers) = (HashSet::new(), Vec::new(), 0);
    for (count, signer) in all.iter().filter_map(|(_, it)| signer_of_quiet(it)).sorted().dedup_with_count() {
        if view.first_subtree(&signer)?.is_none() {
            strangers.push(signer);
            by_strangers += count;
        } else if count > view.caps().unattached_per_signer {
            planters.insert(signer);
        }
    }
    if by_strangers > view.caps().unattached_of_strangers.div_ceil(QUIET_PART_OF_STRANGERS) {
        planters.extend(strangers);
    }
    Ok(all.iter().filter(move |(_, it)| signer_of_quiet(it).is_none_or(|signer| !planters.contains(&signer))))
}

fn take_one(used: &mut usize, most: usize) -> bool {
    let fits = *used < most;
    *used += usize::from(fits);
    fits
}

impl Signer {
    fn find(view: &View, key: Key) -> Result<Option<Self>> {
        let in_main = |first_subtree, known_since| Self {
            key,
            first_subtree,
            known_since,
            is_root_or_coordinator: true,
            lane: Lane::Main,
            was_live: Vec::new(),
        };
        if view.roots().contains(&key) {
            return Ok(Some(in_main(Subtree::from_iter([key]), 0)));
        }
        let Some(first) = view.first_enrollment(&key)? else { return Ok(None) };
        let (mut signer, role) = (in_main(first.subtree(), first.at), first.enrollment().role);
        signer.is_root_or_coordinator = role == Role::Admin && first.chain.len() == 1;
        if view.keep().is_some_and(|keep| !keep.holds(&first.enrollment().scope)) {
            signer.lane = match role {
                Role::Admin if signer.is_root_or_coordinator => Lane::Main,
                Role::Admin => Lane::TeamAdmins,
                Role::Device | Role::Subkey => Lane::Devices,
            };
            // Those in one role keep their order, so no later one takes the place of these.
            for record in view.enrollments_as(&key, role)?.take(view.caps().further_enrollments) {
                let Some(link) = view.link_from(record?)? else { continue };
                let mut fell_at = Position::MAX;
                for above in link.subtree().iter() {
                    fell_at = fell_at.min(view.revoked_at(above)?.unwrap_or(fell_at));
                }
                let since = if link.at == first.at { 0 } else { link.at };
                signer.was_live.push(since..fell_at);
            }
        }
        Ok(Some(signer))
    }

    fn lane_at(&self, at: Position) -> Lane {
        if self.was_live.iter().any(|part| part.contains(&at)) { self.lane } else { Lane::Main }
    }
}
