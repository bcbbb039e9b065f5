//! Settling a roster conflict, and what is still said of it afterwards.

use meetsync::fact::{Author, Body, Roster, file};
use meetsync::fact::{SecretKey, Signer};
use serde_json::{Value, json};

use crate::harness::*;
use crate::watching::page;

/// Version 1 of `team` lists ana and ben. In version 2 the root drops ben, while an admin adds cleo.
fn in_conflict() -> (Device, [Device; 3]) {
    let root = Device::founder();
    let members = ["ana", "ben", "cleo"].map(|name| root.sponsor(&["--name", name], &[]));
    let admin = root.sponsor(&["--name", "alma"], &["--role", "admin"]);
    root.ok(&["roster", "sign", "team", "ana", "ben", "--even-if-stale"]);
    root.ok(&["roster", "remove", "team", "ben", "--even-if-stale"]);
    let all = members.iter().map(|member| member.key().parse().unwrap());
    let rival = admin.as_member().sign_on(0, Body::Roster(Roster::new("team".parse().unwrap(), 2, all)));
    root.ok(&["add", &root.file("rival", file::encode([rival]))]);
    (root, members)
}

fn versions(page: &Value) -> Vec<u64> {
    page["conflicts"].as_array().unwrap().iter().map(|each| each["version"].as_u64().unwrap()).collect()
}

#[test]
fn settling_shows_how_the_lists_differ_and_who_would_come_back() {
    let (root, [_, ben, cleo]) = in_conflict();
    let [ben_label, cleo_label] =
        [("ben", &ben), ("cleo", &cleo)].map(|(n, d)| format!("{n} ({:.8})", d.key()));
    let (before, add) = (root.ok(&["audit"]), ["roster", "add", "team", "cleo", "--even-if-stale"]);

    let (exit, shown) = answering(&root, &add, "n\n");
    assert_eq!(exit, ERROR);
    for words in
        [format!("drops {ben_label}"), format!("adds {cleo_label}"), format!("BRINGS BACK {ben_label},")]
    {
        assert!(shown.contains(&words), "{shown}");
    }
    let (_, shown) = answering(&root, &["roster", "sign", "team", "ana", "--even-if-stale"], "n\n");
    assert!(shown.contains("brings nobody back") && shown.contains("leaves out"), "{shown}");
    let refused = root.expect(ERROR, &add);
    assert_eq!(refused["error"]["code"], "unconfirmed");
    assert!(text(&refused["error"]["message"]).contains("BRINGS BACK"));
    assert_eq!(root.ok(&["audit"]), before);

    let signed = root.ok(&[&add[..], &["--yes"]].concat());
    assert_eq!((&signed["body"]["version"], &signed["brought_back"]), (&json!(3), &json!([ben.key()])));
    root.ok(&["roster", "remove", "team", "ben", "--even-if-stale"]);
}

#[test]
fn enrolling_never_settles_a_conflict_in_passing() {
    let (root, [ana, ..]) = in_conflict();
    let (before, invitation) = (root.ok(&["audit"]), text(&root.ok(&["invite"])["invitation"]));
    let joining = text(&Device::new().ok(&["join", &invitation])["request"]);
    assert_eq!(root.error(&["enroll", &joining, "--team", "team", "--even-if-stale", "--yes"]), "usage");
    assert_eq!(root.ok(&["audit"]), before);

    // With no `--team`, a rescue offers the roster of the old key's scope.
    let scoped = root.sponsor(&["--name", "dan"], &["--scope", "other"]);
    for (version, members) in [("1", ["dan", "ben"]), ("2", ["dan", "dan"]), ("2", ["dan", &ana.key()])] {
        root.ok(&[
            &["roster", "sign", "other", "--version", version, "--even-if-stale", "--yes"],
            &members[..],
        ]
        .concat());
    }
    let rescue = text(&scoped.ok(&["rescue", &invitation, "--yes"])["request"]);
    assert_eq!(root.ok(&["enroll", &rescue, "--even-if-stale", "--yes"])["roster"], Value::Null);
}

#[test]
fn a_settled_conflict_is_still_listed_but_raises_no_alarm_until_its_settler_is_revoked() {
    let (root, [ana, ..]) = in_conflict();
    let settler = root.sponsor(&[], &["--role", "admin"]);
    let (hub, _daemon) = (root.serve(), ana.serve());
    let alarms = |expected: &[u64]| {
        assert_eq!(versions(&root.ok(&["status"])), expected);
        assert_eq!(root.plain(&["status"]).stdout.contains("Conflict"), !expected.is_empty());
        let metric = format!("meetsync_roster_conflicts {}", expected.len());
        assert!(page(&root, "/v1/metrics").lines().any(|line| line == metric));
    };
    alarms(&[2]);

    let drops_ana = settler.as_member().edit("team", 3, &[], &[ana.key().parse().unwrap()]);
    root.client().add_facts(&[drops_ana, settler.forge_roster(3)]).unwrap();
    alarms(&[]);
    ana.meet(&hub);
    assert_eq!(versions(&ana.ok(&["roster", "show", "team"])), [2]);
    assert_eq!(versions(&root.ok(&["roster", "conflicts"])), [2]);
    assert!(root.plain(&["roster", "conflicts"]).stdout.starts_with("Settled conflict"));

    root.ok(&["revoke", &settler.key(), "--yes"]);
    alarms(&[2]);
}

/// `settled` teams with a settled conflict. After them `z` has one too, and versions 3 to 14 unsettled.
fn behind_settled_teams(settled: usize) -> Device {
    let root = Device::founder();
    let identity = root.folder().identity().unwrap();
    let (network, key) = (identity.charter.id(), identity.signer.key());
    let author = Author { signer: &*identity.signer, network, via: network };
    let roster = |team: &str, version, listed: bool| {
        author
            .sign(0, Body::Roster(Roster::new(team.parse().unwrap(), version, listed.then_some(key))))
            .unwrap()
    };
    let conflict = |team: &str, version| [true, false].map(|listed| roster(team, version, listed));
    let mut facts = Vec::new();
    for team in (0..settled).map(|number| format!("a{number}")).chain(["z".into()]) {
        facts.extend(conflict(&team, 1));
        facts.push(roster(&team, 2, true));
    }
    facts.extend((3..=14).flat_map(|version| conflict("z", version)));
    root.ok(&["add", &root.file("facts", file::encode(facts))]);
    root
}

#[test]
fn a_page_passes_any_number_of_settled_teams() {
    let root = behind_settled_teams(4100);
    let first = root.ok(&["status"]);
    assert_eq!(versions(&first), Vec::from_iter((5..=14).rev()));
    let page = root.ok(&["roster", "conflicts", "--unsettled"]);
    assert_eq!((versions(&page), &page["more_conflicts"]), (Vec::from_iter((3..=14).rev()), &Value::Null));
}

#[test]
fn settled_conflicts_do_not_crowd_out_the_unsettled_ones() {
    let root = behind_settled_teams(12);
    let first = root.ok(&["status"]);
    assert_eq!(versions(&first), Vec::from_iter((5..=14).rev()));
    let rest = root.ok(&["roster", "conflicts", "--unsettled", "--from", &text(&first["more_conflicts"])]);
    assert_eq!((versions(&rest), &rest["more_conflicts"]), (vec![4, 3], &Value::Null));
}

#[test]
fn eight_removals_at_once_are_all_in_force() {
    let root = Device::founder();
    let _daemon = root.serve();
    let keys: [_; 8] = std::array::from_fn(|n| SecretKey::from_seed([n as u8; 32]).key().to_string());
    let keys = keys.each_ref().map(String::as_str);
    for _ in 0..5 {
        root.ok(&[&["roster", "sign", "team", "self", "--even-if-stale"], &keys[..]].concat());
        std::thread::scope(|scope| {
            for key in keys {
                let root = &root;
                scope.spawn(move || root.ok(&["roster", "remove", "team", key, "--even-if-stale"]));
            }
        });
        let view = root.client().team(&"team".parse().unwrap()).unwrap();
        assert_eq!(view.roster.unwrap().members, [root.key().parse().unwrap()]);
        assert!(view.conflicts.is_empty());
    }
}
