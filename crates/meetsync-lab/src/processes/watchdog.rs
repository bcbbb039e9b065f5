//! Cleans up after the lab even if that is killed outright, and even if some nodes are paused.
//!
//! All nodes are in one process group. A shell outside that group, and out of reach of the terminal's Ctrl-C,
//! reads a pipe that only the lab holds open. When the pipe closes it kills the group and deletes the folders.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A process that is dying may still make a file, hence the second try.
const CLEAN_UP: &str = r#"trap '' HUP INT TERM; read _; kill -s KILL -- "-$1"; [ -z "$2" ] || rm -rf "$2" || { sleep 2; rm -rf "$2"; }"#;

pub struct Watchdog {
    /// Keeps the group in being while no node runs.
    leader: Child,
    cleaner: Child,
}

impl Watchdog {
    pub fn start(folder: Option<&Path>) -> io::Result<Self> {
        let leader = shell("read _").spawn()?;
        let cleaner = shell(CLEAN_UP).arg(leader.id().to_string()).args(folder).spawn()?;
        Ok(Self { leader, cleaner })
    }

    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.leader.id() as i32);
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Waiting closes the pipe first. If it fails, the cleaner still runs when the lab exits.
        self.cleaner.wait().ok();
        self.leader.wait().ok();
    }
}

fn shell(script: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", script, "meetsync-lab-watchdog"]).process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell
}
