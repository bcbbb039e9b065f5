//! One value has one encoding, and no bytes cause a panic.

use std::sync::LazyLock;

use meetsync::Intake;
use meetsync::fact::limits::{MAX_FACT_BYTES, MAX_MEMBERS, MAX_SCOPE_BYTES};
use meetsync::fact::{Body, Enrollment, Fact, Guardians, Key, Role, Roster, file};
use meetsync_testkit::{roots, scope};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::Phone;

/// One valid fact of each kind and form, with every optional part.
static SAMPLES: LazyLock<[Fact; 12]> = LazyLock::new(|| {
    let [root, second, third] = roots();
    let admin =
        root.enroll_guarded("admin", Role::Admin, "north", Guardians::new([second.key(), third.key()], 2));
    let roster = admin.roster("north/team-17", 7, &[&admin, &root]);
    let enrollment = admin.enrollment().as_enrollment().unwrap().clone();
    let labelled =
        root.sign(Body::Enrollment(Enrollment { label: "Zoë".parse().ok(), allowance_mb: 9, ..enrollment }));
    let unknown = admin.sign(Body::Unknown { kind: 5, bytes: vec![1, 2, 3] });
    let tablet = admin.enroll("tablet", Role::Device, "north");
    [
        root.charter.clone(),
        admin.enrollment(),
        second.revoke_with(&admin, &[&third]),
        tablet.revoke(&tablet),
        admin.revoke(&tablet),
        root.revoke(&tablet),
        root.revoke_with(&third, &[&second]),
        root.notice(&root.revoke(&tablet)),
        second.notice(&second.revoke_with(&admin, &[&third])),
        roster,
        labelled,
        unknown,
    ]
});

fn check_round_trip(bytes: &[u8]) {
    if let Ok(fact) = Fact::decode(bytes) {
        let again = Fact::assemble(fact.statement().clone(), &fact.signature()).unwrap();
        assert_eq!((again.bytes(), again.id()), (bytes, fact.id()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40_000))]

    /// Random bytes almost never decode, so these are edits of real facts.
    #[test]
    fn whatever_decodes_encodes_to_the_same_bytes(
        sample in 0..SAMPLES.len(),
        edits in prop::collection::vec((any::<Index>(), prop_oneof![0..4u8, any::<u8>()], 0..6u8), 0..4),
    ) {
        let mut bytes = SAMPLES[sample].bytes().to_vec();
        for (place, byte, edit) in edits {
            let place = place.index(bytes.len());
            match edit {
                0 => bytes.insert(place, byte),
                1 => drop(bytes.remove(place)),
                _ => bytes[place] = byte,
            }
        }
        check_round_trip(&bytes);
    }

    #[test]
    fn no_bytes_cause_a_panic(kind in 0..6u8, bytes in prop::collection::vec(prop_oneof![0..3u8, any::<u8>()], 0..400)) {
        check_round_trip(&bytes);
        check_round_trip(&[&[3, kind, 0, 0, 0, 0, 1], &bytes[..]].concat());
        file::entries(&bytes).flatten().for_each(check_round_trip);
    }
}

#[test]
fn every_flipped_bit_is_refused() {
    let phone = Phone::of(&roots()[0]).holding(&*SAMPLES);
    for fact in &*SAMPLES {
        let flip = |bit: usize| {
            let mut bytes = fact.bytes().to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        let flipped: Vec<_> = (0..fact.bytes().len() * 8).map(flip).collect();
        for (bit, intake) in phone.add_facts(&flipped).unwrap().into_iter().enumerate() {
            assert!(matches!(intake, Intake::Refused(_)), "bit {bit} of {fact:?}: {intake:?}");
            check_round_trip(&flipped[bit]);
        }
    }
}

#[test]
fn no_part_of_a_fact_is_a_fact() {
    for fact in &*SAMPLES {
        assert!((0..fact.bytes().len()).all(|len| Fact::decode(&fact.bytes()[..len]).is_err()));
    }
}

#[test]
fn the_largest_roster_fits_and_is_stored() {
    let [root, ..] = roots();
    let members = (0..MAX_MEMBERS).map(|n| Key(blake3::hash(&n.to_le_bytes()).into()));
    let roster = root.sign(Body::Roster(Roster::new(scope(&"a".repeat(MAX_SCOPE_BYTES)), u64::MAX, members)));
    assert!(roster.bytes().len() <= MAX_FACT_BYTES);
    let phone = Phone::of(&root).holding(std::slice::from_ref(&roster)).restart();
    assert_eq!(phone.fact(&roster.id()).unwrap().unwrap().bytes(), roster.bytes());
}

#[test]
fn a_fact_file_that_is_cut_short_keeps_its_whole_entries() {
    let bytes = file::encode(&*SAMPLES);
    let entries: Vec<_> = file::entries(&bytes[..bytes.len() - 1]).collect();
    let (last, whole) = entries.split_last().unwrap();
    assert!(whole.iter().cloned().eq(SAMPLES[..SAMPLES.len() - 1].iter().map(|fact| Ok(fact.bytes()))));
    assert!(last.is_err());
}

#[test]
fn scopes_are_compared_by_whole_segments() {
    assert!(scope("north").holds(&scope("north/team-1")) && scope("").holds(&scope("south")));
    assert!(!scope("north/team-1").holds(&scope("north/team-17")) && !scope("north").holds(&scope("")));
    for bad in ["/north", "north/", "north//a", "North", "nörth", "a b", "a\0"] {
        assert!(bad.parse::<meetsync::fact::Scope>().is_err(), "{bad}");
    }
}
