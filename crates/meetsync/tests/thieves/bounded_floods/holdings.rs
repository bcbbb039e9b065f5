//! Whatever a peer can make a meeting hold counts against the budget, each kind by itself.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Ask, Estimator, List, Message, Step, WireSpan};
use meetsync::store::address::Tier;
use meetsync::store::sums::Counts;
use meetsync::{Device, Settings, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give, settings};

use crate::by_hand::{Call, assert_ended_because, channel_of, raw, subtree_of};

/// A meeting that holds nothing takes a third of this.
const BUDGET: usize = 150_000;

fn victim(net: &Network, history: &[Fact]) -> Device {
    net.device_with(&net.teams[20][4], history, Settings { meeting_memory_bytes: BUDGET, ..settings() })
}

/// The victim bears a tenth of `steps`, and is out of memory by the last.
#[track_caller]
fn assert_counted(net: &Network, history: &[Fact], steps: usize, mut step: impl FnMut(&mut Call, usize)) {
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &victim(net, history));
    (0..steps / 10).for_each(|number| step(&mut call, number));
    assert_eq!(call.session.report().reason, None);
    (steps / 10..steps).for_each(|number| step(&mut call, number));
    assert_ended_because(call.session.finish(), "too much memory");
}

#[test]
fn a_message_that_never_ends() {
    let mut bytes = Vec::new();
    assert_counted(&Network::new(), &[], 18, |call, number| {
        if number == 0 {
            bytes = call.channel.write_encoded(vec![vec![64; 190_000]]).unwrap();
        }
        call.session.receive(&bytes[number * 10_000..][..10_000]);
    });
}

#[test]
fn pieces_with_no_last() {
    assert_counted(&Network::new(), &[], 18, |call, _| {
        call.say([Message::Piece { bytes: vec![0; 10_000].into(), is_last: false }]).listen();
    });
}

/// Pieces count as movement, but those of a message that brings nothing new count only once.
#[test]
fn nor_do_pieces_hold_a_meeting_open_for_ever() {
    let net = Network::new();
    let Message::Facts(held) = raw(&net.enrollments()) else { unreachable!() };
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &net.device(&net.teams[20][4], &[]));
    let count = held.len().div_ceil(5000);
    for (sent, (number, bytes)) in held.chunks(5000).enumerate().cycle().take(3 * count).enumerate() {
        assert!(sent >= count || !call.session.is_over(), "the first pieces count");
        call.say([Message::Piece { bytes: bytes.to_vec().into(), is_last: number + 1 == count }]).listen();
        net.clock.advance(Duration::from_secs(20));
    }
    assert_ended_because(call.session.finish(), "nothing moved");
}

#[test]
fn agreed_spans() {
    assert_counted(&Network::new(), &[], 100, |call, number| {
        let bound = |last| [vec![1, number as u8], vec![last; 400]].concat();
        call.say([Message::Agreed { span: WireSpan::of(&(bound(0)..bound(1))), vouches: true }]).listen();
    });
}

#[test]
fn cells_kept_for_a_second_try() {
    let net = Network::new();
    let mut tally = Counts::default();
    tally.count = 1300;
    assert_counted(&net, &net.filler(1000), 32, |call, number| {
        let (span, estimator) = (WireSpan::of(&Tier::Rest.span()), Estimator::of(&tally, 0));
        let id = number as u8;
        call.say([Message::Ask(Ask { id, span, estimator, most: 1280, divide: false })]).listen();
    });
}

#[test]
fn facts_that_are_asked_for_a_few_at_a_time() {
    let net = Network::new();
    let history = net.filler(2000);
    assert_counted(&net, &history, 100, |call, number| {
        let items = history[number * 20..][..20].iter().map(|fact| fact.id().short().to_be_bytes()).collect();
        call.say([Message::Want { id: 0, step: Step::Rest, items }]).listen();
    });
}

#[test]
fn sponsors_whose_keys_are_yet_to_be_probed() {
    let net = Network::new();
    let admins: Vec<_> = (0..10).map(|_| net.enroll(&net.teams[4][0], Role::Admin)).collect();
    let devices = admins.iter().flat_map(|admin| (0..200).map(|_| net.enroll(admin, Role::Device)));
    let history: Vec<Fact> = admins.iter().cloned().chain(devices).map(|key| key.enrollment()).collect();
    assert_counted(&net, &history, 10, |call, number| {
        let ack = Message::Ack { messages: number.min(1) as u32, failed: List(vec![]), full: List(vec![]) };
        call.say([Message::Crowded(subtree_of(&admins[number]))]).listen().say([ack]).listen();
    });
}

#[test]
fn a_peer_that_never_listens_cannot_pile_up_acknowledgements() {
    let net = Network::new();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &net.device(&net.teams[20][4], &[]));
    (0..256).for_each(|_| _ = call.say([raw(&[])]));
    assert!(!call.session.is_over());
    assert_ended_because(call.say([raw(&[])]).session.report(), "faster than it listens");
}

/// They are counted as they are decoded: afterwards it would be too late.
#[test]
fn a_flight_is_not_decoded_beyond_a_megabyte_or_a_list_of_messages() {
    let net = Network::new();
    let full = List(vec![Default::default(); 4096]);
    let swollen = Message::Ack { messages: 0, failed: List(vec![]), full };
    for (flight, most) in [(vec![swollen; 100], 4), (vec![Message::Finished; 5000], 4096)] {
        let mut ends = [Side::Dialer, Side::Listener].map(|side| channel_of(&net.root, side));
        let mut decoded = Vec::new();
        for from in [0, 1] {
            let bytes = ends[from].write([].into_iter()).unwrap();
            ends[1 - from].read(&bytes, &mut decoded).unwrap();
        }
        let bytes = ends[0].write(flight.into_iter()).unwrap();
        assert!(ends[1].read(&bytes, &mut decoded).is_err());
        assert_eq!(decoded.len(), most);
    }
}

#[test]
fn the_room_for_facts_that_are_asked_for_is_claimed_before_they_are_looked_up() {
    let net = Network::new();
    for (count, is_over) in [(50, false), (200, true)] {
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &victim(&net, &[]));
        call.say([Message::Want { id: 0, step: Step::Rest, items: List(vec![[9; 8]; count]) }]).listen();
        assert_eq!(call.session.is_over(), is_over);
    }
}

#[test]
fn the_pending_facts_that_a_peer_sets_free_are_sent_out_of_turn_only_up_to_a_bound() {
    // How many subtrees are left out, and how many facts are sent besides their chains.
    let outcome = |released: &[usize]| {
        let net = Network::new();
        let victim = net.device(&net.teams[20][4], &[]);
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &victim);
        for count in released {
            let author = net.enroll(&net.teams[4][0], Role::Device);
            victim.add_facts(&author.subkeys(*count)).unwrap();
            call.say([raw(&[author.enrollment()])]);
        }
        let left_out = call.listen().heard.iter().map(|message| match message {
            Message::LeftOut(_, subtrees) => subtrees.0.len(),
            _ => 0,
        });
        (left_out.max().unwrap_or(0), call.session.report().facts_sent as usize - 2 - released.len())
    };
    assert_eq!(outcome(&[64, 64]), (0, 128));
    assert_eq!(outcome(&[129]), (1, 128));
    let (left_out, sent) = outcome(&[1000, 1000, 1000]);
    assert!(left_out == 3 && sent <= 3 * 128, "{left_out}, {sent}");
}

#[test]
fn a_flight_is_counted_as_it_is_decoded_before_its_facts_are_unpacked() {
    let net = Network::new();
    let (victim, facts) = (victim(&net, &[]), net.filler(1));
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &victim);
    let parts = List(vec![Estimator::default(); 4096]);
    call.say([raw(&facts), Message::Parts { id: 0, cuts: List(vec![]), parts, vouches: true }]);
    assert_ended_because(call.session.report(), "too much memory");
    assert_eq!(count_held(&victim, &facts), 0);
}

#[test]
fn recordings_of_a_member_push_out_each_other_and_not_that_members_meeting() {
    let net = Network::new();
    let (member, settings) = (&net.teams[3][3], Settings { meeting_memory_bytes: 2 << 20, ..settings() });
    let victim = net.device_with(&net.teams[20][4], &[], settings);
    let mut real = Call::new(member, Side::Listener, &victim);
    real.say(vec![Message::Cells(0, vec![0; 100_000].into()); 3]);

    let recording = channel_of(member, Side::Dialer).write([].into_iter()).unwrap();
    let mut replays: Vec<_> = (0..100).map(|_| victim.meet(Side::Listener).unwrap()).collect();
    replays.iter_mut().for_each(|session| session.receive(&recording));
    assert!(replays.iter().any(|session| session.is_over()) && !real.session.is_over());
}

#[test]
fn an_exchange_that_waits_for_its_peers_other_chain_is_still_counted() {
    let net = Network::new();
    for (bytes, is_over) in [(0, false), (20_000, true)] {
        let device = victim(&net, &[]);
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        let piece = |bytes| [Message::Piece { bytes: vec![0; bytes].into(), is_last: false }];
        (0..8).for_each(|_| _ = call.say(piece(8000)).listen());
        give(&device, &[net.depose(3)]);
        assert_eq!(call.listen().say(piece(bytes)).session.is_over(), is_over);
    }
}
