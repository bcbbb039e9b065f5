//! The benchmarks at a tiny size. They check their own answers; no figure is looked at here.
#![cfg(target_os = "linux")]

use std::process::Command;

fn bench(arguments: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_meetsync-lab"));
    lab.arg("bench").args(arguments.split(' ')).args(["--seed", "1"]);
    let output = lab.arg("--cache").arg(folder.path()).arg("--out").arg(folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_budget_is_measured() {
    let table = bench("budget --facts 2000 --only meetings,flood --repeats 1 --flood 2000");
    assert!(table.contains("flood of 2,000: peak memory"), "{table}");
}

#[test]
fn hostile_peers_are_measured() {
    let table = bench("budget --facts 2000 --only hostile --peers 4");
    assert!(table.contains("4 hostile peers at once: the victim's peak memory"), "{table}");
}

#[test]
fn answers_are_right_beside_revoked_keys() {
    let table = bench("revoked --facts 2000 --keys 200 --enrollments 200 --repeats 2");
    assert!(table.contains("a sponsor each: the meeting that carries it"), "{table}");
}

#[test]
fn costs_are_measured() {
    let table = bench("costs --facts 2000 --only disk,questions");
    assert!(table.contains("lifelike") && table.contains("question, any team"), "{table}");
}

#[test]
fn revocations_are_timed_beside_thieves() {
    let table = bench("meetings keys-25-thieves --facts 4000 --meetings 4");
    assert!(table.contains("| slowest") && table.contains("members refused"), "{table}");
}

#[test]
fn whole_meetings_are_timed_beside_a_flood() {
    let table = bench("meetings late --facts 4000 --meetings 4 --depth 100");
    assert!(table.contains("| in the first flight") && table.contains("| weak link: slowest"), "{table}");
}

#[test]
fn what_meetings_cost_is_measured() {
    for (row, figure) in [
        ("cost-30", "| syncs"),
        ("cost-revocation", "| syncs"),
        ("idle", "| CPU ms"),
        ("depot --pairs 2", "meetings a second"),
        ("airtime", "thief's share"),
    ] {
        let table = bench(&format!("meetings {row} --facts 2000 --meetings 1"));
        assert!(table.contains(figure), "{table}");
    }
}

#[test]
fn devices_catch_up() {
    let table = bench("catch-up --facts 2000 --backlog 1000 --cores 1");
    assert!(table.contains("| empty"), "{table}");
}

#[test]
fn verdicts_are_right_under_every_flood() {
    let table = bench("trust --small 1000 --facts 2000 --flood 1000 --allowance 200000 --repeats 6");
    assert!(table.contains("+ conflicting-rosters, revoked"), "{table}");
    assert!(table.contains("| revoked-signers"), "{table}");
}

#[test]
fn honest_work_goes_on_beside_every_thief() {
    let table = bench("thief --facts 2000 --allowance 200000 --millis 100");
    assert!(table.contains("| dead-sponsors") && table.contains("| conflicts"), "{table}");
}

#[test]
fn refusals_are_counted_by_reason() {
    let table = bench("refusals --devices 4 --days 1 --facts-per-day 20");
    assert!(table.contains("refused, %") && table.contains("as `just_started`"), "{table}");
}
