//! Meeting peers without being asked: those listed in the config, and those found on the local network.

mod discovery;
mod schedule;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meetsync::fact::FactId;
use meetsync::meeting::{Outcome, Report};
use meetsync::store::Position;
use meetsync::{Device, Error};
use meetsync_cli::Config;
use meetsync_cli::api::{self, Attempt, MeetRequest};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::{Node, meetings};
use schedule::{Schedule, Source};

/// Bounds on the longest pause, whatever the config says.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(24 * 3600));

pub struct Peers {
    schedule: Mutex<Schedule>,
    rescheduled: Notify,
    is_finding: AtomicBool,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        // A device with a peer in range never goes stale, even if two tries in a row fail.
        let longest_pause = config.meet_every.min(config.stale_after / 4).clamp(PAUSES.0, PAUSES.1);
        Self {
            schedule: Mutex::new(Schedule::new(longest_pause)),
            rescheduled: Notify::new(),
            is_finding: AtomicBool::new(false),
        }
    }

    pub fn describe(&self) -> api::Peers {
        api::Peers {
            finding: self.is_finding.load(Relaxed),
            peers: self.schedule.lock().describe(Instant::now()),
        }
    }

    fn reschedule(&self, change: impl FnOnce(&mut Schedule, Instant)) {
        change(&mut self.schedule.lock(), Instant::now());
        self.rescheduled.notify_one();
    }
}

/// Runs until the node stops. With no list and no finding it returns at once, and nothing is left to wake.
pub async fn run(node: Arc<Node>) {
    let Some(listen) = node.listen else { return };
    // Nobody else could reach a device on loopback, and it should not be reaching out either.
    let finds = node.config.find_peers && !listen.ip().to_canonical().is_loopback();
    if !finds && node.config.peers.is_empty() {
        return;
    }
    for address in &node.config.peers {
        node.peers.reschedule(|schedule, now| schedule.add(address.clone(), Source::Listed, now));
    }
    let finding = async {
        if finds && let Err(error) = discovery::run(&node, listen).await {
            tracing::warn!(%error, "cannot find peers on the local network; list them as `peers` in config.toml");
        }
    };
    let meeting = async {
        tokio::select! {
            () = dial_when_due(&node) => {}
            () = watch_for_news(&node) => {}
            () = node.stopped() => {}
        }
    };
    tokio::join!(finding, meeting);
}

async fn dial_when_due(node: &Arc<Node>) {
    loop {
        let due = {
            let mut schedule = node.peers.schedule.lock();
            while let Some(address) = schedule.start(Instant::now()) {
                tokio::spawn(dial(node.clone(), address));
            }
            schedule.next_due()
        };
        tokio::select! {
            () = node.peers.rescheduled.notified() => {}
            () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
        }
    }
}

async fn dial(node: Arc<Node>, address: String) {
    let report = meetings::dial(node.clone(), MeetRequest { address: address.clone(), limit_ms: None }).await;
    let attempt = report.as_ref().map_or(Attempt::Unreachable, attempt_of);
    let proved = report.as_ref().ok().and_then(|report| report.peer);
    if let Err(error) = report {
        tracing::debug!(address, %error, "could not meet a peer");
    }
    let luck = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
    node.peers.reschedule(|schedule, now| schedule.ended(&address, attempt, proved, now, luck));
}

fn attempt_of(report: &Report) -> Attempt {
    match report.outcome {
        Outcome::Refused => Attempt::Refused,
        _ if report.facts_received > 0 => Attempt::News,
        // A peer that will not take what is sent, as when a subtree is full, must not keep the pauses short.
        Outcome::Complete if report.facts_sent > 0 => Attempt::News,
        Outcome::Complete | Outcome::Partial => Attempt::NothingNew,
        Outcome::Cut => Attempt::Unreachable,
    }
}

/// It looks at two marks rather than at the facts, so a backlog cannot come between it and a revocation.
async fn watch_for_news(node: &Arc<Node>) {
    let mut changes = node.changes();
    let mut seen = Marks::default();
    loop {
        let device = node.device.clone();
        // A damaged store has no news, and announces its repair.
        if let Ok(Ok(marks)) = tokio::task::spawn_blocking(move || Marks::of(&device)).await {
            if marks.last_revocation != seen.last_revocation {
                node.peers.reschedule(Schedule::hurry);
            } else if marks.end != seen.end {
                node.peers.reschedule(Schedule::nudge);
            }
            seen = marks;
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

#[derive(Default)]
struct Marks {
    end: Position,
    /// Of an admin or a device.
    last_revocation: Option<FactId>,
}

impl Marks {
    fn of(device: &Device) -> Result<Self, Error> {
        let trust = device.trust()?;
        let last = trust.view().latest_urgent()?.next().transpose()?;
        Ok(Self { end: trust.view().end(), last_revocation: last.map(|record| record.fact.id()) })
    }
}
