//! The limits of a single message. One check serves both ends of the link, so a device sends nothing that it would refuse.
//!
//! Each message that arrives is [checked](check) before it is handled, and each that leaves is made to [fit]. A sender that
//! has more to say than one message holds must divide its question, or use a list that can be split here.

use super::codec::List;
use super::leftovers::left_behind::MAX_PARTS;
use super::limits::{
    ANNOUNCED_REVOCATIONS_BYTES, EAGER_BYTES_EACH, MAX_CUTS, MAX_EAGER_REVOCATIONS, MAX_LIST,
    MAX_MESSAGE_BYTES, MAX_NAMED_SUBTREES,
};
use super::message::Message;
use super::reconcile::groups::GroupsMessage;
use super::transfer::below_conflicts::BelowMessage;
use super::transfer::called_revoked;
use super::transfer::held_heads::{self, HeldMessage};
use super::transfer::news::NewsMessage;
use super::transfer::removals::{self, RemovalsMessage};
use super::transfer::stream::{MAX_WITHIN, StreamMessage};
use super::{Failure, Fault, Result};
use crate::fact::limits::MAX_CHAIN;
use crate::freshness::Hearsay;
use crate::ingest::MAX_NAMED_KEYS;
use crate::store::Subtree;
use crate::trust::MAX_BELOW_CONFLICTS;

/// The limits beyond those of decoding, as far as they do not depend on what has been said before.
pub fn check(message: &Message) -> Result<()> {
    const SUBTREES: &str = "it names subtrees that cannot be";
    let (is_within, otherwise) = match message {
        Message::Ack { full: subtrees, .. }
        | Message::KnownFull(subtrees)
        | Message::LeftOut(_, subtrees)
        | Message::Cut(subtrees)
        | Message::NoRoom(subtrees) => (can_be(&subtrees.0, MAX_NAMED_SUBTREES), SUBTREES),
        Message::Lacks(rosters) => {
            (can_be(rosters.0.iter().map(|(chain, ..)| chain), MAX_NAMED_SUBTREES), SUBTREES)
        }
        Message::RevokedUnder(digests) => {
            (can_be(digests.0.iter().map(|it| &it.sponsor), called_revoked::DIGESTS), SUBTREES)
        }
        Message::Stream(StreamMessage::Within(subtrees)) => (can_be(&subtrees.0, MAX_WITHIN), SUBTREES),
        Message::Removals(RemovalsMessage::Names(names) | RemovalsMessage::Want(names)) => {
            (names.0.len() <= removals::NAMES, "it names too many removals")
        }
        Message::Below(
            BelowMessage::Names(names) | BelowMessage::Want(names) | BelowMessage::Before(names),
        ) => (names.0.len() <= MAX_BELOW_CONFLICTS, "it names too many rosters below conflicts"),
        Message::Held(HeldMessage::Ask(asks)) => {
            (can_be(asks.0.iter().map(|(subtree, _)| subtree), held_heads::SUBTREES), SUBTREES)
        }
        Message::Held(HeldMessage::Names { names, .. }) => {
            (names.0.len() <= held_heads::NAMES, "it names too many heads")
        }
        Message::Held(HeldMessage::Want(names)) => (names.0.len() <= 2, "it wants too many heads"),
        Message::Hearsay(hearsay) => {
            (hearsay.keys.len() <= Hearsay::MAX_KEYS, "it repeats the word of too many keys")
        }
        Message::RevokedIn(account) => (
            account.named.0.iter().map(|(_, keys)| keys.0.len()).sum::<usize>() <= MAX_NAMED_KEYS
                && can_be(account.named.0.iter().map(|(subtree, _)| subtree), MAX_PARTS)
                && can_be(&account.unnamed.0, MAX_PARTS),
            "it names too many revoked keys",
        ),
        Message::Parts { cuts, parts, .. } => (
            cuts.0.len() <= MAX_CUTS && parts.0.len() == cuts.0.len() + 1,
            "its parts do not make up the span",
        ),
        Message::Groups(GroupsMessage::Compare { cuts, fingerprints, .. }) => (
            cuts.0.len() <= MAX_CUTS && fingerprints.0.len() == cuts.0.len() + 1,
            "its groups do not make up the span",
        ),
        Message::Latest(packed) => {
            (packed.len() <= MAX_EAGER_REVOCATIONS * EAGER_BYTES_EACH, "it pushes too much unasked")
        }
        Message::Announcement(announcement) => {
            (announcement.latest.len() <= ANNOUNCED_REVOCATIONS_BYTES, "it announces too much")
        }
        _ => return Ok(()),
    };
    if is_within { Ok(()) } else { Err(Failure::Protocol(otherwise)) }
}

fn can_be<'a>(subtrees: impl IntoIterator<Item = &'a Subtree>, most: usize) -> bool {
    (1..).zip(subtrees).all(|(count, subtree)| count <= most && subtree.len() <= MAX_CHAIN + 1)
}

/// Messages that say the same, and that a peer takes. Any other that is too long shows a bug in its sender, which the tests
/// and the simulator then find.
pub fn fit(message: Message) -> Result<Vec<Message>> {
    let messages = split(message);
    let refused = messages.iter().find(|message| !is_taken(message));
    debug_assert!(
        refused.is_none(),
        "a peer would refuse {}",
        refused.map(Message::to_string).unwrap_or_default()
    );
    if refused.is_none() {
        Ok(messages)
    } else {
        Err(Failure::GaveUp(Fault::Limit, "a message could not be encoded"))
    }
}

/// The lists that add to what was said before may go in several messages.
fn split(message: Message) -> Vec<Message> {
    match message {
        Message::LeftOut(why, List(subtrees)) if subtrees.len() > MAX_NAMED_SUBTREES => {
            List::pages(&subtrees, MAX_NAMED_SUBTREES).map(|page| Message::LeftOut(why, page)).collect()
        }
        Message::News(NewsMessage::RevokedBelow(List(keys))) if keys.len() > MAX_LIST => {
            List::pages(&keys, MAX_LIST).map(NewsMessage::RevokedBelow).map(Message::News).collect()
        }
        message => vec![message],
    }
}

/// By the receiver's own code. Only a message of so many bytes can have a list that is too long to decode.
fn is_taken(message: &Message) -> bool {
    let can_be_decoded = || message.to_bytes().is_ok_and(|bytes| Message::from_bytes(&bytes).is_ok());
    let size = message.size();
    size <= MAX_MESSAGE_BYTES
        && check(message).is_ok()
        && (size <= MAX_LIST || message.carries_facts() || can_be_decoded())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;
    use crate::meeting::message::Omission;

    #[test]
    fn a_list_that_adds_to_earlier_ones_is_split() {
        let subtrees = List(vec![Subtree::from_iter([Key([1; 32])]); MAX_NAMED_SUBTREES + 1]);
        let keys = NewsMessage::RevokedBelow(List(vec![[1; 8]; MAX_LIST + 1]));
        for message in [Message::LeftOut(Omission::Changed, subtrees), Message::News(keys)] {
            assert!(!is_taken(&message));
            assert_eq!(fit(message).unwrap().len(), 2);
        }
    }

    #[test]
    fn whatever_a_peer_would_not_decode_is_noticed() {
        let probe = |keys| Message::Probe(List(vec![[1; 8]; keys]));
        assert!(is_taken(&probe(MAX_LIST)) && !is_taken(&probe(MAX_LIST + 1)));
        assert!(!is_taken(&Message::Facts(vec![0; MAX_MESSAGE_BYTES].into())));
    }
}
