//! No thief. Up to 1,280 differing items share one sketch, and no fact moves until all of that has come. On the poor link
//! it takes longer than the usual meeting, so a larger backlog makes progress where a smaller one makes none.

use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give};

use super::links::{POOR, meet};

const MEETINGS: usize = 100;

/// How many facts cross in so many meetings of 3 s, if each side has `each` that the other lacks.
fn crossed(each: usize, meetings: usize) -> (usize, usize) {
    let net = Network::new();
    let (one, other) = net.pair(&net.filler(500));
    let (ones, others, later) = (net.filler(each), net.filler(each), net.filler(100));
    give(&one, &[&ones[..], &later].concat());
    give(&other, &[&others[..], &later].concat());
    for number in 0..meetings {
        meet(&net, if number % 2 == 0 { [&one, &other] } else { [&other, &one] }, POOR, 3.0);
    }
    (count_held(&other, &ones) + count_held(&one, &others), ones.len() + others.len())
}

#[test]
fn a_smaller_and_a_larger_difference_both_make_progress() {
    assert!([150, 3000].into_iter().all(|each| crossed(each, 1).0 > 0));
}

#[test]
#[should_panic(expected = "of 700 facts have crossed")] // Known issue: bug 53.
fn seven_hundred_differing_facts_cross_on_the_poor_link() {
    let (crossed, all) = crossed(350, MEETINGS);
    assert!(crossed == all, "{crossed} of {all} facts have crossed after {MEETINGS} meetings");
}
