use std::net::SocketAddr;
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use meetsync::meeting::{Outcome, Report};
use meetsync_cli::api::Activity;

use super::{Context, describe, with_progress};
use crate::daemon;
use crate::failure::{Exit, Result};
use crate::output::Progress;

pub fn serve(Context { folder, output, .. }: &Context, listen: Option<SocketAddr>) -> Result<Exit> {
    daemon::serve(folder, listen, |ready| {
        let text = format!(
            "Device {:.8} is waiting for peers on {}. Its local API is on {}",
            ready.key,
            ready.listen,
            ready.socket.display()
        );
        if let Err(error) = output.result(&ready, &text) {
            tracing::warn!(%error, "could not print the ready line");
        }
    })?;
    Ok(Exit::Yes)
}

pub fn meet(context: &Context, address: &str, limit: Option<Duration>) -> Result<Exit> {
    let mut client = context.client()?;
    let held = if context.output.json { None } else { Some(client.status()?.device.facts) };
    let show = |progress: &Progress, activity: Activity| {
        let Some(meeting) = activity.meetings.iter().find(|open| open.dialed && open.address == address)
        else {
            return;
        };
        // The gap between the two counts is the least that has to cross, and nearly all of a long meeting.
        let gap = held.map_or(0, |held| held.abs_diff(meeting.report.peer_facts));
        let crossed = meeting.report.facts_received + meeting.report.facts_sent;
        if crossed > 0 && gap > 0 {
            progress.set(crossed, gap.max(crossed));
        }
        progress.say(traffic(&meeting.report));
    };
    let report = with_progress("Meeting", &mut client, show, |client| client.meet(address, limit))?;

    let outcome = match report.outcome {
        Outcome::Complete => "Complete",
        Outcome::Honest => "Complete but for a flood, which `meetsync status` names",
        Outcome::Cut => "Cut short",
        Outcome::Refused => "Refused",
    };
    let reason = report.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let peer = report.peer.map(|peer| format!("Met {peer:.8}: ")).unwrap_or_default();
    let text = format!("{outcome}{reason}.\n{peer}{} in {} ms.", traffic(&report), report.millis);
    context.output.result(&report, &text)?;
    if report.outcome == Outcome::Cut {
        context.output.advise("What crossed is kept. Meet again to go on from there.");
    }
    if report.outcome == Outcome::Complete && !context.output.json && client.status()?.device.stale.is_some()
    {
        context.output.advise(
            "This device is still stale: a peer counts only if it is trusted, and had caught up before the \
             meeting. If this was the peer's first, meet it once more.",
        );
    }
    Ok(Exit::of(matches!(report.outcome, Outcome::Complete | Outcome::Honest)))
}

fn traffic(report: &Report) -> String {
    let bytes = HumanBytes(report.bytes_received + report.bytes_sent);
    format!(
        "{} received, {} sent, {bytes}",
        describe::count(report.facts_received, "fact"),
        HumanCount(report.facts_sent)
    )
}
