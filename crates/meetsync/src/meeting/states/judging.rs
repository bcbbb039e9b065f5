//! The transitions that follow when this side admits or refuses the peer, and when the peer refuses this side.

use super::revocations_only::{NOT_STORED, NOT_TRUSTED};
use super::{AwaitingChain, Exchanging, RevocationsOnly, State};
use crate::fact::{Fact, Key, file};
use crate::meeting::message::Message;
use crate::meeting::opening::admission::{self, Admission};
use crate::meeting::revocations_only::final_revocations::{Handing, Hearing};
use crate::meeting::revocations_only::refusing::Refusing;
use crate::meeting::{Host, Meeting, Outcome, Result};
use crate::store::Subtree;

impl Meeting {
    /// Goes to the state that this side's judgement of the `peer` calls for.
    pub(in crate::meeting) fn consider(
        &mut self,
        host: &Host,
        peer: Key,
        admission: Admission,
    ) -> Result<()> {
        match admission {
            Admission::Unknown => self.ask_for_chain(peer),
            Admission::Full(_) if self.common.channel.is_peer_outdated() => {
                self.state =
                    State::RevocationsOnly(RevocationsOnly::with_outdated_peer(&mut self.common, host)?);
            }
            Admission::Full(chain) => self.admit(host, chain)?,
            Admission::Refused { revocations, listening, reason } => {
                self.refuse(host, peer, &revocations, listening)?;
                (self.common.report.outcome, self.common.report.unsettled) = (Outcome::Refused, Vec::new());
                self.common.report.reason = Some(reason.into());
            }
        }
        self.answer_refusal(host)
    }

    fn ask_for_chain(&mut self, peer: Key) {
        self.common.outgoing.push_back(Message::ShowChain);
        // A meeting that has just been suspended awaits the chain already.
        if !matches!(self.state, State::AwaitingChain(_)) {
            self.state = State::AwaitingChain(AwaitingChain::new(peer, self.state.is_wary()));
        }
    }

    fn admit(&mut self, host: &Host, chain: Subtree) -> Result<()> {
        let common = &mut self.common;
        common.strangers_bytes = None;
        let mut exchanging = match self.state.take_suspended() {
            Some(suspended) => suspended.resume(common, host, chain)?,
            None => Exchanging::begin(common, host, chain)?,
        };
        // Messages that waited for the peer's chain are handled like those that arrive from now on.
        let waited = std::mem::take(&mut common.waiting).into();
        common.waiting = exchanging.exchange.take_transfers(host, waited)?.into();
        self.state = State::Exchanging(exchanging);
        Ok(())
    }

    /// The `revocations` are the proof. If this side is `listening`, it still takes the peer's final revocations.
    fn refuse(&mut self, host: &Host, peer: Key, revocations: &[Fact], listening: bool) -> Result<()> {
        self.update_report(host);
        drop(self.state.take_suspended());
        if let [_, further @ ..] = revocations
            && !further.is_empty()
        {
            self.common.outgoing.push_back(Message::FurtherReasons(file::encode(further).into()));
        }
        let revocation = revocations.first().map(|fact| fact.bytes().to_vec()).unwrap_or_default().into();
        self.common.outgoing.push_back(Message::Refuse { revocation, listening });
        let is_revoked = host.ledger.read()?.may_be_revoked(&[peer])?;
        let mut refusing = if listening {
            Refusing::listening(Some(Hearing::new(!is_revoked)))
        } else {
            Refusing::default()
        };
        refusing.is_wary = self.state.is_wary();
        self.state = State::RevocationsOnly(RevocationsOnly::Refusing(refusing));
        Ok(())
    }

    /// Ends the meeting with final revocations, once the peer has refused this device and this device has
    /// judged the peer.
    pub(in crate::meeting) fn answer_refusal(&mut self, host: &Host) -> Result<()> {
        let Some(listening) =
            self.common.own.refusal().filter(|_| !matches!(self.state, State::AwaitingChain(_)))
        else {
            return Ok(());
        };
        if self.state.is_exchanging() {
            self.watch_peer(host)?;
            // The refusal's own revocation has cut the peer off. It is answered once the peer has been judged anew.
            if !self.state.is_exchanging() {
                return Ok(());
            }
        }
        let mut further = None;
        if listening && self.state.is_exchanging() {
            self.common.outgoing.extend(admission::final_revocations(host)?);
            further = Some(Handing::begin(host, self.common.channel.salt())?);
        }
        self.end(host);
        self.common.report.outcome = Outcome::Refused;
        if let Some((handing, names)) = further {
            self.common.outgoing.push_back(names);
            self.state = State::RevocationsOnly(RevocationsOnly::HandingOver(handing));
            self.common.report.reason = Some(NOT_STORED.into());
        } else {
            self.common.outgoing.push_back(Message::Bye);
            self.common.report.reason.get_or_insert_with(|| NOT_TRUSTED.into());
        }
        Ok(())
    }
}
