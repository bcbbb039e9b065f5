//! No thief. No fact moves until a whole sketch has come, and on a slow link a large one takes longer than a meeting.

use meetsync::Outcome;
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give};

use meetsync_testkit::radio::Speed;

use super::links::{POOR, STANDARD, WEAK, grow, meet};

const MEETINGS: usize = 100;

/// How many facts cross in so many meetings of 3 s, if each side has `each` that the other lacks.
fn crossed(each: usize, meetings: usize) -> (usize, usize) {
    crossed_on((POOR, 3.0), each, meetings)
}

fn crossed_on((speed, seconds): (Speed, f64), each: usize, meetings: usize) -> (usize, usize) {
    let net = Network::new();
    let (one, other) = net.pair(&net.filler(500));
    let (ones, others, later) = (net.filler(each), net.filler(each), net.filler(100));
    give(&one, &[&ones[..], &later].concat());
    give(&other, &[&others[..], &later].concat());
    for number in 0..meetings {
        meet(&net, if number % 2 == 0 { [&one, &other] } else { [&other, &one] }, speed, seconds);
    }
    (count_held(&other, &ones) + count_held(&one, &others), ones.len() + others.len())
}

#[test]
fn a_smaller_and_a_larger_difference_both_make_progress() {
    assert!([150, 3000].into_iter().all(|each| crossed(each, 1).0 > 0));
}

#[test]
fn seven_hundred_differing_facts_cross_on_the_poor_link() {
    let (crossed, all) = crossed(350, MEETINGS);
    assert!(crossed == all, "{crossed} of {all} facts have crossed after {MEETINGS} meetings");
}

#[test]
fn the_first_meeting_on_the_poor_link_moves_facts_whatever_the_difference() {
    for each in [200, 250, 350, 600] {
        assert!(crossed(each, 1).0 > 0, "with {each} on each side");
    }
}

/// These meetings are too short for the first sketch, and the slowest for the next as well.
#[test]
fn a_search_that_no_meeting_has_time_for_goes_on_in_the_next() {
    for (link, each, meetings) in
        [((STANDARD, 0.25), 600, 100), ((WEAK, 0.5), 350, 400), ((POOR, 1.5), 350, 1500)]
    {
        let (crossed, all) = crossed_on(link, each, meetings);
        assert_eq!(crossed, all, "in meetings of {} s", link.1);
    }
}

/// Both get news between their meetings, so a search that took every meeting would fall further and further behind.
#[test]
fn two_devices_that_keep_up_do_so_again_after_meetings_that_were_too_short() {
    for ((speed, usual, short), too_short) in
        itertools::iproduct!([(POOR, 2.5, 1.1), (WEAK, 0.7, 0.35)], 0..3)
    {
        let net = Network::new();
        let (one, other) = net.pair(&[grow(&net, 30).0, net.filler(2000)].concat());
        let is_complete = |seconds| {
            // With later facts that both hold, neither can guess which ones the other lacks.
            let (ones, others, later) = (net.filler(20), net.filler(20), net.filler(40));
            give(&one, &[&ones[..], &later].concat());
            give(&other, &[&others[..], &later].concat());
            meet(&net, [&one, &other], speed, seconds).reports[1].outcome == Outcome::Complete
        };
        assert!((0..too_short).all(|_| !is_complete(short)));
        assert!((0..30).any(|_| is_complete(usual)), "after {too_short} meetings of {short} s");
    }
}
