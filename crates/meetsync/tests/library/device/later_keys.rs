//! Whoever revokes a key is told of those that its device took since.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Body, Fact, Key, RescueProof, Role};
use meetsync_testkit::{FaultyDisk, Member, Network, roots};

use crate::support::Phone;

fn word(phone: &Phone, sponsor: &Member, old: &Member, new: Key, signed_for: Key) -> Fact {
    let proof = RescueProof::sign(&old.secret, phone.network(), signed_for).unwrap();
    let bytes = [&new.0[..], &old.key().0, &proof.signature.0, &[0]].concat();
    sponsor.sign(Body::Unknown { kind: 8, bytes })
}

#[test]
fn only_one_that_the_old_key_has_signed_for_is_named_also_by_a_fallen_sponsor() {
    let [root, ..] = roots();
    let region = root.enroll("region", Role::Admin, "n");
    let sponsor = region.enroll("sponsor", Role::Admin, "n");
    let [old, new, other] = ["old", "new", "other"].map(|name| root.enroll(name, Role::Device, "n"));
    let phone = Phone::caught_up(&root);
    let facts = [
        region.enrollment(),
        sponsor.enrollment(),
        word(&phone, &sponsor, &old, other.key(), new.key()),
        word(&phone, &sponsor, &old, new.key(), new.key()),
        word(&phone, &sponsor, &new, old.key(), old.key()),
    ];
    let phone = phone.holding(&facts).holding(&[root.revoke(&region)]);
    let later = phone.later_keys(old.key()).unwrap();
    assert_eq!(
        (later.keys, later.is_complete),
        (vec![new.key()], false),
        "the fallen admin may have signed more"
    );
    let phone = phone.holding(&[new.enrollment(), root.revoke(&new)]);
    assert_eq!(phone.later_keys(old.key()).unwrap().keys, []);
}

#[test]
fn a_thiefs_decoys_do_not_hide_it_and_are_owned_up_to() {
    let [root, ..] = roots();
    let [thief, sponsor] = ["thief", "sponsor"].map(|name| root.enroll(name, Role::Admin, "n"));
    let (old, new) = (root.enroll("old", Role::Device, "n"), sponsor.enroll("new", Role::Device, "n"));
    let phone = Phone::caught_up(&root);
    let mut facts = vec![thief.enrollment()];
    for n in 0..300 {
        let puppet = thief.enroll(&format!("puppet {n}"), Role::Admin, "n");
        facts.extend([puppet.enrollment(), word(&phone, &thief, &old, puppet.key(), puppet.key())]);
    }
    facts.extend([sponsor.enrollment(), word(&phone, &sponsor, &old, new.key(), new.key())]);
    let later = phone.holding(&facts).later_keys(old.key()).unwrap();
    assert!(later.keys.contains(&new.key()) && !later.is_complete);
}

#[test]
fn a_devices_word_is_found_without_going_through_the_teams_that_have_none() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let phone = &net.teams[3][4];
    let [old, new] = [(); 2].map(|()| net.enroll(phone, Role::Subkey));
    let silent = (0..3000).map(|_| net.enroll(&net.teams[9][0], Role::Device).enrollment()).collect_vec();
    let device = net.device_on(disk.clone(), &net.teams[21][4], &silent);
    let proof = RescueProof::sign(&old.secret, device.network(), new.key()).unwrap();
    let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[0]].concat();
    device.add_facts(&[phone.sign(Body::Unknown { kind: 8, bytes })]).unwrap();
    let reads = disk.reads_during(|| assert_eq!(device.later_keys(old.key()).unwrap().keys, [new.key()]));
    assert!(reads < 1500, "{reads} reads");
}

#[test]
fn a_revoked_devices_own_word_behind_many_others_is_found_or_owned_up_to() {
    let [root, ..] = roots();
    let [old, new] = ["old", "new"].map(|name| root.enroll(name, Role::Device, "n"));
    for others in [0, 7, 8, 300] {
        let phone = Phone::caught_up(&root);
        let mut facts = vec![old.enrollment(), new.enrollment()];
        let apps = (0..=others).map(|n| new.enroll(&format!("app {n}"), Role::Subkey, "n")).collect_vec();
        facts.extend(apps.windows(2).map(|pair| word(&phone, &new, &pair[0], pair[1].key(), pair[1].key())));
        facts.push(word(&phone, &new, &old, new.key(), new.key()));
        let replaced = phone.holding(&facts).holding(&[root.revoke(&new)]).replaced_keys().unwrap();
        assert_eq!(replaced.keys.len(), usize::from(replaced.is_complete), "behind {others}");
    }
}
