use itertools::Itertools;
use meetsync::fact::{Key, Scope, Signer};
use meetsync_cli::api::{ConflictsQuery, FactView, RosterRequest};

use super::{Context, describe};
use crate::args::RosterChange;
use crate::failure::{Exit, Failure, Result};

pub fn show(context: &Context, team: &Scope) -> Result<Exit> {
    let (answer, names) = (context.client()?.roster(team)?, context.names());
    let mut text = match &answer.roster {
        Some(roster) => format!(
            "Version {} of {team} is in force, signed by {}\n{}",
            roster.version,
            names.full_label(&roster.signer),
            roster.members.iter().map(|member| format!("  {}\n", names.full_label(member))).join("")
        ),
        None => format!("No roster of {team} is in force.\n"),
    };
    text += &describe::conflicts(&answer.conflicts, Some(team));
    context.output.result(&answer, &text)?;
    Ok(Exit::of(answer.roster.is_some()))
}

pub fn sign(context: &Context, request: &RosterRequest) -> Result<Exit> {
    report(context, &signed(context, request)?)
}

pub fn add(context: &Context, args: &RosterChange) -> Result<Exit> {
    report(context, &change(context, &args.team, &context.keys(&args.keys)?, &[], args.even_if_stale)?)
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
