//! Signing with a device's own key.

use meetsync::WhenStale::{self, SignAnyway};
use meetsync::fact::{Consent, Enrollment, Guardians, Role};
use meetsync::{CallerError, Error, Standing, Terms};
use meetsync_testkit::network::give;
use meetsync_testkit::{Network, key, roots, scope};

use super::rosters::SlowKey;
use crate::support::Phone;

#[test]
fn guardians_revoke_an_admin_once_a_quorum_has_signed() {
    let [root, ..] = roots();
    let guardians = Guardians::new(["first", "second", "third"].map(key), 2);
    let admin = root.enroll_guarded("admin", Role::Admin, "n", guardians);
    let [first, second] = ["first", "second"].map(|name| Phone::of(&admin.enroll(name, Role::Device, "n")));

    let plan = first.plan_revocation(admin.key()).unwrap();
    assert_eq!(plan.cosignatures_needed, 1);
    assert!(matches!(first.revoke(&plan, Vec::new()), Err(Error::Caller(CallerError::Refused(_)))));
    first.revoke(&plan, vec![second.cosign(&plan).unwrap()]).unwrap();
    assert_eq!(
        [admin.key(), first.key()].map(|key| first.standing(key)),
        [Standing::Revoked, Standing::CutOff]
    );
}

#[test]
fn a_revocation_for_later_is_checked_but_not_stored_and_works_on_any_device() {
    let [root, other, _] = roots();
    let admin = root.enroll_guarded("admin", Role::Admin, "n", Guardians::new(["ana", "ben"].map(key), 2));
    let [ana, ben] = ["ana", "ben"].map(|name| Phone::of(&admin.enroll(name, Role::Device, "n")));
    let (plan, held) = (ana.plan_revocation(admin.key()).unwrap(), ana.sound_audit());

    assert!(matches!(ana.revoke_later(&plan, Vec::new()), Err(Error::Caller(CallerError::Refused(_)))));
    let paper = ana.revoke_later(&plan, vec![ben.cosign(&plan).unwrap()]).unwrap();
    assert_eq!(ana.sound_audit().valid_digest, held.valid_digest);
    assert_eq!(Phone::of(&other).holding(&paper).standing(admin.key()), Standing::Revoked);
}

#[test]
fn a_device_signs_under_an_enrollment_that_is_live_and_wide_enough() {
    let [root, second, _] = roots();
    let sponsor = root.enroll("sponsor", Role::Admin, "");
    let ways = [sponsor.enroll("admin", Role::Admin, ""), second.enroll("admin", Role::Admin, "n")];
    let phone = Phone::of(&ways[0]).holding(&[ways[1].enrollment(), root.revoke(&sponsor)]);
    let sign = |team| phone.sign_roster(scope(team), None, Vec::new(), SignAnyway);

    let [one, two] = [sign("n/a").unwrap(), sign("n/a").unwrap()];
    assert_eq!((one.via(), two.as_roster().unwrap().version), (Some(ways[1].enrollment().id()), 2));
    assert!(matches!(sign("s"), Err(Error::Caller(CallerError::NotEntitled))));
    assert!(matches!(phone.plan_revocation(key("stranger")), Err(Error::Caller(CallerError::UnknownKey(_)))));
}

/// It would conflict with the thief's, and outlive it as a version that nothing can follow.
#[test]
fn no_roster_follows_the_last_version_unasked() {
    let [root, ..] = roots();
    let thief = root.enroll("thief", Role::Admin, "n");
    let phone = Phone::of(&root).holding(&[thief.enrollment(), thief.roster("n", u64::MAX, &[])]);
    let sign = || phone.sign_roster(scope("n"), None, vec![root.key()], SignAnyway);

    assert!(matches!(sign(), Err(Error::Caller(CallerError::NoNextVersion))));
    phone.add(&[root.revoke(&thief)]);
    assert_eq!(sign().unwrap().as_roster().unwrap().version, 1);
}

#[test]
fn a_revocation_without_the_consent_that_it_needs_is_an_error() {
    let [root, ..] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let plan = Phone::of(&root).holding(&[tablet.enrollment()]).plan_revocation(tablet.key()).unwrap();
    let wiped = Phone::of(&root);

    assert!(matches!(wiped.revoke(&plan, Vec::new()), Err(Error::Caller(CallerError::UnknownKey(_)))));
    assert_eq!(wiped.status().unwrap().pending_facts, 0);
}

#[test]
fn a_sponsor_raises_an_allowance_without_the_key_and_changes_nothing_else() {
    let [root, second, _] = roots();
    let (sponsor, tablet) = (Phone::of(&root), Phone::of(&second.enroll("tablet", Role::Device, "n")));
    let consent = Consent::sign(
        &meetsync_testkit::secret("tablet"),
        tablet.network(),
        root.key(),
        Guardians::new([second.key()], 1),
    )
    .unwrap();
    let terms = Terms { scope: Some(scope("n")), label: "Ana".parse().ok(), ..Terms::new(Role::Device) };
    let first = sponsor.enroll_with(consent, terms, SignAnyway).unwrap();
    let raise = |phone: &Phone, mb| phone.raise_allowance(&tablet.key(), mb, SignAnyway);

    assert!(matches!(sponsor.raise_allowance(&tablet.key(), 50, WhenStale::Refuse), Err(Error::Stale(_))));
    let raised = raise(&sponsor, 50).unwrap();
    let expected = Enrollment { allowance_mb: 50, ..first.as_enrollment().unwrap().clone() };
    assert_eq!(raised.as_enrollment(), Some(&expected));
    assert_eq!(raise(&sponsor, 20).unwrap(), raised, "it is never lowered");

    assert!(matches!(
        raise(&Phone::of(&second).holding(&[first]), 99),
        Err(Error::Caller(CallerError::NotEntitled))
    ));
    sponsor.revoke(&sponsor.plan_revocation(tablet.key()).unwrap(), Vec::new()).unwrap();
    assert!(matches!(raise(&sponsor, 99), Err(Error::Caller(CallerError::NotEntitled))));
}

#[test]
fn a_guardian_is_told_of_an_askers_revocation_that_comes_while_its_key_signs() {
    let net = Network::new();
    let [admin, asker, guardian, ..] = &net.teams[1][..] else { unreachable!() };
    let plan = net.device(asker, &[]).plan_revocation(admin.key()).unwrap();
    let (key, guardian) = SlowKey::device(&net, guardian, &[]);
    guardian.cosign(&plan).unwrap();
    key.receives(&guardian, vec![net.revoke(&net.root, asker)]);
    assert!(matches!(
        guardian.cosign(&plan),
        Err(Error::Caller(CallerError::UntrustedAsker(Standing::Revoked)))
    ));
}

#[test]
fn a_guardian_cosigns_for_an_untrusted_key_only_once_told_of_its_standing() {
    let [root, ..] = roots();
    let alma = root.enroll_guarded("alma", Role::Admin, "n", Guardians::new(["sam", "ana"].map(key), 2));
    let sam = root.enroll("sam", Role::Admin, "n");
    let ana = Phone::of(&alma.enroll("ana", Role::Device, "n"));
    let plan = Phone::of(&sam).holding(&[alma.enrollment()]).plan_revocation(alma.key()).unwrap();
    // Ana has yet to hear of Sam, but Alma has named him.
    ana.cosign(&plan).unwrap();

    let puppet = sam.enroll("puppet", Role::Device, "n");
    let ana = ana.holding(&[sam.enrollment(), puppet.enrollment(), root.revoke(&sam)]);
    for (asker, standing) in
        [("sam", Standing::Revoked), ("puppet", Standing::CutOff), ("fresh", Standing::Unknown)]
    {
        let plan = meetsync::RevocationPlan { author: key(asker), ..plan.clone() };
        for shown in [Standing::Trusted, Standing::Revoked, Standing::CutOff, Standing::Unknown] {
            match ana.cosign_even_if(&plan, shown) {
                Err(Error::Caller(CallerError::UntrustedAsker(told))) => {
                    assert!(told == standing && told != shown)
                }
                signed => assert!(signed.is_ok() && shown == standing),
            }
        }
        assert!(ana.cosign(&plan).is_err());
    }
}

#[test]
fn only_a_guardians_answer_to_a_true_plan_is_genuine() {
    let [root, ..] = roots();
    let alma = root.enroll_guarded("alma", Role::Admin, "n", Guardians::new(["sam", "ana"].map(key), 2));
    let [sam, ana, eve] = ["sam", "ana", "eve"].map(|name| Phone::of(&alma.enroll(name, Role::Device, "n")));
    let plan = sam.plan_revocation(alma.key()).unwrap();
    let (real, eves) = (ana.cosign(&plan).unwrap(), eve.cosign(&plan).unwrap());
    let is_genuine = |plan: &meetsync::RevocationPlan, cosignature| {
        sam.is_genuine(&meetsync::ticket::Cosigned { plan: plan.clone(), cosignature }).unwrap()
    };
    assert!(is_genuine(&plan, real));
    assert!(!is_genuine(&plan, eves));
    assert!(!is_genuine(&plan, meetsync::fact::Cosignature { signer: ana.key(), ..eves }));
    let guardians = Guardians::new(["sam", "eve"].map(key), 2);
    assert!(!is_genuine(&meetsync::RevocationPlan { guardians, ..plan.clone() }, eves));
    assert!(!is_genuine(&meetsync::RevocationPlan { cosignatures_needed: 0, ..plan }, real));
}

/// Bug 13311.
#[test]
fn a_cosignature_outlives_the_enrollment_that_its_plan_names() {
    let [root, ..] = roots();
    let [cora, omar] = ["cora", "omar"].map(|name| root.enroll(name, Role::Admin, "n"));
    let guardians = Guardians::new(["sam", "ana"].map(key), 2);
    let [first, second] =
        [&cora, &omar].map(|by| by.enroll_guarded("al", Role::Device, "n", guardians.clone()));
    let [sam, ana] = ["sam", "ana"].map(|name| {
        let history = [cora.enrollment(), first.enrollment(), omar.enrollment(), second.enrollment()];
        Phone::of(&root.enroll(name, Role::Device, "n")).holding(&history)
    });
    let plan = sam.plan_revocation(first.key()).unwrap();
    let cosignature = ana.cosign(&plan).unwrap();
    let sam = sam.holding(&[root.revoke(&cora)]);
    sam.compact(&mut |_, _| {}).unwrap();

    let moved = sam.plan_for_guardian(plan.clone(), &ana.key()).unwrap();
    assert_eq!([plan.enrollment, moved.enrollment], [&first, &second].map(|it| it.enrollment().id()));
    assert!(sam.is_genuine(&meetsync::ticket::Cosigned { plan: moved, cosignature }).unwrap());
    assert!(matches!(sam.revoke(&plan, Vec::new()), Err(Error::Caller(CallerError::Refused(_)))));
    sam.revoke(&plan, vec![cosignature]).unwrap();
    assert_eq!(sam.standing(first.key()), Standing::Revoked);
}

#[test]
fn a_revocation_is_dated_after_the_last_however_many_others_came_between() {
    let net = Network::new();
    let (device, admin) = (net.device(&net.root, &[]), &net.teams[1][0]);
    let revoke = |at: usize| {
        let key = net.teams[0][at].key();
        device.revoke(&device.plan_revocation(key).unwrap(), Vec::new()).unwrap();
        device.trust().unwrap().view().revocation(&key).unwrap().unwrap().date()
    };
    let first = revoke(1);
    let others = (0..300).map(|_| net.enroll(admin, Role::Device));
    give(&device, &Vec::from_iter(others.flat_map(|it| [it.enrollment(), net.revoke(admin, &it)])));
    assert!(revoke(2) > first, "the dates began again");
}
