//! `d1` is asked, mostly about team 3.

use std::time::{Duration, Instant};

use super::Judge;
use crate::judge::agreement::{CatchUp, Evidence, NodeView, Subject, Unjustified, WitnessMeeting};

const PERIOD: Duration = Duration::from_secs(3600);

/// `d1` holds the world and `held`. It has met each witness, and was left without what is listed.
struct Case<'a> {
    judge: &'a Judge,
    held: &'a [&'a str],
    met: &'a [(usize, &'a [&'a str])],
    is_wiped: bool,
    later: Duration,
}

impl Judge {
    fn case<'a>(&'a self, held: &'a [&str], met: &'a [(usize, &[&str])]) -> Case<'a> {
        Case { judge: self, held, met, is_wiped: false, later: Duration::ZERO }
    }
}

impl Case<'_> {
    fn check(&self, subject: Subject) -> Result<(), Unjustified> {
        let (judge, held) = (self.judge, &self.judge.world_and(self.held));
        let device = NodeView { script: &judge.script, key: judge.device(1), held };
        let meet = |&(witness, left): &(usize, &[&str])| {
            WitnessMeeting::new(judge.device(witness), judge.script.lacking(held, &judge.world_and(left)))
        };
        let witnessed = &self.met.iter().map(meet).collect::<Vec<_>>();
        let start = if self.is_wiped { CatchUp::Behind } else { CatchUp::Confirmed };
        let catch_up = witnessed.iter().fold(start, |catch_up, met| catch_up.after(met, device));
        Evidence { device, catch_up, witnessed, period: PERIOD, asked: Instant::now() + self.later }
            .check(subject)
    }

    fn trusted(&self, device: usize) -> Result<(), Unjustified> {
        self.check(Subject::Key { key: self.judge.device(device), team: None })
    }

    fn allowed(&self, device: usize) -> Result<(), Unjustified> {
        let team = Some(self.judge.script.world.teams[3].scope);
        self.check(Subject::Key { key: self.judge.device(device), team })
    }

    fn roster(&self) -> Result<(), Unjustified> {
        self.check(Subject::Roster(self.judge.script.world.teams[3].scope))
    }
}

#[test]
fn every_answer_needs_a_witness_within_the_period() {
    let (judge, revoked) = (Judge::new(), ["d13 revoked"]);
    assert_eq!(judge.case(&revoked, &[]).trusted(13), Err(Unjustified::NoWitness));
    let case = judge.case(&revoked, &[(2, &[])]);
    assert_eq!(case.trusted(13), Ok(()));
    assert_eq!(Case { later: 2 * PERIOD, ..case }.trusted(13), Err(Unjustified::NoWitness));
}

#[test]
fn a_yes_needs_every_slot_down_the_chain_and_no_other() {
    let judge = Judge::new();
    let case = judge.case(&[], &[(2, &["thief revoked", "d13 revoked", "flood"])]);
    for device in [8, 9, 13] {
        assert_eq!(case.trusted(device), Err(Unjustified::Chain));
    }
    assert_eq!((case.trusted(14), case.trusted(5)), (Ok(()), Ok(())));
    assert_eq!((case.allowed(13), case.allowed(14)), (Err(Unjustified::Chain), Ok(())));
}

#[test]
fn a_team_needs_its_admins_and_its_rosters_from_the_one_in_force_up() {
    let judge = Judge::new();
    for left in ["version 2", "standby admin"] {
        let met = [(2, &[left][..])];
        let case = judge.case(&["version 1"], &met);
        assert_eq!([case.roster(), case.allowed(14), case.allowed(2)], [const { Err(Unjustified::Team) }; 3]);
        assert_eq!(case.trusted(14), Ok(()));
    }
    assert_eq!(judge.case(&["version 2"], &[(2, &["version 1", "subkey"])]).allowed(14), Ok(()));
}

#[test]
fn an_older_agreement_stands_until_its_witness_is_revoked() {
    let (judge, met) = (Judge::new(), [(9, &[][..]), (2, &["d13 revoked"][..])]);
    assert_eq!(judge.case(&[], &met).trusted(13), Ok(()));
    assert_eq!(judge.case(&["thief revoked"], &met).trusted(13), Err(Unjustified::Chain));
    assert_eq!(judge.case(&["thief revoked"], &met[..1]).trusted(9), Ok(()), "a no needs no more");
}

#[test]
fn a_no_for_an_unknown_key_needs_a_complete_meeting() {
    let mut judge = Judge::new();
    let subject = Subject::Key { key: judge.script.catalog.keys.named("spare"), team: None };
    assert_eq!(judge.case(&[], &[(2, &[])]).check(subject), Ok(()));
    assert_eq!(judge.case(&[], &[(2, &["flood"])]).check(subject), Err(Unjustified::NoCompleteMeeting));
    let revoked = ["spare revoked from above"];
    assert_eq!(judge.case(&revoked, &[(2, &["flood"])]).check(subject), Ok(()), "it is no longer unknown");
}

#[test]
fn a_wiped_device_must_catch_up_and_be_confirmed() {
    let judge = Judge::new();
    let trusted =
        |met: &[(usize, &[&str])], key| Case { is_wiped: true, ..judge.case(&[], met) }.trusted(key);
    assert_eq!(trusted(&[(9, &["subkey"])], 2), Err(Unjustified::NotCaughtUp));
    assert_eq!(trusted(&[(9, &[])], 2), Ok(()));
    assert_eq!(trusted(&[(9, &[]), (10, &[])], 11), Err(Unjustified::Unconfirmed));
    assert_eq!(trusted(&[(9, &[]), (13, &[])], 11), Ok(()));
    assert_eq!(trusted(&[(9, &[]), (0, &[])], 11), Ok(()));
}

#[test]
fn a_whole_device_answers_for_a_team_only_if_its_witness_keeps_it() {
    let judge = Judge::with_partial(&["d2"]);
    let case = judge.case(&[], &[(2, &[])]);
    assert_eq!((case.roster(), case.trusted(9)), (Ok(()), Ok(())));
    assert_eq!(case.check(Subject::Roster(judge.script.world.teams[2].scope)), Err(Unjustified::Team));
}

#[test]
fn a_partial_device_answers_for_another_scope_only_from_its_witnesses_head_and_with_no_conflict_there() {
    let twin =
        r#"{"do": "roster", "by": "d12", "team": 3, "version": 2, "members": ["d13"], "name": "twin"}"#;
    let judge = Judge::of(&[super::SCENARIO, twin].join("\n"), |header| {
        header.keep.insert("r0/t0".into(), vec!["d1".into()]);
    });
    assert_eq!(judge.case(&["version 2"], &[(2, &["version 1"])]).roster(), Ok(()));
    assert_eq!(judge.case(&["version 1"], &[(2, &["version 2"])]).roster(), Err(Unjustified::Team));
    assert_eq!(judge.case(&["version 2", "twin"], &[(2, &[])]).roster(), Err(Unjustified::NotKept));
}

#[test]
fn a_new_device_answers_for_its_own_team_once_a_key_above_it_has_been_its_witness() {
    let judge = Judge::new();
    let held = &judge.world_and(&[]);
    let device = NodeView { script: &judge.script, key: judge.device(1), held };
    let check = |witness, team: usize| {
        let witnessed = &[WitnessMeeting::new(judge.device(witness), judge.facts(&["subkey"]))];
        let catch_up = CatchUp::New { is_briefed: false }.after(&witnessed[0], device);
        let evidence = Evidence { device, catch_up, witnessed, period: PERIOD, asked: Instant::now() };
        evidence.check(Subject::Roster(judge.script.world.teams[team].scope))
    };
    assert_eq!(
        [check(2, 0), check(0, 0), check(0, 3)],
        [Err(Unjustified::NotCaughtUp), Ok(()), Err(Unjustified::NotKept)]
    );
}
