//! The flood search works, and detects. Its judge is tested beside its source, on made-up records.

use std::num::NonZero;

use meetsync_sim::search::shape::{Revoker, Seat};
use meetsync_sim::search::{Case, Finding, Lab, Objective, Radio, Search, Shape};

fn without_thieves(radio: Radio) -> Case {
    let target = Seat::Device { team: 2, number: 3 };
    let shape = Shape {
        target,
        revoker: Revoker::Sponsor,
        thieves: Vec::new(),
        giver_dials: vec![true, false, true],
    };
    Case { radio, meetings: NonZero::new(2).unwrap(), shape }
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
        radio: Radio::STANDARD,
    }
}

#[test]
fn with_no_flood_every_contract_holds_and_every_taker_answers() {
    let trial = Lab::new().unwrap().play(&without_thieves(Radio::STANDARD)).unwrap();
    assert_eq!((trial.findings.len(), broken(&trial.findings)), (5, vec![]));
    assert!(trial.hops.iter().all(|hop| !hop.meetings[0].called_trusted.is_empty()));
}

#[test]
fn the_radio_holds_to_its_rate_and_its_cut() {
    let radio = Radio { kbit: NonZero::new(40).unwrap(), ..Radio::STANDARD };
    let trial = Lab::new().unwrap().play(&without_thieves(radio)).unwrap();
    let most_bytes = 3 * 40_000 / 8;
    assert!(
        trial.hops[0].meetings.iter().all(|meeting| (most_bytes / 2..=most_bytes).contains(&meeting.bytes))
    );
    assert!(
        trial.findings.iter().any(|finding| finding.objective == Objective::HonestFacts && finding.is_miss)
    );
}

#[test]
fn a_search_climbs_and_its_worst_case_replays_from_json() {
    let search = |lab: &Lab| small_search().run(lab, Objective::HonestFacts, &|| ()).unwrap();
    let lab = Lab::new().unwrap();
    let worst = search(&lab);
    let gains: Vec<f64> =
        worst.climbs.iter().map(|[from, to]| to.unwrap().value - from.unwrap().value).collect();
    assert!(gains.iter().all(|gain| *gain >= 0.0) && gains.iter().any(|gain| *gain > 0.0), "{gains:?}");
    assert_eq!(search(&lab), worst, "the caches changed a result");

    let saved = serde_json::to_string(&worst.scored.case).unwrap();
    let replayed = Lab::new().unwrap().play(&serde_json::from_str(&saved).unwrap()).unwrap();
    assert_eq!(replayed.findings, worst.scored.findings);
}

/// The first meeting breaks this contract. With its replacement, the search must find no breach at all.
#[test]
fn a_search_from_random_starts_finds_the_junk_that_honest_devices_pass_on() {
    let worst = small_search().run(&Lab::new().unwrap(), Objective::CutOffFacts, &|| ()).unwrap();
    assert!(broken(&worst.scored.findings).contains(&Objective::CutOffFacts));
}

#[test]
fn the_saved_cases_can_still_be_played() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/floods")).unwrap();
    for file in files.map(|entry| entry.unwrap().path()) {
        let case: Case = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
        assert_eq!(case.shape.check(), Ok(()), "{}", file.display());
    }
}
