//! Anyone can make a key and revoke it, so an import asks before it stores many such revocations.

use meetsync::fact::{Author, Body, Fact, FactId, Proof, Revocation, Role, SecretKey, Signer};
use meetsync_admin::bundle;

use crate::harness::*;

fn secrets(count: u32) -> impl Iterator<Item = SecretKey> {
    (0..count).map(|number| SecretKey::from_seed(FactId::of(&number.to_le_bytes()).0))
}

fn own_revocation(network: FactId, secret: &SecretKey) -> Fact {
    let body = Body::Revocation(Revocation { key: secret.key(), proof: Proof::Itself });
    Author { signer: secret, network, via: network }.sign(0, body).unwrap()
}

/// A bundle in which `count` keys revoke themselves, each after what `before` makes for it.
fn bundle_for(device: &Device, count: u32, before: impl Fn(&SecretKey) -> Option<Fact>) -> String {
    let network = device.folder().identity().unwrap().charter.id();
    let facts = secrets(count)
        .flat_map(|secret| before(&secret).into_iter().chain([own_revocation(network, &secret)]));
    device.file("bundle", bundle::encode(&facts.collect::<Vec<_>>()).unwrap())
}

fn revocations_held(device: &Device) -> u64 {
    device.ok(&["audit"])["revocations"].as_u64().unwrap()
}

#[test]
fn a_thousand_are_stored_unasked_and_one_more_is_not() {
    let root = Device::founder();
    assert_eq!(root.ok(&["import", &bundle_for(&root, 1000, |_| None)])["stored"], 1000);

    let root = Device::founder();
    let bundle = bundle_for(&root, 1001, |_| None);
    let refused = root.plain(&["import", &bundle]);
    assert!(refused.exit == ERROR && refused.stderr.contains("--yes"), "{}", refused.stderr);
    assert_eq!(answering(&root, &["import", &bundle], "n\n").0, ERROR);
    assert_eq!(revocations_held(&root), 1000);
    assert_eq!(answering(&root, &["import", &bundle], "y\n").0, YES);
    assert_eq!(revocations_held(&root), 1001);
    root.ok(&["import", &bundle, "--yes"]);
}

#[test]
fn keys_that_the_bundle_or_the_store_enrolls_do_not_count() {
    let root = Device::founder();
    let bundle = bundle_for(&root, 2500, |secret| Some(root.forge_enrollment(secret, Role::Subkey)));
    assert_eq!(root.ok(&["import", &bundle])["stored"], 5000);
    assert_eq!(root.ok(&["import", &bundle_for(&root, 2500, |_| None)])["already_held"], 2500);
}

#[test]
fn an_enrollment_that_is_not_valid_is_no_cover() {
    let root = Device::founder();
    // A device may enroll only subkeys.
    let tablet = root.member();
    let bundle = bundle_for(&root, 2500, |secret| Some(tablet.forge_enrollment(secret, Role::Admin)));
    assert_eq!(root.error(&["import", &bundle]), "usage");
    assert_eq!(revocations_held(&root), 1000);
}
