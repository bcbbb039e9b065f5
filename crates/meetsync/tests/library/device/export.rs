//! Bundles: facts for a side channel.

use itertools::Itertools;
use meetsync::Error;
use meetsync::device::UrgentChoice;
use meetsync::fact::{Guardians, Role, bundle, file};
use meetsync::ingest::Intake;
use meetsync::trust::Standing;

use crate::support::{Phone, key, roots};

const LORA_PACKET_BYTES: usize = 237;

fn import(phone: &Phone, bytes: &[u8]) -> Result<(), bundle::BundleError> {
    for part in bundle::Reader::new(bytes)? {
        let part = part?;
        let intakes = phone.add_facts(&file::entries(&part).map(Result::unwrap).collect_vec()).unwrap();
        assert!(intakes.iter().all(|intake| matches!(intake, Intake::Stored | Intake::AlreadyHeld)));
    }
    Ok(())
}

#[test]
fn no_cut_or_damaged_bundle_makes_a_stolen_key_trusted() {
    let [root, other, third] = roots();
    let stolen = root.enroll_guarded("stolen", Role::Device, "n", guarded_by("guardian"));
    let guardian = other.enroll("guardian", Role::Device, "n");
    // The enrollment comes more than a part before its revocation, and before the revoker's own.
    let late = [guardian.enrollment(), guardian.revoke(&stolen)];
    let source = Phone::of(&root).holding(&[&[stolen.enrollment()], &root.subkeys(5000)[..], &late].concat());

    let (mut writer, mut next, mut parts) = (bundle::Writer::new(Vec::new()).unwrap(), Some(0), 0);
    while let Some(after) = next {
        let part = source.export(after).unwrap();
        writer.part(&part.facts).unwrap();
        (next, parts) = (part.next, parts + 1);
    }
    let whole = writer.finish().unwrap();
    assert_eq!(parts, 2);

    let mut flipped = whole.clone();
    flipped[700] ^= 1;
    let cases = [(&whole[..400], Standing::Unknown), (&flipped, Standing::Unknown)];
    for (bytes, standing) in cases.into_iter().chain([(&whole[..whole.len() - 99], Standing::Revoked)]) {
        let phone = Phone::of(&third);
        import(&phone, bytes).unwrap_err();
        assert_eq!(phone.standing(stolen.key()), standing);
    }
    let phone = Phone::caught_up(&third);
    import(&phone, &whole).unwrap();
    assert_eq!(phone.sound_audit().valid_digest, source.sound_audit().valid_digest);
    assert!(matches!(phone.is_trusted(&root.key()), Err(Error::Stale(_))));
}

fn guarded_by(name: &str) -> Guardians {
    Guardians::new([key(name)], 1)
}

#[test]
fn an_urgent_bundle_fits_its_budget_and_junk_does_not_crowd_it() {
    let [root, other, _] = roots();
    let [admin, thief] = ["admin", "thief"].map(|name| root.enroll(name, Role::Admin, "n"));
    let tablet = admin.enroll("tablet", Role::Device, "n");
    let junk = (0..40).map(|n| thief.enroll(&format!("junk{n}"), Role::Device, "n"));
    let junk = junk.flat_map(|junk| [junk.enrollment(), thief.revoke(&junk)]).collect_vec();
    let honest = [admin.enrollment(), thief.enrollment(), tablet.enrollment(), admin.revoke(&tablet)];
    let source = Phone::of(&root).holding(&honest).holding(&junk);

    let small = source.export_urgent(&UrgentChoice { max_bytes: 5000, ..Default::default() }).unwrap();
    let bytes = bundle::encode(&small.facts).unwrap();
    assert!(bytes.len() <= 5000 && small.left_out + small.revoked.len() == 41 && small.left_out > 0);
    let stranger = Phone::of(&other);
    import(&stranger, &bytes).unwrap();
    assert_eq!(stranger.standing(tablet.key()), Standing::Revoked);

    let source = source.holding(&[root.revoke(&thief)]);
    assert_eq!(source.export_urgent(&UrgentChoice::default()).unwrap().revoked, [thief.key(), tablet.key()]);
    let choice = UrgentChoice { keys: vec![tablet.key()], bare: true, max_bytes: LORA_PACKET_BYTES };
    let bare = source.export_urgent(&choice).unwrap();
    assert_eq!((bare.facts.len(), bundle::encode(&bare.facts).unwrap().len()), (1, 224));
    let not_revoked = source.export_urgent(&UrgentChoice { keys: vec![admin.key()], ..choice });
    assert!(matches!(not_revoked, Err(Error::NotRevoked(_))));
}
