//! The bytes of each form of revocation and of a notice: their layout, their sizes, and what is refused.

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::limits::{
    MAX_CHAIN, MAX_GUARDIANS, MAX_QUORUM, MAX_REVOCATION_BYTES, MAX_ROOTS, USUAL_REVOCATION_BYTES,
};
use meetsync::fact::{
    Body, Charter, Cosignature, Fact, FormatError, Guardians, Notice, PathConsent, Proof, Revocation, Role,
    Signer, Statement, VerifyError,
};
use meetsync_admin::bundle;
use meetsync_testkit::{Member, key, members_secret, roots, secret};

use super::bad_input::{check, edited, refused, undecodable};
use crate::support::{Phone, tamper};

/// Where a revocation's proof starts: after a header without `via`, and the key.
const PROOF: usize = 2 + 4 + 1 + 32 + 4 + 32;
/// Where a notice's body starts.
const NOTICE_BODY: usize = 2 + 4 + 1 + 32 + 32 + 4;
/// Where the guardians' form of [`guarded`] has its count of cosigners.
const COSIGNERS: usize = PROOF + 1 + 32 + 2 + 3 * 32 + 64;

/// An admin with three guardians, two of whom may revoke it, and those in the order of their keys.
fn guarded() -> (Member, Vec<Member>) {
    let [root, ..] = roots();
    let guardians = ["a", "b", "c"].map(|name| root.enroll(name, Role::Device, "n"));
    let admin =
        root.enroll_guarded("admin", Role::Admin, "n", Guardians::new(guardians.iter().map(Member::key), 2));
    (admin, guardians.into_iter().sorted_by_key(Member::key).collect())
}

fn consent_of(member: &Member) -> [u8; 64] {
    member.enrollment().as_enrollment().unwrap().consent.0
}

fn cosignature(by: &Member, author: &Member, target: &Member) -> [u8; 64] {
    Cosignature::sign(&by.secret, by.charter.id(), author.key(), target.key()).unwrap().signature.0
}

fn with_proof(author: &Member, target: &Member, proof: Proof) -> Result<Fact, meetsync::fact::SignError> {
    author.author().sign(0, Body::Revocation(Revocation { key: target.key(), proof }))
}

/// The revocation with a changed proof, and a good signature by its author.
fn changed(author: &Member, revocation: &Fact, change: impl FnOnce(&mut Proof)) -> Fact {
    let mut body = revocation.as_revocation().unwrap().clone();
    change(&mut body.proof);
    author.sign(Body::Revocation(body))
}

/// The bytes of a notice that holds any bytes at all.
fn wrapped(inner: &[u8]) -> Vec<u8> {
    let [root, ..] = roots();
    edited(&root.sign(Body::Unknown { kind: 5, bytes: inner.to_vec() }), |bytes| bytes[1] = 4)
}

#[test]
fn each_form_has_the_bytes_that_the_protocol_gives_it() {
    let ([root, second, third], (admin, guardians)) = (roots(), guarded());
    let tablet = admin.enroll("tablet", Role::Device, "n");
    let listed = guardians.iter().flat_map(|guardian| guardian.key().0).collect_vec();
    let hash = blake3::derive_key("meetsync 3 guardians", &[&[2], &listed[..]].concat());
    let forms: [(_, _, &[&Member], &[&[u8]]); 5] = [
        (&tablet, &tablet, &[], &[&[0]]),
        (&admin, &tablet, &[], &[&[1, 1, 0], &consent_of(&tablet)]),
        (
            &root,
            &tablet,
            &[],
            &[&[1, 2], &admin.key().0, &[0], &consent_of(&tablet), &[1], &hash, &consent_of(&admin)],
        ),
        (
            &guardians[0],
            &admin,
            &[&guardians[2]],
            &[
                &[2],
                &root.key().0,
                &[2, 3],
                &listed,
                &consent_of(&admin),
                &[1, 2],
                &cosignature(&guardians[2], &guardians[0], &admin),
            ],
        ),
        (&root, &third, &[&second], &[&[3, 1], &second.key().0, &cosignature(&second, &root, &third)]),
    ];
    let tag = root.charter.id().network_tag();
    for (author, target, cosigners, proof) in forms {
        let fact = author.revoke_with(target, cosigners);
        let header = [&[3, 2][..], &tag, &[1], &author.key().0, &fact.date().to_be_bytes()].concat();
        assert_eq!(
            fact.bytes(),
            [&header[..], &target.key().0, &proof.concat(), &fact.signature().0].concat()
        );
        assert_eq!(Fact::decode(fact.bytes()).unwrap().statement(), fact.statement());

        let notice = root.notice(&fact);
        let body = [&(fact.bytes().len() as u16).to_be_bytes(), fact.bytes(), &notice.signature().0].concat();
        assert_eq!((&notice.bytes()[..2], &notice.bytes()[NOTICE_BODY..]), (&[3, 4][..], &body[..]));
        assert_eq!(Fact::decode(notice.bytes()).unwrap().revocation(), Some(&fact));
    }
}

#[test]
fn the_usual_revocation_has_the_size_that_its_enrollment_pays_for_and_fits_a_radio_packet() {
    const MESHTASTIC_PAYLOAD_BYTES: usize = 233;
    // The sponsor's own depth, scope and guardians add nothing.
    let admin = guarded().0.enroll("deputy", Role::Admin, "n/a/long/way/down");
    for role in [Role::Admin, Role::Device, Role::Subkey] {
        let revocation = admin.revoke(&admin.enroll("lost", role, "n/a/long/way/down"));
        assert_eq!(revocation.bytes().len(), USUAL_REVOCATION_BYTES);
        assert!(bundle::encode(&[revocation]).unwrap().len() <= MESHTASTIC_PAYLOAD_BYTES);
    }
}

#[test]
fn the_largest_of_all_forms_has_the_stated_size_and_each_is_valid() {
    let secrets = (0..MAX_ROOTS).map(|n| secret(&format!("root{n}"))).collect_vec();
    let charter = Charter::new(secrets.iter().map(Signer::key), MAX_QUORUM as u8, &members_secret());
    let charter = charter.sign(&secrets[0], 0).unwrap();
    let all =
        secrets.into_iter().map(|secret| Member { secret, charter: charter.clone(), ..roots()[0].clone() });
    let all = all.collect_vec();
    let (root, others) = (&all[0], all[1..].iter().collect_vec());
    let guardians = Guardians::new(others.iter().map(|other| other.key()), MAX_QUORUM as u8);
    assert_eq!(guardians.keys.len(), MAX_GUARDIANS);
    let deepest = (0..MAX_CHAIN).fold(root.clone(), |above, n| {
        above.enroll_guarded(&format!("deep{n}"), Role::Admin, "", guardians.clone())
    });
    // As it is no guardian, the whole quorum must cosign.
    let courier = root.enroll("courier", Role::Device, "n");

    let largest =
        [root.revoke(&deepest), courier.revoke_with(&deepest, &others), courier.revoke_with(root, &others)];
    assert_eq!(largest.each_ref().map(|fact| fact.bytes().len()), [1141, MAX_REVOCATION_BYTES, 909]);
    for fact in largest.into_iter().flat_map(|fact| [root.notice(&fact), fact]) {
        let phone = Phone::of(root).holding(std::slice::from_ref(&fact)).restart();
        assert_eq!(phone.standing(fact.revoked_key().unwrap()), Standing::Revoked);
        assert_eq!(phone.sound_audit().revoked_keys, 1);
    }
}

/// Each must be refused with `code`, bare or in a notice.
fn check_undecodable(code: &str, cases: Vec<Vec<u8>>) {
    check(&[], code, undecodable(cases.into_iter().flat_map(|bytes| [wrapped(&bytes), bytes]).collect()));
}

#[test]
fn malformed_proofs() {
    let (admin, guardians) = guarded();
    let (itself, cosigned) = (admin.revoke(&admin), guardians[0].revoke_with(&admin, &[&guardians[2]]));
    let set = |fact: &Fact, place: usize, byte| edited(fact, |bytes| bytes[place] = byte);
    let empty_path = edited(&itself, |bytes| drop(bytes.splice(PROOF..=PROOF, [1, 0])));
    let cases = vec![
        empty_path,
        set(&itself, PROOF, 4),
        // The quorum, and then a cosigner's place.
        set(&cosigned, PROOF + 33, 0),
        set(&cosigned, PROOF + 33, 4),
        set(&cosigned, COSIGNERS + 1, 3),
        set(&cosigned, COSIGNERS + 1, 255),
        set(&cosigned, COSIGNERS, 2),
    ];
    check_undecodable("malformed", cases);
}

#[test]
fn non_canonical_proofs() {
    let ([root, second, third], (admin, guardians)) = (roots(), guarded());
    let cosigned =
        root.enroll("courier", Role::Device, "n").revoke_with(&admin, &[&guardians[0], &guardians[2]]);
    let by_roots = admin.revoke_with(&root, &[&second, &third]);
    let (listed, places, signers) = (PROOF + 35, COSIGNERS + 1, PROOF + 2);
    let cases = vec![
        edited(&root.revoke(&admin), |bytes| bytes[PROOF + 2] = 2),
        edited(&cosigned, |bytes| bytes[listed..listed + 64].rotate_left(32)),
        edited(&cosigned, |bytes| bytes[places..places + 130].rotate_left(65)),
        edited(&cosigned, |bytes| bytes.copy_within(places..places + 65, places + 65)),
        edited(&by_roots, |bytes| bytes[signers..signers + 192].rotate_left(96)),
        edited(&by_roots, |bytes| bytes.copy_within(signers..signers + 96, signers + 96)),
        edited(&cosigned, |bytes| bytes.push(0)),
    ];
    check_undecodable("non_canonical", cases);
}

#[test]
fn oversized_proofs() {
    let [root, ..] = roots();
    let with = |proof: &[&[u8]]| {
        edited(&root.revoke(&root), |bytes| drop(bytes.splice(PROOF..=PROOF, proof.concat())))
    };
    let ascending = |count: u8, bytes: usize| (0..count).flat_map(|n| vec![n; bytes]).collect_vec();
    let cases = vec![
        with(&[&[1, 9], &[0; 9 * 97 - 32]]),
        with(&[&[2], &[0; 32], &[1, 17], &ascending(17, 32), &[0; 64], &[0]]),
        with(&[&[2], &[0; 32], &[8, 16], &ascending(16, 32), &[0; 64], &[9], &ascending(9, 65)]),
        with(&[&[3, 9], &ascending(9, 96)]),
    ];
    check_undecodable("oversized", cases);
}

#[test]
fn a_notice_holds_a_revocation_and_nothing_else() {
    let [root, ..] = roots();
    let revocation = root.revoke(&root);
    assert!(Fact::decode(&wrapped(revocation.bytes())).is_ok());
    let others = [root.notice(&revocation), root.roster("n", 1, &[]), root.charter.clone()];
    for other in &others {
        assert!(root.author().sign(0, Body::Notice(Notice { revocation: other.clone() })).is_err());
    }
    // As deep as the largest fact has room for.
    let nested = (0..230).fold(revocation.bytes().to_vec(), |inner, _| wrapped(&inner));
    let cut_short = &revocation.bytes()[..revocation.bytes().len() - 1];
    let inner = others.iter().map(Fact::bytes).chain([&nested[..], cut_short, &[], &[3]]);
    check(&[], "malformed", undecodable(inner.map(wrapped).collect()));
}

/// The bytes leave these out or name them by place, so each would come back as another fact.
#[test]
fn what_the_bytes_cannot_say_cannot_be_signed() {
    let ([root, second, _], (admin, guardians)) = (roots(), guarded());
    let path = Vec::from_iter(PathConsent::in_fact(&admin.enrollment()));
    assert!(with_proof(&root, &admin, Proof::Sponsor { path: path.clone() }).is_ok());
    assert!(with_proof(&second, &admin, Proof::Sponsor { path }).is_err());
    assert!(with_proof(&root, &admin, Proof::Sponsor { path: Vec::new() }).is_err());

    let mut proof = guardians[0].revoke_with(&admin, &[&guardians[1]]).as_revocation().unwrap().proof.clone();
    let Proof::Guardians { cosignatures, .. } = &mut proof else { panic!("{proof:?}") };
    cosignatures[0].signer = key("stranger");
    assert!(with_proof(&guardians[0], &admin, proof).is_err());

    let revocation = root.revoke(&admin);
    for (fact, via) in [(&revocation, Some(root.charter.id())), (&root.notice(&revocation), None)] {
        let assembled = Fact::assemble(Statement { via, ..fact.statement().clone() }, &fact.signature());
        assert!(matches!(assembled, Err(FormatError::Malformed(_))));
    }
}

/// The author signs each of these properly, so only the proof is at fault.
#[test]
fn every_signature_in_a_proof_is_checked_bare_or_in_a_notice() {
    let ([root, second, _], (admin, guardians)) = (roots(), guarded());
    let tablet = admin.enroll("tablet", Role::Device, "n");
    let on_path = |change: fn(&mut Vec<PathConsent>)| {
        changed(&root, &root.revoke(&tablet), |proof| {
            if let Proof::Sponsor { path } = proof {
                change(path)
            }
        })
    };
    let (author, cosigned) = (&guardians[0], guardians[0].revoke_with(&admin, &[&guardians[1]]));
    let under = |terms: Guardians, to: &Member| {
        changed(author, &cosigned, |proof| {
            if let Proof::Guardians { guardians, sponsor, .. } = proof {
                (*guardians, *sponsor) = (terms, to.key());
            }
        })
    };
    let consents = [
        on_path(|path| path[0].signature.0[40] ^= 1),
        on_path(|path| path[1].signature.0[40] ^= 1),
        on_path(|path| path[1].guardians = None),
        on_path(|path| path[0].guardians = path[1].guardians),
        on_path(|path| _ = path.remove(0)),
        under(Guardians::new(guardians.iter().map(Member::key), 1), &root),
        under(Guardians::new(guardians[..2].iter().map(Member::key), 2), &root),
        under(Guardians::new(guardians.iter().map(Member::key), 2), &second),
    ];
    let others = [
        (changed(&guardians[2], &cosigned, |_| {}), VerifyError::Cosignature),
        (Fact::decode(&tamper::forged(&cosigned)).unwrap(), VerifyError::Author),
    ];
    let cases = consents.into_iter().map(|fact| (fact, VerifyError::Consent)).chain(others);
    check(
        &[],
        "badly_signed",
        refused(cases.flat_map(|(fact, error)| [(root.notice(&fact), error), (fact, error)])),
    );
}
