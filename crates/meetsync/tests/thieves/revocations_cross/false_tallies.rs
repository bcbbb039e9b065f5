//! A tally is not signed, so a thief can announce any.

use itertools::iproduct;
use meetsync::meeting::wire::{Announcement, Message};
use meetsync::store::Tally;
use meetsync::store::sums::Sketch;
use meetsync::{Device, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, maintain};

use super::crossing::lost;
use crate::by_hand::Call;
use crate::same_facts::sending::take_all;

/// How many revocations the `tally` draws, beside a sketch that cannot be decoded.
fn drawn_by(net: &Network, victim: &Device, tally: Tally) -> u64 {
    let cells = vec![1; 44 * Sketch::CELL_BYTES].into();
    let announcement = Announcement { latest: Default::default(), count: 0, cells, tally: Some(tally) };
    let mut call = Call::new(&net.teams[3][3], Side::Listener, victim);
    take_all(call.say([Message::Announcement(announcement)]), 0);
    assert!(!call.session.is_over(), "{tally:?}: {:?}", call.session.report());
    call.session.report().facts_sent
}

#[test]
fn no_tally_draws_more_than_a_guess_does_also_after_a_compaction() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 700);
    let victim = net.device(&net.teams[20][4], &[enrollments, net.filler(40), revocations].concat());
    for _ in 0..2 {
        let tallies = iproduct!([0, 1 << 31, u32::MAX], [0, 31, 255], [0, 255]);
        let tallies = tallies.map(|(since, count, crowded)| Tally {
            since,
            count,
            crowded,
            is_flooded: true,
            ..Tally::default()
        });
        let most = tallies.map(|tally| drawn_by(&net, &victim, tally)).max().unwrap();
        assert!((32..=512).contains(&most), "{most}");

        give(&victim, &[net.depose(0)]);
        victim.compact(&mut |_, _| {}).unwrap();
        maintain(&victim);
    }
}
