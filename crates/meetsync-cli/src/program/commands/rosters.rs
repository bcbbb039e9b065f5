use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{Key, Scope, Signer};
use meetsync::trust::{InForce, Standing};
use meetsync_cli::ClientError;
use meetsync_cli::api::{ConflictsQuery, ErrorCode, FactView, RosterRequest, TeamView};

use super::{Context, describe};
use crate::args::RosterChange;
use crate::failure::{Exit, Failure, Result};

pub fn show(context: &Context, team: &Scope, even_if_stale: bool) -> Result<Exit> {
    let mut client = context.client()?;
    let answer = match client.roster(team) {
        Err(ClientError::Api(mut error)) if error.code == ErrorCode::Stale => {
            if even_if_stale {
                context.output.advise(&format!("This may be out of date, since {}.", error.message));
                let view = client.team(team)?;
                context.output.result(&view, &listing(context, view.roster.as_ref(), &view))?;
                return Ok(Exit::Stale);
            }
            error.message += ". To look at the roster without relying on it, add --even-if-stale";
            return Err(ClientError::Api(error).into());
        }
        answer => answer?,
    };
    let listing = listing(context, answer.roster.as_ref(), &client.team(team)?);
    context.output.result(&answer, &(listing + &describe::conflicts(&answer.conflicts, Some(team))))?;
    Ok(Exit::of(answer.roster.is_some()))
}

/// A revoked key stays on a roster, so each member that is not trusted is marked.
fn listing(context: &Context, roster: Option<&InForce>, TeamView { team, members, .. }: &TeamView) -> String {
    let Some(roster) = roster else { return format!("No roster of {team} is in force.\n") };
    let names = context.names();
    let untrusted = members.iter().filter(|member| member.standing != Standing::Trusted);
    let marks: HashMap<_, _> = untrusted
        .map(|member| (member.key, format!("  ✗ {}", describe::standing(member.standing))))
        .collect();
    let line = |key| format!("  {}{}\n", names.full_label(key), marks.get(key).map_or("", String::as_str));
    format!(
        "Version {} of {team} is in force, signed by {}\n{}",
        roster.version,
        names.full_label(&roster.signer),
        roster.members.iter().map(line).join("")
    )
}

pub fn sign(context: &Context, request: &RosterRequest) -> Result<Exit> {
    report(context, &signed(context, request)?)
}

pub fn add(context: &Context, args: &RosterChange) -> Result<Exit> {
    let keys = context.keys(&args.keys)?;
    let exit = report(context, &change(context, &args.team, &keys, &[], args.even_if_stale)?)?;
    for member in context.client()?.team(&args.team)?.members {
        if member.standing != Standing::Trusted && keys.contains(&member.key) {
            let (key, standing) = (context.names().label(&member.key), describe::standing(member.standing));
            context.output.advise(&format!("That does not let {key} in: it is {standing}."));
        }
    }
    Ok(exit)
}

pub fn remove(context: &Context, args: &RosterChange) -> Result<Exit> {
    report(context, &change(context, &args.team, &[], &context.keys(&args.keys)?, args.even_if_stale)?)
}

/// Signs the roster in force again, with some keys more and some fewer.
pub fn change(
    context: &Context,
    team: &Scope,
    more: &[Key],
    fewer: &[Key],
    even_if_stale: bool,
) -> Result<FactView> {
    // An explanation has the roster even when the device is stale. Signing is what refuses then.
    let explanation = context.client()?.explain(context.folder.secret()?.key(), Some(team))?;
    let mut members =
        explanation.team.and_then(|team| team.roster).map(|roster| roster.members).unwrap_or_default();
    if let Some(stranger) = fewer.iter().find(|key| !members.contains(key)) {
        let stranger = context.names().label(stranger);
        return Err(Failure::Usage(format!(
            "{stranger} is not in that roster; see `meetsync roster show {team}`"
        )));
    }
    members.retain(|key| !fewer.contains(key));
    members.extend(more);
    signed(context, &RosterRequest { team: team.clone(), version: None, members, even_if_stale })
}

pub fn signed(context: &Context, request: &RosterRequest) -> Result<FactView> {
    context.client()?.sign_roster(request).map_err(|error| describe::offer_override(context, error))
}

fn report(context: &Context, roster: &FactView) -> Result<Exit> {
    let text = format!("Signed: {}\nThe roster is the fact {}", describe::body(&roster.body), roster.id);
    context.output.result(roster, &text)?;
    Ok(Exit::Yes)
}

pub fn conflicts(context: &Context, query: &ConflictsQuery) -> Result<Exit> {
    let page = context.client()?.conflicts(query)?;
    let text = describe::conflicts(&page, query.team.as_ref());
    context.output.result(&page, if text.is_empty() { "No conflicts." } else { &text })?;
    Ok(Exit::Yes)
}
