//! A tablet is stolen.

use crate::harness::*;

#[test]
fn a_revocation_travels_by_carrier_and_outlives_a_crash() {
    let root = Device::founder();
    let [tablet, carrier, far] = [(); 3].map(|()| root.member());
    let (hub, carrier_daemon, far_daemon) = (root.serve(), carrier.serve(), far.serve());
    far.meet(&hub);
    far.ok(&["check", &tablet.key()]);

    let revocation = text(&root.ok(&["revoke", &tablet.key(), "--yes"])["revocation"]["id"]);
    carrier.meet(&hub);
    carrier.meet(&far_daemon);
    assert_eq!(far.expect(NO, &["check", &tablet.key()])["answer"], "untrusted");
    assert_eq!(far.expect(NO, &["explain", &tablet.key()])["revocation"]["id"], revocation);
    assert_eq!(tablet.expect(NO, &["meet", &far_daemon.address])["outcome"], "refused");
    assert_eq!(tablet.ok(&["status"])["standing"], "revoked");

    drop(far_daemon);
    let _far_daemon = far.serve();
    assert_eq!(far.expect(STALE, &["explain", &tablet.key()])["standing"], "revoked");
    far.meet(&carrier_daemon);
    far.expect(NO, &["check", &tablet.key()]);
    assert_eq!(far.ok(&["audit"]), root.ok(&["audit"]));
}

#[test]
fn guardians_revoke_an_admin_each_on_their_own_device() {
    let root = Device::founder();
    let [asker, helper, bystander] = [(); 3].map(|()| root.member());
    let admin =
        root.sponsor(&["--guardian", &asker.key(), "--guardian", &helper.key()], &["--role", "admin"]);
    let (member, stolen) = (admin.member(), admin.key());
    let hub = root.serve();
    admin.meet(&hub);
    assert_eq!(asker.error(&["revoke", &stolen, "--yes"]), "unknown_key");
    asker.meet(&hub);
    assert_eq!(asker.error(&["revoke", &bystander.key(), "--yes"]), "not_entitled");

    let asked = asker.expect(NO, &["revoke", &stolen]);
    assert_eq!((&asked["needed"], &asked["guardians"][0]), (&1.into(), &helper.key().into()));
    let petition = text(&asked["petition"]);
    assert_eq!(bystander.error(&["cosign", &petition, "--yes"]), "not_entitled");
    assert_eq!(asker.error(&["cosign", &petition, "--yes"]), "not_entitled");
    let cosignature = helper.file("cosignature", helper.plain(&["cosign", &petition, "--yes"]).stdout);
    assert_eq!(asker.error(&["revoke", &member.key(), "--cosignature", &cosignature, "--yes"]), "usage");
    assert_eq!(asker.ok(&["revoke", &stolen, "--cosignature", &cosignature, "--yes"])["revoked"], true);

    asker.meet(&hub);
    assert_eq!(root.expect(NO, &["explain", &stolen])["revocation"]["authority"], "guardians");
    assert_eq!(root.expect(NO, &["explain", &member.key()])["standing"], "cut_off");
    assert!(root.plain(&["explain", &member.key()]).stdout.contains("REVOKED"));
}

#[test]
fn a_guardian_is_told_which_guardians_are_revoked_and_needs_no_petition_for_a_revoked_key() {
    let root = Device::founder();
    let [asker, helper] = [(); 2].map(|()| root.member());
    let admin =
        root.sponsor(&["--guardian", &asker.key(), "--guardian", &helper.key()], &["--role", "admin"]);
    let hub = root.serve();
    asker.meet(&hub);
    assert!(!asker.plain(&["revoke", &admin.key()]).stderr.contains(", which is revoked"));
    root.ok(&["revoke", &helper.key(), "--yes"]);
    asker.meet(&hub);
    assert!(asker.plain(&["revoke", &admin.key()]).stderr.contains(", which is revoked"));

    let signed = root.ok(&["revoke", &admin.key(), "--yes"]);
    asker.meet(&hub);
    assert_eq!(asker.ok(&["revoke", &admin.key(), "--yes"])["revocation"], signed["revocation"]);
}

#[test]
fn two_roots_revoke_the_third() {
    let [founder, second, third] = [(); 3].map(|()| Device::new());
    let keys = [&second, &third].map(|root| text(&root.ok(&["key"])["key"]));
    let welcome = text(&founder.ok(&["found", "--root", &keys[0], "--root", &keys[1]])["welcome"]);
    for root in [&second, &third] {
        root.ok(&["accept", &welcome]);
    }
    let petition = text(&second.expect(NO, &["revoke", &founder.key()])["petition"]);
    let cosignature = text(&third.ok(&["cosign", &petition, "--yes"])["cosignature"]);
    second.ok(&["revoke", &founder.key(), "--cosignature", &cosignature, "--yes"]);
    assert_eq!(second.expect(STALE, &["explain", &founder.key()])["standing"], "revoked");
}

#[test]
fn a_guardian_agrees_with_a_revoked_key_only_by_saying_so() {
    let root = Device::founder();
    let [asker, helper] = [(); 2].map(|()| root.member());
    let admin =
        root.sponsor(&["--guardian", &asker.key(), "--guardian", &helper.key()], &["--role", "admin"]);
    let hub = root.serve();
    asker.meet(&hub);
    let petition = text(&asker.expect(NO, &["revoke", &admin.key()])["petition"]);
    root.ok(&["revoke", &asker.key(), "--yes"]);
    helper.meet(&hub);

    assert_eq!(helper.error(&["cosign", &petition, "--yes"]), "untrusted_asker");
    assert_eq!(helper.error(&["cosign", &petition, "--yes", "--even-if", "cut-off"]), "untrusted_asker");
    assert!(helper.plain(&["cosign", &petition]).stderr.contains("add --even-if revoked"));
    let answer = text(&helper.ok(&["cosign", &petition, "--yes", "--even-if", "revoked"])["cosignature"]);
    assert_eq!(asker.ok(&["revoke", &admin.key(), "--cosignature", &answer, "--yes"])["revoked"], true);
}
