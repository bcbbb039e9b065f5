//! Moves each side's latest rosters, revocations of subkeys and enrollments ahead of a backlog.
//!
//! The search goes through a backlog subtree by subtree, and may come to a removal last. So once the leader has found
//! one, each side names its latest items, and the other asks for those that it lacks. This is only a shortcut.

use serde::{Deserialize, Serialize};

use super::Outbox;
use crate::meeting::codec::{List, ShortId, short};
use crate::meeting::progress::MeetingProgress;
use crate::meeting::{Failure, Result};
use crate::store::{MAX_LATEST_ITEMS, View, address};

pub const NUMBER: u8 = 73;

/// Each side says each at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NewsMessage {
    Names(List<ShortId>),
    Want(List<ShortId>),
}

#[derive(Default)]
pub struct News {
    /// What the peer may still ask for. `None` until this side has named its items.
    offered: Option<Vec<ShortId>>,
    has_heard_names: bool,
}

impl News {
    /// Names this side's latest items in the spans that are still open, unless it has already.
    pub fn name(&mut self, view: &View, progress: &MeetingProgress) -> Option<NewsMessage> {
        if self.offered.is_some() {
            return None;
        }
        let open = view.latest_items().filter(|address| progress.is_open_at(address));
        let names = self.offered.insert(open.filter_map(address::id_at).map(|id| short(&id)).collect());
        Some(NewsMessage::Names(List(names.clone())))
    }

    /// Returns the replies.
    pub fn hear(
        &mut self,
        view: &View,
        progress: &MeetingProgress,
        outbox: &mut Outbox,
        message: NewsMessage,
    ) -> Result<Vec<NewsMessage>> {
        match message {
            NewsMessage::Names(_) if self.has_heard_names => Err(Failure::OUT_OF_TURN),
            NewsMessage::Names(List(names)) => {
                self.has_heard_names = true;
                let mut lacking = Vec::new();
                for name in names.into_iter().take(MAX_LATEST_ITEMS) {
                    lacking.extend(view.items_named(&name)?.is_empty().then_some(name));
                }
                let want = (!lacking.is_empty()).then_some(NewsMessage::Want(List(lacking)));
                Ok(want.into_iter().chain(self.name(view, progress)).collect())
            }
            NewsMessage::Want(List(wanted)) => {
                let (offered, mut items) = (self.offered.as_mut().ok_or(Failure::OUT_OF_TURN)?, Vec::new());
                for name in std::mem::take(offered).iter().filter(|name| wanted.contains(name)) {
                    items.extend(view.items_named(name)?);
                }
                outbox.push_news(items);
                Ok(Vec::new())
            }
        }
    }
}
