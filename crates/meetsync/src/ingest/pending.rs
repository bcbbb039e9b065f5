//! The caps on pending facts.
//!
//! A pending fact cannot be told from junk, and once acknowledged it cannot be dropped to make room. So each
//! known author has a capped queue of its own, and keys that cost nothing to make share one.

use std::collections::HashMap;

use crate::fact::{Key, Role};
use crate::store::Result;
use crate::trust::Trust;

/// Whose cap a pending fact counts against. It follows the author's standing at the time of asking.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum PendingQueue {
    Strangers,
    /// A root, admin or device.
    Own(Key),
    /// The subkeys of this key, and the keys that its revocation cut off.
    Below(Key),
}

/// How many facts wait in each queue, during one commit.
pub(super) struct PendingQueues<'a> {
    trust: Trust<'a>,
    cap: usize,
    lengths: HashMap<PendingQueue, usize>,
}

impl<'a> PendingQueues<'a> {
    pub fn count(trust: Trust<'a>, cap: usize) -> Result<Self> {
        let (mut lengths, mut by_author) = (HashMap::new(), HashMap::<Key, usize>::new());
        trust.view().for_each_pending(|_, author| *by_author.entry(author).or_default() += 1)?;
        for (author, count) in by_author {
            *lengths.entry(queue_of(&trust, author)?).or_default() += count;
        }
        Ok(Self { trust, cap, lengths })
    }

    /// Takes a place for one more fact by `author`, and says whether there was one.
    pub fn take_place(&mut self, author: Key) -> Result<bool> {
        let length = self.lengths.entry(queue_of(&self.trust, author)?).or_default();
        *length += 1;
        Ok(*length <= self.cap)
    }
}

fn queue_of(trust: &Trust, author: Key) -> Result<PendingQueue> {
    let Some(grant) = trust.best_grant(&author)? else { return Ok(PendingQueue::Strangers) };
    Ok(match (trust.first_revoked(&grant.chain)?, grant.chain.last()) {
        (Some(cut), _) => PendingQueue::Below(grant.chain[cut]),
        (None, Some(sponsor)) if grant.role == Role::Subkey => PendingQueue::Below(*sponsor),
        (None, _) => PendingQueue::Own(author),
    })
}
