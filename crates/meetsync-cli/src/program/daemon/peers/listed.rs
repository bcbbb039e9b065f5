//! The peers in the settings: where each was last found, and why it is not being met.
//!
//! Names are looked up beside the tries, and a try dials what was found last. So a name server that has gone silent
//! holds none of the places for dialing, and keeps the device from no peer that it has found before.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::transport::{Attempt, Peer};
use meetsync::{Outcome, Report};
use meetsync_cli::Address;
use meetsync_cli::api::{ApiError, UnmetPeer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::daemon::Node;
use crate::daemon::meetings::{self, Dialed, Limits};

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
    problem: Option<String>,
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
            let reason = problem.clone().or_else(|| (!has_been_met).then(|| so_far.into()))?;
            Some(UnmetPeer { address: peer.text.clone(), met_before: *has_been_met, reason })
        };
        self.all().filter_map(describe).collect()
    }
}

impl ListedPeer {
    /// Puts it in the schedule once it is found, and makes it due whenever it has moved.
    pub async fn follow(self: Arc<Self>, node: Arc<Node>) {
        let address: Address = match self.text.parse() {
            Ok(address) => address,
            Err(error) => return self.note_problem(error.to_string()),
        };
        let mut pause = FIRST_RETRY;
        loop {
            let found = meetings::resolve(&address).await;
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
                    self.note_problem(format!("cannot find {address}: {error}"));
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

    pub async fn dial(&self, node: &Arc<Node>) -> Result<Report, ApiError> {
        self.is_dialed.notify_one();
        let addresses = self.state.lock().addresses.clone();
        let limits = Limits { time: None, bytes: node.peers.schedule.lock().byte_limit(&self.text) };
        let met = meetings::dial_any(node, &self.text, addresses, limits, Dialed::Listed).await;
        match met.as_ref().map_or_else(|error| Some(error.message.clone()), problem_of) {
            Some(problem) => self.note_problem(problem),
            None => {
                let mut state = self.state.lock();
                (state.has_been_met, state.problem) = (true, None);
            }
        }
        met
    }

    fn note_problem(&self, reason: String) {
        if self.state.lock().problem.replace(reason.clone()).is_none() {
            tracing::warn!(peer = self.text, reason, "a listed peer is not being met");
        }
    }
}

fn problem_of(report: &Report) -> Option<String> {
    let what = match report.outcome {
        Outcome::Refused => "the meeting was refused",
        _ if report.peer.is_none() => "the other end proved no key, so it may be busy or of another network",
        _ => return None,
    };
    Some(std::iter::once(what).chain(report.reason.as_deref()).join(": "))
}
