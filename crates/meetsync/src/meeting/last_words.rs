//! Lets a refused carrier hand over more than its final revocations.
//!
//! Those are sent blindly, so they must be few. After them it names the other keys that it has lately learnt to be
//! revoked, and the refuser asks once for those that it trusts.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::codec::{List, ShortId};
use super::limits::{
    FURTHER_AT_ONCE, FURTHER_BYTES, FURTHER_NAMED, FURTHER_READ, FURTHER_SHARED, FURTHER_WANTED,
};
use super::message::{LastWords, Message};
use super::transfer::prefix;
use super::{Host, Result, eager};
use crate::fact::{Fact, file};
use crate::store::in_fair_order;

/// The carrier's keys to name, besides those of the `sent` messages.
pub fn further_keys(host: &Host, sent: &[Message]) -> Result<Vec<ShortId>> {
    let key_of = |message: &Message| match message {
        Message::Revocation(bytes) => Fact::decode(bytes).ok()?.revoked_key(),
        _ => None,
    };
    let (view, sent) = (host.view()?, sent.iter().filter_map(key_of).collect::<BTreeSet<_>>());
    let mut keys = view.revoked_keys(0..view.end(), FURTHER_READ)?.into_iter().map(|(_, key)| key);
    let latest = keys.by_ref().take(FURTHER_NAMED).collect_vec();
    // The latest can all be one thief's.
    let earlier = keys.map(|key| Ok((key, view.first_subtree(&key)?.unwrap_or_default())));
    let earlier = in_fair_order(earlier.collect::<Result<_>>()?, 1, |(_, subtree)| (subtree, 1));
    let keys = latest.into_iter().chain(earlier.into_iter().map(|(key, _)| key).take(FURTHER_SHARED));
    Ok(keys.filter(|key| !sent.contains(key)).map(|key| prefix(&key.0)).unique().collect())
}

/// The carrier's answer to the refuser's request.
pub fn serve(host: &Host, named: &[ShortId], wanted: &[ShortId]) -> Result<Vec<Message>> {
    let (view, wanted) = (host.view()?, BTreeSet::from_iter(wanted));
    let (mut facts, mut bytes) = (Vec::new(), 0);
    for key in named.iter().filter(|key| wanted.contains(key)).take(FURTHER_WANTED) {
        let record = view.revoking_any(key)?.next().transpose()?;
        let Some(revocation) = record.and_then(|record| record.fact.revocation().cloned()) else { continue };
        bytes += file::entry_bytes(&revocation);
        if bytes > FURTHER_BYTES {
            break;
        }
        facts.push(revocation);
    }
    let message = |some: &[Fact]| Message::LastWords(LastWords::Revocations(file::encode(some).into()));
    Ok(facts.chunks(FURTHER_AT_ONCE).map(message).collect())
}

/// The refuser's part.
#[derive(Default)]
pub enum Hearing {
    #[default]
    Closed,
    AwaitingNames,
    /// It takes this many more.
    Taking(usize),
}

impl Hearing {
    /// Returns the reply, if any, and how many revocations were new.
    pub fn hear(&mut self, host: &Host, words: LastWords) -> Result<(Option<Message>, u64)> {
        match (words, std::mem::take(self)) {
            (LastWords::Names(List(named)), Self::AwaitingNames) => {
                let mut wanted = eager::still_trusted(host, &named)?;
                wanted.truncate(FURTHER_WANTED);
                *self = Self::Taking(wanted.len());
                Ok((Some(Message::LastWords(LastWords::Want(List(wanted)))), 0))
            }
            (LastWords::Revocations(bytes), Self::Taking(left)) => {
                let entries = file::entries(&bytes).take(left.min(FURTHER_AT_ONCE));
                let facts = entries.filter_map(|entry| Fact::decode(entry.ok()?).ok()).collect_vec();
                let left = left - facts.len();
                let taken = eager::take_revocations(host, facts)?;
                // The first that is verified in vain ends it, so a thief can have only one message of those verified.
                if !taken.iter().any(|(_, delivery)| super::admission::is_forged(delivery)) {
                    *self = Self::Taking(left);
                }
                Ok((None, taken.iter().map(|(_, delivery)| delivery.new as u64).sum()))
            }
            _ => Ok((None, 0)),
        }
    }
}
