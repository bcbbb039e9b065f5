//! The peer is admitted, and the [`Exchange`] runs for as long as this device trusts the peer's chain.

use super::{AwaitingChain, State};
use crate::fact::Key;
use crate::ingest::LedgerView;
use crate::meeting::common::Common;
use crate::meeting::exchange::Exchange;
use crate::meeting::limits::SLOW_OPENING;
use crate::meeting::message::Message;
use crate::meeting::opening::admission::{self, Admission};
use crate::meeting::opening::channel::Offer;
use crate::meeting::parameters::Parameters;
use crate::meeting::{Failure, Fault, Host, Meeting, Outcome, Result};
use crate::store::{Position, StoreError, Subtree};

pub struct Exchanging {
    pub exchange: Box<Exchange>,
    /// The peer's chain was live when the log ended here.
    peer_checked_at: Option<Position>,
}

impl Exchanging {
    pub fn new(exchange: Exchange) -> Self {
        Self { exchange: Box::new(exchange), peer_checked_at: None }
    }

    /// The peer has been admitted by its `chain` for the first time.
    pub fn begin(common: &Common, host: &Host, chain: Subtree) -> Result<Self> {
        let mut parameters = Parameters::new(host, common.side, chain, common.channel.salt())?;
        parameters.link_up_at = common.timeouts.started();
        parameters.is_slow = host.now.saturating_sub(parameters.link_up_at) >= SLOW_OPENING;
        parameters.is_peer_partial = common.channel.is_peer_partial();
        parameters.does_peer_keep_narrowly = common.channel.does_peer_keep_narrowly();
        parameters.sets_crowds_apart = common.channel.both_offer(Offer::CROWDS_APART);
        parameters.knows_further_unattached = common.channel.both_offer(Offer::FURTHER_UNATTACHED);
        parameters.takes_several_questions = common.channel.both_offer(Offer::SEVERAL_QUESTIONS);
        parameters.sweeps_changed = common.channel.both_offer(Offer::SWEEPS_CHANGED);
        Ok(Self::new(Exchange::new(host, parameters, common.pipeline.clone())?))
    }

    /// The peer was cut off, and has shown another `chain`.
    pub fn resume(mut self, common: &mut Common, host: &Host, chain: Subtree) -> Result<Self> {
        self.exchange.note_shown_chain(host, &chain)?;
        (common.report.outcome, common.report.reason) = (Outcome::Cut, None);
        common.conclusions.forget();
        self.exchange.readmit(chain);
        Ok(self)
    }

    /// Takes a message of pushed revocations, along with those that follow it and fit the same commit.
    pub fn take_latest(&mut self, common: &mut Common, host: &Host, first: Message) -> Result<()> {
        self.exchange.handle(host, first)?;
        let fits = |next: &mut Message| {
            matches!(next, Message::Latest(_)) && common.pipeline.pushed_bytes() < host.caps().pushed_bytes
        };
        while let Some(next) = common.waiting.pop_front_if(fits) {
            host.yield_turn()?;
            self.exchange.handle(host, next)?;
        }
        Ok(())
    }

    pub fn hear_bye(&mut self, common: &mut Common, host: &Host) -> Result<()> {
        self.exchange.note_hang_up(host)?;
        self.exchange.explain(&mut common.report);
        Ok(())
    }
}

impl Meeting {
    /// Not called on receiving: the last messages would then wait to be sent, and the peer could be revoked
    /// meanwhile.
    pub(in crate::meeting) fn hang_up_if_done(&mut self, host: &Host) -> Result<()> {
        let Some(exchange) = self.state.exchange_mut() else { return Ok(()) };
        if exchange.is_done() && self.common.pipeline.pushed_bytes() == 0 {
            exchange.explain(&mut self.common.report);
            self.common.outgoing.extend(exchange.last_messages(host)?);
            self.state.close();
        }
        Ok(())
    }

    /// Whether the peer has lost its `chain` since the last call.
    pub(crate) fn has_lost(&self, host: &Host, chain: &Subtree) -> Result<bool> {
        let trust = host.ledger.read()?;
        let checked_at = if let State::Exchanging(it) = &self.state { it.peer_checked_at } else { None };
        is_broken(&trust, chain, checked_at != Some(trust.view().end()))
    }

    /// Checks that the peer is still trusted. Its revocation can arrive at any moment, in this meeting or
    /// another, and nothing more may be sent then.
    pub(in crate::meeting) fn watch_peer(&mut self, host: &Host) -> Result<()> {
        if !self.state.is_closed() && host.ledger.store().view()?.generation() != self.common.generation {
            return Err(Failure::GaveUp(Fault::Disk, StoreError::REWRITTEN));
        }
        let State::Exchanging(Exchanging { exchange, peer_checked_at }) = &mut self.state else {
            return Ok(());
        };
        let (mut trust, chain) = (host.ledger.read()?, exchange.peer().clone());
        if trust.is_ahead_on(&chain) {
            host.ledger.settle_ahead()?;
            trust = host.ledger.read()?;
        }
        let has_news = peer_checked_at.replace(trust.view().end()) != Some(trust.view().end());
        if is_broken(&trust, &chain, has_news)?
            && let Some(&peer) = chain.last()
        {
            if let Some(another) = admission::held_chain(&trust, &peer)? {
                exchange.readmit(another);
                return Ok(());
            }
            if exchange.is_taking_facts() {
                // It sent those while it was trusted, and its own refusal may lie behind them. They may revoke it too.
                self.settle(host)?;
                if let State::Exchanging(exchanging) = &mut self.state {
                    exchanging.peer_checked_at = None;
                }
                return self.watch_peer(host);
            }
            if trust.may_be_revoked(&[peer])? {
                self.consider(host, peer, Admission::refused_for(host, &trust, &[chain])?)?;
            } else {
                self.suspend(host, peer)?;
            }
        }
        Ok(())
    }

    /// The peer may have a second sponsor of which this device has not heard. Until it shows one, it is refused.
    fn suspend(&mut self, host: &Host, peer: Key) -> Result<()> {
        self.update_report(host);
        (self.common.report.outcome, self.common.report.unsettled) = (Outcome::Refused, Vec::new());
        self.common.report.reason = Some(admission::CUT_OFF.into());
        if let State::Exchanging(exchanging) = self.state.take() {
            self.state = State::AwaitingChain(AwaitingChain::suspending(peer, exchanging));
        }
        // It shows its chains only once.
        let shown = self.common.peers_chains.as_ref().map(|shown| admission::by_chain(host, &peer, shown));
        self.consider(host, peer, shown.transpose()?.unwrap_or(Admission::Unknown))
    }
}

fn is_broken(trust: &LedgerView, chain: &Subtree, has_news: bool) -> Result<bool> {
    // An unstored revocation does not move the log's end.
    Ok(trust.lacks_revocation_on(chain) || (has_news && !trust.is_live(chain)?))
}
