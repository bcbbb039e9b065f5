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
    /// `notary` knows the enrollments that the peer could have sent. What cannot be read names nothing.
    pub fn named(mut self, notary: &Notary) -> Named {
        let (mut messages, mut named, mut packed) = (Vec::new(), Named::default(), Vec::new());
        // A dialer's channel cannot read until it has spoken.
        self.channel.write(std::iter::empty()).ok();
        for part in self.received.borrow().chunks(1024) {
            self.channel.read(part, &mut messages).ok();
        }
        for message in messages {
            match message {
                Message::Probe(keys) => named.0.extend(keys.0),
                Message::Facts(bytes) | Message::Piece { bytes, .. } => packed.extend(bytes),
                _ => {}
            }
        }
        let sent = notary.spot(&packed);
        sent.iter()
            .filter_map(|fact| fact.as_enrollment())
            .for_each(|enrollment| named.insert(enrollment.key));
        named
    }
}
