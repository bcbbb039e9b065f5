//! The judge can fail: made-up meetings, each of which the dialer calls complete.

use meetsync::meeting::Report;
use tempfile::TempDir;

use super::*;
use crate::ledger::set_of;
use crate::scenario::Scenario;
use crate::script::Action;
use crate::world::Cache;

/// `d0` dials `d1`, whom it enrolled. The admins `d4`, `d8` and `d12` are elsewhere.
const SCENARIO: &str = r#"{"scenario": "judge", "world": {"regions": 1, "teams": 4, "team_size": 4, "facts": 100}, "nodes": 2}
{"do": "flood", "by": "d4", "count": 2000, "shape": "enrollments", "to": "d1"}
{"do": "revoke", "by": "c0", "key": "d4", "name": "flooder revoked"}
{"do": "enroll", "by": "d4", "key": "shared", "role": "device", "name": "under the flooder"}
{"do": "enroll", "by": "d12", "key": "shared", "role": "device", "name": "second sponsor"}
{"do": "revoke", "by": "d4", "key": "shared", "name": "accepted"}
{"do": "revoke", "by": "d4", "key": "d5", "name": "not accepted"}
{"do": "enroll", "by": "d8", "key": "spare", "role": "device", "name": "by the thief"}
{"do": "revoke", "by": "c0", "key": "d8", "name": "thief revoked"}
{"do": "revoke", "by": "root0", "key": "c0", "name": "coordinator revoked"}
{"do": "revoke", "by": "d0", "key": "d1", "name": "listener revoked"}"#;

struct Judge {
    script: Script,
    _cache: TempDir,
}

impl Judge {
    fn new() -> Self {
        let cache = TempDir::new().unwrap();
        let scenario = Scenario::parse(SCENARIO).unwrap();
        let script = Script::prepare(&scenario, 1.0, &Cache::at(cache.path()).unwrap()).unwrap();
        Self { script, _cache: cache }
    }

    fn facts(&self, names: &[&str]) -> FactSet {
        let named = |name: &&str| {
            self.script.steps.iter().find_map(|step| match &step.action {
                Action::Flood { facts, .. } if *name == "flood" => Some(set_of(facts.clone())),
                Action::Give { facts, .. } if facts[0].0 == *name => Some([facts[0].1].into()),
                _ => None,
            })
        };
        names.iter().flat_map(|name| named(name).unwrap()).collect()
    }

    /// A side that held the world and `before`, and gained `midway` while it was in other meetings too.
    fn side(&self, node: usize, before: &[&str], midway: &[&str]) -> Side {
        let mut disk = Disk::of_world(&self.script, 0);
        disk.held |= self.facts(before);
        let after = &disk.held | self.facts(midway);
        Side { after, was_read: true, was_alone: false, ..Side::new(self.script.nodes[node], &disk) }
    }

    fn observe(&self, sides: [Side; 2]) -> Observation<'_> {
        let link = Some((Instant::now(), Traffic { bytes: [1, 1], ..Traffic::default() }));
        let claim = Some(Report { outcome: Claim::Complete, ..Report::default() });
        Observation::among_others(&self.script, sides, Call { link, claim })
    }

    /// The outcome, and whether the promises held, if both held `common` and the listener `left_behind` too.
    fn judge(&self, common: &[&str], left_behind: &[&str], midway: [&[&str]; 2]) -> (Outcome, bool) {
        let listener = self.side(1, &[common, left_behind].concat(), midway[1]);
        let observation = self.observe([self.side(0, common, midway[0]), listener]);
        (observation.outcome(), observation.broken_promises().is_empty())
    }
}

#[test]
fn a_flooders_revocation_that_comes_midway_excuses_its_flood() {
    let (judge, revoked) = (Judge::new(), &["flooder revoked"][..]);
    assert_eq!(judge.judge(&[], &["flood"], [&[], &[]]), (Outcome::Honest, false));
    assert_eq!(judge.judge(&[], &["flood"], [revoked, revoked]), (Outcome::Complete, true));
    assert_eq!(judge.judge(&[], &["flood"], [revoked, &[]]), (Outcome::Honest, true));
    assert_eq!(judge.judge(&[], &["flood"], [&[], revoked]), (Outcome::Honest, false));
}

#[test]
fn a_revocation_that_comes_midway_excuses_nothing_but_a_flood() {
    let judge = Judge::new();
    for revocation in ["thief revoked", "coordinator revoked", "flooder revoked"] {
        let news = [revocation];
        let midway = [&news[..]; 2];
        assert_eq!(judge.judge(&[], &["by the thief"], midway), (Outcome::Cut, false), "{revocation}");
    }
}

#[test]
fn a_complete_meeting_owes_cut_off_facts() {
    let judge = Judge::new();
    assert_eq!(judge.judge(&["thief revoked", "by the thief"], &[], [&[], &[]]), (Outcome::Complete, true));
    assert_eq!(judge.judge(&["thief revoked"], &["by the thief"], [&[], &[]]), (Outcome::Cut, false));
}

#[test]
fn of_a_revoked_flooders_revocations_only_the_accepted_are_owed() {
    let (judge, common) = (Judge::new(), ["flooder revoked", "under the flooder", "second sponsor"]);
    assert!(judge.judge(&common, &["flood", "not accepted"], [&[], &[]]).1);
    assert!(!judge.judge(&common, &["flood", "accepted"], [&[], &[]]).1);
}

#[test]
fn a_peer_known_to_be_revoked_must_be_refused() {
    let (judge, revoked) = (Judge::new(), &["listener revoked"][..]);
    assert_eq!(judge.judge(revoked, &[], [&[], &[]]), (Outcome::Refused, false));
    // From another meeting, the news may have come just after the close. From this one it cannot.
    assert_eq!(judge.judge(&[], &[], [revoked, &[]]), (Outcome::Refused, true));
    let dialer = Side { was_alone: true, ..judge.side(0, &[], revoked) };
    assert_eq!(judge.observe([dialer, judge.side(1, revoked, &[])]).broken_promises().len(), 1);
}
