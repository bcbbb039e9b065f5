//! Founding a network, and joining one: invite, join, enroll, accept.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Charter, Consent, Fact, Guardians, Key, SecretKey, Signer};
use meetsync::platform::{Clock, Entropy, MemoryDisk, SystemClock, SystemEntropy};
use meetsync::trust::Standing;
use meetsync::{Device, Platform, Settings};
use meetsync_cli::api::EnrollRequest;
use meetsync_cli::folder::AtPath;
use meetsync_cli::{Config, Credentials, DeviceFolder, FolderError};
use serde_json::json;

use super::{Context, describe};
use crate::args::Enroll;
use crate::failure::{Failure, Result};
use crate::output::Exit;
use crate::ticket::{Invitation, Request, Ticket, Welcome};

pub fn key(context: &Context) -> Result<Exit> {
    let key = own_secret(&context.folder)?.key();
    context.output.result(&json!({ "key": key }), &key.to_string())?;
    Ok(Exit::Yes)
}

pub fn found(Context { folder, output, .. }: &Context, roots: Vec<Key>, quorum: Option<u8>) -> Result<Exit> {
    let secret = own_secret(folder)?;
    let _lock = folder.lock()?;
    if folder.credentials()?.is_some() {
        return Err(Failure::usage("this device is in a network already; give --dir a new folder"));
    }
    let key = secret.key();
    let others = roots.iter().filter(|root| **root != key).unique().count();
    let charter = Charter::new(roots.into_iter().chain([key]), quorum.unwrap_or(majority(others)));
    let credentials = Credentials { charter: charter.sign(&secret, SystemClock.date())?, chain: Vec::new() };
    // The store first: credentials without it would make a founder who waits for ever to catch up.
    let platform = Platform::system(&folder.store()).at(&folder.store())?;
    Device::found(platform, credentials.clone().identity(secret), folder.config()?.settings())?;
    folder.write_credentials(&credentials)?;

    let network = credentials.charter.id();
    let welcome = Welcome { credentials: credentials.encode() }.to_text();
    let value = json!({ "network": network, "key": key, "welcome": welcome });
    let summary = format!("Founded the network {network}\nThis device is its root {key}");
    if others == 0 {
        output.result(&value, &summary)?;
        output
            .advise("Next: `meetsync invite` brings in another device, and `meetsync serve` runs this one.");
    } else {
        output.advise(&format!("{summary}\nOn each of the other roots, run `meetsync accept` with this:"));
        output.result(&value, &welcome)?;
    }
    Ok(Exit::Yes)
}

pub fn invite(Context { folder, output, .. }: &Context) -> Result<Exit> {
    let identity = folder.identity()?;
    let (network, sponsor) = (identity.charter.id(), identity.signer.key());
    let invitation = Invitation { network, sponsor }.to_text();
    output.advise("On each device that is to join, run `meetsync join` with this:");
    output
        .result(&json!({ "network": network, "sponsor": sponsor, "invitation": invitation }), &invitation)?;
    Ok(Exit::Yes)
}

pub fn join(context: &Context, invitation: &str, guardians: Vec<Key>, quorum: Option<u8>) -> Result<Exit> {
    let invitation = Invitation::read(invitation)?;
    let Invitation { network, sponsor } = invitation;
    let secret = own_secret(&context.folder)?;
    if context.folder.credentials()?.is_some_and(|held| held.charter.id() != network) {
        return Err(in_another_network());
    }
    let quorum = quorum.unwrap_or(majority(guardians.iter().unique().count()));
    let consent = Consent::sign(&secret, network, sponsor, Guardians::new(guardians, quorum))?;

    let (key, request) = (secret.key(), Request { invitation, consent: consent.clone() }.to_text());
    context.output.advise(&format!(
        "This device's key is {key}\nOn the sponsor's device ({sponsor:.8}), run `meetsync enroll` with this:"
    ));
    context.output.result(&json!({ "key": key, "consent": consent, "request": request }), &request)?;
    Ok(Exit::Yes)
}

pub fn enroll(
    context: &Context,
    Enroll { request, role, scope, even_if_stale, yes }: Enroll,
) -> Result<Exit> {
    let Request { invitation, consent } = Request::read(&request)?;
    let identity = context.folder.identity()?;
    if (invitation.network, invitation.sponsor) != (identity.charter.id(), identity.signer.key()) {
        return Err(Failure::Usage(format!(
            "the request is for the sponsor {:.8}; take it there, or answer this device's `meetsync invite`",
            invitation.sponsor
        )));
    }
    let (key, guardians) = (consent.key, &consent.guardians);
    if !yes {
        let guardians = guardians.keys.iter().map(|key| format!("\n  with the guardian {key}")).join("");
        context
            .output
            .confirm(&format!("Enroll {key}{guardians}\nIs that the key on the other device's screen?"))?;
    }
    let enrolled = context.client()?.enroll(&EnrollRequest { consent, role, scope, even_if_stale });
    let enrolled = enrolled.map_err(|error| describe::offer_override(context, error))?;

    let welcome = welcome_text(&enrolled.credentials);
    let summary = describe::body(&enrolled.enrollment.body);
    context.output.advise(&format!("Signed: {summary}\nOn that device, run `meetsync accept` with this:"));
    context.output.result(&json!({ "enrollment": enrolled.enrollment, "welcome": welcome }), &welcome)?;
    Ok(Exit::Yes)
}

pub fn welcome(context: &Context, key: Key) -> Result<Exit> {
    let welcome = welcome_text(&context.client()?.credentials(key)?);
    context.output.result(&json!({ "welcome": welcome }), &welcome)?;
    Ok(Exit::Yes)
}

pub fn accept(context: &Context, welcome: &str) -> Result<Exit> {
    let folder = &context.folder;
    let (welcome, secret) = (Welcome::read(welcome)?, folder.secret()?);
    let credentials = Credentials::decode(&welcome.credentials)
        .filter(|credentials| vouches_for(credentials, &secret))
        .ok_or_else(|| {
            Failure::usage(
                "this welcome does not enroll this device's key; ask for the one made from its request",
            )
        })?;
    match folder.credentials()? {
        Some(held) if held.charter != credentials.charter => return Err(in_another_network()),
        Some(_) => {}
        None => {
            let _lock = folder.lock()?;
            folder.write_credentials(&credentials)?;
        }
    }
    // A device that is in the network already takes a second chain as it takes any facts.
    let mut client = context.client()?;
    let all_taken = client.add_facts(&credentials.chain)?.iter().all(|result| result.fate.is_acknowledged());
    if !all_taken {
        return Err(meetsync::Error::DiskFull.into());
    }

    let status = client.status()?.device;
    let (network, key, standing) = (status.network, status.key, status.standing);
    let text =
        format!("This device is in the network {network}\nIts key is {}.", describe::standing(standing));
    context.output.result(&json!({ "network": network, "key": key, "standing": standing }), &text)?;
    if !status.caught_up {
        context.output.advise("Next: run `meetsync serve`, and catch up with `meetsync meet HOST:PORT`.");
    }
    Ok(Exit::of(standing == Standing::Trusted))
}

/// Whether a device with nothing but these credentials would trust its own key. It is tried on one in memory,
/// so that a bad welcome leaves no trace.
fn vouches_for(credentials: &Credentials, secret: &SecretKey) -> bool {
    let platform = Platform::on(Arc::new(MemoryDisk::default()));
    Device::open(platform, credentials.clone().identity(secret.clone()), Settings::default()).is_ok_and(
        |device| {
            device.status().is_ok_and(|status| status.standing == Standing::Trusted)
                && credentials.chain.iter().all(|fact| matches!(device.fact(&fact.id()), Ok(Some(_))))
        },
    )
}

/// The folder's key. If there is no device there yet, this makes one.
fn own_secret(folder: &DeviceFolder) -> Result<SecretKey> {
    match folder.secret() {
        Err(FolderError::NoKey(_)) => {
            let secret = SecretKey::from_seed(SystemEntropy.seed().map_err(Failure::System)?);
            DeviceFolder::create_unjoined(folder.path(), &secret, &Config::default())?;
            Ok(secret)
        }
        secret => Ok(secret?),
    }
}

fn welcome_text(credentials: &[Fact]) -> String {
    Welcome { credentials: meetsync::fact::file::encode(credentials) }.to_text()
}

fn majority(of: usize) -> u8 {
    if of == 0 { 0 } else { (of / 2 + 1).try_into().unwrap_or(u8::MAX) }
}

fn in_another_network() -> Failure {
    Failure::usage("this device is in another network; give --dir a new folder to join this one")
}
