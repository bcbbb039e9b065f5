//! Backlogs on a fast link, where a slice is larger than one sketch can show and so rests on a guess.

use std::sync::Arc;
use std::time::Duration;

use meetsync::store::address::Tier;
use meetsync::{Outcome, Session};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{give, held};
use meetsync_testkit::{FaultyDisk, Network};

/// 100 Mbit/s.
const BYTE: Duration = Duration::from_nanos(80);
const FACTS: usize = 18_000;
const BACKLOG: usize = 12_000;

fn assert_catches_up(is_held: impl Fn(usize) -> bool + Sync, own_news: usize) {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(FACTS);
        let common = (0..FACTS).filter(|number| is_held(*number)).map(|number| history[number].clone());
        let behind = net.device(&net.teams[21][4], &Vec::from_iter(common.chain(net.filler(own_news))));
        let ahead = net.device(&net.teams[20][4], &history);
        let meeting = net.meet_at(BYTE, order([&behind, &ahead]), 60.0, || false);
        meeting.assert_both(Outcome::Complete);
        assert!(held(&behind) == held(&ahead));
        // A packed fact takes about 120 bytes, and its share of a plain sketch 17.
        assert!((meeting.bytes as usize) < 180 * (BACKLOG + own_news), "{} bytes", meeting.bytes);
    });
}

#[test]
fn a_peer_with_news_of_its_own_gets_the_latest_facts() {
    assert_catches_up(|number| number < FACTS - BACKLOG, 1500);
}

#[test]
fn a_peer_that_lacks_the_oldest_facts_gets_them_although_every_guess_is_wrong() {
    assert_catches_up(|number| number >= BACKLOG, 0);
}

#[test]
fn the_latest_items_are_found_by_their_short_ids_without_a_read_for_each() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let history = net.filler(3000);
    let device = net.device_on(disk.clone(), &net.teams[20][4], &history);
    device.release_memory().unwrap();
    let view = device.ledger().store().view().unwrap();
    let latest = history[2000..].iter().filter(|fact| fact.via().is_some());
    let shorts = Vec::from_iter(latest.map(|fact| fact.id().short().to_be_bytes()).chain([[9; 8]]));
    let reads = disk.reads_during(|| {
        let named = view.newest_named(&Tier::Rest.span(), &shorts).unwrap();
        assert_eq!((named.items.len(), named.others), (shorts.len() - 1, vec![[9; 8]]));
    });
    assert!(reads < shorts.len() / 4, "{reads} reads");
}

#[test]
fn a_link_that_opens_quickly_and_then_crawls_still_carries_facts() {
    /// Three seconds at 30 kbit/s.
    const CARRIED_BYTES: usize = 11_250;
    for giver in [0, 1] {
        let net = Network::new();
        let devices = <[_; 2]>::from(net.pair(&[]));
        give(&devices[giver], &net.filler(300));
        let (mut sessions, mut left) = (sessions(devices.each_ref()), [CARRIED_BYTES; 2]);
        for from in [0, 1].repeat(5) {
            net.clock.set(net.clock.now() + Duration::from_millis(1));
            while let Some(mut bytes) = sessions[from].transmit() {
                bytes.truncate(left[from]);
                left[from] -= bytes.len();
                sessions[1 - from].receive(&bytes);
            }
        }
        let report = &sessions.map(Session::finish)[1 - giver];
        assert!(report.facts_received >= 30, "{report:?}");
    }
}
