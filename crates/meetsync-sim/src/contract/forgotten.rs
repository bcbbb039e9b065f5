//! Promise 5, after a wipe, a restore or damage: for one period, no older roster answers in the place of one that it has held.

use meetsync::fact::{Fact, Scope};
use meetsync_testkit::Model;

use super::{Kept, Limit, Record, promise};

impl Record {
    /// Its store has lost some of the facts that it had `listed`.
    pub(super) fn note_forgotten(&mut self, listed: &Model, is_lost: impl Fn(&Fact) -> bool) {
        let is_named = |fact: &&Fact| self.terms.has_second_disk && fact.as_roster().is_some();
        for fact in listed.live().filter(is_named).filter(|fact| is_lost(fact)) {
            self.lost_rosters.push(fact.clone());
            self.forgotten.push((self.time.now(), listed.chain(fact).collect(), fact.clone()));
        }
    }

    /// It has answered about `team`.
    pub(super) fn check_nothing_forgotten(&self, team: &Scope) -> Kept {
        let lowest = self.held.roster(team).map(|(version, _)| version);
        let decides = |version| Some(version) > lowest && !self.held.conflicts(team).contains(&version);
        for (at, chain, fact) in &self.forgotten {
            let is_due = fact.as_roster().is_some_and(|it| it.team == *team && decides(it.version))
                && self.time.now() - *at < self.terms.period
                && !self.held.holds(fact)
                && self.held.none_revoked(chain);
            promise!(
                self,
                NoWrongRoster,
                !is_due
                    || self.excuse(Limit::C, self.has_had_second_disk_harmed, fact)
                    || self.excuse(Limit::A, self.disks.failures > 0, fact),
                "answers for {team} without {fact:?}, which it has held"
            );
        }
        Ok(())
    }
}
