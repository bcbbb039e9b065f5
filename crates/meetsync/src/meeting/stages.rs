//! How a meeting moves between its stages, as each side makes up its mind about the other.

use super::exchange::Exchange;
use super::message::Message;
use super::peer::{self, Admission};
use super::{Failure, Host, Meeting, Outcome, Result};
use crate::fact::Key;

pub enum Stage {
    Handshake,
    AwaitingChain(Key),
    Exchanging(Box<Exchange>),
    /// This side has refused the peer, and will take this many more groups of last words.
    Parting(usize),
    Over,
}

impl Meeting {
    pub(super) fn consider(&mut self, host: &Host, peer: Key, admission: Admission) -> Result<()> {
        match admission {
            Admission::Unknown => {
                self.outgoing.push_back(Message::ShowChain);
                self.stage = Stage::AwaitingChain(peer);
            }
            Admission::Full => {
                self.strangers_bytes = None;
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
    pub(super) fn answer_refusal(&mut self, host: &Host) -> Result<()> {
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
        // A round that closed just now would refresh the device by a meeting that only ever showed as refused.
        self.proof = None;
        Ok(())
    }

    /// A peer's revocation can arrive at any moment, in this meeting or another. Nothing more may leave then.
    pub(super) fn watch_peer(&mut self, host: &Host) -> Result<()> {
        if !matches!(self.stage, Stage::Over) && host.ledger.store().view()?.generation() != self.generation {
            return Err(Failure::GaveUp("the store was mended meanwhile"));
        }
        if let Stage::Exchanging(exchange) = &mut self.stage
            && let Some(peer) = exchange.revoked_peer(host)?
        {
            self.consider(host, peer, peer::by_store(host, &peer)?)?;
        }
        Ok(())
    }
}
