//! Whoever gets a key's consent can revoke it, so no invitation gets one from an old key unasked.

use meetsync::fact::{Consent, Guardians, Key, KeyUse, RescueProof, SecretKey, Signer};
use meetsync::ticket::{Invitation, Request, Ticket, WholeRequest};

use crate::harness::*;

fn invitation_of(sponsor: &Device) -> String {
    text(&sponsor.ok(&["invite"])["invitation"])
}

#[test]
fn each_request_has_a_fresh_key_and_one_that_was_lost_is_shown_again() {
    let root = Device::founder();
    let [first, second] = [&root, &root.sponsor(&[], &["--role", "admin"])].map(invitation_of);
    for has_store in [false, true] {
        let phone = Device::new();
        let request = phone.ok(&["join", &first]);
        if has_store {
            phone.ok(&["status"]);
        }
        assert_eq!(phone.ok(&["join", &first]), request);
        let other = phone.ok(&["join", &second, "--yes"]);
        assert_ne!(other["key"], request["key"]);
        assert_eq!(other["key"], phone.key());
    }
}

#[test]
fn an_enrolled_device_is_promoted_under_a_fresh_key() {
    let root = Device::founder();
    let (phone, invitation) = (root.member(), invitation_of(&root));
    let old = phone.key();
    assert_eq!(phone.error(&["join", &invitation]), "unconfirmed");
    assert_eq!(phone.key(), old);

    let request = phone.ok(&["join", &invitation, "--yes"]);
    assert_ne!(request["consent"]["key"], old);
    let enrolled =
        root.plain(&["enroll", &text(&request["request"]), "--role", "admin", "--even-if-stale", "--yes"]);
    assert!(enrolled.stderr.contains(&format!("had the key {old:.8}")), "{}", enrolled.stderr);
    phone.meet(&root.serve());
    assert_eq!(phone.ok(&["status"])["standing"], "trusted");
}

#[test]
fn an_old_key_takes_a_second_sponsor_only_if_both_ends_are_asked() {
    let root = Device::founder();
    let phone = root.sponsor(&[], &["--role", "admin"]).member();
    let (old, invitation) = (phone.key(), invitation_of(&root));
    let join = ["join", &invitation, "--keep-key", "--even-if-stale"];
    phone.expect(STALE, &join[..3]);
    assert_eq!(phone.error(&join), "unconfirmed");
    assert_eq!(answering(&phone, &join, "n\n").0, ERROR);
    let (exit, asked) = answering(&phone, &join, "y\n");
    assert!(exit == YES && asked.contains("revoke this device's key for good"), "{asked}");
    let request = text(&phone.ok(&[&join[..], &["--yes"]].concat())["request"]);
    assert_eq!(phone.key(), old);

    phone.meet(&root.serve());
    let enroll = ["enroll", &request, "--even-if-stale", "--yes"];
    assert_eq!(root.error(&enroll), "usage");
    root.ok(&[&enroll[..], &["--even-if-known"]].concat());
}

#[test]
fn a_forged_or_untrusted_invitation_gets_nothing_from_an_old_key() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member());
    let mut forged = Invitation::parse(&invitation_of(&root)).unwrap();
    forged.guardians = Guardians::new([tablet.key().parse::<Key>().unwrap()], 1);
    let old = phone.key();
    for options in [&["--yes"][..], &["--yes", "--keep-key", "--even-if-stale"]] {
        assert_eq!(phone.error(&[&["join", &forged.to_text()], options].concat()), "usage");
    }
    let join = ["join", &invitation_of(&tablet), "--yes", "--keep-key", "--even-if-stale"];
    assert_eq!(phone.error(&join), "not_entitled");
    assert_eq!(phone.key(), old);
}

fn secrets(device: &Device) -> usize {
    let files = std::fs::read_dir(&device.dir)
        .unwrap()
        .flat_map(|entry| std::fs::read_to_string(entry.unwrap().path()));
    files.filter(|text| text.contains("PRIVATE KEY")).count()
}

#[test]
fn an_admin_who_moves_keeps_her_team_and_can_hand_it_over_to_her_new_key() {
    let root = Device::founder();
    let alma = root.sponsor(&[], &["--role", "admin", "--scope", "team"]);
    let ben = alma.sponsor(&[], &["--team", "team", "--new-team"]);
    let (old, hub) = (alma.key(), root.serve());
    alma.meet(&hub);
    assert_eq!(alma.error(&["join", &invitation_of(&root), "--yes"]), "usage");
    assert_eq!(alma.key(), old);
    let request = text(&alma.ok(&["join", &invitation_of(&root), "--yes", "--give-up-key"])["request"]);
    assert_eq!(secrets(&alma), 1);
    root.ok(&["enroll", &request, "--role", "admin", "--even-if-stale", "--yes"]);
    let _running = [&alma, &ben].map(Device::serve);
    let all_meet = || [&alma, &ben, &alma].map(|device| device.meet(&hub));
    all_meet();
    assert_eq!(secrets(&alma), 1);
    assert!(root.plain(&["revoke", &old, "--preview"]).stdout.contains("NEW KEY"));
    root.ok(&["check", &ben.key(), "--team", "team"]);

    ben.ok(&["handover", "consent", &invitation_of(&alma), "--yes"]);
    all_meet();
    let plan = alma.ok(&["handover", "accept", &old, "--dry-run"]);
    alma.ok(&["handover", "accept", &old, "--seen", &text(&plan["basis"])]);
    all_meet();
    root.ok(&["revoke", &old, "--yes"]);
    root.ok(&["check", &ben.key(), "--team", "team"]);
    alma.ok(&["revoke", &ben.key(), "--yes"]);
}

#[test]
fn a_root_is_not_given_another_key() {
    let root = Device::founder();
    let (key, invitation) = (root.key(), invitation_of(&root.sponsor(&[], &["--role", "admin"])));
    for command in ["join", "rescue"] {
        assert_eq!(root.error(&[command, &invitation, "--yes"]), "usage");
    }
    assert_eq!(root.key(), key);
}

#[test]
fn a_rescued_admin_does_not_get_a_scope_that_a_thief_gave_her() {
    let root = Device::founder();
    let stolen = root.sponsor(&[], &["--role", "admin"]);
    let alma = Device::new();
    let first = text(&alma.ok(&["join", &invitation_of(&stolen)])["request"]);
    for scope in ["north", "north/team-1"] {
        let terms = ["--role", "admin", "--scope", scope, "--even-if-known", "--even-if-stale", "--yes"];
        alma.ok(&["accept", &text(&stolen.ok(&[&["enroll", &first], &terms[..]].concat())["welcome"])]);
    }
    stolen.meet(&root.serve());
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    let request = text(&alma.ok(&["rescue", &invitation_of(&root), "--yes", "--give-up-key"])["request"]);
    let enroll = ["enroll", &request, "--role", "admin", "--even-if-stale", "--yes"];
    assert_eq!(root.error(&enroll), "usage");
    root.ok(&[&enroll[..], &["--scope", "north/team-1"]].concat());
}

#[test]
fn a_key_that_is_enrolled_inherits_nothing_even_from_an_admin_who_says_yes_to_all() {
    let root = Device::founder();
    let thief = root.sponsor(&["--name", "tablet"], &["--scope", "team", "--team", "team", "--new-team"]);
    let dropped = Device::new();
    let first = text(&dropped.ok(&["join", &invitation_of(&root)])["request"]);
    root.ok(&["enroll", &first, "--scope", "team", "--even-if-stale", "--yes"]);

    let mut forged = Request::parse(&first).unwrap();
    let stolen = thief.folder().secret().unwrap();
    forged.rescue = Some(RescueProof::sign(&stolen, forged.network, forged.consent.key).unwrap());
    let enrolled = root.ok(&["enroll", &forged.to_text(), "--even-if-stale", "--yes"]);
    assert!(enrolled["roster"].is_null());
    assert_eq!(root.ok(&["name", "tablet"])["names"]["tablet"], thief.key());
}

#[test]
fn a_thief_cannot_call_a_newcomers_request_its_own_rescue() {
    let root = Device::founder();
    let (thief, newcomer) = (root.sponsor(&["--name", "tablet"], &[]), Device::new());
    let mut forged =
        Request::parse(&text(&newcomer.ok(&["join", &invitation_of(&root)])["request"])).unwrap();
    let stolen = thief.folder().secret().unwrap();
    forged.rescue = Some(RescueProof::sign(&stolen, forged.network, forged.consent.key).unwrap());
    root.plain(&["enroll", &forged.to_text(), "--even-if-stale", "--yes"]);
    root.ok(&["revoke", "tablet", "--yes"]);
    let standing = &root.expect(STALE, &["explain", &newcomer.key()])["standing"];
    assert!(standing != "revoked", "the newcomer is revoked in the thief's place");
}

#[test]
fn revoking_a_device_that_never_heard_of_its_new_key_names_the_old_one() {
    let root = Device::founder();
    let tablet = root.member();
    let old = tablet.key();
    let request = text(&tablet.ok(&["join", &invitation_of(&root), "--yes"])["request"]);
    root.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    assert_eq!(root.ok(&["revoke", &tablet.key(), "--yes"])["earlier_keys"][0], old);
}

#[test]
fn revoking_a_device_that_never_heard_of_its_new_key_ends_the_old_one() {
    let root = Device::founder();
    let tablet = root.member();
    let old = tablet.key();
    let request = text(&tablet.ok(&["join", &invitation_of(&root), "--yes"])["request"]);
    root.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    root.ok(&["revoke", &tablet.key(), "--yes"]);
    assert!(root.expect(STALE, &["explain", &old])["standing"] != "trusted", "the old key is still trusted");
}

fn standing(judge: &Device, key: &str) -> String {
    let explained: serde_json::Value =
        serde_json::from_str(&judge.plain(&["--json", "explain", key]).stdout).unwrap();
    text(&explained["standing"])
}

/// The root, a tablet's first key, the tablet, and a sponsor who is not above that key and has enrolled its second.
fn moved_unawares(role: &str) -> (Device, String, Device, Device) {
    let root = Device::founder();
    let (tablet, sol) = (root.sponsor(&[], &["--role", role]), root.sponsor(&[], &["--role", "admin"]));
    let (old, hub) = (tablet.key(), root.serve());
    [&tablet, &sol].iter().for_each(|device| device.meet(&hub));
    let join = ["join", &invitation_of(&sol), "--yes", "--give-up-key"];
    let request = text(&tablet.ok(&join)["request"]);
    assert_eq!(tablet.ok(&join)["request"], request);
    sol.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    assert_eq!(standing(&sol, &old), "trusted");
    (root, old, tablet, sol)
}

#[test]
fn a_sponsor_who_is_not_above_the_old_key_names_it_and_one_who_is_ends_it_and_says_so_first() {
    let (root, old, tablet, sol) = moved_unawares("device");
    let (exit, said) = answering(&sol, &["revoke", &tablet.key()], "y\n");
    assert!(exit == YES && !said.contains("and its earlier key"), "{said}");
    assert_eq!(sol.ok(&["revoke", &tablet.key(), "--yes"])["not_revoked"][0], old);
    sol.meet(&root.serve());
    let (exit, asked) = answering(&root, &["revoke", &tablet.key()], "y\n");
    assert!(exit == YES && asked.contains(&format!("and its earlier key {old:.8}")), "{asked}");
    assert_eq!(standing(&root, &old), "revoked");
}

#[test]
fn enroll_revokes_the_old_key_only_if_it_is_asked_to() {
    let root = Device::founder();
    for (options, typed, after) in [
        (&["--yes"][..], "", "trusted"),
        (&["--yes", "--revoke-earlier"], "", "revoked"),
        (&[], "y\nn\n", "trusted"),
        (&[], "y\ny\n", "revoked"),
    ] {
        let tablet = root.member();
        let old = tablet.key();
        let request = text(&tablet.ok(&["join", &invitation_of(&root), "--yes"])["request"]);
        let (exit, said) =
            answering(&root, &[&["enroll", &request, "--even-if-stale"], options].concat(), typed);
        assert_eq!((exit, &*standing(&root, &old)), (YES, after), "{said}");
        assert_eq!(said.contains("EARLIER KEY"), after == "trusted", "{said}");
        assert_eq!(root.plain(&["status"]).stdout.contains(&format!("revoke {old:.16}")), after == "trusted");
    }
}

#[test]
fn an_admins_earlier_key_is_only_named() {
    let (root, old, tablet, sol) = moved_unawares("admin");
    assert_eq!(sol.ok(&["revoke", &tablet.key(), "--yes"])["not_revoked"][0], old);

    let alma = root.sponsor(&[], &["--role", "admin"]);
    let old = alma.key();
    let request = text(&alma.ok(&["join", &invitation_of(&root), "--yes", "--give-up-key"])["request"]);
    root.ok(&["enroll", &request, "--even-if-stale", "--yes", "--revoke-earlier"]);
    assert_eq!(root.ok(&["revoke", &alma.key(), "--yes"])["not_revoked"][0], old);
    assert_eq!(standing(&root, &old), "trusted");
}

#[test]
fn yes_gives_up_a_trusted_key_only_for_a_trusted_admin() {
    let root = Device::founder();
    let [phone, tablet] = [(); 2].map(|()| root.member());
    let old = phone.key();
    assert_eq!(phone.error(&["join", &invitation_of(&tablet), "--yes"]), "usage");
    assert_eq!(phone.key(), old);
    assert_ne!(phone.ok(&["join", &invitation_of(&root), "--yes"])["key"], old);
}

#[test]
fn revoking_it_through_the_api_leaves_the_old_key_in_the_status_of_those_above() {
    let (root, old, tablet, sol) = moved_unawares("device");
    let hub = root.serve();
    sol.meet(&hub);
    let request = serde_json::from_value(serde_json::json!({ "key": tablet.key() })).unwrap();
    root.client().revoke(&request).unwrap();
    (0..2).for_each(|_| sol.meet(&hub));
    assert_eq!(root.ok(&["status"])["replaced_keys"]["keys"][0]["key"], old);
    assert_eq!(sol.ok(&["status"])["replaced_keys"]["keys"], serde_json::json!([]));
    root.ok(&["revoke", &old, "--yes"]);
    assert_eq!(root.ok(&["status"])["replaced_keys"]["keys"], serde_json::json!([]));
}

#[test]
fn nor_can_it_put_its_own_key_into_anothers_rescue() {
    let root = Device::founder();
    let (thief, phone) = (root.sponsor(&["--name", "tablet"], &[]), root.member());
    let request = text(&phone.ok(&["join", &invitation_of(&root), "--yes"])["request"]);
    let (mut forged, stolen) = (WholeRequest::read(&request).unwrap(), thief.folder().secret().unwrap());
    forged.request.rescue =
        RescueProof::sign(&stolen, forged.request.network, forged.request.consent.key).ok();
    root.ok(&["enroll", &forged.to_text(), "--even-if-stale", "--yes"]);
    assert_eq!(root.ok(&["name", "tablet"])["names"]["tablet"], thief.key());
}

#[test]
fn a_rescue_by_an_earlier_release_inherits_what_the_admin_names_and_no_more() {
    for options in [&[][..], &["--name", "tablet", "--team", "team"]] {
        let root = Device::founder();
        let tablet =
            root.sponsor(&["--name", "tablet"], &["--scope", "team", "--team", "team", "--new-team"]);
        let old = tablet.key();
        let request = text(&tablet.ok(&["join", &invitation_of(&root), "--yes"])["request"]);
        let earlier = Request::parse(&request).unwrap().to_text();
        let enrolled = root.ok(&[&["enroll", &earlier, "--even-if-stale", "--yes"], options].concat());
        let named = if options.is_empty() { old } else { tablet.key() };
        assert_eq!(root.ok(&["name", "tablet"])["names"]["tablet"], named);
        assert_eq!(enrolled["roster"].is_null(), options.is_empty());
    }
}

/// A request is no secret. It proves nothing for another, and holds no revocation of the keys that it names.
#[test]
fn what_one_request_says_is_of_no_use_in_another() {
    let root = Device::founder();
    let (phone, thief, other) = (root.member(), root.member(), root.sponsor(&[], &["--role", "admin"]));
    let old = phone.key();
    let ask = |device: &Device, sponsor| {
        let join = ["join", &invitation_of(sponsor), "--yes", "--give-up-key"];
        WholeRequest::read(&text(&device.ok(&join)["request"])).unwrap()
    };
    ask(&phone, &other);
    let mut forged = ask(&phone, &root);
    forged.request = ask(&thief, &root).request;
    root.ok(&["enroll", &forged.to_text(), "--even-if-stale", "--yes", "--revoke-earlier"]);
    assert_eq!(root.ok(&["revoke", &thief.key(), "--yes"])["earlier_keys"], serde_json::json!([]));
    assert_eq!(standing(&root, &old), "trusted");
}

#[test]
fn a_move_revokes_the_old_keys_subkeys_and_its_request_tells_the_sponsor() {
    let root = Device::founder();
    let tablet = root.member();
    let subkeys = [(); 6].map(|()| tablet.sponsor(&[], &["--role", "subkey"]).key());
    tablet.meet(&root.serve());
    let join = ["join", &invitation_of(&root)];
    let (exit, asked) = answering(&tablet, &join, "n\n");
    assert!(exit == ERROR && asked.contains("ERASED") && asked.contains(&subkeys[5][..8]), "{asked}");
    assert_eq!(standing(&tablet, &subkeys[5]), "trusted");
    let request = text(&tablet.ok(&[&join[..], &["--yes"]].concat())["request"]);
    root.ok(&["enroll", &request, "--even-if-stale", "--yes"]);
    let revoked = || subkeys.iter().filter(|key| standing(&root, key) == "revoked").count();
    assert_eq!((revoked(), &*standing(&root, &subkeys[5])), (4, "revoked"));
    tablet.meet(&root.serve());
    assert_eq!(revoked(), 6);
}

#[test]
fn a_request_cannot_have_its_sponsor_sign_for_hundreds_of_made_up_keys() {
    for count in [10, 300] {
        let root = Device::founder();
        let (thief, network, sponsor) =
            (root.member(), root.folder().network().unwrap(), root.key().parse().unwrap());
        let (mut old, mut last) = (thief.folder().secret().unwrap(), None);
        for n in 0..count as u32 {
            let new = SecretKey::from_seed(std::array::from_fn(|at| n.to_le_bytes()[at % 4]));
            let consent = Consent::sign(&new, network, sponsor, Guardians::default()).unwrap();
            let mut whole =
                WholeRequest::from(Request { network, sponsor, consent, name: None, rescue: None });
            whole.follow(&old, KeyUse::Unused, last.as_ref(), &new).unwrap();
            (old, last) = (new, Some(whole));
        }
        let facts = || root.ok(&["status"])["facts"].as_u64().unwrap();
        let before = facts();
        root.ok(&["enroll", &last.unwrap().to_text(), "--even-if-stale", "--yes"]);
        root.ok(&["revoke", &old.key().to_string(), "--yes"]);
        // The trail, the enrollment, the revocation and its notice.
        assert_eq!(facts() - before, 4, "{count} keys");
    }
}

#[test]
fn nor_be_too_long_to_read_again() {
    let root = Device::founder();
    let thief = root.member();
    let old = thief.key();
    let request =
        WholeRequest::read(&text(&thief.ok(&["join", &invitation_of(&root), "--yes"])["request"])).unwrap();
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Padded(WholeRequest, Vec<u8>);
    impl Ticket for Padded {
        const KIND: &'static str = Request::KIND;
    }
    std::fs::write(root.path("request"), Padded(request, vec![0; 1 << 20]).to_text()).unwrap();
    root.ok(&["enroll", &root.path("request"), "--even-if-stale", "--yes"]);
    root.ok(&["revoke", &thief.key(), "--yes"]);
    assert_eq!(standing(&root, &old), "revoked");
}
