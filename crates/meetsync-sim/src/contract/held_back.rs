//! Promises 5 and 12, after a full disk: what a peer had to hold back is not passed over, and is waited for no longer
//! than need be.

use std::rc::Rc;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Scope};

use super::meeting::Met;
use super::{Kept, Limit, Record, promise};

impl Record {
    /// It has reported that facts were declined in `met`, and only its own disk has given trouble.
    pub(super) fn declined_in(&mut self, met: &Rc<Met>) {
        if !self.held_back_in.iter().any(|it| Rc::ptr_eq(it, met)) {
            self.held_back_in.push(met.clone());
        }
    }

    /// Its operator has declared that it lacks nothing.
    pub fn declared_handed_in(&mut self) {
        self.held_back_in.clear();
        self.forgotten.clear();
    }

    /// It has answered about `team`. For one period it must lack no deciding roster that such a peer held.
    pub(super) fn check_nothing_held_back(&self, team: &Scope) -> Kept {
        let lowest = self.held.roster(team).map_or(0, |(version, _)| version);
        let decides = |fact: &&Fact| {
            fact.as_roster().is_some_and(|it| it.team == *team && it.version >= lowest)
                && !self.held.holds(fact)
        };
        for met in self.held_back_in.iter().filter(|met| self.time.now() - met.began < self.terms.period) {
            for fact in met.peer_held.live().filter(decides) {
                let chain = met.peer_held.chain(fact).collect_vec();
                let mut later = self.offers.iter().filter(|it| it.peer == met.peer && it.began >= met.began);
                let is_gone = |it: &Rc<Met>| {
                    let holds = it.peer_holds.borrow();
                    !it.is_honest
                        || !it.peer_held.holds(fact)
                        || !holds.holds(fact)
                        || !holds.none_revoked(&chain)
                };
                let is_due = self.held.none_revoked(&chain) && !later.any(is_gone);
                // A disk that has failed may have kept no trace of that meeting.
                let is_untraced = self.disks.failures > 0 && self.started_at >= met.began;
                promise!(
                    self,
                    NoWrongRoster,
                    !is_due
                        || self.excuse(Limit::E, self.has_been_cramped, fact)
                        || self.excuse(Limit::A, is_untraced, fact),
                    "answers for {team} without {fact:?}, which was held back from its full disk"
                );
            }
        }
        Ok(())
    }

    /// Whether it can be true that it waits for facts of `peer`, or for facts that it cannot name.
    pub(super) fn may_have_missed(&self, peer: Option<Key>) -> bool {
        let has_brought_all = |met: &Rc<Met>| {
            met.is_whole.get() && met.upsets == self.upsets && !met.warnings.borrow().lack_any()
        };
        let with_peer = || self.offers.iter().filter(|met| Some(met.peer) == peer);
        (self.may_suspect_disk() || self.may_have_lost_past)
            && (peer.is_none() || (with_peer().next().is_some() && !with_peer().any(has_brought_all)))
    }
}
