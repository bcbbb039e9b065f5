//! `d0` dials `d1`.

use std::time::{Duration, Instant};

use meetsync::{Outcome as Claim, Report};

use super::Judge;
use crate::catalog::{FactSet, Says};
use crate::history::MeetingRecord;
use crate::judge::{CatchUp, Observation, Side};
use crate::link::{Call, Shape, Traffic};
use crate::scenario::Outcome;
use crate::script::Meeting;

impl Judge {
    /// A side that held the world and `before`, and gained each of `gained` a second after the one before.
    fn side(&self, node: usize, before: &[&str], gained: &[&str], up: Instant) -> Side {
        let side = Side::new(self.device(node), CatchUp::Confirmed, self.world_and(before), FactSet::new());
        let mut side = side.beginning_at(up);
        (1..).zip(gained).for_each(|(n, name)| side.gain(up + Duration::from_secs(n), self.facts(&[name])));
        side.was_read = true;
        side
    }

    /// A meeting with nothing else going on, in which the dialer gets `crossed`.
    fn watch(&self, before: [&[&str]; 2], crossed: &[&str], claim: Claim) -> Observation<'_> {
        let up = Instant::now();
        let sides = [self.side(0, before[0], crossed, up), self.side(1, before[1], &[], up)];
        Observation::new(&self.script, sides, call(up, claim))
    }

    /// The promises that such a meeting breaks, if it is cut.
    fn broken(&self, before: [&[&str]; 2], crossed: &[&str]) -> String {
        self.watch(before, crossed, Claim::Cut).broken_promises().join("; ")
    }

    /// The outcome of a meeting that the dialer calls complete, and whether the promises held. Both held `common`
    /// and the listener `left_behind` too, and they got `midway` from other meetings.
    fn judge(&self, common: &[&str], left_behind: &[&str], midway: [&[&str]; 2]) -> (Outcome, bool) {
        let up = Instant::now();
        let listener = self.side(1, &[common, left_behind].concat(), midway[1], up);
        let mut sides = [self.side(0, common, midway[0], up), listener];
        sides.iter_mut().for_each(|side| side.was_alone = false);
        let observation = Observation::new(&self.script, sides, call(up, Claim::Complete));
        (record(&observation).outcome, observation.broken_promises().is_empty())
    }
}

fn call(up: Instant, outcome: Claim) -> Call {
    let link = Some((up, Traffic { bytes: [1, 1], ..Traffic::default() }));
    Call { link, claim: Some(Report { outcome, ..Report::default() }) }
}

fn record(observation: &Observation) -> MeetingRecord {
    observation.record(&Meeting {
        sides: [0, 1],
        limit: Duration::ZERO,
        link: Shape::default(),
        expect: Vec::new(),
    })
}

const NOTHING: [&[&str]; 2] = [&[], &[]];

#[test]
fn a_complete_meeting_owes_every_accepted_fact_and_no_cut_off_one() {
    let judge = Judge::new();
    assert_eq!(judge.judge(&[], &["by the thief"], NOTHING), (Outcome::Cut, false));
    assert_eq!(judge.judge(&[], &["flood"], NOTHING), (Outcome::Partial, false));
    assert_eq!(judge.judge(&["thief revoked"], &["by the thief"], NOTHING), (Outcome::Complete, true));
    assert_eq!(judge.judge(&["flooder revoked"], &["flood"], NOTHING), (Outcome::Complete, true));
}

#[test]
fn a_partial_meeting_names_every_subtree_that_it_left() {
    let (judge, up) = (Judge::new(), Instant::now());
    let holds = |left_behind: &[&str], named: usize| {
        let unsettled = vec![judge.script.catalog.keys.public(judge.device(named))];
        let claim = Some(Report { outcome: Claim::Partial, unsettled, ..Report::default() });
        let sides = [judge.side(0, &[], &[], up), judge.side(1, left_behind, &[], up)];
        let call = Call { claim, ..call(up, Claim::Partial) };
        Observation::new(&judge.script, sides, call).broken_promises().is_empty()
    };
    assert!(holds(&["flood"], 4) && holds(&["d13 revoked"], 13));
    assert!(!holds(&["flood"], 8) && !holds(&["flood", "d13 revoked"], 4));
}

#[test]
fn a_revoke_event_is_never_part_of_a_flood() {
    let judge = Judge::new();
    assert_eq!(judge.judge(&[], &["flood", "d5 revoked"], NOTHING), (Outcome::Cut, false));
    // A full subtree may decline its notice, but not the revocation in that.
    assert_eq!(judge.judge(&[], &["flood", "notice: d5 revoked"], NOTHING).0, Outcome::Cut);
    assert_eq!(judge.judge(&["d5 revoked"], &["flood", "notice: d5 revoked"], NOTHING).0, Outcome::Partial);
}

#[test]
fn a_revocation_that_comes_midway_excuses_only_what_it_cuts_off() {
    let (judge, revoked) = (Judge::new(), &["flooder revoked"][..]);
    assert_eq!(judge.judge(&[], &["flood"], [revoked, revoked]), (Outcome::Complete, true));
    assert_eq!(judge.judge(&[], &["by the thief"], [revoked, revoked]), (Outcome::Cut, false));
}

#[test]
fn one_revocation_is_owed_for_each_key_with_a_live_enrollment() {
    let (judge, common) = (Judge::new(), ["flooder revoked", "under the flooder", "second sponsor"]);
    assert!(judge.judge(&common, &["flood", "d5 revoked"], NOTHING).1);
    assert!(!judge.judge(&common, &["flood", "shared revoked"], NOTHING).1);
    assert!(judge.judge(&[&common[..], &["shared revoked"]].concat(), &["shared revoked again"], NOTHING).1);
    assert!(!judge.judge(&common, &["notice: shared revoked"], NOTHING).1, "a cut-off notice still revokes");
    assert!(
        judge.judge(&[&common[..], &["notice: shared revoked"]].concat(), &["shared revoked"], NOTHING).1
    );
}

#[test]
fn only_a_live_notice_must_carry_the_revocation_of_a_cut_off_key() {
    let (judge, common) = (Judge::new(), ["by the thief", "thief revoked"]);
    assert!(judge.judge(&common, &["spare revoked from above"], NOTHING).1);
    assert!(!judge.judge(&common, &["notice: spare revoked from above"], NOTHING).1);
    assert!(judge.judge(&["flooder revoked"], &["notice: d5 revoked"], NOTHING).1);
}

#[test]
fn not_one_cut_off_fact_may_be_passed_on_or_taken() {
    let (judge, junk, revoked) = (Judge::new(), "by the thief", "thief revoked");
    assert_eq!(judge.broken([&[], &[junk]], &[junk]), "");
    assert!(judge.broken([&[], &[junk, revoked]], &[junk]).contains("d1 passed on 1 facts"));
    assert!(judge.broken([&[revoked], &[junk]], &[junk]).contains("d0 took 1 facts"));
    let notice = "notice: d5 revoked";
    assert!(judge.broken([&[], &["flooder revoked", notice]], &[notice]).contains("d1 passed on 1 facts"));
    // A revocation needs no other fact, so it is no excuse for one.
    let both = [junk, "spare revoked from above"];
    assert!(
        judge.broken([&[revoked], &[&both[..], &[revoked]].concat()], &both).contains("d1 passed on 1 facts")
    );
}

#[test]
fn junk_that_is_cut_off_may_not_be_taken_even_beside_other_meetings() {
    let (judge, up) = (Judge::new(), Instant::now());
    let broken = |knew: &[&str]| {
        let mut sides = [judge.side(0, knew, &["flood"], up), judge.side(1, &["flood"], &[], up)];
        sides[0].was_alone = false;
        Observation::new(&judge.script, sides, call(up, Claim::Cut)).broken_promises().join("; ")
    };
    assert_eq!(broken(&[]), "");
    assert!(broken(&["flooder revoked"]).contains("d0 took 3 facts"));
}

#[test]
fn a_device_takes_one_revocation_of_a_key_that_it_trusts_or_of_an_unattached_revocation_and_no_other() {
    let (judge, common) = (Judge::new(), ["flooder revoked", "second sponsor"]);
    let (first, second) = ("shared revoked", "shared revoked again");
    let all = [&common[..], &[first, second, "d5 revoked"]].concat();
    let is_needless = |broken: String| broken.contains("d0 took 1 revocations");
    assert_eq!(judge.broken([&common, &all], &[first]), "");
    assert!(is_needless(judge.broken([&common, &all], &[first, second])));
    assert_eq!(judge.broken([&common, &all], &["d5 revoked"]), "");
    assert!(is_needless(judge.broken([&common, &["d5 revoked"]], &["d5 revoked"])), "the giver has a mark");
    assert!(is_needless(judge.broken([&all[..3], &all], &[second])));
    assert!(is_needless(judge.broken([&common, &["notice: d5 revoked"]], &["d5 revoked"])));
}

#[test]
fn a_meeting_brings_512_unattached_revocations_of_one_subtree_and_2048_more_from_a_partial_device() {
    let scenario = super::SCENARIO.replace(r#"3, "shape": "enrollments""#, r#"5200, "shape": "revocations""#);
    for (partial, most) in [("d1", 512 + 2048), ("d0", 512)] {
        let judge =
            Judge::of(&scenario, |header| _ = header.keep.insert("r0/t3".into(), vec![partial.into()]));
        let broken = |count| {
            let (up, flood) = (Instant::now(), judge.facts(&["flood"]));
            let unattached = flood.iter().filter(|&fact| judge.script.catalog[fact].is_revocation());
            let mut taker = judge.side(0, &["flooder revoked"], &[], up);
            taker.gain(up, unattached.take(count).collect());
            let sides = [taker, judge.side(1, &["flooder revoked", "flood"], &[], up)];
            Observation::new(&judge.script, sides, call(up, Claim::Cut)).broken_promises()
        };
        assert_eq!(broken(most), [""; 0]);
        assert!(broken(most + 1).concat().contains("d0 took 1 revocations"));
    }
}

#[test]
fn from_a_refused_peer_it_takes_the_revocation_of_a_cut_off_key_and_none_of_an_unknown_one() {
    let (judge, common) = (Judge::new(), ["flooder revoked", "listener revoked"]);
    assert_eq!(judge.broken([&common, &["d5 revoked"]], &["d5 revoked"]), "");
    let unknown = judge.broken([&common, &["shared revoked"]], &["shared revoked"]);
    assert!(unknown.contains("d0 took 1 revocations"));
}

#[test]
fn from_a_stranger_or_a_subkey_it_takes_no_revocation_of_a_cut_off_key() {
    let judge = Judge::new();
    for (held, enrollment) in [
        (&["flooder revoked"][..], "standby admin"),
        (&["flooder revoked"], "subkey"),
        (&["flooder revoked", "subkey", "d13 revoked"], "subkey"),
    ] {
        let up = Instant::now();
        let mut giver = judge.side(1, &[enrollment, "d5 revoked"], &[], up);
        let fact = judge.facts(&[enrollment]).iter().next().unwrap();
        let Says::Enrollment(grant) = judge.script.catalog[fact].says else { unreachable!() };
        giver.key = grant.key;
        let sides = [judge.side(0, held, &["d5 revoked"], up), giver];
        let broken = Observation::new(&judge.script, sides, call(up, Claim::Cut)).broken_promises();
        assert!(broken.join("; ").contains("d0 took 1 revocations"), "{enrollment}: {broken:?}");
    }
}

#[test]
fn an_enrollment_may_not_cross_without_its_keys_revocation() {
    let (judge, both) = (Judge::new(), ["by the thief", "spare revoked from above"]);
    assert_eq!(judge.broken([&[], &both], &both), "");
    assert!(judge.broken([&[], &both], &both[..1]).contains("d0 was left trusting 1 new keys"));
}

#[test]
fn a_peer_known_to_be_revoked_must_be_refused() {
    let (judge, revoked) = (Judge::new(), &["listener revoked"][..]);
    assert_eq!(judge.judge(revoked, &[], NOTHING), (Outcome::Refused, false));
    // From another meeting, the news may have come just after the close. From this one it cannot.
    assert_eq!(judge.judge(&[], &[], [revoked, &[]]), (Outcome::Refused, true));
    assert_eq!(judge.watch([&[], revoked], revoked, Claim::Complete).broken_promises().len(), 1);
}

#[test]
fn only_revocations_pass_between_a_device_and_a_cut_off_peer() {
    let (judge, up, fallen) = (Judge::new(), Instant::now(), "thief revoked");
    let meet = |given: &[&str], taken: &[&str]| {
        let sides = [judge.side(0, &[&[fallen], given].concat(), taken, up), judge.side(9, taken, given, up)];
        let observation = Observation::new(&judge.script, sides, call(up, Claim::Refused));
        assert_eq!(record(&observation).outcome, Outcome::Refused);
        observation.broken_promises().len()
    };
    assert_eq!(meet(&[fallen], &["d13 revoked"]), 0);
    assert_eq!(meet(&[fallen, "admin revoked as subkey"], &[]), 0);
    assert_eq!(meet(&[fallen, "admin as subkey", "admin revoked as subkey"], &[]), 1);
    assert_eq!(meet(&[fallen], &["notice: d13 revoked"]), 1);
    assert_eq!(meet(&[fallen, "subkey", "subkey revoked"], &[]), 1);
    assert_eq!(meet(&[fallen, "version 1"], &[]), 1);
    assert_eq!(meet(&[fallen], &["version 1"]), 1);
}

#[test]
fn carried_counts_keys_and_waits_for_the_last_to_lose_its_trust() {
    let judge = Judge::new();
    let times = |held: &[&str], crossed: &[&str]| {
        let record = record(&judge.watch([&[], held], crossed, Claim::Cut));
        (record.carried, record.revoked_ms, record.synced_ms)
    };
    let held = ["flooder revoked", "d5 revoked", "d13 revoked", "version 1"];
    assert_eq!(times(&held, &["flooder revoked"]), (3, None, None));
    assert_eq!(times(&held, &["d13 revoked", "flooder revoked", "version 1"]), (3, Some(2e3), Some(3e3)));
    assert_eq!(times(&["notice: d13 revoked"], &["d13 revoked"]), (1, Some(1e3), None));
    assert_eq!(times(&["d13 revoked"], &["notice: d13 revoked"]).1, Some(1e3));
    assert_eq!(times(&["by the thief", "spare revoked from above"], &[]).0, 0);
}

#[test]
fn a_partial_device_is_owed_its_scope_and_every_admin_and_device() {
    let judge = Judge::with_partial(&["d0"]);
    let is_owed = |name| !judge.watch([&[], &[name]], &[], Claim::Partial).broken_promises().is_empty();
    assert!(["version 1", "subkey", "by the thief", "d5 revoked"].into_iter().all(is_owed));
    assert!(!is_owed("admin as subkey"));
}

#[test]
fn a_meeting_with_a_partial_device_is_cut_until_the_heads_of_other_scopes_have_crossed() {
    let keep =
        |header: &mut crate::scenario::Header| _ = header.keep.insert("r0/t0".into(), vec!["d0".into()]);
    let judge = Judge::with(keep);
    let outcome = |before, crossed| record(&judge.watch(before, crossed, Claim::Partial)).outcome;
    let both: &[&str] = &["version 1", "version 2"];
    assert_eq!(outcome([&[], both], &[]), Outcome::Cut);
    assert_eq!(outcome([&[], both], &["version 1"]), Outcome::Cut);
    assert_eq!(outcome([&[], both], &["version 2"]), Outcome::Complete);
    assert_eq!(outcome([&["version 2"], &["version 1"]], &[]), Outcome::Cut);
    assert_eq!(outcome([&["version 2"], both], &[]), Outcome::Complete);
}
