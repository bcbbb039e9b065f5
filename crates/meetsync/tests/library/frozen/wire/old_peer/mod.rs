//! A peer with the least features that a full meeting needs, for the rules whose meaning is not in the bytes: hints and
//! `Want`, `cells_to_come`, `AskAgain`, `Revoked` and `Everything`.
//!
//! A recording would also freeze what today's device chooses to ask and to hint. So this peer answers by the rules of
//! `docs/protocol.md`, and panics where the device breaks one. It takes only messages, the channel and sums from the
//! library, and the other fixtures hold those to their bytes.

mod follower;
mod leader;

use std::collections::{BTreeSet, VecDeque};

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Role};
use meetsync::meeting::wire::{Announcement, Channel, List, Message, Offer, Packed, UnattachedMessage};
use meetsync::store::View;
use meetsync::store::address::{self, Span};
use meetsync::store::sums::{Digest, Sum};
use meetsync::{Outcome, Session, Side, Standing};
use meetsync_testkit::{Member, key, roots};

use super::{channel, encode};
use crate::support::Phone;

const RELEASED: Offer = Offer { versions: 3..=3, features: 0b1001 };

type Short = [u8; 8];

fn short(bytes: &[u8; 32]) -> Short {
    *bytes.first_chunk().unwrap()
}

fn view(phone: &Phone) -> View {
    phone.tidy();
    phone.trust().unwrap().view().clone()
}

fn items(phone: &Phone, span: &Span) -> BTreeSet<Short> {
    view(phone).items(span, usize::MAX).unwrap().iter().map(|item| short(&item.id.0)).collect()
}

/// The old peer's end of a link, with today's device at the other.
pub struct Link {
    channel: Channel,
    session: Session,
    heard: VecDeque<Message>,
}

impl Link {
    /// `side` is the old peer's.
    pub fn new(owner: &Member, side: Side, device: &Phone, announcement: Option<Message>) -> Self {
        let session = device.meet(if side == Side::Dialer { Side::Listener } else { Side::Dialer }).unwrap();
        let mut link =
            Self { channel: channel(owner, side).offering(RELEASED), session, heard: VecDeque::new() };
        [announcement, None].into_iter().for_each(|message| link.cross(message));
        link
    }

    /// The device gets each message alone, and may answer before the next.
    pub fn say(&mut self, message: Message) {
        self.cross(Some(message));
    }

    fn cross(&mut self, message: Option<Message>) {
        self.session.receive(&self.channel.write(message.into_iter()).unwrap());
        let mut heard = Vec::new();
        while let Some(bytes) = self.session.transmit() {
            self.channel.read(&bytes, &mut heard).unwrap();
        }
        // No subtree is full here, and no device is unconfirmed, so the optional messages say nothing.
        self.heard.extend(heard.into_iter().filter(|message| message.to_bytes().unwrap()[0] < 64));
    }
}

/// What is the same in both roles.
struct OldPeer {
    link: Link,
    store: Phone,
    device: Phone,
    /// All that either holds.
    facts: Vec<Fact>,
    /// The packed facts that it has been sent, and how many messages of its own await an `Ack`.
    received: Vec<u8>,
    unacknowledged: u32,
    /// The keys that the device must name in its answer to `Revoked`, until it has.
    awaited_probe: Option<Vec<Short>>,
    turns: usize,
}

impl OldPeer {
    /// Each has a revocation that the other lacks. Of 200 subkeys, the follower has all, and the leader lacks the
    /// oldest 40 and all but one of the latest 80.
    fn that_differs(side: Side) -> Self {
        let [root, second, _] = roots();
        let [tablet, stolen, lost] =
            ["tablet", "stolen", "lost"].map(|name| root.enroll(name, Role::Device, "north"));
        let (members, subkeys) = ([&tablet, &stolen, &lost].map(Member::enrollment), tablet.subkeys(200));
        let leaders = [&subkeys[40..120], &subkeys[190..191]].concat();
        let [olds, devices] = if side == Side::Dialer { [&subkeys, &leaders] } else { [&leaders, &subkeys] };
        let store = Phone::of(&second).holding(&members).holding(&[root.revoke(&stolen)]).holding(olds);
        let device = Phone::of(&root).holding(&members).holding(&[root.revoke(&lost)]).holding(devices);
        let facts = [&members[..], &subkeys, &[root.revoke(&stolen), root.revoke(&lost)]].concat();

        // No device can decode these cells, so it may say `Revoked` and `AskAgain`.
        let cells = (0..44 * 11).map(|place| (place % 251) as u8).collect_vec().into();
        let announcement = Announcement { latest: Default::default(), count: 1, cells, tally: None };
        let mut old = Self::new(side, store, device, facts, Some(Message::Announcement(announcement)));
        old.name_as_revoked(&["stranger", "stolen", "lost"], &["stolen"]);
        old
    }

    fn that_is_the_same(side: Side) -> Self {
        let [root, second, _] = roots();
        let facts = vec![root.enroll("tablet", Role::Device, "north").enrollment()];
        let [store, device] = [&second, &root].map(|owner| Phone::of(owner).holding(&facts));
        let mut old = Self::new(side, store, device, facts, None);
        old.name_as_revoked(&["stranger"], &[]);
        old
    }

    fn name_as_revoked(&mut self, names: &[&str], trusted_by_device: &[&str]) {
        let shorts = |names: &[&str]| names.iter().map(|name| short(&key(name).0)).collect();
        self.link.say(Message::Revoked(List(shorts(names))));
        self.awaited_probe = Some(shorts(trusted_by_device));
    }

    fn new(side: Side, store: Phone, device: Phone, facts: Vec<Fact>, announcement: Option<Message>) -> Self {
        let link = Link::new(&roots()[1], side, &device, announcement);
        Self {
            link,
            store,
            device,
            facts,
            received: Vec::new(),
            unacknowledged: 0,
            awaited_probe: None,
            turns: 0,
        }
    }

    /// The next message that depends on the role. `None` once the device is silent.
    fn next(&mut self) -> Option<Message> {
        loop {
            self.turns += 1;
            assert!(self.turns < 1000, "the two talk without end");
            match self.link.heard.pop_front()? {
                Message::Facts(bytes) | Message::Piece { bytes, is_last: true } => {
                    self.take(&bytes);
                    self.acknowledge();
                }
                Message::Piece { bytes, .. } => self.received.extend(bytes),
                Message::Ack { messages, failed, .. } => {
                    assert_eq!(failed.0, []);
                    self.unacknowledged -= messages;
                    return Some(Message::Ack { messages, failed, full: List::default() });
                }
                Message::Revoked(named) => {
                    let is_trusted = |key: &Key| self.store.standing(*key) == Standing::Trusted;
                    let trusted = self.facts.iter().filter_map(Fact::revoked_key).filter(is_trusted);
                    let keys = trusted.map(|key| short(&key.0)).filter(|key| named.0.contains(key)).collect();
                    self.unacknowledged += 1;
                    self.link.say(Message::Probe(keys));
                }
                Message::Probe(keys) => {
                    assert!(self.awaited_probe.take().is_none_or(|awaited| awaited == keys.0), "{keys:?}");
                    self.acknowledge();
                    self.send(|fact| fact.revoked_key().is_some_and(|key| keys.0.contains(&short(&key.0))));
                }
                Message::Unattached(UnattachedMessage::Names { keys, .. }) if keys.0.is_empty() => {
                    let (signers, keys, chosen, further) = Default::default();
                    self.link.say(Message::Unattached(UnattachedMessage::Names {
                        signers,
                        keys,
                        chosen,
                        further,
                    }));
                    self.link.say(Message::Unattached(UnattachedMessage::Done { is_disk_full: false }));
                }
                Message::Unattached(
                    UnattachedMessage::Fingerprint(_)
                    | UnattachedMessage::Held(_)
                    | UnattachedMessage::Same
                    | UnattachedMessage::Done { .. },
                ) => {}
                Message::Announcement(_) | Message::Latest(_) | Message::KnownFull(_) => {}
                message => return Some(message),
            }
        }
    }

    /// Every packed form has the fact's signature.
    fn was_sent(&self, fact: &Fact) -> bool {
        self.received.windows(64).any(|bytes| bytes == fact.signature().0)
    }

    fn take(&mut self, packed: &[u8]) {
        self.received.extend(packed);
        self.store.add(&self.facts.iter().filter(|fact| self.was_sent(fact)).cloned().collect_vec());
    }

    fn acknowledge(&mut self) {
        self.link.say(Message::Ack { messages: 1, failed: List::default(), full: List::default() });
    }

    fn send(&mut self, is_meant: impl Fn(&Fact) -> bool) {
        let held =
            self.facts.iter().filter(|fact| is_meant(fact) && self.store.fact(&fact.id()).unwrap().is_some());
        let packed = held.flat_map(|fact| encode(&Packed::Raw(fact.bytes().to_vec().into()))).collect_vec();
        self.unacknowledged += 1;
        self.link.say(Message::Facts(packed.into()));
    }

    fn sum<S: Sum>(&self, span: &Span, empty: S) -> S {
        view(&self.store).sum(span, &empty).unwrap()
    }

    fn fingerprint(&self, span: &Span) -> [u8; 16] {
        self.sum(span, Digest::default()).fingerprint(&self.link.channel.salt())
    }

    /// For `Everything`: 1 from the leader, and 0 from the follower.
    fn fingerprint_of_all(&self, sender: u8) -> [u8; 16] {
        let held = self.facts.iter().filter(|fact| self.store.fact(&fact.id()).unwrap().is_some());
        let mut sum = [0_u16; 1024];
        for key in held.filter_map(Fact::revoked_key) {
            let mut lanes = [0; 2048];
            blake3::Hasher::new_keyed(b"meetsync 1: element of a set....")
                .update(&key.0)
                .finalize_xof()
                .fill(&mut lanes);
            for (total, lane) in sum.iter_mut().zip(lanes.as_chunks().0) {
                *total = total.wrapping_add(u16::from_le_bytes(*lane));
            }
        }
        let revoked =
            blake3::derive_key("meetsync 3 sum of revoked keys", sum.map(u16::to_le_bytes).as_flattened());
        let salt = blake3::keyed_hash(&self.link.channel.salt(), &[&[sender][..], &revoked].concat());
        self.sum(&address::everything(), Digest::default()).fingerprint(salt.as_bytes())
    }

    fn assert_both_have_all(self) {
        assert_eq!(self.awaited_probe, None, "`Revoked` was not answered");
        let report = self.link.session.finish();
        assert_eq!((report.outcome, report.reason), (Outcome::Complete, None));
        for fact in &self.facts {
            assert!(
                [&self.store, &self.device].iter().all(|phone| phone.fact(&fact.id()).unwrap().is_some())
            );
        }
    }
}
