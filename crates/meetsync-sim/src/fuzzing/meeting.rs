//! A device in a meeting with a peer that says anything at all.
//!
//! After the handshake, an input is one byte that picks the peer, and then messages, each behind a two-byte
//! length. An empty one lets the device answer, and one that does not decode lets time pass.

use std::time::Duration;

use itertools::Itertools;
use meetsync::meeting::wire::{
    BelowMessage, Channel, Fingerprints, HeldMessage, List, Message, NewsMessage, RemovalsMessage,
    RunMessage, ShortDigest, SponsorDigest, StreamMessage,
};
use meetsync::platform::Entropy;
use meetsync::{Device, Identity, Outcome, Session, Settings, Side};
use meetsync_testkit::disk::Image;
use meetsync_testkit::link::channel;
use meetsync_testkit::{FaultyDisk, Member, VirtualClock, members_secret};

use super::fixture::{self, FIXTURE, OWNER};
use crate::link::wire;
use crate::world::genesis::GENESIS;
use crate::world::pools::COLLIDING;

/// Trusted, cut off, revoked, and unknown.
const PEERS: [&str; 4] = ["root-1", "phone-c1", "admin-c", "stranger"];
/// No message calls for anything near so many answers.
const MAX_TRANSMISSIONS: usize = 10_000;

/// What is sent in one go: as bytes, and as messages.
type Flight = (Vec<u8>, Vec<Message>);

/// Bytes from someone without a key.
pub fn handshake(input: &[u8]) {
    let device = victim(&VirtualClock::default());
    for side in [Side::Dialer, Side::Listener] {
        let mut session = device.meet(side).expect("the store is sound");
        for piece in input.chunks(97) {
            drain(&mut session);
            session.receive(piece);
        }
        session.finish();
    }
    FIXTURE.assert_genuine(&device);
}

/// Bytes from someone without a key, to a device that has yet to get the members' secret.
pub fn knock(input: &[u8]) {
    for side in [Side::Dialer, Side::Listener] {
        let device = newcomer();
        let mut session = device.meet(side).expect("the store is sound");
        for piece in input.chunks(97) {
            drain(&mut session);
            session.receive(piece);
        }
        session.finish();
        assert!(device.members_secret().is_none_or(|secret| *secret == members_secret()));
        FIXTURE.assert_genuine(&device);
    }
}

/// Answers that it can open, since it draws the same reply key each time.
pub fn knock_seeds() -> Vec<Vec<u8>> {
    let answer = |side| {
        let device = newcomer();
        let heard = meet(&device, side, &fixture::owner()).concat();
        assert!(device.members_secret().is_some(), "the fuzzer would never see an answer");
        heard
    };
    let knock = meet(&fixture::owner(), Side::Listener, &newcomer()).concat();
    vec![answer(Side::Dialer), answer(Side::Listener), knock]
}

fn newcomer() -> Device {
    let platform = fixture::platform(&FaultyDisk::default(), &VirtualClock::default());
    let identity = Identity { members_secret: None, ..GENESIS.member("phone-a2").identity() };
    Device::open(platform, identity, fixture::settings()).expect("an empty disk opens")
}

/// `side` is the device's.
pub fn talk_to(side: Side, input: &[u8]) {
    let Some((peer, mut rest)) = input.split_first() else { return };
    let (peer, time) = (usize::from(*peer) % PEERS.len(), VirtualClock::default());
    let device = victim(&time);
    let mut session = device.meet(side).expect("the store is sound");
    let mut channel = channel_of(GENESIS.member(PEERS[peer]), opposite(side));
    wire::shake_hands(&mut channel, &mut session);
    while let Some((len, after)) = rest.split_first_chunk() {
        let bytes;
        (bytes, rest) = after.split_at(after.len().min(u16::from_le_bytes(*len).into()));
        match wire::decode(bytes) {
            Some(message) => session.receive(&channel.write([message].into_iter()).expect("it is connected")),
            None if bytes.is_empty() => drop(drain(&mut session)),
            None => time.advance(Duration::from_secs(1)),
        }
    }
    drain(&mut session);
    time.advance(Settings::default().idle_timeout);
    assert!(session.is_over(), "a silent peer holds the meeting open");
    let report = session.finish();
    let got_nothing = report.facts_sent == 0 && matches!(report.outcome, Outcome::Cut | Outcome::Refused);
    assert!(peer < 2 || got_nothing, "{} got a meeting: {report:?}", PEERS[peer]);
    assert!(peer == 0 || device.is_trusted(&device.key()).is_err(), "{} made it fresh", PEERS[peer]);
    FIXTURE.assert_genuine(&device);
}

/// What honest peers say, with stores that call for each way of finding the difference.
pub fn seeds(side: Side) -> Vec<Vec<u8>> {
    let script = |(peer, flights): (u8, Vec<Flight>)| {
        let mut input = vec![peer];
        for (_, messages) in flights {
            for bytes in messages.iter().map(wire::encode).chain([Vec::new()]) {
                input.extend((bytes.len() as u16).to_le_bytes());
                input.extend(bytes);
            }
        }
        input
    };
    conversations(side).chain([(0, vec![(Vec::new(), rare_messages())])]).map(script).collect()
}

/// What is said only beside a backlog, many revocations, or a lack of room.
fn rare_messages() -> Vec<Message> {
    let news = [NewsMessage::Names, NewsMessage::Want, NewsMessage::RevokedBelow, NewsMessage::Unattached];
    let lacks = Message::Lacks(List(vec![(Default::default(), meetsync::fact::Scope::ALL, 7, Some([7; 3]))]));
    let no_room = Message::NoRoom(List(vec![[meetsync::fact::Key([7; 32]); 2].into_iter().collect()]));
    let sponsor = [meetsync::fact::Key([7; 32])].into_iter().collect();
    let under =
        Message::RevokedUnder(List(vec![SponsorDigest { sponsor, are_subkeys: true, fingerprint: [7; 16] }]));
    let own = [Some([7; 8]), None].map(|fingerprint| ShortDigest { children: ([7; 8], true), fingerprint });
    let within = StreamMessage::Within(List(vec![Default::default()]));
    news.into_iter()
        .map(|news| Message::News(news(List(vec![[7; 8]]))))
        .chain([
            no_room,
            lacks,
            under,
            Message::OwnRevocations(List(own.into())),
            Message::Unnamed(List(vec![Fingerprints { salted: [[7; 16]; 2], version: [7; 16] }])),
            Message::Cut(List(vec![Default::default()])),
        ])
        .chain(
            [RemovalsMessage::Names, RemovalsMessage::Want]
                .map(|form| Message::Removals(form(List(vec![[7; 8]])))),
        )
        .chain([BelowMessage::Names, BelowMessage::Want].map(|form| Message::Below(form(List(vec![[7; 8]])))))
        .chain([BelowMessage::Sent, BelowMessage::Taken, BelowMessage::TooMany].map(Message::Below))
        .chain(
            [
                HeldMessage::Ask(List(vec![(Default::default(), [7; 16])])),
                HeldMessage::Names { place: 0, names: List(vec![[7; 8]]), is_whole: false },
                HeldMessage::Want(List(vec![[7; 8]])),
                HeldMessage::Sent,
            ]
            .map(Message::Held),
        )
        .chain([RunMessage::Begin, RunMessage::End, RunMessage::Arrived(2)].map(Message::Run))
        .chain([StreamMessage::Invite(7), StreamMessage::Stop, within].map(Message::Stream))
        .collect()
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let flights =
        conversations(Side::Dialer).chain(conversations(Side::Listener)).flat_map(|(_, flights)| flights);
    flights
        .flat_map(|(_, messages)| messages)
        .chain(rare_messages())
        .map(|message| wire::encode(&message))
        .unique()
        .collect()
}

pub fn handshake_seeds() -> Vec<Vec<u8>> {
    let first =
        |side| conversations(side).take(1).flat_map(|(_, flights)| flights).flat_map(|(bytes, _)| bytes);
    let knock = meet(&fixture::owner(), Side::Listener, &newcomer()).concat();
    vec![first(Side::Dialer).collect(), first(Side::Listener).collect(), knock]
}

/// Each peer's number, and what it sends.
fn conversations(side: Side) -> impl Iterator<Item = (u8, Vec<Flight>)> {
    let (held, news) = (&FIXTURE.held[..], &FIXTURE.news[..]);
    let other_twin = held.iter().filter(|fact| **fact != COLLIDING[0].chain[0]).chain(&COLLIDING[1].chain);
    let stores = [
        Vec::new(),
        held.to_vec(),
        [held, news].concat(),
        news.to_vec(),
        other_twin.cloned().collect(),
        [held, &FIXTURE.bulk].concat(),
        [held, &FIXTURE.unguessable].concat(),
    ];
    stores.into_iter().cartesian_product(0..PEERS.len()).map(move |(facts, peer)| {
        let time = VirtualClock::default();
        let speaker =
            fixture::open(GENESIS.member(PEERS[peer]), Image::new(), &time).expect("an empty disk opens");
        speaker.add_facts(&facts).expect("the disk is sound");
        let mut ears = channel_of(GENESIS.member(OWNER), side);
        ears.write(std::iter::empty()).expect("the handshake is honest");
        let overhear = |bytes: Vec<u8>| {
            let mut messages = Vec::new();
            ears.read(&bytes, &mut messages).expect("the peer is honest");
            (bytes, messages)
        };
        (peer as u8, meet(&victim(&time), side, &speaker).into_iter().map(overhear).collect())
    })
}

/// Runs a whole meeting, and returns the flights that `peer` sent.
pub fn meet(device: &Device, side: Side, peer: &Device) -> Vec<Vec<u8>> {
    let (Ok(mut own), Ok(mut other)) = (device.meet(side), peer.meet(opposite(side))) else {
        return Vec::new();
    };
    let mut flights = Vec::new();
    loop {
        let said = drain(&mut own);
        other.receive(&said);
        let heard = drain(&mut other);
        own.receive(&heard);
        if said.is_empty() && heard.is_empty() {
            return flights;
        }
        assert!(flights.len() < MAX_TRANSMISSIONS, "the two talk without end: {:?}", own.report());
        flights.push(heard);
    }
}

fn victim(time: &VirtualClock) -> Device {
    fixture::open(GENESIS.member(OWNER), FIXTURE.store.clone(), time).expect("the fixture opens")
}

/// With the secrets that a device of the fixture draws for its first meeting.
fn channel_of(member: &Member, side: Side) -> Channel {
    let entropy = fixture::entropy();
    let [_store_id, link_seed, seed] = [(); 3].map(|()| entropy.seed().expect("it never fails"));
    channel(member, link_seed, side, seed)
}

fn drain(session: &mut Session) -> Vec<u8> {
    let sent = std::iter::from_fn(|| session.transmit()).take(MAX_TRANSMISSIONS).collect_vec();
    assert!(sent.len() < MAX_TRANSMISSIONS, "it talks without end");
    sent.concat()
}

fn opposite(side: Side) -> Side {
    if side == Side::Dialer { Side::Listener } else { Side::Dialer }
}
