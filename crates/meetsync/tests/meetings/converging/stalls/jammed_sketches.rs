//! Two ids that fall in the same cells jam every sketch that holds them. Each level of the tree then costs five round
//! trips, so the next meeting must go on with the search.

use meetsync::fact::Fact;
use meetsync::store::sums::{Sketch, Sum};
use meetsync_testkit::Network;
use meetsync_testkit::network::give;
use meetsync_testkit::radio::Speed;

use super::links::{POOR, STANDARD, WEAK, grow, junk, progress};

const MEETINGS: usize = 100;
/// The dates of two facts of the thief's that fall in the same cells. Finding them took 437,034 signatures.
const JAMMING: [u32; 2] = [8796, 437_033];
const HARMLESS: [u32; 2] = [1, 2];

fn is_jammed(facts: &[Fact]) -> bool {
    let mut sketch = Sketch::empty(Sketch::MAX_CELLS);
    facts.iter().for_each(|fact| sketch.insert(&fact.id()));
    sketch.decode().is_none()
}

/// A stolen tablet has left two facts and `others` tiny ones on the carrier. Its admin then drops it from the roster.
#[track_caller]
fn assert_the_roster_crosses(pair: [u32; 2], others: u32, link: (Speed, f64)) {
    let net = Network::new();
    let (history, teams) = grow(&net, 100);
    let (team, thief) = (&teams[40], &teams[40][7]);
    let (carrier, taker) = net.pair(&history);
    let two = pair.map(|date| junk(thief, date, 0));
    assert_eq!(is_jammed(&two), pair == JAMMING, "the test's keys have changed, so find another pair");
    give(&carrier, &two);
    give(&carrier, &(0..others).map(|date| junk(thief, date, 1)).collect::<Vec<_>>());
    // With later facts that both hold, the carrier cannot guess which ones the taker lacks.
    let later: Vec<_> = (0..300).map(|date| junk(thief, date, 2)).collect();
    [&carrier, &taker].into_iter().for_each(|device| give(device, &later));
    let roster = [net.roster(&team[0], 2, &team[..7])];
    give(&carrier, &roster);

    let held = progress(&net, [&carrier, &taker], &roster, link, MEETINGS);
    assert!(held.last() == Some(&1), "the roster has not crossed in {MEETINGS} meetings of {} s", link.1);
}

#[test]
fn beside_as_much_junk_with_ordinary_ids_the_roster_crosses() {
    for (others, link) in [(150, (WEAK, 3.0)), (150, (STANDARD, 1.0)), (0, (POOR, 3.0))] {
        assert_the_roster_crosses(HARMLESS, others, link);
    }
}

#[test]
fn a_jamming_pair_does_not_stall_its_teams_roster_on_the_weak_link() {
    assert_the_roster_crosses(JAMMING, 150, (WEAK, 3.0));
}

#[test]
fn a_jamming_pair_does_not_stall_its_teams_roster_in_short_meetings_on_the_standard_link() {
    assert_the_roster_crosses(JAMMING, 150, (STANDARD, 1.0));
}

#[test]
fn a_jamming_pair_alone_does_not_stall_its_teams_roster_on_the_poor_link() {
    assert_the_roster_crosses(JAMMING, 0, (POOR, 3.0));
}
