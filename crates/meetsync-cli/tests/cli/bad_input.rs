//! Bad input gets an error that says what is wrong, and changes nothing.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use meetsync::fact::{Role, SecretKey, file};
use serde_json::json;

use crate::harness::*;

/// One fact of each bad kind, with the code that it must get.
pub fn bad_facts(root: &Device) -> Vec<(&'static str, Vec<u8>)> {
    let good = root.forge_roster(99).bytes().to_vec();
    let mut tampered = good.clone();
    *tampered.last_mut().unwrap() ^= 1;
    vec![
        ("malformed", good[..40].to_vec()),
        ("malformed", Vec::new()),
        ("oversized", vec![1; 40_000]),
        ("non_canonical", [good, vec![0]].concat()),
        ("badly_signed", tampered),
        ("unauthorised", root.member().forge_roster(1).bytes().to_vec()),
        ("foreign", Device::founder().forge_roster(1).bytes().to_vec()),
    ]
}

#[test]
fn each_bad_fact_is_named_and_the_good_ones_beside_it_are_kept() {
    let root = Device::founder();
    let bad = bad_facts(&root);
    let before = root.ok(&["audit"]);
    let only_bad = root.file("bad", file::encode(bad.iter().map(|(_, bytes)| bytes)));
    let tally = root.expect(ERROR, &["add", &only_bad]);
    for (index, (code, _)) in bad.iter().enumerate() {
        assert_eq!(
            (&tally["refusals"][index]["index"], &tally["refusals"][index]["code"]),
            (&index.into(), &json!(code))
        );
    }
    assert_eq!(root.ok(&["audit"]), before);

    let good = |version: usize| root.forge_roster(version as u64).bytes().to_vec();
    let mixed = file::encode(bad.iter().enumerate().flat_map(|(i, (_, bytes))| [bytes.clone(), good(i)]));
    // It ends by claiming 4 GiB more.
    let mixed = root.file("mixed", [mixed, vec![0xff; 9]].concat());
    let tally = root.expect(ERROR, &["add", &mixed, "--hex", "xyz"]);
    assert_eq!([&tally["stored"], &tally["refused"]], [bad.len(), bad.len() + 2]);
}

#[test]
fn facts_wait_for_what_they_name_and_come_back_byte_for_byte() {
    let root = Device::founder();
    let phone = root.member();
    let admin = root.sponsor(&[], &["--role", "admin"]);
    let roster = admin.forge_roster(1);
    let (id, bytes) = (roster.id().to_string(), hex::encode(roster.bytes()));
    assert_eq!(phone.ok(&["add", "--hex", &bytes])["pending"], 1);
    phone.expect(NO, &["get", &id]);

    root.ok(&["get", &roster.via().unwrap().to_string(), "--out", &root.path("enrollment")]);
    assert_eq!(phone.ok(&["add", &root.path("enrollment")])["stored"], 1);
    assert_eq!(phone.ok(&["get", &id])["facts"][0]["bytes"], bytes);
    assert_eq!(phone.ok(&["add", "--hex", &bytes])["already_held"], 1);
}

#[test]
fn bad_arguments_and_tickets_are_errors_and_leave_no_folder() {
    let (root, nobody) = (Device::founder(), Device::new());
    let invitation = text(&root.ok(&["invite"])["invitation"]);
    let noise = root.file("noise", [0xff; 100_000]);
    for ticket in
        [&invitation[..invitation.len() - 4], "meetsync-invitation:", "meetsync-welcome:AAAA", &noise]
    {
        assert_eq!(nobody.error(&["join", ticket]), "usage");
    }
    assert_eq!(nobody.error(&["join", "/dev/zero"]), "usage");
    assert_eq!(nobody.error(&["status"]), "bad_folder");
    assert!(!nobody.dir.exists());

    assert_eq!(root.error(&["check", "abc"]), "usage");
    assert_eq!(root.error(&["roster", "show", "North//"]), "usage");
    assert_eq!(root.error(&["meet", "no-port"]), "bad_request");
    assert_eq!(root.error(&["meet", "127.0.0.1:1"]), "unreachable");
    assert_eq!(
        nobody.error(&["join", &invitation, "--guardian", &root.key(), "--quorum", "2"]),
        "bad_request"
    );
}

#[test]
fn each_damaged_file_in_the_folder_is_named() {
    for name in ["secret.key", "credentials", "config.toml"] {
        let root = Device::founder();
        std::fs::write(root.dir.join(name), b"stale_afer = 1").unwrap();
        let printed = root.plain(&["serve", "--listen", "127.0.0.1:0"]);
        assert!(printed.exit == ERROR && printed.stderr.contains(name), "{}", printed.stderr);
    }
}

#[test]
fn noise_and_outsiders_get_nothing_from_a_daemon() {
    let root = Device::founder();
    let (phone, hub) = (root.member(), root.serve());
    for fill in [0x00, 0x01, 0x7f, 0xff] {
        let mut stream = TcpStream::connect(&hub.address).unwrap();
        // The daemon may hang up at any point.
        let _ = stream.write_all(&vec![fill; 200_000]).and_then(|()| stream.shutdown(Shutdown::Write));
        let _ = stream.read_to_end(&mut Vec::new());
    }
    assert_eq!(Device::founder().expect(NO, &["meet", &hub.address])["facts_received"], 0);
    let subkey = phone.sponsor(&[], &["--role", "subkey"]);
    root.client().add_facts(&[root.forge_enrollment(&SecretKey::from_seed([1; 32]), Role::Device)]).unwrap();
    assert_eq!(subkey.expect(NO, &["meet", &hub.address])["facts_received"], 0);
    phone.meet(&hub);
}
