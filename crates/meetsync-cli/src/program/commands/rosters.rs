use itertools::Itertools;
use meetsync::fact::Scope;
use meetsync_cli::api::{ConflictsQuery, RosterRequest};

use super::{Context, describe};
use crate::failure::Result;
use crate::output::Exit;

pub fn show(context: &Context, team: &Scope) -> Result<Exit> {
    let answer = context.client()?.roster(team)?;
    let mut text = match &answer.roster {
        Some(roster) => format!(
            "Version {} of {team} is in force, signed by {}\n{}",
            roster.version,
            roster.signer,
            roster.members.iter().map(|member| format!("  {member}\n")).join("")
        ),
        None => format!("No roster of {team} is in force.\n"),
    };
    text += &describe::conflicts(&answer.conflicts, Some(team));
    context.output.result(&answer, &text)?;
    Ok(Exit::of(answer.roster.is_some()))
}

pub fn sign(context: &Context, request: &RosterRequest) -> Result<Exit> {
    let roster =
        context.client()?.sign_roster(request).map_err(|error| describe::offer_override(context, error))?;
    let text = format!("Signed: {}\nThe roster is the fact {}", describe::body(&roster.body), roster.id);
    context.output.result(&roster, &text)?;
    Ok(Exit::Yes)
}

pub fn conflicts(context: &Context, query: &ConflictsQuery) -> Result<Exit> {
    let page = context.client()?.conflicts(query)?;
    let text = describe::conflicts(&page, query.team.as_ref());
    context.output.result(&page, if text.is_empty() { "No conflicts." } else { &text })?;
    Ok(Exit::Yes)
}
