//! Asking about a key, and looking at the device.

use std::time::Duration;

use indicatif::HumanDuration;
use meetsync::device::{Chain, Explanation};
use meetsync::meeting::FloodWarning;
use meetsync::trust::Standing;
use meetsync_cli::api::{Answer, Status};

use super::{Context, describe};
use crate::args::Question;
use crate::failure::Result;
use crate::output::Exit;

pub fn check(context: &Context, Question { key, team }: &Question) -> Result<Exit> {
    let answer = context.client()?.check(*key, team.as_ref())?;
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

pub fn explain(context: &Context, Question { key, team }: &Question) -> Result<Exit> {
    let explanation = context.client()?.explain(*key, team.as_ref())?;
    let Explanation { summary, chains, standing, team, stale, .. } = &explanation;
    let text = chains.iter().fold(format!("{summary}\n"), |text, chain| text + "\n" + &draw(chain));
    context.output.result(&explanation, &text)?;
    // The same exit as `check`, so that a script which uses this one by mistake is still safe.
    let is_yes = team.as_ref().map_or(*standing == Standing::Trusted, |team| team.allowed);
    Ok(if stale.is_some() { Exit::Stale } else { Exit::of(is_yes) })
}

fn draw(chain: &Chain) -> String {
    let mut text = String::new();
    let mut is_cut = false;
    for (depth, link) in chain.links.iter().enumerate() {
        let (branch, position) = match depth.checked_sub(1) {
            None => (String::new(), "a root".to_owned()),
            Some(indent) => ("   ".repeat(indent) + "└─ ", describe::position(link.role, &link.scope)),
        };
        let fate = match &link.revocation {
            Some(revocation) => {
                format!("  REVOKED by {:.8} in the fact {}", revocation.author, revocation.id)
            }
            None if is_cut => "  cut off".to_owned(),
            None => String::new(),
        };
        is_cut |= link.revocation.is_some();
        text += &format!("{branch}{:.8}  {position}{fate}\n", link.key);
    }
    text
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
    if device.disk_full {
        lines.push("The disk is nearly full, so only revocations are taken. Free some space.".into());
    }
    lines.extend(
        device.mended.iter().map(|damage| format!("The store was damaged ({damage}) and has been mended.")),
    );
    lines.extend(device.floods.iter().map(flood_text));
    lines.push(describe::conflicts(conflicts, None));
    lines.join("\n")
}

fn flood_text(FloodWarning { key, facts, revoked, unfinished }: &FloodWarning) -> String {
    let advice = match (revoked, unfinished) {
        (true, _) => "The key is revoked, so its flood spreads no further.",
        (false, true) => "Not all of it has crossed. If the key is stolen, revoke it.",
        (false, false) => "If the key is stolen, revoke it.",
    };
    format!("Flood: {} from {key}\n  {advice}", describe::count(*facts, "fact"))
}
