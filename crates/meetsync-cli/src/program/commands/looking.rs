//! Asking about a key, and looking at the device.

use std::time::Duration;

use indicatif::HumanDuration;
use meetsync::device::AllowanceWarning;
use meetsync::trust::Standing;
use meetsync_cli::api::{Answer, Status};

use super::{Context, describe};
use crate::args::Question;
use crate::failure::{Exit, Result};

pub fn check(context: &Context, Question { key, team }: &Question) -> Result<Exit> {
    let key = context.key(key)?;
    let answer = context.client()?.check(key, team.as_ref())?;
    let word = match answer {
        Answer::Trusted => "trusted",
        Answer::Untrusted => "untrusted",
        Answer::Allowed => "allowed",
        Answer::Denied => "denied",
    };
    context.output.result(&answer, word)?;
    if !answer.is_yes() {
        context.output.advise("`meetsync explain`, with the same arguments, says why.");
    }
    Ok(Exit::of(answer.is_yes()))
}

pub fn status(context: &Context) -> Result<Exit> {
    let status = context.client()?.status()?;
    context.output.result(&status, &status_text(&status))?;
    Ok(Exit::Yes)
}

fn status_text(Status { device, listen, conflicts, .. }: &Status) -> String {
    let pending = if device.pending_facts > 0 {
        format!(", and {} pending", device.pending_facts)
    } else {
        String::new()
    };
    let answers = match &device.stale {
        Some(why) => format!("no, it is STALE: {why}"),
        None => format!("yes, fresh for {}", HumanDuration(Duration::from_secs(device.fresh_for_seconds))),
    };
    let daemon =
        listen.map_or("not running; `meetsync serve` starts it".into(), |at| format!("listening on {at}"));
    let mut lines = vec![
        format!("network   {}", device.network),
        format!("key       {}", device.key),
        format!("standing  {}", describe::standing(device.standing)),
        format!("holds     {}{pending}", describe::count(device.facts, "fact")),
        format!("answers   {answers}"),
        format!("daemon    {daemon}"),
        String::new(),
    ];
    match device.standing {
        Standing::Trusted => {}
        Standing::Unknown => lines.push("Once its request is enrolled, meet the sponsor's device.".into()),
        _ => lines.push("`meetsync explain self` says why, and `meetsync rescue` is the way back.".into()),
    }
    if device.disk_full {
        lines.push("The disk is nearly full, so only revocations are taken. Free some space.".into());
    }
    lines.extend(
        device.mended.iter().map(|damage| format!("The store was damaged ({damage}) and has been mended.")),
    );
    lines.extend(device.allowances.iter().map(allowance_text));
    lines.push(describe::conflicts(conflicts, None, true, |_| false));
    if !conflicts.conflicts.is_empty() {
        lines.push(
            "An admin settles a conflict with `meetsync roster sign`, which shows how the lists differ."
                .into(),
        );
    }
    lines.join("\n")
}

fn allowance_text(AllowanceWarning { key, used_bytes, allowance_bytes, .. }: &AllowanceWarning) -> String {
    format!("The subtree of {key} holds {used_bytes} of the {allowance_bytes} bytes that it is allowed")
}
