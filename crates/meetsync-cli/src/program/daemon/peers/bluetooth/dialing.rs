//! The central's part: connecting, and choosing between L2CAP and GATT.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bluer::gatt::remote::Characteristic;
use bluer::l2cap::SocketAddr;
use bluer::{Adapter, Address, Device, Uuid};
use meetsync::Report;
use meetsync_cli::api::{ApiError, ErrorCode};
use tokio::time::timeout;

use super::channel::{Packets, RadioChannel, l2cap_socket};
use super::{Error, PSM, Result, SERVICE, TO_DIALER, TO_LISTENER, name_of};
use crate::daemon::Node;
use crate::daemon::meetings::{self, Dialed, Limits};

const CONNECT_TIME: Duration = Duration::from_secs(15);

pub async fn meet(
    node: &Arc<Node>,
    adapter: &Adapter,
    address: Address,
    psm: Option<u8>,
) -> std::result::Result<Report, ApiError> {
    let unreachable =
        |error: Error| ErrorCode::Unreachable.because(format!("cannot reach {address}: {error}"));
    let device = adapter.device(address).map_err(|error| unreachable(error.into()))?;
    // If it is, the neighbour has called, and may be in a meeting on that connection.
    let was_connected = device.is_connected().await.unwrap_or(false);
    let meeting = async {
        let channel = timeout(CONNECT_TIME, open(adapter, &device, psm)).await??;
        let (name, limits) = (name_of(address), Limits::default());
        channel.carry(|socket| Ok(meetings::dial_over(node, socket, name, limits, Dialed::Heard))).await
    };
    let report = meeting.await;
    if !was_connected && let Err(error) = device.disconnect().await {
        tracing::debug!(%address, %error, "could not disconnect");
    }
    report.map_err(unreachable)?
}

async fn open(adapter: &Adapter, device: &Device, beacons_psm: Option<u8>) -> Result<RadioChannel> {
    if let Some(channel) = try_l2cap(adapter, device, beacons_psm.map(u16::from)).await {
        return Ok(channel);
    }
    if !device.is_connected().await? {
        device.connect().await?;
    }
    let characteristics = characteristics(device).await?;
    let find = |uuid| characteristics.get(&uuid).ok_or(Error::NoService);
    if beacons_psm.is_none() {
        let psm = find(PSM)?.read().await?.try_into().ok().map(u16::from_le_bytes).filter(|psm| *psm != 0);
        if let Some(channel) = try_l2cap(adapter, device, psm).await {
            return Ok(channel);
        }
    }
    let packets = Packets::Notified(find(TO_DIALER)?.notify_io().await?);
    Ok(RadioChannel::Gatt { packets, writer: find(TO_LISTENER)?.write_io().await? })
}

async fn try_l2cap(adapter: &Adapter, device: &Device, psm: Option<u16>) -> Option<RadioChannel> {
    let psm = psm?;
    let open = async {
        let peer = SocketAddr::new(device.address(), device.address_type().await?, psm);
        RadioChannel::l2cap(l2cap_socket(adapter).await?.connect(peer).await?)
    };
    let address = device.address();
    open.await.inspect_err(|error| tracing::debug!(%address, %error, "no L2CAP channel; trying GATT")).ok()
}

async fn characteristics(device: &Device) -> Result<HashMap<Uuid, Characteristic>> {
    let mut found = HashMap::new();
    for service in device.services().await? {
        if service.uuid().await? == SERVICE {
            for characteristic in service.characteristics().await? {
                found.insert(characteristic.uuid().await?, characteristic);
            }
        }
    }
    Ok(found)
}
