//! A thief acts whenever a meeting that waits for the list of unattached revocations lets others take a turn.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::Caps;
use crate::fact::{
    Author, Body, Consent, Enrollment, Fact, Guardians, Key, Revocation, Role, Scope, SecretKey, Signer,
};
use crate::ingest::UnattachedOffer;
use crate::meeting::fixture::Fixture;
use crate::meeting::{Host, Share};
use crate::platform::{MemoryDisk, work};
use crate::store::Subtree;

struct Scene {
    fixture: Fixture,
    keys_made: Cell<u64>,
}

#[derive(Clone)]
struct Member {
    seed: [u8; 32],
    chain: Vec<Fact>,
}

const ROOT: Member = Member { seed: [1; 32], chain: Vec::new() };

impl Member {
    fn key(&self) -> Key {
        SecretKey::from_seed(self.seed).key()
    }

    fn enrollment(&self) -> Fact {
        self.chain.last().unwrap().clone()
    }

    fn is_in(&self, offer: &UnattachedOffer) -> bool {
        offer.keys.iter().any(|start| self.key().0.starts_with(start))
    }
}

impl Scene {
    /// So many markers are cut off, and not yet retired, that a search takes several pieces.
    fn new() -> Self {
        let scene = Self { fixture: Fixture::new(), keys_made: Cell::new(0) };
        let admin = scene.enroll(&ROOT, Role::Admin);
        let devices: Vec<_> = (0..7000).map(|_| scene.enroll(&admin, Role::Device)).collect();
        scene.add([admin.enrollment()]);
        scene.add(devices.iter().flat_map(|device| [device.enrollment(), scene.revoke(&admin, device)]));
        while scene.fixture.ledger.store().maintain().unwrap() {}
        scene.add([scene.revoke(&ROOT, &admin)]);
        scene
    }

    fn sign(&self, by: &Member, body: Body) -> Fact {
        let network = self.fixture.charter.id();
        let via = by.chain.last().map_or(network, Fact::id);
        Author { signer: &SecretKey::from_seed(by.seed), network, via }.sign(1, body).unwrap()
    }

    fn enroll(&self, by: &Member, role: Role) -> Member {
        self.keys_made.update(|made| made + 1);
        self.enroll_seed(by, blake3::hash(&self.keys_made.get().to_le_bytes()).into(), role)
    }

    fn enroll_seed(&self, by: &Member, seed: [u8; 32], role: Role) -> Member {
        let (secret, network) = (SecretKey::from_seed(seed), self.fixture.charter.id());
        let consent = Consent::sign(&secret, network, by.key(), Guardians::default()).unwrap();
        let fact = self.sign(by, Body::Enrollment(Enrollment::new(consent, role, Scope::default())));
        Member { seed, chain: [&by.chain[..], &[fact]].concat() }
    }

    fn revoke(&self, by: &Member, target: &Member) -> Fact {
        let charter = self.fixture.charter.as_charter().unwrap();
        self.sign(by, Body::Revocation(Revocation::by(by.key(), target.key(), charter, &target.chain, [])))
    }

    fn add(&self, facts: impl IntoIterator<Item = Fact>) {
        let bytes: Vec<_> = facts.into_iter().map(|fact| fact.bytes().to_vec()).collect();
        self.fixture.ledger.add(&bytes).unwrap();
    }

    /// Stores only the revocation of a new key.
    fn add_unattached(&self) -> Member {
        let lost = self.enroll(&ROOT, Role::Device);
        self.add([self.revoke(&ROOT, &lost)]);
        lost
    }

    fn reads_to_list(&self) -> u64 {
        let before = work::so_far().reads;
        self.fixture.ledger.unenrolled_unattached().unwrap();
        work::so_far().reads - before
    }

    /// An admin with many keys.
    fn add_hub(&self) -> Member {
        let hub = self.enroll(&ROOT, Role::Admin);
        let below = (0..1100).map(|_| self.enroll(&hub, Role::Device).enrollment());
        self.add([hub.enrollment()].into_iter().chain(below));
        hub
    }

    fn add_fall(&self, hub: &Member) {
        let puppet = self.enroll(&ROOT, Role::Admin);
        let again = self.enroll_seed(&puppet, hub.seed, Role::Admin);
        self.add([puppet.enrollment(), again.enrollment()]);
        self.add([self.revoke(&ROOT, &puppet)]);
    }

    /// Adds the revocation of a key with so many enrollments that all markers are searched.
    fn add_large_fall(&self) {
        let puppet = self.enroll(&ROOT, Role::Admin);
        let mut terms = puppet.enrollment().as_enrollment().unwrap().clone();
        self.add((0..1024).map(|allowance_mb| {
            terms.allowance_mb = allowance_mb;
            self.sign(&ROOT, Body::Enrollment(terms.clone()))
        }));
        self.add([self.revoke(&ROOT, &puppet)]);
    }

    fn offer_while(&self, others: impl Fn()) -> Arc<UnattachedOffer> {
        Host { share: &Others(others), ..self.fixture.host() }.offered_unattached().unwrap()
    }
}

struct Others<F>(F);

impl<F: Fn()> Share for Others<F> {
    fn hold(&self, _: Subtree, _: usize) -> bool {
        true
    }

    fn reserve(&self, _: usize) -> bool {
        true
    }

    fn yield_turn(&self) -> bool {
        self.0();
        true
    }

    fn is_contended(&self) -> bool {
        true
    }
}

#[test]
fn the_wait_for_the_unattached_revocations_ends_however_many_sponsors_fall_meanwhile() {
    let scene = Scene::new();
    let mut lost = Vec::new();
    for pieces_by_maintenance in [0, 0, 1, 2] {
        // Whatever work is under way when the wait begins knows nothing of the last unattached revocation.
        scene.add_large_fall();
        (0..pieces_by_maintenance).for_each(|_| {
            _ = scene.fixture.ledger.unattached_list.maintain(scene.fixture.ledger.store(), true)
        });
        lost.push(scene.add_unattached());
        scene.add_large_fall();
        let turns = Cell::new(0);
        let offer = scene.offer_while(|| {
            turns.update(|turns| turns + 1);
            assert!(turns.get() < 50, "it waits for as long as the thief goes on");
            scene.add_large_fall();
        });
        assert!(turns.get() > 0 && lost.iter().all(|lost| lost.is_in(&offer)));
    }
}

#[test]
fn so_does_the_work_that_a_meeting_does_in_pieces() {
    let scene = Scene::new();
    let mut wanted = None;
    let pieces = (1..50).find(|_| {
        scene.add_large_fall();
        scene.fixture.ledger.unattached_list.finish_pass(scene.fixture.ledger.store(), &mut wanted).unwrap()
    });
    assert!(pieces.is_some_and(|pieces| pieces > 1), "{pieces:?}");
}

#[test]
fn an_unattached_revocation_that_is_enrolled_during_the_wait_is_still_offered() {
    let scene = Scene::new();
    assert!(
        scene.fixture.ledger.unattached_list.digest(scene.fixture.ledger.store(), 16).unwrap().is_none(),
        "no work is under way"
    );
    let lost = scene.add_unattached();
    assert!(lost.is_in(&scene.offer_while(|| scene.add([lost.enrollment()]))));
    assert!(!lost.is_in(&scene.offer_while(|| {})));
}

#[test]
fn a_wait_for_the_unattached_revocations_takes_one_search_at_most() {
    let scene = Scene::new();
    let hub = scene.add_hub();
    let turns_after_a_fall = || {
        let turns = Cell::new(0);
        scene.add_fall(&hub);
        scene.offer_while(|| turns.update(|turns| turns + 1));
        turns.get()
    };
    let [_, one_search] = [turns_after_a_fall(), turns_after_a_fall()];
    scene.add_fall(&hub);
    _ = scene.fixture.ledger.unattached_list.maintain(scene.fixture.ledger.store(), true);
    assert!(turns_after_a_fall() <= one_search, "the thief has prolonged the wait");
}

/// With more slots than one commit gives markers to, the store does not know what that revocation has cut off.
#[test]
fn a_fall_calls_for_no_search_of_the_marks_elsewhere() {
    let scene = Scene::new();
    let (of_all, puppet) = (scene.reads_to_list(), scene.enroll(&ROOT, Role::Admin));
    for sponsor in (0..20).map(|_| scene.enroll(&ROOT, Role::Admin)) {
        scene.add(scene.enroll_seed(&sponsor, puppet.seed, Role::Admin).chain);
    }
    scene.add([scene.revoke(&ROOT, &puppet)]);
    let of_the_fall = scene.reads_to_list();
    assert!(of_the_fall < of_all / 100, "{of_the_fall} reads, and {of_all} for all");
}

#[test]
#[should_panic(expected = "it searched them all")] // Known issue: bug 590.
fn nor_does_a_large_fall() {
    let scenes = [Scene { fixture: Fixture::new(), keys_made: Cell::new(0) }, Scene::new()];
    let [alone, beside_markers] = scenes.map(|scene| {
        scene.reads_to_list();
        scene.add_large_fall();
        scene.reads_to_list()
    });
    assert!(beside_markers < alone + 1000, "it searched them all: {beside_markers} reads, and {alone} alone");
}

#[test]
fn a_key_is_listed_whose_last_live_slot_falls_before_it_is_marked() {
    let scene = Scene { fixture: Fixture::new(), keys_made: Cell::new(0) };
    let lost = scene.enroll(&ROOT, Role::Device);
    let sponsors = Vec::from_iter((0..12).map(|_| scene.enroll(&ROOT, Role::Admin)));
    sponsors.iter().for_each(|sponsor| scene.add(scene.enroll_seed(sponsor, lost.seed, Role::Device).chain));
    scene.add([scene.revoke(&ROOT, &lost)]);
    for sponsor in &sponsors {
        assert!(!lost.is_in(&scene.offer_while(|| {})));
        scene.add([scene.revoke(&ROOT, sponsor)]);
    }
    assert!(lost.is_in(&scene.offer_while(|| {})));
}

#[test]
fn the_list_has_every_unattached_revocation_whatever_the_order_of_facts_maintenance_and_restarts() {
    let caps = Caps {
        markers_per_commit: 1,
        markers_per_step: 1,
        retired_per_step: 2,
        retiring_spans: 1,
        ..Caps::default()
    };
    for seed in 0..60u8 {
        let mut random = blake3::Hasher::new().update(&[seed]).finalize_xof();
        let mut below = |bound: usize| {
            let mut bytes = [0; 2];
            random.fill(&mut bytes);
            usize::from(u16::from_le_bytes(bytes)) % bound
        };
        let (disk, caps) = (Arc::<MemoryDisk>::default(), if seed % 3 == 0 { Caps::default() } else { caps });
        let mut scene = Scene { fixture: Fixture::on(disk.clone(), caps), keys_made: Cell::new(0) };
        let mut members = vec![scene.enroll(&ROOT, Role::Admin)];
        for _ in 0..200 {
            let (one, other) = (members[below(members.len())].clone(), members[below(members.len())].clone());
            let is_above = |fact: &Fact| fact.subject() == Some(one.key());
            let fits = other.chain.len() < 4 && !other.chain.iter().any(is_above);
            let sponsor = if fits && below(4) > 0 { other } else { ROOT };
            match below(16) {
                0 | 1 => members.push(scene.enroll(&sponsor, Role::Admin)),
                2..=4 => members.push(scene.enroll_seed(&sponsor, one.seed, Role::Admin)),
                5..=8 => scene.add(one.chain),
                9 => scene.add([scene.revoke(&ROOT, &one)]),
                10 | 11 => (0..below(12)).for_each(|_| _ = scene.fixture.ledger.store().maintain().unwrap()),
                12 => scene.fixture.ledger.store().release_memory().unwrap(),
                13 if below(3) == 0 => scene.fixture = Fixture::on(disk.clone(), caps),
                _ => {
                    let view = scene.fixture.ledger.store().view().unwrap();
                    let is_unattached =
                        |key: &Key| view.is_revoked(key).unwrap() && !view.is_enrolled(key).unwrap();
                    let unattached = members.iter().map(Member::key).filter(is_unattached);
                    let expected: BTreeSet<_> = unattached.map(|key| key.0.as_chunks().0[0]).collect();
                    assert_eq!(*scene.offer_while(|| {}).keys, Vec::from_iter(expected), "seed {seed}");

                    // The list of dead keys is updated in place, and must have all that a new one has.
                    let kept = scene.fixture.ledger.dead_keys(1024, &|| {}).unwrap();
                    let is_dead = |key: &Key| {
                        view.first_enrollment(key).unwrap().is_some() && !view.is_enrolled(key).unwrap()
                    };
                    let dead = members.iter().map(Member::key).filter(is_dead);
                    let expected: BTreeSet<_> =
                        dead.map(|key| (key.0.as_chunks().0[0], view.is_revoked(&key).unwrap())).collect();
                    let revoked = kept.revoked.iter().flatten().map(|key| (*key, true));
                    let listed: BTreeSet<_> =
                        kept.unrevoked.iter().map(|key| (*key, false)).chain(revoked).collect();
                    assert_eq!(listed, expected, "seed {seed}");
                }
            }
        }
    }
}

#[test]
fn after_a_start_the_digest_and_the_list_take_no_read_for_each_revoked_key() {
    let digests = [false, true].map(|revocations_first| {
        let disk = Arc::<MemoryDisk>::default();
        let mut scene =
            Scene { fixture: Fixture::on(disk.clone(), Caps::default()), keys_made: Cell::new(0) };
        let devices: Vec<_> = (0..1000).map(|_| scene.enroll(&ROOT, Role::Device)).collect();
        for revokes in [revocations_first, !revocations_first] {
            scene.add(
                devices.iter().map(|it| if revokes { scene.revoke(&ROOT, it) } else { it.enrollment() }),
            );
        }
        let without_unattached = scene.fixture.ledger.store().view().unwrap().revoked_digest();
        while scene.fixture.ledger.store().maintain().unwrap() {}
        let lost = scene.add_unattached();
        scene.fixture.ledger.store().release_memory().unwrap();

        let before = work::so_far().reads;
        scene.fixture = Fixture::on(disk, Caps::default());
        let digest = scene.fixture.ledger.store().view().unwrap().revoked_digest();
        assert!(lost.is_in(&scene.offer_while(|| {})) && digest != without_unattached);
        assert!(work::so_far().reads - before < 100, "{}", work::so_far().reads - before);
        digest
    });
    assert_eq!(digests[0], digests[1]);
}
