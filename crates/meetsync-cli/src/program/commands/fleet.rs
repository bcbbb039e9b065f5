//! The fleet as this device has heard of it.

use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount, HumanDuration};
use itertools::Itertools;
use meetsync::fact::{Date, Scope};
use meetsync_admin::{Fleet, Growth, Region, TeamActivity};

use super::describe::{count, day};
use super::{Context, KeyNames, listing};
use crate::failure::{Exit, Result};
use crate::table::Table;

const SILENT_LISTED: usize = 20;

pub fn show(context: &Context, within: Option<Duration>, lists_all_teams: bool) -> Result<Exit> {
    let held = context.client()?.fleet(within)?;
    let (fleet, names) = (&held.shown, context.names());
    let mut parts = vec![
        "This is what has reached this device, by the dates that the signers claim. It does not show who has\n\
         a revocation: `meetsync status` lists those that this device has met since."
            .to_owned(),
    ];
    parts.extend(fleet.stale.iter().map(|why| format!("THIS DEVICE MAY BE BEHIND: {why}.")));
    if fleet.dated_ahead > 0 {
        let (facts, today) = (count(fleet.dated_ahead, "fact"), day(fleet.now));
        parts.push(format!("Left out as dated ahead: {facts}. This device takes today to be {today}."));
    }
    parts.extend([regions(fleet, &names), teams(fleet, lists_all_teams), growing(fleet, &names)]);
    context.output.result(&held, &parts.join("\n\n"))?;
    listing::tell_of_gap(context, held.gap);
    Ok(Exit::Yes)
}

fn regions(fleet: &Fleet, names: &KeyNames) -> String {
    let mut rows = Vec::new();
    for Region { region, signers, teams, has_more } in &fleet.regions {
        let mut first = [
            name(region),
            format!("{}{}", HumanCount(teams.len() as u64), if *has_more { "+" } else { "" }),
            HumanCount(teams.iter().filter(|team| team.silent).count() as u64).to_string(),
        ];
        let signers =
            signers.iter().map(|it| (ago(fleet, it.bulletin.map(|it| it.date)), names.label(&it.key)));
        for (bulletin, signer) in signers.pad_using(1, |_| ("-".into(), "no coordinator".into())) {
            let [region, teams, silent] = std::mem::take(&mut first);
            rows.push([region, teams, silent, bulletin, signer]);
        }
    }
    Table::new(["region", "teams", "silent", "latest bulletin", "signer"], rows).to_text()
}

fn teams(fleet: &Fleet, lists_all: bool) -> String {
    let all = fleet.regions.iter().flat_map(|region| &region.teams).collect_vec();
    let silent =
        all.iter().copied().filter(|team| team.silent).sorted_by_key(|team| team.last_signed).collect_vec();
    let mut text =
        format!("Silent: {} of {}.", HumanCount(silent.len() as u64), count(all.len() as u64, "team"));
    if !silent.is_empty() {
        text += &format!(
            " No fact of theirs here is of the last {}. They may have had nothing to sign.",
            period(fleet)
        );
    }
    let listed = if lists_all { &all[..] } else { &silent[..silent.len().min(SILENT_LISTED)] };
    let row = |it: &&TeamActivity| {
        [it.team.to_string(), ago(fleet, it.last_signed), if it.silent { "SILENT" } else { "" }.into()]
    };
    if !listed.is_empty() {
        text += &format!("\n{}", Table::new(["team", "last signed", ""], listed.iter().map(row)).to_text());
    }
    if listed.len() < silent.len() {
        text += "\nThese have been silent longest. `meetsync fleet --teams` lists all.";
    }
    text
}

fn growing(fleet: &Fleet, names: &KeyNames) -> String {
    if fleet.growing.is_empty() {
        return format!("No trusted key's fact here is of the last {}.", period(fleet));
    }
    let row = |Growth { key, scope, facts, bytes, busiest, busiest_bytes }: &Growth| {
        let by = if busiest == key { "itself".into() } else { names.label(busiest) };
        let share = format!("{}% by {by}", 100 * busiest_bytes / bytes.max(&1));
        [
            DecimalBytes(*bytes).to_string(),
            HumanCount(*facts).to_string(),
            format!("{} of {}", names.label(key), name(scope)),
            share,
        ]
    };
    let table = Table::new(["added", "facts", "subtree", "signed"], fleet.growing.iter().map(row));
    format!("Growing fastest, in the last {}:\n{}", period(fleet), table.to_text())
}

fn name(scope: &Scope) -> String {
    if *scope == Scope::ALL { "the network".into() } else { scope.to_string() }
}

fn period(fleet: &Fleet) -> HumanDuration {
    age(fleet, fleet.since)
}

fn age(fleet: &Fleet, date: Date) -> HumanDuration {
    HumanDuration(Duration::from_secs(fleet.now.saturating_sub(date).into()))
}

fn ago(fleet: &Fleet, date: Option<Date>) -> String {
    date.map_or("none here".into(), |date| format!("{} ago", age(fleet, date)))
}
