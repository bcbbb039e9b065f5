//! Labels as other devices see them, and the lists.

use std::io::{Read, Write};

use serde_json::Value;

use crate::harness::{Device, ERROR, text};

/// A coordinator who has met the root, and so knows the tablets by their labels alone.
fn coordinator_and<const N: usize>(labels: [&str; N]) -> (Device, Device, [Device; N]) {
    let root = Device::founder();
    let tablets = labels.map(|label| {
        root.sponsor(&[&format!("--label={label}")], &["--scope", "north", "--team", "north", "--new-team"])
    });
    let coordinator = root.sponsor(&[], &["--role", "admin", "--label", "Cora"]);
    coordinator.meet(&root.serve());
    (root, coordinator, tablets)
}

#[test]
fn a_label_travels_and_stands_beside_its_key() {
    let (root, coordinator, [ana, mohammed]) = coordinator_and(["Ana Pérez", "محمد"]);
    let roster = coordinator.plain(&["roster", "show", "north", "--even-if-stale"]).stdout;
    assert!(roster.contains(&format!(r#"{} ["محمد" in north]"#, mohammed.key())), "{roster}");
    let preview = coordinator.plain(&["revoke", &root.key(), "--preview"]).stdout;
    assert!(preview.contains(&format!(r#"{:.8} ["Ana Pérez" in north]"#, ana.key())), "{preview}");

    let daemon = coordinator.serve();
    assert_eq!(coordinator.client().search("PEREZ").unwrap().keys[0].key.to_string(), ana.key());
    let mut socket = coordinator.folder().connect().unwrap();
    let head = "Host: device\r\nPrefer: labels\r\nConnection: close";
    write!(socket, "GET /v1/roster?team=north HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    let mut refused = String::new();
    socket.read_to_string(&mut refused).unwrap();
    assert!(refused.contains(r#""stale""#), "a refusal stays one: {refused}");

    root.meet(&daemon);
    let mut socket = coordinator.folder().connect().unwrap();
    write!(socket, "GET /v1/roster?team=north HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    let body: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(body["labels"][mohammed.key()]["label"], "محمد");
}

#[test]
fn a_label_finds_its_imitations_and_never_picks_a_key() {
    let (root, _, [ana, cyrillic, _]) = coordinator_and(["Ana", "Аna", "Ben"]);
    let found = root.ok(&["list", "devices", "--search", "ana"]);
    let warnings = found["devices"]
        .as_array()
        .unwrap()
        .iter()
        .map(|one| (text(&one["key"]), text(&one["label_warning"])));
    assert_eq!(
        Vec::from_iter(warnings),
        [(ana.key(), "look_alike".into()), (cyrillic.key(), "mixed_scripts".into())]
    );

    let refused = root.plain(&["revoke", "Ana", "--yes"]);
    assert_eq!(refused.exit, ERROR);
    assert!(
        [ana, cyrillic].iter().all(|tablet| refused.stderr.contains(&tablet.key()[..16])),
        "{}",
        refused.stderr
    );
    assert_eq!(root.error(&["revoke", "Ben", "--yes"]), "usage");
    assert_eq!(root.ok(&["list", "revocations"])["revocations"], serde_json::json!([]));
}

#[test]
fn no_list_lets_a_label_act_on_a_terminal_or_a_spreadsheet() {
    let (root, _, [hostile, _]) = coordinator_and(["=cmd()\u{1b}[2J\n\u{202e}\",x;@y", "Ben"]);
    root.ok(&["revoke", &hostile.key(), "--yes"]);
    for (what, rows) in [("devices", 4), ("teams", 1), ("revocations", 1)] {
        for (format, byte_order_mark) in [(&[][..], ""), (&["--csv"], "\u{feff}")] {
            let shown = root.plain(&[&["list", what], format].concat()).stdout;
            let shown = shown.strip_prefix(byte_order_mark).unwrap();
            assert!(shown.is_ascii() && !shown.contains('\u{1b}'), "{shown}");
            assert_eq!(shown.lines().count(), 1 + rows, "{shown}");
        }
    }
    let csv = root.plain(&["list", "devices", "--csv", "--search", "cmd"]).stdout;
    let row = csv::Reader::from_reader(csv.as_bytes()).into_records().next().unwrap().unwrap();
    let label = r#"'=cmd()\u{1b}[2J\n\u{202e}\",x;'@y"#;
    assert_eq!(row, vec![&hostile.key(), "revoked", "device", "north", "north", &root.key(), "", label]);
}

#[test]
fn a_list_has_the_cut_off_and_a_rescued_device_keeps_its_label() {
    let root = Device::founder();
    let admin = root.sponsor(&[], &["--role", "admin", "--scope", "north"]);
    let tablet = admin.sponsor(&[], &["--scope", "north/water", "--label", "Tablet 3"]);
    root.sponsor(&[], &["--scope", "northwest"]);
    admin.meet(&root.serve());
    root.ok(&["revoke", &admin.key(), "--yes"]);
    let request =
        text(&tablet.ok(&["rescue", &text(&root.ok(&["invite"])["invitation"]), "--yes"])["request"]);
    root.ok(&["enroll", &request, "--yes", "--even-if-stale"]);

    let standings = |scope| {
        let list = root.ok(&["list", "devices", "--scope", scope]);
        let mut all = Vec::from_iter(
            list["devices"]
                .as_array()
                .unwrap()
                .iter()
                .map(|one| format!("{} {}", one["standing"], one["label"])),
        );
        all.sort();
        all
    };
    assert_eq!(standings("north/water"), [r#""cut_off" "Tablet 3""#, r#""trusted" "Tablet 3""#]);
    assert_eq!(standings("north").len(), 3);
}

#[test]
fn a_revocation_is_shown_with_the_labels_of_its_key_and_its_signer() {
    let admin = Device::founder().sponsor(&[], &["--role", "admin", "--scope", "north", "--label", "Cora"]);
    let tablet = admin.sponsor(&[], &["--label", "Tablet 3"]).key();
    let revoked = admin.ok(&["revoke", &tablet, "--yes"]);
    let shown = admin.plain(&["get", revoked["revocation"]["id"].as_str().unwrap()]).stdout;
    assert!(shown.contains(&format!("{tablet} [\"Tablet 3\" in north] is revoked")), "{shown}");
    assert!(shown.contains(&format!("author  {} [\"Cora\" in north]", admin.key())), "{shown}");
}
