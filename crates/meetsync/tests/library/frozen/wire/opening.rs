//! The opening and the handshake, in the order in which the listener must speak before the echo has come.
//!
//! An answer only fits the secrets that it was recorded for. So `Channel` must go on drawing them from its seed as it
//! does now, though no peer could tell.

use itertools::Itertools;
use meetsync::Side;
use meetsync::meeting::wire::{Announcement, Message};
use meetsync_testkit::roots;

use super::{Section, assert_is_frozen, channel, encode, frozen};

fn announcement(text: &str) -> Message {
    Message::Announcement(Announcement {
        latest: text.as_bytes().to_vec().into(),
        count: 1,
        cells: vec![7; 484].into(),
        tally: None,
    })
}

/// Each flight: its name and sender, the flights that reach the sender just before, and what it has to say.
fn flights() -> [(&'static str, Side, &'static [usize], Option<Message>); 7] {
    use Side::{Dialer, Listener};
    [
        ("0 dialer: handshake, announcement", Dialer, &[], Some(announcement("the dialer's"))),
        ("1 listener: announcement", Listener, &[], Some(announcement("the listener's"))),
        ("2 listener: handshake, half a message", Listener, &[0], Some(Message::Facts(vec![9; 300].into()))),
        ("3 dialer: echo", Dialer, &[1], None),
        ("4 dialer: one zero", Dialer, &[2], None),
        ("5 listener: the other half", Listener, &[3, 4], None),
        ("6 dialer: a message", Dialer, &[5], Some(Message::Bye)),
    ]
}

pub fn today() -> Section {
    let [first, second, _] = roots();
    let (mut dialer, mut listener) = (channel(&first, Side::Dialer), channel(&second, Side::Listener));
    let mut sent: Vec<(String, Vec<u8>)> = Vec::new();
    for (name, side, arrived, message) in flights() {
        let channel = if side == Side::Dialer { &mut dialer } else { &mut listener };
        arrived.iter().for_each(|flight| channel.read(&sent[*flight].1, &mut Vec::new()).unwrap());
        sent.push((name.into(), channel.write(message.into_iter()).unwrap()));
    }
    sent.into_iter().chain([("salt".into(), dialer.salt().to_vec())]).collect()
}

fn frozen_stream(side: Side) -> Vec<u8> {
    let frozen = frozen("opening");
    flights().iter().filter(|flight| flight.1 == side).flat_map(|flight| frozen[flight.0].clone()).collect()
}

#[test]
fn both_sides_still_send_the_same_frames() {
    assert_is_frozen("opening", today());
    let lengths = |side| {
        let mut stream = frozen_stream(side).into_iter();
        let next = || {
            let len = u16::from_be_bytes(stream.next_array()?).into();
            Some(stream.by_ref().take(len).count())
        };
        std::iter::from_fn(next).collect_vec()
    };
    assert_eq!(lengths(Side::Dialer), [198, 892, 16, 1 + 16, 2 + 16]);
    assert_eq!(lengths(Side::Listener), [892, 198, 192 + 16, 305 - 192 + 16]);
}

#[test]
fn each_side_still_accepts_the_old_frames_of_the_other() {
    let [first, second, _] = roots();
    let ends = [(&first, Side::Dialer), (&second, Side::Listener)];
    for ((owner, side), (peer, peers_side)) in ends.into_iter().zip(ends.into_iter().rev()) {
        let (mut channel, mut heard) = (channel(owner, side), Vec::new());
        channel.write(std::iter::empty()).unwrap();
        channel.read(&frozen_stream(peers_side), &mut heard).unwrap();
        let said =
            flights().into_iter().filter(|flight| flight.1 == peers_side).filter_map(|flight| flight.3);
        assert_eq!(
            heard.iter().map(encode).collect_vec(),
            said.map(|message| encode(&message)).collect_vec()
        );
        assert_eq!((channel.peer(), channel.is_confirmed()), (Some(peer.key()), true));
        assert_eq!(channel.salt()[..], frozen("opening")["salt"]);
    }
}
