//! Why a try at a peer came to nothing, and what to do about it.

use std::time::{Duration, Instant};

use itertools::Itertools;
use meetsync::transport::{Attempt, Next, Peer};
use meetsync::{Fault, Outcome, Report};
use meetsync_cli::api::{ApiError, ErrorCode, Problem, ProblemKind};
use parking_lot::Mutex;

pub const BAD_ADDRESS: &str = "Correct the address in config.toml, and restart the daemon.";
pub const UNKNOWN_NAME: &str =
    "Bring back the name server, or list the peer by its IP address and restart the daemon.";
const UNREACHABLE: &str = "Run `meetsync serve` there, and let its port through its firewall. An access point that \
                           isolates its clients must be told not to.";
const REFUSED: &str =
    "Run `meetsync status` on both devices, and rescue or enroll the one that is not trusted.";
const UNPROVED: &str = "Compare the first line of `meetsync status` on both devices. If the network is the same, look \
                        at the problems and the load there. If the call stalled, the daemon tries smaller packets.";
const BROKEN_LINK: &str = "The daemon tries again, with smaller packets if the link had stalled. If that does not help, \
                           bring the devices closer or use another link.";
const SEE_BOTH: &str = "Run `meetsync status` on both devices, and see to what it says.";

pub struct Failure {
    pub reason: String,
    pub cure: &'static str,
}

impl Failure {
    /// A meeting that was cut has not failed if facts crossed, or if this device hung up to begin another.
    pub fn of(tried: &Result<Report, ApiError>) -> Option<Self> {
        let report = match tried {
            Ok(report) => report,
            Err(ApiError { code, message, .. }) => {
                let cure = if *code == ErrorCode::Unreachable { UNREACHABLE } else { SEE_BOTH };
                return Some(Self { reason: message.clone(), cure });
            }
        };
        let reason = report.reason.as_deref();
        let (what, cure) = match report.outcome {
            Outcome::Refused => ("the meeting was refused", REFUSED),
            _ if report.peer.is_none() => {
                ("the other end proved no key, so it may be busy or of another network", UNPROVED)
            }
            Outcome::Cut
                if report.facts_received + report.facts_sent == 0 && reason != Some(Next::HANG_UP_REASON) =>
            {
                let cure = if report.fault == Some(Fault::Link) { BROKEN_LINK } else { SEE_BOTH };
                ("the meeting was cut before any fact crossed", cure)
            }
            _ => return None,
        };
        Some(Self { reason: std::iter::once(what).chain(reason).join(": "), cure })
    }
}

/// The last failed try at the peers of one way of finding them.
#[derive(Default)]
pub struct LastFailure(Mutex<Option<(Failure, Instant)>>);

impl LastFailure {
    pub fn note(&self, tried: &Result<Report, ApiError>) {
        *self.0.lock() = Failure::of(tried).map(|failure| (failure, Instant::now()));
    }

    /// Neighbours come and go, so a failure is a problem only while none of `peers` can be met, and for `longest` at most.
    pub fn problem(
        &self,
        kind: ProblemKind,
        place: &str,
        peers: &[Peer],
        longest: Duration,
    ) -> Option<Problem> {
        let last = self.0.lock();
        let (Failure { reason, cure }, at) = last.as_ref()?;
        let is_met = |peer: &Peer| matches!(peer.last, Some(Attempt::News | Attempt::NothingNew));
        (at.elapsed() < longest && !peers.is_empty() && !peers.iter().any(is_met)).then(|| {
            kind.with(format!("This device finds peers {place}, but meets none of them: {reason}."), *cure)
        })
    }
}
