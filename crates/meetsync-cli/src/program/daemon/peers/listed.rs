//! The peers in the settings: where each was last found, and why it is not being met.
//!
//! Names are looked up beside the tries, and a try dials what was found last. So a name server that has gone silent
//! holds none of the places for dialing, and keeps the device from no peer that it has found before.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use meetsync::Report;
use meetsync::transport::{Attempt, Peer};
use meetsync_cli::Address;
use meetsync_cli::api::{ApiError, Problem, ProblemKind, UnmetPeer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::failures::{self, Failure};
use crate::daemon::Node;
use crate::daemon::meetings::{self, Dialed, Limits};

const SLOW_LOOK_UP: Duration = Duration::from_secs(5);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(30);

/// By the text in the settings.
pub struct ListedPeers(BTreeMap<String, Arc<ListedPeer>>);

pub struct ListedPeer {
    text: String,
    state: Mutex<State>,
    is_dialed: Notify,
}

#[derive(Default)]
struct State {
    /// Empty until it has been found, and so until it is in the schedule.
    addresses: Vec<SocketAddr>,
    has_been_met: bool,
    /// Why the last try failed.
    problem: Option<Failure>,
}

impl ListedPeers {
    pub fn new(texts: &[String]) -> Self {
        let peer = |text: &String| ListedPeer {
            text: text.clone(),
            state: Mutex::default(),
            is_dialed: Notify::new(),
        };
        Self(texts.iter().map(|text| (text.clone(), Arc::new(peer(text)))).collect())
    }

    pub fn get(&self, text: &str) -> Option<&ListedPeer> {
        self.0.get(text).map(Arc::as_ref)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<ListedPeer>> {
        self.0.values()
    }

    /// Those that the schedule does not know yet.
    pub fn unresolved(&self) -> impl Iterator<Item = Peer> {
        self.all().filter_map(|peer| {
            let state = peer.state.lock();
            let last = state.problem.as_ref().map(|_| Attempt::Unreachable);
            (state.addresses.is_empty()).then(|| Peer {
                address: peer.text.clone(),
                listed: true,
                last,
                next_in_ms: None,
            })
        })
    }

    /// Those that have never been met, or were not at the last try.
    pub fn unmet(&self) -> Vec<UnmetPeer> {
        let describe = |peer: &Arc<ListedPeer>| {
            let State { addresses, has_been_met, problem } = &*peer.state.lock();
            let so_far = if addresses.is_empty() { "it is being looked up" } else { "no try has ended yet" };
            let reason = problem.as_ref().map(|problem| problem.reason.clone());
            let reason = reason.or_else(|| (!has_been_met).then(|| so_far.into()))?;
            Some(UnmetPeer { address: peer.text.clone(), met_before: *has_been_met, reason })
        };
        self.all().filter_map(describe).collect()
    }

    pub fn problems(&self) -> impl Iterator<Item = Problem> {
        self.all().filter_map(|peer| {
            let State { has_been_met, problem, .. } = &*peer.state.lock();
            let Failure { reason, cure } = problem.as_ref()?;
            let state = if *has_been_met {
                "was not met at the last try"
            } else {
                "has not been met since the daemon started"
            };
            Some(
                ProblemKind::ListedPeer
                    .with(format!("The listed peer {:?} {state}: {reason}.", peer.text), *cure),
            )
        })
    }
}

impl ListedPeer {
    /// Puts it in the schedule once it is found, and makes it due whenever it has moved.
    pub async fn follow(self: Arc<Self>, node: Arc<Node>) {
        let address: Address = match self.text.parse() {
            Ok(address) => address,
            Err(error) => {
                return self.note_problem(Failure { reason: error.to_string(), cure: failures::BAD_ADDRESS });
            }
        };
        let mut pause = FIRST_RETRY;
        loop {
            let found = self.look_up(&address).await;
            let known = self.state.lock().addresses.clone();
            match found {
                Ok(found) => {
                    // A name server may shuffle its answer.
                    let has_moved = !found.iter().any(|one| known.contains(one));
                    self.state.lock().addresses = found;
                    if has_moved {
                        node.peers.reschedule(|schedule| schedule.listed(self.text.clone()));
                    }
                }
                Err(error) if known.is_empty() => {
                    let reason = format!("cannot find {address}: {error}");
                    self.note_problem(Failure { reason, cure: failures::UNKNOWN_NAME });
                    sleep(pause).await;
                    pause = LONGEST_RETRY.min(2 * pause);
                    continue;
                }
                Err(error) => {
                    tracing::debug!(%address, %error, "keeping the addresses that were found before")
                }
            }
            self.is_dialed.notified().await;
        }
    }

    /// A name server that has gone silent gives no error for minutes.
    async fn look_up(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        let mut found = pin!(meetings::resolve(address));
        if let Ok(found) = timeout(SLOW_LOOK_UP, &mut found).await {
            return found;
        }
        if self.state.lock().addresses.is_empty() {
            let reason = format!("cannot find {address}: the name server does not answer");
            self.note_problem(Failure { reason, cure: failures::UNKNOWN_NAME });
        }
        found.await
    }

    pub async fn dial(&self, node: &Arc<Node>) -> Result<Report, ApiError> {
        self.is_dialed.notify_one();
        let addresses = self.state.lock().addresses.clone();
        let limits = Limits { time: None, bytes: node.peers.schedule.lock().byte_limit(&self.text) };
        let met = meetings::dial_any(node, &self.text, addresses, limits, Dialed::Listed).await;
        // A meeting that the metered link's cap has cut is no fault of the peer's.
        let is_capped = |report: &Report| {
            limits.bytes.is_some_and(|cap| report.bytes_received + report.bytes_sent >= cap)
        };
        match Failure::of(&met).filter(|_| !met.as_ref().is_ok_and(is_capped)) {
            Some(problem) => self.note_problem(problem),
            None => {
                let mut state = self.state.lock();
                (state.has_been_met, state.problem) = (true, None);
            }
        }
        met
    }

    fn note_problem(&self, problem: Failure) {
        let reason = problem.reason.clone();
        if self.state.lock().problem.replace(problem).is_none() {
            tracing::warn!(peer = self.text, reason, "a listed peer is not being met");
        }
    }
}
