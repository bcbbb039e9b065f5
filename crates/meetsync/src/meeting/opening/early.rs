//! Reads the revocations of an announcement before its tag has come. `journal/decisions/reading-early.md` has the reasons.
//!
//! They lead the frame, and each proves itself, so they need not wait for the sketch behind them. But until the tag
//! anyone on the link may have changed them. So they are read once, only valid revocations of trusted keys have any
//! effect, and no fault in them is reported: whether the meeting goes on would tell an outsider what the bytes were.

use super::channel::Channel;
use super::eager;
use crate::fact::{Fact, FactId};
use crate::meeting::Host;

#[derive(Default)]
pub struct EarlyReading {
    has_read: bool,
    taken: Vec<FactId>,
}

impl EarlyReading {
    /// The announced revocations of trusted keys, unverified. It waits for all of them, since a second commit would
    /// cost a phone more than their airtime.
    pub fn read(&mut self, host: &Host, channel: &Channel) -> Option<Vec<Fact>> {
        if self.has_read {
            return None;
        }
        let packed = channel.unauthenticated_revocations()?;
        self.has_read = true;
        let (trust, mut heard) = (host.ledger.trust().ok()?, eager::hear(host, &packed).ok()?);
        heard.retain(|fact| {
            fact.as_revocation().is_some_and(|it| trust.looks_trusted(&it.key).unwrap_or(false))
        });
        self.taken = heard.iter().map(Fact::id).collect();
        (!heard.is_empty()).then_some(heard)
    }

    /// Their commit has failed. They are tried again after the tag, when a failure may show.
    pub fn forget(&mut self) {
        self.taken.clear();
    }

    pub fn has_taken(&self, revocation: &Fact) -> bool {
        self.taken.contains(&revocation.id())
    }
}
