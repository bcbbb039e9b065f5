//! Passphrases and ssh-agent, against OpenSSH's own programs.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{Daemon, Device, ERROR, Process, YES, answering, eventually, text};

const PASSPHRASE_FILE: &str = "MEETSYNC_PASSPHRASE_FILE";
const AGENT: &str = "SSH_AUTH_SOCK";

/// Runs a command with one more variable in its environment.
#[track_caller]
fn with(device: &Device, (name, value): (&str, &str), exit: i32, args: &[&str]) -> Value {
    let output = device.command(&[&["--json"], args].concat()).env(name, value).output().unwrap();
    assert_eq!(output.status.code(), Some(exit), "{args:?}: {output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn keygen(args: &[&str]) -> Option<String> {
    let output = Command::new("ssh-keygen").args(args).stdin(Stdio::null()).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().to_owned())
}

fn start_agent(socket: &str) -> Process {
    let agent = Command::new("ssh-agent")
        .args(["-D", "-a", socket])
        .stdout(Stdio::null())
        .spawn()
        .map(Process)
        .unwrap();
    eventually(|| std::os::unix::net::UnixStream::connect(socket).is_ok());
    agent
}

fn ssh_add(socket: &str, argument: &str) {
    assert!(Command::new("ssh-add").args(["-q", argument]).env(AGENT, socket).status().unwrap().success());
}

/// The public key, if OpenSSH can open that file in the device's folder with this passphrase.
fn opened(device: &Device, name: &str, passphrase: &str) -> Option<String> {
    keygen(&["-y", "-P", passphrase, "-f", device.dir.join(name).to_str().unwrap()])
}

#[test]
fn a_key_under_a_passphrase_is_openssh_s_and_signs_nothing_without_it() {
    let root = Device::new();
    let [right, wrong] = ["correct horse", "horse"].map(|words| root.file(words, format!("{words}\n")));
    assert_eq!(root.error(&["key", "--passphrase"]), "key_locked");
    assert!(!root.dir.exists());
    let made = with(&root, (PASSPHRASE_FILE, &right), YES, &["key", "--passphrase"]);
    assert_eq!(opened(&root, "secret.key", "correct horse"), Some(text(&made["ssh"])));
    assert_eq!(opened(&root, "secret.key", ""), None);

    assert_eq!(root.ok(&["key"]), made);
    assert_eq!(root.error(&["found"]), "key_locked");
    assert_eq!(with(&root, (PASSPHRASE_FILE, &wrong), ERROR, &["found"])["error"]["code"], "key_locked");
    let (exit, asked) = answering(&root, &["found"], "correct horse\n");
    assert_eq!((exit, asked.matches("Passphrase for").count()), (YES, 1));

    // OpenSSH changes it. A daemon is then unlocked once, and revoking needs nothing more.
    keygen(&[
        "-p",
        "-P",
        "correct horse",
        "-N",
        "horse",
        "-f",
        root.dir.join("secret.key").to_str().unwrap(),
    ])
    .unwrap();
    let mut serve = root.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log", "error"]);
    serve.env(PASSPHRASE_FILE, &wrong);
    let _daemon = Daemon::start(serve);
    root.ok(&["revoke", "self", "--yes"]);
}

#[test]
fn an_old_hex_key_is_read_and_no_key_is_left_in_the_clear_once_there_is_a_passphrase() {
    let (root, moved) = (Device::founder(), ["join", "--yes"]);
    let phone = root.member();
    let first = phone.key();
    fs::write(phone.dir.join("secret.key"), hex::encode(phone.folder().secret().unwrap().seed())).unwrap();
    let invitation = || text(&root.ok(&["invite"])["invitation"]);
    let second = text(&phone.ok(&[&moved[..], &[&invitation()]].concat())["key"]);

    let before = fs::read(phone.dir.join("secret.key")).unwrap();
    for slip in ["one\nother\n", "\n\n"] {
        assert_eq!(answering(&phone, &["key", "--passphrase"], slip).0, ERROR);
    }
    assert_eq!(fs::read(phone.dir.join("secret.key")).unwrap(), before);
    assert_eq!(answering(&phone, &["key", "--passphrase"], "one\none\n").0, YES);
    assert_eq!(answering(&phone, &["key", "--passphrase"], "one\ntwo\ntwo\n").0, YES);

    // Another consent, so another fresh key.
    let again = [&moved[..], &[&invitation(), "--guardian", &root.key()]].concat().join(" ");
    let again: Vec<_> = again.split(' ').collect();
    let request = with(&phone, (PASSPHRASE_FILE, &phone.file("two", "two")), YES, &again);
    assert!(![&first, &second].contains(&&phone.key()));
    assert!(opened(&phone, "secret.key", "").is_none() && opened(&phone, "secret.key", "two").is_some());
    let files = fs::read_dir(&phone.dir).unwrap().flat_map(|file| fs::read_to_string(file.unwrap().path()));
    assert_eq!(files.filter(|text| text.contains("PRIVATE KEY")).count(), 1);
    root.ok(&["enroll", &text(&request["request"]), "--even-if-stale", "--yes"]);
}

#[test]
fn a_root_whose_key_is_only_in_ssh_agent_founds_enrolls_meets_and_revokes() {
    let (root, phone) = (Device::new(), Device::new());
    let (socket, private, public) = (root.path("agent"), root.path("made"), root.path("made.pub"));
    let _agent = start_agent(&socket);
    let run = |exit, args: &[&str]| with(&root, (AGENT, &socket), exit, args);

    keygen(&["-t", "ed25519", "-N", "", "-f", &root.path("another")]).unwrap();
    ssh_add(&socket, &root.path("another"));
    keygen(&["-t", "ed25519", "-N", "", "-f", &private]).unwrap();
    assert_eq!(run(ERROR, &["key", "--agent", &public])["error"]["code"], "key_locked");
    ssh_add(&socket, &private);
    fs::remove_file(&private).unwrap();
    let made = run(YES, &["key", "--agent", &public]);
    assert!(!root.folder().is_fresh());
    assert_eq!(fs::read_to_string(root.dir.join("secret.key")).unwrap(), text(&made["ssh"]) + "\n");
    run(ERROR, &["key", "--agent", &public]);
    run(ERROR, &["key", "--passphrase"]);

    run(YES, &["found"]);
    let request = phone.ok(&["join", &text(&run(YES, &["invite"])["invitation"])]);
    run(YES, &["enroll", &text(&request["request"]), "--even-if-stale", "--yes"]);
    assert_eq!(root.error(&["invite"]), "key_locked");

    let mut serve = root.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log", "error"]);
    serve.env(AGENT, &socket);
    let (hub, _daemon) = (Daemon::start(serve), phone.serve());
    phone.meet(&hub);
    phone.ok(&["check", "self"]);
    let no_fresh_key = run(ERROR, &["join", &text(&phone.ok(&["invite"])["invitation"]), "--yes"]);
    assert_eq!((text(&no_fresh_key["error"]["code"]), root.key()), ("key_locked".into(), text(&made["key"])));

    // Without the key the daemon goes on meeting, but signs nothing.
    let paper = root.ok(&["revoke", &phone.key(), "--for-later", "--yes"]);
    ssh_add(&socket, "-D");
    let refused = root.expect(ERROR, &["revoke", &phone.key(), "--yes"]);
    assert!(text(&refused["error"]["message"]).contains("ssh-add"), "{refused}");
    phone.meet(&hub);
    root.ok(&["import", &text(&paper["paper"]), "--yes"]);
    phone.plain(&["meet", &hub.address]);
    assert_eq!(phone.ok(&["status"])["standing"], "revoked");
}

#[test]
fn a_further_root_and_a_member_can_keep_their_keys_in_ssh_agent() {
    let (founder, further, member) = (Device::new(), Device::new(), Device::new());
    let socket = founder.path("agent");
    let _agent = start_agent(&socket);
    let run = |device, args: &[&str]| with(device, (AGENT, &socket), YES, args);
    for device in [&further, &member] {
        keygen(&["-t", "ed25519", "-N", "", "-f", &device.path("made")]).unwrap();
        ssh_add(&socket, &device.path("made"));
        run(device, &["key", "--agent", &device.path("made.pub"), "--never-used"]);
    }
    let welcome = founder.ok(&["found", "--root", &further.key()]);
    run(&further, &["accept", &text(&welcome["welcome"])]);
    let request = run(&member, &["join", &text(&founder.ok(&["invite"])["invitation"])]);
    founder.ok(&["enroll", &text(&request["request"]), "--even-if-stale", "--yes"]);

    // An agent cannot open a welcome's sealed part, so a meeting brings the members' secret.
    let hub = founder.serve();
    for device in [&further, &member] {
        assert_eq!(run(device, &["status"])["has_members_secret"], false);
        run(device, &["meet", &hub.address]);
        let status = run(device, &["status"]);
        assert_eq!([&status["has_members_secret"], &status["confirmed"]], [true, true]);
    }
}
