//! Tracks the subtrees that each side knows to be full.
//!
//! Each side tells the other, so that facts which were declined once are not sent again. Being full does not
//! itself exclude a subtree: two devices that hold the same facts in it still agree on it.

use std::collections::BTreeSet;

use itertools::Itertools;

use crate::ingest::{MAX_NAMED_KEYS, Overflow, SAMPLE_FACTS};
use crate::meeting::codec::List;
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::message::Message;
use crate::meeting::{Host, Result};
use crate::store::{Subtree, SubtreeSet};

#[derive(Default)]
pub struct FullSubtrees {
    /// This side's list, as the peer has been told it. A subtree leaves it only when it has room again.
    here: Vec<Overflow>,
    at_peer: Vec<Subtree>,
    /// Where the peer has declined facts in this meeting, or would have.
    declined: SubtreeSet,
    /// Where this side has. `here` can lack those, since the device remembers only a few subtrees as full.
    declined_here: Vec<Subtree>,
}

/// A change to this side's list, which the peer must be told.
pub struct Change {
    pub has_room_again: bool,
}

impl FullSubtrees {
    pub fn here(&self) -> impl Iterator<Item = &Subtree> {
        self.here.iter().map(|overflow| &overflow.subtree)
    }

    /// A subtree that holds `chain`, and that the peer knows to be full.
    pub fn at_peer(&self, chain: &Subtree) -> Option<&Subtree> {
        self.at_peer.iter().find(|full| full.holds(chain))
    }

    /// This list is never widened. Revocations are held back in these subtrees, and the peer probes only
    /// those that it has heard of. Leaving one off the list only costs some facts sent in vain.
    pub fn note_declined(&mut self, subtree: &Subtree) {
        if self.declined.len() < MAX_NAMED_SUBTREES {
            self.declined.insert(subtree, MAX_NAMED_SUBTREES);
        }
    }

    /// The widest is kept for each subtree that is `left_out`, which bounds them.
    pub fn note_declined_here(&mut self, subtrees: &BTreeSet<Subtree>, left_out: &[Subtree]) {
        let all = std::mem::take(&mut self.declined_here).into_iter().chain(subtrees.iter().cloned());
        let place = |full: &Subtree| left_out.iter().position(|left| left.holds(full));
        self.declined_here = all.sorted_by_key(|full| full.len()).unique_by(place).collect();
    }

    /// Whether `left` is left out for the peer's sake, although this side has room there.
    pub fn is_only_at_peer(&self, left: &Subtree) -> bool {
        // A full subtree inside it explains nothing: a thief can fill its own, and the list may have been widened.
        !self.is_full_here(left)
    }

    fn is_full_here(&self, subtree: &Subtree) -> bool {
        self.here().chain(&self.declined_here).any(|full| full.holds(subtree))
    }

    pub fn declined_around(&self, chain: &Subtree) -> Option<&Subtree> {
        self.declined.iter().find(|declined| declined.holds(chain))
    }

    pub fn all_at_peer(&self) -> impl Iterator<Item = &Subtree> {
        self.at_peer.iter().chain(self.declined.iter())
    }

    pub fn forget_declined(&mut self) {
        (self.declined, self.declined_here) = Default::default();
    }

    pub fn is_any_at_peer(&self) -> bool {
        !(self.at_peer.is_empty() && self.declined.is_empty())
    }

    pub fn on_both_sides(&self, chain: &Subtree) -> Option<Subtree> {
        self.here().find(|full| full.holds(chain) && self.at_peer.contains(full)).cloned()
    }

    /// Takes the peer's list, and says whether a subtree has room again.
    pub fn hear(&mut self, subtrees: Vec<Subtree>) -> bool {
        let before = std::mem::replace(&mut self.at_peer, subtrees);
        before.iter().any(|subtree| !self.at_peer.contains(subtree))
    }

    /// Brings this side's list up to date.
    pub fn update(&mut self, host: &Host) -> Result<Option<Change>> {
        let (view, before) = (host.view()?, self.here.len());
        for overflow in std::mem::take(&mut self.here) {
            if host.ledger.is_still_full(&view, &overflow)? {
                self.here.push(overflow);
            }
        }
        let kept = self.here.len();
        for overflow in host.ledger.known_full(&view)? {
            if self.here.len() < MAX_NAMED_SUBTREES && self.here().all(|full| *full != overflow.subtree) {
                self.here.push(overflow);
            }
        }
        let has_changed = (kept, self.here.len()) != (before, before);
        Ok(has_changed.then_some(Change { has_room_again: kept < before }))
    }
}

/// Tells a peer for which rosters this side is no witness: those that it has no room for, or awaits.
pub fn lacking(host: &Host) -> Result<impl Iterator<Item = Message> + use<>> {
    let rosters = host.read()?.lacked_rosters(MAX_NAMED_SUBTREES);
    let lacks = (!rosters.is_empty()).then_some(Message::Lacks(List(rosters)));
    // With more, the busiest are named by a wider subtree.
    let mut full = SubtreeSet::default();
    for subtree in host.ledger.without_room(&host.view()?)?.iter() {
        full.insert(subtree, MAX_NAMED_SUBTREES);
    }
    let no_room = (!full.is_empty()).then(|| Message::NoRoom(full.iter().cloned().collect()));
    Ok(no_room.into_iter().chain(lacks))
}

/// How many revoked keys are sent into the subtree around `chain`: enough to fill the peer's list of those. But two devices
/// that are both full would swap a thief's junk in every meeting. The peer awaits the rest (`left_behind`).
pub fn most_revoked(full: &FullSubtrees, chain: &Subtree) -> usize {
    if full.on_both_sides(chain).is_some() { SAMPLE_FACTS } else { MAX_NAMED_KEYS + 1 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;

    #[test]
    fn full_tablets_never_speak_for_their_team() {
        let chain = |keys: &[u8]| Subtree::from_iter(keys.iter().map(|key| Key([*key; 32])));
        let (team, tablet, other) = (chain(&[0, 1]), chain(&[0, 1, 2]), chain(&[0, 1, 3]));
        for declined in [&team, &other] {
            let (mut full, left_out) = (FullSubtrees::default(), std::slice::from_ref(&team));
            full.note_declined_here(&[tablet.clone()].into(), left_out);
            full.note_declined(&tablet);
            assert!(full.is_only_at_peer(&team));
            full.note_declined(declined);
            assert!(full.is_only_at_peer(&team));
            full.note_declined_here(&[declined.clone()].into(), left_out);
            assert_eq!(full.is_only_at_peer(&team), *declined != team);
        }
    }

    #[test]
    fn the_declined_subtrees_are_never_widened() {
        let (mut full, puppet) =
            (FullSubtrees::default(), |byte| Subtree::from_iter([0, 1, byte].map(|byte| Key([byte; 32]))));
        (0..100).for_each(|byte| full.note_declined(&puppet(byte)));
        assert_eq!(
            (0..=255).filter(|byte| full.declined_around(&puppet(*byte)).is_some()).count(),
            MAX_NAMED_SUBTREES
        );
    }
}
