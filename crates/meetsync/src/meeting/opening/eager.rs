//! Eager push: revocations that are sent unasked, because the peer probably lacks them.
//!
//! Asking for a revocation costs round trips. But what a peer lacks is nearly always what came last, a packed
//! revocation is only 72 bytes, and the link is idle at first. So each side announces a few at link-up, with
//! a sketch from which the other can tell what more to push once the handshake is done. This is only a
//! shortcut: reconciliation finds whatever it misses.

use crate::fact::{Fact, Key};
use crate::ingest::Delivery;
use crate::meeting::codec::{ShortId, short};
use crate::meeting::leftovers::probe;
use crate::meeting::limits::{
    ANNOUNCED_CELLS, ANNOUNCED_REVOCATIONS_BYTES, EAGER_BYTES_EACH, EAGER_REVOCATIONS, MANY_REVOCATIONS,
    MAX_EAGER_REVOCATIONS, MAX_GUESSED_REVOCATIONS,
};
use crate::meeting::message::{Announcement, Message};
use crate::meeting::reconcile::{Difference, EagerPush};
use crate::meeting::transfer::{Groups, Packed, Packer, Unpacker, prefix};
use crate::meeting::{Failure, Host, Result};
use crate::store::address::{self, Tier};
use crate::store::sums::{Counts, Sketch, Sum};
use crate::store::{self, Item, Position, Record, View};
use crate::trust::Standing;

/// The size of a usual revocation whose date is close to that of the one before.
const LEAST_PACKED_BYTES: usize = 70;

/// This side's announcement, for link-up.
pub fn announce(view: &View) -> store::Result<Announcement> {
    let marks = Tier::RevokedMembers.span();
    let latest = pack(view, view.recently_revoked()?, ANNOUNCED_REVOCATIONS_BYTES)?;
    let count = view.sum(&marks, &Counts::default())?.count.try_into().unwrap_or(u32::MAX);
    let cells = view.sum(&marks, &Sketch::empty(ANNOUNCED_CELLS))?.to_bytes().into();
    Ok(Announcement { latest: latest.into(), count, cells })
}

/// What to push in reply to the peer's announcement.
#[derive(Default)]
pub struct EagerReply {
    /// The marks that the peer lacks. Those that were announced are among them, since it may have lacked their
    /// enrollments.
    pub marks: Vec<Item>,
    /// If the peer's sketch is too short to show which it lacks: a few more of the latest revocations,
    /// packed.
    pub latest: Vec<u8>,
    /// In that case also the keys of many more, for the peer to choose from. A thief cannot push another
    /// subtree's keys out of that list, so a revocation need not wait for the search through a flood.
    pub revoked: Vec<ShortId>,
    /// The peer has revocations that this side lacks, but cannot tell which, since only a guess decoded its sketch.
    /// So it is about to name its keys.
    pub will_peer_name_keys: bool,
    pub eager_push: EagerPush,
}

/// Compares the sketch in the peer's announcement with this side's, to find the revocations that the peer lacks.
pub fn reply_to_announcement(view: &View, theirs: &Announcement) -> Result<EagerReply> {
    let span = Tier::RevokedMembers.span();
    let Some(sketch) = Sketch::from_bytes(&theirs.cells).filter(|sketch| sketch.cells() == ANNOUNCED_CELLS)
    else {
        return Ok(EagerReply::default());
    };
    let count = view.sum(&span, &Counts::default())?.count;
    let surplus = count.saturating_sub(theirs.count.into());
    let mut difference = Difference::from_sketch(view, &span, &sketch, &[])?;
    let is_guessed = difference.is_none();
    if is_guessed && (1..=MAX_GUESSED_REVOCATIONS).contains(&surplus) {
        difference = Difference::from_sketch(view, &span, &sketch, &latest_marks(view, surplus as usize)?)?;
    }
    let Some(difference) = difference else {
        let mut keys = Vec::new();
        for key in view.recently_revoked()? {
            if view.is_enrolled(&key)? {
                keys.push(key);
            }
        }
        let eager_push = EagerPush { are_many: true, ..EagerPush::default() };
        let revoked = keys.iter().map(|key| prefix(&key.0)).collect();
        let unannounced = keys.into_iter().skip(ANNOUNCED_REVOCATIONS_BYTES / EAGER_BYTES_EACH);
        let latest = pack(view, unannounced, EAGER_REVOCATIONS * EAGER_BYTES_EACH)?;
        return Ok(EagerReply { marks: Vec::new(), latest, revoked, will_peer_name_keys: false, eager_push });
    };
    let mut eager_push = EagerPush {
        are_many: difference.len() >= MANY_REVOCATIONS,
        are_awaited: !difference.missing.is_empty(),
        cut_off: Vec::new(),
    };
    for mark in &difference.mine {
        let key = view.read(mark.at)?.fact.subject();
        eager_push.cut_off.extend(key.map(|key| address::chain_at(&mark.address).child(key)));
    }
    let will_peer_name_keys = is_guessed && !difference.missing.is_empty();
    Ok(EagerReply { marks: difference.mine, will_peer_name_keys, eager_push, ..EagerReply::default() })
}

/// Of the keys that the peer has named as revoked, those that are still trusted here.
pub fn still_trusted(host: &Host, named: &[ShortId]) -> Result<Vec<ShortId>> {
    let (trust, mut trusted) = (host.ledger.trust()?, Vec::new());
    for short in named {
        if let Some(key) = trust.view().key_with_prefix(short)?
            && trust.looks_trusted(&key)?
        {
            trusted.push(*short);
        }
    }
    Ok(trusted)
}

fn latest_marks(view: &View, most: usize) -> Result<Vec<ShortId>> {
    let mut marks = Vec::new();
    for revoking in member_revocations_since(view, 0, most)? {
        marks.extend(probe::first_mark(view, revoking)?.map(|mark| short(&mark.id)));
    }
    Ok(marks)
}

/// The accepted revocations of as many of `keys` as fit.
fn pack(view: &View, keys: impl IntoIterator<Item = Key>, room: usize) -> store::Result<Vec<u8>> {
    let mut packer = Packer::new(view);
    for key in keys {
        if packer.bytes.len() + LEAST_PACKED_BYTES > room {
            break;
        }
        if let Some(revocation) = view.revocation(&key)?
            && view.is_enrolled(&key)?
        {
            packer.revocation_within(&revocation, room)?;
        }
    }
    Ok(packer.bytes)
}

/// The first of `revocations`, whole, in no more messages than a peer keeps while it waits for a chain.
pub fn push(revocations: &[Fact]) -> impl Iterator<Item = Message> + use<> {
    const MOST_MESSAGES: usize = 16;
    let mut messages: Vec<Vec<u8>> = Vec::new();
    for revocation in revocations {
        let raw =
            postcard::to_stdvec(&Packed::Raw(revocation.bytes().to_vec().into())).expect("it is plain data");
        match messages
            .last_mut()
            .filter(|last| last.len() + raw.len() <= MAX_EAGER_REVOCATIONS * EAGER_BYTES_EACH)
        {
            Some(last) => last.extend(raw),
            None => messages.push(raw),
        }
    }
    messages.into_iter().take(MOST_MESSAGES).map(|packed| Message::Latest(packed.into()))
}

/// The revocations of admins and devices that came from `since` on and may travel, the last to arrive first.
pub fn member_revocations_since(view: &View, since: Position, most: usize) -> store::Result<Vec<Record>> {
    let mut latest = Vec::new();
    for record in view.latest_member_revocations()?.take(most) {
        let record = record?;
        let Some(key) = record.fact.revoked_key().filter(|_| record.at >= since) else { break };
        if view.is_enrolled(&key)? {
            latest.push(record);
        }
    }
    Ok(latest)
}

/// Unpacks the revocations that the peer has pushed, as far as they can be rebuilt here.
pub fn hear(host: &Host, packed: &[u8]) -> Result<Vec<Fact>> {
    if packed.len() > MAX_EAGER_REVOCATIONS * EAGER_BYTES_EACH {
        return Err(Failure::Protocol("it pushes too much unasked"));
    }
    let (mut unpacker, mut groups) = (Unpacker::new(host.view()?), Groups::new(packed));
    let mut heard = Vec::new();
    while !groups.is_empty() {
        heard.extend(unpacker.group(&mut groups)?.0);
    }
    Ok(heard)
}

/// The revocations in an announcement that was kept, as far as they can be rebuilt here.
pub fn unpack_announced(view: &View, packed: &[u8]) -> store::Result<Vec<Fact>> {
    let (mut unpacker, mut groups) = (Unpacker::new(view.clone()), Groups::new(packed));
    let mut heard = Vec::new();
    while !groups.is_empty() {
        match unpacker.group(&mut groups) {
            Ok((facts, _)) => heard.extend(facts),
            Err(Failure::Store(error)) => return Err(error),
            Err(_) => break,
        }
    }
    Ok(heard)
}

/// Commits the revocations of trusted keys among facts that were pushed. The others are dropped before any
/// signature is checked.
pub fn take_revocations(host: &Host, facts: impl IntoIterator<Item = Fact>) -> Result<Vec<(Key, Delivery)>> {
    let facts: Vec<Fact> = facts.into_iter().collect();
    let sort = || -> store::Result<(Vec<Key>, Vec<Vec<Fact>>)> {
        let (trust, mut keys, mut news) = (host.ledger.trust()?, Vec::new(), Vec::new());
        for fact in &facts {
            let Some(key) = fact.as_revocation().map(|revocation| revocation.key) else { continue };
            if trust.looks_trusted(&key)? {
                keys.push(key);
                news.push(vec![fact.clone()]);
            } else if host.ledger.is_on_missing_chain(&key) && trust.standing(&key)? == Standing::Unknown {
                host.ledger.add(std::slice::from_ref(fact))?;
            }
        }
        Ok((keys, news))
    };
    let (keys, news) = sort().inspect_err(|_| host.ledger.keep_unchecked(&facts, None))?;
    Ok(keys.into_iter().zip(host.deliver(&news)?).collect())
}
