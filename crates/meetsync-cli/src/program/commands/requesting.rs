//! The device's side of joining, moving, being promoted and being rescued: turning an invitation into a request.
//!
//! A key must consent to its sponsor, and the sponsor must then sign. So all of these take two steps, and cannot take
//! fewer: `join` here, and `enroll` there. A consent lets the sponsor revoke the key for good, so each request is
//! made with a fresh key, which replaces the old one for good. The store stays.

use std::time::{Duration, Instant};

use meetsync::fact::{Consent, Fact, Guardians, Key, KeyUse, NetworkId, Scope, Signer};
use meetsync::ticket::{Invitation, Request, Ticket, WholeRequest};
use meetsync::{MovePlan, MoveRisk, Settings, Standing};
use meetsync_admin::UrgentChoice;
use meetsync_admin::bundle::{self, Bundle};
use meetsync_cli::api::{ConsentRequest, ErrorCode, RevokeRequest};
use meetsync_cli::{Client, ClientError, Credentials, FolderError};
use serde_json::json;

use super::questions::{self, AskAnew, Question};
use super::{Context, FOLDER_WAIT, describe, joining, own_key};
use crate::args::Join;
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn join(context: &Context, args: &Join, keep: &[Scope]) -> Result<Exit> {
    let (folder, invitation) = (&context.folder, input::ticket::<Invitation>(&args.invitation)?);
    let charter = invitation.charter()?;
    if !keep.is_empty() && folder.store().exists() {
        return Err(Failure::usage(
            "this device has a store already, and what that keeps can only be widened, by `keep` in config.toml; to keep \
             less, give --dir a new folder",
        ));
    }
    Settings { keep: keep.to_vec(), ..Settings::default() }.check()?;
    // If there is no key yet, only one of two commands at once gets to make it.
    let _lock = folder.key().is_ok().then(|| folder.lock_keys(FOLDER_WAIT)).transpose()?;
    let (request, left_out) = match folder.credentials()? {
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
        _ => (first_request(context, args, &invitation, charter)?, Vec::new()),
    };
    folder.write_keep(keep)?;
    show(context, request, &left_out, args)
}

/// As [`join`], but only for a device that has been enrolled.
pub fn rescue(context: &Context, args: &Join) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let _lock = context.folder.lock_keys(FOLDER_WAIT)?;
    let is_rescue = context.folder.last_request()?.is_some_and(|last| last.request.rescue.is_some());
    // Its credentials may be newer than its secret, or older.
    if context.client()?.status()?.device.standing == Standing::Unknown
        && !is_rescue
        && context.folder.joined()?.chain.is_empty()
    {
        return Err(Failure::usage(
            "this device was never enrolled, so it needs no rescue; use `meetsync join`",
        ));
    }
    let (request, left_out) = change_key(context, args, &invitation)?;
    show(context, request, &left_out, args)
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
    let mut made =
        WholeRequest::from(Request { network, sponsor, consent, name: args.name.clone(), rescue: None });
    made.keep_key(context.folder.last_request()?);
    show(context, made, &[], args)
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
    let (own, last) = (request(&*current)?, folder.last_request()?);
    let is_fresh = folder.is_fresh();
    let credentials = Credentials { charter: charter.clone(), chain: Vec::new(), members_secret: None };
    let made = match last {
        // Any other key may have been in use, and revoked since.
        Some(last) if is_fresh && last.request.consent == own.request.consent => shown_again(last, args),
        // `meetsync key` may have made it, so that others could name it as a guardian.
        None if is_fresh && folder.credentials()?.is_none() => folder.write_request(&own).map(|()| own)?,
        last => {
            if is_root(&credentials, &current.key()) {
                return Err(Failure::usage(
                    "this key is a root's, and would stay one whatever became of the new key; give --dir a new \
                     folder to join in",
                ));
            }
            // A key that has never had a store has done nothing. Any other may have a team.
            let used_as = if is_fresh { KeyUse::Unused } else { KeyUse::Admin };
            let is_full = last.as_ref().is_some_and(|last| last.key_about_to_drop().is_some());
            let risks =
                [(!is_fresh).then_some(MoveRisk::ForgottenKey), is_full.then_some(MoveRisk::UnnamedKey)];
            let plan = MovePlan {
                standing: Standing::Unknown,
                used_as,
                subkeys: Vec::new(),
                revoked_subkeys: Vec::new(),
                risks: risks.into_iter().flatten().collect(),
            };
            questions::agree(context, args.yes, AskAnew::UntilUnchanged, || {
                question(context, args, &plan, ())
            })?;
            let new = own_key::new_secret()?;
            let mut made = request(&new)?;
            made.follow(&*current, used_as, last.as_ref(), &new)?;
            made.check_guardians(&[])?;
            folder.next_key(&new)?.write(&made)?;
            folder.mark_fresh()?;
            tell_of_new_key(context, current.key());
            made
        }
    };
    folder.write_credentials(&credentials)?;
    Ok(made)
}

/// For a device that has a store. Its present key vouches for the new one. It also gives the revocations of subkeys
/// for which the request has no room.
fn change_key(context: &Context, args: &Join, invitation: &Invitation) -> Result<(WholeRequest, Vec<Fact>)> {
    let status = context.client()?.status()?.device;
    let sponsor = invitation.sponsor_in(status.network)?;
    // Nobody is to be asked anything in vain. No other invitation would help a key that only ssh-agent has.
    if status.standing == Standing::Trusted && context.folder.is_key_in_agent()? {
        context.folder.secret()?;
    }
    plan_move(context, sponsor)?;
    let guardians = choose_guardians(context, args, invitation)?;
    let request = |secret: &dyn Signer| request(secret, status.network, invitation, guardians.clone(), args);

    let (folder, current) = (&context.folder, context.folder.signer()?);
    // A command that was killed has left the daemon with the key before.
    if status.key != current.key() {
        restart_daemon(context, current.key())?;
    }
    let (mut client, consent) = (context.client()?, request(&*current)?.request.consent);
    let status = client.status()?.device;
    if status.key != current.key() {
        return Err(Failure::usage("the daemon runs with another key than the folder's; start it again"));
    }
    let plan = plan_move(context, sponsor)?;
    let last = match folder.last_request()? {
        Some(last) if plan.standing == Standing::Unknown && last.request.consent == consent => {
            return Ok((shown_again(last, args), Vec::new()));
        }
        last => last,
    };
    // All that can be refused comes before the first revocation.
    folder.check_config(&status.keep)?;
    let new = own_key::new_secret()?;
    let next_key = folder.next_key(&new)?;
    if context.embedded.get().is_none() && client.status()?.lacks_passphrase {
        return Err(Failure::usage(
            "nothing was done, since the daemon lacks the passphrase and so could not open a new key; stop the daemon, \
             run this again, and if ssh-agent has the old key, replace that with the new one before you start it",
        ));
    }
    let (plan, mut made) = questions::agree(context, args.yes, AskAnew::UntilUnchanged, || {
        let (plan, mut made) = (plan_move(context, sponsor)?, request(&new)?);
        made.follow(&*current, plan.used_as, last.as_ref(), &new)?;
        let revoked =
            client.summaries(&guardians.keys)?.into_iter().filter(|one| one.standing == Standing::Revoked);
        made.check_guardians(&Vec::from_iter(revoked.map(|one| one.key)))?;
        question(context, args, &plan, (plan.clone(), made))
    })?;
    let mut revocations = Vec::new();
    for key in plan.subkeys {
        revocations.push(client.revoke(&RevokeRequest { key, plan: None, cosignatures: Vec::new() })?.bytes);
    }
    if !plan.revoked_subkeys.is_empty() {
        let choice = UrgentChoice { keys: plan.revoked_subkeys, ..Default::default() };
        revocations.extend(client.export_urgent(&choice)?.facts);
    }
    made.carry(&revocations);
    revocations.retain(|revocation| !made.carries(revocation));
    // Or a new device that had first scanned the wrong invitation would count as wiped.
    if !status.caught_up {
        folder.mark_newer_than_store(&new.key())?;
    }
    next_key.write(&made)?;
    tell_of_new_key(context, current.key());
    if context.embedded.get().is_none() {
        restart_daemon(context, new.key())?;
    }
    Ok((made, revocations))
}

fn plan_move(context: &Context, sponsor: Key) -> Result<MovePlan> {
    context.client()?.plan_move(sponsor).map_err(|error| match error {
        ClientError::Api(error) if error.code == ErrorCode::BadRequest => Failure::Usage(error.message),
        error => error.into(),
    })
}

/// A request that was lost is the same when it is shown again.
fn shown_again(mut last: WholeRequest, args: &Join) -> WholeRequest {
    last.request.name = args.name.clone();
    last
}

/// Shows what will end. Even a key that was never enrolled may have been named as a guardian.
fn question<T>(context: &Context, args: &Join, ending: &MovePlan, plan: T) -> Result<Question<T>> {
    let MovePlan { standing, subkeys, risks, .. } = ending;
    if let Some((hash, ticked)) = &args.shown
        && (*hash != Join::hash_of(subkeys) || risks.iter().any(|risk| !ticked.contains(risk)))
    {
        return Err(Failure::usage(
            "this device's subkeys or risks have changed meanwhile, so nothing was done; scan the invitation again",
        ));
    }
    let mut lines = vec![format!(
        "As far as this device knows, its key is {}. Its secret will be ERASED NOW, also if the request is refused. \
         The new key is good for nothing until it is enrolled.",
        if *standing == Standing::Trusted { "still trusted" } else { describe::standing(*standing) }
    )];
    if !subkeys.is_empty() {
        let subkeys = describe::some(&context.names(), subkeys, describe::MAX_SHOWN);
        lines.push(format!("Its subkeys will be REVOKED: {subkeys}."));
    }
    lines.push("If the old key is anyone's guardian, the new one is not, so cosign first.".into());
    lines.extend(risks.iter().map(|risk| format!("TAKE CARE: {risk}.")));
    let shown = lines.join("\n");
    if !args.yes {
        // The text names only the first few subkeys.
        let gist = format!("{shown}{subkeys:?}");
        Ok(Question { gist, ..Question::new(plan, format!("{shown}\nGo on?")) })
    } else if risks.is_empty() || args.give_up_key {
        Ok(Question { account: shown, ..Question::needless(plan) })
    } else {
        Err(Failure::Usage(format!(
            "nothing was done, since --yes is not enough here. To go on, add --give-up-key:\n{shown}"
        )))
    }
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

fn show(
    context: &Context,
    mut made: WholeRequest,
    left_out: &[Fact],
    Join { label, carry, .. }: &Join,
) -> Result<Exit> {
    let (consent, sponsor) = (made.request.consent.clone(), made.request.sponsor);
    made.label = label.clone();
    let text = made.to_text();
    let mut value = json!({ "key": consent.key, "consent": consent, "request": text });
    if !left_out.is_empty() {
        let bundle = Bundle { bytes: bundle::encode(left_out).map_err(Failure::System)? }.to_text();
        let keys = Vec::from_iter(left_out.iter().filter_map(Fact::revoked_key));
        context.output.advise(&format!(
            "The request has NO ROOM for the revocations of these subkeys ({}): {}. The sponsor hears of them at the first \
             meeting, or at once from `meetsync import` with this:\n{bundle}",
            keys.len(),
            describe::some(&context.names(), &keys, describe::MAX_SHOWN)
        ));
        value["not_carried"] = json!({ "revoked": keys, "bundle": bundle });
    }
    context.output.advise(&format!(
        "This device's key is {}\nOn the sponsor's device, {}, run `meetsync enroll` with this. Then meet that device.",
        consent.key,
        context.names().label(&sponsor)
    ));
    context.output.ticket(&value, &text, carry)?;
    Ok(Exit::Yes)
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
