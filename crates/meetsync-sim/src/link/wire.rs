//! The little that liars and fuzzers need to know of the wire in order to speak on it.

use meetsync::Session;
use meetsync::fact::file;
use meetsync::meeting::wire::{Announcement, Channel, Message, Packed};

pub fn encode(message: &Message) -> Vec<u8> {
    message.to_bytes().expect("every message can be encoded")
}

pub fn decode(bytes: &[u8]) -> Option<Message> {
    Message::from_bytes(bytes).ok()
}

/// Every message that can carry `facts`, good or bad.
pub fn carrying(facts: &[Vec<u8>]) -> [Message; 7] {
    let last = || facts.last().cloned().unwrap_or_default().into();
    let raw = |fact: &Vec<u8>| postcard::to_stdvec(&Packed::Raw(fact.clone().into()));
    let packed: Vec<u8> = facts.iter().flat_map(raw).flatten().collect();
    let as_group = postcard::to_stdvec(&Packed::Group(facts.len() as u8)).into_iter().flatten();
    [
        Message::Facts(packed.clone().into()),
        Message::Facts(as_group.chain(packed.clone()).collect::<Vec<u8>>().into()),
        Message::Announcement(Announcement {
            latest: packed.clone().into(),
            count: 0,
            cells: Default::default(),
            tally: None,
        }),
        Message::Latest(packed.into()),
        Message::Revocation(last()),
        Message::Chain(file::encode(facts).into()),
        Message::Refuse { revocation: last(), listening: true },
    ]
}

/// Takes `channel` through the handshake with `session`.
pub fn shake_hands(channel: &mut Channel, session: &mut Session) {
    for _ in 0..2 {
        session.receive(&channel.write(std::iter::empty()).expect("the handshake is honest"));
        while let Some(bytes) = session.transmit() {
            channel.read(&bytes, &mut Vec::new()).expect("the session speaks the protocol");
        }
    }
}
