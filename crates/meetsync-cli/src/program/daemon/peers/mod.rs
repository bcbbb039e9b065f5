//! Meeting peers without being asked: those listed in the config, those found on the local network, and
//! those heard over Bluetooth.

#[cfg_attr(not(target_os = "linux"), path = "no_bluetooth.rs")]
mod bluetooth;
mod discovery;
mod failures;
mod listed;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use meetsync::transport::{Meter, Next, Schedule};
use meetsync::{Device, Report};
use meetsync_cli::Config;
use meetsync_cli::api::{self, ErrorCode, Problem, ProblemKind};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::meetings::{self, Dialed, Limits};
use super::{Node, threads};
use bluetooth::Bluetooth;
use failures::LastFailure;
use listed::ListedPeers;

pub struct PeerFinder {
    schedule: Mutex<Schedule>,
    pub listed: ListedPeers,
    rescheduled: Notify,
    is_finding: AtomicBool,
    last_found: LastFailure,
    last_heard: LastFailure,
}

impl PeerFinder {
    pub fn new(device: &Device, config: &Config) -> Result<Self, meetsync::Error> {
        let mut schedule = device.schedule(config.meet_every)?;
        schedule.watch_for_sleep();
        if !config.metered_peers.is_empty() {
            schedule.set_metered(config.metered_peers.clone(), device.meter(config.metered_bytes_per_day)?);
        }
        Ok(Self {
            schedule: Mutex::new(schedule),
            listed: ListedPeers::new(&[&config.peers[..], &config.metered_peers].concat()),
            rescheduled: Notify::new(),
            is_finding: AtomicBool::new(false),
            last_found: LastFailure::default(),
            last_heard: LastFailure::default(),
        })
    }

    pub fn describe(&self) -> api::Peers {
        let unresolved: Vec<_> = self.listed.unresolved().collect();
        let schedule = self.schedule.lock();
        api::Peers {
            finding: self.is_finding.load(Relaxed),
            peers: [schedule.peers(), unresolved].concat(),
            low_battery: schedule.is_battery_low(),
            metered_bytes_left: schedule.metered_bytes_left(),
        }
    }

    /// A failed try at a peer that is not listed counts for `longest`.
    pub fn problems(&self, longest: Duration) -> Vec<Problem> {
        let (peers, is_cap_spent) = {
            let schedule = self.schedule.lock();
            (schedule.peers(), schedule.is_metered_cap_spent())
        };
        let (heard, found): (Vec<_>, Vec<_>) = peers
            .into_iter()
            .filter(|peer| !peer.listed)
            .partition(|peer| peer.address.starts_with(bluetooth::PREFIX));
        let others = [
            self.last_found.problem(ProblemKind::FoundPeers, "on the local network", &found, longest),
            self.last_heard.problem(ProblemKind::BluetoothPeers, "over Bluetooth", &heard, longest),
            is_cap_spent.then(|| {
                ProblemKind::MeteredCap.with(
                    "The cap of the metered link is used up, so rosters and enrollments wait. Revocations still go.",
                    "Run `meetsync meet` with that peer, which is not capped. Or raise `metered_bytes_per_day` and \
                     restart the daemon.",
                )
            }),
        ];
        self.listed.problems().chain(others.into_iter().flatten()).collect()
    }

    pub fn replaces(&self, address: &str, other: &Report) -> bool {
        self.schedule.lock().replaces(address, other)
    }

    pub fn reschedule(&self, change: impl FnOnce(&mut Schedule)) {
        change(&mut self.schedule.lock());
        self.rescheduled.notify_one();
    }
}

/// Runs until the node stops. With nobody to look for it returns at once, and nothing is left to wake.
pub async fn run(node: Arc<Node>, uses_bluetooth: bool) {
    let Some(listen) = node.listen else { return };
    // Nobody else could reach a device on loopback, and it should not be reaching out either.
    let finds = node.config.find_peers && !listen.ip().to_canonical().is_loopback();
    if !finds && !uses_bluetooth && node.peers.listed.all().next().is_none() {
        return;
    }
    let following = async {
        JoinSet::from_iter(node.peers.listed.all().map(|peer| peer.clone().follow(node.clone())))
            .join_all()
            .await;
        std::future::pending().await
    };
    let finding = async {
        if finds {
            discovery::run(&node, listen).await;
        }
    };
    let meeting = async {
        let bluetooth = Arc::new(Bluetooth::default());
        let (unsaved, to_save) = watch::channel(None);
        tokio::select! {
            () = bluetooth.run(&node), if uses_bluetooth => {}
            () = following => {}
            () = dial_when_due(&node, &bluetooth, unsaved) => {}
            () = save_meters(&node, to_save) => {}
            () = watch_for_news(&node) => {}
            () = node.stopped() => {}
        }
    };
    tokio::join!(finding, meeting);
}

async fn dial_when_due(node: &Arc<Node>, bluetooth: &Arc<Bluetooth>, unsaved: watch::Sender<Option<Meter>>) {
    loop {
        let next = node.peers.schedule.lock().next_task();
        match next {
            Next::Dial { address, psm } => {
                drop(tokio::spawn(dial(node.clone(), bluetooth.clone(), address, psm)))
            }
            Next::HangUp { address } => node.meetings.interrupt(&address),
            Next::Advertise { beacon } => bluetooth.advertise(beacon),
            Next::SaveMeter { meter } => drop(unsaved.send_replace(Some(meter))),
            Next::Wait { time } => tokio::select! {
                () = node.peers.rescheduled.notified() => {}
                () = sleep(time.unwrap_or_default()), if time.is_some() => {}
            },
        }
    }
}

async fn dial(node: Arc<Node>, bluetooth: Arc<Bluetooth>, address: String, psm: Option<u8>) {
    let meeting = {
        let (node, address) = (node.clone(), address.clone());
        async move {
            if let Some(peer) = node.peers.listed.get(&address) {
                return peer.dial(&node).await;
            }
            let (tried, last) = match bluetooth.dial(&node, &address, psm).await {
                Some(tried) => (tried, &node.peers.last_heard),
                None => {
                    let found = address.parse().map_err(|error| ErrorCode::BadRequest.because(error))?;
                    let tried =
                        meetings::dial_any(&node, &address, vec![found], Limits::default(), Dialed::Found);
                    (tried.await, &node.peers.last_found)
                }
            };
            last.note(&tried);
            tried
        }
    };
    // The try must end even if it panics.
    let report = tokio::spawn(meeting).await.unwrap_or_else(|panic| Err(ErrorCode::Failed.because(panic)));
    let report = report.inspect_err(|error| tracing::debug!(address, %error, "could not meet a peer")).ok();
    node.peers.reschedule(|schedule| schedule.ended(&address, report.as_ref()));
}

/// Beside the dialing, so that a slow disk holds up no revocation.
async fn save_meters(node: &Node, mut meters: watch::Receiver<Option<Meter>>) {
    while meters.changed().await.is_ok() {
        let Some(meter) = meters.borrow_and_update().clone() else { continue };
        let device = node.device.clone();
        if let Some(Err(error)) = threads::run(move || device.save_meter(&meter)).await {
            tracing::warn!(%error, "could not note what the metered link has moved, so a restart may renew its cap");
        }
    }
}

async fn watch_for_news(node: &Arc<Node>) {
    let mut changes = node.changes();
    loop {
        let device = node.device.clone();
        // A damaged store has no news, and announces its repair.
        if let Some(Ok(holdings)) = threads::run(move || device.holdings()).await {
            node.peers.reschedule(|schedule| schedule.update(holdings));
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
