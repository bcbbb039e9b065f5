//! The states of a meeting. Each owns the data that only it needs, and [`Common`] has the rest.
//!
//! | from | to | when |
//! | --- | --- | --- |
//! | `Opening` | `AwaitingChain` | the peer has proved a key that this device does not know |
//! | `Opening`, `AwaitingChain` | `Exchanging` | the peer is admitted |
//! | `Exchanging` | `AwaitingChain` | the peer's chain is cut, and it may have another |
//! | any of those three | `RevocationsOnly` | a side is refused, cannot read its store, or runs too old a program |
//! | any | `Closed` | either side is done, or a step fails |
//!
//! A meeting begins in `Opening`, or in `RevocationsOnly` if this side cannot read its store. `judging` has the
//! transitions that follow from one side's judgement of the other.

mod awaiting_chain;
mod closed;
mod exchanging;
mod judging;
mod opening;
mod revocations_only;

use super::Host;
use super::common::Common;
use super::exchange::Exchange;
use super::message::Message;
use awaiting_chain::AwaitingChain;
use closed::Closed;
pub use exchanging::Exchanging;
pub use opening::Opening;
pub use revocations_only::RevocationsOnly;

pub enum State {
    Opening(Opening),
    AwaitingChain(AwaitingChain),
    Exchanging(Exchanging),
    RevocationsOnly(RevocationsOnly),
    Closed(Closed),
}

impl State {
    pub fn is_exchanging(&self) -> bool {
        matches!(self, Self::Exchanging(_))
    }

    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Closed(_))
    }

    /// Whether the store could not be read when the meeting was made. This side then judges no peer.
    pub fn is_listening(&self) -> bool {
        matches!(
            self,
            Self::RevocationsOnly(RevocationsOnly::Listening(_)) | Self::Closed(Closed::Listened(_))
        )
    }

    /// Whether the meeting goes on, and its store has been readable so far.
    pub fn uses_store(&self) -> bool {
        !self.is_listening() && !matches!(self, Self::Opening(Opening::Unreadable(_)) | Self::Closed(_))
    }

    /// The secret of this meeting came from a key that may be an outsider's, and the peer has not shown a member's chain.
    pub fn is_wary(&self) -> bool {
        match self {
            Self::Opening(opening) => matches!(opening, Opening::Wary),
            Self::AwaitingChain(awaiting) => awaiting.is_wary(),
            Self::RevocationsOnly(RevocationsOnly::Refusing(refusing)) => refusing.is_wary,
            Self::Exchanging(_) | Self::RevocationsOnly(_) | Self::Closed(_) => false,
        }
    }

    /// Whether a `message` can be handled now. Otherwise it waits for a later state.
    pub fn is_ready_for(&self, message: &Message) -> bool {
        if let Self::AwaitingChain(awaiting) = self { awaiting.is_ready_for(message) } else { true }
    }

    /// The exchange, unless it is suspended.
    pub fn exchange(&self) -> Option<&Exchange> {
        if let Self::Exchanging(exchanging) = self { Some(&exchanging.exchange) } else { None }
    }

    pub fn exchange_mut(&mut self) -> Option<&mut Exchange> {
        if let Self::Exchanging(exchanging) = self { Some(&mut exchanging.exchange) } else { None }
    }

    pub fn running_or_suspended_exchange(&mut self) -> Option<&mut Exchange> {
        match self {
            Self::Exchanging(exchanging) | Self::Closed(Closed::Suspended(exchanging)) => {
                Some(&mut exchanging.exchange)
            }
            Self::AwaitingChain(awaiting) => awaiting.suspended_exchange(),
            Self::Opening(_) | Self::RevocationsOnly(_) | Self::Closed(_) => None,
        }
    }

    /// Whether the peer was cut off in mid-meeting, and has shown no other chain.
    pub fn is_suspended(&self) -> bool {
        match self {
            Self::AwaitingChain(awaiting) => awaiting.is_suspended(),
            _ => matches!(self, Self::Closed(Closed::Suspended(_))),
        }
    }

    pub fn take_suspended(&mut self) -> Option<Exchanging> {
        match self {
            Self::AwaitingChain(awaiting) => awaiting.take_suspended(),
            Self::Closed(closed) => closed.take_suspended(),
            Self::Opening(_) | Self::Exchanging(_) | Self::RevocationsOnly(_) => None,
        }
    }

    /// Queues this side's announcement, unless it has already. It must be the first message.
    pub fn announce(&mut self, common: &mut Common, host: &Host) {
        match self {
            Self::Opening(opening) => opening.announce(common, host),
            Self::RevocationsOnly(RevocationsOnly::Listening(listening)) => listening.announce(common, host),
            _ => {}
        }
    }

    pub fn close(&mut self) {
        let last = self.take();
        *self = Self::Closed(Closed::after(last));
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Opening(_) => 0,
            Self::AwaitingChain(awaiting) => awaiting.memory_bytes(),
            Self::Exchanging(exchanging) => exchanging.exchange.memory_bytes(),
            Self::RevocationsOnly(swap) => swap.memory_bytes(),
            Self::Closed(closed) => closed.memory_bytes(),
        }
    }

    /// Moves the state out, for a transition that passes its data on.
    fn take(&mut self) -> Self {
        std::mem::replace(self, Self::Closed(Closed::Empty))
    }
}
