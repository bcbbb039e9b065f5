//! Reads the revocations of an announcement before its tag has come. `journal/decisions/reading-early.md` has the reasons.
//!
//! They lead the frame, and each proves itself, so they need not wait for the sketch behind them. But until the tag
//! anyone on the link may have changed them. So they are read once, only valid revocations of trusted keys have any
//! effect, and no fault in them is reported: whether the meeting goes on would tell an outsider what the bytes were.

use super::channel::Channel;
use super::{eager, short_sketch};
use crate::fact::{Fact, FactId};
use crate::meeting::Host;
use crate::meeting::message::Announcement;

#[derive(Default)]
pub struct EarlyReading {
    has_read: bool,
    /// What has been read, while it waits for the further revocations of a short sketch.
    waiting: Vec<Fact>,
    taken: Vec<FactId>,
}

impl EarlyReading {
    /// The announced revocations of trusted keys, unverified. It waits for all of them, since a second commit would
    /// cost a phone more than their airtime. So with a short sketch it leaves them for the tag. A single one does not
    /// wait for that, since it is usually the only news.
    pub fn read(&mut self, host: &Host, channel: &Channel) -> Option<Vec<Fact>> {
        if self.has_read && self.waiting.is_empty() {
            return None;
        }
        let start = channel.unauthenticated_announcement()?;
        let (packed, cells) = Announcement::latest_in(&start)?;
        if !std::mem::replace(&mut self.has_read, true) {
            let trust = host.ledger.trust().ok()?;
            self.waiting = eager::hear(host, packed).ok()?;
            self.waiting.retain(|fact| {
                fact.as_revocation().is_some_and(|it| trust.looks_trusted(&it.key).unwrap_or(false))
            });
        }
        if self.waiting.len() > 1 && cells.is_none_or(|cells| cells == short_sketch::PREFIX) {
            return None;
        }
        self.take_waiting()
    }

    /// What has been read and not taken yet.
    pub fn take_waiting(&mut self) -> Option<Vec<Fact>> {
        let heard = std::mem::take(&mut self.waiting);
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
