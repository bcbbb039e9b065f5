//! The flood search works, and detects. Its judge is tested beside its source, on made-up records.

use std::num::NonZero;
use std::path::PathBuf;

use meetsync_sim::search::shape::{Revoker, Seat};
use meetsync_sim::search::{Case, Finding, Objective, Processor, RadioSettings, Search, Shape, TrialRunner};
use rayon::prelude::*;

fn without_thieves(radio: RadioSettings) -> Case {
    let target = Seat::Device { team: 2, number: 3 };
    let shape = Shape {
        target,
        revoker: Revoker::Sponsor,
        later_revocations: 0,
        thieves: Vec::new(),
        giver_dials: vec![true, false, true],
        docked: None,
    };
    Case { radio, processor: Processor::INSTANT, meetings: NonZero::new(2).unwrap(), shape }
}

fn broken(findings: &[Finding]) -> Vec<Objective> {
    findings.iter().filter(|finding| finding.breaks_contract()).map(|finding| finding.objective).collect()
}

fn small_search() -> Search {
    Search {
        seed: 0,
        budget: NonZero::new(48).unwrap(),
        starts: NonZero::new(4).unwrap(),
        max_facts: 1000,
        meetings: NonZero::new(2).unwrap(),
        radio: RadioSettings::STANDARD,
        processor: Processor::SERVER,
        origins: Vec::new(),
    }
}

#[test]
fn with_no_flood_every_contract_holds_and_every_taker_answers() {
    let trial = TrialRunner::new().unwrap().play(&without_thieves(RadioSettings::STANDARD)).unwrap();
    assert_eq!((trial.findings.len(), broken(&trial.findings)), (6, vec![]));
    assert!(trial.hops.iter().all(|hop| !hop.meetings[0].called_trusted.is_empty()));
}

#[test]
fn the_radio_holds_to_its_rate_and_its_cut() {
    let radio = RadioSettings { kbit: NonZero::new(40).unwrap(), ..RadioSettings::STANDARD };
    let trial = TrialRunner::new().unwrap().play(&without_thieves(radio)).unwrap();
    let most_bytes = 3 * 40_000 / 8;
    assert!(
        trial.hops[0].meetings.iter().all(|meeting| (most_bytes / 2..=most_bytes).contains(&meeting.bytes))
    );
    assert!(
        trial.findings.iter().any(|finding| finding.objective == Objective::HonestFacts && finding.is_miss)
    );
}

#[test]
fn work_delays_a_revocation_and_a_slow_enough_processor_breaks_its_limit() {
    let runner = TrialRunner::new().unwrap();
    let revocation = |slowness| {
        let case = Case { processor: Processor { slowness }, ..without_thieves(RadioSettings::STANDARD) };
        let findings = runner.play(&case).unwrap().findings;
        findings.into_iter().find(|finding| finding.objective == Objective::OtherRevocation).unwrap()
    };
    let [instant, server, slow] = [0, 1, 1000].map(revocation);
    assert!(instant.value < server.value && !server.breaks_contract(), "{instant}, {server}");
    assert!(slow.breaks_contract(), "{slow}");
}

#[test]
fn a_search_climbs_and_its_worst_case_replays_from_json() {
    let search = |runner: &TrialRunner| small_search().run(runner, Objective::HonestFacts, &|| ()).unwrap();
    let runner = TrialRunner::new().unwrap();
    let worst = search(&runner);
    let gains: Vec<f64> =
        worst.climbs.iter().map(|[from, to]| to.unwrap().value - from.unwrap().value).collect();
    assert!(gains.iter().any(|gain| *gain > 0.0), "{gains:?}");
    // A climber may give up a little height to be rid of an idle thief.
    assert!(worst.harms.iter().all(|[from, to]| to >= from), "{:?}", worst.harms);
    assert_eq!(search(&runner), worst, "the caches changed a result");

    let saved = serde_json::to_string(&worst.scored.case).unwrap();
    let replayed = TrialRunner::new().unwrap().play(&serde_json::from_str(&saved).unwrap()).unwrap();
    assert_eq!(replayed.findings, worst.scored.findings);
}

#[test]
fn a_climber_goes_on_from_a_saved_case() {
    let mut case: Case = serde_json::from_str(include_str!("../../floods/two-slices.json")).unwrap();
    let (runner, one) = (TrialRunner::new().unwrap(), NonZero::new(1).unwrap());
    let origins = vec![case.shape.clone()];
    let search = Search { budget: one, starts: one, max_facts: 30_000, origins, ..small_search() };
    (case.processor, case.meetings) = (search.processor, search.meetings);
    let start = search.run(&runner, Objective::HonestFacts, &|| ()).unwrap().climbs[0][0].unwrap();
    assert!(runner.play(&case).unwrap().findings.contains(&start));
}

/// In the first meeting, this same search found junk that honest devices passed on.
#[test]
fn a_search_from_random_starts_finds_no_junk_that_honest_devices_pass_on() {
    let worst = small_search().run(&TrialRunner::new().unwrap(), Objective::CutOffFacts, &|| ()).unwrap();
    assert_eq!(worst.scored.finding(Objective::CutOffFacts).map(|finding| finding.value), Some(0.0));
}

#[test]
fn junk_from_a_dock_fills_an_allowance_and_no_more() {
    let case = serde_json::from_str(include_str!("../../floods/full-subtree.json")).unwrap();
    let trial = TrialRunner::new().unwrap().play(&case).unwrap();
    let taken = trial.findings.iter().find(|finding| finding.objective == Objective::BytesTaken).unwrap();
    assert!((80.0..=100.0).contains(&taken.value), "{taken}");
}

/// Its honest facts miss their target, as `journal/decisions/flood-search.md` reports.
#[test]
fn a_revocation_below_thieves_crosses_although_their_junk_is_spread_thin() {
    let case = serde_json::from_str(include_str!("junk-spread-thin.json")).unwrap();
    let trial = TrialRunner::new().unwrap().play(&case).unwrap();
    let late =
        trial.findings.iter().find(|finding| finding.objective == Objective::RevocationBelowThief).unwrap();
    assert!(!late.breaks_contract(), "{late}");
}

/// The targets of speed that a saved case misses today, and by how much. `meetsync-sim floods --replay` reports
/// them as broken, and so do the documents.
const KNOWN_MISSES: &[(&str, Objective, f64)] =
    &[("huge-facts", Objective::Unanswered, 5.0), ("huge-facts-overdue", Objective::Unanswered, 22.0)];

/// The worst case that the last long search found for one objective, as it is kept in `worst-floods`.
fn replay_worst(name: &str, objective: Objective) -> Finding {
    let file = format!("{}/worst-floods/{name}.json", env!("CARGO_MANIFEST_DIR"));
    let case = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let findings = TrialRunner::new().unwrap().play(&case).unwrap().findings;
    let about_time = [Objective::OtherRevocation, Objective::RevocationBelowThief, Objective::HonestFacts];
    let about_cost = [Objective::SlowdownOnceRevoked, Objective::Unanswered];
    // These cases miss several targets of speed at once. Nothing else may break.
    let is_of_speed =
        |objective: &Objective| about_time.contains(objective) || about_cost.contains(objective);
    assert!(broken(&findings).iter().all(is_of_speed), "{findings:?}");
    findings.into_iter().find(|finding| finding.objective == objective).unwrap()
}

#[track_caller]
fn assert_the_worst_is_within_its_limit(name: &str, objective: Objective) {
    let finding = replay_worst(name, objective);
    assert!(!finding.breaks_contract(), "the worst flood: {finding}");
}

/// Its stolen admin has a region's allowance, from a stolen coordinator.
#[test]
fn the_worst_flood_takes_no_more_than_its_allowance() {
    let taken = replay_worst("bytes-taken", Objective::BytesTaken);
    assert!((80.0..=100.0).contains(&taken.value), "{taken}");
}

#[test]
fn the_worst_flood_does_not_hold_up_honest_facts() {
    assert_the_worst_is_within_its_limit("honest-facts", Objective::HonestFacts);
}

#[test]
fn the_worst_flood_does_not_hold_up_a_revocation_beside_it() {
    assert_the_worst_is_within_its_limit("other-revocation", Objective::OtherRevocation);
}

#[test]
fn the_worst_flood_does_not_hold_up_a_revocation_below_it() {
    assert_the_worst_is_within_its_limit("revocation-below-thief", Objective::RevocationBelowThief);
}

/// The salt decides in which order the thieves' subtrees are probed. With these two it took a second meeting.
#[test]
fn nor_does_it_with_other_salts() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/worst-floods/revocation-below-thief.json");
    ["18", "19"].par_iter().for_each(|salt| {
        let mut replay = std::process::Command::new(env!("CARGO_BIN_EXE_meetsync-sim"));
        let said =
            replay.args(["floods", "--replay", file]).env("MEETSYNC_SEED", salt).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        let finding = said.lines().find(|line| line.contains("round trips (limit 60)")).expect(&said);
        assert!(!finding.contains("BROKEN"), "{finding}");
    });
}

#[test]
fn the_worst_flood_costs_no_time_once_its_thieves_are_revoked() {
    assert_the_worst_is_within_its_limit("slowdown-once-revoked", Objective::SlowdownOnceRevoked);
}

#[test]
fn no_saved_case_breaks_a_contract_beyond_the_known_misses() {
    let runner = TrialRunner::new().unwrap();
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/floods")).unwrap();
    let files: Vec<_> = files.map(|entry| entry.unwrap().path()).collect();
    let replay = |file: &PathBuf| -> Vec<String> {
        let case: Case = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
        let name = file.file_stem().unwrap().to_str().unwrap();
        let surprise = |finding: Finding| {
            let known = KNOWN_MISSES.iter().find(|known| (known.0, known.1) == (name, finding.objective));
            match (known, finding.breaks_contract()) {
                (None, false) => None,
                (Some((.., most)), true) if !finding.is_miss && finding.value <= *most => None,
                (Some(_), false) => Some(format!("{name}: mended, so take it off the list: {finding}")),
                _ => Some(format!("{name}: {finding}")),
            }
        };
        runner.play(&case).unwrap().findings.into_iter().filter_map(surprise).collect()
    };
    let surprises: Vec<String> = files.par_iter().flat_map(replay).collect();
    assert!(surprises.is_empty(), "{}", surprises.join("\n"));
}
