//! The device's side of joining, moving, being promoted and being rescued: turning an invitation into a request.
//!
//! A key must consent to its sponsor, and the sponsor must then sign. So all of these take two steps, and cannot take
//! fewer: `join` here, and `enroll` there. A consent lets the sponsor revoke the key for good, so each request is
//! made with a fresh key. The store stays.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meetsync::Standing;
use meetsync::fact::{Consent, Fact, Guardians, Key, NetworkId, Role, Signer};
use meetsync::platform::{Clock, SystemClock};
use meetsync::ticket::{Invitation, Request, Ticket, WholeRequest};
use meetsync_cli::api::{ConsentRequest, ErrorCode};
use meetsync_cli::{Client, ClientError, Credentials, FolderError};
use serde_json::json;

use super::{Context, FOLDER_WAIT, describe, joining, own_key};
use crate::args::Join;
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn join(context: &Context, args: &Join) -> Result<Exit> {
    let (folder, invitation) = (&context.folder, input::ticket::<Invitation>(&args.invitation)?);
    let charter = invitation.charter()?;
    // If there is no key yet, only one of two commands at once gets to make it.
    let _lock = folder.key().is_ok().then(|| folder.lock_keys(FOLDER_WAIT)).transpose()?;
    let request = match folder.credentials()? {
        // A root has no chain, and may have been wiped.
        Some(held)
            if folder.store().exists()
                || !held.chain.is_empty()
                || held.members_secret.is_some()
                || is_root(&held, &folder.key()?) =>
        {
            change_key(context, args, &invitation)?
        }
        // Its key may be enrolled, or a root's, and only the credentials can show that.
        None if folder.has_had_store() => {
            return Err(FolderError::LostCredentials(folder.path().into()).into());
        }
        // Until a device has a store, a wrong invitation has done no harm.
        _ => first_request(context, args, &invitation, charter)?,
    };
    show(context, request, args)
}

/// As [`join`], but only for a device that has been enrolled.
pub fn rescue(context: &Context, args: &Join) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let _lock = context.folder.lock_keys(FOLDER_WAIT)?;
    if context.client()?.status()?.device.standing == Standing::Unknown && replaced_signer(context)?.is_none()
    {
        return Err(Failure::usage(
            "this device was never enrolled, so it needs no rescue; use `meetsync join`",
        ));
    }
    show(context, change_key(context, args, &invitation)?, args)
}

/// The one request that is made with an old key. The library decides whether it may be, and this asks the owner.
pub fn second_sponsor(context: &Context, args: &Join, even_if_stale: bool) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let (network, sponsor) = (invitation.charter()?.id(), invitation.sponsor);
    let guardians = choose_guardians(context, args, &invitation)?;
    let (mut client, invitation) = (context.client()?, invitation.to_text());
    let asked = ConsentRequest { invitation, guardians, owner_agrees: args.yes, even_if_stale };
    let consent = match client.consent(&asked) {
        Err(ClientError::Api(error)) if error.code == ErrorCode::AskOwner => {
            context.output.confirm(&format!(
                "{}, and every admin above it, will be able to revoke this device's key for good, whether or not \
                 it enrolls the key. Agree to that?",
                context.names().full_label(&sponsor)
            ))?;
            client.consent(&ConsentRequest { owner_agrees: true, ..asked })
        }
        consent => consent,
    };
    let consent = consent.map_err(|error| describe::offer_override(context, error))?;
    context.output.advise("The sponsor knows this key already, so `enroll` will need --even-if-known.");
    show(context, Request { network, sponsor, consent, name: args.name.clone(), rescue: None }.into(), args)
}

/// For a device that has no store yet.
fn first_request(
    context: &Context,
    args: &Join,
    invitation: &Invitation,
    charter: Fact,
) -> Result<WholeRequest> {
    let (folder, guardians) = (&context.folder, choose_guardians(context, args, invitation)?);
    own_key::made_if_missing(folder)?;
    let _lock = folder.lock()?;
    folder.drop_copied_fresh_mark()?;
    let current = folder.signer()?;
    let request = |secret: &dyn Signer| request(secret, charter.id(), invitation, guardians.clone(), args);
    // `meetsync key` may have made it, so that others could name it as a guardian.
    let is_unused = folder.is_fresh() && folder.credentials()?.is_none();
    let mut made = request(&*current)?;
    let last = folder.last_request()?.filter(|last| last.request.consent.key == current.key());
    if let Some(last) = last.as_ref().filter(|last| last.request.consent == made.request.consent) {
        // A request that was lost can be shown again.
        made.sealed_others = last.sealed_others.clone();
        made.others = last.others.clone();
    } else {
        if !is_unused {
            if charter.as_charter().is_some_and(|charter| charter.roots.contains(&current.key())) {
                return Err(Failure::usage(
                    "this key is a root's, and would stay one whatever became of the new key; give --dir a new \
                     folder to join in",
                ));
            }
            let (new, is_fresh) = (own_key::new_secret()?, folder.is_fresh());
            made = request(&new)?;
            if !is_fresh {
                // It may have had a store, and a team.
                folder.mark_admin(&current.key())?;
            } else if last.is_some() {
                // Nothing shows here whether the sponsor is trusted. But a key that has never had a store has done nothing.
                made.entrust_others(&[&*current], SystemClock.date())?;
            }
            folder.replace_secret(&new, !is_fresh)?;
            folder.mark_fresh()?;
            tell_of_new_key(context, current.key());
        }
        for other in other_signers(context, &made)? {
            made.name_other(&*other, folder.was_admin(&other.key()))?;
        }
    }
    folder.write_credentials(&Credentials { charter, chain: Vec::new(), members_secret: None })?;
    folder.write_request(&made)?;
    Ok(made)
}

/// For a device that has a store. If it has been enrolled, that key vouches for the new one.
fn change_key(context: &Context, args: &Join, invitation: &Invitation) -> Result<WholeRequest> {
    let status = context.client()?.status()?.device;
    if invitation.charter()?.id() != status.network {
        return Err(joining::in_another_network());
    }
    let sponsor = context.client()?.explain(invitation.sponsor, None)?.standing;
    if matches!(sponsor, Standing::Revoked | Standing::CutOff) || invitation.sponsor == status.key {
        return Err(Failure::Usage(format!(
            "the invitation is from {}, which cannot enroll this device; get one from another admin, who is trusted",
            context.names().label(&invitation.sponsor)
        )));
    }
    // A key in ssh-agent is refused below, for a reason of its own.
    if status.standing == Standing::Trusted
        && is_root(&context.folder.joined()?, &context.folder.key()?)
        && !context.folder.is_key_in_agent()?
    {
        return Err(Failure::usage(
            "this device is a root, and its key would stay one whatever became of the new key; give --dir a new \
             folder to join in. If this root has been revoked, import that revocation first",
        ));
    }
    let guardians = choose_guardians(context, args, invitation)?;
    let request = |secret: &dyn Signer| request(secret, status.network, invitation, guardians.clone(), args);

    let current = context.folder.signer()?;
    let is_enrolled = status.standing != Standing::Unknown && status.key == current.key();
    let enrolled = if is_enrolled { Some(current.clone()) } else { replaced_signer(context)? };
    // Before the key changes, since it fails on a bad choice of guardians.
    let mut made = request(&*current)?;
    let last = context.folder.last_request()?.filter(|last| last.request.consent == made.request.consent);
    let mut signer = current.clone();
    if is_enrolled || last.is_none() {
        if is_enrolled && !args.yes {
            context.output.confirm(&format!(
                "As far as this device knows, its key is {}. It will use a new one, which is good for nothing \
                 until it is enrolled.\n{}\nIf the old key is anyone's guardian, the new one is not, so cosign first. Go on?",
                if status.standing == Standing::Trusted { "still trusted" } else { describe::standing(status.standing) },
                what_becomes_of(context, status.key)?
            ))?;
        }
        let new = own_key::new_secret()?;
        made = request(&new)?;
        // A store that has not caught up may have forgotten the enrollment.
        context.folder.replace_secret(&new, is_enrolled || !status.caught_up)?;
        // Or a new device that had first scanned the wrong invitation would count as wiped.
        if !status.caught_up {
            context.folder.mark_newer_than_store(&new.key())?;
        }
        tell_of_new_key(context, current.key());
        signer = Arc::new(new);
    }
    let key = signer.key();
    let is_whole =
        |last: &WholeRequest| last.succession().is_some() || (enrolled.is_none() && last.has_others());
    match (last.filter(|last| last.request.consent.key == key && is_whole(last)), enrolled) {
        // What it entrusts bears a date, and the request must be the same when it is shown again.
        (Some(last), _) => {
            let name = made.request.name.take();
            made = last;
            made.request.name = name;
        }
        (None, Some(old)) => {
            made.sign_rescue(&*old, &*signer)?;
            if may_have_been_admin(context, old.key())? {
                made.mark_as_admins();
            } else if may_entrust(context, old.key(), invitation.sponsor)? {
                made.entrust_revocation(&*old, SystemClock.date())?;
            }
            entrust_others(context, &mut made)?;
        }
        (None, None) => entrust_others(context, &mut made)?,
    }
    context.folder.write_request(&made)?;
    if status.key != key && context.embedded.get().is_none() {
        restart_daemon(context, key)?;
    }
    Ok(made)
}

/// The keys that are put aside, latest first, but for the two of `made`. Any may be enrolled, unknown to the device.
fn other_signers(context: &Context, made: &WholeRequest) -> Result<Vec<Arc<dyn Signer>>> {
    let (folder, Request { consent, rescue, .. }) = (&context.folder, &made.request);
    let is_other = |key: &&Key| **key != consent.key && rescue.is_none_or(|proof| proof.old != **key);
    let keys = folder.retired_keys()?;
    Ok(keys.iter().filter(is_other).filter_map(|key| folder.retired_signer_without_asking(key)).collect())
}

fn entrust_others(context: &Context, made: &mut WholeRequest) -> Result<()> {
    let mut others = Vec::new();
    for signer in other_signers(context, made)? {
        made.name_other(&*signer, may_have_been_admin(context, signer.key())?)?;
        if may_entrust(context, signer.key(), made.request.sponsor)? {
            others.push(signer);
        }
    }
    let others: Vec<_> = others.iter().take(WholeRequest::MAX_OTHERS).map(|signer| &**signer).collect();
    Ok(made.entrust_others(&others, SystemClock.date())?)
}

/// Whether the `sponsor` is to get the revocation of `old`. Anyone can make an invitation.
fn may_entrust(context: &Context, old: Key, sponsor: Key) -> Result<bool> {
    let sponsor = context.client()?.explain(sponsor, None)?;
    let mut roles = sponsor.chains.iter().filter(|chain| chain.live).filter_map(|chain| chain.links.last());
    Ok(sponsor.standing == Standing::Trusted
        && roles.any(|link| link.role == Role::Admin)
        && !may_have_been_admin(context, old)?)
}

fn may_have_been_admin(context: &Context, key: Key) -> Result<bool> {
    Ok(context.folder.is_doubted(&key) || was_admin(context, key)?)
}

fn was_admin(context: &Context, key: Key) -> Result<bool> {
    let chains = context.client()?.explain(key, None)?.chains;
    Ok(context.folder.was_admin(&key)
        || chains.iter().filter_map(|chain| chain.links.last()).any(|link| link.role == Role::Admin))
}

fn what_becomes_of(context: &Context, old: Key) -> Result<&'static str> {
    Ok(if was_admin(context, old)? {
        "The old key's secret is then erased. Those whom it enrolled stay as they are, and the new key cannot revoke \
         them until `meetsync handover` has moved them to it."
    } else {
        "The old key is then revoked and erased, and its subkeys end with it."
    })
}

fn is_root(credentials: &Credentials, key: &Key) -> bool {
    credentials.charter.as_charter().is_some_and(|charter| charter.roots.contains(key))
}

fn tell_of_new_key(context: &Context, old: Key) {
    context.output.advise(&format!("This device has a new key in place of {old:.8}, and keeps its facts."));
}

/// The guardians on the command line, or else those that the invitation proposes, if the device's owner
/// agrees.
fn choose_guardians(context: &Context, args: &Join, invitation: &Invitation) -> Result<Guardians> {
    if !args.guardians.keys.is_empty() {
        return joining::resolve(context, &args.guardians);
    }
    if !invitation.guardians.keys.is_empty() {
        let guardians = describe::guardians(&context.names(), &invitation.guardians);
        context.output.advise(&format!("The invitation is for a key{guardians}"));
        if !args.yes {
            context.output.confirm("They cannot be changed later. Agree to them?")?;
        }
    }
    Ok(invitation.guardians.clone())
}

fn request(
    secret: &dyn Signer,
    network: NetworkId,
    &Invitation { sponsor, .. }: &Invitation,
    guardians: Guardians,
    args: &Join,
) -> Result<WholeRequest> {
    let consent = Consent::sign(secret, network, sponsor, guardians)?;
    Ok(Request { network, sponsor, consent, name: args.name.clone(), rescue: None }.into())
}

fn show(context: &Context, mut made: WholeRequest, Join { label, carry, .. }: &Join) -> Result<Exit> {
    let (consent, sponsor) = (made.request.consent.clone(), made.request.sponsor);
    made.label = label.clone();
    let text = made.to_text();
    context.output.advise(&format!(
        "This device's key is {}\nOn the sponsor's device, {}, run `meetsync enroll` with this. Then meet that device.",
        consent.key,
        context.names().label(&sponsor)
    ));
    context.output.ticket(
        &json!({ "key": consent.key, "consent": consent, "request": text }),
        &text,
        carry,
    )?;
    Ok(Exit::Yes)
}

/// The key that the credentials are still for, if it has been replaced. If that has ended, it is the key that vouched for
/// the last request: one that fell before the device heard of it, or that is newer than restored credentials.
fn replaced_signer(context: &Context) -> Result<Option<Arc<dyn Signer>>> {
    let credentials = context.folder.joined()?;
    let enrolled = credentials.chain.last().and_then(|fact| fact.as_enrollment()).map(|own| vec![own.key]);
    let roots = || credentials.charter.as_charter().map(|charter| charter.roots.clone());
    let mut keys = enrolled.or_else(roots).unwrap_or_default();
    keys.extend(context.folder.last_request()?.and_then(|last| last.request.rescue).map(|proof| proof.old));
    Ok(keys.iter().find_map(|key| context.folder.retired_signer(key).transpose()).transpose()?)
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
