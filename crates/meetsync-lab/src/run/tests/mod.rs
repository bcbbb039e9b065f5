//! Each check on a running node can fail. The nodes are honest, so here the lab is misled about them.

mod rejoining;

use std::time::Instant;

use meetsync::fact::FactId;
use meetsync_cli::api::{Arrivals, Fate};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

use super::give::wrong_fate;
use super::*;
use crate::catalog::{FactRef, FactSet};

const SCENARIO: &str = r#"{"scenario": "t", "world": {"regions": 1, "teams": 2, "team_size": 4, "facts": 50}, "nodes": 2}
{"do": "meet", "a": "d0", "b": "d1", "seconds": 60}
{"do": "revoke", "by": "d4", "key": "d5"}
{"do": "enroll", "by": "d4", "key": "forged", "role": "device", "tamper": true}
{"do": "ask", "node": "d0", "key": "d5"}
{"do": "same", "nodes": ["d0", "d1"]}"#;
const ASK: usize = 3;
const SAME: usize = 4;

/// `d0` has met `d1`, and holds only the world.
struct Case<'a> {
    machine: &'a Machine<'a>,
    node: &'a Node<'a>,
    revocation: FactRef,
    forgery: FactRef,
    out: &'a std::path::Path,
}

fn options(folder: &TempDir) -> Options {
    // `scripts/test` has built it already, with other features than cargo would now pick.
    let program =
        std::env::var_os("MEETSYNC").map_or_else(Program::beside_lab, |path| Program::at(path.as_ref()));
    Options {
        out: folder.path().into(),
        speed: Playback::AS_WRITTEN,
        hosts: Hosts::only_this(),
        program: program.unwrap(),
        earlier: None,
        cache: Cache::at(folder.path()).unwrap(),
        after_boot: false,
    }
}

/// The violations that follow from `mislead`.
fn violations(mislead: impl FnOnce(&Case)) -> String {
    let (folder, scenario) = (TempDir::new().unwrap(), Scenario::parse(SCENARIO).unwrap());
    let options = options(&folder);
    let (part, observer) = (Part::load(&scenario, None, &options, None).unwrap(), &mut |_: &Record| {});
    let machine = &part.start_nodes(0, observer).unwrap();
    let [revocation, forgery] = machine.script.named_facts.iter().collect_array().unwrap();
    let case = Case { machine, node: &machine.nodes[&0], revocation, forgery, out: folder.path() };
    case.play(0);
    assert_eq!(case.violations(), "");
    mislead(&case);
    case.violations()
}

impl Case<'_> {
    fn play(&self, step: usize) {
        self.machine.play(&self.machine.script.steps[step], None).unwrap();
    }

    fn show_in_feed(&self, id: FactId) {
        let state = &mut *self.node.state();
        self.node.take_page(state, &Arrivals { ids: vec![id], next: state.disk.cursor }, Instant::now());
    }

    fn id(&self, fact: FactRef) -> FactId {
        self.machine.script.catalog.stamp(fact).id
    }

    fn believe_revoked(&self) {
        self.node.state().disk.held.insert(self.revocation);
    }

    fn violations(&self) -> String {
        self.machine.write_notes([0, 1], None, Vec::new()).unwrap();
        MachineHistory::read(self.out)
            .unwrap()
            .records
            .into_iter()
            .flat_map(|record| record.violations)
            .join("; ")
    }
}

#[track_caller]
fn assert_tells(violations: &str, phrases: &[&str]) {
    phrases.iter().for_each(|phrase| assert!(violations.contains(phrase), "no `{phrase}` in `{violations}`"));
}

#[test]
fn a_feed_may_show_only_valid_facts_and_revocations_that_are_in_force() {
    let found = violations(|case| {
        for id in [FactId([7; 32]), case.id(case.forgery), case.id(case.revocation)] {
            case.show_in_feed(id);
        }
        assert!(case.node.notes.lock().learnt.is_empty());
    });
    assert_tells(
        &found,
        &["nobody signed", "that are not valid", "does not take that key for", "does not give back"],
    );
}

#[test]
fn an_answer_must_follow_from_the_facts_whoever_asks() {
    let wrong = ["answered trusted for d5, but its facts say untrusted"];
    assert_tells(&violations(|case| (case.believe_revoked(), case.play(ASK)).1), &wrong);
    let probe = |case: &Case| case.node.probe(&FactSet::from([case.revocation]));
    assert_tells(&violations(|case| (case.believe_revoked(), probe(case)).1), &wrong);
    assert_eq!(violations(probe), "");
}

#[test]
fn an_answer_needs_a_witness() {
    let found = violations(|case| {
        case.node.state().witnessed.clear();
        case.play(ASK);
    });
    assert_tells(&found, &["it has met no witness"]);
}

#[test]
fn a_node_starts_stale_with_all_that_it_held() {
    let found = violations(|case| {
        case.believe_revoked();
        let state = &mut *case.node.state();
        case.node.check_start(state);
        case.node.daemon.kill();
        case.node.start(state).unwrap();
    });
    assert_tells(&found, &["was fresh as soon as it started", "counts 50 facts", "lacks 1 valid facts"]);
}

#[test]
fn audits_are_held_against_the_feed() {
    let found = violations(|case| (case.believe_revoked(), case.play(SAME)).1);
    assert_tells(&found, &["has 50 facts by its audit", "the audits agree, but only one"]);
}

#[test]
fn a_node_may_not_die_of_its_own_accord() {
    let found = violations(|case| {
        let pid = Pid::from_raw(case.node.daemon.pid().unwrap() as i32).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        case.play(ASK);
    });
    assert_tells(&found, &["failed a request", "died unprovoked"]);
}

#[test]
fn a_node_stores_a_fact_just_if_it_is_valid() {
    let refused = Fate::Refused { code: String::new(), message: String::new() };
    assert!(wrong_fate(&Fate::Stored, false, true).is_some() && wrong_fate(&refused, true, true).is_some());
    assert!(wrong_fate(&Fate::Stored, true, true).is_none() && wrong_fate(&refused, false, true).is_none());
}
