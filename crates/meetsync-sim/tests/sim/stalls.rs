//! The floods of `worst-floods/` that once held honest work up for over ten meetings of 3 s on the standard link.

use meetsync_sim::search::{Objective, TrialRunner};
use serde_json::{Value, json};

const HUGE_FACTS: &str = include_str!("../../worst-floods/honest-facts.json");
const BELOW_THIEF: &str = include_str!("../../worst-floods/revocation-below-thief.json");

/// Plays the first hop of a saved case, after `change` has been made to its thieves.
#[track_caller]
fn assert_crosses_in_ten_meetings(objective: Objective, saved: &str, change: impl FnOnce(&mut Value)) {
    let mut case: Value = serde_json::from_str(saved).unwrap();
    case["meetings"] = json!(10);
    case["shape"]["giver_dials"].as_array_mut().unwrap().truncate(1);
    change(&mut case["shape"]["thieves"]);
    let trial = TrialRunner::new().unwrap().play(&serde_json::from_value(case).unwrap()).unwrap();
    let finding = trial.findings.iter().find(|finding| finding.objective == objective).unwrap();
    assert!(!finding.is_miss, "{finding}");
}

fn tablets_with_huge_facts(thieves: &mut Value, others: usize) {
    thieves[0]["gang"] = (0..others).map(|team| json!({"device": {"team": team, "number": 2}})).collect();
    thieves[0]["floods"][0]["junk"] = json!({"unknown": {"bytes": 33_000}});
    thieves[0]["floods"][0]["each"] = json!(100);
}

#[test]
fn honest_facts_cross_beside_the_huge_facts_of_one_tablet() {
    assert_crosses_in_ten_meetings(Objective::HonestFacts, HUGE_FACTS, |all| tablets_with_huge_facts(all, 0));
}

#[test]
fn honest_facts_cross_beside_the_huge_facts_of_eight_tablets() {
    assert_crosses_in_ten_meetings(Objective::HonestFacts, HUGE_FACTS, |all| tablets_with_huge_facts(all, 7));
}

#[test]
fn honest_facts_cross_beside_the_huge_facts_of_eighty_tablets() {
    assert_crosses_in_ten_meetings(Objective::HonestFacts, HUGE_FACTS, |_| {});
}

/// The stolen admins' keys must not use up the meeting's probes, or the walk through the region ends before the target.
/// Some salts let it cross in the last few meetings, so it is played with either side dialing.
#[test]
fn a_revocation_below_a_stolen_coordinator_crosses_beside_ten_stolen_admins() {
    let more_junk = |thieves: &mut Value| {
        thieves[0]["floods"][0]["fan_out"] = json!([6000]);
        thieves[1]["floods"][0]["each"] = json!(2000);
    };
    let mut giver_listens: Value = serde_json::from_str(BELOW_THIEF).unwrap();
    giver_listens["shape"]["giver_dials"] = json!([false]);
    for saved in [&giver_listens.to_string(), BELOW_THIEF] {
        assert_crosses_in_ten_meetings(Objective::RevocationBelowThief, saved, more_junk);
    }
}
