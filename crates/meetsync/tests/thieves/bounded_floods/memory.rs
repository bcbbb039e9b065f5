//! Messages that are small on the air and large in memory.

use meetsync::Side;
use meetsync::fact::limits::MAX_MEMBERS;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Bound, Estimator, List, Members, Message, Packed};
use meetsync_testkit::{Member, Network};

use super::signatures::verified_during;
use crate::by_hand::{Call, assert_ended_because, packed, tell};

/// 8 KB each, and over 100 KB once decoded.
fn large_once_decoded() -> [Message; 2] {
    [
        Message::Parts {
            id: 0,
            cuts: List(vec![]),
            parts: List(vec![Estimator::default(); 4096]),
            vouches: true,
        },
        Message::Parts {
            id: 0,
            cuts: List(vec![Bound::after(&[], &[]); 4096]),
            parts: List(vec![]),
            vouches: true,
        },
    ]
}

pub fn largest_roster(net: &Network, by: &Member) -> Fact {
    let members = (0..MAX_MEMBERS).map(|_| Member { secret: net.new_key(), ..by.clone() });
    net.roster(by, 10, &members.collect::<Vec<_>>())
}

/// 80 bytes that are rebuilt into a copy of `roster`, with a bad signature.
pub fn copy_of(roster: &Fact) -> Packed {
    let (via, body) = (*roster.via().unwrap().0.first_chunk().unwrap(), roster.as_roster().unwrap());
    let hash = blake3::hash(&body.members.iter().flat_map(|key| key.0).collect::<Vec<u8>>());
    let members = Members::Like(*hash.as_bytes().first_chunk().unwrap());
    Packed::Roster { via, date: 1, team: None, version: body.version, members, signature: [[0; 32]; 2] }
}

#[test]
fn a_group_is_counted_while_it_is_rebuilt_and_before_it_is_verified() {
    let net = Network::new();
    let thief = &net.teams[3][0];
    let roster = largest_roster(&net, thief);
    let victim = net.device(&net.teams[20][4], std::slice::from_ref(&roster));
    let group = |len: u8| packed([Packed::Group(len)].into_iter().chain((0..len).map(|_| copy_of(&roster))));

    assert_eq!(verified_during(|| drop(tell(thief, &victim, vec![vec![group(5)]]))), 5);
    let too_large = || tell(thief, &victim, vec![vec![group(10)]]);
    assert_eq!(verified_during(|| assert_ended_because(too_large(), "not packed as they should be")), 0);
}

#[test]
fn a_stranger_cannot_leave_messages_waiting_for_a_chain_that_never_comes() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    for message in large_once_decoded() {
        // Few enough that their size on the link is no reason.
        assert_ended_because(tell(&stranger, &victim, vec![vec![message; 25]]), "broke the protocol");
    }
}

#[test]
fn a_peer_that_is_never_admitted_can_send_no_more_than_the_largest_chain() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    let report = tell(&stranger, &victim, vec![vec![Message::Cells(0, vec![0; 150_000].into()); 2]]);
    assert_ended_because(report, "too much without being admitted");
}

#[test]
fn a_refused_peer_cannot_pile_up_bundles() {
    let net = Network::new();
    let (thief, victim) = (&net.teams[3][0], net.device(&net.teams[20][4], &[net.depose(3)]));
    for (bundles, is_kept) in [(1, true), (8, false)] {
        let mut call = Call::new(thief, Side::Listener, &victim);
        let mut pile = vec![Message::Chain(vec![0; 150_000].into()); bundles];
        pile.push(Message::Refuse { revocation: Default::default(), listening: false });
        let byes = call.say(pile).listen().count_heard(|answer| matches!(answer, Message::Bye));
        assert_eq!(byes == 1, is_kept, "the end of a pile of {bundles}");
    }
}

#[test]
fn an_admitted_peer_cannot_leave_megabytes_waiting() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    for message in [Message::Cells(0, vec![0; 100_000].into())].into_iter().chain(large_once_decoded()) {
        let flood = |count| tell(&net.teams[3][3], &victim, vec![vec![], vec![message.clone(); count]]);
        assert_ended_because(flood(30), "faster than it listens");
        // Ten megabytes at once pass the device's budget before they are read.
        let is_huge = 100 * message.size() > 8 << 20;
        assert_ended_because(flood(100), if is_huge { "too much memory" } else { "faster than it listens" });
    }
}

#[test]
fn empty_groups_are_malformed() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let report = tell(&net.teams[3][3], &victim, vec![vec![Message::Facts(vec![0; 190_000].into())]]);
    assert_ended_because(report, "not packed as they should be");
}
