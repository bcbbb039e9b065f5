//! What an explanation says in the cases that a person will meet. The trust tests check it at random.

use meetsync::fact::{Guardians, Role};
use meetsync::{Staleness, Standing};
use meetsync_admin::{Authority, DeviceExt};
use meetsync_testkit::link::meet;
use meetsync_testkit::{key, roots, scope};

use crate::support::Phone;

#[test]
fn keys_are_found_by_their_first_digits() {
    let [root, ..] = roots();
    let subkeys = root.subkeys(100);
    let phone = Phone::of(&root).holding(&subkeys);
    phone.tidy();
    let enrolled = subkeys.iter().map(|fact| fact.as_enrollment().unwrap().key);
    let mut all: Vec<_> = enrolled.chain(roots().map(|root| root.key())).collect();
    all.sort();
    for (key, digits) in all.iter().zip([0, 1, 2, 3, 7, 16, 64].into_iter().cycle()) {
        let prefix = &key.to_string()[..digits];
        let expected: Vec<_> =
            all.iter().copied().filter(|key| key.to_string().starts_with(prefix)).collect();
        assert_eq!(phone.inspect().unwrap().keys_beginning(prefix, 1000).unwrap(), expected);
    }
    assert_eq!(phone.inspect().unwrap().keys_beginning("not hex", 10).unwrap(), []);
}

#[test]
fn a_cut_off_key_is_shown_its_chain_and_the_revocation_above_it() {
    let [root, second, third] = roots();
    let admin =
        root.enroll_guarded("admin", Role::Admin, "n", Guardians::new([second.key(), third.key()], 2));
    let tablet = admin.enroll("tablet", Role::Device, "n/a");
    let revocation = second.revoke_with(&admin, &[&third]);
    let phone = Phone::caught_up(&root).holding(&tablet.chain).holding(std::slice::from_ref(&revocation));

    let explanation = phone.explain(&tablet.key(), None).unwrap();
    assert_eq!((explanation.standing, &explanation.stale), (Standing::CutOff, &Some(Staleness::JustStarted)));
    let links = explanation.chains[0].links.iter();
    let links: Vec<_> = links
        .map(|link| (link.key, link.role, link.scope.as_str(), link.date, link.revocation.is_some()))
        .collect();
    let expected = [
        (&root, Role::Admin, "", 0, false),
        (&admin, Role::Admin, "n", 1, true),
        (&tablet, Role::Device, "n/a", 2, false),
    ];
    assert_eq!(
        links,
        expected.map(|(member, role, path, date, revoked)| (member.key(), role, path, date, revoked))
    );
    let named = explanation.revocation.clone().unwrap();
    assert_eq!(
        (named.id, named.authority, named.cosigners),
        (revocation.id(), Authority::Guardians, vec![third.key()])
    );
    let signed = format!(
        "under {:.8}, which was revoked by its guardians {:.8} and {:.8} (",
        admin.key(),
        second.key(),
        third.key()
    );
    for words in ["may be out of date", &signed, "new key"] {
        assert!(explanation.summary.contains(words), "{}", explanation.summary);
    }
    assert_eq!(
        serde_json::from_str::<meetsync_admin::Explanation>(&serde_json::to_string(&explanation).unwrap())
            .unwrap(),
        explanation
    );
}

#[test]
fn a_revocation_is_shown_with_the_right_that_it_rests_on() {
    let [root, ..] = roots();
    let [lost, retired] = ["lost", "retired"].map(|name| root.enroll(name, Role::Device, "n"));
    let phone = Phone::of(&root).holding(&[
        lost.enrollment(),
        retired.enrollment(),
        root.revoke(&lost),
        retired.revoke(&retired),
    ]);
    let authority =
        |key| phone.explain(&key, None).unwrap().revocation.map(|revocation| revocation.authority);
    assert_eq!(
        [lost.key(), retired.key(), key("stranger")].map(authority),
        [Some(Authority::Above), Some(Authority::Itself), None]
    );
}

#[test]
fn a_team_verdict_names_the_roster_in_force_and_the_conflict_above_it() {
    let [root, second, _] = roots();
    let [listed, dropped] = ["listed", "dropped"].map(|name| root.enroll(name, Role::Device, "n"));
    let subkey = listed.enroll("subkey", Role::Subkey, "n");
    let rosters =
        [root.roster("n", 6, &[&listed]), root.roster("n", 7, &[&dropped]), second.roster("n", 7, &[])];
    let phone = Phone::caught_up(&root).holding(&subkey.chain).holding(&dropped.chain).holding(&rosters);
    meet(&phone, &Phone::caught_up(&second));

    let explanation = phone.explain(&subkey.key(), Some(&scope("n"))).unwrap();
    let team = explanation.team.unwrap();
    assert_eq!((explanation.stale, team.allowed, team.through), (None, true, Some(listed.key())));
    assert_eq!((team.roster.unwrap().id, team.conflicts[0].version), (rosters[0].id(), 7));
    let summary = phone.explain(&dropped.key(), Some(&scope("n"))).unwrap().summary;
    for words in ["may not act for n", "version 6", "Version 7 of the roster does not count"] {
        assert!(summary.contains(words) && !summary.contains("out of date"), "{summary}");
    }
}
