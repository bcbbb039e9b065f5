//! A thief acts whenever a meeting that waits for the list of orphans lets others take a turn.

use std::cell::Cell;

use crate::fact::{
    Author, Body, Consent, Enrollment, Fact, Guardians, Key, Revocation, Role, Scope, SecretKey, Signer,
};
use crate::ingest::OrphanOffer;
use crate::meeting::fixture::Fixture;
use crate::meeting::{Host, Share};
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

    fn is_in(&self, offer: &OrphanOffer) -> bool {
        offer.keys.iter().any(|start| self.key().0.starts_with(start))
    }
}

impl Scene {
    /// So many keys are revoked that a search takes several pieces.
    fn new() -> Self {
        let scene = Self { fixture: Fixture::new(), keys_made: Cell::new(0) };
        let devices: Vec<_> = (0..5000).map(|_| scene.enroll(&ROOT, Role::Device)).collect();
        scene.add(devices.iter().flat_map(|device| [device.enrollment(), scene.revoke(&ROOT, device)]));
        while scene.fixture.ledger.store().maintain().unwrap() {}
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
    fn add_orphan(&self) -> Member {
        let lost = self.enroll(&ROOT, Role::Device);
        self.add([self.revoke(&ROOT, &lost)]);
        lost
    }

    /// An admin with so many keys that the fall of any sponsor of it calls for a search.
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

    fn offer_while(&self, others: impl Fn()) -> std::sync::Arc<OrphanOffer> {
        Host { share: &Others(others), ..self.fixture.host() }.offered_orphans().unwrap()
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
fn the_wait_for_the_orphans_ends_however_many_sponsors_fall_meanwhile() {
    let scene = Scene::new();
    let (hub, mut lost) = (scene.add_hub(), Vec::new());
    for pieces_by_maintenance in [0, 0, 1, 2] {
        // Whatever work is under way when the wait begins knows nothing of the last orphan.
        scene.add_fall(&hub);
        (0..pieces_by_maintenance).for_each(|_| _ = scene.fixture.ledger.maintain_orphans(true));
        lost.push(scene.add_orphan());
        scene.add_fall(&hub);
        let turns = Cell::new(0);
        let offer = scene.offer_while(|| {
            turns.update(|turns| turns + 1);
            assert!(turns.get() < 50, "it waits for as long as the thief goes on");
            scene.add_fall(&hub);
        });
        assert!(turns.get() > 0 && lost.iter().all(|lost| lost.is_in(&offer)));
    }
}

#[test]
fn so_does_the_work_that_a_meeting_does_in_pieces() {
    let scene = Scene::new();
    let (hub, mut wanted) = (scene.add_hub(), None);
    let pieces = (1..50).find(|_| {
        scene.add_fall(&hub);
        scene.fixture.ledger.finish_orphans_pass(&mut wanted).unwrap()
    });
    assert!(pieces.is_some_and(|pieces| pieces > 1), "{pieces:?}");
}

#[test]
fn an_orphan_that_is_enrolled_during_the_wait_is_still_offered() {
    let scene = Scene::new();
    assert!(scene.fixture.ledger.orphans_digest(16).unwrap().is_none(), "no work is under way");
    let lost = scene.add_orphan();
    assert!(lost.is_in(&scene.offer_while(|| scene.add([lost.enrollment()]))));
    assert!(!lost.is_in(&scene.offer_while(|| {})));
}

#[test]
#[should_panic(expected = "the thief has prolonged the wait")] // Known issue: bug 590.
fn a_wait_for_the_orphans_takes_one_search_at_most() {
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
    _ = scene.fixture.ledger.maintain_orphans(true);
    assert!(turns_after_a_fall() <= one_search, "the thief has prolonged the wait");
}
