//! A device that has told a peer of a full disk answers nothing about teams, until it has met that peer again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meetsync::fact::{Key, Scope};

use super::{Checked, Observer, Question, ensure};

#[derive(Clone, Default)]
pub struct GapWatch {
    /// The peers that it must still be waiting for, each with when the meeting began in which it told that peer.
    told: BTreeMap<Key, Duration>,
    /// All that it has ever met.
    met: BTreeSet<Key>,
    /// When a disk was last seen to be short of room, to fail or to be harmed, or the device died in a call.
    trouble_at: Option<Duration>,
    /// The second folder's names of rosters have been harmed.
    pub has_lost_names: bool,
    faults_seen: u64,
    was_harmed: bool,
    /// It may have lost or declined rosters that it cannot name. Other damage than to the log and to its lists does that
    /// only to the facts that come meanwhile.
    pub may_lack_unnamed: bool,
    has_harmed_log: bool,
}

impl GapWatch {
    /// That meeting may bring what the peer has held back.
    pub fn begins_meeting(&mut self, peer: Key) {
        self.told.remove(&peer);
        self.met.insert(peer);
    }

    /// Its file may be lost or never written, or its operator has spoken.
    pub fn may_be_forgotten(&mut self) {
        self.told.clear();
    }

    /// Such a store cannot stand in for lost names.
    pub fn note_unconfirmed(&mut self, now: Duration) {
        if std::mem::take(&mut self.has_lost_names) {
            (self.trouble_at, self.may_lack_unnamed) = (Some(now), true);
        }
    }

    pub(super) fn note_harm_to(&mut self, file: &str) {
        self.has_harmed_log |= file.starts_with("facts-");
        self.may_lack_unnamed |= ["awaited", "gap", "every file"].iter().any(|it| file.starts_with(it));
    }

    /// The second folder may not name all the rosters that the log has lost.
    pub fn doubt_names(&mut self) {
        self.may_lack_unnamed |= self.has_harmed_log;
    }

    /// `faults` is a count that grows with each, or `None` while one lasts.
    pub fn note_faults(&mut self, faults: Option<u64>, is_harmed: bool, now: Duration) {
        let has_failed = faults != Some(self.faults_seen);
        if has_failed || is_harmed != self.was_harmed {
            self.trouble_at = Some(now);
        }
        (self.faults_seen, self.was_harmed) = (faults.unwrap_or(self.faults_seen), is_harmed);
        self.may_lack_unnamed |= has_failed;
    }
}

impl Observer {
    /// Its store is about to be wiped, and its second folder names the rosters. If that may lack some, a gap may open.
    pub fn may_await_forgotten(&mut self, may_lack_names: bool) {
        let rosters =
            self.model.valid.values().chain(self.owed.values()).filter(|it| it.as_roster().is_some());
        self.maybe_awaited.extend(rosters.map(|fact| (fact.id(), fact.clone())));
        if may_lack_names {
            (self.gap.trouble_at, self.gap.may_lack_unnamed) = (Some(self.time.now()), true);
        }
    }

    /// It has said that its disk is full, in a meeting that `began` then.
    pub fn told_of_full_disk(&mut self, peer: Key, began: Duration) {
        if self.contacts.iter().filter(|it| it.peer == peer && it.began >= began).count() == 1 {
            self.gap.told.insert(peer, began);
        }
    }

    /// It has answered about `team`.
    pub(super) fn check_no_gap(&self, team: &Scope) -> Checked {
        let waited_for = self.gap.told.iter().find(|(_, began)| self.time.now() - **began < self.period);
        ensure!(Room, waited_for.is_none(), "it answers for {team}, and {waited_for:?} has held facts back");
        Ok(())
    }

    /// It has refused, since it has missed facts of `peer`, or facts that it cannot name.
    pub(super) fn check_gap(&self, question: &Question, peer: Option<Key>) -> Checked {
        ensure!(Room, question.team().is_some(), "{question:?} is about no team, and waits for missed facts");
        let has_cause = self.gap.trouble_at.is_some()
            && peer.map_or(self.gap.may_lack_unnamed, |it| self.gap.met.contains(&it));
        ensure!(Room, has_cause, "{question:?} waits for {peer:?}, and its disk has cost it nothing");
        let has_brought_all = self.contacts.iter().any(|contact| {
            Some(contact.peer) == peer
                && contact.is_whole.get()
                && Some(contact.began) > self.gap.trouble_at
                && !contact.warnings.borrow().lack_any()
        });
        ensure!(Room, !has_brought_all, "{question:?} waits for {peer:?}, after a complete meeting");
        Ok(())
    }
}
