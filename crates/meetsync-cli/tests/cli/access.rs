//! Signed requests and sshd, between running devices.

use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};

use crate::harness::{Daemon, Device, ERROR, NO, STALE, YES, text};

const TEAM: &str = "north/team-17";

/// A root, a depot that runs but has met nobody, and a member of the team.
fn network() -> (Device, Device, Device, [Daemon; 2]) {
    let root = Device::founder();
    let (depot, ana) = (root.member(), root.sponsor(&[], &["--team", TEAM, "--new-team"]));
    let daemons = [root.serve(), depot.serve()];
    (root, depot, ana, daemons)
}

/// The file that holds the request.
fn sign(by: &Device, verifier: &Device, options: &[&str]) -> String {
    let (challenge, body) = (verifier.plain(&["challenge"]).stdout, by.file("body", b"20 blankets\x1b"));
    let command = ["sign", &body, "--for", &verifier.key(), "--challenge", challenge.trim(), "--team", TEAM];
    let printed = by.plain(&[&command, options].concat());
    assert_eq!(printed.exit, YES, "{}", printed.stderr);
    by.file("signed", printed.stdout)
}

#[test]
fn a_request_is_let_in_once_and_not_after_its_key_is_revoked() {
    let (root, depot, ana, [hub, _daemon]) = network();
    let why = |args: &[&str]| text(&depot.expect(NO, &[&["verify", "--team", TEAM], args].concat())["why"]);
    let signed = sign(&ana, &depot, &[]);
    assert_eq!(depot.expect(STALE, &["verify", &signed, "--team", TEAM])["error"]["code"], "stale");

    depot.meet(&hub);
    assert_eq!(why(&[&signed, "--need", "admin", "--out", &depot.path("body")]), "not_admin");
    let printed = depot.plain(&["verify", &signed, "--team", TEAM, "--out", &depot.path("body")]);
    assert!(printed.exit == YES && printed.stdout.contains(&ana.key()) && !printed.stdout.contains('\x1b'));
    assert_eq!(std::fs::read(depot.path("body")).unwrap(), b"20 blankets\x1b");
    assert_eq!(why(&[&signed]), "replayed");
    assert_eq!(why(&[&sign(&root, &depot, &[])]), "not_on_roster");
    let yes = depot.ok(&["verify", &sign(&root, &depot, &[]), "--team", TEAM, "--need", "member-or-admin"]);
    assert_eq!([&yes["answer"], &yes["key"], &yes["witness"]], ["allowed", &root.key(), &root.key()]);
    assert_eq!(why(&[&depot.file("junk", "d284")]), "malformed");

    // It is enrolled after the depot's last meeting.
    let ben = root.sponsor(&[], &["--team", TEAM]);
    ben.meet(&hub);
    assert_eq!(why(&[&sign(&ben, &depot, &[])]), "unknown");
    let carried = sign(&ben, &depot, &["--carry"]);
    depot.ok(&["verify", &carried, "--team", TEAM]);

    root.ok(&["revoke", &ben.key(), "--yes"]);
    depot.meet(&hub);
    assert_eq!(why(&[&sign(&ben, &depot, &["--carry"])]), "revoked");
    assert_eq!(ana.error(&["challenge"]), "no_answer");
}

pub fn ssh_key(device: &Device) -> String {
    text(&device.ok(&["key"])["ssh"])
}

#[test]
fn only_a_yes_prints_anything_for_sshd() {
    let (root, depot, ana, [hub, daemon]) = network();
    let ask = |offered: &str| {
        let printed =
            depot.plain(&["authorized-keys", "--team", TEAM, offered.trim_start_matches("ssh-ed25519 ")]);
        (printed.exit, printed.stdout)
    };
    assert_eq!(ask(&ssh_key(&ana)), (STALE, String::new()));
    depot.meet(&hub);
    assert_eq!(ask(&ssh_key(&ana)), (YES, ssh_key(&ana) + "\n"));
    assert_eq!(ask(&ssh_key(&root)), (NO, String::new()));
    assert_eq!(ask("AAAAB3NzaC1yc2E"), (NO, String::new()));
    drop(daemon);
    assert_eq!(ask(&ssh_key(&ana)), (ERROR, String::new()));
}

/// One connection over loopback, from `ssh` with the device's own key file to an `sshd` that asks `server`.
fn logs_in(client: &Device, server: &Device) -> bool {
    let user = String::from_utf8(Command::new("id").arg("-un").output().unwrap().stdout).unwrap();
    // sshd runs only programs that root owns, which one in a build folder need not be.
    let config = format!(
        "HostKey {dir}/secret.key\nAuthorizedKeysFile none\nAuthenticationMethods publickey\n\
         AuthorizedKeysCommand /usr/bin/env {program} --dir {dir} authorized-keys --team {TEAM} %k\n\
         AuthorizedKeysCommandUser {user}",
        dir = server.dir.display(),
        program = env!("CARGO_BIN_EXE_meetsync"),
    );
    let known_hosts = client.file("known_hosts", format!("server {}\n", ssh_key(server)));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let ssh = Command::new("ssh")
        .args(["-F", "none", "-oBatchMode=yes", "-oIdentitiesOnly=yes", "-oHostKeyAlias=server"])
        .args([
            format!("-oUserKnownHostsFile={known_hosts}"),
            format!("-i{}/secret.key", client.dir.display()),
        ])
        .args([&format!("-p{}", listener.local_addr().unwrap().port()), "127.0.0.1", "echo let in"])
        .env_remove("SSH_AUTH_SOCK")
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();

    // As inetd would start it, so that no other test can take its port.
    let link = OwnedFd::from(listener.accept().unwrap().0);
    let mut sshd = Command::new("/usr/sbin/sshd");
    sshd.args(["-i", "-E", &server.file("sshd.log", ""), "-f", &server.file("sshd_config", config)]);
    sshd.stdin(link.try_clone().unwrap()).stdout(link).status().unwrap();
    drop(sshd);

    let output = ssh.wait_with_output().unwrap();
    let (said, log) =
        (String::from_utf8_lossy(&output.stderr), std::fs::read_to_string(server.path("sshd.log")));
    let is_in = output.stdout.ends_with(b"let in\n");
    assert!(is_in || said.contains("Permission denied (publickey)"), "{said}\n{log:?}");
    is_in
}

#[test]
#[ignore = "it needs sshd, and scripts/test-sshd runs it"]
fn sshd_admits_the_team_until_a_revocation_arrives_and_nobody_when_stale() {
    let (root, depot, ana, [hub, daemon]) = network();
    let ben = root.sponsor(&[], &["--team", TEAM]);
    assert!(!logs_in(&ana, &depot));
    depot.meet(&hub);
    assert!(logs_in(&ana, &depot));
    assert!(!logs_in(&root, &depot));

    root.ok(&["revoke", &ana.key(), "--yes"]);
    assert!(logs_in(&ana, &depot));
    depot.meet(&hub);
    assert!(!logs_in(&ana, &depot));
    assert!(logs_in(&ben, &depot));

    drop(daemon);
    assert!(!logs_in(&ben, &depot));
    let _daemon = depot.serve();
    assert!(!logs_in(&ben, &depot));
}
