//! The peer has proved its key, and has been asked to show a chain of enrollments that leads to that key.

use super::Exchanging;
use crate::fact::Key;
use crate::meeting::common::Common;
use crate::meeting::exchange::Exchange;
use crate::meeting::message::{FactFile, Message};
use crate::meeting::opening::admission::{self, Admission};
use crate::meeting::{Host, Result};

pub struct AwaitingChain {
    pub peer: Key,
    cause: Cause,
}

/// Why the peer has been asked.
enum Cause {
    /// This device holds no live chain of the peer's key.
    Unknown,
    /// The meeting's secret may be an outsider's. This side shows nothing until the peer has shown a member's chain.
    Wary,
    /// The peer was cut off in mid-meeting. The exchange goes on if the peer shows another chain.
    Suspended(Exchanging),
}

impl AwaitingChain {
    pub fn new(peer: Key, is_wary: bool) -> Self {
        Self { peer, cause: if is_wary { Cause::Wary } else { Cause::Unknown } }
    }

    pub fn suspending(peer: Key, exchanging: Exchanging) -> Self {
        Self { peer, cause: Cause::Suspended(exchanging) }
    }

    /// Only messages about the two sides' standing are handled before the peer is admitted.
    pub fn is_ready_for(&self, message: &Message) -> bool {
        let must_go_second = self.is_wary() && matches!(message, Message::ShowChain);
        message.is_about_peer() && !must_go_second
    }

    /// Judges the peer by the `chain` that it has shown.
    pub fn judge(&mut self, common: &mut Common, host: &Host, chain: FactFile) -> Result<Admission> {
        let admission = admission::by_chain(host, &self.peer, &chain)?;
        if self.is_wary() && admission.is_of_member() {
            self.cause = Cause::Unknown;
        }
        common.peers_chains = matches!(admission, Admission::Full(_)).then_some(chain);
        Ok(admission)
    }

    pub fn is_wary(&self) -> bool {
        matches!(self.cause, Cause::Wary)
    }

    pub fn is_suspended(&self) -> bool {
        matches!(self.cause, Cause::Suspended(_))
    }

    pub fn suspended_exchange(&mut self) -> Option<&mut Exchange> {
        if let Cause::Suspended(exchanging) = &mut self.cause { Some(&mut exchanging.exchange) } else { None }
    }

    pub fn take_suspended(&mut self) -> Option<Exchanging> {
        match std::mem::replace(&mut self.cause, Cause::Unknown) {
            Cause::Suspended(exchanging) => Some(exchanging),
            other => {
                self.cause = other;
                None
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        if let Cause::Suspended(exchanging) = &self.cause { exchanging.exchange.memory_bytes() } else { 0 }
    }
}
