//! Handles one received message: here if it means the same in every state, and otherwise in the present state.

use super::message::Message;
use super::opening::admission;
use super::states::State;
use super::{Failure, Host, Meeting, Result};

impl Meeting {
    /// Handles one waiting message, and returns whether there was one that this state can handle.
    pub(super) fn handle_next(&mut self, host: &Host) -> Result<bool> {
        if self.common.pipeline.pushed_bytes() > 0 {
            return Ok(false);
        }
        let ready = self.common.waiting.iter().position(|message| self.state.is_ready_for(message));
        let Some(message) = ready.and_then(|index| self.common.waiting.remove(index)) else {
            return Ok(false);
        };
        // No answer may vouch for a view that lacks a revocation which is in force.
        host.ledger.settle_ahead()?;
        let common = &mut self.common;
        match message {
            _ if self.state.is_closed() => {}
            Message::Bye => {
                if let State::Exchanging(exchanging) = &mut self.state {
                    exchanging.hear_bye(common, host)?;
                }
                self.end(host);
            }
            Message::ShowChain if !common.own.has_shown_chain() => {
                common.outgoing.push_back(common.own.show(host, self.state.is_wary())?);
            }
            Message::FurtherReasons(reasons) => {
                common.taken_outside += common.own.hear_reasons(host, &reasons)?
            }
            Message::Refuse { revocation, listening } if common.own.refusal().is_none() => {
                // A peer that does not listen takes this device for a stranger. A peer of another protocol refuses
                // everybody.
                let is_for_fall =
                    listening && common.channel.is_confirmed() && !common.channel.does_peer_refuse_all();
                let refuser = common.channel.peer().filter(|_| is_for_fall);
                common.findings.refused_with = Some(common.own.chains_cut_by(host, &revocation, refuser));
                common.taken_outside += admission::take_revocations(host, &[revocation])?.new;
                common.own.note_refusal(listening);
                self.answer_refusal(host)?;
            }
            message => self.handle_in_state(host, message)?,
        }
        Ok(true)
    }

    fn handle_in_state(&mut self, host: &Host, message: Message) -> Result<()> {
        match (&mut self.state, message) {
            (State::AwaitingChain(awaiting), Message::Chain(chain)) => {
                let (peer, admission) = (awaiting.peer, awaiting.judge(&mut self.common, host, chain)?);
                self.consider(host, peer, admission)
            }
            (State::Exchanging(exchanging), first @ Message::Latest(_)) => {
                exchanging.take_latest(&mut self.common, host, first)?;
                self.commit_pushed_if_alone(host)
            }
            (State::Exchanging(exchanging), message) => exchanging.exchange.handle(host, message),
            (State::RevocationsOnly(swap), message) => {
                if swap.handle(&mut self.common, host, message)?.is_break() {
                    self.state.close();
                }
                Ok(())
            }
            (State::Opening(_) | State::AwaitingChain(_) | State::Closed(_), _) => Err(Failure::OUT_OF_TURN),
        }
    }
}
