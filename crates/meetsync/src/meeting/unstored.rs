//! Passes on the revocations that wait in the spare. They are in no sum, so reconciling would never find them.

use itertools::Itertools;

use super::limits::{EAGER_BYTES_EACH, MAX_EAGER_REVOCATIONS, UNSTORED_MESSAGES};
use super::message::Message;
use super::transfer::Packer;
use super::{Host, Result};
use crate::fact::Fact;
use crate::store::{View, in_fair_order};

/// Of keys that are cut off, so many are pushed in one meeting. A revoked thief can have left them, and few peers take any.
const MAX_CUT_OFF: usize = 4;

/// Those that wait whole, shared down the tree so that a thief's cannot push out the others, and drawn anew by `salt`.
/// The operator's go first: no subtree is known for those, so they would share their turn with any stranger's.
pub fn in_turns(host: &Host, salt: &[u8; 32]) -> Vec<Fact> {
    let mut waiting = host.ledger.unstored_revocations();
    waiting.sort_by_cached_key(|one| *blake3::keyed_hash(salt, &one.fact.id().0).as_bytes());
    let (acknowledged, others): (Vec<_>, _) = waiting.into_iter().partition(|one| one.is_acknowledged);
    let others = in_fair_order(others, 1, |one| (&one.payer, 1));
    acknowledged.into_iter().chain(others).map(|one| one.fact).collect()
}

/// The same for an admitted peer. The first message has them whole, since that peer may know a key by another sponsor.
pub fn pushed(host: &Host, view: &View, salt: &[u8; 32]) -> Result<Vec<Message>> {
    const ROOM: usize = MAX_EAGER_REVOCATIONS * EAGER_BYTES_EACH;
    let (mut chosen, mut cut_off) = (Vec::new(), 0);
    for revocation in in_turns(host, salt) {
        let is_cut_off = match revocation.revoked_key() {
            Some(key) => view.first_enrollment(&key)?.is_some() && !view.is_enrolled(&key)?,
            None => false,
        };
        cut_off += usize::from(is_cut_off);
        chosen.extend((!is_cut_off || cut_off <= MAX_CUT_OFF).then_some(revocation));
    }
    let (mut waiting, mut messages) = (chosen.into_iter().peekable(), Vec::new());
    while waiting.peek().is_some() && messages.len() < UNSTORED_MESSAGES {
        let mut packer = Packer::new(view);
        while let Some(revocation) = waiting.peek() {
            let before = packer.bytes.len();
            match messages.is_empty() {
                true => packer.whole_within(revocation, ROOM)?,
                false => packer.revocation_within(revocation, ROOM)?,
            }
            if packer.bytes.len() == before {
                break;
            }
            waiting.next();
        }
        messages.push(packer.bytes);
    }
    Ok(messages.into_iter().map(|packed| Message::Latest(packed.into())).collect_vec())
}
