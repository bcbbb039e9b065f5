//! The fleet as this device has heard of it.

use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount};
use itertools::Itertools;
use meetsync::fact::{Date, Scope};
use meetsync_admin::{Fleet, Growth, Region, TeamActivity};

use super::describe::{count, day};
use super::{Context, KeyNames, listing};
use crate::failure::{Exit, Result};
use crate::table::Table;

const TEAMS_LISTED: usize = 20;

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
    parts.push(regions(fleet, &names));
    parts.extend(cut_off(fleet, lists_all_teams));
    parts.extend(without_admin(fleet, lists_all_teams));
    parts.extend([teams(fleet, lists_all_teams), growing(fleet, &names)]);
    context.output.result(&held, &parts.join("\n\n"))?;
    listing::tell_of_gap(context, held.gap);
    Ok(Exit::Yes)
}

fn regions(fleet: &Fleet, names: &KeyNames) -> String {
    let mut rows = Vec::new();
    for Region { region, signers, teams, cut_off, coordinator_cut_off, has_more } in &fleet.regions {
        let mut first = [
            name(region),
            format!(
                "{}{}",
                HumanCount((teams.len() + cut_off.len()) as u64),
                if *has_more { "+" } else { "" }
            ),
            HumanCount(teams.iter().filter(|team| team.silent).count() as u64).to_string(),
            HumanCount(cut_off.len() as u64).to_string(),
        ];
        let signers =
            signers.iter().map(|it| (ago(fleet, it.bulletin.map(|it| it.date)), names.label(&it.key)));
        let fallen =
            coordinator_cut_off.then(|| ("-".into(), "its coordinator is REVOKED or CUT OFF".into()));
        let all = fallen.into_iter().chain(signers);
        for (bulletin, signer) in all.pad_using(1, |_| ("-".into(), "no coordinator".into())) {
            let [region, teams, silent, cut_off] = std::mem::take(&mut first);
            rows.push([region, teams, silent, cut_off, bulletin, signer]);
        }
    }
    Table::new(["region", "teams", "signed nothing", "cut off", "latest bulletin", "signer"], rows).to_text()
}

fn cut_off(fleet: &Fleet, lists_all: bool) -> Option<String> {
    let all = fleet.regions.iter().flat_map(|region| &region.cut_off).collect_vec();
    team_names("CUT OFF, with no trusted key left", &all, lists_all)
}

fn without_admin(fleet: &Fleet, lists_all: bool) -> Option<String> {
    let teams = fleet.regions.iter().flat_map(|region| &region.teams);
    let all = teams.filter(|it| it.admin_cut_off).map(|it| &it.team).collect_vec();
    team_names("NO ADMIN, since each is revoked or cut off", &all, lists_all)
}

fn team_names(heading: &str, all: &[&meetsync::fact::Scope], lists_all: bool) -> Option<String> {
    let listed = if lists_all { all } else { &all[..all.len().min(TEAMS_LISTED)] };
    let more = if listed.len() < all.len() { "\n`meetsync fleet --teams` lists all." } else { "" };
    let (teams, listed) = (count(all.len() as u64, "team"), listed.iter().join("\n  "));
    (!all.is_empty()).then(|| format!("{heading}: {teams}.\n  {listed}{more}"))
}

fn teams(fleet: &Fleet, lists_all: bool) -> String {
    let all = fleet.regions.iter().flat_map(|region| &region.teams).collect_vec();
    let silent =
        all.iter().copied().filter(|team| team.silent).sorted_by_key(|team| team.last_signed).collect_vec();
    let mut text = format!(
        "Signed nothing in the last {}: {} of {}.",
        period(fleet),
        HumanCount(silent.len() as u64),
        count(all.len() as u64, "trusted team")
    );
    if !silent.is_empty() {
        text += " They may be out of reach, or may have had nothing to sign.";
    }
    let listed = if lists_all { &all[..] } else { &silent[..silent.len().min(TEAMS_LISTED)] };
    let row = |it: &&TeamActivity| {
        [
            it.team.to_string(),
            ago(fleet, it.last_signed),
            if it.silent { "signed nothing" } else { "" }.into(),
        ]
    };
    if !listed.is_empty() {
        text += &format!("\n{}", Table::new(["team", "last signed", ""], listed.iter().map(row)).to_text());
    }
    if listed.len() < silent.len() {
        text += "\nThese have signed nothing for the longest. `meetsync fleet --teams` lists all.";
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

fn period(fleet: &Fleet) -> String {
    age(fleet, fleet.since)
}

/// Rounded down, and in no larger unit than days, as in the console.
fn age(fleet: &Fleet, date: Date) -> String {
    let seconds = u64::from(fleet.now.saturating_sub(date));
    let units = [("day", 86_400), ("hour", 3600), ("minute", 60)];
    let (unit, size) = units.into_iter().find(|(_, size)| seconds >= 2 * size).unwrap_or(("second", 1));
    count(seconds / size, unit)
}

fn ago(fleet: &Fleet, date: Option<Date>) -> String {
    date.map_or("none here".into(), |date| format!("{} ago", age(fleet, date)))
}
