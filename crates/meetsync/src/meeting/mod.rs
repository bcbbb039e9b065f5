//! The meeting, as a state machine with no sockets, threads or clock. `docs/protocol.md` has the messages.
//!
//! 1. `channel`: a one-round-trip Noise handshake proves both keys.
//! 2. `peer`: each side decides what the other may have.
//! 3. `urgent`: the revocations of admins and devices cross first, by a short path of their own, and
//!    the latest as `rumours` before they are asked for.
//! 4. `reconcile`: the listener finds the rest of the difference, and proves by a digest that none is left.
//! 5. `transfer`: facts cross in groups, each committed whole, so a cut meeting keeps what it got.
//!
//! `flood` finds the lanes that must wait until all the others have crossed, and `offers` gets the
//! revocations that matter out of them.
//!
//! Each part uses only those before it here: `failure`, `report`, `pace`, `list`, `sets`, `message`, `channel`,
//! `flood`, `host`, `transfer`, `offers`, `table`, `rumours`, `urgent`, `reconcile`, `exchange`, `peer`, `stages`.

mod channel;
mod exchange;
mod failure;
mod flood;
mod host;
mod list;
mod message;
mod offers;
mod pace;
mod peer;
mod reconcile;
mod report;
mod rumours;
mod sets;
mod stages;
mod table;
mod transfer;
mod urgent;

use std::collections::VecDeque;
use std::time::Duration;

use crate::fact::MembersSecret;
use crate::store::{self, Generation};
use channel::Channel;
pub use channel::LinkKey;
use failure::{Failure, Result};
pub use flood::{FloodWarning, FloodWatch};
pub use host::{Host, Limits};
use message::Message;
use pace::Pace;
pub use report::{Outcome, Proof, Report, Side};
use stages::Stage;
pub(crate) use transfer::group;

/// The channel and its messages, for tests that speak the protocol themselves. No part of the stable API.
#[doc(hidden)]
pub mod wire {
    pub use super::channel::Channel;
    pub use super::message::{Message, Open, Opened, Proposal};
    pub use super::transfer::Packed;
}

/// An honest peer never has this many messages unanswered. Each flood can cause five offers, and as many answers.
const MAX_WAITING_MESSAGES: usize = 128 + 10 * sets::Aside::MAX_PATHS;
/// Nor so much in them: it is more than a full list of ids for each question that may be in flight.
const MAX_WAITING_ROOM: usize = 5 << 20;

pub struct Meeting {
    channel: Channel,
    side: Side,
    /// No meeting outlasts a repair: positions mean nothing across one, and it may have lost the peer's revocation.
    generation: Generation,
    stage: Stage,
    /// Messages are handled when the link can take an answer, so that urgent answers leave before slow work.
    waiting: VecDeque<Message>,
    outgoing: VecDeque<Message>,
    /// The peer has refused this device, and whether it will listen to its last words.
    refused: Option<bool>,
    /// How much more the peer may send, if it has never been admitted.
    strangers_bytes: Option<usize>,
    /// Facts that came with a refusal or as last words, and so outside the exchange.
    taken_on_parting: u64,
    pace: Pace,
    report: Report,
    proof: Option<Proof>,
}

impl Meeting {
    pub fn new(host: &Host, secret: &MembersSecret, side: Side, seed: [u8; 32]) -> store::Result<Self> {
        Ok(Self {
            generation: host.ledger.store().view()?.generation(),
            channel: Channel::new(host.link_key, host.ledger.network(), secret, side, seed),
            side,
            stage: Stage::Handshake,
            waiting: VecDeque::new(),
            outgoing: VecDeque::new(),
            refused: None,
            taken_on_parting: 0,
            strangers_bytes: Some(peer::MAX_STRANGERS_BYTES),
            pace: Pace::new(host.now),
            report: Report::default(),
            proof: None,
        })
    }

    pub fn receive(&mut self, host: &Host, bytes: &[u8]) {
        self.report.bytes_received += bytes.len() as u64;
        let (allowed, excess) = bytes.split_at(bytes.len().min(self.strangers_bytes.unwrap_or(usize::MAX)));
        self.strangers_bytes = self.strangers_bytes.map(|left| left - allowed.len());
        self.guarded(host, |meeting| meeting.take_in(host, allowed));
        if !excess.is_empty() && self.strangers_bytes.is_some() {
            // A thief can make a guardian's later last words large, and the first must still count.
            self.wind_up(host);
            self.guarded(host, |_| Err(Failure::Protocol("it says too much without being admitted")));
        } else if !excess.is_empty() {
            self.guarded(host, |meeting| meeting.take_in(host, excess));
        }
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
        Report {
            millis: self.pace.elapsed(host.now).as_millis() as u64,
            facts_received: self.report.facts_received + self.taken_on_parting,
            ..self.report.clone()
        }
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
        self.watch_peer(host)?;
        if let (Stage::Handshake, Some(peer)) = (&self.stage, self.channel.peer()) {
            self.report.peer = Some(peer);
            self.consider(host, peer, peer::by_store(host, &peer)?)?;
        }
        if let Stage::Exchanging(exchange) = &mut self.stage {
            messages = exchange.take_transfers(host, messages)?;
        }
        let has_grown = !messages.is_empty();
        self.waiting.extend(messages);
        if !matches!(self.stage, Stage::Exchanging(_)) {
            peer::limit_waiting(&mut self.waiting, matches!(self.stage, Stage::Parting(_)))?;
        }
        let room = || self.waiting.iter().map(Message::room).sum::<usize>();
        if self.waiting.len() > MAX_WAITING_MESSAGES || (has_grown && room() > MAX_WAITING_ROOM) {
            return Err(Failure::Protocol("it asks faster than it listens"));
        }
        read
    }

    /// Works until there is something to send, or nothing left to do.
    fn prepare(&mut self, host: &Host) -> Result<()> {
        loop {
            // At every step, since a rumour may be of the peer itself.
            self.watch_peer(host)?;
            if let Stage::Exchanging(exchange) = &mut self.stage {
                let is_idle = self.waiting.iter().all(Message::can_wait);
                exchange.poll(host, &mut self.outgoing, is_idle)?;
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
                self.taken_on_parting += peer::take_own_revocation(host, &revocation)?;
                self.refused = Some(listening);
                self.answer_refusal(host)?;
            }
            (Message::LastWords(group), Stage::Parting(left @ 1..)) => {
                *left -= 1;
                self.taken_on_parting += peer::take_last_words(host, &group)?;
            }
            (_, Stage::Parting(_)) => {}
            (message, Stage::Exchanging(exchange)) => exchange.handle(host, message)?,
            _ => return Err(Failure::OUT_OF_TURN),
        }
        Ok(true)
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
