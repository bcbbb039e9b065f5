//! The meeting has ended. Its last messages may still wait to be sent, and the workers may still return revocations.

use super::{Exchanging, RevocationsOnly, State};
use crate::meeting::revocations_only::unreadable::Listening;

/// What is left of the last state. It is charged to the meeting's memory for as long as it is held.
pub enum Closed {
    Empty,
    /// This side could not read its store, so its report names no peer.
    Listened(Box<Listening>),
    /// The peer was cut off in mid-meeting, and showed no other chain before the end.
    Suspended(Exchanging),
}

impl Closed {
    pub fn after(last: State) -> Self {
        match last {
            State::Closed(closed) => closed,
            State::RevocationsOnly(RevocationsOnly::Listening(listening)) => Self::Listened(listening),
            State::AwaitingChain(mut awaiting) => {
                awaiting.take_suspended().map_or(Self::Empty, Self::Suspended)
            }
            State::Opening(_) | State::Exchanging(_) | State::RevocationsOnly(_) => Self::Empty,
        }
    }

    pub fn take_suspended(&mut self) -> Option<Exchanging> {
        match std::mem::replace(self, Self::Empty) {
            Self::Suspended(exchanging) => Some(exchanging),
            other => {
                *self = other;
                None
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Listened(listening) => listening.memory_bytes(),
            Self::Suspended(exchanging) => exchanging.exchange.memory_bytes(),
        }
    }
}
