//! The cut-off device's side of a rescue: a fresh key over the same store.

use std::time::{Duration, Instant};

use meetsync::fact::{Handover, Key, SecretKey, Signer};
use meetsync::ticket::Invitation;
use meetsync::trust::Standing;
use meetsync_cli::Client;

use super::{Context, FOLDER_WAIT, describe, joining};
use crate::args::Join;
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn rescue(context: &Context, args: &Join) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let status = context.client()?.status()?.device;
    if invitation.charter()?.id() != status.network {
        return Err(joining::in_another_network());
    }
    let sponsor = context.client()?.explain(invitation.sponsor, None)?.standing;
    if matches!(sponsor, Standing::Revoked | Standing::CutOff) || invitation.sponsor == status.key {
        return Err(Failure::Usage(format!(
            "the invitation is from {}, which cannot rescue this device; get one from another admin, who is trusted",
            context.names().label(&invitation.sponsor)
        )));
    }
    let guardians = joining::choose_guardians(context, args, &invitation)?;

    let current = context.folder.secret()?;
    let is_under_way = status.standing == Standing::Unknown || status.key != current.key();
    let (old, new) = match replaced_secret(context)? {
        // A request that was lost is made again, for the same key.
        Some(old) if is_under_way => (old, current),
        None if is_under_way => {
            return Err(Failure::usage(
                "this device was never enrolled, so it needs no rescue; use `meetsync join`",
            ));
        }
        _ => (current, joining::new_secret()?),
    };
    // Before the key changes, since it fails on a bad choice of guardians.
    let mut request = joining::request(&new, &invitation, guardians, args.name.clone())?;
    request.handover = Some(Handover::sign(&old, status.network, new.key())?);
    if !is_under_way {
        if !args.yes {
            context.output.confirm(&format!(
                "As far as this device knows, its key is {}. It will use a new one, which is good for nothing \
                 until it is enrolled. Go on?",
                if status.standing == Standing::Trusted { "still trusted" } else { describe::standing(status.standing) }
            ))?;
        }
        context.folder.replace_secret(&new)?;
    }
    if status.key != new.key() && context.embedded.get().is_none() {
        restart_daemon(context, new.key())?;
    }
    context
        .output
        .advise(&format!("This device has a new key in place of {:.8}, and keeps its facts.", old.key()));
    joining::show(context, &request, &args.carry)
}

/// The key that the credentials are still for, if it has been replaced.
fn replaced_secret(context: &Context) -> Result<Option<SecretKey>> {
    let identity = context.folder.identity()?;
    let enrolled = identity.chain.last().and_then(|fact| fact.as_enrollment()).map(|own| vec![own.key]);
    let roots = || identity.charter.as_charter().map(|charter| charter.roots.clone());
    let keys = enrolled.or_else(roots).unwrap_or_default();
    Ok(keys.iter().find_map(|key| context.folder.retired_secret(key).transpose()).transpose()?)
}

fn restart_daemon(context: &Context, key: Key) -> Result<()> {
    // Not the context's client: that would take the folder while the daemon has let go of it.
    let mut daemon = Client::new(context.folder.path());
    daemon.restart()?;
    let deadline = Instant::now() + 3 * FOLDER_WAIT;
    while !daemon.status().is_ok_and(|status| status.device.key == key) {
        if Instant::now() > deadline {
            context.output.advise("The daemon has not come back with the new key: run `meetsync serve`.");
            break;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
