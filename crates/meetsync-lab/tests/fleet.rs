//! One scenario on several labs at once, each a process of its own on loopback.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use meetsync_lab::history::{MachineEvent, MachineHistory, Seen};
use meetsync_lab::processes::Program;
use meetsync_lab::report::Report;
use tempfile::TempDir;

const MACHINES: usize = 3;
const STORY: &str = "--hours 0.6 --facts 2000 --teams 4 --flood 2000 --days-behind 0";

struct Fleet(TempDir);

impl Fleet {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn lab(&self, arguments: &str) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_meetsync-lab"));
        command.current_dir(&self.0).env("MEETSYNC_LAB_CACHE", self.path("cache"));
        command.arg("fleet").args(arguments.split(' ')).spawn().unwrap()
    }

    fn must(&self, arguments: &str) {
        assert!(self.lab(arguments).wait().unwrap().success());
    }

    /// Gets every machine ready, and returns the command that plays one's part.
    fn prepare(&self) -> impl Fn(usize) -> String {
        self.must(&format!("generate --devices 48 {STORY} --out scenario"));
        let hosts = [(); MACHINES].map(|()| format!("127.0.0.1:{}", free_port()));
        fs::write(self.path("hosts"), hosts.join("\n")).unwrap();
        let speed = "--speed 300 --max-rate 4";
        self.must(&format!("prepare scenario --machines {MACHINES} {speed} --out prepared"));
        // Machines that work everything out for themselves must agree with those that were spared that.
        let part = move |index| {
            let scenario = if index == 0 { "scenario" } else { "prepared" };
            format!("play {scenario} --hosts hosts --index {index} --out out/{index} {speed}")
        };
        (0..MACHINES).for_each(|index| self.must(&part(index)));
        let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
        move |index| format!("{} --start {start}", part(index))
    }

    /// Kills a machine once it has held some meetings.
    fn crash(&self, index: usize, machine: &mut Child) {
        let has_played = || {
            let MachineHistory { records, events } =
                MachineHistory::read(&self.path(&format!("out/{index}"))).unwrap();
            records.iter().filter(|record| matches!(record.seen, Seen::Meeting(_))).count() >= 5
                && events.iter().any(|event| matches!(event, MachineEvent::Sample(_)))
        };
        while !has_played() {
            assert!(machine.try_wait().unwrap().is_none(), "it ended before it had held a few meetings");
            sleep(Duration::from_millis(100));
        }
        machine.kill().unwrap();
        machine.wait().unwrap();
    }

    fn report(&self) -> Report {
        self.lab("check scenario out --out report").wait().unwrap();
        serde_json::from_slice(&fs::read(self.path("report/report.json")).unwrap()).unwrap()
    }

    /// The folders of the devices, on whichever machines they are.
    fn devices(&self) -> Vec<PathBuf> {
        let entries =
            |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        entries(self.path("cache")).flat_map(|part| entries(part.join("devices"))).collect()
    }
}

/// Below the ports that the system hands out, one of which a device could get meanwhile.
/// A process has ten of its own: tests that start together have neighbouring ids, and bind their ports only later.
fn free_port() -> u16 {
    static TRIED: AtomicU16 = AtomicU16::new(0);
    let next = || 20_000 + (std::process::id() % 1000) as u16 * 10 + TRIED.fetch_add(1, Ordering::Relaxed);
    std::iter::repeat_with(next).find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok()).unwrap()
}

#[test]
fn a_machine_that_dies_rejoins_and_one_that_stays_dead_stops_nobody() {
    let fleet = Fleet::new();
    let play = fleet.prepare();
    let mut machines = [0, 1, 2].map(|index| fleet.lab(&play(index)));
    fleet.crash(2, &mut machines[2]);
    fleet.crash(1, &mut machines[1]);
    fleet.must(&play(1));
    assert!(machines[0].wait().unwrap().success());

    let report = fleet.report();
    assert_eq!(report.violations.len(), 0, "{:?}", report.violations);
    assert_eq!(
        (report.failures.machines_that_rejoined, report.failures.machines_that_never_came_back),
        (1, 1)
    );
    assert!(report.answers_checked > 0 && report.load.facts_per_meeting > 0.0);
    assert!(
        report.load.answering_when_due.hits > 0 && report.floods.iter().any(|flood| flood.junk_facts > 0)
    );
    let is_filled = |name: &str| {
        let mut rows = report.time.0.iter().flat_map(|section| &section.rows);
        rows.any(|(row, values)| row.contains(name) && values.iter().any(|value| *value > Some(0.0)))
    };
    for name in
        ["threads: verifying", "threads: on disk", "machines set up", "machines that rejoined", "busy"]
    {
        assert!(is_filled(name), "{name} is empty in\n{}", report.time);
    }
    let spreading = report.spreading;
    assert!(spreading.on_time.of < spreading.on_time_by_schedule_alone.of);
    assert!(spreading.on_time_by_schedule_alone.hits < spreading.on_time_by_schedule_alone.of);
    assert!(spreading.revocations.iter().any(|revocation| revocation.reached > 1));
}

#[test]
fn a_device_that_comes_back_with_fewer_facts_is_a_broken_promise() {
    let fleet = Fleet::new();
    let play = fleet.prepare();
    let store = fleet.devices().into_iter().find(|folder| folder.ends_with("d3")).unwrap().join("store");
    let copy = fleet.path("copy");
    assert!(Command::new("cp").arg("-a").arg(&store).arg(&copy).status().unwrap().success());
    let mut machines = [0, 1, 2].map(|index| fleet.lab(&play(index)));
    let gains = || {
        fs::read_to_string(fleet.path("out/0/journal.jsonl"))
            .unwrap()
            .matches(r#"{"Holds":{"node":3,"#)
            .count()
    };
    let before = gains();
    while gains() == before {
        assert!(machines[0].try_wait().unwrap().is_none(), "d3 never gained a fact");
        sleep(Duration::from_millis(100));
    }
    fleet.crash(0, &mut machines[0]);
    fs::rename(&store, fleet.path("lost")).unwrap();
    fs::rename(copy, store).unwrap();
    assert_eq!(fleet.lab(&play(0)).wait().unwrap().code(), Some(1));
    machines.iter_mut().for_each(|machine| _ = machine.wait().unwrap());
    assert!(fleet.report().violations.iter().any(|violation| violation.what.contains("d3 lacks")));
}

#[test]
fn devices_share_their_files_and_some_are_upgraded() {
    let fleet = Fleet::new();
    let story = "--hours 0.3 --facts 2000 --teams 4 --flood 0 --thefts 1 --days-behind 0.5";
    fleet.must(&format!("generate --devices 48 {story} --earlier 0.2 --upgrades 1 --out scenario"));
    let program =
        std::env::var_os("MEETSYNC").map_or_else(Program::beside_lab, |path| Program::at(path.as_ref()));
    let earlier = program.unwrap().command().get_program().display().to_string();
    let run = "run scenario --out report --speed 300 --max-rate 20";
    assert_eq!(fleet.lab(run).wait().unwrap().code(), Some(2));
    fleet.lab(&format!("{run} --earlier-meetsync {earlier}")).wait().unwrap();

    let report: Report = meetsync_lab::report::read(&fleet.path("report/report.json")).unwrap();
    assert_eq!(report.violations.len(), 0, "{:?}", report.violations);
    let upgrades = report.failures.interrupted_upgrades;
    assert!(upgrades.of > 0 && upgrades.hits == 0);
    assert!(report.revoked_round_trips_if_upgraded.samples < report.figures.revoked_round_trips.samples);
    assert!(report.load.answering_about_others.hits > 0);
    assert!(report.load.refusals["just_started"].all > 0);
    let disks = report.load.unshared_mb;
    assert!(disks.without_junk.max.unwrap() < 3.0 && disks.begun_on_earlier_release.p50.unwrap() < 3.0);
}

#[test]
fn the_schedule_has_what_its_page_says() {
    let fleet = Fleet::new();
    fleet.must("generate --devices 1000 --out scenario");
    let text = fs::read_to_string(fleet.path("scenario")).unwrap();
    let count =
        |parts: &[&str]| text.lines().filter(|line| parts.iter().all(|part| line.contains(part))).count();
    assert_eq!((count(&[r#""do":"revoke""#]), count(&[r#""do":"flood""#])), (41, 2));
    assert_eq!((100.0 * count(&[r#""kbit":60.0"#]) as f64 / count(&[r#""do":"meet""#]) as f64).round(), 3.0);
    let events: Vec<serde_json::Value> =
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let has_the_last_days =
        |node| events[1..12].iter().filter(|churn| churn["to"].as_array().unwrap().contains(node)).count();
    let starts = events.iter().filter(|event| event["do"] == "start");
    assert!(
        starts.filter(|start| has_the_last_days(&start["node"]) <= 7).count() >= 10,
        "few come back a day behind"
    );
}

#[test]
fn a_trace_becomes_a_scenario_and_a_bad_line_is_named() {
    let fleet = Fleet::new();
    let contacts: String = (0..360).map(|n| format!("{},16,{},60\n", n * 5, 17 + n % 20)).collect();
    fs::write(fleet.path("trace"), format!("start_s,a,b,seconds\n{contacts}")).unwrap();
    fleet.must(&format!("trace trace --longest 2 {STORY} --out scenario"));
    let scenario = fs::read_to_string(fleet.path("scenario")).unwrap();
    assert_eq!(scenario.matches(r#""seconds":2.0"#).count(), 360);

    fs::write(fleet.path("trace"), "start_s,a,b,seconds\n0,1,1,20\n").unwrap();
    let error = meetsync_lab::schedule::read_trace(&fleet.path("trace"), 2.0, 0).unwrap_err();
    assert!(error.to_string().starts_with("line 2 of"));
}
