//! Lists of devices, teams and revocations. A label comes last in its row, so that it cannot displace the rest.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Key, Role, Scope};
use meetsync_admin::Gap;
use meetsync_cli::api::{DeviceList, Held, KeySummary, ListQuery, ListedRevocation, ListedTeam, TeamList};
use meetsync_cli::{Client, labels};
use serde::Serialize;

use super::{Context, describe};
use crate::args::{ListArgs, Listed};
use crate::failure::{Exit, Result};
use crate::table::Table;

const DEVICE_COLUMNS: [&str; 8] =
    ["key", "standing", "role", "scope", "teams", "sponsor", "warning", "label"];
const REVOCATION_COLUMNS: [&str; 7] = ["dated", "key", "role", "scope", "by", "by_label", "label"];

/// Whether a list of keys has a column of this name.
pub fn is_a_column(name: &str) -> bool {
    DEVICE_COLUMNS.contains(&name) || REVOCATION_COLUMNS.contains(&name)
}

pub fn list(context: &Context, args: &ListArgs) -> Result<Exit> {
    let query = ListQuery {
        text: args.search.clone(),
        limit: args.limit,
        from: args.from.clone(),
        scope: args.scope.clone(),
    };
    let mut client = context.client()?;
    let digits = digits(args.csv);
    match args.what {
        Listed::Devices => {
            let list = client.devices(&query)?;
            // Only the table has the teams, and finding them reads every roster.
            let needs_teams = !context.output.json && !list.shown.devices.is_empty();
            let teams = if needs_teams { teams_of(&mut client, &list.shown)? } else { HashMap::new() };
            let table = devices(&list.shown, &teams, digits);
            show(context, args, &list, &table, list.shown.complete, &list.shown.next)
        }
        Listed::Teams => {
            let list = client.teams(&query)?;
            let signers =
                list.shown.teams.iter().filter_map(|team| Some(team.roster.as_ref()?.signer)).collect_vec();
            let table = teams(&list.shown, client.summaries(&signers)?, digits);
            show(context, args, &list, &table, list.shown.complete, &list.shown.next)
        }
        Listed::Revocations => {
            let list = client.revocations(&query)?;
            show(
                context,
                args,
                &list,
                &revocations(&list.shown.revocations, digits),
                list.shown.complete,
                &list.shown.next,
            )
        }
    }
}

fn show(
    context: &Context,
    args: &ListArgs,
    list: &Held<impl Serialize>,
    table: &Table,
    complete: bool,
    next: &Option<String>,
) -> Result<Exit> {
    context.output.result(list, &table.to(args.csv)?)?;
    if let Some(next) = next {
        context.output.advise(&format!("THE LIST IS NOT COMPLETE: for the next page, add `--from {next}`."));
    } else if !complete {
        context.output.advise("THE LIST IS NOT COMPLETE: there is too much to read. Narrow it with --scope.");
    }
    tell_of_gap(context, list.gap);
    Ok(Exit::of(complete))
}

pub fn tell_of_gap(context: &Context, gap: Option<Gap>) {
    if let Some(gap) = gap {
        let why = match gap {
            Gap::NotKept => "does not keep all of that scope",
            Gap::CutOff => {
                "may lack what is cut off: an admin has been revoked, or the store has been compacted or repaired"
            }
            Gap::Behind => "is stale, or knows that it lacks facts: see `meetsync status`",
            Gap::NotCaughtUp | Gap::TooMuchToRead => "has not caught up",
        };
        context.output.advise(&format!("Another device may list more, since this one {why}."));
    }
}

/// The teams that list each device. They can lie outside the scope that is listed.
fn teams_of(client: &mut Client, list: &DeviceList) -> Result<HashMap<Key, Vec<Scope>>> {
    let mut teams: HashMap<_, _> = list.devices.iter().map(|one| (one.key, Vec::new())).collect();
    let mut query = Some(ListQuery::default());
    while let Some(page) = query.map(|query| client.teams(&query)).transpose()? {
        for ListedTeam { team, roster, .. } in page.shown.teams {
            for key in roster.into_iter().flat_map(|roster| roster.members) {
                teams.entry(key).and_modify(|teams| teams.push(team.clone()));
            }
        }
        query = page.shown.next.map(|next| ListQuery { from: Some(next), ..ListQuery::default() });
    }
    Ok(teams)
}

fn devices(list: &DeviceList, teams_of: &HashMap<Key, Vec<Scope>>, digits: usize) -> Table {
    let row = |one: &KeySummary| {
        [
            format!("{:.digits$}", one.key),
            standing(one.standing).into(),
            role(one).into(),
            or_empty(one.scope.as_ref()),
            teams_of.get(&one.key).into_iter().flatten().join(" "),
            key_or_empty(one.sponsor, digits),
            or_empty(one.label_warning.map(|warning| warning.in_words())),
            label(one),
        ]
    };
    Table::new(DEVICE_COLUMNS, list.devices.iter().map(row))
}

/// `signers` has one entry for each roster.
fn teams(list: &TeamList, signers: Vec<KeySummary>, digits: usize) -> Table {
    let mut signers = signers.into_iter();
    let row = |ListedTeam { team, roster, in_conflict }: &ListedTeam| {
        let signer = roster.as_ref().and_then(|_| signers.next());
        [
            team.to_string(),
            or_empty(roster.as_ref().map(|roster| roster.version)),
            roster.as_ref().map_or(0, |roster| roster.members.len()).to_string(),
            or_empty(in_conflict.then_some("unsettled")),
            key_or_empty(signer.as_ref().map(|signer| signer.key), digits),
            or_empty(signer.and_then(|signer| signer.caption)),
        ]
    };
    Table::new(
        ["team", "version", "members", "conflict", "signer", "signer_label"],
        list.teams.iter().map(row),
    )
}

fn revocations(revocations: &[ListedRevocation], digits: usize) -> Table {
    let row = |ListedRevocation { revoked, by, date, .. }: &ListedRevocation| {
        [
            describe::day(*date),
            format!("{:.digits$}", revoked.key),
            role(revoked).into(),
            or_empty(revoked.scope.as_ref()),
            format!("{:.digits$}", by.key),
            or_empty(by.caption.as_ref()),
            label(revoked),
        ]
    };
    Table::new(REVOCATION_COLUMNS, revocations.iter().map(row))
}

fn standing(standing: Standing) -> &'static str {
    if standing == Standing::CutOff { "cut off" } else { describe::standing(standing) }
}

fn role(one: &KeySummary) -> &'static str {
    match one.role {
        None => "",
        Some(Role::Admin) if one.sponsor.is_none() => "root",
        Some(Role::Admin) => "admin",
        Some(Role::Device) => "device",
        Some(Role::Subkey) => "subkey",
    }
}

/// How much of a key is shown.
pub fn digits(csv: bool) -> usize {
    if csv { 64 } else { 8 }
}

pub fn label(one: &KeySummary) -> String {
    or_empty(one.label.as_ref().map(labels::escaped))
}

fn key_or_empty(key: Option<Key>, digits: usize) -> String {
    or_empty(key.map(|key| format!("{key:.digits$}")))
}

pub fn or_empty(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}
