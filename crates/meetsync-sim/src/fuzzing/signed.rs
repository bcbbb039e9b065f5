//! A thief who has every key signs whatever is well-formed, so that odd facts get past the signatures: into the
//! packed log, over the wire, through a conversion, and to a successor that looks for consents.
//!
//! An input is a fact file. Each fact in it is signed afresh, as is the consent in an enrollment.

use itertools::Itertools;
use meetsync::fact::{Body, Consent, Fact, Guardians, Key, Revocation, Roster, file};
use meetsync::{Device, Side, Standing, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{FaultyDisk, Member, VirtualClock};

use super::fixture::{self, FIXTURE, OWNER};
use super::format_12;
use super::meeting::meet;
use crate::world::Registry;
use crate::world::genesis::GENESIS;
use crate::world::genesis::unenrolled;

const MAX_FACTS: usize = 12;
const PEER: &str = "root-1";
/// The only genuine consent to a successor is that of `HANDED_OVER`, to the owner.
const LEAVER: &str = "north";
const HANDED_OVER: &str = "admin-b";

pub fn add(input: &[u8]) {
    let registry = Registry::default();
    registry.register(&FIXTURE.held);
    let facts = registry.registered(sign_all(input));
    let (disk, time) = (FaultyDisk::holding(FIXTURE.store.clone()), VirtualClock::default());
    let device = fixture::open_on(GENESIS.member(OWNER), &disk, &time).expect("the fixture opens");
    for commit in facts.chunks(3) {
        device.add_facts(commit).expect("the disk is sound");
    }
    let held = all_facts(&device);
    assert!(held.iter().all(|fact| registry.find(fact.bytes()).is_some()), "a fact came back changed");
    for image in [disk.image(), format_12::rewritten(&disk.image(), &registry)] {
        let restarted = fixture::open(GENESIS.member(OWNER), image, &time).expect("the store is sound");
        assert_eq!(all_facts(&restarted), held);
    }

    let peer = fixture::open(GENESIS.member(PEER), FIXTURE.store.clone(), &time).expect("the fixture opens");
    meet(&device, Side::Dialer, &peer);
    let [own, peers] = [&device, &peer].map(|it| it.audit(&mut |_, _| {}).expect("the store is sound"));
    assert!(own.is_sound() && peers.is_sound(), "{own:?} {peers:?}");
    let standing = |key| device.trust().ok()?.standing(&key).ok();
    if [device.key(), peer.key()].map(standing) == [Some(Standing::Trusted); 2] {
        assert_eq!(own.accepted_digest, peers.accepted_digest);
    }

    let everyone = GENESIS.members.iter().map(Member::key).collect_vec();
    let leaver = GENESIS.member(LEAVER).key();
    let basis = device.plan_takeover(&leaver).unwrap_or_default().basis;
    if let Ok(takeover) = device.take_over(&leaver, &everyone, basis) {
        assert!(
            takeover.keys.iter().all(|key| *key == GENESIS.member(HANDED_OVER).key()),
            "it has not consented"
        );
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (owner, admin) = (fixture::owner(), GENESIS.member(HANDED_OVER));
    let device =
        fixture::open(admin, FIXTURE.store.clone(), &VirtualClock::default()).expect("the fixture opens");
    let invitation = owner.invite(Guardians::default()).expect("it has no guardians to be wrong");
    let (leaver, anyway) = (GENESIS.member(LEAVER).key(), WhenStale::SignAnyway);
    let consent = device.consent_to_successor(&leaver, &invitation, anyway, || true).expect("a root is fit");
    owner.add_facts(&[&consent]).expect("the disk is sound");
    let peer = fixture::open(GENESIS.member(PEER), FIXTURE.store.clone(), &VirtualClock::default())
        .expect("it opens");
    meet(&owner, Side::Dialer, &peer);
    let planned = owner.plan_takeover(&leaver).expect("it is fresh");
    assert_eq!(planned.keys, [admin.key()], "the fuzzer would never see a handover");

    let others = FIXTURE.news.chunks(4).chain(FIXTURE.held.chunks(4));
    others.map(file::encode).chain([file::encode(&[consent])]).collect()
}

fn all_facts(device: &Device) -> Vec<Fact> {
    let pending = device.pending_facts().expect("it is sound").map(|fact| fact.expect("it is sound"));
    device.arrivals(0, usize::MAX).expect("it is sound").facts.into_iter().chain(pending).collect()
}

/// Each member, under the key by which the input knows it. The newest enrollment of a key comes last.
struct Thief(Vec<(Key, Member)>);

fn sign_all(input: &[u8]) -> Vec<Fact> {
    let mut thief = Thief(GENESIS.members.iter().map(|member| (member.key(), member.clone())).collect());
    let drafts = file::entries(input).flatten().filter_map(|bytes| Fact::decode(bytes).ok());
    drafts.take(MAX_FACTS).filter_map(|draft| thief.sign(&draft)).collect()
}

impl Thief {
    fn find(&self, key: &Key) -> Option<&Member> {
        self.0.iter().rfind(|(alias, _)| alias == key).map(|(_, member)| member)
    }

    /// A changed key stands for some member, or nearly every change would only make a stranger.
    fn some_member(&self, key: &Key) -> &Member {
        self.find(key).unwrap_or(&self.0[usize::from(key.0[0]) % self.0.len()].1)
    }

    fn sign(&mut self, draft: &Fact) -> Option<Fact> {
        let (network, author) = (GENESIS.charter.id(), self.some_member(&draft.author()).clone());
        let (mut body, mut enrolled) = (draft.body().clone(), None);
        match &mut body {
            Body::Enrollment(terms) => {
                let known = self.find(&terms.key).cloned();
                let member = known.unwrap_or_else(|| unenrolled(&terms.key.to_string()));
                let consent = Consent::sign(&member.secret, network, author.key(), terms.guardians.clone());
                terms.consent = consent.ok()?.signature;
                enrolled = Some((std::mem::replace(&mut terms.key, member.key()), member));
            }
            Body::Roster(roster) => {
                let members = roster.members.iter().map(|key| self.find(key).map_or(*key, Member::key));
                *roster = Roster::new(roster.team.clone(), roster.version, members);
            }
            // Half keep the proof that the input gives.
            Body::Revocation(revocation) if draft.date().is_multiple_of(2) => {
                let target = self.some_member(&revocation.key);
                *revocation = Revocation::by(author.key(), target.key(), GENESIS.terms(), &target.chain, []);
            }
            _ => {}
        }
        let fact = author.author().sign(draft.date(), body).ok()?;
        if let Some((alias, member)) = enrolled {
            self.0.push((alias, Member { chain: [author.chain, vec![fact.clone()]].concat(), ..member }));
        }
        Some(fact)
    }
}
