//! Finds the news that is to overtake a backlog. The outbox then ranks it within its signer's share of the link.
//!
//! The search goes through a backlog subtree by subtree, and may come to a removal last. So once a backlog shows, each side
//! names its news page by page, for as long as the meeting lasts, and the other asks for what it lacks. Rosters and enrollments
//! are named by their ids. Revocations are named by their keys, since the peer needs those of the keys that it trusts,
//! whether or not this side has their enrollments. No answer rests on any of this.

use serde::{Deserialize, Serialize};

use super::called_revoked::{Heard, Told};
use super::naming::{Asked, NAMES_AT_ONCE, Naming, NamingContext, Page};
use super::outbox::Named;
use super::{Inbox, Outbox, prefix};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::leftovers::probe::{self, trusted_among};
use crate::meeting::limits::{BYTES_PER_ITEM, EAGER_BYTES_EACH};
use crate::meeting::message::Message;
use crate::meeting::{Failure, Host, Result};
use crate::store::{NewsKind, View};

pub const NUMBER: u8 = 73;
/// A peer that takes only one page looks up this many of its keys.
const KEYS_IN_ONLY_PAGE: usize = 32;
/// This many of the peer's names are looked up in any case, and one more for this many bytes of facts that cross.
const FIRST_LOOKUPS: u64 = 512;
const BYTES_FOR_LOOKUP: u64 = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NewsMessage {
    /// The short ids of rosters and enrollments.
    Names(List<ShortId>),
    Want(List<ShortId>),
    /// The first bytes of revoked keys below the sender's own.
    /// The empty list, ahead of its first names, says that the sender takes any number of pages.
    RevokedBelow(List<ShortId>),
    /// The first bytes of revoked keys, which need not have an enrollment at the sender.
    Unattached(List<ShortId>),
}

pub struct News {
    naming: Naming,
    /// The peer has said that it takes more than one page.
    pub has_pages: bool,
    /// The names that did not fit the first page, until it has.
    held_back: Page,
    /// Either side has found a backlog.
    pub is_due: bool,
    looked_up: u64,
    /// What the peer has called revoked below it, and what this side has.
    pub called_revoked: Heard,
    pub told: Told,
}

impl News {
    pub fn new(view: &View) -> Self {
        let (called_revoked, told, held_back) = Default::default();
        Self {
            naming: Naming::new(view),
            has_pages: false,
            held_back,
            is_due: false,
            looked_up: 0,
            called_revoked,
            told,
        }
    }

    /// The next page of this side's names, if one is due.
    pub fn name(&mut self, context: &NamingContext) -> Vec<Message> {
        let is_first = !self.naming.has_begun();
        if !self.is_due || !(is_first || self.has_pages) {
            return Vec::new();
        }
        let Page { mut ids, mut keys } = self.naming.next_page(context);
        if self.has_pages {
            ids.splice(..0, self.held_back.ids.drain(..));
            keys.splice(..0, self.held_back.keys.drain(..));
        } else {
            self.held_back.ids = ids.split_off(ids.len().min(NAMES_AT_ONCE));
            self.held_back.keys = keys.split_off(keys.len().min(KEYS_IN_ONLY_PAGE));
        }
        let takes_pages = is_first.then(|| NewsMessage::RevokedBelow(List::default()));
        // The first tells the peer of the backlog, even if it is empty.
        let empty = (is_first && ids.is_empty()).then(List::default);
        let ids = empty.into_iter().chain(List::pages(&ids, NAMES_AT_ONCE)).map(NewsMessage::Names);
        let keys = List::pages(&keys, NAMES_AT_ONCE).map(NewsMessage::Unattached);
        takes_pages.into_iter().chain(ids).chain(keys).map(Message::News).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.naming.memory_bytes() + self.called_revoked.memory_bytes() + self.told.memory_bytes()
    }

    /// Returns the reply.
    pub fn hear(
        &mut self,
        host: &Host,
        inbox: &mut Inbox,
        outbox: &mut Outbox,
        message: NewsMessage,
    ) -> Result<Option<Message>> {
        let (view, moved_bytes) = (&host.view()?, inbox.packed_bytes + outbox.packed_bytes);
        let (mut wanted, mut bytes_each) = (Vec::new(), BYTES_PER_ITEM);
        match message {
            NewsMessage::Names(List(names)) => {
                self.is_due = true;
                for name in self.take_paid_for(&names, moved_bytes) {
                    wanted.extend(view.items_named(name)?.is_empty().then_some(*name));
                }
            }
            NewsMessage::Unattached(List(keys)) => {
                let trusted = trusted_among(host, self.take_paid_for(&keys, moved_bytes))?;
                (wanted, bytes_each) =
                    (trusted.iter().map(|key| prefix(&key.0)).collect(), EAGER_BYTES_EACH as u64);
                if !self.has_pages && !wanted.is_empty() {
                    return Ok(Some(outbox.send_probe(host, wanted)));
                }
            }
            NewsMessage::Want(_) if !self.naming.has_begun() => return Err(Failure::OUT_OF_TURN),
            NewsMessage::Want(List(names)) => outbox.push_named(view, self.look_up(view, &names)?)?,
            NewsMessage::RevokedBelow(List(keys)) if keys.is_empty() => self.has_pages = true,
            NewsMessage::RevokedBelow(List(keys)) => self.called_revoked.note_names(&keys),
        }
        inbox.expect_news(wanted.len() as u64 * bytes_each);
        Ok((!wanted.is_empty()).then_some(Message::News(NewsMessage::Want(List(wanted)))))
    }

    /// Those of the peer's `names` that the facts on the link allow for. An honest peer names no others.
    fn take_paid_for<'n>(&mut self, names: &'n [ShortId], moved_bytes: u64) -> &'n [ShortId] {
        let paid_for = (FIRST_LOOKUPS + moved_bytes / BYTES_FOR_LOOKUP).saturating_sub(self.looked_up);
        let count = names.len().min(paid_for.min(NAMES_AT_ONCE as u64) as usize);
        self.looked_up += count as u64;
        &names[..count]
    }

    fn look_up(&mut self, view: &View, wanted: &[ShortId]) -> Result<Vec<Named>> {
        let mut all = Vec::new();
        for Asked { name, kind, is_fresh } in self.naming.take_asked(wanted) {
            let items = if kind.is_some() { view.items_named(&name)? } else { probe::answers(view, &name)? };
            let is_removal = kind == Some(NewsKind::Removal);
            all.extend(items.into_iter().map(|item| Named { item, is_removal, is_fresh }));
        }
        Ok(all)
    }
}
