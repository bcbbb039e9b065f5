use super::Host;
use super::message::Message;
use super::offers::Offers;
use super::report::Conclusion;
use super::transfer::{Inbox, Outbox};
use crate::fact::Key;
use crate::store::Path;

/// What the parts of an exchange share.
pub struct Table {
    pub peer: Key,
    pub salt: [u8; 32],
    pub outgoing: Vec<Message>,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub offers: Offers,
    /// The lanes that the urgent path left out. A round is likely to want them out too.
    pub crowded: Vec<Path>,
    pub peer_facts: u64,
    pub conclusion: Option<Conclusion>,
    pub is_done: bool,
    was_caught_up: bool,
}

impl Table {
    pub fn new(host: &Host, peer: Key, salt: [u8; 32]) -> Self {
        let mut inbox = Inbox::default();
        inbox.limit_to(host, None);
        Self {
            peer,
            salt,
            outgoing: Vec::new(),
            inbox,
            outbox: Outbox::default(),
            offers: Offers::default(),
            crowded: Vec::new(),
            peer_facts: 0,
            conclusion: None,
            is_done: false,
            was_caught_up: host.ledger.store().is_caught_up(),
        }
    }

    /// Whether to tell the peer that this device has caught up. Not if it did so in this meeting: the peer would
    /// become fresh on the echo of its own facts.
    pub fn can_vouch(&self, host: &Host) -> bool {
        self.was_caught_up && host.ledger.store().is_caught_up()
    }

    /// Whether either side has declined facts. No digests can agree after that.
    pub fn has_declined(&self) -> bool {
        self.inbox.declined || self.outbox.declined
    }

    pub fn hang_up(&mut self) {
        self.outgoing.push(Message::Bye);
        self.is_done = true;
    }
}
