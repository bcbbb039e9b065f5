//! A meeting between two devices that have admitted each other: it hands each message to its part.

use std::collections::VecDeque;

use super::message::Message;
use super::offers::Offers;
use super::reconcile::{Follower, Leader};
use super::report::Conclusion;
use super::table::Table;
use super::urgent::Urgent;
use super::{Failure, Host, Report, Result, Side, rumours};
use crate::fact::Key;
use crate::store::Position;

/// Each may take hundreds of bytes, and an honest peer's window never leaves so many to be acknowledged.
const MAX_UNSENT_MESSAGES: usize = 1024;

pub struct Exchange {
    table: Table,
    urgent: Urgent,
    role: Role,
    /// The peer was not revoked when the log ended here.
    peer_checked_at: Position,
}

enum Role {
    Leader(Box<Leader>),
    Follower(Box<Follower>),
}

impl Exchange {
    pub fn new(host: &Host, side: Side, peer: Key, salt: [u8; 32]) -> Result<Self> {
        let view = host.ledger.store().view()?;
        let mut table = Table::new(host, peer, salt);
        let mut urgent = Urgent::new(&view);
        let role = match side {
            Side::Dialer => Role::Follower(Box::default()),
            Side::Listener => {
                urgent.begin(host, &mut table)?;
                let leader = Leader::begin(host, &mut table)?;
                table.outgoing.extend(rumours::tell(host, rumours::FEW)?);
                Role::Leader(Box::new(leader))
            }
        };
        Ok(Self { table, urgent, role, peer_checked_at: Position::MAX })
    }

    pub fn peer(&self) -> &Key {
        &self.table.peer
    }

    /// The peer, if it is revoked by now.
    pub fn revoked_peer(&mut self, host: &Host) -> Result<Option<Key>> {
        let trust = host.ledger.trust()?;
        let is_revoked = self.peer_checked_at != trust.view().end() && trust.is_revoked(self.peer())?;
        if !is_revoked {
            self.peer_checked_at = trust.view().end();
        }
        Ok(is_revoked.then_some(self.table.peer))
    }

    /// Takes all the facts among `messages` in one commit, and their acknowledgements. Returns the others.
    pub fn take_transfers(&mut self, host: &Host, messages: Vec<Message>) -> Result<Vec<Message>> {
        let (mut parcels, mut others) = (Vec::new(), Vec::new());
        for message in messages {
            match message {
                Message::Facts { groups, retry } => parcels.push((groups, retry)),
                Message::Ack { messages, again, declined } => {
                    self.table.outbox.acknowledge(host, messages, &again.0, declined)?;
                }
                other => others.push(other),
            }
        }
        if !parcels.is_empty() {
            let ack = self.table.inbox.take(host, &parcels)?;
            self.table.outgoing.push(ack);
            self.table.outbox.push_urgent(self.table.inbox.rebuttals.drain(..))?;
        }
        if self.table.outgoing.len() > MAX_UNSENT_MESSAGES {
            return Err(Failure::Protocol("it sends faster than it listens"));
        }
        Ok(others)
    }

    pub fn handle(&mut self, host: &Host, message: Message) -> Result<()> {
        let table = &mut self.table;
        match (message, &mut self.role) {
            (Message::Urgent { aside, gauge, cells }, _) => {
                self.urgent.on_attempt(host, table, aside.0, &gauge, &cells)
            }
            (Message::UrgentWant(ids), _) => self.urgent.on_want(host, table, &ids.0),
            (Message::Rumours(packed), _) => rumours::hear(host, &mut table.inbox, &packed),
            (Message::Offer(keys), _) => {
                Offers::answer(host, &keys.0).map(|answer| table.outgoing.push(answer))
            }
            (Message::Accept { indices, more }, _) => {
                table.offers.on_accept(host, &mut table.outbox, &mut table.outgoing, &indices.0, more)
            }
            (message, Role::Leader(leader)) => leader.handle(host, table, message),
            (message, Role::Follower(follower)) => follower.handle(host, table, message),
        }
    }

    /// Adds what can be sent now. Anything slow waits until nothing else is to be sent or handled.
    pub fn poll(&mut self, host: &Host, outgoing: &mut VecDeque<Message>, is_idle: bool) -> Result<()> {
        let table = &mut self.table;
        self.urgent.pass_on_news(host, table)?;
        outgoing.extend(table.outbox.next_urgent(host)?);
        outgoing.extend(table.outgoing.drain(..));
        // Whatever else went now would be in the way of revocations that are still being looked for.
        if !outgoing.is_empty() || !is_idle || !self.urgent.is_settled() {
            return Ok(());
        }
        self.work(host)?;
        self.flush(outgoing);
        Ok(())
    }

    /// The role and the outbox each make room for the other, and either may take a step that sends nothing.
    /// No message would come to wake them after that, so they take turns until one sends or neither can move.
    fn work(&mut self, host: &Host) -> Result<()> {
        let table = &mut self.table;
        while table.outgoing.is_empty() {
            match &mut self.role {
                _ if table.is_done => {}
                Role::Leader(leader) => leader.advance(host, table)?,
                Role::Follower(follower) => follower.advance(host, table)?,
            }
            if table.outgoing.is_empty() && !table.outbox.next(host, &mut table.outgoing)? {
                break;
            }
        }
        Ok(())
    }

    pub fn flush(&mut self, outgoing: &mut VecDeque<Message>) {
        outgoing.extend(self.table.outgoing.drain(..));
    }

    /// Copies what has been counted into `report`, and returns how many bytes of facts have crossed in all.
    pub fn account(&self, report: &mut Report) -> u64 {
        let Table { inbox, outbox, peer_facts, .. } = &self.table;
        (report.facts_received, report.facts_sent) = (inbox.facts, outbox.facts);
        report.peer_facts = *peer_facts;
        if self.table.has_declined() {
            report
                .reason
                .get_or_insert_with(|| "facts were declined, for a full disk or a cap on floods".into());
        }
        inbox.bytes + outbox.bytes
    }

    pub fn take_conclusion(&mut self) -> Option<Conclusion> {
        self.table.conclusion.take()
    }

    pub fn is_done(&self) -> bool {
        self.table.is_done
    }
}
