//! What an auditor asks: who has heard of a revocation, and how a team's roster came to be. Both work when stale.

use std::collections::HashMap;
use std::time::Duration;

use indicatif::HumanDuration;
use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::Key;
use meetsync_admin::{PastRoster, RosterState};
use meetsync_cli::api::{HistoryQuery, KeySummary};

use super::{Context, describe, listing};
use crate::args::{History, KeyName};
use crate::failure::{Exit, Failure, Result};
use crate::table::Table;

pub fn reach(context: &Context, key: &KeyName, csv: bool) -> Result<Exit> {
    let (key, mut client) = (context.key(key)?, context.client()?);
    let Some(reach) = client.reach(Some(key))?.pop() else {
        let (name, standing) = (context.names().label(&key), client.explain(key, None)?.standing);
        return Err(Failure::Usage(match standing {
            Standing::Revoked => format!(
                "meetings do not show who has the revocation of {name}, since that is a subkey, is not enrolled here, or \
                 lies below another revoked key; ask about the revoked root, admin or device above it"
            ),
            _ => format!(
                "no revocation of {name} is held here: it is {}; give the key that was revoked",
                describe::standing(standing)
            ),
        }));
    };
    let peers = (reach.reached.iter().map(|peer| ("reached", peer.key, Some(peer.age_seconds))))
        .chain(reach.unmet_signer.map(|key| ("signed it", key, None)))
        .chain(reach.yet_to_meet.iter().map(|key| ("yet to meet", *key, None)))
        .chain(reach.cut_off.iter().map(|key| ("cut off", *key, None)))
        .collect_vec();
    let summaries = client.summaries(&peers.iter().map(|(_, key, _)| *key).collect_vec())?;
    let digits = listing::digits(csv);
    let row = |((state, key, age), one): ((&str, Key, Option<u64>), KeySummary)| {
        let age =
            age.map(
                |age| if csv { age.to_string() } else { HumanDuration(Duration::from_secs(age)).to_string() },
            );
        let scope = listing::or_empty(one.scope.as_ref());
        [state.into(), format!("{key:.digits$}"), age.unwrap_or_default(), scope, listing::label(&one)]
    };
    let heads = ["state", "key", if csv { "met_seconds_ago" } else { "met_ago" }, "scope", "label"];
    context.output.result(&reach, &Table::new(heads, peers.into_iter().zip(summaries).map(row)).to(csv)?)?;
    context.output.advise(
        "This goes by this device's own meetings. Those yet to meet may have heard from someone else.",
    );
    Ok(Exit::Yes)
}

pub fn history(context: &Context, History { team, limit, from, csv }: History) -> Result<Exit> {
    let mut client = context.client()?;
    let mut all = client.roster_history(&HistoryQuery { team: team.clone(), from, limit })?;
    while let Some(next) = all.shown.next.filter(|_| limit.is_none()) {
        let page = client.roster_history(&HistoryQuery { team: team.clone(), from: Some(next), limit })?;
        all.shown.rosters.extend(page.shown.rosters);
        all.shown.crowded_versions.extend(page.shown.crowded_versions);
        (all.shown.next, all.gap) = (page.shown.next, all.gap.or(page.gap));
    }
    let history = &all.shown;
    let keys = history
        .rosters
        .iter()
        .flat_map(|one| [&one.signer].into_iter().chain(changes(one).map(|(_, key)| key)));
    let keys = keys.copied().unique().collect_vec();
    let text = if csv {
        as_table(&history.rosters, client.summaries(&keys)?).to(true)?
    } else if history.rosters.is_empty() {
        format!("No roster of {team} is held here.")
    } else {
        in_words(context, &history.rosters, &keys)
    };
    context.output.result(&all, &text)?;
    if let Some(next) = history.next {
        context.output.advise(&format!("THE LIST IS NOT COMPLETE: for the next page, add `--from {next}`."));
    }
    for version in &history.crowded_versions {
        context
            .output
            .advise(&format!("THE LIST IS NOT COMPLETE: version {version} has more rosters than are shown."));
    }
    listing::tell_of_gap(context, all.gap);
    Ok(Exit::of(!history.rosters.is_empty() && history.next.is_none() && history.crowded_versions.is_empty()))
}

fn in_words(context: &Context, rosters: &[PastRoster], keys: &[Key]) -> String {
    let names = context.names();
    names.look_up(keys);
    let one = |roster: &PastRoster| {
        format!(
            "version {}, {}: {}, dated {} by its signer {}{}{}",
            roster.version,
            state(roster.state),
            describe::count(roster.member_count.into(), "member"),
            describe::moment(roster.date),
            names.label(&roster.signer),
            if roster.listed.is_some() {
                "\n  What it changed is not known, since the version below is not held."
            } else {
                ""
            },
            changes(roster).map(|(change, key)| format!("\n  {change:8} {}", names.label(key))).join("")
        )
    };
    rosters.iter().map(one).join("\n")
}

/// One row for each change, so that a spreadsheet can pick out one member's. A roster that changes nothing has one too.
fn as_table(rosters: &[PastRoster], summaries: Vec<KeySummary>) -> Table {
    let labels: HashMap<_, _> = summaries.iter().map(|one| (one.key, listing::label(one))).collect();
    let label = |key: &Key| labels.get(key).cloned().unwrap_or_default();
    let rows = rosters.iter().flat_map(|roster| {
        let changes = changes(roster).map(Some).pad_using(1, |_| None);
        changes.map(Option::unzip).map(|(change, key)| {
            [
                roster.version.to_string(),
                state(roster.state).into(),
                describe::moment(roster.date),
                roster.id.to_string(),
                roster.member_count.to_string(),
                roster.signer.to_string(),
                label(&roster.signer),
                listing::or_empty(change),
                listing::or_empty(key),
                key.map(label).unwrap_or_default(),
            ]
        })
    });
    let heads = [
        "version",
        "state",
        "dated",
        "fact",
        "members",
        "signer",
        "signer_label",
        "change",
        "member",
        "member_label",
    ];
    Table::new(heads, rows)
}

fn changes(
    PastRoster { added, removed, listed, .. }: &PastRoster,
) -> impl Iterator<Item = (&'static str, &Key)> {
    let listed = listed.iter().flatten().map(|key| ("listed", key));
    added.iter().map(|key| ("added", key)).chain(removed.iter().map(|key| ("removed", key))).chain(listed)
}

fn state(state: RosterState) -> &'static str {
    match state {
        RosterState::InForce => "in force",
        RosterState::Superseded => "superseded",
        RosterState::InConflict => "in conflict",
        RosterState::CutOff => "cut off",
    }
}
