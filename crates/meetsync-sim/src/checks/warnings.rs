//! What peers have said that they or the device lack, which is cause for two refusals.

use std::rc::Rc;

use meetsync::Staleness;
use meetsync::fact::{Fact, Key, Role, Scope};
use meetsync::meeting::wire::{Message, NewsMessage};
use meetsync::store::Subtree;
use meetsync_testkit::Model;

use super::{Contact, Observer, Question};

#[derive(Clone, Default)]
pub struct Warnings {
    /// A peer, and the first bytes of a key that it has called revoked.
    revoked: Vec<(Key, [u8; 8])>,
    /// The chain of a sponsor at or below a peer that has given a digest of its revoked keys, and whether those are subkeys.
    digested: Vec<(Subtree, bool)>,
    short_digests: Vec<ShortDigest>,
    /// How many bytes of the meeting have reached the device.
    received: u64,
    /// The device has given the meeting up for a fault, and may not have read all of those.
    pub has_failed: bool,
    lacked: Vec<(Subtree, Scope, u64, Option<[u8; 3]>)>,
}

#[derive(Clone)]
struct ShortDigest {
    peer: Key,
    /// The first bytes of a sponsor's key, and whether its subkeys are meant.
    children: ([u8; 8], bool),
    taken_back: TakenBack,
}

/// A link can break while the message that takes a digest back is on its way.
#[derive(Clone, Copy, PartialEq)]
enum TakenBack {
    Not,
    InThisFlight,
    /// Once the device has received so many bytes.
    After(u64),
}

impl Observer {
    /// Whether that refusal may be for a roster that a witness has said it lacks. The witness gives that up after a period.
    pub fn is_warned_of_roster(&self, question: &Question, why: &Staleness) -> bool {
        matches!(why, Staleness::NotAgreed { .. } | Staleness::WitnessUntrusted { .. })
            && self.contacts.iter().any(|it| it.warnings.borrow().lack_roster(&self.model, question))
    }

    /// Whether that refusal is for a key that was called revoked in another meeting, which was still open when `this` began.
    pub fn is_warned_beside(&self, this: &Contact, question: &Question, why: &Staleness) -> bool {
        let Staleness::NotAgreed { subtree: Some(key) } = why else { return false };
        let is_beside = |it: &&Rc<Contact>| !std::ptr::eq(&***it, this) && it.last_call.get() >= this.began;
        let mut others = self.contacts.iter().filter(is_beside);
        others.any(|it| it.warnings.borrow().call_revoked(&self.model, question, *key, it.is_whole.get()))
    }

    /// Whether a peer's warning since the start has ended an answer. A peer that lacks a roster ends only its own
    /// earlier agreements.
    pub(super) fn is_warned(&self, question: &Question, why: &Staleness) -> bool {
        let Staleness::NotAgreed { subtree } = why else { return false };
        self.contacts.iter().any(|contact| {
            let warnings = contact.warnings.borrow();
            let has_met_twice = || self.contacts.iter().filter(|it| it.peer == contact.peer).count() > 1;
            subtree
                .is_some_and(|key| warnings.call_revoked(&self.model, question, key, contact.is_whole.get()))
                || (warnings.lack_roster(&self.model, question)
                    && self.time.now() - contact.began < self.period
                    && has_met_twice())
        })
    }
}

impl Warnings {
    pub fn hear(&mut self, peer: Key, message: &Message) {
        match message {
            Message::Revoked(names) | Message::News(NewsMessage::RevokedBelow(names)) => {
                self.revoked.extend(names.0.iter().map(|name| (peer, *name)))
            }
            Message::RevokedUnder(digests) => {
                let below = digests.0.iter().filter(|it| it.sponsor.contains(&peer));
                self.digested.extend(below.map(|it| (it.sponsor.clone(), it.are_subkeys)))
            }
            Message::OwnRevocations(digests) => {
                for digest in &digests.0 {
                    let children = digest.children;
                    if digest.fingerprint.is_some() {
                        self.short_digests.push(ShortDigest { peer, children, taken_back: TakenBack::Not });
                    } else {
                        let open = self.short_digests.iter_mut().filter(|it| it.taken_back == TakenBack::Not);
                        open.filter(|it| it.children == children)
                            .for_each(|it| it.taken_back = TakenBack::InThisFlight);
                    }
                }
            }
            Message::Lacks(rosters) => self.lacked.extend(rosters.0.iter().cloned()),
            _ => {}
        }
    }

    /// The device has `received` so many bytes, and what the peer has said so far takes `on_its_way` more.
    pub fn follow_link(&mut self, received: u64, on_its_way: usize) {
        for digest in self.short_digests.iter_mut().filter(|it| it.taken_back == TakenBack::InThisFlight) {
            digest.taken_back = TakenBack::After(received + on_its_way as u64);
        }
        self.received = received;
    }

    /// The short digests that the device may not have heard taken back.
    fn standing_digests(&self) -> impl Iterator<Item = &ShortDigest> {
        let has_arrived =
            |it: &ShortDigest| matches!(it.taken_back, TakenBack::After(due) if due <= self.received);
        self.short_digests.iter().filter(move |it| self.has_failed || !has_arrived(it))
    }

    /// Whether a peer has said that it lacks anything.
    pub fn lack_any(&self) -> bool {
        !self.lacked.is_empty()
    }

    /// Whether a peer above `key` has called it revoked, by name or by a digest, and the answer rests on that key. It does
    /// if the key is on a live chain of the key that is asked about, or of a roster of the team from the version in force up.
    /// A meeting that `is_whole` has taken its digests back.
    pub fn call_revoked(&self, held: &Model, question: &Question, key: Key, is_whole: bool) -> bool {
        let is_on_deciding_roster = |team: &Scope| {
            let lowest = held.roster(team).map_or(0, |(version, _)| version);
            let decides =
                |fact: &&Fact| fact.as_roster().is_some_and(|it| it.team == *team && it.version >= lowest);
            held.live().filter(decides).any(|roster| held.chain(roster).any(|it| it == key))
        };
        question.key().is_some_and(|asked| self.call_revoked_on_chain(held, asked, key, is_whole))
            || (self.call_revoked_on_chain(held, key, key, is_whole)
                && question.team().is_some_and(is_on_deciding_roster))
    }

    fn call_revoked_on_chain(&self, held: &Model, asked: Key, key: Key, is_whole: bool) -> bool {
        let has_called = |above: &[Key]| {
            self.revoked.iter().any(|(peer, name)| key.0.starts_with(name) && above.contains(peer))
        };
        held.live_grants(asked).any(|grant| {
            let (chain, is_subkey) = (grant.chain_to(asked), key == asked && grant.role == Role::Subkey);
            let is_digested = |above: &[Key]| {
                let is_of_sponsor =
                    |ShortDigest { peer, children: (name, are_subkeys), .. }: &ShortDigest| {
                        above.contains(peer)
                            && above.last().is_some_and(|sponsor| sponsor.0.starts_with(name))
                            && *are_subkeys == is_subkey
                    };
                !is_whole
                    && (self.digested.iter().any(|it| it.0[..] == *above && it.1 == is_subkey)
                        || self.standing_digests().any(is_of_sponsor))
            };
            chain
                .iter()
                .position(|it| *it == key)
                .is_some_and(|at| has_called(&chain[..at]) || is_digested(&chain[..at]))
        })
    }

    /// Whether a witness has lacked a live roster that could decide, and that is not held either.
    pub fn lack_roster(&self, held: &Model, question: &Question) -> bool {
        self.lacked.iter().any(|(signer, team, version, hint)| {
            // The witness lacks the signer's own enrollment, for the scope `team`.
            if (*version, *hint) == (u64::MAX, Some([0; 3])) {
                return question.team().is_some_and(|asked| team.holds(asked))
                    && held.none_revoked(signer)
                    && !held.grants_at(signer).any(|it| it.role == Role::Admin && it.scope == *team);
            }
            let fits_hint = |members: &[Key]| {
                let hash = blake3::hash(&Vec::from_iter(members.iter().flat_map(|key| key.0)));
                hint.is_none_or(|hint| hash.as_bytes().starts_with(&hint))
            };
            let is_named = |fact: &Fact| {
                fact.as_roster()
                    .is_some_and(|it| it.team == *team && it.version == *version && fits_hint(&it.members))
                    && held.chain(fact).eq(signer.iter().copied())
            };
            question.team() == Some(team)
                && held.none_revoked(signer)
                && held.roster(team).is_none_or(|(in_force, _)| in_force <= *version)
                && !held.valid.values().any(is_named)
        })
    }
}
