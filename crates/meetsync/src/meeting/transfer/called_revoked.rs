//! An admin names the revoked keys below her ahead of their revocations. She could revoke them anyway, so if the link goes
//! in between, her word is enough to stop a yes.
//!
//! Her own key stands for all below her, where they are too many. Only keys that she has enrolled herself count towards that,
//! or a thief below her could have her whole subtree refused.

use super::news::NewsMessage;
use super::prefix;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{MANY_REVOCATIONS, MAX_GUESSED_REVOCATIONS, MAX_LIST};
use crate::meeting::message::Message;
use crate::meeting::{Host, Result};
use crate::store::address::{self, Tier};
use crate::store::sums::Counts;
use crate::store::{Item, Subtree};

/// What the two sides have called revoked.
#[derive(Default)]
pub struct CalledRevoked {
    /// The first bytes of the peer's keys that are not reported yet.
    pub names: Vec<ShortId>,
    count: usize,
    has_heard_of_too_many: bool,
    /// How many keys this side has named that it has enrolled itself.
    named_own: u64,
}

impl CalledRevoked {
    /// The `peer`'s own key is taken however many have come before it.
    pub fn note(&mut self, peer: &Subtree, keys: &[ShortId]) {
        let (taken, beyond) = keys.split_at(keys.len().min(MAX_LIST.saturating_sub(self.count)));
        self.names.extend(taken);
        let own = peer.last().map(|own| prefix(&own.0)).filter(|own| beyond.contains(own));
        self.names.extend(own.filter(|_| !std::mem::replace(&mut self.has_heard_of_too_many, true)));
        self.count += keys.len();
    }

    /// The device keeps those keys until the meeting ends.
    pub fn memory_bytes(&self) -> usize {
        self.count.min(MAX_LIST) * size_of::<ShortId>()
    }

    /// Names the admins and devices below this one whose marks are among `items`, if those take long enough to be cut short.
    pub fn revoked_below(&mut self, host: &Host, items: &[Item]) -> Result<Option<Message>> {
        let own = host.link_key.owner();
        let is_below = |item: &&Item| {
            Tier::of(&item.address) == Tier::RevokedMembers && address::chain_at(&item.address).contains(&own)
        };
        let marks = Vec::from_iter(items.iter().filter(is_below));
        if marks.len() < MANY_REVOCATIONS {
            return Ok(None);
        }
        let (view, mut keys) = (host.view()?, Vec::new());
        for mark in marks {
            keys.extend(view.read(mark.at)?.fact.subject().map(|key| prefix(&key.0)));
            if address::chain_at(&mark.address).last() == Some(&own) {
                self.named_own += 1;
                keys.extend((self.named_own == MAX_GUESSED_REVOCATIONS + 1).then(|| prefix(&own.0)));
            }
        }
        Ok(Some(Message::News(NewsMessage::RevokedBelow(List(keys)))))
    }
}

/// Names this device's own key, if a peer with `their_count` marks of members seems to lack so many below it that they
/// will only be found, and named, slice by slice.
pub fn too_many_below(host: &Host, their_count: u32) -> Result<Option<Message>> {
    let (view, own) = (host.view()?, host.link_key.owner());
    let count = |subtree: &Subtree| view.sum(&Tier::RevokedMembers.subtree(subtree), &Counts::default());
    let surplus = count(&Subtree::default())?.count.saturating_sub(their_count.into());
    if surplus <= MAX_GUESSED_REVOCATIONS {
        return Ok(None);
    }
    let Some(subtree) = view.first_subtree(&own)? else { return Ok(None) };
    if count(&subtree)?.count <= MAX_GUESSED_REVOCATIONS {
        return Ok(None);
    }
    // A thief's flood makes the counts differ too, so only the latest that this key has enrolled count.
    let mut below = 0;
    for revoking in view.latest_member_revocations()?.take(surplus.min(MAX_LIST as u64) as usize) {
        let revoked = revoking?.fact.subject().map(|key| view.first_subtree(&key)).transpose()?.flatten();
        below += u64::from(revoked.is_some_and(|revoked| revoked.iter().nth_back(1) == Some(&own)));
        if below > MAX_GUESSED_REVOCATIONS {
            return Ok(Some(Message::News(NewsMessage::RevokedBelow(List(vec![prefix(&own.0)])))));
        }
    }
    Ok(None)
}
