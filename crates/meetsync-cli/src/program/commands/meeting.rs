use std::io;
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use itertools::Itertools;
use meetsync::{Fault, Outcome, Report, Standing, Status};
use meetsync_cli::api::Activity;
use meetsync_cli::{Address, Client};

use super::describe::{self, MAX_SHOWN};
use super::{Context, KeyNames, with_progress};
use crate::failure::{Exit, Result};
use crate::output::ProgressDisplay;
use crate::{daemon, log};

pub fn serve(
    Context { folder, output, .. }: &Context,
    listen: Option<Address>,
    bluetooth: bool,
) -> Result<Exit> {
    let output = *output;
    let served = daemon::serve(folder, listen, bluetooth, move |ready| {
        let text = format!(
            "Device {:.8} is waiting for peers on {}. Its local API is on {}",
            ready.key,
            ready.listen,
            ready.socket.display()
        );
        if let Err(error) = output.result(&ready, &text) {
            tracing::warn!(%error, "could not print the ready line");
        }
    });
    log::flush();
    match served {
        // Its service starts it again only once it has exited.
        Err(failure) if log::is_backed_up(io::stdout()) || log::is_backed_up(io::stderr()) => {
            Ok(failure.exit())
        }
        served => served.map(|()| Exit::Yes),
    }
}

pub fn meet(context: &Context, address: &str, limit: Option<Duration>) -> Result<Exit> {
    let mut client = context.client()?;
    let before = if context.output.json { None } else { Some(client.status()?.device) };
    let show = |progress: &ProgressDisplay, activity: Activity| {
        let Some(meeting) = activity.meetings.iter().find(|open| open.dialed && open.address == address)
        else {
            return;
        };
        // The gap between the two counts is the least that has to cross, and nearly all of a long meeting.
        let gap = before.as_ref().map_or(0, |before| before.facts.abs_diff(meeting.report.peer_facts));
        let crossed = meeting.report.facts_received + meeting.report.facts_sent;
        if crossed > 0 && gap > 0 {
            progress.set(crossed, gap.max(crossed));
        }
        progress.say(traffic(&meeting.report));
    };
    let report = with_progress("Meeting", &mut client, show, |client| client.meet(address, limit))?;

    let outcome = match report.outcome {
        Outcome::Complete => "Complete",
        Outcome::Partial => "Partial",
        Outcome::Cut if report.peer.is_none() => "No meeting",
        Outcome::Cut => "Cut short",
        Outcome::Refused => "Refused",
    };
    let reason = report.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let names = context.names();
    let peer = report.peer.map(|peer| format!("Met {}: ", names.label(&peer))).unwrap_or_default();
    let mut text = format!("{outcome}{reason}.\n{peer}{} in {} ms.", traffic(&report), report.millis);
    if report.peer.is_some() && report.peer_build.as_deref() != Some(env!("MEETSYNC_BUILD")) {
        text +=
            &report.peer_build.as_ref().map_or("\nIt does not say which build it runs.".into(), |build| {
                format!("\nIt runs another build: {build}.")
            });
    }
    if !report.unsettled.is_empty() {
        let keys = describe::some(&names, &report.unsettled, MAX_SHOWN);
        text += &format!("\nReconciled, except for the subtrees of: {keys}.");
    }
    text.extend(before.as_ref().and_then(|before| revoked_since(&mut client, &names, before)));
    context.output.result(&report, &text)?;
    if before.is_some() {
        next_steps(&report, &client.status()?.device).for_each(|step| context.output.advise(step));
    }
    Ok(Exit::of(matches!(report.outcome, Outcome::Complete | Outcome::Partial)))
}

/// The keys that the meeting revoked. Revocations cross first, so only the first page of new facts is read.
fn revoked_since(client: &mut Client, names: &KeyNames, before: &Status) -> Option<String> {
    let arrived = client.export(before.cursor).ok()?;
    let keys = arrived.facts.iter().filter_map(|fact| fact.revoked_key()).unique().collect_vec();
    let perhaps_more = if arrived.next.is_some() { ", and perhaps others" } else { "" };
    (!keys.is_empty())
        .then(|| format!("\nNow revoked: {}{perhaps_more}.", describe::some(names, &keys, MAX_SHOWN)))
}

fn next_steps(report: &Report, now: &Status) -> impl Iterator<Item = &'static str> {
    let has_stalled = report.fault == Some(Fault::Link)
        && report.facts_received == 0
        && Duration::from_millis(report.millis) >= daemon::STALL;
    let for_meeting = match report.outcome {
        Outcome::Cut if report.fault == Some(Fault::Disk) => Some(
            "What crossed is kept. See to the disk first: `meetsync status` says whether this device's is full or \
             damaged. Then meet again.",
        ),
        Outcome::Cut if report.fault == Some(Fault::Limit) => {
            Some("This device has reached a limit of its own. What crossed is kept, so meet again.")
        }
        Outcome::Cut if has_stalled => Some(
            "The peer may be gone or busy, or the path drops large packets. What crossed is kept. Meet again: after a \
             stall, a running daemon sends smaller packets.",
        ),
        // A device of another network is told nothing, not even that.
        Outcome::Cut if report.peer.is_none() => Some(
            "The other end proved no key. It may be busy, or belong to another network: compare the first line of \
             `meetsync status` on both.",
        ),

        Outcome::Cut => Some("What crossed is kept. Meet again to go on from there."),
        Outcome::Complete if report.reason.is_some() => {
            Some("The facts crossed. Free some space or repair the disk, and meet again.")
        }
        Outcome::Partial if !report.witnessed && !now.caught_up => Some(
            "The facts crossed, but this device has not caught up. The peer must be confirmed, and keep every scope \
             that this one does. If `meetsync status` on the peer says both, meet it once more. If not, meet another.",
        ),
        Outcome::Complete | Outcome::Partial if !report.witnessed => Some(
            "The facts crossed, but the meeting does not count for this device's answers: the peer had not caught up, \
             or was not confirmed. If `meetsync status` on the peer says that it is now, meet it once more. If not, \
             meet another.",
        ),
        // All that both keep is reconciled.
        Outcome::Partial if report.unsettled.is_empty() => None,
        Outcome::Partial => Some(
            "Meet again to go on with those subtrees. If one has used up its allowance, `meetsync status` shows \
             that on the device that declines it.",
        ),
        Outcome::Complete if !now.confirmed => {
            Some("This device has caught up, but is not confirmed yet. `meetsync status` says what it needs.")
        }
        _ => None,
    };
    let for_device = match now.standing {
        Standing::Trusted => None,
        Standing::Unknown => Some(
            "This device is not enrolled yet. Once its sponsor has run `meetsync enroll`, meet the sponsor.",
        ),
        Standing::Revoked | Standing::CutOff => Some(
            "THIS DEVICE is not trusted. `meetsync explain self` says why, and `meetsync rescue` is the way back.",
        ),
    };
    for_meeting.into_iter().chain(for_device)
}

fn traffic(report: &Report) -> String {
    let bytes = HumanBytes(report.bytes_received + report.bytes_sent);
    format!(
        "{} received, {} sent, {bytes}",
        describe::count(report.facts_received, "fact"),
        HumanCount(report.facts_sent)
    )
}
