//! Runs the [cross-check](crate::meeting::leftovers::cross_check) once the first usual round is over. It fetches what it
//! finds as a round does, and rests while a second round is under way.

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;

use super::{Fetching, UnattachedSwap};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::leftovers::cross_check::{Asker, CheckMessage, Holder, Keys, Set};
use crate::meeting::leftovers::unattached_inquiry::FIRST_LISTED;
use crate::meeting::message::UnattachedMessage;
use crate::meeting::{Failure, Host, Result, Side};

#[derive(Default)]
pub(super) struct Checking {
    pub is_peer_able: bool,
    /// This side's sets, once it has told their sizes.
    pub holder: Option<Holder>,
    has_heard_sizes: bool,
    /// The peer's sets that have yet to be begun, with their sizes.
    unchecked: VecDeque<(Set, u32)>,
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
                let asker = check.asker.as_mut().filter(|_| check.is_waiting).ok_or(Failure::OUT_OF_TURN)?;
                asker.on_ranges(host.ledger, &ranges)?;
                self.useful_bytes += size_of_val(&ranges[..]) as u64;
                check.is_waiting = false;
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

    /// This side's next message, if one is due. Listing its keys can take seconds, so that waits until it `is_quiet`.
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
                check.unchecked.pop_front();
            } else if !is_quiet {
                return Ok(None);
            } else if let Some(next) = check.unchecked.pop_front() {
                let (keys, own_set) = self.lists_for(host, set)?;
                self.check.asker = Some(Asker::new(self.salt, self.peer, next, keys, own_set));
            }
        }
    }

    /// The keys to ask about, and this side's own `set`.
    fn lists_for(&self, host: &Host, set: Set) -> Result<(Keys, Keys)> {
        let (store, offer) = (host.ledger.store(), &self.offer);
        // With a whole device, the live keys are reconciled by their markers.
        let subkeys = (store.keep().is_some() && self.is_peer_partial).then(|| host.ledger.subkeys());
        let subkeys = subkeys.transpose()?.unwrap_or_default();
        let dead = (set != Set::Subkeys)
            .then(|| host.ledger.all_dead_keys(FIRST_LISTED, &host.pause()))
            .transpose()?;
        let dropped = store.dropped_keys()?;
        let is_unattached =
            |key: &ShortId| [&offer.keys, &offer.withheld].iter().any(|set| set.binary_search(key).is_ok());
        let is_inquired = |key: &ShortId| set == Set::Unattached && self.check.inquired.contains(key);
        let keys = (dead.iter().flat_map(|dead| &dead.unrevoked))
            .chain(dropped.iter().filter(|key| !is_unattached(key)))
            .chain(subkeys.unrevoked.iter())
            .filter(|key| !is_inquired(key));
        let keys = keys.copied().sorted_unstable().dedup().collect();
        Ok(match set {
            Set::Subkeys => (keys, subkeys.revoked),
            Set::Unattached => (keys, offer.keys.clone()),
            Set::Withheld => (keys, offer.withheld.clone()),
        })
    }
}
