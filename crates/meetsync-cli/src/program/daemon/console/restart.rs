//! A rescue restarts the daemon with a new key, and the page that asked for it must then show the request.
//!
//! So its endpoint is handed to the new daemon: the socket as standard input, as inetd would, and the secrets
//! in the environment, which only this user can read. The port is never free for another user to take
//! meanwhile.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Command;
use std::sync::Arc;

use super::Console;
use super::endpoint::Endpoint;
use crate::daemon::Node;

pub const VARIABLE: &str = "MEETSYNC_KEPT_CONSOLE";

pub struct Kept {
    socket: OwnedFd,
    terms: String,
}

impl Console {
    /// If the daemon restarts during `work`, `endpoint` stays open.
    pub(super) fn keeping<T>(
        &self,
        endpoint: &Endpoint,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let terms = serde_json::to_string(&*endpoint.terms.lock())?;
        *self.kept.lock() = Some(Kept { socket: endpoint.listener.as_fd().try_clone_to_owned()?, terms });
        let result = work();
        *self.kept.lock() = None;
        result
    }

    pub fn hand_over(&self, daemon: &mut Command) {
        match self.kept.lock().take() {
            Some(Kept { socket, terms }) => daemon.stdin(socket).env(VARIABLE, terms),
            None => daemon.env_remove(VARIABLE),
        };
    }

    /// Opens the endpoint that the last daemon handed over, if it did.
    pub fn take_over(&self, node: Arc<Node>) -> io::Result<()> {
        let Ok(terms) = std::env::var(VARIABLE) else { return Ok(()) };
        let socket = io::stdin().as_fd().try_clone_to_owned()?;
        // Or the port would outlast the endpoint.
        rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
        self.serve(node, socket.into(), serde_json::from_str(&terms)?)
    }
}
