//! `meetsync ssh-session` under a real sshd on loopback. Each sshd runs in a mount namespace of its own, with its own
//! accounts and PAM configuration, so the machine's are neither used nor changed.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::process::{Child, Command, Stdio};

use crate::access::ssh_key;
use crate::harness::{Device, ERROR, NO, STALE, eventually, text};

const TEAM: &str = "north/team-17";
const PROGRAM: &str = env!("CARGO_BIN_EXE_meetsync");
/// `team17` is for the team. `operator` is the other way in, with a key of its own.
const ACCOUNTS: &str = "root:x:0:0::/:/bin/sh\nsshd:x:54320:65534::/:/bin/false\n\
    team17:x:54321:65534::/:/bin/sh\noperator:x:54322:65534::/:/bin/sh\n";

struct Login {
    ssh: Child,
    sshd: Child,
}

impl Login {
    /// It runs `cat`, on a terminal if `options` say so.
    fn start(account: &str, client: &Device, server: &Device, options: &[&str]) -> Self {
        let dir = server.dir.display();
        let config = format!(
            "HostKey {dir}/secret.key\nUsePAM yes\nAuthorizedKeysFile none\nAuthenticationMethods publickey\n\
             AuthorizedKeysCommandUser root\nMatch User team17\n\
             AuthorizedKeysCommand /usr/bin/env {PROGRAM} --dir {dir} authorized-keys --team {TEAM} %k\n\
             Match User operator\nAuthorizedKeysCommand /usr/bin/env echo {}\n",
            ssh_key(client)
        );
        let pam = format!(
            "auth required pam_permit.so\naccount required pam_permit.so\n\
             session required pam_exec.so {PROGRAM} --dir {dir} ssh-session --user team17\n"
        );
        let known_hosts = client.file("known_hosts", format!("server {}\n", ssh_key(server)));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ssh = Command::new("ssh")
            .args([
                "-F",
                "none",
                "-oBatchMode=yes",
                "-oIdentitiesOnly=yes",
                "-oHostKeyAlias=server",
                "-l",
                account,
            ])
            .args([
                format!("-oUserKnownHostsFile={known_hosts}"),
                format!("-i{}/secret.key", client.dir.display()),
            ])
            .args(options)
            .args([&format!("-p{}", listener.local_addr().unwrap().port()), "127.0.0.1", "cat"])
            .env_remove("SSH_AUTH_SOCK")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();

        let (link, own) = (
            OwnedFd::from(listener.accept().unwrap().0),
            tempfile::tempdir_in(&client.scratch).unwrap().keep(),
        );
        fs::create_dir(own.join("pam.d")).unwrap();
        for (name, text) in [("pam.d/sshd", &*pam), ("passwd", ACCOUNTS), ("sshd_config", &config)] {
            fs::write(own.join(name), text).unwrap();
        }
        let script = r#"mount --bind "$0/pam.d" /etc/pam.d; mount --bind "$0/passwd" /etc/passwd
            exec /usr/sbin/sshd -i -E "$0/log" -f "$0/sshd_config""#;
        let mut sshd = Command::new("unshare");
        sshd.args(["--mount", "--propagation=private", "sh", "-ec", script]).arg(own);
        let mut login =
            Self { ssh, sshd: sshd.stdin(link.try_clone().unwrap()).stdout(link).spawn().unwrap() };
        drop(sshd);
        assert!(login.answers(), "{account} was not let in");
        login
    }

    fn answers(&mut self) -> bool {
        let mut line = String::new();
        self.ssh.stdin.as_mut().unwrap().write_all(b"?\n").is_ok()
            && BufReader::new(self.ssh.stdout.as_mut().unwrap()).read_line(&mut line).is_ok()
            && line.starts_with('?')
    }

    fn has_ended(&mut self) -> bool {
        [&mut self.ssh, &mut self.sshd].into_iter().all(|process| process.try_wait().unwrap().is_some())
    }
}

impl Drop for Login {
    fn drop(&mut self) {
        _ = self.ssh.kill();
        _ = (self.ssh.wait(), self.sshd.wait());
    }
}

/// How many hooks are watching for that server.
fn watchers(server: &Device) -> usize {
    let line = format!("{}\0ssh-session\0", server.dir.display());
    let commands =
        fs::read_dir("/proc").unwrap().flatten().flat_map(|it| fs::read_to_string(it.path().join("cmdline")));
    commands.filter(|command| command.contains(&line)).count()
}

#[test]
#[ignore = "it needs sshd and root, and scripts/test-sshd runs it"]
fn a_revocation_ends_that_keys_logins_also_on_a_stale_server() {
    let root = Device::founder();
    let (depot, ana) = (root.member(), root.sponsor(&[], &["--team", TEAM, "--new-team"]));
    let ([ben, cai], outsider) = ([(); 2].map(|()| root.sponsor(&[], &["--team", TEAM])), Device::founder());
    let (hub, daemon) = (root.serve(), depot.serve());
    depot.meet(&hub);
    let mut of_ana = [&[][..], &["-tt"]].map(|options| Login::start("team17", &ana, &depot, options));
    let [mut of_ben, mut of_cai] = [&ben, &cai].map(|member| Login::start("team17", member, &depot, &[]));
    let mut of_operator = Login::start("operator", &outsider, &depot, &[]);
    assert_eq!(watchers(&depot), 4);

    root.ok(&["revoke", &ana.key(), "--yes"]);
    depot.meet(&hub);
    eventually(|| of_ana.iter_mut().all(Login::has_ended));

    // The restart ends nothing. The server is then stale, and hears only a datagram.
    drop(daemon);
    root.ok(&["revoke", &ben.key(), "--yes"]);
    let datagram = text(&root.ok(&["datagram", "make", &ben.key()])["datagram"]);
    let _daemon = depot.serve();
    assert!(of_ben.answers());
    depot.ok(&["datagram", "hear", &datagram]);
    eventually(|| of_ben.has_ended());
    depot.expect(STALE, &["check", &cai.key()]);
    assert!(of_cai.answers() && of_operator.answers());

    drop(of_cai);
    eventually(|| watchers(&depot) == 0);
}

#[test]
fn the_hook_fails_unless_pam_names_the_key_of_a_watched_account() {
    let (device, hook) = (Device::founder(), ["ssh-session", "--user", "team17"]);
    let exit = |user, methods| {
        let pam = [("PAM_TYPE", "open_session"), ("PAM_USER", user), ("SSH_AUTH_INFO_0", methods)];
        device.command(&hook).envs(pam).output().unwrap().status.code().unwrap()
    };
    assert_eq!(device.plain(&hook).exit, ERROR);
    assert_eq!([exit("team17", "password\n"), exit("operator", "password\n")], [ERROR, 0]);
}

#[test]
fn the_hook_fails_if_no_daemon_answers_in_its_folder_or_the_key_is_revoked() {
    let root = Device::founder();
    let member = root.member();
    let methods = format!("publickey {}\n", ssh_key(&member));
    let exit = || {
        let pam = [("PAM_TYPE", "open_session"), ("PAM_USER", "team17"), ("SSH_AUTH_INFO_0", &methods)];
        root.command(&["ssh-session", "--user", "team17"]).envs(pam).status().unwrap().code().unwrap()
    };
    assert_eq!(exit(), ERROR);
    root.ok(&["revoke", &member.key(), "--yes"]);
    let _daemon = root.serve();
    assert_eq!(exit(), NO);
}
