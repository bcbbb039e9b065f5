//! Backlogs on a fast link, where a slice is larger than one sketch can show and so rests on a guess.

use std::sync::Arc;
use std::time::Duration;

use meetsync::Outcome;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::held;
use meetsync_testkit::{FaultyDisk, Network};

/// 100 Mbit/s.
const BYTE: Duration = Duration::from_nanos(80);
const FACTS: usize = 18_000;
const BACKLOG: usize = 12_000;

/// Checks both roles. The sender may read its disk `most_reads` times.
fn assert_catches_up(is_held: impl Fn(usize) -> bool + Sync, own_news: usize, most_reads: usize) {
    both_ways(|order| {
        let net = Network::new();
        let (history, disk) = (net.filler(FACTS), Arc::<FaultyDisk>::default());
        let common = (0..FACTS).filter(|number| is_held(*number)).map(|number| history[number].clone());
        let behind = net.device(&net.teams[21][4], &Vec::from_iter(common.chain(net.filler(own_news))));
        let ahead = net.device_on(disk.clone(), &net.teams[20][4], &history);
        let reads = disk.reads_during(|| {
            net.meet_at(BYTE, order([&behind, &ahead]), 60.0, || false).assert_both(Outcome::Complete);
        });
        assert!(held(&behind) == held(&ahead));
        eprintln!("READS {reads} {own_news} {most_reads}");
        assert!(reads < most_reads, "{reads} reads");
    });
}

#[test]
fn the_latest_facts_are_found_without_a_lookup_for_each() {
    assert_catches_up(|number| number < FACTS - BACKLOG, 1500, 4 * BACKLOG);
}

#[test]
fn a_peer_that_lacks_the_oldest_facts_gets_them_although_every_guess_is_wrong() {
    assert_catches_up(|number| number >= BACKLOG, 0, 5 * BACKLOG);
}
