//! Someone who was never a member, with an invitation and recordings of other people's meetings.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{MembersSecret, Role};
use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::{Channel, Message};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Identity, Outcome, Platform, Side};
use meetsync_testkit::network::{held, settings};
use meetsync_testkit::{Member, Network};

use crate::by_hand::Call;

/// Devices that would each have something else to say to `caller`: all is well, here are my latest revocations,
/// you are revoked, your admin is, show me your chain, you have my own key.
fn all_sorts(net: &Network, caller: &Member) -> Vec<Device> {
    let revocations = (4..12).map(|team| net.depose(team)).collect_vec();
    vec![
        net.device(&net.root, &[]),
        net.device(&net.teams[20][4], &[net.filler(500), revocations].concat()),
        net.device(&net.teams[21][0], &[net.revoke(&net.teams[3][0], caller)]),
        net.device(&net.coordinators[1], &[net.depose(3)]),
        net.new_device(&net.teams[22][1]),
        net.device(caller, &[]),
    ]
}

/// All that the dialer sends in a complete meeting, flight by flight.
fn record(dialer: &Device, listener: &Device) -> Vec<Vec<u8>> {
    let (mut dialer, mut listener) =
        (dialer.meet(Side::Dialer).unwrap(), listener.meet(Side::Listener).unwrap());
    let mut flights = Vec::new();
    while !dialer.is_over() {
        let flight = std::iter::from_fn(|| dialer.transmit()).concat();
        listener.receive(&flight);
        dialer.receive(&std::iter::from_fn(|| listener.transmit()).concat());
        flights.push(flight);
    }
    assert_eq!(listener.finish().outcome, Outcome::Complete);
    flights
}

/// Plays `flights` to each device twice. All must answer each flight at the same length and hang up at the same
/// point, no two answers may have anything in common, and none may count it as a meeting.
fn assert_all_answer_alike(devices: &[Device], flights: &[Vec<u8>]) -> usize {
    let (mut shapes, mut pieces) = (Vec::new(), Vec::new());
    for device in devices.iter().chain(devices) {
        let (before, mut session) = (held(device), device.meet(Side::Listener).unwrap());
        let mut shape = Vec::new();
        for flight in flights {
            session.receive(flight);
            let answer = std::iter::from_fn(|| session.transmit()).concat();
            assert!(!session.is_admitted());
            shape.push((answer.len(), session.is_over(), session.time_left()));
            pieces.extend(answer.array_windows::<12>().copied());
        }
        assert_eq!(session.finish().peer, None);
        assert_eq!(held(device), before);
        assert!(device.status().unwrap().stale.is_some());
        shapes.push(shape);
    }
    assert!(shapes.iter().all_equal(), "{shapes:?}");
    assert!(pieces.iter().all_unique(), "a key, a team or anything else in the clear would repeat");
    shapes[0].iter().map(|(len, ..)| len).sum()
}

fn without_secret(member: &Member) -> Device {
    let identity = Identity { members_secret: None, ..member.identity() };
    Device::open(Platform::on(Arc::new(MemoryDisk::default())), identity, settings()).unwrap()
}

#[test]
fn a_replayed_meeting_gets_the_same_answer_from_any_device_and_is_no_meeting() {
    let net = Network::new();
    let caller = &net.teams[3][3];
    let flights = record(&net.device(caller, &net.filler(20)), &net.device(&net.teams[20][4], &[]));
    assert!(assert_all_answer_alike(&all_sorts(&net, caller), &flights) > 0);
}

#[test]
fn a_knock_gets_the_same_answer_from_any_device_whoever_made_it() {
    let net = Network::new();
    let (member, outsider) = (&net.teams[3][3], Member { secret: net.new_key(), ..net.root.clone() });
    let devices = all_sorts(&net, member);
    let lengths = [member, &outsider].map(|caller| {
        let knock = without_secret(caller).meet(Side::Dialer).unwrap().transmit().unwrap();
        assert_all_answer_alike(&devices, &[knock])
    });
    assert!(lengths[0] > 0 && lengths[0] == lengths[1], "{lengths:?}");
}

#[test]
fn a_handshake_made_from_an_invitation_gets_no_more_than_silence_does() {
    let net = Network::new();
    let (network, devices) = (net.root.charter.id(), all_sorts(&net, &net.teams[3][3]));
    let link_key = LinkKey::new(&net.new_key(), network, [7; 32]).unwrap();
    let guess = MembersSecret::from_bytes(network.0);
    let mut channel = Channel::new(&link_key, network, &guess, Side::Dialer, [8; 32]);
    let announcement = devices[0].meet(Side::Listener).unwrap().transmit().unwrap().len();
    assert_eq!(assert_all_answer_alike(&devices, &[channel.write([].into_iter()).unwrap()]), announcement);
}

#[test]
fn every_device_dials_alike() {
    let net = Network::new();
    let devices = all_sorts(&net, &net.teams[3][3]);
    let dial = |device: &Device| device.meet(Side::Dialer).unwrap().transmit().unwrap();
    let calls = devices.iter().chain(&devices).map(dial).collect_vec();
    assert!(calls.iter().map(Vec::len).all_equal());
    assert!(calls.iter().flat_map(|call| call.array_windows::<12>()).all_unique());
}

#[test]
fn a_chain_is_shown_once() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[net.depose(4)]);
    let (member, revoked) = (&net.teams[3][3], &net.teams[4][0]);
    for peer in [member, revoked, &net.enroll(&net.teams[3][0], Role::Device)] {
        for side in [Side::Dialer, Side::Listener] {
            let mut call = Call::new(peer, side, &victim);
            for _ in 0..5 {
                call.say([Message::ShowChain]).listen();
            }
            assert_eq!(call.count_heard(|message| matches!(message, Message::Chain(_))), 1);
        }
    }
}
