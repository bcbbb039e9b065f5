//! What has been sent to one end of a link, and what that end must make of it.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use itertools::Itertools;
use meetsync::fact::{Fact, Key};
use meetsync::meeting::wire::{
    FinalRevocations, GroupError, HeldMessage, Message, NewsMessage, Omission, RevokedIn, UnattachedMessage,
};
use meetsync::meeting::{Hearsay, Past};
use meetsync::store::Subtree;
use meetsync_testkit::Model;

use super::{End, Link, wire};
use crate::checks::Items;
use crate::checks::{CatchUp, Checked, Item, crowds, ensure, with_crowds};
use crate::node::Node;

#[derive(Default)]
pub struct Traffic {
    /// The facts that it has been sent and does not hold.
    pub offered: Vec<Fact>,
    /// It has been sent some in an exchange, which it may hold.
    pub has_had_facts: bool,
    /// The keys whose revocations were announced to it.
    pub announced: Vec<Key>,
    /// The keys whose revocations were sent to it whole, outside an exchange.
    pub handed_over: Vec<Key>,
    /// The subtrees for which its peer has said that it is no witness.
    pub unvouched: Vec<Vec<Key>>,
    /// What its peer has said that it only repeats.
    pub hearsay: Option<Hearsay>,
    pub is_refused: bool,
    /// A key above it on a live chain has refused it as revoked or cut off, and has shown no revocation.
    pub is_disowned: bool,
    /// The first bytes of the keys that it has been asked about, or sent enrollments of.
    asked: BTreeSet<[u8; 8]>,
    /// The first bytes of the keys that it has been offered as unattached revocations, and of those that it has been
    /// asked for.
    pub unattached_named: BTreeSet<[u8; 8]>,
    /// What its peer and it held when the first of those were named.
    pub held_when_named: Option<[Rc<Model>; 2]>,
    /// The same for each key whose unattached revocation it was sent, at that moment.
    pub held_when_sent: Vec<(Key, [Rc<Model>; 2])>,
    pub unattached_wanted: BTreeSet<[u8; 8]>,
    /// The same, for a refused peer's final revocations.
    pub last_named: BTreeSet<[u8; 8]>,
    pub last_wanted: BTreeSet<[u8; 8]>,
    /// The tags of the pages of unattached revocations that it has been offered.
    pub pages_offered: Vec<[u8; 8]>,
    /// What a liar has sent it as facts, less the real ones. A forged enrollment gets an answer too.
    forgeries: Vec<Vec<u8>>,
    /// The real ones, message by message.
    pub planted: Vec<Rc<[Fact]>>,
    /// The keys that it was asked about, knew to be revoked and has acknowledged, and the keys whose revocations it has sent.
    pub must_tell: BTreeSet<Key>,
    pub has_told: BTreeSet<Key>,
    unacknowledged: VecDeque<SentMessage>,
    pieces: Vec<u8>,
    /// How many bytes it must receive to hear its peer take part in the exchange.
    joined_at: Option<u64>,
    /// What the peer held when its late news was last looked for.
    searched: Option<Rc<Model>>,
}

/// A message that calls for an acknowledgement, as its receiver stood when it was sent.
struct SentMessage {
    /// Those of keys that it trusted.
    revocations: Vec<Fact>,
    /// The keys that it knew to be revoked, and that the message enrolls or asks about.
    revoked: Vec<Key>,
}

impl Traffic {
    /// After a call of its session. A key that has been cut off since its revocation was sent has no live enrollment,
    /// so that revocation is due only as an unattached revocation, even if the key is enrolled again before the
    /// acknowledgement.
    pub fn note_cut_off(&mut self, held: &Model) {
        let is_due = |key: Key| held.is_trusted(key) || held.revoked.contains(&key);
        for message in &mut self.unacknowledged {
            message.revocations.retain(|fact| fact.revoked_key().is_some_and(is_due));
        }
    }

    pub fn is_asked(&self, key: &Key) -> bool {
        key.0.first_chunk().is_some_and(|short| self.asked.contains(short))
            || self.forgeries.iter().any(|bytes| bytes.array_windows().contains(&key.0))
    }
}

impl Link {
    /// `message` is on its way to an end.
    pub(super) fn note_traffic(&mut self, nodes: &mut [Node], index: usize, message: &Message) {
        let is_from_liar = !self.is_truthful() && index != self.lying_end;
        if matches!(message, Message::Hearsay(hearsay) if hearsay.past == Past::Revocations) {
            let [own, peers] = [index, 1 - index].map(|end| nodes[self.ends[end].node].can_show_whole_copy());
            self.contact(index).remembers.set(own && (peers || is_from_liar));
        }
        let peer = self.contact(index).peer;
        self.contact(index).warnings.borrow_mut().hear(peer, message);
        self.encounter.warnings(index).hear(peer, message);
        for end in [0, 1] {
            self.contact(end).compared.borrow_mut().note(message, end == index);
        }
        let held = [1 - index, index].map(|end| nodes[self.ends[end].node].observer.model.clone());
        let end = &mut self.ends[index];
        if let Message::LeftOut(Omission::Changed, subtrees) = message {
            let retracted = subtrees.0.iter().map(|subtree| (end.at_start.calls, subtree.to_vec()));
            nodes[end.node].observer.retracted.extend(retracted);
            if is_from_liar {
                self.encounter.recanted(index);
            }
        }
        if let Message::LeftOut(Omission::Unvouched, subtrees) = message {
            end.traffic.unvouched.extend(subtrees.0.iter().map(|subtree| subtree.to_vec()));
            let observer = &mut nodes[end.node].observer;
            // Nobody catches up from a witness that leaves out a root's whole subtree.
            let is_narrow = subtrees.0.iter().all(|subtree| subtree.len() > 1);
            observer.may_doubt_hearsay |= is_narrow && observer.catch_up == CatchUp::Not;
        }
        if let Message::KnownFull(full) | Message::Ack { full, .. } = message
            && let observer = &mut nodes[end.node].observer
            && is_from_liar
            && observer.catch_up == CatchUp::Not
        {
            observer.skipped_by_liar.extend(full.0.iter().filter_map(|subtree| subtree.last()));
        }
        if let Message::RevokedIn(RevokedIn { named, unnamed }) = message {
            let told = &mut nodes[end.node].observer.told_revoked;
            told.extend(unnamed.0.iter().map(|subtree| (subtree.to_vec(), None)));
            for (subtree, keys) in &named.0 {
                told.extend(keys.0.iter().map(|key| (subtree.to_vec(), Some(*key))));
            }
        }
        if let Message::Held(HeldMessage::Names { names, is_whole, .. }) = message {
            nodes[end.node].observer.note_heads_named(&held[0], &names.0, *is_whole);
        }
        end.traffic.is_refused |= matches!(message, Message::Refuse { .. });
        if matches!(message, Message::Refuse { revocation, listening: true } if revocation.is_empty()) {
            let own = nodes[end.node].member.key();
            let is_above = |held: &Model| held.live_grants(own).any(|grant| grant.above.contains(&peer));
            end.traffic.is_disowned |= is_above(&end.at_start.model) || is_above(&held[1]);
        }
        if let Message::Hearsay(hearsay) = message {
            end.traffic.hearsay = Some(hearsay.clone());
            let observer = &mut nodes[end.node].observer;
            observer.may_doubt_hearsay |= !hearsay.is_in_doubt() && !observer.is_confirmed();
            if let Some(contact) = end.contact.as_ref().filter(|_| !hearsay.is_in_doubt()) {
                observer.repeated_by.insert(contact.peer, hearsay.keys.to_vec());
            }
        }
        let traffic = &mut end.traffic;
        match message {
            Message::Unattached(UnattachedMessage::Names { keys, chosen, further, .. }) => {
                traffic.held_when_named.get_or_insert(held.clone());
                traffic.unattached_named.extend(keys.0.iter().map(|(key, _)| key));
                traffic.pages_offered.extend(chosen.0.iter().chain(further.0.iter().map(|(tag, _)| tag)));
            }
            Message::Unattached(UnattachedMessage::Page { signers, keys }) => {
                traffic.unattached_named.extend(keys.0.iter().map(|(key, _)| key));
                nodes[end.node].observer.unattached_paged.note(&signers.0, &keys.0);
            }
            Message::Unattached(UnattachedMessage::Found { keys, .. }) => {
                traffic.unattached_named.extend(&keys.0)
            }
            Message::Unattached(UnattachedMessage::Want(keys)) => traffic.unattached_wanted.extend(&keys.0),
            Message::FinalRevocations(FinalRevocations::Names(keys)) => traffic.last_named.extend(&keys.0),
            Message::FinalRevocations(FinalRevocations::Want(keys)) => traffic.last_wanted.extend(&keys.0),
            _ => {}
        }
        let model = &nodes[end.node].observer.model;
        let bytes = match message {
            Message::Piece { bytes, is_last: false } => return traffic.pieces.extend(bytes.iter()),
            Message::Piece { bytes, .. } => [&std::mem::take(&mut traffic.pieces), &bytes[..]].concat(),
            _ => wire::encode(message),
        };
        let facts = self.env.registry.spot(&bytes);
        let enrolled = facts.iter().filter_map(|fact| fact.as_enrollment()?.key.0.first_chunk().copied());
        let asked: Vec<[u8; 8]> = match message {
            Message::Probe(keys) | Message::News(NewsMessage::Want(keys)) => keys.0.clone(),
            _ => enrolled.collect(),
        };
        if message.is_acknowledged() {
            traffic.has_had_facts |= !facts.is_empty();
            let is_named = |key: &&Key| asked.iter().any(|short| key.0.starts_with(short));
            let matters = |fact: &&Fact| fact.as_revocation().is_some_and(|body| model.is_trusted(body.key));
            traffic.unacknowledged.push_back(SentMessage {
                revocations: facts.iter().filter(matters).cloned().collect(),
                revoked: model.revoked.iter().filter(is_named).copied().collect(),
            });
        }
        traffic.asked.extend(asked);
        if matches!(message, Message::Unattached(_)) {
            traffic
                .held_when_sent
                .extend(facts.iter().filter_map(|it| Some((it.revoked_key()?, held.clone()))));
        }
        if matches!(message, Message::Announcement(_)) {
            traffic.announced.extend(facts.iter().filter_map(Fact::revoked_key));
        }
        if matches!(
            message,
            Message::Revocation(_) | Message::FinalRevocations(FinalRevocations::Revocations(_))
        ) {
            traffic.handed_over.extend(facts.iter().filter_map(Fact::revoked_key));
        }
        if is_from_liar && message.carries_facts() {
            traffic.forgeries.push(without(bytes, &facts));
            traffic.planted.push(facts.clone().into());
        }
        traffic.offered.extend(facts.into_iter().filter(|fact| !model.holds(fact)));
    }

    /// An end has just said something in a full meeting. Whatever slots it has got of the keys that it knew to be revoked
    /// at link-up, its peer must know of by the time that it has heard this.
    pub(super) fn note_late_news(&mut self, nodes: &[Node], index: usize) {
        let peer = &mut self.ends[1 - index];
        peer.traffic.joined_at.get_or_insert(peer.budget.bytes_received + peer.arriving.len() as u64);
        // Until then its peer may still be waiting for its chain, and could take no facts.
        let end = &self.ends[index];
        if end.traffic.joined_at.is_none_or(|bytes| end.budget.bytes_received < bytes) {
            return;
        }
        let (known, holds) =
            (self.ends[index].at_start.model.clone(), &nodes[self.ends[index].node].observer.model);
        let peer = &mut self.ends[1 - index];
        let searched = peer.traffic.searched.replace(holds.clone()).unwrap_or(known.clone());
        if !Rc::ptr_eq(&searched, holds) {
            let due = peer.budget.bytes_received + peer.arriving.len() as u64;
            let new = |key: &Key| {
                let old = searched.markers_of(*key).collect_vec();
                holds.markers_of(*key).filter(move |item: &Item| !old.contains(item))
            };
            peer.late_news.extend(known.revoked.iter().flat_map(new).map(|item| (due, item)));
        }
    }

    /// Holds what an end says of the facts that it was sent against what it did with them.
    pub(super) fn check_receipt(&mut self, nodes: &mut [Node], index: usize, message: &Message) -> Checked {
        let (is_truthful, peer) = (self.is_truthful(), self.contact(index).peer);
        let end = &mut self.ends[index];
        let node = &mut nodes[end.node];
        let full: Vec<&Subtree> = match message {
            Message::KnownFull(full) => full.0.iter().collect(),
            Message::Ack { full, .. } => full.0.iter().filter(|subtree| !subtree.is_empty()).collect(),
            _ => return Ok(()),
        };
        let may_be = with_crowds(node.observer.full_since(end.at_start.calls), node.observer.caps.left_out);
        let phantom = full.iter().find(|full| !may_be.contains(&full.to_vec()));
        ensure!(Allowance, phantom.is_none(), "{} calls {phantom:?} full, and all would fit", node.name());

        let Message::Ack { messages, failed, full } = message else { return Ok(()) };
        let is_declined = failed.0.iter().any(|(_, fault)| *fault == GroupError::Declined);
        if is_declined && full.0.iter().any(|subtree| subtree.is_empty()) && !end.was_short_of_room {
            node.event("facts declined by a disk that shows room", "");
            node.observer.declined_with_room_in = node.observer.declined_with_room_in.max(Some(self.began));
        }
        if full.0.iter().any(|subtree| subtree.is_empty()) {
            node.event("a peer is told to hold back", "");
            node.observer.told_of_full_disk(peer, self.began);
        }
        let unacknowledged = &mut end.traffic.unacknowledged;
        let sent_messages =
            unacknowledged.drain(..unacknowledged.len().min(*messages as usize)).collect_vec();
        // Any other fault asks for the group again.
        if is_truthful && failed.0.iter().all(|(_, fault)| *fault == GroupError::Declined) {
            end.traffic.must_tell.extend(sent_messages.iter().flat_map(|sent_message| &sent_message.revoked));
            for fact in sent_messages.iter().flat_map(|sent_message| &sent_message.revocations) {
                let Some(key) = fact.revoked_key().filter(|key| node.observer.model.is_trusted(*key)) else {
                    continue;
                };
                let has_excuse = node.observer.maybe_doubted.contains(&key);
                ensure!(
                    RevocationDeclined,
                    has_excuse,
                    "{} declined {fact:?}, and trusts {key:?}",
                    node.name()
                );
                node.event("revocation declined", "");
                node.observer.note_declined(fact);
                node.check_taken_on_full_disk()?;
            }
        }
        Ok(())
    }

    /// The subtrees that the meeting may leave out: those that are full, have too many late facts, or are cut off.
    pub(super) fn may_leave_out(&self, nodes: &[Node]) -> Vec<Vec<Key>> {
        let (mut full, mut changed, mut cut_off) = (Vec::new(), Vec::new(), Vec::new());
        for End { node, at_start, .. } in &self.ends {
            let observer = &nodes[*node].observer;
            let unmarked = observer.maybe_unmarked().flat_map(|key| observer.model.grants_of(key));
            let late = unmarked
                .map(|grant| &grant.above)
                .chain(&observer.late[at_start.late..])
                .cloned()
                .collect_vec();
            full.extend(observer.full_since(at_start.calls));
            changed.extend(crowds(&late, observer.caps.late_facts));
            cut_off.extend(observer.maybe_in_backlog());
        }
        let cap = self.contact(0).most_left_out;
        [with_crowds(full, cap), with_crowds(changed, cap), cut_off].concat()
    }
}

/// Blanks out those of `facts` that are in `bytes` word for word.
fn without(mut bytes: Vec<u8>, facts: &[Fact]) -> Vec<u8> {
    // A notice goes before the revocation within it.
    for fact in facts.iter().rev().map(Fact::bytes) {
        if let Some(at) = bytes.windows(fact.len()).position(|window| window == fact) {
            bytes[at..][..fact.len()].fill(0);
        }
    }
    bytes
}
