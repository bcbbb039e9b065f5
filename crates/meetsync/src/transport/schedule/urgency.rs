//! Tells from what a device holds which news is urgent, and when that gets its [round](super::rounds).

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use itertools::Itertools;

use super::SHORTEST_PAUSE;
use super::rounds::Rounds;
use crate::fact::Key;
use crate::store::Subtree;
use crate::transport::Holdings;

/// The quotas for the network, a root, a key below a root, and any deeper key.
const REVOCATIONS: &[usize] = &[1024, 512, 32, 16];
const UNPLACED_REVOCATIONS: &[usize] = &[8];
/// The quotas for unattached revocations. Any admin can make those up, and each such round also dials the peers whose
/// beacons are alike.
const UNATTACHED: &[usize] = &[32, 16, 8, 4];
const OWN_DECISIONS: &[usize] = &[32];
/// The quota for others' enrollments and rosters. Every device that such news reaches has a round for it, and a large
/// network has such news all day long.
const OTHERS_DECISIONS: &[usize] = &[8];

/// What a round is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Round {
    Revocation,
    /// No beacon tells of a revocation that the store has not taken, or of an unattached one. So a peer with the same
    /// markers may lack it.
    UnstoredRevocation,
    OwnDecision,
    /// Its signer may have told everybody, so it is spread as a [rumor](super::entry::Rumor).
    OthersDecision,
}

pub struct Urgency {
    own_key: Key,
    revocations: Rounds,
    /// Those whose subtree is not known, as when the store cannot be read.
    unplaced_revocations: Rounds,
    unattached: Rounds,
    own_decisions: Rounds,
    others_decisions: Rounds,
    /// The keys whose revocations the store has not taken. Each is news once, or a disk that fails in every meeting
    /// would cause the next.
    unstored: BTreeSet<Key>,
    owes_unstored: bool,
}

impl Urgency {
    pub fn new(own_key: Key) -> Self {
        Self {
            own_key,
            revocations: Rounds::new(REVOCATIONS),
            unplaced_revocations: Rounds::new(UNPLACED_REVOCATIONS),
            unattached: Rounds::new(UNATTACHED),
            own_decisions: Rounds::new(OWN_DECISIONS),
            others_decisions: Rounds::new(OTHERS_DECISIONS),
            unstored: BTreeSet::new(),
            owes_unstored: false,
        }
    }

    pub fn note_revocations(&mut self, before: &Holdings, after: &Holdings, now: Duration) {
        for place in after.unattached.iter().filter(|place| !before.unattached.contains(place)) {
            self.unattached.ask(place.up_to(place.len() - 1), now);
        }
        let unstored = after.unstored.iter().filter(|(key, _)| self.unstored.insert(*key));
        let mut news = unstored.map(|(_, subtree)| subtree.as_ref()).collect_vec();
        self.owes_unstored |= !news.is_empty();
        if before.last_revocation != after.last_revocation || before.marks != after.marks {
            let known: HashSet<_> = before.recently_revoked.iter().collect();
            let stored = after.recently_revoked.iter().filter(|subtree| !known.contains(subtree));
            news.extend(stored.map(Some).pad_using(1, |_| None));
        }
        // It is charged to the sponsor, so that a thief cannot use up the round for its own revocation.
        for sponsor in news.into_iter().map(|subtree| subtree.map(|it| it.up_to(it.len() - 1))).unique() {
            match sponsor {
                Some(sponsor) => self.revocations.ask(sponsor, now),
                None => self.unplaced_revocations.ask(Subtree::default(), now),
            }
        }
    }

    /// Notes new enrollments and rosters. Their round waits a little, so that the facts of one command share it.
    pub fn note_decisions(&mut self, before: &Holdings, after: &Holdings, relays: bool, now: Duration) {
        let (before, after, soon) = (&before.decisions, &after.decisions, now + SHORTEST_PAUSE);
        let chain =
            after.membership.as_ref().filter(|_| after.membership != before.membership).map(|it| &it.1);
        let revoker = after.revocation.filter(|_| after.revocation != before.revocation).map(|it| it.1);
        let has_signed = after.own.is_some() && after.own != before.own;
        if has_signed
            || [chain.and_then(|chain| chain.last().copied()), revoker].contains(&Some(self.own_key))
        {
            self.own_decisions.ask(Subtree::default(), soon);
        } else if let Some(chain) = chain.filter(|_| relays) {
            self.others_decisions.ask(chain.clone(), soon);
        }
    }

    pub fn next_due(&self) -> Option<Duration> {
        let all = [
            &self.revocations,
            &self.unplaced_revocations,
            &self.unattached,
            &self.own_decisions,
            &self.others_decisions,
        ];
        all.into_iter().filter_map(Rounds::due).min()
    }

    /// The round that begins now, if any. It also serves for the pending rounds that are no more urgent.
    pub fn begin_round(&mut self, now: Duration) -> Option<Round> {
        let is_for_unattached = self.unattached.begin(now);
        let round =
            if is_for_unattached || self.revocations.begin(now) || self.unplaced_revocations.begin(now) {
                self.revocations.cancel();
                self.unplaced_revocations.cancel();
                if std::mem::take(&mut self.owes_unstored) || is_for_unattached {
                    Round::UnstoredRevocation
                } else {
                    Round::Revocation
                }
            } else if self.own_decisions.begin(now) {
                Round::OwnDecision
            } else {
                return self.others_decisions.begin(now).then_some(Round::OthersDecision);
            };
        self.own_decisions.cancel();
        self.others_decisions.cancel();
        Some(round)
    }
}
