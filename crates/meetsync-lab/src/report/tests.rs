//! The figures and targets of a fleet's report, from a made-up history.

use serde_json::{Value, json};

use super::spread::Cause;
use super::*;

/// `d4` is the admin of `d5`. A thief has it, and floods.
const SCENARIO: &str = r#"{"scenario": "t", "world": {"regions": 1, "teams": 2, "team_size": 4, "facts": 0}, "nodes": 8, "link": {"kbit": 8, "rtt_ms": 100}}
{"at": 1, "do": "flood", "by": "d4", "count": 10, "shape": "enrollments", "to": "d1"}
{"at": 1, "do": "revoke", "by": "d0", "key": "d3", "to": "d0"}
{"at": 10, "do": "meet", "a": "d0", "b": "d1", "seconds": 3}
{"at": 20, "do": "revoke", "by": "c0", "key": "d4", "to": "d0"}
{"at": 30, "do": "meet", "a": "d0", "b": "d5", "seconds": 3}
{"at": 40, "do": "meet", "a": "d0", "b": "d2", "seconds": 3}"#;

fn report(cut_off_devices_meeting: &str) -> Report {
    report_of_hours(cut_off_devices_meeting, "0-1")
}

fn report_of_hours(cut_off_devices_meeting: &str, hours: &str) -> Report {
    let scenario = Scenario::parse(SCENARIO).unwrap();
    let script = Script::outline(&scenario, 1.0).unwrap();
    let record = |line: usize, learnt: &[(&str, usize)], mut fields: Value| {
        let at_ms = script.steps[line - 2].at.unwrap().as_secs_f64() * 1e3;
        let learnt =
            learnt.iter().map(|(node, line)| json!({"node": node, "line": line, "key": "", "at_ms": at_ms}));
        if let crate::script::Action::Meet(meeting) = &script.steps[line - 2].action {
            let Value::Object(mut whole) = json!(crate::history::MeetingRecord::lost(&script, meeting))
            else {
                panic!()
            };
            whole.extend(fields.as_object().unwrap().clone());
            fields = whole.into();
        }
        let common =
            json!({"line": line, "do": "", "start_ms": at_ms, "ms": 1, "learnt": learnt.collect_vec()});
        fields.as_object_mut().unwrap().extend(common.as_object().unwrap().clone());
        serde_json::from_value(fields).unwrap()
    };
    let beside_the_flood = json!({
        "outcome": "honest", "bytes": 3000, "facts": 7, "floods": {"d4": 5}, "carried": 1, "revoked_ms": 900, "revoked_after_bytes": 600,
    });
    let records = vec![
        record(3, &[("d0", 3)], json!({})),
        record(4, &[("d1", 3)], beside_the_flood),
        record(5, &[("d0", 5)], json!({})),
        record(6, &[("d5", 5)], json!({"outcome": cut_off_devices_meeting})),
        record(
            7,
            &[("d2", 3), ("d2", 5)],
            json!({"outcome": "complete", "bytes": 1000, "facts": 2, "carried": 2, "revoked_ms": 100}),
        ),
    ];
    let run = json!({"scenario": scenario.hash, "machines": 1, "speed": {"factor": 1, "max_rate": 100}, "start": 0});
    let sample = |at, busy, answering| {
        let sample = crate::history::Sample {
            at,
            machine_busy_percent: busy,
            due_to_answer: 4,
            due_and_answering: answering,
            asked_about_others: 4,
            answering_about_others: answering,
            ..Default::default()
        };
        json!({"sample": sample})
    };
    let events = json!([{"joined": {"run": run, "machine": 0, "at": 0}}, sample(15_000, 95, 3), sample(50_000, 10, 4), "finished"]);
    let history = MachineHistory { records, events: serde_json::from_value(events).unwrap() };
    let mut merged = Merged::new(&scenario, &script, vec![history], None).unwrap();
    merged.keep_hours(hours.parse().unwrap());
    Report::of(&scenario, merged).unwrap()
}

#[test]
fn the_reports_of_two_stretches_count_each_meeting_and_pair_once() {
    let counts = |hours| {
        let report = report_of_hours("refused", hours);
        (report.figures.meetings as u64, report.spreading.on_time.of)
    };
    let [whole, early, late] = ["0-1", "0-0.01", "0.01-1"].map(counts);
    assert_eq!((early.0, late.0), (2, 1));
    assert_eq!((early.0 + late.0, early.1 + late.1), whole);
}

#[test]
fn a_slow_revocation_is_counted_beside_its_flood_and_its_busy_machine() {
    let report = report("refused");
    let slowest_in =
        |name| report.groups.iter().find(|group| group.name == name).unwrap().figures.revoked_round_trips.max;
    assert_eq!(
        ["beside a flood", "on a busy machine", "quiet, and with no flood"].map(slowest_in),
        [9.0, 9.0, 1.0].map(Some)
    );
    let times = report.slowest_revocations.traits.iter().take(3).map(|one| one.of_the_slowest).collect_vec();
    assert_eq!(times, [9.0, 6.0, 3.0].map(Some));
    assert_eq!((report.floods[0].airtime_s, report.floods[0].percent_of_all_airtime), (2.0, 50.0));
    assert_eq!(report.load.answering_when_due, Ratio { hits: 7, of: 8 });
}

#[test]
fn each_target_can_be_missed_and_only_a_refusal_excuses_a_cut_off_device() {
    let are_met = |report: &Report| report.targets().into_iter().map(|(is_met, _)| is_met).collect_vec();
    let (refused, cut) = (report("refused"), report("cut"));
    assert_eq!(refused.spreading.misses_by_cause, [(Cause::CutOff, 1)].into());
    assert_eq!(are_met(&refused), [false, true, true, false, false, false, false, false]);
    assert_eq!(cut.spreading.misses_by_cause, [(Cause::NotPassedOn, 1)].into());
    assert_eq!(are_met(&cut), [false; 8]);
}

#[test]
fn upgraded_devices_have_two_round_trips_and_all_have_four() {
    let mut report = report("refused");
    for (round_trips, are_met) in
        [(2.0, [true, true]), (2.5, [false, true]), (4.0, [false, true]), (4.5, [false, false])]
    {
        report.revoked_round_trips_if_upgraded.p99 = Some(round_trips);
        report.figures.revoked_round_trips.p99 = Some(round_trips);
        assert_eq!(report.targets()[4..6].iter().map(|(is_met, _)| *is_met).collect_vec(), are_met);
    }
}

#[test]
fn a_removal_is_due_after_every_meeting_of_two_seconds_at_a_device_of_this_release() {
    let scenario = Scenario::parse(
        r#"{"scenario": "t", "world": {"regions": 1, "teams": 1, "team_size": 8, "facts": 0}, "nodes": 6, "earlier": ["d3"]}
{"at": 1, "do": "roster", "by": "d0", "team": 0, "version": 1, "members": ["d0"], "removes": "d7", "to": "d0"}
{"at": 10, "do": "meet", "a": "d0", "b": "d1", "seconds": 1.9}
{"at": 20, "do": "meet", "a": "d0", "b": "d2", "seconds": 2}
{"at": 30, "do": "meet", "a": "d0", "b": "d3", "seconds": 2}
{"at": 40, "do": "meet", "a": "d3", "b": "d4", "seconds": 2}"#,
    )
    .unwrap();
    let script = Script::outline(&scenario, 1.0).unwrap();
    let run = json!({"scenario": scenario.hash, "machines": 1, "speed": {"factor": 1, "max_rate": 100}, "start": 0});
    let events = json!([{"joined": {"run": run, "machine": 0, "at": 0}}, "finished"]);
    // `d2` is on time, and `d4` has it a second after its meeting has ended.
    let learnt = [("d0", 1000), ("d2", 21_000), ("d4", 43_000)]
        .map(|(node, at_ms)| json!({"node": node, "line": 2, "key": "d7", "at_ms": at_ms}));
    // The first comes before the removal. The ideal has not reached `d1`, and has reached `d4`.
    let visits = [(1, 500, "allowed"), (1, 15_000, "allowed"), (2, 25_000, "denied"), (4, 42_500, "allowed")]
        .map(|(node, at_ms, answer)| json!({"node": node, "line": 2, "at_ms": at_ms, "answer": answer}));
    let records =
        json!([{"line": 2, "do": "roster", "start_ms": 1000, "ms": 1, "learnt": learnt, "visits": visits}]);
    let history = MachineHistory {
        records: serde_json::from_value(records).unwrap(),
        events: serde_json::from_value(events).unwrap(),
    };
    let report = Report::new(&scenario, &script, vec![history], None).unwrap();
    assert_eq!(report.spreading.removals_on_time, Ratio { hits: 2, of: 3 });
    assert_eq!(report.spreading.removals_on_time_among_upgraded, Ratio { hits: 2, of: 2 });
    assert!(!report.targets()[7].0);

    let Felt { removal_hours, removed_members, .. } = report.felt.unwrap();
    assert_eq!(removal_hours.map(|hours| (hours.samples, hours.misses)), [(4, 1), (4, 0)]);
    assert_eq!(removal_hours[1].max, Some(0.01));
    assert_eq!(
        removed_members,
        felt::RemovedMembers { meetings: 3, yeses: 2, refusals: 0, yeses_in_ideal: 1 }
    );
}
