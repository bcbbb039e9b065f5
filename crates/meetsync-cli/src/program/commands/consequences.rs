//! Describes what a revocation would cut off.

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Key, Role};
use meetsync_admin::{Falling, Preview, RosterChange};

use super::describe::{self, MAX_SHOWN, count};
use super::questions::Question;
use super::{Context, KeyNames};
use crate::failure::Result;
use crate::output::ProgressDisplay;

pub const LET_IT_SPREAD: &str = "Unless it is stolen, wait until that has reached the other devices too. A revocation \
    travels faster, and\na device that hears of it first denies those keys until a meeting brings it the rest.";

pub fn of(context: &Context, key: Key) -> Result<(Preview, String)> {
    let (mut client, names) = (context.client()?, context.names());
    let _progress = ProgressDisplay::start("Working out what would fall");
    let (preview, explanation) = (client.preview(key)?, client.explain(key, None)?);
    let mut lines = vec![format!("The key {}", names.full_label(&key))];
    if let Some([above @ .., own]) = explanation.chains.first().map(|chain| &chain.links[..]) {
        lines.push(above.last().map_or("is a root.".into(), |sponsor| {
            format!("is {}, enrolled by {}.", own.role.in_words_of(&own.scope), names.label(&sponsor.key))
        }));
    }
    if preview.standing == Standing::Trusted {
        lines.push("If it is revoked:".into());
        lines.extend(effects(&names, &preview).iter().map(|line| format!("  {line}")));
        if preview.surviving > 0 && !preview.exact {
            lines.push(
                "After a handover, `meetsync handover status KEY` reads all that lies below it.".into(),
            );
        } else if preview.surviving > 0
            && preview.falling == Falling::default()
            && (preview.demoted, preview.teams) == (0, 0)
            && preview.not_copied.is_empty()
            && preview.stale.is_none()
        {
            lines.push(
                "So revoking it costs nothing here. Its key can still revoke the keys that were below it."
                    .into(),
            );
            lines.push(LET_IT_SPREAD.into());
        } else if preview.surviving > 0 {
            lines.push(
                "If it is being handed over, what is listed above has NOT been copied yet. Unless it is stolen, see \
                 `meetsync handover status KEY` first."
                    .into(),
            );
        }
        let mut enrollments = explanation.chains.iter().filter(|chain| chain.links.len() > 1);
        if enrollments.any(|chain| chain.links.last().is_some_and(|own| own.role == Role::Admin)) {
            lines.push(
                "An admin who has moved or joined again has a NEW KEY, which this does not revoke: see \
                 `meetsync list devices`."
                    .into(),
            );
        }
        let own = client.status()?.device.key;
        if falls_with(context, own, key)? {
            lines.push("  THIS DEVICE loses trust too, and will need `meetsync rescue`.".into());
        }
    } else {
        lines.push(match preview.standing {
            Standing::CutOff => {
                "It is already cut off, but a handover can bring it back. So revoke it if it is stolen."
                    .into()
            }
            other => format!("It is already {}, so no verdict would change.", describe::standing(other)),
        });
        // A nickname follows a rescue only on the device that enrolled the new key.
        lines.push(
            "If its device was rescued since, it has a NEW KEY: see `meetsync roster show TEAM`.".into(),
        );
    }
    Ok((preview, lines.join("\n")))
}

/// Puts the consequences of revoking `keys` before `question`. Failing to work them out never holds up a revocation.
pub fn before<T>(context: &Context, keys: &[Key], mut question: Question<T>) -> Question<T> {
    let accounts = keys.iter().filter(|_| !context.output.json).map(|key| account(context, *key));
    let (texts, gists): (Vec<_>, Vec<_>) = accounts.unzip();
    question.account = texts.join("\n");
    question.gist.extend(gists);
    question
}

/// Shows the consequences to a person who is not asked anything.
pub fn show(context: &Context, key: Key) {
    if !context.output.json {
        context.output.advise(&account(context, key).0);
    }
}

/// The text and the gist.
fn account(context: &Context, key: Key) -> (String, String) {
    match of(context, key) {
        Ok((preview, text)) => (text, gist(&preview)),
        Err(why) => {
            let key = context.names().full_label(&key);
            (format!("The key {key}\nWhat would fall is not known: {why}"), String::new())
        }
    }
}

/// It leaves out the counts of facts and subkeys, which grow all the time in a team that is at work.
fn gist(preview: &Preview) -> String {
    let Preview { standing, falling, demoted, teams, rosters, not_copied, exact, .. } = preview;
    let falling = (falling.admins, falling.devices, falling.subkeys > 0, &falling.keys);
    let rosters = rosters.iter().map(|change| (&change.team, &change.let_in, &change.shut_out)).collect_vec();
    format!("{:?}", (standing, falling, demoted, teams, rosters, not_copied, exact))
}

fn falls_with(context: &Context, own: Key, revoked: Key) -> Result<bool> {
    let explanation = context.client()?.explain(own, None)?;
    let mut live = explanation.chains.iter().filter(|chain| chain.live);
    Ok(explanation.standing == Standing::Trusted
        && live.all(|chain| chain.links.iter().any(|link| link.key == revoked)))
}

pub fn effects(names: &KeyNames, preview: &Preview) -> Vec<String> {
    let Falling { admins, devices, subkeys, keys } = &preview.falling;
    let at_least = if preview.exact { "" } else { "at least " };
    let counts = [(admins, "admin"), (devices, "device"), (subkeys, "subkey")];
    let counts = counts.iter().filter(|(n, _)| **n > 0).map(|(n, noun)| count(**n, noun)).join(", ");
    let mut lines = vec![match counts.as_str() {
        "" if preview.exact => "No other key is cut off.".into(),
        "" => "No other key was found that is cut off.".into(),
        counts => format!("Cut off for good: {at_least}{counts}."),
    }];
    if !keys.is_empty() {
        let which = if keys.len() > MAX_SHOWN || !preview.exact || *subkeys > 0 {
            "Among them are"
        } else {
            "They are"
        };
        lines.push(format!(
            "  {which} {}.",
            describe::some(names, &keys[..keys.len().min(MAX_SHOWN)], MAX_SHOWN)
        ));
    }
    if !counts.is_empty() {
        lines.push("  Only a handover can bring one back, so revoke any that is stolen.".into());
    }
    if preview.surviving > 0 {
        lines.push(format!(
            "Still trusted, through another sponsor: {at_least}{}.",
            count(preview.surviving, "key")
        ));
    }
    if preview.demoted > 0 {
        lines.push(format!(
            "  With a LOWER ROLE or a narrower scope: {at_least}{}.",
            count(preview.demoted, "key")
        ));
    }
    lines.extend(preview.rosters.iter().take(MAX_SHOWN).flat_map(|change| roster_change(names, change)));
    match preview.teams.checked_sub(MAX_SHOWN as u64) {
        Some(more @ 1..) => lines.push(format!("Rosters change in {at_least}{}.", count(more, "more team"))),
        _ if preview.teams == 0 && preview.exact => lines.push("No roster changes.".into()),
        _ => {}
    }
    if !preview.not_copied.is_empty() {
        let more = if preview.not_copied.len() > MAX_SHOWN { ", and more" } else { "" };
        lines.push(format!(
            "NOT COPIED by a handover, so lost with it: earlier rosters or edits of {}{more}. A removal there can be undone later.",
            preview.not_copied.iter().take(MAX_SHOWN).join(", ")
        ));
    }
    if !preview.exact {
        lines.push(format!("There are {} under it, too many to read now.", count(preview.facts, "fact")));
    }
    lines
        .extend(preview.stale.iter().map(|why| format!("MORE MAY FALL, since this device is stale: {why}.")));
    lines
}

fn roster_change(names: &KeyNames, change: &RosterChange) -> Vec<String> {
    let RosterChange { team, before, after, let_in, shut_out } = change;
    let goes =
        before.as_ref().map(|roster| format!("version {} goes, and ", roster.version)).unwrap_or_default();
    let comes = after.as_ref().map_or("none is left, so nobody may act for the team".into(), |roster| {
        format!("version {}, by {}, comes into force", roster.version, names.label(&roster.signer))
    });
    let members =
        [("LETS IN", let_in), ("shuts out", shut_out)].into_iter().filter(|(_, keys)| !keys.is_empty());
    let members =
        members.map(|(verb, keys)| format!("  That {verb} {}.", describe::some(names, keys, MAX_SHOWN)));
    [format!("Roster of {team}: {goes}{comes}.")].into_iter().chain(members).collect()
}
