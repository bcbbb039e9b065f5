//! Founding a network, inviting others to it, and welcomes.

use itertools::Itertools;
use meetsync::fact::{Charter, Fact, Guardians, MembersSecret, Role};
use meetsync::platform::{Clock, Entropy, SystemClock, SystemEntropy};
use meetsync::ticket::{Invitation, Ticket, Welcome};
use meetsync::{CallerError, Device, Standing};
use meetsync_cli::Credentials;
use serde_json::json;

use super::{Context, describe, own_key};
use crate::args::{Carry, ChosenGuardians, KeyName};
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn found(context: &Context, roots: &[KeyName], quorum: Option<u8>, carry: &Carry) -> Result<Exit> {
    let (Context { folder, output, .. }, roots) = (context, context.keys(roots)?);
    let key = own_key::made_if_missing(folder)?;
    let _lock = folder.lock()?;
    if folder.credentials()?.is_some() {
        return Err(Failure::usage("this device is in a network already; give --dir a new folder"));
    }
    let signer = folder.signer()?;
    let others = roots.into_iter().filter(|root| *root != key).unique().collect_vec();
    let members_secret = MembersSecret::from_bytes(SystemEntropy.seed().map_err(Failure::System)?);
    let quorum = quorum.unwrap_or(majority(others.len()));
    let charter = Charter::new(others.iter().copied().chain([key]), quorum, &members_secret)
        .sign(&*signer, SystemClock.date())?;
    let credentials = Credentials { charter, chain: Vec::new(), members_secret: Some(members_secret) };
    if let Some(aside) = folder.clear_unfounded_store()? {
        output.advise(&format!("A store that was here without credentials is now in {}.", aside.display()));
    }
    // The store first: credentials without it would make a founder who waits for ever to catch up.
    let platform = folder.platform()?;
    Device::found(
        platform,
        credentials.clone().identity(signer),
        folder.config_despite_mistakes().settings(),
    )?;
    folder.write_credentials(&credentials)?;
    folder.unmark_fresh()?;

    let network = credentials.charter.id();
    let welcome = Welcome::new(&credentials, &others).to_text();
    let value = json!({ "network": network, "key": key, "welcome": welcome });
    let summary = format!("Founded the network {network}\nThis device is its root {key}");
    if others.is_empty() {
        output.result(&value, &summary)?;
        output
            .advise("Next: `meetsync invite` brings in another device, and `meetsync serve` runs this one.");
    } else {
        output.advise(&format!("{summary}\nOn each of the other roots, run `meetsync accept` with this:"));
        output.ticket(&value, &welcome, carry)?;
    }
    Ok(Exit::Yes)
}

pub fn invite(context: &Context, guardians: &ChosenGuardians, carry: &Carry) -> Result<Exit> {
    let (identity, guardians) = (context.folder.identity()?, resolve(context, guardians)?);
    if !guardians.keys.is_empty() {
        for guardian in context.client()?.summaries(&guardians.keys)? {
            guardian.standing.check_may_guard(guardian.key)?;
        }
    }
    let (network, sponsor) = (identity.charter.id(), identity.signer.key());
    let invitation = Invitation::new(&identity.charter, &*identity.signer, guardians)?.to_text();
    context
        .output
        .advise("On each new device run `meetsync join` with this, and on a cut-off one `meetsync rescue`:");
    let value = json!({ "network": network, "sponsor": sponsor, "invitation": invitation });
    context.output.ticket(&value, &invitation, carry)?;
    Ok(Exit::Yes)
}

pub fn resolve(context: &Context, ChosenGuardians { keys, quorum }: &ChosenGuardians) -> Result<Guardians> {
    let keys = context.keys(keys)?;
    let quorum = quorum.unwrap_or(majority(keys.iter().unique().count()));
    Ok(Guardians::new(keys, quorum))
}

pub fn welcome(context: &Context, key: &KeyName, carry: &Carry) -> Result<Exit> {
    let key = context.key(key)?;
    let welcome = context.client()?.welcome(key)?;
    context.output.advise("On that device, run `meetsync accept` with this:");
    context.output.ticket(&json!({ "welcome": welcome }), &welcome, carry)?;
    Ok(Exit::Yes)
}

pub fn accept(context: &Context, welcome: &str) -> Result<Exit> {
    let folder = &context.folder;
    let welcome = input::ticket::<Welcome>(welcome)?;
    let credentials = welcome.credentials_for(folder.signer()?)?;
    match folder.credentials()? {
        Some(held) if held.charter != credentials.charter => {
            return Err(Failure::usage(
                "this device is in another network; give --dir a new folder to join this one",
            ));
        }
        Some(_) => {}
        None => {
            let _lock = folder.lock()?;
            folder.write_credentials(&credentials)?;
        }
    }
    // A device that is in the network already may be running, and keeps its credentials itself.
    let mut client = context.client()?;
    client.accept(welcome.to_text())?;

    let status = client.status()?.device;
    let (network, key, standing) = (status.network, status.key, status.standing);
    let text =
        format!("This device is in the network {network}\nIts key is {}.", describe::standing(standing));
    context.output.result(&json!({ "network": network, "key": key, "standing": standing }), &text)?;
    let own = credentials.chain.last().and_then(Fact::as_enrollment);
    if let Some(own) = own
        && !status.keep.is_empty()
        && !status.keep.iter().any(|kept| kept.holds(&own.scope))
    {
        context.output.advise(&format!("TAKE CARE: {}.", CallerError::OwnScopeNotKept(own.scope.clone())));
    }
    let is_subkey = own.is_some_and(|own| own.role == Role::Subkey);
    // With `--json` no advice is printed, and this must not be missed.
    if !status.has_members_secret && !is_subkey {
        tracing::warn!(
            "this device could not get the members' secret from that welcome, and answers nothing without it: meet a \
             device that has it. ssh-agent cannot open a welcome, but the passphrase in MEETSYNC_PASSPHRASE_FILE can"
        );
    }
    if is_subkey {
        context.output.advise(
            "It is a subkey, so it needs no daemon and gets no meeting. `meetsync sign` signs its requests.",
        );
    } else if !status.caught_up {
        context.output.advise("Next: run `meetsync serve`, and catch up with `meetsync meet HOST:PORT`.");
    }
    Ok(Exit::of(standing == Standing::Trusted))
}

/// Of 16 it is only half, since a revocation has no room for more cosignatures.
fn majority(of: usize) -> u8 {
    if of == 0 { 0 } else { (of / 2 + 1).min(Guardians::MAX_QUORUM.into()) as u8 }
}
