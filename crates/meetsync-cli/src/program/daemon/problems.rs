//! The one list of what stops news or answers, from which the status, the console and the metrics are filled.
//!
//! A task that goes on after a failure [reports](Problems::report) it here, and clears it when it next succeeds. What can
//! be read off the daemon's state is worked out when asked for, so it needs no timer and cannot be left standing.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::time::UNIX_EPOCH;

use meetsync_cli::api::{Problem, ProblemKind};
use meetsync_cli::{Config, kiss};
use parking_lot::Mutex;

use super::Node;

/// Far more than a wrong time zone explains.
const CLOCK_SLACK_SECONDS: u64 = 2 * 24 * 3600;

/// The latest failure of each kind of work that has not succeeded since.
#[derive(Default)]
pub struct Problems(Mutex<BTreeMap<ProblemKind, Problem>>);

impl Problems {
    /// It is logged too, unless it was reported last time.
    pub fn report(&self, problem: Problem) {
        let earlier = self.0.lock().insert(problem.kind, problem.clone());
        if earlier.as_ref() != Some(&problem) {
            tracing::warn!("{} {}", problem.cause, problem.cure);
        }
    }

    pub fn clear(&self, kind: ProblemKind) {
        let cleared = self.0.lock().remove(&kind);
        if cleared.is_some() {
            tracing::info!(?kind, "a problem has passed");
        }
    }

    /// Reports a failure, or clears the last one. `what` could not be done.
    pub fn track<T>(&self, kind: ProblemKind, result: &Result<T, impl Display>, what: &str, cure: &str) {
        match result {
            Ok(_) => self.clear(kind),
            Err(error) => self.report(kind.with(format!("{what}: {error}."), cure)),
        }
    }
}

/// There are none unless a daemon runs.
pub fn current(node: &Node) -> Vec<Problem> {
    let Some(listen) = node.listen else { return Vec::new() };
    let mut problems = Vec::from_iter(node.problems.0.lock().values().cloned());
    // A peer that is still there has been tried again by then, or has called again.
    let longest = node.config.meet_every.saturating_mul(2);
    problems.extend(node.peers.problems(longest));
    problems.extend(node.meetings.stalled_calls.problem(longest));
    problems.extend(lost_address(listen));
    problems.extend(early_date(node));
    problems.extend(rare_meetings(node));
    problems.extend(tiny_frames(&node.config));
    problems.sort_by_key(|problem| problem.kind);
    problems
}

/// A socket stays bound to an address that the machine has given up, and reports nothing.
fn lost_address(listen: SocketAddr) -> Option<Problem> {
    let ip = listen.ip().to_canonical();
    if ip.is_unspecified() || ip.is_loopback() {
        return None;
    }
    if_addrs::get_if_addrs().ok()?.iter().all(|interface| interface.ip() != ip).then(|| {
        ProblemKind::Listening.with(
            format!("No peer can call this device: it listens on {ip}, which this machine no longer has."),
            format!(
                "Set `listen` to \"0.0.0.0:{}\" and restart the daemon, or bring that address back.",
                listen.port()
            ),
        )
    })
}

/// A machine without a battery for its clock starts in 1970, or on the day that its image was made.
fn early_date(node: &Node) -> Option<Problem> {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let days_early =
        u64::from(node.founding_date()).checked_sub(now + CLOCK_SLACK_SECONDS)? / (24 * 3600) + 2;
    let signs_bulletins = || node.config.bulletin_every.is_some() && node.is_near_a_root();
    (node.config.news_within.is_some() || signs_bulletins()).then(|| {
        ProblemKind::Clock.with(
            format!(
                "The date on this machine is {days_early} days before the network was founded, so it ignores recent \
                 bulletins, and any that it signs look old."
            ),
            "Set the date. If it is right, the founder's was wrong, and nothing needs doing.",
        )
    })
}

fn rare_meetings(node: &Node) -> Option<Problem> {
    let Config { meet_every, stale_after, .. } = node.config;
    (meet_every >= stale_after && !node.peers.describe().peers.is_empty()).then(|| {
        ProblemKind::Settings.with(
            "This device can go stale between meetings, since `meet_every` is no shorter than `stale_after`.",
            "Set `meet_every` to less than half of `stale_after`, and restart the daemon.",
        )
    })
}

fn tiny_frames(config: &Config) -> Option<Problem> {
    (!config.kiss_port.is_empty() && config.kiss_max_bytes < kiss::LEAST_FRAME_BYTES).then(|| {
        ProblemKind::Settings.with(
            format!("The radio cannot send every revocation in frames of {} bytes.", config.kiss_max_bytes),
            format!(
                "Set `kiss_max_bytes` to what the modem takes, at least {}, and restart the daemon.",
                kiss::LEAST_FRAME_BYTES
            ),
        )
    })
}
