//! What the page needs besides the API. None of it is promised to other clients.
//!
//! To enroll, rescue, hand over or cosign, the console runs the command that does so. So each check and refusal is written
//! once, and the page only has to ask its questions first.

use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Router};
use meetsync::fact::{Key, Label, Role, Scope};
use meetsync::{MovePlan, Standing};
use meetsync_cli::api::{self, ApiError, ConsolePaired, ConsolePairing, ErrorCode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::endpoint::Endpoint;
use super::{local_addresses, restart, teams_of, tickets};
use crate::args::Join;
use crate::daemon::Node;
use crate::daemon::routes::plumbing::{Json, Reply, blocking, respond};

pub fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/console/invitation", get(tickets::invitation))
        .route("/console/pairing", post(pair))
        .route("/console/phone", get(addresses).post(open_for_phone))
        .route("/console/qr", post(tickets::draw))
        .route("/console/request", get(tickets::own_request))
        .route("/console/run", post(run))
        .route("/console/scan", post(tickets::scan))
        .route("/console/settings", get(settings))
        .route("/console/teams-of", post(teams_of::teams_of))
        .layer(DefaultBodyLimit::max(api::MAX_BODY_BYTES))
        .with_state(node)
}

async fn settings(State(node): State<Arc<Node>>) -> Reply {
    respond(&json!({ "demands_news": node.device.settings().news_within.is_some() }))
}

async fn addresses() -> Reply {
    respond(&json!({ "addresses": local_addresses() }))
}

#[derive(Deserialize)]
struct PhoneRequest {
    address: Ipv4Addr,
}

/// The new link expires no later than the one that asked for it, and a phone cannot let in another phone.
async fn open_for_phone(
    State(node): State<Arc<Node>>,
    Extension(endpoint): Extension<Arc<Endpoint>>,
    Json(PhoneRequest { address }): Json<PhoneRequest>,
) -> Reply {
    require_own_screen(&endpoint)?;
    let closing = endpoint.terms.lock().closing;
    respond(&node.console.open_beside(node.clone(), Some(address), closing)?)
}

async fn pair(
    State(node): State<Arc<Node>>,
    Extension(endpoint): Extension<Arc<Endpoint>>,
    Json(ConsolePairing { digits }): Json<ConsolePairing>,
) -> Reply {
    require_own_screen(&endpoint)?;
    node.console.pair(&digits)?;
    respond(&ConsolePaired { paired: true })
}

fn require_own_screen(endpoint: &Endpoint) -> Result<(), ApiError> {
    match endpoint.terms.lock().certificate {
        Some(_) => Err(ErrorCode::Forbidden.because("only the device itself can let a phone in")),
        None => Ok(()),
    }
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
enum ConsoleAction {
    Enroll {
        ticket: String,
        role: Role,
        label: Option<Label>,
        scope: Scope,
        team: Option<Scope>,
        new_team: bool,
        // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not
        // measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
        even_if_stale: bool,
        // Off by default, since the thief may be the one who asks. It gives a revoked tablet a new key (gain not
        // measured): use it only with the tablet in your hands. See
        // journal/bugs/bug-35-enroll-asks-nothing-for-a-known-key.md.
        even_if_revoked: bool,
    },
    Rescue {
        ticket: String,
        /// The plan that a person has agreed to, each risk by a tick.
        shown: MovePlan,
    },
    HandOver {
        ticket: String,
        leaver: Key,
        // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not
        // measured): use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
        even_if_stale: bool,
    },
    Petition {
        key: Key,
    },
    Cosign {
        ticket: String,
        even_if: Option<Standing>,
    },
    Export {
        keys: Vec<Key>,
    },
    Import {
        ticket: String,
    },
}

impl ConsoleAction {
    /// The command's arguments, and its input. A ticket is never an argument: that could name a file, and other
    /// users could read it.
    fn command(self) -> (Vec<String>, String) {
        let words = |line: &str| line.split(' ').map(String::from).collect::<Vec<_>>();
        match self {
            Self::Enroll { ticket, role, label, scope, team, new_team, even_if_stale, even_if_revoked } => {
                let mut line = words("enroll - --yes");
                line.extend(json!(role).as_str().map(|role| format!("--role={role}")));
                line.extend(label.map(|label| format!("--label={}", label.as_str())));
                line.push(format!("--scope={scope}"));
                line.push(team.map_or("--no-team".into(), |team| format!("--team={team}")));
                let flags = [
                    (new_team, "--new-team"),
                    (even_if_stale, "--even-if-stale"),
                    (even_if_revoked, "--even-if-revoked"),
                ];
                line.extend(flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag.into()));
                (line, ticket)
            }
            Self::Rescue { ticket, shown } => {
                let mut line = words("rescue - --yes");
                line.extend((!shown.risks.is_empty()).then(|| "--give-up-key".into()));
                line.push(format!("--shown={}", json!((Join::hash_of(&shown.subkeys), shown.risks))));
                (line, ticket)
            }
            Self::HandOver { ticket, leaver, even_if_stale } => {
                let mut line = words(&format!("handover consent - --from {leaver} --yes"));
                line.extend(even_if_stale.then(|| "--even-if-stale".into()));
                (line, ticket)
            }
            // Without --yes, this can only petition.
            Self::Petition { key } => (words(&format!("revoke {key}")), String::new()),
            Self::Cosign { ticket, even_if } => {
                let mut line = words("cosign - --yes");
                line.extend(
                    json!(even_if).as_str().map(|word| format!("--even-if={}", word.replace('_', "-"))),
                );
                (line, ticket)
            }
            Self::Export { keys } => {
                let named = keys.iter().map(|key| format!("--key={key}"));
                (words("export --urgent").into_iter().chain(named).collect(), String::new())
            }
            Self::Import { ticket } => (words("import - --yes"), ticket),
        }
    }
}

/// Responds with what the command prints with `--json`.
async fn run(
    State(node): State<Arc<Node>>,
    Extension(endpoint): Extension<Arc<Endpoint>>,
    Json(action): Json<ConsoleAction>,
) -> Reply {
    let printed = blocking(node, move |node| {
        let printed = match action {
            ConsoleAction::Rescue { .. } => node.console.keeping(&endpoint, || execute(node, action)),
            _ => execute(node, action),
        };
        printed.map_err(|error| ErrorCode::Failed.because(format!("the command could not be run: {error}")))
    });
    let printed = printed.await?;
    let status = if printed.get("error").is_some() { StatusCode::BAD_REQUEST } else { StatusCode::OK };
    Ok((status, axum::Json(printed)).into_response())
}

fn execute(node: &Node, action: ConsoleAction) -> io::Result<Value> {
    let (arguments, input) = action.command();
    // Find the program by name, as a restart does: after an upgrade, this process's own file is gone.
    let mut child = Command::new(std::env::args_os().next().unwrap_or_default())
        .args(["--json", "--dir"])
        .arg(node.folder.path())
        .args(arguments)
        .env_remove(restart::VARIABLE)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    // A command that has stopped reading says why.
    let _ = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
    Ok(serde_json::from_slice(&child.wait_with_output()?.stdout)?)
}
