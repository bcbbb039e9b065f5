//! The commands for signed requests, and `authorized-keys` for sshd.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::time::Duration;

use meetsync::fact::Scope;
use meetsync::{Denial, Device};
use meetsync_cli::api::{AccessQuery, Decision, Hex, NewChallenge, RecipientsQuery, ToSign, ToVerify};
use meetsync_cli::folder::AtPath;
use meetsync_cli::{Client, keys};

use super::{Context, describe};
use crate::args::{Sign, Verify, Who};
use crate::failure::{Exit, Failure, Result};
use crate::{input, output};

/// A daemon that hangs must not keep sshd from trying other ways to log in.
pub const SSHD_TIMEOUT: Duration = Duration::from_secs(10);

pub fn challenge(context: &Context) -> Result<Exit> {
    let challenge = daemon(context).challenge()?;
    context.output.result(&NewChallenge { challenge }, &challenge.to_string())?;
    Ok(Exit::Yes)
}

pub fn sign(context: &Context, asked: Sign) -> Result<Exit> {
    let Sign { body, verifier, challenge, team, carry, carry_bulletin } = asked;
    let (verifier, body) = (context.key(&verifier)?, Hex(read_body(&body)?));
    let signed =
        context.client()?.sign_request(&ToSign { verifier, challenge, team, body, carry, carry_bulletin })?;
    context.output.result(&signed, &hex::encode(&signed.request.0))?;
    Ok(Exit::Yes)
}

pub fn verify(
    context: &Context,
    Verify { signed, who: Who { team, need, news }, out }: Verify,
) -> Result<Exit> {
    let not_hex = || {
        Failure::usage(
            "that is not a signed request; give what `meetsync sign` printed, or a file with that or with an app's bytes",
        )
    };
    let request = Hex(input::hex_or_raw_bytes(&signed)?.ok_or_else(not_hex)?);
    output::check_can_write(out.as_deref())?;
    let decision =
        context.client()?.verify_request(&ToVerify { request, team, need, news_within: news.within })?;
    match &decision {
        Decision::Allowed { key, body, agreed, unrevoked_as_of } => {
            let (names, body) = (context.names(), body.as_ref().map_or(&[][..], |body| &body.0));
            if let Some(path) = out {
                output::write_new(&path, body)?;
            }
            let (signer, text) = (names.full_label(key), String::from_utf8_lossy(body));
            context.output.result(&decision, &format!("allowed\nsigner  {signer}\nbody    {text:?}"))?;
            context.output.advise(&describe::agreed(&names, *agreed));
            context.output.advise(&describe::clearance(*unrevoked_as_of, |signer| names.label(signer)));
            Ok(Exit::Yes)
        }
        Decision::Denied { why } => {
            context.output.result(&decision, &format!("denied: {why}")).map(|()| Exit::No)
        }
    }
}

/// `age` encrypts to whatever is printed, so nothing else is.
pub fn recipients(context: &Context, team: Scope, news_within: Option<Duration>) -> Result<Exit> {
    let found = context.client()?.recipients(&RecipientsQuery { team: team.clone(), news_within })?;
    if context.output.json || !found.keys.is_empty() {
        context.output.result(&found, &found.recipients.join("\n"))?;
    }
    context.output.advise(&match found.keys.len() {
        0 => format!("No key may act for {team}. See `meetsync roster show {team}`."),
        all => format!(
            "{} may act for {team} now. Make this list anew for each file.",
            describe::count(all as u64, "listed key")
        ),
    });
    Ok(Exit::of(!found.keys.is_empty()))
}

/// sshd accepts whatever key is printed, so only a yes prints anything.
pub fn authorized_keys(
    context: &Context,
    Who { team, need, news }: Who,
    syslog: Option<&Path>,
    offered: &str,
) -> Result<Exit> {
    // sshd gives the key alone. A person who asks why a login failed gives the line of `meetsync key --ssh`.
    let offered = offered.strip_prefix("ssh-ed25519 ").unwrap_or(offered);
    let Some(key) = keys::from_ssh_public(&format!("ssh-ed25519 {offered}")) else {
        if context.output.json {
            context.output.result(&Decision::Denied { why: Denial::Unknown }, "")?;
        }
        context.output.advise("denied: that is not an Ed25519 key");
        return Ok(Exit::No);
    };
    let query = AccessQuery { key, team, need, news_within: news.within };
    let decision = daemon(context).with_timeout(SSHD_TIMEOUT).check_access(&query);
    let in_words = match &decision {
        Ok(Decision::Allowed { unrevoked_as_of, .. }) => {
            format!("allowed. {}", describe::clearance(*unrevoked_as_of, |signer| format!("{signer:.8}")))
        }
        Ok(Decision::Denied { why }) => format!("denied: {why}"),
        Err(error) => format!("no answer: {error}"),
    };
    // A log that is down or full must not lock anybody out.
    if let Some(Err(error)) =
        syslog.map(|socket| log(socket, &format!("{key} for {}: {in_words}", query.team)))
    {
        context.output.advise(&format!("could not write to the log: {error}"));
    }
    match decision? {
        yes @ Decision::Allowed { .. } => {
            context.output.advise(&in_words);
            context.output.result(&yes, &keys::ssh_public(&key)).map(|()| Exit::Yes)
        }
        no @ Decision::Denied { .. } => {
            if context.output.json {
                context.output.result(&no, "")?;
            }
            context.output.advise(&in_words);
            Ok(Exit::No)
        }
    }
}

/// Sends one line to syslog (RFC 3164), with the facility and the level of sshd's own.
pub fn log(socket: &Path, line: &str) -> io::Result<()> {
    const AUTH_INFO: u8 = 4 * 8 + 6;
    let sender = UnixDatagram::unbound()?;
    sender.set_nonblocking(true)?;
    let message = format!("<{AUTH_INFO}>meetsync[{}]: {line}", std::process::id());
    sender.send_to(message.as_bytes(), socket).map(drop)
}

/// A client of the running daemon only. A device that this command opened itself would be stale, and would
/// forget its challenges. Nor should a stranger at sshd's port be able to take the folder's lock.
pub fn daemon(context: &Context) -> Client {
    Client::new(context.folder.path())
}

fn read_body(path: &Path) -> Result<Vec<u8>> {
    let source: Box<dyn Read> =
        if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path).at(path)?) };
    let mut body = Vec::new();
    source.take(Device::MAX_REQUEST_BODY_BYTES as u64 + 1).read_to_end(&mut body).at(path)?;
    if body.len() > Device::MAX_REQUEST_BODY_BYTES {
        return Err(Failure::usage("a request's body holds at most 8 KiB; sign a hash of the file instead"));
    }
    Ok(body)
}
