//! Facts of kinds that are not defined yet, and facts too large for a key store to sign whole.

use meetsync::fact::limits::{MAX_FACT_BYTES, MAX_SIGNED_BYTES};
use meetsync::fact::{Author, Body, Fact, Key, Role, SecretKey, SignError, Signature, Signer};
use meetsync::{Intake, Outcome, Refusal, Unauthorised};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, roots};

use crate::support::Phone;

const ENVELOPE_BYTES: usize = 141;

fn unknown(len: usize) -> Body {
    Body::Unknown { kind: 200, bytes: vec![7; len] }
}

#[test]
fn an_unknown_kind_is_stored_and_forwarded_and_changes_no_verdict() {
    let [root, second, _] = roots();
    let device = root.enroll("device", Role::Device, "n");
    let subkey = device.enroll("subkey", Role::Subkey, "n");
    let first = Phone::caught_up(&root).holding(&subkey.chain).holding(&[root.roster("n", 1, &[&device])]);
    let before = first.sound_audit();

    // Two have the bodies of a revocation and of a notice that would be valid.
    let revocation = root.revoke(&device);
    let bytes = revocation.bytes()[43..revocation.bytes().len() - 64].to_vec();
    let facts = [
        root.sign(Body::Unknown { kind: 5, bytes }),
        root.sign(Body::Unknown { kind: 6, bytes: revocation.bytes().to_vec() }),
        device.sign(unknown(MAX_FACT_BYTES - ENVELOPE_BYTES)),
        subkey.sign(unknown(0)),
    ];
    let (first, other) = (first.holding(&facts).restart(), Phone::of(&second));
    assert_eq!(meet(&other, &first)[0].outcome, Outcome::Complete);
    for fact in &facts {
        assert_eq!(other.fact(&fact.id()).unwrap().unwrap().bytes(), fact.bytes());
    }
    assert_eq!(other.sound_audit().verdicts_digest, before.verdicts_digest);
}

#[test]
fn an_unknown_kind_needs_a_via_that_enrolls_its_author() {
    let [root, ..] = roots();
    let [ana, ben] = ["ana", "ben"].map(|name| root.enroll(name, Role::Device, "n"));
    let impostor = Member { chain: ana.chain.clone(), ..ben.clone() };
    let phone = Phone::of(&root).holding(&ana.chain);
    assert_eq!(
        phone.add(&[impostor.sign(unknown(1)), ben.sign(unknown(1))]),
        [Intake::Refused(Refusal::Unauthorised(Unauthorised::WrongVia)), Intake::Pending]
    );
}

#[test]
fn the_envelope_takes_no_known_kind_and_no_oversized_body() {
    let [root, ..] = roots();
    for body in [Body::Unknown { kind: 4, bytes: Vec::new() }, unknown(MAX_FACT_BYTES - ENVELOPE_BYTES + 1)] {
        assert!(root.author().sign(0, body).is_err());
    }
}

/// A key store that takes no more than Android's.
struct Hardware(SecretKey);

impl Signer for Hardware {
    fn key(&self) -> Key {
        self.0.key()
    }

    fn sign(&self, message: &[u8]) -> Result<Signature, SignError> {
        assert!(message.len() <= 16 * 1024);
        self.0.sign(message)
    }
}

#[test]
fn a_large_fact_is_signed_by_its_hash_and_no_other_is() {
    let [root, ..] = roots();
    let (phone, hardware) = (Phone::of(&root), Hardware(root.secret.clone()));
    let longest_direct = MAX_SIGNED_BYTES - 41 - (ENVELOPE_BYTES - 64);
    for len in [longest_direct, longest_direct + 1, MAX_FACT_BYTES - ENVELOPE_BYTES] {
        let fact = Author { signer: &hardware, ..root.author() }.sign(0, unknown(len)).unwrap();
        let unsigned = &fact.bytes()[..fact.bytes().len() - 64];
        let signed = |purpose: u8, payload: &[u8]| {
            let message = [b"meetsync", &[purpose][..], &root.charter.id().0, payload].concat();
            Fact::assemble(fact.statement().clone(), &root.secret.sign(&message).unwrap()).unwrap()
        };
        let (direct, hashed) = (signed(1, unsigned), signed(6, blake3::hash(unsigned).as_bytes()));
        let (right, wrong) = if len == longest_direct { (direct, hashed) } else { (hashed, direct) };
        assert_eq!(right, fact);
        assert!(matches!(phone.add(&[right, wrong])[..], [Intake::Stored, Intake::Refused(_)]));
    }
}
