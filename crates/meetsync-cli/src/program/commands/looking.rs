//! Asking about a key, and looking at the device.

use std::time::Duration;

use indicatif::HumanDuration;
use meetsync::Standing;
use meetsync_admin::HandoverNeeds;
use meetsync_cli::api::{Answer, Coverage, Problem, Reach, Status, Verdict};
use serde::Serialize;

use super::old_keys::OldKeys;
use super::{Context, KeyNames, allowances, describe, outlook};
use crate::args::Question;
use crate::failure::{Exit, Result};

pub fn check(
    context: &Context,
    Question { key, team }: &Question,
    news_within: Option<Duration>,
) -> Result<Exit> {
    let key = context.key(key)?;
    let verdict @ Verdict { answer, agreed, unrevoked_as_of } =
        context.client()?.verdict_within(key, team.as_ref(), news_within)?;
    let word = match answer {
        Answer::Trusted => "trusted",
        Answer::Untrusted => "untrusted",
        Answer::Allowed => "allowed",
        Answer::Denied => "denied",
    };
    context.output.result(&verdict, word)?;
    let names = context.names();
    context.output.advise(&describe::agreed(&names, agreed));
    if answer.is_yes() {
        context.output.advise(&describe::clearance(unrevoked_as_of, |signer| names.label(signer)));
    } else {
        context.output.advise("`meetsync explain`, with the same arguments, says why.");
    }
    Ok(Exit::of(answer.is_yes()))
}

#[derive(Serialize)]
struct FullStatus {
    #[serde(flatten)]
    status: Status,
    coverage: Coverage,
    revocations: Vec<Reach>,
    #[serde(flatten)]
    old_keys: OldKeys,
    #[serde(flatten)]
    handover: HandoverNeeds,
}

pub fn status(context: &Context) -> Result<Exit> {
    let (mut client, names) = (context.client()?, context.names());
    let status = client.status()?;
    let warnings =
        status.device.allowances.iter().map(|warning| allowances::warn(&mut client, &names, warning));
    let warnings: Vec<_> = warnings.collect::<Result<_>>()?;
    let (coverage, revocations) = (client.coverage()?, client.reach(None)?);
    let old_keys = OldKeys::of(context, status.device.key, status.device.standing)?;
    let handover = client.handover_needs()?;
    let notes = revocations
        .iter()
        .map(|reach| outlook::reach(&names, reach))
        .chain(warnings)
        .chain(old_keys.notes(&names, status.device.caught_up))
        .chain(super::handover::needs(&names, &handover))
        .collect();
    let text = status_text(&names, &status, &coverage, notes);
    context.output.result(&FullStatus { status, coverage, revocations, old_keys, handover }, &text)?;
    Ok(Exit::Yes)
}

fn status_text(
    names: &KeyNames,
    Status { device, listen, problems, conflicts, .. }: &Status,
    coverage: &Coverage,
    notes: Vec<String>,
) -> String {
    let pending = if device.pending_facts > 0 {
        format!(", and {} pending", device.pending_facts)
    } else {
        String::new()
    };
    let kept = match &device.keep[..] {
        [] => String::new(),
        scopes => format!(
            ": all admins and devices, every team's latest rosters, and otherwise only {}",
            itertools::join(scopes, ", ")
        ),
    };
    let answers = match (&device.stale, &device.partly_stale) {
        (Some(why), _) => format!("no, it is STALE: {why}"),
        (None, Some(meetsync::Staleness::NotKept)) => {
            format!(
                "about what it keeps, fresh for {}",
                HumanDuration(Duration::from_secs(device.fresh_for_seconds))
            )
        }
        (None, Some(why)) if device.answers_own_team => {
            format!("about itself and its team's roster, but not everything: {why}")
        }
        (None, Some(why)) => {
            format!("not about its own team, or not all its teams, and maybe little else: {why}")
        }
        (None, None) => {
            match coverage.teams.iter().find_map(|team| Some((&team.team, team.member_stale.as_ref()?))) {
                Some((team, why)) => format!("not about everybody, such as a member of {team}: {why}"),
                None => {
                    format!("yes, fresh for {}", HumanDuration(Duration::from_secs(device.fresh_for_seconds)))
                }
            }
        }
    };
    let confirmed = match (device.confirmed, device.caught_up) {
        (true, _) => "yes",
        (false, true) => "no, it may have lost its past, and has caught up on the word of one branch only",
        (false, false) => "no, it has not caught up",
    };
    let daemon =
        listen.map_or("not running; `meetsync serve` starts it".into(), |at| format!("listening on {at}"));
    let build = match (device.build.as_deref().unwrap_or("not given"), env!("MEETSYNC_BUILD")) {
        (running, own) if running == own => own.into(),
        (running, own) => {
            format!("{running} in the daemon, but this program is {own}; restart the daemon to run it")
        }
    };
    let mut lines = vec![
        format!("network    {}", device.network),
        format!("key        {}", names.key_with_caption(&device.key)),
        format!("standing   {}", describe::standing(device.standing)),
        format!("holds      {}{pending}{kept}", describe::count(device.facts, "fact")),
        format!("answers    {answers}"),
        format!("for teams  {}", outlook::coverage(names, coverage)),
        format!("confirmed  {confirmed}"),
        format!("daemon     {daemon}"),
        format!("build      {build}"),
        String::new(),
    ];
    match device.standing {
        Standing::Trusted => {}
        Standing::Unknown => lines.push("Once its request is enrolled, meet the sponsor's device. If that still refuses it, the sponsor may have been\n\
             revoked since: ask another admin, with `meetsync rescue`.".into()),
        _ => lines.push("`meetsync explain self` says why, and `meetsync rescue` is the way back.".into()),
    }
    if !device.has_members_secret {
        lines.push(
            "It does not have the members' secret yet, so it can meet only devices that already know its key. It gets the\n\
             secret from the first of them that has it, or from a welcome: `meetsync welcome` there, `meetsync accept` here."
                .into(),
        );
    }
    if device.caught_up && !device.confirmed {
        lines.push(
            "Until it is confirmed, it vouches for nothing in that branch, and is no witness for others. Meet a\n\
             confirmed device outside that branch which keeps every scope that this one does, or run\n\
             `meetsync provision` with a snapshot."
                .into(),
        );
    }
    if device.disk_full {
        lines.push("The disk is nearly full, so only revocations are taken. Free some space.".into());
    }
    lines.extend(
        device.mended.iter().map(|damage| format!("The store was damaged ({damage}) and has been repaired.")),
    );
    lines.extend(problems.iter().map(|Problem { cause, cure, .. }| format!("PROBLEM: {cause}\n{cure}")));
    lines.extend(notes);
    lines.push(describe::conflicts(names, conflicts, None, true, |_| false));
    if conflicts.conflicts.iter().any(|one| one.brought_back.is_empty() && one.left_out.is_empty()) {
        lines.push(
            "An admin settles a conflict with `meetsync roster sign`, which shows how the lists differ."
                .into(),
        );
    }
    lines.join("\n")
}
