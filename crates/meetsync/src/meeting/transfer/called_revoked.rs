//! An admin names the revoked keys below her ahead of their revocations. She could revoke them anyway, so if the link goes
//! in between, her word is enough to stop a yes.

use super::news::NewsMessage;
use super::prefix;
use crate::meeting::codec::{List, ShortId};
use crate::meeting::limits::{MANY_REVOCATIONS, MAX_GUESSED_REVOCATIONS, MAX_LIST};
use crate::meeting::message::Message;
use crate::meeting::{Host, Result};
use crate::store::address::{self, Tier};
use crate::store::sums::Counts;
use crate::store::{Item, Subtree};

/// The first bytes of the keys that the peer has called revoked.
#[derive(Default)]
pub struct CalledRevoked {
    /// Those that are not reported yet.
    pub names: Vec<ShortId>,
    count: usize,
}

impl CalledRevoked {
    /// The `peer`'s own key stands for those that are too many.
    pub fn note(&mut self, peer: &Subtree, keys: &[ShortId]) {
        self.names.extend(keys.iter().take(MAX_LIST.saturating_sub(self.count)));
        if self.count <= MAX_LIST && self.count + keys.len() > MAX_LIST {
            self.names.extend(peer.last().map(|own| prefix::<8, 32>(&own.0)));
        }
        self.count += keys.len();
    }

    /// The device keeps those keys until the meeting ends.
    pub fn memory_bytes(&self) -> usize {
        self.count.min(MAX_LIST) * size_of::<ShortId>()
    }
}

/// Names the admins and devices below this one whose marks are among `items`, if those take long enough to be cut short.
pub fn revoked_below(host: &Host, items: &[Item]) -> Result<Option<Message>> {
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
    }
    Ok(Some(Message::News(NewsMessage::RevokedBelow(List(keys)))))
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
    // A distant thief's flood makes the counts differ too, so only the latest that lie below this key count.
    let mut below = 0;
    for revoking in view.latest_member_revocations()?.take(surplus.min(MAX_LIST as u64) as usize) {
        let revoked = revoking?.fact.subject().map(|key| view.first_subtree(&key)).transpose()?.flatten();
        below += u64::from(revoked.is_some_and(|revoked| subtree.holds(&revoked)));
        if below > MAX_GUESSED_REVOCATIONS {
            return Ok(Some(Message::News(NewsMessage::RevokedBelow(List(vec![prefix(&own.0)])))));
        }
    }
    Ok(None)
}
