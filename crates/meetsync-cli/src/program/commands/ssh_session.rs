//! `ssh-session`, a hook for `pam_exec` that ends an SSH connection once its key is revoked or cut off.
//!
//! PAM waits for the hook, so that starts this program again as a watcher, and returns. The watcher runs as root, out of the
//! reach of whoever logs in. Its standard input is a pidfd of the connection's sshd, so it never signals another process.

use std::env;
use std::path::Path;

use meetsync::fact::Key;
use meetsync_cli::keys;

use super::{Context, access};
use crate::failure::{Exit, Failure, Result};

/// Set for the watcher.
const WATCHING: &str = "MEETSYNC_WATCHING_SSHD";

/// A failure makes PAM refuse the session, so no login of these `users` goes unwatched.
pub fn ssh_session(context: &Context, users: &[String], syslog: Option<&Path>) -> Result<Exit> {
    let (Ok(stage), Ok(user)) = (env::var("PAM_TYPE"), env::var("PAM_USER")) else {
        return Err(Failure::usage(
            "only pam_exec runs this command, from a `session` line in /etc/pam.d/sshd",
        ));
    };
    if stage != "open_session" || !users.contains(&user) {
        return Ok(Exit::Yes);
    }
    let keys = keys_in(&env::var("SSH_AUTH_INFO_0").unwrap_or_default());
    if keys.is_empty() {
        return Err(Failure::Usage(format!(
            "sshd names no Ed25519 key for this login of {user}; give --user only accounts that `authorized-keys` decides"
        )));
    }
    if env::var_os(WATCHING).is_some() {
        return watch(context, &keys, syslog).map(|()| Exit::Yes).map_err(Failure::System);
    }
    // The watcher waits for a daemon that is down. Given the wrong folder, it would wait for ever and end nothing.
    let mut daemon = access::daemon(context).with_timeout(access::SSHD_TIMEOUT);
    for key in keys {
        if daemon.must_disconnect(key)? {
            return Ok(Exit::No);
        }
    }
    sshd::start_watcher().map(|()| Exit::Yes).map_err(Failure::System)
}

/// sshd gives one line for each method that succeeded, such as `publickey ssh-ed25519 AAAA...`.
fn keys_in(methods: &str) -> Vec<Key> {
    methods.lines().filter_map(|line| keys::from_ssh_public(line.strip_prefix("publickey ")?)).collect()
}

fn watch(context: &Context, keys: &[Key], syslog: Option<&Path>) -> std::io::Result<()> {
    while sshd::lasts_another_second()? {
        // While the daemon is down or cannot tell, the connection stays, or each restart would end them all.
        let mut daemon = access::daemon(context).with_timeout(access::SSHD_TIMEOUT);
        if let Some(key) = keys.iter().find(|key| matches!(daemon.must_disconnect(**key), Ok(true))) {
            sshd::terminate()?;
            let line = format!("{key} is revoked or cut off: ended its SSH connection");
            return syslog.map_or(Ok(()), |socket| access::log(socket, &line));
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
mod sshd {
    use std::io;
    use std::os::unix::process::CommandExt;
    use std::process::{Command, Stdio};

    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    use rustix::process::{PidfdFlags, Signal, getppid, pidfd_open, pidfd_send_signal};
    use rustix::stdio::stdin;

    /// `pam_exec` runs the hook as a child of the connection's privileged sshd.
    pub fn start_watcher() -> io::Result<()> {
        let parent = getppid().ok_or(io::ErrorKind::NotFound)?;
        let pidfd = pidfd_open(parent, PidfdFlags::empty())?;
        if getppid() != Some(parent) {
            return Err(io::Error::other("the connection's sshd has ended"));
        }
        let mut watcher = Command::new(std::env::current_exe()?);
        watcher.args(std::env::args_os().skip(1)).env(super::WATCHING, "1").process_group(0);
        watcher.stdin(pidfd).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
    }

    pub fn lasts_another_second() -> io::Result<bool> {
        let (pidfd, second) = (stdin(), Timespec { tv_sec: 1, tv_nsec: 0 });
        Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&second)))? == 0)
    }

    /// sshd passes the signal on to its unprivileged child, which holds the connection, and then closes the PAM session.
    pub fn terminate() -> io::Result<()> {
        Ok(pidfd_send_signal(stdin(), Signal::TERM)?)
    }
}

#[cfg(not(target_os = "linux"))]
mod sshd {
    use std::io;

    pub fn start_watcher() -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "`ssh-session` needs Linux"))
    }

    pub fn lasts_another_second() -> io::Result<bool> {
        start_watcher().map(|()| false)
    }

    pub use start_watcher as terminate;
}
