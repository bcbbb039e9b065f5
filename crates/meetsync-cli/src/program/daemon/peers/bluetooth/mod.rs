//! Meetings over Bluetooth LE, through BlueZ, as `docs/bluetooth.md` says.

mod channel;
mod credit;
mod dialing;
mod listening;
mod presence;
mod restarts;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bluer::{Adapter, Address, Session, Uuid};
use meetsync::Report;
use meetsync_cli::api::{ApiError, ErrorCode, ProblemKind};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::daemon::Node;
use listening::Listener;
use restarts::RunningBlueZ;

const SERVICE: Uuid = Uuid::from_u128(0x1e193350_0fab_421b_9012_aecdd70b9241);
const PSM: Uuid = Uuid::from_u128(0x1e193351_0fab_421b_9012_aecdd70b9241);
const TO_LISTENER: Uuid = Uuid::from_u128(0x1e193352_0fab_421b_9012_aecdd70b9241);
const TO_DIALER: Uuid = Uuid::from_u128(0x1e193353_0fab_421b_9012_aecdd70b9241);

/// Begins a Bluetooth address in the schedule, the log and the API.
pub const PREFIX: &str = "bluetooth:";
/// BlueZ may start after the daemon, and an adapter be plugged in at any time.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const CURE: &str = "Plug in an adapter, run `rfkill unblock bluetooth` and start BlueZ, and the daemon will find them. Its \
                    user may need the group `bluetooth`.";

type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("there is no adapter, or BlueZ is not running ({0})")]
    NoAdapter(bluer::Error),
    #[error("BlueZ has stopped serving this program")]
    Dropped,
    #[error("the peer does not offer meetsync's service")]
    NoService,
    #[error("the peer sent more than it had credit for")]
    Overrun,
    #[error("the peer did not answer")]
    Silent(#[from] tokio::time::error::Elapsed),
    #[error(transparent)]
    BlueZ(#[from] bluer::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

#[derive(Default)]
pub struct Bluetooth {
    adapter: Mutex<Option<Adapter>>,
    beacon: watch::Sender<Option<Vec<u8>>>,
}

impl Bluetooth {
    /// Advertises, scans and takes calls for as long as there is an adapter, and waits for one otherwise.
    pub async fn run(&self, node: &Arc<Node>) {
        loop {
            let Err(error) = self.serve(node).await;
            *self.adapter.lock() = None;
            let cause =
                format!("This device cannot use Bluetooth, and is going on over the network: {error}.");
            node.problems.report(ProblemKind::Bluetooth.with(cause, CURE));
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    pub fn advertise(&self, beacon: Option<Vec<u8>>) {
        self.beacon.send_replace(beacon);
    }

    /// `None` unless the address is Bluetooth's.
    pub async fn dial(
        &self,
        node: &Arc<Node>,
        address: &str,
        psm: Option<u8>,
    ) -> Option<std::result::Result<Report, ApiError>> {
        let address = address.strip_prefix(PREFIX)?.parse().ok()?;
        let Some(adapter) = self.adapter.lock().clone() else {
            return Some(Err(ErrorCode::Unreachable.because("there is no Bluetooth adapter")));
        };
        Some(dialing::meet(node, &adapter, address, psm).await)
    }

    async fn serve(&self, node: &Arc<Node>) -> Result<Infallible> {
        let session = Session::new().await.map_err(Error::NoAdapter)?;
        let adapter = session.default_adapter().await.map_err(Error::NoAdapter)?;
        let bluez = RunningBlueZ::find().await?;
        adapter.set_powered(true).await?;
        let listener = Listener::start(&adapter).await?;
        *self.adapter.lock() = Some(adapter.clone());
        tracing::info!(adapter = adapter.name(), "meeting over Bluetooth");
        presence::warn_if_recognisable(&adapter).await?;

        let beacons = self.beacon.subscribe();
        node.peers.reschedule(|schedule| schedule.advertise(listener.psm));
        tokio::select! {
            failed = bluez.ends() => failed,
            failed = listener.take_calls(node) => failed,
            failed = presence::advertise(&adapter, beacons) => failed,
            failed = presence::scan(node, &adapter) => failed,
        }
    }
}

fn name_of(address: Address) -> String {
    format!("{PREFIX}{address}")
}
