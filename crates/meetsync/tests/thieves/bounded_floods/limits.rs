//! Each limit of the protocol, from just within it and from just beyond. The numbers are those of `docs/protocol.md`.

use meetsync::Side;
use meetsync::fact::limits::{MAX_CHAIN, MAX_MEMBERS, MAX_QUORUM};
use meetsync::fact::{Fact, Key, Role, file};
use meetsync::meeting::wire::{
    Ask, Bound, Estimator, GroupError, List, Members, Message, Packed, Revoker, Step, WireSpan,
};
use meetsync::store::Subtree;
use meetsync::store::address::Tier;
use meetsync_testkit::network::count_held;
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, assert_ended_because, packed, tell};

const MESSAGE_BYTES: usize = 192 << 10;

/// A device bears with what `flight` makes of `most` from `peer`, and with one more hangs up for `reason`.
#[track_caller]
fn assert_limit_for(
    peer: fn(&Network) -> Member,
    most: usize,
    reason: &str,
    flight: impl Fn(usize) -> Vec<Message>,
) {
    let net = Network::new();
    let (peer, victim) = (peer(&net), net.device(&net.teams[20][4], &[]));
    assert_eq!(tell(&peer, &victim, vec![flight(most)]).reason, None);
    assert_ended_because(tell(&peer, &victim, vec![flight(most + 1)]), reason);
}

#[track_caller]
fn assert_limit(most: usize, reason: &str, flight: impl Fn(usize) -> Vec<Message>) {
    assert_limit_for(|net| net.teams[3][3].clone(), most, reason, flight);
}

fn crowded() -> Message {
    Message::Crowded(Subtree::default())
}

/// A group that the receiver cannot rebuild, and so only asks for again.
fn garbled() -> Packed {
    Packed::Raw(Default::default())
}

#[test]
fn span_numbers() {
    assert_limit(31, "out of turn", |id| {
        vec![Message::Want { id: id as u8, step: Step::Rest, items: List(vec![]) }]
    });
    assert_limit(31, "out of turn", |id| {
        let (span, estimator) = (WireSpan::of(&Tier::Rest.span()), Estimator::default());
        vec![Message::Ask(Ask { id: id as u8, span, estimator, most: 0, divide: false })]
    });
}

#[test]
fn full_subtrees_and_their_keys() {
    let ack = |subtrees: usize, keys: usize| {
        let full = List(vec![Subtree::from_iter(vec![Key([1; 32]); keys]); subtrees]);
        vec![Message::Ack { messages: 0, failed: List(vec![]), full }]
    };
    assert_limit(64, "subtrees that cannot be", |subtrees| ack(subtrees, 1));
    assert_limit(9, "subtrees that cannot be", |keys| ack(1, keys));
}

#[test]
fn only_what_was_sent_can_be_acknowledged() {
    let ack = |messages: usize, faults: usize| {
        let failed = List(vec![(0, GroupError::Missing); faults]);
        vec![Message::Ack { messages: messages as u32, failed, full: List(vec![]) }]
    };
    assert_limit(0, "acknowledged too much", |messages| ack(messages, 0));
    assert_limit(0, "never sent", |faults| ack(0, faults));
}

#[test]
fn waiting_messages() {
    assert_limit(256, "faster than it listens", |count| vec![crowded(); count]);
    let stranger = |net: &Network| net.enroll(&net.teams[3][0], Role::Device);
    assert_limit_for(stranger, 20, "before it has shown its chain", |count| vec![crowded(); count]);
}

#[test]
fn groups_in_flight() {
    assert_limit(4096, "more than it can have in flight", |count| {
        vec![packed((0..count).map(|_| garbled()))]
    });
}

#[test]
fn facts_in_a_group() {
    assert_limit(10, "not packed as they should be", |count| {
        vec![packed([Packed::Group(count as u8)].into_iter().chain((0..count).map(|_| garbled())))]
    });
}

#[test]
fn probed_keys() {
    assert_limit(4096, "faster than it listens", |count| {
        [count / 2, count - count / 2].map(|half| Message::Probe(List(vec![[9; 8]; half]))).into()
    });
}

#[test]
fn bytes_of_a_message() {
    // Its number and two lengths take 8 bytes.
    assert_limit(MESSAGE_BYTES, "malformed", |bytes| vec![packed([Packed::Raw(vec![0; bytes - 8].into())])]);
    assert_limit(MESSAGE_BYTES, "too long", |bytes| {
        [1000, bytes - 1000].map(|len| Message::Piece { bytes: vec![0; len].into(), is_last: false }).into()
    });
}

#[test]
fn a_message_that_is_too_long_is_not_waited_for() {
    let net = Network::new();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &net.device(&net.teams[20][4], &[]));
    let bytes = call.channel.write_encoded(vec![vec![64; 4 * MESSAGE_BYTES]]).unwrap();
    call.session.receive(&bytes[..2 * MESSAGE_BYTES]);
    assert_ended_because(call.session.finish(), "too long");
}

#[test]
fn bytes_pushed_unasked() {
    assert_limit(64 * 72, "too much unasked", |bytes| {
        vec![Message::Latest(postcard::to_stdvec(&Packed::Raw(vec![0; bytes - 3].into())).unwrap().into())]
    });
}

#[test]
fn final_revocations() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[3][0], &net.teams[4][0]);
    let (enrollments, revocations): (Vec<Fact>, Vec<Fact>) = (0..225)
        .map(|_| net.enroll(admin, Role::Device))
        .map(|device| (device.enrollment(), net.revoke(admin, &device)))
        .unzip();
    let victim = net.device(&net.teams[20][4], &[enrollments, vec![net.depose(3)]].concat());
    let words = revocations.iter().map(crate::by_hand::final_revocations);
    let report = tell(thief, &victim, vec![words.collect()]);
    assert_eq!((count_held(&victim, &revocations), report.facts_received), (224, 224));
}

#[test]
fn forged_final_revocations() {
    let net = Network::new();
    let (thief, news) = (&net.teams[3][0], [net.depose(4)]);
    let mut forged = net.depose(5).bytes().to_vec();
    forged[150] ^= 1;
    for (count, is_taken) in [(31, true), (32, false)] {
        let victim = net.device(&net.teams[20][4], &[net.depose(3)]);
        let mut words = vec![Message::Revocation(forged.clone().into()); count];
        words.push(crate::by_hand::final_revocations(&news[0]));
        tell(thief, &victim, vec![words]);
        assert_eq!(count_held(&victim, &news) == 1, is_taken);
    }
}

#[test]
fn facts_in_a_chain() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    for (count, is_read) in [(65, false), (64, true)] {
        let chain = Message::Chain(file::encode(stranger.chain.iter().cycle().take(count)).into());
        tell(&stranger, &victim, vec![vec![chain]]);
        assert_eq!(count_held(&victim, &[stranger.enrollment()]) == 1, is_read);
    }
}

#[test]
fn bounds_of_parts() {
    let net = Network::new();
    for (bounds, is_over) in [(256, false), (257, true)] {
        let mut call = Call::new(&net.teams[3][3], Side::Dialer, &net.device(&net.teams[20][4], &[]));
        let cuts = (0..bounds).map(|n| Bound::after(&[], &[0, 200, (n >> 8) as u8, n as u8])).collect();
        let parts = List(vec![Estimator::default(); bounds + 1]);
        call.say([Message::Parts { id: 0, cuts, parts, vouches: true }]).listen();
        assert_eq!(call.session.is_over(), is_over);
    }
}

#[test]
fn members_of_a_roster() {
    let via = *Network::new().teams[3][0].enrollment().id().0.first_chunk().unwrap();
    assert_limit(MAX_MEMBERS, "not packed as they should be", |count| {
        let added = postcard::from_bytes(&postcard::to_stdvec(&vec![[0u8; 5]; count]).unwrap()).unwrap();
        let members = Members::Changed { base: None, dropped: List(vec![]), added };
        vec![packed([Packed::Roster {
            via,
            date: 1,
            team: None,
            version: 1,
            members,
            signature: [[0; 32]; 2],
        }])]
    });
}

#[test]
fn cosignatures_of_a_revocation() {
    let enrollment = *Network::new().teams[3][0].enrollment().id().0.first_chunk().unwrap();
    assert_limit(MAX_QUORUM, "not packed as they should be", |count| {
        let by = Revoker::Guardians { author: 0, cosignatures: List(vec![(1, [[0; 32]; 2]); count]) };
        vec![packed([Packed::Revocation { enrollment, date: 1, by, signature: [[0; 32]; 2] }])]
    });
}

/// Hanging up only for one that is held would tell an outsider which are (bug 615).
#[test]
fn the_limits_of_a_packed_fact_hold_also_if_its_enrollment_is_unknown() {
    let (enrollment, signature) = ([7; 4], [[0; 32]; 2]);
    let revocation = |by| vec![packed([Packed::Revocation { enrollment, date: 1, by, signature }])];
    assert_limit(MAX_CHAIN, "not packed as they should be", |steps| revocation(Revoker::Above(steps as u8)));
    assert_limit(MAX_QUORUM, "not packed as they should be", |count| {
        revocation(Revoker::Guardians { author: 0, cosignatures: List(vec![(1, signature); count]) })
    });
    assert_limit(MAX_MEMBERS, "not packed as they should be", |count| {
        let added = postcard::from_bytes(&postcard::to_stdvec(&vec![[0u8; 5]; count]).unwrap()).unwrap();
        let members = Members::Changed { base: None, dropped: List(vec![]), added };
        vec![packed([Packed::Roster {
            via: enrollment,
            date: 1,
            team: None,
            version: 1,
            members,
            signature,
        }])]
    });
}
