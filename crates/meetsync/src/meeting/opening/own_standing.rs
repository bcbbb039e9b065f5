//! What this device has shown of its own chains, and what the peer has said against them.

use std::time::Duration;

use super::admission;
use crate::fact::Key;
use crate::meeting::message::Message;
use crate::meeting::{Host, Result};
use crate::store::Subtree;
use crate::trust::Grant;

/// Chains of this device that were live at the uptime `as_of`.
#[derive(Clone, Default)]
pub struct OwnChains {
    pub chains: Vec<Subtree>,
    pub as_of: Duration,
    /// A key on one of the chains has refused this device as revoked or cut off, without proof. That key could as well
    /// have revoked it.
    pub is_disowned: bool,
}

#[derive(Default)]
pub struct OwnStanding {
    has_shown_chain: bool,
    /// This device's chains, from before the peer could tell it that they are cut off.
    chains: Option<OwnChains>,
    has_heard_reasons: bool,
    refused: Option<bool>,
}

impl OwnStanding {
    pub fn has_shown_chain(&self) -> bool {
        self.has_shown_chain
    }

    /// The answer to `ShowChain`. A device that `is_wary` of the peer shows nothing.
    pub fn show(&mut self, host: &Host, is_wary: bool) -> Result<Message> {
        self.has_shown_chain = true;
        self.chains(host)?;
        if is_wary { Ok(Message::Chain(Default::default())) } else { admission::own_chain(host) }
    }

    /// For a peer that can judge nobody, and so does not ask.
    pub fn show_unasked(&mut self, host: &Host) -> Result<Message> {
        self.has_shown_chain = true;
        admission::own_chain(host)
    }

    /// Takes the first `FurtherReasons`, and returns how many facts were new.
    pub fn hear_reasons(&mut self, host: &Host, reasons: &[u8]) -> Result<u64> {
        if std::mem::replace(&mut self.has_heard_reasons, true) {
            return Ok(0);
        }
        admission::take_reasons(host, reasons, &self.chains(host)?.chains)
    }

    /// The chains that a refusal's revocation cuts. It does not fail, since the revocation must still reach the
    /// write-ahead log.
    pub fn chains_cut_by(&mut self, host: &Host, revocation: &[u8], refuser: Option<Key>) -> OwnChains {
        let mut own = self.chains(host).unwrap_or_default();
        let is_above =
            |key| key != host.link_key.owner() && own.chains.iter().any(|chain| chain.contains(&key));
        own.is_disowned = revocation.is_empty() && refuser.is_some_and(is_above);
        admission::keep_those_cut_by(host, revocation, &mut own.chains);
        own
    }

    pub fn note_refusal(&mut self, is_peer_listening: bool) {
        self.refused = Some(is_peer_listening);
    }

    /// Once the peer has refused this device: whether it will still take final revocations.
    pub fn refusal(&self) -> Option<bool> {
        self.refused
    }

    /// The chains that this device had when the peer first asked about them, or spoke against them.
    fn chains(&mut self, host: &Host) -> Result<OwnChains> {
        if self.chains.is_none() {
            let grants = admission::sound_grants(host, &host.ledger.read()?)?;
            self.chains = Some(OwnChains {
                chains: grants.iter().map(Grant::subtree).collect(),
                as_of: host.now,
                is_disowned: false,
            });
        }
        Ok(self.chains.clone().unwrap_or_default())
    }
}
