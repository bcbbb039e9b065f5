//! A command's exit code, and the reasons why it can fail.

use std::io;

use meetsync::ticket::{Cosigned, Invitation, Petition, Request, Ticket, TicketError, Welcome};
use meetsync_admin::bundle::Paper;
use meetsync_cli::api::{ApiError, ErrorBody, ErrorCode};
use meetsync_cli::{ClientError, FolderError};
use serde_json::{Value, json};

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Yes = 0,
    No = 1,
    /// Also what clap gives for a bad command line.
    Error = 2,
    Stale = 3,
}

impl Exit {
    pub fn of(yes: bool) -> Self {
        if yes { Self::Yes } else { Self::No }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The command cannot be done as it was given. The text says why, and what to do instead.
    #[error("{0}")]
    Usage(String),
    #[error("nothing was done; run it again and answer y to go ahead")]
    Declined,
    /// It holds the question that a person would have been asked.
    #[error("nothing was done, since there is nobody to ask. To answer yes to this, add --yes:\n{0}")]
    Unconfirmed(String),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("cannot listen on {0}: {1}; choose another address with --listen, or in config.toml")]
    Listen(meetsync_cli::Address, #[source] io::Error),
    #[error(
        "the system refused something that meetsync needs ({0}); check its limits on memory, files and disk, and try again"
    )]
    System(#[source] io::Error),
}

impl Failure {
    pub fn usage(text: impl Into<String>) -> Self {
        Self::Usage(text.into())
    }

    pub fn exit(&self) -> Exit {
        match self {
            Self::Client(error) if error.code() == Some(ErrorCode::Stale) => Exit::Stale,
            _ => Exit::Error,
        }
    }

    /// In the shape of the API's errors, with a few more codes.
    pub fn to_json(&self) -> Value {
        let code = match self {
            Self::Client(ClientError::Api(error)) => return json!(ErrorBody { error: error.clone() }),
            Self::Client(_) => "no_answer",
            Self::Usage(_) => "usage",
            Self::Declined => "declined",
            Self::Unconfirmed(_) => "unconfirmed",
            Self::Folder(FolderError::InUse(_)) => "in_use",
            Self::Folder(FolderError::Locked(_)) => "key_locked",
            Self::Folder(_) => "bad_folder",
            Self::Listen(..) | Self::System(_) => "failed",
        };
        json!({ "error": { "code": code, "message": self.to_string() } })
    }
}

impl From<meetsync::Error> for Failure {
    fn from(error: meetsync::Error) -> Self {
        Self::Client(ApiError::from(error).into())
    }
}

impl From<meetsync::fact::SignError> for Failure {
    fn from(error: meetsync::fact::SignError) -> Self {
        meetsync::Error::from(error).into()
    }
}

impl From<TicketError> for Failure {
    fn from(error: TicketError) -> Self {
        let TicketError::WrongKind { kind, given } = &error else { return Self::Usage(error.to_string()) };
        let given =
            given.as_ref().map(|given| format!(", not a `meetsync-{given:.20}:` text")).unwrap_or_default();
        let command = command_that_prints(kind);
        Self::Usage(format!("this needs the `meetsync-{kind}:` text that `meetsync {command}` makes{given}"))
    }
}

fn command_that_prints(ticket_kind: &str) -> &'static str {
    match ticket_kind {
        Invitation::KIND => "invite",
        Request::KIND => "join",
        Welcome::KIND => "enroll",
        Petition::KIND => "revoke",
        Cosigned::KIND => "cosign",
        Paper::KIND => "revoke --for-later",
        _ => "export --urgent",
    }
}
