//! `meetsync ssh-session` under a real sshd on loopback. Each sshd runs in a mount namespace of its own, with its own
//! accounts and PAM configuration, so the machine's are neither used nor changed.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::access::ssh_key;
use crate::harness::{Daemon, Device, ERROR, NO, STALE, eventually, text};

const TEAM: &str = "north/team-17";
const PROGRAM: &str = env!("CARGO_BIN_EXE_meetsync");
/// `team17` is for the team. `operator` is the other way in, with a key of its own.
const ACCOUNTS: &str = "root:x:0:0::/:/bin/sh\nsshd:x:54320:65534::/:/bin/false\n\
    team17:x:54321:65534::/:/bin/sh\noperator:x:54322:65534::/:/bin/sh\n";

struct Login {
    ssh: Child,
    sshd: Child,
    /// The sshd's own files.
    folder: PathBuf,
}

/// The manual's lines, for this program and server.
fn documented_pam(server: &Device) -> String {
    let lines = include_str!("../../../../docs/requests.md").lines().filter(|it| it.starts_with("session "));
    let lines = String::from_iter(lines.map(|line| format!("{line}\n"))).replace(" --syslog /dev/log", "");
    lines
        .replace("/usr/bin/meetsync", PROGRAM)
        .replace("/home/depot/.local/share/meetsync", server.dir.to_str().unwrap())
}

impl Login {
    /// It runs `cat`, on a terminal if `options` say so.
    fn start(account: &str, client: &Device, server: &Device, options: &[&str]) -> Self {
        let mut login = Self::attempt(account, client, server, options, &documented_pam(server), "cat");
        assert!(login.answers(), "{account} was not let in");
        login
    }

    fn attempt(
        account: &str,
        client: &Device,
        server: &Device,
        options: &[&str],
        hook: &str,
        command: &str,
    ) -> Self {
        let dir = server.dir.display();
        let config = format!(
            "HostKey {dir}/secret.key\nUsePAM yes\nAuthorizedKeysFile none\nAuthenticationMethods publickey\n\
             AuthorizedKeysCommandUser root\nMatch User team17\n\
             AuthorizedKeysCommand /usr/bin/env {PROGRAM} --dir {dir} authorized-keys --team {TEAM} %k\n\
             Match User operator\nAuthorizedKeysCommand /usr/bin/env echo {}\n",
            ssh_key(client)
        );
        let own = tempfile::tempdir_in(&client.scratch).unwrap().keep();
        let pam = format!(
            "auth required pam_permit.so\naccount required pam_permit.so\n{hook}session required pam_permit.so\n\
             session optional pam_exec.so type=close_session /bin/touch {}/closed\n",
            own.display()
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
            .args([&format!("-p{}", listener.local_addr().unwrap().port()), "127.0.0.1", command])
            .env_remove("SSH_AUTH_SOCK")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();

        let link = OwnedFd::from(listener.accept().unwrap().0);
        fs::create_dir(own.join("pam.d")).unwrap();
        for (name, text) in [("pam.d/sshd", &*pam), ("passwd", ACCOUNTS), ("sshd_config", &config)] {
            fs::write(own.join(name), text).unwrap();
        }
        let script = r#"mount --bind "$0/pam.d" /etc/pam.d; mount --bind "$0/passwd" /etc/passwd
            exec /usr/sbin/sshd -i -E "$0/log" -f "$0/sshd_config""#;
        let mut sshd = Command::new("unshare");
        sshd.args(["--mount", "--propagation=private", "sh", "-ec", script]).arg(&own);
        Self { ssh, sshd: sshd.stdin(link.try_clone().unwrap()).stdout(link).spawn().unwrap(), folder: own }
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

/// The processes whose command lines have these `words`.
fn processes_with(words: &str) -> Vec<Pid> {
    let all = fs::read_dir("/proc").unwrap().flatten();
    let found =
        all.filter(|it| fs::read_to_string(it.path().join("cmdline")).is_ok_and(|line| line.contains(words)));
    found.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)).collect()
}

/// The hooks that are watching for that server.
fn watchers(server: &Device) -> Vec<Pid> {
    processes_with(&format!("{}\0ssh-session\0", server.dir.display()))
}

/// A running server that lets in the team's two members.
struct Site {
    daemons: [Daemon; 2],
    root: Device,
    server: Device,
    members: [Device; 2],
}

impl Site {
    fn new() -> Self {
        let root = Device::founder();
        let members =
            [&["--team", TEAM, "--new-team"][..], &["--team", TEAM]].map(|terms| root.sponsor(&[], terms));
        let server = root.member();
        let daemons = [root.serve(), server.serve()];
        server.meet(&daemons[0]);
        Self { daemons, root, server, members }
    }

    fn revoke(&self, member: &Device) {
        self.root.ok(&["revoke", &member.key(), "--yes"]);
        self.server.meet(&self.daemons[0]);
    }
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
    assert_eq!(watchers(&depot).len(), 4);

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
    eventually(|| watchers(&depot).is_empty());
}

#[test]
#[ignore = "it needs sshd and root, and scripts/test-sshd runs it"]
fn a_member_is_watched_whatever_slip_the_list_of_accounts_has() {
    let site = Site::new();
    let Site { server, members: [member, _], .. } = &site;
    let mut logins = ["team17,team18", "team*", "taem17"].map(|users| {
        let hook = documented_pam(server).replace("--user team17", &format!("--user {users}"));
        Login::attempt("team17", member, server, &[], &hook, "cat")
    });
    assert!(logins.iter_mut().all(Login::answers));
    site.revoke(member);
    eventually(|| logins.iter_mut().all(Login::has_ended));
}

#[test]
#[ignore = "it needs sshd and root, and scripts/test-sshd runs it"]
fn a_login_ends_when_its_watcher_is_killed() {
    let site = Site::new();
    let Site { server, members: [member, _], .. } = &site;
    for signal in [Signal::TERM, Signal::KILL] {
        let mut login = Login::start("team17", member, server, &[]);
        let [watcher] = watchers(server)[..] else { panic!("one login has one watcher") };
        kill_process(watcher, signal).unwrap();
        eventually(|| login.has_ended());
        assert!(login.folder.join("closed").exists(), "PAM closes the session");
    }
}

#[test]
#[ignore = "it needs sshd and root, and scripts/test-sshd runs it"]
fn a_revocation_ends_that_keys_commands_without_a_terminal() {
    let (site, test) = (Site::new(), std::process::id());
    let Site { server, members: [thief, other], .. } = &site;
    // This shell outlasts `cat` and the connection, but not the test's process.
    let command =
        |member: &Device| format!("cat; while [ -e /proc/{test} ]; do sleep 1; done # {}", member.key());
    let shells = |member| processes_with(&format!("sh\0-c\0{}", command(member)));
    let mut logins = [thief, other].map(|member| {
        Login::attempt("team17", member, server, &[], &documented_pam(server), &command(member))
    });
    assert!(logins.iter_mut().all(Login::answers) && !shells(thief).is_empty());
    site.revoke(thief);
    eventually(|| logins[0].has_ended() && shells(thief).is_empty());
    assert!(logins[1].answers() && !shells(other).is_empty());
}

#[test]
#[ignore = "it needs sshd and root, and scripts/test-sshd runs it"]
fn the_documented_lines_refuse_only_the_team_if_the_program_is_gone_or_fails() {
    let site = Site::new();
    let Site { server, members: [member, _], .. } = &site;
    for program in [PROGRAM, "/nonexistent/meetsync", "/bin/false"] {
        let hook = documented_pam(server).replace(PROGRAM, program);
        let is_let_in = |account| Login::attempt(account, member, server, &[], &hook, "cat").answers();
        assert_eq!(["team17", "operator"].map(is_let_in), [program == PROGRAM, true]);
    }
}

#[test]
fn the_hook_fails_unless_pam_names_the_key_of_a_watched_account() {
    let (device, hook) = (Device::founder(), ["ssh-session", "--user", "team17,team18"]);
    let exit = |user, methods| {
        let pam = [("PAM_TYPE", "open_session"), ("PAM_USER", user), ("SSH_AUTH_INFO_0", methods)];
        device.command(&hook).envs(pam).output().unwrap().status.code().unwrap()
    };
    assert_eq!(device.plain(&hook).exit, ERROR);
    assert_eq!(["team17", "team18", "operator"].map(|user| exit(user, "password\n")), [ERROR, ERROR, 0]);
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
