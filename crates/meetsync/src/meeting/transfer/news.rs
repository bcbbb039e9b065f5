//! Moves each side's latest rosters, revocations of subkeys and enrollments ahead of a backlog.
//!
//! The search goes through a backlog subtree by subtree, and may come to a removal last. So once the leader has found
//! one, each side names its latest items, and the other asks for those that it lacks. This is only a shortcut.
//! An orphan is no item, so the latest of those are named by their keys, and the peer probes for those that it trusts.
//!
//! An admin also names the revoked keys below her ahead of their revocations. She could revoke them anyway, so if the link
//! goes in between, her word is enough to stop a yes.

use serde::{Deserialize, Serialize};

use super::{Outbox, prefix};
use crate::fact::Key;
use crate::meeting::codec::{List, ShortId, short};
use crate::meeting::leftovers::probe::trusted_among;
use crate::meeting::limits::{MANY_REVOCATIONS, MAX_LIST};
use crate::meeting::message::Message;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{self, Tier};
use crate::store::{Item, View};

pub const NUMBER: u8 = 73;
const NAMES_LOOKED_UP: usize = 96;
const ORPHANS_NAMED: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NewsMessage {
    /// Each side says these two at most once.
    Names(List<ShortId>),
    Want(List<ShortId>),
    /// The first bytes of keys below the sender's own, whose revocations are about to follow.
    RevokedBelow(List<ShortId>),
    /// The first bytes of the latest revoked keys of which the sender has no live enrollment. It is said at most once.
    Orphans(List<ShortId>),
}

#[derive(Default)]
pub struct News {
    /// What the peer may still ask for. `None` until this side has named its items.
    offered: Option<Vec<ShortId>>,
    has_heard_names: bool,
    has_heard_orphans: bool,
    /// The first bytes of the keys that the peer has called revoked, until they are reported, and how many there were.
    pub called_revoked: Vec<ShortId>,
    times_called: usize,
}

impl News {
    /// Names this side's latest items in the spans that are still open, and its latest orphans, unless it has already.
    pub fn name(&mut self, view: &View, progress: &MeetingProgress) -> Vec<Message> {
        if self.offered.is_some() {
            return Vec::new();
        }
        let open = view.latest_items().filter(|address| progress.is_open_at(address));
        let names = self.offered.insert(open.filter_map(address::id_at).map(|id| short(&id)).collect());
        // A record that cannot be read must not end every meeting here.
        let orphans = view.latest_unmarked(ORPHANS_NAMED as u64).unwrap_or_default();
        let orphans = (!orphans.is_empty()).then(|| NewsMessage::Orphans(prefixes(&orphans).collect()));
        [NewsMessage::Names(List(names.clone()))].into_iter().chain(orphans).map(Message::News).collect()
    }

    pub fn note_called_revoked(&mut self, keys: &[ShortId]) {
        self.called_revoked.extend(keys.iter().take(MAX_LIST.saturating_sub(self.times_called)));
        self.times_called += keys.len();
    }

    /// The device keeps those keys until the meeting ends.
    pub fn memory_bytes(&self) -> usize {
        self.times_called.min(MAX_LIST) * size_of::<ShortId>()
    }

    /// Returns the replies.
    pub fn hear(
        &mut self,
        host: &Host,
        progress: &MeetingProgress,
        outbox: &mut Outbox,
        message: NewsMessage,
    ) -> Result<Vec<Message>> {
        let view = &host.view()?;
        match message {
            NewsMessage::Names(_) if self.has_heard_names => Err(Failure::OUT_OF_TURN),
            NewsMessage::Names(List(names)) => {
                self.has_heard_names = true;
                let mut lacking = Vec::new();
                for name in names.into_iter().take(NAMES_LOOKED_UP) {
                    lacking.extend(view.items_named(&name)?.is_empty().then_some(name));
                }
                let want = (!lacking.is_empty()).then_some(NewsMessage::Want(List(lacking)));
                Ok(want.into_iter().map(Message::News).chain(self.name(view, progress)).collect())
            }
            NewsMessage::Want(List(wanted)) => {
                let (offered, mut items) = (self.offered.as_mut().ok_or(Failure::OUT_OF_TURN)?, Vec::new());
                for name in std::mem::take(offered).iter().filter(|name| wanted.contains(name)) {
                    items.extend(view.items_named(name)?);
                }
                outbox.push_news(items);
                Ok(Vec::new())
            }
            NewsMessage::Orphans(_) if self.has_heard_orphans => Err(Failure::OUT_OF_TURN),
            NewsMessage::Orphans(List(mut keys)) => {
                self.has_heard_orphans = true;
                keys.truncate(ORPHANS_NAMED);
                let trusted = Vec::from_iter(prefixes(&trusted_among(host, &keys)?));
                Ok(Vec::from_iter((!trusted.is_empty()).then(|| outbox.send_probe(host, trusted))))
            }
            NewsMessage::RevokedBelow(List(keys)) => {
                self.note_called_revoked(&keys);
                Ok(Vec::new())
            }
        }
    }
}

fn prefixes(keys: &[Key]) -> impl Iterator<Item = ShortId> {
    keys.iter().map(|key| prefix(&key.0))
}

/// Names the admins and devices below this one whose marks are among `items`, if those take long enough to be cut short.
pub fn revoked_below(host: &Host, items: &[Item]) -> Result<Option<Message>> {
    let own = host.link_key.owner();
    let is_below = |item: &&Item| {
        Tier::of(&item.address) == Tier::RevokedMembers && address::chain_at(&item.address).contains(&own)
    };
    let marks = Vec::from_iter(items.iter().filter(is_below).take(MAX_LIST));
    if marks.len() < MANY_REVOCATIONS {
        return Ok(None);
    }
    let (view, mut keys) = (host.view()?, Vec::new());
    for mark in marks {
        keys.extend(view.read(mark.at)?.fact.subject().map(|key| prefix(&key.0)));
    }
    Ok(Some(Message::News(NewsMessage::RevokedBelow(List(keys)))))
}
