//! Advertising this device, and hearing others.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bluer::adv::Advertisement;
use bluer::{Adapter, AdapterEvent, Device, DiscoveryFilter, DiscoveryTransport};
use futures_util::StreamExt;
use meetsync_cli::api::ProblemKind;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Error, Result, SERVICE, name_of};
use crate::daemon::Node;

/// BlueZ reports a neighbour only when something about it changes, or in a new scan.
const SCAN_TIME: Duration = Duration::from_secs(4);
/// For BlueZ to end a scan or an advertisement, which a dropped handle does not wait for.
const TIME_TO_STOP: Duration = Duration::from_millis(100);
/// BlueZ's own default is 1.28 s, which is much of a short contact.
const ADVERTISING_INTERVAL: Duration = Duration::from_millis(100);
const BEACON_CHARACTERS: usize = 18;
const BLUEZ_CONFIG: &str = "/etc/bluetooth/main.conf";
/// The one name that tells no device from another.
const PLAIN_NAME: &str = "meetsync";

pub async fn advertise(
    adapter: &Adapter,
    mut beacons: watch::Receiver<Option<Vec<u8>>>,
) -> Result<Infallible> {
    beacons.changed().await.map_err(|_| Error::Dropped)?;
    loop {
        let local_name =
            beacons.borrow_and_update().as_ref().map(|beacon| BASE64_URL_SAFE_NO_PAD.encode(beacon));
        let advertisement = Advertisement {
            service_uuids: [SERVICE].into(),
            local_name,
            discoverable: Some(true),
            min_interval: Some(ADVERTISING_INTERVAL),
            max_interval: Some(ADVERTISING_INTERVAL),
            ..Advertisement::default()
        };
        let advertising = adapter.advertise(advertisement).await?;
        beacons.changed().await.map_err(|_| Error::Dropped)?;
        drop(advertising);
        sleep(TIME_TO_STOP).await;
    }
}

pub async fn scan(node: &Node, adapter: &Adapter) -> Result<Infallible> {
    let filter =
        DiscoveryFilter { uuids: [SERVICE].into(), transport: DiscoveryTransport::Le, ..Default::default() };
    adapter.set_discovery_filter(filter).await?;
    loop {
        // A busy controller may fail one scan, and that must not end the meetings under way.
        let scanned = scan_once(node, adapter).await;
        let cure = "If that lasts, restart BlueZ, or unplug the adapter and plug it in again.";
        node.problems.track(
            ProblemKind::Bluetooth,
            &scanned,
            "The last scan for Bluetooth peers failed",
            cure,
        );
        if let Err(error) = scanned {
            if !adapter.is_powered().await? {
                return Err(error);
            }
            sleep(SCAN_TIME).await;
        }
        sleep(TIME_TO_STOP).await;
    }
}

async fn scan_once(node: &Node, adapter: &Adapter) -> Result<()> {
    let mut events = pin!(adapter.discover_devices_with_changes().await?.take_until(sleep(SCAN_TIME)));
    while let Some(event) = events.next().await {
        if let AdapterEvent::DeviceAdded(address) = event {
            // It fails if BlueZ has forgotten the device meanwhile.
            let _ = hear(node, &adapter.device(address)?).await;
        }
    }
    Ok(())
}

async fn hear(node: &Node, device: &Device) -> Result<()> {
    // BlueZ also lists what it remembers, and what other programs' scans have found.
    if device.rssi().await?.is_none() || !device.uuids().await?.unwrap_or_default().contains(&SERVICE) {
        return Ok(());
    }
    let as_data = device.service_data().await?.and_then(|mut data| data.remove(&SERVICE));
    let name = device.name().await?.filter(|name| name.len() == BEACON_CHARACTERS);
    let beacon = as_data.or_else(|| BASE64_URL_SAFE_NO_PAD.decode(name?).ok());
    let address = name_of(device.address());
    node.peers.reschedule(|schedule| {
        let hint = schedule.heard(&address, beacon.as_deref());
        tracing::trace!(address, ?hint, "heard an advertisement");
    });
    Ok(())
}

/// Both are settings of the whole machine, so they are for its owner to change.
pub async fn warn_if_recognisable(adapter: &Adapter) -> Result<()> {
    // BlueZ does not tell whether it is on.
    if !has_privacy(&std::fs::read_to_string(BLUEZ_CONFIG).unwrap_or_default()) {
        tracing::warn!(
            "anyone can follow this device by its Bluetooth address; set `Privacy = device` in {BLUEZ_CONFIG}"
        );
    }
    let name = adapter.alias().await?;
    if name != PLAIN_NAME {
        tracing::warn!(
            "anyone who connects can read this device's name, {name:?}; run `bluetoothctl system-alias {PLAIN_NAME}`"
        );
    }
    Ok(())
}

fn has_privacy(config: &str) -> bool {
    let mut settings = config.lines().filter_map(|line| line.split_once('='));
    settings
        .any(|(name, value)| name.trim() == "Privacy" && matches!(value.trim(), "device" | "network" | "on"))
}
