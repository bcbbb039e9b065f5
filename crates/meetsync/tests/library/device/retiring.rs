//! A device ends the key that it had before, and cuts no team off.

use meetsync::Standing;
use meetsync::fact::{Body, Guardians, RescueProof, Role};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, roots, scope};

use crate::support::{Phone, settings};

fn retire(phone: &Phone, old: &Member) -> bool {
    phone.retire(&old.key(), Some(&old.secret)).unwrap()
}

#[test]
fn a_devices_old_key_revokes_itself_with_a_notice_that_the_new_key_signs() {
    let [root, ..] = roots();
    let [old, new] = ["old", "new"].map(|name| root.enroll(name, Role::Device, "n"));
    let phone = Phone::caught_up(&new).holding(&[old.enrollment()]);
    meet(&phone, &Phone::caught_up(&root));
    assert!(retire(&phone, &old));
    assert_eq!([old.key(), new.key()].map(|key| phone.standing(key)), [Standing::Revoked, Standing::Trusted]);

    // The charter, two enrollments, the revocation and its notice, however often it is asked.
    assert!(retire(&phone, &old));
    assert_eq!(phone.status().unwrap().facts, 5);
}

#[test]
fn a_store_that_may_be_an_old_copy_revokes_only_once_a_peer_has_vouched_for_it() {
    let [root, ..] = roots();
    let [old, new] = ["old", "new"].map(|name| root.enroll(name, Role::Device, "n"));
    let promoted = root.enroll_on(0, old.secret.clone(), Role::Admin, scope("n"), Guardians::default());
    for (news, standing) in [(vec![], Standing::Revoked), (vec![promoted.enrollment()], Standing::Trusted)] {
        let phone = Phone::caught_up(&new).holding(&[old.enrollment()]);
        assert!(retire(&phone, &old));
        let phone = phone.restart();
        assert_eq!(phone.standing(old.key()), Standing::Trusted);
        meet(&phone, &Phone::caught_up(&root).holding(&news));
        assert_eq!(phone.standing(old.key()), standing);
    }
}

#[test]
fn one_peer_that_is_no_root_is_not_enough_however_often_it_is_met() {
    let [root, ..] = roots();
    let [old, new, first, second] =
        ["old", "new", "first", "second"].map(|name| root.enroll(name, Role::Device, "n"));
    let promoted = root.enroll_on(0, old.secret.clone(), Role::Admin, scope("n"), Guardians::default());
    for (news, standing) in [(vec![], Standing::Revoked), (vec![promoted.enrollment()], Standing::Trusted)] {
        let mut phone = Phone::caught_up(&new).holding(&[old.enrollment()]);
        assert!(retire(&phone, &old));
        for _ in 0..2 {
            assert!(meet(&phone, &Phone::caught_up(&first))[0].witnessed);
            assert_eq!(phone.standing(old.key()), Standing::Trusted);
            phone = phone.restart();
        }
        meet(&phone, &Phone::caught_up(&second).holding(&news));
        assert_eq!(phone.standing(old.key()), standing);
    }
}

#[test]
fn an_app_whose_wiped_store_an_earlier_release_confirmed_doubts_its_admin_once_it_names_its_old_key() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let [old, new, other] = ["old", "new", "other"].map(|name| admin.enroll(name, Role::Device, "n"));
    for (named, is_answered) in [(&other, true), (&old, false)] {
        let (sponsor, wiped) =
            (Phone::caught_up(&admin).holding(&[new.enrollment()]), Phone::caught_up(&old));
        let disk = wiped.disk.clone();
        drop(wiped);
        // As a conversion leaves it.
        disk.create("confirmed-again").unwrap();
        let phone = Phone::on(disk, &new, settings()).restart();
        retire(&phone, named);
        meet(&phone, &sponsor);
        assert_eq!(phone.is_trusted(&admin.key()).is_ok(), is_answered);
    }
}

#[test]
fn nothing_ends_until_the_new_key_is_enrolled() {
    let [root, ..] = roots();
    let old = root.enroll("old", Role::Device, "n");
    for new in [Member::without_chain("new", &root.charter), old.clone()] {
        let phone = Phone::caught_up(&new).holding(&[old.enrollment()]);
        assert!(!retire(&phone, &old));
        meet(&phone, &Phone::caught_up(&root));
        assert_eq!(phone.standing(old.key()), Standing::Trusted);
    }
}

#[test]
fn nor_if_that_is_only_revoked_or_the_credentials_are_for_yet_another() {
    let [root, ..] = roots();
    let [first, old, new] = ["first", "old", "new"].map(|name| root.enroll(name, Role::Device, "n"));
    let waiting = Member::without_chain("new", &root.charter);
    assert!(!retire(&Phone::caught_up(&waiting).holding(&[old.enrollment(), root.revoke(&new)]), &old));

    // The app may have erased the first key, and have had the old one vouch for its request.
    let waiting = Member { secret: new.secret, ..first };
    assert!(!retire(&Phone::caught_up(&waiting).holding(&[old.enrollment()]), &old));
}

#[test]
fn the_old_key_ends_although_the_new_one_has_fallen() {
    let [root, ..] = roots();
    let (old, stolen) = (root.enroll("old", Role::Device, "n"), root.enroll("stolen", Role::Admin, "n"));
    let new = stolen.enroll("new", Role::Device, "n");
    let fallen = |key| Phone::caught_up(&new).holding(&[old.enrollment(), root.revoke(key)]);
    assert!(retire(&fallen(&new), &old));
    let phone = fallen(&stolen);
    assert!(retire(&phone, &old));
    assert_eq!(phone.standing(old.key()), Standing::Trusted);

    // It is revoked once the device meets peers again.
    let back = root.enroll_on(0, new.secret.clone(), Role::Device, scope("n"), Guardians::default());
    let (phone, peer) = (phone.restart().holding(&[back.enrollment()]), Phone::caught_up(&root));
    for _ in 0..2 {
        meet(&phone, &peer);
    }
    assert_eq!(peer.standing(old.key()), Standing::Revoked);
}

#[test]
fn a_key_that_is_or_may_have_been_an_admins_is_only_erased() {
    let [root, ..] = roots();
    let (new, leaver) = (root.enroll("new", Role::Admin, "n"), root.enroll("leaver", Role::Admin, "n"));
    let old = root.enroll("old", Role::Device, "n");
    let promoted = leaver.enroll_on(0, old.secret.clone(), Role::Admin, scope("n"), Guardians::default());
    let as_admin = [old.enrollment(), leaver.enrollment(), promoted.enrollment()];
    for phone in [
        Phone::caught_up(&new).holding(&as_admin),
        // A handover's copies may yet bring it back, with its team.
        Phone::caught_up(&new).holding(&as_admin).holding(&[root.revoke(&leaver)]),
        // Wiped, and not yet told of the promotion.
        Phone::of(&new).holding(&[old.enrollment()]),
        Phone::caught_up(&new),
    ] {
        assert!(retire(&phone, &old));
        meet(&phone, &Phone::caught_up(&root));
        assert_ne!(phone.standing(old.key()), Standing::Revoked);
    }
}

#[test]
fn a_key_above_the_new_one_is_not_revoked() {
    let [root, ..] = roots();
    let old = root.enroll("old", Role::Device, "n");
    let new = old.enroll("new", Role::Subkey, "n");
    let phone = Phone::caught_up(&new);
    assert!(retire(&phone, &old));
    assert_eq!(phone.standing(new.key()), Standing::Trusted);

    // A subkey gets no meeting, so a revocation that was held back would show only once it is a member.
    let member = root.enroll_on(0, new.secret.clone(), Role::Device, scope("n"), Guardians::default());
    let phone = phone.holding(&[member.enrollment()]);
    assert!(meet(&phone, &Phone::caught_up(&root))[0].witnessed);
    assert_eq!(phone.standing(old.key()), Standing::Trusted);
}

#[test]
fn a_roots_secret_is_kept_until_it_is_revoked() {
    let [root, other, _] = roots();
    let phone = Phone::caught_up(&root.enroll("new", Role::Admin, "n"));
    assert!(!retire(&phone, &other));
    meet(&phone, &Phone::caught_up(&root));
    assert_eq!(phone.standing(other.key()), Standing::Trusted);
    assert!(retire(&phone.holding(&[other.revoke(&other)]), &other));
}

#[test]
fn a_sponsor_can_name_as_an_earlier_key_only_one_that_has_signed_for_the_new() {
    let [root, ..] = roots();
    let sponsor = root.enroll("sponsor", Role::Admin, "n");
    let (old, new) = (root.enroll("old", Role::Device, "n"), sponsor.enroll("new", Role::Device, "n"));
    let network = Phone::caught_up(&root).network();
    for (signed_for, found) in [(new.key(), vec![old.key()]), (sponsor.key(), vec![])] {
        let proof = RescueProof::sign(&old.secret, network, signed_for).unwrap();
        let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[0]].concat();
        let said = sponsor.sign(Body::Unknown { kind: 8, bytes });
        let phone = Phone::caught_up(&root).holding(&[sponsor.enrollment(), new.enrollment(), said]);
        let earlier = phone.earlier_keys(new.key()).unwrap();
        assert_eq!(earlier.iter().map(|one| one.key).collect::<Vec<_>>(), found);
    }
}

#[test]
fn nor_as_a_further_one_and_no_more_than_five() {
    let [root, ..] = roots();
    let sponsor = root.enroll("sponsor", Role::Admin, "n");
    let (new, network) = (sponsor.enroll("new", Role::Device, "n"), Phone::caught_up(&root).network());
    let earlier: Vec<_> = (0..7).map(|n| root.enroll(&format!("old {n}"), Role::Device, "n")).collect();
    let mut bytes = new.key().0.to_vec();
    for (n, old) in earlier.iter().enumerate() {
        let proof =
            RescueProof::sign(&old.secret, network, if n == 1 { root.key() } else { new.key() }).unwrap();
        bytes.extend([&old.key().0[..], &proof.signature.0, &[0]].concat());
    }
    let said = sponsor.sign(Body::Unknown { kind: 8, bytes });
    let phone = Phone::caught_up(&root).holding(&[sponsor.enrollment(), new.enrollment(), said]);
    let found: Vec<_> = phone.earlier_keys(new.key()).unwrap().iter().map(|one| one.key).collect();
    assert_eq!(found, [0, 2, 3, 4].map(|n| earlier[n].key()));
}

#[test]
fn a_thiefs_decoys_do_not_hide_the_earlier_key() {
    let [root, ..] = roots();
    let [sponsor, thief] = ["sponsor", "thief"].map(|name| root.enroll(name, Role::Admin, "n"));
    let (old, new) = (root.enroll("old", Role::Device, "n"), sponsor.enroll("new", Role::Device, "n"));
    let network = Phone::caught_up(&root).network();
    let word = |sponsor: &Member, old: &Member| {
        let proof = RescueProof::sign(&old.secret, network, new.key()).unwrap();
        let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[0]].concat();
        sponsor.sign(Body::Unknown { kind: 8, bytes })
    };
    let honest = [sponsor.enrollment(), new.enrollment(), word(&sponsor, &old)];
    let (mut by_other_sponsors, mut by_the_stolen_sponsor) = (vec![thief.enrollment()], Vec::new());
    for n in 0..20 {
        let puppet = thief.enroll(&format!("puppet {n}"), Role::Admin, "n");
        let again = puppet.enroll("new", Role::Admin, "n");
        by_other_sponsors.extend([puppet.enrollment(), again.enrollment(), word(&puppet, &puppet)]);
        by_the_stolen_sponsor.push(word(&sponsor, &puppet));
    }
    let is_found = [by_other_sponsors, by_the_stolen_sponsor].map(|decoys| {
        let phone = Phone::caught_up(&root).holding(&honest).holding(&decoys);
        phone.earlier_keys(new.key()).unwrap().iter().any(|one| one.key == old.key())
    });
    assert_eq!(is_found, [true, true]);
}
