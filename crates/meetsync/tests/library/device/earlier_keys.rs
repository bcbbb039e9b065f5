//! A device's earlier keys are shown to those above them, revoked only when a person asks, and cut no team off.

use std::sync::Arc;

use meetsync::fact::{Body, Consent, Fact, Guardians, Key, KeyUse, RescueProof, Role};
use meetsync::platform::work;
use meetsync::ticket::{Request, WholeRequest};
use meetsync::{CallerError, Error, MoveRisk, Standing, Terms, WhenStale};
use meetsync_admin::{DeviceExt, UrgentChoice};
use meetsync_testkit::link::meet;
use meetsync_testkit::{FaultyDisk, Member, key, roots, scope};

use crate::support::{Phone, settings};

/// The request of a device that has had these keys, the oldest first.
fn request(sponsor: &Member, keys: &[&Member], used_as: KeyUse) -> WholeRequest {
    let (network, sponsor) = (sponsor.charter.id(), sponsor.key());
    let follow = |last: Option<WholeRequest>, pair: &[&Member]| {
        let consent = Consent::sign(&pair[1].secret, network, sponsor, Guardians::default()).unwrap();
        let mut whole = WholeRequest::from(Request { network, sponsor, consent, name: None, rescue: None });
        whole.follow(&pair[0].secret, used_as, last.as_ref(), &pair[1].secret).unwrap();
        Some(whole)
    };
    keys.windows(2).fold(None, follow).unwrap()
}

/// The root's phone, which holds `facts` and has then enrolled `new` in the place of `old`.
fn moved(root: &Member, old: &Member, used_as: KeyUse, facts: &[Fact]) -> (Phone, Key) {
    let (phone, new) = (Phone::caught_up(root).holding(facts), Member::without_chain("new", &root.charter));
    let whole = request(root, &[old, &new], used_as);
    phone.enroll_request(&whole, Terms::new(Role::Device), WhenStale::SignAnyway).unwrap();
    (phone, new.key())
}

#[test]
fn the_key_that_a_request_gives_up_is_not_enrolled_as_its_guardian() {
    let [root, ..] = roots();
    let (old, new) = (root.enroll("old", Role::Device, "n"), Member::without_chain("new", &root.charter));
    let mut whole = request(&root, &[&old, &new], KeyUse::Member);
    whole.request.consent =
        Consent::sign(&new.secret, root.charter.id(), root.key(), Guardians::new(vec![old.key()], 1))
            .unwrap();
    let phone = Phone::caught_up(&root).holding(&[old.enrollment()]);
    let enrolled = phone.enroll_request(&whole, Terms::new(Role::Device), WhenStale::SignAnyway);
    assert!(matches!(enrolled, Err(Error::Caller(CallerError::FallenGuardian(key))) if key == old.key()));
}

#[test]
fn an_old_key_is_revoked_once_with_a_notice_and_only_if_it_was_shown() {
    let [root, ..] = roots();
    let old = root.enroll("old", Role::Device, "n");
    let (phone, new) = moved(&root, &old, KeyUse::Member, &[old.enrollment()]);
    assert_eq!(phone.revoke_earlier_keys(new, &[]).unwrap().to_end, [old.key()]);
    for _ in 0..2 {
        let rest = phone.revoke_earlier_keys(new, &[old.key(), new]).unwrap();
        assert_eq!((rest.to_end, rest.left, rest.is_complete), (vec![], vec![], true));
    }
    assert_eq!([old.key(), new].map(|key| phone.standing(key)), [Standing::Revoked, Standing::Trusted]);
    // The charter, two enrollments, the trail, the revocation and its notice.
    assert_eq!(phone.status().unwrap().facts, 6);
}

#[test]
fn no_meeting_or_restart_revokes_it_and_a_promotion_that_comes_later_is_heeded() {
    let [root, ..] = roots();
    let [old, first, second] = ["old", "first", "second"].map(|name| root.enroll(name, Role::Device, "n"));
    let promoted = root.enroll_on(0, old.secret.clone(), Role::Admin, scope("n"), Guardians::default());
    for (news, standing) in [(vec![], Standing::Revoked), (vec![promoted.enrollment()], Standing::Trusted)] {
        let (mut phone, new) = moved(&root, &old, KeyUse::Member, &[old.enrollment()]);
        for peer in [&first, &first, &second] {
            let news = if peer.key() == second.key() { &news[..] } else { &[] };
            meet(&phone, &Phone::caught_up(peer).holding(news));
            phone = phone.restart();
            assert_eq!(phone.standing(old.key()), Standing::Trusted);
        }
        let shown = phone.replaced_keys().unwrap().keys;
        assert_eq!(
            Vec::from_iter(shown.iter().map(|one| (one.key, one.by, one.was_admin))),
            [(old.key(), new, !news.is_empty())]
        );
        phone.revoke_earlier_keys(new, &[old.key()]).unwrap();
        assert_eq!(phone.standing(old.key()), standing);
    }
}

#[test]
fn an_app_whose_store_an_earlier_release_confirmed_doubts_its_admin_without_naming_its_old_key() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let [old, new] = ["old", "new"].map(|name| admin.enroll(name, Role::Device, "n"));
    // As a conversion leaves it, as release 0.2.0 left it after one, and with none.
    for mark in [Some("confirmed-again"), Some("first-chain"), None] {
        let (sponsor, wiped) =
            (Phone::caught_up(&admin).holding(&[new.enrollment()]), Phone::caught_up(&old));
        let disk = wiped.disk.clone();
        drop(wiped);
        mark.into_iter().for_each(|mark| drop(disk.create(mark).unwrap()));
        let phone = Phone::on(disk, &new, settings()).restart();
        meet(&phone, &sponsor);
        assert_eq!(phone.is_trusted(&admin.key()).is_ok(), mark.is_none());
    }
}

#[test]
fn nothing_is_shown_until_the_new_key_is_enrolled_by_the_one_who_passes_the_trail_on() {
    let [root, ..] = roots();
    let [old, bystander] = ["old", "bystander"].map(|name| root.enroll(name, Role::Admin, "n"));
    let (sponsor, new) = moved(&root, &old, KeyUse::Member, &[old.enrollment()]);
    let facts = meetsync_admin::DeviceExt::arrivals(&*sponsor, 0, 10).unwrap().facts;
    let [.., word, enrollment] = &facts[..] else { panic!("{facts:?}") };
    let copied = bystander.sign(word.body().clone());
    for (facts, shown) in [(vec![word], 0), (vec![&copied, enrollment], 0), (vec![word, enrollment], 1)] {
        let facts = Vec::from_iter(facts.into_iter().cloned());
        let phone =
            Phone::caught_up(&root).holding(&[old.enrollment(), bystander.enrollment()]).holding(&facts);
        assert_eq!(
            [phone.replaced_keys().unwrap().keys.len(), phone.earlier_keys(new).unwrap().len()],
            [shown; 2]
        );
    }
}

#[test]
fn the_old_key_can_be_ended_although_the_new_one_has_fallen() {
    let [root, ..] = roots();
    let (old, stolen) = (root.enroll("old", Role::Device, "n"), root.enroll("stolen", Role::Admin, "n"));
    let new = stolen.enroll("new", Role::Device, "n");
    for fallen in [&new, &stolen] {
        let (sponsor, phone) =
            (Phone::caught_up(&stolen), Phone::caught_up(&root).holding(&[old.enrollment()]));
        let whole = request(&stolen, &[&old, &new], KeyUse::Member);
        sponsor.enroll_request(&whole, Terms::new(Role::Device), WhenStale::SignAnyway).unwrap();
        meet(&phone, &sponsor);
        let phone = phone.holding(&[root.revoke(fallen)]);
        assert_eq!(phone.replaced_keys().unwrap().keys[0].key, old.key());
        phone.revoke_earlier_keys(new.key(), &[old.key()]).unwrap();
        assert_eq!(phone.standing(old.key()), Standing::Revoked);
    }
}

#[test]
fn a_key_that_is_or_may_have_been_an_admins_or_a_roots_is_only_named() {
    let [root, other, _] = roots();
    let (old, leaver) = (root.enroll("old", Role::Device, "n"), root.enroll("leaver", Role::Admin, "n"));
    let promoted = leaver.enroll_on(0, old.secret.clone(), Role::Admin, scope("n"), Guardians::default());
    let as_admin = vec![old.enrollment(), leaver.enrollment(), promoted.enrollment()];
    // Wiped, and not yet told of the promotion.
    let wiped = Phone::of(&old).plan_move(&root.key(), None).unwrap();
    assert_eq!((wiped.used_as, wiped.risks), (KeyUse::Admin, vec![MoveRisk::ForgottenKey]));
    for (old, used_as, facts) in [
        (&old, KeyUse::Member, as_admin.clone()),
        // A handover's copies may yet bring it back, with its team.
        (&old, KeyUse::Member, [as_admin, vec![root.revoke(&leaver)]].concat()),
        (&old, KeyUse::Admin, vec![old.enrollment()]),
        (&other, KeyUse::Member, vec![]),
        (&root, KeyUse::Member, vec![]),
    ] {
        let (phone, new) = moved(&root, old, used_as, &facts);
        assert_eq!(phone.revoke_earlier_keys(new, &[old.key()]).unwrap().left, [old.key()]);
        assert_eq!(phone.standing(old.key()), Standing::Trusted);
    }
}

#[test]
fn a_key_above_the_new_one_is_not_revoked() {
    let [root, ..] = roots();
    let old = root.enroll("old", Role::Device, "n");
    let (phone, new) = (Phone::caught_up(&old), Member::without_chain("new", &root.charter));
    let whole = request(&old, &[&old, &new], KeyUse::Member);
    phone.enroll_request(&whole, Terms::new(Role::Subkey), WhenStale::SignAnyway).unwrap();
    phone.revoke_earlier_keys(new.key(), &[old.key()]).unwrap();
    assert_eq!(phone.standing(new.key()), Standing::Trusted);
}

#[test]
fn a_request_is_judged_by_the_last_key_in_use_however_many_have_come_to_nothing_since() {
    let [root, ..] = roots();
    let old = root.enroll("old", Role::Device, "n");
    let void: Vec<_> = (0..8).map(|n| Member::without_chain(&format!("void {n}"), &root.charter)).collect();
    let whole = request(&root, &Vec::from_iter([&old].into_iter().chain(&void)), KeyUse::Member);
    assert_eq!(whole.key_about_to_drop(), Some(old.key()));
    let phone = Phone::caught_up(&root).holding(&[old.enrollment(), root.revoke(&old)]);
    let review = phone.review_requests(&[whole]).unwrap().remove(0);
    assert_eq!((review.old, review.revoked, review.earlier.len()), (Some(old.key()), Some(old.key()), 8));
}

#[test]
fn the_thief_of_a_revoked_key_does_not_hide_it_behind_one_that_it_has_made_up() {
    let [root, ..] = roots();
    let stolen = root.enroll("stolen", Role::Admin, "n");
    let (puppet, new) =
        (stolen.enroll("puppet", Role::Device, "n"), Member::without_chain("new", &root.charter));
    let phone =
        Phone::caught_up(&root).holding(&[stolen.enrollment(), puppet.enrollment(), root.revoke(&stolen)]);
    let review = phone.review_requests(&[request(&root, &[&stolen, &puppet, &new], KeyUse::Member)]).unwrap();
    assert_eq!(review[0].revoked, Some(stolen.key()));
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
fn a_stolen_key_cannot_pass_its_earlier_one_off_as_an_admins() {
    let [root, ..] = roots();
    let [old, new] = ["old", "new"].map(|name| root.enroll(name, Role::Device, "n"));
    let proof = RescueProof::sign(&old.secret, root.charter.id(), new.key()).unwrap();
    let word = |signer: &Member, used_as: KeyUse| {
        let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[used_as as u8]].concat();
        signer.sign(Body::Unknown { kind: 8, bytes })
    };
    let words = [word(&root, KeyUse::Unused), word(&new, KeyUse::Admin)];
    let phone = Phone::caught_up(&root).holding(&[old.enrollment(), new.enrollment()]).holding(&words);
    assert_eq!(phone.unrevoked_earlier_keys(new.key()).unwrap().to_end, [old.key()]);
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

/// So many stolen admins each have so many puppets enroll the moved device's key again, with a decoy as its earlier key.
fn is_found_among_decoys(thieves: usize, puppets: usize, come_first: bool) -> bool {
    let [root, ..] = roots();
    let sponsor = root.enroll("sponsor", Role::Admin, "n");
    let (old, new) = (root.enroll("old", Role::Device, "n"), sponsor.enroll("new", Role::Device, "n"));
    let word = |sponsor: &Member, old: &Member| {
        let proof = RescueProof::sign(&old.secret, root.charter.id(), new.key()).unwrap();
        let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[0]].concat();
        sponsor.sign(Body::Unknown { kind: 8, bytes })
    };
    let (honest, mut decoys) =
        (vec![sponsor.enrollment(), new.enrollment(), word(&sponsor, &old)], Vec::new());
    for thief in 0..thieves {
        let admin = root.enroll(&format!("thief {thief}"), Role::Admin, "n");
        decoys.push(admin.enrollment());
        for n in 0..puppets {
            let puppet = admin.enroll(&format!("puppet {thief}.{n}"), Role::Admin, "n");
            let again = puppet.enroll("new", Role::Admin, "n");
            decoys.extend([puppet.enrollment(), again.enrollment(), word(&puppet, &puppet)]);
        }
    }
    let [first, then] = if come_first { [decoys, honest] } else { [honest, decoys] };
    let phone = Phone::caught_up(&root).holding(&first).holding(&then);
    phone.earlier_keys(new.key()).unwrap().iter().any(|one| one.key == old.key())
}

#[test]
fn no_number_of_later_decoys_hides_it() {
    assert_eq!([is_found_among_decoys(1, 300, false), is_found_among_decoys(8, 1, false)], [true; 2]);
}

#[test]
#[should_panic(expected = "it is hidden")] // Known issue: bug 12802.
fn nor_do_decoys_that_arrive_first() {
    assert!(is_found_among_decoys(8, 1, true), "it is hidden");
}

#[test]
fn an_earlier_key_that_many_keys_name_is_searched_once() {
    let [root, ..] = roots();
    let word = |signer: &Member, old: &Member, new: &Member| {
        let proof = RescueProof::sign(&old.secret, root.charter.id(), new.key()).unwrap();
        let bytes = [&new.key().0[..], &old.key().0, &proof.signature.0, &[0]].concat();
        signer.sign(Body::Unknown { kind: 8, bytes })
    };
    let shared = root.enroll("shared", Role::Device, "n");
    let (mut facts, mut keys) = (vec![shared.enrollment()], Vec::new());
    for n in 0..200 {
        let new = root.enroll(&format!("new {n}"), Role::Device, "n");
        facts.extend([new.enrollment(), word(&root, &shared, &new), word(&shared, &new, &shared)]);
        keys.push(new.key());
    }
    let phone = Phone::caught_up(&root).holding(&facts);
    let before = work::so_far().reads;
    for found in phone.earlier_keys_of_each(&keys).unwrap() {
        assert_eq!(found.unwrap()[0].key, shared.key());
    }
    let reads = work::so_far().reads - before;
    assert!(reads < 200 * 100, "{reads} reads");
}

#[test]
fn a_search_that_passes_over_a_sponsor_says_so() {
    let [root, ..] = roots();
    let phone = Phone::caught_up(&root);
    // A stale device calls no list of later keys complete.
    meet(&phone, &Phone::caught_up(&roots()[1]));
    let is_complete = Vec::from_iter((0..6).map(|n| {
        let sponsor = root.enroll(&format!("sponsor {n}"), Role::Admin, "n");
        let new = sponsor.enroll("new", Role::Device, "n");
        phone.add_facts(&[sponsor.enrollment(), new.enrollment()]).unwrap();
        let earlier = phone.unrevoked_earlier_keys(new.key()).unwrap();
        assert_eq!(phone.later_keys(new.key()).unwrap().is_complete, earlier.is_complete);
        earlier.is_complete
    }));
    assert_eq!(is_complete, [true, true, true, true, false, false]);
}

#[test]
fn so_does_one_that_stops_in_a_long_row_of_keys() {
    let [root, ..] = roots();
    let phone = Phone::caught_up(&root);
    let keys = Vec::from_iter((0..11).map(|n| Member::without_chain(&format!("key {n}"), &root.charter)));
    for (moves, pair) in (1..).zip(keys.windows(2)) {
        let whole = request(&root, &[&pair[0], &pair[1]], KeyUse::Member);
        phone.enroll_request(&whole, Terms::new(Role::Device), WhenStale::SignAnyway).unwrap();
        let earlier = phone.unrevoked_earlier_keys(pair[1].key()).unwrap();
        assert_eq!(earlier.is_complete, earlier.to_end.len() + earlier.left.len() == moves);
        assert_eq!(earlier.is_complete, moves < 10);
    }
}

/// Sam has enrolled a tablet's new key without its trail, and the tablet has then named its old key itself. Returns what
/// the old key's admin is offered, if she hears of all that only after `revoker` has revoked the new key.
fn offered_after_revocation_by(
    revoker: impl Fn([&Member; 2]) -> &Member,
    has_word_arrived: bool,
) -> Vec<Key> {
    let [root, ..] = roots();
    let [alma, sam] = ["alma", "sam"].map(|name| root.enroll(name, Role::Admin, name));
    let (old, new) = (alma.enroll("old", Role::Device, "alma"), sam.enroll("new", Role::Device, "sam"));
    let enrollments = [&alma, &sam, &old, &new].map(Member::enrollment);
    let [tablet, revoker, alma] =
        [&new, revoker([&root, &sam]), &alma].map(|owner| Phone::caught_up(owner).holding(&enrollments));
    assert!(tablet.pass_on_earlier_keys(&request(&sam, &[&old, &new], KeyUse::Member)).unwrap());
    if has_word_arrived {
        meet(&tablet, &revoker);
    }
    revoker.revoke(&revoker.plan_revocation(new.key()).unwrap(), Vec::new()).unwrap();
    meet(&alma, &revoker);
    Vec::from_iter(alma.replaced_keys().unwrap().keys.iter().map(|one| one.key))
}

#[test]
fn whoever_revokes_a_device_from_above_passes_on_the_earlier_key_that_it_has_named() {
    assert_eq!(offered_after_revocation_by(|[_, sponsor]| sponsor, true), [key("old")]);
    assert_eq!(offered_after_revocation_by(|[root, _]| root, true), [key("old")]);
}

#[test]
fn so_does_its_sponsor_once_if_another_has_revoked_it() {
    let [root, ..] = roots();
    let [alma, sam] = ["alma", "sam"].map(|name| root.enroll(name, Role::Admin, name));
    let (old, new) = (alma.enroll("old", Role::Device, "alma"), sam.enroll("new", Role::Device, "sam"));
    let enrollments = [&alma, &sam, &old, &new].map(Member::enrollment);
    let [tablet, sponsor, alma] =
        [&new, &sam, &alma].map(|owner| Phone::caught_up(owner).holding(&enrollments));
    assert!(tablet.pass_on_earlier_keys(&request(&sam, &[&old, &new], KeyUse::Member)).unwrap());
    meet(&tablet, &sponsor);
    let facts_signed = || {
        let before = sponsor.status().unwrap().facts;
        sponsor.wait(std::time::Duration::from_secs(1));
        sponsor.pass_on_earlier_keys_of_revoked().unwrap();
        sponsor.status().unwrap().facts - before
    };
    assert_eq!(facts_signed(), 0);
    sponsor.add(&[root.revoke(&new)]);
    assert_eq!([facts_signed(), facts_signed()], [1, 0]);
    meet(&alma, &sponsor);
    assert_eq!(Vec::from_iter(alma.replaced_keys().unwrap().keys.iter().map(|one| one.key)), [old.key()]);
}

#[test]
#[should_panic(expected = "nobody names the old key")] // Known issue: bug 3384.
fn also_if_its_word_had_not_reached_the_revoker() {
    assert_eq!(
        offered_after_revocation_by(|[_, sponsor]| sponsor, false),
        [key("old")],
        "nobody names the old key"
    );
}

#[test]
fn a_bundle_has_the_earlier_key_or_says_that_a_read_failed() {
    let [root, ..] = roots();
    let (old, new) = (root.enroll("old", Role::Device, "n"), Member::without_chain("new", &root.charter));
    let disk = FaultyDisk::new(fastrand::Rng::with_seed(1));
    let mut phone = Phone::on(Arc::new(disk.clone()), &root, settings()).holding(&[old.enrollment()]);
    let whole = request(&root, &[&old, &new], KeyUse::Member);
    phone.enroll_request(&whole, Terms::new(Role::Device), WhenStale::SignAnyway).unwrap();
    for key in [new.key(), old.key()] {
        phone.revoke(&phone.plan_revocation(key).unwrap(), Vec::new()).unwrap();
    }
    let (choice, mut said_so) = (UrgentChoice { keys: vec![new.key()], ..Default::default() }, 0);
    for reads in 0.. {
        phone = phone.restart();
        let failed = disk.failed_reads();
        disk.time_out(reads, usize::MAX);
        let export = phone.export_urgent(&choice);
        disk.stop_failing();
        let Ok(export) = export else { continue };
        if disk.failed_reads() == failed {
            assert_eq!((export.revoked, export.unsearched), (vec![new.key(), old.key()], vec![]));
            break;
        }
        assert!(export.revoked.contains(&old.key()) || export.unsearched == [new.key()]);
        said_so += export.unsearched.len();
    }
    assert!(said_so > 0);
}

#[test]
fn a_members_key_is_not_enrolled_as_a_subkey_too() {
    let [root, ..] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let (admin, app) = (root.enroll("admin", Role::Admin, "s"), tablet.enroll("app", Role::Subkey, "n"));
    let (cut_off, sponsor) =
        (admin.enroll("cut off", Role::Device, "s"), root.enroll("sponsor", Role::Admin, "e"));
    let other_admin = root.enroll("other", Role::Admin, "w");
    let enrollments = [&tablet, &admin, &app, &cut_off, &other_admin].map(Member::enrollment);
    let phone = Phone::caught_up(&sponsor).holding(&enrollments).holding(&[root.revoke(&admin)]);
    let enroll = |member: &Member, role| {
        let consent =
            Consent::sign(&member.secret, root.charter.id(), sponsor.key(), Guardians::default()).unwrap();
        phone.enroll_with(consent, Terms { even_if_known: true, ..Terms::new(role) }, WhenStale::SignAnyway)
    };
    for member in [&root, &other_admin, &tablet, &cut_off] {
        let refusal = enroll(member, Role::Subkey);
        assert!(
            matches!(refusal, Err(Error::Caller(CallerError::MemberAsSubkey(key))) if key == member.key())
        );
    }
    enroll(&app, Role::Subkey).unwrap();
    enroll(&tablet, Role::Device).unwrap();
}
