//! The guards against a slip are in the library, and so in the daemon. After an upgrade the old daemon may still run. It
//! would sign what this release refuses, and a command would take the missing refusal for an all-clear.

use meetsync_cli::{Client, ClientError};

use crate::args::{Command, Deputy, Handover, RosterCommand};
use crate::failure::{Failure, Result};

const OWN: &str = env!("CARGO_PKG_VERSION");

/// Whether the command can let a key in, or takes the operator's word. Nothing that revokes, carries news or asks a
/// question may wait for a restart.
pub fn matters_to(command: &Command) -> bool {
    matches!(
        command,
        Command::Enroll(_)
            | Command::EnrollAll(_)
            | Command::Roster(
                RosterCommand::Sign { .. } | RosterCommand::Add { .. } | RosterCommand::Remove(_)
            )
            | Command::Handover(Handover::Consent(_) | Handover::Accept(_) | Handover::Recover(_))
            | Command::Deputy(Deputy::Consent(_) | Deputy::Accept(_))
            | Command::DeclareCurrent { .. }
    )
}

pub fn require_own(daemon: &mut Client) -> Result<()> {
    // Every release has this, and it needs no store.
    let version = daemon.openapi()?["info"]["version"].clone();
    let running: String = serde_json::from_value(version).map_err(ClientError::Unreadable)?;
    if running == OWN {
        return Ok(());
    }
    Err(Failure::Usage(format!(
        "nothing was done, since the daemon is of release {running} and this program is of {OWN}; restart the daemon, \
         and run this again"
    )))
}
