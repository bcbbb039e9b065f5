//! A fact of 33 KB can take longer than a meeting, and one that is cut off halfway starts again. Others must pass it.

use meetsync::Outcome;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::give;
use meetsync_testkit::radio::Speed;

use super::links::{POOR, WEAK, junk, link, meet, progress};

const MEETINGS: usize = 100;

/// A stolen tablet has left so many huge facts on the carrier and on the taker. Its team then signs twelve facts.
#[track_caller]
fn assert_the_teams_news_crosses(huge_facts: [u32; 2], link: (Speed, f64)) {
    assert_the_teams_news_crosses_beside(33_000, huge_facts, link);
}

#[track_caller]
fn assert_the_teams_news_crosses_beside(bytes: usize, huge_facts: [u32; 2], link: (Speed, f64)) {
    let net = Network::new();
    let (carrier, taker) = net.pair(&net.filler(500));
    let (team, thief) = (&net.teams[3], &net.teams[3][5]);
    for (device, count, first) in [(&carrier, huge_facts[0], 0), (&taker, huge_facts[1], 1000)] {
        give(device, &(first..first + count).map(|serial| junk(thief, serial, bytes)).collect::<Vec<_>>());
    }
    let subkeys = (0..10).map(|number| net.enroll(&team[1 + number % 4], Role::Subkey).enrollment());
    let rosters = [1 << 40, 1 << 41].map(|version| net.roster(&team[0], version, &team[..5]));
    let news: Vec<_> = subkeys.chain(rosters).collect();
    give(&carrier, &news);

    let held = progress(&net, [&carrier, &taker], &news, link, MEETINGS);
    let after = |meetings: usize| held[meetings.min(held.len()) - 1];
    assert!(
        after(MEETINGS) == news.len(),
        "of {} honest facts, {} have crossed after 1 meeting, {} after 10 and {} after {MEETINGS}",
        news.len(),
        after(1),
        after(10),
        after(MEETINGS)
    );
}

#[test]
fn with_no_huge_fact_the_news_crosses_on_every_link() {
    for link in [(POOR, 3.0), (WEAK, 2.0), (link(9600, 50), 3600.0)] {
        assert_the_teams_news_crosses([0, 0], link);
    }
}

#[test]
fn one_huge_fact_does_not_stall_its_team_on_the_poor_link() {
    assert_the_teams_news_crosses([1, 0], (POOR, 3.0));
}

#[test]
#[should_panic(expected = "it starts over")] // Known issue: bug 55.
fn the_huge_fact_itself_crosses_in_many_short_meetings() {
    let net = Network::new();
    let ((carrier, taker), huge) = (net.pair(&[]), [junk(&net.teams[3][5], 0, 33_000)]);
    give(&carrier, &huge);
    assert_eq!(progress(&net, [&carrier, &taker], &huge, (POOR, 3.0), 20).last(), Some(&1), "it starts over");
}

/// While the first goes in pieces, the second must not end the message that passes those.
#[test]
fn nor_do_two() {
    assert_the_teams_news_crosses([2, 0], (POOR, 3.0));
}

#[test]
fn a_huge_fact_on_each_side_does_not_stall_its_team_on_the_weak_link() {
    assert_the_teams_news_crosses([1, 1], (WEAK, 2.0));
}

/// Unless the pieces of a fact count as movement, both sides give the meeting up after 30 s.
#[test]
fn a_huge_fact_on_each_side_does_not_end_a_slow_meeting_that_has_an_hour() {
    let net = Network::new();
    let (one, other) = net.pair(&[]);
    give(&one, &[junk(&net.teams[3][5], 0, 33_000)]);
    give(&other, &[junk(&net.teams[3][5], 1, 33_000)]);
    meet(&net, [&one, &other], link(9600, 50), 3600.0).assert_both(Outcome::Complete);
}

#[test]
fn a_huge_fact_on_each_side_does_not_stall_its_team_on_a_slow_link_that_stays_up() {
    assert_the_teams_news_crosses([1, 1], (link(9600, 50), 3600.0));
}

#[test]
fn nor_do_many_facts_on_each_side_that_are_just_short_or_just_long() {
    for bytes in [1800, 2100, 5000, 12_000] {
        assert_the_teams_news_crosses_beside(bytes, [100, 100], (POOR, 3.0));
    }
}

/// The fact itself never crosses, so no span that holds it is ever agreed.
#[test]
fn a_huge_fact_does_not_stop_the_answers_about_another_team_on_the_poor_link() {
    let net = Network::new();
    let (carrier, taker) = net.pair(&net.filler(500));
    give(&carrier, &[junk(&net.teams[3][5], 0, 33_000)]);
    let answers_after = |number: usize| {
        meet(&net, if number.is_multiple_of(2) { [&carrier, &taker] } else { [&taker, &carrier] }, POOR, 3.0);
        taker.roster(&net.teams[4][0].scope).is_ok()
    };
    assert!((0..MEETINGS).any(answers_after));
}
