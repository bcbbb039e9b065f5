//! Runs the lab as a user does, on real `meetsync` processes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use meetsync_lab::report::Report;
use serde_json::{Value, json};
use tempfile::TempDir;

const TWO_NODES: &str =
    r#"{"scenario": "test", "world": {"regions": 1, "teams": 2, "team_size": 4, "facts": 100}, "nodes": 2}"#;

struct Lab(TempDir);

impl Lab {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, scenario: &Path) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meetsync-lab"));
        command
            .arg("run")
            .arg(scenario)
            .arg("--out")
            .arg(self.path("out"))
            .arg("--cache")
            .arg(self.path("cache"));
        command
    }

    /// A scenario of these events on two nodes.
    fn scenario(&self, events: &[Value]) -> PathBuf {
        let text: String = events.iter().map(|event| format!("\n{event}")).collect();
        fs::write(self.path("scenario.jsonl"), TWO_NODES.to_owned() + &text).unwrap();
        self.path("scenario.jsonl")
    }

    /// The lines that have a violation.
    fn run(&self, scenario: &Path) -> Vec<usize> {
        let status = self.command(scenario).status().unwrap();
        let report: Report =
            serde_json::from_slice(&fs::read(self.path("out/report.json")).unwrap()).unwrap();
        assert_eq!(status.code(), Some(i32::from(!report.violations.is_empty())));
        report.violations.iter().map(|violation| violation.line).collect()
    }

    fn history(&self) -> Vec<Value> {
        let text = fs::read_to_string(self.path("out/history.jsonl")).unwrap_or_default();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    fn line(&self, line: usize) -> Value {
        self.history().into_iter().find(|record| record["line"] == line).unwrap()
    }
}

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../bench/scenarios/{name}.jsonl"))
}

#[test]
fn a_stolen_tablet_is_refused_by_all_that_hear_of_it() {
    let lab = Lab::new();
    assert_eq!(lab.run(&shipped("stolen-tablet")), [0; 0]);
    let meeting = lab.line(6);
    assert_eq!(
        (&meeting["carried"], &meeting["facts"]),
        (&json!(1), &json!(2)),
        "a revocation and its notice"
    );
    assert!(meeting["revoked_ms"].is_number() && meeting["synced_ms"].is_number());
    assert!(fs::read_to_string(lab.path("out/report.html")).unwrap().contains("<svg"));
}

#[test]
fn every_event_plays() {
    let lab = Lab::new();
    assert_eq!(lab.run(&shipped("every-event")), [0; 0]);
    let events = fs::read_to_string(shipped("every-event")).unwrap().lines().count() - 1;
    assert_eq!(lab.history().len(), events);
    assert_eq!(lab.line(11)["acknowledged"], json!(["app-key", "spare-device"]));
    for invalid in 19..=23 {
        assert_eq!(lab.line(invalid)["acknowledged"], json!([]));
    }
}

#[test]
fn a_revocation_is_taken_just_if_its_own_bytes_prove_it() {
    let (lab, scenario) = (Lab::new(), shipped("revocation-forms"));
    assert_eq!(lab.run(&scenario), [0; 0]);
    for (line, event) in (1..).zip(fs::read_to_string(scenario).unwrap().lines()) {
        let event: Value = serde_json::from_str(event).unwrap();
        if let Some(name) = event["name"].as_str().filter(|_| event["to"].is_string()) {
            let expected = if name.starts_with("invalid") { json!([]) } else { json!([name]) };
            assert_eq!(lab.line(line)["acknowledged"], expected);
        }
    }
}

#[test]
fn a_hundred_nodes_start_at_once() {
    let lab = Lab::new();
    fs::write(lab.path("many.jsonl"), TWO_NODES.replace(r#""nodes": 2"#, r#""nodes": 100"#)).unwrap();
    assert_eq!(lab.run(&lab.path("many.jsonl")), [0; 0]);
}

#[test]
fn each_kind_of_wrong_expectation_is_a_violation() {
    let lab = Lab::new();
    let scenario = lab.scenario(&[
        json!({"do": "meet", "a": "d0", "b": "d1", "seconds": 30, "expect": "refused"}),
        json!({"do": "ask", "node": "d0", "key": "d2", "expect": "untrusted"}),
        json!({"do": "ask", "node": "d0", "key": "d2", "expect": "trusted"}),
        json!({"do": "ask_roster", "node": "d0", "team": 1, "expect": 1}),
        json!({"do": "ask_roster", "node": "d0", "team": 1, "expect": 0, "conflicts": [1]}),
    ]);
    assert_eq!(lab.run(&scenario), [2, 3, 5, 6]);
}

#[test]
fn stores_that_differ_are_not_the_same() {
    let lab = Lab::new();
    let same = json!({"do": "same", "nodes": ["d0", "d1"]});
    let scenario = lab.scenario(&[same.clone(), json!({"do": "churn", "count": 1, "to": ["d0"]}), same]);
    assert_eq!(lab.run(&scenario), [4]);
    assert_eq!((&lab.line(2)["equal"], &lab.line(4)["equal"]), (&json!(true), &json!(false)));
}

#[test]
fn a_revocation_that_does_not_cross_counts_as_a_miss() {
    let lab = Lab::new();
    let scenario = lab.scenario(&[
        json!({"do": "revoke", "by": "d4", "key": "d5", "to": "d0"}),
        json!({"do": "meet", "a": "d0", "b": "d1", "seconds": 0.1, "link": {"kbit": 1000, "rtt_ms": 1000}}),
    ]);
    assert_eq!(lab.run(&scenario), [0; 0]);
    assert_eq!((&lab.line(3)["outcome"], &lab.line(3)["revoked_ms"]), (&json!("cut"), &Value::Null));
    let report: Value = serde_json::from_slice(&fs::read(lab.path("out/report.json")).unwrap()).unwrap();
    assert_eq!(
        report["revoked_ms"],
        json!({"samples": 1, "misses": 1, "p50": null, "p99": null, "max": null})
    );
}

#[test]
fn junk_counts_as_taken_only_if_it_came_from_a_peer_and_a_wipe_does_not_hide_it() {
    let lab = Lab::new();
    let scenario = lab.scenario(&[
        json!({"do": "flood", "by": "d5", "count": 40, "shape": "enrollments", "to": "d0"}),
        json!({"do": "meet", "a": "d0", "b": "d1", "seconds": 30, "expect": "partial"}),
        json!({"do": "wipe", "node": "d1"}),
    ]);
    assert_eq!(lab.run(&scenario), [0; 0]);
    let report: Value = serde_json::from_slice(&fs::read(lab.path("out/report.json")).unwrap()).unwrap();
    let bytes = &lab.line(3)["fact_bytes"];
    assert_eq!(report["flood_bytes"], json!([{"flooder": "d5", "node": "d1", "facts": 40, "bytes": bytes}]));
}

#[test]
fn a_wipe_leaves_no_copy_of_the_revocations_and_a_restore_brings_back_the_whole_disk() {
    let lab = Lab::new();
    let same = json!({"do": "same", "nodes": ["d0", "d1"]});
    let meet = json!({"do": "meet", "a": "d0", "b": "d1", "seconds": 30, "expect": "complete"});
    let revoke = json!({"do": "revoke", "by": "d4", "key": "d5", "to": "d1"});
    // Its own admin is unconfirmed, so it refuses about the key. With the revocation it would deny that.
    let [ask, of_root] = [("d5", "stale"), ("root0", "trusted")]
        .map(|(key, expect)| json!({"do": "ask", "node": "d1", "key": key, "expect": expect}));
    let [backup, restore, wipe] = ["backup", "restore", "wipe"].map(|verb| json!({"do": verb, "node": "d1"}));
    let events =
        [backup, revoke.clone(), restore, same.clone(), revoke, wipe, meet.clone(), meet, same, ask, of_root];
    assert_eq!(lab.run(&lab.scenario(&events)), [0; 0]);
}

#[test]
fn a_mistake_in_a_scenario_is_an_error_that_names_its_line() {
    let lab = Lab::new();
    let output = lab.command(&lab.scenario(&[json!({"do": "kill", "node": "d7"})])).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2 of the scenario: d7 is not among"));
}

#[cfg(target_os = "linux")]
#[test]
fn killing_the_lab_leaves_no_process_or_folder_behind_not_even_a_paused_one() {
    let lab = Lab::new();
    let scenario =
        lab.scenario(&[json!({"do": "pause", "node": "d0"}), json!({"do": "wait", "seconds": 3600})]);
    let runs = lab.0.path().canonicalize().unwrap().join("cache/run-").to_string_lossy().into_owned();
    let processes = || {
        let commands =
            fs::read_dir("/proc").unwrap().filter_map(|p| fs::read(p.ok()?.path().join("cmdline")).ok());
        commands.filter(|command| String::from_utf8_lossy(command).contains(&runs)).count()
    };
    let mut running = lab.command(&scenario).stdout(Stdio::null()).spawn().unwrap();
    while lab.history().is_empty() {
        assert_eq!(running.try_wait().unwrap(), None);
        sleep(Duration::from_millis(20));
    }
    let before = processes();
    running.kill().unwrap();
    running.wait().unwrap();
    assert_eq!(before, 3, "two nodes and the watchdog");
    assert!((0..3000).inspect(|_| sleep(Duration::from_millis(20))).any(|_| processes() == 0));
    assert_eq!(fs::read_dir(lab.path("cache")).unwrap().count(), 1, "only the worlds are kept");
}

#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn devices_sync_through_the_slow_flash() {
    use std::os::unix::fs::PermissionsExt;

    let lab = Lab::new();
    let program = meetsync_lab::processes::Program::beside_lab().unwrap().command();
    // Each device's process leaves its id, by which its count of syncs is found.
    let script =
        format!("#!/bin/sh\necho $$ >{:?}\nexec {:?} \"$@\"\n", lab.path("pid"), program.get_program());
    fs::write(lab.path("meetsync"), script).unwrap();
    fs::set_permissions(lab.path("meetsync"), fs::Permissions::from_mode(0o700)).unwrap();
    let events = [json!({"do": "churn", "count": 10, "share": 1}), json!({"do": "wait", "seconds": 60})];
    let mut command = lab.command(&lab.scenario(&events));
    let mut run = command.args(["--fsync-ms", "1", "--meetsync"]).arg(lab.path("meetsync")).spawn().unwrap();
    let syncs = || {
        let pid = fs::read_to_string(lab.path("pid")).ok()?;
        let mut files =
            fs::read_dir(format!("/proc/{}/fd", pid.trim())).ok()?.flatten().map(|file| file.path());
        let is_tally = |file: &PathBuf| {
            fs::read_link(file).is_ok_and(|to| to.to_string_lossy().starts_with("/memfd:syncs"))
        };
        Some(fs::metadata(files.find(is_tally)?).ok()?.len())
    };
    while syncs().unwrap_or(0) == 0 {
        assert!(run.try_wait().unwrap().is_none(), "no sync went through the flash");
        sleep(Duration::from_millis(20));
    }
    run.kill().unwrap();
    run.wait().unwrap();
}
