//! Reads the revocations of an announcement before its tag has come. `journal/decisions/reading-early.md` has the reasons.
//!
//! They lead the frame, and each proves itself, so they need not wait for the sketch behind them. But until the tag
//! anyone on the link may have changed them. So they are read at most twice, only valid revocations of trusted keys have any
//! effect, and no fault in them is reported: whether the meeting goes on would tell an outsider what the bytes were.

use super::channel::Channel;
use super::{eager, short_sketch};
use crate::fact::{Fact, FactId};
use crate::meeting::Host;
use crate::meeting::limits::EAGER_BYTES_EACH;
use crate::meeting::message::Announcement;

#[derive(Default)]
pub struct EarlyReading {
    has_read: bool,
    has_read_further: bool,
    /// What has been read, while it waits for the further revocations of a short sketch.
    waiting: Vec<Fact>,
    taken: Vec<FactId>,
}

impl EarlyReading {
    /// The announced revocations of trusted keys, unverified. It waits for all that are news, since a second commit would
    /// cost a phone more than their airtime. The latest come first, so the news has probably ended at one that is known.
    /// A single one does not wait, since it is usually the only news, apart from a thief's.
    pub fn read(&mut self, host: &Host, channel: &Channel) -> Option<Vec<Fact>> {
        if self.has_read && (self.waiting.is_empty() || self.has_read_further) {
            return None;
        }
        let start = channel.unauthenticated_announcement()?;
        let (packed, cells) = Announcement::latest_in(&start)?;
        if !std::mem::replace(&mut self.has_read, true) {
            self.waiting = news_among(host, eager::hear(host, packed).ok()?)?;
            if is_single(host, &self.waiting)? {
                return self.take_waiting();
            }
        }
        let (further, is_whole) = short_sketch::further_in(cells);
        if !(is_whole && further.is_empty()) {
            if !is_whole && further.len() < EAGER_BYTES_EACH {
                return None;
            }
            self.has_read_further = true;
            let heard = eager::unpack_announced(&host.view().ok()?, &[packed, further].concat()).ok()?;
            let last = heard.last().map(Fact::id);
            let news = news_among(host, heard)?;
            if !is_whole && news.last().map(Fact::id) == last {
                return None;
            }
            self.waiting = news;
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

fn news_among(host: &Host, mut heard: Vec<Fact>) -> Option<Vec<Fact>> {
    let trust = host.ledger.trust().ok()?;
    heard.retain(|fact| fact.as_revocation().is_some_and(|it| trust.looks_trusted(&it.key).unwrap_or(false)));
    Some(heard)
}

/// Whether there is one revocation at most, or just one outside the crowds.
fn is_single(host: &Host, news: &[Fact]) -> Option<bool> {
    let view = host.view().ok()?;
    let keys = news.iter().filter_map(Fact::revoked_key);
    Some(news.len() <= 1 || keys.filter(|key| !view.is_in_crowd(key).unwrap_or(false)).count() == 1)
}
