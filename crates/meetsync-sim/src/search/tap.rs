//! Reads what one device was sent in a meeting, to tell the judge which keys its peer named.

use std::cell::RefCell;
use std::collections::HashSet;
use std::rc::Rc;

use meetsync::fact::Key;
use meetsync::meeting::wire::{Channel, Message, NewsMessage, UnattachedMessage};

use crate::world::{HeardPages, Registry};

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
    channel: Channel,
    /// What the device has been sent since the last [`Tap::read`].
    pub unread: Rc<RefCell<Vec<u8>>>,
    /// Packed facts whose last piece is still to come.
    pieces: Vec<u8>,
    named: Named,
    listed_as_revoked: Named,
    /// The keys whose revocations the peer has offered as unattached revocations.
    pub offered: Named,
    pub paged: HeardPages,
    /// The unattached revocations that the peer has asked for.
    pub wanted: Named,
}

impl Tap {
    pub fn new(mut channel: Channel) -> Self {
        // A dialer's channel cannot read until it has spoken.
        channel.write(std::iter::empty()).ok();
        let (named, listed_as_revoked, offered, paged, wanted) = Default::default();
        Self {
            channel,
            unread: Rc::default(),
            pieces: Vec::new(),
            named,
            listed_as_revoked,
            offered,
            paged,
            wanted,
        }
    }

    /// `registry` knows the enrollments that the peer could have sent. What cannot be read excuses nothing.
    pub fn read(&mut self, registry: &Registry) {
        let mut messages = Vec::new();
        // The channel refuses to read very much in one call.
        for part in self.unread.take().chunks(1024) {
            self.channel.read(part, &mut messages).ok();
        }
        for message in messages {
            match message {
                Message::Probe(keys) | Message::News(NewsMessage::Want(keys)) => self.named.0.extend(keys.0),
                Message::Revoked(keys) => self.listed_as_revoked.0.extend(keys.0),
                Message::Unattached(UnattachedMessage::Names { keys, chosen, further, .. }) => {
                    let tags =
                        Vec::from_iter(chosen.0.into_iter().chain(further.0.iter().map(|(tag, _)| *tag)));
                    self.offered.0.extend(keys.0.iter().map(|(key, _)| key));
                    self.offered.0.extend(self.paged.offered(self.channel.salt(), &tags));
                }
                Message::Unattached(UnattachedMessage::Page { signers, keys }) => {
                    self.offered.0.extend(keys.0.iter().map(|(key, _)| key));
                    self.paged.note(&signers.0, &keys.0);
                }
                Message::Unattached(UnattachedMessage::Want(keys)) => self.wanted.0.extend(keys.0),
                Message::Unattached(UnattachedMessage::Found { keys, .. }) => self.offered.0.extend(keys.0),
                Message::Facts(bytes) => self.note_enrollments(&bytes, registry),
                Message::Piece { bytes, is_last } => {
                    self.pieces.extend(bytes);
                    if is_last {
                        let whole = std::mem::take(&mut self.pieces);
                        self.note_enrollments(&whole, registry);
                    }
                }
                _ => {}
            }
        }
    }

    /// Whether the peer has so far named `key` of its own accord. A device that lists a key as revoked prompts the
    /// question, and could pass on anything that way.
    pub fn was_asked(&self, key: Key, peer: &Self) -> bool {
        self.named.contains(key) && !peer.listed_as_revoked.contains(key)
    }

    fn note_enrollments(&mut self, packed: &[u8], registry: &Registry) {
        let sent = registry.spot(packed);
        sent.iter().filter_map(|fact| fact.as_enrollment()).for_each(|body| self.named.insert(body.key));
    }
}
