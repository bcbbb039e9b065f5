//! Revoking a key: alone, or with guardians who each cosign on their own device; now, or on paper for later.

use itertools::Itertools;
use meetsync::fact::{Cosignature, Guardians, Key};
use meetsync::ticket::{Cosigned, Petition, Ticket};
use meetsync::{CallerError, LaterKeys, RevocationPlan, Standing};
use meetsync_admin::UrgentChoice;
use meetsync_admin::bundle::{self, Bundle, Paper};
use meetsync_cli::api::{ApiError, EarlierKeys, EndEarlierKeys, ErrorCode, FactView, RevokeRequest};
use meetsync_cli::{Client, ClientError};
use serde_json::json;

use super::questions::{self, AskAnew, Question};
use super::{Context, KeyNames, consequences, describe};
use crate::args::{Carry, Revoke};
use crate::failure::{Exit, Failure, Result};
use crate::input;

pub fn revoke(context: &Context, args: &Revoke) -> Result<Exit> {
    let key = context.key(&args.key)?;
    if args.preview {
        let (preview, text) = consequences::of(context, key)?;
        context.output.result(&preview, &text)?;
        for note in other_keys(&context.names(), &mut context.client()?, key) {
            tell(context, &note);
        }
        return Ok(Exit::Yes);
    }
    let cosigned: Vec<_> =
        args.cosignatures.iter().map(|text| input::ticket::<Cosigned>(text)).try_collect()?;
    let author = context.folder.key()?;
    let plan = match cosigned.first() {
        Some(first) => first.plan.clone(),
        None => context.client()?.plan_revocation(key).map_err(|error| say_who_may(context, key, error))?,
    };
    if (plan.key, plan.author) != (key, author)
        || cosigned.iter().any(|other| (other.plan.key, other.plan.author) != (key, author))
    {
        return Err(Failure::usage("a cosignature answers another petition; use those made for this one"));
    }
    let network = context.folder.network()?;
    if let Some(forged) = cosigned.iter().find(|each| !each.cosignature.holds(network, author, key)) {
        let guardian = context.names().label(&forged.cosignature.signer);
        return Err(Failure::usage(format!(
            "the cosignature in the name of {guardian} is forged; leave it out"
        )));
    }
    let cosignatures =
        cosigned.iter().map(|each| each.cosignature).unique_by(|each| each.signer).collect_vec();
    let Some(cosignatures) = quorum_among(context, &plan, &cosignatures)? else {
        if !args.for_later
            && let Some(revocation) = held_revocation(context, key)?
        {
            return already_revoked(context, key, &revocation);
        }
        consequences::show(context, key);
        let signers = cosignatures.iter().map(|each| each.signer);
        let signed = signers.filter(|signer| plan.guardians.keys.contains(signer)).collect_vec();
        return petition(context, plan, &signed, &args.carry);
    };
    let request = RevokeRequest { key, plan: Some(plan), cosignatures };
    if args.for_later { for_later(context, &request, args) } else { now(context, &request, args) }
}

/// Those of `given` that make a quorum: of the plan's guardians, or else of those that the key has under another sponsor.
fn quorum_among(
    context: &Context,
    plan: &RevocationPlan,
    given: &[Cosignature],
) -> Result<Option<Vec<Cosignature>>> {
    let quorum = |guardians: &Guardians, needed: u8| {
        let theirs = given.iter().copied().filter(|each| guardians.keys.contains(&each.signer)).collect_vec();
        (theirs.len() >= needed.into()).then_some(theirs)
    };
    let planned = quorum(&plan.guardians, plan.cosignatures_needed);
    if planned.is_some() || given.is_empty() {
        return Ok(planned);
    }
    let chains = context.client()?.explain(plan.key, None)?.chains;
    let others = chains.iter().filter_map(|chain| chain.links.last()).map(|link| &link.guardians);
    Ok(others.filter(|one| one.quorum > 0).find_map(|one| quorum(one, one.needed_besides(&plan.author))))
}

fn now(context: &Context, request: &RevokeRequest, args: &Revoke) -> Result<Exit> {
    let (key, names, mut client) = (request.key, context.names(), context.client()?);
    let earlier = questions::agree(context, args.yes, AskAnew::Once, || {
        let earlier = earlier_keys(&mut client, key);
        let others = and_earlier(&names, &earlier.to_end);
        let text = format!("Revoke {}{others}? It cannot be undone.", names.label(&key));
        Ok(consequences::before(context, &[key], Question::new(earlier, text)))
    })?;
    let revocation = client.revoke(request)?;
    let mut text =
        format!("Revoked {}\nThe revocation is the fact {}", names.full_label(&key), revocation.id);
    let all = [&earlier.to_end[..], &earlier.left].concat();
    let mut left = all.clone();
    if !earlier.to_end.is_empty() {
        match client.end_earlier_keys(&EndEarlierKeys { key, keys: earlier.to_end }) {
            Ok(now) => left = [now.to_end, now.left].concat(),
            Err(error) => tracing::warn!(%error, "could not end the earlier keys of that device"),
        }
    }
    let ended = all.iter().filter(|old| !left.contains(old)).copied().collect_vec();
    for key in &ended {
        text += &format!("\nRevoked its earlier key {}", names.full_label(key));
    }
    for key in &left {
        text += &format!("\n{}", not_revoked(&names, key));
    }
    if !earlier.is_complete {
        text += &format!("\n{}", may_have("an EARLIER KEY"));
    }
    let later = later_keys(&mut client, key);
    for line in describe_later(&names, &later) {
        text += &format!("\n{line}");
    }
    let value = json!({
        "revoked": true, "revocation": revocation, "earlier_keys": all, "not_revoked": left, "later_keys": later,
        "has_all_earlier_keys": earlier.is_complete,
    });
    context.output.result(&value, &text)?;
    context.output.advise(
        "It is in force here. Other devices learn of it as they meet: meet as many as you can.\n\
         For those out of range, `meetsync export --urgent` makes a text or a QR code.",
    );
    // The key is revoked, so this is not the command's failure.
    if args.carry.is_qr()
        && let Err(error) = draw(context, &mut client, [vec![key], ended].concat(), &args.carry)
    {
        tracing::warn!(%error, "the key is revoked, but there is no QR code; make one with `meetsync export --urgent`");
    }
    Ok(Exit::Yes)
}

fn draw(context: &Context, client: &mut Client, keys: Vec<Key>, carry: &Carry) -> Result<()> {
    let facts = client.export_urgent(&UrgentChoice { keys, ..Default::default() })?.facts;
    let bytes = bundle::encode(&facts).map_err(Failure::System)?;
    context.output.qr(&Bundle { bytes }.to_text(), carry)
}

/// Nothing about them may hold up a revocation, or be reported as its failure.
fn earlier_keys(client: &mut Client, key: Key) -> EarlierKeys {
    client.earlier_keys(key).unwrap_or_else(|error| {
        tracing::warn!(%error, "could not look for earlier keys of that device");
        EarlierKeys::default()
    })
}

/// Likewise. The search is the longer one, so it comes after the revocation.
fn later_keys(client: &mut Client, key: Key) -> LaterKeys {
    client.later_keys(key).unwrap_or_else(|error| {
        tracing::warn!(%error, "could not look for later keys of that device");
        LaterKeys::default()
    })
}

pub fn describe_later(names: &KeyNames, later: &LaterKeys) -> Vec<String> {
    let mut lines = Vec::new();
    for new in &later.keys {
        lines.push(format!(
            "Its device has asked for a NEW KEY, which is NOT REVOKED: {}",
            names.full_label(new)
        ));
    }
    if !lines.is_empty() {
        lines.push(
            "If the device is stolen, have that revoked too. Ask the new key's sponsor first: a thief can name \
             anyone's key."
                .into(),
        );
    }
    if !later.is_complete && !later.lacks_only_cut_off {
        lines.push(may_have("a NEW KEY"));
    }
    lines
}

fn and_earlier(names: &KeyNames, keys: &[Key]) -> String {
    keys.iter().map(|old| format!(", and its earlier key {}", names.label(old))).join("")
}

pub fn may_have(which: &str) -> String {
    format!(
        "Its device may have {which} that is not named here, since this one may not hold all facts, or could not read \
         them.\nOn a whole device that has caught up, `meetsync revoke KEY --preview` names such keys. Of keys that are \
         cut off, the oldest store that was never compacted knows most."
    )
}

fn not_revoked(names: &KeyNames, old: &Key) -> String {
    format!(
        "Its device had an EARLIER KEY, which is NOT REVOKED: {}\nA backup or a copy of its folder may \
         hold that secret. See `meetsync revoke {old:.16} --preview`, and have that key revoked too.",
        names.full_label(old)
    )
}

/// For a revocation that was not signed just now.
pub fn name_keys_left(context: &Context, client: &mut Client, revoked: Key) {
    let names = context.names();
    for what in other_keys(&names, client, revoked) {
        tell(context, &format!("{} is revoked. {what}", names.label(&revoked)));
    }
}

/// With `--json` no advice is printed, and this must not be missed.
fn tell(context: &Context, text: &str) {
    if context.output.json { tracing::warn!("{text}") } else { context.output.advise(text) }
}

/// What is to be said of the other unrevoked keys of the device with `key`.
fn other_keys(names: &KeyNames, client: &mut Client, key: Key) -> Vec<String> {
    let EarlierKeys { to_end, left, is_complete } = earlier_keys(client, key);
    let mut notes = to_end.iter().chain(&left).map(|old| not_revoked(names, old)).collect_vec();
    notes.extend((!is_complete).then(|| may_have("an EARLIER KEY")));
    let later = describe_later(names, &later_keys(client, key));
    notes.extend((!later.is_empty()).then(|| later.join("\n")));
    notes
}

fn for_later(context: &Context, request: &RevokeRequest, Revoke { yes, carry, .. }: &Revoke) -> Result<Exit> {
    let (names, mut client) = (context.names(), context.client()?);
    let look = || {
        let EarlierKeys { to_end, mut left, is_complete } = earlier_keys(&mut client, request.key);
        let mut plans = Vec::new();
        for key in to_end {
            match client.plan_revocation(key).ok().filter(|plan| plan.cosignatures_needed == 0) {
                Some(plan) => plans.push(RevokeRequest { key, plan: Some(plan), cosignatures: Vec::new() }),
                None => left.push(key),
            }
        }
        let on_paper = plans.iter().map(|one| one.key).collect_vec();
        let label = names.label(&request.key) + &and_earlier(&names, &on_paper);
        let text = format!("Make a paper with which anyone can revoke {label}? It cannot be withdrawn.");
        let question = Question::new((plans, on_paper, left, is_complete, label), text);
        Ok(consequences::before(context, &[request.key], question))
    };
    let (plans, on_paper, left, is_complete, label) = questions::agree(context, *yes, AskAnew::Once, look)?;
    let facts: Vec<_> =
        [request].into_iter().chain(&plans).map(|one| client.revoke_later(one)).flatten_ok().try_collect()?;
    let paper = Paper { bundle: bundle::encode(&facts).map_err(Failure::System)? }.to_text();
    context.output.advise(&format!(
        "Nothing is revoked, and nothing was stored. Whoever gives what follows to `meetsync import` revokes {label}.\n\
         It cannot be withdrawn. Print it, lock it up away from that device, and delete every other copy."
    ));
    for old in &left {
        let old = names.full_label(old);
        context
            .output
            .advise(&format!("Its device had an EARLIER KEY, which this paper does NOT REVOKE: {old}"));
    }
    if !is_complete {
        context.output.advise(&may_have("an EARLIER KEY"));
    }
    let later = later_keys(&mut client, request.key);
    for line in describe_later(&names, &later) {
        context.output.advise(&line);
    }
    let all = [&on_paper[..], &left].concat();
    let value = json!({
        "revoked": false, "key": request.key, "paper": paper, "earlier_keys": all, "not_revoked": left,
        "later_keys": later, "has_all_earlier_keys": is_complete,
    });
    context.output.ticket(&value, &paper, carry)?;
    Ok(Exit::Yes)
}

fn held_revocation(context: &Context, key: Key) -> Result<Option<FactView>> {
    let mut client = context.client()?;
    let own = client.explain(key, None)?.revocation.filter(|revocation| revocation.key == key);
    Ok(own.map(|revocation| client.fact(revocation.id)).transpose()?.flatten())
}

fn already_revoked(context: &Context, key: Key, revocation: &FactView) -> Result<Exit> {
    let label = context.names().full_label(&key);
    let text = format!("Already revoked: {label}\nThe revocation is the fact {}", revocation.id);
    let mut client = context.client()?;
    let EarlierKeys { to_end, left, is_complete } = earlier_keys(&mut client, key);
    let earlier = [to_end, left].concat();
    let value = json!({
        "revoked": true, "revocation": revocation, "earlier_keys": earlier, "not_revoked": earlier,
        "later_keys": later_keys(&mut client, key), "has_all_earlier_keys": is_complete,
    });
    context.output.result(&value, &text)?;
    name_keys_left(context, &mut client, key);
    Ok(Exit::Yes)
}

fn petition(context: &Context, plan: RevocationPlan, signed: &[Key], carry: &Carry) -> Result<Exit> {
    let needed = usize::from(plan.cosignatures_needed) - signed.len();
    let guardians = plan.guardians.keys.iter().filter(|key| **key != plan.author && !signed.contains(key));
    let (guardians, names) = (guardians.copied().collect_vec(), context.names());
    let petition = Petition { network: context.folder.network()?, plan }.to_text();
    let mut client = context.client()?;
    // Nothing about a guardian may hold up the petition.
    let mut with_standing = |key: &Key| match client.explain(*key, None).map(|found| found.standing) {
        Ok(standing @ (Standing::Revoked | Standing::CutOff)) => {
            format!("{}, which is {}", names.full_label(key), describe::standing(standing))
        }
        _ => names.full_label(key),
    };
    context.output.advise(&format!(
        "Not revoked yet: {needed} more of these guardians must agree.\n  {}\n\
         Each runs `meetsync cosign` with the text below. Then run this command again, with --cosignature for \
         each answer.",
        guardians.iter().map(&mut with_standing).join("\n  ")
    ));
    let value = json!({ "revoked": false, "needed": needed, "guardians": guardians, "petition": petition });
    context.output.ticket(&value, &petition, carry)?;
    Ok(Exit::No)
}

/// Adds to a "not entitled" error the keys that may revoke this one.
fn say_who_may(context: &Context, key: Key, mut error: ClientError) -> Failure {
    if let ClientError::Api(error) = &mut error
        && error.code == ErrorCode::NotEntitled
        && let Ok(Ok(explanation)) = context.client().map(|mut client| client.explain(key, None))
    {
        let names = context.names();
        let chains = explanation.chains.iter().flat_map(|chain| chain.links.iter().rev());
        let mut above = chains.map(|link| link.key).unique().collect_vec();
        // A key can revoke itself, but its device is usually the one that is gone.
        if above.len() > 1 {
            above.retain(|other| *other != key);
        }
        error.message = format!(
            "this device is not above {}, and no guardians can revoke that key; do it on {}",
            names.label(&key),
            above.iter().map(|key| names.label(key)).join(" or ")
        );
    }
    error.into()
}

pub fn cosign(
    context: &Context,
    petition: &str,
    even_if: Option<Standing>,
    yes: bool,
    carry: &Carry,
) -> Result<Exit> {
    let plan = input::ticket::<Petition>(petition)?.plan_in(context.folder.network()?)?;
    let (RevocationPlan { author, key, .. }, names) = (&plan, context.names());
    let (asker, target) = (names.label(author), names.label(key));
    questions::agree(context, yes, AskAnew::Once, || {
        let standing = context.client()?.explain(*author, None)?.standing;
        // The library refuses too, but only after the person would have been asked in vain.
        if matches!(standing, Standing::Revoked | Standing::CutOff) && even_if != Some(standing) {
            consequences::show(context, *key);
            return Err(say_how_to_agree(refusal_of(standing).into()));
        }
        let which = match standing {
            Standing::Trusted => String::new(),
            standing => format!(", which is {},", describe::standing(standing)),
        };
        let text = format!("Agree that {asker}{which} revokes {target}? It cannot be taken back.");
        Ok(consequences::before(context, &[*key], Question::new((), text)))
    })?;
    let cosignature = context.client()?.cosign(&plan, even_if).map_err(say_how_to_agree)?;
    let cosignature = Cosigned { cosignature, plan: plan.clone() }.to_text();
    context.output.advise(&format!(
        "Agreed to revoke {target}.\nOn the device that asked, {asker}, give this to `meetsync revoke --cosignature`:"
    ));
    let value = json!({ "key": key, "author": author, "cosignature": cosignature });
    context.output.ticket(&value, &cosignature, carry)?;
    Ok(Exit::Yes)
}

/// The advice follows the refusal, which may know more than `explain` does: it can know of a revocation that the disk
/// has declined.
fn say_how_to_agree(mut error: ClientError) -> Failure {
    let words =
        [(Standing::Revoked, "revoked"), (Standing::CutOff, "cut-off"), (Standing::Unknown, "unknown")];
    for (standing, word) in words {
        if let ClientError::Api(error) = &mut error
            && error.message == refusal_of(standing).message
        {
            error.message += &format!(". To agree even so, add --even-if {word}");
        }
    }
    error.into()
}

fn refusal_of(asker: Standing) -> ApiError {
    meetsync::Error::from(CallerError::UntrustedAsker(asker)).into()
}
