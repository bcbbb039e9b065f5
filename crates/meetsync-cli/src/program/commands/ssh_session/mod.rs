//! `ssh-session`, a hook for `pam_exec` that ends an SSH connection once its key is revoked or cut off.
//!
//! PAM waits for the hook, so that starts this program again as a watcher, and returns. The watcher runs as root, out of the
//! reach of whoever logs in.

#[cfg_attr(not(target_os = "linux"), path = "unsupported.rs")]
mod sshd;

use std::path::Path;
use std::process::Command;
use std::{env, io};

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync_cli::api::Answer;
use meetsync_cli::keys;

use super::{Context, access};
use crate::failure::{Exit, Failure, Result};

/// Set for the watcher, to the keys that it watches.
const WATCHING: &str = "MEETSYNC_WATCHED_KEYS";

/// A failure makes PAM refuse the session, so no login of these `users` goes unwatched.
pub fn ssh_session(context: &Context, users: &[String], syslog: Option<&Path>) -> Result<Exit> {
    let (Ok(stage), Ok(user)) = (env::var("PAM_TYPE"), env::var("PAM_USER")) else {
        return Err(Failure::usage(
            "only pam_exec runs this command, from a `session` line in /etc/pam.d/sshd",
        ));
    };
    if stage != "open_session" {
        return Ok(Exit::Yes);
    }
    if let Ok(keys) = env::var(WATCHING) {
        return watch(context, &keys_in(&keys), syslog).map(|()| Exit::Yes).map_err(Failure::System);
    }
    let mut keys = keys_in(&env::var("SSH_AUTH_INFO_0").unwrap_or_default());
    let mut daemon = access::daemon(context).with_timeout(access::SSHD_TIMEOUT);
    if !users.contains(&user) {
        // A slip in `users` must not leave a member unwatched. But this may be the operator's way in, so nothing refuses it.
        keys.retain(|key| daemon.check(*key, None).is_ok_and(Answer::is_yes));
        if !keys.is_empty() {
            _ = start_watcher(&keys);
        }
        return Ok(Exit::Yes);
    }
    if keys.is_empty() {
        return Err(Failure::Usage(format!(
            "sshd names no Ed25519 key for this login of {user}; give --user only accounts that `authorized-keys` decides"
        )));
    }
    // The watcher waits for a daemon that is down. Given the wrong folder, it would wait for ever and end nothing.
    for key in &keys {
        if daemon.must_disconnect(*key)? {
            return Ok(Exit::No);
        }
    }
    start_watcher(&keys).map(|()| Exit::Yes).map_err(Failure::System)
}

fn start_watcher(keys: &[Key]) -> io::Result<()> {
    let methods = keys.iter().map(|key| format!("publickey {}", keys::ssh_public(key))).join("\n");
    sshd::start_watcher(Command::new(env::current_exe()?).args(env::args_os().skip(1)).env(WATCHING, methods))
}

/// sshd gives one line for each method that succeeded, such as `publickey ssh-ed25519 AAAA...`.
fn keys_in(methods: &str) -> Vec<Key> {
    methods.lines().filter_map(|line| keys::from_ssh_public(line.strip_prefix("publickey ")?)).collect()
}

fn watch(context: &Context, keys: &[Key], syslog: Option<&Path>) -> io::Result<()> {
    while sshd::lasts_another_second()? {
        // While the daemon is down or cannot tell, the connection stays, or each restart would end them all.
        let mut daemon = access::daemon(context).with_timeout(access::SSHD_TIMEOUT);
        if let Some(key) = keys.iter().find(|key| matches!(daemon.must_disconnect(**key), Ok(true))) {
            sshd::hang_up()?;
            let line = format!("{key} is revoked or cut off: ended its SSH connection");
            return syslog.map_or(Ok(()), |socket| access::log(socket, &line));
        }
    }
    Ok(())
}
