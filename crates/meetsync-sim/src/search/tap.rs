//! Reads what one device was sent in a meeting, to tell the judge which keys its peer named.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;

use meetsync::fact::Key;
use meetsync::meeting::wire::{Channel, Message};

use crate::world::Notary;

/// The keys that a device was asked about, or sent enrollments of. A question gives only their first bytes.
#[derive(Clone, Default)]
pub struct Named(HashSet<[u8; 8]>);

impl Named {
    pub fn insert(&mut self, key: Key) {
        self.0.extend(key.0.first_chunk());
    }

    pub fn contains(&self, key: Key) -> bool {
        key.0.first_chunk().is_some_and(|start| self.0.contains(start))
    }
}

pub struct Tap {
    /// It has the same secrets as the device's own.
    pub channel: Channel,
    pub received: Rc<RefCell<Vec<u8>>>,
}

impl Tap {
    /// For each side, the keys that the other named of its own accord. A side that lists a key as revoked prompts the
    /// question, and could pass on anything that way. `notary` knows the enrollments that either could have sent.
    pub fn named_to_each(taps: [Self; 2], notary: &Notary) -> [Named; 2] {
        let heard = taps.map(Self::messages);
        [0, 1].map(|side| {
            let (mut named, mut packed) = (Named::default(), Vec::new());
            for message in &heard[side] {
                match message {
                    Message::Probe(keys) => named.0.extend(&keys.0),
                    Message::Facts(bytes) | Message::Piece { bytes, .. } => packed.extend_from_slice(bytes),
                    _ => {}
                }
            }
            notary
                .spot(&packed)
                .iter()
                .filter_map(|fact| fact.as_enrollment())
                .for_each(|body| named.insert(body.key));
            for message in &heard[1 - side] {
                if let Message::Revoked(keys) = message {
                    keys.0.iter().for_each(|key| _ = named.0.remove(key));
                }
            }
            named
        })
    }

    /// What cannot be read is left out, and so excuses nothing.
    fn messages(mut self) -> Vec<Message> {
        let mut messages = Vec::new();
        // A dialer's channel cannot read until it has spoken.
        self.channel.write(std::iter::empty()).ok();
        // It refuses to read very much in one call.
        for part in self.received.borrow().chunks(1024) {
            self.channel.read(part, &mut messages).ok();
        }
        messages
    }
}
