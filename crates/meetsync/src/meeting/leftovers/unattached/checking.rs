//! Runs the [cross-check](crate::meeting::leftovers::cross_check) once the first usual round is over. It fetches what it
//! finds as a round does, and rests while a second round is under way.

use std::collections::{BTreeSet, VecDeque};

use super::{Fetching, UnattachedSwap};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::leftovers::cross_check::{
    AskedKeys, Asker, CheckMessage, Holder, Keys, RangeSummary, Set,
};
use crate::meeting::message::UnattachedMessage;
use crate::meeting::{Failure, Host, Result, Side};
use crate::store::Position;

#[derive(Default)]
pub(super) struct Checking {
    pub is_peer_able: bool,
    /// This side's sets, once it has told their sizes.
    pub holder: Option<Holder>,
    has_heard_sizes: bool,
    /// The peer's sets that have yet to be begun, with their sizes.
    unchecked: VecDeque<(Set, u32)>,
    /// The end of the view whose dead keys the first of those waits for.
    listing_to: Option<Position>,
    /// That set has been asked for as a whole, to see whether it is the same as this side's.
    is_compared: bool,
    owes_done: bool,
    /// The round has left some of the peer's unattached revocations unheard, and has inquired about these keys.
    pub has_unheard: bool,
    pub inquired: BTreeSet<ShortId>,
    asker: Option<Asker>,
    pub fetching: Fetching,
    /// A question is open. Its answer comes before any for a round that has begun since.
    pub is_waiting: bool,
    /// This side had no room for a set.
    pub has_skipped: bool,
}

impl Checking {
    pub fn is_done(&self) -> bool {
        !self.owes_done && self.holder.as_ref().is_none_or(|holder| holder.is_peer_done)
    }

    fn leave_first_set(&mut self) {
        self.unchecked.pop_front();
        (self.listing_to, self.is_compared) = (None, false);
    }

    /// Whether the peer's unattached revocations are still to be checked.
    pub fn is_due(&self) -> bool {
        self.unchecked.iter().any(|(set, _)| *set == Set::Unattached)
    }

    pub fn is_of_withheld(&self) -> bool {
        self.is_waiting && self.asker.as_ref().is_some_and(|asker| asker.set == Set::Withheld)
    }

    pub fn memory_bytes(&self) -> usize {
        2 * size_of::<ShortId>() * (self.inquired.len() + self.fetching.len())
            + self.asker.as_ref().map_or(0, Asker::memory_bytes)
    }
}

impl UnattachedSwap {
    /// What goes ahead of this side's first usual offer. It `has_more` if the peer may not hear all of that.
    pub(super) fn offer_check(&mut self, host: &Host, has_more: bool) -> Result<Option<UnattachedMessage>> {
        if !self.check.is_peer_able || self.check.holder.is_some() {
            return Ok(None);
        }
        let subkeys = if self.names_subkeys && self.is_peer_partial {
            host.ledger.subkeys()?.revoked
        } else {
            Keys::default()
        };
        let are_subkeys_named = subkeys.iter().all(|key| self.subkeys.keys.contains(key));
        let holder = self.check.holder.insert(Holder::new([
            if are_subkeys_named { Keys::default() } else { subkeys },
            if has_more { self.offer.keys.clone() } else { Keys::default() },
            self.offer.withheld.clone(),
        ]));
        // From these the follower learns that the leader is able too.
        Ok((self.side == Side::Listener || !holder.is_peer_done)
            .then(|| UnattachedMessage::Check(holder.sizes())))
    }

    pub(super) fn hear_check(
        &mut self,
        host: &Host,
        message: CheckMessage,
    ) -> Result<Vec<UnattachedMessage>> {
        let check = &mut self.check;
        let holder = check.holder.as_mut().filter(|holder| !holder.is_peer_done).ok_or(Failure::OUT_OF_TURN);
        match message {
            CheckMessage::Able => check.is_peer_able = true,
            CheckMessage::Sizes(_) if check.has_heard_sizes => return Err(Failure::OUT_OF_TURN),
            CheckMessage::Sizes(sizes) => {
                let sets = [Set::Subkeys, Set::Unattached, Set::Withheld].into_iter().zip(sizes);
                check.unchecked = sets.filter(|(_, size)| *size > 0).collect();
                check.owes_done = !check.unchecked.is_empty();
                (check.is_peer_able, check.has_heard_sizes) = (true, true);
            }
            CheckMessage::WantRanges(set, bits) => {
                let ranges = holder?.sum_up(set, bits)?;
                self.useful_bytes += size_of_val(&ranges.0[..]) as u64;
                return Ok(vec![UnattachedMessage::Check(CheckMessage::Ranges(ranges))]);
            }
            CheckMessage::Ranges(List(ranges)) => {
                self.on_ranges(host, &ranges)?;
                self.useful_bytes += size_of_val(&ranges[..]) as u64;
            }
            CheckMessage::Ask { set, named, hinted, hints } => {
                let (keys, bytes) = holder?.answer(&self.salt, set, [&named.0, &hinted.0], &hints.0)?;
                self.useful_bytes += bytes as u64;
                return Ok(vec![UnattachedMessage::Found { keys, pages: List::default() }]);
            }
            CheckMessage::Done => holder?.is_peer_done = true,
        }
        Ok(Vec::new())
    }

    fn on_ranges(&mut self, host: &Host, ranges: &[RangeSummary]) -> Result<()> {
        if !std::mem::take(&mut self.check.is_waiting) {
            return Err(Failure::OUT_OF_TURN);
        }
        match (&mut self.check.asker, self.check.unchecked.front(), ranges) {
            (Some(asker), ..) => asker.on_ranges(host.ledger, ranges)?,
            (None, Some(&(set, _)), [whole]) => {
                if RangeSummary::of(&self.own_set(host, set)?) == *whole {
                    self.check.leave_first_set();
                }
            }
            _ => return Err(Failure::OUT_OF_TURN),
        }
        Ok(())
    }

    pub(super) fn on_found_by_check(&mut self, host: &Host, found: &[ShortId]) -> Result<()> {
        let (view, check) = (host.view()?, &mut self.check);
        let is_revoked = |key: &ShortId| Ok(view.revoking_any(key)?.next().transpose()?.is_some());
        let asker = check.asker.as_mut().ok_or(Failure::OUT_OF_TURN)?;
        let (lacked, bytes) = asker.on_found(host.ledger, found, is_revoked)?;
        check.fetching.wanted.extend(lacked.into_iter().filter(|key| self.asked.insert(*key)));
        self.useful_bytes += bytes as u64;
        check.is_waiting = false;
        Ok(())
    }

    /// This side's next message, if one is due. Listing its keys can take seconds, so each call does one
    /// piece of that, and only if it `is_quiet`.
    pub(super) fn check_on(&mut self, host: &Host, is_quiet: bool) -> Result<Option<UnattachedMessage>> {
        if !self.check.owes_done || self.check.is_waiting || self.rounds == 0 || self.round.is_some() {
            return Ok(None);
        }
        loop {
            let check = &mut self.check;
            let set = check.asker.as_ref().map(|asker| asker.set).or(check.unchecked.front().map(|it| it.0));
            let Some(set) = set else {
                check.owes_done = false;
                return Ok(Some(UnattachedMessage::Check(CheckMessage::Done)));
            };
            // The withheld ones may be a revoked thief's junk, which must use up neither the reserve nor the room for names.
            let lacks_room =
                set == Set::Withheld && (check.has_skipped || host.ledger.store().is_low_on_space());
            if lacks_room || self.is_disk_full {
                (check.asker, check.fetching, check.has_skipped) = (None, Fetching::default(), true);
                check.unchecked.clear();
            } else if let Some(asker) = &mut check.asker {
                let question =
                    check.fetching.next_want().or_else(|| asker.ask().map(UnattachedMessage::Check));
                if question.is_some() {
                    check.is_waiting = true;
                    return Ok(question);
                }
                check.asker = None;
            } else if set == Set::Unattached && !check.has_unheard {
                check.leave_first_set();
            } else if !is_quiet {
                return Ok(None);
            } else if let Some(&next) = check.unchecked.front() {
                let own_set = self.own_set(host, set)?;
                if let Some(keys) = self.keys_for(host, set)? {
                    self.check.leave_first_set();
                    self.check.asker = Some(Asker::new(self.salt, self.peer, next, keys, own_set));
                } else if own_set.len() == next.1 as usize && !self.check.is_compared {
                    // If the two sets are the same, the rest of the listing is needless.
                    (self.check.is_compared, self.check.is_waiting) = (true, true);
                    return Ok(Some(UnattachedMessage::Check(CheckMessage::WantRanges(set, 0))));
                } else {
                    return Ok(Some(self.still_listing()));
                }
            }
        }
    }

    /// With a whole device, the live keys are reconciled by their markers.
    fn checks_subkeys(&self, host: &Host) -> bool {
        host.ledger.store().keep().is_some() && self.is_peer_partial
    }

    fn own_set(&self, host: &Host, set: Set) -> Result<Keys> {
        Ok(match set {
            Set::Subkeys if self.checks_subkeys(host) => host.ledger.subkeys()?.revoked,
            Set::Subkeys => Keys::default(),
            Set::Unattached => self.offer.keys.clone(),
            Set::Withheld => self.offer.withheld.clone(),
        })
    }

    /// The keys to ask about, or `None` while the dead ones are being listed.
    fn keys_for(&mut self, host: &Host, set: Set) -> Result<Option<AskedKeys>> {
        let mut keys = AskedKeys::default();
        if set != Set::Subkeys {
            let wanted = *self.check.listing_to.get_or_insert(host.view()?.end());
            let Some(dead) = host.ledger.all_dead_keys(wanted, &host.pause())? else { return Ok(None) };
            keys.dead = dead;
        }
        if self.checks_subkeys(host) {
            keys.subkeys = host.ledger.subkeys()?.unrevoked;
        }
        if set == Set::Unattached {
            keys.inquired = std::mem::take(&mut self.check.inquired);
        }
        keys.dropped = host.ledger.store().dropped_keys()?.all();
        keys.unattached = [self.offer.keys.clone(), self.offer.withheld.clone()];
        Ok(Some(keys))
    }
}
