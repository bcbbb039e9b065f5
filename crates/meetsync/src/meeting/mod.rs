//! The meeting, as a state machine with no sockets, threads or clock. `docs/protocol.md` has the messages.
//!
//! 1. `channel`: a one-round-trip Noise handshake proves both keys.
//! 2. `peer`: each side decides what the other may have.
//! 3. `urgent`: the revocations of admins and devices cross first, by a short path of their own, and
//!    the latest as `rumours` before they are asked for.
//! 4. `reconcile`: the listener finds the rest of the difference, and proves by a digest that none is left.
//! 5. `transfer`: facts cross in groups, each committed whole, so a cut meeting keeps what it got.
//!
//! `flood` finds the lanes that must wait until all the others have crossed.

mod channel;
mod exchange;
mod flood;
mod message;
mod pace;
mod peer;
mod reconcile;
mod report;
mod rumours;
mod transfer;
mod urgent;

use std::collections::VecDeque;
use std::time::Duration;

use crate::fact::Key;
use crate::store::StoreError;
use crate::trust::Ledger;
use channel::Channel;
pub use channel::LinkKey;
use exchange::Exchange;
pub use flood::{FloodWarning, FloodWatch};
use message::Message;
use pace::Pace;
use peer::Admission;
pub use report::{Outcome, Proof, Report, Side};
pub(crate) use transfer::group;

/// The channel and its messages, for tests that speak the protocol themselves. No part of the stable API.
#[doc(hidden)]
pub mod wire {
    pub use super::channel::Channel;
    pub use super::message::{Message, Open, Proposal};
    pub use super::transfer::Packed;
}

/// An honest peer never has this many messages unanswered.
const MAX_WAITING_MESSAGES: usize = 128;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub patience: Duration,
    pub max_flood_facts: u64,
    pub max_flood_airtime: Duration,
}

/// What the device lends to a meeting for the length of one call.
pub struct Host<'a> {
    pub ledger: &'a Ledger,
    pub link_key: &'a LinkKey,
    pub floods: &'a FloodWatch,
    pub limits: Limits,
    pub now: Duration,
}

#[doc(hidden)]
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the link is not secure ({0}); the peer may be of another network or version")]
    Noise(#[from] snow::Error),
    #[error("the peer broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("{0}")]
    GaveUp(&'static str),
}

type Result<T, E = Failure> = std::result::Result<T, E>;

pub struct Meeting {
    channel: Channel,
    side: Side,
    stage: Stage,
    /// Messages are handled when the link can take an answer, so that urgent answers leave before slow work.
    waiting: VecDeque<Message>,
    outgoing: VecDeque<Message>,
    /// The peer has refused this device, and whether it will listen to its last words.
    refused: Option<bool>,
    pace: Pace,
    report: Report,
    proof: Option<Proof>,
}

enum Stage {
    Handshake,
    AwaitingChain(Key),
    Exchanging(Box<Exchange>),
    /// This side has refused the peer, and will take this many more groups of last words.
    Parting(usize),
    Over,
}

impl Meeting {
    pub fn new(host: &Host, side: Side, seed: [u8; 32]) -> Self {
        Self {
            channel: Channel::new(host.link_key, host.ledger.network(), side, seed),
            side,
            stage: Stage::Handshake,
            waiting: VecDeque::new(),
            outgoing: VecDeque::new(),
            refused: None,
            pace: Pace::new(host.now),
            report: Report::default(),
            proof: None,
        }
    }

    pub fn receive(&mut self, host: &Host, bytes: &[u8]) {
        self.report.bytes_received += bytes.len() as u64;
        self.guarded(host, |meeting| meeting.take_in(host, bytes));
    }

    pub fn transmit(&mut self, host: &Host) -> Option<Vec<u8>> {
        self.guarded(host, |meeting| meeting.prepare(host));
        self.outgoing.iter().for_each(|message| tracing::trace!(%message, "sending"));
        let bytes =
            self.channel.write(self.outgoing.drain(..)).map_err(|failure| self.fail(&failure)).ok()?;
        self.report.bytes_sent += bytes.len() as u64;
        (!bytes.is_empty()).then_some(bytes)
    }

    /// Handles what has been received, once there is no link to answer on.
    pub fn wind_up(&mut self, host: &Host) {
        self.guarded(host, |meeting| {
            while meeting.handle_next(host)? {}
            Ok(())
        });
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Over) && self.outgoing.is_empty()
    }

    /// A recorded handshake can be replayed, so it takes one more message to show that the peer is there.
    pub fn is_admitted(&self) -> bool {
        matches!(self.stage, Stage::Exchanging(_)) && self.channel.is_confirmed()
    }

    pub fn patience(&self, host: &Host) -> Duration {
        self.pace.patience(host.now, host.limits.patience, self.is_admitted())
    }

    pub fn report(&self, host: &Host) -> Report {
        Report { millis: self.pace.elapsed(host.now).as_millis() as u64, ..self.report.clone() }
    }

    pub fn take_proof(&mut self) -> Option<Proof> {
        self.proof.take()
    }

    /// Runs one step, unless the meeting has ended, and ends it if that fails.
    fn guarded(&mut self, host: &Host, step: impl FnOnce(&mut Self) -> Result<()>) {
        if matches!(self.stage, Stage::Over) {
            return;
        }
        let timed_out = self.patience(host).is_zero();
        self.pace.wake(host.now);
        let result = if timed_out { Err(Failure::GaveUp("nothing moved for too long")) } else { step(self) };
        if let Err(failure) = result.and_then(|()| self.take_stock(host)) {
            self.fail(&failure);
        }
    }

    fn take_in(&mut self, host: &Host, bytes: &[u8]) -> Result<()> {
        // What came before a broken frame is authentic, and is kept.
        let mut messages = Vec::new();
        let read = self.channel.read(bytes, &mut messages);
        if let (Stage::Handshake, Some(peer)) = (&self.stage, self.channel.peer()) {
            self.report.peer = Some(peer);
            self.consider(host, peer, peer::by_store(host, &peer)?)?;
        }
        self.watch_peer(host)?;
        if let Stage::Exchanging(exchange) = &mut self.stage {
            messages = exchange.take_transfers(host, messages)?;
        }
        let is_parting = matches!(self.stage, Stage::Parting(_));
        self.waiting.extend(messages.into_iter().filter(|message| !is_parting || message.is_about_peer()));
        if self.waiting.len() > MAX_WAITING_MESSAGES {
            return Err(Failure::Protocol("it asks faster than it listens"));
        }
        read
    }

    /// Works until there is something to send, or nothing left to do.
    fn prepare(&mut self, host: &Host) -> Result<()> {
        self.watch_peer(host)?;
        loop {
            if let Stage::Exchanging(exchange) = &mut self.stage {
                exchange.poll(host, &mut self.outgoing, self.waiting.is_empty())?;
            }
            if !self.outgoing.is_empty() || !self.handle_next(host)? {
                return Ok(());
            }
        }
    }

    /// Handles one waiting message, and says whether there was one that this stage has a use for.
    fn handle_next(&mut self, host: &Host) -> Result<bool> {
        let is_ready =
            |message: &Message| message.is_about_peer() || !matches!(self.stage, Stage::AwaitingChain(_));
        let Some(message) =
            self.waiting.iter().position(is_ready).and_then(|index| self.waiting.remove(index))
        else {
            return Ok(false);
        };
        match (message, &mut self.stage) {
            (_, Stage::Over) => {}
            (Message::Bye, _) => self.end(host)?,
            (Message::ShowChain, _) => self.outgoing.push_back(peer::own_chain(host)?),
            (Message::Chain(chain), &mut Stage::AwaitingChain(peer)) => {
                self.consider(host, peer, peer::by_chain(host, &peer, &chain)?)?;
            }
            (Message::Refuse { revocation, listening }, _) => {
                self.report.facts_received += peer::take_own_revocation(host, &revocation)?;
                self.refused = Some(listening);
                self.answer_refusal(host)?;
            }
            (Message::LastWords(group), Stage::Parting(left @ 1..)) => {
                *left -= 1;
                self.report.facts_received += peer::take_last_words(host, &group)?;
            }
            (_, Stage::Parting(_)) => {}
            (message, Stage::Exchanging(exchange)) => exchange.handle(host, message)?,
            _ => return Err(Failure::Protocol("a message came out of turn")),
        }
        Ok(true)
    }

    fn consider(&mut self, host: &Host, peer: Key, admission: Admission) -> Result<()> {
        match admission {
            Admission::Unknown => {
                self.outgoing.push_back(Message::ShowChain);
                self.stage = Stage::AwaitingChain(peer);
            }
            Admission::Full => {
                self.stage =
                    Stage::Exchanging(Box::new(Exchange::new(host, self.side, peer, self.channel.salt())?));
            }
            Admission::Refused { revocation, listening, reason } => {
                self.take_stock(host)?;
                self.outgoing.push_back(Message::Refuse { revocation, listening });
                self.stage = Stage::Parting(if listening { peer::MAX_LAST_WORDS } else { 0 });
                self.report.outcome = Outcome::Refused;
                self.report.reason = Some(reason.into());
            }
        }
        self.answer_refusal(host)
    }

    /// Once the peer has refused this device and this device has judged the peer, only last words are left.
    fn answer_refusal(&mut self, host: &Host) -> Result<()> {
        let Some(listening) = self.refused.filter(|_| !matches!(self.stage, Stage::AwaitingChain(_))) else {
            return Ok(());
        };
        if let Stage::Exchanging(_) = self.stage {
            self.watch_peer(host)?;
        }
        if listening && matches!(self.stage, Stage::Exchanging(_)) {
            self.outgoing.extend(peer::last_words(host)?);
        }
        self.outgoing.push_back(Message::Bye);
        self.end(host)?;
        self.report.outcome = Outcome::Refused;
        self.report.reason.get_or_insert_with(|| "the peer does not trust this device".into());
        Ok(())
    }

    /// A peer's revocation can arrive at any moment, in this meeting or another. Nothing more may leave then.
    fn watch_peer(&mut self, host: &Host) -> Result<()> {
        if let Stage::Exchanging(exchange) = &mut self.stage
            && let Some(peer) = exchange.revoked_peer(host)?
        {
            self.consider(host, peer, peer::by_store(host, &peer)?)?;
        }
        Ok(())
    }

    /// Brings the report up to date with the exchange, and ends the meeting if that is done.
    fn take_stock(&mut self, host: &Host) -> Result<()> {
        let Stage::Exchanging(exchange) = &mut self.stage else { return Ok(()) };
        self.pace.moved(host.now, exchange.account(&mut self.report));
        if let Some(conclusion) = exchange.take_conclusion() {
            self.report.outcome = conclusion.outcome;
            let trust = host.ledger.trust()?;
            if conclusion.peer_caught_up && peer::counts(&trust, exchange.peer())? {
                let as_of = host.now.saturating_sub(self.pace.longest_silence());
                self.proof =
                    Some(Proof { outcome: conclusion.outcome, as_of, generation: conclusion.generation });
            }
        }
        if exchange.is_done() {
            exchange.flush(&mut self.outgoing);
            self.stage = Stage::Over;
        }
        Ok(())
    }

    fn end(&mut self, host: &Host) -> Result<()> {
        self.take_stock(host)?;
        self.stage = Stage::Over;
        Ok(())
    }

    fn fail(&mut self, failure: &Failure) {
        tracing::debug!(%failure, peer = ?self.report.peer, "a meeting failed");
        if let Stage::Exchanging(exchange) = &mut self.stage {
            exchange.account(&mut self.report);
        }
        self.report.reason.get_or_insert_with(|| failure.to_string());
        self.outgoing.clear();
        self.stage = Stage::Over;
    }
}
