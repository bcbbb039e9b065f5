//! Noticing that BlueZ has restarted. It then answers as before, but has forgotten the service and the advertisement.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use dbus::blocking::SyncConnection;

use super::{Error, Result};
use crate::daemon::threads;

const LOOK_EVERY: Duration = Duration::from_secs(4);
const BUS_TIMEOUT: Duration = Duration::from_secs(10);

/// One run of BlueZ, by its name on the bus, which is never given out again.
pub struct RunningBlueZ {
    bus: Arc<SyncConnection>,
    name: String,
}

impl RunningBlueZ {
    pub async fn find() -> Result<Self> {
        let bus = Arc::new(
            threads::run(|| SyncConnection::new_system().ok()).await.flatten().ok_or(Error::Dropped)?,
        );
        Ok(Self { name: name_of_bluez(bus.clone()).await?, bus })
    }

    pub async fn ends(&self) -> Result<Infallible> {
        while name_of_bluez(self.bus.clone()).await? == self.name {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Err(Error::Dropped)
    }
}

async fn name_of_bluez(bus: Arc<SyncConnection>) -> Result<String> {
    let ask = move || {
        let proxy = bus.with_proxy("org.freedesktop.DBus", "/org/freedesktop/DBus", BUS_TIMEOUT);
        proxy.method_call("org.freedesktop.DBus", "GetNameOwner", ("org.bluez",)).ok()
    };
    threads::run(ask).await.flatten().map(|(name,)| name).ok_or(Error::Dropped)
}
