//! The cases that `trust_model.py` prints, as real signed facts.
//!
//! `cases.jsonl.gz` is `python3 trust_model.py cases 300 | gzip -9n`. To run others, make such a file and
//! name it in `MEETSYNC_CASES`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};

use flate2::read::GzDecoder;
use meetsync::fact::Fact;
use serde::Deserialize;

use super::deliver_roughly;
use super::reference::Reference;
use super::script::{Line, Script, cast};
use crate::support::{Phone, key, scope};

#[derive(Deserialize)]
struct Case {
    facts: Vec<Line>,
    #[serde(flatten)]
    answers: Answers,
}

#[derive(Debug, PartialEq, Deserialize)]
struct Answers {
    valid: BTreeSet<String>,
    live: BTreeSet<String>,
    trusted: BTreeSet<String>,
    teams: BTreeMap<String, Team>,
}

#[derive(Debug, Default, PartialEq, Deserialize)]
struct Team {
    version: Option<u64>,
    conflicts: BTreeSet<u64>,
    allowed: BTreeSet<String>,
}

fn cases() -> Vec<Case> {
    let others = std::env::var_os("MEETSYNC_CASES").map(|path| std::fs::read(path).unwrap());
    let lines =
        BufReader::new(GzDecoder::new(others.as_deref().unwrap_or(include_bytes!("cases.jsonl.gz")))).lines();
    lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
}

fn answers(phone: &Phone, lines: &[Line], facts: &[Fact]) -> Answers {
    let trust = phone.trust().unwrap();
    let ids = |is: &dyn Fn(&Fact) -> bool| {
        lines.iter().zip(facts).filter(|(_, fact)| is(fact)).map(|(line, _)| line.id.clone()).collect()
    };
    let is_valid = |fact: &Fact| trust.fact(&fact.id()).unwrap().is_some();
    let team = |name: &str| Team {
        version: trust.apparent_roster(&scope(name)).unwrap().map(|roster| roster.version),
        conflicts: trust
            .conflicts(Some(&scope(name)), None, 100)
            .unwrap()
            .iter()
            .map(|c| c.version)
            .collect(),
        allowed: cast().filter(|who| trust.looks_allowed(&key(who), &scope(name)).unwrap()).collect(),
    };
    let teams = ["n", "n/a", "n/ab", "s"].map(|name| (name.to_owned(), team(name)));
    Answers {
        valid: ids(&is_valid),
        live: ids(&|fact| is_valid(fact) && trust.is_live(&trust.view().chain_of(fact).unwrap()).unwrap()),
        trusted: cast().filter(|who| trust.looks_trusted(&key(who)).unwrap()).collect(),
        teams: teams.into_iter().filter(|(_, team)| *team != Team::default()).collect(),
    }
}

#[test]
fn every_case_gets_the_models_answers_in_any_order() {
    let cases = cases();
    assert!(!cases.is_empty());
    for (n, case) in cases.iter().enumerate() {
        let mut script = Script::new();
        let facts: Vec<Fact> = case.facts.iter().map(|line| script.sign(line)).collect();
        let reference = Reference::of(&facts);
        for order in 0..3 {
            let phone = deliver_roughly(&facts, n as u64 * 3 + order, |_, _| {});
            assert_eq!(answers(&phone, &case.facts, &facts), case.answers, "case {n}, order {order}");
            let phone = phone.restart();
            assert_eq!(
                answers(&phone, &case.facts, &facts),
                case.answers,
                "case {n}, order {order}, restarted"
            );
            // So the plain evaluation, which judges the other tests, agrees with the model too.
            reference.judge(&phone);
            reference.judge_audit(&phone.sound_audit());
        }
    }
}
