//! What one command prints, the next takes in whichever form a person has it.

use crate::harness::{Device, ERROR, text};

#[test]
fn a_request_is_taken_as_text_and_an_ssh_key_as_its_whole_line() {
    let root = Device::founder();
    let [depot, phone] = [(); 2].map(|()| root.sponsor(&[], &["--team", "north", "--new-team"]));
    let (hub, _daemon) = (root.serve(), depot.serve());
    depot.meet(&hub);

    let (order, challenge) = (phone.file("order", "blankets"), text(&depot.ok(&["challenge"])["challenge"]));
    let signed =
        phone.ok(&["sign", &order, "--for", &depot.key(), "--team", "north", "--challenge", &challenge]);
    assert_eq!(depot.ok(&["verify", &text(&signed["request"]), "--team", "north"])["key"], phone.key());
    let line = text(&phone.ok(&["key"])["ssh"]);
    assert_eq!(depot.ok(&["authorized-keys", "--team", "north", &line])["key"], phone.key());
}

#[test]
fn a_datagram_is_taken_from_a_file() {
    let root = Device::founder();
    let [phone, stolen] = [(); 2].map(|()| root.member());
    phone.meet(&root.serve());
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    let file = root.file("datagram", root.plain(&["datagram", "make", &stolen.key()]).stdout);
    assert_eq!(phone.ok(&["datagram", "hear", &file])["key"], stolen.key());
}

#[test]
fn several_bundles_are_imported_at_once_until_one_is_bad() {
    let root = Device::founder();
    let phone = root.member();
    let [first, second, third] = ["first", "second", "third"].map(|name| {
        let key = root.member().key();
        root.ok(&["revoke", &key, "--yes"]);
        root.file(name, root.plain(&["export", "--urgent", "--key", &key]).stdout)
    });
    let stopped = phone.plain(&["import", &first, &root.file("junk", "junk"), &second]);
    assert!(stopped.exit == ERROR && stopped.stderr.contains("Stopped at bundle 2"), "{}", stopped.stderr);
    let tally = phone.ok(&["import", &first, &second, &third]);
    assert_eq!([&tally["already_held"], &tally["stored"]], [1, 2]);
}
