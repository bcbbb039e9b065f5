//! Moves the latest removals of any scope ahead of all other facts but revocations.
//!
//! Each side names them once, and the other asks for those that it lacks. That takes no search, and so no longer beside a
//! backlog or a flood. No answer rests on it. `journal/decisions/latest-removals.md` has the reasons.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Inbox, ItemRef, Outbox};
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::BYTES_PER_ITEM;
use crate::meeting::message::Message;
use crate::meeting::parameters::Parameters;
use crate::meeting::{Failure, Host, Result, Side};
use crate::store::View;

pub const NUMBER: u8 = 84;
/// No side may name more.
pub const NAMES: usize = 48;
/// And this many from below one child of a root. A thief would otherwise fill all the places that others leave, and its
/// rosters would take the link during the first steps of the search.
const NAMES_OF_REGION: usize = 12;
/// A link is slow if the dialer's first flight took this long. A first window of facts then takes most of a short meeting.
const SLOW_FLIGHT: Duration = Duration::from_millis(150);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RemovalsMessage {
    Names(List<ShortId>),
    Want(List<ShortId>),
}

#[derive(Default)]
pub struct Removals {
    /// What each side has named, once it has.
    named: Option<Vec<ShortId>>,
    heard: Option<Vec<ShortId>>,
    /// What the peer has asked for and is not queued yet, once it has asked.
    wanted: Option<Vec<ShortId>>,
    /// What was queued for the peer, until the members are settled.
    served: Vec<ItemRef>,
}

/// To be asked when the exchange begins.
pub fn is_link_slow(host: &Host, parameters: &Parameters) -> bool {
    // The follower has waited for a whole round trip.
    let times = if parameters.side == Side::Listener { 1 } else { 2 };
    host.now.saturating_sub(parameters.link_up_at) >= times * SLOW_FLIGHT
}

impl Removals {
    /// This side's names, unless it has sent them.
    pub fn name(&mut self, view: &View) -> Option<Message> {
        if self.named.is_some() {
            return None;
        }
        let mut names = view.latest_removals(NAMES_OF_REGION);
        names.truncate(view.caps().named_removals.min(NAMES));
        names.retain(|name| !self.heard.as_ref().is_some_and(|heard| heard.contains(name)));
        // The follower's list asks for the leader's, even if it is empty.
        let is_of_use = !names.is_empty() || self.heard.is_none();
        self.named = Some(names.clone());
        is_of_use.then_some(Message::Removals(RemovalsMessage::Names(List(names))))
    }

    /// Returns the replies.
    pub fn hear(&mut self, view: &View, inbox: &mut Inbox, message: RemovalsMessage) -> Result<Vec<Message>> {
        match (message, &self.named) {
            (RemovalsMessage::Names(List(names)), _) if self.heard.is_none() => {
                let (names, mut lacked) = (self.heard.insert(names), Vec::new());
                for name in names.iter().filter(|name| !view.is_latest_roster(name)) {
                    lacked.extend(view.items_named(name)?.is_empty().then_some(*name));
                }
                inbox.expect_news(lacked.len() as u64 * BYTES_PER_ITEM);
                let want =
                    (!names.is_empty()).then_some(Message::Removals(RemovalsMessage::Want(List(lacked))));
                Ok(self.name(view).into_iter().chain(want).collect())
            }
            (RemovalsMessage::Want(List(wanted)), Some(named)) if self.wanted.is_none() => {
                self.wanted = Some(named.iter().filter(|name| wanted.contains(name)).copied().collect());
                Ok(Vec::new())
            }
            _ => Err(Failure::OUT_OF_TURN),
        }
    }

    /// Whether the peer is about to say which of this side's removals it lacks. One that has named none may skip the names.
    pub fn awaits_request(&self) -> bool {
        self.heard.is_some() && self.wanted.is_none() && self.named.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Queues what the peer has asked for.
    pub fn queue_wanted(&mut self, host: &Host, outbox: &mut Outbox) -> Result<()> {
        let Some(wanted) = self.wanted.as_mut().filter(|wanted| !wanted.is_empty()) else { return Ok(()) };
        let (view, mut items) = (host.view()?, Vec::new());
        for name in std::mem::take(wanted) {
            items.extend(view.items_named(&name)?);
        }
        self.served = items.iter().map(|item| ItemRef::Fact(item.at)).collect();
        outbox.push_removals(&view, items)
    }

    /// To be called once the members are settled. Until then a partial peer drops a roster that is no head there, even in a
    /// subtree that those members make it keep. So the search must be free to send it again.
    pub fn forget_served(&mut self, outbox: &mut Outbox) {
        outbox.forget_sent(&std::mem::take(&mut self.served));
    }
}
